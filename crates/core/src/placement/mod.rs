//! Which nodes should hold a range. Orderers, leaving nodes, entry nodes and `check` all ask here.
//!
//! The answer follows from the records of the range's next successors alone, so all nodes agree on it, and it
//! changes only when one of those records does.

mod fit;
mod hosts;
#[cfg(test)]
mod hosts_model;
mod interim;
mod orderers;
mod readers;
mod set;
#[cfg(test)]
mod tests;
mod zones;

use smallvec::SmallVec;

pub use self::fit::{Sample, better_position, fit_position};
pub(crate) use self::hosts::{are_apart, stands_for};
pub use self::hosts::{by_host, lan_ip_after_move};
pub use self::interim::interim;
pub use self::orderers::{orderers, orderers_if_well};
pub(crate) use self::orderers::{relief, seated_orderers};
use self::readers::Readers;
use self::set::Set;
use self::zones::Zones;
pub use self::zones::{ONE_PLACE_MS, REGION_MS, provider_network};
use crate::types::{Fitness, Peer, Position, Release};

/// A range's replicas come from so many hosts at most, clockwise from its end.
pub const HOSTS_MAX: usize = 16;
/// One place farther along the ring costs as much as so many milliseconds of remoteness. With less, a join or a
/// death would move more ranges, for next to no gain.
const COST_PER_PLACE: u32 = 4;
/// So that not even the slowest line outweighs a region.
const REMOTENESS_MAX: u16 = 600;
/// More than crowding a region, and less than crowding a labelled zone.
const UNFIT_COST: u32 = 20_000;

type Candidates<'a> = SmallVec<[&'a Peer; HOSTS_MAX]>;

/// How many hosts a range's replicas come from. A node then has under three times the mean number of seats.
pub fn window(replicas: usize) -> usize {
    (3 * replicas).saturating_sub(1).min(HOSTS_MAX).max(replicas)
}

/// A range's rightful holders in ring order, chosen from the eligible nodes clockwise from its end.
///
/// The first always has a seat. The others are those that come next, but for three aims: no zone holds a
/// quorum, nodes that are near the rest of the ring go before remote ones, and no reader is far from a quorum.
pub fn replicas<'a>(
    clockwise: impl IntoIterator<Item = &'a Peer>,
    count: usize,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<Peer> {
    let candidates =
        hosts::first_of_each(clockwise.into_iter().filter(|peer| is_eligible(peer)), window(count));
    if candidates.len() <= count || count < 2 {
        return candidates.into_iter().take(count).cloned().collect();
    }
    choose(&candidates, count).iter().map(|index| candidates[index].clone()).collect()
}

/// Gives each seat in turn to the candidate that costs least, given those that are seated. One may then change hands.
fn choose(candidates: &[&Peer], count: usize) -> Set {
    let positions = positions_if_apart(candidates);
    let zones = Zones::new(candidates, &positions, count);
    let own_cost = |index: usize| {
        let remoteness = positions.get(index).map_or(0, |position| position.remoteness.min(REMOTENESS_MAX));
        let line = if candidates[index].fitness() == Fitness::Unfit { UNFIT_COST } else { 0 };
        u32::from(remoteness) + COST_PER_PLACE * index as u32 + line
    };
    let mut waiting: SmallVec<[usize; HOSTS_MAX]> = (1..candidates.len()).collect();
    waiting.sort_by_key(|index| own_cost(*index));
    let mut seats = Set::first(1);
    while seats.len() < count {
        let (crowding, mut best) = (zones.cost(seats), (u32::MAX, 0));
        for (at, &index) in waiting.iter().enumerate() {
            if crowding + own_cost(index) >= best.0 {
                break;
            }
            best = best.min((zones.cost(seats.with(index)) + own_cost(index), at));
        }
        seats = seats.with(waiting.remove(best.1));
    }
    // Earlier releases make no exchange, and two orderers that chose differently would pass a range back and forth.
    if positions.is_empty() || candidates.iter().any(|peer| peer.release() < Release::SWITCH_0_5_1) {
        return seats;
    }
    Readers::new(&positions).exchange_one(seats, &zones, own_cost)
}

/// None if all are in one place. A node that has no position yet is taken to be with the first that has.
fn positions_if_apart(candidates: &[&Peer]) -> SmallVec<[Position; HOSTS_MAX]> {
    let Some(first) = candidates.iter().find_map(|peer| peer.position()) else { return SmallVec::new() };
    let positions = candidates.iter().map(|peer| peer.position().unwrap_or(first));
    let is_apart = positions.clone().any(|position| position.distance_ms(first) >= ONE_PLACE_MS);
    positions.filter(|_| is_apart).collect()
}

/// The first eligible node of each host, for up to `count` hosts.
pub fn distinct_hosts<'a>(
    peers: impl IntoIterator<Item = &'a Peer>,
    count: usize,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<Peer> {
    hosts::first_of_each(peers.into_iter().filter(|peer| is_eligible(peer)), count)
        .into_iter()
        .cloned()
        .collect()
}
