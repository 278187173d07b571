//! The copies that a walk found, by range, and the votes that their members could cast.

use std::collections::BTreeMap;

use ringkeep_core::rules::Votes;
use ringkeep_core::{Id, Peer, RangeStatus, Vote, is_excused};

use super::walk::{Seen, Walk};

/// The IDs after the first, up to and including the second.
pub(super) type Bounds = (Id, Id);

#[derive(Clone, Copy)]
pub(super) struct Replica<'a> {
    holder: &'a Seen,
    pub range: &'a RangeStatus,
}

impl<'a> Replica<'a> {
    pub fn node(&self) -> &'a Peer {
        &self.holder.status.me
    }

    pub fn digests(&self) -> impl Iterator<Item = u128> {
        let bounds = (self.range.start, self.range.end);
        let earlier = self.holder.earlier_digests.iter().filter(move |(seen, _)| *seen == bounds);
        earlier.map(|(_, digest)| *digest).chain([self.range.digest])
    }
}

pub(super) fn by_range(walk: &Walk) -> BTreeMap<Bounds, Vec<Replica<'_>>> {
    let mut held: BTreeMap<Bounds, Vec<Replica>> = BTreeMap::new();
    for holder in walk.seen.values() {
        for range in &holder.status.ranges {
            held.entry((range.start, range.end)).or_default().push(Replica { holder, range });
        }
    }
    held
}

pub(super) fn newest<'a>(replicas: &[Replica<'a>]) -> Option<&'a RangeStatus> {
    replicas.iter().map(|copy| copy.range).max_by_key(|range| range.epoch)
}

/// The members of a roster that answered. A disk that is blank shows only once its range has stalled.
pub(super) struct Voters {
    size: u8,
    votes: Vec<(Id, Vote)>,
}

impl Voters {
    /// `answered` gives a node as it is now.
    pub fn new<'a>(members: &[Peer], answered: impl Fn(Id) -> Option<&'a Peer>) -> Voters {
        let has_excused = members.iter().any(is_excused);
        let vote = |(member, seat): (&Peer, u8)| {
            let fresh = answered(member.id())?.boot == member.boot;
            Some((member.id(), Vote { seat, fresh, blank: is_excused(member), has_excused }))
        };
        Voters {
            size: members.len() as u8,
            votes: members.iter().zip(0..=u8::MAX).filter_map(vote).collect(),
        }
    }

    /// Those that have a vote.
    pub fn ids(&self) -> impl Iterator<Item = Id> {
        self.votes.iter().filter(|(_, vote)| !vote.blank).map(|(id, _)| *id)
    }

    pub fn are_quorum(&self) -> bool {
        self.are_quorum_without(|_| false)
    }

    pub fn are_quorum_without(&self, is_lost: impl Fn(Id) -> bool) -> bool {
        let left = self.votes.iter().filter(|(id, _)| !is_lost(*id));
        left.map(|(_, vote)| *vote).collect::<Votes>().is_quorum(self.size)
    }
}
