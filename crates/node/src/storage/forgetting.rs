//! When the store is rid of the values that have been deleted or replaced.
//!
//! A cleaning takes about an hour. The store's own merges of all runs count as cleanings, so a busy node needs no others.

use std::time::{Duration, Instant, UNIX_EPOCH};

use ringkeep_core::Table;
use ringkeep_store::{Erasure, Keeper, Progress};

use super::Result;
use super::engine::all_keys_of;

const PERIOD: Duration = Duration::from_secs(42 * 3600);
/// A former member's cache may keep a deleted value for 23 hours first. So that table is also cleaned half way.
const CACHE_PERIOD: Duration = Duration::from_secs(PERIOD.as_secs() / 2);
/// How long a cleaning that is overdue waits for a node that has come back to catch up.
const CATCH_UP_MAX: Duration = Duration::from_secs(3600);
/// Just under the upkeep's own interval.
const STEP_GAP: Duration = Duration::from_millis(1500);
const STEP_BYTES_MIN: u64 = 4 << 20;
/// A cleaning reads the store twice at most, each time in so many steps.
const STEPS_MAX: u64 = 1000;

const TABLES: &[Table] = [Table::WITH_VALUES_BY_KEY, Table::WITH_VALUES_APART].as_flattened();

/// What the protocol knows.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// When this run was last in step, in seconds since 1970. A node that has been away learns of deletions only as it
    /// catches up, so the store's times are these.
    pub in_step_at: Option<u64>,
    /// Whether the folder is past the switch.
    pub may_wipe: bool,
}

/// Rings a period after the store was last clean.
struct Alarm {
    period: Duration,
    clean_as_of: u64,
    /// For a node that is never in step, or whose wall clock is wrong.
    rings_by: Instant,
}

fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Alarm {
    fn new(period: Duration, clean_as_of: u64, now: Instant) -> Alarm {
        let left = (Duration::from_secs(clean_as_of) + period).saturating_sub(wall_clock());
        Alarm { period, clean_as_of, rings_by: now + left.clamp(CATCH_UP_MAX, period) }
    }

    fn rings(&self, in_step_at: Option<u64>, now: Instant) -> bool {
        let fresh = self.clean_as_of..self.clean_as_of + self.period.as_secs();
        now >= self.rings_by || in_step_at.is_some_and(|at| !fresh.contains(&at))
    }
}

pub struct Forgetting {
    alarm: Alarm,
    /// `None` once it has rung.
    cache_alarm: Option<Alarm>,
    cleaning: Option<Erasure>,
    step_at: Instant,
}

fn erasure_of(tables: &[Table], terms: Terms) -> Erasure {
    Erasure::new(tables.iter().copied().map(all_keys_of), terms.may_wipe)
}

impl Forgetting {
    pub fn new(clean_as_of: u64, now: Instant) -> Forgetting {
        let [alarm, cache_alarm] = [PERIOD, CACHE_PERIOD].map(|period| Alarm::new(period, clean_as_of, now));
        Forgetting { alarm, cache_alarm: Some(cache_alarm), cleaning: None, step_at: now }
    }

    /// The tables to clean now, if any.
    fn take_due(&mut self, clean_as_of: u64, in_step_at: Option<u64>, now: Instant) -> &'static [Table] {
        if clean_as_of != self.alarm.clean_as_of {
            *self = Forgetting::new(clean_as_of, now);
        }
        if self.alarm.rings(in_step_at, now) {
            // Unless the node has been in step since the last, this one won't move the store's time on.
            self.alarm.rings_by = now + CACHE_PERIOD;
            self.cache_alarm = None;
            return TABLES;
        }
        self.cache_alarm.take_if(|alarm| alarm.rings(in_step_at, now)).map_or(&[], |_| &[Table::Cache])
    }

    /// Takes a step if one is due, and says whether it did.
    pub fn work(&mut self, keeper: &mut Keeper, store_len: u64, terms: Terms, now: Instant) -> Result<bool> {
        terms.in_step_at.into_iter().for_each(|at| keeper.set_time(at));
        if self.cleaning.is_none() {
            self.cleaning = match self.take_due(keeper.clean_as_of(), terms.in_step_at, now) {
                [] => None,
                all if all == TABLES => Some(erasure_of(all, terms).cleaning()),
                some => Some(erasure_of(some, terms)),
            };
        }
        let Some(cleaning) = self.cleaning.as_mut().filter(|_| now >= self.step_at) else { return Ok(false) };
        let progress = cleaning.step(keeper, (store_len / STEPS_MAX).max(STEP_BYTES_MIN))?;
        match progress {
            Progress::Made => self.step_at = now + STEP_GAP,
            // Under load it must not miss the moment between two merges.
            Progress::Waiting => {}
            Progress::Done => self.cleaning = None,
        }
        Ok(progress != Progress::Waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;

    /// The hours of a run in which the cache is cleaned, and the first in which all is.
    fn cleanings(clean_hours_ago: i64, in_step_from: u64) -> (Vec<u64>, u64) {
        let (start, began) = (wall_clock().as_secs(), Instant::now());
        let clean_as_of = start.saturating_add_signed(-clean_hours_ago * HOUR as i64);
        let (mut forgetting, mut of_cache) = (Forgetting::new(clean_as_of, began), Vec::new());
        let cleans_all = |hour: &u64| {
            let in_step_at = (*hour >= in_step_from).then_some(start + hour * HOUR);
            let due =
                forgetting.take_due(clean_as_of, in_step_at, began + Duration::from_secs(hour * HOUR + 1));
            of_cache.extend((due == [Table::Cache]).then_some(*hour));
            due == TABLES
        };
        let hour = (0..100).find(cleans_all).unwrap();
        (of_cache, hour)
    }

    #[test]
    fn a_cleaning_comes_every_42_hours_and_after_an_absence_once_the_node_has_caught_up() {
        let expected = [(vec![21], 42), (vec![6], 27), (vec![0], 12), (vec![], 0)];
        assert_eq!([0, 15, 30, 100].map(|hours_ago| cleanings(hours_ago, 0)), expected);
    }

    #[test]
    fn it_comes_to_a_node_that_is_never_in_step_or_whose_clock_was_set_back() {
        assert_eq!([cleanings(0, 100), cleanings(100, 100)], [(vec![21], 42), (vec![], 1)]);
        assert_eq!([cleanings(-1000, 0), cleanings(-1000, 100)], [(vec![], 0), (vec![21], 42)]);
    }
}
