//! Makes the draft, a page at a time: lists each party's keys, borrows the newest records, and sends each seat those
//! that it lacks. Where all digests agree, nothing is read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::roll::Roll;
use super::surveys::{SurveyId, Surveys};
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::transfer::Lead;
use crate::rules::recovery::doubts::{Blindness, suspected_absence};
use crate::rules::recovery::shortfall::Shortfall;
use crate::rules::recovery::{Trace, bytes};
use crate::types::{
    BUCKET_LEN_MAX, Doubtful, Doubts, Id, RESERVED_KEYS, Record, RecoveryOrder, Roster, Span, Stamp, Summary,
    Time, kept, ms, reserved_key, secs,
};
use crate::wire::{CacheListing, Done, Errand, Presence, ToRecovery};

const PAGES_AT_ONCE: usize = 16;
/// Unless it has only one key.
const PAGE_LEN_MAX: u64 = 3 * BUCKET_LEN_MAX;
const FAN_OUT: u64 = 32;
/// Nothing counts a cache's rows.
const CACHE_FAN_OUT: u64 = 8;
/// The bytes a second at which a page's records are still waited for.
const RATE_MIN: u64 = 64 << 10;
/// For each page, with no answer to any. Time would not do, as other recoveries may have the line for long.
const UNANSWERED_MAX: usize = 30;
/// Between long searches, during which the node does nothing else.
const SEARCH_REST: Duration = ms(50);
/// The memory for the names of keys in doubt. Any more are only counted.
const NAMES_LEN_MAX: usize = 32 << 20;
const NAME_OVERHEAD: usize = 32;

#[derive(Debug)]
pub(super) struct Merge {
    roster: Roster,
    intact_only: bool,
    doubtful: Option<Doubtful>,
    /// Those that the operator has yet to rule on.
    doubts: Doubts,
    names_len: usize,
    span: Span,
    /// The next is last. Some are read only for a survey.
    unread: Vec<(Span, Option<SurveyId>)>,
    surveys: Surveys,
    search_at: Option<Time>,
    pages: Vec<Page>,
    /// How often pages have been sent since the last answer.
    unanswered: usize,
}

#[derive(Debug)]
struct Page {
    span: Span,
    step: Step,
    /// This step's errands that have yet to be done, by party.
    errands: BTreeMap<Id, Errand>,
    /// At most how many bytes of records each moves.
    len: u64,
    tries: u32,
    send_at: Time,
}

#[derive(Debug)]
struct Listing {
    summary: Summary,
    keys: Option<BTreeMap<Id, Trace>>,
    as_of: Vec<(Span, Stamp)>,
    shortfalls: Vec<Shortfall>,
    blind: Vec<(Span, Blindness)>,
    cache: CacheListing,
}

type Listings = BTreeMap<Id, Listing>;
/// What each party has of each key, in the order of the roll.
type Traces = BTreeMap<Id, Vec<Trace>>;

/// `None` if the span is too long for some party to list.
fn traces(nodes: &[Id], listings: &Listings) -> Option<Traces> {
    let listed: Vec<_> = nodes.iter().map(|node| listings[node].keys.as_ref()).collect::<Option<_>>()?;
    let cached = listings.values().map(|listing| &listing.cache.keys);
    let keys: BTreeSet<Id> =
        listed.iter().copied().chain(cached).flat_map(|keys| keys.keys().copied()).collect();
    let of_key = |id| {
        let trace = |(node, keys): (&Id, &&BTreeMap<Id, Trace>)| Trace {
            as_of: listings[node].as_of.iter().find(|(part, _)| part.contains(id)).map(|(_, stamp)| *stamp),
            ..keys.get(&id).copied().unwrap_or_default()
        };
        (id, nodes.iter().zip(&listed).map(trace).collect())
    };
    Some(keys.into_iter().map(of_key).collect())
}

fn shortfalls(listings: &Listings) -> impl Iterator<Item = (SurveyId, &Shortfall)> {
    listings
        .iter()
        .flat_map(|(node, listing)| listing.shortfalls.iter().map(|it| ((*node, it.bucket.first), it)))
}

/// No client can have deleted such a record, and revocations are among them.
fn is_the_rings_own(id: Id) -> bool {
    (0..RESERVED_KEYS).any(|index| Id::of_key(&reserved_key(index)) == id)
}

#[derive(Debug)]
enum Step {
    Listing(Listings, Option<SurveyId>),
    /// With the keys in which each seat differs from the draft, and those in doubt.
    Borrowing {
        doubted: Vec<Id>,
        /// A discredited copy's records, and cached ones that may be newer than the draft's, by party and key.
        /// They are set aside, whatever the order says.
        passed_over: BTreeMap<(Id, Id), Option<Record>>,
        differences: BTreeMap<Id, Vec<Id>>,
        records: BTreeMap<Id, Record>,
    },
    Drafting,
}

impl Page {
    fn new(span: Span, step: Step, errands: impl Iterator<Item = (Id, Errand)>, len: u64) -> Page {
        Page { span, step, errands: errands.collect(), len, tries: 0, send_at: Time(0) }
    }
}

impl Merge {
    pub fn new(order: &RecoveryOrder, roster: Roster) -> Merge {
        let intact_only = !order.reads_every_copy();
        let (span, surveys) = (order.span, Surveys::default());
        Merge {
            roster,
            intact_only,
            doubtful: order.doubtful,
            doubts: Doubts::default(),
            names_len: 0,
            span,
            unread: vec![(span, None)],
            surveys,
            search_at: None,
            pages: Vec::new(),
            unanswered: 0,
        }
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty() && self.pages.is_empty() && !self.surveys.has_searches()
    }

    /// Once it is done, what keeps the draft from being used.
    pub fn take_doubts(&mut self) -> Option<Doubts> {
        (self.is_done() && self.has_doubts()).then(|| {
            let deleted = self.surveys.deleted().min(self.doubts.count);
            Doubts { deleted, ..std::mem::take(&mut self.doubts) }
        })
    }

    pub fn has_doubts(&self) -> bool {
        self.doubts.count > 0
    }

    pub fn is_stalled(&self) -> bool {
        self.unanswered > UNANSWERED_MAX * self.pages.len()
    }

    pub fn pursue(&mut self, env: &mut Env, parties: &Roll, nonce: u64) {
        if self.search_at.take_if(|at| env.cx.is_due(*at)).is_some() {
            self.unread.extend(self.surveys.search_on().into_iter().map(|span| (span, None)));
            // The rest is counted from the next input, whose time includes this search.
            env.cx.wake_after(ms(1));
        } else if self.search_at.is_none() && self.surveys.has_searches() {
            self.search_at = Some(env.cx.wake_after(SEARCH_REST));
        }
        while self.pages.len() < PAGES_AT_ONCE
            && let Some((span, survey)) = self.unread.pop()
        {
            let errands = parties.peers().map(|party| (party.id(), Errand::List));
            self.pages.push(Page::new(span, Step::Listing(Listings::new(), survey), errands, 0));
        }
        for page in &mut self.pages {
            if !env.cx.is_due(page.send_at) || !env.pacer.permits(env.cx, Lead::Copy) {
                continue;
            }
            let mut timeout = Duration::ZERO;
            for (to, errand) in
                parties.peers().filter_map(|it| Some((it, page.errands.get(&it.id())?.clone())))
            {
                timeout = timeout.max(env.cx.links.timeout(to.id()));
                let has_records = matches!(errand, Errand::Draft(..));
                let message = ToRecovery::Errand { span: page.span, nonce, errand };
                if has_records {
                    super::party::send_long(env, &to.contact, message)
                } else {
                    env.cx.send(&to.contact, message)
                }
            }
            page.send_at =
                env.cx.wake_after(backoff(timeout + ms(250), page.tries) + secs(page.len / RATE_MIN));
            page.tries += 1;
            self.unanswered += 1;
        }
    }

    pub fn handle(&mut self, env: &Env, parties: &Roll, from: Id, span: Span, done: Done) {
        let is_asked = |page: &Page| page.span == span && page.errands.contains_key(&from);
        let Some(place) = self.pages.iter().position(is_asked) else { return };
        let page = &mut self.pages[place];
        match (&mut page.step, done) {
            (Step::Listing(listings, _), Done::Listed(summary, keys, as_of, shortfalls, blind, cache)) => {
                let cache = cache
                    .filter(|_| !self.intact_only && kept("a-recovery-reads-caches"))
                    .unwrap_or_default();
                _ = listings.insert(from, Listing { summary, keys, as_of, shortfalls, blind, cache })
            }
            (Step::Borrowing { records, passed_over, .. }, Done::Lent(lent)) => {
                for record in lent {
                    let id = Id::of_key(&record.key);
                    match passed_over.get_mut(&(from, id)) {
                        Some(loan) => *loan = Some(record),
                        None => _ = records.insert(id, record),
                    }
                }
            }
            (Step::Drafting, Done::Drafted) => {}
            _ => return,
        }
        page.errands.remove(&from);
        self.unanswered = 0;
        while let Some(place) = self.pages.iter().position(|page| page.errands.is_empty()) {
            let page = self.pages.remove(place);
            let next = self.follow(env, parties, page);
            self.pages.splice(place..place, next);
        }
    }

    /// A page's next step, if it needs one.
    fn follow(&mut self, env: &Env, parties: &Roll, Page { span, step, len, .. }: Page) -> Option<Page> {
        match step {
            Step::Listing(listings, survey) => {
                let nodes = Vec::from_iter(parties.peers().map(|party| party.id()));
                let summaries = || listings.values().map(|listing| listing.summary);
                let all_agree = summaries().all(|summary| Some(summary) == summaries().next())
                    && listings.values().all(|it| it.cache.bytes == 0);
                let is_blind = self.looks_for_doubts() && listings.values().any(|it| !it.blind.is_empty());
                if all_agree && !is_blind && survey.is_none() && shortfalls(&listings).next().is_none() {
                    return None;
                }
                let buckets =
                    summaries().map(|it| it.buckets(env.cx.config.tuning.bucket_records_max)).max()?;
                let least = if listings.values().any(|it| it.cache.is_long) { CACHE_FAN_OUT } else { 0 };
                let mut parts = span.divide(buckets.clamp(least, FAN_OUT));
                match (traces(&nodes, &listings), survey) {
                    (None, _) => {}
                    (Some(traces), Some(survey)) => {
                        traces
                            .iter()
                            .for_each(|(key, all)| self.surveys.note_key(survey, parties, *key, all));
                        parts.clear();
                    }
                    (Some(_), None) if self.awaits_survey(span, &listings) => return None,
                    (Some(traces), None) => {
                        if let Some(page) = self.compare(parties, &nodes, span, &listings, &traces) {
                            return Some(page);
                        }
                    }
                }
                let freed = survey.map(|survey| self.surveys.note_read(survey, parts.len()));
                self.unread.extend(freed.into_iter().flatten().map(|span| (span, None)));
                self.unread.extend(parts.into_iter().rev().map(|part| (part, survey)));
                None
            }
            Step::Borrowing { doubted, passed_over, differences, mut records } => {
                let doubted_records = doubted.iter().filter_map(|id| records.remove(id));
                let aside = Vec::from_iter(passed_over.into_values().flatten().chain(doubted_records));
                if self.doubtful.is_none() {
                    self.doubts.count += doubted.len() as u64;
                    let by_key = BTreeMap::from_iter(aside.iter().map(|it| (Id::of_key(&it.key), it)));
                    doubted.iter().filter_map(|id| by_key.get(id)).for_each(|record| self.name(record));
                }
                let draft =
                    |keys: Vec<Id>| keys.into_iter().map(|id| (id, records.get(&id).cloned())).collect();
                let errands = differences
                    .into_iter()
                    .map(|(seat, keys)| (seat, Errand::Draft(draft(keys), aside.clone())));
                (!self.has_doubts()).then(|| Page::new(span, Step::Drafting, errands, len))
            }
            Step::Drafting => None,
        }
    }

    fn name(&mut self, doubted: &Record) {
        self.names_len += doubted.key.len() + NAME_OVERHEAD;
        if self.names_len <= NAMES_LEN_MAX {
            self.doubts.keys.push(doubted.key.to_vec().into());
        }
    }

    /// The latest stamp at which any copy may have seen a key absent.
    fn suspects(&self, parties: &Roll, listings: &Listings, id: Id, traces: &[Trace]) -> Option<Stamp> {
        let suspects = |(party, own): (&Presence, &Trace)| {
            let node = party.peer.id();
            let digest = listings[&node].shortfalls.iter().find(|it| it.bucket.contains(id));
            let survey = digest.map(|it| (node, it.bucket.first));
            let filled = survey.and_then(|it| self.surveys.filled(it)?.trace(id, own));
            let last = filled.filter(|_| digest.is_some_and(|it| it.is_current));
            let blind = listings[&node].blind.iter().find(|(span, _)| span.contains(id));
            suspected_absence(
                &filled.unwrap_or(*own),
                survey.and_then(|it| self.surveys.unfilled(it)),
                party.as_of,
            )
            .max(blind.and_then(|(_, it)| it.hidden_absence(own, last)))
        };
        parties.iter().zip(traces).filter_map(suspects).max()
    }

    fn looks_for_doubts(&self) -> bool {
        !self.intact_only && self.doubtful != Some(Doubtful::Keep) && kept("a-recovery-names-its-doubts")
    }

    /// Begins the surveys that a span needs. If one has yet to end, the span is read again after it.
    fn awaits_survey(&mut self, span: Span, listings: &Listings) -> bool {
        for (id, shortfall) in shortfalls(listings) {
            let unread = shortfall.bucket.overlap(self.span).filter(|_| self.surveys.open(id, shortfall));
            self.unread.extend(unread.map(|bucket| (bucket, Some(id))));
        }
        shortfalls(listings).any(|(id, _)| self.surveys.holds_up(id, span))
    }

    /// Finds each key's newest state, who lacks it and who can lend it. `None` if the span is too long for a page.
    fn compare(
        &self,
        parties: &Roll,
        nodes: &[Id],
        span: Span,
        listings: &Listings,
        keys: &Traces,
    ) -> Option<Page> {
        let filled =
            |(id, _): (SurveyId, _)| nodes.iter().position(|node| *node == id.0).zip(self.surveys.filled(id));
        let filled = Vec::from_iter(shortfalls(listings).filter_map(filled));
        let [mut differences, mut loans]: [BTreeMap<Id, Vec<Id>>; 2] = Default::default();
        let (mut doubted, mut passed_over) = (Vec::new(), BTreeMap::new());
        let is_altered = Vec::from_iter(parties.iter().map(|party| party.is_altered == Some(true)));
        let is_wary = parties.iter().any(|party| party.is_altered.is_some());
        for (&id, shown) in keys {
            let (traces, splits): (Vec<_>, Vec<_>) = bytes::mended(shown).into_iter().unzip();
            let survivors = parties.survivors_at(id);
            let discredited = is_wary.then(|| survivors.discredited(&traces, &is_altered, self.intact_only));
            let discredited = discredited.flatten();
            // A last copy is all that the order can keep.
            let rest = discredited.map(|place| survivors.without(place, &traces));
            let rest = rest.filter(|(rest, traces)| rest.newest(traces, self.intact_only).is_some());
            let left_out = discredited.filter(|_| rest.is_some());
            let (survivors, traces) = &rest.unwrap_or((survivors, traces));
            let proofs = filled.iter().filter(|(holder, _)| Some(*holder) != left_out);
            let proven = Vec::from_iter(proofs.filter_map(|(holder, it)| it.trace(id, &shown[*holder])));
            let may_be_deleted = || {
                self.suspects(parties, listings, id, shown)
                    .is_some_and(|at| survivors.is_in_doubt(traces, &proven, at))
            };
            let is_in_doubt = self.looks_for_doubts()
                && (may_be_deleted() || survivors.is_guessed(traces, &proven))
                && !is_the_rings_own(id);
            let outcome = survivors.clone().outcome(traces, &proven, self.intact_only);
            let due = traces
                .iter()
                .zip(splits)
                .filter(|(it, _)| it.record == outcome.record)
                .min_by_key(|(_, split)| *split);
            let is_disputed = discredited.is_some() || due.is_some_and(|(_, is_split)| is_split);
            let is_in_doubt =
                is_in_doubt || is_disputed && self.doubtful != Some(Doubtful::Keep) && !is_the_rings_own(id);

            let cached = |node| listings[node].cache.keys.get(&id).copied().unwrap_or_default();
            let cached = Vec::from_iter(nodes.iter().map(cached));
            let believed = Vec::from_iter(bytes::mended(&cached).into_iter().map(|(trace, _)| trace));
            let ruling = parties.survivors_at(id).heed_caches(outcome, &believed, &is_altered);
            let replaced = due.filter(|_| ruling.passes_over_others);
            let replaced = replaced.and_then(|(due, _)| shown.iter().position(|it| it.has_record_of(due)));
            let is_in_doubt = is_in_doubt && ruling.taken.is_none()
                || ruling.is_in_doubt && self.looks_for_doubts() && !is_the_rings_own(id);
            let due = ruling.taken.map(|place| &believed[place]).or(due.map(|(due, _)| due));
            let is_due = |it: &Trace| due.is_some_and(|due| it.has_record_of(due));
            let newest = ruling.taken.map_or(outcome.record, |place| believed[place].record);

            let (have, mut lack): (Vec<_>, Vec<_>) = nodes.iter().zip(shown).partition(|(_, it)| is_due(it));
            let loser = left_out.filter(|it| shown[*it].record.is_some_and(|own| Some(own) != newest));
            let losers = Vec::from_iter(loser.into_iter().chain(replaced).chain(ruling.passed_over));
            for &place in &losers {
                passed_over.insert((nodes[place], id), None);
                loans.entry(nodes[place]).or_default().push(id);
            }
            doubted.extend(is_in_doubt.then_some(id));
            if is_in_doubt || !losers.is_empty() {
                lack.extend(&have);
            }
            lack.retain(|(node, _)| self.roster.seat_of(**node).is_some());
            lack.iter().for_each(|(node, _)| differences.entry(**node).or_default().push(id));
            if newest.is_some() && !lack.is_empty() {
                let mut holders =
                    have.into_iter().chain(nodes.iter().zip(&cached).filter(|(_, it)| is_due(it)));
                loans.entry(*holders.next()?.0).or_default().push(id);
            }
        }
        let len_of = |lender| [listings[lender].summary.bytes, listings[lender].cache.bytes];
        let len = loans.keys().flat_map(len_of).fold(0, u64::saturating_add);
        let errands = loans.into_iter().map(|(lender, keys)| (lender, Errand::Lend(keys)));
        let step = Step::Borrowing { doubted, passed_over, differences, records: BTreeMap::new() };
        (len <= PAGE_LEN_MAX || keys.len() <= 1).then(|| Page::new(span, step, errands, len))
    }
}
