//! The records of nodes that have gone lately. Most come back, and then a few bytes say so.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::types::{Id, Peer, SHARDS, Span, Time, secs, shard_of};

const ABSENCE_LIFE: Duration = secs(3600);
/// No write is in hand for longer.
const RETURN_LIFE: Duration = secs(600);

#[derive(Clone)]
pub(super) struct Absence {
    pub peer: Peer,
    pub since: Time,
    /// On its own word.
    pub has_departed: bool,
}

impl Absence {
    pub fn has_left(&self) -> bool {
        self.has_departed && self.peer.intake == crate::Intake::Closed
    }
}

#[derive(Clone)]
pub(super) struct Absent {
    /// Each in ID order.
    shards: Vec<Vec<Absence>>,
    len: usize,
    /// When those were away that are back lately.
    returned: BTreeMap<Id, Range<Time>>,
    /// The earliest absence that has been forgotten. Any node that seems new may have been behind a cut since then.
    forgotten_since: Option<Time>,
}

impl Absent {
    pub fn new() -> Absent {
        let shards = (0..SHARDS).map(|_| Vec::new()).collect();
        Absent { shards, len: 0, returned: BTreeMap::new(), forgotten_since: None }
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

    /// Since when a node that is not listed may have been behind a cut.
    pub fn apart_since(&self, id: Id) -> Option<Time> {
        self.get(id).map_or(self.forgotten_since, |it| (!it.has_departed).then_some(it.since))
    }

    pub fn note_listed(&mut self, id: Id, now: Time) {
        self.returned.extend(self.apart_since(id).map(|since| (id, since..now)));
    }

    /// The same for a node that has been listed since `then`.
    pub fn was_apart_since(&self, id: Id, then: Time) -> Option<Time> {
        self.returned.get(&id).filter(|away| then <= away.end).map(|away| away.start)
    }

    pub fn all_forgotten(&self, now: Time) -> Absent {
        let apart = self.within(Span::ALL).filter(|it| !it.has_departed).map(|it| it.since);
        Absent { forgotten_since: apart.chain(self.forgotten_since).chain([now]).min(), ..Absent::new() }
    }

    pub fn expire(&mut self, now: Time) {
        self.returned.retain(|_, away| now - away.end < RETURN_LIFE);
        for shard in &mut self.shards {
            let expired = shard.extract_if(.., |absence| now - absence.since >= ABSENCE_LIFE);
            let forgotten = expired.filter(|it| !it.has_departed).map(|it| it.since);
            self.forgotten_since = forgotten.chain(self.forgotten_since).min();
            shard.shrink_to(2 * shard.len());
        }
        self.len = self.shards.iter().map(Vec::len).sum();
    }
}
