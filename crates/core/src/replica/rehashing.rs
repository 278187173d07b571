//! Hashes every record again after each start, and weekly, so that a change is found where nobody reads.

use std::time::Duration;

use crate::replica::disk::Chore;
use crate::replica::env::Env;
use crate::types::{Id, Time, ms};

/// A bucket at each step is 2 MB a second at most.
const STEP_GAP: Duration = ms(50);

#[derive(Default)]
pub(super) struct Rehashing {
    next: Id,
    step_at: Time,
}

impl Rehashing {
    pub fn pursue(&mut self, env: &mut Env) {
        if !env.cx.is_due(self.step_at) {
            return;
        }
        let Some(last) = env.in_turn(Chore::Rehashing, |env| env.disk.rehash_from(self.next)) else { return };
        self.next = last.next();
        let gap = if self.next == Id::MIN { env.cx.config.tuning.rehash_gap } else { STEP_GAP };
        self.step_at = env.cx.wake_after(gap);
    }
}
