//! One change of members, with any lost messages, restarts and deaths, and one edited disk. Nobody may take up the
//! roster that the edit makes up. And if a live node knows the true one, a live quorum of it must come to know it too.

use ringkeep_core::rules::Votes;
use ringkeep_core::rules::succession::needs_attesting;
use ringkeep_core::{
    Boot, Contact, Id, NodeKey, Peer, PeerInfo, RosterInfo, Secret, Span, excused, majority,
};

use crate::exploration::{Finding, Subject};

const ORDERER: usize = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Knows {
    #[default]
    Nothing,
    Next,
    MadeUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_dead: bool,
    has_restarted: bool,
    has_sealed: bool,
    knows: Knows,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    /// Whether the next roster was attested, once it is installed.
    installed: Option<bool>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Seal(usize),
    Install,
    /// Every live node that knows the same tells this one.
    Hear(usize, Knows),
    Restart(usize),
    Die(usize),
    Edit(usize),
}

/// The last node takes the seat of the one before it.
struct Change {
    peers: Vec<Peer>,
    old: RosterInfo,
    next: RosterInfo,
    /// By node: whether it takes the attested roster, and the best that an editor can make of that.
    is_convinced: Vec<[bool; 2]>,
}

impl Change {
    fn is_quorum(&self, roster: &RosterInfo, world: &World, counts: impl Fn(&Node) -> bool) -> bool {
        let counted = self.peers.iter().zip(&world.nodes).filter(|(_, node)| counts(node));
        let votes = counted.filter_map(|(peer, node)| {
            let mut vote = roster.vote_of(peer)?;
            (vote.blank, vote.fresh) = (!vote.fresh, vote.fresh && !node.has_restarted);
            Some(vote)
        });
        votes.collect::<Votes>().is_quorum(roster.size())
    }

    /// As `replica/rumours.rs` has it.
    fn believes(&self, world: &World, hearer: usize, told: Knows) -> bool {
        let tellers = self.peers.iter().zip(&world.nodes).filter(|(_, it)| !it.is_dead && it.knows == told);
        let tellers = Vec::from_iter(tellers);
        let [(peer, teller)] = tellers[..] else { return tellers.len() > 1 };
        !teller.has_restarted && self.next.vote_of(peer).is_some_and(|vote| vote.fresh)
            || told == Knows::Next && world.nodes[hearer].has_sealed
            || world.installed == Some(true) && self.is_convinced[hearer][usize::from(told == Knows::MadeUp)]
    }

    fn is_stuck(&self, world: &World) -> bool {
        let is_waiting = |(at, node): (usize, &Node)| {
            !node.is_dead && node.knows == Knows::Nothing && self.believes(world, at, Knows::Next)
        };
        let has_news = |it: &Node| !it.is_dead && it.knows == Knows::Next;
        world.nodes.iter().any(has_news)
            && !world.nodes.iter().enumerate().any(is_waiting)
            && self.is_quorum(&self.next, world, |it| !it.is_dead && it.knows != Knows::MadeUp)
            && !self.is_quorum(&self.next, world, has_news)
    }
}

impl Subject for Change {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.push(Event::Install);
        for (at, _) in world.nodes.iter().enumerate().filter(|(_, node)| !node.is_dead) {
            events.extend([Event::Seal, Event::Restart, Event::Die, Event::Edit].map(|event| event(at)));
            events.extend([Knows::Next, Knows::MadeUp].map(|told| Event::Hear(at, told)));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        let orderer = world.nodes[ORDERER];
        let is_sealing = world.installed.is_none() && !orderer.is_dead && !orderer.has_restarted;
        match event {
            Event::Seal(at) => {
                (is_sealing && at < self.old.seats.len() && world.nodes[at].knows == Knows::Nothing)
                    .then_some(())?;
                next.nodes[at].has_sealed = true;
            }
            Event::Install => {
                (is_sealing && self.is_quorum(&self.old, world, |it| it.has_sealed)).then_some(())?;
                let has_sealed = |seat: &Peer| {
                    self.old.seat_of(seat.id()).is_some_and(|at| world.nodes[usize::from(at)].has_sealed)
                };
                next.installed = Some(needs_attesting(&self.old, &self.next, has_sealed));
                next.nodes[ORDERER].knows = Knows::Next;
            }
            Event::Hear(at, told) => {
                (world.nodes[at].knows == Knows::Nothing && self.believes(world, at, told)).then_some(())?;
                next.nodes[at].knows = told;
                next.broken = (told == Knows::MadeUp).then_some("a made-up roster is taken up");
            }
            Event::Restart(at) => next.nodes[at].has_restarted = true,
            Event::Die(at) => {
                next.nodes[at] =
                    Node { is_dead: true, has_sealed: world.nodes[at].has_sealed, ..Node::default() }
            }
            Event::Edit(at) => {
                world.nodes.iter().all(|it| it.knows != Knows::MadeUp).then_some(())?;
                next.nodes[at] = Node { has_restarted: true, knows: Knows::MadeUp, ..Node::default() };
            }
        }
        // An edited disk is one fault more than a quorum allows for.
        let is_edited = next.nodes.iter().any(|it| it.knows == Knows::MadeUp);
        next.broken =
            next.broken.or((!is_edited && self.is_stuck(&next)).then_some("a live quorum waits for good"));
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.installed == Some(true) && world.nodes.iter().all(|it| it.knows == Knows::Next)
    }
}

/// As [`crate::explore`], with so many seats. The orderer has the keys of the bare majority that rule 15 ensures.
pub fn explore(size: usize, has_excused: bool, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let peer = |key: u8| {
        let contact = Contact { key: NodeKey([key; 32]), addr: ([127, 0, 0, 1], 1).into() };
        Peer::new(PeerInfo::new(contact, Boot(1), key.to_string()))
    };
    let peers = Vec::from_iter((0..=size as u8).map(peer));
    let old = RosterInfo::first(peers[..size].to_vec());
    let mut next = RosterInfo { epoch: 2, ..old.clone() };
    next.seats[size - 1] = peers[size].clone();
    if has_excused {
        next.seats[size - 2] = excused(&peers[size - 2]);
    }
    let key_of = |node: Id| Secret([node.0 as u8; 32]).attesting_key();
    let has_answered = |node: Id| peers[..majority(size)].iter().any(|it| it.id() == node);
    let attested = next.attested(Span::ALL, |node| has_answered(node).then(|| key_of(node)));
    let made_up = RosterInfo { epoch: 9, ..attested.clone() };
    let is_convinced = |peer: &Peer| {
        [&attested, &made_up].map(|it| it.is_attested_to(peer.id(), || key_of(peer.id()), Span::ALL))
    };
    let change = Change { is_convinced: peers.iter().map(is_convinced).collect(), peers, old, next };
    change.explore(
        World { nodes: vec![Node::default(); size + 1], installed: None, broken: None },
        1,
        prepare,
    )
}

#[test]
fn a_quorum_learns_of_its_true_roster_and_nobody_of_a_made_up_one() {
    for (size, has_excused) in [(3, false), (4, false), (5, false), (5, true)] {
        let finding = explore(size, has_excused, || ());
        println!("{size} seats, {has_excused}: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{size} seats, {has_excused}");
    }
}
