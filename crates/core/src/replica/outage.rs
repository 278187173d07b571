//! Tells the loss of a region or a provider from ordinary churn, by how far the ring has shrunk.
//!
//! So many nodes are likely to come back together, and copying all that they held would load every link at once.

use std::time::Duration;

use crate::types::{Time, Tuning, secs};

/// A loss is taken to be for good after one to two of these.
const PERIOD: Duration = secs(5 * 60);
const AFTERMATH: Duration = secs(60);
const SHARE_MIN: usize = 16;

/// The most nodes that the ring has had in this period and the last.
#[derive(Default)]
pub(crate) struct Outage {
    peak: usize,
    earlier_peak: usize,
    since: Time,
    over_at: Time,
}

impl Outage {
    pub fn note_ring_size(&mut self, nodes: usize, now: Time, tuning: &Tuning) {
        if self.is_under_way(nodes, tuning) {
            self.over_at = now + AFTERMATH;
        }
        if now - self.since > PERIOD {
            (self.peak, self.earlier_peak, self.since) = (0, self.peak, now);
        }
        self.peak = self.peak.max(nodes);
    }

    /// Whether one is under way, or nodes that have just come back may yet take their seats again.
    pub fn is_recent(&self, now: Time) -> bool {
        now < self.over_at
    }

    pub fn is_under_way(&self, nodes: usize, tuning: &Tuning) -> bool {
        let peak = self.peak.max(self.earlier_peak);
        peak.saturating_sub(nodes) >= tuning.outage_nodes_min.max(peak / SHARE_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_a_large_share_and_ends_when_it_has_lasted_ten_minutes() {
        let (mut outage, tuning) = (Outage::default(), Tuning::default());
        outage.note_ring_size(20_000, Time(0), &tuning);
        assert!(!outage.is_under_way(19_500, &tuning));
        let is_under_way = |minute: &u64| {
            outage.note_ring_size(15_000, Time(0) + secs(minute * 60), &tuning);
            outage.is_under_way(15_000, &tuning)
        };
        assert!((5..=12).contains(&(0..200).take_while(is_under_way).count()));
    }
}
