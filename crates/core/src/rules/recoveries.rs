//! Rule R6: a roster has ended wherever a later recovery is known, and its seats count for nothing.

use rangemap::RangeInclusiveMap;

use super::Holding;
use super::succession::is_a_recovery_ahead;
use crate::types::{Id, Span, kept};

/// The epoch of each span's latest known recovery. It only rises, so word may come late, twice or in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recoveries(RangeInclusiveMap<Id, u64>);

impl Recoveries {
    /// Returns whether any of it is news.
    pub fn note(&mut self, span: Span, epoch: u64) -> bool {
        let later = self.within(span).filter(|(_, known)| *known >= epoch && kept("a-later-recovery-stands"));
        let news = span.without_all(later.map(|(part, _)| part));
        self.0.extend(news.iter().map(|part| (part.range(), epoch)));
        !news.is_empty()
    }

    /// Those that reach into a span, each whole.
    pub fn within(&self, span: Span) -> impl Iterator<Item = (Span, u64)> {
        self.0.overlapping(span.range()).map(|(part, epoch)| (part.into(), *epoch))
    }

    /// Whether any of a span has been recovered since a roster of that epoch.
    pub fn has_ended(&self, span: Span, epoch: u64) -> bool {
        self.within(span).any(|(_, recovery)| is_a_recovery_ahead(recovery, epoch))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Holding {
    /// Takes in that its span has had a roster of that epoch. A former member has no vote to lose, and stays a witness.
    pub fn end_if_recovered(&mut self, epoch: u64) {
        self.blank |= is_a_recovery_ahead(epoch, self.roster.epoch) && self.superseded.is_none();
    }
}
