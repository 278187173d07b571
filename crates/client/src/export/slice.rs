//! Reads one slice of the ring, and sets its records against those that a backup has for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use ringkeep_core::{Checksum, Id, LeftOut, Span};
use ringkeep_json::{Blob, ListRequest, Listing, Record, RingId, Value};

use super::frame::LINE_END;
use super::outages::Outages;
use super::pace::Pace;
use crate::backup::{Change, Counts, Known, Line, LineSum, Seen};
use crate::compression::Packing;
use crate::feed::Moment;
use crate::http::{Client, Request};
use crate::retry::{Patience, backoff};
use crate::words;

const PAGES_MAX: u32 = 4;
/// A chunk takes no further page once it is long enough to compress well.
const ENOUGH_BYTES: usize = 64 << 10;

/// What is written of each record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Keys,
    Records,
    /// The lines that turn the backup into the ring.
    Changes,
    /// The lines that turn the ring into the backup.
    Undoing,
    /// The changes without their values, as JSON.
    ChangedKeys,
    /// The same for people.
    Report,
}

impl Form {
    /// Whether it writes values of the backup.
    pub fn has_old_values(self) -> bool {
        matches!(self, Form::Records | Form::Undoing)
    }
}

#[derive(Clone)]
pub struct Source {
    pub client: Client,
    pub prefix: Blob,
    pub form: Form,
    pub packing: Packing,
    /// From before the listing, for [`Form::Undoing`] in a ring that has the feed.
    pub moment: Option<Arc<Moment>>,
    /// Whether each chunk leaves its last [`LINE_END`] to a frame.
    pub(super) is_framed: bool,
    pub(super) outages: Arc<Outages>,
    pub(super) retry_for: Duration,
    pub(super) pace: Arc<Pace>,
}

/// The records of `covered`, as they go into the file.
pub struct Chunk {
    pub covered: Span,
    /// Whether all of that was left out.
    pub is_missing: bool,
    pub lines: u64,
    pub sum: LineSum,
    pub counts: Counts,
    pub bytes: Vec<u8>,
    /// Their length before they were compressed.
    pub plain_len: u64,
    /// The backup's records beyond `covered`.
    pub unread: VecDeque<Known>,
}

enum Page {
    Listed(Listing),
    /// The start of the span that was asked for.
    LeftOut(Span),
}

impl Source {
    pub fn new(client: Client, prefix: Blob, form: Form, patience: Patience) -> Source {
        let pace = Arc::new(Pace::new(&client));
        Source {
            client,
            prefix,
            form,
            packing: Packing::Plain,
            moment: None,
            is_framed: false,
            outages: Arc::new(Outages::given(Vec::new())),
            retry_for: patience.limit(),
            pace,
        }
    }

    /// Reads the slice, or as much of it as a few pages hold.
    pub async fn read(self, slice: Span, known: VecDeque<Known>, turn: usize) -> anyhow::Result<Chunk> {
        let (counts, bytes, sum) = Default::default();
        // A page that ran on into an outage would wait for it.
        let outage = self.outages.first_in(slice).filter(|it| it.first > slice.first);
        let slice = outage.map_or(slice, |it| Span::new(slice.first, it.first.previous()));
        let mut chunk = Chunk {
            covered: slice,
            is_missing: false,
            lines: 0,
            sum,
            counts,
            bytes,
            plain_len: 0,
            unread: known,
        };
        let (mut cursor, mut has_collided, mut pages) = (slice.first, false, 0);
        loop {
            let within = chunk.unread.partition_point(|known| known.id <= slice.last);
            let offered = if has_collided { &[][..] } else { &chunk.unread.make_contiguous()[..within] };
            let Listing { records, next, left_out } =
                match self.page(Span::new(cursor, slice.last), offered, turn).await? {
                    Page::Listed(listing) => listing,
                    Page::LeftOut(outage) if cursor == slice.first => {
                        chunk.unread.retain(|known| known.id > outage.last);
                        return Ok(Chunk { covered: outage, is_missing: true, ..chunk });
                    }
                    Page::LeftOut(_) => {
                        chunk.covered.last = cursor.previous();
                        break;
                    }
                };
            let next = next.map(|RingId(next)| next);
            ensure!(
                next.is_none_or(|next| cursor < next && next <= slice.last),
                "the node's listing went from ID {cursor} to {next:?}"
            );
            let last = next.map_or(slice.last, Id::previous);
            let left_out = left_out.map(LeftOut::from);
            has_collided = left_out.as_ref().is_some_and(|left_out| !is_borne_out(left_out, offered, last));
            if has_collided {
                ensure!(!offered.is_empty(), "the node left out records that it was not told of");
                continue;
            }
            self.merge(&mut chunk, records, left_out, last)?;
            pages += 1;
            let Some(next) = next else { break };
            cursor = next;
            if pages == PAGES_MAX || chunk.bytes.len() >= ENOUGH_BYTES {
                chunk.covered.last = last;
                break;
            }
        }
        if self.is_framed && chunk.lines > 0 {
            chunk.sum = LineSum::of(&chunk.bytes);
            chunk.bytes.truncate(chunk.bytes.len() - LINE_END.len());
        }
        chunk.plain_len = chunk.bytes.len() as u64;
        if self.packing != Packing::Plain && chunk.lines > 0 {
            chunk.bytes = tokio::task::spawn_blocking(move || self.packing.pack(chunk.bytes)).await??;
        }
        Ok(chunk)
    }

    fn merge(
        &self,
        chunk: &mut Chunk,
        records: Vec<Record>,
        left_out: Option<LeftOut>,
        last: Id,
    ) -> anyhow::Result<()> {
        let count = chunk.unread.partition_point(|known| known.id <= last);
        let known: Vec<Known> = chunk.unread.drain(..count).collect();
        let mut known = known.into_iter().enumerate().peekable();
        let write_unlisted = |chunk: &mut Chunk, (place, old): (usize, Known)| {
            let is_kept = left_out.as_ref().is_some_and(|left_out| left_out.includes(place));
            let new = old.value.clone().filter(|_| is_kept);
            let seen = match self.moment.as_ref().filter(|_| !is_kept) {
                Some(moment) => {
                    moment.absence(&old.key).context("a range was down as the diff began; run it again")?
                }
                None => Seen::UNDATED,
            };
            self.write(chunk, (!is_kept).then_some(Change::Deleted), old.key, old.value, new, seen);
            anyhow::Ok(())
        };
        for Record { key: Blob(key), value, version } in records {
            ensure!(self.form == Form::Keys || value.is_some(), "the node listed a record without its value");
            let (new, mut old) = (value, None);
            if known.peek().is_some() {
                let id = Id::of_key(&key);
                while let Some(earlier) = known.next_if(|(_, known)| known.id < id) {
                    write_unlisted(chunk, earlier)?;
                }
                old = known.next_if(|(_, known)| known.id == id).map(|(_, known)| known);
            }
            let is_same = |old: &Known| new.as_ref().is_some_and(|new| new.checksum(old.id) == old.checksum);
            let change =
                old.as_ref().map_or(Some(Change::Added), |old| (!is_same(old)).then_some(Change::Changed));
            self.write(chunk, change, key, old.and_then(|old| old.value), new, Seen::Version(version));
        }
        known.try_for_each(|later| write_unlisted(chunk, later))
    }

    fn write(
        &self,
        chunk: &mut Chunk,
        change: Option<Change>,
        key: Bytes,
        old: Option<Value>,
        new: Option<Value>,
        seen: Seen,
    ) {
        chunk.counts.note(change);
        // Any write to a plain value changes its version.
        let may_hide_writes = new.as_ref().is_none_or(|value| value.is_set);
        let (value, change) = match (self.form, change) {
            (Form::Keys | Form::Records, Some(Change::Deleted)) => return,
            (Form::Keys | Form::Records, _) => (new, None),
            (_, None) => return,
            (Form::Changes, _) => (new, change),
            (Form::Undoing, Some(Change::Added)) => (None, Some(Change::Deleted)),
            (Form::Undoing, Some(Change::Deleted)) => (old, Some(Change::Added)),
            (Form::Undoing, _) => (old, change),
            (Form::ChangedKeys | Form::Report, _) => (None, change),
        };
        chunk.lines += 1;
        match change.filter(|_| self.form == Form::Report) {
            Some(change) => {
                let (change, key) = (format!("{change:?}").to_lowercase(), String::from_utf8_lossy(&key));
                chunk.bytes.extend(format!("{change:8}{}\n", words::inert(&key)).bytes());
            }
            None => {
                let seen = (self.form == Form::Undoing).then_some(seen);
                let place = self.moment.as_ref().filter(|_| may_hide_writes).map(|it| it.place(&key));
                Line::new(Blob(key), value, change, seen).if_unwritten_since(place).write(&mut chunk.bytes);
            }
        }
    }

    fn request(&self, span: Span, known: &[Known], limit: u32) -> Request {
        let (Span { first, last }, values) = (span, self.form != Form::Keys);
        let is_plain = known.is_empty() && self.prefix.0.is_empty();
        if is_plain {
            Request::get(format!("/v1/keys?cursor={first}&last={last}&limit={limit}&values={values}"))
        } else {
            let list = ListRequest {
                cursor: Some(RingId(first)),
                last: Some(RingId(last)),
                limit: Some(limit),
                values,
                prefix: self.prefix.clone(),
                known: Some(Blob(known.iter().flat_map(|known| known.checksum.fingerprint()).collect())),
            };
            Request { is_write: false, ..Request::post("/v1/list", &list) }
        }
    }

    async fn page(&self, span: Span, known: &[Known], node: usize) -> anyhow::Result<Page> {
        let (first, mut started, mut failures) = (span.first, None, 0);
        loop {
            let turn = self.pace.turn().await;
            if let Some(outage) = self.outages.first_in(span).filter(|it| it.first == first) {
                return Ok(Page::LeftOut(outage));
            }
            let started = *started.get_or_insert_with(Instant::now);
            let reply = self.client.send_from(node, &self.request(span, known, turn.records_max)).await;
            turn.end(reply.as_ref().map(|reply| reply.body.len()));
            let error = match reply.and_then(|reply| reply.json()) {
                Ok(listing) => return Ok(Page::Listed(listing)),
                Err(error) => error,
            };
            let is_last_try = !error.is_passing() || started.elapsed() >= self.retry_for;
            if let Some(outage) =
                self.outages.explain(&error, span, is_last_try, (&self.client, &self.prefix)).await
            {
                return Ok(Page::LeftOut(outage));
            } else if is_last_try {
                return Err(error).with_context(|| format!("can't list the records from ID {first}"));
            }
            tokio::time::sleep(backoff(failures)).await;
            failures += 1;
        }
    }
}

/// Whether the records that the node left out are the very ones that it takes them for.
fn is_borne_out(left_out: &LeftOut, offered: &[Known], last: Id) -> bool {
    let matched =
        || offered.iter().enumerate().filter(|(place, _)| left_out.includes(*place)).map(|(_, known)| known);
    matched().all(|known| known.id <= last)
        && Checksum::of_all(matched().map(|known| known.checksum)) == left_out.checksum
}
