//! The workload's edits of one counter and one set, and their judge. Each answer names its own place in the order.

use ringkeep_core::{
    Answer, Change, Edit, Edited, Failure, Id, Members, Request, Response, Span, Write, parse_integer,
    reserved_key,
};
use ringkeep_history::tally::{self, Op, Told};
use rustc_hash::FxHashMap;

use super::Clients;
use crate::violation::demand;
use crate::{Checked, Ring, Violation, World};

/// They number reserved keys, which scans, the feed and audits leave out.
const COUNTER: u8 = 0;
const SET: u8 = 1;
/// Each edit of the set adds a member of its own, and adds or removes this one, which is not counted.
const GUEST: &[u8] = b"guest";
const MISCOUNTED: &str = "promise 1: a counter or a set is miscounted";

#[derive(Default)]
pub(crate) struct Editors {
    are_at_work: bool,
    /// The key of each request.
    keys: FxHashMap<u64, u8>,
    /// By key, with their requests.
    ops: [Vec<(u64, Op)>; 2],
    forfeit: [bool; 2],
}

/// A hundred of them take the set past the length at which it travels in pieces.
fn member(tag: u64) -> String {
    format!("{tag:0>170}")
}

fn adds_guest(tag: u64) -> bool {
    tag.is_multiple_of(2)
}

impl Editors {
    pub fn forfeit(&mut self, span: Span) {
        for key in [COUNTER, SET] {
            self.forfeit[usize::from(key)] |= span.contains(Id::of_key(&reserved_key(key)));
        }
    }

    pub fn is_forfeit(&self, tag: u64) -> bool {
        self.keys.get(&tag).is_some_and(|key| self.forfeit[usize::from(*key)])
    }

    pub fn check(&self) -> Checked {
        for (ops, _) in self.ops.iter().zip(self.forfeit).filter(|(_, is_forfeit)| !is_forfeit) {
            let ops = Vec::from_iter(ops.iter().map(|(_, op)| *op));
            tally::check(&ops).map_err(|detail| Violation::new(MISCOUNTED, detail))?;
        }
        Ok(())
    }

    /// A set that was read has just the members whose additions were told a count up to its own.
    fn count_of(&self, tag: u64, value: &[u8]) -> Checked<u64> {
        let members = Members::within(value);
        let count = members.iter().filter(|member| **member != GUEST).count() as u64;
        for (edit, op) in &self.ops[usize::from(SET)] {
            let is_there = members.binary_search(&member(*edit).as_bytes()).is_ok();
            let is_right = !matches!(op.told, Told::Made(made) if is_there != (made <= count));
            demand!(is_right, MISCOUNTED, "#{tag} read {count} members, and #{edit} was told {:?}", op.told);
        }
        Ok(count)
    }
}

impl Clients {
    /// Now and then a burst is one of edits. Returns whether this one was.
    pub(super) fn may_edit(&mut self, world: &mut World, entries: &[usize], burst_max: usize) -> bool {
        if !self.editors.are_at_work || world.rng.u8(..5) > 0 {
            return false;
        }
        let key = world.rng.u8(COUNTER..=SET);
        for _ in 0..world.rng.usize(1..=burst_max) {
            let (entry, is_read) = (crate::pick(&mut world.rng, entries), world.rng.u8(..4) == 0);
            self.edit_or_read(world, entry, key, is_read);
        }
        true
    }

    /// Reads the keys that have been edited.
    pub(crate) fn read_edits(&mut self, world: &mut World, entry: usize) -> Vec<u64> {
        let edited = Vec::from_iter(
            [COUNTER, SET].into_iter().filter(|key| self.editors.keys.values().any(|it| it == key)),
        );
        edited.into_iter().map(|key| self.edit_or_read(world, entry, key, true)).collect()
    }

    fn edit_or_read(&mut self, world: &mut World, entry: usize, key: u8, is_read: bool) -> u64 {
        let tag = self.calls.len() as u64;
        self.editors.keys.insert(tag, key);
        if is_read {
            return self.ask(world, entry, Request::Get { key: reserved_key(key) });
        }
        let guest = |is_added| (adds_guest(tag) == is_added).then_some(GUEST);
        let edit = match key {
            COUNTER => Edit::Increment(1),
            _ => Edit::Members {
                add: Members::new([member(tag).as_bytes()].into_iter().chain(guest(true))),
                remove: Members::new(guest(false)),
            },
        };
        self.may_key_next_write(world);
        let write = Write::new(reserved_key(key), Change::Edit(edit), Vec::new());
        let write = self.first_try(world, Write { writer: self.name_writer(), ..write });
        self.ask(world, entry, Request::Write(write))
    }

    pub(super) fn take_edit(&mut self, tag: u64, answer: &Answer) -> Checked {
        let Some(&key) = self.editors.keys.get(&tag).filter(|_| !self.editors.is_forfeit(tag)) else {
            return Ok(());
        };
        let (call, misfit) =
            (&self.calls[tag as usize], || Violation::new(MISCOUNTED, format!("#{tag}: {answer:?}")));
        let told = match answer {
            Ok(Response::Value(None)) => Told::Read(0),
            Ok(Response::Value(Some(set))) if set.is_set() => {
                Told::Read(self.editors.count_of(tag, &set.value)?)
            }
            Ok(Response::Value(Some(counter))) => {
                Told::Read(parse_integer(&counter.value).ok_or_else(misfit)? as u64)
            }
            Ok(Response::Written(written)) => match written.edited {
                Some(Edited::Number(count)) => Told::Made(count as u64),
                Some(Edited::Members { added: 1.., count, .. }) => {
                    Told::Made(u64::from(count) - u64::from(adds_guest(tag)))
                }
                _ => return Err(misfit()),
            },
            Err(Failure::OutcomeUnknown) if matches!(call.request, Request::Write(_)) => Told::Unknown,
            _ => return Ok(()),
        };
        let op = Op { sent: call.order as u64, ended: self.order as u64, told };
        self.editors.ops[usize::from(key)].push((tag, op));
        Ok(())
    }
}

impl Ring {
    pub fn counters_id() -> Id {
        Id::of_key(&reserved_key(COUNTER))
    }

    /// Sends an increment of the counter, or else a get, and doesn't wait.
    pub fn begin_count(&mut self, entry: usize, increments: bool) -> u64 {
        self.clients.edit_or_read(&mut self.world, entry, COUNTER, !increments)
    }

    /// Judges the counter, and a key that has had only puts, however many were open at once.
    pub fn check_busy_keys(&mut self, key: &str) -> Checked {
        let key = self.clients.key(key.as_bytes());
        self.clients.editors.check().and(self.clients.check_crowded_history(key))
    }

    /// From now on, the workload edits a counter and a set too.
    pub fn begin_edits(&mut self) {
        self.clients.editors.are_at_work = true;
    }
}
