//! What a roster remembers of the seals before it that rested on restarted members.
//!
//! Those may all have been on old disks. Only a member that missed the seal can tell, and it may return after they
//! have gone. So their word on where their disks began is handed down with the range.

use minicbor::{Decode, Encode};

use crate::types::{Progress, Span};

/// Every copy of a roster carries them, so older ones are forgotten.
const SEALS_MAX: usize = 4;

/// A run, and how far its disk had come when it began.
pub type Opening = (u32, Progress);

/// For each seal, what is left of its span and the runs that had restarted. The latest comes last.
#[derive(Clone, Default, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Restarts(#[n(0)] Vec<(Span, Vec<Opening>)>);

/// Earlier releases pass a roster on without it, and that is still the same roster.
impl PartialEq for Restarts {
    fn eq(&self, _: &Restarts) -> bool {
        true
    }
}

impl Restarts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes them from the latest back.
    fn latest(seals: impl Iterator<Item = (Span, Vec<Opening>)>) -> Restarts {
        let mut kept = Vec::<(Span, Vec<Opening>)>::new();
        for (span, openings) in seals {
            let touches =
                |other: Span| other.abuts(span) || span.abuts(other) || other.overlap(span).is_some();
            match kept.iter_mut().find(|(other, same)| *same == openings && touches(*other)) {
                Some((other, _)) => {
                    *other = Span::new(other.first.min(span.first), other.last.max(span.last))
                }
                None => kept.push((span, openings)),
            }
        }
        Restarts(kept.into_iter().take(SEALS_MAX).rev().collect())
    }

    /// From the latest back.
    fn within(&self, span: Span) -> impl Iterator<Item = (Span, Vec<Opening>)> {
        self.0.iter().rev().filter_map(move |(part, openings)| Some((span.overlap(*part)?, openings.clone())))
    }

    pub fn followed_by(&self, span: Span, openings: Option<Vec<Opening>>) -> Restarts {
        Restarts::latest(openings.map(|openings| (span, openings)).into_iter().chain(self.within(span)))
    }

    /// Neither parent crowds out the other's latest.
    pub fn merged(parents: [(Span, &Restarts); 2]) -> Restarts {
        let mut seals = Vec::from_iter(parents.iter().flat_map(|(span, it)| it.within(*span).enumerate()));
        seals.sort_by_key(|(age, _)| *age);
        Restarts::latest(seals.into_iter().map(|(_, seal)| seal))
    }

    /// Whether there have been so many since an `earlier` roster that the first may be forgotten.
    pub fn may_have_lost_some_since(&self, earlier: &Restarts) -> bool {
        self.0.len() >= SEALS_MAX && self.0.iter().all(|(_, new)| earlier.0.iter().all(|(_, old)| old != new))
    }

    /// The runs that have sealed a part of the span since an `earlier` roster of it.
    pub fn since(&self, earlier: &Restarts, span: Span) -> impl Iterator<Item = Opening> {
        let is_new = |opening: &Opening| !earlier.0.iter().any(|(_, known)| known.contains(opening));
        self.within(span).flat_map(|(_, openings)| openings).filter(is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Id, RosterInfo, codec, test_peer};

    const LEFT: Span = Span { first: Id(0), last: Id(9) };
    const RIGHT: Span = Span { first: Id(10), last: Id(19) };

    fn after(earlier: &Restarts, span: Span, runs: impl IntoIterator<Item = u32>) -> Restarts {
        let opening = |run| Some(vec![(run, Progress { life: 1, batches: 1 })]);
        runs.into_iter().fold(earlier.clone(), |all, run| all.followed_by(span, opening(run)))
    }

    fn runs_since(later: &Restarts, earlier: &Restarts, span: Span) -> Vec<u32> {
        later.since(earlier, span).map(|(run, _)| run).collect()
    }

    #[test]
    fn a_merge_brings_back_no_seal_that_a_span_had_forgotten() {
        let (none, parent) = (Restarts::default(), after(&Restarts::default(), Span::ALL, [1]));
        let left = after(&parent, LEFT, 2..=5);
        assert_eq!(runs_since(&left, &none, LEFT), [5, 4, 3, 2]);
        let merged = Restarts::merged([(LEFT, &left), (RIGHT, &parent)]);
        assert!(runs_since(&merged, &left, LEFT).is_empty());
        assert_eq!(runs_since(&merged, &none, RIGHT), [1]);
    }

    #[test]
    fn one_restart_of_two_ranges_takes_one_place_once_they_merge() {
        let none = Restarts::default();
        let merged =
            Restarts::merged([(LEFT, &after(&none, LEFT, 1..=4)), (RIGHT, &after(&none, RIGHT, 1..=4))]);
        assert_eq!([LEFT, RIGHT].map(|span| runs_since(&merged, &none, span)), [[4, 3, 2, 1]; 2]);
    }

    #[test]
    fn a_roster_is_read_back_with_its_restarts() {
        let none = Restarts::default();
        let sent =
            RosterInfo { restarts: after(&none, LEFT, [7]), ..RosterInfo::first(vec![test_peer(1, "a")]) };
        let read: RosterInfo = minicbor::decode(&codec::encode(&sent)).unwrap();
        assert_eq!(runs_since(&read.restarts, &none, LEFT), [7]);
    }
}
