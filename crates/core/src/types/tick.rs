//! The time that orderers put on writes.

use std::hash::{Hash, Hasher};
use std::ops::{Add, Sub};
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Era, Mark, codec, secs};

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
#[derive(Clone, Copy, Debug, Default, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct TickBounds {
    /// The next orderer's ticks start above it.
    #[n(0)] pub ceiling: Tick,
    /// Graves up to it may have been purged, with their notes.
    #[n(1)] pub horizon: Tick,
    #[cbor(n(2), default)] pub past: Past,
    #[cbor(n(3), default, skip_if = "codec::is_zero")] pub era: Era,
    /// From the switch on.
    #[n(4)] pub dating: Option<Dating>,
}

/// The date that an orderer gave changes, against the ring's clock. By it the next tells which of two clocks is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Dating {
    /// The name of the ring's time.
    #[n(0)] pub timeline: u64,
    /// How far the date was ahead of it, in microseconds.
    #[n(1)] pub lead: i64,
}

impl Dating {
    /// By more than the ring's clock wanders.
    pub fn differs_from(self, other: Dating) -> bool {
        self.timeline != other.timeline || Duration::from_micros(self.lead.abs_diff(other.lead)) > secs(2)
    }
}

/// Release 0.4.0 passes a roster on without the era, and 0.4.1 without the dating, and that is still the same roster.
impl PartialEq for TickBounds {
    fn eq(&self, other: &TickBounds) -> bool {
        (self.ceiling, self.horizon, self.past) == (other.ceiling, other.horizon, other.past)
    }
}

impl Hash for TickBounds {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.ceiling, self.horizon, self.past).hash(state);
    }
}

impl TickBounds {
    /// Of two words on one span.
    pub fn highest(self, other: TickBounds) -> TickBounds {
        self.each(other, Tick::max, Tick::max)
    }

    /// What holds of two spans together.
    pub fn across(self, other: TickBounds) -> TickBounds {
        self.each(other, Tick::max, Tick::min)
    }

    pub fn lowest(self, other: TickBounds) -> TickBounds {
        self.each(other, Tick::min, Tick::min)
    }

    fn each(
        self,
        other: TickBounds,
        of_bounds: fn(Tick, Tick) -> Tick,
        of_past: fn(Tick, Tick) -> Tick,
    ) -> Self {
        let (recent, old) =
            (of_past(self.past.recent, other.past.recent), of_past(self.past.old, other.past.old));
        TickBounds {
            ceiling: of_bounds(self.ceiling, other.ceiling),
            horizon: of_bounds(self.horizon, other.horizon),
            past: Past { recent, old },
            era: self.era.later(other.era),
            dating: if other.ceiling >= self.ceiling {
                other.dating.or(self.dating)
            } else {
                self.dating.or(other.dating)
            },
        }
    }
}

/// Ticks that were closed at least so long ago. By them, a new orderer can take tagged writes at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Past {
    #[n(0)] pub recent: Tick,
    #[n(1)] pub old: Tick,
}

impl Past {
    /// A tag's life, and a request's usual deadline. Both ages are part of the format.
    pub const RECENT_AGE: Duration = secs(40);
    /// For as long as the commands go on trying.
    pub const OLD_AGE: Duration = secs(330);
}
