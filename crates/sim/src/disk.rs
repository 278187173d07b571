//! A disk in memory, whose batch in flight may show to reads or not, and may survive a crash or not.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

use bytes::Bytes;
use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::{Batch, Fetch, Id, Row, Span, Store, StoreError, Table};

const FETCHES_KEPT: usize = 64;

pub type Rows = BTreeMap<Row, Bytes>;

pub(crate) fn holding_in(row: &Row, value: &[u8]) -> Option<(Span, Holding)> {
    if row.table != Table::Slots {
        return None;
    }
    match minicbor::decode(value).expect("a row of slots is a last ID and a slot") {
        (last, Slot::Held(holding)) => Some((Span::new(row.id, last), holding)),
        _ => None,
    }
}

/// Since a test last took them.
#[derive(Debug, Default)]
pub struct Reads {
    pub fetches_begun: usize,
    /// By scans of records.
    pub rows: usize,
    pub longest_scan_len: usize,
}

#[derive(Default)]
struct Platter {
    rows: Rows,
    /// Makes every read of a record fail its checksum.
    damaged: bool,
    /// Half of all reads would wait for the device, unless theirs was among the latest fetches.
    is_cold: bool,
    fetched: VecDeque<Span>,
    fetches_kept: Option<usize>,
    fetches: usize,
    /// Whether a read has failed, which the node may act on after the damage has gone.
    has_failed: AtomicBool,
}

impl Platter {
    fn is_warm(&self, span: Span) -> bool {
        !self.is_cold || span.first.0.count_ones().is_multiple_of(2) || self.fetched.contains(&span)
    }

    fn write(&mut self, row: Row, value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.rows.insert(row, value),
            None => self.rows.remove(&row),
        }
    }
}

/// The node's view of a [`Disk`].
#[derive(Clone, Default)]
struct Reader(Arc<RwLock<Platter>>, Arc<Mutex<Reads>>);

impl Reader {
    fn read(&self) -> RwLockReadGuard<'_, Platter> {
        self.0.read().expect("no writer panics")
    }

    fn write(&self) -> RwLockWriteGuard<'_, Platter> {
        self.0.write().expect("no writer panics")
    }

    fn reads(&self) -> MutexGuard<'_, Reads> {
        self.1.lock().expect("no reader panics")
    }

    fn checked(&self, table: Table) -> Result<RwLockReadGuard<'_, Platter>, StoreError> {
        let platter = self.read();
        if platter.damaged && table == Table::Records {
            platter.has_failed.store(true, Ordering::Relaxed);
            return Err(StoreError::Damaged("a simulated bad checksum".into()));
        }
        Ok(platter)
    }
}

impl Store for Reader {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError> {
        Ok(self.checked(row.table)?.rows.get(&row).cloned())
    }

    fn get_if_warm(&self, row: Row) -> Option<Result<Option<Bytes>, StoreError>> {
        let is_warm = self.read().is_warm(Span::point(row.id));
        is_warm.then(|| self.get(row))
    }

    fn scan_if_warm(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Option<Result<(), StoreError>> {
        let is_warm = self.read().is_warm(span);
        is_warm.then(|| self.scan(table, span, visit))
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let platter = self.checked(table)?;
        let mut rows = platter.rows.range(Row { table, id: span.first }..=Row { table, id: span.last });
        let (mut count, mut len) = (0, 0);
        let _ = rows.try_for_each(|(row, value)| {
            (count, len) = (count + 1, len + value.len());
            visit(row.id, value.clone())
        });
        if table == Table::Records {
            let mut reads = self.reads();
            (reads.rows, reads.longest_scan_len) = (reads.rows + count, reads.longest_scan_len.max(len));
        }
        Ok(())
    }
}

enum InFlight {
    Hidden(Batch),
    /// Already readable. These are the rows as they were.
    Showing(BTreeMap<Row, Option<Bytes>>),
}

#[derive(Default)]
pub struct Disk {
    reader: Reader,
    in_flight: Option<InFlight>,
}

impl Disk {
    pub fn holding(rows: Rows) -> Disk {
        Disk {
            reader: Reader(Arc::new(RwLock::new(Platter { rows, ..Platter::default() })), Arc::default()),
            in_flight: None,
        }
    }

    pub(crate) fn store(&self) -> Box<dyn Store> {
        Box::new(self.reader.clone())
    }

    pub(crate) fn apply(&mut self, batch: &BTreeMap<Row, Option<Bytes>>) {
        let mut platter = self.reader.write();
        for (row, value) in batch {
            platter.write(*row, value.clone());
        }
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.in_flight.is_some()
    }

    pub(crate) fn begin_sync(&mut self, batch: Batch, shows_early: bool) {
        self.in_flight = Some(if shows_early {
            let mut platter = self.reader.write();
            InFlight::Showing(
                batch.iter().map(|(row, value)| (*row, platter.write(*row, value.clone()))).collect(),
            )
        } else {
            InFlight::Hidden(batch)
        });
    }

    pub(crate) fn end_sync(&mut self, kept: bool) {
        match self.in_flight.take() {
            Some(InFlight::Hidden(batch)) if kept => self.apply(&batch),
            Some(InFlight::Showing(before)) if !kept => self.apply(&before),
            _ => {}
        }
    }

    pub fn set_damaged(&mut self, damaged: bool) {
        self.reader.write().damaged = damaged;
    }

    pub(crate) fn note_fetched(&mut self, fetch: Fetch) {
        let Platter { fetched, fetches_kept, fetches, .. } = &mut *self.reader.write();
        fetched.push_front(fetch.span);
        fetched.truncate(fetches_kept.unwrap_or(FETCHES_KEPT));
        *fetches += 1;
    }

    pub fn reads(&self) -> MutexGuard<'_, Reads> {
        self.reader.reads()
    }

    /// How many have ended.
    pub fn fetches(&self) -> usize {
        self.reader.read().fetches
    }

    /// Leaves room in memory for only so many, as long values would.
    pub fn keep_fetches(&mut self, count: usize) {
        self.reader.write().fetches_kept = Some(count);
    }

    pub fn set_cold(&mut self, is_cold: bool) {
        self.reader.write().is_cold = is_cold;
    }

    pub fn has_failed(&self) -> bool {
        self.reader.read().has_failed.load(Ordering::Relaxed)
    }

    pub fn is_damaged(&self) -> bool {
        self.reader.read().damaged
    }

    /// The row as a power cut would leave it.
    pub fn synced(&self, row: Row) -> Option<Bytes> {
        match &self.in_flight {
            Some(InFlight::Showing(before)) if before.contains_key(&row) => before[&row].clone(),
            _ => self.reader.read().rows.get(&row).cloned(),
        }
    }

    /// What a backup taken now would hold.
    pub fn copy(&self) -> Rows {
        self.reader.read().rows.clone()
    }

    /// What the real node saves from a damaged store.
    pub fn salvage(&self) -> Rows {
        let kept = |(row, value): (Row, Bytes)| {
            let (_, table) = Table::SALVAGED.into_iter().find(|(from, _)| *from == row.table)?;
            Some((Row { table, ..row }, value))
        };
        self.copy().into_iter().filter_map(kept).collect()
    }

    pub(crate) fn is_fenced(&self, id: Id) -> bool {
        let slots = Row { table: Table::Slots, id: Id::MIN }..=Row { table: Table::Slots, id };
        let slot = self.reader.read().rows.range(slots).next_back().map(|(_, value)| minicbor::decode(value));
        matches!(slot, Some(Ok((last, Slot::Fence(_)))) if id <= last)
    }

    /// The spans that it holds, synced or not.
    pub fn holdings(&self) -> Vec<(Span, Holding)> {
        let all = Row { table: Table::Slots, id: Id::MIN }..=Row { table: Table::Slots, id: Id::MAX };
        self.reader.read().rows.range(all).filter_map(|(row, value)| holding_in(row, value)).collect()
    }

    pub fn ids(&self, table: Table) -> Vec<Id> {
        let all = Row { table, id: Id::MIN }..=Row { table, id: Id::MAX };
        self.reader.read().rows.range(all).map(|(row, _)| row.id).collect()
    }
}
