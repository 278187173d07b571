//! Whether records can be read without waiting for the device. If they can't, they are fetched meanwhile, and the
//! alarm rings when they have come. Only time depends on this: a read that was not asked about is right, but may block.

use super::{Disk, Stored, cache_cost};
use crate::types::{Fetch, Id, Span};

impl Disk {
    /// For [`Disk::cell`].
    pub fn is_cell_warm(&mut self, id: Id) -> bool {
        if self.cache.peek(&id).is_some() || self.tombstones.contains_key(&id) {
            return true;
        }
        let Some(stored) = self.rows.record_if_warm::<Stored>(id) else { return false };
        let read = || stored.map(|stored| stored.open(self.generation));
        self.cache.touch(id, self.tuning.disk_cache_budget, read, cache_cost);
        true
    }

    /// For [`Disk::records_up_to`].
    pub fn are_records_warm_up_to(&mut self, span: Span, limit: usize, len_max: usize) -> bool {
        // Rows are a little longer than their records.
        let len_max = len_max.saturating_add(len_max / 4);
        self.buckets.occupied(span).is_none_or(|span| self.rows.is_warm(Fetch { span, limit, len_max }))
    }

    /// For [`Disk::records`].
    pub fn are_records_warm(&mut self, span: Span) -> bool {
        self.are_records_warm_up_to(span, usize::MAX, usize::MAX)
    }

    /// For [`Disk::summary`].
    pub fn is_summary_warm(&mut self, span: Span) -> bool {
        self.buckets.cut_if_warm(&mut self.rows, span.first)
            & self.buckets.cut_if_warm(&mut self.rows, span.last.next())
    }

    pub fn take_fetch(&mut self) -> Option<Fetch> {
        self.rows.fetches.take()
    }

    pub fn note_fetched(&mut self, fetch: Fetch) {
        self.rows.fetches.note_done(fetch);
    }
}

/// How many fetches the driver is given at once.
const UNDER_WAY_MAX: usize = 16;
/// Enough for all that end before those who wait have looked again.
const DONE_MAX: usize = 4 * UNDER_WAY_MAX;

#[derive(Default)]
pub(super) struct Fetches {
    untaken: Vec<Fetch>,
    under_way: Vec<Fetch>,
    /// These count as warm whatever the store says, so that one which is short of memory still gets on.
    done: Vec<Fetch>,
}

impl Fetches {
    /// Whether to go ahead with a read, which `is_cached` tries.
    pub fn admit(&mut self, fetch: Fetch, is_cached: impl FnOnce() -> bool) -> bool {
        if self.under_way.contains(&fetch) {
            return false;
        } else if is_cached() || self.done.contains(&fetch) {
            return true;
        } else if self.under_way.len() < UNDER_WAY_MAX {
            self.under_way.push(fetch);
            self.untaken.push(fetch);
        }
        false
    }

    fn take(&mut self) -> Option<Fetch> {
        self.untaken.pop()
    }

    fn note_done(&mut self, fetch: Fetch) {
        self.under_way.retain(|other| *other != fetch);
        self.done.truncate(DONE_MAX - 1);
        self.done.insert(0, fetch);
    }

    /// What was fetched long ago may be cold again.
    pub fn forget(&mut self) {
        self.done.clear();
    }
}
