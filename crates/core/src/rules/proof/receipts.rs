//! Rule 26, for writes: what members' receipts prove. Each member gives one, and only those that are alike count together.

use smallvec::SmallVec;

use crate::rules::Votes;
use crate::types::{Id, Vote, Written, kept};

#[derive(Clone, Debug, Default)]
pub struct Receipts {
    senders: SmallVec<[Id; 7]>,
    tallies: SmallVec<[Tally; 1]>,
    rejections: usize,
}

#[derive(Clone, Debug)]
struct Tally {
    written: Written,
    /// Its size, and whether a seat is excused.
    roster: (u8, bool),
    votes: Votes,
}

impl Receipts {
    /// Returns whether a quorum has now given that result.
    pub fn add(&mut self, sender: Id, (size, vote): (u8, Vote), written: &Written) -> bool {
        if self.senders.contains(&sender) && kept("a-member-gives-one-receipt") {
            return false;
        }
        self.senders.push(sender);
        self.rejections += usize::from(written.is_rejection());
        let roster = (size, vote.has_excused);
        let is_alike =
            |it: &Tally| (&it.written, it.roster) == (written, roster) || !kept("receipts-must-agree");
        let at = self.tallies.iter().position(is_alike).unwrap_or_else(|| {
            self.tallies.push(Tally { written: written.clone(), roster, votes: Votes::default() });
            self.tallies.len() - 1
        });
        self.tallies[at].votes.add(vote);
        self.tallies[at].votes.is_quorum(size)
    }

    /// Whether the orderer has turned the write down, though no quorum may have stored that.
    pub fn show_rejection(&self) -> bool {
        self.rejections > usize::from(kept("a-rejection-needs-two-receipts"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each receipt is its sender, its seat, its roster's size and whether the write was applied.
    fn proven<const N: usize>(receipts: [(u128, u8, u8, bool); N]) -> [bool; N] {
        let mut all = Receipts::default();
        receipts.map(|(sender, seat, size, applied)| {
            let written = Written { applied, version: None, existed: None, previous: None, edited: None };
            all.add(Id(sender), (size, Vote::fresh(seat)), &written)
        })
    }

    #[test]
    fn the_last_receipt_sets_neither_the_result_nor_the_quorum() {
        assert_eq!(proven([(1, 0, 3, true), (2, 1, 3, false), (3, 2, 3, true)]), [false, false, true]);
        assert_eq!(proven([(1, 0, 7, true), (2, 1, 3, true)]), [false, false]);
    }

    #[test]
    fn one_member_does_not_show_that_a_write_was_turned_down() {
        let written = Written { applied: false, version: None, existed: None, previous: None, edited: None };
        let mut all = Receipts::default();
        let shown = [1, 1, 2].map(|sender| {
            all.add(Id(sender.into()), (7, Vote::fresh(sender)), &written);
            all.show_rejection()
        });
        assert_eq!(shown, [false, false, true]);
    }

    #[test]
    fn one_member_fills_one_seat() {
        assert_eq!(proven([(1, 0, 3, true), (1, 1, 3, true)]), [false, false]);
    }
}
