//! An orderer's side of the protocol: it orders a span's writes, keeps its members in step, and moves it.
//!
//! The orderer is whichever member holds the highest ballot. Nothing here outlives the process, and a claim
//! lasts only while this node's own disk still promises its ballot.

mod candidates;
mod checks;
mod claim;
mod client;
mod expiry;
mod overtaking;
mod pages;
mod polls;
mod proposals;
mod recalls;
mod replaced;
mod requests;
mod sessions;
mod strides;
#[cfg(test)]
mod tests;
mod turns;
mod vouching;
mod writes;

use std::collections::BTreeMap;
use std::time::Duration;

use self::candidates::Candidates;
use self::checks::Checks;
use self::claim::Claim;
pub(crate) use self::claim::beat::{BEAT_INTERVAL, beat_interval};
use self::claim::phase::state::Phase;
use self::claim::phase::{Common, Fate};
use self::claim::ticker::told::ToldDates;
use self::claim::withdrawal::Withdrawals;
use self::client::{Client, InBundle};
use self::polls::Polls;
use self::proposals::Trouble;
use self::requests::{Job, Requests};
use self::vouching::Vouching;
use super::dropped;
use super::env::Env;
use crate::replica::member;
use crate::rules::Fetched;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Contact, Exhibit, Id, Neighbourhood, Sender, Span, kept, ms};
use crate::wire::{Class, Closed, Command, Refusal, Reply, Route, Submit, Surveyed, ToMember, ToOrderer};

const WITNESSES_MAX: usize = 16;
/// Clients' requests alone don't hold ballots up for so long.
const BALLOT_WAIT_MAX: Duration = ms(20);

#[derive(Default)]
pub(crate) struct Orderer {
    /// By their first IDs. They never overlap.
    claims: BTreeMap<Id, Claim>,
    requests: Requests,
    checks: Checks,
    polls: Polls,
    vouching: Vouching,
    candidates: Candidates,
    withdrawals: Withdrawals,
    told_dates: ToldDates,
    /// Claims to advance before the node next sleeps, each by some ID in it.
    stirred: Vec<Id>,
    /// Hands every claim to any member that can take it, and makes no new ones.
    pub is_resigning: bool,
}

fn claim_at(claims: &mut BTreeMap<Id, Claim>, id: Id) -> Option<&mut Claim> {
    claims.range_mut(..=id).next_back().map(|(_, claim)| claim).filter(|claim| claim.span.contains(id))
}

/// `None` while the key's record is fetched.
fn has_forgotten(env: &mut Env, exhibit: &Exhibit) -> Option<bool> {
    let own = env.disk.cell(exhibit.id)?;
    let holding = env.disk.slots.holding(exhibit.id);
    Some(holding.is_some_and(|(_, it)| it.has_forgotten(&own, exhibit, &env.cx.config.secret)))
}

/// Ends this run, as a fresh member's report would.
fn own_up_to_fork(env: &mut Env, span: Span, epoch: u64) {
    let (me, reason) = (env.cx.me.contact, Refusal::Forked(env.cx.me.boot, None));
    env.cx.send(&me, ToOrderer::Refused { span, epoch, reason });
}

impl Orderer {
    fn overlapping(&self, span: Span) -> impl Iterator<Item = &Claim> {
        let claims = self.claims.range(..=span.last).rev().map(|(_, claim)| claim);
        claims.take_while(move |claim| claim.span.last >= span.first)
    }

    pub fn claimed(&self, span: Span) -> impl Iterator<Item = Span> {
        self.overlapping(span).map(|claim| claim.span)
    }

    /// Whether a span has a quorum, but only of members that are hollow or blank.
    pub fn lacks_records(&self, span: Span) -> bool {
        self.overlapping(span).any(Claim::lacks_records)
    }

    pub fn lacks_hosts(&self, env: &Env, span: Span) -> bool {
        self.overlapping(span).any(|claim| claim.lacks_hosts(env))
    }

    pub fn note_clock(&mut self, env: &Env, member: Id, clock: crate::types::Tick) {
        for claim in self.claims.values_mut().filter(|claim| claim.roster.seat_of(member).is_some()) {
            claim.note_clock(env, member, clock);
        }
    }

    pub fn forget_replaced(&mut self, ids: &[Id]) {
        self.requests.replaced.forget(ids);
    }

    pub fn is_idle(&self) -> bool {
        self.claims.is_empty() && self.requests.is_idle()
    }

    fn insert(&mut self, claim: Claim) {
        self.stirred.push(claim.span.first);
        self.claims.insert(claim.span.first, claim);
    }

    /// Bids for a span with a ballot above the route's.
    pub fn claim(&mut self, env: &mut Env, route: Route) {
        let is_free =
            self.overlapping(route.span).next().is_none() && !env.disk.drafts.stands_still(route.span);
        if is_free
            && !self.is_resigning
            && let Some(mut claim) = Claim::prepare(env, route)
        {
            self.told_dates.hand_to(env, &mut claim);
            self.insert(claim);
        }
    }

    pub fn hear_dates(&mut self, env: &Env, span: Span, closed: &[Closed]) {
        self.told_dates.hear(env, span, closed);
    }

    /// Gives up whatever this node's disk no longer promises to it. Call before acting on any claim.
    pub fn follow_disk(&mut self, env: &mut Env, disturbed: Span) {
        let mut lost = Vec::new();
        for claim in self.overlapping(disturbed) {
            for (part, slot) in env.disk.slots.parts(claim.span) {
                let is_kept = matches!(slot, Some(crate::rules::Slot::Held(held)) if held.route(part).ballot == claim.ballot)
                    && !env.herald.lore.known.has_ended(part, claim.ballot.epoch);
                lost.extend((!is_kept).then_some(part));
                if !is_kept && claim.takes_requests() {
                    env.line.suspect(env.cx);
                }
            }
        }
        lost.into_iter().for_each(|span| self.relinquish(env, span));
    }

    /// A claim that takes its seal back bids again at once, as any other orderer would finish that seal. So does one that
    /// the switch has ended.
    fn give_up(&mut self, env: &mut Env, span: Span) {
        let claim = self.claims.remove(&span.first);
        let outdated = claim.as_ref().filter(|claim| claim.predates_sums(env)).map(Claim::route);
        let withdrawn = claim.and_then(|claim| self.withdrawals.end(env, claim));
        self.relinquish(env, span);
        withdrawn.or(outdated).into_iter().for_each(|route| self.claim(env, route));
    }

    pub fn relinquish(&mut self, env: &mut Env, span: Span) {
        let firsts: Vec<Id> = self.overlapping(span).map(|claim| claim.span.first).collect();
        for first in firsts {
            let Some(claim) = self.claims.remove(&first) else { continue };
            if !matches!(claim.phase, Phase::Preparing(_)) {
                claim.span.without(span).for_each(|rest| self.insert(claim.restricted(rest)));
            }
        }
        self.requests.note_deposed(env, span);
        self.stirred.push(span.first);
        env.cx.wake_after(Duration::ZERO);
    }

    pub fn handle(&mut self, env: &mut Env, from: &Sender, message: ToOrderer) {
        match message {
            ToOrderer::Submit(submit) => self.handle_submit(env, from, submit),
            ToOrderer::Accepted { seq, vote, salt } => {
                // A copy of the member may have answered for it, and the run that stays may lack the write.
                if !vote.fresh {
                    let seated = self.claims.values_mut().filter(|it| it.roster.seat_of(from.id()).is_some());
                    seated.for_each(|claim| claim.owe_pass(env.cx.now));
                }
                let Some(id) = self.requests.handle_accepted(env, from, (seq, salt), vote) else { return };
                self.checks.stir();
                self.polls.stir();
                self.vouching.stir();
                if self.requests.pages.has_any()
                    || claim_at(&mut self.claims, id).is_some_and(|claim| !claim.takes_requests())
                {
                    self.stirred.push(id);
                }
            }
            ToOrderer::Unrestored { seq, was_widest } => {
                _ = self.requests.proposals.handle_unrestored(env, from, seq, was_widest)
            }
            ToOrderer::Recalled { id, excerpt, swapped, is_floor_old } => {
                let speaker = dropped::speaker(env, id, from.id());
                env.dropped.hear_excerpt(env.cx, (id, speaker), (excerpt, is_floor_old), swapped);
                self.release(env, Span::point(id));
            }
            ToOrderer::NotesChecked(theirs) => {
                env.dropped.take_check(env.cx, theirs);
                self.release(env, Span::point(theirs.stretch.id));
            }
            ToOrderer::Untried { question, floor, is_floor_old } => {
                let speaker = dropped::speaker(env, question.id, from.id());
                if env.dropped.take_denial(speaker, question, floor, is_floor_old) {
                    self.release(env, Span::point(question.id));
                }
            }
            ToOrderer::GetMany { batch, ids } => {
                let claim = ids.first().and_then(|id| claim_at(&mut self.claims, *id));
                self.checks.receive(env, claim.as_deref(), from.contact, batch, ids);
            }
            ToOrderer::Lagging { millis } => env.lags.hear(from.id(), ms(millis.into()), env.cx.now),
            ToOrderer::WantsVouches { id, gap_s } => claim_at(&mut self.claims, id)
                .into_iter()
                .for_each(|it| self.vouching.receive(env, it, gap_s)),
            ToOrderer::Poll(poll) => {
                if !poll.interest.keys_only {
                    self.requests.replaced.note_poll(env.cx.now);
                }
                self.polls.receive(from.contact, poll, env.cx.now);
            }
            ToOrderer::Reply { at, tag, reply } => self.handle_reply(env, from, (at, tag), reply),
            ToOrderer::Refused { span, epoch, reason } => self.handle_refusal(env, from, span, epoch, reason),
            ToOrderer::Volunteer(peer, key) if peer.id() == from.id() => {
                self.candidates.note_key(from.id(), key);
                self.candidates.handle_volunteer(env, peer);
                self.stirred.extend(self.claims.keys());
            }
            ToOrderer::Volunteer(..) => {}
            ToOrderer::Neighbours { at, around } => {
                claim_at(&mut self.claims, at)
                    .into_iter()
                    .for_each(|it| it.handle_neighbours(env, from, &around));
                self.stirred.push(at);
            }
        }
    }

    fn handle_submit(&mut self, env: &mut Env, from: &Sender, submit: Submit) {
        let serial = submit.serial;
        let len = if let Command::Bundle(_) = submit.command { submit.command.len() } else { 0 };
        for (place, submit) in submit.unbundled() {
            let bundle = place.map(|place| InBundle { serial, place, len });
            let client = Client { sender: *from, serial: submit.serial, bundle };
            if let Some(job) = self.requests.receive(env, client, submit) {
                let id = job.id;
                if !self.dispatch(env, job) {
                    self.stirred.push(id);
                }
            }
        }
    }

    fn dispatch(&mut self, env: &mut Env, job: Job) -> bool {
        self.requests.dispatch(env, claim_at(&mut self.claims, job.id), job)
    }

    fn release(&mut self, env: &mut Env, span: Span) {
        self.requests.take_waiting(span).into_iter().for_each(|job| _ = self.dispatch(env, job));
    }

    fn handle_reply(&mut self, env: &mut Env, from: &Sender, (at, tag): (Id, u64), mut reply: Reply) {
        let Some(claim) = claim_at(&mut self.claims, at) else { return };
        // A disk that 0.3.0 last wrote holds this roster's records without their trails.
        if claim.roster.keeps_trails()
            && reply.vote_mut().is_some_and(|vote| !vote.keeps_trails)
            && kept("a-vote-knows-of-trails")
        {
            return;
        }
        // Rule 26. A member whose roster has been edited must still be heard, or it would never be mended.
        if let Some(vote) = reply.vote_mut().filter(|_| kept("a-reply-comes-from-its-seat")) {
            let Some(seat) = claim.roster.seat_of(from.id()) else { return };
            vote.seat = seat;
        }
        if let Reply::Swept(.., Some(echo)) = reply {
            self.candidates.note_key(from.id(), echo.key);
            if !claim.awaits(from, (at, tag), echo) {
                return claim.note_answer(env, from);
            }
        }
        if claim.puts_off(env, from, &reply) {
            return;
        }
        claim.hear_ticks(env, from, (at, tag), &reply);
        if matches!(reply, Reply::Alive { .. } | Reply::Swept(..)) {
            claim.note_answer(env, from);
        }
        if let Reply::Alive { vote, seen, .. } = &reply {
            let answer = claim.audit(env, from, tag, *vote, seen.as_ref());
            if !claim.beat.is_latest(tag) {
                self.stirred.extend(self.requests.pages.handle_alive(claim, answer).then_some(at));
                self.stirred.extend(claim.handle_confirmation(tag, *vote).then_some(at));
                self.polls.handle_alive(claim, answer);
                self.vouching.handle_alive(claim, answer);
                return self.checks.handle_alive(claim, answer);
            }
        }
        self.stirred.push(at);
        match reply {
            Reply::Alive { vote, peer, .. } => claim.handle_alive(env, from, tag, vote, peer),
            Reply::Promised { vote, seal_states, time, timeline, release_min, .. } => {
                self.candidates.hear_of_release_min(release_min);
                let (now, clock) = (env.cx.pace.real_now(), &mut env.cx.ring_clock);
                match time {
                    Some(time) if kept("a-promise-tells-the-time") => clock.hear_promise(time, timeline, now),
                    None if matches!(claim.phase, Phase::Preparing(_)) => clock.hear_no_time(now),
                    _ => {}
                }
                let (first, seal_states) = (claim.span.first, self.withdrawals.sift(seal_states));
                if let Some(parts) = claim.handle_promise(env, (from.boot, tag), vote, seal_states) {
                    env.cx.counters.claims += 1;
                    self.claims.remove(&first);
                    parts.into_iter().for_each(|part| self.insert(part));
                }
            }
            Reply::Surveyed(_) if claim.catch_up.is_done() => claim.handle_swept(env, from, (at, tag), reply),
            Reply::Fetched { .. } | Reply::Surveyed(_) if !claim.may_read_from(from) => {}
            // The promises showed no such seal, so this claim goes on as if that recovery had never begun.
            Reply::Fetched { is_under_recovery: true, .. }
            | Reply::Surveyed(Surveyed { is_under_recovery: true, .. })
                if claim.sealed_into().is_none() => {}
            Reply::Fetched { vote, stamp, content, record, is_sealed, horizon, .. } => {
                let horizon = horizon.unwrap_or_default();
                let (from, is_own) = (from.id(), from.id() == env.cx.me.id());
                let reply = Fetched { from, is_own, vote, stamp, content, record, is_sealed, horizon };
                claim.handle_fetched(env, (at, tag), reply);
            }
            Reply::Surveyed(surveyed) => claim.handle_surveyed(env, from.id(), tag, surveyed),
            Reply::Filling { fence, .. } if is_a_recovery_ahead(fence, claim.roster.epoch) => {}
            Reply::Filling { is_done, fence } => {
                claim.fills.handle_progress(from, tag, is_done, fence, env.cx.now)
            }
            Reply::Swept(..) | Reply::Differs(_) | Reply::Unhashed | Reply::Lacks(_) => {
                claim.handle_swept(env, from, (at, tag), reply)
            }
        }
    }

    /// Refusals of an election's probes come here too, and teach this node's disk the same.
    fn handle_refusal(&mut self, env: &mut Env, from: &Sender, span: Span, epoch: u64, reason: Refusal) {
        let claim = claim_at(&mut self.claims, span.first).filter(|claim| claim.roster.epoch == epoch);
        match (reason, claim) {
            (Refusal::Outbid(ballot), _) => member::promise(env, span, ballot),
            (Refusal::Superseded(roster), _) => member::learn_roster(env, span, &roster),
            // What was refused is sent again by its own timer. A member that stayed behind would refuse without end.
            (Refusal::Behind, Some(claim)) => {
                env.cx.send(
                    &from.contact,
                    ToMember::Installed { span: claim.span, roster: claim.roster.clone() },
                );
            }
            // A roster that leapt such a fence would overtake the recovered one.
            (Refusal::Fenced(fence), _) if is_a_recovery_ahead(fence, epoch) => {}
            (Refusal::Fenced(fence), Some(claim)) => {
                if let Some(follower) = claim.follower_mut(from.id()) {
                    follower.fenced = follower.fenced.max(Some(fence));
                }
            }
            (Refusal::Unwilling, Some(claim)) => {
                claim.call_off_handover(env, from.id());
                self.stirred.push(span.first);
            }
            (Refusal::Forked(run, exhibit), claim)
                if run == env.cx.me.boot && env.is_lone_word(from, span) =>
            {
                let route = claim.filter(|it| !matches!(it.phase, Phase::Preparing(_))).map(|it| it.route());
                match (exhibit.map_or(Some(false), |it| has_forgotten(env, &it)), route) {
                    (Some(true), _) => own_up_to_fork(env, span, epoch),
                    // That disk may have made a write up. A quorum's copies will tell.
                    (Some(false), Some(route)) => {
                        self.give_up(env, route.span);
                        self.claim(env, route);
                    }
                    // The member says it again, to whatever is sent again.
                    _ => {}
                }
            }
            (Refusal::Forked(..), _) | (_, None) => {}
        }
    }

    /// Shows a doubting member that this node is at work.
    pub fn reassure(&self, env: &mut Env, span: Span, member: &Contact) {
        self.overlapping(span).for_each(|claim| claim.send_beat(env, member));
    }

    /// A node still holds a span under an older epoch. It may be needed as a witness, or be free to go.
    pub fn handle_announcement(&mut self, env: &mut Env, from: &Contact, span: Span, held_epoch: u64) {
        let claims =
            self.claims.range_mut(..=span.last).rev().take_while(|(_, claim)| claim.span.last >= span.first);
        for (_, claim) in claims
            .filter(|(_, claim)| claim.roster.epoch > held_epoch && claim.roster.seat_of(from.id()).is_none())
        {
            if claim.is_proven(env) {
                env.cx.send(from, ToMember::Retire { span: claim.span, roster: claim.roster.clone() });
            } else if !claim.witnesses.contains(from) && claim.witnesses.len() < WITNESSES_MAX {
                claim.witnesses.push(*from);
            }
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        if let Some(claim) = self.claims.values_mut().find(|claim| claim.bearings.lookup == Some(tag)) {
            claim.handle_found(env, found.clone());
            self.stirred.push(claim.span.first);
        }
    }

    pub fn begin_turn(&mut self) {
        self.requests.pages.turns.begin();
    }

    pub fn awaits_turn(&self) -> bool {
        self.requests.pages.turns.is_awaited()
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for Trouble { id, ballot, sent_at, votes, is_chosen, is_given_up } in self.requests.pursue(env) {
            let Some(claim) = claim_at(&mut self.claims, id).filter(|it| it.ballot == ballot) else {
                continue;
            };
            claim.note_missed_write(env, votes, sent_at);
            match (is_chosen, is_given_up) {
                (true, _) => {}
                // The tip can be neither taken back nor relied on, so a new ballot must settle it.
                (false, true) => {
                    let span = claim.span;
                    self.relinquish(env, span);
                }
                (false, false) => claim.beat.hurry(),
            }
        }
        self.stirred.extend(self.claims.keys());
        self.release(env, Span::ALL);
    }

    /// Holds new writes back until a quorum has been heard again, so that they can still be refused.
    pub fn note_pause(&mut self) {
        self.claims.values_mut().for_each(|claim| claim.beat.note_pause());
        self.stirred.extend(self.claims.keys());
    }

    pub fn tidy(&mut self, env: &mut Env) {
        self.requests.sessions.tidy(env);
        self.requests.recalls.tidy(env.cx.now);
        self.requests.replaced.tidy(env.cx.now);
        self.candidates.tidy(env);
        self.withdrawals.tidy(env);
        self.told_dates.tidy(env);
        self.claims.values_mut().for_each(|claim| claim.fills.forget_idle(env.cx.now));
    }

    /// While ballots queue, moves that share the line only make each other send again. So the widest far claim goes alone.
    fn only_mover(&self, env: &Env) -> Option<Id> {
        let is_crowded = env.cx.budget.wait(Class::Vital) > BALLOT_WAIT_MAX;
        let far = self.claims.values().take_while(|_| is_crowded).filter(|claim| claim.is_far());
        far.map(|claim| claim.span)
            .max_by_key(|span| span.first.distance_to(span.last))
            .map(|span| span.first)
    }

    /// Advances the claims that something has happened to. Returns whether there were any.
    pub fn advance_stirred(&mut self, env: &mut Env) -> bool {
        while let Some(job) = self.requests.pages.turns.next() {
            let id = job.id;
            if !self.dispatch(env, job) {
                self.stirred.push(id);
            }
        }
        if !self.stirred.is_empty() {
            self.vouching.stir();
        }
        // First, while this node's copy has every write that its members have been sent.
        let has_vouched = self.vouching.advance(env, &mut self.claims, &self.requests.proposals);
        let stirred = std::mem::take(&mut self.stirred);
        let mut firsts: Vec<Id> =
            stirred.iter().filter_map(|id| Some(claim_at(&mut self.claims, *id)?.span.first)).collect();
        firsts.sort_unstable();
        firsts.dedup();
        let mover = if firsts.is_empty() { None } else { self.only_mover(env) };
        for first in firsts {
            let borders = self.claims.get(&first).into_iter().flat_map(Claim::borders);
            let beside = borders.flat_map(|id| self.overlapping(Span::point(id)));
            let awaited_beside = beside.flat_map(|claim| claim.fills.under_way()).collect();
            let Some(claim) = self.claims.get_mut(&first) else { continue };
            let (span, is_resigning) = (claim.span, self.is_resigning);
            let (requests, candidates) = (&mut self.requests, &mut self.candidates);
            let common = Common {
                requests,
                candidates,
                is_resigning,
                may_move: mover.is_none_or(|mover| mover == first),
                seal_patience: self.withdrawals.patience(claim),
                awaited_beside,
            };
            match claim.advance(env, common) {
                Fate::GoesOn => {}
                Fate::Replaced(successors) => {
                    self.claims.remove(&first);
                    self.requests.pages.refuse_orphans(env, span, &successors);
                    successors.into_iter().for_each(|claim| self.insert(claim));
                }
                Fate::GivenUp => self.give_up(env, span),
            }
            self.release(env, span);
            if let Some(claim) = self.claims.get_mut(&first).filter(|claim| claim.takes_requests()) {
                // For the keys that the requests just released are waiting on.
                claim.pursue_catch_up(env);
            }
            self.merge(env, first);
        }
        if !stirred.is_empty() {
            self.checks.stir();
            self.polls.stir();
        }
        let has_polled = self.polls.advance(env, &mut self.claims, &self.requests);
        self.checks.advance(env, &mut self.claims, || self.requests.unchosen())
            || has_polled
            || has_vouched
            || !stirred.is_empty()
    }

    pub fn describe(&self) -> String {
        self.claims.values().map(|claim| format!("  claim {}\n", claim.describe())).collect()
    }
}
