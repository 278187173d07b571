//! The time that orderers put on writes.

use std::ops::{Add, Sub};
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::Mark;

/// Near to microseconds since 1970. Safety rests only on the order of ticks, so a wrong clock costs retries or space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Tick(pub u64);

impl From<Mark> for Tick {
    fn from(wall_clock: Mark) -> Tick {
        Tick(wall_clock.0)
    }
}

impl Add<Duration> for Tick {
    type Output = Tick;

    fn add(self, time: Duration) -> Tick {
        Tick(self.0.saturating_add(time.as_micros() as u64))
    }
}

impl Sub<Duration> for Tick {
    type Output = Tick;

    fn sub(self, time: Duration) -> Tick {
        Tick(self.0.saturating_sub(time.as_micros() as u64))
    }
}

impl Sub for Tick {
    type Output = Duration;

    fn sub(self, earlier: Tick) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// What one orderer of a span must tell the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct TickBounds {
    /// The next orderer's ticks start above it.
    #[n(0)] pub ceiling: Tick,
    /// Graves up to it may have been purged, with their notes.
    #[n(1)] pub horizon: Tick,
}

impl TickBounds {
    pub fn highest(self, other: TickBounds) -> TickBounds {
        TickBounds { ceiling: self.ceiling.max(other.ceiling), horizon: self.horizon.max(other.horizon) }
    }

    pub fn lowest(self, other: TickBounds) -> TickBounds {
        TickBounds { ceiling: self.ceiling.min(other.ceiling), horizon: self.horizon.min(other.horizon) }
    }
}
