use std::time::Duration;

use crate::types::{Time, secs};

/// Rates are means over about this long.
pub(super) const MEMORY: Duration = secs(3);

/// How much of something there is in a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    pub per_second: f32,
    pub at: Time,
}

impl Rate {
    pub fn add(&mut self, now: Time, amount: usize) -> f32 {
        let kept = MEMORY.div_duration_f32(MEMORY + (now - self.at));
        (self.per_second, self.at) = (self.per_second * kept + amount as f32 / MEMORY.as_secs_f32(), now);
        self.per_second
    }
}
