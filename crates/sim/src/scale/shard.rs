//! Some of a large ring's nodes, and the clients that enter through them.

use std::time::Duration;

use ringkeep_core::{Answer, Change, Failure, Request, Response, Write};
use ringkeep_history::{Action, Dataset, Generator, Intent, Key, Outcome, Record};
use slab::Slab;

use super::feed::Follower;
use crate::network::serial_of;
use crate::{Checked, Micros, SECOND, World};

/// Marks the records of probes, which stay out of the workload's figures.
pub(super) const PROBE: u16 = 1;
/// Likewise for the requests that enter on the small side of a cut.
pub(super) const CUT_OFF: u16 = 2;

/// The generator numbers new and missing keys from here.
const UNRANKED: Key = 1 << 40;

enum Open {
    Recorded {
        machine: usize,
        record: Record,
    },
    Other(Request),
    /// By the follower's number.
    Feed(usize),
}

pub(super) struct Shard {
    pub world: World,
    pub dataset: Dataset,
    /// What its gets allow, and the share of them that do.
    pub ages: Option<(Duration, f64)>,
    /// If there are any, this shard's requests enter by these machines alone.
    pub gateways: Vec<usize>,
    pub followers: Vec<Follower>,
    pub records: Vec<Record>,
    /// The ends of [`Shard::ask`].
    pub answered: Vec<(Request, Answer)>,
    /// The generator, and its requests a second.
    load: Option<(Generator, f64)>,
    next_request: Micros,
    open: Slab<Open>,
}

/// The wait for the next of events that come at random, at a rate a second.
pub(super) fn poisson_gap(rng: &mut fastrand::Rng, rate: f64) -> Micros {
    (-(1.0 - rng.f64()).ln() / rate * SECOND as f64).round() as Micros
}

impl Shard {
    pub fn new(world: World, dataset: Dataset) -> Shard {
        let (records, answered, open) = (Vec::new(), Vec::new(), Slab::new());
        Shard {
            world,
            dataset,
            ages: None,
            gateways: Vec::new(),
            followers: Vec::new(),
            records,
            answered,
            load: None,
            next_request: Micros::MAX,
            open,
        }
    }

    pub fn set_load(&mut self, load: Option<(Generator, f64)>) {
        self.load = load.filter(|(_, rate)| *rate > 0.0);
        self.plan_request();
    }

    fn plan_request(&mut self) {
        let gap = self.load.as_ref().map_or(Micros::MAX, |(_, rate)| poisson_gap(&mut self.world.rng, *rate));
        self.next_request = self.world.now.saturating_add(gap);
    }

    /// But for the followers', who always have one.
    pub fn open_requests(&self) -> usize {
        self.open.iter().filter(|(_, open)| !matches!(open, Open::Feed(_))).count()
    }

    pub fn run_until(&mut self, until: Micros) -> Checked {
        loop {
            while let Some((tag, answer)) = self.world.next_answer(until.min(self.next_request))? {
                self.take_answer(tag, answer);
            }
            let Some((generator, _)) = self.load.as_mut().filter(|_| self.next_request <= until) else {
                return Ok(());
            };
            let request = generator.next_request();
            let action = match request.intent {
                Intent::Get => Action::Get,
                Intent::Delete => Action::Delete,
                Intent::Put(write) | Intent::Create(write) | Intent::Swap(write) => Action::Put(write),
            };
            self.send(self.fold(request.key), action, 0);
            self.plan_request();
        }
    }

    /// Maps the long tail of ranks onto the colder half of the records that there are.
    fn fold(&self, key: Key) -> Key {
        let half = self.dataset.keys / 2;
        if (self.dataset.keys..UNRANKED).contains(&key) { half + key % half } else { key }
    }

    /// Sends a get, a put or a delete through any node here that is ready.
    pub fn send(&mut self, key: Key, action: Action, generator: u16) {
        let World { rng, machines, .. } = &mut self.world;
        let gateway = rng.choice(&self.gateways).copied();
        let mut draws = std::iter::repeat_with(|| rng.usize(..machines.len())).take(100);
        let machine = gateway.or_else(|| draws.find(|&m| machines[m].is_ready())).unwrap_or(0);
        let addr = self.world.machines[machine].contact.addr;
        let record = Record {
            key,
            action,
            outcome: Outcome::Absent,
            sent: self.world.now,
            late: 0,
            took: 0,
            entry: serial_of(addr) as u16,
            generator: if self.world.is_cut_off(addr) || self.world.stalls() { CUT_OFF } else { generator },
            entry_killed: false,
        };
        let name = self.dataset.name(key);
        let write = |key, change| Request::Write(Write::new(key, change, Vec::new()));
        let request = match action {
            Action::Get => {
                let ages = self.ages.filter(|(_, share)| self.world.rng.f64() < *share);
                Request::read(name.into(), ages.map_or(Duration::ZERO, |(max_age, _)| max_age), true)
            }
            Action::Put(id) => write(name.into(), Change::Put(self.dataset.value(key, id).into())),
            _ => write(name.into(), Change::Delete),
        };
        let tag = self.open.insert(Open::Recorded { machine, record });
        self.world.request(machine, tag as u64, request);
    }

    pub fn ask(&mut self, machine: usize, request: Request) {
        let tag = self.open.insert(Open::Other(request.clone()));
        self.world.request(machine, tag as u64, request);
    }

    pub fn follow(&mut self, number: usize) {
        let (tag, follower) = (self.open.insert(Open::Feed(number)), &mut self.followers[number]);
        self.world.request(follower.machine, tag as u64, follower.request(self.world.now));
    }

    fn take_answer(&mut self, tag: u64, answer: Answer) {
        let (machine, mut record) = match self.open.remove(tag as usize) {
            Open::Recorded { machine, record } => (machine, record),
            Open::Feed(number) => {
                let Some(follower) = self.followers.get_mut(number) else { return };
                match answer {
                    Ok(Response::Changes(Ok(changes))) => {
                        follower.take_changes(self.dataset, self.world.now, changes)
                    }
                    Err(Failure::Unavailable) => {}
                    // It is found not to catch up. Asking again would take no time.
                    _ => return,
                }
                return self.follow(number);
            }
            Open::Other(request) => return self.answered.push((request, answer)),
        };
        record.took = (self.world.now - record.sent) as u32;
        record.entry_killed = answer.is_err() && !self.world.machines[machine].is_running();
        let answer = answer.map(|response| {
            let (response, age) = response.split_age();
            record.action = age.map_or(record.action, Action::aged_get);
            response
        });
        record.outcome = match answer {
            Ok(Response::Value(None)) => Outcome::Absent,
            Ok(Response::Value(Some(found))) => {
                self.dataset.identify(record.key, &found.value).map_or(Outcome::Garbled, Outcome::Found)
            }
            Ok(Response::Written(written)) if written.applied => Outcome::Applied,
            Ok(_) => Outcome::Garbled,
            Err(Failure::OutcomeUnknown) => Outcome::Failed(ringkeep_history::Failure::Unknown),
            Err(_) => Outcome::Failed(ringkeep_history::Failure::Refused),
        };
        self.records.push(record);
    }
}
