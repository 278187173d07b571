//! Rule 16: whether an orderer may still withdraw its seal, and when it may install it.
//!
//! A withdrawal is kept only in memory. An orderer that is put back to before it may then get the seal's answers, and
//! newcomers would make a quorum with it for a first state that lacks the writes since. So a seal that can be withdrawn
//! is installed only on a quorum's word that no bid has followed, and that is asked for once none can follow.
//! They mark the seal as they give it, so an orderer that forgets having installed it can't withdraw it either.

use super::Votes;
use crate::types::{RosterInfo, Vote, kept};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Resolve {
    /// It was found, or drawn so that no history withdraws it. A quorum of answers is enough.
    Firm,
    /// It was found, and a member has it over records that lack a write, as its drawer was put back with its memory.
    Forked,
    Tentative,
    /// It was tentative. These members have since said that they have promised no higher ballot.
    Confirming(Votes),
}

impl Resolve {
    /// For the run that drew this roster up.
    pub fn of_drawn(next: &RosterInfo) -> Resolve {
        if next.is_tentative() { Resolve::Tentative } else { Resolve::Firm }
    }

    pub fn may_withdraw(self) -> bool {
        self == Resolve::Tentative
            || matches!(self, Resolve::Confirming(_)) && !kept("a-seal-being-confirmed-is-not-withdrawn")
    }

    /// For a seal that a quorum has answered.
    pub fn commit(&mut self) {
        if *self == Resolve::Tentative {
            *self = Resolve::Confirming(Votes::default());
        }
    }

    /// Takes the answer to a heartbeat that only a commitment to this seal sends.
    pub fn confirm(&mut self, vote: Vote) {
        if let Resolve::Confirming(votes) = self {
            votes.add(vote);
        }
    }

    /// Members that have a forked seal would take their records for the next roster's first state. So a majority of
    /// that roster must have taken it from this orderer, and each of its quorums then has the true one.
    pub fn needs_most_of_the_next_roster(self) -> bool {
        self == Resolve::Forked && kept("a-forked-seal-is-mended-before-it-is-installed")
    }

    pub fn may_install(self, size: u8) -> bool {
        match self {
            Resolve::Firm | Resolve::Forked => true,
            Resolve::Tentative => false,
            Resolve::Confirming(votes) => votes.is_quorum(size) || !kept("a-tentative-seal-is-confirmed"),
        }
    }
}
