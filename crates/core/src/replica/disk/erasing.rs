//! Removes the rows of a deleted key that count for nothing.

use std::ops::ControlFlow;

use bytes::Bytes;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use super::altered::{self, Raw};
use super::{Disk, rows};
use crate::replica::dropped::key_of_saved_swap;
use crate::rules::Slot;
use crate::types::{Fetch, Id, Row, Span, Table};

const STEP_ROWS: usize = 512;
const STEP_LEN: usize = 1 << 20;
/// An order's row of [`Table::Meta`] is its number above this.
const ORDER_ROWS: u128 = 1 << 64;

impl Table {
    /// The tables whose rows hold a key's value under that key's ID.
    pub const WITH_VALUES_BY_KEY: [Table; 3] = [Table::Records, Table::Drafts, Table::Cache];
    /// The others that hold values. [`key_of_row`] says whose.
    pub const WITH_VALUES_APART: [Table; 3] = [Table::SetAside, Table::Notes, Table::Altered];
}

/// The start of a stored record, which decodes even if the rest has been altered.
#[derive(Decode)]
struct Named(#[n(0)] Key);

#[derive(Decode)]
struct Key(#[n(0)] ByteVec);

/// The key whose value a row of [`Table::WITH_VALUES_APART`] holds, if it holds one.
pub fn key_of_row(row: Row, bytes: &[u8]) -> Option<Id> {
    match row.table {
        Table::Altered => Some(altered::mixed(row.id, bytes)),
        Table::Notes => key_of_saved_swap(bytes),
        _ => rows::decode(bytes).ok().map(|Named(Key(key))| Id::of_key(&key)),
    }
}

/// A search of one of the tables that keep values apart.
pub(crate) struct Search {
    table: Table,
    next: Option<Id>,
    /// The set-aside turn at its start, while it has found no row that stays.
    empties_at: Option<u64>,
}

impl Disk {
    /// Removes a key's cached row, and a record that is only a spare copy, unless they are to be kept. Returns how
    /// many went, and whether a value is left that only its range can replace. `None` while they are fetched.
    pub fn erase_spare(&mut self, id: Id, keeps_rows: bool) -> Option<(u32, bool)> {
        let is_cached = !keeps_rows && self.rows.record::<Raw>(Table::Cache, id)?.is_some();
        let is_drafted = self.rows.record::<Raw>(Table::Drafts, id)?.is_some();
        let live = self.cell(id)?.record.filter(|record| !record.is_grave());
        let is_fenced = matches!(self.slots.get(id), Some((_, Slot::Fence(_))));
        let is_spare = is_fenced && self.drafts.within(Span::point(id)).next().is_none();
        if is_cached {
            self.remove_cached(id);
        }
        let spare = live.as_ref().filter(|_| is_spare && !keeps_rows);
        if spare.is_some() {
            self.history.note_purge(Span::point(id));
            self.replace_record(id, spare, None);
        }
        self.past.forget(id);
        let is_left = is_drafted || live.is_some() && !is_spare;
        let count = u32::from(is_cached) + u32::from(spare.is_some());
        Some((count, is_left))
    }

    pub fn begin_search(&self, table: Table) -> Search {
        Search { table, next: Some(Id::MIN), empties_at: Some(self.set_aside_turn) }
    }

    pub fn saved_orders<T: for<'a> Decode<'a, ()>>(&mut self) -> Vec<T> {
        let mut orders = Vec::new();
        self.rows.scan(Table::Meta, Span::new(Id(ORDER_ROWS), Id(2 * ORDER_ROWS - 1)), |_, order| {
            orders.push(order);
            ControlFlow::Continue(())
        });
        orders
    }

    pub fn save_order(&mut self, number: u64, order: &impl Encode<()>) {
        self.rows.put(Table::Meta, Id(ORDER_ROWS + u128::from(number)), order);
    }

    pub fn remove_order(&mut self, number: u64) {
        self.rows.remove(Table::Meta, Id(ORDER_ROWS + u128::from(number)));
    }

    /// Goes through the next few rows, each with its table and key, and removes the doomed ones. `None` while they are
    /// fetched.
    pub fn erase_apart(
        &mut self,
        search: &mut Search,
        mut is_doomed: impl FnMut(Table, Id) -> bool,
    ) -> Option<()> {
        let (table, span) = (search.table, Span::new(search.next?, Id::MAX));
        let (mut found, mut count, mut len, mut next) = (Vec::new(), 0, 0, None);
        let fetch = Fetch { table, ..Fetch::records(span, STEP_ROWS, STEP_LEN) };
        self.rows.scan_records(fetch, |id, Raw(bytes)| {
            let key = key_of_row(Row { table, id }, &bytes).filter(|_| !bytes.is_empty());
            found.extend(key.filter(|key| is_doomed(table, *key)).map(|_| id));
            (count, len) = (count + 1, len + bytes.len());
            if count < STEP_ROWS && len < STEP_LEN || id == Id::MAX {
                return ControlFlow::Continue(());
            }
            next = Some(id.next());
            ControlFlow::Break(())
        })?;
        for &id in &found {
            match table {
                // The row itself is what names this node.
                Table::Altered => self.rows.put_raw(table, id, Bytes::new()),
                _ => self.rows.remove(table, id),
            }
        }
        search.empties_at.take_if(|_| found.len() < count);
        if table == Table::SetAside && next.is_none() && search.empties_at == Some(self.set_aside_turn) {
            self.has_set_aside = false;
        }
        search.next = next;
        Some(())
    }
}

impl Search {
    pub fn is_over(&self) -> bool {
        self.next.is_none()
    }
}
