//! Going on when the disk has less room than a flush or a step of a merge takes.
//!
//! A merge then writes tables that fit, and makes holes of the rows that it has moved. So it works in place, and all that
//! it drops is room gained. No read reaches a hole, since the manifest's floors have voided those rows.

use std::ops::Range;
use std::time::Duration;

use crate::Result;
use crate::journal::PAGE;
use crate::keeper::Keeper;
use crate::view::{Run, View};

/// For manifests, and for a table's last row.
const SLACK_TABLE_PARTS: u64 = 4;
/// A table takes one part in so many of the room that is left.
const ROOM_PARTS: u64 = 3;
/// Garbage may lie late in the order, and tables shorten until it is reached. So it must be many times the waste.
const GAIN_MIN: u64 = 8;
const READER_POLL: Duration = Duration::from_millis(1);

/// Each table wastes about a page, so very short ones could use up more room than their merge frees.
pub(crate) fn pays(view: &View, inputs: &Range<usize>, garbage: u64, squeezed_len: Option<u64>) -> bool {
    let Some(table_len) = squeezed_len else { return true };
    let tables = view.runs[inputs.clone()].iter().map(Run::bytes).sum::<u64>() / table_len.max(1);
    // Garbage is counted for the whole store, and only a merge of all runs is sure to drop it.
    let freed = if inputs.start == 0 { garbage } else { 0 };
    tables * PAGE as u64 <= freed / GAIN_MIN + table_len / SLACK_TABLE_PARTS
}

impl Keeper {
    /// Merges until `len` bytes are free, or no garbage is left.
    pub(crate) fn make_room(&mut self, len: u64) -> Result<()> {
        while self.room_if_under(len)?.is_some() && self.merge(Some(0), false)? {}
        Ok(())
    }

    /// How long a merge's next table may be, if that is less than usual.
    pub(crate) fn squeezed_table_len(&mut self) -> Result<Option<u64>> {
        let usual = self.table_len();
        let need = usual.min(self.reader.usage().table_bytes) + usual / SLACK_TABLE_PARTS;
        Ok(self.room_if_under(need)?.map(|room| room / ROOM_PARTS))
    }

    fn room_if_under(&mut self, len: u64) -> Result<Option<u64>> {
        if self.folder.room_if_under(len)?.is_none() {
            return Ok(None);
        }
        // An earlier view has lower floors.
        while self.earlier_views.iter().any(|view| view.strong_count() > 0) {
            std::thread::sleep(READER_POLL);
        }
        self.close_retired()?;
        for run in &self.reader.view().runs {
            run.tables.iter().try_for_each(|table| table.discard_all_but_rows_from(run.floor))?;
        }
        Ok(self.folder.room_if_under(len)?)
    }
}
