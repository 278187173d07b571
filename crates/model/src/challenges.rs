//! An orderer of three is put back with its memory and both clocks, and its own clients go on creating one key.
//!
//! Either member may miss any write, and any write may come late. A restore takes a second at least. No member
//! answers the orderer's inquiry.

use ringkeep_core::rules::lost_time::is_cleared;
use ringkeep_core::wire::{Lag, Postmark, RingTime};

use crate::exploration::{Finding, Subject};

const SECOND: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Create,
    Deliver { write: usize, to: usize },
    Challenge { by: usize },
    Conclude,
    Snapshot,
    Revert,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Orderer {
    has_created: bool,
    clock: u64,
    is_in_doubt: bool,
    has_ended: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    /// Rule 22 has it refuse another creation.
    taken: Option<usize>,
    held: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    orderer: Orderer,
    snapshot: Option<Orderer>,
    members: [Member; 2],
    clock: u64,
    writes: Vec<Postmark>,
    /// Before the revert.
    acknowledged: Option<usize>,
}

impl World {
    fn take(&mut self, write: usize, at: usize) {
        self.members[at].taken.get_or_insert(write);
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        let (orderer, now) = (&mut self.orderer, RingTime(self.clock));
        match event {
            Event::Create => {
                (!orderer.has_created && !orderer.is_in_doubt && !orderer.has_ended).then_some(())?;
                orderer.has_created = true;
                self.writes.push(Postmark::new(Some(RingTime(orderer.clock)), None));
            }
            Event::Deliver { write, to } => {
                self.members[to].held.is_none().then_some(())?;
                match self.writes[write].lag(now)?.may_be_lost_time(Lag::default()) {
                    true => self.members[to].held = Some(write),
                    false => self.take(write, to),
                }
            }
            Event::Challenge { by } => {
                let write = self.members[by].held.filter(|_| !orderer.has_ended)?;
                orderer.is_in_doubt |= Postmark::new(Some(now), None).is_after(RingTime(orderer.clock));
                if !orderer.is_in_doubt {
                    self.members[by].held = None;
                    self.take(write, by);
                }
            }
            Event::Conclude => {
                std::mem::take(&mut orderer.is_in_doubt).then_some(())?;
                (orderer.has_ended, orderer.clock) = (!is_cleared([].into_iter(), &[]), self.clock);
            }
            Event::Snapshot => self.snapshot = Some(orderer.clone()).filter(|_| self.clock == 0),
            Event::Revert => {
                (self.orderer, self.clock) = (self.snapshot.take()?, SECOND);
                self.acknowledged = self.members.iter().find_map(|member| member.taken);
            }
        }
        Some(())
    }
}

struct RevertedOrderer;

impl Subject for RevertedOrderer {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.extend([Event::Create, Event::Conclude, Event::Snapshot, Event::Revert]);
        for member in 0..2 {
            events.push(Event::Challenge { by: member });
            events.extend((0..world.writes.len()).map(|write| Event::Deliver { write, to: member }));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        let acknowledged = world.acknowledged?;
        let mut taken = world.members.iter().filter_map(|member| member.taken);
        taken.any(|write| write != acknowledged).then_some("a key is created twice")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.acknowledged.is_some() && world.orderer.has_ended
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    RevertedOrderer.explore(World::default(), 1, prepare)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_key_is_created_twice() {
        let finding = super::explore(|| ());
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
