//! A write that has been held up replaces none that was sent long after it. Unlike a date, that needs no right clock.

use std::time::Duration;

use super::claim::Claim;
use crate::context::Context;
use crate::rules::apply::written_by;
use crate::rules::lateness::OVERTAKING_MIN;
use crate::types::{Id, Recent, Record, Tick};
use crate::wire::{Date, RingTime};

const GENERATION_LEN: usize = 4096;
/// A younger write is taken to have been sent as it was applied.
const PROMPT_AGE_MAX: Duration = OVERTAKING_MIN.checked_div(8).unwrap();

/// Without it, old writes that are applied in a row would pass for newer than each other.
#[derive(Default)]
pub(super) struct Overtaking {
    /// For keys whose last write was old: its tick, and the latest arrival of any write up to it.
    old_writes: Recent<Id, (Tick, RingTime)>,
}

impl Overtaking {
    /// Whether a write with this date may turn a key's `tip` into `next`. If so, it is taken to.
    pub fn admits(
        &mut self,
        cx: &Context,
        claim: &Claim,
        date: &Date,
        id: Id,
        [tip, next]: [Option<&Record>; 2],
    ) -> bool {
        let (now, arrived) = (cx.ring_clock.at(cx.pace.real_now()), date.arrived_at());
        if now.lead_over(arrived) < PROMPT_AGE_MAX.as_micros() as i64 {
            return true;
        }
        let [before, after] = [tip, next].map(|it| written_by(it, Tick::default()));
        if after == before {
            return true;
        }
        let known = self.old_writes.peek(&id).filter(|(tick, _)| *tick == before).map(|(_, latest)| *latest);
        let latest = known.unwrap_or_else(|| {
            // Only a change has its time noted. A tick is never earlier.
            let trail = tip.and_then(|it| it.trail.as_ref()).filter(|it| it.tick == before);
            let time = trail.and_then(|it| it.time()).unwrap_or(before);
            let age = claim.ticker.date().unwrap_or(cx.mark().into()) - time;
            RingTime(now.0.wrapping_sub(age.as_micros() as u64))
        });
        let is_admitted = !(date.is_overtaken_by(latest) && cx.config.refuses_overtaken_writes);
        if is_admitted {
            let entry = (after, latest.or_later(arrived));
            *self.old_writes.touch(id, GENERATION_LEN, || entry, |_| 1) = entry;
        }
        is_admitted
    }
}
