//! A world with clients in it. Scripts and random runs both drive this, and every answer is checked.

use ringkeep_core::{Answer, Config, Id, Position, Request};
use rustc_hash::FxHashMap;

use crate::absence::Absences;
use crate::clients::{Clients, Workload};
use crate::history::Test;
use crate::violation::demand;
use crate::{Checked, Fate, MS, Machine, Micros, Rows, SECOND, Settings, World, pick};

const TICK: Micros = 500 * MS;
const SEED_RETRY_TICKS: u64 = 6;

pub struct Ring {
    pub world: World,
    /// While it is set, clients send random requests.
    pub workload: Option<Workload>,
    pub(crate) clients: Clients,
    /// The disk that machine 0 was founded with.
    first_day: Rows,
    pub(crate) hosts: usize,
    /// Each machine's position at the latest audit, and when one was last found to have changed.
    pub(crate) positions: FxHashMap<usize, Option<Position>>,
    pub(crate) repositioned_at: Micros,
    /// So much of the promised time to heal must be left over.
    pub(crate) margin: Micros,
    pub(crate) absences: Absences,
    /// The newest records that recoveries did not serve.
    pub(crate) passed_over: Vec<crate::last_copies::LastCopy>,
    /// Otherwise the operator keeps the keys in doubt.
    pub sets_doubts_aside: bool,
    awaited: FxHashMap<u64, Option<Answer>>,
    next_burst: Micros,
    ticks: u64,
}

impl Ring {
    /// A ring with no nodes yet.
    pub fn new(seed: u64, settings: Settings) -> Ring {
        Ring {
            world: World::new(seed, settings),
            workload: None,
            passed_over: Vec::new(),
            sets_doubts_aside: false,
            clients: Clients::default(),
            first_day: Rows::new(),
            hosts: 0,
            positions: FxHashMap::default(),
            repositioned_at: 0,
            margin: 0,
            absences: Absences::default(),
            awaited: FxHashMap::default(),
            next_burst: 0,
            ticks: 0,
        }
    }

    /// Starts a node, which founds the ring if it is the first, and otherwise joins through a random node.
    pub fn join_at(&mut self, id: Id, host: usize) -> usize {
        let m = self.world.add(id, host);
        self.hosts = self.hosts.max(host + 1);
        if m == 0 {
            self.first_day = self.world.found(m);
        } else {
            self.world.start(m);
            self.introduce(m);
        }
        m
    }

    /// Starts a node with a random ID on a new host.
    pub fn join(&mut self) -> usize {
        let id = Id(self.world.rng.u128(..));
        self.join_at(id, self.hosts)
    }

    /// Restarts machine 0 from the disk that it was founded with. It has no invitation to name its archive.
    pub fn restore_founder(&mut self) {
        self.world.replace_disk(0, self.first_day.clone());
        let config = Config { lineage: None, ..self.world.config(0) };
        self.world.start_with(0, config);
    }

    /// Gives a node the address of another, as an invitation would.
    pub fn introduce(&mut self, m: usize) {
        let id = self.world.machines[m].id();
        let mut seeds = self.world.select(|seed| seed.is_ready() && seed.is_staying() && seed.id() != id);
        if seeds.is_empty() {
            // A disaster's only survivor may be on its way out, and needs newcomers to hand over to.
            seeds = self.world.select(|seed| seed.is_leaving() && seed.id() != id);
        }
        if seeds.is_empty() && m != 0 {
            seeds.push(0);
        }
        if let Some(seed) = self.world.rng.choice(seeds) {
            self.world.offer_seed(m, seed);
        }
    }

    pub fn run_for(&mut self, time: Micros) -> Checked {
        self.run_until(self.world.now + time)
    }

    /// Returns early if the tripwire is hit.
    pub(crate) fn run_until(&mut self, until: Micros) -> Checked {
        while self.step(until)? {}
        Ok(())
    }

    /// Runs to the next answer, burst or tick, and says whether there is more to do.
    fn step(&mut self, until: Micros) -> Checked<bool> {
        let next_tick = (self.ticks + 1) * TICK;
        let next_burst = if self.workload.is_some() { self.next_burst } else { Micros::MAX };
        let next = until.min(next_tick).min(next_burst).min(self.clients.next_to_follow());
        if let Some((tag, answer)) = self.world.next_answer(next)? {
            self.clients.take_try(&mut self.world, tag, &answer)?;
            self.awaited.entry(tag).and_modify(|slot| *slot = Some(answer));
            return Ok(true);
        }
        if self.world.now >= next_tick {
            self.tick()?;
        }
        if let Some(workload) = self.workload.as_ref().filter(|_| self.world.now >= next_burst) {
            self.clients.burst(&mut self.world, workload);
            self.next_burst = self.world.now + self.world.rng.u64(1..2 * workload.gap);
        }
        self.clients.follow(&mut self.world);
        self.clients.try_again(&mut self.world, self.workload.is_none())?;
        Ok(self.world.now < until && self.world.tripped.is_none())
    }

    fn tick(&mut self) -> Checked {
        self.ticks += 1;
        self.note_absences(TICK);
        if self.ticks.is_multiple_of(SEED_RETRY_TICKS) {
            // Whoever starts a node tries another seed if the first doesn't answer.
            for m in self.world.select(|m| m.is_running() && !m.is_ready() && !m.is_leaving()) {
                self.introduce(m);
            }
        }
        self.world.check_deadlines()
    }

    /// Runs until these requests have been answered. Any that may have been already must be [watched](Ring::watch).
    pub fn wait_for(&mut self, tags: &[u64]) -> Checked<Vec<Answer>> {
        tags.iter().for_each(|&tag| _ = self.awaited.entry(tag).or_default());
        let give_up = self.world.now + 60 * SECOND;
        let mut answers = Vec::with_capacity(tags.len());
        for tag in tags {
            while self.awaited[tag].is_none() {
                demand!(self.step(give_up)?, "a script waits on a paused node", "request #{tag}");
            }
            answers.extend(self.awaited.remove(tag).flatten());
        }
        Ok(answers)
    }

    /// Keeps a request's answer for [`Ring::take_watched`].
    pub fn watch(&mut self, tag: u64) {
        self.awaited.insert(tag, None);
    }

    pub fn take_watched(&mut self, tag: u64) -> Option<Answer> {
        self.awaited.get_mut(&tag)?.take()
    }

    fn wait_for_one(&mut self, tag: u64) -> Checked<Answer> {
        Ok(self.wait_for(&[tag])?.remove(0))
    }

    pub fn get(&mut self, entry: usize, key: &str) -> Checked<Answer> {
        let tag = self.begin_get(entry, key);
        self.wait_for_one(tag)
    }

    pub fn begin_get(&mut self, entry: usize, key: &str) -> u64 {
        let key = self.clients.key(key.as_bytes());
        self.clients.get(&mut self.world, entry, key)
    }

    /// Writes a value that no other request writes.
    pub fn put(&mut self, entry: usize, key: &str) -> Checked<Answer> {
        let tag = self.begin_write(entry, key, true);
        self.wait_for_one(tag)
    }

    pub fn delete(&mut self, entry: usize, key: &str) -> Checked<Answer> {
        let tag = self.begin_write(entry, key, false);
        self.wait_for_one(tag)
    }

    /// Sends a put, or else a delete, and doesn't wait. Its answer still goes into the history.
    pub fn begin_write(&mut self, entry: usize, key: &str, puts: bool) -> u64 {
        let key = self.clients.key(key.as_bytes());
        self.clients.write(&mut self.world, entry, key, puts, &[])
    }

    pub fn begin_put_if_absent(&mut self, entry: usize, key: &str) -> u64 {
        let key = self.clients.key(key.as_bytes());
        self.clients.write(&mut self.world, entry, key, true, &[Test::Absent])
    }

    /// A scan, a lookup or a recovery.
    pub fn ask(&mut self, entry: usize, request: Request) -> Checked<Answer> {
        let tag = self.begin(entry, request);
        self.wait_for_one(tag)
    }

    /// As [`Ring::ask`], but doesn't wait.
    pub fn begin(&mut self, entry: usize, request: Request) -> u64 {
        self.clients.ask(&mut self.world, entry, request)
    }

    /// From now on, a request that fails breaks promise 9.
    pub fn forbid_failures(&mut self, forbidden: bool) {
        self.clients.must_succeed = forbidden;
    }

    pub(crate) fn random_entry(&mut self) -> Checked<usize> {
        let ready = self.world.select(Machine::is_ready);
        demand!(!ready.is_empty(), "promise 7: a node is not ready", "none is");
        Ok(pick(&mut self.world.rng, &ready))
    }

    pub(crate) fn present(&self) -> Vec<usize> {
        self.world.select(|machine| machine.fate == Fate::Present)
    }

    /// How many hosts the machines that pass a test are on.
    pub(crate) fn count_hosts(&self, test: impl Fn(&Machine) -> bool) -> usize {
        let hosts = self.world.machines.iter().filter(|machine| test(machine)).map(|machine| machine.host);
        hosts.collect::<rustc_hash::FxHashSet<_>>().len()
    }

    /// The fewest hosts that the ring can work with.
    pub(crate) fn hosts_needed(&self) -> usize {
        usize::from(self.world.settings.replicas).min(3)
    }
}
