//! Joining and merging, which are one thing: asking some node where this one belongs in its ring.
//!
//! Seeds, peers remembered from the last run and neighbours given up for dead are all "strays". They are
//! pinged for ever, until one answers. From one shared link stabilization zips two rings together.

use std::collections::VecDeque;
use std::time::Duration;

use super::chord::is_between;
use super::lookup::Purpose;
use super::{Neighbourhood, Overlay};
use crate::context::Context;
use crate::types::{Contact, Id, Peer, Sender, Time, secs};
use crate::wire::ring::{News, OverlayMessage};

const STRAYS_MAX: usize = 12;
/// Each stray is pinged once in so many ticks.
const STRAY_CYCLE_TICKS: usize = 28;
/// A node with no ring pings so many in each tick.
const STRAYS_PER_LONE_TICK: usize = 4;
const PLACES_SOUGHT_MAX: usize = 3;
/// So many nodes are told of a ring that has just been found, so that the zip starts in many places.
const MEET_FANOUT: usize = 3;
const MEET_GAP: Duration = secs(5);
const CHECK_GAP_MIN: Duration = secs(1);
const CHECK_GAP_MAX: Duration = secs(300);
const REMEMBERED_SUCCESSORS: usize = 4;
const REMEMBER_GAP: Duration = secs(3);

#[derive(Default)]
pub(super) struct Merge {
    /// Oldest first.
    strays: VecDeque<Contact>,
    cursor: usize,
    credit: usize,
    /// When to check this node's place from afar, which is what finds a ring that winds round twice.
    check_at: Time,
    check_gap: Duration,
    meet_after: Time,
    remembered: Vec<Contact>,
    remember_after: Time,
    pub to_remember: Option<Vec<Contact>>,
}

impl Merge {
    pub fn add_stray(&mut self, cx: &mut Context, contact: Contact) {
        if contact.key == cx.me.contact.key || self.strays.contains(&contact) {
            return;
        }
        if self.strays.len() == STRAYS_MAX {
            // Mostly the recent ones go, so that churn during a long cut leaves some from the other side.
            let index = (0..3).map(|_| cx.rng.usize(..STRAYS_MAX)).max().unwrap_or_default();
            self.strays.remove(index);
        }
        self.strays.push_back(contact);
    }

    pub fn rest(&mut self, cx: &mut Context) {
        self.check_gap = CHECK_GAP_MAX;
        self.check_at = cx.now + cx.jitter(CHECK_GAP_MAX);
    }

    pub fn hasten_check(&mut self, now: Time) {
        self.check_gap = CHECK_GAP_MIN;
        self.check_at = self.check_at.min(now + CHECK_GAP_MIN);
    }
}

impl Overlay {
    /// The only node of a ring that has lost its store has nobody to join, so it could never be recovered.
    pub fn stand_alone_if_only_node(&mut self, cx: &mut Context) {
        if !self.has_joined && !self.is_gateway && cx.config.replicas == 1 && self.merge.strays.is_empty() {
            self.has_joined = true;
            self.list_only_self(cx);
        }
    }

    pub(super) fn list_only_self(&mut self, cx: &Context) {
        self.table.insert(&cx.me, cx.now);
        (0..=u8::MAX).for_each(|shard| self.table.set_whole(shard, true));
    }

    pub(super) fn greet(&mut self, cx: &mut Context, contact: Contact) {
        if contact.key != cx.me.contact.key {
            self.merge.add_stray(cx, contact);
            self.ping(cx, &contact);
        }
    }

    pub(super) fn handle_stray_answer(&mut self, cx: &mut Context, from: &Sender) {
        if let Some(stray) = self.merge.strays.iter().find(|stray| stray.key == from.contact.key) {
            self.locate(cx, Contact { addr: from.contact.addr, ..*stray });
        }
    }

    /// Whether a node that has answered a ping may be asked to be the successor. To a node with no ring
    /// any would do, and it would then walk back from there to its place: a lookup is far quicker.
    pub(super) fn is_worth_asking(&self, cx: &Context, id: Id) -> bool {
        let is_nearest = !self.merge.strays.iter().any(|stray| is_between(stray.id(), cx.me.id(), id));
        let is_settling = cx.now < self.ring.settled_at;
        self.ring.successor().is_some() || (self.is_member() && is_settling && is_nearest)
    }

    pub(super) fn locate(&mut self, cx: &mut Context, through: Contact) {
        let purpose = Purpose::Place(through);
        let is_busy = self.lookups.has(purpose) || self.lookups.places_sought() >= PLACES_SOUGHT_MAX;
        if !is_busy && through.key != cx.me.contact.key {
            self.start_lookup(cx, purpose, cx.me.id().next(), None);
        }
    }

    /// `owner` would be this node's successor in the ring of `through`.
    pub(super) fn handle_place(
        &mut self,
        cx: &mut Context,
        through: Contact,
        owner: &Peer,
        found: &Neighbourhood,
    ) {
        if !self.has_joined && !self.is_gateway && self.locator.survey_before_joining(cx, &found.successors) {
            self.joining_at = Some(owner.clone());
        } else {
            self.consider(cx, owner);
        }
        let Some(successor) = self.ring.successor().map(|peer| peer.id()) else {
            // The seed may die before the join is done.
            for peer in found.successors.iter().take(REMEMBERED_SUCCESSORS) {
                self.merge.add_stray(cx, peer.contact);
            }
            return;
        };
        if successor == owner.id() || self.is_gateway {
            return self.merge.strays.retain(|stray| stray.key != through.key);
        }
        self.introduce(cx, owner);
        self.merge.hasten_check(cx.now);
        self.sync.hasten();
        if cx.now < self.merge.meet_after {
            return;
        }
        self.merge.meet_after = cx.now + MEET_GAP;
        for _ in 0..MEET_FANOUT {
            if let Some(peer) = self.random_contact(cx) {
                cx.send(&peer.contact, OverlayMessage::Meet(owner.contact));
            }
        }
    }

    pub(super) fn introduce(&mut self, cx: &mut Context, peer: &Peer) {
        let (me, id) = (cx.me.id(), peer.id());
        self.consider(cx, peer);
        let before = self.contacts().filter(|other| other.id() != id && other.id().is_within(me, id));
        if let Some(next) = before.min_by_key(|other| other.id().distance_to(id)) {
            cx.send(&next.contact, OverlayMessage::Introduce(peer.clone()));
        }
    }

    /// This node has a successor, having had none.
    pub(super) fn enter_ring(&mut self, cx: &mut Context) {
        self.has_joined = true;
        self.members.forget_unwitnessed();
        self.remember();
        if self.table.is_enabled() {
            if self.ring.successors.iter().skip(1).any(|peer| self.table.get(peer.id()).is_none()) {
                self.refill(cx);
            }
            if self.is_member() {
                self.announce(cx, News::Alive(cx.me.clone()));
            }
            self.start_pulls(cx);
        }
    }

    pub(super) fn tick_merge(&mut self, cx: &mut Context) {
        let count = self.merge.strays.len();
        self.merge.credit += count;
        let mut pings = self.merge.credit / STRAY_CYCLE_TICKS;
        self.merge.credit %= STRAY_CYCLE_TICKS;
        if self.ring.successors.is_empty() {
            pings = STRAYS_PER_LONE_TICK;
        }
        for _ in 0..pings.min(count) {
            self.merge.cursor = (self.merge.cursor + 1) % count;
            self.ping(cx, &self.merge.strays[self.merge.cursor]);
        }
        if cx.now >= self.merge.check_at
            && let Some(peer) = self.random_contact(cx)
        {
            self.merge.check_gap = (3 * self.merge.check_gap).clamp(CHECK_GAP_MIN, CHECK_GAP_MAX);
            self.merge.check_at = cx.now + cx.jitter(self.merge.check_gap);
            self.locate(cx, peer.contact);
        }
        if cx.now >= self.merge.remember_after {
            self.merge.remember_after = cx.now + REMEMBER_GAP;
            self.remember();
        }
    }

    fn remember(&mut self) {
        let near = self.ring.successors.iter().take(REMEMBERED_SUCCESSORS).chain(&self.ring.predecessor);
        let far = self.fingers.iter().chain(self.ring.successors.iter().rev());
        let live = near.chain(far).map(|peer| peer.contact).take(STRAYS_MAX * 3 / 4);
        let mut contacts = Vec::new();
        for contact in live.chain(self.merge.strays.iter().copied()) {
            if contacts.len() < STRAYS_MAX && !contacts.contains(&contact) {
                contacts.push(contact);
            }
        }
        let new = contacts.iter().filter(|contact| !self.merge.remembered.contains(contact)).count();
        if 4 * new > contacts.len() {
            self.merge.remembered.clone_from(&contacts);
            self.merge.to_remember = Some(contacts);
        }
    }
}
