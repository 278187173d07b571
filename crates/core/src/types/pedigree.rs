//! What stands in for a trail in rule 22, on a range that must stay open to release 0.3.0.
//!
//! That release skips a pedigree wherever it meets one. Unlike a trail, it changes no record's name and needs no grave.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use crate::types::codec::Shared;
use crate::types::{Ballot, Features, Id, Record, RosterInfo, Version, kept};

/// An owner's account of every state that a key has had under its ballot, from one that was chosen.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct PedigreeInfo {
    #[n(0)] pub ballot: Ballot,
    /// For each state, how many sequence numbers after the one before it began, and its [`short_name`].
    #[n(1)] steps: Vec<(u64, u32)>,
}

pub type Pedigree = Shared<PedigreeInfo>;

/// A short name for a state. All absences have the same.
pub fn short_name(version: Option<Version>) -> u32 {
    version.map_or(0, |version| (xxhash_rust::xxh3::xxh3_64(&version.bits().to_be_bytes()) as u32).max(1))
}

impl PedigreeInfo {
    /// For a key that has not changed from that sequence number on.
    pub fn steady(ballot: Ballot, since: u64, version: Option<Version>) -> Pedigree {
        Pedigree::new(PedigreeInfo { ballot, steps: vec![(since, short_name(version))] })
    }

    fn states(&self) -> impl Iterator<Item = (u64, u32)> {
        self.steps.iter().scan(0u64, |seq, (gap, name)| {
            *seq = seq.saturating_add(*gap);
            Some((*seq, *name))
        })
    }

    /// For the state that is proposed at `seq`. `unchosen` is the key's first proposal that has no quorum.
    pub fn followed_by(&self, seq: u64, version: Option<Version>, unchosen: u64) -> Pedigree {
        let mut states: Vec<_> = self.states().chain([(seq, short_name(version))]).collect();
        states.dedup_by_key(|(_, name)| *name);
        let unchosen = if kept("a-pedigree-reaches-a-chosen-state") { unchosen } else { seq };
        let chosen = states.partition_point(|(began, _)| *began < unchosen).saturating_sub(1);
        let step = |last: &mut u64, &(began, name): &(u64, u32)| {
            Some((began.saturating_sub(std::mem::replace(last, began)), name))
        };
        Pedigree::new(PedigreeInfo {
            ballot: self.ballot,
            steps: states[chosen..].iter().scan(0, step).collect(),
        })
    }

    /// Whether the key had that state at `seq`. What is older than the account passes.
    pub fn allows(&self, seq: u64, version: Option<Version>) -> bool {
        let then = self.states().take_while(|(began, _)| *began <= seq).last();
        then.is_none_or(|(_, name)| name == short_name(version))
    }

    /// When its last state began.
    pub fn changed_at(&self) -> u64 {
        self.states().last().map_or(0, |(began, _)| began)
    }
}

/// What a sweep says of absent keys. Their tombstones stay until it can speak for them all at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Absences {
    /// A quorum has matched a whole pass from this sequence number on, so the owner has forgotten no write below it.
    #[n(0)] pub settled: u64,
    /// The digest of the span's later deletions.
    #[n(1)] pub later: u32,
    /// Those deletions, if the sweep names its records.
    #[n(2)] pub deleted: BTreeMap<Id, Pedigree>,
}

impl RosterInfo {
    /// Whether its owners attach pedigrees. A seat of an earlier release would pass records on without them.
    pub fn keeps_pedigrees(&self) -> bool {
        !self.keeps_trails() && self.seats.iter().all(|seat| seat.supports(Features::PEDIGREES))
    }

    /// Whether rule 22 holds here.
    pub fn follows_descent(&self) -> bool {
        self.keeps_trails() || self.keeps_pedigrees()
    }
}

impl Record {
    pub fn with_pedigree(self, pedigree: Option<Pedigree>) -> Record {
        Record { pedigree, ..self }
    }
}
