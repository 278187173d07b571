//! Which keys may have lost a row in the journals. A batch is sorted, so its rows on either side of the damage bound
//! those keys. A batch that is missing may have had any key.

use crate::doubts::{ALL, Doubts};
use crate::journal::{PADDING, PAGE, as_head};
use crate::key::Key;
use crate::row::Header;

/// Follows the rows that are found in the listed journals, the engine's own too.
pub struct Line {
    /// The last batch whose end was found.
    pub last_batch: u64,
    open: Option<OpenBatch>,
    /// Where the last row ended.
    end: u64,
}

struct OpenBatch {
    number: u64,
    /// `None` if its head is lost.
    end: Option<u64>,
    next_key: Key,
    has_gap: bool,
    is_sorted: bool,
}

impl Line {
    pub fn after(last_batch: u64) -> Line {
        Line { last_batch, open: None, end: 0 }
    }

    /// A batch that is left open is not counted, so it is missed if it was ever synced.
    pub fn end_journal(&mut self, losses: &mut Doubts) {
        if self.end == 0 {
            losses.raise(ALL);
        }
        (self.open, self.end) = (None, 0);
    }

    pub fn note(&mut self, losses: &mut Doubts, offset: u64, header: Header) {
        if offset < PAGE as u64 {
            self.end = PAGE as u64;
            return;
        }
        let due = std::mem::replace(&mut self.end, offset + header.row_len() as u64).max(PAGE as u64);
        let head = as_head(header);
        if let Some(cut) = self.open.take_if(|it| head.is_some() || it.end.is_some_and(|end| end <= offset)) {
            losses.raise(if cut.is_sorted { cut.next_key..ALL.end } else { ALL });
            self.last_batch = cut.number;
        }
        let batch = self.open.get_or_insert_with(|| {
            let number = head.map_or(self.last_batch.saturating_add(1), |(number, _)| number);
            // A journal may begin with a repeat, so there the count shows no loss.
            if number > self.last_batch.saturating_add(1) || due == PAGE as u64 && offset != due {
                losses.raise(ALL);
            }
            let end = head.map(|(_, len)| offset.saturating_add(len));
            OpenBatch { number, end, next_key: Key::MIN, has_gap: false, is_sorted: true }
        });
        if head.is_some() {
            return;
        }
        if offset != due {
            losses.raise(batch.next_key..header.key);
        }
        batch.has_gap |= offset != due;
        batch.is_sorted &= batch.next_key <= header.key;
        batch.next_key = header.key.next();
        if header.key == PADDING {
            if batch.has_gap && !batch.is_sorted {
                losses.raise(ALL);
            }
            (self.last_batch, self.open) = (batch.number, None);
        }
    }
}
