//! The spans that this node has been asked to copy, and so may have been seated in without hearing of it.
//!
//! On an old disk, the roster that seated it may have ended long ago. So after a restart the node asks the ring.

use std::time::Duration;

use rangemap::RangeInclusiveSet;

use crate::replica::clearance::Clearance;
use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::rules::Slot;
use crate::rules::offered::Offer;
use crate::types::{Id, Span, Time, kept, secs};
use crate::wire::Route;

/// By then a node has heard of every live roster that names it.
const HEARD_AFTER: Duration = secs(600);
/// By then no orderer seals on an earlier run's word, and members show the seals that were on their way.
const ASK_AFTER: Duration = secs(5);
const OFFERS_MAX: usize = 64;

#[derive(Clone, PartialEq)]
struct Question {
    offered: Vec<Span>,
    /// Such a node may have stopped before it had saved its first offer.
    holds_nothing: bool,
}

pub(super) struct Offers {
    of_earlier_runs: Vec<Offer>,
    /// Each with when it was last made.
    of_this_run: Vec<(Offer, Time)>,
    began: Time,
    clearance: Option<(Question, Clearance)>,
    /// The epochs that quorums have shown this run unsealed, and without it.
    unsealed: Vec<Offer>,
    /// Whether the ring has answered, or been given up on.
    is_clear: bool,
    has_news: bool,
}

fn unanswered(env: &Env, (span, asked_in): Offer) -> impl Iterator<Item = Span> {
    let is_answered = move |slot: &Slot| match slot {
        Slot::Held(holding) => holding.roster.epoch > asked_in,
        Slot::Fence(epoch) => *epoch > asked_in,
    };
    let parts = env.disk.slots.parts(span).into_iter();
    parts.filter(move |(_, slot)| !slot.as_ref().is_some_and(is_answered)).map(|(part, _)| part)
}

impl Offers {
    pub fn load(env: &mut Env) -> Offers {
        Offers {
            of_earlier_runs: env.disk.meta(Meta::Offers).unwrap_or_default(),
            of_this_run: Vec::new(),
            began: env.cx.now,
            clearance: None,
            unsealed: Vec::new(),
            is_clear: env.cx.config.gateway,
            has_news: false,
        }
    }

    pub fn note(&mut self, Route { span, roster, .. }: &Route, now: Time) {
        let offer = (*span, roster.epoch);
        self.has_news |= self.of_this_run.extract_if(.., |(known, _)| *known == offer).count() == 0;
        self.of_this_run.push((offer, now));
        self.of_this_run.drain(..self.of_this_run.len().saturating_sub(OFFERS_MAX));
    }

    pub fn has_heard_all(&self, env: &Env) -> bool {
        env.cx.now - self.began >= HEARD_AFTER
    }

    pub fn tidy(&mut self, env: &Env) {
        self.is_clear |= self.has_heard_all(env);
        let is_open = |offer| unanswered(env, offer).next().is_some();
        let count = self.of_earlier_runs.len() + self.of_this_run.len();
        let has_heard_all = self.has_heard_all(env);
        self.of_earlier_runs.retain(|offer| !has_heard_all && is_open(*offer));
        self.unsealed.retain(|(span, _)| self.of_earlier_runs.iter().any(|it| it.0.overlap(*span).is_some()));
        self.of_this_run.retain(|(offer, since)| env.cx.now - *since < HEARD_AFTER && is_open(*offer));
        self.has_news |= self.of_earlier_runs.len() + self.of_this_run.len() < count;
    }

    /// Where an earlier run may have a seat, if anywhere.
    fn question(&self, env: &Env) -> Option<Question> {
        if self.is_clear || env.disk.history.boots().len() == 1 {
            return None;
        }
        let parts = self.of_earlier_runs.iter().flat_map(|offer| unanswered(env, *offer));
        let offered =
            parts.map(Span::range).collect::<RangeInclusiveSet<Id>>().iter().map(Span::from).collect();
        Some(Question { offered, holds_nothing: !env.disk.slots.holds_any() })
            .filter(|question| question.holds_nothing || !question.offered.is_empty())
    }

    /// The spans that may seat an earlier run, and have yet to answer.
    pub fn open_spans(&self, env: &Env) -> Vec<Span> {
        match (self.question(env), &self.clearance) {
            (None, _) => Vec::new(),
            _ if !kept("each-range-answers-for-itself") => vec![Span::ALL],
            (Some(question), Some((about, clearance))) if question == *about => clearance.rest(),
            (Some(Question { holds_nothing: true, .. }), _) => vec![Span::ALL],
            (Some(Question { offered, .. }), _) => offered,
        }
    }

    /// The offered spans that have answered. A seal that few members have may yet be finished there.
    pub fn unsealed(&self, env: &Env) -> Vec<Offer> {
        let open = self.of_earlier_runs.iter().flat_map(|offer| unanswered(env, *offer));
        let shown = |part: Span| {
            self.unsealed.iter().filter_map(move |(span, epoch)| Some((part.overlap(*span)?, *epoch)))
        };
        open.flat_map(shown).filter(|_| kept("an-answered-offer-stays-open-above")).collect()
    }

    /// A roster that names this node is taken up, which answers its offer.
    pub fn pursue(&mut self, env: &mut Env) {
        let shown = self.clearance().map(Clearance::take_unsealed);
        self.unsealed.extend(shown.into_iter().flatten());
        let question = self.question(env);
        self.clearance.take_if(|(about, _)| Some(&*about) != question.as_ref());
        if let Some(question) = question
            && env.cx.now - self.began >= ASK_AFTER
            && kept("an-offer-is-followed-up")
        {
            let begin = || (question.clone(), Clearance::of(env, &question.offered, question.holds_nothing));
            self.is_clear = self.clearance.get_or_insert_with(begin).1.pursue(env);
        }
    }

    pub fn clearance(&mut self) -> Option<&mut Clearance> {
        self.clearance.as_mut().map(|(_, clearance)| clearance)
    }

    pub fn save(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            let all = self.of_this_run.iter().rev().map(|(offer, _)| offer).chain(&self.of_earlier_runs);
            disk.set_meta(Meta::Offers, &all.take(OFFERS_MAX).collect::<Vec<_>>());
        }
    }
}
