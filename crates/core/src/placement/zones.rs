//! The groups of a range's candidates that one failure could take, and what it costs to crowd one.

use std::net::IpAddr;

use smallvec::SmallVec;

use super::HOSTS_MAX;
use super::set::Set;
use crate::types::{Peer, Position, is_public, majority};

/// Nodes with less between them are in one place.
pub const ONE_PLACE_MS: u32 = 25;

/// The radius of what `check` calls a region.
pub const REGION_MS: u32 = 45;

// The cost of each seat too many in a zone, against milliseconds of one member's remoteness.
const LABEL_COST: u32 = 100_000;
const PROVIDER_COST: u32 = 4_000;
/// The world has no sharp regions, so every candidate is the centre of four: about a country, a few of them, half a
/// continent and a whole one. Where the wider can't be kept from a quorum, the narrower still is.
const REGIONS: [(u32, u32); 4] = [(16, 4_000), (ONE_PLACE_MS, 4_000), (REGION_MS, 800), (70, 240)];
/// A fit may trade height for distance, which scatters one place. So short a round trip leaves no doubt.
const NEIGHBOURS: (u32, u32) = (40, 8_000);

/// The block that a public address is from, with its length in bits. Providers are given blocks of about this size.
pub fn provider_network(address: IpAddr) -> Option<(IpAddr, u8)> {
    is_public(address).then(|| match address.to_canonical() {
        IpAddr::V4(address) => {
            let [first, second, ..] = address.octets();
            ([first, second, 0, 0].into(), 16)
        }
        IpAddr::V6(address) => {
            let [first, second, ..] = address.segments();
            ([first, second, 0, 0, 0, 0, 0, 0].into(), 32)
        }
    })
}

pub(super) struct Zones {
    /// The most seats that a roster can lose.
    seats_max: usize,
    /// For each kind of zone: the cost, and the zones that have more candidates than that.
    kinds: SmallVec<[(u32, SmallVec<[Set; HOSTS_MAX]>); 3 + REGIONS.len()]>,
}

impl Zones {
    pub fn new(candidates: &[&Peer], positions: &[Position], replicas: usize) -> Zones {
        let mut zones = Zones { seats_max: (replicas - majority(replicas)).max(1), kinds: SmallVec::new() };
        zones.add_named(LABEL_COST, candidates.iter().map(|peer| peer.zone()));
        zones
            .add_named(PROVIDER_COST, candidates.iter().map(|peer| provider_network(peer.contact.addr.ip())));
        let mut squares = [[0; HOSTS_MAX]; HOSTS_MAX];
        for (index, centre) in positions.iter().enumerate() {
            for (other, position) in positions[..index].iter().enumerate() {
                squares[index][other] = centre.distance_squared(*position) as u32;
                squares[other][index] = squares[index][other];
            }
        }
        for (radius, cost) in REGIONS {
            let around =
                |row: &[u32; HOSTS_MAX]| Set::of(positions.len(), |other| row[other] < radius * radius);
            zones.add(cost, squares[..positions.len()].iter().map(around));
        }
        let (round_trip, cost) = NEIGHBOURS;
        let neighbours = |(row, centre): (&[u32; HOSTS_MAX], &Position)| {
            let reach = round_trip.saturating_sub(centre.height.into());
            Set::of(positions.len(), |other| {
                row[other] < reach.saturating_sub(positions[other].height.into()).pow(2)
            })
        };
        zones.add(cost, squares.iter().zip(positions).map(neighbours));
        zones
    }

    fn add_named<Name: PartialEq>(&mut self, cost: u32, names: impl Iterator<Item = Option<Name>>) {
        let names: SmallVec<[Option<Name>; HOSTS_MAX]> = names.collect();
        let named = names.iter().filter(|name| name.is_some());
        self.add(cost, named.map(|name| Set::of(names.len(), |other| names[other] == *name)));
    }

    fn add(&mut self, cost: u32, zones: impl Iterator<Item = Set>) {
        let mut widest = SmallVec::<[Set; HOSTS_MAX]>::new();
        for zone in zones.filter(|zone| zone.len() > self.seats_max) {
            if !widest.iter().any(|other| other.includes(zone)) {
                widest.retain(|other| !zone.includes(*other));
                widest.push(zone);
            }
        }
        if !widest.is_empty() {
            self.kinds.push((cost, widest));
        }
    }

    /// Nothing if the loss of any one zone leaves a quorum.
    pub fn cost(&self, seats: Set) -> u32 {
        let excess = |zones: &[Set]| {
            zones.iter().map(|zone| zone.shared_with(seats)).max().unwrap_or(0).saturating_sub(self.seats_max)
        };
        self.kinds.iter().map(|(cost, zones)| cost * excess(zones) as u32).sum()
    }
}
