//! Which keys this member is asked for so often that their readers should combine.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::types::{Id, Time, Tuning, secs};

const PERIOD: Duration = secs(1);
/// A quarter of a home uplink.
const SENT_LEN_PER_MS: usize = 300;
const KEYS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Heat {
    counts: FxHashMap<Id, u16>,
    /// The bytes of hot keys' records that have been sent in this period.
    sent_len: usize,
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
    /// Whether hot keys' records have taken less than their share of this period so far.
    pub fn has_room(&self, now: Time) -> bool {
        let passed = PERIOD.saturating_sub(self.period_ends - now) + PERIOD / 10;
        self.sent_len < SENT_LEN_PER_MS * passed.as_millis() as usize
    }

    pub fn note_sent(&mut self, len: usize) {
        self.sent_len += len;
    }

    pub fn note_read(&mut self, tuning: &Tuning, id: Id, now: Time, ring_size: usize) -> Level {
        if now >= self.period_ends {
            (self.period_ends, self.sent_len) = (now + PERIOD, 0);
            self.earlier = self.counts.drain().filter(|(_, count)| *count > tuning.hot_key_reads).collect();
            self.earlier_total = std::mem::take(&mut self.total);
        }
        if self.counts.len() >= KEYS_MAX {
            self.counts.retain(|_, count| *count > tuning.hot_key_reads / 2);
        }
        self.total = self.total.saturating_add(1);
        let is_crowded =
            self.total.max(self.earlier_total) > tuning.crowd_reads && ring_size >= tuning.crowded_ring_min;
        let count = self.counts.entry(id).or_default();
        *count = count.saturating_add(1);
        if *count > 2 * tuning.flood_reads {
            return Level::Spent;
        }
        match self.earlier.get(&id).map_or(*count, |earlier| *earlier.max(count)) {
            count if count > tuning.flood_reads => Level::Flooded,
            count if count > tuning.hot_key_reads && is_crowded => Level::Hot,
            _ => Level::Calm,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level of a key after that many reads of it in one period, and of other keys.
    fn level(reads: u16, other_reads: u128, ring_size: usize) -> Level {
        let (mut heat, tuning) = (Heat::default(), Tuning::default());
        (1..=other_reads).for_each(|other| _ = heat.note_read(&tuning, Id(other), Time(0), ring_size));
        (0..reads).map(|_| heat.note_read(&tuning, Id(0), Time(0), ring_size)).last().unwrap()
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
