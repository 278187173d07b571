//! What clients have been told, and whether one order of the writes explains it.

use ringkeep_core::wire::{Content, KeyState, SealedState};
use ringkeep_core::{Boot, Record, Version, Vote, rules};

use crate::trails::Trails;

/// A state of the key, as the set of writes that led to it: one bit for each. Every write depends on the state
/// before it, as a conditional one does, so a history is linearizable only if the states shown form a chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Value(u8);

impl Value {
    pub fn follows(self, earlier: Value) -> bool {
        self.0 & earlier.0 == earlier.0
    }

    pub fn record(self) -> Record {
        let version = Version { boot: Boot(1), serial: self.0.into() };
        Record::new(Default::default(), Default::default(), version)
    }
}

/// A get that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SlowGet {
    shown_before: Value,
    reports: Vec<KeyState>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Clients {
    writes: u8,
    deleted: Option<Value>,
    /// The latest state that a client has been shown, or would have been had it asked.
    shown: Value,
    slow_get: Option<SlowGet>,
    pub trails: Trails,
    pub broken: Option<&'static str>,
}

impl Clients {
    pub fn write(&mut self, tip: Value, is_delete: bool) -> Value {
        let next = Value(tip.0 | 1 << self.writes);
        self.writes += 1;
        self.deleted = self.deleted.or(is_delete.then_some(next));
        next
    }

    /// What a member stores for a state.
    pub fn stored(&self, value: Value) -> Option<Value> {
        Some(value).filter(|_| self.deleted != Some(value))
    }

    pub fn value_of(&mut self, content: Content) -> Value {
        match (content, self.deleted) {
            (Content::Present { version, .. }, _) => Value(version.serial as u8),
            (Content::Absent, Some(deleted)) => deleted,
            _ => {
                self.broken = Some("a key that nobody deleted is taken for absent");
                self.shown
            }
        }
    }

    pub fn show(&mut self, value: Value) {
        if value.follows(self.shown) {
            self.shown = value;
        } else if !self.shown.follows(value) {
            self.broken = Some("two writes were both made on one state");
        }
    }

    pub fn shown(&self) -> Value {
        self.shown
    }

    pub fn answer(&mut self, value: Value, shown_before: Value) {
        self.show(value);
        if !value.follows(shown_before) {
            self.broken = Some("a get is stale");
        }
    }

    fn answer_from(&mut self, reports: &[KeyState], shown_before: Value) {
        // Among three seats, two holders are a quorum, which would hide rule 14. So a seat with no vote seconds each report.
        let echo = |it: &KeyState| KeyState { vote: Vote { seat: it.vote.seat + 32, ..it.vote }, ..*it };
        let reports = Vec::from_iter(reports.iter().flat_map(|it| [*it, echo(it)]));
        for content in rules::proof::proven(&reports) {
            let value = self.value_of(content);
            self.answer(value, shown_before);
        }
    }

    /// Makes every get that could begin and end at this instant, from each subset of the reports.
    pub fn get_at_once(&mut self, reports: &[KeyState]) {
        let shown_before = self.shown;
        for subset in 1..1u32 << reports.len() {
            let heard = (0..).zip(reports).filter(|(index, _)| subset >> index & 1 == 1);
            self.answer_from(&heard.map(|(_, report)| *report).collect::<Vec<_>>(), shown_before);
        }
    }

    /// The same, for the gets that hear a sealed member too.
    pub fn get_under_seal(&mut self, open: &[KeyState], sealed: &[SealedState]) {
        fn pick<T: Copy>(all: &[T], subset: u32) -> Vec<T> {
            (0..).zip(all).filter(|(index, _)| subset >> index & 1 == 1).map(|(_, it)| *it).collect()
        }
        let shown_before = self.shown;
        for subset in 1u32 << open.len()..1 << (open.len() + sealed.len()) {
            let (open, sealed) = (pick(open, subset), pick(sealed, subset >> open.len()));
            for content in rules::proof::sealed::proven_under_seal(&open, &sealed, &sealed[0]) {
                let value = self.value_of(content);
                self.answer(value, shown_before);
            }
        }
    }

    pub fn is_getting(&self) -> bool {
        self.slow_get.is_some()
    }

    /// Gives the slow get one more report, and begins it if this is the first.
    pub fn hear(&mut self, report: KeyState) -> Option<()> {
        let mut get =
            self.slow_get.take().unwrap_or(SlowGet { shown_before: self.shown, reports: Vec::new() });
        if get.reports.contains(&report) || get.reports.len() > report.size.into() {
            return None;
        }
        get.reports.push(report);
        get.reports.sort_by_key(|report| (report.vote.seat, report.stamp));
        self.answer_from(&get.reports, get.shown_before);
        self.slow_get = Some(get);
        Some(())
    }
}
