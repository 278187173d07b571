//! The core's rows, as the engine's.

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use ringkeep_core::{Fetch, Id, Row, Span, Store, StoreError, Table};
use ringkeep_store::{Error, Key, Patience, Reader, Writer};

use super::Result;

#[derive(Clone)]
pub struct Engine(pub Reader);

fn key(table: Table, id: Id) -> Key {
    Key::new(table as u8, id.0)
}

fn keys(table: Table, span: Span) -> RangeInclusive<Key> {
    key(table, span.first)..=key(table, span.last)
}

pub(super) fn all_keys_of(table: Table) -> RangeInclusive<Key> {
    keys(table, Span::ALL)
}

/// Writes all the rows or none, and syncs them.
pub fn commit<'a>(
    writer: &mut Writer,
    rows: impl IntoIterator<Item = (&'a Row, &'a Option<Bytes>)>,
) -> Result<()> {
    writer.commit(rows.into_iter().map(|(row, value)| (key(row.table, row.id), value.as_deref())))
}

pub fn to_core(error: Error) -> StoreError {
    match error {
        Error::Damaged(what) => StoreError::Damaged(what),
        Error::Unreadable(what) => StoreError::Unreadable(what),
        Error::Failed(what) => StoreError::Failed(what),
        Error::Cold => StoreError::Failed(error.to_string()),
    }
}

impl Engine {
    /// Reads the rows, so that they are warm, and drops them.
    pub fn fetch(&self, Fetch { table, span, mut limit, mut len_max, is_background }: Fetch) -> Result<()> {
        if span.first == span.last {
            return self.0.get(key(table, span.first), Patience::Fetching, |_| ()).map(drop);
        }
        let patience = if is_background { Patience::Streaming } else { Patience::Fetching };
        self.0.scan(keys(table, span), patience, |_, value| {
            (limit, len_max) = (limit.saturating_sub(1), len_max.saturating_sub(value.len()));
            if limit.min(len_max) > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })
    }

    pub fn is_empty(&self) -> Result<bool> {
        let mut is_empty = true;
        self.0.scan(key(Table::Meta, Id::MIN)..=key(Table::Cache, Id::MAX), Patience::Full, |_, _| {
            is_empty = false;
            ControlFlow::Break(())
        })?;
        Ok(is_empty)
    }

    fn read(&self, row: Row, patience: Patience) -> Result<Option<Bytes>> {
        self.0.get(key(row.table, row.id), patience, Bytes::copy_from_slice)
    }

    fn visit(&self, table: Table, span: Span, patience: Patience, visit: Visitor) -> Result<()> {
        self.0.scan(keys(table, span), patience, |key, value| {
            visit(Id(key.id()), Bytes::copy_from_slice(value))
        })
    }
}

type Visitor<'a> = &'a mut dyn FnMut(Id, Bytes) -> ControlFlow<()>;
type Read<T> = std::result::Result<T, StoreError>;

fn unless_cold<T>(read: Result<T>) -> Option<Read<T>> {
    (!matches!(read, Err(Error::Cold))).then(|| read.map_err(to_core))
}

impl Store for Engine {
    fn get(&self, row: Row) -> Read<Option<Bytes>> {
        self.read(row, Patience::Full).map_err(to_core)
    }

    fn scan(&self, table: Table, span: Span, visit: Visitor) -> Read<()> {
        self.visit(table, span, Patience::Full, visit).map_err(to_core)
    }

    fn get_if_warm(&self, row: Row) -> Option<Read<Option<Bytes>>> {
        unless_cold(self.read(row, Patience::None))
    }

    fn scan_if_warm(&self, table: Table, span: Span, visit: Visitor) -> Option<Read<()>> {
        unless_cold(self.visit(table, span, Patience::None, visit))
    }
}
