//! Finding the keys in which two copies of a short span differ, without listing the rest.
//!
//! The asker cuts the span into cells of a few records, and sends a *sketch*: two bytes of each cell's digest. The
//! other lists only the cells in which it differs, and gives the whole digest of the rest. So two bytes that match
//! by chance hide nothing. Each sketch has its own salt, and the next one finds that cell.
//!
//! From the switch on, that digest is a cryptographic hash of the rows as they are read, which no edit can keep.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeInclusiveSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::types::{self, Id, Record, Span, Stamp, Sum, Version};
use crate::wire::{Likeness, Sketch, Surveyed};

/// A cell costs the asker 2 bytes, and one that differs costs the other 34 for each record.
const CELL_RECORDS: usize = 4;

/// What one node has in a span.
#[derive(Clone, Debug)]
pub(crate) struct Names {
    span: Span,
    names: BTreeMap<Id, Version>,
    in_full: bool,
}

fn hash_of<'a>(names: impl Iterator<Item = (&'a Id, &'a Version)>) -> Sum {
    Sum::of_all(names.flat_map(|(id, name)| [id.0, name.bits()]).map(u128::to_be_bytes))
}

fn digest_of((id, name): (&Id, &Version)) -> u128 {
    types::digest_of(*id, *name)
}

impl Likeness {
    pub(crate) fn differs_at(&self, id: Id) -> bool {
        self.unlike.get(self.unlike.partition_point(|part| part.last < id)).is_some_and(|it| it.contains(id))
    }
}

impl Surveyed {
    pub(crate) fn is_full_at(&self, id: Id) -> bool {
        self.full.iter().any(|part| part.contains(id))
    }
}

impl Names {
    pub fn of(span: Span, records: &[(Id, Stamp, Record)], in_full: bool) -> Names {
        let names = records.iter().map(|(id, _, record)| (*id, record.name_in(in_full))).collect();
        Names { span, names, in_full }
    }

    pub fn hash(&self) -> Sum {
        hash_of(self.names.iter())
    }

    /// Up to so many cells of one width, each with its two bytes.
    fn cells(&self, count: usize, salt: u64) -> impl Iterator<Item = (Span, [u8; 2])> {
        let Span { first, last } = self.span;
        let reach = (last.0 - first.0) / count.max(1) as u128;
        let cell_from = move |first: Id| Span::new(first, Id(first.0.saturating_add(reach)).min(last));
        let next = move |cell: &Span| (cell.last < last).then(|| cell_from(cell.last.next()));
        std::iter::successors(Some(cell_from(first)), next).map(move |cell| {
            let digest = self.names.range(cell.range()).map(digest_of).fold(0, u128::wrapping_add);
            (cell, (xxh3_64_with_seed(&digest.to_be_bytes(), salt) as u16).to_be_bytes())
        })
    }

    fn digest_of_rest(&self, likeness: &Likeness) -> u128 {
        let rest = self.names.iter().filter(|(id, _)| !likeness.differs_at(**id));
        if self.in_full { hash_of(rest).bits() } else { rest.map(digest_of).fold(0, u128::wrapping_add) }
    }

    pub fn sketch(&self, salt: u64) -> Sketch {
        Sketch(self.cells(self.names.len() / CELL_RECORDS, salt).flat_map(|(_, print)| print).collect())
    }

    pub fn compare(&self, sketch: &Sketch, salt: u64) -> Likeness {
        let (theirs, _) = sketch.0.as_chunks();
        let unlike: RangeInclusiveSet<Id> = (self.cells(theirs.len(), salt).enumerate())
            .filter(|(place, (_, print))| theirs.get(*place) != Some(print))
            .map(|(_, (cell, _))| cell.range())
            .collect();
        let likeness = Likeness { unlike: unlike.iter().map(Span::from).collect(), digest_of_rest: 0 };
        Likeness { digest_of_rest: self.digest_of_rest(&likeness), ..likeness }
    }

    /// Whether what a reply has left out is indeed the same here.
    pub fn bears_out(&self, likeness: &Likeness) -> bool {
        self.digest_of_rest(likeness) == likeness.digest_of_rest
    }

    /// The keys that a reply lists with another state, and those that it would have listed, wherever it `denies` them.
    pub fn differences(&self, reply: &Surveyed, denies: impl Fn(Id) -> bool) -> BTreeSet<Id> {
        let listed: BTreeMap<_, _> = reply.listing.iter().copied().collect();
        let changed =
            listed.range(self.span.range()).filter(|(id, name)| self.names.get(id) != name.as_ref());
        let is_missing = |id: &&Id| {
            reply.likeness.as_ref().is_none_or(|it| it.differs_at(**id))
                && !listed.contains_key(id)
                && denies(**id)
        };
        changed.map(|(id, _)| id).chain(self.names.keys().filter(is_missing)).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Summary, codec};

    fn random_names(rng: &mut fastrand::Rng, span: Span, count: usize) -> Names {
        let mut name =
            || (Id(rng.u128(span.first.0..=span.last.0)), Version { boot: Boot(1), serial: rng.u64(..) });
        Names { span, names: std::iter::repeat_with(&mut name).take(count).collect(), in_full: true }
    }

    fn reply(theirs: &Names, sketch: &Sketch, salt: u64) -> Surveyed {
        let likeness = theirs.compare(sketch, salt);
        let listed = theirs.names.iter().filter(|(id, _)| likeness.differs_at(**id));
        Surveyed {
            vote: None,
            summary: Summary::default(),
            full: vec![theirs.span],
            listing: listed.map(|(id, name)| (*id, Some(*name))).collect(),
            is_under_recovery: false,
            likeness: Some(likeness),
        }
    }

    #[test]
    fn every_added_changed_and_removed_key_is_found_in_spans_of_any_width() {
        let mut rng = fastrand::Rng::with_seed(1);
        for span in [Span::ALL, Span::point(Id::MAX), Span::new(Id(5), Id(40))] {
            for (count, changes) in [(0, 0), (0, 9), (3, 3), (1_000, 0), (1_000, 3), (1_000, 900)] {
                let own = random_names(&mut rng, span, count);
                let mut theirs = own.clone();
                theirs.names.retain(|_, _| rng.usize(..count) >= changes);
                theirs
                    .names
                    .values_mut()
                    .filter(|_| rng.usize(..count) < changes)
                    .for_each(|it| it.serial ^= 1);
                theirs.names.extend(random_names(&mut rng, span, changes).names);
                let all = own.names.keys().chain(theirs.names.keys()).copied();
                let expected: BTreeSet<Id> =
                    all.filter(|id| own.names.get(id) != theirs.names.get(id)).collect();
                let (sketch, reply) = (own.sketch(7), reply(&theirs, &own.sketch(7), 7));
                assert!(own.bears_out(reply.likeness.as_ref().unwrap()));
                assert_eq!(own.differences(&reply, |_| true), expected);
                assert!(codec::encoded_len(&(sketch, reply)) < 120 + count / 2 + 300 * expected.len());
            }
        }
    }

    #[test]
    fn two_bytes_that_match_by_chance_are_found_out_and_the_next_sketch_does_better() {
        let mut rng = fastrand::Rng::with_seed(1);
        let [own, theirs] = [(); 2].map(|()| random_names(&mut rng, Span::ALL, 1));
        let likeness = |salt| theirs.compare(&own.sketch(salt), salt);
        let salt = (0..).find(|salt| likeness(*salt).unlike.is_empty()).unwrap();
        assert_eq!([salt, salt + 1].map(|salt| own.bears_out(&likeness(salt))), [false, true]);
    }

    #[test]
    fn a_sketch_that_is_cut_short_matches_nothing() {
        let own = random_names(&mut fastrand::Rng::with_seed(1), Span::ALL, 9);
        for len in 0..2 {
            assert_eq!(own.compare(&Sketch(own.sketch(7).0.slice(..len)), 7).unlike, [Span::ALL]);
        }
    }
}
