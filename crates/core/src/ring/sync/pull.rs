//! Fetching shards of another node's table. A pull names the records that it has, and gets the difference.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::{REBUILDING_ROUNDS, Sync};
use crate::ring::env::Env;
use crate::types::{Contact, Peer, SHARDS, Sender, Time, ms, record_hash, shard_of};
use crate::wire::ring::{OverlayMessage, Pull, Pulled};

/// Pulls run side by side in this many parts of the ring.
pub(super) const LANES: usize = 4;
const PULL_GAP: Duration = ms(60);
/// A node that has yet to fill its first table backs off no further. It would go on without, and refuse writes.
const FIRST_TABLE_WAIT_MAX: Duration = ms(2000);
const STRAGGLER_WAIT: Duration = ms(50);
const REFUSAL_PAUSE: Duration = ms(250);
/// After so many refusals in a row no table is likely to be whole, as when the whole ring has restarted.
const REFUSALS_MAX: u32 = 10;
const MISSES_MAX: u32 = 40;
const CAPPED_DRAWS: usize = 8;
/// A reply goes on to the next shard while it has fewer records than this.
const PULL_RECORDS: usize = 64;
const PULL_HASHES_MAX: usize = 200;
const PART_RECORDS: usize = 9;

#[derive(Default)]
pub(super) struct Lane {
    flight: Option<Flight>,
    /// When the pull in flight is given up, or the next may start.
    due: Option<Time>,
    refusals: u32,
    /// Sources in a row whose capped tables don't hold the shard.
    misses: u32,
    /// Pulls in a row that were given up.
    timeouts: u32,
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

/// Names a record within one pull. The first byte is its shard.
pub(super) fn short_hash(peer: &Peer, serial: u32) -> u32 {
    let salted = (record_hash(peer) ^ u64::from(serial)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    u32::from(shard_of(peer.id())) << 24 | (salted >> 40) as u32
}

impl Sync {
    pub fn next_timer(&self) -> Time {
        self.lanes.iter().filter_map(|lane| lane.due).min().unwrap_or(Time::NEVER)
    }

    fn lane_of(&self, serial: u32) -> Option<usize> {
        self.lanes.iter().position(|lane| lane.flight.as_ref().is_some_and(|flight| flight.serial == serial))
    }

    fn source_of(&self, env: &mut Env, shard: u8) -> Option<Contact> {
        let draws = if self.has_met_cap { CAPPED_DRAWS } else { 1 };
        let gap = |peer: &Contact| (shard_of(peer.id()).wrapping_sub(shard) as i8).unsigned_abs();
        (0..draws).filter_map(|_| Sync::random_peer(env)).min_by_key(gap)
    }

    /// Starts a pull in each idle lane that has shards to fill or mend.
    pub fn start_pulls(&mut self, env: &mut Env) {
        let may_mend = self.is_settled || self.is_hasty(env);
        for lane in 0..LANES {
            if self.lanes[lane].due.is_some_and(|due| due > env.cx.now) {
                continue;
            }
            let own = (lane * SHARDS / LANES) as u8..=((lane + 1) * SHARDS / LANES - 1) as u8;
            self.lanes[lane].due = None;
            if self.lanes[lane].flight.take().is_some_and(|flight| flight.end.is_none()) {
                self.lanes[lane].timeouts += 1;
                // The partner may be dead. The next round finds these again.
                self.differing.retain(|shard| !own.contains(shard));
            }
            let differs = |shard: &u8| may_mend && self.differing.contains(shard);
            let filling = own.clone().filter(|shard| env.view.table.is_filling(*shard));
            let next = filling.min_by_key(|shard| self.has_met_cap.then(|| env.view.table.distance(*shard)));
            let is_desperate = next.is_some() && self.lanes[lane].refusals >= REFUSALS_MAX;
            let (source, first) = match next {
                Some(first) => (self.source_of(env, first), Some(first)),
                None => (self.partner, own.clone().find(differs)),
            };
            let (Some(source), Some(first)) = (source, first) else { continue };
            let serial = env.cx.next_serial() as u32;
            let (mut hashes, mut held, mut last) = (Vec::new(), 0, first);
            for shard in first..=*own.end() {
                let peers = env.view.table.shard(shard);
                let is_wanted = env.view.table.is_filling(shard) || differs(&shard) || peers.is_empty();
                if shard > first && (!is_wanted || held + peers.len() > PULL_HASHES_MAX) {
                    break;
                }
                hashes.extend(peers.iter().map(|peer| short_hash(peer, serial)));
                (held, last) = (held + peers.len(), shard);
            }
            let lane = &mut self.lanes[lane];
            if next.is_none() {
                lane.refusals = 0;
            }
            let held = held as u32;
            env.cx.send(&source, OverlayMessage::Pull(Pull { serial, first, last, is_desperate, hashes }));
            lane.flight =
                Some(Flight { serial, shards: first..=last, sent: env.cx.now, held, received: 0, end: None });
            let least = 2 * env.cx.links.timeout(source.id());
            let mut wait = least * (1 << (lane.timeouts / 2).min(2));
            if env.view.first_table_at().is_none() {
                wait = wait.min(least.max(FIRST_TABLE_WAIT_MAX));
            }
            lane.due = Some(env.cx.now + wait + env.own_delay());
        }
        env.view.signals.wake_at(self.next_timer());
    }

    pub fn handle_pull(env: &mut Env, from: &Sender, pull: Pull) {
        let (serial, mut theirs) = (pull.serial, pull.hashes.into_iter().collect::<FxHashSet<u32>>());
        let (mut missing, mut last) = (Vec::new(), None);
        for shard in pull.first..=pull.last {
            let is_served =
                env.view.table.is_whole(shard) || (pull.is_desperate && env.view.table.is_filling(shard));
            if !is_served || missing.len() >= PULL_RECORDS {
                break;
            }
            missing.extend(
                env.view.table.shard(shard).iter().filter(|peer| !theirs.remove(&short_hash(peer, serial))),
            );
            last = Some(shard);
        }
        let records = missing.len() as u32;
        for part in missing.chunks(PART_RECORDS) {
            let peers = part.iter().copied().cloned().collect();
            env.cx.send(&from.contact, OverlayMessage::Part { serial, records, peers });
        }
        let shard = |hash: &u32| hash.to_be_bytes()[0];
        let unknown: Vec<u32> = theirs.into_iter().filter(|hash| Some(shard(hash)) <= last).collect();
        let is_beyond = last.is_none() && !env.view.table.is_filling(pull.first);
        env.cx.send(
            &from.contact,
            OverlayMessage::Pulled(Pulled { serial, last, records, unknown, is_beyond }),
        );
    }

    pub fn handle_part(&mut self, env: &mut Env, from: &Sender, serial: u32, records: u32, peers: &[Peer]) {
        let flight = self.lane_of(serial).and_then(|lane| self.lanes[lane].flight.as_ref());
        // A table that lacks most of what it asked about has no view worth defending.
        let is_far_behind = flight.is_some_and(|flight| records > 2 * flight.held + PART_RECORDS as u32);
        // A part that comes after its pull was given up counts too, or an overloaded ring would send it for ever.
        peers.iter().for_each(|peer| self.weigh(env, from, peer, is_far_behind));
        self.advance_pull(env, serial, |flight| flight.received += peers.len() as u32);
    }

    fn advance_pull(&mut self, env: &mut Env, serial: u32, note: impl FnOnce(&mut Flight)) {
        let Some(index) = self.lane_of(serial) else { return };
        let lane = &mut self.lanes[index];
        if let Some(flight) = &mut lane.flight {
            note(flight);
        }
        let is_over =
            |flight: &mut Flight| flight.end.as_ref().is_some_and(|end| flight.received >= end.records);
        let Some(Flight { shards, sent, end: Some(end), .. }) = lane.flight.take_if(is_over) else { return };
        lane.misses = if end.is_beyond { MISSES_MAX.min(lane.misses + 1) } else { 0 };
        self.has_met_cap |= end.is_beyond;
        let pause = REFUSAL_PAUSE * (1 + lane.misses / 2);
        // While nothing may be dropped, a partner that only lacks records has nothing to teach.
        let is_futile =
            end.records == 0 && env.view.weather.is_reuniting() && env.view.table.is_whole(*shards.start());
        let gap = if is_futile { REFUSAL_PAUSE } else { PULL_GAP };
        let due = if end.last.is_some() { env.cx.now.max(sent + gap) } else { env.cx.now + pause };
        (lane.due, lane.timeouts) = (Some(due), 0);
        env.view.signals.wake_at(due);
        let Some(last) = end.last else {
            lane.refusals += u32::from(!end.is_beyond);
            return self.differing.retain(|shard| !shards.contains(shard));
        };
        if lane.refusals < REFUSALS_MAX {
            lane.refusals = 0;
        } else {
            for peer in env.view.chord.contacts().cloned().collect::<Vec<_>>() {
                env.view.list(env.cx, &peer);
            }
            env.view.weather.begin_reunion();
            self.rebuilding_rounds = REBUILDING_ROUNDS;
            self.hasten();
        }
        for shard in *shards.start()..=last.min(*shards.end()) {
            if env.view.table.is_whole(shard) {
                self.dispute_unknown(env, shard, serial, &end.unknown);
            }
            env.view.table.set_whole(shard, true);
            self.differing.retain(|other| *other != shard);
        }
        self.note_if_filled(env);
    }

    pub fn handle_pulled(&mut self, env: &mut Env, pulled: Pulled) {
        // The end is sent last, so what it has not followed closely is lost.
        if let Some(lane) = self.lane_of(pulled.serial) {
            let due = env.cx.now + STRAGGLER_WAIT;
            self.lanes[lane].due = Some(due);
            env.view.signals.wake_at(due);
        }
        self.advance_pull(env, pulled.serial, |flight| flight.end = Some(pulled));
    }
}
