//! Shares one get of a key, a *round*, among all the readers that arrived before it began.
//!
//! A reader never joins a round that is under way: its reports may be older than a write that was
//! acknowledged before the reader came.

use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Env;
use super::agenda::{Agenda, Timed};
use super::hot::{Asker, Memory, hub_count};
use crate::context::pace::RealTime;
use crate::types::{Id, Recent, Record, Ticket, Time, kept, ms};

/// However many clients ask for one key, its members get about this many reads from this node in one timeout.
const ROUNDS_PER_TIMEOUT: u32 = 8;
/// A key that keeps changing gets one round in this time for each of its bytes, within a limit.
const CHANGING_GAP_PER_BYTE: Duration = Duration::from_micros(200);
const CHANGING_GAP_MAX: Duration = ms(150);
/// What one round takes of the time that a key's members have for all hubs together. They then answer 3,000 a
/// second, which is a third of a home uplink. A changing record is sent anew in each round.
const READ_COST: Duration = Duration::from_micros(330);
const READ_COST_PER_BYTE: Duration = Duration::from_nanos(500);
const UNDER_WAY_USUAL: u32 = 6;
/// So many rounds may run ahead of a hub's share.
const BURST: u32 = 8;
const PACED_KEYS_MAX: usize = 256;
const CACHE_ENTRY_COST: usize = 150;

/// Who waits for a key's record.
#[derive(Debug, PartialEq)]
pub(super) enum Reader {
    /// With the key itself, to be sure that no other key has its ID.
    Client { ticket: Ticket, key: Bytes, is_counted: bool },
    /// Another node's get.
    Peer(Asker),
    /// A put whose owner fell silent, by its serial.
    ReadBack(u64),
}

pub(super) struct Round {
    pub id: Id,
    pub readers: Vec<(Reader, RealTime)>,
    begin_at: Time,
    has_begun: bool,
}

impl Round {
    pub fn serves_peers(&self) -> bool {
        self.readers.iter().any(|(reader, _)| matches!(reader, Reader::Peer { .. }))
    }

    pub fn last_deadline(&self) -> RealTime {
        self.readers.iter().map(|(_, deadline)| *deadline).max().unwrap_or_default()
    }
}

impl Timed for Round {
    fn wake_at(&self) -> Time {
        if self.has_begun { Time::NEVER } else { self.begin_at }
    }
}

struct Cached {
    record: Record,
    /// A bit for each of the last rounds, set if it found the record changed.
    changes: u8,
}

impl Cached {
    /// Whether the next round will likely find yet another record, and the members at odds.
    fn is_changing(&self) -> bool {
        self.changes.count_ones() >= 2
    }
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: Agenda<Round>,
    /// Each key's last round, begun or not, and how many rounds the key has.
    latest: FxHashMap<Id, (u64, u32)>,
    /// Records read lately. They spare bytes, never a round.
    cache: Recent<Id, Cached>,
    /// When the rounds that this node has made of a key as a hub will have been paid for.
    paid_at: Recent<Id, Time>,
}

impl Rounds {
    pub fn get(&self, tag: u64) -> Option<&Round> {
        self.rounds.get(tag)
    }

    /// Whether a get of a key would share rounds that are paced already, and so cost the ring nothing.
    pub fn is_pacing(&self, env: &Env, key: &[u8]) -> bool {
        !env.cx.links.is_on_one_network() && self.latest.contains_key(&Id::of_key(key))
    }

    pub fn join(&mut self, env: &mut Env, id: Id, reader: Reader, deadline: RealTime) {
        let latest = self.latest.get(&id).and_then(|(tag, _)| Some((*tag, self.rounds.get(*tag)?)));
        let may_be_stale = !kept("a-hub-reads-after-the-question") && matches!(reader, Reader::Peer { .. });
        let begin_at = match latest {
            Some((tag, round)) if !round.has_begun || may_be_stale => {
                self.rounds.update(tag, |round| round.readers.push((reader, deadline)));
                return;
            }
            _ if env.cx.links.is_on_one_network() => env.cx.now,
            _ if matches!(reader, Reader::Peer(_)) => {
                let under_way = self.latest.get(&id).map_or(0, |(_, count)| *count);
                self.next_turn(env, id, under_way)
            }
            Some((_, round)) => round.begin_at + self.gap(env, id),
            None => env.cx.now,
        };
        let tag = env.cx.next_serial();
        let (latest, count) = self.latest.entry(id).or_default();
        (*latest, *count) = (tag, *count + 1);
        self.rounds.insert(tag, Round { id, readers: vec![(reader, deadline)], begin_at, has_begun: false });
    }

    fn changing_len(&self, id: Id) -> u32 {
        self.cache.peek(&id).filter(|cached| cached.is_changing()).map_or(0, |it| it.record.len() as u32)
    }

    fn gap(&self, env: &Env, id: Id) -> Duration {
        let for_bytes = (CHANGING_GAP_PER_BYTE * self.changing_len(id)).min(CHANGING_GAP_MAX);
        for_bytes.max(env.cx.links.stranger_timeout() / ROUNDS_PER_TIMEOUT)
    }

    /// A hub's round begins at once, until the hub has used up its share of what the key's members can answer.
    /// Rounds that pile up show that they can answer less.
    fn next_turn(&mut self, env: &Env, id: Id, under_way: u32) -> Time {
        let on_uplinks = READ_COST + READ_COST_PER_BYTE * self.changing_len(id);
        let share = (on_uplinks * hub_count(env) as u32).min(CHANGING_GAP_MAX);
        let excess = share * under_way.saturating_sub(UNDER_WAY_USUAL).min(BURST);
        let paid_at = self.paid_at.touch(id, PACED_KEYS_MAX, Time::default, |_| 1);
        let wait = (*paid_at - env.cx.now).saturating_sub(share * BURST);
        *paid_at = env.cx.now.max(*paid_at) + share + excess;
        env.cx.now + wait
    }

    /// Closes a round whose time has come to new readers. The caller must now get its key.
    pub fn begin_next(&mut self, now: Time) -> Option<(u64, &Round, Memory)> {
        let tag = self.rounds.first_due(now)?;
        self.rounds.update(tag, |round| round.has_begun = true);
        let round = self.rounds.get(tag)?;
        Some((tag, round, self.memory(round.id)))
    }

    pub fn memory(&self, id: Id) -> Memory {
        let cached = self.cache.peek(&id);
        let is_changing = cached.is_some_and(|cached| cached.is_changing());
        Memory { record: cached.map(|cached| cached.record.clone()), is_changing }
    }

    pub fn finish(&mut self, env: &Env, tag: u64, record: Option<&Record>) -> Option<Round> {
        let round = self.remove(tag)?;
        let budget = env.cx.config.tuning.entry_cache_budget;
        if let Some(record) = record.filter(|record| record.len() < budget / 8)
            && !env.cx.links.is_on_one_network()
        {
            let new = || Cached { record: record.clone(), changes: 0 };
            let cached = self.cache.touch(round.id, budget, new, |it| it.record.len() + CACHE_ENTRY_COST);
            cached.changes = cached.changes << 1 | u8::from(cached.record.version != record.version);
            cached.record = record.clone();
        }
        Some(round)
    }

    fn remove(&mut self, tag: u64) -> Option<Round> {
        let round = self.rounds.remove(tag)?;
        if let Entry::Occupied(mut key) = self.latest.entry(round.id) {
            key.get_mut().1 -= 1;
            if key.get().1 == 0 {
                key.remove();
            }
        }
        Some(round)
    }

    /// Takes out the readers whose own deadlines have passed, each with its round's tag and key. A round
    /// ends with its last reader.
    pub fn expire(&mut self, env: &mut Env) -> Vec<(u64, Id, Reader)> {
        let mut is_late = |deadline: RealTime| env.cx.has_passed(deadline);
        let mut late_rounds = Vec::new();
        for (tag, round) in self.rounds.iter() {
            late_rounds.extend(round.readers.iter().any(|(_, deadline)| is_late(*deadline)).then_some(tag));
        }
        let mut expired = Vec::new();
        for tag in late_rounds {
            let is_deserted = self.rounds.update(tag, |round| {
                let late = round.readers.extract_if(.., |(_, deadline)| is_late(*deadline));
                expired.extend(late.map(|(reader, _)| (tag, round.id, reader)));
                round.readers.is_empty()
            });
            if is_deserted == Some(true) {
                self.remove(tag);
            }
        }
        expired
    }

    pub fn next_timer(&self) -> Time {
        self.rounds.next_timer()
    }
}
