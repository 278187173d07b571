//! Noticing that this node's wall clock has been set. Orderers date writes by it, and otherwise read it only in sweeps.

use std::time::Duration;

use crate::context::Context;
use crate::types::{Tick, Time, secs};

const STEP_MIN: Duration = secs(2);
/// By then every range has been swept.
const NEWS_LIFE: Duration = secs(360);

#[derive(Default)]
pub(super) struct SetClock {
    /// How far the wall clock was last ahead of the driver's, in microseconds.
    lead: Option<i64>,
    news_until: Time,
}

impl SetClock {
    /// Returns whether the clock has been set since the last call.
    pub fn watch(&mut self, cx: &Context) -> bool {
        let lead = cx.mark().0.wrapping_sub(cx.pace.real_now().as_micros()) as i64;
        let step = self.lead.replace(lead).map_or(0, |earlier| earlier.abs_diff(lead));
        let was_set = Duration::from_micros(step) >= STEP_MIN;
        if was_set {
            self.news_until = cx.now + NEWS_LIFE;
        }
        was_set
    }

    pub fn news(&self, cx: &Context) -> Option<Tick> {
        (cx.now < self.news_until).then(|| cx.mark().into())
    }
}
