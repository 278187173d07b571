//! Which keys this member is asked for so often that their readers should combine.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::id::Id;
use crate::time::{Time, secs};

const PERIOD: Duration = secs(1);
/// Reads in a period that would have a member meet 2,000 more strangers in half a minute, which fills a home
/// router's table. That takes a ring with more nodes than the table has room for.
const CROWD: u16 = 70;
const CROWDED_RING_MIN: usize = 4000;
/// Reads in a period whose replies would take a tenth of a home uplink.
const FLOOD: u16 = 800;
const KEYS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Heat {
    counts: FxHashMap<Id, u16>,
    was_hot: Vec<Id>,
    period_ends: Time,
}

impl Heat {
    /// Counts a read, and returns whether the key is hot.
    pub fn note_read(&mut self, id: Id, now: Time, ring_size: usize) -> bool {
        let hot = if ring_size >= CROWDED_RING_MIN { CROWD } else { FLOOD };
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.was_hot = self.counts.drain().filter(|(_, count)| *count > hot).map(|(id, _)| id).collect();
        }
        if self.counts.len() >= KEYS_MAX {
            self.counts.retain(|_, count| *count > CROWD / 8);
        }
        let count = self.counts.entry(id).or_default();
        *count = count.saturating_add(1);
        *count > hot || self.was_hot.contains(&id)
    }
}
