//! Dates a write at its entry node, and judges the date at its orderer.

use std::num::NonZeroU32;
use std::time::Duration;

use super::{RingClock, TOLERANCE};
use crate::context::pace::RealTime;
use crate::rules::lateness::lead_over_paused;
use crate::types::{Id, Span, kept, least_elsewhere, ms, secs};
use crate::wire::{Date, Outset, Rank, RingTime, Timeline};

/// No machine is saved and put back within this.
const WAY_TIME_UNREMARKED: Duration = ms(1800);
/// A reading that was given before the clock was set is void afterwards, by so much.
const SETTING_LEAP: Duration = secs(3600);

/// How long a request had waited when its node was handed it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waited {
    pub on_this_machine: Duration,
    /// For a write with a fence, that is since the earliest reading that the fence may rest on.
    pub since_outset: Duration,
}

/// When a write must have begun, on the driver's clock with the time that it missed added.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Due {
    by: RealTime,
    /// From its outset until `by`, though that was before this run began.
    time_allowed: Duration,
    /// From when it reached this machine.
    time_from_arrival: Duration,
    /// `None` for what only reads.
    keys: Option<Span>,
    /// When it got its ID.
    named_at: RealTime,
    /// How long it may take to leave this machine.
    sending_time: Duration,
    /// Whether it is for its orderer to say if a break voids it.
    pub defers_to_orderer: bool,
}

impl Due {
    pub fn for_write(self, keys: Span, named_at: RealTime, sending_time: Duration) -> Due {
        Due { keys: Some(keys), named_at, sending_time, ..self }
    }

    /// With the same outset.
    pub fn sooner_by(self, time: Duration) -> Due {
        let by = RealTime::from_micros(self.by.as_micros().saturating_sub(time.as_micros() as u64));
        let [time_allowed, time_from_arrival] =
            [self.time_allowed, self.time_from_arrival].map(|it| it.saturating_sub(time));
        Due { by, time_allowed, time_from_arrival, ..self }
    }
}

impl RingClock {
    pub fn due(&self, time: RealTime) -> Due {
        Due { by: time + self.missed, ..Due::default() }
    }

    /// For a write that had `waited` for so long by `now`.
    pub fn due_after(&self, waited: Waited, now: RealTime, time: RealTime) -> Due {
        let [time_allowed, time_from_arrival] =
            [waited.since_outset, waited.on_this_machine].map(|it| it + (time - now));
        Due { time_allowed, time_from_arrival, ..self.due(time) }
    }

    /// What this node tells those that date writes by its own clock. Missed time counts against their writes too.
    pub fn reading(&self, time: RealTime) -> RealTime {
        time + self.missed + if self.is_set() { SETTING_LEAP } else { Duration::ZERO }
    }

    pub fn left(&self, due: Due, now: RealTime) -> Duration {
        if self.is_void(due) {
            Duration::ZERO
        } else {
            due.by - (now + self.missed + self.lead_over_breaks(due))
        }
    }

    /// What a write loses, as this clock may be ahead of the breaks of its keys that it names.
    fn lead_over_breaks(&self, due: Due) -> Duration {
        let ranks = due.keys.into_iter().flat_map(|keys| self.timeline.ranks_over(keys));
        ranks.filter_map(|rank| self.news.get(&rank)?.price(self.began(due))).max().unwrap_or_default()
    }

    /// A fence does not say when its reading was given, so that is taken to be no more than `deadline` before it ends.
    pub fn age(&self, due: Due, deadline: Duration, now: RealTime) -> Duration {
        now + self.missed + due.time_allowed.min(deadline) - due.by
    }

    pub fn is_void(&self, due: Due) -> bool {
        let is_older = self.voided_at.is_some_and(|at| at.lead_over(self.began(due)) > 0);
        due.keys.is_some() && (is_older || !due.defers_to_orderer && self.is_broken(due))
    }

    pub fn is_broken(&self, due: Due) -> bool {
        self.outset(due).is_broken == Some(true)
    }

    fn before(&self, due: Due, time: Duration) -> RingTime {
        RingTime(self.at(due.by).0.wrapping_sub((self.missed + time).as_micros() as u64))
    }

    fn began(&self, due: Due) -> RingTime {
        self.before(due, due.time_allowed)
    }

    /// What a write loses, as all other hosts may have been paused until its outset.
    pub fn unchecked_lead(&self, due: Due) -> Duration {
        let arrived = self.before(due, due.time_from_arrival);
        lead_over_paused(self.agreements.most_unchecked(self.began(due), arrived), due.time_from_arrival)
    }

    fn outset(&self, due: Due) -> Outset {
        let was_known =
            |rank: &Rank| self.news.get(rank).is_some_and(|it| it.price(self.began(due)).is_some());
        let outset = self.timeline.outset(was_known);
        let is_broken = due.keys.is_some_and(|keys| !self.timeline.covers_all(keys, &outset));
        Outset { is_broken: is_broken.then_some(true), ..outset }
    }

    /// Whether a write's entry node was on another timeline at its outset, or had yet to hear of a break.
    pub fn voids(&self, key: Id, date: &Date) -> bool {
        let is_void =
            |it: &Outset| it.is_broken == Some(true) || self.is_set && !self.timeline.covers(key, it);
        date.outset.as_ref().is_some_and(is_void)
    }

    pub fn date(&self, due: Due, now: RealTime) -> Option<Date> {
        let left = self.left(due, now);
        let error = self.sure_error(now).map(|error| error + (left - least_elsewhere(left)));
        let in_millis = |time: Duration| NonZeroU32::new(time.as_millis() as u32);
        self.is_set().then_some(Date {
            begin_by: self.at(now + left),
            outset: Some(self.outset(due)),
            way_ms_max: (self.checked_at <= due.named_at)
                .then(|| WAY_TIME_UNREMARKED + due.sending_time)
                .and_then(in_millis),
            left_ms: left.as_millis() as u32,
            epoch: None,
            age_ms: Some(due.time_from_arrival.saturating_sub(left))
                .filter(|age| *age > TOLERANCE && !left.is_zero())
                .and_then(in_millis),
            // The receiver needs some of the time for its own error.
            error_ms: error
                .filter(|error| *error < left / 2)
                .and_then(|error| error.as_millis().try_into().ok()),
        })
    }

    /// The time until a date by this clock, and the part of it that is certainly left.
    pub fn time_until(&mut self, key: Id, date: &Date, now: RealTime) -> (Duration, Duration) {
        if let Some(outset) = date.outset.as_ref().filter(|it| self.is_foreign(Some(it.timeline))) {
            self.learn(&Timeline::named(outset.timeline), None, now);
            return (Duration::ZERO, Duration::ZERO);
        }
        if self.is_set && !self.voids(key, date) && kept("a-date-tells-the-time") {
            self.hear(date.made_at(), now);
        }
        let left = Duration::from_micros(date.begin_by.lead_over(self.latest(now)).max(0) as u64);
        self.wants_check |= left.is_zero();
        let Some((own, theirs)) = self.sure_error(now).zip(date.error_ms) else {
            return (left, Duration::ZERO);
        };
        let certain = left.saturating_sub(own + ms(theirs.into()));
        if certain > ms(date.left_ms.into()) {
            // It was sent in this clock's future, so one of the two is wrong.
            self.dispute();
            return (left, Duration::ZERO);
        }
        (left, certain)
    }
}

#[test]
fn a_newer_writes_date_shows_that_an_older_one_is_late() {
    let (now, mut clock) = (RealTime::default(), RingClock { is_set: true, ..RingClock::default() });
    clock.start_from(crate::types::Mark(0), now);
    let mut left_of = |seconds: u64| {
        let date = Date::plain(RingTime(seconds * 1_000_000), 5000);
        clock.time_until(Id::MIN, &date, now).0.as_secs()
    };
    assert_eq!([left_of(5), left_of(60), left_of(5)], [5, 5, 0]);
}

#[test]
fn a_fenced_write_loses_a_spell_that_ended_after_its_earliest_reading() {
    let (at, mut clock) = (|second| RealTime::default() + secs(second), RingClock::default());
    clock.lead_life = secs(15);
    (1..100).chain(106..109).for_each(|second| clock.note_agreement(at(second), || true));
    let lead_since = |outset: u64| {
        let waited = Waited { on_this_machine: Duration::ZERO, since_outset: secs(109 - outset) };
        clock.unchecked_lead(clock.due_after(waited, at(109), at(118))).as_secs()
    };
    assert_eq!([0, 105, 107].map(lead_since), [7, 7, 1]);
}
