//! Shares one get of a key, a *round*, among all the readers that arrived before it began.
//!
//! A reader never joins a round that is under way: its reports may be older than a write that was
//! acknowledged before the reader came.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Env;
use super::agenda::{Agenda, Timed};
use crate::context::pace::RealTime;
use crate::types::{Contact, Id, Recent, Record, Ticket, Time, Version, kept, ms};

/// However many clients ask for one key, its members get about this many reads from this node in one timeout.
const ROUNDS_PER_TIMEOUT: u32 = 8;
/// A key that keeps changing gets one round in this time for each of its bytes, within a limit.
const CHANGING_GAP_PER_BYTE: Duration = Duration::from_micros(200);
const CHANGING_LIFE: Duration = ms(2000);
const CHANGING_GAP_MAX: Duration = ms(150);
const CACHE_ENTRY_COST: usize = 150;

/// Who waits for a key's record.
#[derive(Debug, PartialEq)]
pub(super) enum Reader {
    /// With the key itself, to be sure that no other key has its ID.
    Client { ticket: Ticket, key: Bytes, is_counted: bool },
    /// Another node's get, and the version that it holds.
    Peer { contact: Contact, tag: u64, have: Option<Version> },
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
    /// When a get last found it changed. Soon after that, the next will likely have members send it too.
    changed_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: Agenda<Round>,
    /// Each key's last round, begun or not.
    latest: FxHashMap<Id, u64>,
    /// Records read lately. They spare bytes, never a round.
    cache: Recent<Id, Cached>,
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
        let latest = self.latest.get(&id).and_then(|tag| Some((*tag, self.rounds.get(*tag)?)));
        let may_be_stale = !kept("a-hub-reads-after-the-question") && matches!(reader, Reader::Peer { .. });
        let begin_at = match latest {
            Some((tag, round)) if !round.has_begun || may_be_stale => {
                self.rounds.update(tag, |round| round.readers.push((reader, deadline)));
                return;
            }
            Some((_, round)) if !env.cx.links.is_on_one_network() => round.begin_at + self.gap(env, id),
            _ => env.cx.now,
        };
        let tag = env.cx.next_serial();
        self.latest.insert(id, tag);
        self.rounds.insert(tag, Round { id, readers: vec![(reader, deadline)], begin_at, has_begun: false });
    }

    fn gap(&self, env: &Env, id: Id) -> Duration {
        let is_changing =
            |cached: &&Cached| cached.changed_at.is_some_and(|at| env.cx.now - at < CHANGING_LIFE);
        let changing_len = self.cache.peek(&id).filter(is_changing).map_or(0, |cached| cached.record.len());
        let for_bytes = (CHANGING_GAP_PER_BYTE * changing_len as u32).min(CHANGING_GAP_MAX);
        for_bytes.max(env.cx.links.stranger_timeout() / ROUNDS_PER_TIMEOUT)
    }

    /// Closes a round whose time has come to new readers. The caller must now get its key.
    pub fn begin_next(&mut self, now: Time) -> Option<(u64, &Round, Option<Record>)> {
        let tag = self.rounds.first_due(now)?;
        self.rounds.update(tag, |round| round.has_begun = true);
        let round = self.rounds.get(tag)?;
        Some((tag, round, self.cache.peek(&round.id).map(|cached| cached.record.clone())))
    }

    pub fn finish(&mut self, env: &Env, tag: u64, record: Option<&Record>) -> Option<Round> {
        let round = self.remove(tag)?;
        let budget = env.cx.config.tuning.entry_cache_budget;
        if let Some(record) = record.filter(|record| record.len() < budget / 8)
            && !env.cx.links.is_on_one_network()
        {
            let new = || Cached { record: record.clone(), changed_at: None };
            let cached = self.cache.touch(round.id, budget, new, |it| it.record.len() + CACHE_ENTRY_COST);
            if cached.record.version != record.version {
                *cached = Cached { record: record.clone(), changed_at: Some(env.cx.now) };
            }
        }
        Some(round)
    }

    fn remove(&mut self, tag: u64) -> Option<Round> {
        let round = self.rounds.remove(tag)?;
        if self.latest.get(&round.id) == Some(&tag) {
            self.latest.remove(&round.id);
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
