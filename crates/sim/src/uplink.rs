//! A capped uplink, and a count of what passes through it.

use std::net::SocketAddr;

use rustc_hash::FxHashSet;

use crate::network::serial_of;
use crate::{MS, Micros};

/// The most that the transport puts in one datagram.
pub(crate) const PAYLOAD_MAX: usize = 1_150;
/// IP and UDP headers, and the transport's own.
const DATAGRAM_OVERHEAD: usize = 75;
/// The key and invitation that a stranger is shown.
const INTRODUCTION: usize = 200;
/// A home router drops what it can't send within this.
const BUFFER: Micros = 250 * MS;

#[derive(Default)]
pub(crate) struct Uplink {
    /// Zero means no cap.
    pub mbit_s: f64,
    /// Added to everything that it sends.
    pub delay: Micros,
    pub bytes: u64,
    /// The part of those that copied ranges.
    pub bulk_bytes: u64,
    pub datagrams: u64,
    pub overflows: u64,
    /// The addresses sent to or heard from since this was last cleared.
    pub met: FxHashSet<u32>,
    free_at: Micros,
    bulk_free_at: Micros,
}

impl Uplink {
    pub fn new(mbit_s: f64) -> Uplink {
        Uplink { mbit_s, ..Uplink::default() }
    }

    /// Says whether the address is a stranger's.
    pub fn meet(&mut self, addr: SocketAddr) -> bool {
        self.met.insert(serial_of(addr))
    }

    /// When the last byte will have left, or `None` if the buffer is full. Bulk gets what the rest leaves.
    pub fn send(&mut self, now: Micros, to: SocketAddr, len: usize, bulk: bool) -> Option<Micros> {
        let datagrams = len.div_ceil(PAYLOAD_MAX);
        let bytes = (len + datagrams * DATAGRAM_OVERHEAD + usize::from(self.meet(to)) * INTRODUCTION) as u64;
        self.bytes += bytes;
        self.bulk_bytes += if bulk { bytes } else { 0 };
        self.datagrams += datagrams as u64;
        if !bulk && self.free_at > now + BUFFER {
            self.overflows += 1;
            return None;
        }
        let takes = if self.mbit_s > 0.0 { (bytes as f64 * 8.0 / self.mbit_s) as Micros } else { 0 };
        self.bulk_free_at = self.bulk_free_at.max(now) + takes;
        if !bulk {
            self.free_at = self.free_at.max(now) + takes;
        }
        Some(self.delay + if bulk { self.bulk_free_at } else { self.free_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_pass_bulk_and_overflow_is_dropped() {
        let (mut uplink, to) = (Uplink::new(8.0), "10.0.0.1:7000".parse().unwrap());
        assert_eq!(uplink.send(0, to, 725, false), Some(1_000));
        assert!(uplink.send(0, to, 1_000_000, true) > Some(1_000 * MS));
        assert_eq!(uplink.send(0, to, 925, false), Some(2_000));
        let sent = (0..1_000).filter_map(|_| uplink.send(0, to, 925, false)).count();
        assert_eq!(sent, 249);
    }
}
