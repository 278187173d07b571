//! Choosing a hub.
//!
//! A hub is any node that succeeds one of a few evenly spaced IDs, so all agree on them without a word.

use std::time::Duration;

use crate::serve::Env;
use crate::serve::paths::Path;
use crate::types::{Contact, Id, Peer, Time, secs};
use crate::wire::ToEntry;

const NODES_PER_HUB: usize = 200;
/// So many of the hubs that seem nearest are hailed. A full one doesn't answer, and the first that does is taken.
const HAILS: usize = 16;
const SILENCE_MAX: Duration = secs(1);
const HAIL_INTERVAL: Duration = secs(5);
pub(super) const CHOICE_LIFE: Duration = secs(600);

pub(in crate::serve) fn hub_count(env: &Env) -> usize {
    (env.ring.known_peer_count() / NODES_PER_HUB).max(env.cx.config.tuning.hubs_min).next_power_of_two()
}

#[derive(Default)]
pub(super) struct Choice {
    /// The first two to answer the last hail. This node has enlisted with the first, and the other is a spare.
    hubs: Vec<Contact>,
    /// How many hubs there were to choose from.
    count: usize,
    /// The last hail's tag, and how many have answered it.
    hail: (u64, usize),
    hail_at: Time,
    silent_since: Option<Time>,
}

impl Choice {
    /// None if this node is its own nearest hub.
    pub fn hub(&self, env: &Env) -> Option<Contact> {
        let hub = self.hubs.iter().find(|hub| !env.cx.links.is_unresponsive(hub.id(), env.cx.now));
        hub.copied().filter(|hub| hub.key != env.cx.me.contact.key)
    }

    pub fn spare_for(&self, asked: Contact) -> Option<Contact> {
        self.hubs.iter().copied().find(|hub| *hub != asked)
    }

    /// Chooses a hub now and then, before it is needed: a flash crowd leaves no time.
    pub fn handle_tick(&mut self, env: &mut Env) {
        let is_silent =
            self.hubs.first().is_some_and(|hub| env.cx.links.is_unresponsive(hub.id(), env.cx.now));
        // One lost packet makes a hub look silent for a round trip.
        self.silent_since = is_silent.then(|| self.silent_since.unwrap_or(env.cx.now));
        if self.silent_since.take_if(|since| env.cx.now - *since >= SILENCE_MAX).is_some() {
            self.hubs.remove(0);
            self.hail_at = env.cx.now;
        }
        let count = hub_count(env);
        let is_due = env.cx.now >= self.hail_at || count > self.count;
        if !is_due
            || env.ring.known_peer_count() < env.cx.config.tuning.hub_ring_min
            || env.cx.links.is_on_one_network()
        {
            return;
        }
        let tag = env.cx.next_serial();
        (self.hail, self.hail_at, self.count) = ((tag, 0), env.cx.now + HAIL_INTERVAL, count);
        let hub_at = |index| env.ring.guess(env.cx, Id(index << (u128::BITS - count.ilog2())));
        let mut hubs: Vec<Peer> =
            (0..count as u128).filter_map(hub_at).map(|around| around.successors[0].clone()).collect();
        env.cx.rng.shuffle(&mut hubs);
        hubs.sort_by_cached_key(|hub| Path::to(env, hub).round_trip.unwrap_or(Duration::MAX));
        hubs.iter().take(HAILS).for_each(|hub| env.cx.send(&hub.contact, ToEntry::Hail { tag }));
    }

    pub fn handle_hailed(&mut self, env: &mut Env, hub: Contact, tag: u64) {
        if self.hail == (tag, 0) {
            (self.hubs, self.hail_at) = (vec![hub], env.cx.now + env.cx.jitter(CHOICE_LIFE));
            self.hub(env).iter().for_each(|hub| env.cx.send(hub, ToEntry::Enlist));
        } else if self.hail == (tag, 1) && !self.hubs.contains(&hub) {
            self.hubs.push(hub);
        } else {
            return;
        }
        self.hail.1 += 1;
    }

    /// A full hub answers no more hails, so the next choice will be another.
    pub fn handle_full(&mut self, env: &mut Env, from: &Contact) {
        if self.hubs.first().is_some_and(|hub| hub == from) {
            self.hail_at = self.hail_at.min(env.cx.now + env.cx.jitter(SILENCE_MAX));
        }
    }
}
