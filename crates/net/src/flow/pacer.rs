//! Spaces bytes out at a rate, and moves that rate towards what a bottleneck delivers.

use super::findings::SPREAD_MAX;
use super::{RATE_GUESS, Seconds};
use crate::wire::Lane;

/// How far behind the rate sending may fall and still catch up: as a rule, and after a timer has fired late.
const CREDIT: Seconds = 0.004;
const CREDIT_MAX: Seconds = 0.025;
/// Bytes a second. A copy creeps on even beside a household's own upload.
const RATE_MIN: f64 = 16_000.0;
/// The most that trying a higher rate may add to a queue before the news is back.
const PROBE_DELAY: Seconds = 0.035;
/// A queue that outlasts so many cuts says nothing of the link.
const OWN_CUTS_MAX: u32 = 2;
const DRAIN_MAX: Seconds = 0.5;

#[derive(Clone, Copy)]
pub struct Pacer {
    /// Bytes a second.
    pub rate: f64,
    /// When all that was sent would have left at that rate.
    pub clear_at: Seconds,
    credit: Seconds,
    pub total: f64,
    pub cut_at: Seconds,
    /// What got through when the queue was last of this node's own making.
    capacity: f64,
    /// The same, but lowered only when two in a row agree. Another sender to the same peer soon finishes.
    steady_capacity: f64,
    /// The cuts since the last calm, and what got through at the first.
    retreat: Option<(u32, f64)>,
}

impl Pacer {
    pub fn new(rate: f64) -> Pacer {
        Pacer {
            rate,
            clear_at: 0.0,
            credit: CREDIT,
            total: 0.0,
            cut_at: 0.0,
            capacity: if rate.is_finite() { rate } else { 0.0 },
            steady_capacity: RATE_GUESS,
            retreat: None,
        }
    }

    /// The bytes are spaced as if the rate were at least `rate_min`.
    pub fn charge(&mut self, len: usize, rate_min: f64, now: Seconds) {
        self.total += len as f64;
        self.clear_at = self.clear_at.max(now - self.credit) + len as f64 / self.rate.max(rate_min);
    }

    /// Idle time earns no credit, but time spent waiting for a processor does.
    pub fn note_lateness(&mut self, lateness: Seconds) {
        self.credit = lateness.clamp(CREDIT, CREDIT_MAX);
    }

    fn end_retreat(&mut self) {
        if let Some((..=OWN_CUTS_MAX, capacity)) = self.retreat.take() {
            let before = std::mem::replace(&mut self.capacity, capacity);
            if capacity.max(before) < SPREAD_MAX * capacity.min(before) {
                self.steady_capacity = capacity;
            }
        }
    }

    /// `lag` is how long the effect of a change takes to be known.
    pub fn grow(&mut self, delivered: f64, lag: Seconds, lane: Lane, ceiling: f64) {
        self.end_retreat();
        self.capacity = self.capacity.max(delivered);
        let probing = delivered * (1.0 + PROBE_DELAY / lag).min(2.0);
        self.steady_capacity = self.steady_capacity.max(delivered);
        let known = if lane == Lane::Bulk { 0.8 * self.capacity } else { 0.95 * self.steady_capacity };
        self.rate = self.rate.max(probing.max((2.0 * delivered).min(known)).min(ceiling));
    }

    pub fn slow_to(&mut self, rate: f64) {
        self.rate = rate.max(RATE_MIN);
    }

    /// What got through at the first cut since the last calm.
    pub fn retreat_began_at(&self) -> Option<f64> {
        self.retreat.map(|(_, delivered)| delivered)
    }

    /// Starts afresh at a higher rate.
    pub fn resume(&mut self, rate: f64, now: Seconds) {
        self.end_retreat();
        (self.rate, self.clear_at) = (rate, self.clear_at.min(now));
    }

    /// Slows to below what gets through, and waits for the queue to empty. The piece that met `queue` was sent at
    /// `sent_at`, when the total was `total_then`.
    pub fn cut(
        &mut self,
        delivered: f64,
        queue: Seconds,
        (sent_at, total_then): (Seconds, f64),
        lane: Lane,
        now: Seconds,
    ) {
        let delivered = delivered.min(self.rate).max(RATE_MIN);
        // A queue that outlasts one cut is someone else's, and they come before a copy.
        let (cuts, _) = self.retreat.get_or_insert((0, delivered));
        *cuts += 1;
        let share = if *cuts == 1 || lane != Lane::Bulk { 0.95 } else { 0.7 };
        let queue_now = queue + (self.total - total_then) / delivered - (now - sent_at);
        self.clear_at = self.clear_at.max(now + queue_now.min(DRAIN_MAX));
        (self.rate, self.cut_at) = ((share * delivered).max(RATE_MIN), now);
    }
}
