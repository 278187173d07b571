//! Spaces bytes out at a rate, and moves that rate towards what a bottleneck delivers.

use super::Seconds;

/// Makes up for a timer that fires late.
const CREDIT_MAX: Seconds = 0.004;
/// Bytes a second. A copy creeps on even beside a household's own upload.
const RATE_MIN: f64 = 16_000.0;
/// The most that trying a higher rate may add to a queue before the news is back.
const PROBE_DELAY: Seconds = 0.035;
const DRAIN_MAX: Seconds = 0.5;

#[derive(Clone, Copy)]
pub struct Pacer {
    /// Bytes a second.
    pub rate: f64,
    /// When all that was sent would have left at that rate.
    pub clear_at: Seconds,
    pub total: f64,
    pub cut_at: Seconds,
    /// What got through when the last spell of congestion began.
    capacity: f64,
    is_retreating: bool,
}

impl Pacer {
    pub fn new(rate: f64) -> Pacer {
        Pacer { rate, clear_at: 0.0, total: 0.0, cut_at: 0.0, capacity: 0.0, is_retreating: false }
    }

    /// The bytes are spaced as if the rate were at least `rate_min`.
    pub fn charge(&mut self, len: usize, rate_min: f64, now: Seconds) {
        self.total += len as f64;
        self.clear_at = self.clear_at.max(now - CREDIT_MAX) + len as f64 / self.rate.max(rate_min);
    }

    /// `lag` is how long the effect of a change takes to be known.
    pub fn grow(&mut self, delivered: f64, lag: Seconds) {
        let probing = delivered * (1.0 + PROBE_DELAY / lag).min(2.0);
        self.rate = self.rate.max(probing).max((2.0 * delivered).min(0.8 * self.capacity));
        self.is_retreating = false;
    }

    /// Slows to below what gets through, and waits for the queue to empty. The piece that met `queue` was sent at
    /// `sent_at`, when the total was `total_then`.
    pub fn cut(
        &mut self,
        delivered: f64,
        queue: Seconds,
        (sent_at, total_then): (Seconds, f64),
        now: Seconds,
    ) {
        let delivered = delivered.min(self.rate).max(RATE_MIN);
        // A queue that outlasts one cut is someone else's, and they come first.
        let share = if std::mem::replace(&mut self.is_retreating, true) {
            0.7
        } else {
            self.capacity = delivered;
            0.95
        };
        let queue_now = queue + (self.total - total_then) / delivered - (now - sent_at);
        self.clear_at = self.clear_at.max(now + queue_now.min(DRAIN_MAX));
        (self.rate, self.cut_at) = ((share * delivered).max(RATE_MIN), now);
    }
}
