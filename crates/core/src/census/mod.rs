//! What the statuses of a ring's nodes prove about each span. Every report of health, and every recovery, goes by it.
//!
//! A span is served only if its newest roster is serving, the members that answered are a quorum, and one of them or
//! a witness has the records.

mod plan;
mod recoveries;

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeInclusiveSet;

use crate::rules::Votes;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Id, Peer, RangePhase, RangeStatus, Span, Standing, Status, Vote, is_excused};

pub struct Census<'a> {
    nodes: BTreeMap<Id, &'a Status>,
    epoch_max: u64,
    clocks: Option<(u64, u64)>,
    /// They tile the ring.
    pub stretches: Vec<Stretch<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Served,
    /// It has a quorum, and takes no requests until its records are on hosts enough.
    AwaitsHosts,
    Lost,
}

/// One node's range.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    pub node: &'a Peer,
    pub range: &'a RangeStatus,
}

/// The IDs after `start`, up to and including `end`, which have the same members.
pub struct Stretch<'a> {
    pub start: Id,
    pub end: Id,
    pub service: Service,
    /// The newest that anyone knows of, or zero.
    pub epoch: u64,
    pub seats: &'a [Peer],
    /// The seats that answered.
    pub voters: Voters,
    /// The copies under that epoch.
    pub members: Vec<Held<'a>>,
    pub older: Vec<Held<'a>>,
    pub is_recovering: bool,
}

pub struct Voters {
    size: u8,
    votes: Vec<(Id, Vote)>,
}

impl<'a> Census<'a> {
    pub fn take(statuses: impl IntoIterator<Item = &'a Status>) -> Census<'a> {
        let nodes: BTreeMap<Id, &Status> = statuses.into_iter().map(|it| (it.me.id(), it)).collect();
        let all_held =
            || nodes.values().flat_map(|it| it.ranges.iter().map(|range| Held { node: &it.me, range }));
        let bounds = all_held().flat_map(|held| [held.range.start, held.range.end]);
        let mut ends = Vec::from_iter(bounds.chain(nodes.keys().copied()).collect::<BTreeSet<_>>());
        if ends.is_empty() {
            ends.push(Id::MAX);
        }
        let mut copies = vec![Vec::new(); ends.len()];
        for held in all_held() {
            let place = |id: Id| ends.partition_point(|end| *end < id);
            let (start, end) = (place(held.range.start), place(held.range.end));
            let end = if end > start { end } else { end + ends.len() };
            (start + 1..=end).for_each(|at| copies[at % ends.len()].push(held));
        }
        let mut stretches: Vec<Stretch> = Vec::new();
        for (at, copies) in copies.into_iter().enumerate() {
            let next = Stretch::judge((ends[(at + ends.len() - 1) % ends.len()], ends[at]), copies, &nodes);
            match stretches.last_mut().filter(|last| last.goes_on_in(&next)) {
                Some(last) => last.extend(next),
                None => stretches.push(next),
            }
        }
        if let [first, .., last] = &stretches[..]
            && last.goes_on_in(first)
        {
            let (first, last) = (stretches.remove(0), stretches.len() - 1);
            stretches[last].extend(first);
        }
        let recovering: RangeInclusiveSet<Id> =
            nodes.values().flat_map(|status| &status.stock.recovering).map(|span| span.range()).collect();
        for stretch in &mut stretches {
            stretch.is_recovering |= stretch.spans().iter().any(|span| recovering.overlaps(&span.range()));
        }
        let epoch_max = recoveries::epoch_max(&nodes);
        Census { clocks: plan::middle_clocks(&nodes), nodes, epoch_max, stretches }
    }

    pub fn with(&self, service: Service) -> impl Iterator<Item = &Stretch<'a>> {
        self.stretches.iter().filter(move |stretch| stretch.service == service)
    }

    pub fn has_answered(&self, node: Id) -> bool {
        self.nodes.contains_key(&node)
    }
}

impl<'a> Held<'a> {
    pub fn is(&self, test: fn(&Standing) -> bool) -> bool {
        test(&self.range.standing)
    }

    fn is_same(&self, other: &Held) -> bool {
        std::ptr::eq(self.range, other.range)
    }

    /// The newest roster that it knows of.
    fn newest(&self) -> (u64, &'a [Peer]) {
        match &self.range.standing.superseded_by {
            Some(roster) => (roster.epoch, &roster.seats),
            None => (self.range.epoch, &self.range.members),
        }
    }

    /// Whether an orderer under that epoch could take every key from it.
    fn has_records_of(&self, epoch: u64) -> bool {
        match &self.range.standing {
            standing if self.range.epoch == epoch => !standing.is_hollow && !standing.is_blank,
            standing => standing.sealed_into == Some(epoch),
        }
    }
}

impl<'a> Stretch<'a> {
    fn judge((start, end): (Id, Id), copies: Vec<Held<'a>>, nodes: &BTreeMap<Id, &Status>) -> Stretch<'a> {
        let (epoch, seats) =
            copies.iter().map(Held::newest).max_by_key(|(epoch, _)| *epoch).unwrap_or_default();
        let has_excused = seats.iter().any(is_excused);
        let vote = |(peer, seat): (&Peer, u8)| {
            let fresh = nodes.get(&peer.id())?.me.boot == peer.boot;
            let copy = copies.iter().find(|copy| copy.node.id() == peer.id());
            // A run that the roster doesn't name has nothing to show for its seat but its copy.
            let blank = is_excused(peer)
                || !fresh && copy.is_none_or(|copy| copy.is(|it| it.is_blank))
                || copy.is_some_and(|copy| copy.is(|it| it.is_half_recovered));
            Some((peer.id(), Vote { fresh, blank, has_excused, ..Vote::fresh(seat) }))
        };
        let votes = seats.iter().zip(0..=u8::MAX).filter_map(vote).collect();
        let voters = Voters { size: seats.len() as u8, votes };
        let has_records = copies.iter().any(|copy| copy.has_records_of(epoch));
        let (members, older): (Vec<Held>, _) = (copies.into_iter())
            .partition(|copy| copy.range.epoch == epoch && copy.range.phase != RangePhase::HandingOver);
        let is_in = |phase| members.iter().any(|member| member.range.phase == phase);
        let service = match () {
            _ if members.is_empty() || !voters.are_quorum() || !has_records => Service::Lost,
            _ if is_in(RangePhase::NoQuorum) => Service::Lost,
            _ if is_in(RangePhase::Founding) => Service::AwaitsHosts,
            _ => Service::Served,
        };
        let is_recovering = members.iter().any(|member| member.is(|it| it.is_recovering));
        Stretch { start, end, service, epoch, seats, voters, members, older, is_recovering }
    }

    /// What has no members is left in parts, each of which has one successor and the same older copies throughout.
    fn goes_on_in(&self, next: &Stretch) -> bool {
        !self.members.is_empty()
            && (self.service, self.members.len()) == (next.service, next.members.len())
            && self.members.iter().zip(&next.members).all(|(one, other)| one.is_same(other))
    }

    fn extend(&mut self, mut next: Stretch<'a>) {
        self.end = next.end;
        next.older.retain(|copy| !self.older.iter().any(|known| known.is_same(copy)));
        self.older.append(&mut next.older);
    }

    pub fn spans(&self) -> Vec<Span> {
        Span::of_arc(self.start, self.end)
    }

    pub fn copies(&self) -> impl Iterator<Item = &Held<'a>> {
        self.members.iter().chain(&self.older)
    }

    /// The nodes that go by a roster from before its recovery, and have not heard of that.
    pub fn split_off(&self) -> impl Iterator<Item = &'a Peer> {
        let is_unaware = |copy: &&Held| {
            is_a_recovery_ahead(self.epoch, copy.newest().0)
                && !copy.is(|it| it.is_blank || it.is_half_recovered || it.sealed_into.is_some())
        };
        self.older.iter().filter(is_unaware).map(|copy| copy.node)
    }

    /// Whether some members have yet to find that they are no quorum. Until then they can't say what is at risk.
    pub fn is_newly_lost(&self) -> bool {
        let is_unaware = |member: &Held| member.range.phase != RangePhase::NoQuorum;
        !self.voters.are_quorum() && !self.is_recovering && self.members.iter().any(is_unaware)
    }
}

impl Voters {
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
