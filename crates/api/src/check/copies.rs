//! The copies that a walk found, by range.

use std::collections::BTreeMap;

use ringkeep_core::{Id, Peer, RangeStatus};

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
