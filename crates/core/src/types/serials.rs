//! The numbers by which a run names its writes and matches replies to questions.
//!
//! A run that is put back with its memory would count through the same numbers again, and take an answer to a forgotten
//! request for the answer to a new one. Only its inputs tell the two histories apart. So each request makes the count leap
//! by a hash of the request, its time and the count so far. The numbers still rise, as every release expects.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

use crate::types::{Time, kept};

/// Leaps may take so many numbers a microsecond, which lasts for eight years.
const ROOM_RATE: u64 = 1 << 15;
const ROOM_AT_FIRST: u64 = 1 << 56;
const ROOM_MAX: u64 = 1 << 63;
/// One leap takes at most one part in so many of the room that is left, so a burst leaves some.
const LEAP_PARTS: u64 = 1 << 20;
const STEP: u64 = Serials::LANES as u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Serials {
    first: u64,
    last: u64,
    began: Time,
}

impl Serials {
    pub const FIRST_MAX: u64 = 1 << 62;

    /// A number's lowest bits name the lane that drew it. Lane 0 is the node itself.
    pub const LANES: usize = 8;

    /// A random `first` keeps a late reply to an earlier run from matching a request of this one.
    pub fn new(first: u64, now: Time) -> Serials {
        let first = first - first % STEP;
        Serials { first, last: first, began: now }
    }

    pub(crate) fn for_lane(&self, lane: usize) -> Serials {
        Serials { last: self.last + lane as u64, ..*self }
    }

    pub(crate) fn lane_of(serial: u64) -> usize {
        (serial % STEP) as usize
    }

    pub(crate) fn last(&self) -> u64 {
        self.last
    }

    /// Goes on from where another lane's count is, and so takes over its leaps.
    pub(crate) fn pass(&mut self, other: &Serials) {
        self.last += other.last.saturating_sub(self.last).next_multiple_of(STEP);
    }

    /// A number above all that this run has used.
    pub fn draw(&mut self) -> u64 {
        self.last += STEP;
        self.last
    }

    /// The first of so many in a row.
    pub(crate) fn draw_many(&mut self, count: u32) -> u64 {
        let first = self.draw();
        self.last = Serials::after(first, count.saturating_sub(1));
        first
    }

    /// The number that is drawn so many draws after another.
    pub(crate) fn after(serial: u64, draws: u32) -> u64 {
        serial.wrapping_add(STEP * u64::from(draws))
    }

    pub(crate) fn draws_between(earlier: u64, later: u64) -> usize {
        ((later - earlier) / STEP).try_into().unwrap_or(usize::MAX)
    }

    /// Call before drawing any number whose replies may answer this request.
    pub fn note_request(&mut self, request: impl Hash, now: Time) {
        let earned = now.0.saturating_sub(self.began.0).saturating_mul(ROOM_RATE);
        let room = earned.saturating_add(ROOM_AT_FIRST).min(ROOM_MAX).saturating_sub(self.last - self.first);
        let hash = FxBuildHasher.hash_one((self.last, now.0, request));
        if kept("a-request-makes-the-serials-leap") {
            self.last += STEP * fastrand::Rng::with_seed(hash).u64(..=room / LEAP_PARTS / STEP);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_run_keeps_to_its_room_and_still_leaps_far() {
        let year = 365 * 86_400 * 1_000_000;
        let mut serials = Serials::new(Serials::FIRST_MAX, Time(0));
        serials.last += ROOM_AT_FIRST + 7 * year * ROOM_RATE;
        let mut drawn = Vec::new();
        for request in 1..=8_000_000 {
            serials.note_request(request, Time(7 * year + 15 * request));
            drawn.extend((request % 1_000_000 == 0).then(|| serials.draw()));
        }
        let mean_leap = (drawn[7] - drawn[6]) / 1_000_000;
        assert!((14 * ROOM_RATE..=15 * ROOM_RATE).contains(&mean_leap), "{mean_leap}");
    }
}
