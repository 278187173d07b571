//! Which keys this member is asked for so often that their readers should combine.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::types::{Id, Time, secs};

const PERIOD: Duration = secs(1);
/// Reads in a period, of all keys, that would have a member meet 2,700 strangers in half a minute. With its own
/// requests, that fills a home router's table. It takes a ring with more nodes than the table has room for.
const CROWD: u16 = 90;
/// In a crowd, the keys with more reads than this are hot.
const CROWD_SHARE: u16 = 20;
const CROWDED_RING_MIN: usize = 4000;
/// Reads in a period whose replies would take a tenth of a home uplink.
const FLOOD: u16 = 800;
const KEYS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Heat {
    counts: FxHashMap<Id, u16>,
    /// The last period's counts, of the keys that may be hot.
    earlier: FxHashMap<Id, u16>,
    total: u16,
    earlier_total: u16,
    period_ends: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    Calm,
    /// Readers should go through hubs.
    Hot,
    /// Until they do, replies must be short, or none would get through to say so.
    Flooded,
    /// Even short replies have taken half of the uplink in this period. The rest is for hubs.
    Spent,
}

impl Heat {
    pub fn note_read(&mut self, id: Id, now: Time, ring_size: usize) -> Level {
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.earlier = self.counts.drain().filter(|(_, count)| *count > CROWD_SHARE).collect();
            self.earlier_total = std::mem::take(&mut self.total);
        }
        if self.counts.len() >= KEYS_MAX {
            self.counts.retain(|_, count| *count > CROWD_SHARE / 2);
        }
        self.total = self.total.saturating_add(1);
        let is_crowded = self.total.max(self.earlier_total) > CROWD && ring_size >= CROWDED_RING_MIN;
        let count = self.counts.entry(id).or_default();
        *count = count.saturating_add(1);
        if *count > 2 * FLOOD {
            return Level::Spent;
        }
        match self.earlier.get(&id).map_or(*count, |earlier| *earlier.max(count)) {
            count if count > FLOOD => Level::Flooded,
            count if count > CROWD_SHARE && is_crowded => Level::Hot,
            _ => Level::Calm,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level of a key after that many reads of it in one period, and of other keys.
    fn level(reads: u16, other_reads: u128, ring_size: usize) -> Level {
        let mut heat = Heat::default();
        (1..=other_reads).for_each(|other| _ = heat.note_read(Id(other), Time(0), ring_size));
        (0..reads).map(|_| heat.note_read(Id(0), Time(0), ring_size)).last().unwrap()
    }

    #[test]
    fn a_busy_member_of_a_large_ring_calls_lesser_keys_hot() {
        assert!(level(50, 20, 20_000) == Level::Calm);
        assert!(level(50, 50, 20_000) == Level::Hot);
        assert!(level(5, 200, 20_000) == Level::Calm);
        assert!(level(500, 50, 1_000) == Level::Calm);
        assert!(level(900, 0, 1_000) == Level::Flooded);
        assert!(level(1_700, 0, 1_000) == Level::Spent);
    }
}
