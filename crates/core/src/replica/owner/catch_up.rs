//! How a new owner makes its own copy the newest: by digests where a quorum agrees, key by key where not.
//!
//! Afterwards the copy on its own disk is each key's tip, and no more is read from members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rangemap::RangeInclusiveSet;

use super::claim::{Claim, Follower, WAIT_FOR_THE_REST};
use super::state::catch_up::{Fetch, Survey};
use super::state::phase::Phase;
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::{Cell, Electorate, Votes};
use crate::types::{Contact, Id, Record, Span, Stamp, Time, Vote, kept, ms, secs};
use crate::wire::{Content, Contents, Surveyed, Sweep, ToMember};

const STALL_MAX: Duration = secs(10);
/// By then, two seconds on or more, any witness has announced itself.
const SOURCELESS_TRIES: u32 = 5;
/// A survey is sent so often before a hollow member's word must do.
const AGREEMENT_TRIES: u32 = 2;
/// A recovery waits so long for a witness to announce itself and answer, before it does without the records.
const WITNESS_WAIT: Duration = ms(2500);
const WITNESS_POLL: Duration = ms(300);

/// Whether each key of a span is fully held by one of the members or witnesses that replied.
fn is_covered<'a>(span: Span, replies: impl Iterator<Item = &'a Surveyed>) -> bool {
    let full: RangeInclusiveSet<Id> =
        replies.flat_map(|reply| &reply.full).map(|part| part.range()).collect();
    full.gaps(&span.range()).next().is_none()
}

impl Claim {
    /// Sends the surveys and fetches that are due. False once it is time to give up.
    pub fn pursue_catch_up(&mut self, env: &mut Env) -> bool {
        if self.catch_up.is_done() {
            return true;
        }
        let mut catch_up = std::mem::take(&mut self.catch_up);
        let (timeout, nonce, borrows) = (self.timeout(env), self.roster.nonce, self.borrows());
        while catch_up.surveys.len() < env.cx.config.tuning.surveys_in_flight_max
            && catch_up.fetches.len() < env.cx.config.tuning.fetches_in_flight_max
            && let Some(&(span, list)) = catch_up.unsurveyed.front()
            && let Some(own) = env.disk.summary(span)
            && (!list || env.disk.records(span).is_some())
        {
            catch_up.unsurveyed.pop_front();
            let tag = env.cx.next_serial();
            catch_up.surveys.push(Survey {
                span,
                list,
                tag,
                own,
                replies: Vec::new(),
                summaries: BTreeMap::new(),
                resend_at: Time(0),
                tries: 0,
            });
        }
        let seeks_witnesses = self.electorate.may_lose_writes() && env.cx.now - catch_up.began < WITNESS_WAIT;
        for survey in &mut catch_up.surveys {
            if env.cx.is_due(survey.resend_at) {
                let wait =
                    if seeks_witnesses { WITNESS_POLL } else { backoff(timeout + ms(20), survey.tries) };
                survey.resend_at = env.cx.wake_after(wait);
                survey.tries += 1;
                let message = ToMember::Survey {
                    order: self.order(survey.span, survey.tag),
                    nonce,
                    list: survey.list,
                    borrows,
                };
                self.sources().for_each(|source| env.cx.send(source, message.clone()));
            }
        }
        for (&id, fetch) in &mut catch_up.fetches {
            if env.cx.is_due(fetch.resend_at)
                && let Some(Cell { record: own, .. }) = env.disk.cell(id)
            {
                let transfer = env.cx.budget.transfer_time(own.as_ref().map_or(0, Record::len));
                fetch.resend_at = env.cx.wake_after(backoff(timeout + transfer, fetch.tries));
                fetch.tries += 1;
                let order = self.order(Span::new(id, self.span.last), fetch.tag);
                let message =
                    ToMember::Fetch { order, nonce, have: own.map(|record| record.version), borrows };
                self.sources().for_each(|source| env.cx.send(source, message.clone()));
            }
        }
        self.catch_up = catch_up;
        !env.cx.is_due(self.catch_up.progress_at + STALL_MAX)
    }

    /// The members that answer, if they have long made a quorum in which nobody has the records.
    pub fn survivors_without_records(&self) -> Option<Votes> {
        let surveys = self.catch_up.surveys.iter().filter(|survey| survey.tries > SOURCELESS_TRIES);
        let mut sourceless = surveys.filter(|survey| !is_covered(survey.span, survey.replies.iter()));
        let votes: Votes = sourceless.next()?.replies.iter().filter_map(|reply| reply.vote).collect();
        (!self.is_recovery() && votes.is_quorum(self.roster.size())).then_some(votes)
    }

    /// Even a recovery that may lose writes does without only the records that nobody turns out to hold.
    fn suffices<'a>(
        &self,
        now: Time,
        span: Span,
        replies: impl Iterator<Item = &'a Surveyed> + Clone,
    ) -> bool {
        let votes = replies.clone().filter_map(|reply| reply.vote).collect();
        let makes_do = self.electorate.may_lose_writes() && now - self.catch_up.began >= WITNESS_WAIT;
        let mut held = self.catch_up.held.overlapping(span.range()).filter_map(|it| span.overlap(it.into()));
        self.electorate.has_read(votes, self.roster.size())
            && match makes_do {
                true => held.all(|part| is_covered(part, replies.clone())),
                false => is_covered(span, replies),
            }
    }

    pub fn handle_surveyed(&mut self, env: &mut Env, from: Id, tag: u64, mut reply: Surveyed) {
        let Some(index) = self.catch_up.surveys.iter().position(|survey| survey.tag == tag) else { return };
        if reply.vote.is_some() {
            let is_full = is_covered(self.catch_up.surveys[index].span, [&reply].into_iter());
            *self.catch_up.is_full.entry(from).or_insert(true) &= is_full;
        }
        if reply.vote.is_some_and(|vote| !self.electorate.heeds(vote)) {
            // What it holds neither disputes the owner's copy nor vouches for any of it.
            let summary = self.catch_up.surveys[index].own;
            reply = Surveyed { summary, full: Vec::new(), listing: Vec::new(), ..reply };
        }
        self.catch_up.held.extend(reply.full.iter().map(|part| part.range()));
        self.catch_up.surveys[index].summaries.insert(from, reply.summary);
        let replies = &mut self.catch_up.surveys[index].replies;
        replies.retain(|earlier| *earlier != reply);
        replies.push(reply);
        if matches!(self.phase, Phase::Preparing(_)) {
            // The promises may yet show a seal, and then only those who made them may be read.
            return;
        }
        let survey = &self.catch_up.surveys[index];
        let lent = || self.lenders().iter().map(|lender| survey.summaries.get(&lender.id()));
        if lent().any(|summary| summary.is_none()) {
            return;
        }
        let agrees = lent().all(|summary| summary == Some(&survey.own))
            && self.suffices(
                env.cx.now,
                survey.span,
                survey.replies.iter().filter(|reply| reply.summary == survey.own),
            );
        if !agrees
            && (!self.suffices(env.cx.now, survey.span, survey.replies.iter())
                || self.may_yet_agree(env, survey))
        {
            return;
        }
        let disputed =
            if agrees || !survey.list { Some(BTreeSet::new()) } else { self.disputed_keys(env, survey) };
        // If this node's own records have gone cold, the survey is sent again.
        let Some(disputed) = disputed else { return };
        let survey = self.catch_up.surveys.swap_remove(index);
        self.catch_up.progress_at = env.cx.now;
        if agrees || survey.list {
            self.catch_up.known.insert(survey.span.range());
            for id in disputed {
                self.catch_up.known.remove(id..=id);
                self.catch_up.want(env, id);
            }
            return;
        }
        let summaries = survey.replies.iter().map(|reply| reply.summary).chain([survey.own]);
        let buckets = summaries
            .map(|summary| summary.buckets(env.cx.config.tuning.bucket_records_max))
            .fold(0, u64::max);
        let parts = match buckets > 1 && survey.span.first < survey.span.last {
            true => survey.span.divide(buckets.min(16)).into_iter().map(|part| (part, false)).collect(),
            false => vec![(survey.span, true)],
        };
        parts.into_iter().for_each(|part| self.catch_up.unsurveyed.push_front(part));
    }

    /// Whether only hollow members differ, and others that are due to answer would make a quorum without them.
    /// A hollow member differs everywhere, so going by it would list every key.
    fn may_yet_agree(&self, env: &Env, survey: &Survey) -> bool {
        let is_hollow = |reply: &Surveyed| !is_covered(survey.span, [reply].into_iter());
        let is_due = |it: &&Follower| {
            let id = it.peer.id();
            !survey.summaries.contains_key(&id) && !it.is_silent(env) && env.ring.dead_since(id).is_none()
        };
        let due = self.followers.iter().filter(is_due).filter_map(|it| self.roster.vote_of(&it.peer));
        let alike = survey.replies.iter().filter(|reply| reply.summary == survey.own);
        !survey.list
            && survey.tries <= AGREEMENT_TRIES
            && survey.replies.iter().all(|reply| reply.summary == survey.own || is_hollow(reply))
            && self.electorate == Electorate::AnyQuorum
            && self.has_written(alike.filter_map(|reply| reply.vote).chain(due).collect())
    }

    /// The keys, not yet known, for which some listing differs from this node's own copy.
    fn disputed_keys(&self, env: &mut Env, survey: &Survey) -> Option<BTreeSet<Id>> {
        let own: BTreeMap<_, _> =
            env.disk.records(survey.span)?.into_iter().map(|(id, _, record)| (id, record.version)).collect();
        let mut disputed = BTreeSet::new();
        for reply in &survey.replies {
            let listed: BTreeMap<_, _> = reply.listing.iter().copied().collect();
            disputed.extend(
                listed.iter().filter(|(id, version)| own.get(id) != version.as_ref()).map(|(id, _)| *id),
            );
            let is_denied =
                |id: &&Id| !listed.contains_key(id) && reply.full.iter().any(|part| part.contains(**id));
            disputed.extend(own.keys().filter(is_denied));
        }
        disputed.retain(|id| survey.span.contains(*id) && !self.catch_up.knows(*id));
        Some(disputed)
    }

    pub fn handle_fetched(
        &mut self,
        env: &mut Env,
        from: Id,
        (id, tag): (Id, u64),
        vote: Option<Vote>,
        state: (Stamp, Content, Option<Record>),
    ) {
        let is_asked = |fetch: &&mut Fetch| fetch.tag == tag || !kept("a-fetch-counts-only-its-own-replies");
        let lenders: Vec<Id> = self.lenders().iter().map(Contact::id).collect();
        let Some(fetch) = self.catch_up.fetches.get_mut(&id).filter(is_asked) else { return };
        fetch.recall.add((&self.roster, &self.electorate), vote, state);
        fetch.replied.push(from);
        let awaits_holder = !fetch.recall.has_state() && self.catch_up.held.contains(&id)
            || lenders.iter().any(|lender| !fetch.replied.contains(lender));
        let awaits_rest = fetch.recall.should_hear_the_rest(&self.roster, &self.electorate)
            && env.cx.now - fetch.began < WAIT_FOR_THE_REST;
        if awaits_holder || awaits_rest || !fetch.recall.is_complete(&self.electorate, self.roster.size()) {
            return;
        }
        let Some(own) = env.disk.cell(id) else { return };
        let recall = self.catch_up.fetches.remove(&id).map(|fetch| fetch.recall);
        let best = recall.and_then(|recall| recall.into_newest(&self.electorate, self.roster.size()));
        self.catch_up.progress_at = env.cx.now;
        // A key that a survey made known meanwhile may have been written since, which voids the fetch.
        if let Some((stamp, content, sent)) =
            best.filter(|_| !self.catch_up.knows(id) || !kept("a-fetch-is-void-after-a-write"))
        {
            let record = sent.or(own.record).filter(|_| content != Content::Absent);
            self.store_tip(env, id, Cell { stamp, record });
        }
        self.catch_up.known.insert(id..=id);
    }

    /// The cell must have just been read, or it might be cold and the tip not stored.
    fn store_tip(&self, env: &mut Env, id: Id, tip: Cell) {
        let (me, tag) = (env.cx.me.contact, env.cx.next_serial());
        let doubt = self.doubt_about(me.id());
        match self.sealed_into() {
            None if self.electorate.may_lose_writes() && kept("a-recovery-stamps-only-its-seal") => {
                member::store_unchosen(env, self.order(self.span, tag), (id, tip), doubt)
            }
            None => _ = member::store_cell(env, &me, self.order(self.span, tag), (id, tip.record), doubt),
            // A plain write would declare the seal void.
            Some(next) => {
                let contents =
                    Contents::Records { named: Vec::new(), full: tip.record.into_iter().collect() };
                let order = self.order(Span::point(id), tag);
                member::sweep(
                    env,
                    &me,
                    Sweep { order, contents, seal: Some(next.clone()), mark: None, doubt },
                );
            }
        }
    }
}
