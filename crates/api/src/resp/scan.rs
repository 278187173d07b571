//! `SCAN`. Its cursor is the top bits of the next ID to list.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Failure, Filter, Id, Page, Record, Request, Span};
use ringkeep_node::Deadline;
use tokio::time::Instant;

use super::glob::{check_len, glob_matches};
use super::parser::parse_number;
use super::reply::{Reply, SYNTAX_ERROR, type_name};
use crate::service::Service;

const COUNT_DEFAULT: usize = 10;
const COUNT_MAX: usize = 1000;
/// Longer than any type's name.
const KIND_LEN_MAX: usize = 16;
/// How long one call goes on through empty ranges in search of its count.
const EFFORT: Duration = Duration::from_millis(500);
/// Matching may take a step for each pair of bytes, on the thread that serves every client. With more, they get their turn.
const MATCH_STEPS_LIGHT: usize = 4096;

/// Clients keep cursors in doubles, which Lua and PHP print with 14 digits.
const CURSOR_BITS: u32 = 46;
/// The last of them are zero, which tells these cursors from most other numbers.
const MARK_BITS: u32 = 12;

pub(super) struct Scan {
    from: Id,
    count: usize,
    pattern: Option<Bytes>,
    /// What `TYPE` names, in lower case.
    kind: Option<Vec<u8>>,
}

fn cursor_of(id: Id) -> u64 {
    ((id.0 >> (u128::BITS - CURSOR_BITS + MARK_BITS)) as u64) << MARK_BITS
}

fn start_of(cursor: u64) -> Result<Id, Reply> {
    let start = Id(u128::from(cursor) << (u128::BITS - CURSOR_BITS));
    let is_ours = cursor_of(start) == cursor;
    is_ours.then_some(start).ok_or(Reply::error("NOTRUN no node gave this cursor; start again from 0"))
}

pub(super) fn parse_pattern(word: &[u8]) -> Result<Bytes, Reply> {
    check_len(word.len()).map(|()| Bytes::copy_from_slice(word))
}

pub(super) fn parse_count(word: &[u8]) -> Result<usize, Reply> {
    match parse_number::<i64>(word) {
        Some(count @ 1..) => Ok(count as usize),
        Some(_) => Err(SYNTAX_ERROR),
        None => Err(Reply::error("ERR value is not an integer or out of range")),
    }
}

impl Scan {
    pub fn parse(cursor: &[u8], options: &[Bytes]) -> Result<Scan, Reply> {
        let from = start_of(parse_number(cursor).ok_or(Reply::error("ERR invalid cursor"))?)?;
        let mut scan = Scan { from, count: COUNT_DEFAULT, pattern: None, kind: None };
        for option in options.chunks(2) {
            let [name, value] = option else { return Err(SYNTAX_ERROR) };
            match &name.to_ascii_lowercase()[..] {
                b"match" => scan.pattern = Some(parse_pattern(value)?),
                b"type" => scan.kind = Some(value[..value.len().min(KIND_LEN_MAX)].to_ascii_lowercase()),
                b"count" => scan.count = parse_count(value)?.min(COUNT_MAX),
                _ => return Err(SYNTAX_ERROR),
            }
        }
        Ok(scan)
    }

    /// What every key that matches begins with.
    pub fn prefix(&self) -> Bytes {
        let pattern = self.pattern.clone().unwrap_or_default();
        pattern.slice(..pattern.iter().take_while(|byte| !br"*?[\".contains(byte)).count())
    }

    pub async fn run(self, service: Arc<Service>, deadline: Deadline) -> Reply {
        self.page(&service, deadline).await.unwrap_or_else(Reply::from)
    }

    async fn page(&self, service: &Service, deadline: Deadline) -> Result<Reply, Failure> {
        let (started, mut keys) = (Instant::now(), Vec::new());
        let (mut from, mut passed_over) = (self.from, 0);
        let pattern = self.pattern.clone().unwrap_or_default();
        let filter = Filter { prefix: self.prefix(), ..Filter::default() };
        let cursor = loop {
            // Orderers filter only by the start of a pattern, so pages grow while the rest of it rejects their keys.
            let limit = self.count.saturating_sub(keys.len()).max(3 * passed_over).min(COUNT_MAX) + 1;
            let scan = Request::Scan {
                span: Span::new(from, Id::MAX),
                limit: limit as u32,
                keys_only: true,
                filter: filter.clone(),
            };
            let page: Page = match service.call(scan, deadline).await {
                // The next call meets the failure, if it lasts.
                Err(_) if cursor_of(from) > cursor_of(self.from) => break cursor_of(from),
                page => page?,
            };
            let mut unmatched = page.next;
            for Record { key, version, .. } in page.records {
                if pattern.len() * key.len() > MATCH_STEPS_LIGHT {
                    let id = Id::of_key(&key);
                    if started.elapsed() > EFFORT && cursor_of(id) > cursor_of(self.from) {
                        unmatched = Some(id);
                        break;
                    }
                    tokio::task::yield_now().await;
                }
                let is_of_kind = self.kind.as_ref().is_none_or(|kind| kind == type_name(version).as_bytes());
                match is_of_kind && self.pattern.as_ref().is_none_or(|pattern| glob_matches(pattern, &key)) {
                    true => keys.push(key),
                    false => passed_over += 1,
                }
            }
            let surplus = keys.get(self.count).map(|key| Id::of_key(key));
            let Some(next) = surplus.filter(|id| cursor_of(*id) > cursor_of(self.from)).or(unmatched) else {
                break 0;
            };
            // A page may end among the IDs that the old cursor stands for, and the cursor must move.
            if cursor_of(next) > cursor_of(self.from)
                && (keys.len() > self.count || started.elapsed() > EFFORT)
            {
                break cursor_of(next);
            }
            from = next;
        };
        // The next call lists these.
        while keys.pop_if(|key| cursor != 0 && cursor_of(Id::of_key(key)) >= cursor).is_some() {}
        let keys = keys.into_iter().map(Reply::Bulk).collect();
        Ok(Reply::Array(vec![Reply::text(cursor.to_string()), Reply::Array(keys)]))
    }
}

#[test]
fn a_cursor_of_another_form_is_refused_and_our_own_skip_nothing() {
    assert!(
        [1, 4097, 1 << CURSOR_BITS, u64::MAX << MARK_BITS].iter().all(|&cursor| start_of(cursor).is_err())
    );
    for id in [Id::MIN, Id::of_key(b"a"), Id::MAX] {
        assert!(id.0 - start_of(cursor_of(id)).unwrap().0 < 1 << 94);
    }
}
