//! The clock by which writes are dated. It is the driver's, set again and again to that of most hosts.
//!
//! No machine's own clock counts all the time that passes: a hypervisor stops it, and a time daemon slews it. Whatever
//! peers show this one to have *missed* counts against every write that had arrived by then.

mod ages;
mod agreements;
mod dating;
mod news;
mod retreats;
mod warnings;

use std::collections::BTreeMap;
use std::time::Duration;

use self::agreements::Agreements;
pub(crate) use self::dating::Due;
pub use self::dating::Waited;
use self::news::{News, Standpoint};
use self::retreats::Retreats;
use super::config::Config;
use super::pace::RealTime;
use crate::rules::lateness::{self, GivenBack, LEAD_UNHEEDED_MICROS, may_lead_a_break, may_pass_a_break};
use crate::types::{Boot, Id, Mark, Peer, Span, kept, ms, secs};
use crate::wire::{Break, Postmark, Rank, RingTime, Standing, TimeCheck, Timeline, TimelineName};

/// A clock that was further out than it had allowed for is not relied on for so long.
const PROBATION: Duration = secs(5);
/// No write is taken to be on its way for longer.
const WAY_TIME_MAX: Duration = secs(600);
/// Few writes are older, so a break need not say for longer which keys it is for.
const BREAK_LIFE: Duration = secs(60);
/// Two times have met within this, or else a cut between them has been noticed.
const MEETING_TIME: Duration = secs(5);
/// A hypervisor has delivered all that it held for a paused machine within this of the first packet.
const DELIVERY_TIME: Duration = ms(50);
const NAME_SPREAD: u64 = 1_000_000;
const RANK_SPREAD: u64 = 100_000;
/// One that is slewed by a twelfth leaves the ring's by one part in so many of its own.
const SLEW_PARTS: u32 = 11;
/// Clocks that may be this close agree.
pub(crate) const TOLERANCE: Duration = ms(100);

/// That a quorum may have saved writes in this clock's future. The node begins none until that is settled.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    pub since: RealTime,
    /// Only questions from then on can settle it.
    pub renewed_at: RealTime,
}

/// What a run's clock hands to the next, which takes over its requests.
#[derive(Clone, Debug)]
pub struct KeptTime {
    pub time: RingTime,
    timeline: Timeline,
    news: BTreeMap<Rank, News>,
    seconded: Option<RingTime>,
    voided_at: Option<RingTime>,
    given_up: Option<RingTime>,
    ages_from: Option<RingTime>,
    agreements: Agreements,
    is_proven: bool,
}

#[derive(Clone, Default)]
pub(crate) struct RingClock {
    /// The ring's time less the driver's, in microseconds. It wraps.
    offset: Option<u64>,
    /// Until it is, its corrections are no sign that time was missed.
    is_set: bool,
    /// It is that of a lost run, which may lag, and no peer has answered since.
    pub is_inherited: bool,
    timeline: Timeline,
    /// Of each of its breaks.
    news: BTreeMap<Rank, News>,
    /// The timelines that peers have lately shown, and when, if this one has any break.
    shown: BTreeMap<Id, (Timeline, RealTime)>,
    /// A seal waits for these to show that they know of a break. The next poll of the fellows asks them too.
    pub uninformed: BTreeMap<Id, Peer>,
    /// By then a lead over a broken time is gone, or a cut has cost a write its whole deadline.
    lead_life: Duration,
    /// Whether peers understand [`Timeline::led`].
    pub tells_leads: bool,
    /// The highest that it has heard of, in any run.
    pub top_rank: Rank,
    /// When it came to its timeline from another, or may have woken from a pause. The writes that it had by then are void.
    voided_at: Option<RingTime>,
    /// Whether all that this node has saved lies in its past, or before a break.
    is_proven: bool,
    /// [`DELIVERY_TIME`], for a driver that has sockets.
    drain_time: Duration,
    /// When it may first date a write.
    dates_from: Option<RealTime>,
    /// The latest time that two hosts have agreed on. One wild clock can't have made it up.
    seconded: Option<RingTime>,
    /// The latest time that it has stepped back from.
    given_up: Option<RingTime>,
    /// It can't tell the age of a state from before then.
    ages_from: Option<RingTime>,
    /// As of its last step back.
    given_back: (RealTime, GivenBack),
    pub retreats: Retreats,
    agreements: Agreements,
    pub missed: Duration,
    /// How far ahead of its peers it may be, as it took their time from a slow answer.
    pub overshoot: Duration,
    /// How often this node has set it anew, put it back or broken it.
    pub setbacks: u32,
    /// When peers last bore it out, and to within how much.
    confirmed: Option<(RealTime, Duration)>,
    probation_ends: RealTime,
    /// Peers disagree, or may.
    pub is_disputed: bool,
    /// Something suggests that it is wrong.
    pub wants_check: bool,
    /// A later time that one member has told, and when. Writes are held to it until a poll has settled the matter.
    warning: Option<(RingTime, RealTime)>,
    /// The latest postmark from this clock's future, and when one last came.
    later_postmark: Option<(Postmark, RealTime)>,
    /// Its ranges that have lately taken new members, and when, unless it has broken the time there since.
    moves: Vec<(Span, RealTime)>,
    /// A write is late by that postmark, and waits for a poll of the fellows.
    pub wants_fellows: bool,
    /// When the last of those began.
    fellows_asked_at: RealTime,
    doubt: Option<Doubt>,
    /// When the last poll that has ended began.
    checked_at: RealTime,
}

impl RingClock {
    pub fn new(config: &Config) -> RingClock {
        let (drain_time, lead_life) = (config.drain_time.min(DELIVERY_TIME), config.deadline + MEETING_TIME);
        let retreats = Retreats::kept_for(lead_life);
        RingClock {
            drain_time,
            lead_life,
            retreats,
            tells_leads: config.requires_0_5,
            ..RingClock::default()
        }
    }

    pub fn at(&self, time: RealTime) -> RingTime {
        RingTime(time.as_micros().wrapping_add(self.offset.unwrap_or_default()))
    }

    /// For a postmark, which must not come from a sound peer's future.
    pub fn least_at(&self, time: RealTime) -> RingTime {
        RingTime(self.at(time).0.wrapping_sub(self.overshoot.as_micros() as u64))
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn if_proven(&self, now: RealTime) -> Option<(RingTime, Timeline)> {
        self.told().filter(|_| self.is_proven).map(|timeline| (self.at(now), timeline))
    }

    /// Its timeline, for a peer.
    pub fn told(&self) -> Option<Timeline> {
        let led = || self.news.iter().filter(|(_, it)| it.may_lead && self.tells_leads);
        let most = led().try_fold(0, |most, (_, it)| Some(it.bound?.1.as_micros().div_ceil(1000).max(most)));
        let led = Some(Vec::from_iter(led().map(|(rank, _)| *rank))).filter(|it| !it.is_empty());
        let led_by_ms = most.filter(|_| led.is_some()).and_then(|it| it.try_into().ok());
        self.timeline().map(|timeline| Timeline { led, led_by_ms, ..timeline.clone() })
    }

    pub fn timeline(&self) -> Option<&Timeline> {
        self.is_set.then_some(&self.timeline)
    }

    pub fn name(&self) -> Option<TimelineName> {
        self.timeline().map(|it| it.name)
    }

    /// A name for a time that is set now. The run's number keeps apart two nodes, or two starts of one, whose wall
    /// clocks show the same.
    pub fn new_name(&self, run: Boot, now: RealTime) -> TimelineName {
        TimelineName(self.at(now).0.wrapping_add(1 + run.0 % NAME_SPREAD))
    }

    /// Whether writes may yet come that were dated by the time which this clock had before it stepped back.
    pub fn has_been_ahead(&self, life: Duration, now: RealTime) -> bool {
        self.given_up.is_some_and(|it| self.at(now).lead_over(it) < life.as_micros() as i64)
    }

    /// Whether a peer's time can't be compared with this one. An earlier release names none, and is believed.
    pub fn is_foreign(&self, theirs: Option<TimelineName>) -> bool {
        self.name().zip(theirs).is_some_and(|(own, theirs)| !own.is(theirs))
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    /// Whether this run has the ring's time.
    pub fn is_learned(&self) -> bool {
        self.is_set && !self.is_inherited
    }

    /// Sets it, to a time that has yet to be proven.
    pub fn take_up(&mut self, name: TimelineName, now: RealTime) {
        (self.is_set, self.timeline) = (true, Timeline::named(name));
        (self.news, self.shown, self.given_up, self.agreements) = Default::default();
        self.retreats = Retreats::kept_for(self.lead_life);
        self.setbacks += 1;
        self.void_own_writes(now);
        self.doubt = Some(Doubt {
            since: now,
            renewed_at: self.doubt.map_or(RealTime::default(), |it| it.renewed_at),
        });
    }

    pub fn void_own_writes(&mut self, now: RealTime) {
        self.voided_at = self.is_open().then(|| self.at(now + self.drain_time));
    }

    /// Forgets all that it knows by its timeline, so as to take up another.
    pub fn unset(&mut self) {
        (self.is_set, self.is_proven) = (false, false);
        (self.seconded, self.confirmed, self.warning, self.later_postmark) = (None, None, None, None);
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    fn raise_doubt(&mut self, now: RealTime) {
        self.doubt = Some(Doubt { since: self.doubt.map_or(now, |it| it.since), renewed_at: now });
    }

    /// A poll has outvoted a later time. Its answers may vouch too, or a fast clock would keep nodes in doubt for good.
    fn doubt_verdict(&mut self, asked_at: RealTime, now: RealTime) {
        let earlier = self.doubt.unwrap_or(Doubt { since: now, renewed_at: asked_at });
        self.doubt = Some(Doubt { renewed_at: earlier.renewed_at.max(asked_at), ..earlier });
    }

    /// A break takes the rank of the wall clock, or else one past all that are known. The run's number sets it apart.
    pub fn break_time(&mut self, spans: &[Span], wall_clock: Mark, run: Boot, now: RealTime) {
        let rank = Rank(self.top_rank.0.max(wall_clock.0).saturating_add(1 + run.0 % RANK_SPREAD));
        for adjacent in spans.chunk_by(|span, next| span.last.next() == next.first) {
            let span = Span { first: adjacent[0].first, last: adjacent[adjacent.len() - 1].last };
            self.timeline.add(Break { rank, span });
            self.moves.retain(|(moved, _)| span.overlap(*moved) != Some(*moved));
            self.setbacks += 1;
        }
        self.note_breaks(|it| if it == rank { Standpoint::Level } else { Standpoint::Ahead(None) }, now);
    }

    pub fn settle_doubt(&mut self) {
        (self.doubt, self.is_proven) = (None, true);
    }

    /// A machine that has just woken has in its sockets what waited for it by then, and the ports date that to before
    /// its pause. Until the clock is open, it has taken nothing.
    fn drained_at(&self, now: RealTime) -> RingTime {
        if self.is_open() { self.latest(now + self.drain_time) } else { self.at(now) }
    }

    /// Takes where this clock stands to each break. A dispute has the node ask several others, which passes news on.
    fn note_breaks(&mut self, standpoint: impl Fn(Rank) -> Standpoint, now: RealTime) {
        if self.timeline.ranks().any(|rank| !self.news.contains_key(&rank)) {
            self.dispute();
        }
        let news_of = |rank| match self.news.get(&rank) {
            Some(old) if !old.is_within(self.lead_life, self.at(now)) => {
                old.with(Standpoint::Level, self.drained_at(now))
            }
            Some(old) => old.with(standpoint(rank), self.drained_at(now)),
            None => News::new(standpoint(rank), self.drained_at(now)),
        };
        self.news = self.timeline.ranks().map(|rank| (rank, news_of(rank))).collect();
        self.top_rank = self.timeline.ranks().fold(self.top_rank, Rank::max);
    }

    /// News by a clock that was far ahead would void all writes until the ring got there.
    fn bring_news_forward(&mut self, now: RealTime) {
        let latest = self.drained_at(now);
        for time in self.news.values_mut().flat_map(News::times_mut).chain(&mut self.voided_at) {
            if time.lead_over(latest) > 0 {
                *time = latest;
            }
        }
    }

    pub fn has_news_within(&self, time: Duration, now: RealTime) -> bool {
        self.news.values().any(|it| it.is_within(time, self.at(now)))
    }

    pub fn has_break_beyond(&self, theirs: &Timeline, span: Span) -> bool {
        !self.is_foreign(Some(theirs.name))
            && self.timeline().is_some_and(|own| !own.covers_all(span, &theirs.outset(|_| true)))
            && kept("an-heir-tells-its-breaks-first")
    }

    pub fn has_breaks(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn note_shown(&mut self, peer: Id, theirs: &Timeline, now: RealTime) {
        if self.has_breaks() {
            self.shown.retain(|_, (_, at)| now - *at < BREAK_LIFE);
            self.shown.insert(peer, (theirs.clone(), now));
        }
    }

    /// Whether an orderer may draw up a roster with these seats. If it lacks only their word, it asks for that.
    pub fn may_seal(&mut self, span: Span, seats: &[Peer], me: Id, now: RealTime) -> bool {
        let unheard = Timeline::named(self.timeline.name);
        let is_forgotten = !self.has_news_within(BREAK_LIFE, now) && !kept("an-old-break-holds-a-seal-too");
        let knows = |seat: &Peer| {
            let shown = self.shown.get(&seat.id()).map_or(&unheard, |(shown, _)| shown);
            is_forgotten || seat.id() == me || self.timeline.covers_all(span, &shown.outset(|_| true))
        };
        let may_seal = lateness::may_seal(self.holds_writes(), seats.iter().map(knows));
        if !may_seal {
            let uninformed =
                Vec::from_iter(seats.iter().filter(|it| !knows(it)).map(|it| (it.id(), it.clone())));
            self.uninformed.extend(uninformed);
            self.wants_fellows = true;
        }
        may_seal
    }

    /// Takes in a peer's timeline, and its time if it has told that.
    pub fn learn(&mut self, theirs: &Timeline, their_time: Option<RingTime>, now: RealTime) {
        if !self.is_set {
            return;
        }
        let (time, is_foreign) = (self.at(now), self.is_foreign(Some(theirs.name)));
        if is_foreign {
            self.dispute();
        }
        for (rank, _) in self.news.iter().take_while(|(_, it)| !it.is_within(BREAK_LIFE, time)) {
            self.timeline.raise_floor(*rank);
        }
        self.timeline.learn(theirs);
        let lead = their_time.filter(|_| !is_foreign).map_or(i64::MAX, |it| time.lead_over(it));
        let standpoint = |rank| {
            let does_teller_lead = theirs.led.iter().flatten().any(|it| *it == rank);
            let tellers = if does_teller_lead { theirs.led_by_ms } else { Some(0) };
            match theirs.ranks().any(|it| it == rank) {
                true if !may_lead_a_break(does_teller_lead, lead) => Standpoint::Level,
                true => Standpoint::Ahead(lateness::lead_over_break(tellers.map(|it| ms(it.into())), lead)),
                false => Standpoint::Ahead(None),
            }
        };
        self.note_breaks(standpoint, now);
    }

    pub fn tell(&self, nonce: u32, with_seconded: bool, now: RealTime) -> TimeCheck {
        TimeCheck::Tell {
            nonce,
            time: self.at(now),
            is_set: self.is_set,
            seconded: self.seconded.filter(|_| with_seconded),
            timeline: self.told(),
            is_unproven: (!self.is_proven).then_some(true),
            has_lost_seat: None,
        }
    }

    pub fn dispute(&mut self) {
        (self.is_disputed, self.wants_check) = (true, true);
    }

    /// None of this node's own writes is void if its time began from then on.
    pub fn covered_from(&self) -> Option<RingTime> {
        self.news.values().map(|it| it.at).chain(self.voided_at).reduce(RingTime::or_later)
    }

    /// Lets it date writes from then on. Whatever is to show a pause for the first of them must be in place by now.
    pub fn open(&mut self, dates_from: RealTime) {
        (self.is_set, self.is_proven) = (true, true);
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

    /// Wall clocks mostly agree, so nodes that start apart have little to settle when they meet.
    pub fn start_from(&mut self, wall_clock: Mark, now: RealTime) {
        self.offset.get_or_insert(wall_clock.0.wrapping_sub(now.as_micros()));
    }

    pub fn kept_time(&self, now: RealTime) -> KeptTime {
        let RingClock { seconded, voided_at, given_up, ages_from, is_proven, .. } = *self;
        let (timeline, news, agreements) =
            (self.timeline.clone(), self.news.clone(), self.agreements.clone());
        KeptTime {
            time: self.at(now),
            timeline,
            news,
            seconded,
            voided_at,
            given_up,
            ages_from,
            agreements,
            is_proven,
        }
    }

    pub fn resume(&mut self, kept: KeptTime, now: RealTime) {
        self.offset = Some(kept.time.0.wrapping_sub(now.as_micros()));
        self.open(now);
        self.is_inherited = true;
        KeptTime {
            timeline: self.timeline,
            news: self.news,
            seconded: self.seconded,
            voided_at: self.voided_at,
            given_up: self.given_up,
            ages_from: self.ages_from,
            agreements: self.agreements,
            is_proven: self.is_proven,
            ..
        } = kept;
        if !self.is_proven {
            self.raise_doubt(now);
        }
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
        self.setbacks += u32::from(by < -(TOLERANCE.as_micros() as i64));
        let before = self.at(now);
        self.forget_ages(before, by);
        if self.is_set && by < -LEAD_UNHEEDED_MICROS && kept("a-step-back-may-end-a-cut") {
            self.given_up = Some(self.given_up.map_or(before, |it| it.or_later(before)));
        }
        if by > LEAD_UNHEEDED_MICROS {
            self.agreements.add(RingTime(before.0.wrapping_add_signed(by)), self.lead_life);
        }
        self.agreements.step_back(by.min(0).unsigned_abs());
        self.offset = Some(self.offset.unwrap_or_default().wrapping_add_signed(by));
        let (at, life) = (self.at(now), self.lead_life);
        let passed = self.news.values_mut().filter(|it| may_pass_a_break(by) && it.is_within(life, before));
        passed.for_each(|news| *news = News::new(Standpoint::Ahead(None), at));
        self.bring_news_forward(now);
    }

    /// With a `correction` that it has yet to make.
    pub fn given_back(&self, correction: i64, now: RealTime) -> GivenBack {
        let (at, earlier) = self.given_back;
        earlier.after(now - at).and(Duration::from_micros(correction.min(0).unsigned_abs()))
    }

    pub fn note_step_back(&mut self, correction: i64, asked_at: RealTime, now: RealTime) {
        self.given_back = (now, self.given_back(correction, now));
        self.retreats.add(Duration::from_micros(correction.unsigned_abs()), self.at(now));
        if self.given_back.1.loses_proof() {
            self.doubt_verdict(asked_at, now);
            self.is_proven = false;
        }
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

    /// For a moment at which it was not ahead of a peer's. That does not speak for what the sockets held by then.
    /// A peer on this host is paused with it, and shows nothing.
    pub fn note_agreement(&mut self, at: RealTime, is_elsewhere: impl FnOnce() -> bool) {
        let time = self.at(at + self.drain_time + Duration::from_micros(1));
        if self.agreements.would_add(time) && (is_elsewhere() || !kept("only-another-host-checks-a-clock")) {
            self.agreements.add(time, self.lead_life);
        }
    }

    pub fn time_unchecked(&self, now: RealTime) -> Duration {
        self.agreements.unchecked_at(self.at(now))
    }

    /// When a long spell with no agreement last ended. It is told once every later outset is plainly past it.
    pub fn resumed_at(&self, now: RealTime) -> Option<RingTime> {
        self.agreements.resumed_at.filter(|it| self.at(now).lead_over(*it) > 1000)
    }

    /// The time since then, which is zero during such a spell.
    pub fn time_since_silence(&self, now: RealTime) -> Duration {
        self.agreements.time_since_silence(self.at(now))
    }

    fn error(&self, now: RealTime) -> Option<Duration> {
        self.confirmed.map(|(at, error)| error + (now - at) / SLEW_PARTS)
    }

    /// How far it may be from the ring's, if the node can be sure of that.
    pub fn sure_error(&self, now: RealTime) -> Option<Duration> {
        let is_doubted = self.is_disputed || self.warning.is_some();
        self.error(now).filter(|_| self.is_set() && !is_doubted && now >= self.probation_ends)
    }
}

#[test]
fn a_clock_dates_no_write_until_it_is_opened() {
    let (mut clock, now) = (RingClock::default(), RealTime::default());
    assert!(!clock.can_date(now));
    clock.open(now + secs(1));
    assert_eq!([now, now + secs(1)].map(|at| clock.can_date(at)), [false, true]);
}

#[test]
fn a_clock_that_steps_back_has_been_ahead_until_writes_of_that_time_have_expired() {
    let (now, mut clock) = (RealTime::default(), RingClock { is_set: true, ..RingClock::default() });
    let life = secs(10);
    clock.correct(60_000_000, now);
    assert!(!clock.has_been_ahead(life, now));
    clock.correct(-20_000_000, now);
    assert_eq!([0, 29, 31].map(|after| clock.has_been_ahead(life, now + secs(after))), [true, true, false]);
}

#[test]
fn a_seal_waits_for_most_next_members_to_know_of_a_break_however_old() {
    let (now, mut clock) = (RealTime::default(), RingClock { is_set: true, ..RingClock::default() });
    clock.break_time(&[Span::ALL], Mark(1), Boot(1), now);
    let (seats, later) = ([1, 2, 3].map(|key| crate::types::test_peer(key, "")), now + 10 * BREAK_LIFE);
    assert!(!clock.may_seal(Span::ALL, &seats, seats[0].id(), later));
    clock.note_shown(seats[1].id(), &clock.timeline.clone(), later);
    assert!(clock.may_seal(Span::ALL, &seats, seats[0].id(), later));
}
