//! A bare majority has run through a pause of all other hosts, and saved a write. Its range then moves onto nodes that
//! were paused, and no two hosts that ran compare their clocks. No orderer may begin an older write by the lagging time.
//!
//! It all happens within that write's life, by the lagging clocks. They would refuse it afterwards.

use ringkeep_core::rules::lateness::{declines_to_vouch, is_vouched_for, may_seal, move_ends_proof};

use crate::exploration::{Finding, Subject};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    leads: bool,
    is_ahead: bool,
    /// It has heard a later time, and has yet to poll.
    is_warned: bool,
    is_unproven: bool,
    is_in_doubt: bool,
    knows_a_break: bool,
    has_moved: bool,
    lacks_roster: bool,
    /// It lacks the roster before that too, and makes no poll here.
    is_far_behind: bool,
    /// By the last move. One that has left keeps the old roster.
    is_new: bool,
    has_left: bool,
    /// It may not have heard from any member that has the newer write.
    is_hollow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    members: Vec<Member>,
    moves_left: u8,
    is_begun: bool,
}

/// A number after the member's is the set of those that answer it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// Most hosts outvote any later time.
    Poll(usize, u32),
    Bid(usize, u32),
    Sweep(usize),
    Replace(usize),
    Adopt(usize),
    Begin,
}

struct Moving;

impl Member {
    fn hear(&mut self, other: Member) {
        self.is_warned |= other.is_ahead && !self.is_ahead;
    }

    fn adopt(&mut self) {
        (self.lacks_roster, self.is_far_behind, self.has_moved) = (false, false, true);
        if move_ends_proof(self.is_warned) {
            (self.is_unproven, self.is_in_doubt) = (true, true);
        }
    }
}

fn among(members: &[Member], set: u32) -> impl Iterator<Item = Member> + Clone {
    (0..).zip(members).filter(move |(at, _)| set >> at & 1 == 1).map(|(_, it)| *it)
}

impl World {
    /// Every packet tells its sender's time.
    fn tell(&mut self, member: usize, hearers: u32) {
        let own = self.members[member];
        (0..)
            .zip(&mut self.members)
            .filter(|(at, _)| hearers >> at & 1 == 1)
            .for_each(|(_, it)| it.hear(own));
    }

    fn poll(&mut self, member: usize, heard: u32) {
        self.tell(member, heard);
        let mut own = self.members[member];
        let is_outvoted = own.is_ahead || own.is_warned;
        own.is_unproven |= own.is_ahead;
        let is_fellow = |it: &Member| if own.lacks_roster { !it.is_new } else { !it.has_left };
        let fellows = self.members.iter().enumerate().filter(|(_, it)| is_fellow(it));
        let is_level =
            |it: &Member| !it.is_unproven && !it.is_ahead && !declines_to_vouch(it.is_warned, own.has_moved);
        let vouches = fellows.map(|(at, it)| heard >> at & 1 == 1 && is_level(it));
        let is_vouched = is_vouched_for(Vec::from_iter(vouches).into_iter());
        let has_seat = is_fellow(&own);
        own.knows_a_break |= among(&self.members, heard).any(|it| it.knows_a_break)
            || has_seat && (is_outvoted || own.is_in_doubt) && !is_vouched;
        self.members[member] =
            Member { is_ahead: false, is_warned: false, is_unproven: false, is_in_doubt: false, ..own };
    }

    fn bid(&mut self, member: usize, heard: u32) -> Option<()> {
        let promisers = Vec::from_iter(among(&self.members, heard));
        let is_quorum = 2 * promisers.len() > self.members.iter().filter(|it| !it.has_left).count();
        (is_quorum
            && promisers.iter().all(|it| !it.lacks_roster)
            && promisers.iter().any(|it| !it.is_hollow))
        .then_some(())?;
        self.members.iter_mut().for_each(|it| it.leads = false);
        self.tell(member, heard);
        let own = &mut self.members[member];
        (own.leads, own.is_hollow) = (true, false);
        for promiser in promisers {
            own.hear(promiser);
            own.is_in_doubt |= promiser.is_unproven;
            own.knows_a_break |= promiser.knows_a_break && !promiser.is_unproven;
        }
        Some(())
    }

    fn replace(&mut self, orderer: usize, leaver: usize) -> Option<()> {
        let own = self.members[orderer];
        self.moves_left = self.moves_left.checked_sub(1).filter(|_| leaver != orderer)?;
        let voters = self.members.iter().filter(|it| !it.lacks_roster).count();
        (2 * voters > self.members.iter().filter(|it| !it.has_left).count()).then_some(())?;
        self.members.iter_mut().for_each(|it| it.is_far_behind = it.lacks_roster);
        let leaver = Some(self.members.remove(leaver)).filter(|it| !it.has_left)?;
        self.members.retain(|it| !it.has_left);
        self.members.iter_mut().for_each(|it| it.is_new = false);
        self.members.push(Member { is_new: true, is_hollow: true, ..Member::default() });
        may_seal(own.is_in_doubt, self.members.iter().map(|it| it.knows_a_break || !own.knows_a_break))
            .then_some(())?;
        let keeps_majority = 2 * self.members.iter().filter(|it| !it.is_hollow).count() > self.members.len();
        self.members.push(Member { has_left: true, ..leaver });
        self.members.iter_mut().for_each(|it| if it.leads { it.adopt() } else { it.lacks_roster = true });
        keeps_majority.then_some(())
    }
}

impl Subject for Moving {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.push(Event::Begin);
        for member in 0..world.members.len() {
            events.extend([Event::Sweep, Event::Replace, Event::Adopt].map(|event| event(member)));
            for heard in (0..1 << world.members.len()).filter(|heard| heard >> member & 1 == 1) {
                events.extend([Event::Poll(member, heard), Event::Bid(member, heard)]);
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        let orderer = world.members.iter().position(|it| it.leads)?;
        let own = world.members[orderer];
        match event {
            Event::Poll(member, _) if world.members[member].is_far_behind => return None,
            Event::Poll(member, heard) => next.poll(member, heard),
            Event::Bid(member, heard) => next.bid(member, heard)?,
            Event::Sweep(member) => {
                let swept = Some(&mut next.members[member]).filter(|it| !it.lacks_roster)?;
                swept.hear(own);
                swept.is_hollow = false;
            }
            Event::Replace(leaver) => next.replace(orderer, leaver)?,
            Event::Adopt(member) => {
                Some(&mut next.members[member]).filter(|it| it.lacks_roster && !it.has_left)?.adopt()
            }
            Event::Begin => {
                next.is_begun = !(own.is_ahead || own.is_warned || own.is_in_doubt || own.knows_a_break)
            }
        }
        next.members.sort();
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.is_begun.then_some("a late write may undo a newer one")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.moves_left == 0
            && world.members.iter().all(|it| !it.is_ahead && !it.is_in_doubt && !it.is_hollow)
    }
}

/// As [`crate::explore`], with so many seats and moves.
pub fn explore(size: usize, moves: u8, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let member = |nth: usize| Member {
        leads: nth == 0,
        is_ahead: nth <= size / 2,
        is_hollow: nth > size / 2,
        ..Member::default()
    };
    let first = World { members: (0..size).map(member).collect(), moves_left: moves, is_begun: false };
    Moving.explore(first, 1, prepare)
}

#[cfg(test)]
fn assert_safe(size: usize, moves: u8) {
    let finding = explore(size, moves, || ());
    println!("{} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
}

#[test]
fn no_move_onto_paused_nodes_lets_a_write_begin_late() {
    assert_safe(3, 3)
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_a_move_among_five_seats() {
    assert_safe(5, 1)
}
