//! Clients: the record of what they asked and were told, and the checks of it.

mod ages;
mod answers;
mod bundles;
mod editors;
mod follower;
mod pages;
mod rare;
mod tries;
mod workload;

use std::fmt::Write as _;

use bytes::Bytes;
use ringkeep_core::{
    Change, Condition, Id, Members, Request, Row, Span, Table, Version, Write, decode_set_aside,
};
use rustc_hash::FxHashMap;

pub use self::follower::{Follower, Habits};
pub use self::workload::Workload;
use crate::history::{Entry, Shape, Step, Test, Value, is_linearizable, judge_crowd, shortest_failure};
use crate::violation::demand;
use crate::world::trace;
use crate::{Checked, Micros, Violation, World, seconds};

/// The longest value that a swap which spares long ones returns.
const SHORT_LEN_MAX: usize = 3000;

const NOT_LINEARIZABLE: &str = "promise 1: a key's history is not linearizable";

struct Key {
    name: Bytes,
    id: Id,
    history: Vec<Entry>,
    /// The answers that had an age, each as a get that began so much earlier.
    aged: Vec<Entry>,
    /// Failed conditions, by their place in the history, and the version that each reported.
    reported: Vec<(usize, Version)>,
    /// The newest value and version that any client has seen.
    latest: Option<(Value, Version)>,
    open: usize,
    /// Writes with unknown outcomes whose values nobody has seen.
    doubtful: Vec<u64>,
    /// The last write that was asked for.
    last_write: u64,
    /// Whether a recovery was allowed to lose its writes.
    forfeit: bool,
    /// A delete that no recovery may lose, if it is the last write.
    spared: Option<u64>,
    /// Its history leaves out the requests that were called up to this, since a recovery began.
    judged_after: i64,
}

/// One request, kept from its call on.
struct Call {
    entry: usize,
    request: Request,
    key: Option<usize>,
    step: Step,
    order: i64,
    at: Micros,
    answered_at: Option<Micros>,
    has_failed: bool,
    /// Whether it failed in a way that promises no effect.
    refused: bool,
    /// Whether no other request could touch its key when it began.
    alone: bool,
    disks_replaced: u64,
    /// Its key's newest epoch when it began.
    epoch: u64,
}

#[derive(Default)]
pub(crate) struct Clients {
    keys: Vec<Key>,
    key_numbers: FxHashMap<Bytes, usize>,
    /// By tag.
    calls: Vec<Call>,
    versions: FxHashMap<Value, Version>,
    values: FxHashMap<Version, Value>,
    order: i64,
    scans_open: usize,
    /// The values whose fingerprints each scan has sent.
    known_to_scans: FxHashMap<u64, Vec<Value>>,
    rare: rare::Rare,
    pub ages: ages::Ages,
    tries: tries::Tries,
    editors: editors::Editors,
    followers: Vec<Follower>,
    bundled_percent: u8,
    /// The writes of the bundle that is being made.
    gathered: Option<Vec<Write>>,
    /// But for those of the feed, which has one open nearly always.
    pub open: usize,
    /// Puts are padded to up to this many bytes.
    pub value_len_max: usize,
    pub value_len_min: usize,
    /// Whether a failed request breaks promise 9.
    pub must_succeed: bool,
    /// Not if it was called before this.
    pub excused_until: Micros,
}

impl Clients {
    pub fn key(&mut self, name: &[u8]) -> usize {
        let name = Bytes::copy_from_slice(name);
        *self.key_numbers.entry(name.clone()).or_insert_with(|| {
            self.keys.push(Key {
                id: Id::of_key(&name),
                name,
                history: Vec::new(),
                aged: Vec::new(),
                reported: Vec::new(),
                latest: None,
                open: 0,
                doubtful: Vec::new(),
                last_write: 0,
                forfeit: false,
                spared: None,
                judged_after: 0,
            });
            self.keys.len() - 1
        })
    }

    /// The keys whose last write is surely their newest: an acknowledged put that began alone.
    pub fn newest_records(&self) -> impl Iterator<Item = (Id, Version)> {
        self.keys.iter().filter_map(|key| {
            let (call, version) =
                (self.calls.get(key.last_write as usize)?, self.versions.get(&key.last_write)?);
            let is_its_own = call.key.is_some_and(|number| self.keys[number].id == key.id);
            (is_its_own && call.alone && call.answered_at.is_some() && !call.has_failed)
                .then_some((key.id, *version))
        })
    }

    pub fn key_count(&self) -> usize {
        self.keys.len()
    }

    /// How long a request waited, once it has been answered. For ever, if it failed.
    pub fn wait_of(&self, tag: u64) -> Option<Micros> {
        let call = &self.calls[tag as usize];
        call.answered_at.map(|at| if call.has_failed { Micros::MAX } else { at - call.at })
    }

    /// Names its request, so that no two puts write the same.
    fn value(&self, value: Value) -> Bytes {
        let len = (value as usize).wrapping_mul(7919) % (self.value_len_max + 1);
        let mut bytes = format!("v{value};").into_bytes();
        let len = match Shape::of(value) {
            _ if !self.rare.are_sent => len.max(self.value_len_min),
            Shape::Long => len.max(SHORT_LEN_MAX + 1),
            _ if self.rare.is_set(value) => len,
            _ => len.min(SHORT_LEN_MAX),
        };
        bytes.resize(len.max(bytes.len()), b'.');
        if self.rare.is_set(value) { Members::new([&bytes[..]]).0 } else { bytes.into() }
    }

    pub fn get(&mut self, world: &mut World, entry: usize, key: usize) -> u64 {
        let request = Request::Get { key: self.keys[key].name.clone() };
        self.call(world, entry, request, Some(key), Step::default())
    }

    /// A put, or else a delete.
    pub fn write(&mut self, world: &mut World, entry: usize, key: usize, puts: bool, tests: &[Test]) -> u64 {
        let value = puts.then_some(self.calls.len() as Value);
        let condition = |test: &Test| match *test {
            Test::Absent => Condition::Absent,
            Test::Present => Condition::Present,
            Test::Is(value) if value % 3 == 0 && !self.rare.is_set(value) => {
                Condition::ValueIs(self.value(value))
            }
            Test::Is(value) => Condition::VersionIn(vec![self.versions[&value]]),
            Test::IsNot(value) => Condition::VersionNotIn(vec![self.versions[&value]]),
            _ => unreachable!("{test:?} is no condition by itself"),
        };
        let mut write = Write {
            wants_previous: world.rng.u8(..4) == 0 && self.gathered.is_none(),
            ..Write::new(
                self.keys[key].name.clone(),
                value.map_or(Change::Delete, |value| Change::Put(self.value(value))),
                tests.iter().map(condition).collect(),
            )
        };
        let mut step = Step { writes: Some(value), conditions: tests.to_vec(), ..Step::default() };
        self.vary(world, key, &mut write, &mut step);
        let write = self.first_try(world, write);
        let compares = write.conditions.iter().any(|it| matches!(it, Condition::ValueIs(_)));
        if self.rare.has_sets() && (write.wants_previous || compares) {
            step.conditions.push(Test::NoSet);
        }
        self.call(world, entry, Request::Write(write), Some(key), step)
    }

    /// A request that names no single key.
    pub fn ask(&mut self, world: &mut World, entry: usize, request: Request) -> u64 {
        self.scans_open += usize::from(matches!(request, Request::Scan { .. }));
        self.call(world, entry, request, None, Step::default())
    }

    fn call(
        &mut self,
        world: &mut World,
        entry: usize,
        request: Request,
        key: Option<usize>,
        step: Step,
    ) -> u64 {
        let tag = self.calls.len() as u64;
        let mut alone = false;
        if let Some(key) = key.map(|key| &mut self.keys[key]) {
            alone = key.open == 0 && key.doubtful.is_empty();
            key.open += 1;
            if step.writes.is_some() {
                key.last_write = tag;
            }
        }
        let id = key.map(|key| self.keys[key].id);
        trace!(world, "{:?} CALL #{tag} {id:?} {request:?}", world.machines[entry].id());
        self.order += 1;
        self.open += usize::from(!matches!(request, Request::Follow(_)));
        self.calls.push(Call {
            entry,
            request: request.clone(),
            key,
            step,
            order: self.order,
            at: world.now,
            answered_at: None,
            has_failed: false,
            refused: false,
            alone,
            disks_replaced: world.disks_replaced,
            epoch: id.and_then(|id| world.newest_roster(id)).map_or(0, |roster| roster.epoch),
        });
        match (&mut self.gathered, request) {
            (Some(bundle), Request::Write(write)) => bundle.push(write),
            (_, request) => world.request(entry, tag, request),
        }
        tag
    }

    /// No recovery may bring back a key whose last write is surely a delete, of which this member knows.
    pub fn spare_deletions_on(&mut self, world: &World, m: usize) {
        let disk = &world.machines[m].disk;
        let mut held = disk.holdings();
        held.retain(|(span, it)| !it.hollow && world.newest_roster(span.last) == Some(&it.roster));
        for key in self.keys.iter_mut().filter(|key| held.iter().any(|(span, _)| span.contains(key.id))) {
            let is_last_delete = |it: &Entry| {
                it.tag == key.last_write && (it.step.writes, it.step.applied) == (Some(None), Some(true))
            };
            let row = disk.synced(Row { table: Table::Records, id: key.id });
            if key.history.iter().any(is_last_delete)
                && self.calls[key.last_write as usize].alone
                && row.is_none_or(|row| !decode_set_aside(&row).is_ok_and(|(_, it)| !it.is_grave()))
            {
                key.spared = Some(key.last_write);
            }
        }
    }

    /// A recovery may lose any write in the span, so nothing there is judged until [`Clients::judge_again`].
    pub fn forfeit(&mut self, span: Span) {
        self.editors.forfeit(span);
        for key in
            self.keys.iter_mut().filter(|key| span.contains(key.id) && key.spared != Some(key.last_write))
        {
            (key.forfeit, key.judged_after) = (true, i64::MAX);
        }
    }

    /// The recovery is over. Whatever state it left each key in, every promise holds from there.
    pub fn judge_again(&mut self) {
        self.order += 1;
        for key in self.keys.iter_mut().filter(|key| key.judged_after == i64::MAX) {
            // What they were applied to may have been left out.
            key.history.iter_mut().filter(|it| it.is_unknown()).for_each(|it| it.step.conditions.clear());
            let step = Step { is_recovery: true, ..Step::default() };
            key.history.push(Entry { tag: 0, called: self.order, answered: self.order, step });
            key.judged_after = self.order;
        }
    }

    /// For a key with hundreds of requests open at once, which is too many for a search. None has a condition.
    pub fn check_crowded_history(&self, key: usize) -> Checked {
        let verdict = judge_crowd(&self.keys[key].history);
        demand!(verdict.passed(), NOT_LINEARIZABLE, "{verdict}");
        Ok(())
    }

    /// Call it when no request is open.
    pub fn check_histories(&mut self, world: &World) -> Checked {
        self.editors.check()?;
        for key in &mut self.keys {
            for (place, version) in key.reported.drain(..) {
                let seen = self.values.get(&version).map_or(Test::Present, |value| Test::Is(*value));
                key.history[place].step.saw.push(seen);
            }
        }
        let Some(key) = self.keys.iter().find(|key| !is_linearizable(&key.history)) else {
            return self.check_ages();
        };
        let failure = shortest_failure(&key.history);
        let mut detail = format!("key {:?} ({:?}), whose history ends with", key.name, key.id);
        for entry in &failure[failure.len().saturating_sub(16)..] {
            let call = &self.calls[entry.tag as usize];
            let (from, to) = (seconds(call.at), seconds(call.answered_at.unwrap_or(world.now)));
            let what = match (&call.request, &entry.step) {
                (_, Step { is_recovery: true, .. }) => "recovery".into(),
                (Request::Scan { .. }, _) => "scan".into(),
                (Request::Follow(_), _) => "feed".into(),
                (_, Step { writes: None, .. }) => "get".into(),
                (_, Step { writes: Some(value), conditions, applied, .. }) => {
                    format!("write {value:?} if {conditions:?} applied {applied:?}")
                }
            };
            let (tag, via, saw) = (entry.tag, world.machines[call.entry].id(), &entry.step.saw);
            let _ = write!(detail, "\n  #{tag} {from:.4}..{to:.4} via {via:?} {what} saw {saw:?}");
        }
        Err(Violation::new(NOT_LINEARIZABLE, detail))
    }
}
