//! The one clock that deadlines and the protocol go by.

use std::ops::{Add, Sub};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The microseconds that peers have shown the machine's clock to have missed.
static MISSED: AtomicU64 = AtomicU64::new(0);

/// Like an `Instant`, but it goes on while the machine is suspended, as the clocks of clients and peers do. It also
/// makes up for a pause by a hypervisor, and for a slow clock, once peers have shown either.
///
/// The runtime's timers stand still then, so they may end a wait, but never decide that something is in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Duration);

impl Moment {
    pub fn now() -> Moment {
        let missed = Duration::from_micros(MISSED.load(Ordering::Relaxed));
        let since_boot = Moment(clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()) + missed;
        #[cfg(any(test, feature = "test-util"))]
        let since_boot = since_boot + (tokio::time::Instant::now().into_std() - std::time::Instant::now());
        since_boot
    }

    /// Makes every moment that this process has taken so much older.
    pub fn skip(missed: Duration) {
        MISSED.fetch_add(missed.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn elapsed(self) -> Duration {
        Moment::now() - self
    }

    /// How long it is until then.
    pub fn left(self) -> Duration {
        self - Moment::now()
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, wait: Duration) -> Moment {
        Moment(self.0 + wait)
    }
}

impl Sub<Duration> for Moment {
    type Output = Moment;

    fn sub(self, wait: Duration) -> Moment {
        Moment(self.0.saturating_sub(wait))
    }
}

impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
