//! Reads the pages of scans, and sends them within the upload cap and what the line carries.
//!
//! An orderer whose cap or line is taken has another member send a page. It has read and confirmed that page itself, and the
//! member sends only the very same bytes.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::replica::env::Env;
use crate::types::{Contact, Filter, PAGE_LEN_MAX, Page, Sender, Sieve, Span, Time, codec, ms, secs};
use crate::wire::{Outcome, PassedPage, ToEntry};

/// A page is no longer than the cap and the line allow in this time, so that it arrives well within its deadline.
pub(crate) const PAGE_TIME: Duration = ms(250);
const PAGE_LEN_MIN: usize = 16 << 10;
/// The most that one page reads, however little of it passes: the node does nothing else meanwhile.
pub(crate) const READ_LEN_MAX: usize = 2 << 20;
const READ_RECORDS_MAX: usize = 8192;
/// About a millisecond's work.
pub(crate) const BRIEF_READ_RECORDS: usize = 512;
const READ_STEP: usize = 256;
/// Twice what may be sent at once after a rest, so that a short listing never waits.
const BURST_LEN: usize = 64 << 10;
/// Pages wait here or in the transport for so long, which keeps the line busy. Their askers wait a second at least.
pub(crate) const QUEUE_TIME: Duration = ms(600);
/// A line that is fuller than this is simply full.
const LINE_DELAY_MAX: Duration = secs(10);
/// A shorter page comes as soon as word of it would.
const ANNOUNCED_PAGE_LEN_MIN: usize = 1024;

pub(crate) struct Query<'a> {
    pub span: Span,
    pub limit: usize,
    pub keys_only: bool,
    pub filter: &'a Filter,
    pub len_max: usize,
    /// Whether other scans wait for this one, so that the node has more of them than time.
    pub is_brief: bool,
}

/// Reads from the start of the span, which must be wholly in step here. Returns the part that was covered, which
/// ends where the records are cold, and how many it has read.
pub(crate) fn read(env: &mut Env, query: Query) -> Option<(Span, Page, usize)> {
    let Query { span, limit, keys_only, filter, len_max, is_brief } = query;
    let read_max = if is_brief { BRIEF_READ_RECORDS } else { READ_RECORDS_MAX.max(limit) };
    let (mut sieve, mut records) = (Sieve::new(filter), Vec::new());
    let (mut len, mut read_len, mut read_count, mut unread) = (0, 0, 0, span);
    let step =
        if filter.prefix.is_empty() && filter.known.is_empty() { limit.min(read_max) } else { READ_STEP };
    let last = 'reading: loop {
        let Some(found) = env.disk.records_up_to(unread, step, len_max) else {
            break (unread != span).then(|| unread.first.previous())?;
        };
        let Some(&(last, ..)) = found.last() else { break span.last };
        for (id, _, record) in found {
            (read_len, read_count) = (read_len + record.len(), read_count + 1);
            if let Some(record) = record.for_readers().filter(|record| sieve.passes(id, record)) {
                let record = if keys_only { record.without_value() } else { record };
                len += record.len();
                records.push(record);
            }
            let has_read_enough = read_len >= READ_LEN_MAX || read_count >= read_max;
            if records.len() == limit || len >= len_max || has_read_enough || id == span.last {
                break 'reading id;
            }
        }
        unread.first = last.next();
    };
    Some((
        Span::new(span.first, last),
        Page { records, next: None, left_out: Some(sieve.finish()) },
        read_count,
    ))
}

pub(crate) fn digest(page: &Page) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&codec::encode(page))
}

fn time_at(rate: Option<u64>, len: usize) -> Duration {
    rate.map_or(Duration::ZERO, |rate| secs(len as u64) / rate.clamp(1, u32::MAX.into()) as u32)
}

/// At the cap.
pub(crate) fn time_for(cx: &Context, len: usize) -> Duration {
    time_at(cx.config.copy_rate, len)
}

fn rate_to(cx: &Context, to: &Contact) -> Option<u64> {
    cx.config.copy_rate.into_iter().chain(cx.uplink.rate_to(to)).min()
}

/// At the cap, or on the line if that is slower.
pub(crate) fn time_to(cx: &Context, to: &Contact, len: usize) -> Duration {
    time_at(rate_to(cx, to), len)
}

fn len_at(rate: Option<u64>) -> usize {
    let len = |rate| ((rate as f32 * PAGE_TIME.as_secs_f32()) as usize).clamp(PAGE_LEN_MIN, PAGE_LEN_MAX);
    rate.map_or(PAGE_LEN_MAX, len)
}

pub(crate) fn len_max(cx: &Context, to: &Contact) -> usize {
    len_at(rate_to(cx, to))
}

/// For a page that the cap does not bind.
pub(crate) fn len_max_on_line(cx: &Context, to: &Contact) -> usize {
    len_at(cx.uplink.rate_to(to))
}

/// An entry node's run, and its number for a request.
pub(crate) type Asker = (Sender, u64);

fn answer(cx: &mut Context, (sender, serial): Asker, outcome: Outcome) {
    cx.send(&sender.contact, ToEntry::Outcome { serial, outcome });
}

/// Pages for other nodes share the upload cap with copies. They take what copies leave, and at least half, or a quarter
/// if they are of keys alone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Share {
    /// When the latest pages would have left at their share of the capped rate.
    clear_at: Time,
}

impl Share {
    pub fn wait(self, env: &Env) -> Duration {
        (self.clear_at - env.cx.now)
            .saturating_sub(time_for(env.cx, BURST_LEN))
            .min(env.pacer.backlog(env.cx))
    }

    #[must_use]
    pub fn charged(self, env: &mut Env, len: usize, keys_only: bool) -> Share {
        let (now, parts) = (env.cx.now, if keys_only { 4 } else { 2 });
        env.pacer.charge(env.cx, len);
        Share {
            clear_at: self.clear_at.clamp(now, now + time_for(env.cx, BURST_LEN))
                + parts * time_for(env.cx, len),
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    share: Share,
    waiting: VecDeque<(Asker, Page, usize)>,
    /// Of the pages that may still be in the transport.
    longest_len: usize,
}

fn wait(env: &Env, keys_only: bool) -> Duration {
    env.pacer.pages[usize::from(keys_only)].share.wait(env)
}

/// How long another page would wait for the cap.
pub(crate) fn delay(env: &Env, keys_only: bool) -> Duration {
    let len = env.pacer.pages[usize::from(keys_only)].waiting.iter().map(|(.., len)| len).sum();
    wait(env, keys_only) + time_for(env.cx, len)
}

/// How long it would wait for the line, behind so many more bytes.
pub(crate) fn line_delay(env: &Env, to: &Contact, keys_only: bool, promised: usize) -> Duration {
    let outbox = &env.pacer.pages[usize::from(keys_only)];
    let unsent = promised + outbox.waiting.iter().map(|(.., len)| len).sum::<usize>();
    // The transport lets short messages pass, so a page with a long record would never leave.
    let queued = env.cx.wait_before(to, len_max(env.cx, to).max(outbox.longest_len));
    let lead = if keys_only { PAGE_TIME } else { Duration::ZERO };
    queued.saturating_add(time_at(env.cx.uplink.rate_to(to), unsent)).saturating_sub(lead).min(LINE_DELAY_MAX)
}

/// Of a page that is given to the transport.
pub(crate) fn note_length(env: &mut Env, len: usize, keys_only: bool) {
    let longest = &mut env.pacer.pages[usize::from(keys_only)].longest_len;
    *longest = if env.cx.uplink.holds_one_of(*longest) { len.max(*longest) } else { len };
}

pub(crate) fn is_waiting(env: &Env, asker: Asker) -> bool {
    env.pacer.pages.iter().flat_map(|it| &it.waiting).any(|(other, ..)| *other == asker)
}

pub(crate) fn send(env: &mut Env, asker: Asker, page: Page, keys_only: bool) {
    if asker.0.contact.key == env.cx.me.contact.key {
        return answer(env.cx, asker, Outcome::Page(page));
    }
    let len = codec::encoded_len(&page);
    if len >= ANNOUNCED_PAGE_LEN_MIN || !delay(env, keys_only).is_zero() {
        answer(env.cx, asker, Outcome::PageComing { len: len as u32 });
    }
    env.pacer.pages[usize::from(keys_only)].waiting.push_back((asker, page, len));
    flush(env);
}

pub(super) fn flush(env: &mut Env) {
    for keys_only in [true, false] {
        let (kind, now) = (usize::from(keys_only), env.cx.now);
        while !env.pacer.pages[kind].waiting.is_empty()
            && let due = now + wait(env, keys_only)
            && env.cx.is_due(due)
            && let Some((asker, page, len)) = env.pacer.pages[kind].waiting.pop_front()
        {
            env.pacer.pages[kind].share = env.pacer.pages[kind].share.charged(env, len, keys_only);
            env.cx.note_value(&asker.0.contact, len);
            note_length(env, len, keys_only);
            answer(env.cx, asker, Outcome::Page(page));
        }
    }
}

/// Sends an orderer's page, or else tells its asker to ask again.
pub(super) fn send_for_orderer(env: &mut Env, passed: PassedPage) {
    let PassedPage { asker, covered, next, keys_only, filter, len, digest: wanted } = passed;
    let has_room = asker.0.contact.key == env.cx.me.contact.key
        || delay(env, keys_only) + time_for(env.cx, len as usize) <= 2 * QUEUE_TIME
            && line_delay(env, &asker.0.contact, keys_only, 0) <= QUEUE_TIME;
    let query = Query {
        span: covered,
        limit: READ_RECORDS_MAX,
        keys_only,
        filter: &filter,
        len_max: READ_LEN_MAX,
        is_brief: false,
    };
    let page = has_room.then(|| read(env, query)).flatten().map(|(_, page, _)| Page { next, ..page });
    match page.filter(|page| digest(page) == wanted) {
        Some(page) => send(env, asker, page, keys_only),
        None => answer(env.cx, asker, Outcome::Later { wait_ms: 1 }),
    }
}

#[test]
fn a_member_sends_no_page_but_the_orderers() {
    use crate::replica::env::Bench;
    use crate::types::{Boot, Id, Record, Stamp, Version};
    use crate::wire::Message;

    let record = |serial| Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial });
    let page = Filter::default().apply(Page { records: vec![record(2)], next: None, left_out: None });
    for held in [None, Some(1), Some(2), Some(3)] {
        let mut bench = Bench::new();
        let own = held.map(|serial| (Stamp::first(2), record(serial)));
        bench.holdings.disk.replace_record(Id::of_key(b"k"), None, own);
        let (asker, filter) = (
            (Sender { contact: Bench::contact(2), boot: Boot(2), is_read_only: false }, 1),
            Filter::default(),
        );
        let passed = PassedPage {
            asker,
            covered: Span::ALL,
            next: None,
            keys_only: false,
            filter,
            len: 9,
            digest: digest(&page),
        };
        send_for_orderer(&mut bench.env(), passed);
        let outcome =
            if held == Some(2) { Outcome::Page(page.clone()) } else { Outcome::Later { wait_ms: 1 } };
        let sent = Vec::from_iter(bench.cx.outbox.values().flatten().cloned());
        assert_eq!(sent, [Message::Entry(ToEntry::Outcome { serial: 1, outcome })]);
    }
}
