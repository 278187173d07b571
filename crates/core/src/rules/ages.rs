//! Rule 27: how old a vouched state may be.
//!
//! Each node that holds one ages it by two clocks, and believes the one that shows more. Its steady clock can't be
//! set back, and needs no peer. The ring's goes on while its machine is frozen.

use std::time::Duration;

use crate::types::kept;
use crate::wire::AsOf;

/// A clock that is slewed by a twelfth loses one part in so many of what it shows.
const SLEW_PARTS: u64 = 11;

/// A reading of a node's two clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Now {
    /// The latest that the ring's time may be.
    pub ring: AsOf,
    pub steady_micros: i64,
}

impl Now {
    fn is_on(self, other: AsOf) -> bool {
        self.ring.timeline == other.timeline || !kept("an-age-is-of-one-timeline")
    }
}

/// A state was its key's at some moment from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Since {
    pub as_of: AsOf,
    steady_micros: i64,
}

impl Since {
    /// For a vouch, which may have been on its way for any time. The node must be sure of its clock.
    pub fn of_vouch(as_of: AsOf, now: Now) -> Option<Since> {
        let way = now.ring.time.lead_over(as_of.time);
        (now.is_on(as_of) && (way >= 0 || !kept("a-vouch-from-the-future-is-void")))
            .then_some(Since { as_of, steady_micros: now.steady_micros - way.max(0) })
    }

    /// For an answer whose sender had counted `elapsed`, to a question that was put at `asked`.
    pub fn of_answer(as_of: AsOf, elapsed: Duration, asked: Now) -> Since {
        let elapsed = if kept("an-answer-tells-its-age") { elapsed.as_micros() as i64 } else { 0 };
        Since { as_of, steady_micros: asked.steady_micros - elapsed }
    }

    /// What the clocks show to have passed. `None` on another timeline, where the ring's can't tell.
    pub fn elapsed(self, now: Now) -> Option<Duration> {
        let by_ring =
            now.ring.time.lead_over(self.as_of.time) * i64::from(kept("the-rings-clock-ages-a-state"));
        let by_own =
            (now.steady_micros - self.steady_micros) * i64::from(kept("a-steady-clock-ages-a-state"));
        now.is_on(self.as_of).then(|| Duration::from_micros(by_ring.max(by_own).max(0) as u64))
    }

    /// The most that may truly have passed, if that is within `max_age`.
    pub fn age_within(self, max_age: Duration, now: Now) -> Option<Duration> {
        let micros = self.elapsed(now)?.as_micros() as u64;
        let slew = if kept("an-age-allows-for-slow-clocks") { micros.div_ceil(SLEW_PARTS) } else { 0 };
        Some(Duration::from_micros(micros + slew)).filter(|age| *age <= max_age)
    }
}
