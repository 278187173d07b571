//! Which sets of replies may decide.
//!
//! Plain majorities assume that an acceptor remembers what it acknowledged. A home server may come back with
//! last week's disk or with none, so a vote says how far its memory can be trusted.

use crate::types::{Ballot, RosterInfo, Vote, kept, majority};

/// Rule 21: whether a member has restarted, and shows what it did under a ballot of its own. An old disk only lacks
/// things, but an orderer that was put back with its memory may have gone on stamping them, above writes that it forgot.
pub fn is_own_word(roster: &RosterInfo, vote: Vote, ballot: Ballot) -> bool {
    !vote.fresh && roster.seat_of(roster.orderer(ballot).0.id()) == Some(vote.seat)
}

/// The seats that have answered one request. Rule 2: each counts once, however many of its runs answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Votes {
    answered: u32,
    /// Those of them that are not blank.
    intact: u32,
    fresh: u32,
    has_excused: bool,
}

impl Votes {
    fn bit(seat: u8) -> u32 {
        1u32.checked_shl(seat.into()).unwrap_or(0)
    }

    pub fn add(&mut self, vote: Vote) {
        let seat = Votes::bit(vote.seat);
        self.answered |= seat;
        self.has_excused |= vote.has_excused;
        if !vote.blank || !kept("blank-members-count-for-nothing") {
            self.intact |= seat;
            self.fresh |= if vote.fresh || !kept("restarted-members-count-for-less") { seat } else { 0 };
        }
    }

    pub fn has(self, seat: u8) -> bool {
        self.answered & Votes::bit(seat) != 0
    }

    pub fn has_fresh(self) -> bool {
        self.fresh != 0
    }

    pub fn includes(self, others: Votes) -> bool {
        self.answered & others.answered == others.answered
    }

    /// Whether some of them remember each write, if no disk is old.
    pub fn is_intact_majority(self, size: u8) -> bool {
        self.intact.count_ones() as usize >= majority(size.into())
    }

    /// Rule 1. Two quorums share a member that remembers the first, though any number of disks be blank and one
    /// be old without anyone knowing: they share a fresh member, or two intact ones.
    pub fn is_quorum(self, size: u8) -> bool {
        let (seats, majority) = (u32::from(size), majority(size.into()) as u32);
        let fresh_min = if kept("a-quorum-is-a-majority") { majority } else { (majority - 1).max(1) };
        let intact = self.intact.count_ones();
        let voters = seats.saturating_sub(self.has_excused.into());
        let shares_two = self.is_intact_majority(size) && intact + majority >= voters + 2;
        // Each of two members has every write, and a sole member says if it is in doubt. One that is fresh won't do for
        // a pair: a copy of its folder may have served with the other.
        let is_all_there_is = intact >= seats.max(1)
            || self.answered.count_ones() >= seats
                && 2 * intact >= seats.max(1)
                && !kept("a-bare-majority-must-be-fresh");
        self.fresh.count_ones() >= fresh_min || shares_two || is_all_there_is
    }
}

impl FromIterator<Vote> for Votes {
    fn from_iter<I: IntoIterator<Item = Vote>>(iter: I) -> Votes {
        let mut votes = Votes::default();
        iter.into_iter().for_each(|vote| votes.add(vote));
        votes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The votes of the seats in a bit set.
    fn votes(size: u8, seats: u32, restarted: u32, blank: u32) -> Votes {
        let has = |set: u32, seat: u8| set >> seat & 1 == 1;
        let vote = |seat| Vote {
            fresh: !has(restarted | blank, seat),
            blank: has(blank, seat),
            ..Vote::fresh(seat)
        };
        (0..size).filter(|seat| has(seats, *seat)).map(vote).collect()
    }

    #[test]
    fn any_two_quorums_share_a_member_that_remembers() {
        // Between the two, seat 0 gets an old disk, the last seats blank ones, and perhaps all restart.
        for size in 3..=8u8 {
            let all = (1 << size) - 1;
            for (blanks, restarted) in (0..size).flat_map(|blanks| [(blanks, 1), (blanks, all)]) {
                let blank = all & !(all >> blanks);
                for earlier in (0..=all).filter(|&seats| votes(size, seats, 0, 0).is_quorum(size)) {
                    for later in
                        (0..=all).filter(|&seats| votes(size, seats, restarted, blank).is_quorum(size))
                    {
                        assert_ne!(earlier & later & !(blank | 1), 0, "size {size}: {earlier:b}, {later:b}");
                    }
                }
            }
        }
    }

    #[test]
    fn blank_members_do_not_complete_a_quorum_of_laggards() {
        assert!(!votes(7, 0b0011111, 0b1111111, 0b0000011).is_quorum(7));
        assert!(!votes(7, 0b0111111, 0b1111111, 0b0000011).is_quorum(7));
        assert!(!votes(7, 0b1111111, 0b1111111, 0b0001111).is_quorum(7));
    }

    #[test]
    fn a_bare_majority_must_be_fresh_though_the_rest_say_that_they_are_blank() {
        for (size, all, blank) in [(3, 0b111, 0b001), (5, 0b11111, 0b00011), (7, 0b1111111, 0b0000111)] {
            let quorum_with = |restarted| votes(size, all, restarted, blank).is_quorum(size);
            assert_eq!([0, 1 << (size - 1), all].map(quorum_with), [true, false, false]);
        }
    }

    #[test]
    fn a_majority_of_an_even_roster_has_a_member_to_spare() {
        assert!(votes(4, 0b0111, 0b1111, 0).is_quorum(4));
        assert!(!votes(4, 0b0111, 0b1111, 0b0001).is_quorum(4));
    }

    #[test]
    fn beside_an_excused_seat_any_intact_majority_will_do() {
        let beside = |size, seats, blank| Votes { has_excused: true, ..votes(size, seats, 0xff, blank) };
        assert!(beside(3, 0b011, 0).is_quorum(3) && beside(7, 0b1111, 0).is_quorum(7));
        assert!(!beside(3, 0b111, 0b101).is_quorum(3) && !beside(4, 0b0011, 0).is_quorum(4));
    }

    #[test]
    fn half_of_a_roster_does_not_carry_the_other_half() {
        assert!(!votes(4, 0b1111, 0b1111, 0b0011).is_quorum(4));
        assert!(!votes(2, 0b11, 0b11, 0b01).is_quorum(2));
    }

    #[test]
    fn two_members_are_a_quorum_only_if_both_are_intact() {
        assert!(votes(2, 0b11, 0b11, 0).is_quorum(2));
        assert!(!votes(2, 0b01, 0, 0).is_quorum(2) && !votes(2, 0b11, 0, 0b01).is_quorum(2));
    }
}
