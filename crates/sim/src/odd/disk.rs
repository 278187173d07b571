//! Edits of any row of a stopped node.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ringkeep_core::rules::Slot;
use ringkeep_core::{Id, Row, Span, Table, codec};

use super::garble::{garble, garble_bytes, other_number};
use crate::world::trace;
use crate::{Plight, Rows, World, pick};

/// Above the number of every row of [`Table::Meta`].
const META_ROWS: u128 = 80;

type Changes = BTreeMap<Row, Option<Bytes>>;

/// The tables that a disk has only at times, each with one whose rows are much like its own.
const RARE_TABLES: [(Table, Table); 10] = [
    (Table::Tombstones, Table::Tombstones),
    (Table::SetAside, Table::Records),
    (Table::Drafts, Table::Records),
    (Table::Cache, Table::Records),
    (Table::Altered, Table::Records),
    (Table::Notes, Table::Notes),
    (Table::SalvagedBuckets, Table::Buckets),
    (Table::UnmatchedBuckets, Table::Buckets),
    (Table::SalvagedTombstones, Table::Tombstones),
    (Table::SalvagedSlots, Table::Slots),
];

fn garble_row(rng: &mut fastrand::Rng, table: Table, value: &Bytes) -> Bytes {
    if table != Table::Slots {
        return garble_bytes(rng, value).into();
    }
    // One that can't be read is plain damage, and the checks read these too.
    let slot = minicbor::decode::<(Id, Slot)>(value).ok().and_then(|it| garble(rng, &it));
    slot.map_or(value.clone(), |it| codec::encode(&it).into())
}

/// Changes, moves or removes one row of a table, or all.
fn edit_a_table(rng: &mut fastrand::Rng, rows: &Rows) -> Changes {
    let table = rng.choice(BTreeSet::from_iter(rows.keys().map(|row| row.table))).unwrap_or(Table::Meta);
    let table = pick(rng, &[table, table, Table::Meta, Table::Slots]);
    let mut chosen = Vec::from_iter(rows.iter().filter(|(row, _)| row.table == table));
    if table == Table::Meta || rng.bool() {
        chosen = Vec::from_iter(rng.choice(chosen));
    }
    let (kind, same_edit) = (rng.u8(..8), rng.fork());
    let edit = |(row, value): (&Row, &Bytes)| match kind {
        0 => (*row, None),
        1 if table != Table::Slots => (Row { id: Id(rng.u128(..)), ..*row }, Some(value.clone())),
        _ => (*row, Some(garble_row(&mut same_edit.clone(), table, value))),
    };
    chosen.into_iter().map(edit).collect()
}

fn make_up_a_fact(rng: &mut fastrand::Rng) -> Changes {
    let number = other_number(rng, 1);
    let shapes = [
        codec::encode(&number),
        codec::encode(&rng.bool()),
        codec::encode(&[Span::ALL]),
        codec::encode(&[(Span::ALL, number)]),
    ];
    [(Row { table: Table::Meta, id: Id(rng.u128(..META_ROWS)) }, Some(pick(rng, &shapes).into()))].into()
}

impl World {
    pub(super) fn edit_any_row(&mut self, m: usize) {
        let (own, rng) = (self.machines[m].disk.copy(), &mut self.rng);
        let others = self.machines[rng.usize(..self.machines.len())].disk.copy();
        let mut borrow = |table, from| -> Changes {
            let rows = others.iter().filter(|(row, _)| row.table == from);
            rows.map(|(row, value)| (Row { table, ..*row }, Some(garble_row(rng, from, value)))).collect()
        };
        let (table, from) = RARE_TABLES[self.now as usize % RARE_TABLES.len()];
        let borrowed = [borrow(table, from), borrow(Table::Records, Table::Records)];
        let changes = match rng.u8(..12) {
            0 => make_up_a_fact(rng),
            1 => borrowed[0].clone(),
            2 => borrowed[1].clone(),
            3 => [Row::of_unharmed(|_| [0..=u128::MAX])].map(|(row, value)| (row, Some(value))).into(),
            _ => edit_a_table(rng, &own),
        };
        for (row, new) in &changes {
            let show = |value: Option<&Bytes>| match value.map(|it| minicbor::decode::<(Id, Slot)>(it)) {
                Some(Ok(slot)) => format!("{slot:?}"),
                _ => format!("{:02x?}", value.map(|it| &it[..])),
            };
            let id = self.machines[m].id();
            trace!(
                self,
                "{id:?} EDITED {:?} {:x}: {} to {}",
                row.table,
                row.id.0,
                show(own.get(row)),
                show(new.as_ref())
            );
        }
        self.machines[m].disk.apply(&changes);
        self.machines[m].was_altered = true;
        self.totals.plights.note(Plight::Lied);
    }
}
