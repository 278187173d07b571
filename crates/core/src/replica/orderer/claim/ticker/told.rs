//! The young [`Dates`] that an orderer's beats tell its members. Without them each new orderer would wait a tag's whole life again.

use super::dates::Dates;
use crate::replica::env::Env;
use crate::replica::orderer::claim::Claim;
use crate::types::{Past, Span, kept};
use crate::wire::Closed;

struct Told {
    span: Span,
    /// A recovery may put the ticks back.
    recovered_at: u64,
    dates: Dates,
}

#[derive(Default)]
pub(in crate::replica::orderer) struct ToldDates(Vec<Told>);

impl ToldDates {
    /// For a beat that this member has admitted.
    pub fn hear(&mut self, env: &Env, span: Span, closed: &[Closed]) {
        let Some((_, held)) = env.disk.slots.holding(span.first).filter(|_| !closed.is_empty()) else {
            return;
        };
        let dates = Dates::told(closed, &env.cx.ring_clock, env.cx.pace.real_now());
        self.0.retain(|it| it.span.overlap(span).is_none());
        self.0.push(Told { span, recovered_at: held.roster.recovered_at, dates });
    }

    pub fn hand_to(&mut self, env: &Env, claim: &mut Claim) {
        let fits =
            |it: &&mut Told| it.span.covers(claim.span) && it.recovered_at == claim.roster.recovered_at;
        if let Some(told) = self.0.iter_mut().find(fits).filter(|_| kept("young-dates-are-handed-on")) {
            let now = env.cx.pace.real_now();
            told.dates.follow(&env.cx.ring_clock, now);
            claim.ticker.dates.inherit(&told.dates, now);
        }
    }

    pub fn tidy(&mut self, env: &Env) {
        self.0.retain(|it| it.dates.has_younger_than(Past::OLD_AGE, env.cx.pace.real_now()));
    }
}
