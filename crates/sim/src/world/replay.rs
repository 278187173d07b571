//! The transport's replay window. A run that is put back numbers its packets again, and a peer drops those that it has
//! had a number for. Other repeats and late packets pass, as the core must bear those.

use ringkeep_core::{Boot, NodeKey};
use rustc_hash::FxHashMap;

use crate::Micros;

#[derive(Clone, Copy, Default)]
pub(crate) struct Counter {
    number: u32,
    drawn_at: Micros,
}

/// Part of a process's memory.
#[derive(Default)]
pub(crate) struct Counters {
    sent: FxHashMap<NodeKey, u32>,
    highest: FxHashMap<Boot, Counter>,
}

impl Counters {
    pub fn draw(&mut self, to: NodeKey, now: Micros) -> Counter {
        let number = self.sent.entry(to).or_default();
        *number += 1;
        Counter { number: *number, drawn_at: now }
    }

    pub fn admits(&mut self, from: Boot, counter: Counter) -> bool {
        let highest = self.highest.entry(from).or_default();
        if counter.number > highest.number {
            *highest = counter;
        }
        counter.drawn_at <= highest.drawn_at
    }

    /// Leaps past every number that a forgotten history can have used.
    pub fn leap(&mut self) {
        self.sent.values_mut().for_each(|number| *number += 1 << 24);
    }
}
