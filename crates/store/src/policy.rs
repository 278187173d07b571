//! When journals are flushed, and which runs are merged.
//!
//! Runs of like size are merged several at a time, so a row is rewritten about once each time that the store grows
//! fourfold. All runs are merged only when that frees much, so a store that only grows never pays for it.

use std::ops::Range;
use std::time::Duration;

/// With this many runs, journals wait for the merges.
pub const RUNS_MAX: usize = 24;
/// Runs this short are all alike, as a share of a table's length.
const SHORT_RUNS_A_TABLE: u64 = 8;
/// Tables grow with the store, so that it keeps about this many files open.
const TABLES_MAX: u64 = 64;
const TABLE_LEN_MAX: u64 = 1 << 30;
const CRAMPED_JOURNALS_A_JOURNAL: u64 = 32;
/// A cramped store is merged once this share of it is garbage.
pub const CRAMPED_GARBAGE_SHARE: u64 = 64;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A journal is full at this length, or with this many keys, whose index takes about 50 bytes each.
    pub journal_len: u64,
    pub journal_rows: usize,
    pub table_len_min: u64,
    /// How many runs of like size it takes to be merged.
    pub merge_width: usize,
    /// Once a commit's two syncs each take so long, the next has them side by side, which costs a thread and a copy.
    pub slow_sync: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            journal_len: 32 << 20,
            journal_rows: 64 << 10,
            table_len_min: 8 << 20,
            merge_width: 6,
            slow_sync: Duration::from_millis(100),
        }
    }
}

impl Limits {
    pub(crate) fn table_len(&self, store_len: u64) -> u64 {
        (store_len / TABLES_MAX).clamp(self.table_len_min, TABLE_LEN_MAX)
    }

    pub(crate) fn journal_len(&self, is_cramped: bool) -> u64 {
        self.journal_len / if is_cramped { CRAMPED_JOURNALS_A_JOURNAL } else { 1 }
    }

    /// Whether to merge all runs. A busy store would soon have as much garbage again, so it lets more gather.
    pub(crate) fn is_wasteful(&self, garbage: u64, store_len: u64, is_quiet: bool, is_cramped: bool) -> bool {
        if is_cramped {
            garbage > (store_len / CRAMPED_GARBAGE_SHARE).max(self.table_len_min / 256)
        } else if is_quiet {
            garbage > (store_len / 4).max(self.table_len_min / 256)
        } else {
            garbage > (store_len * 2 / 5).max(2 * self.table_len_min)
        }
    }

    /// Neighbours that are worth merging, among runs of these lengths, oldest first.
    pub(crate) fn alike(&self, lens: &[u64]) -> Option<Range<usize>> {
        let alike_below = |end: usize| {
            let (mut start, mut sum) = (end - 1, lens[end - 1]);
            while start > 0 && lens[start - 1] <= (sum + sum / 4).max(self.table_len_min / SHORT_RUNS_A_TABLE)
            {
                start -= 1;
                sum += lens[start];
            }
            start..end
        };
        let alike = (1..=lens.len()).rev().map(alike_below).find(|runs| runs.len() >= self.merge_width);
        alike.or_else(|| (lens.len() >= RUNS_MAX - self.merge_width).then_some(lens.len() / 2..lens.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_grows_a_thousandfold_keeps_few_runs_and_rewrites_each_row_a_few_times() {
        let (limits, mut lens, mut rewritten) = (Limits::default(), Vec::new(), 0);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            lens.push(random.u64(24 << 20..32 << 20));
            while let Some(runs) = limits.alike(&lens) {
                let merged = lens[runs.clone()].iter().sum();
                rewritten += merged;
                lens.splice(runs, [merged]);
            }
            assert!(lens.len() < 16, "{lens:?}");
        }
        assert!(rewritten < 5 * lens.iter().sum::<u64>());
    }
}
