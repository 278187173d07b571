//! Before a key under an unmatched digest is merged, every copy's keys in that bucket are listed, to fill the digest.

use std::collections::BTreeMap;

use crate::rules::recovery::Trace;
use crate::rules::recovery::shortfall::{Filled, Guesses, Shortfall};
use crate::types::{Id, Span};

/// The party that has the digest, and the first ID of its bucket.
pub(super) type SurveyId = (Id, Id);

#[derive(Debug)]
enum Survey {
    /// With how many of its spans are unread, and the spans that wait to be merged.
    Open {
        shortfall: Shortfall,
        guesses: Guesses,
        unread: usize,
        waiting: Vec<Span>,
    },
    Ended(Option<Filled>),
}

#[derive(Debug, Default)]
pub(super) struct Surveys(BTreeMap<SurveyId, Survey>);

impl Surveys {
    /// Returns whether it is new. The caller then has one span of it to read.
    pub fn open(&mut self, id: SurveyId, shortfall: &Shortfall) -> bool {
        let is_new = !self.0.contains_key(&id);
        let (shortfall, (guesses, waiting)) = (shortfall.clone(), Default::default());
        self.0.entry(id).or_insert(Survey::Open { shortfall, guesses, unread: 1, waiting });
        is_new
    }

    /// Returns whether the span has to wait.
    pub fn holds_up(&mut self, id: SurveyId, span: Span) -> bool {
        let Some(Survey::Open { waiting, .. }) = self.0.get_mut(&id) else { return false };
        waiting.push(span);
        true
    }

    pub fn note_key(&mut self, id: SurveyId, key: Id, own: &Trace, all: &[Trace]) {
        if let Some(Survey::Open { guesses, .. }) = self.0.get_mut(&id) {
            guesses.add(key, own, all);
        }
    }

    /// One of its spans has been read, or else divided into `parts`. Returns the spans that need wait no longer.
    pub fn note_read(&mut self, id: SurveyId, parts: usize) -> Vec<Span> {
        let Some(Survey::Open { shortfall, guesses, unread, waiting }) = self.0.get_mut(&id) else {
            return Vec::new();
        };
        *unread = *unread + parts - 1;
        if *unread > 0 {
            return Vec::new();
        }
        let (freed, filled) = (std::mem::take(waiting), shortfall.fill(guesses));
        self.0.insert(id, Survey::Ended(filled));
        freed
    }

    pub fn filled(&self, id: SurveyId) -> Option<&Filled> {
        if let Survey::Ended(filled) = self.0.get(&id)? { filled.as_ref() } else { None }
    }
}
