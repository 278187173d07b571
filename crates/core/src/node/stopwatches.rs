//! How a node finds out that it was paused, among nodes of 0.3.0, which neither keep the ring's clock nor check a date.
//!
//! Each tells its own clock when asked, so a few serve as *stopwatches*: their readings are carried on from a time when
//! they agreed with this node. A write goes to such an owner by a reading of its clock, which would give it its whole
//! time again after a pause. So every reading is held until a poll that began later has counted the time missed.

use std::time::Duration;

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::ring::Overlay;
use crate::types::{Features, Id, Peer, Sender, kept, secs};
use crate::wire::{Outcome, RingTime, Submit, ToEntry, ToOwner};

/// With the node itself, two of them outvote one wild clock.
const STOPWATCHES: usize = 3;
/// By then, a new run knows which nodes there are.
const TABLE_TIME: Duration = secs(10);
const HELD_MAX: usize = 4096;

#[derive(Clone, Debug)]
pub struct Stopwatch {
    peer: Peer,
    /// That of the last question.
    serial: u64,
    /// The ring's time less its reading. It wraps.
    offset: Option<u64>,
}

#[derive(Default)]
pub(super) struct Stopwatches {
    pub all: Vec<Stopwatch>,
    unknown_go_at: RealTime,
    held: Vec<(RealTime, Sender, ToEntry)>,
}

impl Stopwatches {
    /// A pause often ends its run, and the next has the same writes to date.
    pub fn resume(&mut self, all: Vec<Stopwatch>, now: RealTime) {
        (self.all, self.unknown_go_at) = (all, now + TABLE_TIME);
    }

    /// Returns those that it has asked. A ring with no node of 0.3.0 has none.
    pub fn ask(&mut self, cx: &mut Context, ring: &Overlay, successors: &[Peer]) -> Vec<Peer> {
        self.all.retain(|it| {
            ring.latest(cx, &it.peer).boot == it.peer.boot
                && (ring.record(it.peer.id()).is_some() || cx.pace.real_now() < self.unknown_go_at)
                && ring.dead_since(it.peer.id()).is_none()
        });
        for peer in successors.iter().filter(|peer| !peer.supports(Features::RING_CLOCK)) {
            let is_new = !self.all.iter().any(|it| it.peer.id() == peer.id() || it.peer.shares_host(peer));
            if is_new && self.all.len() < STOPWATCHES {
                self.all.push(Stopwatch { peer: peer.clone(), serial: 0, offset: None });
            }
        }
        for Stopwatch { peer, serial, .. } in &mut self.all {
            *serial = cx.next_serial();
            let question = Submit::clock_question(*serial, (peer.boot, peer.incarnation), peer.id());
            cx.send(&ring.latest_contact(cx, peer), ToOwner::Submit(question));
        }
        self.all.iter().map(|it| it.peer.clone()).collect()
    }

    /// The time that a stopwatch shows, if this is its answer.
    pub fn read(&mut self, cx: &Context, from: &Sender, message: &ToEntry) -> Option<RingTime> {
        let ToEntry::Outcome { serial, outcome: Outcome::Expired { clock } } = *message else { return None };
        let watch = self.all.iter_mut().find(|it| it.serial == serial && it.peer.boot == from.boot)?;
        let offset = watch.offset.get_or_insert(cx.ring_clock.at(cx.pace.real_now()).0.wrapping_sub(clock));
        Some(RingTime(clock.wrapping_add(*offset)))
    }

    /// For one that a poll has found so many microseconds ahead.
    pub fn reset(&mut self, id: Id, lead: i64) {
        let offsets = self.all.iter_mut().filter(|it| it.peer.id() == id).filter_map(|it| it.offset.as_mut());
        offsets.for_each(|offset| *offset = offset.wrapping_add_signed(-lead));
    }

    /// Gives a message back, unless it is a reading from a node that may check no date.
    pub fn hold(&mut self, cx: &Context, ring: &Overlay, from: &Sender, message: ToEntry) -> Option<ToEntry> {
        let checks_dates = || {
            from.boot == cx.me.boot
                || ring
                    .record(from.id())
                    .is_some_and(|it| it.boot == from.boot && it.supports(Features::RING_CLOCK))
        };
        if !matches!(message, ToEntry::Outcome { outcome: Outcome::Expired { .. }, .. })
            || checks_dates()
            || !kept("a-reading-waits-for-a-poll")
        {
            return Some(message);
        }
        if self.held.len() < HELD_MAX {
            self.held.push((cx.pace.real_now(), *from, message));
        }
        None
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// The readings that had come when a poll began.
    pub fn release(&mut self, began: RealTime) -> Vec<(Sender, ToEntry)> {
        self.held.extract_if(.., |(at, ..)| *at <= began).map(|(_, from, message)| (from, message)).collect()
    }
}
