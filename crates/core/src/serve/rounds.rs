//! Shares one get of a key, a *round*, among all the readers that arrived before it began.
//!
//! A reader never joins a round that is under way: its reports may be older than a write that was
//! acknowledged before the reader came.

use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::Env;
use super::agenda::{Agenda, Timed};
use super::hot::{Asker, Memory, Standing};
use crate::context::pace::RealTime;
use crate::placement::REGION_MS;
use crate::types::{Id, Recent, Record, Ticket, Time, kept, secs};

/// However many readers a key has here, it gets about this many rounds in one timeout.
const ROUNDS_PER_TIMEOUT: u32 = 16;
/// A key that has one of so many parts of the open requests keeps others waiting.
const SWAMPING_PARTS: usize = 4;
/// A hub whose readers will be answered well before the remotest can spare the members most of those.
const CENTRAL_ROUNDS_PER_TIMEOUT: u32 = 6;
const GAP_MAX: Duration = secs(1);
/// A record that has stood for so long will likely be found again.
const STEADY_AFTER: Duration = secs(1);
const CACHE_ENTRY_COST: usize = 150;

/// Who waits for a key's record.
#[derive(Debug, PartialEq)]
pub(super) enum Reader {
    /// With the key itself, to be sure that no other key has its ID, and all the time that it was `allowed`.
    Client { ticket: Ticket, key: Bytes, is_counted: bool, wants_value: bool, allowed: Duration },
    /// Another node's get.
    Peer(Asker),
}

impl Reader {
    /// Only a remote reader passes over the hubs of its own place, and it has no time left to wait for company.
    fn has_come_far(&self, env: &Env) -> bool {
        let Reader::Peer(asker) = self else { return false };
        let places =
            env.ring.peer(asker.contact.id()).and_then(|peer| peer.position().zip(env.cx.me.position()));
        places.is_some_and(|(other, own)| own.distance_ms(other) > REGION_MS)
    }
}

fn granted_turn(env: &Env, id: Id) -> Time {
    env.grants.next_round(id, env.cx.config.replicas).max(env.cx.now)
}

pub(super) struct Round {
    pub id: Id,
    pub readers: SmallVec<[(Reader, RealTime); 1]>,
    begin_at: Time,
    has_begun: bool,
    /// Whether a reader came after its tag was drawn.
    has_latecomers: bool,
}

impl Round {
    /// How many of its readers are other nodes.
    pub fn peers(&self) -> usize {
        self.readers.iter().filter(|(reader, _)| matches!(reader, Reader::Peer { .. })).count()
    }

    pub fn wants_value(&self) -> bool {
        self.readers.iter().any(|(reader, _)| !matches!(reader, Reader::Client { wants_value: false, .. }))
    }

    /// On one network a round is over before another could share it, unless a line is slower than it seemed.
    fn is_worth_sharing(&self, env: &Env) -> bool {
        env.cx.links.policy().shares_gets || env.cx.now - self.begin_at > env.cx.config.tuning.near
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
    /// When the record was first found.
    since: Time,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: Agenda<Round>,
    /// Each key's rounds, oldest first. Only the last may not have begun.
    of_key: FxHashMap<Id, SmallVec<[u64; 2]>>,
    /// Records read lately. They spare bytes, never a round.
    cache: Recent<Id, Cached>,
}

impl Rounds {
    pub fn get(&self, tag: u64) -> Option<&Round> {
        self.rounds.get(tag)
    }

    /// Whether a get of a key would share rounds that are paced already, and so cost the ring nothing.
    ///
    /// On one network a round may be late for want of a processor, and then batches are cheaper. A key that has
    /// filled a line is told apart by its share of the node's `open` requests.
    pub fn is_pacing(&self, env: &Env, id: Id, open: usize) -> bool {
        let least = if env.cx.links.policy().shares_gets { 0 } else { open / SWAMPING_PARTS };
        self.of_key(id).next().is_some_and(|oldest| oldest.is_worth_sharing(env))
            && self.of_key(id).map(|round| round.readers.len()).sum::<usize>() >= least
    }

    fn of_key(&self, id: Id) -> impl DoubleEndedIterator<Item = &Round> {
        self.of_key.get(&id).into_iter().flatten().filter_map(|tag| self.rounds.get(*tag))
    }

    fn last(&self, id: Id) -> Option<(u64, &Round)> {
        let tag = *self.of_key.get(&id)?.last()?;
        Some((tag, self.rounds.get(tag)?))
    }

    pub fn join(&mut self, env: &mut Env, id: Id, reader: Reader, deadline: RealTime) {
        let may_be_stale = !kept("a-hub-reads-after-the-question") && matches!(reader, Reader::Peer { .. });
        let latest = if reader.has_come_far(env) { granted_turn(env, id) } else { Time::NEVER };
        if let Some((tag, _)) = self.last(id).filter(|(_, round)| !round.has_begun || may_be_stale) {
            self.rounds.update(tag, |round| {
                round.begin_at = round.begin_at.min(latest);
                round.readers.push((reader, deadline));
                round.has_latecomers = true;
            });
            return;
        }
        let (tag, begin_at) = (env.cx.next_serial(), self.next_turn(env, id).min(latest));
        let readers = smallvec![(reader, deadline)];
        self.insert(tag, Round { id, readers, begin_at, has_begun: false, has_latecomers: false });
    }

    fn insert(&mut self, tag: u64, round: Round) {
        self.of_key.entry(round.id).or_default().push(tag);
        self.rounds.insert(tag, round);
    }

    /// When a key's next round may begin. The longer the oldest has been overdue, the fewer follow it.
    fn next_turn(&self, env: &Env, id: Id) -> Time {
        let granted = granted_turn(env, id);
        let mut begun = self.of_key(id).filter(|round| round.has_begun);
        let Some(oldest) = begun.next().filter(|round| round.is_worth_sharing(env)) else { return granted };
        let timeout = env.cx.links.stranger_timeout();
        let overdue = (env.cx.now - oldest.begin_at).saturating_sub(timeout);
        let is_central = oldest.peers() > 0 && Standing::of(env, id).is_central();
        let rounds = if is_central { CENTRAL_ROUNDS_PER_TIMEOUT } else { ROUNDS_PER_TIMEOUT };
        granted.max(
            begun.next_back().unwrap_or(oldest).begin_at + (overdue / 2).clamp(timeout / rounds, GAP_MAX),
        )
    }

    /// Closes a round whose time has come to new readers. The caller must now get its key.
    pub fn begin_next(&mut self, env: &mut Env) -> Option<(u64, &Round, Memory)> {
        let mut tag = self.rounds.first_due(env.cx.now)?;
        // Its tag may date from before a snapshot, and have been answered in a history that this run has forgotten.
        if self.rounds.get(tag)?.has_latecomers && kept("a-rounds-tag-follows-its-readers") {
            let round = self.remove(tag)?;
            tag = env.cx.next_serial();
            self.insert(tag, round);
        }
        self.rounds.update(tag, |round| round.has_begun = true);
        let round = self.rounds.get(tag)?;
        env.grants.note_round(round.id, env.cx.now);
        Some((tag, round, self.memory(env, round.id)))
    }

    /// With `None`, all.
    pub fn drop_cached(&mut self, ids: Option<&[Id]>) {
        match ids {
            // A record may have been replaced by a longer one since it was paid for.
            Some(ids) => ids.iter().for_each(|id| self.cache.remove(id, |_| 0)),
            None => self.cache = Recent::default(),
        }
    }

    pub fn cached_records(&mut self) -> impl Iterator<Item = &mut Record> {
        self.cache.values_mut().map(|cached| &mut cached.record)
    }

    /// A record from before the switch has no sum to vouch for it.
    pub fn memory(&self, env: &Env, id: Id) -> Memory {
        let is_sound = |it: &Record| it.is_sound() && (it.sum.is_some() || !env.cx.config.requires_0_5);
        let cached = self
            .cache
            .peek(&id)
            .filter(|cached| is_sound(&cached.record) || !kept("a-cached-answer-is-checked"));
        let is_steady = cached.is_some_and(|cached| env.cx.now - cached.since >= STEADY_AFTER);
        Memory { record: cached.map(|cached| cached.record.clone()), is_steady }
    }

    /// Ends a round and the earlier ones of its key, whose readers also came before it began.
    pub fn finish(&mut self, env: &Env, tag: u64, record: Option<&Record>) -> SmallVec<[(u64, Round); 1]> {
        let Some(&Round { id, .. }) = self.rounds.get(tag) else { return SmallVec::new() };
        let tags: SmallVec<[u64; 2]> = self.of_key[&id].iter().copied().take_while(|it| *it <= tag).collect();
        let finished: SmallVec<[(u64, Round); 1]> =
            tags.into_iter().filter_map(|tag| Some((tag, self.remove(tag)?))).collect();
        if let Some((waiting, _)) = self.last(id).filter(|(_, round)| !round.has_begun) {
            let turn = self.next_turn(env, id);
            self.rounds.update(waiting, |round| round.begin_at = round.begin_at.min(turn));
        }
        let (budget, now) = (env.cx.demand.scale(env.cx.config.tuning.entry_cache_budget), env.cx.now);
        let is_hub = finished.iter().any(|(_, round)| round.peers() > 0);
        if let Some(record) = record.filter(|record| is_hub || record.len() < budget / 8)
            && env.cx.links.policy().shares_gets
        {
            let new = || Cached { record: record.clone(), since: now };
            let cached = self.cache.touch(id, budget, new, |it| it.record.len() + CACHE_ENTRY_COST);
            if cached.record != *record {
                *cached = new();
            }
        }
        finished
    }

    pub fn remove(&mut self, tag: u64) -> Option<Round> {
        let round = self.rounds.remove(tag)?;
        if let Entry::Occupied(mut key) = self.of_key.entry(round.id) {
            key.get_mut().retain(|other| *other != tag);
            if key.get().is_empty() {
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
            expired.extend(self.take_readers(tag, |_, deadline| is_late(deadline)));
        }
        expired
    }

    /// The same for any of one round's readers.
    pub fn take_readers(
        &mut self,
        tag: u64,
        mut is_taken: impl FnMut(&Reader, RealTime) -> bool,
    ) -> Vec<(u64, Id, Reader)> {
        let mut taken = Vec::new();
        let is_deserted = self.rounds.update(tag, |round| {
            let leaving: SmallVec<[_; 1]>;
            (leaving, round.readers) = round.readers.drain(..).partition(|it| is_taken(&it.0, it.1));
            taken.extend(leaving.into_iter().map(|(reader, _)| (tag, round.id, reader)));
            round.readers.is_empty()
        });
        if is_deserted == Some(true) {
            self.remove(tag);
        }
        taken
    }

    pub fn next_timer(&self) -> Time {
        self.rounds.next_timer()
    }
}

#[test]
fn a_cached_record_is_offered_only_while_it_matches_its_sum() {
    use super::bench::{Bench, key, record};

    let is_offered = |record: Record| {
        let (mut bench, mut rounds) = (Bench::new(), Rounds::default());
        bench.cx.config.requires_0_5 = true;
        rounds.cache.touch(key(), 1, || Cached { record, since: Time(0) }, |_| 1);
        rounds.memory(&bench.env(), key()).record.is_some()
    };
    let altered = Record { value: "2".into(), ..record(1).with_sum() };
    assert_eq!([record(1).with_sum(), altered, record(1)].map(is_offered), [true, false, false]);
}
