//! Finds damage in rows that nobody reads.

use crate::Result;
use crate::cursor::Cursor;
use crate::files::Patience;
use crate::keeper::Keeper;
use crate::key::Key;
use crate::manifest::Manifest;
use crate::table::Table;

/// One pass over the store. It goes by key, so merges don't disturb it.
#[derive(Default)]
pub struct Scrub {
    next: Key,
}

impl Scrub {
    /// Reads about `budget` bytes, and says whether the pass is over.
    pub fn step(&mut self, keeper: &Keeper, budget: u64) -> Result<bool> {
        let view = keeper.reader.view();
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
        Manifest::read(&*keeper.folder).map(|_| true)
    }
}
