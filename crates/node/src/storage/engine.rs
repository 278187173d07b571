//! The core's rows, as the engine's.

use std::ops::ControlFlow;

use bytes::Bytes;
use ringkeep_core::{Fetch, Id, Row, Span, Store, StoreError, Table};
use ringkeep_store::{Error, Key, Patience, Reader, Writer};

use super::Result;

#[derive(Clone)]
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

impl Engine {
    /// Reads the rows and drops them.
    pub fn fetch(&self, Fetch { span, mut limit, mut len_max }: Fetch, patience: Patience) -> Result<()> {
        let keys = key(Table::Records, span.first)..=key(Table::Records, span.last);
        if span.first == span.last {
            return self.0.get(*keys.start(), patience, |_| ()).map(drop);
        }
        self.0.scan(keys, patience, |_, value| {
            (limit, len_max) = (limit.saturating_sub(1), len_max.saturating_sub(value.len()));
            if limit.min(len_max) > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })
    }
}

impl Store for Engine {
    fn get(&self, row: Row) -> std::result::Result<Option<Bytes>, StoreError> {
        self.get_if_warm(row).unwrap_or_else(|| {
            tracing::debug!("waiting for the disk to read {row:?}");
            self.0.get(key(row.table, row.id), Patience::Full, Bytes::copy_from_slice).map_err(to_core)
        })
    }

    fn get_if_warm(&self, row: Row) -> Option<std::result::Result<Option<Bytes>, StoreError>> {
        match self.0.get(key(row.table, row.id), Patience::None, Bytes::copy_from_slice) {
            Err(Error::Cold) => None,
            read => Some(read.map_err(to_core)),
        }
    }

    fn is_warm(&self, fetch: Fetch) -> bool {
        self.fetch(fetch, Patience::None) != Err(Error::Cold)
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> std::result::Result<(), StoreError> {
        let mut visited = None;
        let mut scan = |patience| {
            let keys = visited.unwrap_or(key(table, span.first))..=key(table, span.last);
            self.0.scan(keys, patience, |key, value| match visited.replace(key) {
                Some(same) if same == key => ControlFlow::Continue(()),
                _ => visit(Id(key.id()), Bytes::copy_from_slice(value)),
            })
        };
        let scanned = scan(Patience::None).or_else(|_| {
            tracing::debug!("waiting for the disk to read {table:?} in {span:?}");
            scan(Patience::Full)
        });
        scanned.map_err(to_core)
    }
}
