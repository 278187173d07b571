//! Events in time order. Those at one instant keep the order in which they were added.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::Micros;

pub(crate) struct Queue<T> {
    /// Time, serial and slot. Events are large, so they stay put while the heap shuffles.
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: slab::Slab<T>,
    serial: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Queue { order: BinaryHeap::new(), slots: slab::Slab::new(), serial: 0 }
    }

    pub fn push(&mut self, at: Micros, event: T) {
        self.serial += 1;
        self.order.push(Reverse((at, self.serial, self.slots.insert(event))));
    }

    pub fn next_due(&self) -> Micros {
        self.order.peek().map_or(Micros::MAX, |next| next.0.0)
    }

    pub fn pop_due(&mut self, until: Micros) -> Option<(Micros, T)> {
        let &Reverse((at, _, slot)) = self.order.peek().filter(|next| next.0.0 <= until)?;
        self.order.pop();
        Some((at, self.slots.remove(slot)))
    }
}
