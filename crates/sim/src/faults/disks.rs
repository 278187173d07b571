//! Disks that come back empty, damaged, altered or old.

use ringkeep_core::{Contact, Id, Record, Row, Table};

use super::{Faults, LEAP_DISTRUSTED_MIN, Undo};
use crate::{
    Alteration, Clocks, Cover, Cut, Fate, FaultKind, MS, Micros, Plight, Rows, SECOND, log_uniform, pick,
};

/// Each costs a replay of the run so far, with the reverts in it.
const REVERTS_MAX: u8 = 2;

#[derive(Clone)]
pub(super) struct Backup {
    m: usize,
    rows: Rows,
    /// The number of the fault that it was taken just before.
    fault: u64,
    taken_at: Micros,
    /// Where the node was running, if a snapshot of its memory can be had too.
    place: Option<(Contact, usize)>,
}

impl Faults<'_> {
    fn has(&self, kind: FaultKind) -> bool {
        self.plan.faults.contains(&kind)
    }

    pub(super) fn back_up(&mut self, m: usize) {
        if (self.has(FaultKind::OldDisk) || self.has(FaultKind::Revert))
            && self.limits.is_formed(&mut self.ring.world)
        {
            let world = &self.ring.world;
            let machine = &world.machines[m];
            let is_plain =
                machine.is_ready() && machine.process.as_ref().is_some_and(|it| it.reverted.is_none());
            let place = is_plain.then_some((machine.contact, machine.host));
            let fault = world.totals.faults;
            self.backups.push(Backup { m, rows: machine.disk.copy(), fault, taken_at: world.now, place });
        }
    }

    fn is_spoilable(&self, m: usize) -> bool {
        self.ring.world.machines[m].is_staying() && !self.ring.world.has_twin(m)
    }

    fn admit_old_disk(&mut self, m: usize) -> bool {
        let is_admitted = self.is_spoilable(m) && self.limits.admit_old_disk(&mut self.ring.world, m);
        self.may_be_strangers |= is_admitted;
        is_admitted
    }

    /// Empties or damages a disk, if the limits allow it. Returns whether they did.
    fn blank(&mut self, kind: FaultKind, m: usize) -> bool {
        if !self.is_spoilable(m)
            || !self.limits.admit_blank_disk(&mut self.ring.world, m, self.plan.is_ruinous)
        {
            return false;
        }
        self.may_be_strangers = true;
        let world = &mut self.ring.world;
        if kind == FaultKind::Damage {
            world.machines[m].disk.set_damaged(true);
        } else {
            let rows = if world.rng.bool() { world.machines[m].disk.salvage() } else { Rows::new() };
            world.replace_disk(m, rows);
        }
        true
    }

    pub(super) fn blank_some(&mut self, kind: FaultKind, first: usize) {
        let count = pick(self.rng(), &[1, 1, 2, 3, 7]);
        for m in self.row_from(first).into_iter().take(count) {
            if self.blank(kind, m) {
                self.later(Undo::Stop(m));
            }
        }
    }

    /// A state that no two other disks have can't be told from a write, so only records that all members have are changed.
    pub(super) fn alter(&mut self, m: usize) {
        let (alteration, cover) = (pick(self.rng(), &Alteration::ALL), pick(self.rng(), &Cover::ALL));
        if self.rng().u8(..4) == 0 {
            self.ring.world.alter_memory(m, alteration);
            return;
        } else if !self.is_spoilable(m) || !self.limits.admit_alteration(&mut self.ring.world, m) {
            return;
        } else if cover == Cover::SumsAndIndex || self.rng().bool() {
            self.crash(m);
        }
        let world = &mut self.ring.world;
        let state = |it: &crate::Machine, id| it.record(id).as_ref().map(Record::full_name);
        let is_everywhere = |id: &Id| {
            let own = state(&world.machines[m], *id);
            let has_it = |seat: Id| world.machines.iter().any(|it| it.id() == seat && state(it, *id) == own);
            world.newest_roster(*id).is_some_and(|roster| roster.seats.iter().all(|seat| has_it(seat.id())))
        };
        let mut ids =
            Vec::from_iter(world.machines[m].disk.ids(Table::Records).into_iter().filter(is_everywhere));
        let percent = pick(&mut world.rng, &[10, 100]);
        ids.retain(|_| world.rng.u8(..100) < percent);
        if world.alter_disk(m, &ids, alteration, cover) > 0 && cover == Cover::SumsAndIndex {
            world.totals.plights.note(Plight::AlteredUnseen);
        }
    }

    /// Salvage misses half of its records, and perhaps its digests. No key that it saw deleted may come back.
    pub(super) fn tear_disk(&mut self, m: usize) {
        if !self.is_spoilable(m) {
            return;
        }
        let world = &mut self.ring.world;
        self.ring.clients.spare_deletions_on(world, m);
        let (mut rows, has_digests) = (world.machines[m].disk.salvage(), world.rng.bool());
        rows.retain(|row, _| match row.table {
            Table::Records => world.rng.bool(),
            table => has_digests || table != Table::SalvagedBuckets,
        });
        let found = rows.keys().filter(|row| row.table == Table::Records);
        let found = Vec::from_iter(found.map(|row| row.id.0..=row.id.0));
        let unharmed = |table| match table {
            Table::Records => found.clone(),
            _ => Vec::from_iter((has_digests || table != Table::Buckets).then_some(0..=u128::MAX)),
        };
        rows.extend([Row::of_unharmed(unharmed)]);
        world.replace_disk(m, rows);
    }

    pub(super) fn cut_power(&mut self, m: usize) {
        self.ring.present().into_iter().for_each(|m| self.crash(m));
        if self.has(FaultKind::Damage) {
            self.blank_some(FaultKind::Wipe, m);
        }
    }

    /// Aims at a roster that is likely to be written while its laggards are down.
    pub(super) fn begin_blackout(&mut self, m: usize) {
        let takes_backup = self.has(FaultKind::OldDisk) && self.limits.is_formed(&mut self.ring.world);
        let world = &mut self.ring.world;
        let id = if world.rng.u8(..4) > 0 { Id::of_key(b"k0") } else { world.machines[m].id() };
        let Some(roster) = world.newest_roster(id).cloned() else { return };
        let mut laggards = world.select(|it| it.fate == Fate::Present && roster.seat_of(it.id()).is_some());
        world.rng.shuffle(&mut laggards);
        let rest = laggards.split_off(laggards.len().saturating_sub(1) / 2);
        laggards.iter().for_each(|&m| world.crash(m));
        // Too late for any peer to tell it from the disk that will have taken the writes.
        let backups = rest.first().filter(|_| takes_backup).map(|&m| {
            let (rows, fault) = (world.machines[m].disk.copy(), world.totals.faults);
            Backup { m, rows, fault, taken_at: world.now, place: None }
        });
        self.backups.extend(backups);
        let at = world.now + log_uniform(&mut world.rng, 200 * MS, 4 * SECOND);
        self.undos.push(at, Undo::Blackout { laggards, rest });
    }

    pub(super) fn finish_blackout(&mut self, laggards: &[usize], rest: &[usize]) {
        rest.iter().for_each(|&m| self.crash(m));
        let mut first_back = laggards.to_vec();
        for &m in &rest[..self.rng().usize(..=rest.len())] {
            let backup = self.backups.iter().rfind(|backup| backup.m == m).map(|backup| backup.rows.clone());
            match backup.filter(|_| self.has(FaultKind::OldDisk)) {
                Some(rows) if self.admit_old_disk(m) => self.ring.world.replace_disk(m, rows),
                _ if self.blank(FaultKind::Wipe, m) => {}
                _ => continue,
            }
            first_back.push(m);
        }
        first_back.into_iter().for_each(|m| self.ring.world.start(m));
    }

    pub(super) fn restore_backup(&mut self) {
        let Some(Backup { m, rows, .. }) = self.ring.world.rng.choice(&self.backups).cloned() else { return };
        if self.admit_old_disk(m) {
            self.ring.world.replace_disk(m, rows);
            if self.rng().bool() {
                return self.later(Undo::Stop(m));
            }
            self.ring.world.cuts.push(Cut::Apart(vec![m]));
            let starts = self.rng().u8(1..6);
            self.start_offline(m, starts);
        }
    }

    pub(super) fn start_offline(&mut self, m: usize, left: u8) {
        let Some(left) = left.checked_sub(1) else { return self.undo(Undo::Cut(Cut::Apart(vec![m]))) };
        let world = &mut self.ring.world;
        world.crash(m);
        world.start(m);
        self.undos.push(world.now + world.rng.u64(100 * MS..2 * SECOND), Undo::OfflineStart(m, left));
    }

    pub(super) fn revert(&mut self) {
        let Some(backup) = self.ring.world.rng.choice(&self.backups) else { return };
        let Backup { m, fault, taken_at, place, .. } = *backup;
        let machine = &self.ring.world.machines[m];
        if self.reverts < REVERTS_MAX
            && place == Some((machine.contact, machine.host))
            && self.admit_old_disk(m)
        {
            self.reverts += 1;
            // Peers whose clocks all but stood still can't show that time was lost.
            let is_long = self.ring.world.now - taken_at > LEAP_DISTRUSTED_MIN && !self.has(FaultKind::Clock);
            let may_all_lag = self.has(FaultKind::Freeze) || self.has(FaultKind::Slew);
            let clocks = match is_long.then(|| self.rng().u8(..4)) {
                Some(1) if !may_all_lag => Clocks::GoBack,
                Some(1..) => Clocks::WallLeaps,
                _ => Clocks::GoBackInQuarantine,
            };
            let mut snapshot = (self.replay)(fault).into_snapshot(m);
            snapshot.is_heard = taken_at % 2 == 0;
            self.ring.world.revert(snapshot, clocks);
            self.later(Undo::Quarantine(m));
        }
    }

    pub(super) fn start_twin(&mut self, m: usize) {
        if !self.admit_old_disk(m) {
            return;
        }
        let twin = self.ring.world.copy_folder(m);
        self.ring.world.start(twin);
        if self.rng().u8(..4) > 0 {
            let side = self.ring.present().into_iter().filter(|&other| other != m && self.rng().bool());
            let cut = Cut::Apart(side.chain([twin]).collect());
            self.add_cut(cut);
        }
    }

    pub(super) fn restore_founder(&mut self) {
        if self.admit_old_disk(0) {
            self.ring.restore_founder();
        }
    }
}
