//! Tells the change feed that a range's disks may all have been put back.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Boot, Tick, codec, secs};

/// How far ticks may be ahead of the members' clocks.
const TICKS_LEAD_MAX: Duration = secs(3600);

/// An era lasts while some member of a range keeps running, and so would notice the others' old disks. It is named by a
/// tick from its start, or zero for the first. A range has one name, and a cursor's step all between its spans'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Era {
    #[n(0)] last: Tick,
    /// How far the first name lies below the last.
    #[cbor(n(1), default, skip_if = "codec::is_zero")] spread: u64,
}

impl Era {
    fn first(self) -> Tick {
        Tick(self.last.0.saturating_sub(self.spread))
    }

    /// Two runs that start from one backup may well be at the same tick.
    pub fn next(self, now: Tick, run: Boot) -> Era {
        Era { last: self.last.max(now) + Duration::from_micros(1 + run.0 % (1 << 24)), spread: 0 }
    }

    /// Of two words on one span.
    pub fn later(self, other: Era) -> Era {
        std::cmp::max_by_key(self, other, |era| (era.last, era.first()))
    }

    pub fn across(self, other: Era) -> Era {
        let last = self.last.max(other.last);
        Era { last, spread: last.0 - self.first().min(other.first()).0 }
    }

    pub fn covers(self, of_range: Era) -> bool {
        (self.first()..=self.last).contains(&of_range.last)
    }

    /// Whether it is below every era that any range begins after it has reached that tick.
    pub fn is_well_before(self, tick: Tick) -> bool {
        self.last + TICKS_LEAD_MAX < tick
    }
}
