//! A large ring, as shards that run side by side.
//!
//! No packet arrives sooner than the least one-way delay after it was sent. So each shard can run that far
//! alone, and take the others' packets afterwards.

use std::sync::Arc;

use rayon::prelude::*;
use ringkeep_core::relays::RELAYS;
use ringkeep_core::{Id, Tuning};
use ringkeep_history::{Dataset, Generator, History, Workload};
use ringkeep_wan::Wan;

use super::feed::Follower;
use super::progress::Progress;
use super::shard::Shard;
use super::{Mix, Options};
use crate::audit::Audit;
use crate::network::{address, serial_of};
use crate::violation::demand;
use crate::world::{Flight, Processors};
use crate::{Checked, Latency, MS, Machine, Micros, Noise, SECOND, Settings, Totals, World};

const NODES_PER_SHARD: u32 = 100;
const SHARDS_MAX: u32 = 96;
/// With less delay than this, shards would spend their time waiting for each other.
const STRIDE_MIN: Micros = 5 * MS;
const REQUESTS_PER_NODE_S: f64 = 3.4;
const KEYS_PER_NODE: u64 = 250;
const RECORDS_PER_NODE: u32 = 50;
const GATEWAY_MBIT_S: f64 = 1000.0;
const SLOWNESS: Micros = 500 * MS;
const CATCHING_UP_MAX: Micros = 30 * SECOND;
const GATEWAY_JOIN_MAX: Micros = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub shard: usize,
    pub machine: usize,
}

pub(super) struct Fleet {
    pub shards: Vec<Shard>,
    pub rng: fastrand::Rng,
    /// Every machine there has been.
    pub places: Vec<Place>,
    pub dataset: Dataset,
    stride: Micros,
    progress: Option<Progress>,
    /// Whether each shard is one host.
    shares_hosts: bool,
    /// Of nodes that rough churn slows, and of pairs that it deafens.
    troubled_share: f32,
    slow: Vec<Place>,
    is_troubled: bool,
    hidden_share: f64,
}

impl Fleet {
    pub fn new(options: &Options, wan: &Arc<Wan>) -> Fleet {
        let mut rng = fastrand::Rng::with_seed(options.seed);
        let records = options.records.unwrap_or(RECORDS_PER_NODE * options.nodes);
        let dataset = Dataset::new(options.seed, records.into());
        let settings = Settings {
            replicas: options.replicas,
            table_capacity: options.table,
            tuning: Tuning::default(),
            latency: options.flat.map_or(Latency::Wan, Latency::Flat),
            wan: wan.clone(),
            sync: 2 * MS,
            uplink_mbit_s: Some(wan.uplink_mbit_s),
            ..Settings::default()
        };
        let stride = settings.one_way_min();
        // Each needs a node from the start.
        let count = ((options.nodes + options.storm) / NODES_PER_SHARD).min(options.nodes);
        let count = if stride < STRIDE_MIN { 1 } else { count.clamp(1, SHARDS_MAX) };
        let count = options.hosts.unwrap_or(count);
        let troubled = if options.churn == super::Churn::Rough { 0.01 } else { 0.0 };
        let loss = if options.flat.is_some() { 0.0 } else { wan.loss_percent as f32 / 100.0 };
        // The first hosts are all of one region, if hosts have regions.
        let spacing = if options.regional_hosts { (count / options.weak_hosts.max(1)).max(1) } else { 1 };
        let is_weak = |number: u32| number % spacing == spacing - 1 && number / spacing < options.weak_hosts;
        let shards = (0..count).map(|number| {
            let mut world = World::new(rng.u64(..), settings.clone());
            (world.shard, world.shards, world.ledger) = (number, count, None);
            let middle = (f64::from(number) + 0.5) / f64::from(count);
            world.region = options.regional_hosts.then(|| wan.region(middle));
            world.noise = Noise { loss, ..Noise::default() };
            world.processors = options.cores.map(|cores| Processors::new(cores, is_weak(number), &mut rng));
            if let Some(processors) = &mut world.processors {
                processors.stall_at = (count - number <= options.stalling_hosts).then_some(0);
            }
            if let Some(prefix) = options.trace {
                (world.trace_from, world.trace_only) = (0, Some(prefix));
            }
            Shard::new(world, dataset)
        });
        Fleet {
            shards: shards.collect(),
            rng,
            places: Vec::new(),
            dataset,
            stride: if count == 1 { stride.max(STRIDE_MIN) } else { stride.max(1) },
            progress: options.progress.then(Progress::default),
            shares_hosts: options.hosts.is_some(),
            troubled_share: troubled,
            slow: Vec::new(),
            is_troubled: false,
            hidden_share: options.hidden,
        }
    }

    pub fn now(&self) -> Micros {
        self.shards[0].world.now
    }

    pub fn world(&mut self, place: Place) -> &mut World {
        &mut self.shards[place.shard].world
    }

    pub fn machine(&self, place: Place) -> &Machine {
        &self.shards[place.shard].world.machines[place.machine]
    }

    /// Adds a machine, and doesn't start it.
    pub fn add(&mut self, id: Id) -> Place {
        let shard = self.places.len() % self.shards.len();
        let world = &mut self.shards[shard].world;
        let host = if self.shares_hosts { shard } else { self.places.len() };
        let machine = world.add(id, host);
        if let Some(uplink) = &mut world.machines[machine].uplink {
            uplink.mbit_s = world.settings.wan.uplink(self.rng.f64());
            if self.rng.f32() < self.troubled_share {
                self.slow.push(Place { shard, machine });
                uplink.delay = if self.is_troubled { SLOWNESS } else { 0 };
            }
        }
        // The first are open, so that even a small ring has relays.
        if self.hidden_share > 0.0 && self.places.len() > RELAYS && self.rng.f64() < self.hidden_share {
            world.set_hidden(machine, true);
        }
        self.places.push(Place { shard, machine });
        Place { shard, machine }
    }

    /// Returns once they are ready. They have no place, so no churn takes them.
    pub fn open_gateways(&mut self, count: u32) -> Checked {
        for number in 0..count as usize {
            let (id, seed) = (Id(self.rng.u128(..)), self.random_node());
            let (seed, at) = (self.machine(seed).contact, number % self.shards.len());
            let Shard { world, gateways, .. } = &mut self.shards[at];
            let m = world.add(id, usize::MAX - number);
            world.move_to(m, address(serial_of(world.machines[m].contact.addr), 0));
            world.machines[m].gateway = true;
            world.machines[m].uplink.iter_mut().for_each(|uplink| uplink.mbit_s = GATEWAY_MBIT_S);
            world.start(m);
            world.offer_contact(m, seed);
            gateways.push(m);
        }
        let give_up = self.now() + GATEWAY_JOIN_MAX;
        while self.shards.iter().any(|it| it.gateways.iter().any(|&m| !it.world.machines[m].is_ready())) {
            demand!(self.now() < give_up, "a gateway is not ready", "it did not join");
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    /// Call it before the gateways that take the load are opened. Returns once each has its first cursor.
    pub fn start_followers(&mut self, count: u32) -> Checked {
        self.open_gateways(count.min(1))?;
        let shard = &mut self.shards[0];
        let gateway = shard.gateways.pop();
        for (number, machine) in (0..count as usize).zip(gateway.into_iter().cycle()) {
            shard.followers.push(Follower::new(machine));
            shard.follow(number);
        }
        self.let_followers_catch_up()
    }

    pub fn stop_followers(&mut self) -> Checked<Vec<Follower>> {
        self.let_followers_catch_up()?;
        Ok(std::mem::take(&mut self.shards[0].followers))
    }

    fn let_followers_catch_up(&mut self) -> Checked {
        let began = self.now();
        while self.shards[0].followers.iter().any(|follower| follower.caught_up_at < began) {
            demand!(
                self.now() < began + CATCHING_UP_MAX,
                "promise 12: a follower does not catch up",
                "in time"
            );
            self.run_for(SECOND / 4)?;
        }
        Ok(())
    }

    /// One that is running.
    pub fn random_node(&mut self) -> Place {
        loop {
            let place = self.places[self.rng.usize(..self.places.len())];
            if self.machine(place).is_running() {
                return place;
            }
        }
    }

    pub fn random_open_node(&mut self) -> Place {
        loop {
            let place = self.random_node();
            if !self.machine(place).is_hidden() {
                return place;
            }
        }
    }

    /// What all nodes have ever sent about who is on the ring.
    pub fn news_bytes(&self) -> u64 {
        let machines = self.shards.iter().flat_map(|shard| &shard.world.machines);
        machines.filter_map(|machine| machine.uplink.as_ref()).map(|uplink| uplink.news_bytes).sum()
    }

    pub fn set_cut(&mut self, hosts: u32, regions: &[usize]) {
        for shard in &mut self.shards {
            (shard.world.shards_cut_off, shard.world.regions_cut_off) = (hosts, regions.to_vec());
        }
    }

    /// Begins or ends the delays and the deaf pairs of rough churn.
    pub fn set_troubles(&mut self, are_on: bool) {
        self.is_troubled = are_on;
        for Shard { world, .. } in &mut self.shards {
            world.noise.deaf_pairs = if are_on { self.troubled_share } else { 0.0 };
        }
        for Place { shard, machine } in &self.slow {
            let uplink = &mut self.shards[*shard].world.machines[*machine].uplink;
            uplink.iter_mut().for_each(|it| it.delay = if are_on { SLOWNESS } else { 0 });
        }
    }

    /// A `share` of the rate that the options ask for.
    pub fn set_load(&mut self, options: &Options, share: f64) {
        let workload = match options.workload {
            Mix::Idle => None,
            Mix::Catalog => Some(Workload::catalog()),
            Mix::Contended => Some(Workload::contended()),
            Mix::Flash => Some(Workload::flash()),
        };
        let rate = options.rate.map_or(REQUESTS_PER_NODE_S * f64::from(options.nodes), f64::from);
        let keys = options.keys.unwrap_or(KEYS_PER_NODE * u64::from(options.nodes));
        let shards = self.shards.len() as f64;
        for shard in &mut self.shards {
            let rate = match options.gateways {
                0 => share * rate / shards,
                gateways => share * rate * shard.gateways.len() as f64 / f64::from(gateways),
            };
            let generator = |workload| Generator::new(workload, keys, self.rng.u64(..));
            shard.set_load(workload.clone().map(generator).map(|generator| (generator, rate)));
        }
    }

    pub fn run_for(&mut self, time: Micros) -> Checked {
        let until = self.now() + time;
        while self.now() < until {
            self.pass_packets();
            let end = until.min(self.now() + self.stride);
            let verdicts: Vec<Checked> =
                self.shards.par_iter_mut().map(|shard| shard.run_until(end)).collect();
            verdicts.into_iter().collect::<Checked>()?;
            if let Some(progress) = &mut self.progress {
                progress.show(&mut self.shards);
            }
        }
        Ok(())
    }

    fn pass_packets(&mut self) {
        let count = self.shards.len();
        let sort = |shard: &mut Shard| {
            let mut bags: Vec<Vec<(Micros, Flight)>> = std::iter::repeat_with(Vec::new).take(count).collect();
            for (at, flight) in shard.world.outbound.drain(..) {
                bags[flight.shard(count as u32) as usize].push((at, flight));
            }
            bags
        };
        let mut inbound: Vec<Vec<_>> = std::iter::repeat_with(Vec::new).take(count).collect();
        for bags in self.shards.par_iter_mut().map(sort).collect::<Vec<_>>() {
            inbound.iter_mut().zip(bags).for_each(|(inbound, bag)| inbound.push(bag));
        }
        self.shards.par_iter_mut().zip(inbound).for_each(|(shard, bags)| {
            bags.into_iter().flatten().for_each(|(at, flight)| shard.world.expect(at, flight));
        });
    }

    /// Waits until every request has been answered.
    pub fn drain(&mut self) -> Checked {
        while self.shards.iter().any(|shard| shard.open_requests() > 0) {
            self.run_for(SECOND / 4)?;
            self.shards.iter().try_for_each(|shard| shard.world.check_deadlines())?;
        }
        Ok(())
    }

    pub fn audit(&mut self) -> Audit {
        let statuses = self.shards.par_iter_mut().flat_map_iter(|shard| Audit::statuses(&mut shard.world));
        Audit::of(statuses.collect(), self.shards[0].world.settings.replicas)
    }

    pub fn totals(&mut self) -> Totals {
        self.shards.par_iter_mut().map(|shard| shard.world.totals()).reduce(Totals::default, |a, b| a + b)
    }

    pub fn finish(mut self) -> Checked<History> {
        self.drain()?;
        let records = self.shards.into_par_iter().flat_map_iter(|shard| shard.records).collect();
        Ok(History { dataset: self.dataset, records })
    }
}
