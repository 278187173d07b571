//! Reading a key from its members.

mod digs;
mod evidence;
mod get;
mod mending;
mod room;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::digs::Digs;
use self::get::{Get, Step};
use self::room::Room;
use super::Env;
use super::agenda::Agenda;
use super::arrivals::Outlook;
use crate::types::{Id, Neighbourhood, Record, Sender, Time, Version, prefetch};
use crate::wire::{Read, Report};

/// What a get has come to.
#[derive(Debug, PartialEq)]
pub(super) enum Progress {
    NeedsOrderer,
    /// Its members are beyond a cut.
    OutOfReach,
    /// Its long record is on the way.
    Arriving(Outlook),
    /// For a get that does without a long record.
    Long {
        version: Version,
        record_len: usize,
    },
    Done(Option<Record>),
}

/// The gets under way, each by the tag that its caller gave it. One goes on until it is done or cancelled.
#[derive(Default)]
pub(super) struct Reads {
    gets: Agenda<Get>,
    /// Each key's tags, ascending. Left empty on one network, where a get is over before the next could help it.
    by_key: FxHashMap<Id, SmallVec<[u64; 2]>>,
    room: Room,
    progress: VecDeque<(u64, Progress)>,
    digs: Digs,
}

impl Reads {
    /// Each read of the get is like `read`, which has its tag and key.
    pub fn begin(&mut self, env: &mut Env, read: Read, cached: Option<Record>) {
        self.start(env, read, cached, true);
    }

    /// The same, but a long record is left where it is.
    pub fn measure(&mut self, env: &mut Env, read: Read, cached: Option<Record>) {
        self.start(env, read, cached, false);
    }

    fn start(&mut self, env: &mut Env, read: Read, cached: Option<Record>, wants_value: bool) {
        // A get that is begun again must give back the room that it had.
        self.cancel(read.tag);
        let latest =
            self.earlier(read.id, read.tag).next_back().and_then(|tag| self.gets.get(tag)?.last_record());
        let cached = latest.cloned().or(cached);
        if env.cx.links.policy().shares_gets {
            let tags = self.by_key.entry(read.id).or_default();
            tags.insert(tags.partition_point(|tag| *tag < read.tag), read.tag);
        }
        let room = wants_value.then(|| self.room.lend_on_a_guess(env.cx));
        self.gets.insert(read.tag, Get::begin(env, read, cached, room));
    }

    /// A key's gets with lower tags. The caller gives tags in the order in which their readers came.
    fn earlier(&self, id: Id, tag: u64) -> impl DoubleEndedIterator<Item = u64> {
        self.by_key.get(&id).into_iter().flatten().copied().filter(move |other| *other < tag)
    }

    pub fn cancel(&mut self, tag: u64) {
        if let Some(get) = self.gets.remove(tag) {
            if let Entry::Occupied(mut tags) = self.by_key.entry(get.read.id) {
                tags.get_mut().retain(|other| *other != tag);
                if tags.get().is_empty() {
                    tags.remove();
                }
            }
            self.room.take_back(get.room);
        }
    }

    /// The get may ask for the orderer again, at its next timeout.
    pub fn note_orderer_failed(&mut self, tag: u64) {
        self.gets.update(tag, Get::note_orderer_failed);
    }

    /// For a get whose record will come too late.
    pub fn try_another_source(&mut self, env: &mut Env, tag: u64, outlook: Outlook) {
        self.gets.update(tag, |get| get.try_another_source(env, outlook));
    }

    /// What a get was begun with, if it is under way.
    pub fn get(&self, tag: u64) -> Option<Read> {
        self.gets.get(tag).map(|get| get.read)
    }

    /// Each step's misses overlap, and the second needs what the first has brought.
    pub fn warm(&self, tags: impl Iterator<Item = u64>) {
        let gets = SmallVec::<[&Get; 32]>::from_iter(tags.filter_map(|tag| self.gets.get(tag)));
        gets.iter().for_each(|get| prefetch(*get));
        gets.iter().for_each(|get| get.warm());
    }

    /// When a get will take the members that have not answered for lost.
    pub fn timeout_at(&self, tag: u64) -> Time {
        self.gets.get(tag).map_or(Time::default(), |get| get.timeout_at)
    }

    pub fn of_key(&self, id: Id) -> impl Iterator<Item = Read> {
        self.earlier(id, u64::MAX).filter_map(|tag| self.get(tag))
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) {
        if let Some(Read { id, .. }) = self.get(report.tag) {
            env.grants.note(id, from.id(), report.grant, env.cx.now);
            if let Some(record) = &report.record {
                for later in self.by_key.get(&id).into_iter().flatten().filter(|tag| **tag > report.tag) {
                    self.gets.update(*later, |get| get.lend(record));
                }
            }
            for earlier in self.earlier(id, report.tag).collect::<Vec<_>>() {
                self.step(earlier, |get| get.overhear(from, &report));
            }
        }
        self.step(report.tag, |get| get.handle_report(env, from, report));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.gets.update(tag, |get| get.handle_found(env, found));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for tag in self.gets.due(env.cx.now) {
            let Some(Read { id, .. }) = self.get(tag) else { continue };
            let has_later = self.by_key.get(&id).and_then(|tags| tags.last()) > Some(&tag);
            let is_covered = has_later && self.earlier(id, tag).next().is_some();
            let step = self.gets.update(tag, |get| get.handle_timer(env, is_covered, &mut self.digs));
            self.follow(tag, step);
        }
    }

    fn step(&mut self, tag: u64, input: impl FnOnce(&mut Get) -> Step) {
        let step = self.gets.update(tag, input);
        self.follow(tag, step);
    }

    fn follow(&mut self, tag: u64, step: Option<Step>) {
        let progress = match step {
            None | Some(Step::Waiting) => return,
            Some(Step::NeedsOrderer) => Progress::NeedsOrderer,
            Some(Step::Arriving(outlook)) => Progress::Arriving(outlook),
            Some(Step::OutOfReach) => {
                self.cancel(tag);
                Progress::OutOfReach
            }
            Some(Step::NeedsRoom(len)) => return self.room.ask(tag, len),
            Some(Step::Long { version, record_len }) => {
                self.cancel(tag);
                self.digs.note_success();
                Progress::Long { version, record_len }
            }
            Some(Step::Done(record)) => {
                self.room.note_brought(record.as_ref().map_or(0, Record::len));
                self.cancel(tag);
                self.digs.note_success();
                Progress::Done(record)
            }
        };
        self.progress.push_back((tag, progress));
    }

    pub fn poll(&mut self, env: &mut Env) -> Option<(u64, Progress)> {
        while self.progress.is_empty()
            && let Some((tag, len)) = self.room.lend_next(env.cx)
        {
            match self.gets.get(tag) {
                Some(_) => self.step(tag, |get| get.take_room(env, len)),
                None => self.room.take_back(len),
            }
        }
        self.progress.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.gets.next_timer()
    }
}
