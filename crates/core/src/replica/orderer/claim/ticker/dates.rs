//! Which ticks were closed how long ago. Ticks leap, so nothing else tells a note's age.

use std::time::Duration;

use crate::context::pace::RealTime;
use crate::context::ring_clock::{RingClock, TOLERANCE};
use crate::types::{Past, Tick, least_elsewhere, ms};
use crate::wire::{Closed, RingTime};

const SAMPLE_GAP: Duration = ms(250);
/// Samples thin out with age, and stay no further apart than this part of it.
const AGE_PARTS: u32 = 8;
/// Between the samples that members are told.
const TOLD_GAP: Duration = ms(8_000);

#[derive(Clone, Copy, Debug)]
struct Sample {
    closed: Tick,
    at: RealTime,
    /// Its age by then, if another orderer closed it.
    earlier_age: Duration,
}

impl Sample {
    /// By any client's clock.
    fn age(&self, now: RealTime) -> Duration {
        self.earlier_age + least_elsewhere(now - self.at)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Dates {
    /// The oldest first.
    samples: Vec<Sample>,
    /// The ring's time at the zero of this node's clock, as last seen.
    origin: Option<RingTime>,
}

impl Dates {
    /// Time that peers have shown this node's clock to have gained ages nothing.
    pub fn follow(&mut self, clock: &RingClock, now: RealTime) {
        let origin = clock.at(RealTime::default());
        let gained = self.origin.replace(origin).map_or(0, |earlier| earlier.lead_over(origin));
        let gained = Duration::from_micros(gained.max(0) as u64);
        if gained > TOLERANCE {
            self.samples.iter_mut().for_each(|sample| sample.at = now.min(sample.at + gained));
            self.add([], now);
        }
    }

    /// Every write that was sent within `age`, and is ever chosen, is above this.
    pub fn closed_before(&self, age: Duration, now: RealTime) -> Tick {
        let old_enough = self.samples.iter().take_while(|sample| sample.age(now) >= age);
        old_enough.map(|sample| sample.closed).max().unwrap_or_default()
    }

    pub fn past(&self, now: RealTime) -> Past {
        Past {
            recent: self.closed_before(Past::RECENT_AGE, now),
            old: self.closed_before(Past::OLD_AGE, now),
        }
    }

    pub fn note_closed(&mut self, closed: Tick, now: RealTime) {
        if self.samples.last().is_none_or(|last| last.age(now) >= SAMPLE_GAP) {
            self.add([Sample { closed, at: now, earlier_age: Duration::ZERO }], now);
        }
    }

    pub fn note_past(&mut self, past: Past, now: RealTime) {
        let told = [(past.recent, Past::RECENT_AGE), (past.old, Past::OLD_AGE)];
        self.add(told.map(|(closed, earlier_age)| Sample { closed, at: now, earlier_age }), now);
    }

    /// A few of the samples that are too young for the past, from the oldest on.
    pub fn young(&self, now: RealTime) -> Vec<Closed> {
        let mut young = Vec::from_iter(self.samples.iter().filter(|it| it.age(now) < Past::RECENT_AGE));
        young.dedup_by(|younger, older| older.age(now) - younger.age(now) < TOLD_GAP);
        young.iter().map(|it| Closed { tick: it.closed, age_ms: it.age(now).as_millis() as u32 }).collect()
    }

    pub fn told(young: &[Closed], clock: &RingClock, now: RealTime) -> Dates {
        let mut dates = Dates::default();
        dates.follow(clock, now);
        let sample = |it: &Closed| Sample { closed: it.tick, at: now, earlier_age: ms(it.age_ms.into()) };
        dates.add(young.iter().map(sample).filter(|it| it.earlier_age < Past::RECENT_AGE), now);
        dates
    }

    pub fn has_younger_than(&self, age: Duration, now: RealTime) -> bool {
        self.samples.last().is_some_and(|last| last.age(now) < age)
    }

    /// Takes in another claim's, of the same span.
    pub fn inherit(&mut self, earlier: &Dates, now: RealTime) {
        self.add(earlier.samples.iter().copied(), now);
    }

    /// Keeps only what holds of another span too. Each side's ages count, as they seldom coincide.
    pub fn join(&mut self, other: &Dates, now: RealTime) {
        let of_both = |sample: &Sample| {
            let closed =
                self.closed_before(sample.age(now), now).min(other.closed_before(sample.age(now), now));
            Sample { closed, ..*sample }
        };
        let samples = Vec::from_iter(self.samples.iter().chain(&other.samples).map(of_both));
        self.samples.clear();
        self.add(samples, now);
    }

    fn add(&mut self, samples: impl IntoIterator<Item = Sample>, now: RealTime) {
        // One that says nothing would be kept as the oldest, and have the next thinned out.
        self.samples.extend(samples.into_iter().filter(|sample| sample.closed > Tick::default()));
        self.samples.sort_by_key(|sample| std::cmp::Reverse(sample.age(now)));
        self.samples.dedup_by(|younger, older| younger.closed <= older.closed);
        let mut index = 1;
        while let Some([older, _, younger]) = self.samples.get(index - 1..=index + 1) {
            match older.age(now) - younger.age(now) <= younger.age(now) / AGE_PARTS {
                true => drop(self.samples.remove(index)),
                false => index += 1,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::secs;

    fn at(seconds: u64) -> RealTime {
        RealTime::from_micros(seconds * 1_000_000)
    }

    /// Each second closes its number, times `rate`.
    fn after(seconds: u64, rate: u64) -> Dates {
        let mut dates = Dates::default();
        (1..=seconds).for_each(|second| dates.note_closed(Tick(second * rate), at(second)));
        dates
    }

    #[test]
    fn a_tick_is_never_younger_than_was_asked_and_seldom_much_older() {
        let dates = after(20_000, 1);
        assert!(dates.samples.len() < 150, "{}", dates.samples.len());
        for age in [10, 40, 330, 5_000] {
            let found = 20_000 - dates.closed_before(secs(age), at(20_000)).0;
            assert!((age * 13 / 11..=age * 3 / 2).contains(&found), "{found} for {age}");
        }
        assert_eq!(dates.closed_before(secs(19_000), at(20_000)), Tick(0));
    }

    #[test]
    fn what_another_orderer_told_grows_older_from_when_it_was_heard() {
        let mut dates = Dates::default();
        dates.note_past(Past { recent: Tick(7), old: Tick(3) }, at(5));
        let asked = |age, now| dates.closed_before(secs(age), at(now)).0;
        assert_eq!([asked(40, 5), asked(41, 5), asked(331, 5), asked(41, 7)], [7, 3, 0, 7]);
    }

    #[test]
    fn spans_whose_orderer_heard_their_pasts_at_different_times_keep_a_past() {
        let [mut earlier, later] = [5, 6].map(|heard_at| {
            let mut dates = Dates::default();
            dates.note_past(Past { recent: Tick(heard_at), old: Tick(0) }, at(heard_at));
            dates
        });
        earlier.join(&later, at(7));
        assert_eq!(earlier.past(at(7)).recent, Tick(5));
    }

    #[test]
    fn spans_that_join_are_dated_by_the_one_whose_ticks_were_behind() {
        let (mut ahead, behind) = (after(100, 1000), after(100, 1));
        ahead.join(&behind, at(100));
        assert_eq!(ahead.past(at(100)), behind.past(at(100)));
    }
}
