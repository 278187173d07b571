//! The peer table's shards: the records whose IDs share a first byte. Tables and their snapshots share them until they change.

use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::types::{Id, Peer, mix};

pub(crate) const SHARDS: usize = 256;

pub(crate) fn shard_of(id: Id) -> u8 {
    id.0.to_be_bytes()[0]
}

/// A record changes only together with its incarnation or its boot.
pub(crate) fn record_hash(peer: &Peer) -> u64 {
    xxh3_64_with_seed(&peer.contact.key.0, mix([peer.boot.0, peer.incarnation]))
}

fn mark_of(id: Id) -> u16 {
    (id.0 >> (u128::BITS - u8::BITS - u16::BITS)) as u16
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shard {
    /// In ID order.
    pub peers: Vec<Peer>,
    /// The next bytes of their IDs, so that a search need not read each record that it passes.
    marks: Vec<u16>,
    /// Of the records' hashes, by exclusive or.
    pub sum: u64,
    pub has_outdated: bool,
}

impl Shard {
    /// How many records come before an ID of this shard.
    pub fn place_of(&self, id: Id) -> usize {
        let start = self.marks.partition_point(|mark| *mark < mark_of(id));
        let alike = self.marks[start..].partition_point(|mark| *mark == mark_of(id));
        start + self.peers[start..start + alike].partition_point(|peer| peer.id() < id)
    }

    /// Puts `new` in place of the records at `old`. A copy touches every record, so it is made only for another's sake.
    pub fn splice(self: &mut Arc<Shard>, old: Range<usize>, new: Option<&Peer>, shared: Option<&SharedRing>) {
        let sum =
            self.peers[old.clone()].iter().chain(new).fold(self.sum, |sum, peer| sum ^ record_hash(peer));
        let edit = |shard: &mut Shard| {
            shard.marks.splice(old.clone(), new.map(|peer| mark_of(peer.id())));
            shard.peers.splice(old, new.cloned());
            shard.sum = sum;
            shard.has_outdated = new.is_some_and(|peer| peer.is_outdated())
                || shard.has_outdated && shard.peers.iter().any(|peer| peer.is_outdated());
        };
        let Some(shared) = shared else { return edit(Arc::make_mut(self)) };
        *self = shared.intern(sum, || {
            let mut copy = Shard::clone(self);
            edit(&mut copy);
            copy
        });
    }

    pub fn all_of(mut peers: Vec<Peer>) -> Vec<Arc<Shard>> {
        peers.sort_by_key(|peer| peer.id());
        let mut shards = vec![Shard::default(); SHARDS];
        for peer in peers {
            let shard = &mut shards[usize::from(shard_of(peer.id()))];
            shard.sum ^= record_hash(&peer);
            shard.marks.push(mark_of(peer.id()));
            shard.has_outdated |= peer.is_outdated();
            shard.peers.push(peer);
        }
        shards.into_iter().map(Arc::new).collect()
    }
}

/// For a process that runs many nodes, as the simulator does. Their tables share the shards that are equal,
/// and a node that is listed here starts out knowing all of the others.
#[derive(Clone, Debug)]
pub struct SharedRing(Arc<SharedShards>);

#[derive(Debug)]
struct SharedShards {
    initial: Vec<Arc<Shard>>,
    /// By the sum's last byte, since in a storm of news every thread is here all the time.
    by_sum: [Mutex<FxHashMap<u64, Weak<Shard>>>; SHARDS],
}

impl SharedRing {
    pub fn new(peers: Vec<Peer>) -> SharedRing {
        let initial = Shard::all_of(peers);
        let by_sum = std::array::from_fn(|part| {
            let shards = initial.iter().filter(|shard| usize::from(shard.sum as u8) == part);
            Mutex::new(shards.map(|shard| (shard.sum, Arc::downgrade(shard))).collect())
        });
        SharedRing(Arc::new(SharedShards { initial, by_sum }))
    }

    pub(crate) fn initial(&self) -> &[Arc<Shard>] {
        &self.0.initial
    }

    fn intern(&self, sum: u64, make: impl FnOnce() -> Shard) -> Arc<Shard> {
        let mut by_sum =
            self.0.by_sum[usize::from(sum as u8)].lock().expect("nothing panics under this lock");
        by_sum.get(&sum).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_sum.len() == by_sum.capacity() {
                by_sum.retain(|_, shard| shard.strong_count() > 0);
                let len = by_sum.len();
                by_sum.reserve(len);
            }
            let shard = Arc::new(make());
            by_sum.insert(sum, Arc::downgrade(&shard));
            shard
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, PeerInfo, test_peer};

    #[test]
    fn a_shard_that_changes_leaves_its_snapshots_as_they_were() {
        let peer = |second: u8| {
            let mut peer = (*test_peer(7, "host")).clone();
            peer.contact.key.0[1] = second;
            Peer::new(peer)
        };
        let parts = |shard: &Shard| (shard.peers.clone(), shard.marks.clone(), shard.sum);
        let made_of = |seconds: &[u8]| parts(&Shard::all_of(seconds.iter().map(|it| peer(*it)).collect())[7]);
        let mut shard = Shard::all_of(vec![peer(1), peer(3)]).swap_remove(7);
        shard.splice(1..1, Some(&peer(2)), None);
        let snapshot = Arc::clone(&shard);
        shard.splice(0..1, None, None);
        assert_eq!([parts(&snapshot), parts(&shard)], [made_of(&[1, 2, 3]), made_of(&[2, 3])]);
    }

    /// Nodes compare these sums, and would pull each other's tables for ever.
    #[test]
    fn a_shard_has_the_sum_that_release_0_4_1_gives_it() {
        let peer = |last: u8, boot, incarnation| {
            let mut peer = PeerInfo { boot: Boot(boot), incarnation, ..(*test_peer(7, "host")).clone() };
            peer.contact.key.0[15] = last;
            Peer::new(peer)
        };
        let peers = vec![peer(1, 1, 1), peer(2, u64::MAX, 1 << 40), peer(3, 0x1122_3344_5566_7788, 9)];
        assert_eq!(Shard::all_of(peers)[7].sum, 8_867_569_957_398_153_128);
    }
}
