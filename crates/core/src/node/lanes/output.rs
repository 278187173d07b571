//! How many requests the lanes have lately served, which is all that they should hold while the machine is their limit.
//!
//! More would only wait. Redis replies come in order, so each would wait as long as the slowest, and fill its port's memory.

use std::time::Duration;

use crate::types::{Time, ms};

/// About twice what a request takes across an internet.
const PERIOD: Duration = ms(300);

#[derive(Default)]
pub(super) struct Output {
    /// In this period and the last.
    served: [usize; 2],
    since: Time,
}

impl Output {
    pub fn note(&mut self, now: Time, served: usize) {
        if now - self.since >= PERIOD {
            *self = Output { served: [0, self.served[0]], since: now };
        }
        self.served[0] += served;
    }

    pub fn in_a_period(&self) -> usize {
        self.served[0].max(self.served[1])
    }
}
