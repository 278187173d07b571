//! A range's members, an operator who recovers it, and a council of other nodes, under any cuts between the three.
//!
//! None of these leases is built. The search shows what each would cost: see `journal/decisions/no-lease-keeps-promise-9.md`.

use crate::exploration::{Finding, Subject};

/// In ticks of the members' clocks, which may miss one in so many.
const LEASE: u8 = 12;
const WAIT_MAX: u8 = 2 * LEASE;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rule {
    /// For how long members serve after they have reached the council. `None` is for ever.
    pub lease: Option<u8>,
    /// How long a recovery waits. `None` is for ever.
    pub wait: Option<u8>,
    /// Whether the recovery first tells the council, which then renews no lease.
    pub is_stored: bool,
    /// Whether the operator may go on without the council, as when it is lost too.
    pub may_be_forced: bool,
    /// Whether the members' machines may be frozen with their clocks.
    pub may_freeze: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Demand {
    RightAnswers,
    /// Promise 9: members that reach each other serve, unless their range has been recovered.
    Availability,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// `None` after a restart.
    lease_age: Option<u8>,
    ticks_since_a_miss: u8,
    waited: Option<u8>,
    is_stored: bool,
    is_recovered: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Tick { is_missed: bool },
    Renew,
    Restart,
    Order { reaches_council: bool },
    Recover,
    Request,
}

#[derive(Clone, Copy)]
struct Exile(Rule, Demand);

impl Subject for Exile {
    type World = World;
    type Event = Event;

    fn list_events(&self, _: &World, events: &mut Vec<Event>) {
        events.extend([Event::Request, Event::Recover, Event::Renew, Event::Restart]);
        for either in [false, true] {
            events.extend([Event::Tick { is_missed: either }, Event::Order { reaches_council: either }]);
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let (mut next, Exile(rule, demand)) = (world.clone(), *self);
        match event {
            Event::Tick { is_missed } => {
                (!is_missed || rule.may_freeze || world.ticks_since_a_miss == LEASE).then_some(())?;
                next.ticks_since_a_miss = if is_missed { 0 } else { LEASE.min(world.ticks_since_a_miss + 1) };
                next.lease_age = world.lease_age.map(|age| WAIT_MAX.min(age + u8::from(!is_missed)));
                next.waited = world.waited.map(|waited| WAIT_MAX.min(waited + 1));
            }
            Event::Renew => next.lease_age = Some((!world.is_stored).then_some(0)?),
            Event::Restart => next.lease_age = None,
            Event::Order { reaches_council } => {
                (world.waited.is_none() && (reaches_council || rule.may_be_forced)).then_some(())?;
                (next.waited, next.is_stored) = (Some(0), rule.is_stored && reaches_council);
            }
            Event::Recover => next.is_recovered = world.waited? >= rule.wait?,
            Event::Request => {
                let serves = rule.lease.is_none_or(|lease| world.lease_age.is_some_and(|age| age < lease));
                next.broken = match demand {
                    Demand::RightAnswers => (serves && world.is_recovered).then_some("old members answer"),
                    Demand::Availability => (!serves && world.waited.is_none()).then_some("a quorum refuses"),
                };
            }
        }
        Some(next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.is_recovered
    }
}

/// The finding is complete if a lost range can be recovered at all.
pub fn explore(rule: Rule, demand: Demand) -> Finding {
    Exile(rule, demand).explore(World { lease_age: Some(0), ..World::default() }, 1, || ())
}

#[cfg(test)]
const COUNCIL: Rule = Rule {
    lease: Some(LEASE),
    wait: Some(LEASE + 2),
    is_stored: true,
    may_be_forced: false,
    may_freeze: false,
};

#[test]
fn a_councils_lease_stops_old_members_only_with_every_part() {
    let finding = explore(COUNCIL, Demand::RightAnswers);
    println!("{} states", finding.states);
    assert_eq!((finding.fault, finding.is_complete), (None, true));
    for rule in [
        Rule { wait: Some(LEASE), ..COUNCIL },
        Rule { is_stored: false, ..COUNCIL },
        Rule { may_be_forced: true, ..COUNCIL },
        Rule { may_freeze: true, ..COUNCIL },
    ] {
        assert!(explore(rule, Demand::RightAnswers).fault.is_some(), "{rule:?}");
    }
}

#[test]
fn no_lease_and_no_wait_give_right_answers_with_promise_9_and_a_recovery() {
    let times = || [1, LEASE / 2, LEASE, LEASE + 2, WAIT_MAX].map(Some).into_iter().chain([None]);
    for rule in times().flat_map(|lease| times().map(move |wait| Rule { lease, wait, ..COUNCIL })) {
        let [answers, service] = [Demand::RightAnswers, Demand::Availability].map(|it| explore(rule, it));
        assert!(answers.fault.is_some() || service.fault.is_some() || !answers.is_complete, "{rule:?}");
    }
}
