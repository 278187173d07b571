//! What clients saw of one key, and whether some order of it explains every answer.
//!
//! Seeds need more than `ringkeep_history` models: conditions on versions, previous values and pages of scans.

use std::time::Duration;

use porcupine_rs::{Model, Operation};
use ringkeep_history::{Action, Dataset, Failure, History, Outcome, Record, Verdict, check};

/// Every put writes a value of its own, named by the number of its request.
pub(crate) type Value = u64;

/// What a put writes where rare requests are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    Short,
    /// Too long for a swap that spares long values to return.
    Long,
    /// A short value, where a ring takes no sets.
    Set,
}

impl Shape {
    pub fn of(value: Value) -> Shape {
        match value % 7 {
            0 => Shape::Set,
            1 => Shape::Long,
            _ => Shape::Short,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Test {
    Absent,
    Present,
    Is(Value),
    IsNot(Value),
    Has(Shape),
    NoSet,
    /// Fails only on a long value other than this.
    ShortOr(Option<Value>),
    Never,
}

impl Test {
    pub fn exactly(state: Option<Value>) -> Test {
        state.map_or(Test::Absent, Test::Is)
    }

    fn holds(self, state: Option<Value>) -> bool {
        match self {
            Test::Absent => state.is_none(),
            Test::Present => state.is_some(),
            Test::Is(value) => state == Some(value),
            Test::IsNot(value) => state != Some(value),
            Test::Has(shape) => state.map(Shape::of) == Some(shape),
            Test::NoSet => !Test::Has(Shape::Set).holds(state),
            Test::ShortOr(read) => state == read || !Test::Has(Shape::Long).holds(state),
            Test::Never => false,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Step {
    /// The state that a write asked for. `None` for a read.
    pub writes: Option<Option<Value>>,
    pub conditions: Vec<Test>,
    /// `None` if the outcome is unknown.
    pub applied: Option<bool>,
    /// What the answer says of the state before.
    pub saw: Vec<Test>,
    /// No request, but the end of a recovery that may have left the key in any state.
    pub is_recovery: bool,
}

/// Calls and answers are numbered in the order that they happened.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub tag: u64,
    pub called: i64,
    pub answered: i64,
    pub step: Step,
}

impl Entry {
    pub fn is_unknown(&self) -> bool {
        self.step.writes.is_some() && self.step.applied.is_none()
    }
}

#[derive(Clone)]
struct Register;

impl Model for Register {
    /// `None` from a recovery until an answer shows what it left.
    type State = Option<Option<Value>>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        Some(None)
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let Some(state) = state.as_ref().filter(|_| !step.is_recovery) else {
            let seen = step.saw.iter().find_map(|test| match *test {
                Test::Absent => Some(None),
                Test::Is(value) => Some(Some(value)),
                _ => None,
            });
            return (true, step.writes.filter(|_| step.applied == Some(true)).or(seen));
        };
        let all_hold = |tests: &[Test]| tests.iter().all(|test| test.holds(*state));
        let written = step.writes.filter(|_| all_hold(&step.conditions));
        let agrees = step.applied.is_none_or(|applied| applied == written.is_some());
        (agrees && all_hold(&step.saw), Some(written.unwrap_or(*state)))
    }
}

/// A write with an unknown outcome may take effect once, at any time after its call, or never.
pub(crate) fn is_linearizable(history: &[Entry]) -> bool {
    let mut operations = Vec::with_capacity(history.len());
    let mut doubtful = Vec::new();
    for entry in history {
        let mut operation = Operation::<Register> {
            client_id: None,
            call_time: entry.called,
            return_time: entry.answered,
            op: entry.step.clone(),
            metadata: None,
        };
        if !entry.is_unknown() {
            operations.push(operation);
        } else if let Some(seen) = first_seen(history, entry) {
            operation.return_time = seen.max(entry.called);
            operation.op.applied = Some(true);
            operations.push(operation);
        } else {
            doubtful.push(Operation { return_time: i64::MAX, ..operation });
        }
    }
    // Each doubtful write doubles the search, and most histories can do without them.
    if porcupine_rs::check_operations(&operations) {
        return true;
    }
    operations.append(&mut doubtful);
    porcupine_rs::check_operations(&operations)
}

/// Gets, and puts with no condition. A swap counts as a put whose condition was the value that it returned.
pub(crate) fn judge_crowd(entries: &[Entry]) -> Verdict {
    let record = |Entry { tag, called, answered, step }: &Entry| {
        let seen = step.saw.iter().find_map(|test| match *test {
            Test::Absent => Some(None),
            Test::Is(value) => Some(Some(value)),
            _ => None,
        });
        assert!(step.writes.is_none_or(|value| value == Some(*tag)) && step.applied != Some(false));
        let (action, outcome) = match (step.writes, step.applied, seen) {
            (None, ..) => (Action::Get, seen.flatten().map_or(Outcome::Absent, Outcome::Found)),
            (_, None, _) => (Action::Put(*tag), Outcome::Failed(Failure::Unknown)),
            (_, _, None) => (Action::Put(*tag), Outcome::Applied),
            (_, _, Some(None)) => (Action::PutIfAbsent(*tag), Outcome::Applied),
            (_, _, Some(Some(expected))) => (Action::PutIfValue { expected, write: *tag }, Outcome::Applied),
        };
        let (sent, took) = (*called as u64, (answered - called) as u32);
        Record { key: 0, action, outcome, sent, late: 0, took, entry: 0, generator: 0, entry_killed: false }
    };
    check(
        &History { dataset: Dataset::new(0, 0), records: entries.iter().map(record).collect() },
        Duration::ZERO,
    )
}

fn first_seen(history: &[Entry], put: &Entry) -> Option<i64> {
    let test = Test::Is(put.step.writes.flatten()?);
    history.iter().filter(|entry| entry.step.saw.contains(&test)).map(|entry| entry.answered).min()
}

/// The history up to the first answer that nothing explains. Writes that were open then count as unknown.
pub(crate) fn shortest_failure(history: &[Entry]) -> Vec<Entry> {
    let until = |end: i64| -> Vec<Entry> {
        let begun = history.iter().filter(|entry| entry.called < end).cloned();
        let mut entries: Vec<Entry> =
            begun.filter(|e| e.answered <= end || e.step.writes.is_some()).collect();
        for entry in entries.iter_mut().filter(|entry| entry.answered > end) {
            entry.step.applied = None;
            entry.step.saw.clear();
        }
        entries.sort_by_key(|entry| entry.answered);
        entries
    };
    let mut ends: Vec<i64> = history.iter().map(|entry| entry.answered).collect();
    ends.sort_unstable();
    let first = ends.partition_point(|&end| is_linearizable(&until(end)));
    until(ends.get(first).copied().unwrap_or(i64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(called: i64, answered: i64, state: Option<Value>, applied: Option<bool>) -> Entry {
        Entry { tag: 0, called, answered, step: Step { writes: Some(state), applied, ..Step::default() } }
    }

    fn read(at: i64, state: Option<Value>) -> Entry {
        let step = Step { saw: vec![Test::exactly(state)], ..Step::default() };
        Entry { tag: 0, called: at, answered: at + 1, step }
    }

    #[test]
    fn a_stale_read_is_caught_and_ends_the_report() {
        let puts = [write(0, 1, Some(1), Some(true)), write(2, 3, Some(2), Some(true))];
        assert!(is_linearizable(&[&puts[..], &[read(4, Some(2))]].concat()));
        let history = [&puts[..], &[read(4, Some(1)), read(6, Some(2))]].concat();
        assert!(!is_linearizable(&history));
        assert_eq!(shortest_failure(&history).len(), 3);
    }

    #[test]
    fn an_unknown_write_may_apply_late_but_only_once() {
        for late in [Some(1), None] {
            let mut history = vec![
                write(0, 1, late, None),
                write(2, 3, Some(2), Some(true)),
                read(4, Some(2)),
                read(6, late),
            ];
            assert!(is_linearizable(&history));
            history.extend([write(8, 9, Some(3), Some(true)), read(10, late)]);
            assert!(!is_linearizable(&history));
        }
    }

    #[test]
    fn two_creates_cannot_both_win() {
        let create = |value, applied| {
            let mut entry = write(0, 5, Some(value), Some(applied));
            entry.step.conditions.push(Test::Absent);
            entry
        };
        assert!(is_linearizable(&[create(1, true), create(2, false)]));
        assert!(!is_linearizable(&[create(1, true), create(2, true)]));
        assert!(!is_linearizable(&[create(1, false), create(2, false)]));
    }

    #[test]
    fn two_swaps_in_a_crowd_cannot_return_one_value() {
        let mut puts =
            Vec::from_iter((1..100).map(|tag| Entry { tag, ..write(0, 5, Some(tag), Some(true)) }));
        for (swap, passes) in [(10, true), (20, false)] {
            puts[swap].step.saw.push(Test::Is(1));
            assert_eq!(judge_crowd(&puts).passed(), passes);
        }
    }

    #[test]
    fn a_value_that_nobody_wrote_is_caught() {
        assert!(!is_linearizable(&[read(0, Some(7))]));
        assert!(!is_linearizable(&[read(0, Some(7)), write(2, 3, Some(7), None)]));
    }
}
