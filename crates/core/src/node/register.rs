//! A lasting record of this node's neighbours, so that `erase` can name every node that is away, whatever has restarted.
//!
//! Every node is in the registers of the nodes before it. It stays there until it is seen elsewhere on the ring, so if
//! all that the registers name have answered, the whole ring has.

use std::time::Duration;

use crate::context::Context;
use crate::replica::disk::{Disk, Meta};
use crate::ring::Overlay;
use crate::types::{Boot, Id, Neighbour, Peer, Time, ms, secs};
use crate::wire::ErasureNews;

/// Past so many that are gone, the earliest give way, and first those that left for good.
const GONE_MAX: usize = 64;
const LOOK_GAP: Duration = ms(250);
/// Nobody answers it, so it is sent so many times.
const TELLINGS: u8 = 3;
const TELL_GAP: Duration = secs(2);
/// Most nodes that go in a storm are back by then.
const CALM_TIME: Duration = secs(10);

#[derive(Default)]
pub(super) struct Register {
    /// Its successors and predecessor, when it last looked.
    near: Vec<Neighbour>,
    /// The latest last.
    gone: Vec<Neighbour>,
    look_at: Time,
    /// As the disk has them.
    saved: Vec<Neighbour>,
    /// The successor's run, and how often that has been told who is gone.
    told: Option<(Boot, u8)>,
    tell_at: Time,
    calm_at: Time,
}

fn near(ring: &Overlay) -> Vec<Peer> {
    ring.successors().into_iter().chain(ring.predecessor()).collect()
}

impl Register {
    pub fn load(disk: &mut Disk) -> Register {
        let saved: Vec<Neighbour> = disk.meta(Meta::Register).unwrap_or_default();
        Register { gone: saved.clone(), saved, ..Register::default() }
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
        let mut former = std::mem::take(&mut self.near);
        for peer in near(ring).iter().filter(|peer| !cx.is_me(peer)) {
            let is_it = |it: &mut Neighbour| it.contact.key == peer.contact.key;
            if !self.near.iter_mut().any(is_it) {
                let known = former.extract_if(.., is_it).chain(self.gone.extract_if(.., is_it));
                let turn = known.map(|it| it.turn).max().unwrap_or_default();
                self.near.push(Neighbour { contact: peer.contact, host: peer.host.clone(), turn });
            }
        }

        if !former.is_empty() {
            self.calm_at = cx.now + CALM_TIME;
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
        let all = [&self.gone[..], &self.near].concat();
        if all.len() != self.saved.len() || all.iter().any(|it| !self.saved.contains(it)) {
            disk.set_meta(Meta::Register, &all);
            self.saved = all;
        }
    }

    /// Tells each new successor who is gone, so that a ring still knows once all who knew them have been replaced.
    pub fn pass_on(&mut self, cx: &mut Context, ring: &Overlay, is_leaving: bool) {
        let Some(next) = ring.successor().filter(|next| !cx.is_me(next) && cx.now >= self.tell_at) else {
            return;
        };
        let count = self.told.filter(|(boot, _)| *boot == next.boot).map_or(0, |(_, count)| count);
        if (count < TELLINGS && cx.now >= self.calm_at || is_leaving)
            && !self.gone.is_empty()
            && cx.config.requires_0_5_1
        {
            (self.told, self.tell_at) = (Some((next.boot, count.saturating_add(1))), cx.now + TELL_GAP);
            cx.send(&next.contact, ErasureNews::Gone(self.gone.clone()));
        }
    }

    /// What it has only heard of gives way before what it has seen.
    pub fn take_over(&mut self, cx: &Context, ring: &Overlay, gone: Vec<Neighbour>) {
        for told in gone.into_iter().take(GONE_MAX).filter(|it| it.id() != cx.me.id()) {
            if let Some(known) = self.gone.iter_mut().chain(&mut self.near).find(|it| it.id() == told.id()) {
                known.turn = known.turn.max(told.turn);
            } else if self.gone.len() < GONE_MAX && !ring.is_listed(told.id()) {
                self.gone.insert(0, told);
            }
        }
    }
}
