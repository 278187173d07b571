//! The requests of a trial. All go into one history.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ringkeep_load::{
    Action, Ages, Intent, Key, Load, LoadOptions, Protocol, Record, Request, Targets, Workload, http,
    run_script,
};

use super::{HEALING, Trial};
use crate::audit::REDIS;
use crate::survey::{id_of_key, is_within};
use crate::wire::Pending;

/// Few enough that requests race for them.
pub(super) const HOT_KEYS: Key = 48;
/// The requests that a script has in flight.
const WINDOW: usize = 256;
/// With more, the orderer of a third of the ring would have to send more than its uplink carries, and may refuse some.
const INTERNET_WINDOW: usize = 64;

impl Trial {
    pub fn load_options(&self, workload: Workload, rate: f64) -> LoadOptions {
        LoadOptions {
            window: WINDOW,
            patience: HEALING,
            reasons: Some(self.reasons.clone()),
            ..LoadOptions::new(self.history.dataset, workload, rate)
        }
    }

    /// So that millions of keys are written, and read back, in minutes.
    fn bulk_window(&self) -> usize {
        self.history.dataset.keys as usize / 1_500
    }

    fn filling_window(&self) -> usize {
        self.bulk_window().max(if self.is_on_internet { INTERNET_WINDOW } else { WINDOW })
    }

    pub(super) fn preload(&mut self) -> Result<()> {
        let options =
            LoadOptions { window: self.filling_window(), ..self.load_options(Workload::uniform(), 0.0) };
        let doubtful = ringkeep_load::preload(&self.ring.targets(), &options, 0..options.dataset.keys)?;
        self.history.extend(doubtful);
        Ok(())
    }

    /// Gets, puts, deletes and conditional writes through every ready node: on all keys over the
    /// Redis protocol, and on a few hot ones over HTTP.
    pub fn start_traffic(&mut self) {
        self.note("start traffic");
        self.add_traffic(Protocol::Resp, (0..self.history.dataset.keys).collect(), 200.0);
        self.add_traffic(Protocol::Http, (0..HOT_KEYS).collect(), 100.0);
        if self.allows_ages {
            self.add_aged_gets(Protocol::Resp, self.history.dataset.keys, 10);
            self.add_aged_gets(Protocol::Http, HOT_KEYS, 3);
        }
        self.start_website_traffic();
    }

    pub fn add_traffic(&mut self, protocol: Protocol, keys: Vec<Key>, rate: f64) {
        let workload = Workload { ranking: Some(keys.into()), new_share: 0.0, ..Workload::conditional() };
        let generator = self.loads.len() as u16 + if protocol == Protocol::Resp { REDIS } else { 0 };
        let options = LoadOptions { protocol, generator, ..self.load_options(workload, rate) };
        self.add_load(options);
    }

    /// Of the first so many keys.
    pub fn add_aged_gets(&mut self, protocol: Protocol, keys: u64, max_age_s: u32) {
        let workload =
            Workload { ranking: Some((0..keys).collect()), write_share: 0.0, ..Workload::uniform() };
        let generator = self.loads.len() as u16 + if protocol == Protocol::Resp { REDIS } else { 0 };
        let ages = Ages { max_age: Some(max_age_s), aged_share: None };
        self.add_load(LoadOptions { protocol, generator, ages, ..self.load_options(workload, 100.0) });
    }

    pub fn add_load(&mut self, options: LoadOptions) {
        self.loads.push(Load::start(&self.ring.targets(), options));
    }

    /// Gets of the hot keys through one node, until the traffic stops.
    pub fn add_gets_through(&mut self, node: usize) {
        let workload =
            Workload { ranking: Some((0..HOT_KEYS).collect()), write_share: 0.0, ..Workload::uniform() };
        let generator = self.loads.len() as u16;
        let options =
            LoadOptions { protocol: Protocol::Http, generator, ..self.load_options(workload, 50.0) };
        self.loads.push(Load::start(&Targets::new([self.ring.nodes[node].spec.endpoint]), options));
    }

    pub fn stop_traffic(&mut self) {
        self.website.iter().for_each(|website| website.stop_traffic());
        for load in std::mem::take(&mut self.loads) {
            self.history.extend(load.stop());
        }
    }

    /// Keys that no request has touched, whose IDs lie after `start`, up to and including `end`.
    pub fn new_keys(&self, start: &str, end: &str, count: usize) -> Vec<Key> {
        let dataset = self.history.dataset;
        let first = Key::from(rand::random_range(1..=u8::MAX)) << 32 | Key::from(rand::random::<u32>());
        (first..).filter(|&key| is_within(&id_of_key(&dataset.name(key)), start, end)).take(count).collect()
    }

    pub fn put_all(&mut self, via: &[usize], keys: &[Key]) -> Result<()> {
        self.apply_to_all(via, keys, WINDOW, || Intent::Put(rand::random()))
    }

    /// Puts thousands of keys through all members, no faster than any ring can take them, and deletes the first few.
    pub fn fill(&mut self, keys: &[Key], deleted: usize) -> Result<()> {
        let (via, window) = (self.members(), self.filling_window());
        self.apply_to_all(&via, keys, window, || Intent::Put(rand::random()))?;
        self.apply_to_all(&via, &keys[..deleted], window, || Intent::Delete)
    }

    pub fn delete_all(&mut self, via: &[usize], keys: &[Key]) -> Result<()> {
        self.apply_to_all(via, keys, WINDOW, || Intent::Delete)
    }

    pub fn get_all(&mut self, via: &[usize], keys: &[Key]) -> Result<()> {
        self.apply_to_all(via, keys, WINDOW.max(self.bulk_window()), || Intent::Get)
    }

    /// Tries each key until it is answered. Whether a try was allowed to fail is judged at the end.
    fn apply_to_all(
        &mut self,
        via: &[usize],
        keys: &[Key],
        window: usize,
        intent: fn() -> Intent,
    ) -> Result<()> {
        let targets = Targets::new(via.iter().map(|&node| self.ring.nodes[node].spec.endpoint));
        let options = LoadOptions {
            protocol: Protocol::Resp,
            generator: REDIS,
            window,
            ..self.load_options(Workload::uniform(), 0.0)
        };
        let mut left: HashSet<Key> = keys.iter().copied().collect();
        let mut progressed = Instant::now();
        while !left.is_empty() {
            ensure!(progressed.elapsed() < HEALING, "{} keys got no answer through {via:?}", left.len());
            let requests: Vec<_> = left.iter().map(|&key| Request { key, intent: intent() }).collect();
            let round = run_script(&targets, &options, &requests);
            for record in round.records.iter().filter(|record| record.failure().is_none()) {
                left.remove(&record.key);
                progressed = Instant::now();
            }
            self.history.extend(round);
        }
        self.note(format!("{:?} of {} keys done", intent(), keys.len()));
        Ok(())
    }

    /// Sends the requests to this node, ready or not, and does not wait for the answers.
    pub fn force(&self, node: usize, keys: &[Key], action: fn() -> Action) -> Result<Vec<Pending>> {
        let addr = self.ring.nodes[node].spec.endpoint.http;
        keys.iter().map(|&key| Pending::send(addr, self.history.dataset, key, action())).collect()
    }

    pub fn collect(&mut self, pending: Vec<Pending>) -> Vec<Record> {
        let records: Vec<_> = pending.into_iter().map(Pending::finish).collect();
        self.history.records.extend(&records);
        records
    }

    /// A spread of the preloaded keys, hot and cold.
    pub fn sample_keys(&self) -> Vec<Key> {
        (0..8).chain((0..24).map(|_| rand::random_range(0..self.history.dataset.keys))).collect()
    }

    /// Starts a node, and asks it for these keys from the moment that its port opens until it is ready.
    pub fn start_and_question(&mut self, node: usize, keys: &[Key]) -> Result<()> {
        self.start(node)?;
        let started = Instant::now();
        loop {
            let was_ready = http::is_ready(self.spec(node).endpoint.http);
            if let Ok(pending) = self.force(node, keys, || Action::Get) {
                self.collect(pending);
            }
            if was_ready {
                return Ok(());
            }
            self.ring.ensure_no_crash()?;
            ensure!(started.elapsed() < HEALING, "node {node} is not ready:\n{}", self.spec(node).log_tail());
            std::thread::sleep(started.elapsed().clamp(Duration::from_millis(2), Duration::from_millis(500)));
        }
    }
}
