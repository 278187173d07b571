//! How a node has heard of a break, and so which of its writes may name it.

use std::time::Duration;

use crate::wire::RingTime;

/// Where a clock stands to the time that was broken, by one teller's word.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Standpoint {
    Level,
    /// By at most so much, if that is known.
    Ahead(Option<Duration>),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct News {
    /// When it last learned more.
    pub at: RingTime,
    /// Its clock may be ahead of the one that was broken.
    pub may_lead: bool,
    /// Since when it has known by how much at most. A later, lower figure could be the work of a pause.
    pub bound: Option<(RingTime, Duration)>,
}

impl News {
    pub fn new(standpoint: Standpoint, at: RingTime) -> News {
        News { at, may_lead: true, bound: None }.with(standpoint, at)
    }

    pub fn with(self, standpoint: Standpoint, at: RingTime) -> News {
        match standpoint {
            Standpoint::Level if self.may_lead => News { at, may_lead: false, ..self },
            Standpoint::Ahead(Some(lead)) if self.may_lead && self.bound.is_none() => {
                News { at, bound: Some((at, lead)), ..self }
            }
            _ => self,
        }
    }

    pub fn is_within(&self, time: Duration, now: RingTime) -> bool {
        now.lead_over(self.at) < time.as_micros() as i64
    }

    /// The time that a write with this outset loses by naming the break. `None` if it must not.
    pub fn price(&self, outset: RingTime) -> Option<Duration> {
        if !self.may_lead && self.at.lead_over(outset) <= 0 {
            return Some(Duration::ZERO);
        }
        self.bound.filter(|(since, _)| since.lead_over(outset) <= 0).map(|(_, lead)| lead)
    }

    pub fn times_mut(&mut self) -> impl Iterator<Item = &mut RingTime> {
        self.bound.iter_mut().map(|(since, _)| since).chain([&mut self.at])
    }
}

/// News passes along two clocks of any offsets, with any delays. A second, prompt word may come after the write, when the
/// last clock has been paused for as long as its lead.
#[test]
fn a_write_that_names_a_break_is_dated_no_later_than_its_maker_would_have() {
    use super::RingClock;
    use crate::context::pace::RealTime;
    use crate::context::ring_clock::Waited;
    use crate::types::{Boot, Id, Mark, Span, ms, secs};

    let at = |millis: u64| RealTime::default() + ms(millis);
    let clock = |ahead_ms: u64| {
        let mut clock =
            RingClock { is_set: true, tells_leads: true, lead_life: secs(15), ..RingClock::default() };
        clock.start_from(Mark(ahead_ms * 1000), at(0));
        clock
    };
    let (steps, mut charged) = ([0, 600, 1200, 1800, 2400, 9000], 0);
    for code in 0..steps.len().pow(4) {
        let [first_ahead, last_ahead, first_delay, last_delay] =
            [0, 1, 2, 3].map(|digit| steps[code / steps.len().pow(digit) % steps.len()]);
        let (mut maker, mut first, mut last) = (clock(0), clock(first_ahead), clock(last_ahead));
        maker.break_time(&[Span::ALL], Mark(1), Boot(1), at(0));
        first.learn(&maker.told().unwrap(), Some(maker.at(at(0))), at(first_delay));
        let now = at(first_delay + last_delay);
        last.learn(&first.told().unwrap(), Some(first.at(at(first_delay))), now);
        let due = last.due_after(Waited::default(), now, now + secs(9)).for_write(Span::ALL, now, ms(0));
        for then in [now, now + ms(1)] {
            let date = last.date(due, then).unwrap();
            if !maker.voids(Id::MIN, &date) {
                assert!(date.begin_by <= maker.at(now + secs(9)), "staging {code}");
                charged += usize::from(date.left_ms < 8500);
            }
            last.learn(&maker.told().unwrap(), Some(last.at(then + ms(1))), then + ms(1));
        }
    }
    assert!(charged > 100, "{charged}");
}
