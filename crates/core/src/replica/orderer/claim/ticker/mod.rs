//! What a claim's ticks follow, and who has synced its bounds.

mod dates;
pub mod told;

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeInclusiveSet;
use smallvec::SmallVec;

use self::dates::Dates;
use crate::context::pace::RealTime;
use crate::context::ring_clock::RingClock;
use crate::rules::seconding::Seconded;
use crate::rules::{Ticks, Votes};
use crate::types::{Boot, Dating, Id, Past, Roster, Span, Tick, TickBounds, Time, Vote, kept, majority};

/// Clocks that are closer than this agree, as their readings took time to come.
const SPREAD_MAX: Duration = Duration::from_secs(3);

/// Where earlier orderers had the median.
#[derive(Clone, Copy)]
pub enum Expected {
    HandedOn(Tick),
    /// By the ticks, which show when the range last ran. A clock that stood still since then looks just as right.
    Guessed(Tick),
}

#[derive(Clone, Debug, Default)]
pub struct Ticker {
    pub ticks: Ticks,
    /// When they were last brought up to date.
    wound_at: RealTime,
    /// How far each member's wall clock is ahead of this node's own clock, in microseconds.
    leads: BTreeMap<Id, i64>,
    /// The most that a majority of them reach.
    median_lead: Option<i64>,
    /// The likeliest median of all seats, silent ones too. It dates changes.
    dating_lead: Option<i64>,
    /// How far that may be from the true median, if it is only a guess.
    pub dating_doubt: Option<Duration>,
    pub dates: Dates,
    /// What promises have said of the recent past, and of the old.
    pasts: [Seconded<Tick>; 2],
    /// Up to this tick, some key has lost notes that were too young to go.
    pub crowded_to: Tick,
    pub raised_at: RealTime,
    /// Higher bounds on their way to a quorum.
    pub raise: Option<Tally<TickBounds>>,
    /// A tick that the horizon may reach once a quorum has matched.
    pub matching: Option<Tally<Tick>>,
    pub review_at: Time,
    pub purging: Purging,
}

/// Something that holds once a quorum has answered sweeps of the whole span.
#[derive(Clone, Debug)]
pub struct Tally<T> {
    subject: T,
    /// Sweeps with higher tags count.
    tag: u64,
    swept: BTreeMap<Boot, (Vote, RangeInclusiveSet<Id>)>,
    pub retry_at: Time,
}

/// How far the purge of graves has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Purging {
    pub horizon: Tick,
    /// `None` once no grave is left under that horizon.
    pub next: Option<Id>,
    pub step_at: Time,
    /// Above the sequence numbers of the last step's purges.
    pub last_seq: Option<u64>,
}

impl Ticker {
    pub fn of(roster: &Roster, now: RealTime) -> Ticker {
        let bounds = roster.ticks.unwrap_or_default();
        let mut ticker = Ticker { ticks: Ticks::of_epoch(bounds), wound_at: now, ..Ticker::default() };
        ticker.dates.note_past(bounds.past, now);
        ticker
    }

    /// Rule 26: too late a past would pass a tag that has been tried for one that has not. The speaker is `None` if it
    /// needs no second.
    pub fn note_promise(&mut self, speaker: Option<Id>, bounds: TickBounds, now: RealTime) {
        let [recent, old] = &mut self.pasts;
        recent.hear(speaker, bounds.past.recent);
        old.hear(speaker, bounds.past.old);
        let past = Past { recent: recent.believed(), old: old.believed() };
        self.ticks.note_promise(TickBounds { past, ..bounds });
        self.dates.note_past(past, now);
    }

    /// From the same run's claim under the roster before.
    pub fn inherit(&mut self, roster: &Roster, earlier: &Ticker) {
        (self.leads, self.median_lead, self.dating_lead, self.purging) =
            (earlier.leads.clone(), earlier.median_lead, earlier.dating_lead, earlier.purging);
        self.dating_doubt = earlier.dating_doubt;
        self.leads.retain(|member, _| roster.seat_of(*member).is_some());
        self.dates.inherit(&earlier.dates, self.wound_at);
        self.crowded_to = earlier.crowded_to;
    }

    /// For a range whose members have all restarted, and so may all have old disks.
    pub fn begin_era(&mut self, run: Boot) {
        let (bounds, now) = (self.ticks.offered(), self.ticks.now().max(self.median_clock()));
        self.ticks.offer(TickBounds { era: bounds.era.next(now, run), ..bounds });
    }

    pub fn for_seal(&self) -> TickBounds {
        TickBounds { past: self.dates.past(self.wound_at), ..self.ticks.for_seal() }
    }

    pub fn join(&mut self, other: &Ticker, now: RealTime) {
        self.dates.join(&other.dates, now);
        self.crowded_to = self.crowded_to.max(other.crowded_to);
        self.ticks = self.ticks.joined(other.ticks);
        (self.raise, self.matching, self.purging) = Default::default();
    }

    /// Ticks never go back, so one clock that is years ahead must not set them.
    pub fn note_clock(
        &mut self,
        roster: &Roster,
        member: Id,
        clock: Tick,
        now: RealTime,
        expected: Expected,
    ) {
        self.leads.insert(member, clock.0.wrapping_sub(now.as_micros()) as i64);
        let mut leads: SmallVec<[i64; 8]> = self.leads.values().copied().collect();
        leads.sort_unstable();
        let majority = majority(roster.seats.len());
        let Some(lowest) = leads.len().checked_sub(majority) else { return };
        self.median_lead = Some(leads[lowest]);
        // Silent seats could make any of these the median.
        let medians = &leads[lowest..majority.max(lowest + 1)];
        let lead_of = |date: Tick| date.0.wrapping_sub(now.as_micros()) as i64;
        let (earlier, is_guess) = match (self.dating_lead, expected) {
            (Some(lead), _) => (lead, self.dating_doubt.is_some()),
            (None, Expected::HandedOn(date)) => (lead_of(date), false),
            (None, Expected::Guessed(date)) => (lead_of(date), true),
        };
        self.dating_lead = medians.iter().copied().min_by_key(|lead| lead.abs_diff(earlier));
        let spread = Duration::from_micros(medians[medians.len() - 1].abs_diff(medians[0]));
        self.dating_doubt = Some(spread).filter(|spread| is_guess && *spread > SPREAD_MAX);
    }

    /// After a restart of the whole ring there are only the ticks, less the `leap` that they may have taken.
    pub fn expected_date(&self, clock: &RingClock, now: RealTime, leap: Duration) -> Expected {
        let is_of_this_time = |it: &Dating| clock.name().is_some_and(|name| name.0 == it.timeline);
        match self.ticks.offered().dating.filter(is_of_this_time).filter(|_| kept("a-dating-is-handed-on")) {
            Some(dating) => Expected::HandedOn(Tick(clock.at(now).0.wrapping_add_signed(dating.lead))),
            None => Expected::Guessed(self.ticks.now() + (now - self.wound_at) - leap),
        }
    }

    /// A guess is not handed on.
    pub fn dating(&self, clock: &RingClock) -> Option<Dating> {
        let lead =
            self.date().filter(|_| self.dating_doubt.is_none())?.0.wrapping_sub(clock.at(self.wound_at).0)
                as i64;
        Some(Dating { timeline: clock.name()?.0, lead })
    }

    /// The time that a change is given.
    pub fn date(&self) -> Option<Tick> {
        self.dating_lead.map(|lead| Tick(self.wound_at.as_micros().saturating_add_signed(lead)))
    }

    /// The members' median, once a majority has told theirs.
    pub fn clock(&self) -> Option<Tick> {
        self.median_lead.map(|lead| Tick(self.wound_at.as_micros().saturating_add_signed(lead)))
    }

    pub fn median_clock(&self) -> Tick {
        self.clock().unwrap_or_default()
    }

    pub fn ahead_by(&self) -> Duration {
        self.ticks.now() - self.median_clock()
    }

    /// Ticks that are ahead of the members' clocks run at half speed.
    pub fn wind(&mut self, now: RealTime) {
        let elapsed = now - std::mem::replace(&mut self.wound_at, now);
        self.ticks.advance_to(self.median_clock().max(self.ticks.now() + elapsed / 2));
        self.dates.note_closed(self.ticks.closed(), now);
    }
}

impl<T> Tally<T> {
    pub fn new(subject: T, tag: u64, now: Time) -> Tally<T> {
        Tally { subject, tag, swept: BTreeMap::new(), retry_at: now }
    }

    /// Counts an answer for `part`. With the last that `span` needs, it ends the tally and returns its subject.
    pub fn count(
        tally: &mut Option<Tally<T>>,
        (run, vote): (Boot, Vote),
        (tag, part): (u64, Span),
        (roster, span): (&Roster, Span),
    ) -> Option<T> {
        let swept = &mut tally.as_mut().filter(|tally| tally.tag < tag)?.swept;
        let (weakest, parts) = swept.entry(run).or_insert((vote, RangeInclusiveSet::new()));
        weakest.blank |= vote.blank;
        parts.insert(part.range());
        let whole = swept.values().filter(|(_, parts)| parts.gaps(&span.range()).next().is_none());
        let votes: Votes = whole.map(|(vote, _)| *vote).collect();
        tally.take_if(|_| votes.is_quorum(roster.size())).map(|tally| tally.subject)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{RosterInfo, test_peer};

    const LEAP: Duration = Duration::from_micros(600);

    fn after_100(ceiling: u64, clocks: &[u64]) -> Ticker {
        let seats = Vec::from_iter((0..3).map(|key| test_peer(key, "a")));
        let bounds = TickBounds { ceiling: Tick(ceiling), ..TickBounds::default() };
        let roster = Roster::new(RosterInfo::first(seats).with_ticks(Some(bounds)));
        let mut ticker = Ticker::of(&roster, RealTime::from_micros(7_000));
        for (seat, clock) in roster.seats.iter().zip(clocks) {
            let now = RealTime::from_micros(7_000);
            let expected = ticker.expected_date(&RingClock::default(), now, LEAP);
            ticker.note_clock(&roster, seat.id(), Tick(*clock), now, expected);
        }
        ticker.wind(RealTime::from_micros(7_100));
        ticker
    }

    fn ticks_after_100(ceiling: u64, clocks: &[u64]) -> u64 {
        after_100(ceiling, clocks).ticks.now().0
    }

    #[test]
    fn a_clock_that_is_as_fast_as_the_ticks_leap_dates_no_change() {
        assert_eq!(after_100(5_600, &[5_600, 5_000]).date(), Some(Tick(5_100)));
    }

    #[test]
    fn ticks_follow_the_median_clock_and_never_a_minority_that_is_ahead() {
        assert_eq!(ticks_after_100(0, &[9_000_000, 1, 5_000]), 5_100);
        assert_eq!(ticks_after_100(0, &[9_000_000, 5_000]), 5_100);
        assert_eq!(ticks_after_100(0, &[9_000_000]), 50);
    }

    #[test]
    fn ticks_that_are_ahead_run_at_half_speed() {
        assert_eq!(ticks_after_100(8_000, &[5_000; 3]), 8_050);
    }
}
