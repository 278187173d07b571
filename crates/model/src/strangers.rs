//! Whether a write from within a long cut loses its time, whatever its entry node knows of the nodes and of the roster.
//!
//! `healing.rs` takes the entry node to know how long it was apart from each member. This has how it finds out.
//! A range that most of the entry node's side comes to hold is paused with it, or shows the pause, so that is left out.

use std::time::Duration;

use ringkeep_core::rules::lateness::{allows_for_cuts, lead_over, time_apart_of_stranger};

use crate::exploration::{Finding, Subject};
use crate::lateness::{Group, has, is_quorum};

/// The nodes before it may be members.
const ENTRY: usize = 5;
const ORDERER: usize = 0;
const CUT: Duration = Duration::from_secs(200);
const STARTS: u8 = 1;
const MOVES: usize = 1;

/// What a table has of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    Listed,
    /// But not for as long as a write lives.
    LatelyListed,
    Unknown,
    Missed,
}

impl Entry {
    fn is_listed(self) -> bool {
        matches!(self, Entry::Listed | Entry::LatelyListed)
    }
}

type Table = [Entry; ENTRY];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Write {
    /// The entry node's table at the outset, and who was beyond the cut.
    table: Table,
    far: Group,
    /// No quorum of its own side has held the range since.
    is_exposed: bool,
    was_held_nearby: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Only the first node owns the range, as the nodes are alike. So only its table matters, and the entry node's.
    orderers_table: Table,
    entrys_table: Table,
    /// By epoch. The entry node may be told of any.
    rosters: Vec<Group>,
    /// The nodes that are cut off from the entry node.
    far: Group,
    has_been_cut: bool,
    starts: u8,
    write: Option<Write>,
    is_begun: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Cut(Group),
    Heal,
    /// With a first table of all that it reaches.
    Restart(usize),
    /// It takes the place of a node without a seat, under another ID.
    Join(usize),
    /// The first lists the second.
    List(usize, usize),
    /// A write's life passes.
    Age,
    Move(Group),
    Send,
    /// The present members report that their roster is not sealed.
    Report,
    /// With the epoch of the route that the entry node has, and whether the orderer has asked it to name that.
    Begin(Option<usize>, bool),
}

fn seats(roster: Group) -> impl Iterator<Item = usize> {
    (0..ENTRY).filter(move |it| has(roster, *it))
}

impl Write {
    fn time_apart(&self, member: usize) -> Duration {
        match self.table[member] {
            Entry::Unknown => time_apart_of_stranger(self.was_held_nearby),
            Entry::Missed => CUT,
            _ => Duration::ZERO,
        }
    }
}

impl World {
    fn is_linked(&self, one: usize, other: usize) -> bool {
        has(self.far, one) == has(self.far, other)
    }

    fn table(&mut self, node: usize) -> &mut Table {
        if node == ENTRY { &mut self.entrys_table } else { &mut self.orderers_table }
    }

    fn roster(&self) -> Group {
        self.rosters[self.rosters.len() - 1]
    }

    /// At worst, an entry node that names no epoch charges nothing.
    fn begin(&mut self, route: Option<usize>, is_asked: bool) -> Option<()> {
        let (write, roster) = (self.write?, self.roster());
        let named = if is_asked || !write.time_apart(ORDERER).is_zero() { Some(route?) } else { None };
        let lead = named.map(|epoch| lead_over(seats(self.rosters[epoch]).map(|it| write.time_apart(it))));
        let were_apart = seats(roster).map(|it| it != ORDERER && self.orderers_table[it] != Entry::Listed);
        let is_like_present = |epoch: &usize| self.rosters[*epoch..].iter().all(|it| *it == roster);
        let epoch = named.filter(is_like_present).unwrap_or(self.rosters.len() - 1);
        self.is_begun = has(roster, ORDERER)
            && lead.unwrap_or_default().is_zero()
            && allows_for_cuts(named.map(|it| it as u64), epoch as u64, were_apart);
        Some(())
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Cut(far) => {
                (self.far, self.has_been_cut) = (far, true);
                for (node, other) in pairs() {
                    if !self.is_linked(node, other) && self.table(node)[other].is_listed() {
                        self.table(node)[other] = Entry::Missed;
                    }
                }
            }
            Event::Heal => self.far = 0,
            Event::Restart(node) => {
                self.starts += 1;
                self.write.take_if(|_| node == ENTRY);
                let entry = |it| if self.is_linked(node, it) { Entry::LatelyListed } else { Entry::Unknown };
                *self.table(node) = std::array::from_fn(entry);
            }
            Event::Join(node) => {
                (!self.rosters.iter().any(|it| has(*it, node))).then_some(())?;
                let outset = self.write.as_mut().map(|it| &mut it.table);
                let tables = [&mut self.orderers_table, &mut self.entrys_table].into_iter().chain(outset);
                tables.for_each(|it| it[node] = Entry::Unknown);
            }
            Event::List(node, other) => {
                (self.is_linked(node, other) && !self.table(node)[other].is_listed()).then_some(())?;
                self.table(node)[other] = Entry::LatelyListed;
            }
            Event::Age => {
                self.orderers_table =
                    self.orderers_table.map(|it| if it.is_listed() { Entry::Listed } else { it })
            }
            Event::Move(next) => {
                let side = if is_quorum(self.roster() & self.far) { self.far } else { !self.far };
                (next & !self.roster() & !side == 0 && is_quorum(next & side)).then_some(())?;
                self.rosters.push(next);
                self.write.iter_mut().for_each(|it| it.is_exposed &= is_quorum(next & it.far));
            }
            Event::Send => {
                let is_exposed = is_quorum(self.roster() & self.far);
                self.write = Some(Write {
                    table: self.entrys_table,
                    far: self.far,
                    is_exposed,
                    was_held_nearby: false,
                });
            }
            Event::Report => {
                let (roster, write) = (self.roster(), self.write.as_mut()?);
                write.was_held_nearby |= lead_over(seats(roster).map(|it| write.time_apart(it))).is_zero();
            }
            Event::Begin(route, is_asked) => self.begin(route, is_asked)?,
        }
        Some(())
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    [ORDERER, ENTRY]
        .into_iter()
        .flat_map(|one| (0..ENTRY).filter(move |it| *it != one).map(move |it| (one, it)))
}

fn rosters() -> impl Iterator<Item = Group> {
    (0..1 << ENTRY).filter(|it: &Group| it.count_ones() == 3)
}

struct Strangers;

impl Subject for Strangers {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.is_begun {
            return;
        }
        events.extend([Event::Heal, Event::Report]);
        events.extend([Event::Send, Event::Age].into_iter().filter(|_| world.write.is_none()));
        events.extend((1..1 << ENTRY).filter(|_| !world.has_been_cut).map(Event::Cut));
        events.extend([ORDERER, ENTRY].into_iter().filter(|_| world.starts < STARTS).map(Event::Restart));
        events.extend((1..ENTRY).map(Event::Join).chain(pairs().map(|(node, it)| Event::List(node, it))));
        events.extend(rosters().filter(|_| world.rosters.len() <= MOVES).map(Event::Move));
        for route in (0..world.rosters.len()).map(Some).chain([None]) {
            events.extend([false, true].map(|is_asked| Event::Begin(route, is_asked)));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        (world.is_begun && world.write?.is_exposed).then_some("a write from within a cut has lost no time")
    }

    fn is_complete(&self, world: &World) -> bool {
        let is_stranger = |it: &usize| world.write.is_some_and(|write| write.table[*it] == Entry::Unknown);
        world.is_begun
            && world.write.is_some_and(|it| it.was_held_nearby)
            && seats(world.roster()).filter(is_stranger).count() > 1
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    Strangers.explore(World { rosters: vec![0b0111], ..World::default() }, 2, prepare)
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
