//! One write as a cut heals: what its entry node must charge it, and which breaks its orderer may pass over.
//!
//! Unlike `lateness.rs`, this has one timeline, an entry node that may be ahead of any member, gossip, and ballots.
//! The write is late once a quorum has run through its deadline's length, whatever their clocks show.

use std::time::Duration;

use ringkeep_core::rules::lateness::{Term, is_vouched_for, lead_over, may_lead_a_break, may_pass_a_break};
use ringkeep_core::wire::{Break, Outset, Rank, RingTime, Timeline};
use ringkeep_core::{Boot, Span};

use crate::exploration::{Finding, Subject};
use crate::lateness::{Clock, DEADLINE, Group, KEY, MEMBERS, has, is_quorum};

const ENTRY: usize = MEMBERS;
const WAITS: u8 = 2;
const RESTARTS: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// One search has orderers' terms, and the other members that restart onto a lagging time before the write arrives.
    is_of_lags: bool,
    /// The members', and then the entry node's.
    clocks: [Clock; MEMBERS + 1],
    /// The breaks that each may be ahead of, with a bit for each rank.
    led: [u8; MEMBERS + 1],
    runs: [Boot; MEMBERS],
    /// For how long the entry node has run since it last found each member in time with it.
    apart: [Duration; MEMBERS],
    /// The holder of the latest ballot. An earlier one gets no quorum.
    orderer: Option<usize>,
    term: Option<Term>,
    /// The orderer's.
    setbacks: u32,
    /// With the time from which it must not begin.
    write: Option<(Outset, RingTime)>,
    seen: Group,
    is_late: bool,
    waits: u8,
    restarts: u8,
    is_begun: bool,
    has_passed_a_break: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Send,
    /// A deadline's length passes for these. The others are paused, or their clocks are slow.
    Wait(Group),
    Meet(usize),
    /// The first takes the second's later time.
    CatchUp(usize, usize),
    /// The first hears of the second's breaks.
    Gossip(usize, usize),
    Restart {
        member: usize,
        time_of: usize,
        asked: Group,
    },
    /// The first takes the second's earlier time, which that one has broken.
    StepBack(usize, usize),
    /// The first wins a ballot, with the second's promise.
    Elect(usize, usize),
    BeginTerm,
    Begin,
}

impl World {
    fn catch_up(&mut self, node: usize, with: usize) {
        let lead = self.clocks[with].time.lead_over(self.clocks[node].time);
        if may_pass_a_break(lead) {
            self.led[node] = self.clocks[node].timeline.ranks().map(|it| 1 << it.0).sum();
        }
        self.clocks[node].time = self.clocks[node].time.or_later(self.clocks[with].time);
    }

    fn gossip(&mut self, node: usize, from: usize) {
        let theirs = self.clocks[from].timeline.clone();
        let lead = self.clocks[node].time.lead_over(self.clocks[from].time);
        for rank in theirs.ranks() {
            let is_new = !self.clocks[node].timeline.ranks().any(|it| it == rank);
            if !may_lead_a_break(has(self.led[from], rank.0 as usize), lead) {
                self.led[node] &= !(1 << rank.0);
            } else if is_new {
                self.led[node] |= 1 << rank.0;
            }
        }
        self.clocks[node].timeline.learn(&theirs);
    }

    fn wait(&mut self, running: Group) {
        self.waits += 1;
        (0..=ENTRY).filter(|it| has(running, *it)).for_each(|it| self.clocks[it].time.0 += DEADLINE);
        if has(running, ENTRY) {
            self.apart = self.apart.map(|it| it + Duration::from_micros(DEADLINE));
        }
        let members = running & !(1 << ENTRY);
        self.seen |= if self.write.is_some() { members } else { 0 };
        self.is_late |= is_quorum(self.seen);
        if is_quorum(members) {
            // To serve, each has been in touch with at least one other.
            let running = || (0..MEMBERS).filter(|it| has(members, *it));
            for member in running() {
                let slowest = running().filter(|it| *it != member).min_by_key(|it| self.clocks[*it].time);
                self.catch_up(member, slowest.unwrap_or(member));
                self.gossip(member, slowest.unwrap_or(member));
            }
        }
        // A term is renewed in less than a deadline.
        self.term.take_if(|_| self.orderer.is_some_and(|it| has(members, it)));
        // A quorum that runs without its orderer replaces it.
        let lacks_orderer = |group| is_quorum(group) && self.orderer.is_some_and(|it| !has(group, it));
        if lacks_orderer(members) || lacks_orderer(self.seen) {
            (self.orderer, self.term) = (None, None);
        }
    }

    fn restart(&mut self, member: usize, time_of: usize, asked: Group) -> Option<()> {
        let lags = self.write.is_none() && self.clocks[time_of].time < self.clocks[ENTRY].time;
        (self.restarts, self.seen) = (self.restarts + 1, self.seen & !(1 << member));
        self.runs[member].0 += 1;
        (self.clocks[member], self.led[member]) = (self.clocks[time_of].clone(), self.led[time_of]);
        (0..MEMBERS).filter(|it| has(asked, *it)).for_each(|it| self.gossip(member, it));
        let vouches = |it: usize| has(asked, it) && self.clocks[it].time <= self.clocks[member].time;
        if !is_vouched_for((0..MEMBERS).map(vouches)) {
            let rank = Rank(self.restarts.into());
            self.clocks[member].timeline.add(Break { rank, span: Span::point(KEY) });
        } else if lags && self.is_of_lags {
            // Assumed: a quorum that was paused, and so vouches for a lagging time, has caught up before the write arrives.
            return None;
        }
        if self.orderer == Some(member) {
            (self.orderer, self.term) = (None, None);
        }
        Some(())
    }

    fn begin(&mut self) -> Option<()> {
        let ((outset, begin_by), own) = (self.write.as_ref()?, &self.clocks[self.orderer?]);
        let is_in_term = |it: &Term| it.stands(&self.runs, self.setbacks) && it.timeline.covers(KEY, outset);
        self.has_passed_a_break = !own.timeline.covers(KEY, outset);
        self.is_begun =
            own.time < *begin_by && (!self.has_passed_a_break || self.term.as_ref().is_some_and(is_in_term));
        self.is_begun.then_some(())
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Send => {
                let (own, lead) = (&self.clocks[ENTRY], lead_over(self.apart.into_iter()));
                let left = DEADLINE.checked_sub(lead.as_micros() as u64).filter(|it| *it > 0)?;
                let outset = own.timeline.outset(|it| !has(self.led[ENTRY], it.0 as usize));
                self.write = Some((outset, RingTime(own.time.0 + left)));
            }
            Event::Wait(running) => self.wait(running),
            Event::Meet(member) => {
                (self.clocks[member].time >= self.clocks[ENTRY].time).then_some(())?;
                self.apart[member] = Duration::ZERO;
            }
            Event::CatchUp(node, with) => self.catch_up(node, with),
            Event::Gossip(node, from) => self.gossip(node, from),
            Event::Restart { member, time_of, asked } => {
                let goes_back = self.write.is_none() && self.clocks[time_of].time < self.clocks[member].time;
                (self.is_of_lags || !goes_back).then_some(())?;
                self.restart(member, time_of, asked)?
            }
            Event::StepBack(member, to) => {
                let is_broken = !self.clocks[to].timeline.covers(KEY, &self.write.as_ref()?.0);
                (is_broken && self.clocks[to].time < self.clocks[member].time).then_some(())?;
                self.clocks[member].time = self.clocks[to].time;
                self.setbacks += u32::from(self.orderer == Some(member));
                self.restarts += 1;
                self.gossip(member, to);
            }
            Event::Elect(orderer, promiser) => {
                self.catch_up(orderer, promiser);
                self.gossip(orderer, promiser);
                (self.orderer, self.term, self.setbacks) = (Some(orderer), None, 0);
            }
            Event::BeginTerm => {
                let timeline = self.clocks[self.orderer?].timeline.clone();
                self.term = Some(Term { timeline, runs: self.runs.into(), setbacks: self.setbacks });
            }
            Event::Begin => self.begin()?,
        }
        if self.write.is_some() {
            self.apart = Default::default();
        }
        if self.write.is_some() || !self.is_of_lags {
            self.led = Default::default();
        }
        Some(())
    }
}

struct Healing;

impl Subject for Healing {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.is_begun {
            return;
        }
        events.push(if world.write.is_none() { Event::Send } else { Event::Begin });
        events.extend((!world.is_of_lags).then_some(Event::BeginTerm));
        events.extend((0..2 << ENTRY).filter(|_| world.waits < WAITS).map(Event::Wait));
        for member in 0..MEMBERS {
            if world.write.is_none() {
                events.extend([Event::Meet(member), Event::Gossip(ENTRY, member)]);
            }
            for other in (0..=ENTRY).filter(|it| *it != member) {
                events.extend([Event::CatchUp(member, other), Event::Gossip(member, other)]);
                let may_elect = other != ENTRY && (world.write.is_some() || !world.is_of_lags);
                events.extend(may_elect.then_some(Event::Elect(member, other)));
                if world.restarts < RESTARTS {
                    let asked = (0..1 << MEMBERS).filter(|it| !has(*it, member));
                    events.extend(asked.map(|asked| Event::Restart { member, time_of: other, asked }));
                    events.push(Event::StepBack(member, other));
                }
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        (world.is_begun && world.is_late).then_some("a late write may undo a newer one")
    }

    fn is_complete(&self, world: &World) -> bool {
        let has_named_a_break = || world.is_begun && world.write.iter().any(|it| !it.0.breaks.is_empty());
        (world.has_passed_a_break || world.is_of_lags && has_named_a_break())
            && (world.waits, world.restarts) == (WAITS, RESTARTS)
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    search(false, prepare)
}

/// The same with no terms, where members may restart onto a lagging time before the write arrives.
pub fn explore_lags(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    search(true, prepare)
}

fn search(is_of_lags: bool, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let clock = Clock { time: RingTime(0), timeline: Timeline::default(), is_proven: true };
    let first = World {
        is_of_lags,
        clocks: std::array::from_fn(|_| clock.clone()),
        runs: std::array::from_fn(|member| Boot(10 * member as u64)),
        apart: Default::default(),
        led: Default::default(),
        orderer: Some(0).filter(|_| !is_of_lags),
        term: None,
        setbacks: 0,
        write: None,
        seen: 0,
        is_late: false,
        waits: 0,
        restarts: 0,
        is_begun: false,
        has_passed_a_break: false,
    };
    Healing.explore(first, 4, prepare)
}
