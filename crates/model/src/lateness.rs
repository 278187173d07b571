//! One write, beside three members that are paused, restarted, cut off, outvoted, and set their time by wrong wall clocks.
//!
//! A cut is whoever is not asked. A clock has *seen* the deadline pass if it ran meanwhile. Once a quorum has such clocks
//! at one moment, it may save a newer write, so this one must never begin, whatever becomes of those clocks.
//! A member whose answers about the time are held up is like one that gets them at once, and is then paused.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use ringkeep_core::rules::lateness::{GivenBack, is_vouched_for};
use ringkeep_core::wire::{Break, Outset, Rank, RingTime, Timeline, TimelineName};
use ringkeep_core::{Id, Span, kept};

use crate::exploration::{Finding, Subject};

pub(crate) const KEY: Id = Id::MIN;
pub(crate) const MEMBERS: usize = 3;
pub(crate) const DEADLINE: u64 = 10_000_000;
const WAITS: u8 = 2;
const RESTARTS: u8 = 3;

/// One bit for each member.
pub(crate) type Group = u8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Clock {
    pub time: RingTime,
    pub timeline: Timeline,
    pub is_proven: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    clocks: [Option<Clock>; MEMBERS],
    write: Option<(Outset, RingTime)>,
    seen: Group,
    /// Those whose clocks were behind as the write was sent. One would catch up before it saved a write.
    laggards: Group,
    is_overtaken: bool,
    waits: u8,
    restarts: u8,
    names: u64,
    is_begun: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// By an entry node that has this member's time.
    Send(usize),
    /// A deadline's length passes for these. The others are paused.
    Wait(Group),
    Restart(usize),
    SetByWallClock(usize, u64),
    TakeUp {
        member: usize,
        from: usize,
    },
    /// Most hosts have outvoted it. To keep the search short, that takes the place of a restart.
    StepBack {
        member: usize,
        to: usize,
    },
    Prove {
        member: usize,
        asked: Group,
    },
    Begin {
        orderer: usize,
        promiser: usize,
        asked: Group,
    },
}

pub(crate) fn has(group: Group, member: usize) -> bool {
    group >> member & 1 == 1
}

pub(crate) fn is_quorum(group: Group) -> bool {
    group.count_ones() as usize > MEMBERS / 2
}

impl World {
    fn replace_clock(&mut self, member: usize, clock: Option<Clock>) {
        self.clocks[member] = clock;
        self.seen &= !(1 << member);
        self.laggards &= !(1 << member);
    }

    fn prove(&mut self, member: usize, asked: Group) -> Option<()> {
        let mut own = self.clocks[member].clone()?;
        let answers = (0..MEMBERS).map(|it| self.clocks[it].as_ref().filter(|_| has(asked, it)));
        answers.clone().flatten().for_each(|it| own.timeline.learn(&it.timeline));
        let vouches = |it: &Clock| {
            it.is_proven && own.timeline.name.is_vouched_by(it.timeline.name, it.time.lead_over(own.time))
        };
        if !is_vouched_for(answers.map(|it| it.is_some_and(vouches))) {
            // The worst case: a write that knows one earlier break knows all, and wall clocks rank a later one lower.
            let rank = Rank(if self.write.is_some() { 1 } else { 2 });
            own.timeline.add(Break { rank, span: Span::point(KEY) });
        }
        self.clocks[member] = Some(Clock { is_proven: true, ..own });
        Some(())
    }

    fn begin(&mut self, orderer: usize, promiser: usize, asked: Group) -> Option<()> {
        let ((outset, sent_at), mut own) =
            (self.write.clone()?, self.clocks[orderer].clone().filter(|it| it.is_proven)?);
        // If it asks after a promise on its own timeline, most hosts outvote that promise's later time.
        let is_outvoted = asked != 0;
        match self.clocks[promiser]
            .as_ref()
            .filter(|it| it.is_proven && own.timeline.name.is(it.timeline.name))
        {
            Some(promise) if is_outvoted => {
                own.timeline.learn(&promise.timeline);
                if kept("a-later-time-is-passed-over-only-with-vouchers") {
                    own = self.prove(orderer, asked | 1 << promiser).and(self.clocks[orderer].clone())?;
                }
            }
            Some(promise) => {
                own.timeline.learn(&promise.timeline);
                own.time = own.time.or_later(promise.time);
            }
            None => own = self.prove(orderer, asked).and(self.clocks[orderer].clone())?,
        }
        self.is_begun = own.timeline.covers(KEY, &outset) && own.time.lead_over(sent_at) < DEADLINE as i64;
        Some(())
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        let unproven = |time, timeline| Some(Clock { time, timeline, is_proven: false });
        match event {
            Event::Send(like) => {
                let own = self.clocks[like].clone()?;
                let lags = |it: &Clock| it.timeline.name == own.timeline.name && it.time < own.time;
                self.laggards = (0..MEMBERS)
                    .filter(|it| self.clocks[*it].as_ref().is_some_and(lags))
                    .map(|it| 1 << it)
                    .sum();
                (!is_quorum(self.laggards)).then_some(())?;
                self.write = Some((own.timeline.outset(|_| true), own.time));
            }
            Event::Wait(running) => {
                // To keep the search short, a pause before the write is sent takes the place of a restart.
                (self.waits, self.restarts) =
                    (self.waits + 1, self.restarts + u8::from(self.write.is_none()));
                (self.restarts <= RESTARTS).then_some(())?;
                for (member, clock) in self.clocks.iter_mut().enumerate().filter(|it| has(running, it.0)) {
                    let Some(clock) = clock else { continue };
                    self.seen |= 1 << member;
                    clock.time.0 += DEADLINE;
                }
                self.seen &= if self.write.is_some() { !self.laggards } else { 0 };
                self.is_overtaken |= is_quorum(self.seen);
            }
            Event::Restart(member) => {
                self.restarts += 1;
                self.replace_clock(member, None);
            }
            Event::SetByWallClock(member, time) => {
                self.names += 1;
                self.replace_clock(
                    member,
                    unproven(RingTime(time), Timeline::named(TimelineName(self.names))),
                );
            }
            Event::TakeUp { member, from } => {
                let own = self.clocks[member].as_ref();
                let theirs = self.clocks[from]
                    .clone()
                    .filter(|it| own.is_none_or(|own| !own.timeline.name.is(it.timeline.name)))?;
                self.replace_clock(member, unproven(theirs.time, theirs.timeline));
            }
            Event::StepBack { member, to } => {
                let (own, theirs) = (self.clocks[member].clone()?, self.clocks[to].clone()?);
                let step = Duration::from_micros(own.time.0.checked_sub(theirs.time.0)?);
                (!step.is_zero() && own.timeline.name == theirs.timeline.name).then_some(())?;
                let is_proven = own.is_proven && !GivenBack::default().and(step).loses_proof();
                self.restarts += 1;
                self.replace_clock(member, Some(Clock { is_proven, ..theirs }));
            }
            Event::Prove { member, asked } => self.prove(member, asked)?,
            Event::Begin { orderer, promiser, asked } => self.begin(orderer, promiser, asked)?,
        }
        Some(())
    }
}

struct Lateness;

impl Subject for Lateness {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        if world.is_begun {
            return;
        }
        let groups = || 0..1 << MEMBERS;
        let may_run = |it: &Group| world.waits < WAITS && (world.write.is_some() || it.count_ones() == 2);
        events.extend(groups().filter(may_run).map(Event::Wait));
        for member in 0..MEMBERS {
            match &world.clocks[member] {
                None => {
                    events.extend([0, DEADLINE, 2 * DEADLINE].map(|time| Event::SetByWallClock(member, time)))
                }
                Some(clock) => {
                    events.extend(world.write.is_none().then_some(Event::Send(member)));
                    events.extend((world.restarts < RESTARTS).then_some(Event::Restart(member)));
                    events.extend(
                        groups().filter(|_| !clock.is_proven).map(|asked| Event::Prove { member, asked }),
                    );
                }
            }
            for other in (0..MEMBERS).filter(|other| *other != member) {
                events.push(Event::TakeUp { member, from: other });
                events.extend((world.restarts < RESTARTS).then_some(Event::StepBack { member, to: other }));
                let proven_name =
                    |it: &Option<Clock>| it.as_ref().filter(|it| it.is_proven).map(|it| it.timeline.name);
                let [own, theirs] = [member, other].map(|it| proven_name(&world.clocks[it]));
                let time = |it: usize| world.clocks[it].as_ref().map(|it| it.time);
                // After a promise that tells its own time, an orderer asks nobody.
                let may_ask = own != theirs || time(other) > time(member);
                let asked =
                    groups().filter(|it| world.write.is_some() && own.is_some() && (*it == 0 || may_ask));
                events.extend(asked.map(|asked| Event::Begin { orderer: member, promiser: other, asked }));
            }
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event)?;
        // Only a wait can make the write late. After the last, one that is not late need only be seen to begin.
        let is_harmless = world.waits == WAITS && !world.is_overtaken;
        (!is_harmless || next.is_begun).then_some(next)
    }

    /// The members are alike, and what can no longer matter is forgotten.
    fn representative(world: &World) -> World {
        let mut like = world.clone();
        if world.is_begun {
            (like.clocks, like.write, like.names) = Default::default();
        }
        let marks = if world.is_overtaken || world.is_begun { [0, 0] } else { [world.seen, world.laggards] };
        let mut members: [_; MEMBERS] =
            std::array::from_fn(|it| (like.clocks[it].take(), marks.map(|group| has(group, it))));
        members.sort_by_cached_key(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it));
        [like.seen, like.laggards] =
            [0, 1].map(|mark| (0..MEMBERS).map(|it| Group::from(members[it].1[mark]) << it).sum());
        World { clocks: members.map(|it| it.0), ..like }
    }

    fn broken(world: &World) -> Option<&'static str> {
        (world.is_begun && world.is_overtaken).then_some("a late write may undo a newer one")
    }

    fn is_complete(&self, world: &World) -> bool {
        world.is_begun && (world.waits, world.restarts) == (WAITS, RESTARTS)
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let clock = Clock { time: RingTime(DEADLINE), timeline: Timeline::default(), is_proven: true };
    Lateness.explore(
        World { clocks: [(); MEMBERS].map(|()| Some(clock.clone())), ..World::default() },
        4,
        prepare,
    )
}
