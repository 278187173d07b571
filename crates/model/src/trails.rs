//! Writes that are sent again, to any orderer at any time, and the records that the product's `apply` makes of them.
//!
//! Members pass states around as [`Value`]s, and this says which record each stands for.

use std::time::Duration;

use ringkeep_core::rules::Ticks;
use ringkeep_core::rules::apply::{Origin, Turn, apply, may_purge};
use ringkeep_core::{Birth, Boot, Change, Condition, Record, TAG_LIFE, Tag, Tick, Version, Write};

use crate::clients::{Clients, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Resent {
    Delete,
    /// A put, if the key is absent.
    Create,
    Put,
}

/// The entry node of the writes that are never sent again, whose answers are not judged.
const SENT_ONCE: Boot = Boot(3);

/// Whether a write was applied, whether the key existed, and its version afterwards.
type Answer = (bool, Option<bool>, Option<Version>);

impl Resent {
    /// Each try of a tagged write has its own.
    fn id(self, nth_try: u8) -> Version {
        Version { boot: Boot(2), serial: self as u64 + 3 * u64::from(nth_try) }
    }

    /// Its tag's. A careless client gives both puts the same.
    fn name(self) -> Resent {
        if self == Resent::Create { Resent::Put } else { self }
    }

    fn request(self) -> Write {
        let change = if self == Resent::Delete { Change::Delete } else { Change::Put(Default::default()) };
        let conditions = Vec::from_iter((self == Resent::Create).then_some(Condition::Absent));
        Write::new(Default::default(), change, conditions)
    }

    fn due_answer(self, id: Version, before: Option<Version>) -> Answer {
        match self {
            Resent::Create if before.is_some() => (false, Some(true), before),
            _ => (true, Some(before.is_some()), (self != Resent::Delete).then_some(id)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Step {
    value: Value,
    record: Option<Record>,
    /// `None` for a purge.
    write: Option<(Resent, Tick, Version)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Trails {
    births: [Option<Tick>; 3],
    /// Every state that an orderer has made, the earliest first.
    steps: Vec<Step>,
    /// A tick that an orderer has closed, with its tip.
    closed: Option<(Tick, Value)>,
    /// Notes up to it have been trimmed, so it stands for the past.
    trimmed_to: Tick,
}

impl Trails {
    pub fn record(&self, value: Value) -> Option<Record> {
        self.steps.iter().find(|it| it.value == value).map_or(Some(value.record()), |it| it.record.clone())
    }

    /// A new orderer is not sent a record whose name is that of its own.
    pub fn fetched(&self, own: Option<Value>, newest: Value) -> Value {
        let name = |value| self.record(value).map(|record| record.name());
        own.filter(|own| name(*own) == name(newest)).unwrap_or(newest)
    }

    pub fn is_born(&self, write: Resent) -> bool {
        self.births[write as usize].is_some()
    }

    pub fn close(&mut self, tip: Value, ticks: &Ticks) {
        self.closed = Some((ticks.closed(), tip));
    }

    fn leading_to(&self, value: Value) -> impl Iterator<Item = &Step> {
        self.steps.iter().filter(move |step| value.follows(step.value))
    }

    /// What a write must be told on a state, and whether it has led to that state already.
    fn truth(&self, write: Resent, own_id: Version, tip: Value) -> (Answer, bool) {
        let mut version = Some(Value::default().record().version);
        for (earlier, _, id) in self.leading_to(tip).filter_map(|step| step.write) {
            if earlier == write {
                return (write.due_answer(id, version), true);
            }
            version = earlier.due_answer(id, version).2;
        }
        (write.due_answer(own_id, version), false)
    }
}

impl Clients {
    /// One attempt reaches an orderer, which then proposes the state that this returns. The first sets the birth, at
    /// that orderer's tick or just ahead, or `lag` below that.
    pub fn attempt(
        &mut self,
        write: Resent,
        (is_ahead, lag): (bool, Duration),
        tip: Value,
        ticks: &mut Ticks,
    ) -> Option<Value> {
        ticks.advance_to(Tick(0) + lag);
        let at = ticks.now() + Duration::from_micros(is_ahead.into()) - if is_ahead { lag / 2 } else { lag };
        let birth =
            Some(Birth { at: *self.trails.births[write as usize].get_or_insert(at), recovered_at: 0 });
        self.take_turn(
            write,
            write.request(),
            Origin { birth, ..Origin::sent_once(write.id(0)) },
            None,
            tip,
            ticks,
        )
    }

    /// The same for a client's try of a tagged write. It is dated by a tick that any orderer closed before the first.
    pub fn try_tagged(&mut self, write: Resent, nth: u8, tip: Value, ticks: &mut Ticks) -> Option<Value> {
        let closed = self.trails.closed.map_or(Tick(0), |(tick, _)| tick);
        let tags_from = *self.trails.births[write.name() as usize].get_or_insert(closed);
        let tag = Some(Tag::new(&[write.name() as u8], &write.request(), TAG_LIFE));
        let (request, origin) = (Write { tag, ..write.request() }, Origin::sent_once(write.id(nth)));
        let next = self.take_turn(write, request, origin, Some(tags_from), tip, ticks)?;
        let is_namesake = |(other, ..): (Resent, _, _)| other != write && other.name() == write.name();
        if self.trails.leading_to(tip).filter_map(|step| step.write).any(is_namesake) {
            self.broken = Some("two requests are answered under one name");
        }
        Some(next)
    }

    fn take_turn(
        &mut self,
        write: Resent,
        request: Write,
        origin: Origin,
        tags_from: Option<Tick>,
        tip: Value,
        ticks: &mut Ticks,
    ) -> Option<Value> {
        let (id, horizon) = (origin.id, ticks.offered().horizon);
        let tick = ticks.take();
        let turn = Turn {
            tick,
            time: tick,
            time_doubt: None,
            horizon,
            notes_from: Tick(0),
            notes_max: 1,
            births_until: Tick(u64::MAX),
            timeline: Default::default(),
            tags_from,
            is_tag_fresh: tags_from >= Some(self.trails.trimmed_to.max(horizon)),
            past: self.trails.trimmed_to,
        };
        let before = self.trails.record(tip);
        let (record, told) = apply(&request, origin, before.clone(), turn).ok()?;
        if id.boot == SENT_ONCE {
            return Some(self.step(tip, record, None));
        }
        let (answer, is_repeat) = self.trails.truth(write, id, tip);
        // An orderer that has been deposed ticks below what its heir has closed, but nothing that it makes is chosen.
        if is_repeat && record != before && tags_from > Some(Tick(0)) {
            return Some(self.step(tip, record, Some((write, turn.tick, id))));
        } else if is_repeat && record != before {
            self.broken = Some("a write takes effect twice");
        } else if (told.applied, told.existed, told.version) != answer {
            self.broken = Some("a write's answer is untrue");
        }
        Some(if is_repeat { tip } else { self.step(tip, record, Some((write, turn.tick, id))) })
    }

    /// A put that is sent once. `attest` takes the last tick of the tip, and the next record.
    pub fn write_with_trail(
        &mut self,
        tip: Value,
        ticks: &mut Ticks,
        attest: impl FnOnce(Option<Tick>, Record) -> Record,
    ) -> Option<Value> {
        let id = Version { boot: SENT_ONCE, serial: self.trails.steps.len() as u64 };
        let origin = Origin::sent_once(id);
        let next = self.take_turn(Resent::Put, Resent::Put.request(), origin, None, tip, ticks)?;
        let since = self.trails.record(tip).and_then(|tip| Some(tip.trail?.last_tick()));
        let step = self.trails.steps.last_mut()?;
        step.record = Some(attest(since, step.record.take()?));
        Some(next)
    }

    pub fn purge(&mut self, tip: Value, ticks: &Ticks) -> Option<Value> {
        may_purge(&self.trails.record(tip)?, ticks.purgeable()).then(|| self.step(tip, None, None))
    }

    /// Members trim their copies one by one. All at once is as bad, since a resend may meet any of them.
    pub fn trim(&mut self, tip: Value) -> Option<()> {
        let record = self.trails.steps.iter_mut().find(|step| step.value == tip)?.record.as_mut()?;
        *record = record.without_notes();
        self.trails.trimmed_to =
            record.trail.iter().map(|trail| trail.floor()).fold(self.trails.trimmed_to, Tick::max);
        Some(())
    }

    fn step(&mut self, tip: Value, record: Option<Record>, write: Option<(Resent, Tick, Version)>) -> Value {
        let value = self.write(tip, record.is_none());
        self.trails.steps.push(Step { value, record, write });
        value
    }

    /// A follower that was shown a state and a closed tick asks only for what is above that tick. A tag is
    /// dated by it.
    pub fn judge_closed_tick(&mut self) {
        let Some((closed, seen)) = self.trails.closed else { return };
        let is_missed =
            |step: &Step| !seen.follows(step.value) && step.write.is_some_and(|it| it.1 <= closed);
        if self.trails.leading_to(self.shown()).any(is_missed) {
            self.broken = Some("a write lands under a closed tick");
        }
        let shown = Vec::from_iter(self.trails.leading_to(self.shown()).filter_map(|step| step.write));
        if shown.iter().any(|one| shown.iter().filter(|other| other.0 == one.0).count() > 1) {
            self.broken = Some("a write takes effect twice");
        }
    }
}
