//! Rule 22 on a range without trails: a member's state must be the one that the owner's pedigree has at its stamp.

use super::descent::Verdict;
use super::{Cell, Holding};
use crate::types::{Absences, Ballot, FloorPedigree, Pedigree, PedigreeInfo, Record, Stamp, kept};

/// What comes with a state that an owner sends.
#[derive(Clone, Copy)]
pub enum Account<'a> {
    Write(&'a Pedigree),
    Sweep(Absences),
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
            (Account::Sweep(absences), None) => match stamp.seq < absences.settled {
                false if kept("a-sweep-drops-only-settled-records") => Verdict::Doubtful,
                _ => Verdict::Sound,
            },
            _ => Verdict::Forked,
        }
    }
}

/// An owner gives a pedigree to all that it writes, so its other records are older than its ballot.
fn pedigree_at_owner(record: &Record, ballot: Ballot) -> Pedigree {
    let own = record.pedigree.clone().filter(|pedigree| pedigree.ballot == ballot);
    own.unwrap_or_else(|| PedigreeInfo::steady(ballot, 0, Some(record.name())))
}

impl Absences {
    /// For a sweep at `stamp`, of a span whose tombstones have those pedigrees.
    pub fn of<'a>(stamp: Stamp, settled: u64, tombstones: impl Iterator<Item = &'a Pedigree>) -> Absences {
        let absences = Absences { settled, later: 0 };
        let deletions = tombstones.filter(|it| absences.leave_out(stamp, it)).map(|it| it.changed_at());
        let hash = |seq: u64| xxhash_rust::xxh3::xxh3_64(&seq.to_be_bytes()) as u32;
        Absences {
            later: deletions.filter(|seq| *seq < stamp.seq).map(hash).fold(0, u32::wrapping_add),
            ..absences
        }
    }

    /// Whether a tombstone says more than a sweep at `stamp` does.
    fn leave_out(self, stamp: Stamp, tombstone: &Pedigree) -> bool {
        tombstone.ballot == stamp.ballot && tombstone.changed_at() > self.settled
    }

    /// What a member whose tombstones have those pedigrees learns from a sweep at `stamp`.
    pub fn beside<'a>(self, stamp: Stamp, tombstones: impl Iterator<Item = &'a Pedigree>) -> FloorPedigree {
        let has_all = self == Absences::of(stamp, self.settled, tombstones);
        FloorPedigree { absent_since: has_all.then_some(self.settled) }
    }
}

impl Holding {
    /// Call it ahead of [`Holding::sweep`].
    pub fn note_pedigree(&mut self, stamp: Stamp, pedigree: Option<FloorPedigree>) {
        if self.floor < stamp {
            self.pedigree = pedigree;
        }
    }

    /// Whether a tombstone under the floor must stay, as the floor's pedigree leaves its key out.
    pub fn needs_tombstone(&self, tombstone: Option<&Pedigree>) -> bool {
        let settled = self.pedigree.and_then(|floor| floor.absent_since);
        settled
            .zip(tombstone)
            .is_some_and(|(settled, it)| Absences { settled, later: 0 }.leave_out(self.floor, it))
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
        self.pedigree
            .filter(|_| self.floor.ballot == ballot)
            .and_then(|floor| floor.absent_since)
            .unwrap_or(0)
    }

    /// That of a member's state of a key, unless an earlier release has had a hand in it, or a deletion was missed.
    pub fn pedigree_of(&self, cell: &Cell, tombstone: Option<&Pedigree>) -> Option<Pedigree> {
        let ballot = self.state_of(cell).0.ballot;
        let own = cell.record.as_ref().map_or(tombstone, |record| record.pedigree.as_ref());
        own.filter(|pedigree| pedigree.ballot == ballot).cloned().or_else(|| {
            let floor = self.pedigree.filter(|_| cell.stamp.ballot != ballot)?;
            let since = if cell.record.is_some() { 0 } else { floor.absent_since? };
            Some(PedigreeInfo::steady(ballot, since, cell.record.as_ref().map(Record::name)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_with_every_unsettled_deletion_speaks_for_its_absent_keys() {
        let stamp = Stamp { ballot: Ballot::first(1), seq: 20 };
        let deleted_at = |seqs: &[u64]| {
            Vec::from_iter(seqs.iter().map(|seq| PedigreeInfo::steady(stamp.ballot, *seq, None)))
        };
        let absences = Absences::of(stamp, 10, deleted_at(&[5, 12, 15]).iter());
        let since = |seqs| absences.beside(stamp, deleted_at(seqs).iter()).absent_since;
        assert_eq!([&[12, 15, 25][..], &[5, 12], &[11, 12, 15]].map(since), [Some(10), None, None]);
    }
}
