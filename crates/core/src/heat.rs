//! Which keys this member is asked for so often that their readers should combine.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::id::Id;
use crate::time::{Time, secs};

const PERIOD: Duration = secs(1);
/// Reads in a period. More than this would have a member meet over 2,000 strangers in half a minute.
const HOT: u16 = 70;
const KEYS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Heat {
    counts: FxHashMap<Id, u16>,
    was_hot: Vec<Id>,
    period_ends: Time,
}

impl Heat {
    /// Counts a read, and returns whether the key is hot.
    pub fn note_read(&mut self, id: Id, now: Time) -> bool {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.was_hot = self.counts.drain().filter(|(_, count)| *count > HOT).map(|(id, _)| id).collect();
        }
        if self.counts.len() >= KEYS_MAX {
            self.counts.retain(|_, count| *count > HOT / 8);
        }
        let count = self.counts.entry(id).or_default();
        *count = count.saturating_add(1);
        *count > HOT || self.was_hot.contains(&id)
    }
}
