//! Notices a path that passes short datagrams and drops long ones, at no cost in bytes.
//!
//! Every datagram tells in its spare bits how long the longest was that its sender has lately received. A peer
//! that keeps reporting less than it was sent gets short ones from then on. A queue or a flood can have the
//! same effect, so nobody is told until a [sounding](super::sounding) has proved it.

use std::net::{IpAddr, SocketAddr};

use super::{DATAGRAM_LEN_MAX, TICKS_A_SECOND, Tick};

/// Fits the 576 bytes that every IPv4 host takes.
pub const NARROW_LEN_MAX: usize = 548;
/// A report covers one or two of these.
const EPOCH: Tick = 3 * TICKS_A_SECOND;
/// An earlier report may have crossed the datagram.
const REPORT_DUE: Tick = 7;
const STRIKES_MAX: u8 = 3;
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
    Narrow,
}

/// Why a peer gets short datagrams.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reason {
    #[default]
    Asked,
    Suspected,
    Proved,
}

/// Packed, since every peer has one.
#[derive(Default)]
#[repr(Rust, packed)]
pub struct Width {
    /// The longest received in this epoch, and in the one before.
    received: [u8; 2],
    epoch: Tick,
    /// The long datagram that awaits a report, and when it was sent. The time is zero once it has been judged.
    trial: u8,
    tried_at: Tick,
    strikes: u8,
    narrow_until: Tick,
    reason: Reason,
}

impl Width {
    pub fn is_narrow(&self, now: Tick) -> bool {
        now < self.narrow_until
    }

    pub fn is_suspect(&self, now: Tick) -> bool {
        self.is_narrow(now) && self.reason == Reason::Suspected
    }

    pub fn note_sounded(&mut self, finding: Finding, now: Tick) {
        match finding {
            Finding::Narrow => (self.narrow_until, self.reason) = (now + NARROW_FOR, Reason::Proved),
            Finding::Wide if self.reason != Reason::Asked => self.narrow_until = 0,
            Finding::Wide => {}
        }
    }

    fn turn_epoch(&mut self, now: Tick) {
        let epoch = self.epoch.max(now / EPOCH);
        match epoch - self.epoch {
            0 => {}
            1 => self.received = [0, self.received[0]],
            _ => self.received = [0; 2],
        }
        self.epoch = epoch;
    }

    /// The bits to put beside the kind of a datagram of `len` bytes.
    pub fn note_sent(&mut self, len: usize, is_own_link_narrow: bool, now: Tick) -> u8 {
        if len > NARROW_LEN_MAX && (self.tried_at == 0 || now > self.tried_at + EPOCH) {
            (self.trial, self.tried_at) = (class_of(len), now);
        }
        self.turn_epoch(now);
        let asks = if self.reason == Reason::Proved && self.is_narrow(now) { ASKS_FOR_SHORT } else { 0 };
        // With no report, the request says that the fault is here.
        if is_own_link_narrow { ASKS_FOR_SHORT } else { self.received[0].max(self.received[1]) << 4 | asks }
    }

    pub fn note_received(&mut self, len: usize, byte: u8, now: Tick) -> Option<Finding> {
        self.turn_epoch(now);
        self.received[0] = self.received[0].max(class_of(len));
        let (reported, was_narrow) = (byte >> 4, self.is_narrow(now));
        if byte & ASKS_FOR_SHORT != 0 && !(self.reason == Reason::Proved && was_narrow) {
            let is_news = !was_narrow || self.reason == Reason::Suspected;
            (self.narrow_until, self.reason) = (now + ASKED_FOR, Reason::Asked);
            return (reported != 0 && is_news).then_some(Finding::Narrow);
        }
        if self.trial != 0 && reported >= self.trial {
            (self.trial, self.tried_at, self.strikes) = (0, 0, 0);
            self.note_sounded(Finding::Wide, now);
            return (reported == CLASS_MAX).then_some(Finding::Wide);
        }
        // A peer that hears nothing at all is cut off, which is another matter.
        let is_due = self.tried_at != 0 && (REPORT_DUE..=EPOCH).contains(&now.saturating_sub(self.tried_at));
        if reported == 0 || !is_due || was_narrow {
            return None;
        }
        (self.tried_at, self.strikes) = (0, self.strikes + 1);
        if self.strikes == STRIKES_MAX {
            (self.strikes, self.narrow_until, self.reason) = (0, now + NARROW_FOR, Reason::Suspected);
        }
        None
    }
}

/// Takes narrow paths to two IP addresses in a row to mean that the narrow link is this node's own.
#[derive(Default)]
pub struct OwnLink {
    /// When a path was last found narrow, and to where, unless a datagram of full length has got through since.
    found: Option<(Tick, IpAddr)>,
    narrow_until: Tick,
}

impl OwnLink {
    pub fn is_narrow(&self, now: Tick) -> bool {
        now < self.narrow_until
    }

    /// The path to a peer that `shares_ip` does not cross the link.
    pub fn note(&mut self, finding: Finding, peer: SocketAddr, shares_ip: bool, now: Tick) {
        if finding == Finding::Narrow {
            tracing::warn!("the path to {peer} drops long datagrams, so this node sends short ones on it");
        }
        if shares_ip {
            return;
        }
        let earlier =
            std::mem::replace(&mut self.found, (finding == Finding::Narrow).then_some((now, peer.ip())));
        if finding == Finding::Narrow
            && earlier.is_some_and(|(at, ip)| now < at + ASKED_FOR && ip != peer.ip())
        {
            self.narrow_until = now + NARROW_FOR;
        }
    }
}

#[test]
fn two_nodes_behind_one_narrow_router_are_one_path() {
    let mut link = OwnLink::default();
    let mut blames = |peer: &str, now| {
        link.note(Finding::Narrow, peer.parse().unwrap(), false, now);
        link.is_narrow(now)
    };
    assert!(!blames("192.0.2.1:7402", 1) && !blames("192.0.2.1:7403", 2));
    assert!(blames("192.0.2.2:7402", 3));
}
