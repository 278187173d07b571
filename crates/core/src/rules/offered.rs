//! Rule 7, for a node's earlier runs: where a seat of one of them is still not blank.
//!
//! A run that was asked to copy a span may have been seated there without hearing of it. An old disk looks the same, and
//! may have voted there since. But no earlier run can have voted above an epoch that a quorum has shown this one unsealed.

use std::cmp::Reverse;

use minicbor::{Decode, Encode};
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::types::{Id, Span};

/// A span, and an epoch above which an earlier run may have a seat there.
pub type Offer = (Span, u64);

/// No two overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Offered(#[n(0)] Vec<Offer>);

impl FromIterator<Offer> for Offered {
    fn from_iter<I: IntoIterator<Item = Offer>>(offers: I) -> Offered {
        let mut offers = Vec::from_iter(offers);
        offers.sort_by_key(|(_, above)| Reverse(*above));
        let lowest =
            RangeInclusiveMap::from_iter(offers.into_iter().map(|(span, above)| (span.range(), above)));
        Offered(lowest.iter().map(|(part, above)| (part.into(), *above)).collect())
    }
}

impl Offered {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a roster of that epoch may answer an offer, in all of the span.
    pub fn covers(&self, span: Span, epoch: u64) -> bool {
        let open = self.0.iter().filter(|(_, above)| *above < epoch).map(|(part, _)| part.range());
        open.collect::<RangeInclusiveSet<Id>>().gaps(&span.range()).next().is_none()
    }

    /// What both allow.
    pub fn within(&self, other: &Offered) -> Offered {
        let both =
            |(own, above): &Offer, (span, epoch): &Offer| Some((own.overlap(*span)?, *above.max(epoch)));
        self.0.iter().flat_map(|own| other.0.iter().filter_map(move |it| both(own, it))).collect()
    }
}

/// A node is asked to copy in epoch 1. Epoch 2 seats that run, and epoch 3 drops it. Its disk may go back at any time.
#[cfg(test)]
mod model {
    use std::collections::HashSet;

    use super::*;

    const SEATING: u64 = 2;

    #[derive(Clone, PartialEq, Eq, Hash)]
    struct Disk {
        offered: Offered,
        has_seat: bool,
    }

    #[derive(Clone, PartialEq, Eq, Hash)]
    struct World {
        epoch: u64,
        disk: Disk,
        backup: Option<Disk>,
        has_voted: bool,
        was_restored: bool,
        /// Since the disk last went back. It then no longer counts as the one old disk that rule 1 pays for.
        has_asked: bool,
    }

    impl World {
        fn would_vote(&self) -> bool {
            !self.disk.has_seat && self.disk.offered.covers(Span::ALL, SEATING)
        }

        fn take_seat(&mut self) {
            self.has_voted |= self.would_vote();
            self.disk.has_seat = true;
        }
    }

    const EVENTS: [fn(&mut World); 5] = [
        |it| it.epoch = (it.epoch + 1).min(SEATING + 1),
        |it| it.backup = Some(it.disk.clone()),
        |it| {
            if let Some(backup) = it.backup.clone() {
                (it.disk, it.was_restored, it.has_asked) = (backup, true, false);
            }
        },
        |it| {
            if it.epoch >= SEATING {
                it.take_seat();
            }
        },
        |it| {
            if it.epoch == SEATING {
                it.take_seat()
            } else {
                it.disk.offered = it.disk.offered.within(&Offered(vec![(Span::ALL, it.epoch)]))
            }
            it.has_asked = true;
        },
    ];

    #[test]
    fn a_sound_disk_keeps_its_vote_and_one_that_has_asked_votes_twice_in_no_seat() {
        let disk = Disk { offered: Offered(vec![(Span::ALL, 0)]), has_seat: false };
        let first =
            World { epoch: 1, disk, backup: None, has_voted: false, was_restored: false, has_asked: false };
        let (mut seen, mut open) = (HashSet::from([first.clone()]), vec![first]);
        while let Some(world) = open.pop() {
            assert!(
                !(world.has_asked && world.has_voted && world.would_vote()),
                "an old disk passes for intact"
            );
            let is_sound = !world.was_restored && world.epoch == SEATING;
            assert!(!is_sound || world.has_voted || world.would_vote(), "a sound disk is blank");
            for event in EVENTS {
                let mut next = world.clone();
                event(&mut next);
                open.extend(seen.insert(next.clone()).then_some(next));
            }
        }
        assert!(seen.iter().any(|it| it.has_asked && it.has_voted && !it.disk.has_seat));
    }
}
