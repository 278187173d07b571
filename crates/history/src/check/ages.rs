//! Judges the answers to gets that allowed an age. Each must be explained as a plain get that began so much earlier.
//!
//! They may go backwards, so each is judged alone, beside the plain history. One search over them all would also
//! be far too wide. An order of the plain history clears nearly all of them at once, and the rest are *suspects*.

use std::collections::HashMap;

use porcupine_rs::CheckResult;

use super::model::{Op, State, Test};
use super::{decide, order_of};

/// The times at which an order lets the key have each state: the earliest and the latest of each stay, in order.
struct Stays(HashMap<State, Vec<(i64, i64)>>);

impl Stays {
    fn of(initial: State, ops: &[Op], order: &[usize]) -> Stays {
        let mut latest = vec![i64::MAX; order.len() + 1];
        for (turn, &at) in order.iter().enumerate().rev() {
            latest[turn] = latest[turn + 1].min(ops[at].ret);
        }
        let mut stays: HashMap<State, Vec<_>> = HashMap::new();
        let (mut state, mut began, mut earliest) = (initial, i64::MIN, i64::MIN);
        for (turn, &at) in order.iter().enumerate() {
            earliest = earliest.max(ops[at].call);
            if let Some(next) = ops[at].set {
                stays.entry(state).or_default().push((began, latest[turn]));
                (state, began) = (next, earliest);
            }
        }
        stays.entry(state).or_default().push((began, i64::MAX));
        Stays(stays)
    }

    fn explain(&self, get: &Op) -> bool {
        let Test::Is(state) = get.test else { return false };
        let stays = self.0.get(&state).map_or(&[][..], Vec::as_slice);
        stays
            .get(stays.partition_point(|(_, end)| *end < get.call))
            .is_some_and(|(began, _)| *began <= get.ret)
    }
}

/// For a plain history that is linearizable. It stops at the first answer that does not pass.
pub fn judge(initial: State, mut ops: Vec<Op>, mut suspects: Vec<Op>) -> (CheckResult, Vec<Op>) {
    let plain_len = ops.len();
    // The one that began last asks the most of its state, and its order clears the others.
    suspects.sort_unstable_by_key(|get| get.call);
    let mut order = order_of(initial, &ops).ok();
    loop {
        if let Some(order) = &order {
            let stays = Stays::of(initial, &ops, order);
            suspects.retain(|get| !stays.explain(get));
        }
        let Some(get) = suspects.pop() else { return (CheckResult::Ok, Vec::new()) };
        ops.truncate(plain_len);
        ops.push(get);
        order = order_of(initial, &ops).ok();
        if order.is_none() {
            let (result, evidence) = decide(initial, &ops);
            if result != CheckResult::Ok {
                return (result, evidence);
            }
            suspects.retain(|other| other.test != get.test || other.ret < get.ret);
        }
    }
}
