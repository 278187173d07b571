//! The newest record of each node met lately, and the graves of those found dead.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::seen::Seen;
use super::{Overlay, OverlayEvent};
use crate::context::Context;
use crate::types::{Id, Peer, Sender, Time, ms, secs};
use crate::wire::ring::{News, OverlayMessage};

/// Long enough to outlast every stale list and message that names the node.
pub(super) const GRAVE_LIFE: Duration = secs(20);
const GRAVES_MAX: usize = 1 << 15;
const RECORD_LIFE: Duration = secs(300);
const RECORDS_MAX: usize = 1024;
/// No true verdict is reached this soon after the node last answered.
const FRESH_ANSWER: Duration = ms(900);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Evidence {
    Witnessed,
    /// This node's word alone, which holds only while it has nobody to ask.
    Unwitnessed,
    Departed,
}

#[derive(Clone, Copy)]
pub(super) struct Grave {
    pub incarnation: u64,
    pub since: Time,
    pub until: Time,
    pub evidence: Evidence,
    pub pings: u8,
    /// How often it has been pinged for sending, and has not answered.
    pub pings_ignored: u8,
}

#[derive(Default)]
pub(super) struct Members {
    /// With when each was last of use.
    records: FxHashMap<Id, (Peer, Time)>,
    pub graves: FxHashMap<Id, Grave>,
    /// Nodes that were lately told of two runs with one incarnation.
    ties_reported: Seen,
}

impl Members {
    pub fn expire(&mut self, now: Time) {
        self.ties_reported.age();
        self.records.retain(|_, (_, used)| now - *used < RECORD_LIFE);
        self.graves.retain(|_, grave| grave.until > now);
        self.records.shrink_to(2 * self.records.len());
        self.graves.shrink_to(2 * self.graves.len());
    }

    fn keep(&mut self, peer: &Peer, now: Time) {
        if self.records.len() >= RECORDS_MAX {
            let mut uses: Vec<Time> = self.records.values().map(|(_, used)| *used).collect();
            let median = *uses.select_nth_unstable(RECORDS_MAX / 2).1;
            self.records.retain(|_, (_, used)| *used > median);
        }
        self.records.insert(peer.id(), (peer.clone(), now));
    }

    /// There is somebody to ask again.
    pub fn forget_unwitnessed(&mut self) {
        self.graves.retain(|_, grave| grave.evidence != Evidence::Unwitnessed);
    }

    pub fn forget_verdicts(&mut self) {
        self.graves.retain(|_, grave| grave.evidence == Evidence::Departed);
    }

    pub fn is_buried(&self, peer: &Peer) -> bool {
        self.graves.get(&peer.id()).is_some_and(|grave| grave.incarnation >= peer.incarnation)
    }
}

impl Overlay {
    /// The newest record of another node, dead or alive.
    pub fn record(&self, id: Id) -> Option<&Peer> {
        let met = self.members.records.get(&id).map(|(peer, _)| peer);
        met.or_else(|| self.table.get(id))
            .or_else(|| self.contacts().chain(&self.ring.successors).find(|peer| peer.id() == id))
    }

    /// Takes in a record, and gives the newest one if that is of another node, and a live one.
    pub(super) fn absorb(&mut self, cx: &mut Context, peer: &Peer) -> Option<Peer> {
        self.reconcile(cx, peer, true)
    }

    /// Takes in the record of a node that is on the ring, and puts it in the table.
    pub(super) fn list(&mut self, cx: &mut Context, peer: &Peer) -> Option<Peer> {
        let newest = self.reconcile(cx, peer, self.members.records.contains_key(&peer.id()))?;
        self.table.insert(&newest, cx.now);
        Some(newest)
    }

    fn reconcile(&mut self, cx: &mut Context, peer: &Peer, is_kept: bool) -> Option<Peer> {
        let id = peer.id();
        if id == cx.me.id() {
            self.see_own_record(cx, peer);
            return None;
        }
        let known = self.record(id).cloned();
        let newest = known.as_ref().filter(|known| known.incarnation >= peer.incarnation).unwrap_or(peer);
        if (newest.boot, newest.incarnation) == (peer.boot, peer.incarnation) && newest != peer {
            // One of the two is false. Only a new incarnation displaces it from wherever it has spread.
            cx.send(&peer.contact, OverlayMessage::Correct { record: None, buried: Some(peer.incarnation) });
        }
        let is_tie = newest.incarnation == peer.incarnation && newest.boot != peer.boot;
        if is_tie && self.members.ties_reported.is_new((id, peer.incarnation)) {
            // Neither run's record would ever displace the other's. Whichever is still there rises above both.
            for (to, rival) in [(newest, peer), (peer, newest)] {
                cx.send(&to.contact, OverlayMessage::Correct { record: Some(rival.clone()), buried: None });
            }
        }
        if is_kept {
            self.members.keep(newest, cx.now);
        }
        if self.members.is_buried(newest) {
            return None;
        }
        self.members.graves.remove(&id);
        if let Some(old) = known.as_ref().filter(|known| known.incarnation < peer.incarnation) {
            self.supersede(cx, old, peer);
        }
        Some(newest.clone())
    }

    fn supersede(&mut self, cx: &mut Context, old: &Peer, new: &Peer) {
        if old.boot != new.boot {
            self.events.push_back(OverlayEvent::Lost);
            // The record may be a late one of an earlier run. A run that is still there then rises above it.
            if old.contact != new.contact && cx.links.heard_within(old.id(), cx.now, GRAVE_LIFE).is_some() {
                cx.send(&old.contact, OverlayMessage::Correct { record: Some(new.clone()), buried: None });
            }
        }
        self.probes.cancel(new.id());
        self.fingers.update(new);
        if self.table.get(new.id()).is_some() {
            self.table.insert(new, cx.now);
        }
        self.update_neighbour(cx, new);
    }

    pub(super) fn bury(&mut self, cx: &mut Context, id: Id, incarnation: u64, evidence: Evidence) {
        if let Some(grave) = self.members.graves.get_mut(&id) {
            if incarnation >= grave.incarnation && evidence != Evidence::Unwitnessed {
                grave.incarnation = incarnation;
                grave.evidence = if grave.evidence == Evidence::Departed { grave.evidence } else { evidence };
            }
            return;
        }
        if self.members.graves.len() < GRAVES_MAX || self.members.records.contains_key(&id) {
            let grave = Grave {
                incarnation,
                since: cx.now,
                until: cx.now + GRAVE_LIFE,
                evidence,
                pings: 0,
                pings_ignored: 0,
            };
            self.members.graves.insert(id, grave);
        }
        self.events.push_back(OverlayEvent::Lost);
        self.probes.cancel(id);
        cx.links.clear_detour(id);
        self.fingers.remove(id);
        self.table.remove(id, cx.now);
        self.drop_neighbour(cx, id, evidence);
    }

    pub(super) fn hear_news(&mut self, cx: &mut Context, news: &News) {
        match *news {
            News::Alive(ref peer) => {
                if let Some(peer) = self.list(cx, peer) {
                    self.consider(cx, &peer);
                }
            }
            News::Dead { id, incarnation, .. } if id == cx.me.id() => self.refute(cx, incarnation),
            News::Dead { id, incarnation, departed } => {
                let known = self.record(id).cloned();
                if known.as_ref().is_some_and(|known| known.incarnation > incarnation) {
                    return;
                }
                let has_just_answered =
                    self.probes.last_answer(id).is_some_and(|at| cx.now - at < FRESH_ANSWER);
                match known {
                    _ if departed => self.bury(cx, id, incarnation, Evidence::Departed),
                    Some(known) if has_just_answered => {
                        let correction = OverlayMessage::Correct { record: None, buried: Some(incarnation) };
                        cx.send(&known.contact, correction);
                    }
                    _ => self.bury(cx, id, incarnation, Evidence::Witnessed),
                }
            }
        }
    }

    /// Tells a sender if it is held dead, or is known here by another run's record.
    pub(super) fn correct(&mut self, cx: &mut Context, from: &Sender) {
        let known = self.record(from.id());
        let record = known.filter(|known| known.boot != from.boot).cloned();
        let is_same_run = known.is_some() && record.is_none();
        let grave = self.members.graves.get(&from.id()).filter(|grave| match grave.evidence {
            Evidence::Witnessed => !self.reach.is_cut_off(),
            Evidence::Unwitnessed => false,
            Evidence::Departed => !is_same_run,
        });
        let buried = grave.map(|grave| grave.incarnation);
        let grave =
            self.members.graves.get_mut(&from.id()).filter(|grave| grave.evidence != Evidence::Departed);
        let mut is_due = true;
        if let Some(grave) = grave {
            is_due = self.probes.may_ping(from.id(), grave.pings_ignored, cx.now);
            if is_due {
                grave.pings_ignored = grave.pings_ignored.saturating_add(1);
                self.ping(cx, &from.contact);
            }
        }
        if record.is_some() || (buried.is_some() && (is_due || self.ring.is_next_to(from.id()))) {
            cx.send(&from.contact, OverlayMessage::Correct { record, buried });
        }
    }
}
