//! The change feed at the orderer: a poll is answered with the records whose ticks are above the follower's.
//!
//! Nothing is kept between polls but [`Replaced`] values. A page is shown under rule 12, as a scan's is.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Claim;
use super::claim::confirmation::{Answer, Confirmation};
use super::claim_at;
use super::pages::PagePacer;
use super::replaced::Replaced;
use super::requests::Requests;
use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::replica::env::Env;
use crate::replica::transfer::pages;
use crate::rules::Ticks;
use crate::rules::proof::orderers_copy_stands;
use crate::types::{
    Ballot, Contact, FormerEra, Id, Interest, PAGE_LEN_MAX, Record, Since, Span, Summary, Tick, TickHistory,
    Time, codec, is_reserved, kept, ms, secs,
};
use crate::wire::{ChangePage, Class, Poll, Polled, ToEntry};

const WAIT_MAX: Duration = secs(3);
/// A new claim soon has its ceiling synced. Before that, its page would close too early, and be repeated.
const CEILING_WAIT: Duration = secs(1);
/// A page that waits for the disk is sent as far as it goes.
const READ_TIME_MAX: Duration = ms(300);
/// The most that one page reads, however little of it has changed: the node does nothing else meanwhile.
const READ_LEN_MAX: usize = 2 << 20;
const READ_STEP: usize = 256;
/// What a record costs to read or send, besides its key and value.
const RECORD_OVERHEAD: usize = 64;
/// A follower that is further behind shares the upload cap, as an export does. One that keeps up costs an orderer less
/// than one more member.
const LIVE_LAG_MAX: Duration = secs(60);
const OPEN_MAX: usize = 128;

struct Job {
    from: Contact,
    poll: Poll,
    arrived: Time,
    draft: Option<Draft>,
}

/// A page that is being read, or waits to be confirmed. Records that are read later are only newer.
struct Draft {
    ballot: Ballot,
    span: Span,
    above: Option<Tick>,
    page: ChangePage,
    began: Time,
    unread: Option<Span>,
    /// What it may still take, and still read.
    room: usize,
    read_room: usize,
    is_paced: bool,
    /// Once it has been read, with the serial taken then.
    check: Option<(u64, Confirmation)>,
}

#[derive(Default)]
pub(super) struct Polls {
    jobs: Vec<Job>,
    pacer: PagePacer,
    has_news: bool,
}

impl Polls {
    pub fn receive(&mut self, from: Contact, poll: Poll, now: Time) {
        let is_repeat = self.jobs.iter().any(|job| (job.from.key, job.poll.tag) == (from.key, poll.tag));
        if !is_repeat && self.jobs.len() < OPEN_MAX {
            self.jobs.push(Job { from, poll, arrived: now, draft: None });
            self.has_news = true;
        }
    }

    /// A write has been chosen, a claim has changed, or time has passed.
    pub fn stir(&mut self) {
        self.has_news |= !self.jobs.is_empty();
    }

    /// Takes a member's answer to a beat.
    pub fn handle_alive(&mut self, claim: &Claim, answer: Answer) {
        let drafts =
            self.jobs.iter_mut().flat_map(|job| &mut job.draft).filter(|it| it.ballot == claim.ballot);
        for (_, check) in drafts.flat_map(|draft| &mut draft.check) {
            self.has_news |= check.hear(claim, answer);
        }
    }

    /// Returns whether there was any work.
    pub fn advance(&mut self, env: &mut Env, claims: &mut BTreeMap<Id, Claim>, requests: &Requests) -> bool {
        if !std::mem::take(&mut self.has_news) {
            return false;
        }
        self.jobs.retain_mut(|job| {
            let first = job.poll.span.first;
            let claim = claim_at(claims, first).filter(|_| !env.cx.is_due(job.arrived + WAIT_MAX));
            let reply = match claim {
                Some(claim) => job.advance(env, claim, requests, &mut self.pacer),
                None => Some(refusal(env, first)),
            };
            reply.map(|reply| job.answer(env, reply)).is_none()
        });
        true
    }
}

/// The tick above which a span's changes are all that a follower lacks. `None` if it must be sent every record.
fn changes_above(since: Since, ticks: &Ticks, history: TickHistory) -> Option<Tick> {
    match since {
        Since::Ever => None,
        Since::Now => Some(Tick(u64::MAX)),
        Since::Tick { tick, era, .. } => {
            // Ticks go back only with a whole ring that is restored, or in a recovery. Only an era shows the former.
            let is_same_history = era.is_some() && history.tick_of(since).is_some() && tick <= ticks.now();
            let has_its_graves = tick >= ticks.offered().horizon;
            let is_told = (is_same_history || !kept("a-recovery-is-read-again"))
                && (has_its_graves || !kept("a-cursor-under-the-horizon-reads-again"));
            is_told.then_some(tick)
        }
    }
}

/// A grave with no tick was left by a write that found nothing to change.
fn is_change(record: &Record, above: Option<Tick>) -> bool {
    match above {
        Some(tick) => record.changed_at() > tick,
        None => !record.is_grave() || record.changed_at() > Tick(0),
    }
}

fn refusal(env: &Env, id: Id) -> Polled {
    Polled::Refused(env.known_route(id).filter(|_| env.cx.budget.has_room(Class::Request)))
}

impl Job {
    fn answer(&self, env: &mut Env, reply: Polled) {
        let (tag, len) = (self.poll.tag, codec::encoded_len(&reply));
        if len > DATAGRAMS_LEN_MAX {
            env.cx.send(&self.from, ToEntry::Polled { tag, reply: Polled::Coming { len: len as u32 } });
            pages::note_length(env, len, false);
        }
        env.cx.send_value(&self.from, len, ToEntry::Polled { tag, reply });
    }

    fn advance(
        &mut self,
        env: &mut Env,
        claim: &mut Claim,
        requests: &Requests,
        pacer: &mut PagePacer,
    ) -> Option<Polled> {
        if !claim.roster.keeps_trails() {
            return Some(Polled::NoTrails);
        }
        // The horizon may have passed the follower while the disk was waited for.
        let former = claim.former_era(self.poll.since, self.poll.span.first);
        let above = changes_above(self.poll.since, &claim.ticker.ticks, claim.timeline(former));
        self.draft.take_if(|draft| {
            draft.ballot != claim.ballot || !claim.span.covers(draft.span) || draft.above > above
        });
        if self.draft.is_none() {
            match self.begin(env, claim, former, pacer) {
                Ok(draft) => self.draft = Some(draft),
                Err(reply) => return reply,
            }
        }
        let draft = self.draft.as_mut()?;
        if draft.check.is_none() {
            draft.read(env, &self.poll.interest, &requests.replaced)?;
            // A recovery may lose the bounds and keep the records, which would then be news for ever.
            draft.page.records.iter().for_each(|record| claim.ticker.ticks.advance_to(record.changed_at()));
            if draft.is_paced {
                pacer.charge(env, codec::encoded_len(&draft.page), false);
            }
            let read_at = env.cx.next_serial();
            draft.check = Some((read_at, Confirmation::new(env, (self.from.id(), self.poll.tag))));
        }
        let (read_at, check) = draft.check.as_mut()?;
        check.pursue(env, claim);
        let saw_unchosen = || requests.proposals.has_unchosen(draft.span, *read_at);
        orderers_copy_stands(*read_at, check.confirmed(claim), saw_unchosen).then_some(())?;
        let Draft { span, page, .. } = self.draft.take()?;
        let cut_at = Some(span.last).filter(|last| *last != self.poll.span.last);
        let ordered = Some(claim.span).filter(|ordered| *ordered != self.poll.span);
        Some(Polled::Page(Box::new(ChangePage { cut_at, ordered, ..page })))
    }

    fn begin(
        &self,
        env: &mut Env,
        claim: &mut Claim,
        former: Option<FormerEra>,
        pacer: &mut PagePacer,
    ) -> Result<Draft, Option<Polled>> {
        if !claim.vouches_for_its_copy(env) {
            return Err(None);
        }
        claim.ticker.wind(env.cx.pace.real_now());
        let (ticks, history) = (claim.ticker.ticks, claim.timeline(former));
        if ticks.closed() < ticks.now() && !env.cx.is_due(self.arrived + CEILING_WAIT) {
            return Err(None);
        }
        let above = changes_above(self.poll.since, &ticks, history);
        let mut room = (self.poll.len_max as usize).clamp(1, PAGE_LEN_MAX);
        let is_local = self.from.key == env.cx.me.contact.key;
        let is_paced = !is_local && above.is_none_or(|tick| ticks.now() - tick > LIVE_LAG_MAX);
        if is_paced {
            let later = |wait: Duration| Some(Polled::Later { wait_ms: wait.as_millis() as u32 + 1 });
            room = room.min(pacer.admit(env, &self.from, room <= DATAGRAMS_LEN_MAX).map_err(later)?);
        } else if !env.cx.has_room_for_value(&self.from, room) {
            room = DATAGRAMS_LEN_MAX;
        } else if !is_local {
            room = room.min(pages::len_max_on_line(env.cx, &self.from));
        }
        let last = former.map_or(Id::MAX, |it| it.span.last).min(claim.span.last);
        let span = Span::new(self.poll.span.first, self.poll.span.last.min(last));
        let (closed, is_whole) = (ticks.closed(), above.is_none());
        // No change is dated after its tick, or after the present.
        let forgotten_until = ticks.offered().horizon.min(claim.ticker.date().unwrap_or(closed));
        let date = claim.ticker.date().filter(|_| claim.ticker.dating_doubt.is_none());
        Ok(Draft {
            ballot: claim.ballot,
            span,
            above,
            page: ChangePage {
                cut_at: None,
                ordered: None,
                closed,
                recovered_at: history.recovered_at,
                is_whole,
                records: Vec::new(),
                forgotten_until: Some(forgotten_until),
                era: Some(ticks.offered().era),
                replaced: None,
                lead: date.map(|date| closed.0.wrapping_sub(date.0) as i64 / 1_000_000),
            },
            began: env.cx.now,
            unread: Some(span),
            room,
            read_room: READ_LEN_MAX,
            is_paced,
            check: None,
        })
    }
}

impl Draft {
    /// `None` while records are fetched. After that, the span is what the page covers.
    fn read(&mut self, env: &mut Env, interest: &Interest, replaced: &Replaced) -> Option<()> {
        let above = self.above;
        let has_changed =
            |bucket: &Summary| bucket.count > 0 && above.is_none_or(|tick| bucket.newest > tick);
        while let Some(unread) = self.unread {
            let Some(first) = env.disk.first_bucket(unread, has_changed) else { break };
            let rest = Span::new(first.first, unread.last);
            let calm = env.disk.first_bucket(rest, |bucket| bucket.count > 0 && !has_changed(bucket));
            let run = calm.map_or(rest, |calm| Span::new(rest.first, calm.first.previous()));
            let is_spent = self.room == 0 || self.read_room == 0;
            let found = (!is_spent).then(|| env.disk.records_up_to(run, READ_STEP, PAGE_LEN_MAX)).flatten();
            let Some(found) = found else {
                let has_begun = unread.first > self.span.first;
                (is_spent || has_begun && env.cx.is_due(self.began + READ_TIME_MAX)).then_some(())?;
                self.span.last = run.first.previous();
                break;
            };
            let mut last = run.last;
            for (id, _, record) in found {
                last = id;
                self.read_room = self.read_room.saturating_sub(RECORD_OVERHEAD + record.len());
                if is_change(&record, above)
                    && record.key.starts_with(&interest.prefix)
                    && !is_reserved(&record.key)
                {
                    let record = for_followers(record, interest.keys_only);
                    self.room = self.room.saturating_sub(RECORD_OVERHEAD + record.len());
                    let wanted_above = above.filter(|_| !interest.keys_only);
                    if let Some(earlier) = wanted_above
                        .and_then(|tick| replaced.before(&record, id, (self.ballot, tick), env.cx.now))
                    {
                        self.room = self.room.saturating_sub(RECORD_OVERHEAD + earlier.len());
                        self.page.replaced.get_or_insert_default().push(earlier);
                    }
                    self.page.records.push(record);
                }
                if self.room == 0 {
                    break;
                }
            }
            self.unread = (last < unread.last).then(|| Span::new(last.next(), unread.last));
        }
        Some(())
    }
}

fn for_followers(record: Record, keys_only: bool) -> Record {
    let record = record.without_notes();
    if keys_only { record.without_value() } else { record }
}
