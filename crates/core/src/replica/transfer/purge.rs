//! Deletes loose records that nobody wants any more: those of spans that have moved away, and of copies given up.
//! The cache takes them, if it has room.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::cache::Cache;
use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Id, Span, Time, ms, secs};

const LOOK_INTERVAL: Duration = secs(1);
pub(super) const STEP_RECORDS: usize = 512;
pub(super) const STEP_LEN: usize = 1 << 20;
const STEP_INTERVAL: Duration = ms(20);

#[derive(Default)]
pub(super) struct Purge {
    /// When to delete what is in each span that is neither held nor being filled. Never, once it is empty.
    due: RangeInclusiveMap<Id, Time>,
    look_at: Time,
}

impl Purge {
    /// Starts the delay anew, for a span that may have gained records.
    pub fn put_off(&mut self, span: Span) {
        self.due.remove(span.range());
    }

    /// Deletes a little at a time.
    pub fn pursue(&mut self, env: &mut Env, cache: &mut Cache, filling: impl Iterator<Item = Span>) {
        let now = env.cx.now;
        env.disk.slots.released.drain(..).for_each(|span| self.put_off(span));
        if now < self.look_at || env.disk.is_congested() {
            return;
        }
        self.look_at = match cache.evict(env) {
            None => now,
            Some(true) => env.cx.wake_after(STEP_INTERVAL),
            Some(false) => now + LOOK_INTERVAL,
        };
        for gap in self.due.gaps(&Span::ALL.range()).collect::<Vec<_>>() {
            self.due.insert(gap, now + env.cx.config.tuning.loose_life);
        }
        let drafted = env.disk.drafts.all.iter().map(|draft| draft.span);
        for in_use in env.disk.slots.held(Span::ALL).map(|(span, _)| span).chain(filling).chain(drafted) {
            self.due.remove(in_use.range());
        }
        let due = self.due.iter().filter(|(_, at)| **at <= now);
        let parts: Vec<_> = due.flat_map(|(span, _)| env.disk.slots.parts(span.into())).collect();
        // Only a fence shows that records are spare.
        for (part, _) in parts.into_iter().filter(|(_, slot)| matches!(slot, Some(Slot::Fence(_)))) {
            let Some(records) = env.disk.records_up_to(part, STEP_RECORDS, STEP_LEN) else {
                self.look_at = now;
                return;
            };
            env.disk.remove_tombstones(part, |_| true);
            if let Some((first, last)) = records.first().zip(records.last()) {
                env.disk.history.note_purge(Span::new(first.0, last.0));
                cache.keep(env, part, records.iter().map(|(id, _, record)| (*id, record)));
                records.iter().for_each(|(id, _, record)| env.disk.replace_record(*id, Some(record), None));
                self.look_at = env.cx.wake_after(STEP_INTERVAL);
                return;
            }
            self.due.insert(part.range(), Time::NEVER);
        }
    }
}
