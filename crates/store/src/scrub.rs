//! Finds damage in rows that nobody reads, and under pages that memory still has sound.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Result;
use crate::cursor::Cursor;
use crate::files::{Name, NamedFile, Patience, reading};
use crate::keeper::Keeper;
use crate::key::Key;
use crate::manifest::{self, Manifest};
use crate::table::Table;
use crate::view::View;

/// The system keeps a file in pieces of up to this length, and drops only whole ones. No row is longer.
const STRETCH_LEN: u64 = 2 << 20;
const READ_LEN: usize = 256 << 10;

/// One pass over the store. It goes by key, so merges don't disturb it.
#[derive(Default)]
pub struct Scrub {
    next: Key,
    refreshed_to: BTreeMap<Name, u64>,
}

impl Scrub {
    /// Reads about `budget` bytes, and says whether the pass is over.
    pub fn step(&mut self, keeper: &Keeper, budget: u64) -> Result<bool> {
        let view = keeper.reader.view();
        self.refresh_ahead(&view, budget)?;
        let mut cursor = Cursor::new(&view.journals, &view.runs, self.next, Patience::Full)?;
        while let Some(key) = cursor.key() {
            if cursor.passed >= budget {
                self.next = key;
                return Ok(false);
            }
            cursor.check()?;
            cursor.advance()?;
        }
        view.tables().try_for_each(Table::check_index)?;
        keeper.folder.open(manifest::NAME).map_err(reading(manifest::NAME))?.uncache(0..STRETCH_LEN)?;
        Manifest::read(&*keeper.folder).map(|_| true)
    }

    /// All that a step could reach.
    fn refresh_ahead(&mut self, view: &View, budget: u64) -> Result<()> {
        for journal in &view.journals {
            if !self.refreshed_to.contains_key(&journal.file.name) {
                let len = journal.index.read().len;
                self.refresh(&journal.file, 0..len)?;
            }
        }
        for run in &view.runs {
            // The last row may end well past the budget.
            let mut left = budget + STRETCH_LEN;
            for table in run.tables_from(self.next) {
                let start = u64::from(table.block_from(self.next).start);
                let Some(rest) = left.checked_sub(u64::from(table.listing.rows_len) - start) else {
                    self.refresh(&table.file, start..start + left)?;
                    break;
                };
                self.refresh(&table.file, start..table.listing.len.into())?;
                left = rest;
            }
        }
        Ok(())
    }

    /// Replaces what memory has of these bytes with what the device has, once in a pass. Each stretch is read back at
    /// once, or a busy node's requests would wait for the device, a row at a time, until the pass had come by.
    fn refresh(&mut self, file: &NamedFile, bytes: Range<u64>) -> Result<()> {
        let (next, mut buffer) = (self.refreshed_to.entry(file.name).or_default(), Vec::new());
        *next = (*next).max(bytes.start - bytes.start % STRETCH_LEN);
        while *next < bytes.end {
            file.file.uncache(*next..*next + STRETCH_LEN)?;
            let end = file.file.size()?.min(*next + STRETCH_LEN);
            for offset in (*next..end).step_by(READ_LEN) {
                buffer.resize(READ_LEN.min((end - offset) as usize), 0);
                // The pass finds out whether a page that can't be read has a row on it.
                _ = file.read(offset, &mut buffer, Patience::Full);
            }
            *next += STRETCH_LEN;
        }
        Ok(())
    }
}
