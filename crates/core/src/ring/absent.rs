//! The records of nodes that have gone lately. Most come back, and then a few bytes say so.

use std::time::Duration;

use crate::types::{Id, Peer, SHARDS, Span, Time, secs, shard_of};

const ABSENCE_LIFE: Duration = secs(3600);

#[derive(Clone)]
pub(super) struct Absence {
    pub peer: Peer,
    pub since: Time,
    /// On its own word.
    pub has_departed: bool,
}

#[derive(Clone)]
pub(super) struct Absent {
    /// Each in ID order.
    shards: Vec<Vec<Absence>>,
    len: usize,
}

impl Absent {
    pub fn new() -> Absent {
        Absent { shards: (0..SHARDS).map(|_| Vec::new()).collect(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn search(&self, id: Id) -> (usize, Result<usize, usize>) {
        let shard = usize::from(shard_of(id));
        (shard, self.shards[shard].binary_search_by_key(&id, |absence| absence.peer.id()))
    }

    pub fn get(&self, id: Id) -> Option<&Absence> {
        let (shard, index) = self.search(id);
        Some(&self.shards[shard][index.ok()?])
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = &Absence> {
        let (shard, Ok(start) | Err(start)) = self.search(span.first);
        let shards = &self.shards[shard..=usize::from(shard_of(span.last))];
        shards.iter().flatten().skip(start).take_while(move |absence| absence.peer.id() <= span.last)
    }

    pub fn add(&mut self, peer: Peer, since: Time) {
        if let (shard, Err(index)) = self.search(peer.id()) {
            self.shards[shard].insert(index, Absence { peer, since, has_departed: false });
            self.len += 1;
        }
    }

    pub fn note_departure(&mut self, id: Id) {
        if let (shard, Ok(index)) = self.search(id) {
            self.shards[shard][index].has_departed = true;
        }
    }

    /// Says whether the node was absent.
    pub fn remove(&mut self, id: Id) -> bool {
        let (shard, Ok(index)) = self.search(id) else { return false };
        self.shards[shard].remove(index);
        self.len -= 1;
        true
    }

    pub fn expire(&mut self, now: Time) {
        for shard in &mut self.shards {
            shard.retain(|absence| now - absence.since < ABSENCE_LIFE);
            shard.shrink_to(2 * shard.len());
        }
        self.len = self.shards.iter().map(Vec::len).sum();
    }
}
