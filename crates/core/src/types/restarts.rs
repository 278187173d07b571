//! What a roster remembers of the seals before it that rested on restarted members.
//!
//! Those may all have been on old disks. Only a member that missed the seal can tell, and it may return after they
//! have gone. So their word on where their disks began is handed down with the range.

use minicbor::{Decode, Encode};
use rangemap::RangeInclusiveMap;

use crate::types::{Progress, Span};

/// Every copy of a roster carries them, so older ones are forgotten.
const SEALS_MAX: usize = 4;

/// A run, and how far its disk had come when it began.
pub type Opening = (u32, Progress);

#[derive(Clone, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
struct Seal {
    /// What is left of its span.
    #[n(0)] span: Span,
    /// That of the roster which it ended.
    #[n(1)] epoch: u64,
    /// Those of the runs that had restarted.
    #[n(2)] openings: Vec<Opening>,
}

#[derive(Clone, Default, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Restarts {
    /// The latest comes first.
    #[n(0)] seals: Vec<Seal>,
    /// Spans that cover every seal that was crowded out, each with an epoch no lower than theirs.
    #[n(1)] forgotten: Vec<(Span, u64)>,
}

/// Earlier releases pass a roster on without it, and that is still the same roster.
impl PartialEq for Restarts {
    fn eq(&self, _: &Restarts) -> bool {
        true
    }
}

impl Restarts {
    pub fn is_empty(&self) -> bool {
        self.seals.is_empty() && self.forgotten.is_empty()
    }

    fn trimmed(self) -> Restarts {
        let (mut seals, mut forgotten) = (Vec::<Seal>::new(), self.forgotten);
        for seal in self.seals {
            let touches =
                |it: Span| it.abuts(seal.span) || seal.span.abuts(it) || it.overlap(seal.span).is_some();
            match seals.iter_mut().find(|it| it.openings == seal.openings && touches(it.span)) {
                Some(same) => {
                    (same.span, same.epoch) = cover((same.span, same.epoch), (seal.span, seal.epoch))
                }
                None => seals.push(seal),
            }
        }
        forgotten.extend(seals.drain(SEALS_MAX.min(seals.len())..).map(|seal| (seal.span, seal.epoch)));
        forgotten.sort_by_key(|(_, epoch)| *epoch);
        let highest =
            RangeInclusiveMap::from_iter(forgotten.drain(..).map(|(span, epoch)| (span.range(), epoch)));
        let mut parts = highest.iter().map(|(part, epoch)| (Span::from(part), *epoch));
        forgotten.extend(parts.by_ref().take(SEALS_MAX - 1));
        forgotten.extend(parts.reduce(cover));
        Restarts { seals, forgotten }
    }

    fn within(&self, span: Span) -> Restarts {
        let seals =
            self.seals.iter().filter_map(|it| Some(Seal { span: span.overlap(it.span)?, ..it.clone() }));
        let forgotten =
            self.forgotten.iter().filter_map(|(part, epoch)| Some((span.overlap(*part)?, *epoch)));
        Restarts { seals: seals.collect(), forgotten: forgotten.collect() }
    }

    /// For the roster that follows one of that epoch.
    pub fn followed_by(&self, span: Span, epoch: u64, openings: Option<Vec<Opening>>) -> Restarts {
        let mut next = self.within(span);
        next.seals.splice(..0, openings.map(|openings| Seal { span, epoch, openings }));
        next.trimmed()
    }

    /// Neither parent crowds out the other's latest.
    pub fn merged(parents: [(Span, &Restarts); 2]) -> Restarts {
        let parents = parents.map(|(span, it)| it.within(span));
        let forgotten = parents.iter().flat_map(|it| it.forgotten.clone()).collect();
        let mut seals = Vec::from_iter(parents.into_iter().flat_map(|it| it.seals.into_iter().enumerate()));
        seals.sort_by_key(|(age, _)| *age);
        Restarts { seals: seals.into_iter().map(|(_, seal)| seal).collect(), forgotten }.trimmed()
    }

    /// Whether a seal of the span may have been crowded out that came after its roster of that epoch.
    pub fn may_have_lost_some_since(&self, epoch: u64, span: Span) -> bool {
        self.within(span).forgotten.iter().any(|(_, ended)| *ended >= epoch)
    }

    /// The runs that have sealed a part of the span since an `earlier` roster of it.
    pub fn since(&self, earlier: &Restarts, span: Span) -> impl Iterator<Item = Opening> {
        let is_new = |opening: &Opening| !earlier.seals.iter().any(|known| known.openings.contains(opening));
        self.within(span).seals.into_iter().flat_map(|seal| seal.openings).filter(is_new)
    }
}

fn cover((one, one_epoch): (Span, u64), (other, other_epoch): (Span, u64)) -> (Span, u64) {
    (Span::new(one.first.min(other.first), one.last.max(other.last)), one_epoch.max(other_epoch))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Id, RosterInfo, codec, test_peer};

    const LEFT: Span = Span { first: Id(0), last: Id(9) };
    const RIGHT: Span = Span { first: Id(10), last: Id(19) };

    fn after(earlier: &Restarts, span: Span, runs: impl IntoIterator<Item = u32>) -> Restarts {
        let opening = |run| Some(vec![(run, Progress { life: 1, batches: 1 })]);
        runs.into_iter().fold(earlier.clone(), |all, run| all.followed_by(span, run.into(), opening(run)))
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
    fn a_seal_that_a_merge_crowds_out_is_missed_in_its_own_span_also_after_a_split() {
        let parent = after(&Restarts::default(), Span::ALL, [1]);
        let merged =
            Restarts::merged([(LEFT, &after(&parent, LEFT, 2..=4)), (RIGHT, &after(&parent, RIGHT, [5]))]);
        assert_eq!(runs_since(&merged, &parent, LEFT), [4, 3]);
        for later in [merged.followed_by(LEFT, 6, None), merged] {
            let misses = [(2, LEFT), (3, LEFT), (2, RIGHT)]
                .map(|(epoch, span)| later.may_have_lost_some_since(epoch, span));
            assert_eq!(misses, [true, false, false]);
        }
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
