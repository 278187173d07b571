//! An entry node's host and all the others, which are paused in turn, a second at a time.
//!
//! The others may save a newer write once they have run for this one's deadline. No clock is ever set right, which
//! could only show a pause.

use std::time::Duration;

use ringkeep_core::rules::lateness::{CALM_SPELL_MAX, lead_over_paused};

use crate::exploration::{Finding, Subject};

const SECONDS: u64 = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    entrys_clock: u64,
    others_clock: u64,
    /// By the entry node's clock.
    agreed_at: u64,
    /// Its date, and what the others' clocks showed as it arrived.
    write: Option<(u64, u64)>,
    /// How long the others had run since then, as it was begun.
    begun_after: Option<u64>,
    is_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Run { entry: bool, others: bool },
    Agree,
    Arrive,
    Begin,
}

struct Pauses {
    deadline: u64,
}

impl Subject for Pauses {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.begun_after.is_none() && world.entrys_clock.max(world.others_clock) < SECONDS {
            events.extend(
                [(true, true), (true, false), (false, true)]
                    .map(|(entry, others)| Event::Run { entry, others }),
            );
            events.extend([Event::Agree, if world.write.is_none() { Event::Arrive } else { Event::Begin }]);
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        match event {
            Event::Run { entry, others } => {
                next.entrys_clock += u64::from(entry);
                next.others_clock += u64::from(others);
            }
            Event::Agree => {
                next.agreed_at = Some(world.entrys_clock).filter(|it| *it <= world.others_clock)?
            }
            Event::Arrive => {
                let [unchecked, deadline] =
                    [world.entrys_clock - world.agreed_at, self.deadline].map(Duration::from_secs);
                let left = deadline.saturating_sub(lead_over_paused(unchecked, deadline));
                next.write = Some((world.entrys_clock + left.as_secs(), world.others_clock));
                (!left.is_zero()).then_some(())?;
            }
            Event::Begin => {
                let (_, arrived_at) = world.write.filter(|(date, _)| world.others_clock < *date)?;
                let waited = world.others_clock - arrived_at;
                // What a shorter deadline is spared is the most by which it can be late.
                next.is_late = waited >= self.deadline.max(CALM_SPELL_MAX.as_secs());
                next.begun_after = Some(waited);
            }
        }
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.is_late.then_some("a late write may undo a newer one")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.begun_after == Some(self.deadline - 1)
    }
}

/// As [`crate::explore`], for a deadline of so many seconds.
pub fn explore(deadline: u64, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    Pauses { deadline }.explore(World::default(), 1, prepare)
}

#[test]
fn no_pauses_in_turn_hide_a_deadline() {
    for deadline in [1, 2, 3, 4, 9] {
        let finding = explore(deadline, || ());
        println!("{deadline} s: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{deadline} s");
    }
}
