//! Draws faults one at a time, and undoes each when its time is up.

mod disks;
mod limits;
mod members;
mod network;

use ringkeep_core::Intake;

use self::disks::Backup;
use self::limits::Limits;
pub(crate) use self::members::draw_place;
use crate::queue::Queue;
use crate::world::trace;
use crate::{
    Checked, Cut, Fate, FaultKind, Line, MS, Micros, Plan, Ring, SECOND, Snared, World, log_uniform, pick,
};

/// As in the real driver.
const LEAP_DISTRUSTED_MIN: Micros = 2 * SECOND;

/// Runs the same seed again, and gives its world as it was just before the fault with this number.
pub(crate) type Replay<'a> = &'a dyn Fn(u64) -> World;

enum Undo {
    Cut(Cut),
    BadLine(usize),
    Snares,
    Snared(Vec<Snared>),
    /// With when it began.
    Pause(usize),
    /// A starved machine gets its turn, and waits again unless that time has passed.
    Starve(usize, Micros),
    Stop(usize),
    /// A node that is cut off starts again, so many more times, and then has its network back.
    OfflineStart(usize, u8),
    SlowDisk(usize),
    FullDisk(usize),
    Clock(usize),
    SharedAddress(usize),
    /// A node has yet to find that its port has opened or closed.
    UntestedPort(usize),
    /// A node has yet to hear of a new replica count.
    Unaware(usize),
    /// The rest of a roster loses power, after the laggards.
    Blackout {
        laggards: Vec<usize>,
        rest: Vec<usize>,
    },
    /// A node that was reverted with its clocks is restarted, if no peer has given it away yet.
    Quarantine(usize),
}

pub(crate) struct Faults<'a> {
    ring: &'a mut Ring,
    plan: &'a Plan,
    limits: Limits,
    undos: Queue<Undo>,
    backups: Vec<Backup>,
    replay: Replay<'a>,
    reverts: u8,
    /// Whether some node may be left with no address that answers.
    pub may_be_strangers: bool,
}

impl<'a> Faults<'a> {
    pub fn new(ring: &'a mut Ring, plan: &'a Plan, replay: Replay<'a>) -> Faults<'a> {
        let (limits, undos, backups) = (Limits::default(), Queue::new(), Vec::new());
        Faults { ring, plan, limits, undos, backups, replay, reverts: 0, may_be_strangers: plan.rough_start }
    }

    /// Stops short of the fault with the number `halt_at`, if it comes to that.
    pub fn run(&mut self, halt_at: Option<u64>) -> Checked {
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
                if halt_at == Some(world.totals.faults) {
                    return Ok(());
                }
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
            Undo::BadLine(m) => world.set_line(m, Line::Good),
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
            Undo::OfflineStart(m, left) => self.start_offline(m, left),
            Undo::SlowDisk(m) => {
                trace!(world, "{:?} DISK WELL", world.machines[m].id());
                (world.machines[m].stalled_until, world.machines[m].sync_extra) = (0, 0);
            }
            Undo::FullDisk(m) => world.set_intake(m, Intake::Open),
            Undo::Unaware(m) => world.tell_replicas(m),
            Undo::Blackout { laggards, rest } => self.finish_blackout(&laggards, &rest),
            Undo::Quarantine(m) => world.end_quarantine(m),
            Undo::SharedAddress(m) => world.stop_sharing_address(m),
            Undo::UntestedPort(m) => world.tell_of_port(m),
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
        self.back_up(random);
        let world = &mut self.ring.world;
        world.totals.faults += 1;
        match kind {
            FaultKind::Cut | FaultKind::OneWayCut | FaultKind::PairCut => self.cut(kind, m),
            FaultKind::BadLine => self.spoil_line(m),
            FaultKind::Snare => self.snare(m),
            FaultKind::Pause => {
                world.pause(m);
                self.later(Undo::Pause(m));
            }
            FaultKind::Freeze => {
                let end = self.draw_end();
                for m in self.node_or_host(m) {
                    if self.ring.world.may_freeze(m) {
                        self.ring.world.freeze(m);
                        self.undos.push(end, Undo::Pause(m));
                    }
                }
            }
            FaultKind::Starve => {
                let end = self.draw_end();
                self.node_or_host(m).into_iter().for_each(|m| self.starve(m, end));
            }
            FaultKind::Crash => self.node_or_host(m).into_iter().for_each(|m| self.crash(m)),
            FaultKind::PowerCut => self.cut_power(m),
            FaultKind::Blackout => self.begin_blackout(m),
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
            FaultKind::Clock if world.rng.u8(..4) == 0 && !world.machines[m].is_paused() => {
                let leap = log_uniform(&mut world.rng, LEAP_DISTRUSTED_MIN, 30 * SECOND);
                world.leap_wall_clock(m, leap)
            }
            FaultKind::Clock => {
                let percent = pick(&mut world.rng, &[10, 50, 90, 110, 200, 1_000]);
                world.set_clock_rate(m, percent);
                self.later(Undo::Clock(m));
            }
            FaultKind::Slew => {
                let percent = pick(&mut world.rng, &[92, 108]);
                world.set_clock_rate(m, percent);
                self.later(Undo::Clock(m));
            }
            FaultKind::Move if world.settings.hidden_share > 0.0 && world.rng.bool() => self.upset_router(m),
            FaultKind::Move => self.move_away(m),
            FaultKind::Relabel => self.relabel(m),
            FaultKind::Join => self.join(m, 1),
            FaultKind::Storm => {
                let count = self.rng().usize(3..=8);
                self.join(m, count);
            }
            FaultKind::Leave => self.leave(m),
            FaultKind::Raise => self.raise_replicas(),
            FaultKind::Destroy => self.destroy(m),
            FaultKind::Wipe | FaultKind::Damage => self.blank_some(kind, m),
            FaultKind::Alter => self.alter(m),
            FaultKind::OldDisk => self.restore_backup(),
            FaultKind::Revert => self.revert(),
            FaultKind::Twin => self.start_twin(m),
            FaultKind::FirstDay => self.restore_founder(),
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
}
