//! Before a key under an unmatched digest is merged, every copy's keys in that bucket are listed, to fill the digest.

use std::collections::{BTreeMap, VecDeque};

use super::roll::Roll;
use crate::rules::recovery::Trace;
use crate::rules::recovery::doubts::Headcount;
use crate::rules::recovery::shortfall::{Filled, Guesses, Search, Shortfall};
use crate::types::{Id, Span};

/// The range serves nothing meanwhile, so wide damage must not be searched for hours.
const FAILURES_MAX: usize = 96;

/// The party that has the digest, and the first ID of its bucket.
pub(super) type SurveyId = (Id, Id);

#[derive(Debug)]
enum Survey {
    /// With how many of its spans are unread, and the spans that wait to be merged.
    Open {
        guesses: Guesses,
        headcount: Headcount,
        unread: usize,
        waiting: Vec<Span>,
    },
    Filled(Filled),
    Unfilled(Headcount),
}

#[derive(Debug, Default)]
pub(super) struct Surveys {
    all: BTreeMap<SurveyId, Survey>,
    /// The long searches that have yet to be made.
    searches: VecDeque<(SurveyId, Search)>,
    /// How many have failed since one succeeded.
    failures: usize,
}

impl Surveys {
    /// Returns whether it is new. The caller then has one span of it to read.
    pub fn open(&mut self, id: SurveyId, shortfall: &Shortfall) -> bool {
        let is_new = !self.all.contains_key(&id);
        let (headcount, (guesses, waiting)) = (Headcount::new(shortfall), Default::default());
        self.all.entry(id).or_insert(Survey::Open { guesses, headcount, unread: 1, waiting });
        is_new
    }

    /// Returns whether the span has to wait.
    pub fn holds_up(&mut self, id: SurveyId, span: Span) -> bool {
        let Some(Survey::Open { waiting, .. }) = self.all.get_mut(&id) else { return false };
        waiting.push(span);
        true
    }

    pub fn note_key(&mut self, id: SurveyId, parties: &Roll, key: Id, all: &[Trace]) {
        if let Some(Survey::Open { guesses, headcount, .. }) = self.all.get_mut(&id)
            && let Some((holder, own)) = parties.iter().zip(all).find(|(party, _)| party.peer.id() == id.0)
        {
            headcount.add(&parties.survivors_at(key), all, holder.as_of);
            guesses.add(key, own, all);
        }
    }

    /// One of its spans has been read, or else divided into `parts`. Returns the spans that need wait no longer.
    pub fn note_read(&mut self, id: SurveyId, parts: usize) -> Vec<Span> {
        let Some(Survey::Open { unread, .. }) = self.all.get_mut(&id) else { return Vec::new() };
        *unread = *unread + parts - 1;
        if *unread > 0 { Vec::new() } else { self.search(id, Search::Quick) }
    }

    pub fn has_searches(&self) -> bool {
        !self.searches.is_empty()
    }

    /// Makes one long search. Returns the spans that need wait no longer.
    pub fn search_on(&mut self) -> Vec<Span> {
        let count =
            if self.failures < FAILURES_MAX { self.searches.len().min(1) } else { self.searches.len() };
        Vec::from_iter(self.searches.drain(..count))
            .into_iter()
            .flat_map(|(id, it)| self.search(id, it))
            .collect()
    }

    fn search(&mut self, id: SurveyId, search: Search) -> Vec<Span> {
        let Some(Survey::Open { guesses, headcount, waiting, .. }) = self.all.get_mut(&id) else {
            return Vec::new();
        };
        let shortfall = &headcount.digest;
        let is_hopeless = headcount.lost_graves() > 0 || shortfall.is_hopeless(guesses);
        let (is_quick, has_hope) = (search == Search::Quick, self.failures < FAILURES_MAX && !is_hopeless);
        let filled = (is_quick || has_hope).then(|| shortfall.fill(guesses, search)).flatten();
        if !is_quick {
            self.failures = if filled.is_some() { 0 } else { self.failures + 1 };
        }
        if filled.is_none() && has_hope && Search::LONG.last() != Some(&search) {
            self.searches.extend(Search::LONG.into_iter().filter(|_| is_quick).map(|search| (id, search)));
            return Vec::new();
        }
        let (freed, unfilled) = (std::mem::take(waiting), Survey::Unfilled(headcount.clone()));
        self.all.insert(id, filled.map_or(unfilled, Survey::Filled));
        freed
    }

    pub fn filled(&self, id: SurveyId) -> Option<&Filled> {
        if let Survey::Filled(filled) = self.all.get(&id)? { Some(filled) } else { None }
    }

    pub fn unfilled(&self, id: SurveyId) -> Option<&Headcount> {
        if let Survey::Unfilled(headcount) = self.all.get(&id)? { Some(headcount) } else { None }
    }

    /// How many deleted keys the unfilled digests count, and can't name.
    pub fn deleted(&self) -> u64 {
        self.all.keys().filter_map(|id| self.unfilled(*id)).map(Headcount::deleted).sum()
    }
}

#[test]
fn digests_that_nothing_fills_take_few_long_searches_and_none_while_a_listing_is_handled() {
    let (mut surveys, mut freed) = (Surveys::default(), 0);
    for bucket in 0..1000 {
        let (id, span) = ((Id(1), Id(bucket)), Span::point(Id(bucket)));
        surveys.open(
            id,
            &Shortfall {
                bucket: span,
                missing: 1,
                stamps: Vec::new(),
                count: bucket as u64 % 2,
                live: 1,
                graves: 0,
                is_unharmed: true,
                is_current: true,
            },
        );
        assert!(surveys.holds_up(id, span));
        freed += surveys.note_read(id, 0).len();
    }
    assert_eq!((freed, surveys.failures), (500, 0));
    freed += (0..=FAILURES_MAX).map(|_| surveys.search_on().len()).sum::<usize>();
    assert!(freed == 1000 && !surveys.has_searches());
}
