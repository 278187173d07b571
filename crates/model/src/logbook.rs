//! An orderer reads its own copy of several keys, and may be put back with its memory at any moment.
//!
//! A read is stale only if a member that confirms it holds a write which the copy lacks. Otherwise those that missed
//! the write are a quorum with the orderer, which nothing can mend. So one member is enough. Every message may be
//! lost, repeated or late, and a write that was forgotten may be made again under the same number.

use std::collections::BTreeSet;

use ringkeep_core::rules::proof::logbook::{Audit, Logbook, Sightings};
use ringkeep_core::wire::Leg;

use crate::exploration::{Finding, Subject};

/// Each is to a key of its own, so a copy is a set of them: one bit for each.
const WRITES: u8 = 3;
const PROPOSALS: u8 = 4;
const SWEEPS: u8 = 1;
const MESSAGES: usize = 3;
const DELIVERIES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Propose(u8),
    /// A proposal may wait for its turn.
    Send(u8),
    Sweep,
    Deliver(usize),
    /// The orderer reads its copy, and hears the member. A later answer would only name more.
    Confirm,
    /// Word of an audit reaches the member.
    Forget(u64),
    Restart,
    Snapshot,
    Revert,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Orderer {
    copy: u8,
    unsent: u8,
    book: Logbook,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    orderer: Orderer,
    snapshot: Option<Orderer>,
    held: u8,
    seen: Sightings,
    sent: Vec<(u8, Leg)>,
    audits: BTreeSet<u64>,
    made: u8,
    proposals: u8,
    sweeps: u8,
    deliveries: u8,
    is_reverted: bool,
    has_served_since: bool,
    broken: Option<&'static str>,
}

impl World {
    fn apply(&mut self, event: Event) -> Option<()> {
        let orderer = &mut self.orderer;
        match event {
            Event::Propose(write) => {
                (orderer.copy & write == 0 && self.proposals < PROPOSALS).then_some(())?;
                // The writes are alike, so they may as well be first made in order.
                (write <= self.made + 1).then_some(())?;
                self.made |= write;
                orderer.book.enter(&[write]);
                (orderer.copy, orderer.unsent) = (orderer.copy | write, orderer.unsent | write);
                self.proposals += 1;
            }
            Event::Send(write) => {
                (orderer.unsent & write != 0).then_some(())?;
                orderer.unsent &= !write;
                self.sent.push((write, orderer.book.next_leg()));
            }
            Event::Sweep => {
                (self.sweeps < SWEEPS).then_some(())?;
                self.sweeps += 1;
                self.sent.push((orderer.copy, orderer.book.standstill()));
            }
            Event::Deliver(index) => {
                (self.deliveries < DELIVERIES).then_some(())?;
                self.deliveries += 1;
                self.held |= self.sent[index].0;
                self.seen.note(self.sent[index].1);
            }
            Event::Confirm => match orderer.book.audit(&self.seen.ends()?) {
                Audit::Remembered if self.held & !orderer.copy != 0 => self.broken = Some("a read is stale"),
                Audit::Remembered => {
                    self.audits.insert(self.seen.count());
                    self.has_served_since = self.is_reverted;
                }
                _ if self.is_reverted => {}
                _ => self.broken = Some("a sound orderer is doubted"),
            },
            Event::Forget(count) => self.seen.note_audited(count),
            // Word of an audit names the member's run.
            Event::Restart => (self.seen, self.audits) = (Sightings::after_a_restart(), BTreeSet::new()),
            Event::Snapshot => self.snapshot = Some(orderer.clone()),
            Event::Revert => (self.orderer, self.is_reverted) = (self.snapshot.take()?, true),
        }
        self.sent.sort_by_key(|(writes, leg)| (*writes, leg.from, leg.to.hash));
        (self.sent.len() <= MESSAGES).then_some(())
    }
}

struct OwnReads;

impl Subject for OwnReads {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.extend([Event::Sweep, Event::Confirm, Event::Restart, Event::Revert]);
        events.extend((!world.is_reverted && world.snapshot.is_none()).then_some(Event::Snapshot));
        events.extend((0..WRITES).flat_map(|write| [Event::Propose(1 << write), Event::Send(1 << write)]));
        events.extend((0..world.sent.len()).map(Event::Deliver));
        events.extend(world.audits.iter().copied().map(Event::Forget));
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.has_served_since && world.proposals == PROPOSALS && world.held != 0
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    OwnReads.explore(World::default(), 1, prepare)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_member_confirms_a_copy_that_lacks_its_write() {
        let finding = super::explore(|| ());
        println!("{} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
