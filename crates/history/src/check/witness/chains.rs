//! What must follow each value: its reads, and the conditional write that replaced it, and so on.

use std::collections::{HashMap, HashSet};

use crate::check::model::{Op, State, Test};
use crate::dataset::WriteId;

#[derive(Clone, Copy)]
pub struct Value {
    /// `None` for the initial value, and for one that nobody wrote.
    pub writer: Option<usize>,
    /// The conditional write that is known to have replaced it.
    pub successor: Option<usize>,
    /// It can't be replaced before its write and all its reads have been called.
    pub held_until: i64,
    /// The same for the whole chain from here on. From then the chain can pass in an instant.
    pub ripe: i64,
    /// The first return among its write and its reads.
    pub deadline: i64,
}

const UNSEEN: Value =
    Value { writer: None, successor: None, held_until: i64::MIN, ripe: i64::MIN, deadline: i64::MAX };

pub struct Chains(HashMap<WriteId, Value>);

impl Chains {
    pub fn new(initial: State, ops: &[Op]) -> Chains {
        let mut values: HashMap<WriteId, Value> = HashMap::new();
        for (at, op) in ops.iter().enumerate() {
            let id = match (op.test, op.set) {
                (_, Some(Some(id))) if Some(id) != initial => id,
                (Test::Is(Some(id)), None) => id,
                _ => continue,
            };
            let value = values.entry(id).or_insert(UNSEEN);
            value.writer = op.set.map(|_| at).or(value.writer);
            value.held_until = value.held_until.max(op.call);
            value.ripe = value.held_until;
            value.deadline = value.deadline.min(op.ret);
        }
        let expected = |at: usize| if let Test::Is(Some(id)) = ops[at].test { Some(id) } else { None };

        // From the latest call back, so that each value is reached once, by what makes it ripe.
        let mut seen: Vec<(i64, WriteId)> = values
            .iter()
            .filter(|(_, value)| value.deadline != i64::MAX)
            .map(|(id, v)| (v.held_until, *id))
            .collect();
        seen.sort_unstable_by(|a, b| b.cmp(a));
        let mut reached = HashSet::new();
        for (ripe, mut id) in seen {
            while reached.insert(id) {
                let value = values.entry(id).or_insert(UNSEEN);
                value.ripe = value.ripe.max(ripe);
                let Some((writer, before)) = value.writer.and_then(|at| Some((at, expected(at)?))) else {
                    break;
                };
                values.entry(before).or_insert(UNSEEN).successor = Some(writer);
                id = before;
            }
        }
        Chains(values)
    }

    /// Absence has nothing that must follow it.
    pub fn of(&self, state: State) -> Value {
        state.and_then(|id| self.0.get(&id)).copied().unwrap_or(UNSEEN)
    }
}
