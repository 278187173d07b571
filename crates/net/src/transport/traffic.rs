//! Counts of what went in and out.

use std::net::{IpAddr, SocketAddr};

use xxhash_rust::xxh3::xxh3_64;

use crate::session::{Recent, TICKS_A_SECOND, Tick};
use crate::wire::addr_bytes;

const MET_WITHIN: Tick = 30 * TICKS_A_SECOND;
const MET_MAX: usize = 28_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// Of UDP and TCP payloads.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    /// An estimate of those lost on the way here, and of the pieces of flows lost on the way out.
    pub datagrams_missed: u64,
    /// Key agreements: one for each peer that was new, or had been forgotten.
    pub first_contacts: u64,
    /// Datagrams and streams that were not authentic, or were replays.
    pub rejected: u64,
    /// Packets lost to full queues and failed connections.
    pub dropped: u64,
    pub streams_open: u64,
    /// The part of `bytes_sent` that went to relays, for other nodes to receive.
    pub relayed_bytes_sent: u64,
    /// What this node has passed on as a relay, and what it has shed for want of budget, with their headers.
    pub forwarded_bytes: u64,
    pub shed_bytes: u64,
    /// Whether this node has found that its own link drops long datagrams.
    pub is_link_narrow: bool,
    /// Distinct remote addresses in the last 30 s, up to 28,000.
    pub addresses_met: u64,
}

pub struct Meter {
    pub counts: Traffic,
    /// With the address of this machine that each of them sent to.
    met: Recent<Option<IpAddr>>,
}

fn name_of(addr: SocketAddr) -> u64 {
    xxh3_64(&addr_bytes(addr))
}

impl Meter {
    pub fn new() -> Meter {
        Meter { counts: Traffic::default(), met: Recent::new(MET_MAX) }
    }

    /// Returns the local address that the peer last used, from which its NAT expects the answer.
    pub fn meet(&mut self, addr: SocketAddr, local_ip: Option<IpAddr>, now: Tick) -> Option<IpAddr> {
        let name = name_of(addr);
        let Some(known) = self.met.touch(name, now) else {
            self.met.insert(name, local_ip, now);
            return local_ip;
        };
        *known = local_ip.or(*known);
        *known
    }

    pub fn warm(&self, addrs: impl Iterator<Item = SocketAddr>) {
        self.met.warm(addrs.map(name_of));
    }

    pub fn tidy(&mut self, now: Tick) {
        self.met.keep_since(|_| now.saturating_sub(MET_WITHIN));
    }

    pub fn count_datagram(&mut self, len: usize) {
        self.counts.datagrams_sent += 1;
        self.counts.bytes_sent += len as u64;
    }

    pub fn count_failure(&mut self, sent: std::io::Result<()>) {
        if let Err(error) = sent {
            tracing::debug!(%error, "a datagram was not sent");
            self.counts.dropped += 1;
        }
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
