//! An orderer vouches for a state of one key, and a member keeps it.
//!
//! Among three seats, either other member makes a quorum with the orderer. Among more, the one that is asked does not,
//! and the second stands for all the rest. Only then can a member hold a write that is never chosen.
//!
//! Time is the count of chosen writes. In every state each member is asked, and its answer must have been chosen, and
//! not replaced before the vouch's time. Every message may be lost, repeated or late. [`crate::ages`] has the clocks.

use ringkeep_core::rules::Recoveries;
use ringkeep_core::rules::ages::{Now, Since};
use ringkeep_core::rules::past::{PastStates, Place, StateName};
use ringkeep_core::rules::proof::logbook::{Audit, Logbook, Sightings};
use ringkeep_core::rules::proof::orderers_copy_stands;
use ringkeep_core::wire::{AsOf, Leg, RingTime, TimelineName};
use ringkeep_core::{Boot, Id, Record, Span, Version};

use crate::exploration::{Finding, Subject};

const KEY: Id = Id(1);
const RECOVERED_EPOCH: u64 = 1 << 32;
/// Bytes that nobody wrote. An edit has worked out the rest of the span so that its digest stays.
const ALTERED: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// A quorum elects another orderer, which writes.
    Rival,
    /// The orderer is put back with its memory.
    Revert,
    /// The member restarts on an edited disk, or its memory flips.
    Alteration,
    /// An operator gives the range a new roster, and the old one goes on behind a cut.
    Recovery,
}

pub const FAULTS: [Fault; 4] = [Fault::Rival, Fault::Revert, Fault::Alteration, Fault::Recovery];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Propose,
    /// The orderer hears the member's vote, or not.
    Accept {
        write: usize,
        member: usize,
        is_heard: bool,
    },
    Read,
    Confirm(usize),
    Vouch,
    /// A notice or a vouch reaches the member that is asked.
    Tell(usize),
    Sweep,
    Snapshot,
    Fail,
    FlipMemory,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Orderer {
    value: u8,
    seq: u8,
    chosen_seq: u8,
    book: Logbook,
    /// The value, its sequence number and the time, and whether a quorum has answered since.
    read: Option<(u8, u8, u8, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    value: u8,
    seq: u8,
    has_deposed: bool,
    is_unswept: bool,
    seen: Sightings,
    past: PastStates,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    has_three_seats: bool,
    orderer: Orderer,
    snapshot: Option<Orderer>,
    members: [Member; 2],
    writes: Vec<(u8, u8, Leg)>,
    told: Vec<(u8, Option<u8>)>,
    /// After the first state.
    chosen: Vec<u8>,
    /// What the reader knows, and has put ahead of its question.
    recoveries: Recoveries,
    reads: u8,
    has_failed: bool,
    has_answered_from_the_past: bool,
    broken: Option<&'static str>,
}

fn record(value: u8) -> Record {
    let version = Version { boot: Boot(1), serial: (value & !ALTERED).into() };
    Record::new(Default::default(), vec![value].into(), version)
}

fn now(time: u8) -> Now {
    Now { ring: AsOf { time: RingTime(time.into()), timeline: TimelineName(1) }, steady_micros: 0 }
}

impl Member {
    fn store(&mut self, value: u8) {
        self.past.note_change(KEY, Some(&record(self.value)));
        self.value = value;
    }
}

impl World {
    fn choose(&mut self, value: u8) {
        if !self.chosen.contains(&value) && self.recoveries.is_empty() {
            self.chosen.push(value);
        }
    }

    fn fail(&mut self, fault: Fault) -> Option<()> {
        self.has_failed = true;
        match fault {
            Fault::Rival => {
                for member in &mut self.members[usize::from(!self.has_three_seats)..] {
                    member.has_deposed = true;
                    member.store(50);
                }
                self.choose(50);
            }
            Fault::Revert => {
                // Otherwise those that missed a write are a quorum with it, which nothing can mend.
                let latest = self.chosen.last().copied().unwrap_or_default();
                self.members.iter().all(|it| it.value == latest).then_some(())?;
                self.orderer = self.snapshot.take()?;
            }
            Fault::Alteration => {
                let Member { value, seq, .. } = self.members[0];
                let seen = Sightings::after_a_restart();
                self.members[0] =
                    Member { value: value | ALTERED, seq, seen, is_unswept: true, ..Member::default() };
            }
            Fault::Recovery => {
                self.choose(50);
                self.recoveries.note(Span::ALL, RECOVERED_EPOCH);
            }
        }
        Some(())
    }

    fn apply(&mut self, event: Event, fault: Fault) -> Option<()> {
        let (orderer, time) = (&mut self.orderer, self.chosen.len() as u8);
        match event {
            Event::Propose => {
                (orderer.value, orderer.seq) = (self.writes.len() as u8 + 1, orderer.seq + 1);
                orderer.book.enter(&[orderer.value]);
                self.writes.push((orderer.value, orderer.seq, orderer.book.next_leg()));
            }
            Event::Accept { write, member, is_heard } => {
                let is_quorum = self.has_three_seats || member > 0;
                let ((value, seq, leg), member) = (self.writes[write], &mut self.members[member]);
                // Rule 22 refuses a write of a history that the member has left.
                let descends = orderer.book.audit(&member.seen.ends().unwrap_or_default())
                    == Audit::Remembered
                    && orderer.book.audit(&[leg.to]) == Audit::Remembered;
                (!member.has_deposed && seq > member.seq && descends).then_some(())?;
                member.store(value);
                member.seq = seq;
                member.seen.note(leg);
                if !is_quorum {
                    return Some(());
                }
                orderer.chosen_seq = orderer.chosen_seq.max(if is_heard { seq } else { 0 });
                // A write stands for those of its history before it.
                let is_ancestor =
                    |it: &&(u8, u8, Leg)| it.1 <= seq && orderer.book.audit(&[it.2.to]) == Audit::Remembered;
                let ancestors = Vec::from_iter(self.writes.iter().filter(is_ancestor).map(|it| it.0));
                ancestors.into_iter().for_each(|value| self.choose(value));
            }
            Event::Read => {
                (orderer.read, self.reads) =
                    (Some((orderer.value, orderer.seq, time, false)), self.reads + 1);
                self.told.push((orderer.value, None));
            }
            Event::Confirm(member) => {
                let member = &self.members[member];
                let is_remembered = orderer.book.audit(&member.seen.ends()?) == Audit::Remembered;
                orderer.read.as_mut()?.3 |= is_remembered && !member.has_deposed;
            }
            Event::Vouch => {
                let (value, seq, read_at, is_confirmed) = orderer.read.take()?;
                let confirmed = if is_confirmed { u64::MAX } else { 0 };
                orderers_copy_stands(seq.into(), confirmed, || orderer.chosen_seq < seq).then_some(())?;
                self.told.push((value, Some(read_at)));
            }
            Event::Tell(index) => {
                let ((value, as_of), Member { value: own, is_unswept, past, .. }) =
                    (self.told[index], &mut self.members[0]);
                let since = as_of.and_then(|time| Since::of_vouch(now(time).ring, now(time)));
                let name = StateName { span: Span::ALL, epoch: 1, digest: value.into() };
                past.take(name, since, now(0), || Some(((*own & !ALTERED).into(), !*is_unswept)));
            }
            Event::Sweep => {
                let member = &mut self.members[0];
                member.store(member.value & !ALTERED);
                member.is_unswept = false;
            }
            Event::Snapshot => self.snapshot = Some(orderer.clone()),
            Event::Fail => self.fail(fault)?,
            Event::FlipMemory => {
                self.has_failed = true;
                self.members[0].past.records_mut().for_each(|it| it.value = vec![ALTERED].into());
            }
        }
        self.told.sort_unstable();
        self.told.dedup();
        Some(())
    }

    fn ask(&mut self) {
        let member = &self.members[0];
        let Some((since, place)) = member.past.find(KEY, &self.recoveries) else { return };
        let value = match place {
            Place::Earlier(record) => record.map_or(ALTERED, |it| it.value[0]),
            Place::Unchanged => member.value,
        };
        self.has_answered_from_the_past |= value != member.value;
        let turn = [0].iter().chain(&self.chosen).position(|it| *it == value);
        self.broken = match turn {
            _ if value & ALTERED != 0 => Some("an answer is altered"),
            None => Some("an answer was never chosen"),
            Some(turn) if (turn as u64) < since.as_of.time.0 => Some("an answer is older than its vouch"),
            Some(_) => None,
        };
    }
}

impl Subject for Fault {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        let mut offer = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        offer(world.writes.len() < 2, Event::Propose);
        offer(world.reads < 2, Event::Read);
        offer(true, Event::Vouch);
        offer(world.members[0].is_unswept, Event::Sweep);
        offer(!world.has_failed, Event::Fail);
        offer(!world.has_failed && *self == Fault::Alteration, Event::FlipMemory);
        offer(!world.has_failed && *self == Fault::Revert && world.snapshot.is_none(), Event::Snapshot);
        (0..world.told.len()).for_each(|index| offer(true, Event::Tell(index)));
        for member in 0..world.members.len() {
            offer(world.has_three_seats || member > 0, Event::Confirm(member));
            for (write, is_heard) in (0..world.writes.len()).flat_map(|it| [(it, false), (it, true)]) {
                offer(true, Event::Accept { write, member, is_heard });
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event, *self)?;
        next.ask();
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.has_failed && world.has_answered_from_the_past && (world.writes.len(), world.reads) == (2, 2)
    }
}

/// As [`crate::explore`].
pub fn explore(fault: Fault, has_three_seats: bool, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    fault.explore(World { has_three_seats, ..World::default() }, 1, prepare)
}

#[test]
fn a_vouched_state_was_chosen_and_is_as_late_as_its_vouch() {
    for (fault, has_three_seats) in FAULTS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let finding = explore(fault, has_three_seats, || ());
        println!("{fault:?}: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{fault:?}");
    }
}
