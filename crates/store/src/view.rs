//! The files that are in use at one moment, and reads of them.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::RwLock;

use crate::Result;
use crate::cursor::Cursor;
use crate::files::{Name, NamedFile, Patience};
use crate::filter::Probe;
use crate::journal::Journal;
use crate::key::Key;
use crate::policy::Limits;
use crate::row::Header;
use crate::table::{BLOCK_LEN, Table};

/// Tables in the order of their keys, with no key in two.
#[derive(Clone, Default)]
pub(crate) struct Run {
    /// Rows below it are void: a merge has moved them to a newer run, or dropped them.
    pub floor: Key,
    pub tables: Vec<Arc<Table>>,
}

impl Run {
    pub fn tables_from(&self, key: Key) -> &[Arc<Table>] {
        &self.tables[self.tables.partition_point(|table| table.listing.last < key)..]
    }

    pub fn find(&self, key: Key, probe: Probe) -> Option<(&Table, Range<u32>)> {
        let table = self.tables_from(key).first().filter(|_| key >= self.floor)?;
        Some((table, table.find(key, probe)?))
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| u64::from(table.listing.len)).sum()
    }
}

/// Each list is oldest first, and any journal is newer than any run.
#[derive(Clone)]
pub(crate) struct View {
    pub runs: Vec<Run>,
    pub journals: Vec<Arc<Journal>>,
}

impl View {
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.runs.iter().flat_map(|run| &run.tables).map(|table| &**table)
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<NamedFile>> {
        self.tables().map(|table| &table.file).chain(self.journals.iter().map(|journal| &journal.file))
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.files().map(|file| file.name)
    }

    pub fn newest_journal(&self) -> &Journal {
        self.journals.last().expect("there is always a journal")
    }
}

/// What the store takes on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub table_bytes: u64,
    pub journal_bytes: u64,
    /// What flushing the journals would write.
    pub flush_bytes: u64,
    /// The most that a merge writes before it frees as much.
    pub merge_bytes: u64,
    /// The part of that which it needs even if it works in place.
    pub merge_step_bytes: u64,
    pub runs: usize,
    /// The newest journal's share of its limits, in percent. From 100 the [`crate::Keeper`] has work, and writers
    /// should wait for it if that grows by much.
    pub journal_fill: u64,
}

/// Reads what has been committed. Clones read the same store.
#[derive(Clone)]
pub struct Reader {
    pub(crate) view: Arc<RwLock<Arc<View>>>,
    pub(crate) limits: Limits,
    pub(crate) is_cramped: Arc<AtomicBool>,
    pub(crate) rows_moved: Arc<AtomicU64>,
}

impl Reader {
    pub(crate) fn view(&self) -> Arc<View> {
        Arc::clone(&self.view.read())
    }

    /// A store that is short of room keeps short journals and little garbage, at the cost of more rewriting.
    pub fn set_cramped(&self, is_cramped: bool) {
        self.is_cramped.store(is_cramped, Ordering::Relaxed);
    }

    pub(crate) fn is_cramped(&self) -> bool {
        self.is_cramped.load(Ordering::Relaxed)
    }

    /// How many rows flushes and merges have gone through. While it rises, the disk answers.
    pub fn rows_moved(&self) -> u64 {
        self.rows_moved.load(Ordering::Relaxed)
    }

    /// Gives the row's value to `take`, if there is one.
    pub fn get<T>(&self, key: Key, patience: Patience, take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let (view, probe) = (self.view(), Probe::of(key));
        let in_journals = view.journals.iter().rev().filter_map(|journal| {
            journal.find(key, probe).map(|place| (&journal.file, place.offset..place.offset + place.len))
        });
        let in_runs = view.runs.iter().rev().filter_map(|run| run.find(key, probe));
        let (mut short, mut long) = ([0; BLOCK_LEN], Vec::new());
        for (file, stretch) in in_journals.chain(in_runs.map(|(table, block)| (&table.file, block))) {
            let bytes = short.get_mut(..stretch.len()).unwrap_or_else(|| {
                long = vec![0; stretch.len()];
                &mut long
            });
            file.read(stretch.start.into(), bytes, patience)?;
            if let Some(value) = value_in(file, stretch.start.into(), bytes, key)? {
                return Ok(value.map(take));
            }
        }
        Ok(None)
    }

    /// Visits the rows within `keys`, in order, until `visit` breaks.
    pub fn scan(
        &self,
        keys: RangeInclusive<Key>,
        patience: Patience,
        mut visit: impl FnMut(Key, &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let view = self.view();
        let mut cursor = Cursor::new(&view.journals, &view.runs, *keys.start(), patience)?;
        while let Some(key) = cursor.key().filter(|key| key <= keys.end()) {
            if cursor.row()?.value().is_some_and(|value| visit(key, value).is_break()) {
                break;
            }
            cursor.advance()?;
        }
        Ok(())
    }

    pub fn usage(&self) -> Usage {
        let view = self.view();
        let table_bytes = view.runs.iter().map(Run::bytes).sum();
        let longest = |run: &Run| run.tables.iter().map(|table| u64::from(table.listing.len)).max();
        // A merge holds one partly used table of each run, and the table that it writes.
        let held = view.runs.iter().filter_map(longest).sum::<u64>();
        Usage {
            table_bytes,
            journal_bytes: view.journals.iter().map(|journal| journal.index.read().len).sum(),
            flush_bytes: view.journals.iter().map(|journal| journal.index.read().rows_len).sum(),
            merge_bytes: (held + self.limits.table_len(table_bytes)).min(table_bytes),
            merge_step_bytes: self.limits.table_len(table_bytes).min(table_bytes),
            runs: view.runs.len(),
            journal_fill: self.journal_fill(),
        }
    }

    /// [`Usage::journal_fill`], which is quick to get alone.
    pub fn journal_fill(&self) -> u64 {
        let view = self.view();
        let index = view.newest_journal().index.read();
        (100 * index.len / self.limits.journal_len(self.is_cramped()))
            .max((100 * index.places.len() / self.limits.journal_rows) as u64)
    }
}

/// Looks through the rows in `bytes`, which are from `offset`. `Some(None)` is a removal.
pub(crate) fn value_in<'a>(
    file: &NamedFile,
    offset: u64,
    bytes: &'a [u8],
    key: Key,
) -> Result<Option<Option<&'a [u8]>>> {
    let mut at = 0;
    while at < bytes.len() {
        let damaged = || file.damaged(offset + at as u64);
        let header = Header::decode(&bytes[at..], file.name.salt, offset + at as u64).ok_or_else(damaged)?;
        if header.key == key {
            return Ok(Some(header.row(&bytes[at..]).ok_or_else(damaged)?.value()));
        }
        at += header.row_len();
    }
    Ok(None)
}
