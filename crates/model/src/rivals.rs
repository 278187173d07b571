//! A range that moves among five nodes, any of which may lag or lose its disk, and a recovery on any side of any cut.
//!
//! It asks what that side must see to know that no quorum serves the range on the other.

use crate::exploration::{Finding, Subject};

const NODES: usize = 5;
const MAJORITY: u32 = 2;
const EPOCH_MAX: u8 = 4;

/// A bit for each node.
type Nodes = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Guard {
    /// More nodes answer than any of them misses.
    LargerSide,
    /// A member answers, and the silent seats of its roster are no quorum.
    FewSeatsAreSilent,
    /// A member answers, and so does every node that anyone here has ever met.
    NobodyIsSilent,
    /// Most of the newest roster answers, and has its disks. This is the one that `recover` goes by.
    IntactMajority,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Roster {
    epoch: u8,
    seats: Nodes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    roster: Roster,
    met: Nodes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    roster: Roster,
    disks: [Disk; NODES],
    /// Once it is recovered, whether a quorum serves it elsewhere.
    has_rival: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Seal { by: Nodes, seats: Nodes },
    Empty(usize),
    Recover { side: Nodes },
}

fn each(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

impl World {
    fn voters(&self, roster: Roster) -> Nodes {
        each(roster.seats).filter(|node| self.disks[*node].roster == roster).map(|node| 1 << node).sum()
    }

    fn passes(&self, guard: Guard, side: Nodes) -> bool {
        let newest = each(side).map(|node| self.disks[node].roster).max().unwrap_or_default();
        let silent = each(side).fold(0, |met, node| met | self.disks[node].met) & !side;
        let voters = (self.voters(newest) & side).count_ones();
        match guard {
            Guard::LargerSide => silent.count_ones() < side.count_ones(),
            Guard::FewSeatsAreSilent => voters > 0 && (newest.seats & !side).count_ones() < MAJORITY,
            Guard::NobodyIsSilent => voters > 0 && silent == 0,
            Guard::IntactMajority => voters >= MAJORITY,
        }
    }
}

struct Rivals(Guard);

impl Subject for Rivals {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.has_rival.is_some() {
            return;
        }
        let (sets, Roster { epoch, seats: old }) = (|| 1..1 << NODES, world.roster);
        let is_quorum = |by: &Nodes| by & !world.voters(world.roster) == 0 && by.count_ones() >= MAJORITY;
        for by in sets().filter(is_quorum).filter(|_| epoch < EPOCH_MAX) {
            let is_next = |new: &Nodes| new.count_ones() == 3 && (new & old).count_ones() >= MAJORITY;
            events.extend(sets().filter(is_next).map(|seats| Event::Seal { by, seats }));
        }
        events.extend((0..NODES).map(Event::Empty));
        events.extend(sets().filter(|side| world.passes(self.0, *side)).map(|side| Event::Recover { side }));
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        match event {
            Event::Seal { by, seats } => {
                next.roster = Roster { epoch: world.roster.epoch + 1, seats };
                for node in each(by | seats & !world.roster.seats) {
                    next.disks[node] = Disk { roster: next.roster, met: world.disks[node].met | seats | by };
                }
            }
            Event::Empty(node) => next.disks[node] = Disk::default(),
            Event::Recover { side } => {
                next.has_rival = Some((world.voters(world.roster) & !side).count_ones() >= MAJORITY);
            }
        }
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        (world.has_rival == Some(true)).then_some("a quorum serves behind the cut")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.has_rival.is_some() && world.roster.epoch == EPOCH_MAX
    }
}

pub fn explore(guard: Guard) -> Finding {
    let roster = Roster { epoch: 1, seats: 0b111 };
    let mut disks = [Disk::default(); NODES];
    disks[..3].fill(Disk { roster, met: roster.seats });
    Rivals(guard).explore(World { roster, disks, has_rival: None }, 1, || ())
}

#[test]
fn only_an_intact_majority_shows_that_nobody_serves_behind_a_cut() {
    let finding = explore(Guard::IntactMajority);
    println!("{} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
    for guard in [Guard::LargerSide, Guard::FewSeatsAreSilent, Guard::NobodyIsSilent] {
        println!("{guard:?}: {}", explore(guard).fault.unwrap_or_else(|| panic!("{guard:?} is safe")));
    }
}
