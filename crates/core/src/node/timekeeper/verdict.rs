//! What a poll's answers do to the clock: its timeline, its correction, and the end of a doubt.

use std::time::Duration;

use super::lead::{Lead, TOLERANCE_MICROS};
use super::{Answer, Reach, Timekeeper};
use crate::context::Context;
use crate::replica::disk::Slots;
use crate::rules::lateness::{self, LEAD_UNHEEDED_MICROS};
use crate::types::{Id, Peer, Span, kept, secs};
use crate::wire::{RingTime, TimelineName};

/// Nodes that all start together must agree for so long, or the first pairs to meet would each set a time of their own.
const SETTING_TIME: Duration = secs(2);
/// How long silent members are given to vouch for a time, before it is broken.
const VOUCHING_TIME: Duration = secs(1);
/// An old disk may name members that are long gone. No write waits for its node, which soon hears of the new roster.
const BLANKS_VOUCHING_TIME: Duration = secs(5);

impl Timekeeper {
    fn voters(&self) -> impl Iterator<Item = Answer> {
        self.voices().filter_map(|it| it.answer)
    }

    /// The answers of other hosts whose clocks are set.
    fn seconders<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = Answer> + 'a {
        let strangers = self.voices().filter(|it| !it.peer.shares_host(&cx.me));
        strangers.filter_map(|it| it.answer).filter(|it| it.is_set)
    }

    pub(super) fn correction(&self, cx: &Context) -> i64 {
        let (now, clock) = (cx.pace.real_now(), &cx.ring_clock);
        // Nobody asks a gateway, so one that outvoted a lone member would never agree with it.
        let own = (!cx.config.gateway).then_some((Lead::default(), clock.is_set()));
        let voices = || self.voters().map(|it| (it.lead, it.is_set)).chain(own);
        let is_any_set = voices().any(|(_, is_set)| is_set);
        if clock.is_set() && !is_any_set && kept("a-gateway-follows-no-unset-clock") {
            // Those are only wall clocks.
            return 0;
        }
        let votes: Vec<Lead> = voices().filter(|(_, is_set)| *is_set == is_any_set).map(|it| it.0).collect();
        let median = Lead::median(&votes);
        let is_ahead = |lead: i64| {
            lead > median.most + LEAD_UNHEEDED_MICROS && kept("two-hosts-outweigh-a-paused-majority")
        };
        let own = clock.is_set().then_some(Lead::default());
        let ahead: Vec<Lead> =
            self.seconders(cx).map(|it| it.lead).chain(own).filter(|it| is_ahead(it.least)).collect();
        let seconded =
            ahead.iter().filter(|lead| ahead.iter().filter(|other| lead.may_be(**other)).count() > 1);
        let stands = clock.standing(now).is_some_and(|it| is_ahead(it.seconded.lead_over(it.time)));
        let is_first = is_any_set && !clock.is_set() && !clock.is_open();
        let usual = if is_first { median.first_setting() } else { median.correction() };
        seconded.map(|lead| lead.correction()).chain(stands.then_some(0)).max().unwrap_or(usual)
    }

    /// The timeline that prevails, if anyone has named one. Answers by any other are dropped, and so is this node's time.
    fn choose_timeline(&mut self, cx: &mut Context) -> Option<TimelineName> {
        let own = cx.ring_clock.name().filter(|_| !cx.config.gateway);
        let name = self.voters().filter_map(|it| it.name).chain(own).min()?;
        if cx.ring_clock.is_foreign(Some(name)) {
            cx.ring_clock.unset();
        }
        for witness in &mut self.witnesses {
            if witness.answer.take_if(|it| it.name.is_some_and(|it| !it.is(name))).is_some() {
                witness.has_voice = false;
            }
        }
        Some(name)
    }

    /// Ends a doubt once most members of each range have vouched for the clock, or can't be expected to.
    fn review_doubt(&mut self, cx: &mut Context, slots: &Slots, correction: i64) {
        let (now, wall_clock) = (cx.pace.real_now(), cx.mark());
        let (me, clock) = (cx.me.id(), &mut cx.ring_clock);
        let Some((doubt, own)) = clock.doubt().zip(clock.name()) else { return };
        let vouches = |it: Answer| {
            it.is_proven
                && !it.has_lost_seat
                && own.is_vouched_by(it.name.unwrap_or(own), it.lead.after(correction).correction())
        };
        let vouching = self.witnesses.iter().filter(|it| it.may_vouch && it.answer.is_some_and(vouches));
        self.vouchers.extend(vouching.map(|it| (it.peer.id(), it.asked_at)));
        self.vouchers.extend(clock.is_proven().then_some((me, now)));
        self.vouchers.retain(|_, asked_at| *asked_at >= doubt.renewed_at);
        let short_of = |counts: &dyn Fn(Id) -> bool| -> Vec<Span> {
            let is_short = |seats: &[Peer]| !lateness::is_vouched_for(seats.iter().map(|it| counts(it.id())));
            slots.held(Span::ALL).filter(|(_, it)| is_short(&it.roster.seats)).map(|it| it.0).collect()
        };
        let has_vouched = |id| self.vouchers.contains_key(&id);
        let unvouched = short_of(&has_vouched);
        let are_blank = unvouched.iter().all(|span| slots.held(*span).all(|(_, holding)| holding.blank));
        let witness = |id| self.witnesses.iter().find(|it| it.peer.id() == id);
        // It may have named its seats before it knew that they were blank.
        let declines = |it: Answer| !(vouches(it) || are_blank && it.has_lost_seat);
        let has_declined = |id| id == me || witness(id).is_some_and(|it| it.answer.is_some_and(declines));
        // A seat may be newer than this poll, or the doubt renewed since. The next poll may then clear it.
        let was_asked = |id| id == me || witness(id).is_some_and(|it| it.asked_at >= doubt.renewed_at);
        let is_early = unvouched != short_of(&|id| has_vouched(id) || !was_asked(id));
        // A member that has just started has asked them in every poll.
        let since = self.first_poll_at.filter(|_| !clock.is_open()).unwrap_or(doubt.since);
        let may_wait = are_blank && kept("a-blank-member-waits-to-break")
            || is_early && kept("a-break-waits-for-a-poll-that-could-spare-it");
        let patience = if may_wait { BLANKS_VOUCHING_TIME } else { VOUCHING_TIME };
        if now >= since + patience || unvouched == short_of(&|id| has_vouched(id) || !has_declined(id)) {
            self.has_news = !clock.is_proven() && !unvouched.is_empty();
            clock.break_time(&unvouched, wall_clock, cx.me.boot, now);
            clock.settle_doubt();
            self.vouchers.clear();
        }
    }

    pub(super) fn conclude(&mut self, cx: &mut Context, slots: &Slots) {
        let name = self.choose_timeline(cx);
        // If most of its fellows have no time either, there is none to wait for.
        let has_heard_most =
            self.is_asking_fellows_to_set(cx) && 2 * self.answers().count() >= self.witnesses.len();
        let correction = if self.reach > Reach::One { self.correction(cx) } else { 0 };
        let agreeing = self.seconders(cx).filter(|it| it.lead.error_after(correction).is_some());
        let seconded = agreeing.min_by_key(|it| it.lead.most - it.lead.least).map(|it| it.time);

        let (now, clock) = (cx.pace.real_now(), &mut cx.ring_clock);
        let overshoots = self.voters().filter(|it| it.is_set).map(|it| it.lead.after(correction).overshoot());
        match (overshoots.min().filter(|_| kept("a-postmark-allows-for-a-slow-setting")), clock.is_set()) {
            (Some(overshoot), true) => clock.overshoot = clock.overshoot.min(overshoot),
            (overshoot, false) => clock.overshoot = overshoot.unwrap_or_default(),
            (None, true) => {}
        }
        clock.correct(correction, now);
        if correction < 0 {
            // It may still be ahead by as much as the answers took. The median may also be a housemate's time.
            let is_reached = |it: Answer| {
                it.lead.after(correction).most >= -LEAD_UNHEEDED_MICROS || !kept("a-step-back-may-fall-short")
            };
            let is_elsewhere = || {
                self.witnesses
                    .iter()
                    .any(|it| it.answer.is_some_and(is_reached) && !it.peer.shares_host(&cx.me))
            };
            clock.note_agreement(self.witnesses[0].asked_at, is_elsewhere);
            if clock.is_set() {
                clock.note_step_back(correction, self.witnesses[0].asked_at, now);
            }
        }
        let is_agreed =
            correction.abs() <= TOLERANCE_MICROS && self.voters().any(|it| it.lead.error_after(0).is_some());
        self.agreed_since = is_agreed.then(|| self.agreed_since.unwrap_or(now));
        let may_set = has_heard_most
            || self.voters().any(|it| it.is_set)
            || self.agreed_since.is_some_and(|since| now - since >= SETTING_TIME);
        if may_set && !clock.is_set() {
            clock.take_up(name.unwrap_or(clock.new_name(cx.me.boot, now)), now);
            self.vouchers.clear();
        }
        clock.is_inherited = false;
        if self.reach == Reach::Fellows {
            clock.pass_over_warnings(self.witnesses[0].asked_at, now);
        }
        clock.note_poll(self.witnesses[0].asked_at, self.reach == Reach::Fellows);
        // Neither host's clock need be past the other's.
        let own = clock.at(now);
        seconded
            .into_iter()
            .for_each(|time| clock.note_seconded(if time.lead_over(own) < 0 { time } else { own }));
        let dissenters = self.voters().filter(|it| it.is_set).map(|it| it.lead);
        let dissenters: Vec<Lead> =
            dissenters.filter(|lead| lead.error_after(correction).is_none()).collect();
        if now < self.meeting_ends {
            dissenters.iter().for_each(|lead| clock.beware_of_dates(lead.least - correction, now));
        }
        match self.voters().filter_map(|it| it.lead.error_after(correction)).min() {
            Some(error) if dissenters.len() <= 1 => clock.confirm(error, now),
            _ => clock.is_disputed = true,
        }
        for (theirs, answer) in self.witnesses.iter().filter_map(|it| it.timeline.as_ref().zip(it.answer)) {
            let time = RingTime(own.0.wrapping_add_signed(answer.lead.after(correction).least));
            clock.learn(theirs, Some(time), now);
        }
        self.review_doubt(cx, slots, correction);
        self.witnesses.clear();
    }
}
