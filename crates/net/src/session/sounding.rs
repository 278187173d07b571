//! Proves that a path drops datagrams for their length, with no timing involved.
//!
//! A train of a flow's probes is sent, in which each long one lies between pairs of short ones that weigh as much.
//! The path is narrow if every short one arrives and no long one. A queue delays all alike, and a full one drops some of each.

use ringkeep_core::{Contact, NodeKey};

use super::datagram::{Form, name_of};
use super::width::{Finding, NARROW_LEN_MAX};
use super::{Output, ROOM_MAX, Sessions, TICKS_A_SECOND, Tick};
use crate::flow::{Ack, write_probe};
use crate::wire::frame;

/// With six long ones, no rate of random loss passes for a narrow path more than five times in a million trains.
const PROBES: u32 = 20;
/// A train is 15 KB, and most suspicions arise on a link that is overloaded already.
const REST: Tick = 15 * TICKS_A_SECOND;

#[derive(Default)]
pub struct Soundings {
    /// The peer and the flow of the last train.
    last: Option<(NodeKey, u32)>,
    next_at: Tick,
}

fn is_long(serial: u32) -> bool {
    serial.is_multiple_of(3)
}

fn finding_in(ack: &Ack) -> Option<Finding> {
    let mut serials = 1..=PROBES;
    if serials.clone().any(|serial| is_long(serial) && ack.has(serial) == Some(true)) {
        return Some(Finding::Wide);
    }
    serials.all(|serial| ack.has(serial) == Some(!is_long(serial))).then_some(Finding::Narrow)
}

impl Sessions {
    /// For a peer that has just been heard.
    pub(super) fn sound_if_suspect(&mut self, to: &Contact, now: Tick, out: &mut dyn FnMut(Output)) {
        if now < self.soundings.next_at
            || !self.known(&to.key).is_some_and(|peer| peer.is_acknowledged && peer.width.is_suspect(now))
        {
            return;
        }
        let flow = fastrand::u32(..);
        self.soundings = Soundings { last: Some((to.key, flow)), next_at: now + REST };
        for serial in 1..=PROBES {
            let mut probe = Vec::new();
            write_probe(flow, serial, serial == PROBES, &mut probe);
            probe.resize(if is_long(serial) { ROOM_MAX } else { NARROW_LEN_MAX - Form::Short.overhead() }, 0);
            if let Some(bytes) = self.seal_one(to, None, &[frame::PIECE], &probe, now) {
                out(Output::Datagram { to: to.addr, bytes });
            }
        }
    }

    pub(super) fn hear_sounding(&mut self, from: &Contact, ack: &[u8], now: Tick) -> Option<()> {
        let ack = Ack::read(ack).filter(|ack| self.soundings.last == Some((from.key, ack.flow)))?;
        let (finding, peer) = (finding_in(&ack)?, self.peers.touch(name_of(&from.key), now)?);
        peer.width.is_suspect(now).then_some(())?;
        peer.width.note_sounded(finding, now);
        self.own_link.note(finding, from.addr, peer.shares_ip, now);
        if finding == Finding::Narrow {
            self.soundings.next_at = now;
        }
        Some(())
    }
}
