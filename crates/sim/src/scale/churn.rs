//! Nodes that come and go in a large ring.

use ringkeep_core::{Contact, Id, Status};
use ringkeep_history::{Action, Key};
use serde::Serialize;

use super::fleet::{Fleet, Place};
use super::shard::{PROBE, poisson_gap};
use super::{Churn, Options, Strike};
use crate::audit::covers;
use crate::queue::Queue;
use crate::{Checked, Fate, MS, Micros, SECOND};

const SEED_RETRY: Micros = 5 * SECOND;
const DAY: Micros = 86_400 * SECOND;
const NIGHT: Micros = DAY / 3;
const THROTTLED_MBIT_S: f64 = 1.0;
const PROBED_RANGES_MAX: usize = 50;
const RESTART_TIME: Micros = SECOND / 5;
const PROBING: Micros = 8 * SECOND;
const PROBE_EVERY: Micros = 50 * MS;

enum Turn {
    Vanish,
    Sleep(Place),
    Return(Place),
    Join(Contact),
    /// Gives a node another seed if it isn't ready.
    Nudge(Place),
    Kill(u32),
    Probe,
    Restart(Place),
    /// So many a second.
    PutHottest(u32),
    Strike(Strike, usize),
    /// Sets how many hosts are cut off, and which regions.
    Cut(u32, Vec<usize>),
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    pub vanished: u32,
    pub shut_down: u32,
    pub returned: u32,
    pub joined: u32,
}

pub(super) struct Kill {
    pub at: Micros,
    /// For each of some ranges whose orderer died, a key that is only read, and one that is written.
    pub probes: Vec<(Key, Key)>,
}

pub(super) struct Churner {
    churn: Churn,
    kills_open: bool,
    /// Departures a second.
    rate: f64,
    turns: Queue<Turn>,
    /// Those that have started during the run.
    young: Vec<Place>,
    pub counts: Counts,
    pub kill: Option<Kill>,
    pub news_bytes_before_healing: u64,
}

impl Churner {
    pub fn new(
        options: &Options,
        fleet: &mut Fleet,
        measured_from: Micros,
        cut_regions: Vec<usize>,
    ) -> Churner {
        let share_an_hour = if options.churn == Churn::Rough { 0.5 } else { 0.05 };
        let (rate, length) = (share_an_hour * f64::from(options.nodes) / 3600.0, options.seconds * SECOND);
        let mut turns = Queue::new();
        if options.churn != Churn::None {
            turns.push(fleet.now() + poisson_gap(&mut fleet.rng, rate), Turn::Vanish);
        }
        for place in fleet.places.clone() {
            plan_nights(options.churn, fleet, &mut turns, place);
        }
        if options.hottest_puts > 0 {
            turns.push(fleet.now() + options.ramp * SECOND, Turn::PutHottest(options.hottest_puts));
        }
        if options.kill > 0 {
            turns.push(measured_from + length / 3, Turn::Kill(options.kill));
        }
        if let Some(strike) = options.hottest {
            turns.push(measured_from, Turn::Strike(strike, options.hottest_members.into()));
        }
        if options.cut > 0 || !cut_regions.is_empty() {
            turns.push(measured_from, Turn::Cut(options.cut, cut_regions));
            if let Some(length) = options.cut_length() {
                turns.push(measured_from + length, Turn::Cut(0, Vec::new()));
            }
        }
        let seed = random_contact(fleet);
        let storm_length = options.storm_for.map_or(length, |seconds| length.min(seconds * SECOND));
        for _ in 0..options.storm {
            turns.push(measured_from + fleet.rng.u64(..storm_length), Turn::Join(seed));
        }
        Churner {
            churn: options.churn,
            kills_open: options.kill_open,
            rate,
            turns,
            young: Vec::new(),
            counts: Counts::default(),
            kill: None,
            news_bytes_before_healing: 0,
        }
    }

    pub fn run_until(&mut self, fleet: &mut Fleet, until: Micros) -> Checked {
        while let Some((at, turn)) = self.turns.pop_due(until) {
            fleet.run_for(at - fleet.now())?;
            self.take(fleet, turn);
        }
        fleet.run_for(until - fleet.now())
    }

    fn take(&mut self, fleet: &mut Fleet, turn: Turn) {
        match turn {
            Turn::Vanish => self.vanish(fleet),
            Turn::Sleep(place) if fleet.machine(place).fate == Fate::Present => {
                if fleet.machine(place).is_ready() {
                    fleet.world(place).shut_down(place.machine);
                    self.counts.shut_down += 1;
                    self.turns.push(fleet.now() + NIGHT, Turn::Return(place));
                }
                self.turns.push(fleet.now() + DAY, turn);
            }
            Turn::Sleep(_) => {}
            Turn::Return(place) => {
                let world = fleet.world(place);
                if world.rng.u8(..4) == 0 {
                    let addr = world.new_address();
                    world.move_to(place.machine, addr);
                }
                self.counts.returned += 1;
                self.start(fleet, place);
            }
            Turn::Join(seed) => {
                let id = Id(fleet.rng.u128(..));
                self.join(fleet, id, seed);
            }
            Turn::Strike(strike, count) => self.strike(fleet, strike, count),
            Turn::Nudge(place) if fleet.machine(place).is_running() && !fleet.machine(place).is_ready() => {
                let seed = random_contact(fleet);
                fleet.world(place).offer_contact(place.machine, seed);
                self.turns.push(fleet.now() + SEED_RETRY, turn);
            }
            Turn::Nudge(_) => {}
            Turn::Kill(count) => self.kill(fleet, count),
            Turn::Probe => self.probe(fleet),
            Turn::Restart(place) => self.start(fleet, place),
            Turn::PutHottest(rate) => {
                let (shard, put) = (fleet.random_node().shard, Action::Put(fleet.rng.u64(1..)));
                fleet.shards[shard].send(0, put, 0);
                self.turns.push(fleet.now() + poisson_gap(&mut fleet.rng, rate.into()), turn);
            }
            Turn::Cut(hosts, regions) => {
                self.news_bytes_before_healing = fleet.news_bytes();
                fleet.set_cut(hosts, &regions);
            }
        }
    }

    fn join(&mut self, fleet: &mut Fleet, id: Id, seed: Contact) {
        let place = fleet.add(id);
        self.counts.joined += 1;
        plan_nights(self.churn, fleet, &mut self.turns, place);
        self.start(fleet, place);
        fleet.world(place).offer_contact(place.machine, seed);
    }

    pub fn strike(&mut self, fleet: &mut Fleet, strike: Strike, count: usize) {
        let (audit, hottest) = (fleet.audit(), Id::of_key(fleet.dataset.name(0).as_bytes()));
        let range = audit.ranges().filter(|range| covers(range, hottest)).max_by_key(|range| range.epoch);
        let mut members: Vec<Id> = range.iter().flat_map(|it| &it.members).map(|peer| peer.id()).collect();
        let owns =
            |status: &Status| status.ranges.iter().any(|range| range.ordering && covers(range, hottest));
        let orderer = audit.nodes.iter().find(|(_, status)| owns(status)).map(|(_, status)| status.me.id());
        members.sort_by_key(|id| (Some(*id) != orderer, id.0.wrapping_sub(hottest.0)));
        for (nth, id) in (1..).zip(members).take(count) {
            let Some(&place) = fleet.places.iter().find(|place| fleet.machine(**place).id() == id) else {
                continue;
            };
            match strike {
                Strike::Die => fleet.world(place).destroy(place.machine),
                Strike::Restart => {
                    fleet.world(place).crash(place.machine);
                    self.turns.push(fleet.now() + RESTART_TIME, Turn::Restart(place));
                }
                Strike::Leave => fleet.world(place).leave(place.machine),
                Strike::Throttled => {
                    let uplink = &mut fleet.world(place).machines[place.machine].uplink;
                    uplink.iter_mut().for_each(|uplink| uplink.mbit_s = THROTTLED_MBIT_S);
                }
                Strike::Displaced => {
                    let seed = random_contact(fleet);
                    self.join(fleet, Id(hottest.0.wrapping_add(nth << 80)), seed);
                }
            }
        }
    }

    fn start(&mut self, fleet: &mut Fleet, place: Place) {
        fleet.world(place).start(place.machine);
        self.young.push(place);
        self.turns.push(fleet.now() + SEED_RETRY, Turn::Nudge(place));
    }

    fn vanish(&mut self, fleet: &mut Fleet) {
        let (now, rough) = (fleet.now(), self.churn == Churn::Rough);
        self.turns.push(now + poisson_gap(&mut fleet.rng, self.rate), Turn::Vanish);
        // Where lives have a heavy tail, the young die most.
        let young = fleet.rng.choice(&self.young).filter(|_| rough && fleet.rng.u8(..3) == 0).copied();
        let place = young.filter(|&p| fleet.machine(p).is_running()).unwrap_or_else(|| fleet.random_node());
        self.counts.vanished += 1;
        if rough && fleet.rng.u8(..4) > 0 || self.churn == Churn::Nightly && fleet.rng.u8(..5) > 0 {
            fleet.world(place).crash(place.machine);
            // Pareto: half are back within twice the least, and one in ten stays away for over ten times that.
            let away = (if rough { 10 } else { 150 } * SECOND) as f64 / (1.0 - fleet.rng.f64());
            self.turns.push(now.saturating_add(away as Micros), Turn::Return(place));
        } else {
            fleet.world(place).destroy(place.machine);
            self.turns.push(now, Turn::Join(random_contact(fleet)));
        }
    }

    fn kill(&mut self, fleet: &mut Fleet, count: u32) {
        let audit = fleet.audit();
        let mut orphans = Vec::new();
        for _ in 0..count {
            let place = if self.kills_open { fleet.random_open_node() } else { fleet.random_node() };
            let victim = audit.nodes.iter().filter(|(_, status)| status.me.id() == fleet.machine(place).id());
            orphans.extend(victim.flat_map(|(_, status)| &status.ranges).filter(|range| range.ordering));
            fleet.world(place).destroy(place.machine);
        }
        self.counts.vanished += count;
        // The coldest keys, which the workload seldom touches.
        let cold = (0..fleet.dataset.keys).rev().take(20 * audit.nodes.len());
        let cold = Vec::from_iter(cold.map(|key| (key, Id::of_key(fleet.dataset.name(key).as_bytes()))));
        let probes = orphans.into_iter().filter_map(|range| {
            let mut keys = cold.iter().filter(|(_, id)| covers(range, *id)).map(|(key, _)| *key);
            keys.next().zip(keys.next())
        });
        self.kill = Some(Kill { at: fleet.now(), probes: probes.take(PROBED_RANGES_MAX).collect() });
        self.probe(fleet);
    }

    fn probe(&mut self, fleet: &mut Fleet) {
        let Some(kill) = self.kill.as_ref().filter(|kill| fleet.now() < kill.at + PROBING) else { return };
        for &(read, written) in &kill.probes {
            for (key, action) in [(read, Action::Get), (written, Action::Put(fleet.rng.u64(1..)))] {
                let shard = fleet.random_node().shard;
                fleet.shards[shard].send(key, action, PROBE);
            }
        }
        self.turns.push(fleet.now() + PROBE_EVERY, Turn::Probe);
    }
}

fn plan_nights(churn: Churn, fleet: &mut Fleet, turns: &mut Queue<Turn>, place: Place) {
    if churn == Churn::Nightly && fleet.rng.u8(..10) < 3 {
        turns.push(fleet.now() + fleet.rng.u64(..DAY), Turn::Sleep(place));
    }
}

fn random_contact(fleet: &mut Fleet) -> Contact {
    let place = fleet.random_open_node();
    fleet.machine(place).contact
}
