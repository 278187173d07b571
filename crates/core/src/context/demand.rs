//! How busy this node's own clients keep it. Tables grow by that, so a volunteer's stay small and a gateway's hold the ring.

use std::time::Duration;

use crate::types::{Time, secs};

/// Tables have their least size for so many requests in hand, and as much again for each so many more.
const REQUESTS_A_STEP: usize = 32;
/// At this, the table of links holds over 100,000 peers.
const STEPS_MAX: usize = 127;
const PERIOD: Duration = secs(30);

#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    /// The most requests in hand, in this period and the last.
    peaks: [usize; 2],
    since: Time,
}

impl Demand {
    pub fn note(&mut self, now: Time, in_hand: usize) {
        let age = now - self.since;
        if age > PERIOD {
            *self = Demand { peaks: [0, if age > 2 * PERIOD { 0 } else { self.peaks[0] }], since: now };
        }
        self.peaks[0] = self.peaks[0].max(in_hand);
    }

    /// The most requests that were lately in hand.
    pub fn peak(self) -> usize {
        self.peaks[0].max(self.peaks[1])
    }

    pub fn scale(self, least: usize) -> usize {
        least * (1 + (self.peak() / REQUESTS_A_STEP).min(STEPS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_rise_at_once_to_a_bound_and_fall_when_the_load_has_gone() {
        let mut demand = Demand::default();
        let sizes = [(0, 20), (1, 320), (2, 1 << 20), (40, 1), (80, 1)].map(|(second, in_hand)| {
            demand.note(Time(0) + secs(second), in_hand);
            demand.scale(10)
        });
        assert_eq!(sizes, [10, 110, 1280, 1280, 10]);
    }
}
