//! Finds damage in rows that nobody reads, and under pages that memory still has sound.

use std::collections::BTreeSet;

use crate::Result;
use crate::cursor::Cursor;
use crate::files::{Name, Patience, reading};
use crate::keeper::Keeper;
use crate::key::Key;
use crate::manifest::{self, Manifest};
use crate::table::Table;
use crate::view::View;

/// One pass over the store. It goes by key, so merges don't disturb it.
#[derive(Default)]
pub struct Scrub {
    next: Key,
    uncached: BTreeSet<Name>,
}

impl Scrub {
    /// Reads about `budget` bytes, and says whether the pass is over.
    pub fn step(&mut self, keeper: &Keeper, budget: u64) -> Result<bool> {
        let view = keeper.reader.view();
        self.uncache(&view, budget)?;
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
        keeper.folder.open(manifest::NAME).map_err(reading(manifest::NAME))?.uncache()?;
        Manifest::read(&*keeper.folder).map(|_| true)
    }

    /// Once in a pass for each file, when a step could reach it, so that only a little of the store is cold at a time.
    fn uncache(&mut self, view: &View, budget: u64) -> Result<()> {
        let mut files: Vec<_> = view.journals.iter().map(|journal| &journal.file).collect();
        for run in &view.runs {
            let mut ahead = 0;
            for (place, table) in run.tables_from(self.next).iter().enumerate() {
                files.extend((ahead <= budget).then_some(&table.file));
                // The pass may be at the very end of the first.
                ahead += if place == 0 { 0 } else { u64::from(table.listing.rows_len) };
            }
        }
        let mut new = files.into_iter().filter(|file| self.uncached.insert(file.name));
        Ok(new.try_for_each(|file| file.file.uncache())?)
    }
}
