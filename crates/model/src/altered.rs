//! Rule 25: one key whose second write may be anywhere on its way, and one member that restarts on an altered disk.
//!
//! The edit leaves every hash on that disk right. In each state a get, a new orderer's fetch and a recovery are made
//! from every subset of the members. The other models show that passing over a reply is safe, as any may be lost.

use ringkeep_core::rules::agreement::{Word, prevailing};
use ringkeep_core::rules::apply::{Origin, Turn, apply};
use ringkeep_core::rules::proof::proven;
use ringkeep_core::rules::recovery::{Survivors, Trace};
use ringkeep_core::rules::{Cell, Electorate, Fetched, Holding, Recall, Slot, Votes};
use ringkeep_core::wire::{Content, KeyState};
use ringkeep_core::{
    Ballot, Boot, Change, PeerInfo, Record, RecordKind, Roster, RosterInfo, Stamp, Tick, TickBounds, Trail,
    Version, Vote, Write, codec,
};

use crate::exploration::{Finding, Subject};
use crate::member::Member;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Edit {
    Value,
    Kind,
    Grave,
    Version,
    Writer,
    /// With the salt, so that it passes for a later state of the same version.
    ValueAndHistory,
    /// Nothing but the other members can tell this from a write.
    Everything,
    Removal,
    /// Only its stamp, which is of a ballot that nobody held.
    Round,
}

const EDITS: [Edit; 9] = {
    use Edit::*;
    [Value, Kind, Grave, Version, Writer, ValueAndHistory, Everything, Removal, Round]
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    /// The number of the write that it holds.
    write: u8,
    /// Its stamp. The writes are 1 and 2, and a sweep follows them.
    seq: u64,
    is_hollow: bool,
    has_restarted: bool,
    edit: Option<Edit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    seats: Vec<Seat>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Write(usize),
    Sweep(usize),
    Restart(usize),
    Alter(usize, Edit),
}

struct Altered {
    roster: RosterInfo,
    written: [Record; 2],
}

fn put(serial: u64, tip: Option<Record>) -> Record {
    let write = Write::new("k".into(), Change::Put(serial.to_string().into()), Vec::new());
    let turn = Turn {
        tick: Tick(serial),
        time: Tick(serial),
        time_doubt: None,
        horizon: Tick(0),
        notes_from: Tick(0),
        notes_max: 2,
        births_until: Tick(u64::MAX),
        timeline: Default::default(),
        tags_from: None,
        is_tag_fresh: false,
        past: Tick(0),
    };
    let applied = apply(&write, Origin::sent_once(Version { boot: Boot(1), serial }), tip, turn);
    applied.ok().and_then(|(record, _)| record).expect("a put leaves a record")
}

fn altered(mut record: Record, edit: Edit) -> Option<Record> {
    let mut trail = record.trail.as_deref().cloned().unwrap_or_else(Trail::default);
    let (value, version) = ("forged".into(), Version { boot: Boot(9), serial: 9 });
    match edit {
        Edit::Value => record.value = value,
        Edit::Kind => record.kind = RecordKind::Set,
        Edit::Grave => (record.kind, record.value) = (RecordKind::Grave, Default::default()),
        Edit::Version => record.version = version,
        Edit::Writer => trail.writer = Some("mallory".into()),
        Edit::ValueAndHistory => (record.value, trail.salt) = (value, 9),
        Edit::Everything => return Some(Record { value, ..put(9, Some(record)) }),
        Edit::Removal => return None,
        Edit::Round => {}
    }
    Some(Record { trail: record.trail.map(|_| codec::Shared::new(trail)), ..record })
}

/// What a member shows.
struct Copy {
    seat: Seat,
    vote: Vote,
    cell: Cell,
}

impl Copy {
    fn content(&self, cell: &Cell) -> Content {
        if self.seat.is_hollow { Content::Unknown } else { cell.content() }
    }
}

impl Altered {
    fn copies(&self, world: &World) -> Vec<Copy> {
        let copy = |(place, &seat): (u8, &Seat)| {
            let record = self.written[usize::from(seat.write)].clone();
            let record = seat.edit.into_iter().try_fold(record, altered);
            let ballot = Ballot { round: (seat.edit == Some(Edit::Round)).into(), ..Ballot::first(1) };
            let stamp = Stamp { ballot, seq: seat.seq };
            let vote = Vote { fresh: !seat.has_restarted, ..Vote::fresh(place) };
            Copy { seat, vote, cell: Cell { stamp, record: record.filter(|_| !seat.is_hollow) } }
        };
        (0..).zip(&world.seats).map(copy).collect()
    }

    /// The states that a get or an orderer may end with.
    fn due(&self, world: &World) -> &[Record] {
        let is_chosen = 2 * world.seats.iter().filter(|it| it.write == 1).count() > world.seats.len();
        &self.written[usize::from(is_chosen)..]
    }

    fn get(&self, world: &World, heard: &[&Copy]) -> Option<&'static str> {
        let seen = |copy: &Copy| copy.cell.record.clone().and_then(Record::for_readers);
        let report = |copy: &&Copy| {
            let content = copy.content(&Cell { record: seen(copy), ..copy.cell });
            KeyState { size: self.roster.size(), vote: copy.vote, stamp: copy.cell.stamp, content }
        };
        let is_wrong = |content| {
            let Content::Present { version, .. } = content else { return true };
            let word = |copy: &&Copy| {
                let says = seen(copy).filter(|it| it.version == version)?.sum();
                Some(Word { says, is_fresh: copy.vote.fresh })
            };
            let words = Vec::from_iter(heard.iter().filter_map(word));
            prevailing(&words).is_some_and(|sum| self.due(world).iter().all(|it| it.sum() != *sum))
        };
        let reports = Vec::from_iter(heard.iter().map(report));
        proven(&reports).any(is_wrong).then_some("a get gives what was never written, or is stale")
    }

    fn fetch(&self, world: &World, heard: &[&Copy]) -> Option<&'static str> {
        let mut recall = Recall::default();
        for copy in heard {
            let (Cell { stamp, record }, content) = (copy.cell.clone(), copy.content(&copy.cell));
            recall.add(Fetched {
                from: self.roster.seats[usize::from(copy.vote.seat)].id(),
                is_own: false,
                vote: Some(copy.vote),
                stamp,
                content,
                record,
                is_sealed: false,
                horizon: Tick(0),
            });
        }
        let sound = || heard.iter().filter(|it| it.seat.edit.is_none());
        // A restarted member whose state no other has looks no better than the altered one.
        let is_seconded = |one: &&&Copy| {
            one.vote.fresh
                || one.seat.is_hollow
                || sound().filter(|it| it.cell.record == one.cell.record).count() > 1
        };
        let votes: Votes = sound().filter(is_seconded).map(|it| it.vote).collect();
        let can_do_without =
            votes.is_quorum(self.roster.size()) && sound().filter(is_seconded).any(|it| !it.seat.is_hollow);
        let Some(tip) = recall.conclude_warily((&self.roster, &Electorate::AnyQuorum, Tick(0)), false) else {
            let is_served = can_do_without && sound().all(|it| it.vote.fresh);
            return is_served.then_some("an altered disk holds up a fresh quorum");
        };
        let Some(tip) = tip.record else {
            let is_stamp_seconded = |bad: &&Copy| {
                sound().filter(|it| !it.seat.is_hollow && it.cell.stamp == bad.cell.stamp).count() > 1
            };
            let could_tell =
                can_do_without || heard.iter().filter(|it| it.seat.edit.is_some()).any(is_stamp_seconded);
            return could_tell.then_some("an orderer drops a record that one disk lacks");
        };
        // What is left is a state that no other member which answers has, while the range can't do without this one.
        let is_beyond_telling = |bad: &&Copy| {
            let is_shared = sound().any(|it| !it.seat.is_hollow && it.seat.write == bad.seat.write);
            match bad.seat.edit {
                None => false,
                Some(Edit::Everything | Edit::Removal) => true,
                Some(Edit::Round) => 2 * sound().filter(|it| it.seat.write == 1).count() <= world.seats.len(),
                Some(Edit::Version) if self.written[usize::from(bad.seat.write)].trail.is_none() => {
                    sound().filter(|it| it.cell.record == Some(self.written[0].clone())).count() < 2
                }
                Some(Edit::ValueAndHistory | Edit::Writer) if is_shared => {
                    self.written.iter().any(|it| it.sum() == tip.sum())
                }
                Some(_) => !is_shared,
            }
        };
        let is_excused = !can_do_without && heard.iter().any(is_beyond_telling);
        // Two restarted members that differ only in the trail are not worth an outage.
        let is_tied_trail = heard.iter().any(|it| it.seat.edit == Some(Edit::Writer))
            && self.due(world).iter().any(|it| it.sum() == tip.sum())
            && sound().filter(|it| it.cell.record.as_ref().is_some_and(|it| it.sum() == tip.sum())).count()
                == 1;
        (!self.due(world).contains(&tip) && !is_excused && !is_tied_trail)
            .then_some("an orderer builds on what was never written, or on a stale state")
    }

    /// A recovery reads these seats. A made-up write or removal has that stamp, or else the one of the row that it replaced.
    fn recover(
        &self,
        heard: &[(usize, Seat)],
        made_up_at: Option<Stamp>,
        is_named: bool,
    ) -> Option<&'static str> {
        let at = |seq| Stamp { seq, ..Stamp::first(1) };
        let run = |(place, seat): &(usize, Seat)| {
            let seated = &self.roster.seats[*place];
            PeerInfo { boot: Boot(seated.boot.0 + u64::from(seat.has_restarted)), ..(**seated).clone() }
        };
        let slot = |(_, seat): &(usize, Seat)| {
            let floor = at(if seat.seq == 3 { 3 } else { 0 });
            Slot::Held(Holding { floor, ..Holding::new(Roster::new(self.roster.clone()), false) })
        };
        let trace = |(_, seat): &(usize, Seat)| {
            let record = match seat.edit {
                Some(Edit::Removal) => None,
                Some(_) => Some(9),
                None => Some(u64::from(seat.write)),
            };
            Trace {
                stamp: seat.edit.and(made_up_at).unwrap_or(at(seat.seq.min(2))),
                record,
                ..Trace::default()
            }
        };
        let (runs, slots) = (Vec::from_iter(heard.iter().map(run)), Vec::from_iter(heard.iter().map(slot)));
        let survivors = Survivors(runs.iter().zip(slots.iter().map(Some)).collect());
        let traces = Vec::from_iter(heard.iter().map(trace));
        let is_altered = Vec::from_iter(heard.iter().map(|(_, seat)| is_named && seat.edit.is_some()));
        let discredited = survivors.discredited(&traces, &is_altered, false);
        let Some(bad) = heard.iter().position(|(_, seat)| seat.edit.is_some()) else {
            return discredited.map(|_| "a recovery doubts a true write");
        };
        let sound = || heard.iter().filter(|(_, seat)| seat.edit.is_none());
        if let Some(place) = discredited {
            // Of two restarted disks that contradict each other, either may be the altered one.
            let could_tell =
                is_named || sound().filter(|(_, it)| it.write == heard[place].1.write).count() > 1;
            return (place != bad && could_tell).then_some("a recovery passes over a sound copy");
        }
        let stamp = traces[bad].stamp;
        let denies = |(place, seat): &(usize, Seat)| {
            stamp <= at(seat.seq) && (stamp.seq > 0 || heard[bad].1.seq == 0)
                || *place == 0 && !seat.has_restarted
        };
        let could_tell = sound().any(denies)
            || (is_named || stamp.ballot.round > 0) && (sound().count() > 0 || traces[bad].record.is_some());
        (could_tell && survivors.newest(&traces, false) == Some(bad))
            .then_some("a recovery takes a made-up state that something gives away")
    }

    fn judge_recoveries(&self, world: &World) -> Option<&'static str> {
        let is_made_up = |it: &Seat| matches!(it.edit, None | Some(Edit::Everything | Edit::Removal));
        world.seats.iter().all(is_made_up).then_some(())?;
        let later = |round| Some(Stamp { ballot: Ballot { round, ..Ballot::first(1) }, seq: 9 });
        (1..1u32 << world.seats.len()).find_map(|set| {
            let seats = world.seats.iter().copied().enumerate();
            let heard = Vec::from_iter(seats.filter(|(place, it)| set >> place & 1 == 1 && !it.is_hollow));
            let mut edits = [None, later(0), later(1)].into_iter().flat_map(|at| [(at, false), (at, true)]);
            edits.find_map(|(at, is_named)| self.recover(&heard, at, is_named))
        })
    }

    fn judge(&self, world: &World) -> Option<&'static str> {
        let copies = self.copies(world);
        (0..1u32 << copies.len()).filter(|set| 2 * set.count_ones() as usize > copies.len()).find_map(|set| {
            let heard = Vec::from_iter(copies.iter().filter(|it| set >> it.vote.seat & 1 == 1));
            self.get(world, &heard).or_else(|| self.fetch(world, &heard))
        })
    }
}

impl Subject for Altered {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        for place in 0..world.seats.len() {
            events.extend([Event::Write(place), Event::Sweep(place), Event::Restart(place)]);
        }
        // The first seat is the orderer's, and the last wins among equal stamps.
        let ends = [0, world.seats.len() - 1];
        events.extend(ends.into_iter().flat_map(|place| EDITS.map(|edit| Event::Alter(place, edit))));
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let (mut next, orderer) = (world.clone(), world.seats[0]);
        // Writes and sweeps replace an altered record, so only its restart need come before the fetch.
        world.seats.iter().all(|it| it.edit.is_none()).then_some(())?;
        match event {
            Event::Write(place) if (place == 0 || orderer.write == 1) && next.seats[place].seq < 2 => {
                next.seats[place] = Seat { write: 1, seq: 2, is_hollow: false, ..next.seats[place] }
            }
            Event::Sweep(place) if orderer.write == 1 && next.seats[place].write == 1 => {
                next.seats[place].seq = 3
            }
            Event::Restart(place) => next.seats[place].has_restarted = true,
            Event::Alter(place, edit) if next.seats[place].has_restarted => {
                next.seats[place].edit = Some(edit)
            }
            _ => return None,
        }
        next.broken = self.judge(&next).or_else(|| self.judge_recoveries(&next));
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.seats.iter().all(|it| it.seq == 3 && it.has_restarted) && world.seats[0].edit.is_some()
    }
}

/// As [`crate::explore`]. The last `hollow` seats have yet to be sent the first write, which is the epoch's first state.
/// That has no trail if an early release stored it.
pub fn explore(size: u8, hollow: u8, has_trail: bool, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let seats = (0..size).map(|place| Member::new(place).me).collect();
    let roster = RosterInfo::first(seats).with_ticks(Some(TickBounds::default()));
    let first = put(1, None);
    let first = Record { trail: first.trail.clone().filter(|_| has_trail), ..first };
    let subject = Altered { roster, written: [first.clone(), put(2, Some(first))] };
    let seats =
        (0..size).map(|place| Seat { is_hollow: place + hollow >= size, ..Seat::default() }).collect();
    subject.explore(World { seats, broken: None }, 2, prepare)
}
