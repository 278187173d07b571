//! Makes a salvaged digest whole with other copies' records, and so learns what its bucket had.
//!
//! A digest is the sum of its records' hashes, so this is a search for a subset with a given sum. It tries at most
//! 2^37 of them against 128 bits, so whatever matches is what the bucket had.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::Trace;
use crate::types::{Id, Span, Stamp, kept};

/// For each half of the guesses. That is every subset of 36 guesses, and any four of 1,400.
const SUBSETS_MAX: usize = 1 << 18;
const GUESSES_MAX: usize = 1 << 14;

/// A salvaged digest that its own copy's records don't match.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Shortfall {
    #[n(0)] pub bucket: Span,
    /// The digest, less that of the records.
    #[cbor(n(1), with = "crate::types::codec::wide")] pub missing: u128,
    #[n(2)] pub stamps: Vec<(Span, Stamp)>,
    /// At least so many records are missing.
    #[cbor(n(3), default)] pub count: u64,
    /// How many records of each kind the digest has in all.
    #[cbor(n(4), default)] pub live: u64,
    #[cbor(n(5), default)] pub graves: u64,
    /// Whether it is of the same batch as its copy's unharmed records.
    #[cbor(n(6), default)] pub is_unharmed: bool,
    /// Whether it is the last that its copy wrote.
    #[cbor(n(8), default)] pub is_current: bool,
}

/// That a key had another state than the salvaged copy shows.
#[derive(Clone, Copy, Debug)]
struct Guess {
    id: Id,
    record: Option<u64>,
    adds: u128,
    /// It is another copy's record, of a key that the damage may have hit.
    is_likely: bool,
    is_addition: bool,
}

#[derive(Debug, Default)]
pub struct Guesses(Vec<Guess>);

impl Guesses {
    /// Takes in what the salvaged copy has of a key, and what all copies have.
    pub fn add(&mut self, id: Id, own: &Trace, all: &[Trace]) {
        let states = BTreeMap::from_iter(all.iter().map(|it| (it.record, it.digest())).chain([(None, 0)]));
        let others = states.into_iter().filter(|(record, _)| *record != own.record);
        self.0.extend(others.take(GUESSES_MAX - self.0.len()).map(|(record, digest)| Guess {
            id,
            record,
            adds: digest.wrapping_sub(own.digest()),
            is_likely: record.is_some() && own.as_of.is_none(),
            is_addition: own.record.is_none(),
        }));
    }
}

/// What a bucket had.
#[derive(Debug)]
pub struct Filled {
    stamps: Vec<(Span, Stamp)>,
    /// Where that differs from the salvaged copy.
    records: BTreeMap<Id, Option<u64>>,
}

impl Filled {
    /// A key's state then, given what the salvaged copy has of it.
    pub fn trace(&self, id: Id, own: &Trace) -> Option<Trace> {
        let (_, stamp) = self.stamps.iter().find(|(part, _)| part.contains(id))?;
        let record = self.records.get(&id).copied().unwrap_or(own.record);
        Some(Trace { record, as_of: Some(*stamp), ..Trace::default() })
    }
}

/// Which subsets of the guesses to try. All but the first take tens of milliseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Search {
    Quick,
    FewLikely,
    MostLikely,
    FewOfAll,
}

impl Search {
    pub const LONG: [Search; 3] = [Search::FewLikely, Search::MostLikely, Search::FewOfAll];
}

impl Shortfall {
    /// Whether the count alone shows that no search would fill it.
    pub fn is_hopeless(&self, Guesses(all): &Guesses) -> bool {
        let additions = all.iter().filter(|it| it.is_addition).count() as u64;
        let likely = all.iter().filter(|it| it.is_addition && it.is_likely).count() as u64;
        additions < self.count
            || self.count.min(likely.saturating_sub(self.count)) > SUBSETS_MAX.ilog2().into()
    }

    pub fn fill(&self, Guesses(all): &Guesses, search: Search) -> Option<Filled> {
        let found = self.find(all, search, SUBSETS_MAX);
        let found = found.or_else(|| (!kept("only-a-filled-digest-denies-keys")).then(Vec::new))?;
        Some(Filled {
            stamps: self.stamps.clone(),
            records: found.iter().map(|it| (it.id, it.record)).collect(),
        })
    }

    fn find(&self, all: &[Guess], search: Search, limit: usize) -> Option<Vec<Guess>> {
        let likely = Vec::from_iter(all.iter().copied().filter(|it| it.is_likely));
        match search {
            Search::Quick => Search::LONG.into_iter().find_map(|search| self.find(all, search, limit >> 7)),
            Search::FewLikely => few_with_sum(&likely, self.missing, limit),
            Search::MostLikely => {
                let total = likely.iter().fold(0, |sum: u128, it| sum.wrapping_add(it.adds));
                let wrong = few_with_sum(&likely, total.wrapping_sub(self.missing), limit)?;
                Some(likely.into_iter().filter(|it| wrong.iter().all(|not| not.adds != it.adds)).collect())
            }
            Search::FewOfAll => few_with_sum(all, self.missing, limit),
        }
    }
}

/// Meets in the middle. Lost rows are often neighbours, so the halves take turns.
fn few_with_sum(guesses: &[Guess], sum: u128, limit: usize) -> Option<Vec<Guess>> {
    let [one, other] =
        [0, 1].map(|half| Subsets::of(guesses.iter().copied().skip(half).step_by(2).collect(), limit));
    let mut sums = Vec::from_iter(one.all.iter().enumerate().map(|(place, it)| (it.sum, place)));
    sums.sort_unstable();
    other.all.iter().enumerate().find_map(|(place, it)| {
        let at = sums.binary_search_by_key(&sum.wrapping_sub(it.sum), |(sum, _)| *sum).ok()?;
        Some(one.members(sums[at].1).chain(other.members(place)).collect())
    })
}

/// The smallest subsets of some guesses. The first is empty.
struct Subsets {
    guesses: Vec<Guess>,
    all: Vec<Subset>,
}

/// The subset at the place `rest`, and the guess before `end`.
#[derive(Clone, Copy, Default)]
struct Subset {
    sum: u128,
    rest: usize,
    end: usize,
}

impl Subsets {
    fn of(guesses: Vec<Guess>, limit: usize) -> Subsets {
        let (mut all, mut rest) = (vec![Subset::default()], 0);
        while let Some(&Subset { sum, end, .. }) = all.get(rest) {
            let larger = |at: usize| Subset { sum: sum.wrapping_add(guesses[at].adds), rest, end: at + 1 };
            all.extend((end..guesses.len()).map(larger).take(limit - all.len()));
            rest += 1;
        }
        Subsets { guesses, all }
    }

    fn members(&self, place: usize) -> impl Iterator<Item = Guess> {
        let chain = std::iter::successors(Some(self.all[place]), |it| Some(self.all[it.rest]));
        chain.map_while(|it| Some(self.guesses[it.end.checked_sub(1)?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::Cell;
    use crate::types::{Boot, Record, Version};

    /// Whether it tells which of another copy's records the bucket had.
    fn tells(count: u128, was_lost: impl Fn(u128) -> bool, unknown: u128) -> bool {
        let record = Some(Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 }));
        let (cell, own) = (Cell { record, ..Cell::default() }, Trace::default());
        let (mut guesses, mut missing) = (Guesses::default(), unknown);
        for key in 0..count {
            let other = Trace::of(Id(key), &cell, None);
            guesses.add(Id(key), &own, &[own, other]);
            missing = missing.wrapping_add(if was_lost(key) { other.digest() } else { 0 });
        }
        let lost = (0..count).filter(|key| was_lost(*key)).count() as u64;
        let shortfall = Shortfall {
            is_current: true,
            bucket: Span::ALL,
            missing,
            count: lost,
            live: lost,
            graves: 0,
            is_unharmed: true,
            stamps: vec![(Span::ALL, Stamp::first(2))],
        };
        let mut searches = Search::LONG.into_iter().filter(|_| !shortfall.is_hopeless(&guesses));
        let Some(filled) = searches.find_map(|search| shortfall.fill(&guesses, search)) else { return false };
        assert!((0..count).all(|key| filled.trace(Id(key), &own).unwrap().record.is_some() == was_lost(key)));
        true
    }

    #[test]
    fn a_digest_is_filled_with_any_of_a_pages_keys_or_a_few_of_many_or_nearly_all() {
        assert!(tells(36, |key| key % 3 > 0, 0));
        assert!(tells(1000, |key| (500..504).contains(&key), 0));
        assert!(tells(120, |key| key % 21 > 0, 0));
        assert!(!tells(36, |key| key % 3 > 0, 1), "a row that nobody has was made up for");
    }
}
