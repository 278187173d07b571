//! A recovery may lose what only the missing nodes had. Each key's newest record on a running node must end up
//! served, or set aside.

use ringkeep_core::{Id, Row, Span, Table, Version, decode_set_aside};

use crate::violation::demand;
use crate::{Checked, Fate, Machine, Ring};

/// A key's newest record, on a node that was running when a recovery began.
pub(crate) struct LastCopy {
    id: Id,
    version: Version,
    holder: usize,
    disks_replaced: u64,
}

fn has(machine: &Machine, table: Table, row: Id, version: Version) -> bool {
    let row = machine.disk.synced(Row { table, id: row });
    row.is_some_and(|row| decode_set_aside(&row).is_ok_and(|(_, record)| record.version == version))
}

impl Ring {
    /// Call it before a recovery of these spans.
    pub(crate) fn find_last_copies(&self, spans: &[Span]) -> Vec<LastCopy> {
        let (machines, disks_replaced) = (&self.world.machines, self.world.disks_replaced);
        let newest =
            self.clients.newest_records().filter(|(id, _)| spans.iter().any(|span| span.contains(*id)));
        let copy = |(id, version)| {
            // A node that has let the span go had proof that others held it.
            let is_holder = |machine: &Machine| {
                machine.is_staying()
                    && machine.is_running()
                    && has(machine, Table::Records, id, version)
                    && !machine.disk.is_fenced(id)
            };
            Some(LastCopy { id, version, holder: machines.iter().position(is_holder)?, disks_replaced })
        };
        newest.filter_map(copy).collect()
    }

    /// Call it after the recovery. Those that it does not serve, and that no client has replaced, must be set aside.
    pub(crate) fn follow_last_copies(&mut self, mut copies: Vec<LastCopy>) {
        let newest: Vec<_> = self.clients.newest_records().collect();
        copies.retain(|&LastCopy { id, version, .. }| {
            let standing = |machine: &Machine| {
                let (_, held) = machine.disk.holdings().into_iter().find(|(span, _)| span.contains(id))?;
                Some((!held.hollow, held.roster.epoch))
            };
            let server =
                self.world.machines.iter().filter(|it| it.is_running()).max_by_key(|it| standing(it));
            newest.contains(&(id, version)) && !server.is_some_and(|it| has(it, Table::Records, id, version))
        });
        self.passed_over.extend(copies);
    }

    pub(crate) fn check_last_copies(&self) -> Checked {
        let machines = &self.world.machines;
        for &LastCopy { id, version, holder, disks_replaced } in &self.passed_over {
            let is_excused =
                disks_replaced != self.world.disks_replaced || machines[holder].fate != Fate::Present;
            demand!(
                is_excused
                    || machines.iter().any(|it| has(it, Table::SetAside, Id(id.0 ^ version.bits()), version)),
                "a recovery destroys a last copy",
                "machine {holder} had {version:?} of {id:?}"
            );
        }
        Ok(())
    }
}
