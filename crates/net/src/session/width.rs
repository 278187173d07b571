//! Notices a path that passes short datagrams and drops long ones, at no cost in bytes.
//!
//! Every datagram tells in its spare bits how long the longest was that its sender has lately received. A peer
//! that keeps reporting less than it was sent gets short ones from then on.

use super::{DATAGRAM_LEN_MAX, TICKS_A_SECOND, Tick};

/// Fits the 576 bytes that every IPv4 host takes.
pub const NARROW_LEN_MAX: usize = 548;
/// A report covers one or two of these.
const EPOCH: Tick = 3 * TICKS_A_SECOND;
/// An earlier report may have crossed the datagram.
const REPORT_DUE: Tick = 7;
/// After so many, a few datagrams of full length are sent on purpose, and given longer.
const STRIKES_MAX: u8 = 3;
const LAST_REPORT_DUE: Tick = 15;
pub const LAST_TRIES: usize = 4;
/// Then long datagrams get another try.
pub const NARROW_FOR: Tick = 600 * TICKS_A_SECOND;
const ASKED_FOR: Tick = 60 * TICKS_A_SECOND;

const KIND_BITS: u8 = 0b111;
const ASKS_FOR_SHORT: u8 = 0b1000;
const CLASS_MAX: u8 = 15;

fn class_of(len: usize) -> u8 {
    (len.min(DATAGRAM_LEN_MAX) * usize::from(CLASS_MAX)).div_ceil(DATAGRAM_LEN_MAX) as u8
}

/// The frame's kind, from the byte that also carries a report.
pub fn kind_in(byte: u8) -> u8 {
    byte & KIND_BITS
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Wide,
    /// It is time for the last tries.
    Suspect,
    Narrow,
}

#[derive(Default)]
pub struct Width {
    /// The longest received in this epoch, and in the one before.
    received: [u8; 2],
    epoch: Tick,
    /// The long datagram that awaits a report, and when it was sent. The time is zero once it has been judged.
    trial: u8,
    tried_at: Tick,
    strikes: u8,
    narrow_until: Tick,
    is_own_finding: bool,
}

impl Width {
    pub fn is_narrow(&self, now: Tick) -> bool {
        now < self.narrow_until
    }

    fn turn_epoch(&mut self, now: Tick) {
        let epoch = self.epoch.max(now / EPOCH);
        match epoch - std::mem::replace(&mut self.epoch, epoch) {
            0 => {}
            1 => self.received = [0, self.received[0]],
            _ => self.received = [0; 2],
        }
    }

    /// The bits to put beside the kind of a datagram of `len` bytes.
    pub fn note_sent(&mut self, len: usize, is_own_link_narrow: bool, now: Tick) -> u8 {
        if len > NARROW_LEN_MAX && (self.tried_at == 0 || now > self.tried_at + EPOCH) {
            (self.trial, self.tried_at) = (class_of(len), now);
        }
        self.turn_epoch(now);
        let asks = if self.is_own_finding && self.is_narrow(now) { ASKS_FOR_SHORT } else { 0 };
        // With no report, the request says that the fault is here.
        if is_own_link_narrow { ASKS_FOR_SHORT } else { self.received[0].max(self.received[1]) << 4 | asks }
    }

    /// While this node `is_swamped`, reports are older than they seem.
    pub fn note_received(&mut self, len: usize, byte: u8, is_swamped: bool, now: Tick) -> Option<Finding> {
        self.turn_epoch(now);
        self.received[0] = self.received[0].max(class_of(len));
        let (reported, was_narrow) = (byte >> 4, self.is_narrow(now));
        if byte & ASKS_FOR_SHORT != 0 && !(self.is_own_finding && was_narrow) {
            (self.narrow_until, self.is_own_finding) = (now + ASKED_FOR, false);
            return (reported != 0 && !was_narrow).then_some(Finding::Narrow);
        }
        if self.trial != 0 && reported >= self.trial {
            (self.trial, self.tried_at, self.strikes) = (0, 0, 0);
            // After a verdict, it shows that the peer was only slow.
            self.narrow_until *= Tick::from(!self.is_own_finding);
            return (reported == CLASS_MAX).then_some(Finding::Wide);
        }
        // A peer that hears nothing at all is cut off, which is another matter.
        let due = if self.strikes == STRIKES_MAX { LAST_REPORT_DUE } else { REPORT_DUE };
        let is_due = self.tried_at != 0 && (due..=EPOCH).contains(&now.saturating_sub(self.tried_at));
        if reported == 0 || !is_due || was_narrow || is_swamped {
            return None;
        }
        (self.tried_at, self.strikes) = (0, self.strikes + 1);
        if self.strikes <= STRIKES_MAX {
            return (self.strikes == STRIKES_MAX).then_some(Finding::Suspect);
        }
        (self.strikes, self.narrow_until, self.is_own_finding) = (0, now + NARROW_FOR, true);
        Some(Finding::Narrow)
    }
}

/// Takes two narrow paths in a row to mean that the narrow link is this node's own.
#[derive(Default)]
pub struct OwnLink {
    /// When a path was last found narrow, unless a datagram of full length has got through since.
    found_at: Option<Tick>,
    narrow_until: Tick,
}

impl OwnLink {
    pub fn is_narrow(&self, now: Tick) -> bool {
        now < self.narrow_until
    }

    pub fn note(&mut self, finding: Finding, now: Tick) {
        let earlier = std::mem::replace(&mut self.found_at, (finding == Finding::Narrow).then_some(now));
        if finding == Finding::Narrow && earlier.is_some_and(|at| now < at + ASKED_FOR) {
            self.narrow_until = now + NARROW_FOR;
        }
    }
}
