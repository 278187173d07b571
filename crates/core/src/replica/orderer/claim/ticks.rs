//! When a range begins to keep trails, and how its orderer then keeps the ceiling ahead and the horizon behind.

use std::time::Duration;

use super::Claim;
use super::phase::state::Phase;
use super::ticker::Tally;
use crate::context::pace::RealTime;
use crate::replica::env::Env;
use crate::rules::apply::Turn;
use crate::types::{
    Birth, FormerEra, Id, Past, Record, Sender, Span, Tag, Tick, TickBounds, TickHistory, Write, kept,
    least_elsewhere, secs,
};
use crate::wire::{Closed, Reply, SweepEcho};

const REVIEW_GAP: Duration = secs(1);
/// An entry node's clock may be so far ahead of the members' at no cost.
const BIRTH_LEAD_MAX: Duration = secs(2);
const LEAD_MIN: Duration = secs(30);
/// A member that is busy with an earlier pass sits the next one out.
const RAISE_TIME_MAX: Duration = secs(5);
/// While a key is busy, its members hear of the past this often. They remember its dropped notes for longer.
const PAST_GAP: Duration = secs(10);
const DOUBTED_PROMISE_WAIT: Duration = secs(2);

impl Claim {
    pub fn ticks_for_seal(&self) -> Option<TickBounds> {
        self.roster.keeps_trails().then(|| self.ticker.for_seal())
    }

    /// The answers to the seal that begins trails bring the clocks that the first write needs.
    pub fn ticks_for_sweep(&self) -> Option<TickBounds> {
        self.sealed_into().unwrap_or(&self.roster).keeps_trails().then(|| self.ticker.ticks.offered())
    }

    /// For a write, if it is to leave a trail.
    pub fn take_turn(
        &mut self,
        env: &Env,
        write: &Write,
        (birth, expires_at): (Option<Birth>, RealTime),
        tip: Option<&Record>,
    ) -> Option<Turn> {
        let former =
            write.unwritten_since.as_ref().and_then(|since| self.former_era(**since, Id::of_key(&write.key)));
        let timeline = self.timeline(former);
        let (ticker, tuning, now) = (
            self.roster.keeps_trails().then_some(&mut self.ticker)?,
            &env.cx.config.trails,
            env.cx.pace.real_now(),
        );
        if let Some(trail) = tip.and_then(|tip| tip.trail.as_ref()) {
            // A recovery may lose the bounds and keep the records.
            ticker.ticks.advance_to(trail.last_tick());
            if tip.is_some_and(|tip| tip.has_full_trail(tuning.notes_max)) {
                ticker.crowded_to = ticker.ticks.now();
            }
        }
        let expected = ticker.expected_date(&env.cx.ring_clock, now, tuning.ceiling_lead);
        ticker.note_clock(&self.roster, env.cx.me.id(), env.cx.mark().into(), now, expected);
        ticker.dates.follow(&env.cx.ring_clock, now);
        ticker.wind(now);
        let births_until = ticker.clock().map_or(ticker.ticks.now(), |clock| clock + BIRTH_LEAD_MAX);
        birth
            .iter()
            .filter(|birth| birth.at <= births_until)
            .for_each(|birth| ticker.ticks.advance_to(birth.at));
        let age = |tag: Tag| tag.look_back().saturating_sub(least_elsewhere(expires_at - now));
        let closed = write.tag.map(|tag| ticker.dates.closed_before(age(tag), now));
        Some(Turn {
            tick: ticker.ticks.take(),
            time: ticker.date().unwrap_or(env.cx.mark().into()),
            time_doubt: (ticker.dating_doubt.filter(|_| env.cx.config.requires_0_5_1))
                .map(|doubt| (doubt.as_secs() + 1).try_into().unwrap_or(u32::MAX)),
            horizon: ticker.ticks.offered().horizon,
            // Ticks leap when the orderer changes, which is just when the notes are needed. And the next orderer must
            // know that those which have gone were old.
            notes_from: (ticker.median_clock() - tuning.note_life).min(ticker.ticks.offered().past.recent),
            notes_max: tuning.notes_max,
            births_until,
            timeline,
            // A merge may have brought a horizon that is above young graves.
            is_tag_fresh: write.tag.is_some_and(|tag| age(tag) <= Past::RECENT_AGE)
                && closed >= Some(ticker.ticks.offered().horizon),
            past: ticker.ticks.offered().past.recent,
            // A recovery may have lost an earlier try's note, and raised no floor.
            tags_from: closed.filter(|tick| *tick > Tick::default() || self.roster.recovered_at == 0),
        })
    }

    pub fn timeline(&self, known_as: Option<FormerEra>) -> TickHistory {
        TickHistory {
            recovered_at: self.roster.recovered_at,
            era: known_as.map_or(self.era(), |former| former.era),
        }
    }

    /// Ticks never go back, and the horizon ends graves and tags. So a promise whose bounds no clock here explains is
    /// left out, as if it were lost, for long enough that the others can be a quorum. It may be true, if they can't.
    pub fn puts_off(&self, env: &Env, from: &Sender, reply: &Reply) -> bool {
        let (Phase::Preparing(preparing), Reply::Promised { ticks: Some(report), .. }) = (&self.phase, reply)
        else {
            return false;
        };
        let stored = env.disk.slots.held(self.span).filter_map(|(_, held)| held.ticks);
        let own = stored.fold(self.ticker.ticks.offered(), TickBounds::highest);
        let lead = env.cx.config.trails.ceiling_lead;
        let now = Tick::from(env.cx.mark()).max(own.ceiling - lead).max(own.horizon);
        (report.bounds.horizon > now || report.bounds.ceiling > now + 3 * lead.max(LEAD_MIN))
            && from.id() != env.cx.me.id()
            && env.cx.now - preparing.began < DOUBTED_PROMISE_WAIT
            && kept("a-promise-from-the-future-waits")
    }

    /// Call it before the reply is counted.
    pub fn hear_ticks(&mut self, env: &Env, from: &Sender, (at, tag): (Id, u64), reply: &Reply) {
        let (Reply::Promised { vote, ticks: Some(report), .. } | Reply::Swept(vote, Some(report), _)) =
            *reply
        else {
            return;
        };
        if matches!(self.phase, Phase::Preparing(_)) {
            let is_sure = from.id() == env.cx.me.id() && vote.fresh || self.roster.size() == 1;
            let speaker = (self.has_sums && !is_sure).then_some(from.id());
            self.ticker.note_promise(speaker, report.bounds, env.cx.pace.real_now());
        } else if let Reply::Swept(.., echo) = *reply
            && at <= report.last
        {
            let (voter, swept) = ((from.boot, vote), (tag, Span::new(at, report.last)));
            let (ticker, claim) = (&mut self.ticker, (&self.roster, self.span));
            if let Some(bounds) = Tally::count(&mut ticker.raise, voter, swept, claim) {
                ticker.ticks.note_synced(bounds);
            }
            if echo.map_or(from.id() == env.cx.me.id(), SweepEcho::is_match)
                && let Some(tick) = Tally::count(&mut ticker.matching, voter, swept, claim)
            {
                ticker.ticks.note_matched(tick);
            }
        }
        self.note_clock(env, from.id(), report.clock);
    }

    pub fn note_clock(&mut self, env: &Env, member: Id, clock: Tick) {
        let (now, leap) = (env.cx.pace.real_now(), env.cx.config.trails.ceiling_lead);
        let expected = self.ticker.expected_date(&env.cx.ring_clock, now, leap);
        self.ticker.note_clock(&self.roster, member, clock, now, expected);
    }

    /// With no past, the next orderer of a recovered range would take no tag. Nor would one with a higher horizon.
    fn needs_a_later_past(&self) -> bool {
        let TickBounds { past, horizon, .. } = self.ticker.ticks.offered();
        past.recent < self.ticker.crowded_to.max(horizon)
            || past.recent == Tick::default() && self.roster.recovered_at != 0
    }

    pub fn dates_for_beat(&self, env: &Env) -> Vec<Closed> {
        if self.needs_a_later_past() { self.ticker.dates.young(env.cx.pace.real_now()) } else { Vec::new() }
    }

    /// Call it ahead of the sweeps, which carry what it offers.
    pub fn raise_bounds(&mut self, env: &mut Env) {
        let (now, is_pass_due) = (env.cx.now, self.pass_at <= env.cx.now);
        if !self.roster.keeps_trails()
            || !self.takes_requests()
            || now < self.ticker.review_at && !is_pass_due
        {
            return;
        }
        self.ticker.review_at = now + REVIEW_GAP;
        self.ticker.dates.follow(&env.cx.ring_clock, env.cx.pace.real_now());
        self.ticker.wind(env.cx.pace.real_now());
        if self.ticker.raise.is_none() {
            let (ticks, lead) = (self.ticker.ticks, env.cx.config.trails.ceiling_lead);
            // Otherwise each change of orderer would put the ticks a whole lead further ahead.
            let lead = lead.saturating_sub(self.ticker.ahead_by()).max(lead.min(LEAD_MIN));
            let due = self.horizon_due(env);
            // A pass may take longer than a grave's life, so the horizon goes as far as the last one allows.
            let horizon =
                due.map(|due| due.min(ticks.horizon_max())).filter(|it| *it > ticks.offered().horizon);
            if due > Some(ticks.horizon_max()) {
                self.ticker
                    .matching
                    .get_or_insert_with(|| Tally::new(ticks.now(), env.cx.next_serial(), now));
            }
            // An idle range's own passes come often enough to carry the ceiling.
            let is_low =
                ticks.offered().ceiling - ticks.now() < if is_pass_due { lead * 3 / 4 } else { lead / 4 };
            let real_now = env.cx.pace.real_now();
            let is_past_stale = self.needs_a_later_past() && real_now - self.ticker.raised_at >= PAST_GAP;
            let dating = self.ticker.dating(&env.cx.ring_clock).filter(|_| env.cx.config.requires_0_5);
            let is_redated =
                dating.zip(ticks.offered().dating).is_some_and(|(new, old)| new.differs_from(old));
            if is_low || is_past_stale || is_redated || horizon.is_some() || !ticks.is_synced() {
                let (horizon, past) = (horizon.unwrap_or_default(), self.ticker.dates.past(real_now));
                let bounds =
                    TickBounds { ceiling: ticks.now() + lead, horizon, past, dating, ..ticks.offered() };
                self.ticker.raised_at = real_now;
                self.ticker.ticks.offer(bounds);
                self.ticker.raise = Some(Tally::new(self.ticker.ticks.offered(), env.cx.next_serial(), now));
            }
        }
        let retries = self.ticker.raise.iter_mut().map(|tally| &mut tally.retry_at);
        let retries = retries.chain(self.ticker.matching.iter_mut().map(|tally| &mut tally.retry_at));
        for retry_at in retries.filter(|at| **at <= now) {
            (*retry_at, self.pass_at) = (now + RAISE_TIME_MAX, now);
        }
    }
}
