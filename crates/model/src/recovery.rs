//! A recovery of one key, beside a roster that may come back to life at any moment.
//!
//! The old roster has one orderer, which writes and moves on in any order: the other scenarios cover its rivals. Node 0
//! is the agent, and never notices that members have returned. Whatever a node has said of the motion may arrive at any later time.

use ringkeep_core::rules::recovery::{Decision, Motion, Survivors, Trace, Verdict};
use ringkeep_core::rules::{self, Holding, Slot, Votes};
use ringkeep_core::{Boot, Contact, NodeKey, Peer, PeerInfo, Roster, RosterInfo, Stamp};

use crate::exploration::{Finding, Subject};

#[derive(Clone, Copy)]
pub struct Story {
    pub name: &'static str,
    /// The seats of each roster that the range goes through by itself.
    rosters: &'static [&'static [u8]],
    /// The nodes that stand still. The first three are seated.
    read: &'static [u8],
    is_intact: bool,
    puts: u64,
    wipes: u8,
}

const INTACT: Story = Story {
    name: "recovery-intact",
    rosters: &[&[0, 1, 2]],
    read: &[0, 1, 3],
    is_intact: true,
    puts: 2,
    wipes: 0,
};
const MOVING: Story = Story { puts: 1, ..INTACT };

pub const STORIES: &[Story] = &[
    INTACT,
    Story { name: "recovery-and-blank-disks", puts: 1, wipes: 1, ..INTACT },
    Story { name: "recovery-of-a-minority", read: &[0, 3, 4], is_intact: false, ..INTACT },
    Story { name: "recovery-and-unseated-survivor", read: &[0, 3, 4, 1], ..MOVING },
    Story { name: "recovery-and-move", rosters: &[&[0, 1, 2], &[1, 2, 4]], ..MOVING },
    Story { name: "recovery-and-reseating", rosters: &[&[0, 1, 2], &[0, 1, 2]], ..MOVING },
    Story { name: "recovery-of-newcomers", rosters: &[&[1, 2, 4], &[0, 1, 2]], ..MOVING },
    Story { name: "recovery-from-any-copy", rosters: &[&[1, 2, 4], &[0, 2, 4]], is_intact: false, ..MOVING },
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Copy {
    boot: u8,
    slot: Option<Slot>,
    /// Puts are numbered, and a record's digest is its number.
    trace: Trace,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    copy: Copy,
    /// The first run on this disk.
    first_boot: u8,
    /// It stands still for as long as it has one.
    motion: Option<Motion>,
    has_pledged: bool,
    said: Option<Motion>,
    /// What the agent read here.
    read: Option<Copy>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    /// The orderer's roster, its latest stamp, whether that is a seal's, and who has taken it.
    moves: usize,
    stamp: Stamp,
    is_sealing: bool,
    votes: Votes,
    puts: u64,
    acknowledged: u64,
    wipes: u8,
    drafted: Option<u64>,
    decided: Option<Decision>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Put,
    SealRoster,
    Accept(usize),
    Adopt(usize, usize),
    Restart(usize),
    Wipe(usize),
    Read(usize),
    Merge,
    Pledge(usize),
    SealDraft(usize),
    Lapse(usize),
    Hear(usize, usize),
}

struct Stage {
    story: Story,
    /// By node and boot.
    runs: Vec<Vec<Peer>>,
}

fn boot(number: u8) -> Boot {
    Boot(u64::from(number) + 1)
}

impl Stage {
    fn run(&self, n: usize, copy: &Copy) -> &Peer {
        &self.runs[n][usize::from(copy.boot)]
    }

    fn roster(epoch: u64, seats: Vec<Peer>) -> Roster {
        Roster::new(RosterInfo { epoch, nonce: epoch, ..RosterInfo::first(seats) })
    }

    fn old_roster(&self, moves: usize) -> Option<Roster> {
        let seats = self.story.rosters.get(moves)?.iter().map(|n| self.runs[usize::from(*n)][0].clone());
        Some(Stage::roster(moves as u64 + 1, seats.collect()))
    }

    fn read(&self) -> impl Iterator<Item = usize> {
        self.story.read.iter().map(|n| usize::from(*n))
    }

    fn accept(&self, world: &mut World, n: usize) -> Option<()> {
        let Node { copy, motion: None, .. } = &mut world.nodes[n] else { return None };
        let mut held = rules::check(copy.slot.as_ref(), world.stamp.ballot).ok()?.clone();
        world.votes.add(held.vote(self.run(n, copy)).filter(|_| world.stamp.seq > 0)?);
        let size = held.roster.size();
        if world.is_sealing {
            held.sweep(world.stamp, self.old_roster(world.moves + 1));
        }
        copy.slot = Some(Slot::Held(held));
        copy.trace =
            Trace { stamp: world.stamp, record: Some(world.puts).filter(|it| *it > 0), ..Trace::default() };
        if world.votes.is_quorum(size) {
            world.acknowledged = world.puts;
            if std::mem::take(&mut world.is_sealing) {
                world.moves += 1;
                (world.stamp, world.votes) = (Stamp::first(world.moves as u64 + 1), Votes::default());
            }
        }
        Some(())
    }

    fn merge(&self, world: &mut World) -> Option<()> {
        let copies: Vec<Copy> = self.read().map(|n| world.nodes[n].read.clone()).collect::<Option<_>>()?;
        let runs = || self.read().zip(&copies).map(|(n, copy)| self.run(n, copy));
        let survivors = Survivors(runs().zip(&copies).map(|(run, it)| (&**run, it.slot.as_ref())).collect());
        let worst = if self.story.is_intact { Verdict::Intact } else { Verdict::MayLackWrites };
        if world.drafted.is_some() || !(Verdict::Intact..=worst).contains(&survivors.verdict()) {
            return None;
        }
        let traces = Vec::from_iter(copies.iter().map(|copy| copy.trace));
        let newest = survivors.newest(&traces, self.story.is_intact).and_then(|place| traces[place].record);
        if traces.iter().any(|trace| trace.record > newest && trace.record <= Some(world.acknowledged)) {
            world.broken = Some("the draft lacks a write that was read");
        }
        // A real orderer has each write before it sends it.
        let is_ahead_of_its_orderer = |it: &Trace| {
            let lead = self.story.rosters[it.stamp.ballot.epoch.max(1) as usize - 1][0];
            self.story.read.iter().zip(&traces).any(|(n, own)| *n == lead && own.stamp < it.stamp)
        };
        let doubted = survivors.discredited(&traces, &vec![false; traces.len()], self.story.is_intact);
        if doubted.is_some() && !traces.iter().any(is_ahead_of_its_orderer) {
            world.broken = Some("a recovery doubts a true write");
        }
        world.drafted = Some(newest.unwrap_or(0));
        let epochs = copies.iter().filter_map(|copy| Some(copy.slot.as_ref()?.holding()?.epoch_max()));
        let motion = Motion::new(Stage::roster(99, runs().take(3).cloned().collect()), epochs.max()?);
        world.nodes.iter_mut().flat_map(|node| &mut node.motion).for_each(|it| *it = motion.clone());
        Some(())
    }

    fn step(&self, world: &mut World, event: Event) -> Option<()> {
        let id = |n: usize| self.runs[n][0].id();
        match event {
            Event::Put | Event::SealRoster => {
                world.is_sealing = event == Event::SealRoster;
                world.puts += u64::from(event == Event::Put);
                (world.stamp.seq, world.votes) = (world.stamp.seq + 1, Votes::default());
            }
            Event::Accept(n) => self.accept(world, n)?,
            Event::Adopt(n, moves) => {
                let (node, roster) = (&mut world.nodes[n], self.old_roster(moves)?);
                if node.motion.take().is_some_and(|motion| !motion.yields_to(&roster)) {
                    return None;
                }
                let held =
                    rules::adopt(node.copy.slot.as_ref(), &roster, self.run(n, &node.copy), &node.boots());
                node.copy.slot = Some(Slot::Held(held?));
            }
            Event::Restart(n) => world.nodes[n].copy.boot += 1,
            Event::Wipe(n) => {
                let node = &mut world.nodes[n];
                (world.wipes, node.first_boot, node.motion) = (world.wipes + 1, node.copy.boot + 1, None);
                node.copy = Copy { boot: node.first_boot, ..Copy::default() };
            }
            Event::Read(n) => {
                // The roster is filled in once all are read. Until then any other frees the node, which only adds executions.
                let node = &mut world.nodes[n];
                (node.read, node.motion) =
                    (Some(node.copy.clone()), Some(Motion::new(self.old_roster(0)?, 0)));
            }
            Event::Merge => self.merge(world)?,
            Event::Pledge(n) => world.nodes[n].has_pledged = true,
            Event::SealDraft(n) => world.nodes[n].motion.as_mut()?.seal(id(n)),
            Event::Lapse(n) if world.nodes[n].has_pledged => world.nodes[n].motion.as_mut()?.decline(id(n)),
            Event::Lapse(n) => world.nodes[n].motion = None,
            Event::Hear(n, from) => {
                let (mut heard, node) = (world.nodes[from].said.clone()?, &mut world.nodes[n]);
                if let Some(motion) = &mut node.motion {
                    motion.hear(&heard);
                } else {
                    let held = node.copy.slot.as_ref().and_then(Slot::holding);
                    heard.decline_unpledged(id(n), &node.boots(), held.map_or(0, |held| held.roster.epoch));
                    node.said.get_or_insert(heard.clone()).hear(&heard);
                }
            }
        }
        Some(())
    }
}

impl Node {
    fn boots(&self) -> Vec<Boot> {
        (self.first_boot..=self.copy.boot).map(boot).collect()
    }
}

impl World {
    fn follow_decisions(&mut self, is_intact: bool) {
        for node in self.nodes.iter_mut().filter(|node| node.has_pledged) {
            let Some(motion) = node.motion.clone() else { continue };
            node.said = Some(motion.clone());
            let Some(decision) = motion.decision() else { continue };
            node.motion = None;
            if *self.decided.get_or_insert(decision) != decision {
                self.broken = Some("a recovery is both chosen and abandoned");
            } else if decision == Decision::Chosen {
                node.copy.slot = Some(Slot::Held(Holding::new(motion.roster, false)));
                if motion.sealed.count_ones() < 2 {
                    self.broken =
                        Some("one disk decides, and could vanish until the old roster has served for a week");
                }
            }
        }
        if is_intact && self.decided == Some(Decision::Chosen) && self.drafted < Some(self.acknowledged) {
            self.broken = Some("an intact recovery loses a write");
        }
    }
}

impl Subject for Stage {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        let story = self.story;
        let mut allow = |event, is_allowed: bool| events.extend(is_allowed.then_some(event));
        allow(Event::Put, !world.is_sealing && world.puts < story.puts);
        allow(Event::SealRoster, !world.is_sealing && world.moves + 1 < story.rosters.len());
        allow(Event::Merge, true);
        let have_all_pledged = self.read().all(|n| world.nodes[n].has_pledged);
        for n in 0..world.nodes.len() {
            allow(Event::Accept(n), true);
            (0..=world.moves).for_each(|moves| allow(Event::Adopt(n, moves), true));
        }
        for (n, node) in self.read().map(|n| (n, &world.nodes[n])) {
            // One restart takes a bare majority's quorum. A later one is no more than a lapse.
            allow(Event::Restart(n), n == 1 && node.copy.boot == 0 && node.read.is_none());
            allow(Event::Wipe(n), world.wipes < story.wipes);
            allow(Event::Read(n), node.read.is_none());
            allow(Event::Pledge(n), world.drafted.is_some() && node.motion.is_some());
            allow(Event::SealDraft(n), node.has_pledged && (n > 0 || have_all_pledged));
            allow(Event::Lapse(n), true);
            self.read()
                .for_each(|from| allow(Event::Hear(n, from), node.has_pledged || node.motion.is_none()));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        self.step(&mut next, event)?;
        next.follow_decisions(self.story.is_intact);
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.decided == Some(Decision::Chosen) && world.acknowledged == self.story.puts
    }
}

/// As [`crate::explore`].
pub fn explore(story: Story, threads: usize, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let run = |n: u8, number| {
        let contact = Contact { key: NodeKey([n; 32]), addr: ([192, 0, 2, n], 1).into() };
        Peer::new(PeerInfo::new(contact, boot(number), n.to_string()))
    };
    let runs = (0..5).map(|n| (0..=1 + story.wipes).map(|it| run(n, it)).collect()).collect();
    let stage = Stage { story, runs };
    let mut nodes = vec![Node::default(); stage.runs.len()];
    for n in story.rosters[0] {
        nodes[usize::from(*n)].copy.slot = stage.old_roster(0).map(|it| Slot::Held(Holding::new(it, false)));
    }
    stage.explore(World { nodes, stamp: Stamp::first(1), ..World::default() }, threads, prepare)
}
