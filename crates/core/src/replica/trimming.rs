//! A key's notes go at its next write. Where none comes, each member drops those of a long trail by itself.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Id, Intake, Mode, Record, Span, Tick, Time, ms};

/// In notes' lives. A member goes by its own wall clock, which may be a few minutes out.
const REST_MIN: u32 = 5;
const STEP_GAP: Duration = ms(50);

#[derive(Default)]
pub(super) struct Trimming {
    next: Id,
    step_at: Time,
}

impl Trimming {
    /// Looks at one bucket.
    pub fn pursue(&mut self, env: &mut Env) {
        if env.cx.now < self.step_at || env.disk.is_congested() || env.cx.me.intake == Intake::Spent {
            return;
        }
        let rest = env.cx.config.trails.note_life * REST_MIN;
        let Some(bucket) = env.disk.first_bucket(Span::new(self.next, Id::MAX), |it| it.long_trails > 0)
        else {
            (self.next, self.step_at) = (Id::MIN, env.cx.now + rest);
            return;
        };
        let Some(records) = env.disk.records(bucket) else { return };
        let rested_by = Tick::from(env.cx.mark()) - rest;
        // The next orderer must know that the notes which have gone were old, and so chosen (rule 22).
        let past = |id| Some(env.disk.slots.holding(id)?.1.ticks?.past.recent);
        let has_rested = |id, record: &Record| {
            let rested_by = past(id).unwrap_or_default().min(rested_by);
            record.trail.as_ref().is_some_and(|trail| trail.last_tick() <= rested_by)
        };
        let due =
            records.iter().filter(|(id, .., record)| record.needs_trimming() && has_rested(*id, record));
        let due = Vec::from_iter(due);
        let mut is_done = true;
        for (id, ..) in due {
            env.cx.modes.note(Mode::TrailTrimmed);
            is_done &= env.disk.drop_notes(*id).is_some();
        }
        if !is_done {
            return;
        }
        self.next = bucket.last.next();
        self.step_at = if self.next == Id::MIN { env.cx.now + rest } else { env.cx.wake_after(STEP_GAP) };
    }
}
