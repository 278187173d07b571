//! The clock by which writes are dated. It is the driver's, set again and again to that of most hosts.
//!
//! No machine's own clock counts all the time that passes: a hypervisor stops it, and a time daemon slews it. Whatever
//! peers show this one to have *missed* counts against every write that had arrived by then.

use std::time::Duration;

use super::pace::RealTime;
use crate::types::{Mark, kept, least_elsewhere, ms, secs};
use crate::wire::{Date, RingTime, Standing};

/// A clock that was further out than it had allowed for is not relied on for so long.
const PROBATION: Duration = secs(5);
/// No write is taken to be on its way for longer.
const WAY_TIME_MAX: Duration = secs(600);
/// One that is slewed by a twelfth leaves the ring's by one part in so many of its own.
const SLEW_PARTS: u32 = 11;
/// Half of the last second, in which the ports begin no write.
pub(crate) const LEAD_UNHEEDED_MICROS: i64 = 500_000;
/// A reading that was given before the clock was set is void afterwards, by so much.
const SETTING_LEAP: Duration = secs(3600);

/// When a write must have begun, on the driver's clock with the time that it missed added.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Due {
    by: RealTime,
    /// No later than it reached this machine.
    pub arrived: RealTime,
}

#[derive(Clone, Default)]
pub(crate) struct RingClock {
    /// The ring's time less the driver's, in microseconds. It wraps.
    offset: Option<u64>,
    /// Until it is, its corrections are no sign that time was missed.
    is_set: bool,
    /// When it may first date a write.
    dates_from: Option<RealTime>,
    /// The latest time that two hosts have agreed on. One wild clock can't have made it up.
    seconded: Option<RingTime>,
    pub missed: Duration,
    /// When peers last bore it out, and to within how much.
    confirmed: Option<(RealTime, Duration)>,
    probation_ends: RealTime,
    /// Peers disagree, or may.
    pub is_disputed: bool,
    /// Something suggests that it is wrong.
    pub wants_check: bool,
    /// A later time that one member has told, and when. Writes are held to it until a poll has settled the matter.
    warning: Option<(RingTime, RealTime)>,
    /// When a promise came that told no time. Writes wait for a poll that begins later.
    untimed_promise: Option<RealTime>,
}

impl RingTime {
    /// In microseconds, and negative if it is behind.
    pub(crate) fn lead_over(self, other: RingTime) -> i64 {
        // Room for sums, whatever a peer says.
        (self.0.wrapping_sub(other.0) as i64).clamp(i64::MIN / 4, i64::MAX / 4)
    }
}

impl RingClock {
    pub fn at(&self, time: RealTime) -> RingTime {
        RingTime(time.as_micros().wrapping_add(self.offset.unwrap_or_default()))
    }

    pub fn if_set(&self, now: RealTime) -> Option<RingTime> {
        self.is_set().then(|| self.at(now))
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn set(&mut self) {
        self.is_set = true;
    }

    /// Lets it date writes from then on. Whatever is to show a pause for the first of them must be in place by now.
    pub fn open(&mut self, dates_from: RealTime) {
        self.set();
        self.dates_from.get_or_insert(dates_from);
    }

    pub fn is_open(&self) -> bool {
        self.dates_from.is_some()
    }

    /// Whether any pause that a write now in hand has waited through could be seen.
    pub fn can_date(&self, now: RealTime) -> bool {
        self.dates_from.is_some_and(|from| now >= from) || !kept("no-write-is-taken-before-the-clock-is-set")
    }

    pub fn standing(&self, now: RealTime) -> Option<Standing> {
        self.seconded.map(|seconded| Standing { time: self.at(now), seconded })
    }

    pub fn note_seconded(&mut self, time: RingTime) {
        self.seconded = self.seconded.filter(|known| known.lead_over(time) > 0).or(Some(time));
    }

    /// Takes a peer's time, if two hosts have been well past this clock's. However many lag with it, they were paused.
    pub fn follow(&mut self, Standing { time, seconded }: Standing, now: RealTime) {
        if self.is_set()
            && seconded.lead_over(self.at(now)) > LEAD_UNHEEDED_MICROS
            && kept("two-hosts-outweigh-a-paused-majority")
        {
            self.correct(time.lead_over(self.at(now)).max(seconded.lead_over(self.at(now))), now);
            self.note_seconded(seconded);
        }
    }

    pub fn is_warned(&self) -> bool {
        self.warning.is_some()
    }

    pub fn holds_writes(&self) -> bool {
        self.untimed_promise.is_some()
    }

    /// The time that it may be, for all that this node has heard.
    fn latest(&self, now: RealTime) -> RingTime {
        let warned =
            self.warning.map(|(time, at)| RingTime(time.0.wrapping_add((now - at).as_micros() as u64)));
        warned.filter(|time| time.lead_over(self.at(now)) > 0).unwrap_or(self.at(now))
    }

    /// Takes in the time of a promise. A machine that was paused can win its range back before its next check, but
    /// only with a promise from a member that has the writes made meanwhile.
    pub fn hear(&mut self, time: RingTime, now: RealTime) {
        if time.lead_over(self.at(now)) > LEAD_UNHEEDED_MICROS {
            let latest = if time.lead_over(self.latest(now)) > 0 { time } else { self.latest(now) };
            (self.warning, self.wants_check) = (Some((latest, now)), true);
        }
    }

    /// The same for a promise of 0.3.0, or of a member whose clock is not yet set.
    pub fn hear_no_time(&mut self, now: RealTime) {
        self.untimed_promise = Some(now).filter(|_| kept("an-untimed-promise-waits-for-a-poll"));
    }

    /// For a poll in which nobody was asked before `began`.
    pub fn note_poll(&mut self, began: RealTime, has_asked_fellows: bool) {
        let is_set = self.is_set();
        self.warning.take_if(|(_, at)| *at <= began && has_asked_fellows);
        self.untimed_promise.take_if(|at| *at <= began && is_set);
    }

    /// Wall clocks mostly agree, so nodes that start apart have little to settle when they meet.
    pub fn start_from(&mut self, wall_clock: Mark, now: RealTime) {
        self.offset.get_or_insert(wall_clock.0.wrapping_sub(now.as_micros()));
    }

    pub fn resume(&mut self, time: RingTime, now: RealTime) {
        self.offset = Some(time.0.wrapping_sub(now.as_micros()));
        self.open(now);
    }

    /// Puts it forward by so many microseconds, or back.
    pub fn correct(&mut self, by: i64, now: RealTime) {
        if self.is_set() && kept("missed-time-counts-against-writes") {
            self.missed += Duration::from_micros(by.max(0) as u64);
            if self.error(now).is_some_and(|error| Duration::from_micros(by.unsigned_abs()) > error) {
                self.probation_ends = self.probation_ends.max(now + PROBATION);
                self.beware_of_dates(-by, now);
            }
        }
        self.offset = Some(self.offset.unwrap_or_default().wrapping_add_signed(by));
    }

    /// Writes may be on their way with dates of a time that is so many microseconds ahead. They would look timely
    /// when this clock gets there.
    pub fn beware_of_dates(&mut self, ahead: i64, now: RealTime) {
        if let Ok(ahead) = ahead.try_into().map(Duration::from_micros) {
            self.probation_ends = self.probation_ends.max(now + ahead.min(WAY_TIME_MAX) + 2 * PROBATION);
        }
    }

    pub fn confirm(&mut self, error: Duration, now: RealTime) {
        (self.confirmed, self.is_disputed) = (Some((now, error)), false);
    }

    fn error(&self, now: RealTime) -> Option<Duration> {
        self.confirmed.map(|(at, error)| error + (now - at) / SLEW_PARTS)
    }

    /// How far it may be from the ring's, if the node can be sure of that.
    pub fn sure_error(&self, now: RealTime) -> Option<Duration> {
        let is_doubted = self.is_disputed || self.warning.is_some();
        self.error(now).filter(|_| self.is_set() && !is_doubted && now >= self.probation_ends)
    }

    pub fn due(&self, time: RealTime) -> Due {
        Due { by: time + self.missed, arrived: RealTime::default() }
    }

    /// For a write that had `waited` for so long by `now`.
    pub fn due_after(&self, waited: Duration, now: RealTime, time: RealTime) -> Due {
        let arrived = (now + self.missed).as_micros().saturating_sub(waited.as_micros() as u64);
        Due { arrived: RealTime::from_micros(arrived), ..self.due(time) }
    }

    /// What this node tells those that date writes by its own clock. Missed time counts against their writes too.
    pub fn reading(&self, time: RealTime) -> RealTime {
        time + self.missed + if self.is_set() { SETTING_LEAP } else { Duration::ZERO }
    }

    pub fn left(&self, due: Due, now: RealTime) -> Duration {
        due.by - (now + self.missed)
    }

    pub fn date(&self, due: Due, now: RealTime) -> Option<Date> {
        let left = self.left(due, now);
        let error = self.sure_error(now).map(|error| error + (left - least_elsewhere(left)));
        self.is_set().then_some(Date {
            begin_by: self.at(now + left),
            left_ms: left.as_millis() as u32,
            // The receiver needs some of the time for its own error.
            error_ms: error
                .filter(|error| *error < left / 2)
                .and_then(|error| error.as_millis().try_into().ok()),
        })
    }

    /// The time until a date by this clock, and the part of it that is certainly left.
    pub fn time_until(&mut self, date: Date, now: RealTime) -> (Duration, Duration) {
        let left = Duration::from_micros(date.begin_by.lead_over(self.latest(now)).max(0) as u64);
        self.wants_check |= left.is_zero();
        let Some((own, theirs)) = self.sure_error(now).zip(date.error_ms) else {
            return (left, Duration::ZERO);
        };
        let certain = left.saturating_sub(own + ms(theirs.into()));
        if certain > ms(date.left_ms.into()) {
            // It was sent in this clock's future, so one of the two is wrong.
            (self.is_disputed, self.wants_check) = (true, true);
            return (left, Duration::ZERO);
        }
        (left, certain)
    }
}
