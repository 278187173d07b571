//! Tries every order of the writes, for a history on which the sweep's guesses fail. Reads cost it no choice, as each
//! can go at the first moment that suits it.

use std::cmp::Reverse;
use std::collections::HashSet;

use super::chains::Chains;
use crate::check::model::{NEVER, Op, State};

/// Open operations, summed over all the steps. It bounds time and memory.
const WORK_MAX: usize = 4_000_000;

/// What an order's beginning leaves to do.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Front {
    state: State,
    /// How many operations may have begun, and those of them that have no place yet.
    called: usize,
    open: Vec<usize>,
}

impl Front {
    /// Places the reads that the state suits. Returns the time by which the next write must come.
    fn place_reads(&mut self, ops: &[Op], by_call: &[usize], order: &mut Vec<usize>) -> i64 {
        let state = self.state;
        let is_suited = |at: usize| ops[at].set.is_none() && ops[at].test.holds(state);
        order.extend(self.open.extract_if(.., |at| is_suited(*at)));
        let mut due = self.open.iter().map(|&at| ops[at].ret).min().unwrap_or(NEVER);
        while let Some(&at) = by_call.get(self.called).filter(|&&at| ops[at].call <= due) {
            self.called += 1;
            if is_suited(at) {
                order.push(at);
            } else {
                self.open.push(at);
                due = due.min(ops[at].ret);
            }
        }
        due
    }

    /// The writes that can come next, with the most urgent last.
    fn choices(&self, ops: &[Op], chains: &Chains, due: i64) -> Vec<usize> {
        let current = chains.of(self.state);
        let deadline = |at: usize| chains.of(ops[at].set.flatten()).deadline.min(ops[at].ret);
        // An uncertain write that nobody read need only happen if something waits for a change.
        let is_awaited = |next: State| {
            let mut waiting = self.open.iter().filter(|&&at| deadline(at) != NEVER);
            waiting.any(|&at| !ops[at].test.holds(self.state) && ops[at].test.holds(next))
        };
        let can_follow = |&at: &usize| {
            ops[at].test.holds(self.state)
                && current.held_until <= due
                && current.successor.is_none_or(|successor| successor == at)
                && ops[at].set.is_some_and(|next| deadline(at) != NEVER || is_awaited(next))
        };
        let mut writes: Vec<usize> = self.open.iter().copied().filter(can_follow).collect();
        writes.sort_by_key(|&at| Reverse(deadline(at)));
        writes
    }
}

/// Indexes into `ops`, as [`super::find`] gives them.
pub fn find_by_trial(initial: State, ops: &[Op]) -> Option<Vec<usize>> {
    let (chains, mut by_call) = (Chains::new(initial, ops), Vec::from_iter(0..ops.len()));
    by_call.sort_by_key(|&at| ops[at].call);
    let mut front = Front { state: initial, called: 0, open: Vec::new() };
    let (mut order, mut forks, mut tried, mut work) = (Vec::new(), Vec::new(), HashSet::new(), 0);
    while work < WORK_MAX {
        let due = front.place_reads(ops, &by_call, &mut order);
        if due == NEVER {
            return Some(order);
        }
        work += front.open.len();
        if tried.insert(front.clone()) {
            forks.push((front.choices(ops, &chains, due), front, order.len()));
        }
        while forks.pop_if(|(writes, ..)| writes.is_empty()).is_some() {}
        let (writes, fork, len) = forks.last_mut()?;
        let write = writes.pop()?;
        order.truncate(*len);
        order.push(write);
        front = Front { state: ops[write].set?, ..fork.clone() };
        front.open.retain(|&at| at != write);
    }
    None
}
