//! A line's results, and the verdict that they add up to.

use std::time::Duration;

use crate::context::Context;
use crate::types::{Fitness, Mode, Time, secs};

/// A failed trial earns up to so many demerits. Twice as many in a row make a verdict, and as many passes undo it.
pub(super) const STREAK: i32 = 3;
/// With fewer between two trials, the node is idle.
const BUSY_WRITES: u32 = 3;
const PROBATION_MIN: Duration = secs(300);
const PROBATION_MAX: Duration = secs(3600);

#[derive(Default)]
pub(super) struct Score {
    /// The trials passed in a row, or if negative, the demerits.
    pub streak: i32,
    /// Those that another has ordered for it since the last long rest began.
    pub writes: u32,
    /// When the line was found slow, or has since passed a streak.
    bad_since: Time,
    /// A line that fails only under load, or now and then, waits so long while writes come. Each relapse doubles it.
    probation: Duration,
    probation_until: Time,
    may_seem_well: bool,
    returned_at: Option<Time>,
}

impl Score {
    /// Whether a spared line has begun to pass, and has yet to pass often enough.
    pub fn is_mending(&self) -> bool {
        (1..2 * STREAK).contains(&self.streak)
    }

    /// Takes in a trial's result, and returns the verdict as it now stands.
    pub fn add(&mut self, cx: &mut Context, demerits: i32, was_choked: bool) -> Fitness {
        let now = cx.now;
        self.streak = if demerits == 0 { self.streak.max(0) + 1 } else { self.streak.min(0) - demerits };
        if self.streak >= STREAK {
            self.bad_since = now;
        }
        // Trials show the trouble even without load, so they will show its end too.
        if self.streak < 0 && !self.may_seem_well {
            self.probation_until = now;
        }
        let is_on_probation = now < self.probation_until && self.writes >= BUSY_WRITES;
        if !self.is_mending() {
            self.writes = 0;
        }
        match cx.me.fitness() {
            Fitness::Good if self.streak <= -2 * STREAK => {
                let is_relapse = self.returned_at.is_some_and(|at| now - at < self.probation);
                self.probation =
                    (2 * self.probation * u32::from(is_relapse)).clamp(PROBATION_MIN, PROBATION_MAX);
                self.may_seem_well = is_relapse || was_choked;
                (self.bad_since, self.probation_until) = (now, now + self.probation);
                cx.modes.note(Mode::SlowLine);
                Fitness::Slow
            }
            Fitness::Good => Fitness::Good,
            _ if self.streak >= 2 * STREAK && is_on_probation => Fitness::Slow,
            _ if self.streak >= 2 * STREAK => {
                self.returned_at = Some(now);
                cx.budget.forget_limit();
                Fitness::Good
            }
            Fitness::Slow if self.streak < 0 && now - self.bad_since >= cx.config.tuning.unfit_after => {
                cx.modes.note(Mode::UnfitLine);
                Fitness::Unfit
            }
            unchanged => unchanged,
        }
    }
}
