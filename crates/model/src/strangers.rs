//! Whether a write from within a long cut loses its time, whichever nodes start or restart on either side.
//!
//! `healing.rs` takes the entry node to know how long it was apart from each member. This has how it finds out.

use std::time::Duration;

use ringkeep_core::rules::lateness::{lead_over, needs_introduction, time_apart_from_all};

use crate::exploration::{Finding, Subject};
use crate::lateness::{Group, MEMBERS, has, is_quorum};

const ENTRY: usize = MEMBERS;
const NODES: usize = MEMBERS + 1;
const CUT: Duration = Duration::from_secs(200);
const STARTS: u8 = 2;

/// What a table has of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    InFirstTable,
    Unknown,
    MetLater,
    Missed,
    Back,
}

impl Entry {
    fn is_listed(self) -> bool {
        !matches!(self, Entry::Unknown | Entry::Missed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    tables: [[Entry; NODES]; NODES],
    /// The members that are cut off from the entry node.
    far: Group,
    has_been_cut: bool,
    starts: u8,
    /// The entry node's table at the outset, and whether a quorum was beyond the cut.
    write: Option<([Entry; NODES], bool)>,
    is_begun: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Cut(Group),
    Heal,
    /// With the table of `seed`. A newcomer takes the node's seat under another ID.
    Start {
        node: usize,
        seed: usize,
        is_newcomer: bool,
    },
    /// The first lists the second.
    List(usize, usize),
    Send,
    Begin,
}

impl World {
    fn is_linked(&self, one: usize, other: usize) -> bool {
        has(self.far, one) == has(self.far, other)
    }

    fn time_apart(&self, outset: [Entry; NODES], member: usize) -> Duration {
        if !needs_introduction(outset[member] == Entry::Unknown) {
            return if outset[member] == Entry::Missed { CUT } else { Duration::ZERO };
        }
        let sponsors = (0..NODES).filter(|it| outset[*it].is_listed());
        time_apart_from_all(sponsors.map(|it| match self.tables[member][it] {
            Entry::InFirstTable => Some(Duration::ZERO),
            Entry::Back => Some(CUT),
            _ => None,
        }))
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Cut(far) => {
                (self.far, self.has_been_cut) = (far, true);
                for (node, other) in pairs() {
                    if !self.is_linked(node, other) && self.tables[node][other].is_listed() {
                        self.tables[node][other] = Entry::Missed;
                    }
                }
            }
            Event::Heal => self.far = 0,
            Event::Start { node, seed, is_newcomer } => {
                // Assumed: no member starts between the end of a cut and that of a write from within it.
                (self.far != 0 || !self.write.is_some_and(|it| it.1)).then_some(())?;
                self.starts += 1;
                self.write.take_if(|_| node == ENTRY);
                if is_newcomer {
                    let outset = self.write.as_mut().map(|it| &mut it.0);
                    self.tables.iter_mut().chain(outset).for_each(|it| it[node] = Entry::Unknown);
                }
                self.tables[node] = self.tables[seed]
                    .map(|it| if it.is_listed() { Entry::InFirstTable } else { Entry::Unknown });
                self.tables[node][node] = Entry::InFirstTable;
            }
            Event::List(node, other) => {
                self.tables[node][other] = match self.tables[node][other] {
                    Entry::Unknown => Entry::MetLater,
                    Entry::Missed => Entry::Back,
                    _ => return None,
                }
            }
            Event::Send => self.write = Some((self.tables[ENTRY], is_quorum(self.far))),
            Event::Begin => {
                let (outset, _) = self.write?;
                self.is_begun = lead_over((0..MEMBERS).map(|it| self.time_apart(outset, it))).is_zero();
            }
        }
        Some(())
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..NODES).flat_map(|one| (0..NODES).map(move |other| (one, other))).filter(|(one, other)| one != other)
}

struct Strangers;

impl Subject for Strangers {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.is_begun {
            return;
        }
        events.extend([Event::Heal, if world.write.is_none() { Event::Send } else { Event::Begin }]);
        events.extend((1..1 << MEMBERS).filter(|_| !world.has_been_cut).map(Event::Cut));
        for (node, seed) in pairs().filter(|(node, seed)| world.is_linked(*node, *seed)) {
            events.push(Event::List(node, seed));
            if world.starts < STARTS {
                events.extend([false, true].map(|is_newcomer| Event::Start { node, seed, is_newcomer }));
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        (world.is_begun && world.write?.1).then_some("a write from within a cut has lost no time")
    }

    fn is_complete(&self, world: &World) -> bool {
        let strangers = world.write.iter().flat_map(|it| it.0).filter(|it| *it == Entry::Unknown);
        world.is_begun && strangers.count() > MEMBERS / 2
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    Strangers.explore(World::default(), 2, prepare)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_write_from_within_a_cut_loses_its_time() {
        let finding = super::explore(|| ());
        println!("{} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
