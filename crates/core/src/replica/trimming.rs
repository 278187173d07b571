//! A key's notes go at its next write. Where none comes, each member drops those of a long trail by itself.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Id, Intake, Mode, Record, Span, Stamp, Tick, Time, ms};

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
        if trimmed_records(env, bucket).is_none() {
            return;
        }
        self.next = bucket.last.next();
        self.step_at = if self.next == Id::MIN { env.cx.now + rest } else { env.cx.wake_after(STEP_GAP) };
    }
}

/// A short span's records, once those that have rested are trimmed. Members that compare notes do this first, so that
/// few differ only in when they were trimmed. `None` while they are fetched.
pub(super) fn trimmed_records(env: &mut Env, span: Span) -> Option<Vec<(Id, Stamp, Record)>> {
    let mut records = env.disk.records(span)?;
    let rested_by = Tick::from(env.cx.mark()) - env.cx.config.trails.note_life * REST_MIN;
    let has_room = env.cx.me.intake != Intake::Spent;
    for (id, _, record) in records.iter_mut().filter(|_| has_room) {
        // The next orderer must know that the notes which have gone were old, and so chosen (rule 22).
        let past = env.disk.slots.holding(*id).and_then(|(_, held)| Some(held.ticks?.past.recent));
        let rested_by = past.unwrap_or_default().min(rested_by);
        if record.trail.as_ref().is_some_and(|it| it.last_tick() <= rested_by) && record.needs_trimming() {
            env.cx.modes.note(Mode::TrailTrimmed);
            env.disk.drop_notes(*id)?;
            *record = record.without_notes();
        }
    }
    Some(records)
}
