//! A lasting record of this node's neighbours, so that `erase` can name every node that is away, whatever has restarted.
//!
//! Every node is in the registers of the nodes before it. It stays there until it is seen elsewhere on the ring, so if
//! all that the registers name have answered, the whole ring has.

use std::time::Duration;

use crate::context::Context;
use crate::replica::disk::{Disk, Meta};
use crate::ring::Overlay;
use crate::types::{Id, Neighbour, Peer, Time, ms, secs};

/// Past so many that are gone, the earliest give way, and first those that left for good.
const GONE_MAX: usize = 64;
const LOOK_GAP: Duration = ms(250);

#[derive(Default)]
pub(super) struct Register {
    /// Its successors and predecessor, when it last looked.
    near: Vec<Neighbour>,
    /// The latest last.
    gone: Vec<Neighbour>,
    look_at: Time,
}

fn near(ring: &Overlay) -> Vec<Peer> {
    ring.successors().into_iter().chain(ring.predecessor()).collect()
}

impl Register {
    pub fn load(disk: &mut Disk) -> Register {
        Register { gone: disk.meta(Meta::Register).unwrap_or_default(), ..Register::default() }
    }

    /// All but those that a status names as its neighbours now.
    pub fn gone(&self, ring: &Overlay) -> Vec<Neighbour> {
        let near = near(ring);
        let is_told =
            |it: &&Neighbour| it.turn > 0 || near.iter().all(|peer| peer.contact.key != it.contact.key);
        self.gone.iter().chain(&self.near).filter(is_told).cloned().collect()
    }

    pub fn follow(&mut self, cx: &Context, ring: &Overlay, disk: &mut Disk) {
        if cx.now < self.look_at {
            return;
        }
        self.look_at = cx.now + LOOK_GAP;
        let before = self.all();
        let mut former = std::mem::take(&mut self.near);
        for peer in near(ring).iter().filter(|peer| !cx.is_me(peer)) {
            let is_it = |it: &mut Neighbour| it.contact.key == peer.contact.key;
            if !self.near.iter_mut().any(is_it) {
                let known = former.extract_if(.., is_it).chain(self.gone.extract_if(.., is_it));
                let turn = known.map(|it| it.turn).max().unwrap_or_default();
                self.near.push(Neighbour { contact: peer.contact, host: peer.host.clone(), turn });
            }
        }

        let last = ring.successors().pop().filter(|last| !cx.is_me(last) && !ring.weather().is_cut_off());
        let reach = last.map_or(u128::MAX, |last| cx.me.id().distance_to(last.id()));
        let is_further_on = |it: &Neighbour| it.turn == 0 && cx.me.id().distance_to(it.id()) > reach;
        self.gone.retain(|it| !(is_further_on(it) && ring.is_listed(it.id())));
        former.retain(|it| !(is_further_on(it) && ring.dead_since(it.id()).is_none()));
        self.gone.append(&mut former);

        // A table that has yet to hear of a leave still lists that node.
        let is_back =
            |id: Id| ring.peer(id).is_some() && cx.links.heard_within(id, cx.now, secs(1)).is_some();
        for it in self.gone.iter_mut().chain(&mut self.near) {
            let is_news = if it.has_left() { is_back(it.id()) } else { ring.has_left(it.id()) };
            it.turn = it.turn.saturating_add(is_news.into());
        }
        while self.gone.len() > GONE_MAX {
            self.gone.remove(self.gone.iter().position(Neighbour::has_left).unwrap_or(0));
        }
        let all = self.all();
        if all.len() != before.len() || all.iter().any(|it| !before.contains(it)) {
            disk.set_meta(Meta::Register, &all);
        }
    }

    fn all(&self) -> Vec<Neighbour> {
        [&self.gone[..], &self.near].concat()
    }
}
