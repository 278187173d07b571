//! A capped uplink, and a count of what the real transport would put on it.
//!
//! Datagrams go first, then long values, then copies, as the transport's pacing has it. Flows run at the link's rate
//! from their first byte and downlinks have no limit, so the time that a copy or a long value takes here is a floor.

use std::net::SocketAddr;

use ringkeep_core::{Contact, Id, Outflow, Unsent, Way};
use rustc_hash::FxHashSet;

use crate::network::serial_of;
use crate::{Micros, SECOND};

/// The most that the transport puts in one datagram.
pub(crate) const PAYLOAD_MAX: usize = 1_198;
/// IPv4 and UDP headers, and the transport's own.
pub(crate) const DATAGRAM_OVERHEAD: usize = 28 + 34;
const FRAGMENT_HEADER: usize = 3;
const FRAGMENTS_MAX: usize = 3;
const PIECE_HEADER: usize = 17;
/// This many pieces of a value share one of parity, which makes good one loss.
pub(crate) const GROUP_LEN: usize = 16;
/// At home rates, a receiver acknowledges about this many pieces at once.
const PIECES_PER_ACK: usize = 5;
const ACK_LEN: usize = DATAGRAM_OVERHEAD + 20;
/// What a session's first datagram has more.
const OPENING: f64 = 24.0;
/// A session is opened again after this much silence.
const SESSION_LIFE_S: f64 = 1_575.0;
const BUFFER: Micros = ringkeep_wan::Queue::BUFFER.as_micros() as Micros;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Lost if any fragment is.
    Datagram,
    Value,
    Copy,
}

/// A packet as the transport cuts it up.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub lane: Lane,
    pub datagrams: usize,
    pub bytes: usize,
}

impl Shape {
    pub fn of(len: usize, bulk: bool) -> Shape {
        let fragments = len.div_ceil(PAYLOAD_MAX - FRAGMENT_HEADER);
        let pieces = len.div_ceil(PAYLOAD_MAX - PIECE_HEADER);
        let groups = pieces.div_ceil(GROUP_LEN);
        let (lane, datagrams, header, parity) = match bulk {
            true => (Lane::Copy, pieces, PIECE_HEADER, 0),
            false if len <= PAYLOAD_MAX => (Lane::Datagram, 1, 0, 0),
            false if fragments <= FRAGMENTS_MAX => (Lane::Datagram, fragments, FRAGMENT_HEADER, 0),
            false => (Lane::Value, pieces + groups, PIECE_HEADER, groups * (PAYLOAD_MAX - PIECE_HEADER)),
        };
        Shape { lane, datagrams, bytes: len + parity + datagrams * (header + DATAGRAM_OVERHEAD) }
    }
}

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
    /// Ever, with their share of headers.
    pub news_bytes: u64,
    /// The addresses sent to or heard from since this was last cleared.
    pub met: FxHashSet<u32>,
    /// By lane, when all that it holds will have left.
    free_at: [Micros; 3],
    /// The values that are leaving: for whom, their bytes on the line, and until when.
    values: Vec<(Id, usize, Micros)>,
}

impl Uplink {
    pub fn new(mbit_s: f64) -> Uplink {
        Uplink { mbit_s, ..Uplink::default() }
    }

    pub fn meet(&mut self, addr: SocketAddr) {
        self.met.insert(serial_of(addr));
    }

    /// The bytes a second that opening sessions would cost in the long run, which a short run can't show. Of the
    /// addresses met, they are for those that chance has kept apart for longer than a session lives.
    pub fn openings_per_s(&self, seconds: f64, nodes: usize) -> f64 {
        let met_per_s = self.met.len() as f64 / seconds;
        OPENING * met_per_s * (-met_per_s * SESSION_LIFE_S / nodes as f64).exp()
    }

    /// When the last byte will have left, or `None` if the buffer is full. `copy_rate` is in bytes a second.
    pub fn send(
        &mut self,
        now: Micros,
        to: &Contact,
        shape: Shape,
        copy_rate: Option<u64>,
    ) -> Option<Micros> {
        let Shape { lane, datagrams, bytes } = shape;
        self.meet(to.addr);
        self.count(lane, datagrams, bytes);
        if lane == Lane::Datagram && self.free_at[lane as usize] > now + BUFFER {
            return None;
        }
        let on_link = if self.mbit_s > 0.0 { (bytes as f64 * 8.0 / self.mbit_s) as Micros } else { 0 };
        let capped = copy_rate.filter(|_| lane == Lane::Copy).map_or(0, |rate| bytes as u64 * SECOND / rate);
        for free_at in &mut self.free_at[lane as usize..] {
            *free_at = now.max(*free_at) + on_link.max(capped);
        }
        let left = self.free_at[lane as usize];
        if lane == Lane::Value {
            self.values.retain(|(.., until)| *until > now);
            self.values.push((to.id(), bytes, left));
        }
        Some(self.delay + left)
    }

    /// Counts what this end sends back for a flow.
    pub fn acknowledge(&mut self, shape: Shape) {
        let acks = shape.datagrams.div_ceil(PIECES_PER_ACK);
        self.count(shape.lane, acks, acks * ACK_LEN);
    }

    fn count(&mut self, lane: Lane, datagrams: usize, bytes: usize) {
        self.bytes += bytes as u64;
        self.bulk_bytes += if lane == Lane::Copy { bytes as u64 } else { 0 };
        self.datagrams += datagrams as u64;
    }

    /// What the transport tells the core: what waits, the rate at which values leave, and the cap on copies.
    pub fn reading(&self, now: Micros, copy_rate: Option<u64>) -> ringkeep_core::Uplink {
        let rate = (self.mbit_s * 125_000.0) as u64;
        let [datagrams, values, copies] = self.free_at.map(|at| at.saturating_sub(now));
        let mut reading = ringkeep_core::Uplink::default();
        reading.values.rate = rate;
        reading.values.unsent_bytes = (values - datagrams) * rate / SECOND;
        for &(to, left, until) in self.values.iter().filter(|(.., until)| *until > now) {
            // Here no value passes another, so each counts as the shortest.
            let value = Unsent { len: 0, left: left.min(((until - now) * rate / SECOND) as usize) };
            match reading.outflows.iter_mut().find(|it| it.to == to) {
                Some(outflow) => outflow.values.push(value),
                None => reading.outflows.push(Outflow { to, way: Way::Uplink, values: vec![value] }),
            }
        }
        let rate = copy_rate.filter(|cap| rate == 0 || *cap < rate).unwrap_or(rate);
        reading.copies.unsent_bytes = (copies - values) * rate / SECOND;
        reading.copies.rate = copy_rate.unwrap_or(0);
        reading
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::NodeKey;

    use super::*;
    use crate::MS;

    #[test]
    fn datagrams_pass_values_which_pass_copies_and_overflow_is_dropped() {
        let (mut uplink, to) =
            (Uplink::new(8.0), Contact { key: NodeKey([1; 32]), addr: crate::network::address(1, 0) });
        let mut send = |len, bulk| uplink.send(0, &to, Shape::of(len, bulk), None);
        assert_eq!(send(938, false), Some(1_000));
        assert!(send(1_000_000, true) > Some(1_000 * MS));
        assert!((100 * MS..120 * MS).contains(&send(100_000, false).unwrap()));
        assert_eq!(send(938, false), Some(2_000));
        assert_eq!((0..1_000).filter_map(|_| send(938, false)).count(), 499);
        let reading = uplink.reading(0, None);
        assert!(
            reading.is_sending_to(to.id()) && (1_000_000..1_100_000).contains(&reading.copies.unsent_bytes)
        );
    }
}
