//! Time as the driver hands it in. It decides when things are tried, never what is true.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on a monotonic clock, from any origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);

    pub(crate) fn before(self, time: Duration) -> Time {
        Time(self.0.saturating_sub(time.as_micros() as u64))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, wait: Duration) -> Time {
        Time(self.0.saturating_add(wait.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// A time daemon may slew a clock by a twelfth, as chrony does by default. These are the rates of two such clocks.
const SLOWEST_AND_FASTEST: (u32, u32) = (11, 13);

/// The least that another machine's clock moves while this one's moves by `span`.
pub fn least_elsewhere(span: Duration) -> Duration {
    span * SLOWEST_AND_FASTEST.0 / SLOWEST_AND_FASTEST.1
}

/// The most that it does.
pub fn most_elsewhere(span: Duration) -> Duration {
    span * SLOWEST_AND_FASTEST.1 / SLOWEST_AND_FASTEST.0
}

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}
