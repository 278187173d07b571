//! How a new orderer makes its own copy the newest: by digests where a quorum agrees, key by key where not.
//!
//! Afterwards the copy on its own disk is each key's tip, and no more is read from members.

pub mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rangemap::RangeInclusiveSet;

use self::state::{CatchUp, Fetch, Survey};
use super::parts::{HASHED_SPANS_MAX, may_add_request, parts_of, reading_time};
use super::phase::state::Phase;
use super::{Claim, Follower};
use crate::context::links::backoff;
use crate::replica::disk::Chore;
use crate::replica::env::Env;
use crate::replica::member;
use crate::replica::names::Names;
use crate::replica::trimming::{names_of, trimmed_records};
use crate::rules::{Cell, Electorate, Fetched, Resolve};
use crate::types::{Id, Record, Span, Time, kept, ms, secs};
use crate::wire::{Content, Contents, SHORT_MESSAGE_LEN, Surveyed, Sweep, ToMember};

const STALL_MAX: Duration = secs(10);
/// For the member that would break a tie, before a range is cut.
const TIE_TIME: Duration = secs(3);
/// By then, two seconds on or more, any witness has announced itself.
const SOURCELESS_TRIES: u32 = 5;
/// A survey is sent so often before the first quorum's word must do.
const AGREEMENT_TRIES: u32 = 2;
/// So many keys are sooner fetched than waited for.
const FEW_KEYS: usize = 2;
/// What a listing may add to the wait for each survey behind it.
const LISTING_TIME: Duration = ms(30);

/// Whether each key of a span is fully held by one of the members or witnesses that replied.
fn is_covered<'a>(span: Span, replies: impl Iterator<Item = &'a Surveyed>) -> bool {
    let full: RangeInclusiveSet<Id> =
        replies.flat_map(|reply| &reply.full).map(|part| part.range()).collect();
    full.gaps(&span.range()).next().is_none()
}

impl Follower {
    fn may_answer(&self, env: &Env) -> bool {
        !self.is_silent(env) && env.ring.dead_since(self.peer.id()).is_none()
    }

    /// The last orderer was found silent before this claim began.
    pub(super) fn is_expected(&self, env: &Env) -> bool {
        self.may_answer(env) && !env.cx.links.is_unresponsive(self.peer.id(), env.cx.now)
    }
}

impl Claim {
    /// Sends the surveys and fetches that are due. False once it is time to give up.
    pub fn pursue_catch_up(&mut self, env: &mut Env) -> bool {
        if self.catch_up.is_done() {
            return true;
        }
        let mut catch_up = std::mem::take(&mut self.catch_up);
        let (timeout, nonce, borrows) = (self.timeout(env), self.roster.nonce, false);
        let round_len = self.sources().count() * SHORT_MESSAGE_LEN;
        let mut under_way = catch_up.fetches.values().filter(|fetch| fetch.is_disputed).count();
        while under_way < env.cx.config.tuning.fetches_in_flight_max
            && may_add_request(env, under_way)
            && env.disk.room.may_grow_by(1)
            && let Some(id) = catch_up.disputed.pop()
        {
            if !catch_up.knows(id) {
                catch_up.want(env, id).is_disputed = true;
                under_way += 1;
                env.cx.budget.expect(round_len);
            }
        }
        let chore = Chore::Asking(self.span.first);
        while catch_up.surveys.len() < env.cx.config.tuning.surveys_in_flight_max
            && catch_up.disputed.is_empty()
            && may_add_request(env, catch_up.surveys.len())
            && let Some(&(span, list)) = catch_up.unsurveyed.front()
            && (catch_up.listings_under_way() < HASHED_SPANS_MAX || env.disk.is_swept(span))
            && let Some(own) = env.summary_in_turn(chore, span)
            && let Some(records) =
                if list { env.in_turn(chore, |env| trimmed_records(env, span)) } else { Some(Vec::new()) }
        {
            env.cx.budget.expect(round_len + self.sources().count() * records.len() / 2);
            catch_up.unsurveyed.pop_front();
            let tag = env.cx.next_serial();
            catch_up.surveys.push(Survey {
                span,
                tag,
                own,
                names: list.then(|| names_of(env, span, &records, self.has_sums)),
                replies: Vec::new(),
                summaries: BTreeMap::new(),
                resend_at: Time(0),
                tries: 0,
            });
        }
        let mut listings_time = Duration::ZERO;
        for survey in &mut catch_up.surveys {
            listings_time += if survey.names.is_some() { LISTING_TIME } else { Duration::ZERO };
            if env.cx.is_due(survey.resend_at) {
                let wait =
                    backoff(timeout + ms(20) + listings_time, survey.tries) + self.time_in_line(env, survey);
                survey.resend_at = env.cx.wake_after(wait);
                survey.tries += 1;
                let message = ToMember::Survey {
                    order: self.order(survey.span, survey.tag),
                    nonce,
                    list: survey.names.is_some(),
                    borrows,
                    in_full: self.has_sums,
                    sketch: survey.names.as_ref().map(|names| names.sketch(survey.tag)),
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
                let message = ToMember::Fetch {
                    order,
                    nonce,
                    have: own.map(|record| record.name_in(self.has_sums)),
                    borrows,
                };
                self.sources().for_each(|source| env.cx.send(source, message.clone()));
            }
        }
        self.catch_up = catch_up;
        !env.cx.is_due(self.catch_up.progress_at + STALL_MAX + self.lag(env))
    }

    /// The first survey takes no reading, unless the range has just been cut.
    fn time_in_line(&self, env: &Env, survey: &Survey) -> Duration {
        let is_first = survey.span == self.span && survey.names.is_none();
        if is_first { Duration::ZERO } else { reading_time(env, survey.own) }
    }

    /// Rule 25: a key whose holders are evenly split becomes a claim of its own, and keeps its roster and its copies until
    /// another member tells. So it holds up neither the listing nor the mending of the rest.
    pub fn split_off_ties(&self, env: &mut Env) -> Option<Vec<Claim>> {
        let CatchUp { fetches, progress_at, .. } = &self.catch_up;
        let has_only_ties = self.catch_up.has_only_fetches() && fetches.values().all(|fetch| fetch.is_tied);
        let is_due = has_only_ties && !fetches.is_empty() && env.cx.is_due(*progress_at + TIE_TIME);
        (is_due && self.span.first < self.span.last && kept("a-tie-stops-only-its-key")).then_some(())?;
        let ties = || fetches.keys().map(|id| Span::point(*id));
        let rest = ties()
            .fold(vec![self.span], |rest, tie| rest.into_iter().flat_map(|it| it.without(tie)).collect());
        Some(rest.into_iter().chain(ties()).map(|part| self.restricted(part)).collect())
    }

    /// Whether the members that answer have long made a quorum in which nobody has the records.
    pub fn lacks_records(&self) -> bool {
        let surveys = self.catch_up.surveys.iter().filter(|survey| survey.tries > SOURCELESS_TRIES);
        let mut sourceless = surveys.filter(|survey| !is_covered(survey.span, survey.replies.iter()));
        sourceless
            .any(|survey| self.has_written(survey.replies.iter().filter_map(|reply| reply.vote).collect()))
    }

    fn suffices<'a>(&self, span: Span, replies: impl Iterator<Item = &'a Surveyed> + Clone) -> bool {
        let votes = replies.clone().filter_map(|reply| reply.vote).collect();
        self.electorate.has_read(votes, self.roster.size()) && is_covered(span, replies)
    }

    pub fn handle_surveyed(&mut self, env: &mut Env, from: Id, tag: u64, mut reply: Surveyed) {
        env.disk.has_sums |= reply.summary.sum != 0;
        if self.predates_sums(env) {
            return;
        }
        let Some(index) = self.catch_up.surveys.iter().position(|survey| survey.tag == tag) else { return };
        if let Survey { span, names: Some(names), .. } = &self.catch_up.surveys[index]
            && reply.likeness.as_ref().is_some_and(|likeness| !names.bears_out(likeness))
        {
            self.catch_up.unsurveyed.push_front((*span, true));
            self.catch_up.surveys.remove(index);
            return;
        }
        if reply.vote.is_some() {
            let is_full = is_covered(self.catch_up.surveys[index].span, [&reply].into_iter());
            *self.catch_up.is_full.entry(from).or_insert(true) &= is_full;
        }
        if reply.vote.is_some_and(|vote| vote.blank) {
            // What it holds neither disputes the orderer's copy nor vouches for any of it.
            let summary = self.catch_up.surveys[index].own;
            reply = Surveyed { summary, full: Vec::new(), listing: Vec::new(), ..reply };
        }
        self.catch_up.surveys[index].summaries.insert(from, reply.summary);
        let replies = &mut self.catch_up.surveys[index].replies;
        replies.retain(|earlier| *earlier != reply);
        replies.push(reply);
        if matches!(self.phase, Phase::Preparing(_)) {
            // The promises may yet show a seal, and then only those who made them may be read.
            return;
        }
        let survey = &self.catch_up.surveys[index];
        let digests_agree =
            self.suffices(survey.span, survey.replies.iter().filter(|reply| reply.summary == survey.own));
        if !digests_agree
            && (!self.suffices(survey.span, survey.replies.iter()) || self.may_yet_agree(env, survey))
        {
            return;
        }
        // Rule 25: elsewhere it goes on to sketches, which hash the rows.
        let is_swept = env.disk.is_swept(survey.span) || !kept("an-unswept-orderer-compares-hashes");
        let agrees = digests_agree && (is_swept || self.may_leave_own_copy_unhashed(env, survey.span));
        let disputed = match &survey.names {
            Some(names) if !agrees => self.disputed_keys(env, survey, names),
            _ => Some(Vec::new()),
        };
        let Some(disputed) = disputed else { return };
        let survey = self.catch_up.surveys.remove(index);
        self.catch_up.progress_at = env.cx.now;
        // Those that were sent later are only behind it in their members' lines.
        for later in index..self.catch_up.surveys.len() {
            let at = env.cx.now + self.time_in_line(env, &self.catch_up.surveys[later]);
            self.catch_up.surveys[later].resend_at = self.catch_up.surveys[later].resend_at.max(at);
        }
        if agrees && !is_swept && kept("an-unhashed-orderer-sends-no-record") {
            self.catch_up.unhashed.insert(survey.span.range());
        }
        if agrees || survey.names.is_some() {
            self.catch_up.known.insert(survey.span.range());
            disputed.iter().for_each(|id| self.catch_up.known.remove(*id..=*id));
            return self.catch_up.disputed.extend(disputed);
        }
        let summaries = survey.replies.iter().map(|reply| reply.summary).chain([survey.own]);
        let sketches =
            summaries.map(|it| it.sketches(env.cx.config.tuning.bucket_records_max)).fold(0, u64::max);
        let parts = match sketches > 1 && survey.span.first < survey.span.last {
            true => parts_of(survey.span, sketches).into_iter().map(|part| (part, false)).collect(),
            false => vec![(survey.span, true)],
        };
        parts.into_iter().for_each(|part| self.catch_up.unsurveyed.push_front(part));
    }

    /// Whether only hollow members differ, and others that are due to answer would make a quorum without them.
    /// A hollow member differs everywhere, so going by it would list every key.
    fn may_yet_agree(&self, env: &Env, survey: &Survey) -> bool {
        let is_hollow = |reply: &Surveyed| !is_covered(survey.span, [reply].into_iter());
        survey.names.is_none()
            && survey.replies.iter().all(|reply| reply.summary == survey.own || is_hollow(reply))
            && self.may_yet_suffice(env, survey, survey.replies.iter().filter(|it| it.summary == survey.own))
    }

    /// Whether these would make a quorum with the members that are due to answer.
    fn may_yet_suffice<'a>(
        &self,
        env: &Env,
        survey: &Survey,
        alike: impl Iterator<Item = &'a Surveyed>,
    ) -> bool {
        let is_due = |it: &&Follower| !survey.summaries.contains_key(&it.peer.id()) && it.may_answer(env);
        let due = self.followers.iter().filter(is_due).filter_map(|it| self.roster.vote_of(&it.peer));
        survey.tries <= AGREEMENT_TRIES
            && self.electorate == Electorate::AnyQuorum
            && self.has_written(alike.filter_map(|reply| reply.vote).chain(due).collect())
    }

    /// The keys, not yet known, on which no quorum agrees with this node's own copy. `None` while more replies may
    /// spare many of them a fetch.
    fn disputed_keys(&self, env: &Env, survey: &Survey, names: &Names) -> Option<Vec<Id>> {
        let differences: Vec<BTreeSet<Id>> =
            survey.replies.iter().map(|reply| names.differences(reply, |id| reply.is_full_at(id))).collect();
        let alike = |id: Id| {
            let replies = survey.replies.iter().zip(&differences);
            replies.filter(move |(_, differing)| !differing.contains(&id)).map(|(reply, _)| reply)
        };
        let is_settled = |id: Id| self.catch_up.knows(id) || self.suffices(Span::point(id), alike(id));
        let mut disputed: BTreeSet<Id> = differences.iter().flatten().copied().collect();
        disputed.retain(|id| !is_settled(*id));
        let open = disputed.iter().filter(|id| self.may_yet_suffice(env, survey, alike(**id)));
        (open.count() <= FEW_KEYS).then(|| disputed.into_iter().collect())
    }

    pub fn handle_fetched(&mut self, env: &mut Env, (id, tag): (Id, u64), mut reply: Fetched) {
        let is_asked = |fetch: &&mut Fetch| fetch.tag == tag || !kept("a-fetch-counts-only-its-own-replies");
        let Some(fetch) = self.catch_up.fetches.get_mut(&id).filter(is_asked) else { return };
        let Some(own) = env.disk.cell(id) else { return };
        // A record that this node has is not sent.
        reply.record =
            reply.record.or(own.record).filter(|_| matches!(reply.content, Content::Present { .. }));
        fetch.recall.add(reply);

        let fetch = &self.catch_up.fetches[&id];
        let is_unheard = |it: &Follower| {
            self.roster.vote_of(&it.peer).is_some_and(|it| !fetch.recall.votes().has(it.seat))
        };
        let more_may_come = fetch.tries <= AGREEMENT_TRIES
            && self.electorate == Electorate::AnyQuorum
            && (self.followers.iter().any(|it| is_unheard(it) && it.is_expected(env))
                || !self.witnesses.is_empty());
        let terms = (&*self.roster, &self.electorate, self.ticker.ticks.offered().horizon);
        let (best, past) =
            (fetch.recall.conclude_warily(terms, more_may_come), self.ticker.ticks.offered().past);
        let Some(best) =
            best.and_then(|best| fetch.recall.with_agreed_notes(best, past.recent, more_may_come))
        else {
            let is_tied = !more_may_come && fetch.recall.conclude(terms.0, terms.1, terms.2).is_some();
            self.catch_up.fetches.entry(id).and_modify(|fetch| fetch.is_tied = is_tied);
            return;
        };
        if let Phase::Sealing(seal) = &mut self.phase
            && seal.drawn_at.is_none()
            && fetch.recall.shows_forked_seal(&best)
        {
            seal.resolve = Resolve::Forked;
        }
        // A key that a survey made known meanwhile may have been written since, which voids the fetch.
        if !self.catch_up.knows(id) || !kept("a-fetch-is-void-after-a-write") {
            let name = |record: &Option<Record>| record.as_ref().map(|it| it.name_in(self.has_sums));
            let due = name(&best.record);
            self.store_tip(env, id, best.record);
            // Its disk may have kept another state, which this orderer would then spread.
            if env.disk.cell(id).is_none_or(|own| name(&own.record) != due) {
                return;
            }
        }
        self.catch_up.fetches.remove(&id);
        self.catch_up.progress_at = env.cx.now;
        self.catch_up.known.insert(id..=id);
    }

    /// The cell must have just been read, or it might be cold and the tip not stored.
    fn store_tip(&self, env: &mut Env, id: Id, tip: Option<Record>) {
        let (me, tag) = (env.cx.me.contact, env.cx.next_serial());
        let unproven = self.unproven();

        match self.sealed_into() {
            None => _ = member::store_cell(env, &me, self.order(self.span, tag), (id, tip), unproven),
            // A plain write would declare the seal void.
            Some(next) => {
                let contents = Contents::Records { named: Vec::new(), full: tip.into_iter().collect() };
                let order = self.order(Span::point(id), tag);
                member::sweep(
                    env,
                    &me,
                    Sweep {
                        order,
                        contents,
                        seal: Some(next.clone()),
                        unproven,
                        ticks: None,
                        leg: None,
                        print: None,
                    },
                );
            }
        }
    }
}
