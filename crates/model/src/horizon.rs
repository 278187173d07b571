//! An orderer forgets a put to a key that was absent or a grave, and goes on sweeping, purging and sealing.
//!
//! Neither state has a trail to give the fork away once the horizon is over the put. Unlike the main model, this one
//! keeps an answer to a sweep, so that it can arrive after the orderer is put back.

use std::time::Duration;

use ringkeep_core::rules::{Electorate, Holding, Recall, Slot, Ticks, Votes, echo};
use ringkeep_core::wire::{Order, SweepEcho};
use ringkeep_core::{Ballot, Roster, RosterInfo, Span, Stamp, Summary, Tick, TickBounds, Vote};

use crate::clients::{Clients, Value};
use crate::exploration::{Finding, Subject};
use crate::member::{Disk, Kind, Member, Proposal};
use crate::trails::Resent;

const SEATS: u8 = 3;
const ORDERER: usize = 0;
/// More ticks, and more sequence numbers, than all writes take.
const LEAP: u64 = 10;

/// How many times each thing may yet happen. There is always one put before the orderer is put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Story {
    pub name: &'static str,
    sweeps: u8,
    seals: u8,
    /// With one, the key begins as a grave.
    purges: u8,
    later_puts: u8,
    joins: u8,
    has_late_answers: bool,
}

const ABSENT: Story = Story {
    name: "absent",
    sweeps: 3,
    seals: 0,
    purges: 0,
    later_puts: 0,
    joins: 0,
    has_late_answers: false,
};

pub const STORIES: &[Story] = &[
    ABSENT,
    Story { name: "grave", sweeps: 2, purges: 1, ..ABSENT },
    Story { name: "new-put", sweeps: 2, later_puts: 1, ..ABSENT },
    Story { name: "join", sweeps: 2, joins: 1, ..ABSENT },
    Story { name: "late-answers", has_late_answers: true, ..ABSENT },
    Story { name: "late-answers-to-a-seal", sweeps: 1, seals: 2, has_late_answers: true, ..ABSENT },
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Event {
    Put,
    Purge,
    Sweep,
    Seal,
    Deliver {
        sent: usize,
        member: usize,
    },
    AnswerLate,
    /// With a claim on the next span, which has just been matched, and may have raised its horizon that far.
    Join {
        has_risen: bool,
    },
    Snapshot,
    Revert,
    /// The orderer's sequence numbers pass the forgotten ones.
    RunOn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Sent {
    proposal: Proposal,
    tick: Tick,
    print: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Memory {
    tip: Value,
    ticks: Ticks,
    seq: u64,
    /// Its latest proposal, with the votes for it and those of them that matched.
    latest: Option<(usize, Votes, Votes)>,
    has_sealed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    left: Story,
    has_put: bool,
    members: Vec<Member>,
    orderer: Memory,
    snapshot: Option<(Disk, Memory)>,
    sent: Vec<Sent>,
    /// How many of those were sent before the orderer was put back.
    forgotten: Option<usize>,
    /// To which of them, by which seat, and whether it was ahead. With the orderer's own, one is a quorum.
    late_answer: Option<(usize, u8, bool)>,
    clients: Clients,
}

impl World {
    fn new(story: Story) -> Option<World> {
        let (mut clients, mut ticks) = (Clients::default(), Ticks::default());
        let mut tip =
            clients.attempt(Resent::Delete, (false, Duration::ZERO), Value::default(), &mut ticks)?;
        let bounds = TickBounds { ceiling: ticks.now(), horizon: ticks.now(), ..TickBounds::default() };
        let ticks = Ticks::of_epoch(bounds);
        if story.purges == 0 {
            tip = clients.purge(tip, &ticks)?;
        }
        clients.show(tip);
        let mut members = Vec::from_iter((0..SEATS).map(Member::new));
        let seats = members.iter().map(|member| member.me.clone()).collect();
        let roster = Roster::new(RosterInfo::first(seats).with_ticks(Some(bounds)));
        for member in &mut members {
            member.disk.slot = Some(Slot::Held(Holding::new(roster.clone(), false)));
            member.disk.value = clients.stored(tip);
        }
        let orderer = Memory { tip, ticks, seq: 0, latest: None, has_sealed: false };
        let (has_put, snapshot, sent, forgotten, late_answer) = Default::default();
        Some(World {
            left: story,
            has_put,
            members,
            orderer,
            snapshot,
            sent,
            forgotten,
            late_answer,
            clients,
        })
    }

    fn roster(&self) -> Option<Roster> {
        Some(self.members[ORDERER].holding()?.roster.clone())
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        let is_proposal = matches!(event, Event::Put | Event::Purge | Event::Sweep | Event::Seal);
        (!is_proposal || !self.orderer.has_sealed).then_some(())?;
        match event {
            Event::Put => {
                match self.forgotten {
                    Some(_) => self.left.later_puts = self.left.later_puts.checked_sub(1)?,
                    None => (self.snapshot.is_some() && !self.has_put).then(|| self.has_put = true)?,
                }
                let Memory { tip, ticks, .. } = &mut self.orderer;
                *tip = self.clients.write_with_trail(*tip, ticks, |_, record| record)?;
                self.propose(Kind::Write)
            }
            Event::Purge => {
                self.left.purges = self.left.purges.checked_sub(1)?;
                self.orderer.tip = self.clients.purge(self.orderer.tip, &self.orderer.ticks)?;
                self.propose(Kind::Write)
            }
            Event::Sweep => {
                self.left.sweeps = self.left.sweeps.checked_sub(1)?;
                let ticks = &mut self.orderer.ticks;
                // The second history may be slower to use a tag than the first was.
                let leaps = 1 + u64::from(self.left.has_late_answers && self.forgotten.is_some());
                ticks.advance_to(ticks.now() + Duration::from_micros(leaps * LEAP));
                let horizon = ticks.horizon_max().min(ticks.now());
                ticks.offer(TickBounds { horizon, ..TickBounds::default() });
                self.propose(Kind::Sweep { seal: None, ticks: Some(self.orderer.ticks.offered()) })
            }
            Event::Seal => {
                (self.left.seals, self.orderer.has_sealed) = (self.left.seals.checked_sub(1)?, true);
                let next = RosterInfo { epoch: 2, nonce: 1, ..(*self.roster()?).clone() };
                self.propose(Kind::Sweep {
                    seal: Some(Roster::new(next)),
                    ticks: Some(self.orderer.ticks.offered()),
                })
            }
            Event::Join { has_risen } => {
                self.left.joins = self.left.joins.checked_sub(1).filter(|_| !self.orderer.has_sealed)?;
                let (ticks, mut next) = (self.orderer.ticks, self.orderer.ticks);
                next.advance_to(next.now() + Duration::from_micros(LEAP));
                next.note_matched(next.now());
                if has_risen {
                    next.offer(TickBounds { horizon: next.now(), ..TickBounds::default() });
                    next.note_synced(next.offered());
                }
                ticks.may_join(next).then(|| self.orderer.ticks = ticks.joined(next))
            }
            Event::Deliver { sent, member } => self.deliver(sent, member),
            Event::AnswerLate => self.count(self.forgotten.and(self.late_answer)?),
            Event::Snapshot => {
                let snapshot = (self.members[ORDERER].disk.clone(), self.orderer.clone());
                (self.snapshot.is_none() && self.forgotten.is_none()).then(|| self.snapshot = Some(snapshot))
            }
            Event::Revert => {
                // One member that lagged would be a quorum with the orderer.
                let put = self.clients.stored(self.orderer.tip);
                (self.has_put && self.members[1..].iter().all(|it| it.disk.value == put)).then_some(())?;
                (self.members[ORDERER].disk, self.orderer) = self.snapshot.take()?;
                self.forgotten = Some(self.sent.len());
                Some(())
            }
            Event::RunOn => {
                (self.forgotten.is_some() && self.orderer.seq < LEAP).then(|| self.orderer.seq = LEAP)
            }
        }
    }

    fn propose(&mut self, kind: Kind) -> Option<()> {
        self.orderer.seq += 1;
        let Memory { tip, ticks, seq, .. } = self.orderer;
        let (ballot, value) = (Ballot::first(self.roster()?.epoch), self.clients.stored(tip));
        let digest = value.map_or(0, |value| value.record().version.serial.into());
        let (order, contents) =
            (Order { span: Span::ALL, ballot, tag: seq }, Summary { digest, ..Summary::default() });
        let print = match &kind {
            Kind::Sweep { seal, ticks: bounds } => {
                echo::print_of(order, contents, seal.as_ref(), (ticks.now(), *bounds))
            }
            Kind::Write => 0,
        };
        self.orderer.latest = Some((self.sent.len(), Votes::default(), Votes::default()));
        let proposal = Proposal { stamp: Stamp { ballot, seq }, value, kind };
        self.sent.push(Sent { proposal, tick: ticks.now(), print });
        Some(())
    }

    fn deliver(&mut self, sent: usize, seat: usize) -> Option<()> {
        let (proposal, member) = (&self.sent[sent].proposal, &mut self.members[seat]);
        let is_forgotten = self.forgotten.is_some_and(|count| sent < count);
        (!(is_forgotten && seat == ORDERER || member.objects_to(proposal, &self.clients.trails)))
            .then_some(())?;
        member.take(proposal)?;
        let answer = (sent, seat as u8, member.disk.value != proposal.value);
        if self.left.has_late_answers && self.forgotten.is_none() && seat == 1 && proposal.kind != Kind::Write
        {
            self.late_answer = Some(answer);
        }
        self.count(answer).or(Some(()))
    }

    fn count(&mut self, (sent, seat, is_ahead): (usize, u8, bool)) -> Option<()> {
        let (latest, votes, matches) = self.orderer.latest.as_mut()?;
        let (answered, awaited) = (&self.sent[sent], &self.sent[*latest]);
        let echo = SweepEcho { print: answered.print, is_ahead, key: None };
        let is_write = [answered, awaited].iter().any(|it| it.proposal.kind == Kind::Write);
        let is_named = if is_write { answered == awaited } else { echo.answers(awaited.print) };
        (answered.proposal.stamp == awaited.proposal.stamp && is_named).then_some(())?;
        votes.add(Vote::fresh(seat));
        if echo.is_match() {
            matches.add(Vote::fresh(seat));
        }
        votes.is_quorum(SEATS).then_some(())?;
        match awaited.proposal.kind {
            Kind::Sweep { seal: Some(_), .. } => self.clients.answer(self.orderer.tip, self.clients.shown()),
            Kind::Sweep { ticks, .. } => {
                self.orderer.ticks.note_synced(ticks?);
                if matches.is_quorum(SEATS) {
                    self.orderer.ticks.note_matched(awaited.tick);
                }
            }
            Kind::Write => self.clients.show(self.orderer.tip),
        }
        Some(())
    }

    /// What a new orderer would read, if the old one restarted now, alone or with all the others.
    fn take_over(&mut self) -> Option<()> {
        let roster = self.roster()?;
        let ballot = Ballot { round: 1, seat: 1, ..Ballot::first(roster.epoch) };
        let bounds = self.members.iter().filter_map(|member| member.holding()?.ticks).chain(roster.ticks);
        let horizon = bounds.map(|bounds| bounds.horizon).max()?;
        for restarted in [1, SEATS.into()] {
            let mut recall = Recall::default();
            for (seat, mut member) in self.members.iter().cloned().enumerate() {
                if seat < restarted {
                    member.restart(seat.to_string());
                }
                recall.add(member.fetched(ballot, &roster, &self.clients.trails)?);
            }
            let content = recall.conclude(&roster, &Electorate::AnyQuorum, horizon)?.content;
            let value = self.clients.value_of(content);
            if !value.follows(self.clients.shown()) {
                self.clients.broken = Some("a new orderer undoes a write");
            }
        }
        Some(())
    }
}

impl Subject for Story {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        use Event::{Purge, Put, Revert, RunOn, Seal, Snapshot, Sweep};
        events.extend([Put, Purge, Sweep, Seal, Snapshot, Revert, RunOn, Event::AnswerLate]);
        events.extend([false, true].map(|has_risen| Event::Join { has_risen }));
        for member in 0..world.members.len() {
            events.extend((0..world.sent.len()).map(|sent| Event::Deliver { sent, member }));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event)?;
        if next.members != world.members {
            next.take_over().expect("all three seats answer");
        }
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.clients.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        let World { left, forgotten, orderer, members, .. } = world;
        let mut bounds = members.iter().filter_map(|member| member.holding()?.ticks);
        let has_risen = bounds.any(|bounds| bounds.horizon > Tick(LEAP));
        let is_spent = left.sweeps + left.seals + left.purges + left.later_puts + left.joins == 0;
        is_spent && forgotten.is_some() && (has_risen || orderer.has_sealed)
    }
}

/// As [`crate::explore`].
pub fn explore(story: Story, threads: usize, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    story.explore(World::new(story).expect("a story has a first state"), threads, prepare)
}
