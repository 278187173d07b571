//! Signs, in promises and postmarks, that this clock has missed time. They hold writes until a poll has settled them.

use super::RingClock;
use crate::context::pace::RealTime;
use crate::rules::lateness::{LEAD_UNHEEDED_MICROS, move_ends_proof};
use crate::types::{Span, kept};
use crate::wire::{Date, Postmark, RingTime, Timeline};

impl RingClock {
    pub fn is_warned(&self) -> bool {
        self.warning.is_some()
    }

    pub fn holds_writes(&self) -> bool {
        self.doubt.is_some()
    }

    /// The time that it may be, for all that this node has heard.
    pub(super) fn latest(&self, now: RealTime) -> RingTime {
        let warned =
            self.warning.map(|(time, at)| RingTime(time.0.wrapping_add((now - at).as_micros() as u64)));
        warned.filter(|time| time.lead_over(self.at(now)) > 0).unwrap_or(self.at(now))
    }

    /// Takes in the time of a promise. A machine that was paused can win its range back before its next check, but
    /// only with a promise from a member that has the writes made meanwhile.
    pub fn hear_promise(&mut self, time: RingTime, timeline: Option<Timeline>, now: RealTime) {
        match self.is_foreign(timeline.as_ref().map(|it| it.name)) {
            true => self.raise_doubt(now),
            false => self.hear(time, now),
        }
        timeline.iter().for_each(|theirs| self.learn(theirs, Some(time), now));
    }

    pub(super) fn hear(&mut self, time: RingTime, now: RealTime) {
        if time.lead_over(self.at(now)) > LEAD_UNHEEDED_MICROS {
            let latest = time.or_later(self.latest(now));
            (self.warning, self.wants_check) = (Some((latest, now)), true);
        }
    }

    /// The same for a promise of a member whose clock is not yet proven.
    pub fn hear_no_time(&mut self, now: RealTime) {
        if kept("an-untimed-promise-waits-for-a-poll") {
            self.raise_doubt(now);
        }
    }

    /// The votes for any newer write came with postmarks, however slowly this clock has run since its last poll.
    pub fn hear_postmark(&mut self, postmark: Postmark, is_elsewhere: impl FnOnce() -> bool, now: RealTime) {
        if self.is_set && postmark.is_in_time(self.at(now)) {
            self.note_agreement(now, is_elsewhere);
        }
        if self.is_set && postmark.is_after(self.at(now)) && kept("a-later-postmark-holds-a-late-write") {
            let is_later =
                |it: &Postmark| it.lead(0).zip(postmark.lead(0)).is_some_and(|(it, new)| it.exceeds(new));
            let known = self.later_postmark.map(|(it, _)| it).filter(is_later);
            self.later_postmark = Some((known.unwrap_or(postmark), now));
        }
    }

    /// Whether a write must wait for a poll. To refuse it would let one wild clock refuse them all.
    pub fn holds_for_postmark(&mut self, date: &Date, arrived: RealTime) -> bool {
        // Its sender may since have stepped back, and so shown no later one.
        let is_late = |(it, heard_at): (Postmark, RealTime)| {
            let since = (arrived - heard_at).as_micros() as u64;
            it.micros_after(RingTime(date.begin_by.0.wrapping_sub(since))) > 0
        };
        let is_held = self.fellows_asked_at < arrived && self.later_postmark.is_some_and(is_late);
        self.wants_fellows |= is_held;
        is_held
    }

    /// Within a write's life, and this clock has not caught up.
    pub fn has_heard_later_time(&self, now: RealTime) -> bool {
        self.later_postmark.is_some_and(|(it, at)| now - at < self.lead_life && it.is_after(self.at(at)))
    }

    pub fn note_move(&mut self, span: Span, now: RealTime) {
        if !kept("a-move-is-noted-by-the-clock") {
            return;
        }
        self.moves.push((span, now));
        if move_ends_proof(self.has_heard_later_time(now)) {
            self.raise_doubt(now);
            self.is_proven = false;
        }
    }

    pub fn has_moved(&self, now: RealTime) -> bool {
        self.moves.last().is_some_and(|(_, at)| now - *at < self.lead_life)
    }

    /// For a poll of the fellows. To pass over a later time forgets it, just as a step back does.
    pub fn pass_over_warnings(&mut self, asked_at: RealTime, now: RealTime) {
        let is_behind = self.latest(now).lead_over(self.at(now)) > LEAD_UNHEEDED_MICROS
            || self.later_postmark.is_some_and(|(it, heard_at)| it.is_after(self.at(heard_at)));
        if is_behind && kept("a-later-time-is-passed-over-only-with-vouchers") {
            self.doubt_verdict(asked_at, now);
        }
    }

    /// For a poll in which nobody was asked before `began`.
    pub fn note_poll(&mut self, began: RealTime, has_asked_fellows: bool) {
        self.checked_at = began;
        self.moves.retain(|(_, at)| began - *at < self.lead_life);
        self.retreats.forget_old(self.at(began));
        if has_asked_fellows {
            (self.fellows_asked_at, self.wants_fellows) = (began, false);
            self.warning.take_if(|(_, at)| *at <= began);
            self.later_postmark.take_if(|(_, at)| *at <= began);
        }
    }
}

#[test]
fn a_write_that_is_late_by_a_postmark_waits_for_a_poll_of_the_fellows() {
    let (now, mut clock) = (RealTime::from_micros(1), RingClock { is_set: true, ..RingClock::default() });
    let date = Date::plain(RingTime(5_000_000), 5000);
    clock.hear_postmark(Postmark::new(Some(RingTime(60_000_000)), None), || true, now);
    assert!(clock.holds_for_postmark(&date, now));
    clock.note_poll(now, true);
    assert!(!clock.holds_for_postmark(&date, now));
}
