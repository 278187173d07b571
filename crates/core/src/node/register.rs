//! A lasting record of this node's neighbours, so that `erase` can name every node that is away, whatever has restarted.
//!
//! Every node is in the registers of the nodes before it. It stays there until it is seen elsewhere on the ring, is shut
//! out, or says its [last word](super::last_word), which hands its own register on. So if all that the registers have
//! answer, the whole ring has.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::replica::disk::{Disk, Meta};
use crate::ring::Overlay;
use crate::types::{Boot, Contact, Id, Neighbour, Peer, Time, ms, secs};
use crate::wire::ErasureNews;

/// Past so many that are away, the rest are only counted, for good.
const AWAY_MAX: usize = 4096;
/// A status names so many of those, and counts the rest.
const AWAY_SHOWN: usize = 64;
/// Those that have left are kept only to outweigh the registers that missed it.
const LEFT_MAX: usize = 64;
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
    /// How many at least it has had no room for.
    unregistered: u32,
    look_at: Time,
    /// As the disk has them, but for their order.
    saved: (Vec<Neighbour>, u32),
    /// The runs of its successor and its predecessor, and how often each has been told who is gone.
    told: [Option<(Boot, u8)>; 2],
    tell_at: Time,
    calm_at: Time,
}

fn near(ring: &Overlay) -> Vec<Peer> {
    ring.successors().into_iter().chain(ring.predecessor()).collect()
}

fn by_id(all: &[Neighbour]) -> BTreeMap<Id, &Neighbour> {
    all.iter().map(|it| (it.id(), it)).collect()
}

impl Register {
    pub fn load(disk: &mut Disk) -> Register {
        let saved: Vec<Neighbour> = disk.meta(Meta::Register).unwrap_or_default();
        let unregistered = disk.meta(Meta::Unregistered).unwrap_or_default();
        Register { gone: saved.clone(), unregistered, saved: (saved, unregistered), ..Register::default() }
    }

    /// For a status, which names its neighbours apart. Also counts those that are away, and left out.
    pub fn shown(&self, ring: &Overlay) -> (Vec<Neighbour>, u32) {
        let near = near(ring);
        let is_near = |it: &&Neighbour| near.iter().any(|peer| peer.contact.key == it.contact.key);
        let all = self.gone.iter().chain(&self.near).filter(|it| it.turn > 0 || !is_near(it));
        let (left, away): (Vec<_>, Vec<_>) = all.partition(|it| it.has_left() || is_near(it));
        let unnamed = self.unregistered.saturating_add(away.len().saturating_sub(AWAY_SHOWN) as u32);
        (away.into_iter().take(AWAY_SHOWN).chain(left).cloned().collect(), unnamed)
    }

    fn away(&self) -> impl Iterator<Item = &Neighbour> {
        self.gone.iter().filter(|it| !it.has_left())
    }

    pub fn forget_shut_out(&mut self, is_shut_out: impl Fn(&Contact) -> bool) {
        if self.away().count() > AWAY_SHOWN {
            self.gone.retain(|it| !is_shut_out(&it.contact));
        }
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
        for it in self.gone.iter_mut().chain(&mut self.near).filter(|it| it.has_left()) {
            it.turn = it.turn.saturating_add(is_back(it.id()).into());
        }
        self.trim();
        self.save(disk);
    }

    fn trim(&mut self) {
        let away = self.away().count();
        let mut surplus = [away.saturating_sub(AWAY_MAX), (self.gone.len() - away).saturating_sub(LEFT_MAX)];
        self.unregistered = self.unregistered.saturating_add(surplus[0] as u32);
        self.gone.retain(|it| {
            let surplus = &mut surplus[usize::from(it.has_left())];
            surplus.checked_sub(1).map(|rest| *surplus = rest).is_none()
        });
    }

    fn save(&mut self, disk: &mut Disk) {
        let all = || self.gone.iter().chain(&self.near);
        if !all().eq(&self.saved.0) {
            let before = std::mem::replace(&mut self.saved.0, all().cloned().collect());
            if by_id(&before) != by_id(&self.saved.0) {
                disk.set_meta(Meta::Register, &self.saved.0);
            }
        }
        if std::mem::replace(&mut self.saved.1, self.unregistered) != self.unregistered {
            disk.set_meta(Meta::Unregistered, &self.unregistered);
        }
    }

    /// Tells each new neighbour who is gone, so that a ring still knows once all who knew them have been replaced. Only
    /// the first telling comes before the ring is calm.
    pub fn pass_on(&mut self, cx: &mut Context, ring: &Overlay, is_leaving: bool) {
        if cx.now < self.tell_at || self.gone.is_empty() || !cx.config.requires_0_5_1 {
            return;
        }
        let is_calm = cx.now >= self.calm_at;
        for (told, next) in self.told.iter_mut().zip([ring.successor().cloned(), ring.predecessor()]) {
            let Some(next) = next.filter(|next| !cx.is_me(next)) else { continue };
            let count = told.filter(|(boot, _)| *boot == next.boot).map_or(0, |(_, count)| count);
            if count == 0 || count < TELLINGS && is_calm || is_leaving {
                self.tell_at = cx.now + TELL_GAP;
                *told = Some((next.boot, count.saturating_add(1)));
                cx.send(&next.contact, ErasureNews::Gone(self.gone.clone()));
            }
        }
    }

    /// Of those that are away it takes only its neighbours, or every register would come to have the whole ring's.
    pub fn share(&mut self, cx: &Context, ring: &Overlay, gone: Vec<Neighbour>) {
        let bounds = ring.predecessor().zip(ring.successors().pop());
        let is_near =
            |id: Id| bounds.as_ref().is_none_or(|(first, last)| id.is_within(first.id(), last.id()));
        self.merge(cx, ring, gone, |it| it.has_left() || is_near(it.id()));
    }

    pub fn bequeath(&self, cx: &Context, ring: &Overlay) -> ErasureNews {
        let away = self.away().filter(|it| !ring.is_listed(it.id())).cloned().collect();
        ErasureNews::Left { host: cx.me.host.clone(), away, unregistered: self.unregistered }
    }

    /// One save has both, so no register strikes a leaver out and lacks those whom it missed.
    pub fn inherit(
        &mut self,
        cx: &Context,
        ring: &Overlay,
        leaver: Neighbour,
        away: Vec<Neighbour>,
        more: u32,
    ) {
        self.unregistered = self.unregistered.max(more);
        let is_it = |it: &mut Neighbour| it.contact.key == leaver.contact.key;
        let known = self.gone.extract_if(.., is_it).chain(self.near.extract_if(.., is_it));
        let turn = known.map(|it| it.turn).max().unwrap_or_default() | leaver.turn;
        self.gone.push(Neighbour { turn, ..leaver });
        self.merge(cx, ring, away, |_| true);
    }

    /// What it has only heard of counts as the earliest.
    fn merge(
        &mut self,
        cx: &Context,
        ring: &Overlay,
        told: Vec<Neighbour>,
        wants: impl Fn(&Neighbour) -> bool,
    ) {
        let mut told = BTreeMap::from_iter(told.into_iter().map(|it| (it.id(), it)));
        for known in self.gone.iter_mut().chain(&mut self.near) {
            known.turn = known.turn.max(told.remove(&known.id()).map_or(0, |it| it.turn));
        }
        told.retain(|id, it| *id != cx.me.id() && !ring.is_listed(*id) && wants(it));
        self.gone.splice(..0, told.into_values());
        self.trim();
    }
}
