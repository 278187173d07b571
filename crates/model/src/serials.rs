//! An entry node that is put back with its memory and its clock, beside peers that remember every number for ever.
//!
//! An orderer's session, a trail's note and a late reply all answer whatever request bears their number. The other models
//! take it that a number names one request, and this one checks that.

use ringkeep_core::{Serials, Time};

use crate::exploration::{Finding, Subject};

const REQUESTS: usize = 4;
const REVERTS: u8 = 2;
const CHORES: u8 = 2;
const MOMENTS: u64 = 2;

/// What was asked, and when it arrived. Nothing on the node can tell apart two that agree in both.
type Request = (bool, u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Memory {
    serials: Serials,
    clock: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    memory: Memory,
    snapshot: Option<Memory>,
    answered: Vec<(u64, Request)>,
    reverts: u8,
    chores: u8,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Ask(bool),
    /// A heartbeat, say, which takes a number too.
    Chore,
    Wait,
    Snapshot,
    Revert,
}

impl World {
    fn apply(&mut self, event: Event) -> Option<()> {
        let Memory { serials, clock } = &mut self.memory;
        match event {
            Event::Ask(what) => {
                let least = serials.clone().draw();
                serials.note_request(what, Time(*clock));
                let (serial, request) = (serials.draw(), (what, *clock));
                if self.answered.iter().any(|(number, earlier)| *number == serial && *earlier != request) {
                    self.broken = Some("a request gets the answer to another");
                } else if serial < least {
                    self.broken = Some("a number goes back, and orderers would drop its write");
                }
                self.answered.push((serial, request));
            }
            Event::Chore => (_, self.chores) = (serials.draw(), self.chores + 1),
            Event::Wait => *clock += 1,
            Event::Snapshot => self.snapshot = Some(self.memory.clone()),
            Event::Revert => (self.memory, self.reverts) = (self.snapshot.clone()?, self.reverts + 1),
        }
        Some(())
    }
}

struct Numbering;

impl Subject for Numbering {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.extend([true, false].map(Event::Ask).into_iter().filter(|_| world.answered.len() < REQUESTS));
        events.extend((world.chores < CHORES).then_some(Event::Chore));
        events.extend((world.memory.clock < MOMENTS).then_some(Event::Wait));
        events.extend([Event::Snapshot, Event::Revert].into_iter().filter(|_| world.reverts < REVERTS));
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.reverts == REVERTS && world.answered.len() == REQUESTS
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let memory = Memory { serials: Serials::new(0, Time(0)), clock: 0 };
    let first = World { memory, snapshot: None, answered: Vec::new(), reverts: 0, chores: 0, broken: None };
    Numbering.explore(first, 1, prepare)
}
