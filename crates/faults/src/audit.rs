//! Promises 4 and 9, judged from the clients' record: deadlines, and which requests may fail.

use std::ops::Range;

use ringkeep_load::clock::{Micros, SECOND};
use ringkeep_load::{Failure, Record};

/// The nodes' deadlines of 10 s and 4 s, and a second for the answer to be read on a busy machine.
const HTTP_DEADLINE: Micros = 11 * SECOND;
const REDIS_DEADLINE: Micros = 5 * SECOND;
/// For this long after a fault, a write may meet a silent orderer and end with an unknown outcome.
const TAKEOVER: Micros = 5 * SECOND;
/// A node that has woken can't tell a new write from a late one until another host has agreed with its clock.
const WAKING: Micros = SECOND;

/// [`Record::generator`] of requests sent to one node whether or not it is ready. They may be refused.
pub const FORCED: u16 = 100;
/// [`Record::generator`] of a flood. TCP holds it back, so the nodes don't see when it was sent.
pub const FLOOD: u16 = 101;
/// [`Record::generator`] of clients that try each write until it has an answer, which it must get.
pub const RETRYING: u16 = 102;
/// From this [`Record::generator`] up, requests go to the Redis port.
pub const REDIS: u16 = 200;

/// What the ring owes its clients just now, besides right answers in time.
pub enum Service {
    /// No request fails.
    Flawless,
    /// Every key has a quorum. No request fails, but for unknown outcomes just after a fault.
    Available,
    /// As `Available`, for the requests that have a quorum within reach.
    AvailableTo(Box<dyn Fn(&Record) -> bool>),
    /// Any request may fail.
    Honest,
}

/// What was done to the ring, and when.
#[derive(Default)]
pub struct Timeline {
    /// In time order. Each holds until the next.
    pub services: Vec<(Micros, Service)>,
    pub faults: Vec<Micros>,
    /// A fault excuses no unknown outcome.
    pub is_strict: bool,
    /// Entry nodes, by HTTP port, that were paused or not running, and so owed no answer.
    pub silences: Vec<(u16, Range<Micros>)>,
    /// When entry nodes were resumed after a pause.
    pub wakings: Vec<(u16, Micros)>,
}

impl Timeline {
    /// The promise that this record breaks, if any.
    pub fn broken_by(&self, record: &Record) -> Option<&'static str> {
        let failure = record.failure();
        if failure == Some(Failure::Unexpected) {
            return Some("an answer that the interface does not allow");
        }
        if record.generator == RETRYING && !record.is_get() {
            return failure.map(|_| "promise 9, an answer to a write that is sent again");
        }
        let silent = |(port, time): &(u16, _)| *port == record.entry && overlaps(record, time);
        if record.entry_killed || record.generator == FLOOD || self.silences.iter().any(silent) {
            return None;
        }
        let deadline = if record.generator >= REDIS { REDIS_DEADLINE } else { HTTP_DEADLINE };
        if Micros::from(record.took) > deadline
            || matches!(failure?, Failure::TimedOut | Failure::Disconnected)
        {
            return Some("promise 4, an answer by the deadline");
        }
        let is_waking =
            |&(port, at): &(u16, _)| port == record.entry && (at..at + WAKING).contains(&record.sent);
        let is_undatable =
            !record.is_get() && failure == Some(Failure::Refused) && self.wakings.iter().any(is_waking);
        (record.generator != FORCED && !is_undatable && !self.may_fail(record))
            .then_some("promise 9, no failed request")
    }

    /// A request is held to the weakest service in force while it was in flight.
    fn may_fail(&self, record: &Record) -> bool {
        let met_takeover = !record.is_get()
            && record.failure() == Some(Failure::Unknown)
            && self.faults.iter().any(|&fault| overlaps(record, &(fault..fault + TAKEOVER)))
            && !self.is_strict;
        let ends = self.services.iter().skip(1).map(|(start, _)| *start).chain([Micros::MAX]);
        let mut in_force =
            self.services.iter().zip(ends).filter(|((start, _), end)| overlaps(record, &(*start..*end)));
        in_force.any(|((_, service), _)| match service {
            Service::Flawless => false,
            Service::Available => met_takeover,
            Service::AvailableTo(has_quorum) => met_takeover || !has_quorum(record),
            Service::Honest => true,
        })
    }
}

fn overlaps(record: &Record, time: &Range<Micros>) -> bool {
    record.sent < time.end && time.start <= record.done()
}

#[cfg(test)]
mod tests {
    use ringkeep_load::{Action, Outcome};

    use super::*;

    #[test]
    fn only_the_failures_that_the_promises_allow_pass() {
        let timeline = Timeline {
            is_strict: false,
            services: vec![
                (0, Service::Flawless),
                (100 * SECOND, Service::Available),
                (200 * SECOND, Service::AvailableTo(Box::new(|record| record.key == 0))),
                (300 * SECOND, Service::Honest),
            ],
            faults: vec![100 * SECOND],
            silences: vec![(7, 50 * SECOND..60 * SECOND)],
            wakings: vec![(7, 70 * SECOND), (8, 80 * SECOND)],
        };
        let [refused, unknown] = [Failure::Refused, Failure::Unknown].map(Outcome::Failed);
        let cases = [
            (10, 1, 0, Action::Delete, Outcome::Applied, None),
            (10, 1, 0, Action::Delete, unknown, Some("promise 9")),
            (10, 12, 0, Action::Get, Outcome::Absent, Some("promise 4")),
            (55, 12, 0, Action::Get, refused, None),
            (60, 1, 0, Action::Delete, refused, Some("promise 9")),
            (61, 1, 0, Action::Delete, unknown, Some("promise 9")),
            (61, 1, 0, Action::Get, refused, Some("promise 9")),
            (61, 12, 0, Action::Delete, refused, Some("promise 4")),
            (62, 1, 0, Action::Delete, refused, Some("promise 9")),
            (70, 1, 0, Action::Delete, refused, None),
            (70, 1, 0, Action::Delete, unknown, Some("promise 9")),
            (70, 1, 0, Action::Get, refused, Some("promise 9")),
            (71, 1, 0, Action::Delete, refused, Some("promise 9")),
            (80, 1, 0, Action::Delete, refused, Some("promise 9")),
            (99, 2, 0, Action::Delete, unknown, None),
            (101, 1, 0, Action::Delete, refused, Some("promise 9")),
            (101, 1, 0, Action::Get, unknown, Some("promise 9")),
            (110, 1, 0, Action::Delete, unknown, Some("promise 9")),
            (210, 1, 0, Action::Get, refused, Some("promise 9")),
            (210, 1, 1, Action::Get, refused, None),
            (310, 1, 0, Action::Get, refused, None),
            (310, 1, 0, Action::Get, Outcome::Failed(Failure::Disconnected), Some("promise 4")),
            (310, 1, 0, Action::Get, Outcome::Failed(Failure::Unexpected), Some("an answer")),
        ];
        for (sent, took, key, action, outcome, broken) in cases {
            let (sent, took) = (sent * SECOND, took * SECOND as u32);
            let record = Record {
                key,
                action,
                outcome,
                sent,
                took,
                late: 0,
                entry: 7,
                generator: 0,
                entry_killed: false,
            };
            let verdict = timeline.broken_by(&record).map(|promise| &promise[.."promise 9".len()]);
            assert_eq!(verdict, broken, "{record:?}");
            if sent == 10 * SECOND && broken.is_none() {
                let is_late =
                    |generator| timeline.broken_by(&Record { generator, took: 6_000_000, ..record });
                assert!(is_late(0).is_none() && is_late(REDIS).is_some());
            }
        }
    }

    #[test]
    fn a_strict_run_excuses_no_unknown_outcome() {
        let put = Record {
            key: 0,
            action: Action::PutIfValue { expected: 1, write: 2 },
            outcome: Outcome::Failed(Failure::Unknown),
            sent: 20 * SECOND,
            took: SECOND as u32,
            late: 0,
            entry: 7,
            generator: 0,
            entry_killed: false,
        };
        for is_strict in [false, true] {
            let (services, faults) = (vec![(0, Service::Available)], vec![20 * SECOND]);
            let timeline = Timeline { services, faults, is_strict, ..Timeline::default() };
            assert_eq!(timeline.broken_by(&put).is_some(), is_strict);
        }
    }
}
