//! A few operations around the place where no order was found.
//!
//! Operations are only dropped or weakened in ways that keep a linearizable history linearizable, so if
//! the part is not, neither is the whole:
//! - A read or a failed condition can always go. Failed conditions always do.
//! - The writes of a value can go, along with every test for that value.
//! - A delete can go, unless a remaining test for absence may have seen it.

use super::model::{Op, State, Test};
use super::witness::Stuck;

/// Parts to try in turn.
pub fn find(ops: &[Op], stuck: Stuck) -> Vec<Vec<Op>> {
    // The value that was in the way may be the one at fault, by being read after it was overwritten.
    let seen = ops.iter().filter(|op| outcome(op) == stuck.state).map(|op| op.ret).min().unwrap_or(i64::MIN);
    let overwrites = |op: &Op| op.call > seen && op.test == Test::Any && op.is_certain();
    let overwrite = (0..ops.len()).filter(|&at| overwrites(&ops[at])).min_by_key(|&at| ops[at].ret);
    overwrite.into_iter().chain([stuck.op]).map(|op| around(ops, Stuck { op, ..stuck })).collect()
}

fn around(ops: &[Op], Stuck { op, state }: Stuck) -> Vec<Op> {
    let stuck = ops[op];
    let wants_absence = stuck.test == Test::Is(None);
    // The last proof that the key was present before that: no delete which ended earlier can explain it.
    let presence = (0..ops.len())
        .filter(|&at| wants_absence && ops[at].ret < stuck.call && outcome(&ops[at]).is_some())
        .max_by_key(|&at| ops[at].call);
    let horizon = presence.map_or(i64::MIN, |at| ops[at].call);

    let mut values = vec![state, tested(&stuck), outcome(&stuck), presence.and_then(|at| outcome(&ops[at]))];
    let linked = |op: &&Op| op.set.is_some() && tested(op).is_some();
    let links: Vec<[State; 2]> = ops.iter().filter(linked).map(|op| [tested(op), outcome(op)]).collect();
    for _ in 0..3 {
        let near = links.iter().filter(|link| link.iter().any(|value| values.contains(value)));
        values.extend(near.flatten().copied().collect::<Vec<_>>());
        values.sort_unstable();
        values.dedup();
    }
    values.retain(Option::is_some);

    let mut kept: Vec<usize> = presence.into_iter().chain([op]).collect();
    for value in &values {
        let reads = || (0..ops.len()).filter(|&at| ops[at].set.is_none() && tested(&ops[at]) == *value);
        kept.extend(reads().min_by_key(|&at| ops[at].ret));
        kept.extend(reads().max_by_key(|&at| ops[at].call));
    }
    kept.extend((0..ops.len()).filter(|&at| match ops[at].set {
        Some(None) => wants_absence && ops[at].ret >= horizon && ops[at].call <= stuck.ret,
        Some(value) => values.contains(&value),
        None => false,
    }));
    kept.sort_unstable();
    kept.dedup();
    let weaken = |at: usize| {
        let backed = values.contains(&tested(&ops[at])) || (at == op && wants_absence);
        if backed { ops[at] } else { Op { test: Test::Any, ..ops[at] } }
    };
    kept.into_iter().map(weaken).collect()
}

/// The value that it found, if any.
fn tested(op: &Op) -> State {
    if let Test::Is(state) = op.test { state } else { None }
}

/// The value that it left, if that is known.
fn outcome(op: &Op) -> State {
    op.set.unwrap_or(tested(op))
}
