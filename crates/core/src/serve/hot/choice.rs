//! Choosing a hub.
//!
//! A hub is any node that succeeds one of a few evenly spaced IDs, so all agree on them without a word.

use std::time::Duration;

use crate::serve::Env;
use crate::types::{Contact, Id, Time, secs};
use crate::wire::ToEntry;

const NODES_PER_HUB: usize = 400;
/// How many hubs are hailed. The first to answer is the nearest.
const HAILS: usize = 16;
const HAIL_INTERVAL: Duration = secs(5);
pub(super) const CHOICE_LIFE: Duration = secs(600);

#[derive(Default)]
pub(super) struct Choice {
    nearest: Option<Contact>,
    /// How many hubs there were to choose from.
    count: usize,
    hail: Option<u64>,
    hail_at: Time,
}

impl Choice {
    pub fn hub(&self) -> Option<Contact> {
        self.nearest
    }

    /// Chooses a hub now and then, before it is needed: a flash crowd leaves no time.
    pub fn handle_tick(&mut self, env: &mut Env) {
        if self.nearest.take_if(|hub| env.cx.links.is_unresponsive(hub.id(), env.cx.now)).is_some() {
            self.hail_at = env.cx.now;
        }
        let ring_size = env.ring.known_peer_count();
        let count = (ring_size / NODES_PER_HUB).max(env.cx.config.tuning.hubs_min).next_power_of_two();
        let is_due = env.cx.now >= self.hail_at || count > self.count;
        if !is_due || ring_size < env.cx.config.tuning.hub_ring_min || env.cx.links.is_on_one_network() {
            return;
        }
        let tag = env.cx.next_serial();
        (self.hail, self.hail_at, self.count) = (Some(tag), env.cx.now + HAIL_INTERVAL, count);
        for index in env.cx.rng.choose_multiple(0..count as u128, HAILS) {
            if let Some(around) = env.ring.guess(env.cx, Id(index << (u128::BITS - count.ilog2()))) {
                env.cx.send(&around.successors[0].contact, ToEntry::Hail { tag });
            }
        }
    }

    pub fn handle_hailed(&mut self, env: &mut Env, from: &Contact, tag: u64) {
        if self.hail.take_if(|awaited| *awaited == tag).is_some() {
            self.nearest = Some(*from).filter(|hub| hub.key != env.cx.me.contact.key);
            self.hail_at = env.cx.now + env.cx.jitter(CHOICE_LIFE);
            self.nearest.iter().for_each(|hub| env.cx.send(hub, ToEntry::Enlist));
        }
    }

    /// A full hub answers no more hails, so the next choice will be another.
    pub fn handle_full(&mut self, env: &mut Env, from: &Contact) {
        if self.nearest == Some(*from) {
            self.hail_at = env.cx.now + env.cx.jitter(HAIL_INTERVAL);
        }
    }
}
