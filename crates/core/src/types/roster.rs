//! Rosters, ballots, stamps and quorums: the words that the rest of the protocol is written in.

use std::cmp::Ordering;
use std::fmt;

use minicbor::{Decode, Encode};

use crate::types::codec::Shared;
use crate::types::{Boot, Id, Peer, PeerInfo, kept};

/// The nodes that hold a span during one epoch.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct RosterInfo {
    /// Only grows for any one key, and names one roster for it.
    #[n(0)]
    pub epoch: u64,
    /// Drawn for each seal, so that a member sealed into this very roster knows that it has its first state.
    #[n(1)]
    pub nonce: u64,
    /// Each member with the boot that it had when seated.
    #[n(2)]
    pub seats: Vec<Peer>,
    /// The seat that drew this roster up. That run alone may use the epoch's first ballot.
    #[n(3)]
    pub lead: u8,
    /// The ring successor of the span, when the roster was drawn up.
    #[n(4)]
    pub anchor: Id,
    /// False until enough hosts have the records.
    #[n(5)]
    pub serving: bool,
    /// The epoch of the latest recovery that this roster descends from, or zero.
    #[n(6)]
    pub recovered_at: u64,
}

pub type Roster = Shared<RosterInfo>;

const SEATS_MAX: usize = 32;

impl RosterInfo {
    pub fn is_well_formed(&self) -> bool {
        usize::from(self.lead) < self.seats.len() && self.seats.len() <= SEATS_MAX && self.epoch < 1 << 63
    }

    pub fn size(&self) -> u8 {
        self.seats.len() as u8
    }

    pub fn seat_of(&self, id: Id) -> Option<u8> {
        self.seats.iter().position(|seat| seat.id() == id).map(|index| index as u8)
    }

    /// The vote that a node casts here, if it is a member.
    pub fn vote_of(&self, node: &PeerInfo) -> Option<Vote> {
        self.seat_of(node.id())
            .map(|seat| Vote { seat, fresh: self.seats[usize::from(seat)].boot == node.boot })
    }

    /// The member that holds a ballot, and which run of it.
    pub fn owner(&self, ballot: Ballot) -> (&Peer, Boot) {
        let lead = &self.seats[usize::from(self.lead)];
        match self.seats.get(usize::from(ballot.seat)) {
            Some(seat) if ballot.round > 0 => (seat, ballot.boot),
            _ => (lead, lead.boot),
        }
    }

    pub fn has_same_members(&self, other: &RosterInfo) -> bool {
        self.size() == other.size() && self.seats.iter().all(|seat| other.seat_of(seat.id()).is_some())
    }
}

impl fmt::Debug for RosterInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}{:?}", self.epoch, self.seats.iter().map(|seat| seat.id()).collect::<Vec<_>>())
    }
}

/// The fewest hosts that a roster serves with, and shrinks to.
pub fn hosts_min(replicas: u8) -> usize {
    replicas.min(3).into()
}

pub fn majority(size: usize) -> usize {
    size / 2 + 1
}

/// A short name for a set of nodes, so that a reply need not list a roster that the asker has guessed.
pub fn fingerprint(ids: impl Iterator<Item = Id>) -> u32 {
    ids.fold(0, |sum, id| sum ^ xxhash_rust::xxh3::xxh3_64(&id.0.to_be_bytes()) as u32)
}

/// The right to order a span's writes. The boot keeps a restarted owner from reusing a stamp.
#[derive(Clone, Copy, Default, Eq, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub epoch: u64,
    #[n(1)]
    pub round: u32,
    #[n(2)]
    pub seat: u8,
    #[n(3)]
    pub boot: Boot,
}

impl Ballot {
    /// Nothing in the epoch is lower, so its holder has no promises to gather.
    pub fn first(epoch: u64) -> Ballot {
        Ballot { epoch, ..Ballot::default() }
    }
}

impl Ord for Ballot {
    fn cmp(&self, other: &Ballot) -> Ordering {
        let rank =
            |it: &Ballot| (it.epoch, it.round, it.seat, kept("a-ballot-names-its-boot").then_some(it.boot));
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Ballot {
    fn partial_cmp(&self, other: &Ballot) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ballot {
    fn eq(&self, other: &Ballot) -> bool {
        self.cmp(other).is_eq()
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}r{}s{}", self.epoch, self.round, self.seat)
    }
}

/// A write's place in its key's history.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Stamp {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub seq: u64,
}

impl Stamp {
    /// The stamp of the state that an epoch starts with.
    pub fn first(epoch: u64) -> Stamp {
        Stamp { ballot: Ballot::first(epoch), seq: 0 }
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.ballot, self.seq)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Vote {
    #[n(0)]
    pub seat: u8,
    /// Whether the roster names this run. A member that has restarted may have an old disk.
    #[n(1)]
    pub fresh: bool,
}

/// The members that have answered one request, each counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Votes {
    any: u32,
    fresh: u32,
}

impl Votes {
    fn bit(seat: u8) -> u32 {
        1u32.checked_shl(seat.into()).unwrap_or(0)
    }

    pub fn add(&mut self, vote: Vote) {
        self.any |= Votes::bit(vote.seat);
        if vote.fresh {
            self.fresh |= Votes::bit(vote.seat);
        }
    }

    pub fn has(self, seat: u8) -> bool {
        self.any & Votes::bit(seat) != 0
    }

    pub fn includes(self, others: Votes) -> bool {
        self.any & others.any == others.any
    }

    /// A fresh majority, or one more of any kind. Any two quorums then share a member besides one old disk.
    pub fn is_quorum(self, size: u8) -> bool {
        let majority = majority(size.into()) as u32;
        let fresh_min = if kept("a-quorum-is-a-majority") { majority } else { (majority - 1).max(1) };
        let fresh = if kept("restarted-members-count-for-less") { self.fresh } else { self.any };
        fresh.count_ones() >= fresh_min || self.any.count_ones() >= (majority + 1).min(size.max(1).into())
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

    #[test]
    fn any_two_quorums_share_a_member_other_than_the_old_disk() {
        // Seat 0 has the old disk. It may have been fresh for the earlier quorum, never for the later.
        for size in 2..=8u8 {
            let votes = |seats: u32, zero_fresh: bool| -> Votes {
                let members = (0..size).filter(|seat| seats >> seat & 1 == 1);
                members.map(|seat| Vote { seat, fresh: seat > 0 || zero_fresh }).collect()
            };
            for earlier in (0..1 << size).filter(|&seats| votes(seats, true).is_quorum(size)) {
                for later in (0..1 << size).filter(|&seats| votes(seats, false).is_quorum(size)) {
                    assert_ne!(earlier & later & !1, 0, "size {size}: {earlier:b} and {later:b}");
                }
            }
        }
    }
}
