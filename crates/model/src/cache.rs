//! One key at a node that caches it, pulls it again, restarts, and is given an old disk or a salvaged one.
//!
//! Votes, gets, listings, salvage and recovery read a node's records and never its cache. So it is enough that no
//! record gets there which the source did not have when it answered: the other models allow for any such copy.

use ringkeep_core::rules::cache::Offer;

use crate::exploration::{Finding, Subject};

const WRITES: u32 = 3;
const PULLS: usize = 3;

/// A record is the number of its write, which is also its fingerprint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    record: Option<u32>,
    cached: Option<u32>,
}

/// Its tag is its place among the pulls.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pull {
    have: Vec<u32>,
    /// What the source had, once it has answered.
    answer: Option<Option<u32>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    writes: u32,
    /// A delete leaves nothing, as once its tombstone or its grave is gone.
    source: Option<u32>,
    disk: Disk,
    backup: Option<Disk>,
    offers: Vec<Offer<u32>>,
    pulls: Vec<Pull>,
    has_redeemed: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Put,
    Delete,
    Cache,
    /// For want of room, after a day, or by salvage.
    Evict,
    Pull,
    Answer(usize),
    /// Late, or again.
    Arrive(usize),
    Restart,
    BackUp,
    Restore,
}

impl World {
    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Put | Event::Delete => {
                self.writes += 1;
                self.source = (event == Event::Put).then_some(self.writes);
            }
            Event::Cache => self.disk.cached = Some(self.disk.record.take()?),
            Event::Evict => self.disk.cached = None,
            Event::Pull => {
                let Disk { record, cached } = self.disk;
                let tag = self.pulls.len() as u64;
                self.offers.extend(cached.map(|it| Offer { tag, records: vec![(it, it)] }));
                self.pulls.push(Pull { have: record.into_iter().chain(cached).collect(), answer: None });
            }
            Event::Answer(tag) => _ = self.pulls[tag].answer.get_or_insert(self.source),
            Event::Arrive(tag) => self.arrive(tag)?,
            Event::Restart => self.offers.clear(),
            Event::BackUp => _ = self.backup.get_or_insert(self.disk),
            Event::Restore => (self.disk, self.offers) = (self.backup?, Vec::new()),
        }
        Some(())
    }

    fn arrive(&mut self, tag: usize) -> Option<()> {
        let Pull { have, answer } = &self.pulls[tag];
        let source = (*answer)?;
        let stale = Vec::from_iter(have.iter().copied().filter(|print| Some(*print) != source));
        let sent = source.filter(|record| !have.contains(record));
        let offer = self.offers.extract_if(.., |offer| offer.is_answered_by(tag as u64)).next();
        let redeemed = offer.as_ref().and_then(|offer| offer.redeem(&stale).next().copied());
        if redeemed.is_some_and(|record| Some(record) != source) {
            self.broken = Some("a cache revives a record that its range has deleted or replaced");
        }
        self.has_redeemed |= redeemed.is_some();
        self.disk.cached.take_if(|_| offer.is_some());
        self.disk.record = sent.or(redeemed).or(self.disk.record.filter(|own| !stale.contains(own)));
        Some(())
    }
}

struct Cache;

impl Subject for Cache {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.extend([Event::Cache, Event::Evict, Event::Restart, Event::BackUp, Event::Restore]);
        events.extend([Event::Put, Event::Delete].into_iter().filter(|_| world.writes < WRITES));
        events.extend((world.pulls.len() < PULLS).then_some(Event::Pull));
        events.extend((0..world.pulls.len()).flat_map(|tag| [Event::Answer(tag), Event::Arrive(tag)]));
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.has_redeemed && world.writes == WRITES && world.pulls.len() == PULLS
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let first = World { source: Some(0), disk: Disk { record: Some(0), cached: None }, ..World::default() };
    Cache.explore(first, 1, prepare)
}
