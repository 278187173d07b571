//! The spans that this node has been asked to copy, and so may have been seated in without hearing of it.

use std::time::Duration;

use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Span, Time, secs};
use crate::wire::Route;

/// By then a node has heard of every live roster that names it.
pub(super) const HEARD_AFTER: Duration = secs(600);
const OFFERS_MAX: usize = 64;

/// A span, and the epoch of the roster that asked.
type Offer = (Span, u64);

pub(super) struct Offers {
    of_earlier_runs: Vec<Offer>,
    /// Each with when it was last made.
    of_this_run: Vec<(Offer, Time)>,
    began: Time,
    has_news: bool,
}

fn is_answered(env: &Env, (span, asked_in): Offer) -> bool {
    env.disk.slots.parts(span).into_iter().all(|(_, slot)| match slot {
        Some(Slot::Held(holding)) => holding.roster.epoch > asked_in,
        Some(Slot::Fence(epoch)) => epoch > asked_in,
        None => false,
    })
}

impl Offers {
    pub fn load(env: &mut Env) -> Offers {
        let of_earlier_runs = env.disk.meta(Meta::Offers).unwrap_or_default();
        Offers { of_earlier_runs, of_this_run: Vec::new(), began: env.cx.now, has_news: false }
    }

    /// A founder's first roster covers the whole ring, so a node that holds anything has heard what followed it.
    pub fn note(&mut self, Route { span, roster, .. }: &Route, now: Time) {
        let offer = (*span, roster.epoch);
        if !roster.is_founders_first() {
            self.has_news |= self.of_this_run.extract_if(.., |(known, _)| *known == offer).count() == 0;
            self.of_this_run.push((offer, now));
            self.of_this_run.drain(..self.of_this_run.len().saturating_sub(OFFERS_MAX));
        }
    }

    pub fn tidy(&mut self, env: &Env) {
        let is_open = |offer, since| env.cx.now - since < HEARD_AFTER && !is_answered(env, offer);
        let count = self.of_earlier_runs.len() + self.of_this_run.len();
        self.of_earlier_runs.retain(|offer| is_open(*offer, self.began));
        self.of_this_run.retain(|(offer, since)| is_open(*offer, *since));
        self.has_news |= self.of_earlier_runs.len() + self.of_this_run.len() < count;
    }

    pub fn may_seat_an_earlier_run(&self) -> bool {
        !self.of_earlier_runs.is_empty()
    }

    pub fn save(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            let all = self.of_this_run.iter().rev().map(|(offer, _)| offer).chain(&self.of_earlier_runs);
            disk.set_meta(Meta::Offers, &all.take(OFFERS_MAX).collect::<Vec<_>>());
        }
    }
}
