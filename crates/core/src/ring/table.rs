//! The table of all peers, in shards by the first byte of the ID. Beyond its cap it keeps the nearest shards.

use std::sync::Arc;

use super::absent::Absent;
use super::chord::UNBROKEN;
use super::selection::Selection;
use super::strangers::Strangers;
use crate::types::{Id, Neighbourhood, Peer, SHARDS, Shard, SharedRing, Span, Time, shard_of};

/// A reach that takes in every shard.
const REACH_ALL: usize = SHARDS / 2 + 1;
/// After so many nodes, a walk stops looking for more hosts than the ring is known to have.
const WALK_LEN: usize = 64;

/// A snapshot of the table, by which the transport knows members without their credentials.
#[derive(Clone, Default)]
pub struct Directory {
    shards: Vec<Arc<Shard>>,
    /// Whether this node is a member, whom other tables will come to list.
    pub lists_this_node: bool,
}

impl Directory {
    pub fn of(peers: Vec<Peer>) -> Directory {
        Directory { shards: Shard::all_of(peers), lists_this_node: true }
    }

    /// The member whose key begins with these eight bytes.
    pub fn find(&self, prefix: u64) -> Option<&Peer> {
        let lowest = Id(u128::from(prefix) << 64);
        let shard = self.shards.get(usize::from(shard_of(lowest)))?;
        shard.peers.get(shard.place_of(lowest)).filter(|peer| (peer.id().0 >> 64) as u64 == prefix)
    }

    pub(super) fn lists(&self, id: Id) -> bool {
        let shard = self.shards.get(usize::from(shard_of(id)));
        shard.and_then(|it| it.peers.get(it.place_of(id))).is_some_and(|peer| peer.id() == id)
    }

    pub fn members(&self) -> impl Iterator<Item = &Peer> {
        self.shards.iter().flat_map(|shard| &shard.peers)
    }
}

#[derive(Clone)]
pub(super) struct Table {
    shards: Vec<Arc<Shard>>,
    /// Whether each shard is believed to list every live node in its part of the ring.
    is_whole: [bool; SHARDS],
    changed: Vec<Time>,
    len: usize,
    capacity: usize,
    home: u8,
    /// Shards are held if they are fewer than this many from home.
    reach: usize,
    shared: Option<SharedRing>,
    /// When it last grew from one node or none.
    first_met_at: Time,
    has_been_filled: bool,
    pub strangers: Strangers,
    pub absent: Absent,
    /// How many absent nodes have been listed again, since this was last taken.
    pub returns: usize,
}

impl Table {
    pub fn new(me: Id, capacity: usize, shared: Option<SharedRing>) -> Table {
        Table {
            shards: vec![Arc::default(); SHARDS],
            is_whole: [false; SHARDS],
            changed: vec![Time::default(); SHARDS],
            len: 0,
            capacity,
            home: shard_of(me),
            reach: if capacity == 0 { 0 } else { REACH_ALL },
            shared,
            first_met_at: Time::default(),
            has_been_filled: false,
            strangers: Strangers::default(),
            absent: Absent::new(),
            returns: 0,
        }
    }

    /// The whole of a shared ring as it was made, with no cap yet.
    pub fn of_shared(me: Id, shared: &SharedRing) -> Table {
        let shards = shared.initial().to_vec();
        let len = shards.iter().map(|shard| shard.peers.len()).sum();
        Table { shards, len, is_whole: [true; SHARDS], ..Table::new(me, usize::MAX, Some(shared.clone())) }
    }

    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        while self.len > capacity {
            self.reach -= 1;
            for shard in (0..=u8::MAX).filter(|shard| self.distance(*shard) == self.reach).collect::<Vec<_>>()
            {
                self.len -= std::mem::take(&mut self.shards[usize::from(shard)]).peers.len();
                self.is_whole[usize::from(shard)] = false;
            }
        }
    }

    /// Takes in the next two shards, if they will fit with room to spare.
    pub fn widen(&mut self) {
        let expected = self.len + 3 * self.len.div_ceil(self.reach.max(1));
        self.reach += usize::from(self.reach < REACH_ALL && self.is_filled() && expected < self.capacity);
    }

    pub fn is_filled(&self) -> bool {
        !(0..=u8::MAX).any(|shard| self.is_filling(shard))
    }

    /// News goes by others' tables, which past the cap may not list this node.
    pub fn is_capped(&self) -> bool {
        self.reach < REACH_ALL
    }

    /// The small tables of tests don't, and may never be whole.
    pub fn can_tell_cuts(&self) -> bool {
        !self.is_capped() && self.capacity > UNBROKEN
    }

    pub fn is_enabled(&self) -> bool {
        self.capacity > 0
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn distance(&self, shard: u8) -> usize {
        shard.wrapping_sub(self.home).min(self.home.wrapping_sub(shard)).into()
    }

    pub fn is_whole(&self, shard: u8) -> bool {
        self.is_whole[usize::from(shard)]
    }

    /// It reads no record, as those of a large ring are cold.
    pub fn may_have_outdated(&self, id: Id) -> bool {
        !self.is_whole(shard_of(id)) || self.shards[usize::from(shard_of(id))].has_outdated
    }

    /// Caps give tables different edges, so news may not reach the outermost shards until a pull.
    fn is_trusted(&self, shard: u8) -> bool {
        self.is_whole(shard) && (self.reach == REACH_ALL || 4 * self.distance(shard) < 3 * self.reach)
    }

    /// Whether a shard is held, but not yet whole.
    pub fn is_filling(&self, shard: u8) -> bool {
        self.distance(shard) < self.reach && !self.is_whole(shard)
    }

    pub fn set_whole(&mut self, shard: u8, is_whole: bool) {
        self.is_whole[usize::from(shard)] = is_whole && self.distance(shard) < self.reach;
        self.has_been_filled = self.has_been_filled || self.is_filled();
    }

    pub fn clear(&mut self, now: Time) {
        let empty = Table::new(Id(u128::from(self.home) << 120), self.capacity, self.shared.take());
        let listed = self.shards.iter().flat_map(|shard| &shard.peers);
        *self = Table {
            absent: self.absent.all_forgotten(listed, now),
            strangers: std::mem::take(&mut self.strangers),
            ..empty
        };
    }

    /// Since when a node may have been behind a cut, at that time.
    pub fn apart_since(&self, id: Id, then: Time) -> Option<Time> {
        // That a table which is filling lacks a node says nothing, unless this node had met nobody.
        let was_alone = self.len <= 1 || then <= self.first_met_at;
        let is_missing = self.distance(shard_of(id)) < self.reach
            && (self.has_been_filled || was_alone || self.absent.get(id).is_some());
        let still_apart = || self.absent.apart_since(id).filter(|_| is_missing && self.get(id).is_none());
        self.absent.was_apart_since(id, then).or_else(still_apart)
    }

    /// Whether it neither listed nor missed a node at that time, for all that it can tell.
    pub fn was_unknown(&self, id: Id, then: Time) -> bool {
        let is_unknown = || self.get(id).is_none() && self.absent.apart_since(id).is_none();
        self.can_tell_cuts() && (self.strangers.may_include(id, then) || is_unknown())
    }

    /// Takes this for the run's first table, unless it has had one.
    pub fn begin_telling_strangers(&mut self, now: Time) {
        if self.strangers.first_table_at.is_none() {
            self.strangers.first_table_at = Some(now);
            self.absent.returned_at = Some(now);
        }
    }

    pub fn shard(&self, shard: u8) -> &[Peer] {
        &self.shards[usize::from(shard)].peers
    }

    pub fn sum(&self, shard: u8) -> u64 {
        self.shards[usize::from(shard)].sum
    }

    /// Of the shards clockwise from one ID's to another's.
    pub fn sum_between(&self, first: Id, last: Id) -> u64 {
        let steps = 0..=shard_of(last).wrapping_sub(shard_of(first));
        steps.fold(0, |sum, step| sum ^ self.sum(shard_of(first).wrapping_add(step)))
    }

    pub fn directory(&self, lists_this_node: bool) -> Directory {
        Directory { shards: self.shards.clone(), lists_this_node }
    }

    pub fn changed(&self, shard: u8) -> Time {
        self.changed[usize::from(shard)]
    }

    fn search(&self, id: Id) -> Result<usize, usize> {
        let (before, rest) = self.split(id);
        if rest.first().is_some_and(|peer| peer.id() == id) { Ok(before.len()) } else { Err(before.len()) }
    }

    pub fn get(&self, id: Id) -> Option<&Peer> {
        self.search(id).ok().map(|index| &self.shard(shard_of(id))[index])
    }

    pub fn insert(&mut self, peer: &Peer, now: Time) {
        let is_listed = self.get(peer.id()).is_some_and(|listed| listed == peer && !peer.restores(listed));
        if self.distance(shard_of(peer.id())) < self.reach && !is_listed {
            if self.get(peer.id()).is_none() {
                if self.strangers.first_table_at.is_some() && self.absent.apart_since(peer.id()).is_none() {
                    self.strangers.note_listed(peer.id(), now);
                    self.absent.returned_at = Some(now);
                }
                self.absent.note_listed(peer.id(), now);
                self.first_met_at = if self.len <= 1 { now } else { self.first_met_at };
            }
            self.replace(peer.id(), Some(peer), now);
            self.returns += usize::from(self.absent.remove(peer.id()));
            self.set_capacity(self.capacity);
        }
    }

    pub fn remove(&mut self, id: Id, now: Time) {
        if let Some(peer) = self.get(id).cloned() {
            self.replace(id, None, now);
            if self.absent.len() < self.capacity {
                self.absent.add(peer, now);
            }
        }
    }

    fn replace(&mut self, id: Id, new: Option<&Peer>, now: Time) {
        let old = self.search(id).map_or_else(|index| index..index, |index| index..index + 1);
        self.len = self.len - old.len() + usize::from(new.is_some());
        self.changed[usize::from(shard_of(id))] = now;
        self.shards[usize::from(shard_of(id))].splice(old, new, self.shared.as_ref());
    }

    /// The peers in a span, a shard at a time.
    pub fn within(&self, span: Span) -> impl Iterator<Item = &[Peer]> + Clone {
        (shard_of(span.first)..=shard_of(span.last)).map(move |shard| {
            let peers = self.shard(shard);
            let start = if shard == shard_of(span.first) { self.split(span.first).0.len() } else { 0 };
            let is_last = shard == shard_of(span.last);
            let end = if is_last {
                self.search(span.last).map_or_else(|index| index, |index| index + 1)
            } else {
                peers.len()
            };
            &peers[start..end]
        })
    }

    /// The peers of an ID's shard that are before it, and the rest.
    fn split(&self, id: Id) -> (&[Peer], &[Peer]) {
        let shard = &self.shards[usize::from(shard_of(id))];
        shard.peers.split_at(shard.place_of(id))
    }

    /// From an ID, once round or until a shard that isn't trusted.
    pub fn clockwise(&self, from: Id) -> impl Iterator<Item = &Peer> {
        let (first, (before, after)) = (shard_of(from), self.split(from));
        let others = (1..=u8::MAX).map(move |step| first.wrapping_add(step)).map(|it| (it, self.shard(it)));
        let lap = [(first, after)].into_iter().chain(others).chain([(first, before)]);
        lap.take_while(|(shard, _)| self.is_trusted(*shard)).flat_map(|(_, peers)| peers)
    }

    pub fn before(&self, id: Id) -> Option<&Peer> {
        let (first, (before, after)) = (shard_of(id), self.split(id));
        let others = (1..=u8::MAX).map(move |step| first.wrapping_sub(step)).map(|it| (it, self.shard(it)));
        let lap = [(first, before)].into_iter().chain(others).chain([(first, after)]);
        lap.take_while(|(shard, _)| self.is_trusted(*shard)).find_map(|(_, peers)| peers.last())
    }

    /// `hosts_known` is the count of open hosts in this node's own neighbourhood.
    pub fn neighbourhood(&self, id: Id, replicas: u8, hosts_known: usize) -> Option<Neighbourhood> {
        let predecessor = self.before(id)?.id();
        let mut selection = Selection::new(replicas, 0);
        let is_enough = self.clockwise(id).enumerate().any(|(walked, peer)| {
            selection.offer(peer);
            selection.is_full() || (walked >= WALK_LEN && selection.open_hosts >= hosts_known)
        });
        let is_complete = is_enough || !self.is_whole.contains(&false);
        is_complete.then_some(Neighbourhood { predecessor, successors: selection.peers })
    }

    pub fn random(&self, rng: &mut fastrand::Rng) -> Option<&Peer> {
        self.within(Span::ALL).flatten().nth(rng.usize(..self.len.max(1)))
    }
}
