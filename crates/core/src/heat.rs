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
    /// The last period's counts, of the keys that were hot.
    earlier: FxHashMap<Id, u16>,
    period_ends: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    Calm,
    /// Readers should go through hubs.
    Hot,
    /// Until they do, replies must be short, or none would get through to say so.
    Flooded,
}

impl Heat {
    pub fn note_read(&mut self, id: Id, now: Time, ring_size: usize) -> Level {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.earlier = self.counts.drain().filter(|(_, count)| *count > CROWD).collect();
        }
        if self.counts.len() >= KEYS_MAX {
            self.counts.retain(|_, count| *count > CROWD / 8);
        }
        let count = self.counts.entry(id).or_default();
        *count = count.saturating_add(1);
        match self.earlier.get(&id).map_or(*count, |earlier| *earlier.max(count)) {
            count if count > FLOOD => Level::Flooded,
            count if count > CROWD && ring_size >= CROWDED_RING_MIN => Level::Hot,
            _ => Level::Calm,
        }
    }
}
