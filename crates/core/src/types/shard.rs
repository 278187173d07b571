//! The peer table's shards: the records whose IDs share a first byte. They are immutable, so tables can share them.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::types::{Id, Peer};

pub(crate) const SHARDS: usize = 256;

pub(crate) fn shard_of(id: Id) -> u8 {
    id.0.to_be_bytes()[0]
}

/// A record changes only together with its incarnation or its boot.
pub(crate) fn record_hash(peer: &Peer) -> u64 {
    xxh3_64_with_seed(&peer.contact.key.0, FxBuildHasher.hash_one((peer.boot, peer.incarnation)))
}

/// Of records' hashes, by exclusive or.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Sums {
    pub all: u64,
    /// Of those that have no profile. Digests leave this out, as the first release doesn't know it.
    pub stripped: u64,
}

impl Sums {
    fn toggle(self, peer: &Peer) -> Sums {
        let hash = record_hash(peer);
        Sums { all: self.all ^ hash, stripped: self.stripped ^ if peer.profile.is_none() { hash } else { 0 } }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shard {
    /// In ID order.
    pub peers: Vec<Peer>,
    pub sums: Sums,
}

impl Shard {
    /// This shard with `new` in place of the records at `old`.
    pub fn splice(&self, old: Range<usize>, new: Option<&Peer>, shared: Option<&SharedRing>) -> Arc<Shard> {
        let sums = self.peers[old.clone()].iter().chain(new).fold(self.sums, Sums::toggle);
        let make = || {
            let peers = self.peers[..old.start].iter().chain(new).chain(&self.peers[old.end..]);
            Shard { peers: peers.cloned().collect(), sums }
        };
        match shared {
            Some(shared) => shared.intern(sums, make),
            None => Arc::new(make()),
        }
    }

    pub fn all_of(mut peers: Vec<Peer>) -> Vec<Arc<Shard>> {
        peers.sort_by_key(|peer| peer.id());
        let mut shards = vec![Shard::default(); SHARDS];
        for peer in peers {
            let shard = &mut shards[usize::from(shard_of(peer.id()))];
            shard.sums = shard.sums.toggle(&peer);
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
    by_sums: Mutex<FxHashMap<Sums, Weak<Shard>>>,
}

impl SharedRing {
    pub fn new(peers: Vec<Peer>) -> SharedRing {
        let initial = Shard::all_of(peers);
        let by_sums = initial.iter().map(|shard| (shard.sums, Arc::downgrade(shard))).collect();
        SharedRing(Arc::new(SharedShards { initial, by_sums: Mutex::new(by_sums) }))
    }

    pub(crate) fn initial(&self) -> &[Arc<Shard>] {
        &self.0.initial
    }

    fn intern(&self, sums: Sums, make: impl FnOnce() -> Shard) -> Arc<Shard> {
        let mut by_sums = self.0.by_sums.lock().expect("nothing panics under this lock");
        by_sums.get(&sums).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_sums.len() == by_sums.capacity() {
                by_sums.retain(|_, shard| shard.strong_count() > 0);
                let len = by_sums.len();
                by_sums.reserve(len);
            }
            let shard = Arc::new(make());
            by_sums.insert(sums, Arc::downgrade(&shard));
            shard
        })
    }
}
