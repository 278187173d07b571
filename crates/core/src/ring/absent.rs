//! The records of nodes that have gone lately. Most come back, and then a few bytes say so.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::types::{Id, Intake, Peer, Release, SHARDS, Span, Time, secs, shard_of};

const ABSENCE_LIFE: Duration = secs(3600);
/// No write is in hand for longer.
const RETURN_LIFE: Duration = secs(600);
/// Two rounds of questions, and about as long as a listed node's silence goes unnoticed.
const WORD_LIFE: Duration = secs(3);
const FORGOTTEN_MAX: usize = 1 << 16;
/// A node that loses more than this at once has been cut off itself.
const WRITTEN_OFF_MAX: usize = 32;

#[derive(Clone)]
pub(super) struct Absence {
    pub peer: Peer,
    /// The first bytes of its ID, so that a search need not read each record that it passes.
    mark: u32,
    pub since: Time,
    /// That, or when its last word of the time lapses.
    pub apart_from: Time,
    /// On its own word.
    pub has_departed: bool,
    /// And for good, on its own word too.
    pub has_left: bool,
}

fn mark_of(id: Id) -> u32 {
    (id.0 >> (u128::BITS - u32::BITS)) as u32
}

impl Absence {
    fn new(peer: Peer, since: Time) -> Absence {
        Absence {
            mark: mark_of(peer.id()),
            peer,
            since,
            apart_from: since,
            has_departed: false,
            has_left: false,
        }
    }

    /// Earlier releases never say that they have left. Those that go while closed mostly have.
    pub fn is_lost(&self) -> bool {
        let is_old_leaver = self.peer.release() < Release::SWITCH_0_5_1
            && self.has_departed
            && self.peer.intake == Intake::Closed;
        !self.has_left && !is_old_leaver
    }
}

#[derive(Clone)]
pub(super) struct Absent {
    /// Each in ID order.
    shards: Vec<Vec<Absence>>,
    len: usize,
    /// When each spell apart that has lately ended began, by its node and its end.
    returned: BTreeMap<(Id, Time), Time>,
    /// The latest of those ends, or of the meetings with strangers, who may have been apart.
    pub returned_at: Option<Time>,
    /// Since when those have been apart whose records have been dropped.
    forgotten: Arc<BTreeMap<Id, Time>>,
    /// Those that went with the table, when nobody answered any more. They are reported, and asked the time.
    pub written_off: BTreeMap<Id, Absence>,
}

impl Absent {
    pub fn new() -> Absent {
        let shards = (0..SHARDS).map(|_| Vec::new()).collect();
        Absent {
            shards,
            len: 0,
            returned: BTreeMap::new(),
            returned_at: None,
            forgotten: Arc::default(),
            written_off: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    fn search(&self, id: Id) -> (usize, Result<usize, usize>) {
        let shard = usize::from(shard_of(id));
        let order = |it: &Absence| it.mark.cmp(&mark_of(id)).then_with(|| it.peer.id().cmp(&id));
        (shard, self.shards[shard].binary_search_by(order))
    }

    pub fn get(&self, id: Id) -> Option<&Absence> {
        let (shard, index) = self.search(id);
        Some(&self.shards[shard][index.ok()?])
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = &Absence> {
        let (shard, Ok(start) | Err(start)) = self.search(span.first);
        let shards = &self.shards[shard..=usize::from(shard_of(span.last))];
        let is_within = move |it: &&Absence| match it.mark.cmp(&mark_of(span.last)) {
            Ordering::Equal => it.peer.id() <= span.last,
            order => order.is_lt(),
        };
        shards[0][start..].iter().chain(shards[1..].iter().flatten()).take_while(is_within)
    }

    pub fn add(&mut self, peer: Peer, since: Time) {
        if let (shard, Err(index)) = self.search(peer.id()) {
            self.shards[shard].insert(index, Absence::new(peer, since));
            self.len += 1;
        }
    }

    pub fn note_departure(&mut self, id: Id) {
        if let (shard, Ok(index)) = self.search(id) {
            self.shards[shard][index].has_departed = true;
        }
    }

    pub fn note_left(&mut self, id: Id) {
        if let (shard, Ok(index)) = self.search(id) {
            self.shards[shard][index].has_left = true;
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
        self.get(id)
            .map_or(self.forgotten.get(&id).copied(), |it| (!it.has_departed).then_some(it.apart_from))
    }

    pub fn note_listed(&mut self, id: Id, now: Time) {
        if let Some(since) = self.apart_since(id).filter(|since| *since < now) {
            self.returned.insert((id, now), since);
            self.returned_at = Some(now);
        }
        if self.forgotten.contains_key(&id) {
            Arc::make_mut(&mut self.forgotten).remove(&id);
        }
        self.written_off.remove(&id);
    }

    pub fn note_in_time(&mut self, id: Id, now: Time) {
        if let (shard, Ok(index)) = self.search(id) {
            self.note_listed(id, now);
            self.shards[shard][index].apart_from = now + WORD_LIFE;
        } else if let Some(absence) = self.written_off.remove(&id) {
            self.note_listed(id, now);
            self.forget(id, now + WORD_LIFE);
            self.written_off.insert(id, absence);
        }
    }

    /// The same for a node that has been listed or heard since `then`.
    pub fn was_apart_since(&self, id: Id, then: Time) -> Option<Time> {
        self.returned.range((id, then)..=(id, Time::NEVER)).next().map(|(_, since)| *since)
    }

    /// The nodes that have lately come back, each with when it went.
    pub fn returned_within(&self, span: Span, now: Time, time: Duration) -> impl Iterator<Item = (Id, Time)> {
        let spells = self.returned.range((span.first, Time(0))..=(span.last, Time::NEVER));
        spells.filter(move |((_, end), _)| now - *end <= time).map(|((id, _), since)| (*id, *since))
    }

    fn forget(&mut self, id: Id, since: Time) {
        let forgotten = Arc::make_mut(&mut self.forgotten);
        if forgotten.len() >= FORGOTTEN_MAX {
            let mut all = Vec::from_iter(std::mem::take(forgotten));
            all.sort_by_key(|(_, since)| *since);
            forgotten.extend(all.split_off(FORGOTTEN_MAX / 2));
        }
        forgotten.insert(id, since);
    }

    pub fn all_forgotten<'a>(&self, listed: impl Iterator<Item = &'a Peer> + Clone, now: Time) -> Absent {
        let mut next =
            Absent { forgotten: self.forgotten.clone(), returned: self.returned.clone(), ..Absent::new() };
        let apart =
            self.within(Span::ALL).filter(|it| !it.has_departed).map(|it| (it.peer.id(), it.apart_from));
        apart
            .chain(listed.clone().map(|peer| (peer.id(), now)))
            .for_each(|(id, since)| next.forget(id, since));
        let are_few = listed.clone().nth(WRITTEN_OFF_MAX).is_none();
        let last = listed.take_while(|_| are_few).map(|peer| Absence::new(peer.clone(), now));
        let all = self.written_off.values().chain(self.within(Span::ALL)).cloned().chain(last);
        next.written_off = all.map(|it| (it.peer.id(), it)).collect();
        next
    }

    pub fn expire(&mut self, now: Time) {
        self.written_off.retain(|_, it| now - it.since < ABSENCE_LIFE);
        self.returned.retain(|(_, end), _| now - *end < RETURN_LIFE);
        let mut expired = Vec::new();
        for shard in &mut self.shards {
            expired.extend(shard.extract_if(.., |absence| now - absence.apart_from >= ABSENCE_LIFE));
            shard.shrink_to(2 * shard.len());
        }
        self.len -= expired.len();
        expired.iter().filter(|it| !it.has_departed).for_each(|it| self.forget(it.peer.id(), it.apart_from));
    }
}
