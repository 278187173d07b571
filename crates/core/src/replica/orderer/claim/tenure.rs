//! A claim's [`Term`], which spares its writes while news of a break goes round, as when a cut heals.

use std::time::Duration;

use super::Claim;
use crate::replica::env::Env;
use crate::rules::lateness::Term;
use crate::types::{Boot, Time, kept, secs};
use crate::wire::Timeline;

/// By then a member that has restarted has made its break, and entry nodes have heard of one.
const TERM_DELAY: Duration = secs(2);

#[derive(Clone, Debug, Default)]
pub struct Tenure {
    term: Option<Term>,
    /// When the next begins, if anything has changed.
    renew_at: Option<Time>,
}

impl Tenure {
    pub fn join(&mut self, other: &Tenure) {
        self.term.take_if(|own| Some(&*own) != other.term.as_ref());
    }
}

impl Claim {
    fn runs(&self) -> impl Iterator<Item = Boot> {
        self.followers.iter().map(|it| it.peer.boot)
    }

    /// For a claim that has its promises.
    pub fn review_tenure(&mut self, env: &Env) {
        let (clock, now) = (&env.cx.ring_clock, env.cx.now);
        let Some(timeline) = clock.timeline().filter(|_| !clock.holds_writes()) else { return };
        let is_current = |it: &Term| {
            (&it.timeline, it.setbacks) == (timeline, clock.setbacks)
                && self.runs().eq(it.runs.iter().copied())
        };
        if self.tenure.term.as_ref().is_some_and(is_current) {
            self.tenure.renew_at = None;
        } else if now >= *self.tenure.renew_at.get_or_insert(now + TERM_DELAY) {
            let term =
                Term { timeline: timeline.clone(), runs: self.runs().collect(), setbacks: clock.setbacks };
            self.tenure = Tenure { term: Some(term), renew_at: None };
        }
    }

    pub fn timeline_of_term(&self, env: &Env) -> Option<&Timeline> {
        let stands = |it: &&Term| it.stands(&Vec::from_iter(self.runs()), env.cx.ring_clock.setbacks);
        Some(
            &self
                .tenure
                .term
                .as_ref()
                .filter(stands)
                .filter(|_| kept("a-term-outlasts-news-of-a-break"))?
                .timeline,
        )
    }
}
