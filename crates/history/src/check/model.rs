//! One key as a register, for porcupine-rs.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

use crate::clock::Micros;
use crate::dataset::WriteId;
use crate::history::{Action, Outcome, Record};

/// The write whose value the key holds, or `None` if it is absent.
pub type State = Option<WriteId>;

pub const NEVER: i64 = i64::MAX;

/// An order is replayed in pieces, since porcupine's memory grows with the square of a history's length.
const REPLAY_LEN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Test {
    Any,
    Is(State),
    IsNot(State),
}

impl Test {
    pub fn holds(self, state: State) -> bool {
        match self {
            Test::Any => true,
            Test::Is(wanted) => state == wanted,
            Test::IsNot(unwanted) => state != unwanted,
        }
    }
}

/// At some instant from `call` to `ret` the test held, and the key was set.
#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub call: i64,
    /// [`NEVER`] for a write whose outcome is unknown: it may take effect at any later time, or not at all.
    pub ret: i64,
    pub test: Test,
    pub set: Option<State>,
    /// Its place among the key's records.
    pub record: usize,
}

impl Op {
    /// `None` for a record that says nothing about the key.
    pub fn new(at: usize, record: &Record, margin: Micros) -> Option<Op> {
        let (condition, write) = match record.action {
            Action::Get | Action::AgedGet { .. } => (None, None),
            Action::Put(write) => (None, Some(Some(write))),
            Action::Delete => (None, Some(None)),
            Action::PutIfAbsent(write) => (Some(None), Some(Some(write))),
            Action::PutIfValue { expected, write } => (Some(Some(expected)), Some(Some(write))),
        };
        let (test, set) = match record.outcome {
            Outcome::Found(write) => (Test::Is(Some(write)), None),
            Outcome::Absent => (Test::Is(None), None),
            Outcome::ConditionFailed => (Test::IsNot(condition?), None),
            Outcome::Garbled => return None,
            Outcome::Failed(failure) if !failure.may_have_applied() => return None,
            Outcome::Applied | Outcome::Failed(_) => (condition.map_or(Test::Any, Test::Is), Some(write?)),
        };
        let ret = if record.failure().is_some() { NEVER } else { (record.done() + margin) as i64 };
        let age = if let Action::AgedGet { millis } = record.action { i64::from(millis) * 1000 } else { 0 };
        Some(Op { call: record.sent as i64 - margin as i64 - age, ret, test, set, record: at })
    }

    pub fn is_certain(&self) -> bool {
        self.ret != NEVER
    }
}

#[derive(Clone)]
struct Register;

impl Model for Register {
    type State = State;
    type Op = Op;
    type Metadata = ();

    fn init() -> State {
        None
    }

    fn step(state: &State, op: &Op) -> (bool, State) {
        if op.test.holds(*state) { (true, op.set.unwrap_or(*state)) } else { (!op.is_certain(), *state) }
    }
}

/// Whether any order of the operations explains them.
pub fn search(initial: State, ops: &[Op], limit: Option<Duration>) -> CheckResult {
    run(initial, ops.iter().map(|op| (op.call, op.ret, *op)), limit)
}

/// Whether this order, of indexes into `ops`, explains them: it has every certain operation once, it
/// keeps to real time, and each test holds in its turn.
pub fn accepts(initial: State, ops: &[Op], order: &[usize]) -> bool {
    let mut used = vec![false; ops.len()];
    let mut time = i64::MIN;
    for &at in order {
        time = time.max(ops[at].call);
        if time > ops[at].ret || std::mem::replace(&mut used[at], true) {
            return false;
        }
    }
    let mut state = initial;
    ops.iter().zip(used).all(|(op, used)| used || !op.is_certain())
        && order.chunks(REPLAY_LEN).all(|piece| {
            // Having a place in the order makes a write certain.
            let turns =
                piece.iter().zip(0..).map(|(&at, turn)| (2 * turn, 2 * turn + 1, Op { ret: 0, ..ops[at] }));
            let result = run(state, turns, None);
            state = piece.iter().rev().find_map(|&at| ops[at].set).unwrap_or(state);
            result == CheckResult::Ok
        })
}

fn run(initial: State, ops: impl Iterator<Item = (i64, i64, Op)>, limit: Option<Duration>) -> CheckResult {
    let setup = Op { call: i64::MIN, ret: i64::MIN + 1, test: Test::Any, set: Some(initial), record: 0 };
    let history: Vec<Operation<Register>> = std::iter::once((setup.call, setup.ret, setup))
        .chain(ops)
        .map(|(call_time, return_time, op)| Operation {
            client_id: None,
            call_time,
            return_time,
            op,
            metadata: None,
        })
        .collect();
    match limit {
        Some(limit) => porcupine_rs::check_operations_timeout(&history, limit),
        None if porcupine_rs::check_operations(&history) => CheckResult::Ok,
        None => CheckResult::Illegal,
    }
}
