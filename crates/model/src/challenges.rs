//! An owner of three is put back with its memory and both clocks, and its own clients go on creating one key.
//!
//! Either member may miss any write, and any write may come late. A restore takes a second at least. No member
//! answers the owner's inquiry.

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
struct Owner {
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
    owner: Owner,
    snapshot: Option<Owner>,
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
        let (owner, now) = (&mut self.owner, RingTime(self.clock));
        match event {
            Event::Create => {
                (!owner.has_created && !owner.is_in_doubt && !owner.has_ended).then_some(())?;
                owner.has_created = true;
                self.writes.push(Postmark::new(Some(RingTime(owner.clock)), None));
            }
            Event::Deliver { write, to } => {
                self.members[to].held.is_none().then_some(())?;
                match self.writes[write].lag(now)?.may_be_lost_time(Lag::default()) {
                    true => self.members[to].held = Some(write),
                    false => self.take(write, to),
                }
            }
            Event::Challenge { by } => {
                let write = self.members[by].held.filter(|_| !owner.has_ended)?;
                owner.is_in_doubt |= Postmark::new(Some(now), None).is_after(RingTime(owner.clock));
                if !owner.is_in_doubt {
                    self.members[by].held = None;
                    self.take(write, by);
                }
            }
            Event::Conclude => {
                std::mem::take(&mut owner.is_in_doubt).then_some(())?;
                (owner.has_ended, owner.clock) = (!is_cleared([].into_iter(), &[]), self.clock);
            }
            Event::Snapshot => self.snapshot = Some(owner.clone()).filter(|_| self.clock == 0),
            Event::Revert => {
                (self.owner, self.clock) = (self.snapshot.take()?, SECOND);
                self.acknowledged = self.members.iter().find_map(|member| member.taken);
            }
        }
        Some(())
    }
}

struct RevertedOwner;

impl Subject for RevertedOwner {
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
        world.acknowledged.is_some() && world.owner.has_ended
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    RevertedOwner.explore(World::default(), 1, prepare)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_key_is_created_twice() {
        let finding = super::explore(|| ());
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
