//! When other hosts have lately agreed with a clock. In a *spell* between two such times, all of them may have been paused.

use std::time::Duration;

use crate::rules::lateness::CALM_SPELL_MAX;
use crate::wire::RingTime;

/// A spell may seem so much longer than it was.
const GRAIN: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub(super) struct Agreements {
    /// When each spell began, the oldest first. One began before any write arrived, and the last has yet to end.
    spells: Vec<RingTime>,
    /// The end of the last one that a calm ring does not have.
    pub resumed_at: Option<RingTime>,
    /// The same, of those that have been dropped. A fence may rest on a reading of any age.
    forgotten_until: Option<RingTime>,
}

fn between(earlier: RingTime, later: RingTime) -> Duration {
    Duration::from_micros(later.lead_over(earlier).max(0) as u64)
}

impl Agreements {
    pub fn unchecked_at(&self, time: RingTime) -> Duration {
        self.spells.last().map_or(Duration::ZERO, |began| between(*began, time))
    }

    pub fn time_since_silence(&self, time: RingTime) -> Duration {
        match self.unchecked_at(time) > CALM_SPELL_MAX {
            true => Duration::ZERO,
            false => self.resumed_at.map_or(Duration::MAX, |it| between(it, time)),
        }
    }

    pub fn would_add(&self, time: RingTime) -> bool {
        self.spells.last().is_none_or(|began| between(*began, time) >= GRAIN)
    }

    pub fn add(&mut self, time: RingTime, write_life: Duration) {
        if !self.would_add(time) {
            return;
        }
        if self.unchecked_at(time) > CALM_SPELL_MAX {
            self.resumed_at = Some(time);
        }
        self.spells.push(time);
        let old = self.spells.partition_point(|began| between(*began, time) > write_life);
        let long = self.spells[..old].windows(2).rfind(|it| between(it[0], it[1]) > CALM_SPELL_MAX);
        self.forgotten_until = long.map(|it| it[1]).or(self.forgotten_until);
        self.spells.drain(..old.saturating_sub(1));
    }

    /// That takes the outsets of writes with it.
    pub fn step_back(&mut self, micros: u64) {
        let times = self.spells.iter_mut().chain(&mut self.resumed_at).chain(&mut self.forgotten_until);
        times.for_each(|it| it.0 = it.0.wrapping_sub(micros));
    }

    /// The longest that the clock had gone unchecked, at any moment from `first` to `last`.
    pub fn most_unchecked(&self, first: RingTime, last: RingTime) -> Duration {
        if self.forgotten_until.is_some_and(|it| it.lead_over(first) > 0) {
            return Duration::MAX;
        }
        let (mut most, mut end) = (Duration::ZERO, last);
        for &began in self.spells.iter().rev().skip_while(|it| it.lead_over(last) > 0) {
            (most, end) = (most.max(between(began, end)), began);
            if first.lead_over(began) >= 0 {
                break;
            }
        }
        most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Duration = Duration::from_secs(15);

    fn at(second: u64) -> RingTime {
        RingTime(second * 1_000_000)
    }

    fn agreeing(mut agreements: Agreements, seconds: std::ops::Range<u64>) -> Agreements {
        seconds.for_each(|second| agreements.add(at(second), LIFE));
        agreements
    }

    fn most(agreements: &Agreements, (first, last): (u64, u64)) -> u64 {
        agreements.most_unchecked(at(first), at(last)).as_secs()
    }

    #[test]
    fn a_long_spell_counts_against_every_reading_from_before_its_end() {
        let soon = agreeing(agreeing(Agreements::default(), 0..4), 10..14);
        assert_eq!([(3, 3), (8, 8), (0, 13), (9, 13), (10, 13)].map(|it| most(&soon, it)), [0, 5, 7, 7, 1]);
        let later = agreeing(soon, 14..60);
        assert_eq!([9, 10].map(|first| most(&later, (first, 59))), [u64::MAX, 1]);
        assert_eq!(later.resumed_at, Some(at(10)));
    }
}
