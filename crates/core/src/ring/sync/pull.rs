//! Fetching shards of another node's table. A pull names the records that it has, and gets the difference.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::{MERGING_TIME, Sync};
use crate::context::Context;
use crate::ring::Overlay;
use crate::ring::table::{SHARDS, fingerprint, shard_of};
use crate::types::{Contact, Peer, Sender, Time, ms};
use crate::wire::ring::{OverlayMessage, Pull, Pulled};

/// Pulls run side by side in this many parts of the ring.
pub(super) const LANES: usize = 4;
const PULL_GAP: Duration = ms(60);
const REFUSAL_PAUSE: Duration = ms(250);
/// After so many refusals in a row no table is likely to be whole, as when the whole ring has restarted.
const REFUSALS_MAX: u32 = 10;
const MISSES_MAX: u32 = 40;
const CAPPED_DRAWS: usize = 8;
/// A reply goes on to the next shard while it has fewer records than this.
const PULL_RECORDS: usize = 64;
const PULL_MARKS_MAX: usize = 200;
const PART_RECORDS: usize = 9;

#[derive(Default)]
pub(super) struct Lane {
    flight: Option<Flight>,
    /// When the pull in flight is given up, or the next may start.
    due: Option<Time>,
    refusals: u32,
    /// Sources in a row whose capped tables don't hold the shard.
    misses: u32,
}

struct Flight {
    serial: u32,
    shards: RangeInclusive<u8>,
    sent: Time,
    /// How many records this node had in those shards.
    held: u32,
    received: u32,
    end: Option<Pulled>,
}

impl Sync {
    pub fn next_timer(&self) -> Time {
        self.lanes.iter().filter_map(|lane| lane.due).min().unwrap_or(Time::NEVER)
    }

    fn lane_of(&self, serial: u32) -> Option<usize> {
        self.lanes.iter().position(|lane| lane.flight.as_ref().is_some_and(|flight| flight.serial == serial))
    }
}

/// Names a record within one pull. The first byte is its shard.
pub(super) fn mark(peer: &Peer, serial: u32) -> u32 {
    let salted = (fingerprint(peer) ^ u64::from(serial)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    u32::from(shard_of(peer.id())) << 24 | (salted >> 40) as u32
}

impl Overlay {
    fn source_of(&self, cx: &mut Context, shard: u8) -> Option<Contact> {
        let draws = if self.sync.has_met_cap { CAPPED_DRAWS } else { 1 };
        let gap = |peer: &Contact| (shard_of(peer.id()).wrapping_sub(shard) as i8).unsigned_abs();
        (0..draws).filter_map(|_| self.random_peer(cx)).min_by_key(gap)
    }

    /// Starts a pull in each idle lane that has shards to fill or mend.
    pub(in crate::ring) fn start_pulls(&mut self, cx: &mut Context) {
        let may_mend = self.sync.is_settled || (self.sync.hasty_rounds > 0 && !self.broadcast.is_storming());
        for lane in 0..LANES {
            if self.sync.lanes[lane].due.is_some_and(|due| due > cx.now) {
                continue;
            }
            let own = (lane * SHARDS / LANES) as u8..=((lane + 1) * SHARDS / LANES - 1) as u8;
            self.sync.lanes[lane].due = None;
            if self.sync.lanes[lane].flight.take().is_some() {
                // The partner may be dead. The next round finds these again.
                self.sync.differing.retain(|shard| !own.contains(shard));
            }
            let differs = |shard: &u8| may_mend && self.sync.differing.contains(shard);
            let filling = own.clone().filter(|shard| self.table.is_filling(*shard));
            let next = filling.min_by_key(|shard| self.sync.has_met_cap.then(|| self.table.distance(*shard)));
            let is_desperate = next.is_some() && self.sync.lanes[lane].refusals >= REFUSALS_MAX;
            let (source, first) = match next {
                Some(first) => (self.source_of(cx, first), Some(first)),
                None => (self.sync.partner, own.clone().find(differs)),
            };
            let (Some(source), Some(first)) = (source, first) else { continue };
            let serial = cx.next_serial() as u32;
            let (mut marks, mut last) = (Vec::new(), first);
            for shard in first..=*own.end() {
                let peers = self.table.shard(shard);
                let is_wanted = self.table.is_filling(shard) || differs(&shard) || peers.is_empty();
                if shard > first && (!is_wanted || marks.len() + peers.len() > PULL_MARKS_MAX) {
                    break;
                }
                marks.extend(peers.iter().map(|peer| mark(peer, serial)));
                last = shard;
            }
            let lane = &mut self.sync.lanes[lane];
            if next.is_none() {
                lane.refusals = 0;
            }
            let held = marks.len() as u32;
            cx.send(&source, OverlayMessage::Pull(Pull { serial, first, last, is_desperate, marks }));
            lane.flight =
                Some(Flight { serial, shards: first..=last, sent: cx.now, held, received: 0, end: None });
            lane.due = Some(cx.now + 2 * cx.links.timeout(source.id()) + self.probes.lag());
        }
        self.wake = self.wake.min(self.sync.next_timer());
    }

    pub(in crate::ring) fn handle_pull(&mut self, cx: &mut Context, from: &Sender, pull: Pull) {
        let (serial, mut theirs) = (pull.serial, pull.marks.into_iter().collect::<FxHashSet<u32>>());
        let (mut missing, mut last) = (Vec::new(), None);
        for shard in pull.first..=pull.last {
            let is_served = self.table.is_whole(shard) || (pull.is_desperate && self.table.is_filling(shard));
            if !is_served || missing.len() >= PULL_RECORDS {
                break;
            }
            missing.extend(self.table.shard(shard).iter().filter(|peer| !theirs.remove(&mark(peer, serial))));
            last = Some(shard);
        }
        let records = missing.len() as u32;
        for part in missing.chunks(PART_RECORDS) {
            let peers = part.iter().copied().cloned().collect();
            cx.send(&from.contact, OverlayMessage::Part { serial, records, peers });
        }
        let shard = |mark: &u32| mark.to_be_bytes()[0];
        let unknown: Vec<u32> = theirs.into_iter().filter(|mark| Some(shard(mark)) <= last).collect();
        let is_beyond = last.is_none() && !self.table.is_filling(pull.first);
        cx.send(&from.contact, OverlayMessage::Pulled(Pulled { serial, last, records, unknown, is_beyond }));
    }

    pub(in crate::ring) fn handle_part(
        &mut self,
        cx: &mut Context,
        from: &Sender,
        serial: u32,
        records: u32,
        peers: &[Peer],
    ) {
        let flight = self.sync.lane_of(serial).and_then(|lane| self.sync.lanes[lane].flight.as_ref());
        // A table that lacks most of what it asked about has no view worth defending.
        let Some(is_far_behind) = flight.map(|flight| records > 2 * flight.held + PART_RECORDS as u32) else {
            return;
        };
        peers.iter().for_each(|peer| self.weigh(cx, from, peer, is_far_behind));
        self.advance_pull(cx, serial, |flight| flight.received += peers.len() as u32);
    }

    fn advance_pull(&mut self, cx: &mut Context, serial: u32, note: impl FnOnce(&mut Flight)) {
        let Some(index) = self.sync.lane_of(serial) else { return };
        let lane = &mut self.sync.lanes[index];
        if let Some(flight) = &mut lane.flight {
            note(flight);
        }
        let is_over =
            |flight: &mut Flight| flight.end.as_ref().is_some_and(|end| flight.received >= end.records);
        let Some(Flight { shards, sent, end: Some(end), .. }) = lane.flight.take_if(is_over) else { return };
        lane.misses = if end.is_beyond { MISSES_MAX.min(lane.misses + 1) } else { 0 };
        self.sync.has_met_cap |= end.is_beyond;
        let pause = REFUSAL_PAUSE * (1 + lane.misses / 2);
        let due = if end.last.is_some() { cx.now.max(sent + PULL_GAP) } else { cx.now + pause };
        lane.due = Some(due);
        self.wake = self.wake.min(due);
        let Some(last) = end.last else {
            lane.refusals += u32::from(!end.is_beyond);
            return self.sync.differing.retain(|shard| !shards.contains(shard));
        };
        if lane.refusals < REFUSALS_MAX {
            lane.refusals = 0;
        } else {
            for peer in self.contacts().cloned().collect::<Vec<_>>() {
                self.list(cx, &peer);
            }
            self.sync.merging_until = cx.now + MERGING_TIME;
            self.sync.hasten();
        }
        for shard in *shards.start()..=last.min(*shards.end()) {
            if self.table.is_whole(shard) {
                self.doubt(cx, shard, serial, &end.unknown);
            }
            self.table.set_whole(shard, true);
            self.sync.differing.retain(|other| *other != shard);
        }
    }

    pub(in crate::ring) fn handle_pulled(&mut self, cx: &mut Context, pulled: Pulled) {
        self.advance_pull(cx, pulled.serial, |flight| flight.end = Some(pulled));
    }
}
