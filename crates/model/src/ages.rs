//! A vouched state goes from an orderer to a member, and on to a reader that caches it, under wrong clocks.
//!
//! Any message may be late. All clocks may be slow by a twelfth, a machine may be frozen with its clocks, and a ring
//! clock may step back, lead, or take up another timeline. An answer may be too old only if the reader's ring clock
//! has lost time, and so has each other clock that could have shown it.

use std::time::Duration;

use ringkeep_core::rules::ages::{Now, Since};
use ringkeep_core::wire::{AsOf, RingTime, TimelineName};

use crate::exploration::{Finding, Subject};

const STEP: i64 = 12;
const STEPS: i64 = 4;
const FAULTS: u8 = 3;
const MEMBER: usize = 0;
const READER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// With a bit for each node that is frozen meanwhile.
    Pass {
        frozen: u8,
    },
    StepBack(usize),
    Retime(usize),
    Correct(usize),
    Take,
    Ask,
    Answer,
    Receive,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Clocks {
    ring: i64,
    timeline: u64,
    steady: i64,
    has_lost_time: bool,
}

impl Clocks {
    fn now(self) -> Now {
        let ring = AsOf { time: RingTime(self.ring as u64), timeline: TimelineName(self.timeline) };
        Now { ring, steady_micros: self.steady }
    }
}

#[derive(Clone, Copy, Debug)]
struct Conditions {
    /// What clocks show of a step.
    rate: i64,
    orderers_lead: i64,
}

/// Each `bool` says whether the steady clocks have missed some of the state's age.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// Since the orderer read the state.
    steps: i64,
    nodes: [Clocks; 2],
    kept: Option<(Since, bool)>,
    asked: Option<(Now, bool)>,
    answer: Option<(AsOf, Duration, bool)>,
    cached: Option<(Since, bool)>,
    faults: u8,
    has_served: bool,
    broken: Option<&'static str>,
}

impl World {
    fn apply(&mut self, event: Event, Conditions { rate, orderers_lead }: Conditions) -> Option<()> {
        let [member, reader] = self.nodes;
        match event {
            Event::Pass { frozen } => {
                (self.steps, self.faults) = (self.steps + 1, self.faults + frozen.count_ones() as u8);
                let is_frozen = |node: usize| frozen >> node & 1 == 1;
                for (node, it) in self.nodes.iter_mut().enumerate() {
                    let passed = if is_frozen(node) { 0 } else { rate };
                    (it.ring, it.steady) = (it.ring + passed, it.steady + passed);
                    it.has_lost_time |= is_frozen(node);
                }
                self.kept.iter_mut().for_each(|it| it.1 |= is_frozen(MEMBER));
                self.asked.iter_mut().for_each(|it| it.1 |= is_frozen(READER));
                self.cached.iter_mut().for_each(|it| it.1 |= is_frozen(READER));
            }
            Event::StepBack(node) | Event::Retime(node) => {
                let (it, is_renamed) = (&mut self.nodes[node], event == Event::Retime(node));
                (it.ring, it.has_lost_time) = (it.ring - STEP, !is_renamed);
                it.timeline += u64::from(is_renamed);
                self.faults += 1;
            }
            Event::Correct(node) => {
                let it = &mut self.nodes[node];
                *it = Clocks { ring: self.steps * rate, steady: it.steady, ..Clocks::default() };
            }
            Event::Take => {
                // A lead that the vouch's way makes up for can't be seen.
                (orderers_lead == 0 || self.steps * rate < orderers_lead).then_some(())?;
                let as_of = Clocks { ring: orderers_lead, ..Clocks::default() }.now().ring;
                self.kept = Some((Since::of_vouch(as_of, member.now())?, member.has_lost_time));
            }
            Event::Ask => (self.asked, self.answer) = (Some((reader.now(), false)), None),
            Event::Answer => {
                let ((since, is_short), _) = self.kept.zip(self.asked)?;
                self.answer =
                    Some((since.as_of, since.elapsed(member.now())?, is_short && member.has_lost_time));
            }
            Event::Receive => {
                let ((as_of, elapsed, is_short), (asked, was_frozen)) = self.answer.zip(self.asked)?;
                self.cached = Some((Since::of_answer(as_of, elapsed, asked), is_short || was_frozen));
            }
        }
        (self.steps <= STEPS && self.faults <= FAULTS).then_some(())
    }

    fn get(&mut self, orderers_lead: i64) {
        let (Some((since, is_short)), reader) = (self.cached, self.nodes[READER]) else { return };
        let Some(age) = since.age_within(Duration::MAX, reader.now()) else { return };
        self.has_served = true;
        let is_unseen = is_short && (reader.has_lost_time || orderers_lead > 0);
        if (age.as_micros() as i64) < self.steps * STEP && !is_unseen {
            self.broken = Some("an answer is older than it says");
        }
    }
}

impl Subject for Conditions {
    type World = World;
    type Event = Event;

    fn list_events(&self, _: &World, events: &mut Vec<Event>) {
        events.extend([Event::Take, Event::Ask, Event::Answer, Event::Receive]);
        events.extend((0..4).map(|frozen| Event::Pass { frozen }));
        events.extend(
            [MEMBER, READER].map(|it| [Event::StepBack(it), Event::Retime(it), Event::Correct(it)]).concat(),
        );
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event, *self)?;
        next.get(self.orderers_lead);
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        (world.steps, world.faults) == (STEPS, FAULTS) && (world.has_served || self.orderers_lead > 0)
    }
}

/// As [`crate::explore`], under each of the conditions.
pub fn explore(prepare: impl Fn() + Clone + Send + Sync + 'static) -> impl Iterator<Item = Finding> {
    [(STEP, 0), (STEP - 1, 0), (STEP, 3 * STEP)].into_iter().map(move |(rate, orderers_lead)| {
        Conditions { rate, orderers_lead }.explore(World::default(), 1, prepare.clone())
    })
}

#[test]
fn no_answer_is_older_than_it_says_while_any_clock_could_tell() {
    for finding in explore(|| ()) {
        println!("{} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true));
    }
}
