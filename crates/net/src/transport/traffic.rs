//! Counts of what went in and out.

use std::net::SocketAddr;

use xxhash_rust::xxh3::xxh3_64;

use crate::session::{Recent, TICKS_A_SECOND, Tick};
use crate::wire::addr_bytes;

const MET_WITHIN: Tick = 30 * TICKS_A_SECOND;
const MET_MAX: usize = 14_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// Of UDP and TCP payloads.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    /// Key agreements: one for each peer that was new, or had been forgotten.
    pub first_contacts: u64,
    /// Datagrams and streams that were not authentic, or were replays.
    pub rejected: u64,
    /// Packets lost to full queues and failed connections.
    pub dropped: u64,
    pub streams_open: u64,
    /// Distinct remote addresses in the last 30 s, up to 14,000.
    pub addresses_met: u64,
}

pub struct Meter {
    pub counts: Traffic,
    met: Recent<()>,
}

impl Meter {
    pub fn new() -> Meter {
        Meter { counts: Traffic::default(), met: Recent::new(MET_MAX) }
    }

    pub fn meet(&mut self, addr: SocketAddr, now: Tick) {
        self.met.insert(xxh3_64(&addr_bytes(addr)), (), now);
    }

    pub fn count_exchange(&mut self, sent: usize, received: usize) {
        self.counts.bytes_sent += sent as u64;
        self.counts.bytes_received += received as u64;
    }

    pub fn read(&self, now: Tick) -> Traffic {
        Traffic {
            addresses_met: self.met.used_since(now.saturating_sub(MET_WITHIN)).count() as u64,
            ..self.counts
        }
    }
}
