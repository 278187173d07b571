//! The store, seen through the writes that have yet to reach it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::altered::Raw;
use super::fetches::Fetches;
use crate::types::{Batch, Fetch, Id, Row, Span, Store, StoreError, Table, codec};

/// About what a removal takes in the store.
const REMOVAL_LEN: usize = 32;

/// Numbers the batches. What was written in one may be shown once it is synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Barrier(u64);

pub(crate) struct Rows {
    store: Box<dyn Store>,
    /// Of this run's prints.
    pub(super) key: u64,
    open: BTreeMap<Row, Option<Bytes>>,
    open_len: usize,
    syncing: Option<Batch>,
    synced: Barrier,
    pub(super) fetches: Fetches,
    /// The first failed read. Reads go on as if the row were missing, so the node must say no more.
    pub fault: Option<StoreError>,
}

pub(crate) fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T, StoreError> {
    minicbor::decode(bytes).map_err(|error| StoreError::Damaged(error.to_string()))
}

/// A row, and the print of its bytes.
pub(super) struct Printed<T>(pub T, pub u32);

fn print(row: &[u8], key: u64) -> u32 {
    xxh3_64_with_seed(row, key) as u32
}

pub(crate) trait FromRow: Sized {
    fn from_row(bytes: &[u8], key: u64) -> Result<Self, StoreError>;
}

impl<T: for<'a> Decode<'a, ()>> FromRow for T {
    fn from_row(bytes: &[u8], _: u64) -> Result<T, StoreError> {
        decode(bytes)
    }
}

impl<T: FromRow> FromRow for Printed<T> {
    fn from_row(bytes: &[u8], key: u64) -> Result<Printed<T>, StoreError> {
        Ok(Printed(T::from_row(bytes, key)?, print(bytes, key)))
    }
}

impl Rows {
    pub fn new(store: Box<dyn Store>, key: u64) -> Rows {
        Rows {
            store,
            key,
            open: BTreeMap::new(),
            open_len: 0,
            syncing: None,
            synced: Barrier(0),
            fetches: Fetches::default(),
            fault: None,
        }
    }

    fn note<T>(&mut self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.fault.get_or_insert(error)).ok()
    }

    /// It may wait for the device, so it is for a node that starts.
    pub fn get<T: for<'a> Decode<'a, ()>>(&mut self, table: Table, id: Id) -> Option<T> {
        let row = Row { table, id };
        let bytes = match self.unsynced(row) {
            Some(unsynced) => unsynced.clone(),
            None => self.note(self.store.get(row))?,
        };
        self.note(decode(&bytes?))
    }

    fn unsynced(&self, row: Row) -> Option<&Option<Bytes>> {
        self.open.get(&row).or_else(|| self.syncing.as_ref()?.get(&row))
    }

    /// `None` while the row is fetched.
    pub fn record<T: FromRow>(&mut self, table: Table, id: Id) -> Option<Option<T>> {
        let (row, span) = (Row { table, id }, Span::point(id));
        let read = match self.unsynced(row) {
            Some(unsynced) => Ok(unsynced.clone()),
            None => {
                if self.fetches.wait_if_under_way(span) {
                    return None;
                }
                self.store.get_if_warm(row).or_else(|| {
                    self.fetches.begin(Fetch { table, ..Fetch::all(span) });
                    None
                })?
            }
        };
        Some(self.note(read).flatten().and_then(|bytes| self.note(T::from_row(&bytes, self.key))))
    }

    /// Visits records until `visit` breaks, which should be about where `fetch` ends. `None` while they are fetched,
    /// though the first may have been visited.
    pub fn scan_records<T: FromRow>(
        &mut self,
        fetch: Fetch,
        mut visit: impl FnMut(Id, T) -> ControlFlow<()>,
    ) -> Option<()> {
        if fetch.span.first == fetch.span.last {
            // A single row is fetched as one, which would not warm a scan.
            return self
                .record(fetch.table, fetch.span.first)
                .map(|row| _ = row.map(|row| visit(fetch.span.first, row)));
        } else if self.fetches.wait_if_under_way(fetch.span) {
            return None;
        }
        let (mut count, mut len) = (0, 0);
        let scanned = self.scan_with(fetch.table, fetch.span, visit, |store, visit| {
            store.scan_if_warm(fetch.table, fetch.span, &mut |id, stored| {
                (count, len) = (count + 1, len + stored.len());
                visit(id, stored)
            })
        });
        self.fetches.gate.note_read(count, len);
        if scanned.is_none() {
            // Rows are longer than their records, and some may have been removed since. So the fetch goes further.
            let (limit, len_max) = (fetch.limit.max(2 * count), fetch.len_max.max(2 * len));
            self.fetches.begin(Fetch { limit, len_max: len_max.saturating_add(len_max / 4), ..fetch });
        }
        scanned
    }

    /// It may wait for the device, so it is for a node that starts.
    pub fn scan<T: FromRow>(
        &mut self,
        table: Table,
        span: Span,
        visit: impl FnMut(Id, T) -> ControlFlow<()>,
    ) {
        self.scan_with(table, span, visit, |store, visit| Some(store.scan(table, span, visit)));
    }

    fn scan_with<T: FromRow>(
        &mut self,
        table: Table,
        span: Span,
        mut visit: impl FnMut(Id, T) -> ControlFlow<()>,
        scan: impl FnOnce(
            &dyn Store,
            &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
        ) -> Option<Result<(), StoreError>>,
    ) -> Option<()> {
        let rows = Row { table, id: span.first }..=Row { table, id: span.last };
        let layers = self.syncing.iter().map(|batch| &**batch).chain([&self.open]);
        let unsynced: BTreeMap<Id, &Option<Bytes>> =
            layers.flat_map(|layer| layer.range(rows.clone())).map(|(row, bytes)| (row.id, bytes)).collect();
        let mut unsynced = unsynced.into_iter().peekable();

        let mut damage = Ok(());
        let mut flow = ControlFlow::Continue(());
        let mut emit = |id: Id, bytes: &Option<Bytes>| {
            if let (Some(bytes), true) = (bytes, flow.is_continue()) {
                flow = T::from_row(bytes, self.key).map(|value| visit(id, value)).unwrap_or_else(|error| {
                    damage = Err(error);
                    ControlFlow::Break(())
                });
            }
            flow
        };
        let read = scan(&*self.store, &mut |id, stored| {
            while let Some((earlier, bytes)) = unsynced.next_if(|(other, _)| *other < id) {
                emit(earlier, bytes)?;
            }
            emit(id, unsynced.next_if(|(other, _)| *other == id).map_or(&Some(stored), |(_, bytes)| bytes))
        })?;
        let _ = unsynced.try_for_each(|(id, bytes)| emit(id, bytes));
        drop(unsynced);
        self.note(read.and(damage));
        Some(())
    }

    /// For a node that starts.
    pub fn has_any(&mut self, table: Table) -> bool {
        let mut has_any = false;
        self.scan(table, Span::ALL, |_, _: Raw| {
            has_any = true;
            ControlFlow::Break(())
        });
        has_any
    }

    /// Every row of a table that is small enough to keep in memory.
    pub fn load<T: for<'a> Decode<'a, ()>>(&mut self, table: Table) -> BTreeMap<Id, T> {
        let mut all = BTreeMap::new();
        self.scan(table, Span::ALL, |id, value| {
            all.insert(id, value);
            ControlFlow::Continue(())
        });
        all
    }

    pub fn put<T: Encode<()>>(&mut self, table: Table, id: Id, value: &T) {
        self.put_raw(table, id, codec::encode(value).into());
    }

    /// Returns the row's print.
    pub fn put_printed<T: Encode<()>>(&mut self, table: Table, id: Id, value: &T) -> u32 {
        let bytes = codec::encode(value);
        let print = print(&bytes, self.key);
        self.put_raw(table, id, bytes.into());
        print
    }

    pub fn put_raw(&mut self, table: Table, id: Id, bytes: Bytes) {
        self.open_len += bytes.len();
        self.open.insert(Row { table, id }, Some(bytes));
    }

    pub fn remove(&mut self, table: Table, id: Id) {
        self.open_len += REMOVAL_LEN;
        self.open.insert(Row { table, id }, None);
    }

    /// The batch that a write made now will be in.
    pub fn open_barrier(&self) -> Barrier {
        Barrier(self.synced.0 + 1 + u64::from(self.syncing.is_some()))
    }

    /// The batch with the latest write to a row.
    pub fn barrier(&self, table: Table, id: Id) -> Barrier {
        let row = Row { table, id };
        if self.open.contains_key(&row) {
            self.open_barrier()
        } else {
            Barrier(
                self.synced.0
                    + u64::from(self.syncing.as_ref().is_some_and(|batch| batch.contains_key(&row))),
            )
        }
    }

    /// The batch with the latest write to any row.
    pub fn latest_barrier(&self) -> Barrier {
        Barrier(self.open_barrier().0 - u64::from(self.open.is_empty()))
    }

    /// Whether the next batch has a row of a table.
    pub fn has_open(&self, table: Table) -> bool {
        self.open.range(Row { table, id: Id::MIN }..=Row { table, id: Id::MAX }).next().is_some()
    }

    pub fn is_synced(&self, barrier: Barrier) -> bool {
        barrier <= self.synced
    }

    pub fn is_syncing(&self) -> bool {
        self.syncing.is_some()
    }

    /// The bytes that wait for the next batch.
    pub fn backlog(&self) -> usize {
        self.open_len
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        if self.open.is_empty() || self.is_syncing() || self.fault.is_some() {
            return None;
        }
        self.open_len = 0;
        self.syncing = Some(Arc::new(std::mem::take(&mut self.open)));
        self.syncing.clone()
    }

    pub fn note_synced(&mut self) {
        if self.syncing.take().is_some() {
            self.synced.0 += 1;
        }
    }
}
