//! Every read of a record passes here, so that no change to the disk or to memory goes unseen.
//!
//! A run first reads a bucket whole, and its records must add up to the digest that the index had at the start. That is
//! the digest which the node's fellows compare. From then on each record must match a print that only memory has, under a
//! key of this run's. A mismatch is damage.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Stored;
use super::prints::Prints;
use super::rows::Rows;
use crate::types::{Fetch, Id, Span, StoreError, Summary, Table, codec, kept};

/// One step ends after about so many bytes, which is more than any one record.
const STEP_LEN: usize = 2 << 20;
const STEP_RECORDS: usize = 1024;

/// A bucket as it was at the start. Nothing in it is used or changed until all of it has been read.
struct Unread {
    rest: Span,
    /// What the rest must add up to.
    summary: Summary,
}

pub(super) struct Guard {
    key: u64,
    /// By their first IDs.
    unread: BTreeMap<Id, Unread>,
    prints: Prints,
}

impl Guard {
    pub fn new(key: u64) -> Guard {
        Guard { key, unread: BTreeMap::new(), prints: Prints::default() }
    }

    pub fn expect(&mut self, bucket: Span, summary: Summary) {
        if (summary.count, summary.sum) != (0, 0) {
            self.unread.insert(bucket.first, Unread { rest: bucket, summary });
        }
    }

    /// It leaves the sum out, which a record may gain in memory.
    pub fn print(&self, Stored { record, stamp, generation, copied_at, .. }: &Stored) -> u32 {
        let rest = (record.version, record.kind, &record.trail, stamp, generation, copied_at);
        let seed = codec::with_encoded(&rest, |rest| xxh3_64_with_seed(&rest, self.key));
        [&record.key, &record.value].iter().fold(seed, |seed, it| xxh3_64_with_seed(it, seed)) as u32
    }

    /// For a record that this run has written, or hashed for the index. Returns its print.
    pub fn note(&mut self, id: Id, stored: Option<&Stored>) -> Option<u32> {
        debug_assert!(self.first_unread(Span::point(id)).is_none(), "a key was written before it was read");
        let print = stored.map(|stored| self.print(stored));
        self.prints.set(id, print);
        print
    }

    pub fn has_record(&self, id: Id) -> bool {
        self.prints.get(id).is_some()
    }

    /// The IDs of a span's records, if this run has read them all.
    pub fn ids(&self, span: Span) -> Option<Vec<Id>> {
        self.first_unread(span).is_none().then(|| self.prints.ids(span).collect())
    }

    fn first_unread(&self, span: Span) -> Option<Id> {
        let before = self.unread.range(..span.first).next_back().filter(|(_, it)| span.first <= it.rest.last);
        before.or_else(|| self.unread.range(span.range()).next()).map(|(first, _)| *first)
    }

    /// Reads the buckets in a span that this run has not. `None` while they are fetched.
    pub fn vet(&mut self, rows: &mut Rows, span: Span) -> Option<()> {
        while let Some(first) = self.first_unread(span) {
            let Unread { rest, mut summary } = self.unread[&first];
            let (found, read) = scan(rows, Fetch::records(rest, STEP_RECORDS, STEP_LEN))?;
            for (id, stored) in &found {
                summary = summary.minus(Summary::of(*id, &stored.record));
                self.prints.set(*id, Some(self.print(stored)));
            }
            if let Some(rest) = rest.without(read).next() {
                self.unread.insert(first, Unread { rest, summary });
                continue;
            }
            self.unread.remove(&first);
            if (summary.count, summary.sum) != (0, 0) && kept("records-match-their-index") {
                note_altered(rows, Span::new(first, rest.last));
            }
        }
        Some(())
    }

    /// Goes on with a bucket that waited for a fetch, while that is in memory.
    pub fn note_fetched(&mut self, rows: &mut Rows, Fetch { table, span, .. }: Fetch) {
        let is_awaited = |first| table == Table::Records && self.unread[&first].rest == span;
        if self.first_unread(span).is_some_and(is_awaited) {
            self.vet(rows, span);
        }
    }

    /// Returns whether that is what the key has.
    fn check(&self, rows: &mut Rows, id: Id, print: Option<u32>) -> bool {
        let is_kept = self.prints.get(id) == print || !kept("records-match-their-prints");
        if !is_kept {
            note_altered(rows, Span::point(id));
        }
        is_kept
    }

    /// With its print. `None` while it is fetched.
    pub fn record(&mut self, rows: &mut Rows, id: Id) -> Option<Option<(Stored, u32)>> {
        self.vet(rows, Span::point(id))?;
        let stored: Option<Stored> = rows.record(Table::Records, id)?;
        let print = stored.as_ref().map(|it| self.print(it));
        let is_kept = self.check(rows, id, print);
        Some(stored.zip(print).filter(|_| is_kept))
    }

    /// The records of a fetch, and the part of its span that they cover. `None` while they are fetched.
    pub fn records(&mut self, rows: &mut Rows, fetch: Fetch) -> Option<(Vec<(Id, Stored)>, Span)> {
        self.vet(rows, Span::point(fetch.span.first))?;
        let (mut found, read) = scan(rows, fetch)?;
        self.vet(rows, read)?;
        if found.len() < self.prints.count(read) && kept("records-match-their-prints") {
            note_altered(rows, read);
        }
        found.retain(|(id, stored)| self.check(rows, *id, Some(self.print(stored))));
        Some((found, read))
    }
}

fn scan(rows: &mut Rows, fetch: Fetch) -> Option<(Vec<(Id, Stored)>, Span)> {
    let (mut found, mut len, mut read) = (Vec::new(), 0, fetch.span);
    rows.scan_records(fetch, |id, stored: Stored| {
        len += stored.record.len();
        found.push((id, stored));
        if found.len() < fetch.limit && len < fetch.len_max {
            return ControlFlow::Continue(());
        }
        read.last = id;
        ControlFlow::Break(())
    })?;
    Some((found, read))
}

pub(super) fn note_altered(rows: &mut Rows, Span { first, last }: Span) {
    let text = format!("a record in {first}..={last} is not as it was written");
    rows.fault.get_or_insert(StoreError::Damaged(text));
}
