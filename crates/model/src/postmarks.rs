//! A member of three is put back with its memory and both clocks, and gets go on through any two members.
//!
//! The other member may miss any write. The owner answers the member's question, and a restore takes a second at least.
//! A vote is heard as it is given, or never.

use ringkeep_core::rules::proof::proven;
use ringkeep_core::wire::{Content, KeyState, Postmark, RingTime};
use ringkeep_core::{Boot, Stamp, Version, Vote};

use crate::exploration::{Finding, Subject};

const PUTS: u64 = 3;
const SECOND: u64 = 1_000_000;
const OWNER: usize = 0;
const MEMBER: usize = 1;
const LAGGARD: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Put,
    Deliver {
        put: u64,
        to: usize,
        is_vote_heard: bool,
    },
    Get {
        without: usize,
    },
    /// The member syncs a batch for a client of its own, in another range.
    SyncAlone,
    AnswerInquiry,
    Snapshot,
    Revert,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    put: u64,
    batches: u64,
    votes: u64,
    clock: u64,
    is_inquiring: bool,
    has_restarted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 3],
    snapshot: Option<Node>,
    is_reverted: bool,
    /// The member's batches and votes, as the owner remembers them.
    remembered: [u64; 2],
    acknowledged: u64,
    has_served_since: bool,
    broken: Option<&'static str>,
}

impl World {
    /// Whether a node acts on a packet from one whose clock is right.
    fn admits(&mut self, at: usize) -> bool {
        let postmark = Postmark::new(Some(RingTime(self.nodes[OWNER].clock)), None);
        let node = &mut self.nodes[at];
        node.is_inquiring |= postmark.is_after(RingTime(node.clock));
        !node.is_inquiring
    }

    fn report(&mut self, at: usize) -> Option<KeyState> {
        let Node { put, has_restarted, .. } = self.nodes[at];
        self.admits(at).then(|| KeyState {
            size: 3,
            vote: Vote { fresh: !has_restarted, ..Vote::fresh(at as u8) },
            stamp: Stamp { seq: put, ..Stamp::first(1) },
            content: Content::Present { version: Version { boot: Boot(1), serial: put }, len: 1 },
        })
    }

    fn deliver(&mut self, put: u64, to: usize, is_vote_heard: bool) {
        let node = &mut self.nodes[to];
        (node.put, node.batches, node.votes) = (put, node.batches + 1, node.votes + 1);
        if is_vote_heard {
            if to == MEMBER {
                let told = Postmark::new(None, Some(node.batches)).with_vote_number(Some(node.votes));
                self.remembered = [told.batches, told.vote_number].map(Option::unwrap_or_default);
            }
            self.acknowledged = self.acknowledged.max(put);
        }
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Put => self.nodes[OWNER].put = PUTS.min(self.nodes[OWNER].put + 1),
            Event::Deliver { put, to, is_vote_heard } => {
                if self.admits(to) {
                    self.deliver(put, to, is_vote_heard);
                }
            }
            Event::Get { without } => {
                let reports =
                    Vec::from_iter((0..3).filter(|at| *at != without).filter_map(|at| self.report(at)));
                for content in proven(&reports) {
                    if matches!(content, Content::Present { version, .. } if version.serial < self.acknowledged)
                    {
                        self.broken = Some("a get is stale");
                    }
                    self.has_served_since = self.is_reverted;
                }
            }
            Event::AnswerInquiry => {
                let (clock, member) = (self.nodes[OWNER].clock, &mut self.nodes[MEMBER]);
                member.is_inquiring.then_some(())?;
                let [batches, votes] = self.remembered;
                let has_restarted = batches > member.batches || votes > member.votes;
                *member = Node { clock, is_inquiring: false, has_restarted, ..*member };
            }
            Event::SyncAlone => {
                let member = &mut self.nodes[MEMBER];
                member.batches = (member.batches + 1).min(member.votes + PUTS);
            }
            Event::Snapshot => self.snapshot = Some(self.nodes[MEMBER]),
            Event::Revert => {
                (self.nodes[MEMBER], self.is_reverted) = (self.snapshot.take()?, true);
                [OWNER, LAGGARD].into_iter().for_each(|at| self.nodes[at].clock += SECOND);
            }
        }
        Some(())
    }
}

struct RevertedMember;

impl Subject for RevertedMember {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        events.extend([Event::Put, Event::SyncAlone, Event::AnswerInquiry, Event::Revert]);
        events.extend((!world.is_reverted && world.snapshot.is_none()).then_some(Event::Snapshot));
        events.extend((0..3).map(|without| Event::Get { without }));
        for to in [MEMBER, LAGGARD] {
            for put in world.nodes[to].put + 1..=world.nodes[OWNER].put {
                events.extend([false, true].map(|is_vote_heard| Event::Deliver { put, to, is_vote_heard }));
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.has_served_since && world.acknowledged == PUTS && world.nodes[MEMBER].has_restarted
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    RevertedMember.explore(World::default(), 1, prepare)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_get_misses_an_acknowledged_put() {
        let finding = super::explore(|| ());
        println!("{} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
