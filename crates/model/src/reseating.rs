//! A bare majority has saved a write, and each of them then restarts or is wiped, onto the time of the rest, which were
//! paused. An older write must be void before any orderer begins it, though the wiped members are seated again,
//! and newcomers take others' seats.
//!
//! `lateness.rs` has the clocks. Here all are level, so only who is proven and who knows of a break matters.

use ringkeep_core::kept;
use ringkeep_core::rules::lateness::{is_vouched_for, may_seal};

use crate::exploration::{Finding, Subject};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_proven: bool,
    is_in_doubt: bool,
    knows_a_break: bool,
    is_blank: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    members: Vec<Member>,
    is_begun: bool,
}

/// Each has a member, and the others that answer it as a bit set.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Poll(usize, u32),
    /// It gathers promises, and then seats the blank members again.
    Seal(usize, u32),
    /// The same, and a newcomer on the paused members' time takes the last member's seat.
    Replace(usize, u32, usize),
    Begin(usize, u32),
    /// It gathers promises, and does no more.
    Bid(usize, u32),
}

struct Reseating;

impl World {
    /// What an orderer has learned from promises, if they are a quorum's.
    fn bid(&mut self, orderer: usize, heard: u32) -> Option<Member> {
        let promisers =
            || (0..self.members.len()).filter(|it| heard >> it & 1 == 1).map(|it| self.members[it]);
        let mut own = self.members[orderer];
        (!own.is_blank && 2 * promisers().filter(|it| !it.is_blank).count() > self.members.len())
            .then_some(())?;
        own.is_in_doubt |= promisers().any(|it| !it.is_proven);
        own.knows_a_break |= promisers().any(|it| it.is_proven && it.knows_a_break);
        self.members[orderer] = own;
        Some(own)
    }
}

impl Subject for Reseating {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        for member in 0..world.members.len() {
            for heard in (0..1 << world.members.len()).filter(|heard| heard >> member & 1 == 1) {
                events.extend(
                    [Event::Poll, Event::Bid, Event::Seal, Event::Begin].map(|event| event(member, heard)),
                );
                events.extend((0..world.members.len()).map(|leaver| Event::Replace(member, heard, leaver)));
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        match event {
            Event::Poll(member, heard) => {
                let answers =
                    || (0..).zip(&world.members).map(|(at, it)| Some(it).filter(|_| heard >> at & 1 == 1));
                let is_vouched = is_vouched_for(
                    Vec::from_iter(answers().map(|it| it.is_some_and(|it| it.is_proven && !it.is_blank)))
                        .into_iter(),
                );
                let own = &mut next.members[member];
                own.knows_a_break |=
                    answers().flatten().any(|it| it.knows_a_break) || own.is_in_doubt && !is_vouched;
                (own.is_proven, own.is_in_doubt) = (true, false);
            }
            Event::Seal(orderer, heard) | Event::Replace(orderer, heard, _) => {
                let own = next.bid(orderer, heard)?;
                let mut seats = world.members.clone();
                if let Event::Replace(.., leaver) = event {
                    let newcomer = Member { is_proven: true, ..Member::default() };
                    (seats[leaver], next.members[leaver]) = (newcomer, newcomer);
                }
                let seats = if kept("the-next-roster-knows-the-breaks") { &seats } else { &world.members };
                // It may have settled the doubt that these promises raise, by a poll since.
                let is_in_doubt = own.is_in_doubt && !world.members[orderer].knows_a_break;
                may_seal(is_in_doubt, seats.iter().map(|it| it.knows_a_break || !own.knows_a_break))
                    .then_some(())?;
                next.members.iter_mut().for_each(|it| it.is_blank = false);
            }
            Event::Bid(orderer, heard) => _ = next.bid(orderer, heard)?,
            Event::Begin(orderer, heard) => {
                let own = next.bid(orderer, heard)?;
                // A doubt may end at once, if most members vouch.
                let vouchers =
                    world.members.iter().map(|it| it.is_proven && !it.is_blank && !it.knows_a_break);
                next.is_begun = !own.knows_a_break && (!own.is_in_doubt || is_vouched_for(vouchers));
            }
        }
        next.members.sort();
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.is_begun.then_some("a late write may undo a newer one")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.members.iter().all(|it| it.is_proven && !it.is_blank)
    }
}

/// As [`crate::explore`], with so many seats, and so many of the majority wiped.
pub fn explore(size: usize, wiped: usize, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let member = |nth: usize| {
        let has_restarted = (wiped..=size / 2).contains(&nth);
        Member {
            is_proven: !has_restarted,
            is_in_doubt: has_restarted,
            is_blank: nth < wiped,
            ..Member::default()
        }
    };
    Reseating.explore(World { members: (0..size).map(member).collect(), is_begun: false }, 1, prepare)
}

#[test]
fn no_member_that_is_seated_again_lets_a_write_begin_late() {
    for (size, wiped) in [(3, 1), (5, 1), (5, 2), (7, 1), (7, 2), (7, 3)] {
        let finding = explore(size, wiped, || ());
        println!("{size} seats, {wiped} wiped: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{size} seats, {wiped} wiped");
    }
}
