//! The core's rows, as the engine's.

use std::ops::ControlFlow;

use bytes::Bytes;
use ringkeep_core::{Id, Row, Span, Store, StoreError, Table};
use ringkeep_store::{Error, Key, Patience, Reader, Writer};

use super::Result;

pub struct Engine(pub Reader);

fn key(table: Table, id: Id) -> Key {
    Key::new(table as u8, id.0)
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

impl Store for Engine {
    fn get(&self, row: Row) -> std::result::Result<Option<Bytes>, StoreError> {
        self.0.get(key(row.table, row.id), Patience::Full, Bytes::copy_from_slice).map_err(to_core)
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> std::result::Result<(), StoreError> {
        let keys = key(table, span.first)..=key(table, span.last);
        self.0
            .scan(keys, Patience::Full, |key, value| visit(Id(key.id()), Bytes::copy_from_slice(value)))
            .map_err(to_core)
    }
}
