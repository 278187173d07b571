//! Puts messages together from their pieces, and says when to acknowledge. It needs no timer.

use std::collections::VecDeque;
use std::time::Duration;

use ringkeep_core::{INFLOW_LEN_MIN, Inflow, NodeKey};
use rustc_hash::FxHashMap;

use super::layout::{Ack, Header, PIECE_LEN, Shape};
use super::{Seconds, micros};
use crate::wire::PACKET_LEN_MAX;

const ACK_INTERVAL: Seconds = 0.005;
/// A quarter of what one acknowledgement covers, so that losing a few costs nothing.
const UNACKED_MAX: u8 = 16;
/// Longer than a sender persists.
const FLOW_LIFE: Seconds = 30.0;
const FLOWS_MAX: usize = 1024;
const PARTIALS_A_FLOW: usize = 256;
const HELD_BYTES_MAX: usize = 32 << 20;
/// An export has a page on its way to a gateway from each of 256 members.
const GATEWAY_HELD_BYTES_MAX: usize = 128 << 20;
const FINISHED_REMEMBERED: usize = 256;
const RATE_WINDOW: Seconds = 0.2;
const BEST_RATE_LIFE: Seconds = 1.5;

#[derive(Default)]
pub struct Receiver {
    flows: FxHashMap<(NodeKey, u32), Flow>,
    held_bytes: usize,
    /// The pieces of all messages so far, each counted once.
    pieces: u64,
    is_gateway: bool,
}

#[derive(Default)]
struct Flow {
    ack: Ack,
    acked_at: Seconds,
    unacked: u8,
    heard_at: Seconds,
    partials: Vec<Partial>,
    finished: VecDeque<u16>,
}

struct Partial {
    number: u16,
    shape: Shape,
    /// When its first piece came, and how many the receiver had had before.
    began: (Seconds, u64),
    pace: Pace,
    /// Zero where a piece is missing.
    bytes: Vec<u8>,
    has: Vec<bool>,
    missing: usize,
    /// Of the groups that lack two pieces or more.
    parities: FxHashMap<usize, Vec<u8>>,
}

/// The best rate of late at which a message's pieces have come.
#[derive(Default)]
struct Pace {
    /// When the present window began, and its pieces so far.
    window: (Seconds, usize),
    /// Bytes a second, and when.
    best: (f64, Seconds),
}

impl Pace {
    fn note(&mut self, pieces: usize, now: Seconds) {
        self.window.1 += pieces;
        if now - self.window.0 >= RATE_WINDOW {
            let rate = (self.window.1 * PIECE_LEN) as f64 / (now - self.window.0);
            if rate >= self.best.0 || now > self.best.1 + BEST_RATE_LIFE {
                self.best = (rate, now);
            }
            self.window = (now, 0);
        }
    }
}

#[derive(Default)]
pub struct Receipt {
    pub ack: Option<Ack>,
    /// The kind and bytes of a message that is now whole.
    pub message: Option<(u8, Vec<u8>)>,
}

impl Partial {
    fn new(number: u16, shape: Shape, began: (Seconds, u64)) -> Partial {
        let (bytes, missing) = (vec![0; shape.len], shape.pieces());
        let pace = Pace { window: (began.0, 0), ..Pace::default() };
        Partial {
            pace,
            number,
            shape,
            began,
            bytes,
            has: vec![false; missing],
            missing,
            parities: FxHashMap::default(),
        }
    }

    fn fill(&mut self, index: usize, piece: &[u8]) {
        let place = &mut self.bytes[self.shape.bytes_of(index)];
        place.copy_from_slice(&piece[..place.len()]);
        self.missing -= usize::from(!std::mem::replace(&mut self.has[index], true));
    }

    fn add(&mut self, index: usize, piece: &[u8]) {
        let group = self.shape.group_of(index);
        if index < self.shape.pieces() {
            self.fill(index, piece);
        } else {
            self.parities.insert(group, piece.to_vec());
        }
        let mut lacking = self.shape.members(group).filter(|index| !self.has[*index]);
        if !self.parities.is_empty()
            && let (only, None) = (lacking.next(), lacking.next())
            && let (Some(mut piece), Some(index)) = (self.parities.remove(&group), only)
        {
            self.shape.add_group(group, &self.bytes, &mut piece);
            self.fill(index, &piece);
        }
    }
}

fn is_well_formed(Header { shape, index, .. }: Header, len: usize) -> bool {
    let expected = if index < shape.pieces() { shape.bytes_of(index).len() } else { PIECE_LEN };
    shape.len <= PACKET_LEN_MAX && index < shape.pieces() + shape.groups() && len == expected
}

impl Receiver {
    pub fn new(is_gateway: bool) -> Receiver {
        Receiver { is_gateway, ..Receiver::default() }
    }

    /// `None` if the piece is malformed, or there is no room for it. Its sender then takes it for lost.
    pub fn take(&mut self, from: NodeKey, mut piece: &[u8], arrived: Seconds) -> Option<Receipt> {
        let header = Header::read(&mut piece)?;
        let (name, is_probe) = ((from, header.flow), header.shape.len == 0);
        (is_probe || is_well_formed(header, piece.len())).then_some(())?;
        (self.flows.contains_key(&name) || self.make_room()).then_some(())?;
        let flow = self.flows.entry(name).or_default();
        flow.heard_at = arrived;

        let mut receipt = Receipt::default();
        let mut at = flow.partials.iter().position(|partial| partial.number == header.message);
        if at.is_none() && !is_probe && !flow.finished.contains(&header.message) {
            let room = if self.is_gateway { GATEWAY_HELD_BYTES_MAX } else { HELD_BYTES_MAX };
            if self.held_bytes + header.shape.len > room || flow.partials.len() == PARTIALS_A_FLOW {
                return None;
            }
            self.held_bytes += header.shape.len;
            at = Some(flow.partials.len());
            flow.partials.push(Partial::new(header.message, header.shape, (arrived, self.pieces)));
        }
        if let Some(at) = at.filter(|_| !is_probe) {
            (flow.partials[at].shape == header.shape).then_some(())?;
            let missing = flow.partials[at].missing;
            flow.partials[at].add(header.index, piece);
            let pieces = missing - flow.partials[at].missing;
            flow.partials[at].pace.note(pieces, arrived);
            self.pieces += pieces as u64;
            if flow.partials[at].missing == 0 {
                self.held_bytes -= header.shape.len;
                receipt.message = Some((header.kind, flow.partials.swap_remove(at).bytes));
                flow.finished.truncate(FINISHED_REMEMBERED - 1);
                flow.finished.push_front(header.message);
            }
        }

        let Ack { newest, seen, .. } = flow.ack;
        flow.ack = match header.serial.checked_sub(newest) {
            Some(ahead) => {
                let seen = seen.unbounded_shl(ahead) | 1;
                Ack { flow: header.flow, newest: header.serial, seen, arrived: micros(arrived) }
            }
            None => Ack { seen: seen | 1u64.unbounded_shl(newest - header.serial), ..flow.ack },
        };
        flow.unacked += 1;
        if flow.ack.has(header.serial).is_none() {
            // It is too late for the usual acknowledgement to cover it.
            receipt.ack = Some(Ack { newest: header.serial, seen: 1, arrived: micros(arrived), ..flow.ack });
        } else if header.wants_ack
            || header.serial < newest
            || flow.unacked == UNACKED_MAX
            || arrived >= flow.acked_at + ACK_INTERVAL
        {
            (flow.unacked, flow.acked_at, receipt.ack) = (0, arrived, Some(flow.ack));
        }
        Some(receipt)
    }

    pub fn inflows(&self, now: Seconds) -> Vec<Inflow> {
        // This is read in every round, and there may be a thousand idle flows.
        if self.held_bytes < INFLOW_LEN_MIN {
            return Vec::new();
        }
        let since = |time: Seconds| Duration::from_secs_f64((now - time).max(0.0));
        let mut inflows = Vec::new();
        for ((from, _), flow) in &self.flows {
            inflows.extend(flow.partials.iter().filter(|it| it.shape.len >= INFLOW_LEN_MIN).map(|it| {
                Inflow {
                    from: from.id(),
                    len: it.shape.len,
                    arrived_len: (it.shape.pieces() - it.missing) * PIECE_LEN,
                    best_rate: it.pace.best.0 as u64,
                    line_len: (self.pieces - it.began.1) * PIECE_LEN as u64,
                    age: since(it.began.0),
                    silence: since(flow.heard_at),
                }
            }));
        }
        inflows
    }

    /// A walk of the ring hears once from every node. So the older half of the flows go if they are between
    /// messages, which at worst lets one message come twice.
    fn make_room(&mut self) -> bool {
        if self.flows.len() >= FLOWS_MAX {
            let mut times: Vec<Seconds> = self.flows.values().map(|flow| flow.heard_at).collect();
            let (_, &mut median, _) = times.select_nth_unstable_by(FLOWS_MAX / 2, Seconds::total_cmp);
            self.flows.retain(|_, flow| flow.heard_at > median || !flow.partials.is_empty());
        }
        self.flows.len() < FLOWS_MAX
    }

    pub fn tidy(&mut self, now: Seconds) {
        self.flows.retain(|_, flow| now < flow.heard_at + FLOW_LIFE);
        self.flows.shrink_to_fit();
        self.held_bytes = self.flows.values().flat_map(|flow| &flow.partials).map(|it| it.shape.len).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(flow: u32, len: usize, index: usize) -> Vec<u8> {
        let (shape, mut bytes) = (Shape { len }, Vec::new());
        Header { flow, serial: index as u32, message: 0, shape, index, kind: 0, wants_ack: false }
            .write(&mut bytes);
        bytes.extend(vec![7; shape.bytes_of(index).len()]);
        bytes
    }

    #[test]
    fn an_unfinished_message_shows_its_own_progress_and_the_lines() {
        let (mut receiver, from, len) = (Receiver::default(), NodeKey([1; 32]), 100 * PIECE_LEN);
        for (flow, len, index, at) in
            [(1, 9, 0, 0.0), (0, len, 0, 1.0), (2, 9, 0, 1.0), (0, len, 1, 2.0), (0, len, 1, 2.0)]
        {
            receiver.take(from, &piece(flow, len, index), at);
        }
        let (age, silence) = (Duration::from_secs(4), Duration::from_secs(3));
        let (arrived_len, line_len) = (2 * PIECE_LEN, 3 * PIECE_LEN as u64);
        assert_eq!(
            receiver.inflows(5.0),
            [Inflow {
                from: from.id(),
                len,
                arrived_len,
                best_rate: arrived_len as u64,
                line_len,
                age,
                silence
            }]
        );
    }

    #[test]
    fn twenty_thousand_senders_in_a_row_are_heard_and_push_out_no_unfinished_message() {
        let (mut receiver, from) = (Receiver::default(), NodeKey([1; 32]));
        let mut is_whole = |piece: Vec<u8>, at| receiver.take(from, &piece, at).unwrap().message.is_some();
        assert!(!is_whole(piece(0, 2 * PIECE_LEN, 0), 0.0));
        assert!((1..=20_000).all(|flow| is_whole(piece(flow, 100, 0), f64::from(flow) / 2000.0)));
        assert!(is_whole(piece(0, 2 * PIECE_LEN, 1), 10.0));
        assert!(receiver.flows.len() <= FLOWS_MAX);
    }
}
