//! Choosing the way to a hot key: by which hub, or past them all.
//!
//! A key's hubs succeed a few IDs that follow from the key, so nodes agree on them without a word. One that is
//! busy or silent gives way to the next node on the ring, so a key has as many as its readers need.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::serve::Env;
use crate::serve::search::likely_members;
use crate::types::{Id, Peer, Recent, Time, majority, ms, secs};

/// Readers spread over the hubs that are within so many milliseconds of their nearest.
const SPREAD_MS: u64 = 16;
const BUSY_LIFE: Duration = secs(60);
const BUSY_MAX: usize = 128;
/// How many nodes after each ID may stand in for its hub.
const STAND_INS_MAX: usize = 16;
/// The part of a ring that is so remote that a detour would put its gets among the slowest.
const FAR_SHARE: f32 = 0.1;

#[derive(Default)]
pub(super) struct Choice {
    /// When hubs have turned this node away.
    busy: Recent<Id, Time>,
}

fn hash(id: Id, seed: u64) -> u128 {
    xxh3_128_with_seed(&id.0.to_le_bytes(), seed)
}

pub(super) fn has_hubs(env: &Env, key: Id) -> bool {
    !env.cx.links.is_on_one_network()
        && env.ring.clockwise(key).next().is_some()
        && env.ring.listed_peer_count() >= env.cx.config.tuning.hub_ring_min
}

impl Choice {
    pub fn note_busy(&mut self, hub: Id, now: Time) {
        *self.busy.touch(hub, BUSY_MAX, Time::default, |_| 1) = now;
    }

    /// The key's hubs but for this node and those `tried`.
    pub fn hubs<'a>(&self, env: &'a Env, key: Id, tried: &[Id]) -> Vec<&'a Peer> {
        let is_fit = |hub: &&Peer| {
            !env.cx.is_me(hub)
                && !tried.contains(&hub.id())
                && !env.cx.links.is_unresponsive(hub.id(), env.cx.now)
                && self.busy.peek(&hub.id()).is_none_or(|at| env.cx.now - *at >= BUSY_LIFE)
        };
        let count = env.cx.config.tuning.hubs_per_key.min(env.ring.listed_peer_count().div_ceil(4));
        let hub = |index| env.ring.clockwise(Id(hash(key, index))).take(STAND_INS_MAX).find(is_fit);
        (0..count as u64).filter_map(hub).collect()
    }
}

/// A node keeps to the same one, so that each hub meets only a part of the ring.
pub(super) fn nearest<'a>(env: &Env, hubs: &[&'a Peer]) -> Option<&'a Peer> {
    let spread = |hub: &Peer| ms(hash(hub.id(), env.cx.me.id().0 as u64) as u64 % SPREAD_MS);
    // By positions first. A measured round trip has the hub's queue in it, and only one hub has been measured.
    let trip = |hub: &Peer| env.cx.me.round_trip_to(hub).unwrap_or_else(|| env.cx.links.stranger_timeout());
    hubs.iter().copied().min_by_key(|hub| trip(hub) + spread(hub))
}

/// Whether this node is among the remotest of a key's readers, for whom its members have room. They can take
/// `direct` of each 255 gets, and their routers half of a crowded ring. The hubs serve as a sample of the readers.
pub(super) fn is_far(env: &Env, key: Id, hubs: &[&Peer], direct: u8) -> bool {
    let Some(members) = env.ring.guess(env.cx, key).map(|it| likely_members(env, &it)) else { return false };
    let to_quorum = |reader: &Peer| {
        let mut trips: Vec<Duration> = members.iter().filter_map(|it| reader.round_trip_to(it)).collect();
        trips.sort_unstable();
        trips.get(majority(members.len()) - 1).copied()
    };
    let Some(own) = to_quorum(&env.cx.me) else { return false };
    let farther = hubs.iter().filter(|hub| to_quorum(hub) >= Some(own)).count();
    let between = hash(key, env.cx.me.id().0 as u64) as u8;
    let rank = (farther as f32 + f32::from(between) / 255.0) / (hubs.len() + 1) as f32;
    let for_routers =
        env.cx.config.tuning.crowded_ring_min as f32 / 2.0 / env.ring.listed_peer_count() as f32;
    rank < FAR_SHARE.min(f32::from(direct) / 255.0).min(for_routers)
}
