//! What a new orderer has yet to read from its members.

use std::collections::{BTreeMap, VecDeque};

use crate::replica::env::Env;
use crate::replica::names::Names;
use crate::rules::Recall;
use crate::types::{Id, Span, Summary, Time};
use crate::wire::Surveyed;
use rangemap::RangeInclusiveSet;

#[derive(Clone, Debug, Default)]
pub struct CatchUp {
    /// The keys whose tips are on this node's disk.
    pub known: RangeInclusiveSet<Id>,
    /// Those of them that only digests have matched, for a seal that was found.
    pub unhashed: RangeInclusiveSet<Id>,
    /// Spans to survey, and whether by listing their keys.
    pub unsurveyed: VecDeque<(Span, bool)>,
    pub surveys: Vec<Survey>,
    /// Keys that a survey has left to be fetched.
    pub disputed: Vec<Id>,
    pub fetches: BTreeMap<Id, Fetch>,
    pub progress_at: Time,
    /// For each member that has answered a survey, whether it has had every record.
    pub is_full: BTreeMap<Id, bool>,
    /// Whether each tip is chosen, apart from the claim's own writes in flight. That lasts as long as the ballot.
    pub is_chosen: bool,
}

#[derive(Clone, Debug)]
pub struct Survey {
    pub span: Span,
    pub tag: u64,
    /// This node's own when the survey was sent. Writes since then touch known keys only.
    pub own: Summary,
    /// The same, key by key, for a survey that lists them.
    pub names: Option<Names>,
    pub replies: Vec<Surveyed>,
    /// What each node that has replied holds.
    pub summaries: BTreeMap<Id, Summary>,
    pub resend_at: Time,
    pub tries: u32,
}

#[derive(Clone, Debug)]
pub struct Fetch {
    pub tag: u64,
    /// Otherwise a request has asked for it. Those take none of the catch-up's window, or a steady load would starve it.
    pub is_disputed: bool,
    pub recall: Recall,
    /// Whether all have answered that will, and are evenly split on the record.
    pub is_tied: bool,
    pub resend_at: Time,
    pub tries: u32,
}

impl CatchUp {
    pub fn of(span: Span, now: Time) -> CatchUp {
        CatchUp { unsurveyed: [(span, false)].into(), progress_at: now, ..CatchUp::default() }
    }

    /// For a copy that a quorum has acknowledged already, by a seal or by sweeps.
    pub fn done(span: Span) -> CatchUp {
        CatchUp { known: [span.range()].into(), is_chosen: true, ..CatchUp::default() }
    }

    pub fn knows(&self, id: Id) -> bool {
        self.known.contains(&id)
    }

    pub fn has_only_fetches(&self) -> bool {
        self.unsurveyed.is_empty() && self.surveys.is_empty() && self.disputed.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.has_only_fetches() && self.fetches.is_empty()
    }

    pub fn listings_under_way(&self) -> usize {
        self.surveys.iter().filter(|survey| survey.names.is_some()).count()
    }

    pub fn restrict(&mut self, span: Span) {
        let open = self
            .surveys
            .drain(..)
            .map(|survey| (survey.span, survey.names.is_some()))
            .chain(self.unsurveyed.drain(..));
        self.unsurveyed = open.filter_map(|(part, list)| Some((part.overlap(span)?, list))).collect();
        self.disputed.retain(|id| span.contains(*id));
        self.fetches.retain(|id, _| span.contains(*id));
    }

    /// Has a key fetched, which [`Claim::pursue_catch_up`] sees to.
    pub fn want(&mut self, env: &mut Env, id: Id) -> &mut Fetch {
        let new = || Fetch {
            tag: env.cx.next_serial(),
            is_disputed: false,
            recall: Recall::default(),
            is_tied: false,
            resend_at: Time(0),
            tries: 0,
        };
        self.fetches.entry(id).or_insert_with(new)
    }
}
