//! The protocol's own clock, which runs slow while the node can't keep up.
//!
//! Every heartbeat, retry and verdict is timed by it, so all upkeep thins out together, and silence is judged
//! by the same measure. A ring that is short of processor time then behaves as a slower ring with time to spare.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::types::{Time, ms};

/// Slowdowns are in these parts of one.
const FULL_SPEED: u64 = 1024;
const SLOWDOWN_MAX: u64 = 16 * FULL_SPEED;
/// A timer later than this shows a queue for the processor.
const LATENESS_MAX: Duration = ms(60);
/// The slowdown doubles in this time, and no one timer counts for more.
const DOUBLING: Duration = ms(500);
const HALVING: Duration = ms(2000);

/// A time on the driver's clock. Clients' deadlines are kept by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RealTime(Time);

impl RealTime {
    pub fn from_micros(micros: u64) -> RealTime {
        RealTime(Time(micros))
    }

    pub fn as_micros(self) -> u64 {
        self.0.0
    }
}

impl Add<Duration> for RealTime {
    type Output = RealTime;

    fn add(self, wait: Duration) -> RealTime {
        RealTime(self.0 + wait)
    }
}

impl Sub for RealTime {
    type Output = Duration;

    fn sub(self, earlier: RealTime) -> Duration {
        self.0 - earlier.0
    }
}

#[derive(Clone)]
pub(crate) struct Pace {
    real: Time,
    slowdown: u64,
    /// Both clocks' readings when the slowdown was last set.
    real_origin: Time,
    origin: Time,
    /// When the driver was asked to wake the node.
    expected: Time,
    /// Whether the last timer was late. One alone is a pause, and no sign of a queue.
    was_late: bool,
}

impl Pace {
    pub fn new(real: Time) -> Pace {
        Pace {
            real,
            slowdown: FULL_SPEED,
            real_origin: real,
            origin: real,
            expected: Time::NEVER,
            was_late: false,
        }
    }

    pub fn real_now(&self) -> RealTime {
        RealTime(self.real)
    }

    pub fn now(&self) -> Time {
        self.paced(self.real_now())
    }

    /// How far the protocol's clock has fallen behind.
    pub fn lost(&self) -> Duration {
        self.real - self.now()
    }

    pub fn is_slowed(&self) -> bool {
        self.slowdown > FULL_SPEED
    }

    /// Whether work that another node could do should go to one.
    pub fn is_swamped(&self) -> bool {
        self.slowdown >= SLOWDOWN_MAX / 2
    }

    /// The protocol's time then, if the pace stays as it is.
    pub fn paced(&self, RealTime(real): RealTime) -> Time {
        let elapsed = real.0.saturating_sub(self.real_origin.0);
        Time(self.origin.0.saturating_add(elapsed.saturating_mul(FULL_SPEED) / self.slowdown))
    }

    /// How long a wait on the protocol's clock really is.
    pub fn stretch(&self, wait: Duration) -> Duration {
        let micros = u64::try_from(wait.as_micros()).unwrap_or(u64::MAX);
        Duration::from_micros(micros.saturating_mul(self.slowdown).div_ceil(FULL_SPEED))
    }

    /// The wait on the protocol's clock that really lasts so long.
    pub fn shrink(&self, real: Duration) -> Duration {
        if self.is_slowed() { real * FULL_SPEED as u32 / self.slowdown as u32 } else { real }
    }

    /// When the driver should wake the node for a timer. It is never long, so that recovery is noticed.
    pub fn wake_for(&self, timer: Time) -> Time {
        let at = self.real_origin + self.stretch(timer - self.origin);
        if self.is_slowed() { at.min(self.real_origin + DOUBLING) } else { at }
    }

    pub fn sleep_until(&mut self, timer: Time) {
        self.expected = self.wake_for(timer).max(self.real);
    }

    /// Takes the driver's time, and says whether the pace has changed.
    pub fn advance(&mut self, real: Time) -> bool {
        self.real = self.real.max(real);
        if self.real < self.expected {
            return false;
        }
        let is_late = self.real - std::mem::replace(&mut self.expected, Time::NEVER) > LATENESS_MAX;
        let weight = (self.real - self.real_origin).min(DOUBLING).as_micros() as u64;
        let change = |period: Duration| (self.slowdown * weight).div_ceil(period.as_micros() as u64);
        let slowdown = match (std::mem::replace(&mut self.was_late, is_late), is_late) {
            (true, true) => self.slowdown + change(DOUBLING),
            (false, true) => self.slowdown,
            (_, false) => self.slowdown - change(2 * HALVING),
        };
        (self.origin, self.real_origin) = (self.now(), self.real);
        let before = std::mem::replace(&mut self.slowdown, slowdown.clamp(FULL_SPEED, SLOWDOWN_MAX));
        self.slowdown != before
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::secs;

    /// Wakes `late` after a timer that is `wait` ahead, and says how long that really took.
    fn sleep(pace: &mut Pace, wait: Duration, late: Duration) -> Duration {
        let (before, timer) = (pace.real, pace.now() + wait);
        pace.sleep_until(timer);
        pace.advance(pace.wake_for(timer) + late);
        pace.real - before
    }

    #[test]
    fn late_timers_slow_the_clock_and_prompt_ones_restore_it() {
        let mut pace = Pace::new(Time(7));
        (0..20).for_each(|_| _ = sleep(&mut pace, ms(100), ms(200)));
        assert_eq!(pace.stretch(secs(1)), secs(16));
        let mut took = Duration::ZERO;
        while pace.is_slowed() {
            took += sleep(&mut pace, ms(500), ms(1));
        }
        assert!(took < secs(12), "{took:?}");
    }

    #[test]
    fn one_pause_counts_in_full_and_slows_nothing() {
        let mut pace = Pace::new(Time(0));
        sleep(&mut pace, ms(500), secs(60));
        assert_eq!(pace.now(), Time(0) + ms(60_500));
        assert!(!pace.is_slowed());
    }

    #[test]
    fn a_timer_is_due_when_the_node_is_woken_for_it() {
        let mut pace = Pace::new(Time(3));
        for micros in 1..3000 {
            sleep(&mut pace, ms(1), if micros < 10 { ms(70) } else { ms(0) });
            let timer = pace.now() + Duration::from_micros(micros);
            assert!(pace.paced(RealTime(pace.wake_for(timer))) >= timer);
        }
    }
}
