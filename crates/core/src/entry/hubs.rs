//! Gets of hot keys go through a nearby *hub*, which makes one round of reads for all that have arrived.
//!
//! A hub is any node that succeeds one of a few evenly spaced IDs, so all agree on them without a word.
//! It answers only from reads that began after the question came, so its answers are as fresh as any.

use std::time::Duration;

use crate::id::Id;
use crate::local::Local;
use crate::message::ToEntry;
use crate::peer::Contact;
use crate::recent::Recent;
use crate::time::{Time, secs};

/// In a smaller ring, each node's own combining is enough.
const RING_SIZE_MIN: usize = 64;
const NODES_PER_HUB: usize = 400;
const HUBS_MIN: usize = 16;
/// How many hubs are hailed. The first to answer is the nearest.
const HAILS: usize = 16;
const HAIL_INTERVAL: Duration = secs(5);
pub(super) const CHOICE_LIFE: Duration = secs(600);
const HOT_LIFE: Duration = secs(900);

#[derive(Default)]
pub(super) struct Hubs {
    /// When each key was last said to be hot.
    hot: Recent<Id, Time, 256>,
    pub nearest: Option<Contact>,
    /// How many hubs there were to choose from.
    count: usize,
    hail: Option<u64>,
    hail_at: Time,
}

impl Hubs {
    pub fn note_heat(&mut self, id: Id, is_hot: bool, now: Time) {
        if is_hot {
            *self.hot.touch(id, Time::default, |_| 1) = now;
        } else {
            self.hot.remove(&id, |_| 1);
        }
    }

    /// Chooses a hub now and then, before it is needed: a flash crowd leaves no time.
    pub fn handle_timer(&mut self, local: &mut Local) {
        if self.nearest.take_if(|hub| local.cx.links.is_unresponsive(hub.id(), local.cx.now)).is_some() {
            self.hail_at = local.cx.now;
        }
        let ring_size = local.overlay.known_peer_count();
        let count = (ring_size / NODES_PER_HUB).max(HUBS_MIN).next_power_of_two();
        let is_due = local.cx.now >= self.hail_at || count > self.count;
        if !is_due || ring_size < RING_SIZE_MIN || local.cx.links.is_on_one_network() {
            return;
        }
        let tag = local.cx.next_serial();
        (self.hail, self.hail_at, self.count) = (Some(tag), local.cx.now + HAIL_INTERVAL, count);
        for index in local.cx.rng.choose_multiple(0..count as u128, HAILS) {
            if let Some(around) = local.overlay.guess(&local.cx, Id(index << (u128::BITS - count.ilog2()))) {
                local.cx.send(&around.successors[0].contact, ToEntry::Hail { tag });
            }
        }
    }

    pub fn handle_hailed(&mut self, local: &mut Local, from: &Contact, tag: u64) {
        if self.hail.take_if(|awaited| *awaited == tag).is_some() {
            self.nearest = Some(*from).filter(|hub| hub.key != local.cx.me.contact.key);
            self.hail_at = local.cx.now + local.cx.jitter(CHOICE_LIFE);
            self.nearest.iter().for_each(|hub| local.cx.send(hub, ToEntry::Enlist));
        }
    }

    /// A full hub answers no more hails, so the next choice will be another.
    pub fn handle_full(&mut self, local: &mut Local, from: &Contact) {
        if self.nearest == Some(*from) {
            self.hail_at = local.cx.now + local.cx.jitter(HAIL_INTERVAL);
        }
    }

    /// A member has called a key hot. If that is news here, it may be to the hub too.
    pub fn pass_on_heat(&mut self, local: &mut Local, id: Id) {
        if !self.is_hot(id, local.cx.now) {
            self.note_heat(id, true, local.cx.now);
            self.nearest.iter().for_each(|hub| local.cx.send(hub, ToEntry::FoundHot(id)));
        }
    }

    pub fn is_hot(&self, id: Id, now: Time) -> bool {
        self.hot.peek(&id).is_some_and(|at| now - *at < HOT_LIFE)
    }
}
