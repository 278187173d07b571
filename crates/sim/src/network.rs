//! What the network does to a packet: how long it takes, and whether it arrives.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};

use ringkeep_wan::Wan;

use crate::{MS, Micros, SECOND, Settings, log_uniform};

pub(crate) static WAN: LazyLock<Arc<Wan>> = LazyLock::new(|| Arc::new(Wan::assumed()));
const PORT_FIRST: u16 = 7000;
pub(crate) const REGIONS_MAX: usize = (u16::MAX - PORT_FIRST) as usize;

/// Machine `serial`'s address. The port names the region.
pub(crate) fn address(serial: u32, region: usize) -> SocketAddr {
    (Ipv4Addr::from_bits((10 << 24) + serial), PORT_FIRST + region as u16).into()
}

/// The same, for a node that only a public address tells from others.
pub(crate) fn public_address(serial: u32, region: usize) -> SocketAddr {
    address((1 << 24) + serial, region)
}

pub(crate) fn region_of(addr: SocketAddr) -> usize {
    usize::from(addr.port().saturating_sub(PORT_FIRST))
}

pub(crate) fn serial_of(addr: SocketAddr) -> u32 {
    match addr {
        SocketAddr::V4(addr) => addr.ip().to_bits() % (1 << 24),
        SocketAddr::V6(_) => unreachable!("every simulated address is IPv4"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Latency {
    /// The same round trip between all, and a jitter of a twentieth of it.
    Flat(Micros),
    /// The regions of [`Settings::wan`].
    Wan,
}

impl Settings {
    pub(crate) fn one_way_min(&self) -> Micros {
        match self.latency {
            Latency::Flat(round_trip) => round_trip / 2,
            Latency::Wan => {
                self.wan.round_trip_ms.iter().flatten().map(|&ms| micros(ms) / 2).min().unwrap_or(0)
            }
        }
    }

    pub fn one_way(&self, rng: &mut fastrand::Rng, from: SocketAddr, to: SocketAddr) -> Micros {
        match self.latency {
            Latency::Flat(round_trip) => (round_trip + rng.u64(..=round_trip / 20)) / 2,
            Latency::Wan => {
                // A liar may name an address in no region.
                let to = region_of(to) % self.wan.round_trip_ms.len();
                self.wan.one_way(region_of(from), to, rng.f64()).as_micros() as Micros
            }
        }
    }
}

fn micros(ms: f64) -> Micros {
    (ms * MS as f64) as Micros
}

/// The chance of each mishap, for each packet.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Noise {
    pub loss: f32,
    pub duplication: f32,
    /// Held for up to a few round trips.
    pub reordering: f32,
    /// Held for up to 20 s.
    pub long_delay: f32,
    /// The share of all pairs of addresses that can never talk.
    pub deaf_pairs: f32,
}

impl Noise {
    pub(crate) fn deafens(&self, a: SocketAddr, b: SocketAddr) -> bool {
        let (a, b) = (u64::from(serial_of(a)), u64::from(serial_of(b)));
        self.deaf_pairs > 0.0 && fastrand::Rng::with_seed(a.min(b) << 32 | a.max(b)).f32() < self.deaf_pairs
    }

    /// None if the packet is lost, one, or two if it is duplicated.
    pub(crate) fn copies(&self, rng: &mut fastrand::Rng) -> usize {
        if rng.f32() < self.loss { 0 } else { 1 + usize::from(rng.f32() < self.duplication) }
    }

    pub(crate) fn hold(&self, rng: &mut fastrand::Rng, one_way: Micros) -> Micros {
        match rng.f32() {
            draw if draw < self.long_delay => log_uniform(rng, 50 * MS, 20 * SECOND),
            draw if draw < self.long_delay + self.reordering => rng.u64(..8 * one_way + 2 * MS),
            _ => 0,
        }
    }
}

/// Machines, by number, that can't reach others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// Nothing passes between these and the rest.
    Apart(Vec<usize>),
    /// The rest don't hear these.
    Mute(Vec<usize>),
    /// These don't hear the rest.
    Deaf(Vec<usize>),
    Pair(usize, usize),
    /// The second doesn't hear the first.
    OneWay(usize, usize),
}

impl Cut {
    pub(crate) fn blocks(&self, from: usize, to: usize) -> bool {
        match self {
            Cut::Apart(side) => side.contains(&from) != side.contains(&to),
            Cut::Mute(side) => side.contains(&from) && !side.contains(&to),
            Cut::Deaf(side) => !side.contains(&from) && side.contains(&to),
            Cut::Pair(a, b) => (from, to) == (*a, *b) || (from, to) == (*b, *a),
            Cut::OneWay(a, b) => (from, to) == (*a, *b),
        }
    }
}
