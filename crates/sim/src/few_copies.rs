//! Rings that have yet to reach three copies or trails: a lone node, and those that 0.3.0 stored.

use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::{Features, Id, Peer, PeerInfo, Roster, RosterInfo, Row, Table, codec, decode_set_aside};

use crate::disk::holding_in;
use crate::{Checked, Disk, Micros, Ring, Rows};

/// What a node would have in place of a holding, had 0.3.0 kept fewer copies.
fn thinned(holding: Holding, copies: u8, me: Id) -> Slot {
    let as_of_then = |seat: &Peer| {
        let mut seat = PeerInfo::clone(seat);
        seat.profile.iter_mut().for_each(|profile| profile.features.0 &= !Features::GROWS_TO_THREE.0);
        Peer::new(seat)
    };
    let seats = holding.roster.seats.iter().take(copies.into()).map(as_of_then).collect();
    let roster = Roster::new(RosterInfo { seats, lead: 0, ..RosterInfo::clone(&holding.roster) });
    match roster.seat_of(me) {
        Some(_) => Slot::Held(Holding { roster, ..holding }),
        None => Slot::Fence(roster.epoch),
    }
}

fn without_ticks(holding: Holding) -> Slot {
    let roster = Roster::new(RosterInfo::clone(&holding.roster).with_ticks(None));
    Slot::Held(Holding { roster, ticks: None, ..holding })
}

impl Ring {
    /// Stops a settled ring, and leaves its disks as 0.3.0 would have: with no trails, graves or ticks.
    pub fn store_without_trails(&mut self) {
        for m in self.present() {
            self.world.crash(m);
            let mut rows = self.world.machines[m].disk.copy();
            rows.retain(|row, value| {
                if let Some((span, holding)) = holding_in(row, value) {
                    *value = codec::encode(&(span.last, without_ticks(holding))).into();
                } else if row.table == Table::Records {
                    let ((_, stamp), record) = decode_set_aside(value).expect("a record");
                    let Some(record) = record.for_readers() else { return false };
                    *value = codec::encode(&(record, stamp, 0u32)).into();
                }
                !matches!(row.table, Table::Buckets | Table::Cache | Table::Notes)
            });
            self.world.machines[m].disk = Disk::holding(rows);
        }
        self.world.begin_ledger_anew();
    }

    /// Stops a settled ring of three copies, and leaves its disks as 0.3.0 would have with fewer.
    pub fn store_with_copies(&mut self, copies: u8) {
        (self.world.first_replicas, self.world.signed_replicas) = (copies, Some(copies));
        self.store_without_trails();
        for m in self.present() {
            let machine = &mut self.world.machines[m];
            let mut rows = machine.disk.copy();
            for (row, value) in &mut rows {
                if let Some((span, holding)) = holding_in(row, value) {
                    *value = codec::encode(&(span.last, thinned(holding, copies, machine.id()))).into();
                }
            }
            let held = Disk::holding(rows.clone()).holdings();
            rows.retain(|row, _| {
                row.table != Table::Records || held.iter().any(|(span, _)| span.contains(row.id))
            });
            machine.disk = Disk::holding(rows);
        }
        self.world.begin_ledger_anew();
    }

    /// Stops a machine, and leaves its rosters as 0.4.0 drew them up: with no list of restarts.
    pub fn store_without_restarts(&mut self, m: usize) {
        self.world.crash(m);
        let unlisted = |(row, value): (Row, bytes::Bytes)| {
            let (span, holding) = holding_in(&row, &value)?;
            let roster = RosterInfo { restarts: Default::default(), ..RosterInfo::clone(&holding.roster) };
            let slot = Slot::Held(Holding { roster: Roster::new(roster), ..holding });
            Some((row, Some(codec::encode(&(span.last, slot)).into())))
        };
        let disk = &mut self.world.machines[m].disk;
        disk.apply(&disk.copy().into_iter().filter_map(unlisted).collect());
    }

    /// Starts a machine on a backup. One of a stored ring has no digests, by which the world tells an old disk.
    pub fn start_on_backup(&mut self, m: usize, backup: Rows) {
        self.world.replace_disk(m, backup);
        self.world.machines[m].has_old_disk = true;
        self.world.start(m);
    }

    /// As `ringkeep raise-replicas` does.
    pub fn raise_copies(&mut self, replicas: u8) {
        (self.world.settings.replicas, self.world.signed_replicas) = (replicas, None);
        self.running().into_iter().for_each(|m| self.world.tell_replicas(m));
    }

    /// Runs until so many batches have changed a roster, a promise or a floor. Returns who wrote the last.
    pub fn run_for_changes(&mut self, changes: u32, time_max: Micros) -> Checked<Option<usize>> {
        self.world.tripwire = Some(changes);
        self.run_for(time_max)?;
        self.world.tripwire = None;
        Ok(self.world.tripped.take())
    }
}
