//! When other hosts have lately agreed with a clock. In a *spell* between two such times, all of them may have been paused.

use std::time::Duration;

use crate::rules::lateness::{CALM_SPELL_MAX, time_unchecked};
use crate::wire::RingTime;

/// A spell may seem so much longer than it was.
const GRAIN: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
struct Spell {
    began: RingTime,
    /// For so much of it, the process did not run.
    stopped: Duration,
}

impl Spell {
    fn unchecked_at(&self, time: RingTime) -> Duration {
        time_unchecked(between(self.began, time), self.stopped)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Agreements {
    /// The oldest first, and one began before any write arrived. The last has yet to end.
    spells: Vec<Spell>,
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
        self.spells.last().map_or(Duration::ZERO, |it| it.unchecked_at(time))
    }

    pub fn time_since_silence(&self, time: RingTime) -> Duration {
        match self.unchecked_at(time) > CALM_SPELL_MAX {
            true => Duration::ZERO,
            false => self.resumed_at.map_or(Duration::MAX, |it| between(it, time)),
        }
    }

    pub fn would_add(&self, time: RingTime) -> bool {
        self.spells.last().is_none_or(|it| between(it.began, time) >= GRAIN)
    }

    pub fn add(&mut self, time: RingTime, write_life: Duration) {
        if !self.would_add(time) {
            return;
        }
        if self.unchecked_at(time) > CALM_SPELL_MAX {
            self.resumed_at = Some(time);
        }
        self.spells.push(Spell { began: time, stopped: Duration::ZERO });
        let old = self.spells.partition_point(|it| between(it.began, time) > write_life);
        let long = self.spells[..old].windows(2).rfind(|it| it[0].unchecked_at(it[1].began) > CALM_SPELL_MAX);
        self.forgotten_until = long.map(|it| it[1].began).or(self.forgotten_until);
        self.spells.drain(..old.saturating_sub(1));
    }

    pub fn note_stop(&mut self, length: Duration) {
        self.spells.last_mut().into_iter().for_each(|it| it.stopped += length);
    }

    /// The machine has been paused, so a stop of its process excuses nothing.
    pub fn step_forward(&mut self, time: RingTime, write_life: Duration) {
        self.spells.iter_mut().for_each(|it| it.stopped = Duration::ZERO);
        self.add(time, write_life);
    }

    /// That takes the outsets of writes with it.
    pub fn step_back(&mut self, micros: u64) {
        let times = self.spells.iter_mut().map(|it| &mut it.began);
        let times = times.chain(&mut self.resumed_at).chain(&mut self.forgotten_until);
        times.for_each(|it| it.0 = it.0.wrapping_sub(micros));
    }

    /// The longest that the clock had gone unchecked, at any moment from `first` to `last`.
    pub fn most_unchecked(&self, first: RingTime, last: RingTime) -> Duration {
        if self.forgotten_until.is_some_and(|it| it.lead_over(first) > 0) {
            return Duration::MAX;
        }
        let (mut most, mut end) = (Duration::ZERO, last);
        for spell in self.spells.iter().rev().skip_while(|it| it.began.lead_over(last) > 0) {
            (most, end) = (most.max(spell.unchecked_at(end)), spell.began);
            if first.lead_over(spell.began) >= 0 {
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

    #[test]
    fn a_stop_counts_once_the_node_has_asked_in_vain_or_has_been_paused() {
        let mut agreements = agreeing(Agreements::default(), 0..1);
        agreements.note_stop(Duration::from_secs(10));
        assert_eq!([5, 11, 14].map(|second| most(&agreements, (second, second))), [0, 1, 14]);
        agreements.step_forward(at(20), LIFE);
        assert_eq!(most(&agreements, (11, 11)), 11);
    }
}
