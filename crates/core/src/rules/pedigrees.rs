//! Rule 22 on a range without trails: a member's state must be the one that the owner's pedigree has at its stamp.

use super::descent::Verdict;
use super::{Cell, Holding};
use crate::types::{Absences, Ballot, Id, Pedigree, PedigreeInfo, Record, Stamp, kept};

/// What comes with a state that an owner sends.
#[derive(Clone, Copy)]
pub enum Account<'a> {
    Write(&'a Pedigree),
    Sweep(&'a Absences),
}

impl Account<'_> {
    /// Whether `next` may replace another state, which a member has at an earlier stamp of the same ballot.
    pub(super) fn verdict(self, (stamp, own): (Stamp, Option<&Record>), next: Option<&Record>) -> Verdict {
        let allows = |pedigree: &Pedigree| pedigree.allows(stamp.seq, own.map(Record::name));
        match (self, next) {
            _ if !kept("a-pedigree-has-the-state-replaced") => Verdict::Sound,
            (Account::Write(pedigree), _) if allows(pedigree) => Verdict::Sound,
            (Account::Sweep(_), Some(next)) if allows(&pedigree_at_owner(next, stamp.ballot)) => {
                Verdict::Sound
            }
            (Account::Sweep(absences), None)
                if stamp.seq < absences.settled || !kept("a-sweep-drops-only-settled-records") =>
            {
                Verdict::Sound
            }
            _ => Verdict::Forked,
        }
    }
}

/// An owner gives a pedigree to all that it writes, so its other records are older than its ballot.
fn pedigree_at_owner(record: &Record, ballot: Ballot) -> Pedigree {
    let own = record.pedigree.clone().filter(|pedigree| pedigree.ballot == ballot);
    own.unwrap_or_else(|| PedigreeInfo::steady(ballot, 0, Some(record.name())))
}

/// Whether a tombstone says more than that its key has been absent since `settled`.
fn is_unsettled(tombstone: &Pedigree, ballot: Ballot, settled: u64) -> bool {
    tombstone.ballot == ballot && tombstone.changed_at() > settled
}

impl Absences {
    /// For a sweep at `stamp`, of a span whose tombstones have those pedigrees.
    pub fn of<'a>(
        stamp: Stamp,
        settled: u64,
        tombstones: impl Iterator<Item = (Id, &'a Pedigree)>,
        names_them: bool,
    ) -> Absences {
        let mut absences = Absences { settled, later: 0, deleted: Default::default() };
        for (id, tombstone) in tombstones
            .filter(|(_, it)| is_unsettled(it, stamp.ballot, settled) && it.changed_at() < stamp.seq)
        {
            absences.later ^=
                xxhash_rust::xxh3::xxh3_64_with_seed(&id.0.to_be_bytes(), tombstone.changed_at()) as u32;
            absences.deleted.extend(names_them.then(|| (id, tombstone.clone())));
        }
        absences
    }

    /// Whether a member with those tombstones may take the sweep by its digest. One that has missed both a key's put and
    /// its delete could not say since when its keys have been absent.
    pub fn match_those_of<'a>(
        &self,
        stamp: Stamp,
        tombstones: impl Iterator<Item = (Id, &'a Pedigree)>,
    ) -> bool {
        self.later == Absences::of(stamp, self.settled, tombstones, false).later
            || !kept("a-sweep-matches-unsettled-tombstones")
    }

    pub fn account_for(&self, id: Id) -> Account<'_> {
        self.deleted.get(&id).map_or(Account::Sweep(self), Account::Write)
    }
}

impl Holding {
    /// Call it ahead of [`Holding::sweep`].
    pub fn note_absences(&mut self, stamp: Stamp, absences: Option<&Absences>) {
        if self.floor < stamp {
            self.absent_since = absences.map(|absences| absences.settled);
        }
    }

    /// Whether a tombstone under the floor must stay.
    pub fn needs_tombstone(&self, tombstone: Option<&Pedigree>) -> bool {
        self.absent_since
            .zip(tombstone)
            .is_some_and(|(settled, it)| is_unsettled(it, self.floor.ballot, settled))
            && kept("an-unsettled-deletion-keeps-its-tombstone")
    }

    /// That of a key's tip, at the owner of `ballot`.
    pub fn pedigree_of_tip(
        &self,
        ballot: Ballot,
        tip: Option<&Record>,
        tombstone: Option<&Pedigree>,
    ) -> Pedigree {
        match (tip, tombstone.filter(|it| it.ballot == ballot)) {
            (Some(record), _) => pedigree_at_owner(record, ballot),
            (None, Some(tombstone)) => tombstone.clone(),
            (None, None) => PedigreeInfo::steady(ballot, self.settled_under(ballot), None),
        }
    }

    /// The owner of `ballot` has dropped the tombstones of its deletions up to this.
    pub fn settled_under(&self, ballot: Ballot) -> u64 {
        self.absent_since.filter(|_| self.floor.ballot == ballot).unwrap_or(0)
    }

    /// That of a member's state of a key, unless an earlier release has had a hand in it.
    pub fn pedigree_of(&self, cell: &Cell, tombstone: Option<&Pedigree>) -> Option<Pedigree> {
        let ballot = self.state_of(cell).0.ballot;
        let own = cell.record.as_ref().map_or(tombstone, |record| record.pedigree.as_ref());
        own.filter(|pedigree| pedigree.ballot == ballot).cloned().or_else(|| {
            let absent_since = self.absent_since.filter(|_| cell.stamp.ballot != ballot)?;
            let since = if cell.record.is_some() { 0 } else { absent_since };
            Some(PedigreeInfo::steady(ballot, since, cell.record.as_ref().map(Record::name)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_with_just_the_unsettled_deletions_matches_a_sweep() {
        let stamp = Stamp { ballot: Ballot::first(1), seq: 20 };
        let deleted_at = |seqs: &[u64]| {
            Vec::from_iter(seqs.iter().map(|seq| PedigreeInfo::steady(stamp.ballot, *seq, None)))
        };
        let absences = Absences::of(stamp, 10, deleted_at(&[5, 12, 15]).iter().map(|it| (Id(0), it)), false);
        let matches = |seqs| absences.match_those_of(stamp, deleted_at(seqs).iter().map(|it| (Id(0), it)));
        assert_eq!([&[12, 15, 25][..], &[5, 12], &[11, 12, 15]].map(matches), [true, false, false]);
    }
}
