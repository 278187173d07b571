//! Deletes loose records that nobody wants any more: those of spans that have moved away, and of copies given up.
//! The cache takes them, if it has room. They stay for as long as their range is not served.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::cache::Cache;
use super::quorums::{Quorums, Step};
use crate::replica::aside;
use crate::replica::disk::Chore;
use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Id, Intake, Notice, Span, Time, ms, secs};

const LOOK_INTERVAL: Duration = secs(1);
pub(super) const STEP_RECORDS: usize = 512;
pub(super) const STEP_LEN: usize = 1 << 20;
const STEP_INTERVAL: Duration = ms(20);
/// A leave that has waited so long for one range says so.
const NOTICE_WAIT: Duration = secs(10);

#[derive(Default)]
pub(super) struct Purge {
    /// When to delete what is in each span that is neither held nor being filled. Never, once it is empty.
    due: RangeInclusiveMap<Id, Time>,
    look_at: Time,
    /// The first spare row that holds a leave up, and when to say so.
    awaited: Option<(Id, Time)>,
}

impl Purge {
    /// Starts the delay anew, for a span that may have gained records.
    pub fn put_off(&mut self, span: Span) {
        self.due.remove(span.range());
    }

    pub fn look_now(&mut self, env: &mut Env) {
        self.look_at = env.cx.wake_after(Duration::ZERO);
    }

    /// For a leaver with no seats, whose cache is going anyway. Makes every loose row due, and returns whether any spare
    /// row is left. Each goes only once its range is known to be served, so the node takes no last copy along.
    pub fn clear_out(&mut self, env: &mut Env, cache: &Cache) -> bool {
        let (now, mut first) = (env.cx.now, cache.first_row(env));
        for (part, slot) in env.disk.slots.parts(Span::ALL) {
            if matches!(slot, Some(Slot::Fence(_)))
                && let Some(id) = first_row(env, part).unwrap_or(Some(part.first))
            {
                self.due.insert(part.range(), now);
                (first, self.look_at) = (first.or(Some(id)), now);
            }
        }
        let since_before = self.awaited.filter(|(id, _)| Some(*id) == first);
        self.awaited = since_before.or(first.map(|id| (id, now + NOTICE_WAIT)));
        if let Some((id, notice_at)) = self.awaited.as_mut().filter(|(_, at)| now >= *at) {
            *notice_at = Time::NEVER;
            env.cx.notify(Notice::LeaveWaits(*id));
        }
        first.is_some()
    }

    /// Deletes a little at a time.
    pub fn pursue(
        &mut self,
        env: &mut Env,
        cache: &mut Cache,
        quorums: &mut Quorums,
        filling: impl Iterator<Item = Span>,
    ) {
        let now = env.cx.now;
        env.disk.slots.released.drain(..).for_each(|span| self.put_off(span));
        if now < self.look_at {
            return;
        }
        self.look_at = match cache.evict(env, quorums) {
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
            match quorums.first_served(env, part, first_row) {
                Some(Step::Done) => self.due.insert(part.range(), Time::NEVER),
                Some(Step::Wait) => {}
                Some(Step::Delete(served)) if lacks_room_to_set_aside(env, served) => {}
                Some(Step::Delete(served)) => {
                    let is_done =
                        env.in_turn(Chore::Purging, |env| delete_first(env, cache, served)).is_some();
                    self.look_at = if is_done { env.cx.wake_after(STEP_INTERVAL) } else { now };
                    return;
                }
                None => {
                    self.look_at = now;
                    return;
                }
            }
        }
    }
}

/// Until the store has merged, a moved record takes room twice.
pub(super) fn lacks_room_to_set_aside(env: &mut Env, span: Span) -> bool {
    let lacks = env.cx.me.intake == Intake::Spent && aside::unheeding_recovery(env, span.last).is_some();
    env.disk.awaits_room |= lacks;
    lacks
}

fn first_row(env: &mut Env, span: Span) -> Option<Option<Id>> {
    let record = env.disk.records_up_to(span, 1, usize::MAX)?.first().map(|(id, ..)| *id);
    Some(env.disk.tombstones(span).take(1).map(|(id, _)| id).chain(record).min())
}

/// `None` while the records are fetched.
fn delete_first(env: &mut Env, cache: &mut Cache, span: Span) -> Option<()> {
    let records = env.disk.records_up_to(span, STEP_RECORDS, STEP_LEN)?;
    if let Some((first, last)) = records.first().zip(records.last()) {
        let purged = Span::new(first.0, last.0);
        let dates = env.disk.dates(purged)?;
        let (passed_over, spare): (Vec<_>, Vec<_>) =
            records.iter().zip(dates).partition(|((id, ..), date)| aside::is_passed_over(env, *id, *date));
        for ((id, stamp, record), _) in passed_over {
            aside::keep(env, (*id, *stamp), record.clone());
        }
        env.disk.history.note_purge(purged);
        cache.keep(env, span, spare.into_iter().map(|((id, _, record), date)| (*id, record, date)));
        records.iter().for_each(|(id, _, record)| env.disk.replace_record(*id, Some(record), None));
    }
    env.disk.remove_tombstones(span, |_| true);
    Some(())
}
