//! Purging graves: the orderer raises the horizon over them, and once that is synced it deletes each outright.

use std::time::Duration;

use super::Claim;
use crate::replica::disk::{Chore, Room};
use crate::replica::env::Env;
use crate::replica::orderer::requests::Requests;
use crate::rules::apply::may_purge;
use crate::types::{Id, Mode, Past, Span, Summary, Tick, kept, ms, secs};
use crate::wire::Class;

/// Long enough for a resend, and for a follower that is keeping up.
const LIFE_WITHOUT_ROOM: Duration = secs(60);
/// Each rise of the horizon has every bucket with a grave read, so it rises by this part of their life.
const RISES_A_LIFE: u32 = 24;
const RISE_MIN: Duration = secs(5);
const STEP_GRAVES: usize = 32;
const STEP_GAP: Duration = ms(50);
/// While graves keep a range from a node, each step takes a whole bucket, and follows the last one's quorum at once.
const HURRIED_STEP: (usize, Duration) = (256, ms(2));
/// Followers read a span again whole if they miss its graves, so it must be worth that: a part of the range, and of a reserve.
const CROWDING_PARTS: u64 = 16;
/// A leaver is closed too. With no heir it has nothing to copy, and has gone by then.
const SHORTAGE_MIN: Duration = secs(20);

impl Claim {
    fn is_crowded_by_graves(&self, env: &Env) -> bool {
        self.bearings.short_of_room_since.is_some_and(|since| env.cx.now - since > SHORTAGE_MIN) && {
            let summary = env.disk.rough_summary(self.span);
            let whole = Room::needed(summary, Summary::default()).max(env.cx.config.tuning.spent_reserve);
            Room::taken_by_graves(summary) >= whole / CROWDING_PARTS
        }
    }

    /// A higher horizon, if some grave might outstay its time under the present one.
    pub fn horizon_due(&self, env: &Env) -> Option<Tick> {
        let (ticks, life) = (self.ticker.ticks, env.cx.config.trails.grave_life);
        let life = if self.lacks_room(env) || self.is_crowded_by_graves(env) {
            life.min(LIFE_WITHOUT_ROOM)
        } else {
            life
        };
        // The horizon is every absent key's floor, so one that leapt with the ticks would stop their tagged writes.
        let [rested, old] = [Past::RECENT_AGE, Past::OLD_AGE]
            .map(|age| self.ticker.dates.closed_before(age.min(life * 2 / 3), env.cx.pace.real_now()));
        // So would any, after a merge with a span that has no dates yet. In a young ring many have none.
        if old == Tick::default() {
            return None;
        }
        // Ticks that are ahead run slow.
        let life = life - self.ticker.ahead_by().min(life / 2);
        let rise = (life / RISES_A_LIFE).max(RISE_MIN);
        (ticks.offered().horizon < rested.min(ticks.now() - life)
            && env.disk.rough_summary(self.span).graves > 0)
            .then(|| rested.min(ticks.now() - life.saturating_sub(rise)))
    }

    /// Purges a few, once the last few have their quorum.
    pub fn purge_graves(&mut self, env: &mut Env, requests: &mut Requests) {
        let (purging, horizon) = (&mut self.ticker.purging, self.ticker.ticks.purgeable());
        if purging.next.is_none() && purging.horizon < horizon {
            (purging.horizon, purging.next) = (horizon, Some(self.span.first));
        }
        let Some(next) = purging.next.filter(|_| env.cx.is_due(purging.step_at)) else { return };
        let rest = self.span.overlap(Span::new(next, Id::MAX));
        let Some(bucket) = rest.and_then(|rest| env.disk.first_bucket(rest, |it| it.graves > 0)) else {
            purging.next = None;
            return;
        };
        // A spent member's reserve must outlast the tombstones.
        let is_hurried =
            self.is_crowded_by_graves(env) && !self.lacks_room(env) && kept("crowding-graves-go-at-once");
        let (step_graves, step_gap) = if is_hurried { HURRIED_STEP } else { (STEP_GRAVES, STEP_GAP) };
        let purging = &self.ticker.purging;
        let is_busy = purging.last_seq.is_some_and(|seq| requests.proposals.has_unchosen(self.span, seq))
            || !env.cx.budget.has_room(Class::Request);
        if is_busy || !self.takes_requests() {
            self.ticker.purging.step_at = env.cx.wake_after(step_gap);
            return;
        }
        let Some(records) = env.in_turn(Chore::PurgingGraves, |env| env.disk.records(bucket)) else { return };
        self.ticker.purging.step_at = env.cx.wake_after(step_gap);
        // A recovery may lose the bounds and keep the records, whose graves would then lie in the future.
        let trails = records.iter().filter_map(|(.., record)| record.trail.as_ref());
        trails.for_each(|trail| self.ticker.ticks.advance_to(trail.last_tick()));
        let due = records.iter().filter(|(.., record)| may_purge(record, horizon)).map(|(id, ..)| *id);
        let due: Vec<Id> = due.collect();
        let mut put_off = due.get(step_graves).copied();
        for &id in due.iter().take(step_graves).rev() {
            // A write to a cold row would be missing from the orderer's own copy.
            if let Some(cell) = env.disk.cell(id) {
                self.note_purged(cell.record.as_ref());
                env.cx.modes.note(Mode::GravePurged);
                requests.purge(env, self, id);
            } else {
                put_off = Some(id);
            }
        }
        let beyond = (bucket.last < self.span.last).then(|| bucket.last.next());
        self.ticker.purging.next = put_off.or(beyond);
        self.ticker.purging.last_seq = (!due.is_empty()).then(|| env.cx.next_serial());
    }
}
