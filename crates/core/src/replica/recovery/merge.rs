//! Makes the draft, a page at a time: lists each party's keys, borrows the newest records, and sends each seat those
//! that it lacks. Where all digests agree, nothing is read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::roll::Roll;
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::transfer::Lead;
use crate::rules::recovery::Trace;
use crate::types::{BUCKET_LEN_MAX, Id, Record, RecoveryOrder, Roster, Span, Stamp, Summary, Time, ms, secs};
use crate::wire::{Done, Errand, ToRecovery};

const PAGES_AT_ONCE: usize = 16;
/// Unless it has only one key.
const PAGE_LEN_MAX: u64 = 3 * BUCKET_LEN_MAX;
const FAN_OUT: u64 = 32;
/// The bytes a second at which a page's records are still waited for.
const RATE_MIN: u64 = 64 << 10;
/// For each page, with no answer to any. Time would not do, as other recoveries may have the line for long.
const UNANSWERED_MAX: usize = 30;

#[derive(Debug)]
pub(super) struct Merge {
    roster: Roster,
    intact_only: bool,
    /// The next is last.
    unread: Vec<Span>,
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

type Listings = BTreeMap<Id, (Summary, Option<BTreeMap<Id, Trace>>, Vec<(Span, Stamp)>)>;

#[derive(Debug)]
enum Step {
    Listing(Listings),
    /// With the keys in which each seat differs from the draft.
    Borrowing {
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
        let intact_only = order.is_intact || !order.plan.merges;
        Merge { roster, intact_only, unread: vec![order.span], pages: Vec::new(), unanswered: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty() && self.pages.is_empty()
    }

    pub fn is_stalled(&self) -> bool {
        self.unanswered > UNANSWERED_MAX * self.pages.len()
    }

    pub fn pursue(&mut self, env: &mut Env, parties: &Roll, nonce: u64) {
        while self.pages.len() < PAGES_AT_ONCE
            && let Some(span) = self.unread.pop()
        {
            let errands = parties.peers().map(|party| (party.id(), Errand::List));
            self.pages.push(Page::new(span, Step::Listing(Listings::new()), errands, 0));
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
                let has_records = matches!(errand, Errand::Draft(_));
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
            (Step::Listing(listings), Done::Listed(summary, keys, as_of)) => {
                _ = listings.insert(from, (summary, keys, as_of))
            }
            (Step::Borrowing { records, .. }, Done::Lent(lent)) => {
                records.extend(lent.into_iter().map(|record| (Id::of_key(&record.key), record)))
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
            Step::Listing(listings) => {
                let summaries = || listings.values().map(|(summary, ..)| *summary);
                if summaries().all(|summary| Some(summary) == summaries().next()) {
                    return None;
                }
                let page = self.compare(parties, span, &listings);
                if page.is_none() {
                    let buckets =
                        summaries().map(|it| it.buckets(env.cx.config.tuning.bucket_records_max)).max()?;
                    self.unread.extend(span.divide(buckets.min(FAN_OUT)).into_iter().rev());
                }
                page
            }
            Step::Borrowing { differences, records } => {
                let draft =
                    |keys: Vec<Id>| keys.into_iter().map(|id| (id, records.get(&id).cloned())).collect();
                let errands = differences.into_iter().map(|(seat, keys)| (seat, Errand::Draft(draft(keys))));
                Some(Page::new(span, Step::Drafting, errands, len))
            }
            Step::Drafting => None,
        }
    }

    /// Finds each key's newest state, who lacks it and who can lend it. `None` if the span is too long for a page.
    fn compare(&self, parties: &Roll, span: Span, listings: &Listings) -> Option<Page> {
        let nodes = Vec::from_iter(parties.peers().map(|party| party.id()));
        let listed: Vec<_> = nodes.iter().map(|node| listings[node].1.as_ref()).collect::<Option<_>>()?;
        let keys: BTreeSet<Id> = listed.iter().flat_map(|keys| keys.keys().copied()).collect();
        let [mut differences, mut loans]: [BTreeMap<Id, Vec<Id>>; 2] = Default::default();
        for &id in &keys {
            let trace = |(node, keys): (&Id, &&BTreeMap<Id, Trace>)| Trace {
                as_of: listings[node].2.iter().find(|(part, _)| part.contains(id)).map(|(_, stamp)| *stamp),
                ..keys.get(&id).copied().unwrap_or_default()
            };
            let traces = Vec::from_iter(nodes.iter().zip(&listed).map(trace));
            let newest =
                parties.survivors_at(id).newest(&traces, self.intact_only).and_then(|at| traces[at].record);
            let (have, mut lack): (Vec<_>, Vec<_>) =
                nodes.iter().zip(&traces).partition(|(_, it)| it.record == newest);
            lack.retain(|(node, _)| self.roster.seat_of(**node).is_some());
            lack.iter().for_each(|(node, _)| differences.entry(**node).or_default().push(id));
            if newest.is_some() && !lack.is_empty() {
                loans.entry(*have[0].0).or_default().push(id);
            }
        }
        let len = loans.keys().map(|lender| listings[lender].0.bytes).fold(0, u64::saturating_add);
        let errands = loans.into_iter().map(|(lender, keys)| (lender, Errand::Lend(keys)));
        let step = Step::Borrowing { differences, records: BTreeMap::new() };
        (len <= PAGE_LEN_MAX || keys.len() <= 1).then(|| Page::new(span, step, errands, len))
    }
}
