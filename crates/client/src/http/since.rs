//! Measures time that must not be underrated, though the machine slept through it.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A moment by three clocks. An `Instant` stands still in a suspend, and only the wall clock is put right after the
/// pause of a virtual machine. But that one may also be set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since {
    pub instant: Instant,
    boot: Duration,
    wall: SystemTime,
}

impl Since {
    pub fn now() -> Since {
        let boot = clock_gettime(ClockId::Boottime).try_into().unwrap_or_default();
        Since { instant: Instant::now(), boot, wall: SystemTime::now() }
    }

    /// How long it will have been at `then`, by the clock that shows the most.
    pub fn age_at(self, then: Instant) -> Duration {
        self.age_by(Since::now(), then)
    }

    fn age_by(self, now: Since, then: Instant) -> Duration {
        let passed = (now.boot - self.boot).max(now.wall.duration_since(self.wall).unwrap_or_default());
        (then - self.instant) + passed.saturating_sub(now.instant - self.instant)
    }
}

#[test]
fn an_age_includes_what_either_other_clock_saw_pass() {
    let (start, seconds) = (Instant::now(), Duration::from_secs);
    let at = |steady, boot, wall| Since {
        instant: start + seconds(steady),
        boot: seconds(boot),
        wall: SystemTime::UNIX_EPOCH + seconds(wall),
    };
    let age = |now| at(0, 0, 1000).age_by(now, start + seconds(10)).as_secs();
    assert_eq!([at(2, 2, 1002), at(2, 2, 5), at(2, 602, 5), at(2, 2, 1602)].map(age), [10, 10, 610, 610]);
}
