//! Rows that are not as they were written. They count for nothing, and are kept until an operator discards them.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use minicbor::{Decode, Decoder, decode};

use super::rows::{self, Rows};
use super::{Meta, Stored};
use crate::types::{Boot, Id, Peer, Span, Table, kept};

/// A row as the store has it, whatever it holds.
pub(super) struct Raw(pub Bytes);

impl<'b, C> Decode<'b, C> for Raw {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Raw, decode::Error> {
        Ok(Raw(Bytes::copy_from_slice(decoder.input())))
    }
}

/// A row's ID from its key's, so that none replaces another, and the key's from the row's.
pub(super) fn mixed(id: Id, row: &[u8]) -> Id {
    Id(id.0 ^ xxhash_rust::xxh3::xxh3_128(row))
}

pub(super) struct Altered {
    /// How many records have been set aside. `None` if the table is empty.
    count: Option<u64>,
    is_only_memory: bool,
    /// The keys whose records may be made up, and the orderer's run that was told so.
    pub forked: BTreeMap<Id, (Peer, Boot)>,
}

impl Altered {
    pub fn load(rows: &mut Rows) -> Altered {
        let count =
            rows.has_any(Table::Altered).then(|| rows.get(Table::Meta, Meta::Altered.row()).unwrap_or(0));
        let is_only_memory = rows.get(Table::Meta, Meta::AlteredOnlyInMemory.row()).unwrap_or(false);
        Altered { count, is_only_memory, forked: BTreeMap::new() }
    }

    /// A digest shows that there was one at least.
    pub fn count(&self) -> u64 {
        self.count.map_or(0, |count| count.max(1))
    }

    /// Memory that flips makes up no write, so it is no reason to doubt what only this disk has.
    pub fn is_of_the_disk(&self) -> bool {
        self.count.is_some() && !(self.is_only_memory && kept("bad-memory-discredits-no-disk"))
    }

    pub fn keep_cached(&mut self, rows: &mut Rows, id: Id, record: Bytes) {
        let is_only_memory = self.count.is_none() || self.is_only_memory;
        self.keep(rows, id, record);
        self.set_only_memory(rows, is_only_memory);
    }

    fn set_only_memory(&mut self, rows: &mut Rows, is_so: bool) {
        if std::mem::replace(&mut self.is_only_memory, is_so) != is_so {
            rows.put(Table::Meta, Meta::AlteredOnlyInMemory.row(), &is_so);
        }
    }

    pub fn keep(&mut self, rows: &mut Rows, id: Id, record: Bytes) {
        *self.count.get_or_insert(0) += 1;
        self.keep_digest(rows, id, record);
    }

    /// For the row of a bucket whose records have changed, while it is not known which.
    pub fn keep_digest(&mut self, rows: &mut Rows, id: Id, row: Bytes) {
        self.set_only_memory(rows, false);
        rows.put(Table::Meta, Meta::Altered.row(), self.count.get_or_insert(0));
        rows.put_raw(Table::Altered, mixed(id, &row), row);
    }

    /// Sets aside the salvaged records that don't match their sums, or are no records. Returns their IDs.
    pub fn sift(&mut self, rows: &mut Rows) -> Vec<Id> {
        let mut found = Vec::new();
        rows.scan(Table::Records, Span::ALL, |id, Raw(row)| {
            found.extend(rows::decode::<Stored>(&row).is_err().then_some((id, row)));
            ControlFlow::Continue(())
        });
        let keep = |(id, row)| {
            rows.remove(Table::Records, id);
            self.keep(rows, id, row);
            id
        };
        found.into_iter().map(keep).collect()
    }
}
