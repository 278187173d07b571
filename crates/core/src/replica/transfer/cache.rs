//! What a former member keeps of a range, in case that comes back to it: until under a day after the node was
//! last in step, and only with room to spare. While the range is not served it may be the last copy, and stays.

use std::time::Duration;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use super::loose::fingerprint;
use super::purge::{STEP_LEN, STEP_RECORDS, lacks_room_to_set_aside};
use super::quorums::{Quorums, Step};
use super::source::{CHUNK_LEN_MAX, chunk_records_max};
use crate::context::pace::RealTime;
use crate::replica::aside;
use crate::replica::disk::{CachedRow, Chore, Meta};
use crate::replica::env::Env;
use crate::rules::cache::Offer;
use crate::types::{Id, Intake, Mark, Mode, Record, Span, Stamp};

/// Offers whose pulls were given up are kept for a late answer, up to so many bytes.
const OFFERS_LEN_MAX: usize = 8 << 20;

/// A status joins more.
const SPANS_SHOWN_MAX: usize = 32;

/// In microseconds. A time that is further ahead was set by a wrong clock, and restarts could put it off for ever.
const CLOCK_ERROR_MAX: u64 = 1_800_000_000;

/// The wall clock counts the time that the node was off, and the other can't be set back.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Expiry(Mark, RealTime);

pub(super) struct Cache {
    /// Every cached row is in one of these spans.
    expiries: RangeInclusiveMap<Id, Expiry>,
    /// The oldest first.
    offers: Vec<(Span, Offer<(Id, CachedRow)>)>,
}

fn may_keep(env: &Env) -> bool {
    env.cx.me.intake == Intake::Open && !env.disk.room.is_short
}

pub(super) fn len_of(offer: &Offer<(Id, CachedRow)>) -> usize {
    offer.records.iter().map(|(_, (_, row))| row.record.len()).sum()
}

impl Expiry {
    fn from_now(env: &Env) -> Expiry {
        Expiry::after(env, env.cx.config.tuning.cache_life)
    }

    fn after(env: &Env, life: Duration) -> Expiry {
        Expiry(Mark(env.cx.mark().0.saturating_add(life.as_micros() as u64)), env.cx.pace.real_now() + life)
    }

    fn has_passed(self, env: &Env) -> bool {
        let is_far_off = self.0.0 > Expiry::from_now(env).0.0.saturating_add(CLOCK_ERROR_MAX);
        self.0 <= env.cx.mark() || self.1 <= env.cx.pace.real_now() || is_far_off
    }
}

impl Cache {
    pub fn load(env: &mut Env) -> Cache {
        let saved: Vec<(Span, Mark)> = env.disk.meta(Meta::CacheExpiries).unwrap_or_default();
        let Expiry(_, latest) = Expiry::from_now(env);
        let expiries = saved.into_iter().map(|(span, mark)| (span.range(), Expiry(mark, latest))).collect();
        Cache { expiries, offers: Vec::new() }
    }

    fn save(&self, env: &mut Env) {
        let saved = Vec::from_iter(self.expiries.iter().map(|(span, expiry)| (Span::from(span), expiry.0)));
        env.disk.set_meta(Meta::CacheExpiries, &saved);
    }

    /// For records of a span that are being deleted. Older rows there may be of deleted keys, so their time stands.
    pub fn keep<'a>(
        &mut self,
        env: &mut Env,
        span: Span,
        records: impl Iterator<Item = (Id, &'a Record, Option<Stamp>)>,
    ) {
        let life = env.cx.config.tuning.cache_life.saturating_sub(env.disk.in_step.age(env.cx.mark()));
        if may_keep(env) && !life.is_zero() {
            records.for_each(|(id, record, date)| env.disk.put_cached(id, record, date));
            for gap in Vec::from_iter(self.expiries.gaps(&span.range())) {
                self.expiries.insert(gap, Expiry::after(env, life));
            }
            self.save(env);
        }
    }

    /// The parts that must go, the oldest first, and whether the node holds each in full. It has no use for those, or
    /// for one that a recovery has passed over.
    fn spent_parts(&self, env: &Env) -> Vec<(Span, bool)> {
        let mut spans = Vec::from_iter(self.expiries.iter());
        spans.sort_by_key(|(_, expiry)| expiry.0);
        let mut spent = Vec::new();
        for (span, expiry) in spans.into_iter().map(|(span, expiry)| (Span::from(span), expiry)) {
            spent.extend(
                env.disk.slots.held(span).filter(|(_, held)| !held.hollow).map(|(part, _)| (part, true)),
            );
            if expiry.has_passed(env) || !may_keep(env) {
                spent.push((span, false));
            } else {
                let recovered = env.herald.lore.known.within(span).filter_map(|(part, _)| part.overlap(span));
                let passed_over =
                    recovered.filter(|part| aside::unheeding_recovery(env, part.last).is_some());
                spent.extend(passed_over.map(|part| (part, false)));
            }
        }
        spent
    }

    /// Deletes a little of what must go, and returns whether it could. `None` until it has had its turn.
    pub fn evict(&mut self, env: &mut Env, quorums: &mut Quorums) -> Option<bool> {
        let spent = self.spent_parts(env);
        env.disk.in_step.has_spent_cache = !spent.is_empty();
        let first_row =
            |env: &mut Env, span| Some(env.disk.first_cached(span, 1, 1)?.1.first().map(|row| row.0));
        for (part, is_held) in spent {
            let step =
                if is_held { Step::Delete(part) } else { quorums.first_served(env, part, first_row)? };
            let part = match step {
                Step::Wait => continue,
                Step::Delete(part)
                    if env.disk.drafts.stands_still(part) || lacks_room_to_set_aside(env, part) =>
                {
                    continue;
                }
                Step::Delete(part) => part,
                Step::Done => part,
            };
            return env.in_turn(Chore::Purging, |env| {
                let (covered, rows) = env.disk.first_cached(part, STEP_RECORDS, STEP_LEN)?;
                self.forget(env, covered, rows.into_iter().map(|(id, row)| (id, Some(row))));
                Some(true)
            });
        }
        Some(false)
    }

    /// A row comes with its record, unless that has gone back among the node's own.
    fn forget(&mut self, env: &mut Env, span: Span, rows: impl Iterator<Item = (Id, Option<CachedRow>)>) {
        for (id, row) in rows {
            if let Some(row) = row.filter(|row| aside::is_passed_over(env, id, row.date)) {
                aside::keep(env, (id, row.date.unwrap_or_default()), row.record);
            }
            env.disk.remove_cached(id);
        }
        self.expiries.remove(span.range());
        self.save(env);
    }

    /// Every cached row is in one of them.
    pub fn spans(&self) -> Vec<Span> {
        let joined = RangeInclusiveSet::from_iter(self.expiries.iter().map(|(span, _)| span.clone()));
        let spans = Vec::from_iter(joined.iter().map(Span::from));
        let join = |run: &[Span]| Span::new(run[0].first, run[run.len() - 1].last);
        spans.chunks(spans.len() / SPANS_SHOWN_MAX + 1).map(join).collect()
    }

    /// It errs toward a row, until the disk has answered.
    pub fn first_row(&self, env: &mut Env) -> Option<Id> {
        let span = Span::from(self.expiries.iter().next()?.0);
        let rows = env.disk.first_cached(span, 1, 1).map(|(_, rows)| rows);
        Some(rows.and_then(|rows| Some(rows.first()?.0)).unwrap_or(span.first))
    }

    pub fn overlaps(&self, span: Span) -> bool {
        self.expiries.overlaps(&span.range())
    }

    /// The start of a span, and what a pull of that may offer. `None` while it is fetched.
    pub fn offer(&mut self, env: &mut Env, span: Span) -> Option<(Span, &Offer<(Id, CachedRow)>)> {
        let (covered, records) = env.disk.first_cached(span, chunk_records_max(env), CHUNK_LEN_MAX)?;
        let records = records.into_iter().map(|(id, row)| (fingerprint(id, &row.record), (id, row)));
        let mut len = 0;
        let kept = self.offers.iter().rev().take_while(|(_, offer)| {
            len += len_of(offer);
            len < OFFERS_LEN_MAX
        });
        let dropped = self.offers.len() - kept.count();
        self.offers.drain(..dropped);
        // Serials begin anew with each run, and an answer may outlast one.
        self.offers.push((covered, Offer { tag: env.cx.rng.u64(..), records: records.collect() }));
        self.offers.last().map(|(span, offer)| (*span, offer))
    }

    /// The cached records that a chunk stands for.
    pub fn redeem(&self, env: &mut Env, tag: u64, span: Span, stale: &[u32]) -> Vec<Record> {
        let offer = self.offers.iter().find(|(_, offer)| offer.is_answered_by(tag));
        let current = offer.into_iter().flat_map(|(_, offer)| offer.redeem(stale));
        let records =
            Vec::from_iter(current.filter(|(id, _)| span.contains(*id)).map(|(_, it)| it.record.clone()));
        if !records.is_empty() {
            env.cx.modes.note(Mode::CacheRedeemed);
        }
        records
    }

    /// Call it once that chunk is stored.
    pub fn note_stored(&mut self, env: &mut Env, tag: u64, span: Span, stale: &[u32]) {
        let answered = self.offers.extract_if(.., |(_, offer)| offer.tag == tag).next();
        if let Some((part, offer)) = answered.and_then(|(offered, it)| Some((offered.overlap(span)?, it))) {
            let rows = offer.records.into_iter().filter(|(_, (id, _))| part.contains(*id));
            self.forget(
                env,
                part,
                rows.map(|(print, (id, row))| (id, stale.contains(&print).then_some(row))),
            );
        }
    }

    pub fn retain_offers(&mut self, is_open: impl Fn(Span) -> bool) {
        self.offers.retain(|(span, _)| is_open(*span));
    }
}
