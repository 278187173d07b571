//! The pages of scans: what goes into one, and how often one may be sent under the upload cap.

use std::time::Duration;

use bytes::Bytes;

use crate::replica::env::Env;
use crate::types::{Filter, PAGE_LEN_MAX, Page, Record, Sieve, Span, Time, codec, ms, secs};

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

pub(super) struct Query<'a> {
    pub span: Span,
    pub limit: usize,
    pub keys_only: bool,
    pub filter: &'a Filter,
    pub len_max: usize,
}

/// Reads from the start of the span, which must be wholly in step here. Returns the part that was covered, which
/// ends where the records are cold.
pub(super) fn read(env: &mut Env, query: Query) -> Option<(Span, Page)> {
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
            if sieve.passes(id, &record) {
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

    pub fn charge(&mut self, env: &mut Env, page: &Page, keys_only: bool) {
        let (now, len, parts) = (env.cx.now, codec::encoded_len(page), if keys_only { 4 } else { 2 });
        self.clear_at = self.clear_at.clamp(now, now + time_for(env, BURST_LEN)) + parts * time_for(env, len);
        env.pacer.charge(env.cx, len);
    }
}
