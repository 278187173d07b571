//! The pages of scans: what goes into one, when it may be shown, and how often one may be sent under the upload cap.

use std::time::Duration;

use bytes::Bytes;

use super::claim::Claim;
use super::client::{Client, refusal};
use super::confirmation::{Answer, Confirmation};
use super::proposals::Proposals;
use super::requests;
use crate::replica::env::Env;
use crate::rules::proof::owners_copy_stands;
use crate::types::{Ballot, Filter, PAGE_LEN_MAX, Page, Record, Sieve, Span, Time, codec, ms, secs};
use crate::wire::Outcome;

/// A page is no longer than the cap allows in this time, so that it arrives well within its deadline.
const PAGE_TIME: Duration = ms(250);
const PAGE_LEN_MIN: usize = 16 << 10;
/// The most that one page reads, however little of it passes: the node does nothing else meanwhile.
const READ_LEN_MAX: usize = 2 << 20;
const READ_RECORDS_MAX: usize = 8192;
const READ_STEP: usize = 256;
/// Twice what may be sent at once after a rest, so that a short listing never waits.
const BURST_LEN: usize = 64 << 10;
const WAIT_MAX: Duration = secs(3);
/// A shorter page comes as soon as word of it would.
const ANNOUNCED_PAGE_LEN_MIN: usize = 1024;

/// Tips that become an answer once they are chosen, and a quorum has confirmed the ballot since they were read.
struct Snapshot {
    client: Client,
    page: Page,
    is_announced: bool,
    span: Span,
    ballot: Ballot,
    seq: u64,
    check: Confirmation,
    give_up_at: Time,
}

impl Snapshot {
    fn belongs_to(&self, claim: &Claim) -> bool {
        self.ballot == claim.ballot && claim.span.covers(self.span)
    }
}

#[derive(Default)]
pub(super) struct Pages {
    snapshots: Vec<Snapshot>,
    /// For pages of records, and of keys alone, which must not wait for an export.
    pacers: [PagePacer; 2],
}

impl Pages {
    /// `None` while the page's first records are fetched.
    pub fn begin(
        &mut self,
        env: &mut Env,
        claim: &mut Claim,
        client: Client,
        span: Span,
        (limit, keys_only): (u32, bool),
        filter: Filter,
    ) -> Option<()> {
        let is_repeat =
            |other: &Snapshot| (other.client.sender, other.client.serial) == (client.sender, client.serial);
        if self.snapshots.len() * PAGE_LEN_MAX >= env.cx.config.tuning.owner_held_len_max
            || self.snapshots.iter().any(is_repeat)
        {
            return Some(());
        }
        let is_local = client.sender.contact.key == env.cx.me.contact.key;
        let pacer = &mut self.pacers[usize::from(keys_only)];
        let len_max = match if is_local { Ok(PAGE_LEN_MAX) } else { pacer.admit(env) } {
            Ok(len_max) => len_max,
            Err(wait) => {
                client.answer(env, Outcome::Later { wait_ms: wait.as_millis() as u32 + 1 });
                return Some(());
            }
        };
        let is_announced = !is_local;
        let owned = Span::new(span.first, span.last.min(claim.span.last));
        let limit = limit.clamp(1, env.cx.config.tuning.page_records_max) as usize;
        let (covered, mut page) =
            read(env, Query { span: owned, limit, keys_only, filter: &filter, len_max })?;
        page.next = (covered.last < span.last).then(|| covered.last.next());
        if !is_local {
            pacer.charge(env, codec::encoded_len(&page), keys_only);
        }
        let (seq, give_up_at) = (env.cx.next_serial(), env.cx.now + requests::WAIT_MAX);
        let mut check = Confirmation::new(env, (client.sender.boot, client.serial));
        check.ask_all(env, claim);
        self.snapshots.push(Snapshot {
            client,
            page,
            is_announced,
            span: covered,
            ballot: claim.ballot,
            seq,
            check,
            give_up_at,
        });
        Some(())
    }

    /// Takes a member's answer to a beat. Returns whether that confirms a page.
    pub fn handle_alive(&mut self, claim: &Claim, answer: Answer) -> bool {
        self.snapshots.iter_mut().any(|it| it.belongs_to(claim) && it.check.hear(claim, answer))
    }

    pub fn release(&mut self, env: &mut Env, claim: &mut Claim, proposals: &Proposals) {
        let mut index = 0;
        while let Some(snapshot) = self.snapshots.get_mut(index) {
            let is_mine = snapshot.belongs_to(claim);
            let saw_unchosen = || proposals.has_unchosen(snapshot.span, snapshot.seq);
            if is_mine && owners_copy_stands(snapshot.seq, snapshot.check.confirmed(claim), saw_unchosen) {
                let Snapshot { client, page, is_announced, .. } = self.snapshots.swap_remove(index);
                let len = codec::encoded_len(&page);
                if is_announced && len >= ANNOUNCED_PAGE_LEN_MIN {
                    client.answer(env, Outcome::PageComing { len: len as u32 });
                }
                client.answer(env, Outcome::Page(page));
            } else {
                if is_mine {
                    snapshot.check.pursue(env, claim);
                }
                index += 1;
            }
        }
    }

    pub fn has_any(&self) -> bool {
        !self.snapshots.is_empty()
    }

    /// A claim has ended. A page that none of its successors can confirm is refused, so that it is asked for anew.
    pub fn refuse_orphans(&mut self, env: &mut Env, span: Span, successors: &[Claim]) {
        let is_orphaned = |snapshot: &mut Snapshot| {
            snapshot.span.overlap(span).is_some()
                && !successors.iter().any(|claim| snapshot.belongs_to(claim))
        };
        for Snapshot { client, span, .. } in self.snapshots.extract_if(.., is_orphaned) {
            let refusal = refusal(env, span.first);
            client.answer(env, refusal);
        }
    }

    pub fn drop_overdue(&mut self, now: Time) {
        self.snapshots.retain(|snapshot| now < snapshot.give_up_at);
    }
}

struct Query<'a> {
    span: Span,
    limit: usize,
    keys_only: bool,
    filter: &'a Filter,
    len_max: usize,
}

/// Reads from the start of the span, which must be wholly in step here. Returns the part that was covered, which
/// ends where the records are cold.
fn read(env: &mut Env, query: Query) -> Option<(Span, Page)> {
    let Query { span, limit, keys_only, filter, len_max } = query;
    let (mut sieve, mut records) = (Sieve::new(filter), Vec::new());
    let (mut len, mut read_len, mut read_count, mut unread) = (0, 0, 0, span);
    let step = if *filter == Filter::default() { limit } else { READ_STEP };
    let last = 'reading: loop {
        let Some(found) = env.disk.records_up_to(unread, step, len_max) else {
            break (unread != span).then(|| unread.first.previous())?;
        };
        let Some(&(last, ..)) = found.last() else { break span.last };
        for (id, _, record) in found {
            (read_len, read_count) = (read_len + record.len(), read_count + 1);
            if let Some(record) = record.for_readers().filter(|record| sieve.passes(id, record)) {
                let record = if keys_only { without_value(record) } else { record };
                len += record.len();
                records.push(record);
            }
            let has_read_enough = read_len >= READ_LEN_MAX || read_count >= READ_RECORDS_MAX.max(limit);
            if records.len() == limit || len >= len_max || has_read_enough || id == span.last {
                break 'reading id;
            }
        }
        unread.first = last.next();
    };
    Some((Span::new(span.first, last), Page { records, next: None, left_out: Some(sieve.finish()) }))
}

/// The key is copied, as it shares its buffer with the value.
fn without_value(record: Record) -> Record {
    Record { key: Bytes::copy_from_slice(&record.key), value: Bytes::new(), ..record }
}

/// Pages for other nodes share the upload cap with copies. They take what copies leave, and at least half, or a quarter
/// if they are of keys alone.
#[derive(Default)]
pub(super) struct PagePacer {
    /// When the latest pages would have left at their share of the capped rate.
    clear_at: Time,
    /// The latest time at which an asker has been told to come back.
    booked_until: Time,
}

fn time_for(env: &Env, len: usize) -> Duration {
    env.cx
        .config
        .copy_rate
        .map_or(Duration::ZERO, |rate| secs(len as u64) / rate.clamp(1, u32::MAX.into()) as u32)
}

impl PagePacer {
    /// The length of a page that may be sent now, or else how long to wait. Askers are given a turn each.
    pub fn admit(&mut self, env: &Env) -> Result<usize, Duration> {
        let Some(rate) = env.cx.config.copy_rate else { return Ok(PAGE_LEN_MAX) };
        let len = ((rate as f32 * PAGE_TIME.as_secs_f32()) as usize).clamp(PAGE_LEN_MIN, PAGE_LEN_MAX);
        let now = env.cx.now;
        let wait =
            (self.clear_at - now).saturating_sub(time_for(env, BURST_LEN)).min(env.pacer.backlog(env.cx));
        if wait.is_zero() {
            return Ok(len);
        }
        let wait = wait.max(self.booked_until - now).min(WAIT_MAX);
        self.booked_until = now + wait + PAGE_TIME;
        Err(wait)
    }

    pub fn charge(&mut self, env: &mut Env, len: usize, keys_only: bool) {
        let (now, parts) = (env.cx.now, if keys_only { 4 } else { 2 });
        self.clear_at = self.clear_at.clamp(now, now + time_for(env, BURST_LEN)) + parts * time_for(env, len);
        env.pacer.charge(env.cx, len);
    }
}
