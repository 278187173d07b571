//! Finds an order for one key's operations in about linear time, using the fact that no two puts write
//! the same value. It is a heuristic, and nothing trusts it: the order is checked afterwards.

mod branch;
mod chains;
mod sweep;

use std::collections::{HashMap, VecDeque};

use super::model::{Op, State, Test};
pub use branch::find_by_trial;
use chains::Chains;
use sweep::Sweep;

const CHECKPOINT_EVERY: usize = 32;
const CHECKPOINTS_KEPT: usize = 256;
const ATTEMPTS_MAX: usize = 2000;

/// The operation that could not be given a place, and what the key held at its return.
#[derive(Clone, Copy, Debug)]
pub struct Stuck {
    pub op: usize,
    pub state: State,
}

/// Indexes into `ops`. Uncertain writes that nothing depends on are left out.
pub fn find(initial: State, ops: &[Op]) -> Result<Vec<usize>, Stuck> {
    let chains = Chains::new(initial, ops);
    let calls =
        ops.iter().enumerate().filter(|(_, op)| op.set.is_some()).map(|(at, op)| (op.call, false, at));
    let returns = ops.iter().enumerate().filter(|(_, op)| op.is_certain()).map(|(at, op)| (op.ret, true, at));
    let mut events: Vec<(i64, bool, usize)> = calls.chain(returns).collect();
    events.sort_unstable();

    let mut sweep = Sweep::new(initial, ops, &chains);
    let mut checkpoints = VecDeque::new();
    let mut furthest: Option<(usize, Stuck)> = None;
    let (mut next, mut attempts) = (0, 0);
    while let Some(&(_, is_return, op)) = events.get(next) {
        if next % CHECKPOINT_EVERY == 0 {
            checkpoints.drain(..checkpoints.len().saturating_sub(CHECKPOINTS_KEPT));
            checkpoints.push_back((next, sweep.checkpoint()));
        }
        let state = sweep.state();
        let retrying = furthest.is_some_and(|(at, _)| next <= at);
        sweep.explore(if retrying { 0.5 / (1 << (attempts % 6)) as f64 } else { 0.0 });
        if !is_return {
            sweep.called(op);
        } else if sweep.returned(op).is_none() {
            // An earlier choice may have been wrong: go back, further each time, and choose at random.
            let stuck = match furthest {
                Some((at, stuck)) if at >= next => stuck,
                _ => {
                    attempts = 0;
                    furthest.insert((next, Stuck { op, state })).1
                }
            };
            attempts += 1;
            if attempts > ATTEMPTS_MAX {
                return Err(stuck);
            }
            let from = furthest.map_or(next, |(at, _)| at);
            let goal = from.saturating_sub(CHECKPOINT_EVERY * sweep.draw(attempts / 8 + 2));
            while checkpoints.len() > 1 && checkpoints.back().is_some_and(|(at, _)| *at > goal) {
                checkpoints.pop_back();
            }
            let (at, checkpoint) = checkpoints.pop_back().ok_or(stuck)?;
            sweep.rewind(checkpoint);
            next = at;
            continue;
        }
        next += 1;
    }
    Ok(add_reads(initial, ops, &sweep.into_writes()))
}

/// Puts each read after the first write that suits it. `writes` are in order, each with its time.
fn add_reads(initial: State, ops: &[Op], writes: &[(i64, usize)]) -> Vec<usize> {
    // State number n follows the first n writes.
    let states: Vec<State> =
        [initial].into_iter().chain(writes.iter().filter_map(|&(_, at)| ops[at].set)).collect();
    let number_of: HashMap<State, usize> = states.iter().copied().zip(0..).collect();
    let mut order: Vec<_> = writes.iter().zip(1..).map(|(&(_, at), number)| (number, i64::MIN, at)).collect();
    for (at, read) in ops.iter().enumerate().filter(|(_, op)| op.set.is_none()) {
        let number = match read.test {
            Test::Is(value @ Some(_)) => number_of.get(&value).copied(),
            test => (writes.partition_point(|&(time, _)| time < read.call)..states.len())
                .find(|&number| test.holds(states[number])),
        };
        order.extend(number.map(|number| (number, read.call, at)));
    }
    order.sort_unstable();
    order.into_iter().map(|(_, _, at)| at).collect()
}
