//! A key's notes go at its next write. Where none comes, each member drops those of a long trail by itself.

use std::time::Duration;

use crate::replica::disk::{Chore, Records};
use crate::replica::env::Env;
use crate::replica::names::Names;
use crate::types::{Id, Intake, Mode, Record, Span, Sum, Tick, Time, ms};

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
        // Until the store has merged, a row that is written again takes room twice.
        if env.cx.now < self.step_at || env.cx.me.intake == Intake::Spent {
            return;
        }
        let rest = env.cx.config.trails.note_life * REST_MIN;
        let Some(bucket) = env.disk.first_bucket(Span::new(self.next, Id::MAX), |it| it.long_trails > 0)
        else {
            (self.next, self.step_at) = (Id::MIN, env.cx.now + rest);
            return;
        };
        let trim = |env: &mut Env| trimmed_records(env, bucket).and_then(|_| env.disk.write_trimmed(bucket));
        if env.in_turn(Chore::Trimming, trim).is_none() {
            return;
        }
        self.next = bucket.last.next();
        self.step_at = if self.next == Id::MIN { env.cx.now + rest } else { env.cx.wake_after(STEP_GAP) };
    }
}

/// The tick up to which this node trims the trails of a span.
pub(super) fn rested_by(env: &Env, span: Span) -> Tick {
    // The next orderer must know that the notes which have gone were old, and so chosen (rule 22).
    let pasts = env.disk.slots.held(span).map(|(_, held)| held.ticks.unwrap_or_default().past.recent);
    let by_the_clock = Tick::from(env.cx.mark()) - env.cx.config.trails.note_life * REST_MIN;
    pasts.min().unwrap_or_default().min(by_the_clock)
}

/// A short span's records, once those that have rested are trimmed. Members that compare notes do this first, so that
/// few differ only in when they were trimmed. `None` while they are fetched.
pub(super) fn trimmed_records(env: &mut Env, span: Span) -> Option<Records> {
    trimmed_to(env, span, Tick::default())
}

/// The same, and also as far as an orderer has trimmed.
fn trimmed_to(env: &mut Env, span: Span, theirs: Tick) -> Option<Records> {
    let mut records = env.disk.records(span)?;
    for (id, _, record) in &mut records {
        let is_due = |last: Tick| {
            env.disk.slots.holding(*id).is_some() && last <= theirs.max(rested_by(env, Span::point(*id)))
        };
        if untrimmed_since(record).is_some_and(is_due) {
            env.cx.modes.note(Mode::TrailTrimmed);
            env.disk.trim(*id);
            *record = record.without_notes();
        }
    }
    Some(records)
}

fn untrimmed_since(record: &Record) -> Option<Tick> {
    record.trail.as_ref().filter(|_| record.needs_trimming()).map(|trail| trail.last_tick())
}

/// The names of [`trimmed_records`]. The hash of exact ones is kept, which spares the sweep that follows a reading.
pub(super) fn names_of(env: &mut Env, span: Span, records: &Records, in_full: bool) -> Names {
    let names = Names::of(span, records, in_full);
    if in_full {
        let untrimmed = records.iter().filter_map(|(.., record)| untrimmed_since(record)).min();
        env.disk.note_hash(span, names.hash(), untrimmed);
    }
    names
}

/// As [`hash_of`], if that takes no reading.
pub(super) fn known_hash(env: &Env, span: Span, theirs: Tick) -> Option<Sum> {
    env.disk.known_hash(span, rested_by(env, span).max(theirs))
}

/// Of a short span's exact names, trimmed at least as far as an orderer has. `None` while they are fetched.
pub(super) fn hash_of(env: &mut Env, span: Span, theirs: Tick) -> Option<Sum> {
    known_hash(env, span, theirs).or_else(|| {
        let records = trimmed_to(env, span, theirs)?;
        Some(names_of(env, span, &records, true).hash())
    })
}
