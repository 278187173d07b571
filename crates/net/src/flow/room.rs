//! Keeps copies from taking back the room that they have made for a household's upload.
//!
//! An upload to a far server needs many seconds to fill that room, and behind a managed queue it gives way to a rate that
//! creeps up, with no delay to show for it. So the rate is held flat, and then let go all at once. If what gets through
//! is then well below the line's best, someone else is there. See `journal/decisions/making-room.md`.

use super::Seconds;
use super::strain::Strain;

/// The best rate is forgotten after this, in case the line has become slower.
const BEST_LIFE: Seconds = 120.0;
const BEST_IN_DOUBT: Seconds = 1.0;
/// Under this share of the best rate, a queue is likely someone else's work.
const LOW: f64 = 0.85;
/// What a copy keeps beside them.
const OWN_SHARE: f64 = 0.25;
/// After a queue at the full rate: long enough for an upload that is still small to show.
const HOLD_AT_FULL: Seconds = 8.0;
/// After a queue at a low rate, which may be chance, and after the next in a row.
const HOLD_AT_LOW: Seconds = 3.0;
const HOLD_ASIDE: Seconds = 25.0;
/// Where jitter passes for a queue too often to bear more.
const HOLD_IN_NOISE: Seconds = 1.5;

#[derive(Default)]
pub struct Room {
    /// The most bytes a second that have got through with no queue.
    pub best: f64,
    best_at: Seconds,
    held_rate: f64,
    held_until: Seconds,
    /// The holds in a row that began at a low rate.
    low_holds: u32,
}

impl Room {
    pub fn note_calm(&mut self, delivered: f64, now: Seconds) {
        if delivered > self.best || now > self.best_at + BEST_LIFE {
            (self.best, self.best_at) = (delivered, now);
        }
        // Just after a hold, the upload may be recovering from a drop.
        if delivered > 0.9 * self.best && now > self.held_until + 1.0 {
            self.low_holds = 0;
        }
    }

    /// Behind a buffer too short to show a delay, a rate seems to get through until its losses are known.
    pub fn note_flood(&mut self, delivered: f64, now: Seconds) {
        if now < self.best_at + BEST_IN_DOUBT {
            self.best = self.best.min(delivered);
        }
    }

    /// The rate to which copies may grow.
    pub fn ceiling(&self, now: Seconds) -> f64 {
        if now < self.held_until { self.held_rate.max(OWN_SHARE * self.best) } else { f64::INFINITY }
    }

    /// Follows a cut to `rate`, for a queue that began with `delivered` getting through. Returns the rate to hold.
    pub fn make(&mut self, rate: f64, delivered: f64, strain: &Strain, now: Seconds) -> f64 {
        let is_noisy = strain.is_noisy(self.best);
        let is_low = !is_noisy && delivered < LOW * self.best;
        if now >= self.held_until || self.low_holds == 0 {
            self.low_holds = if is_low { self.low_holds + 1 } else { 0 };
        }
        // The drops that came with a managed queue have made the upload back off, so it needs more.
        let lowered = if strain.is_managed(now) { 0.85 * rate } else { 0.95 * rate };
        let (rate, hold) = match is_low {
            false if is_noisy => (rate, HOLD_IN_NOISE),
            false => (lowered, HOLD_AT_FULL),
            true if self.low_holds == 1 => (lowered, HOLD_AT_LOW),
            // Such a line stalls by itself too, which would pass for an upload.
            true if strain.is_lossy(self.best) => (lowered, HOLD_AT_LOW),
            true => (lowered.min(OWN_SHARE * self.best), HOLD_ASIDE),
        };
        (self.held_rate, self.held_until) = (rate, now + hold);
        rate
    }
}
