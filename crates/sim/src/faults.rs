//! Draws faults one at a time, and undoes each when its time is up.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use ringkeep_core::wire::ToOwner;
use ringkeep_core::{Id, Intake, Message, REPLICAS_DEFAULT};

use crate::limits::Limits;
use crate::queue::Queue;
use crate::world::trace;
use crate::{
    Checked, Cut, Fate, FaultKind, MS, Machine, Micros, Plan, Ring, Rows, Snared, log_uniform, pick,
};

/// How far joins may grow a ring.
const GROWTH_MAX: usize = 6;

enum Undo {
    Cut(Cut),
    Snares,
    Snared(Vec<Snared>),
    Pause(usize),
    /// A starved machine gets its turn, and waits again unless that time has passed.
    Starve(usize, Micros),
    Stop(usize),
    SlowDisk(usize),
    FullDisk(usize),
    Clock(usize),
    /// A node has yet to hear of a new replica count.
    Unaware(usize),
}

pub(crate) struct Faults<'a> {
    ring: &'a mut Ring,
    plan: &'a Plan,
    limits: Limits,
    undos: Queue<Undo>,
    backups: Vec<(usize, Rows)>,
    /// Whether some node may be left with no address that answers.
    pub may_be_strangers: bool,
}

impl<'a> Faults<'a> {
    pub fn new(ring: &'a mut Ring, plan: &'a Plan) -> Faults<'a> {
        let (limits, undos) = (Limits::default(), Queue::new());
        Faults { ring, plan, limits, undos, backups: Vec::new(), may_be_strangers: plan.rough_start }
    }

    pub fn run(&mut self) -> Checked {
        self.ring.world.noise = self.plan.noise;
        let end = self.ring.world.now + self.plan.length;
        let mut next_fault = self.ring.world.now;
        while self.ring.world.now < end {
            self.ring.run_until(end.min(next_fault).min(self.undos.next_due()))?;
            while let Some((_, undo)) = self.undos.pop_due(self.ring.world.now) {
                self.undo(undo);
            }
            let world = &mut self.ring.world;
            let tripped = world.tripped.take();
            if world.now >= next_fault || tripped.is_some() {
                next_fault = world.now + world.rng.u64(1..2 * self.plan.fault_gap);
                // A change of roster lasts a few round trips, which a fault at a random time would seldom hit.
                world.tripwire = (world.rng.u8(..3) == 0).then(|| log_uniform(&mut world.rng, 1, 60) as u32);
                self.strike(tripped);
            }
        }
        if self.plan.faults.contains(&FaultKind::Disaster) {
            self.disaster();
        }
        Ok(())
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.ring.world.rng
    }

    fn later(&mut self, undo: Undo) {
        let end = self.draw_end();
        self.undos.push(end, undo);
    }

    fn draw_end(&mut self) -> Micros {
        let world = &mut self.ring.world;
        let least = pick(&mut world.rng, &[5 * MS, 500 * MS]);
        world.now + log_uniform(&mut world.rng, least, self.plan.fault_len_max)
    }

    fn undo(&mut self, undo: Undo) {
        let world = &mut self.ring.world;
        match undo {
            Undo::Cut(cut) => {
                trace!(world, "HEALED {cut:?}");
                world.cuts.retain(|other| *other != cut);
            }
            Undo::Snares => {
                let messages = world.lift_snares();
                self.later(Undo::Snared(messages));
            }
            Undo::Snared(messages) => world.deliver(messages),
            Undo::Pause(m) => world.resume(m),
            Undo::Starve(m, end) => {
                world.resume(m);
                self.starve(m, end);
            }
            Undo::Stop(m) => self.ring.restart_if_stopped(m),
            Undo::SlowDisk(m) => {
                trace!(world, "{:?} DISK WELL", world.machines[m].id());
                (world.machines[m].stalled_until, world.machines[m].sync_extra) = (0, 0);
            }
            Undo::FullDisk(m) => world.set_intake(m, Intake::Open),
            Undo::Unaware(m) => world.tell_replicas(m),
            Undo::Clock(m) => world.set_clock_rate(m, 100),
        }
    }

    fn strike(&mut self, tripped: Option<usize>) {
        let present = self.ring.present();
        let world = &mut self.ring.world;
        let (Some(&kind), Some(random)) = (world.rng.choice(&self.plan.faults), world.rng.choice(present))
        else {
            return;
        };
        let m = tripped
            .filter(|&m| world.machines[m].fate == Fate::Present && world.rng.bool())
            .unwrap_or(random);
        trace!(world, "{:?} FAULT {kind:?}", world.machines[m].id());
        world.totals.faults += 1;
        if self.plan.faults.contains(&FaultKind::OldDisk) && self.limits.is_formed(world) {
            self.backups.push((random, world.machines[random].disk.copy()));
        }
        match kind {
            FaultKind::Cut | FaultKind::OneWayCut | FaultKind::PairCut => self.cut(kind, m),
            FaultKind::Snare => self.snare(m),
            FaultKind::Pause => {
                self.ring.world.pause(m);
                self.later(Undo::Pause(m));
            }
            FaultKind::Starve => {
                let end = self.draw_end();
                self.node_or_host(m).into_iter().for_each(|m| self.starve(m, end));
            }
            FaultKind::Crash => self.node_or_host(m).into_iter().for_each(|m| self.crash(m)),
            FaultKind::PowerCut => self.ring.present().into_iter().for_each(|m| self.crash(m)),
            FaultKind::Restart => {
                self.ring.world.shut_down(m);
                self.later(Undo::Stop(m));
            }
            FaultKind::SlowDisk => {
                match world.rng.bool() {
                    true => world.machines[m].stalled_until = Micros::MAX,
                    false => world.machines[m].sync_extra = log_uniform(&mut world.rng, 20 * MS, 1_000 * MS),
                }
                self.later(Undo::SlowDisk(m));
            }
            FaultKind::FullDisk => {
                let intake =
                    pick(&mut world.rng, &[Intake::Full, Intake::Full, Intake::Closed, Intake::Spent]);
                world.set_intake(m, intake);
                self.later(Undo::FullDisk(m));
            }
            FaultKind::Clock => {
                let percent = pick(&mut world.rng, &[10, 50, 90, 110, 200, 1_000]);
                world.set_clock_rate(m, percent);
                self.later(Undo::Clock(m));
            }
            FaultKind::Move => self.move_away(m),
            FaultKind::Join => self.join(m, 1),
            FaultKind::Storm => {
                let count = self.rng().usize(3..=8);
                self.join(m, count);
            }
            FaultKind::Leave => self.leave(m),
            FaultKind::Raise => self.raise_replicas(),
            FaultKind::Destroy => self.destroy(m),
            FaultKind::OldDisk
            | FaultKind::Wipe
            | FaultKind::Damage
            | FaultKind::Twin
            | FaultKind::FirstDay => {
                self.spoil_disk(kind, m);
            }
            FaultKind::Disaster
            | FaultKind::Loss
            | FaultKind::Duplication
            | FaultKind::Reordering
            | FaultKind::LongDelay => {}
        }
    }

    fn on_host(&self, host: usize) -> Vec<usize> {
        self.ring.world.select(|machine| machine.fate == Fate::Present && machine.host == host)
    }

    fn node_or_host(&mut self, m: usize) -> Vec<usize> {
        if self.rng().u8(..3) == 0 { self.on_host(self.ring.world.machines[m].host) } else { vec![m] }
    }

    /// The machines clockwise from one, itself first.
    fn row_from(&self, m: usize) -> Vec<usize> {
        let machines = &self.ring.world.machines;
        let mut row = self.ring.present();
        row.sort_by_key(|&other| machines[m].id().distance_to(machines[other].id()));
        row
    }

    fn crash(&mut self, m: usize) {
        self.ring.world.crash(m);
        self.later(Undo::Stop(m));
    }

    fn starve(&mut self, m: usize, end: Micros) {
        let world = &mut self.ring.world;
        if world.now < end {
            world.pause(m);
            self.undos.push(world.now + world.rng.u64(100 * MS..500 * MS), Undo::Starve(m, end));
        }
    }

    fn cut(&mut self, kind: FaultKind, m: usize) {
        let mut row = self.row_from(m);
        if self.rng().bool() {
            self.rng().shuffle(&mut row[1..]);
        }
        let side =
            if self.rng().bool() { self.node_or_host(m) } else { row[..row.len().div_ceil(2)].to_vec() };
        let rng = self.rng();
        let cuts = match kind {
            FaultKind::Cut => vec![Cut::Apart(side)],
            FaultKind::OneWayCut => vec![pick(rng, &[Cut::Mute, Cut::Deaf])(side)],
            _ => {
                let others = row.into_iter().skip(1).take(rng.usize(1..=3));
                others
                    .map(|other| {
                        pick(rng, &[Cut::Pair(m, other), Cut::OneWay(m, other), Cut::OneWay(other, m)])
                    })
                    .collect()
            }
        };
        cuts.into_iter().for_each(|cut| self.add_cut(cut));
    }

    fn snare(&mut self, m: usize) {
        let machines = if self.rng().u8(..3) == 0 { self.ring.present() } else { vec![m] };
        let salt = self.rng().u64(..);
        trace!(self.ring.world, "SNARE at machines {machines:?}");
        self.ring.world.screen(machines, move |message| is_picked(message, salt));
        self.later(Undo::Snares);
    }

    fn add_cut(&mut self, cut: Cut) {
        trace!(self.ring.world, "CUT {cut:?}, by machine number");
        self.ring.world.cuts.push(cut.clone());
        self.later(Undo::Cut(cut));
    }

    fn move_away(&mut self, m: usize) {
        let present = self.ring.present();
        let other = pick(self.rng(), &present);
        self.may_be_strangers = true;
        let world = &mut self.ring.world;
        let moves = match other != m && world.rng.bool() {
            true => vec![(m, world.machines[other].contact.addr), (other, world.machines[m].contact.addr)],
            false => vec![(m, world.new_address())],
        };
        for (m, addr) in moves {
            if self.rng().bool() {
                self.crash(m);
            }
            self.ring.world.move_to(m, addr);
        }
    }

    fn join(&mut self, seed: usize, count: usize) {
        for _ in 0..count.min((self.plan.nodes + GROWTH_MAX).saturating_sub(self.ring.present().len())) {
            let (id, host) = draw_place(self.ring, self.plan);
            let world = &mut self.ring.world;
            let m = world.add(id, host);
            world.machines[m].gateway = world.rng.u8(..12) == 0;
            world.start(m);
            world.offer_seed(m, seed);
        }
    }

    fn raise_replicas(&mut self) {
        let world = &mut self.ring.world;
        if world.settings.replicas < REPLICAS_DEFAULT && self.limits.is_formed(world) && world.rng.bool() {
            world.settings.replicas += 2;
            self.ring.present().into_iter().for_each(|m| self.later(Undo::Unaware(m)));
        }
    }

    fn leave(&mut self, first: usize) {
        let count = pick(self.rng(), &[1, 1, 1, 2, 3]);
        for m in self.row_from(first).into_iter().take(count) {
            let id = self.ring.world.machines[m].id();
            let stays = |other: &Machine| other.is_staying() && other.is_ready() && other.id() != id;
            if self.ring.count_hosts(stays) >= self.ring.hosts_needed() && !self.ring.world.has_twin(m) {
                self.may_be_strangers |= !self.plan.is_graceful();
                self.ring.world.leave(m);
            }
        }
    }

    fn destroy(&mut self, m: usize) {
        let host = self.ring.world.machines[m].host;
        if self.limits.admit_loss(&mut self.ring.world, host) {
            self.may_be_strangers = true;
            self.node_or_host(m).into_iter().for_each(|m| self.ring.world.destroy(m));
        }
    }

    fn disaster(&mut self) {
        let first = self.ring.present()[0];
        let mut left = self.limits.admit_disaster(&mut self.ring.world);
        for m in self.row_from(first) {
            if left > 0 && self.ring.world.machines[m].fate == Fate::Present {
                left -= 1;
                self.may_be_strangers = true;
                self.on_host(self.ring.world.machines[m].host)
                    .into_iter()
                    .for_each(|m| self.ring.world.destroy(m));
            }
        }
    }

    fn spoil_disk(&mut self, kind: FaultKind, m: usize) {
        let world = &mut self.ring.world;
        let (m, rows) = match kind {
            FaultKind::OldDisk if self.backups.is_empty() => return,
            FaultKind::OldDisk => pick(&mut world.rng, &self.backups),
            FaultKind::FirstDay => (0, Rows::new()),
            FaultKind::Wipe if world.rng.bool() => (m, world.machines[m].disk.salvage()),
            _ => (m, Rows::new()),
        };
        let host = world.machines[m].host;
        if !world.machines[m].is_staying() || self.ring.world.has_twin(m) {
            return;
        }
        let world = &mut self.ring.world;
        if !self.limits.admit_old_disk(world, host) {
            return;
        }
        self.may_be_strangers = true;
        match kind {
            FaultKind::Damage => {
                world.machines[m].disk.set_damaged(true);
                self.later(Undo::Stop(m));
            }
            FaultKind::Twin => {
                let twin = world.copy_folder(m);
                world.start(twin);
                if world.rng.u8(..4) > 0 {
                    let side =
                        self.ring.present().into_iter().filter(|&other| other != m && self.rng().bool());
                    let cut = Cut::Apart(side.chain([twin]).collect());
                    self.add_cut(cut);
                }
            }
            FaultKind::FirstDay => self.ring.restore_founder(),
            _ => {
                world.replace_disk(m, rows);
                self.later(Undo::Stop(m));
            }
        }
    }
}

/// A new node's ID and host.
pub(crate) fn draw_place(ring: &mut Ring, plan: &Plan) -> (Id, usize) {
    let world = &mut ring.world;
    let id = Id(world.rng.u128(..));
    let neighbour = world.machines.iter().filter(|m| m.is_staying()).min_by_key(|m| id.distance_to(m.id()));
    match neighbour.map(|machine| machine.host) {
        Some(host) if ring.hosts >= 3 && world.rng.u8(..100) < plan.row_percent => (id, host),
        _ => {
            ring.hosts += 1;
            (id, ring.hosts - 1)
        }
    }
}

/// Whether a message is of one of the few kinds that a salt picks, so that new kinds need no listing.
fn is_picked(message: &Message, salt: u64) -> bool {
    let mut kind = DefaultHasher::new();
    (salt, discriminant(message)).hash(&mut kind);
    match message {
        Message::Owner(ToOwner::Reply { reply, .. }) => (0, discriminant(reply)).hash(&mut kind),
        Message::Owner(message) => discriminant(message).hash(&mut kind),
        Message::Member(message) => discriminant(message).hash(&mut kind),
        Message::Election(message) => discriminant(message).hash(&mut kind),
        Message::Entry(message) => discriminant(message).hash(&mut kind),
        _ => {}
    }
    kind.finish().is_multiple_of(12)
}
