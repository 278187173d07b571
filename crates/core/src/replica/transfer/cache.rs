//! What a former member keeps of a range, in case that comes back to it: until under a day after the node was
//! last in step, and only with room to spare.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::loose::fingerprint;
use super::purge::{STEP_LEN, STEP_RECORDS};
use super::source::{CHUNK_LEN_MAX, chunk_records_max};
use crate::context::pace::RealTime;
use crate::replica::disk::Meta;
use crate::replica::env::Env;
use crate::rules::cache::Offer;
use crate::types::{Id, Intake, Mark, Mode, Record, Span};

/// Offers whose pulls were given up are kept for a late answer, up to so many bytes.
const OFFERS_LEN_MAX: usize = 8 << 20;

/// In microseconds. A time that is further ahead was set by a wrong clock, and restarts could put it off for ever.
const CLOCK_ERROR_MAX: u64 = 1_800_000_000;

/// The wall clock counts the time that the node was off, and the other can't be set back.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Expiry(Mark, RealTime);

pub(super) struct Cache {
    /// Every cached row is in one of these spans.
    expiries: RangeInclusiveMap<Id, Expiry>,
    /// The oldest first.
    offers: Vec<(Span, Offer<(Id, Record)>)>,
}

fn may_keep(env: &Env) -> bool {
    env.cx.me.intake == Intake::Open && !env.disk.room.is_short
}

pub(super) fn len_of(offer: &Offer<(Id, Record)>) -> usize {
    offer.records.iter().map(|(_, (_, record))| record.len()).sum()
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
    pub fn keep<'a>(&mut self, env: &mut Env, span: Span, records: impl Iterator<Item = (Id, &'a Record)>) {
        let life = env.cx.config.tuning.cache_life.saturating_sub(env.disk.in_step.age(env.cx.mark()));
        if may_keep(env) && !life.is_zero() {
            records.for_each(|(id, record)| env.disk.put_cached(id, record));
            for gap in Vec::from_iter(self.expiries.gaps(&span.range())) {
                self.expiries.insert(gap, Expiry::after(env, life));
            }
            self.save(env);
        }
    }

    /// The oldest part that must go. A member that has the range in full has no use for it either.
    fn spent_part(&self, env: &Env) -> Option<Span> {
        let spent = |(span, expiry): (_, &Expiry)| {
            let span = Span::from(span);
            let held = || env.disk.slots.held(span).find(|(_, held)| !held.hollow).map(|(part, _)| part);
            let part = if expiry.has_passed(env) || !may_keep(env) { span } else { held()? };
            Some((expiry.0, part))
        };
        self.expiries.iter().filter_map(spent).min_by_key(|(mark, _)| *mark).map(|(_, part)| part)
    }

    /// Deletes a little of what must go, and returns whether there was any. `None` while it is fetched.
    pub fn evict(&mut self, env: &mut Env) -> Option<bool> {
        let part = self.spent_part(env);
        env.disk.in_step.has_spent_cache = part.is_some();
        let Some(part) = part else { return Some(false) };
        let (covered, records) = env.disk.first_cached(part, STEP_RECORDS, STEP_LEN)?;
        self.forget(env, covered, records.iter().map(|(id, _)| *id));
        Some(true)
    }

    fn forget(&mut self, env: &mut Env, span: Span, rows: impl Iterator<Item = Id>) {
        rows.for_each(|id| env.disk.remove_cached(id));
        self.expiries.remove(span.range());
        self.save(env);
    }

    pub fn overlaps(&self, span: Span) -> bool {
        self.expiries.overlaps(&span.range())
    }

    /// The start of a span, and what a pull of that may offer. `None` while it is fetched.
    pub fn offer(&mut self, env: &mut Env, span: Span) -> Option<(Span, &Offer<(Id, Record)>)> {
        let (covered, records) = env.disk.first_cached(span, chunk_records_max(env), CHUNK_LEN_MAX)?;
        let records = records.into_iter().map(|(id, record)| (fingerprint(id, &record), (id, record)));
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
        let records = Vec::from_iter(current.filter(|(id, _)| span.contains(*id)).map(|(_, it)| it.clone()));
        if !records.is_empty() {
            env.cx.modes.note(Mode::CacheRedeemed);
        }
        records
    }

    /// Call it once that chunk is stored.
    pub fn note_stored(&mut self, env: &mut Env, tag: u64, span: Span) {
        let answered = self.offers.extract_if(.., |(_, offer)| offer.tag == tag).next();
        if let Some((part, offer)) = answered.and_then(|(offered, it)| Some((offered.overlap(span)?, it))) {
            self.forget(
                env,
                part,
                offer.records.iter().map(|(_, (id, _))| *id).filter(|id| part.contains(*id)),
            );
        }
    }

    pub fn retain_offers(&mut self, is_open: impl Fn(Span) -> bool) {
        self.offers.retain(|(span, _)| is_open(*span));
    }
}
