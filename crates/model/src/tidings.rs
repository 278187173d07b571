//! Word of a recovery, on its way to a range's old members.
//!
//! Three old members are behind a cut, and may go on to a new roster there. Beyond it the range is recovered, perhaps twice.
//! Any node may hear of either recovery at any time, or never, and any request may be lost on its way to any member.

use ringkeep_core::rules::{Holding, Recoveries, Slot, Votes, adopt};
use ringkeep_core::{Boot, Contact, NodeKey, Peer, PeerInfo, Roster, RosterInfo, Span, kept};

use crate::exploration::{Finding, Subject};

const OLD: [usize; 3] = [0, 1, 2];
/// The seat that stands for the recovered range.
const NEW: usize = 3;
const ENTRY: usize = 4;
const RECOVERIES: [u64; 2] = [7 << 32 | 5, 9 << 32 | 3];
const OLD_EPOCH_MAX: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    known: Recoveries,
    holding: Option<Holding>,
}

/// A client's, through the entry node. It gathers votes as a get does, or as an orderer does for a put.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Request {
    /// What the entry node knew as it began.
    known: Recoveries,
    /// The old member that has taken it as the orderer. Without one, the entry node asks the members itself.
    orderer: Option<usize>,
    votes: [Votes; OLD_EPOCH_MAX as usize],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; 5],
    recoveries: usize,
    request: Option<Request>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Recover,
    /// Word of the first recovery, or the second.
    Hear(usize, usize),
    /// A roster that the old members sealed, before or after any of them heard.
    Install(usize, u64),
    Begin,
    Submit(usize),
    Ask(usize),
}

fn peer(node: usize) -> Peer {
    let contact = Contact { key: NodeKey([node as u8; 32]), addr: ([192, 0, 2, 1], 1).into() };
    Peer::new(PeerInfo::new(contact, Boot(1), node.to_string()))
}

impl Node {
    fn hear(&mut self, epoch: u64) {
        self.known.note(Span::ALL, epoch);
        self.end_recovered();
    }

    fn end_recovered(&mut self) {
        for (_, epoch) in self.known.within(Span::ALL) {
            self.holding.iter_mut().for_each(|holding| holding.end_if_recovered(epoch));
        }
    }

    fn take_preface(&mut self, of: &Recoveries) {
        let words = of.within(Span::ALL).filter(|_| kept("word-of-a-recovery-precedes-a-request"));
        words.for_each(|(_, epoch)| self.hear(epoch));
    }

    fn install(&mut self, me: usize, seats: &[usize], epoch: u64) -> Option<()> {
        let roster = RosterInfo { epoch, ..RosterInfo::first(seats.iter().copied().map(peer).collect()) };
        let slot = self.holding.clone().map(Slot::Held);
        self.holding = Some(adopt(slot.as_ref(), &Roster::new(roster), &peer(me), &[Boot(1)])?);
        if kept("a-roster-from-before-a-recovery-has-no-vote") {
            self.end_recovered();
        }
        Some(())
    }
}

impl World {
    fn apply(&mut self, event: Event) -> Option<()> {
        let latest = |node: &Node| node.known.within(Span::ALL).map(|(_, epoch)| epoch).max();
        let before = self.nodes.each_ref().map(latest);
        match event {
            Event::Recover => {
                self.nodes[NEW].install(NEW, &[NEW], *RECOVERIES.get(self.recoveries)?);
                self.recoveries += 1;
            }
            Event::Hear(node, which) => self.nodes[node].hear(*RECOVERIES[..self.recoveries].get(which)?),
            Event::Install(node, epoch) => self.nodes[node].install(node, &OLD, epoch)?,
            Event::Begin => {
                let known = self.nodes[ENTRY].known.clone();
                self.request = Some(Request { known, orderer: None, votes: Default::default() });
            }
            Event::Submit(orderer) => {
                let request = self.request.as_mut().filter(|it| it.orderer.is_none())?;
                self.nodes[orderer].take_preface(&request.known);
                (request.orderer, request.votes) = (Some(orderer), Default::default());
            }
            Event::Ask(member) => {
                let request = self.request.as_mut()?;
                let sender = request.orderer.map_or(request.known.clone(), |it| self.nodes[it].known.clone());
                self.nodes[member].take_preface(&sender);
                let holding = self.nodes[member].holding.as_ref()?;
                let votes = &mut request.votes[holding.roster.epoch as usize - 1];
                votes.add(holding.vote(&peer(member))?);
                if votes.is_quorum(3) && !request.known.is_empty() {
                    self.broken = Some("old members answer through a node that had heard of the recovery");
                }
            }
        }
        let is_blank = |node: &Node| node.holding.as_ref().is_some_and(|holding| holding.blank);
        if is_blank(&self.nodes[NEW]) {
            self.broken = Some("the recovered range loses its vote");
        } else if OLD.iter().any(|it| is_blank(&self.nodes[*it]) == self.nodes[*it].known.is_empty()) {
            self.broken = Some("an old member votes although it has heard, or not although it has not");
        } else if self.nodes.iter().zip(before).any(|(node, before)| latest(node) < before) {
            self.broken = Some("a node forgets a recovery");
        }
        Some(())
    }
}

struct Spreading;

impl Subject for Spreading {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        // The old members are alike, so any one stands for the orderer.
        events.extend([Event::Recover, Event::Submit(OLD[0])]);
        events.extend((0..world.nodes.len()).flat_map(|node| [0, 1].map(|which| Event::Hear(node, which))));
        events.extend(world.request.is_none().then_some(Event::Begin));
        for node in OLD {
            events.extend((2..=OLD_EPOCH_MAX).map(|epoch| Event::Install(node, epoch)));
            events.push(Event::Ask(node));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    /// Old members that nobody has told do serve.
    fn is_complete(&self, world: &World) -> bool {
        world.recoveries == RECOVERIES.len()
            && world.request.iter().any(|it| it.votes.last().is_some_and(|votes| votes.is_quorum(3)))
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let mut first = World { nodes: Default::default(), recoveries: 0, request: None, broken: None };
    OLD.into_iter().for_each(|node| _ = first.nodes[node].install(node, &OLD, 1));
    Spreading.explore(first, 2, prepare)
}
