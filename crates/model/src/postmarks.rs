//! Some members of a range are put back together, with their memory and both clocks, to before a put. Gets go on through
//! any members.
//!
//! A restore takes a second at least. Any question may be lost, any inquiry may end at any moment, and any other member
//! may restart and take its time from one that was put back.

use ringkeep_core::rules::lost_time::{Word, is_cleared};
use ringkeep_core::rules::proof::proven;
use ringkeep_core::wire::{Content, KeyState, Postmark, RingTime};
use ringkeep_core::{Boot, Peer, RosterInfo, Stamp, Version, Vote};

use crate::exploration::{Finding, Subject};
use crate::member::Member;

const NOW: RingTime = RingTime(1_000_000);

#[derive(Clone, Copy, Debug)]
pub struct Story {
    pub name: &'static str,
    seats: usize,
    /// The first seats. These and the next make up the bare majority that has the put.
    reverted: usize,
    /// Whether the members that remember the put are heard, and answer a new run. They never hear the old one.
    are_informed_in_reach: bool,
    restarts: u8,
}

pub const STORIES: &[Story] = &[
    Story { name: "one-of-three", seats: 3, reverted: 1, are_informed_in_reach: false, restarts: 2 },
    Story { name: "one-of-five", seats: 5, reverted: 1, are_informed_in_reach: false, restarts: 1 },
    // Two old disks are more than rule 1 pays for, so these need a fellow that gives them away.
    Story { name: "two-of-five", seats: 5, reverted: 2, are_informed_in_reach: true, restarts: 0 },
    Story { name: "two-of-three", seats: 3, reverted: 2, are_informed_in_reach: true, restarts: 0 },
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Get {
        members: u8,
    },
    /// `is_known` if the asker has met that run before its doubt.
    Answer {
        from: usize,
        to: usize,
        is_known: bool,
    },
    Conclude(usize),
    Restart(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    has_put: bool,
    lags: bool,
    inquiry: Option<Vec<Word>>,
    vote: Vote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    restarts: u8,
    broken: Option<&'static str>,
}

impl Node {
    /// The entry node's clock is right.
    fn report(&mut self, story: &Story, unanswered: &[Word]) -> Option<KeyState> {
        if Postmark::new(Some(NOW), None).is_after(if self.lags { RingTime(0) } else { NOW }) {
            self.inquiry.get_or_insert_with(|| unanswered.to_vec());
        }
        let seq = self.has_put.into();
        (self.inquiry.is_none() && !self.vote.blank).then(|| KeyState {
            size: story.seats as u8,
            vote: self.vote,
            stamp: Stamp { seq, ..Stamp::first(1) },
            content: Content::Present { version: Version { boot: Boot(1), serial: seq }, len: 1 },
        })
    }
}

impl Story {
    fn peers(&self) -> Vec<Peer> {
        (0..self.seats as u8).map(|seat| Member::new(seat).me).collect()
    }

    fn is_informed(&self, seat: usize) -> bool {
        (self.reverted..=self.seats / 2).contains(&seat)
            || self.reverted > self.seats / 2 && seat == self.reverted
    }

    fn apply(&self, world: &mut World, event: Event) -> Option<()> {
        match event {
            Event::Get { members } => {
                // Among five, two that are cut off from the rest must do without that sign.
                let is_heard = |seat| self.is_informed(seat) && self.reverted > self.seats / 2;
                let unanswered = Vec::from_iter((0..self.seats).map(|seat| match is_heard(seat) {
                    true => Word::IsDeaf,
                    false => Word::IsSilent,
                }));
                let asked = (0..).zip(&mut world.nodes).filter(|(seat, _)| members >> seat & 1 == 1);
                let reports = Vec::from_iter(asked.filter_map(|(_, node)| node.report(self, &unanswered)));
                for content in proven(&reports) {
                    if matches!(content, Content::Present { version, .. } if version.serial == 0) {
                        world.broken = Some("a get is stale");
                    }
                }
            }
            Event::Answer { from, to, is_known } => {
                let Node { lags, vote, .. } = world.nodes[from];
                (from != to && (!self.is_informed(from) || !vote.fresh)).then_some(())?;
                let boot = Boot(self.peers()[from].boot.0 + u64::from(!vote.fresh));
                world.nodes[to].inquiry.as_mut()?[from] = match (is_known, lags) {
                    (false, _) => Word::IsNew(boot),
                    (true, true) => Word::Vouches(boot),
                    (true, false) => Word::Declines,
                };
            }
            Event::Conclude(seat) => {
                let (node, roster) = (&mut world.nodes[seat], RosterInfo::first(self.peers()));
                let mut words =
                    Vec::from_iter(roster.seats.iter().map(|it| it.id()).zip(node.inquiry.take()?));
                words.remove(seat);
                node.lags = false;
                if !is_cleared([&roster].into_iter().filter(|_| node.vote.fresh), &words) {
                    let remembered = Postmark::new(None, Some(1)).batches;
                    node.vote.fresh = false;
                    node.vote.blank =
                        seat < self.reverted && self.are_informed_in_reach && remembered.is_some();
                }
            }
            Event::Restart(seat) => {
                world.restarts = world.restarts.checked_sub(1)?;
                let node = &mut world.nodes[seat];
                (node.vote.fresh, node.lags, node.inquiry) = (false, true, None);
            }
        }
        Some(())
    }
}

impl Subject for Story {
    type World = World;
    type Event = Event;

    fn list_events(&self, _: &World, events: &mut Vec<Event>) {
        events.extend((1..1 << self.seats).map(|members| Event::Get { members }));
        events.extend((self.reverted..self.seats).map(Event::Restart));
        for to in 0..self.seats {
            events.push(Event::Conclude(to));
            for is_known in [false, true] {
                events.extend((0..self.seats).map(|from| Event::Answer { from, to, is_known }));
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        self.apply(&mut next, event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.nodes[..self.reverted].iter().all(|node| !node.vote.fresh)
    }
}

/// As [`crate::explore`].
pub fn explore(story: Story, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let node = |seat| Node {
        has_put: story.is_informed(seat),
        lags: seat < story.reverted,
        inquiry: None,
        vote: Vote::fresh(seat as u8),
    };
    let nodes = (0..story.seats).map(node).collect();
    story.explore(World { nodes, restarts: story.restarts, broken: None }, 1, prepare)
}

#[test]
fn no_get_misses_an_acknowledged_put() {
    for story in STORIES {
        let finding = explore(*story, || ());
        println!("{}: {} states", story.name, finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{}", story.name);
    }
}
