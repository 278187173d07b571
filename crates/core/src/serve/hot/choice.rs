//! Choosing the way to a hot key: by which hub.
//!
//! A key's hubs succeed a few IDs that follow from the key, so nodes agree on them without a word. One that is
//! busy or silent gives way to the next node on the ring, so a key has as many as its readers need.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::Standing;
use crate::placement::ONE_PLACE_MS;
use crate::serve::Env;
use crate::types::{Id, Peer, Recent, Time, ms, secs};

/// Readers spread over the hubs that are within so many milliseconds of their nearest.
const SPREAD_MS: u64 = 16;
const BUSY_LIFE: Duration = secs(60);
const BUSY_MAX: usize = 128;
/// One hub would meet all the readers of its place.
const NEAR_HUBS_MIN: usize = 2;
/// A place that has too few of a key's hubs takes the first that it has of so many times as many.
const WIDENING: usize = 4;
/// How many nodes after each ID may stand in for its hub.
const STAND_INS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Choice {
    /// When hubs have turned this node away.
    busy: Recent<Id, Time>,
}

fn hash(id: Id, seed: u64) -> u128 {
    xxh3_128_with_seed(&id.0.to_le_bytes(), seed)
}

pub(in crate::serve) fn has_hubs(env: &Env, key: Id) -> bool {
    env.cx.links.policy().shares_gets
        && env.ring.clockwise(key).next().is_some()
        && env.ring.listed_peer_count() >= env.cx.config.tuning.hub_ring_min
}

impl Choice {
    pub fn note_busy(&mut self, hub: Id, now: Time) {
        *self.busy.touch(hub, BUSY_MAX, Time::default, |_| 1) = now;
    }

    /// Of the key's hubs but for this node and those `tried`. A node keeps to the same one, so that each hub meets
    /// only a part of the ring.
    pub fn nearest<'a>(&self, env: &'a Env, key: Id, standing: &Standing, tried: &[Id]) -> Option<&'a Peer> {
        let is_fit = |hub: &&Peer| {
            !env.cx.is_me(hub)
                && !tried.contains(&hub.id())
                && !env.cx.links.is_unresponsive(hub.id(), env.cx.now)
                && self.busy.peek(&hub.id()).is_none_or(|at| env.cx.now - *at >= BUSY_LIFE)
        };
        let count = env.cx.config.tuning.hubs_per_key.min(env.ring.listed_peer_count().div_ceil(4));
        let hub = |index| env.ring.clockwise(Id(hash(key, index))).take(STAND_INS_MAX).find(is_fit);
        let spread = |hub: &Peer| ms(hash(hub.id(), env.cx.me.id().0 as u64) as u64 % SPREAD_MS);
        // By positions, since a measured round trip has a hub's queue in it, and only one hub has been measured.
        let to_hub =
            |hub: &Peer| env.cx.me.round_trip_to(hub).unwrap_or_else(|| env.cx.links.stranger_timeout());
        // A remote reader looks for a hub on its way. If all did, those in the midst of the members would meet everyone.
        let onward =
            |hub| standing.is_remote().then(|| standing.to_quorum(hub)).flatten().unwrap_or_default();
        let trip = |hub| to_hub(hub) + onward(hub);
        let mut near = 0;
        let is_needed = |(index, hub): &(usize, &Peer)| {
            let is_needed = *index < count || near < NEAR_HUBS_MIN;
            let places = env.cx.me.position().zip(hub.position());
            near += usize::from(places.is_none_or(|(own, other)| own.distance_ms(other) < ONE_PLACE_MS));
            is_needed
        };
        let hubs = (0..(WIDENING * count) as u64).filter_map(hub).enumerate().take_while(is_needed);
        hubs.map(|(_, hub)| hub).min_by_key(|hub| trip(hub) + spread(hub))
    }
}
