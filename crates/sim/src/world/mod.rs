//! Machines on a network, and what an operator or a mishap can do to them.

mod census;
mod drive;
mod lateness;
mod ledger;
mod nat;
mod processors;
pub(crate) mod replay;
mod snapshot;
mod snares;
mod wire;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{
    Answer, Boot, Config, Contact, Failure, Id, Intake, Lineage, Node, NodeKey, PeerInfo, Position, Profile,
    Request, SharedRing, Table, Time, TrailTuning, Tuning,
};
use ringkeep_wan::Wan;
use rustc_hash::FxHashMap;

pub(crate) use self::census::Census;
use self::drive::Happening;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::nat::Nat;
pub(crate) use self::processors::Processors;
pub(crate) use self::snapshot::ABANDONED;
pub use self::snapshot::{Clocks, Snapshot};
use self::snares::Snare;
pub use self::snares::Snared;
pub(crate) use self::wire::Flight;
use crate::machine::{Clock, Input, Process};
use crate::network::{WAN, address, public_address, region_of, serial_of};
use crate::queue::Queue;
use crate::uplink::Uplink;
use crate::{Cut, Disk, Fate, Latency, MS, Machine, Micros, Noise, Rows, Totals, Violation};

/// Prints a line if the world is being traced.
macro_rules! trace {
    ($world:expr, $($line:tt)+) => {
        if $world.now >= $world.trace_from {
            println!("{:10.6} {}", $crate::seconds($world.now), format_args!($($line)+));
        }
    };
}
pub(crate) use trace;

/// What holds for a whole run.
#[derive(Clone, Debug)]
pub struct Settings {
    pub replicas: u8,
    /// Whether a ring that begins with three copies has signed so.
    pub declares_growth: bool,
    /// Whether it has signed that of a ring with fewer copies too, as the commands of 0.5.0 could.
    pub declares_growth_early: bool,
    pub table_capacity: usize,
    pub copy_rate: Option<u64>,
    pub tuning: Tuning,
    pub trails: TrailTuning,
    pub deadline: Duration,
    /// How long the ports would take to read what has waited. A node trusts news of the time only that much later.
    pub drain_time: Duration,
    /// Without it, a late write that the ring's clock lets through undoes a newer one, and so shows.
    pub refuses_overtaken_writes: bool,
    pub latency: Latency,
    /// Where addresses are drawn, and how far apart they are under [`Latency::Wan`].
    pub wan: Arc<Wan>,
    /// A sync takes between half of this and all of it.
    pub sync: Micros,
    /// A node gathers inputs for up to this long before it flushes.
    pub gather: Micros,
    /// In every other run, a node must fetch half of the records that it reads.
    pub cold_reads: bool,
    /// Each process's wall clock is ahead by up to this much.
    pub wall_clock_error: Micros,
    /// Encodes and decodes every packet, split at this many bytes.
    pub datagram_len: Option<usize>,
    /// Gives each node an uplink of this rate, and cuts packets up as the real transport does.
    pub uplink_mbit_s: Option<f64>,
    /// Without names, nodes that share a machine or an IP address take each other for one host.
    pub names_hosts: bool,
    /// If not zero, most hosts name one of this many zones.
    pub zones: usize,
    /// How often a new machine is behind a router that forwards nothing, once three hosts are open.
    pub hidden_share: f64,
    /// How often a node starts with a made-up position.
    pub wrong_position_percent: u8,
    /// When the first node hears that the ring requires 0.5.0. The rest do within 3 s. At zero, it is founded so.
    pub switch_from: Option<Micros>,
    /// The same for 0.5.1. No node hears of it before the switch of 0.5.0.
    pub switch_0_5_1_from: Option<Micros>,
    /// If not, the operator has the command of 0.5.0.
    pub signs_mandates: bool,
}

impl Settings {
    /// The last that the machine has heard of.
    fn switch_heard(&self, m: usize, now: Micros) -> Option<ringkeep_core::Release> {
        use ringkeep_core::Release;
        let has_heard = |from: Micros| now >= from + from.min(m as u64 % 4 * crate::SECOND);
        let switches = [(self.switch_from, Release::SWITCH), (self.switch_0_5_1_from, Release::SWITCH_0_5_1)];
        switches
            .into_iter()
            .take_while(|(from, _)| from.is_some_and(has_heard))
            .last()
            .map(|(_, release)| release)
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            replicas: 3,
            declares_growth: true,
            declares_growth_early: false,
            table_capacity: 0,
            copy_rate: Some(1_000_000),
            tuning: Tuning { bucket_records_max: 4, ..Tuning::default() },
            deadline: Duration::from_secs(10),
            drain_time: Duration::ZERO,
            refuses_overtaken_writes: true,
            latency: Latency::Flat(20 * MS),
            wan: WAN.clone(),
            sync: MS,
            gather: 0,
            cold_reads: false,
            wall_clock_error: 20 * MS,
            datagram_len: None,
            uplink_mbit_s: None,
            names_hosts: true,
            zones: 0,
            hidden_share: 0.0,
            wrong_position_percent: 0,
            trails: TrailTuning::default(),
            switch_from: Some(0),
            switch_0_5_1_from: Some(0),
            signs_mandates: true,
        }
    }
}

pub struct World {
    pub now: Micros,
    pub rng: fastrand::Rng,
    pub settings: Settings,
    /// The count that the ring was founded with. It may have been raised since.
    pub(crate) first_replicas: u8,
    /// What nodes are told in place of the count in the settings, while a ring of fewer copies migrates.
    pub(crate) signed_replicas: Option<u8>,
    pub(crate) authorities: ringkeep_core::Authorities,
    pub noise: Noise,
    pub cuts: Vec<Cut>,
    pub machines: Vec<Machine>,
    /// Once it is known, every invitation carries it.
    pub lineage: Option<Lineage>,
    pub trace_from: Micros,
    /// The first 32 bits of the one node whose messages are traced.
    pub(crate) trace_only: Option<u32>,
    pub(crate) shared_ring: Option<SharedRing>,
    /// Stops the clock once this many more batches have changed a roster, promise or floor.
    pub(crate) tripwire: Option<u32>,
    /// The machine that wrote the last of those batches.
    pub(crate) tripped: Option<usize>,
    pub(crate) totals: Totals,
    /// How many times a disk has been swapped for another.
    pub(crate) disks_replaced: u64,
    /// The full names of the records that disks have altered.
    pub(crate) forged: std::collections::BTreeSet<ringkeep_core::Version>,
    pub(crate) odd_program: Option<crate::odd::Program>,
    /// The nodes whose new disk had slots, and so could pass for an intact one.
    pub(crate) given_old_disks: Vec<Id>,
    /// A large ring keeps none.
    pub(crate) ledger: Option<Ledger>,
    /// A large ring is several worlds. This is number `shard` of `shards`.
    pub(crate) shard: u32,
    pub(crate) shards: u32,
    /// The worlds with a lower number than this can't reach the rest.
    pub(crate) shards_cut_off: u32,
    /// Nor can the machines in these regions.
    pub(crate) regions_cut_off: Vec<usize>,
    pub(crate) processors: Option<Processors>,
    /// Of the nodes that are not cut off, and of those that are.
    pub(crate) census: Option<[Census; 2]>,
    /// Of all its machines, if they share one.
    pub(crate) region: Option<usize>,
    /// Packets for the other worlds, and when they arrive.
    pub(crate) outbound: Vec<(Micros, Flight)>,
    pub(crate) snared: Vec<Snared>,
    snares: Vec<Snare>,
    lateness: lateness::Lateness,
    addresses: FxHashMap<SocketAddr, usize>,
    addresses_drawn: u32,
    events_this_second: (u64, u64),
    queue: Queue<Happening>,
    answers: VecDeque<(u64, Answer)>,
    /// Those that answers had, by their tags.
    pub ranks: FxHashMap<u64, ringkeep_core::Rank>,
    /// How many writes each open bundle has, by its tag. Theirs run on from that.
    bundles: FxHashMap<u64, usize>,
    violation: Option<Violation>,
}

impl World {
    pub fn new(seed: u64, settings: Settings) -> World {
        World {
            now: 0,
            rng: fastrand::Rng::with_seed(crate::luck::reshuffled(seed)),
            first_replicas: settings.replicas,
            signed_replicas: None,
            authorities: crate::operator::authorities(0),
            settings,
            noise: Noise::default(),
            cuts: Vec::new(),
            machines: Vec::new(),
            lineage: None,
            trace_from: Micros::MAX,
            trace_only: None,
            shared_ring: None,
            tripwire: None,
            tripped: None,
            totals: Totals::default(),
            disks_replaced: 0,
            forged: Default::default(),
            odd_program: None,
            given_old_disks: Vec::new(),
            ledger: Some(Ledger::default()),
            shard: 0,
            shards: 1,
            shards_cut_off: 0,
            regions_cut_off: Vec::new(),
            processors: None,
            census: None,
            region: None,
            outbound: Vec::new(),
            snared: Vec::new(),
            snares: Vec::new(),
            lateness: Default::default(),
            addresses: FxHashMap::default(),
            addresses_drawn: 0,
            events_this_second: (0, 0),
            queue: Queue::new(),
            answers: VecDeque::new(),
            ranks: FxHashMap::default(),
            bundles: FxHashMap::default(),
            violation: None,
        }
    }

    /// The numbers of the machines that pass a test.
    pub fn select(&self, test: impl Fn(&Machine) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&m| test(&self.machines[m])).collect()
    }

    /// Whether a copy of its folder is about.
    pub fn has_twin(&self, m: usize) -> bool {
        self.select(|other| other.id() == self.machines[m].id() && other.fate == Fate::Present).len() > 1
    }

    pub(crate) fn has_had_wrong_clocks(&self) -> bool {
        self.machines.iter().any(|machine| machine.clock.has_been_wrong)
    }

    pub(crate) fn is_cut_off(&self, addr: SocketAddr) -> bool {
        serial_of(addr) % self.shards < self.shards_cut_off || self.regions_cut_off.contains(&region_of(addr))
    }

    pub fn new_address(&mut self) -> SocketAddr {
        self.addresses_drawn += 1;
        let region = self.region.unwrap_or_else(|| self.settings.wan.region(self.rng.f64()));
        self.address(self.addresses_drawn * self.shards + self.shard, region)
    }

    fn address(&self, serial: u32, region: usize) -> SocketAddr {
        if self.settings.names_hosts { address(serial, region) } else { public_address(serial, region) }
    }

    /// Adds a machine with an empty disk, and doesn't start it.
    pub fn add(&mut self, id: Id, host: usize) -> usize {
        let mut key = [0; 32];
        key[..16].copy_from_slice(&id.0.to_be_bytes());
        let contact = Contact { key: NodeKey(key), addr: self.new_address() };
        self.addresses.insert(contact.addr, self.machines.len());
        let uplink = self.settings.uplink_mbit_s.map(Uplink::new);
        let nat = self.draw_nat();
        self.machines.push(Machine { uplink, nat, ..Machine::new(contact, host) });
        self.machines.len() - 1
    }

    pub(crate) fn config(&mut self, m: usize) -> Config {
        let (machine, settings) = (&self.machines[m], &self.settings);
        let is_labelled = settings.names_hosts && !machine.is_unlabelled;
        let mut me = PeerInfo {
            contact: machine.contact,
            boot: Boot(self.rng.u64(1..)),
            // The real node guesses from a wall clock, which may be wrong.
            incarnation: if self.rng.bool() { machine.starts } else { self.rng.u64(..4) },
            host: format!("{}{}", if machine.is_unlabelled { "m" } else { "h" }, machine.host),
            machine: (!is_labelled).then_some(machine.host as u64),
            intake: Intake::Open,
            profile: Some(Profile {
                release: machine.release,
                machine: is_labelled.then_some(machine.host as u64),
                ..Profile::default()
            }),
        };
        if let Some(profile) = &mut me.profile
            && settings.zones > 0
            && machine.host % 5 > 0
        {
            profile.zone = Some(format!("z{}", machine.host % settings.zones).into());
        }
        if settings.wrong_position_percent > 0 && self.rng.u8(..100) < settings.wrong_position_percent {
            let point = std::array::from_fn(|_| self.rng.i16(-200..200));
            me.set_position(Position { point, height: self.rng.u16(..300), remoteness: self.rng.u16(..400) });
        }
        // A large ring's gateways have eight cores.
        let lanes = if machine.gateway && self.shared_ring.is_some() { 4 } else { settings.tuning.lanes };
        let switch = settings.switch_heard(m, self.now).filter(|_| !machine.misses_switch);
        Config {
            lineage: self.lineage,
            shared_ring: self.shared_ring.clone(),
            gateway: machine.gateway,
            relay_terms: machine.relay_terms(),
            was_member: machine.starts > 0,
            copy_rate: settings.copy_rate,
            table_capacity: settings.table_capacity,
            deadline: settings.deadline,
            drain_time: settings.drain_time,
            refuses_overtaken_writes: settings.refuses_overtaken_writes,
            tuning: Tuning { lanes, ..settings.tuning.clone() },
            trails: settings.trails.clone(),
            requires_0_5: switch.is_some(),
            requires_0_5_1: switch >= Some(ringkeep_core::Release::SWITCH_0_5_1),
            has_grown: self.first_replicas >= 3 && settings.declares_growth || settings.declares_growth_early,
            authorities: self.authorities.clone(),
            secret: ringkeep_core::Secret(machine.contact.key.0),
            ..Config::new(me, self.signed_replicas.unwrap_or(settings.replicas), self.rng.u64(..))
        }
    }

    pub(crate) fn set_authorities(&mut self, authorities: ringkeep_core::Authorities) {
        for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
            process.node.set_authorities(authorities.clone());
        }
        self.authorities = authorities;
    }

    /// Starts the first node of a ring, and returns its disk as it was before that.
    pub fn found(&mut self, m: usize) -> Rows {
        let config = self.config(m);
        let rows = Node::found(&config);
        self.machines[m].runs.push(config.me.boot);
        self.enter_rosters(&rows);
        self.machines[m].disk.apply(&rows);
        let first_day = self.machines[m].disk.copy();
        // A first roster that serves is the founding run's alone. Any later run would find it in doubt.
        if config.replicas < 3 {
            self.start_with(m, config)
        } else {
            self.start(m)
        }
        first_day
    }

    /// Does nothing to a machine that is running or gone.
    pub fn start(&mut self, m: usize) {
        let config = self.config(m);
        if self.machines[m].starts == 0 && !config.gateway && self.machines[m].disk.copy().is_empty() {
            self.scout(m, config.clone());
        }
        self.start_with(m, config);
    }

    /// A real newcomer first runs as a gateway, to choose its ID. This leaves on the disk what that run does.
    fn scout(&mut self, m: usize, mut config: Config) {
        (config.gateway, config.table_capacity, config.shared_ring) = (true, 0, None);
        (config.me.boot, config.me.contact.key) = (Boot(!config.me.boot.0), NodeKey([u8::MAX; 32]));
        let disk = &mut self.machines[m].disk;
        if let Ok(mut node) = Node::new(config, disk.store(), Time(0)) {
            node.flush(Time(0));
            node.poll_batch().into_iter().for_each(|batch| disk.apply(&batch));
        }
    }

    /// As with `--join` and an address at which nobody answers.
    pub fn start_with_silent_seeds(&mut self, m: usize) {
        let config = Config { has_seeds: true, ..self.config(m) };
        self.start_with(m, config);
    }

    pub(crate) fn start_with(&mut self, m: usize, config: Config) {
        if self.machines[m].is_running() || self.machines[m].fate != Fate::Present {
            return;
        }
        let PeerInfo { contact, boot, host, .. } = config.me.clone();
        trace!(self, "{:?} START machine {m} on {host} at {} {boot:?}", contact.key, contact.addr);
        let machine = &mut self.machines[m];
        machine.starts += 1;
        machine.may_be_named |= machine.has_forged_copy(ringkeep_core::Table::Records);
        machine.runs.push(boot);
        machine.shut_down_at = None;
        machine.boots_on_disk.push(boot);
        // Its peers may act on what an earlier run's clock showed.
        let has_been_wrong = machine.clock.has_been_wrong;
        machine.clock = Clock::starting_at(self.now, Time(self.rng.u64(..2) * self.now));
        machine.clock.has_been_wrong = has_been_wrong;
        machine.disk.set_damaged(false);
        machine.disk.set_cold(self.settings.cold_reads && boot.0.is_multiple_of(2));
        match Node::new(config, machine.disk.store(), machine.clock.read(self.now)) {
            Ok(mut node) => {
                let wall_clock =
                    self.now + self.rng.u64(..=self.settings.wall_clock_error) - machine.wall_clock_lag;
                node.set_wall_clock(machine.clock.read(self.now), Duration::from_micros(wall_clock));
                machine.process = Some(Process {
                    leaving: node.has_left(),
                    node,
                    switchboard: Default::default(),
                    counters: Default::default(),
                    boot,
                    paused: None,
                    backlog: Vec::new(),
                    shifts: Vec::new(),
                    shutting_down: false,
                    intake: Intake::Open,
                    flush_due: false,
                    timer_at: Micros::MAX,
                    spins: 0,
                    hears_copy: false,
                    reverted: None,
                    was_found_old: false,
                    put_deadlines: FxHashMap::default(),
                    open: FxHashMap::default(),
                });
                self.flush(m);
            }
            // As the driver does, once.
            Err(_) if machine.was_altered && !machine.disk.ids(Table::Buckets).is_empty() => {
                self.replace_disk(m, self.machines[m].disk.salvage());
                self.start(m);
            }
            Err(error) => self.fail("a sound disk was refused", format!("{:?}: {error}", contact.key)),
        }
    }

    /// Ends the process at once. The batch that was being synced is kept or lost, at random.
    pub fn crash(&mut self, m: usize) {
        self.thaw(m);
        let Some(mut process) = self.machines[m].process.take() else { return };
        let kept = self.rng.bool();
        let machine = &self.machines[m];
        let batch = [["", ""], [", batch lost", ", batch kept"]][usize::from(machine.disk.is_syncing())];
        trace!(self, "{:?} DOWN{}", machine.id(), batch[usize::from(kept)]);
        self.machines[m].disk.end_sync(kept);
        if let Some(rows) = self.machines[m].disk_before_quarantine.take() {
            self.machines[m].disk = Disk::holding(rows);
        }
        self.totals.count(&mut process.node);
        self.answers.extend(process.open.values().map(|(tag, _)| (*tag, Err(Failure::OutcomeUnknown))));
        process.paused.into_iter().flatten().chain(process.backlog).for_each(|input| self.discard(input));
    }

    pub fn destroy(&mut self, m: usize) {
        trace!(self, "{:?} DESTROYED", self.machines[m].id());
        self.crash(m);
        self.machines[m].fate = Fate::Destroyed;
    }

    /// Crashes the machine, and puts other rows on its disk.
    pub fn replace_disk(&mut self, m: usize, rows: Rows) {
        self.crash(m);
        trace!(self, "{:?} DISK REPLACED by one of {} rows", self.machines[m].id(), rows.len());
        if rows.keys().any(|row| row.table == Table::Slots) {
            self.given_old_disks.push(self.machines[m].id());
        }
        self.machines[m].has_old_disk = rows.keys().any(|row| row.table == Table::Buckets);
        self.machines[m].disk = Disk::holding(rows);
        self.machines[m].boots_on_disk.clear();
        self.disks_replaced += 1;
    }

    /// Adds a machine with a copy of another's key and disk, and doesn't start it.
    pub fn copy_folder(&mut self, m: usize) -> usize {
        let twin = self.add(self.machines[m].id(), self.machines[m].host);
        self.machines[twin].was_altered = self.machines[m].was_altered;
        self.machines[twin].nat = self.machines[m].nat.as_ref().map(|_| Nat::default());
        self.replace_disk(twin, self.machines[m].disk.copy());
        twin
    }

    /// A running node is told. If another machine has that address, it hears nothing until it moves too.
    pub fn move_to(&mut self, m: usize, addr: SocketAddr) {
        trace!(self, "{:?} MOVES to {addr}", self.machines[m].id());
        let old = std::mem::replace(&mut self.machines[m].contact.addr, addr);
        if self.addresses.get(&old) == Some(&m) {
            self.addresses.remove(&old);
        }
        self.addresses.insert(addr, m);
        self.machines[m].nat.iter_mut().for_each(|nat| *nat = Nat::default());
        self.give(m, Input::Moved);
    }

    /// Moves a node to a free port at another's IP address, if there is one.
    pub fn share_address(&mut self, m: usize, other: usize) {
        let serial = serial_of(self.machines[other].contact.addr);
        let mut ports = (0..self.settings.wan.share.len()).map(|region| self.address(serial, region));
        if let Some(addr) = ports.find(|addr| !self.addresses.contains_key(addr)) {
            self.move_to(m, addr);
        }
    }

    pub fn stop_sharing_address(&mut self, m: usize) {
        let ip = self.machines[m].contact.addr.ip();
        if self.select(|other| other.contact.addr.ip() == ip).len() > 1 {
            let addr = self.new_address();
            self.move_to(m, addr);
        }
    }

    pub fn pause(&mut self, m: usize) {
        trace!(self, "{:?} PAUSED", self.machines[m].id());
        if let Some(process) = &mut self.machines[m].process {
            process.paused.get_or_insert_default();
            if process.flush_due {
                // What was about to leave has been begun. No node can look at its clock after that.
                process.put_deadlines.clear();
            }
        }
    }

    pub fn resume(&mut self, m: usize) {
        self.thaw(m);
        let machine = &mut self.machines[m];
        let Some(process) = &mut machine.process else { return };
        let Some(mut inputs) = process.paused.take() else { return };
        process.excuse_lateness(machine.clock.read(self.now));
        trace!(self, "{:?} RESUMED", machine.id());
        // A woken process may see its timers before its sockets, or after.
        inputs.insert(if self.rng.bool() { 0 } else { inputs.len() }, Input::Timer);
        let starts = self.machines[m].starts;
        for input in inputs {
            // One of them may end the run, and the rest are nothing to the next.
            if self.machines[m].starts == starts { self.give(m, input) } else { self.discard(input) }
        }
        self.flush(m);
    }

    pub fn set_clock_rate(&mut self, m: usize, percent: u64) {
        if self.is_frozen(m) {
            return;
        }
        self.note_clock_rate(m, percent);
        trace!(self, "{:?} CLOCK runs at {percent}%", self.machines[m].id());
        self.machines[m].clock.set_rate(self.now, percent);
        self.flush(m);
    }

    /// Sets a running node's wall clock this far ahead of the true time.
    pub fn set_wall_clock(&mut self, m: usize, ahead: Micros) {
        let machine = &mut self.machines[m];
        if let Some(process) = &mut machine.process {
            process
                .node
                .set_wall_clock(machine.clock.read(self.now), Duration::from_micros(self.now + ahead));
        }
    }

    /// Sets it ahead by so much that the real driver asks the node's peers whether it has lost time.
    pub fn leap_wall_clock(&mut self, m: usize, ahead: Micros) {
        self.leap_wall_clock_by(m, ahead, ahead);
    }

    fn leap_wall_clock_by(&mut self, m: usize, leap: Micros, ahead: Micros) {
        trace!(self, "{:?} CLOCK leaps", self.machines[m].id());
        let machine = &mut self.machines[m];
        if let Some(process) = &mut machine.process {
            machine.clock.has_been_wrong = true;
            let (wall_clock, leap) = (Duration::from_micros(self.now + ahead), Duration::from_micros(leap));
            process.node.distrust_clock(machine.clock.read(self.now), wall_clock, leap);
        }
        self.flush(m);
    }

    pub fn offer_seed(&mut self, m: usize, seed: usize) {
        let seed = self.open_seed(m, seed);
        self.offer_contact(m, self.machines[seed].contact);
    }

    pub(crate) fn offer_contact(&mut self, m: usize, seed: Contact) {
        trace!(self, "{:?} SEED {:?}", self.machines[m].id(), seed.id());
        self.give(m, Input::Seed(seed));
    }

    pub fn leave(&mut self, m: usize) {
        self.give(m, Input::Leave);
    }

    pub fn shut_down(&mut self, m: usize) {
        trace!(self, "{:?} SHUTTING DOWN", self.machines[m].id());
        self.give(m, Input::ShutDown);
    }

    pub fn set_intake(&mut self, m: usize, intake: Intake) {
        trace!(self, "{:?} INTAKE {intake:?}", self.machines[m].id());
        self.give(m, Input::Intake(intake));
    }

    /// Tells a running node of the count in the settings, which nodes also read when they start.
    pub fn tell_replicas(&mut self, m: usize) {
        trace!(self, "{:?} REPLICAS {}", self.machines[m].id(), self.settings.replicas);
        self.give(m, Input::Replicas);
    }

    /// [`World::next_answer`] gives the answer with the same tag, even if the node dies first.
    pub fn request(&mut self, m: usize, tag: u64, request: Request) {
        self.totals.requests += 1;
        if let Request::Bundle(writes) = &request {
            self.bundles.insert(tag, writes.len());
        }
        if self.is_frozen(m) {
            self.note_sent(&request);
        }
        self.give(m, Input::Request(tag, request, self.machines[m].clock.read(self.now)));
    }

    /// Includes what the running nodes have counted so far.
    pub fn totals(&mut self) -> Totals {
        let mut totals = Totals { simulated: self.now, ..self.totals };
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        processes.for_each(|process| totals.count(&mut process.node));
        totals
    }

    pub(crate) fn fail(&mut self, kind: &str, detail: String) {
        self.violation.get_or_insert(Violation::new(kind, detail));
    }
}
