//! Every read of a record passes here, so that no change to the disk or to memory goes unseen.
//!
//! A run first reads a bucket whole, and its records must add up to the digest that the index had at the start. That is
//! the digest which the node's fellows compare. From then on each record must match a print that only memory has, under a
//! key of this run's. A mismatch is damage.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use super::Stored;
use super::prints::Prints;
use super::rows::{Printed, Rows};
use crate::types::{Fetch, Id, Span, StoreError, Summary, Table, kept};

/// One step ends after about so many bytes, which is more than any one record.
const STEP_LEN: usize = 2 << 20;
const STEP_RECORDS: usize = 1024;

/// A bucket as it was at the start. Nothing in it is used or changed until all of it has been read.
struct Unread {
    rest: Span,
    /// What the rest must add up to.
    summary: Summary,
}

#[derive(Default)]
pub(super) struct Guard {
    /// By their first IDs.
    unread: BTreeMap<Id, Unread>,
    prints: Prints,
}

impl Guard {
    pub fn expect(&mut self, bucket: Span, summary: Summary) {
        if (summary.count, summary.sum) != (0, 0) {
            self.unread.insert(bucket.first, Unread { rest: bucket, summary });
        }
    }

    /// For a record that this run has written, or hashed for the index.
    pub fn note(&mut self, id: Id, print: Option<u32>) {
        debug_assert!(self.first_unread(Span::point(id)).is_none(), "a key was written before it was read");
        self.prints.set(id, print);
    }

    pub fn has_record(&self, id: Id) -> bool {
        self.prints.get(id).is_some()
    }

    /// The IDs of a span's records, if this run has read them all.
    pub fn ids(&self, span: Span) -> Option<Vec<Id>> {
        self.first_unread(span).is_none().then(|| self.prints.within(span).map(|(id, _)| id).collect())
    }

    fn first_unread(&self, span: Span) -> Option<Id> {
        let before = self.unread.range(..span.first).next_back().filter(|(_, it)| span.first <= it.rest.last);
        before.or_else(|| self.unread.range(span.range()).next()).map(|(first, _)| *first)
    }

    /// Reads the buckets in a span that this run has not. `None` while they are fetched.
    pub fn vet(&mut self, rows: &mut Rows, span: Span) -> Option<()> {
        while let Some(first) = self.first_unread(span) {
            let (found, read) = scan(rows, Fetch::records(self.unread[&first].rest, STEP_RECORDS, STEP_LEN))?;
            self.take_in(rows, first, &found, read.last);
        }
        Some(())
    }

    /// `found` has every record of what is left of a bucket, up to `last`.
    fn take_in(&mut self, rows: &mut Rows, first: Id, found: &Found, last: Id) {
        let Unread { rest, mut summary } = self.unread[&first];
        let within = &found[found.partition_point(|(id, _)| *id < rest.first)..];
        for (id, Printed(stored, print)) in within.iter().take_while(|(id, _)| *id <= rest.last) {
            summary = summary.minus(Summary::of(*id, &stored.record));
            self.prints.set(*id, Some(*print));
        }
        if last < rest.last {
            self.unread.insert(first, Unread { rest: Span::new(last.next(), rest.last), summary });
            return;
        }
        self.unread.remove(&first);
        if (summary.count, summary.sum) != (0, 0) && kept("records-match-their-index") {
            note_altered(rows, Span::new(first, rest.last));
        }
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

    /// `None` while it is fetched.
    pub fn record(&mut self, rows: &mut Rows, id: Id) -> Option<Option<Stored>> {
        self.vet(rows, Span::point(id))?;
        let (stored, print) = rows.record(Table::Records, id)?.map(|Printed(it, print)| (it, print)).unzip();
        let is_kept = self.check(rows, id, print);
        Some(stored.filter(|_| is_kept))
    }

    /// The records of a fetch, and the part of its span that they cover. `None` while they are fetched.
    pub fn records(&mut self, rows: &mut Rows, fetch: Fetch) -> Option<(Found, Span)> {
        let (mut found, read) = scan(rows, fetch)?;
        // Only a bucket at either end may have to be read apart.
        let within = self.unread.range(read.range()).filter(|(_, it)| it.rest.last <= read.last);
        for first in Vec::from_iter(within.map(|(first, _)| *first)) {
            self.take_in(rows, first, &found, read.last);
        }
        self.vet(rows, read)?;
        let prints = found.iter().map(|(id, Printed(_, print))| (*id, *print));
        if !prints.eq(self.prints.within(read)) && kept("records-match-their-prints") {
            found.retain(|(id, Printed(_, print))| self.check(rows, *id, Some(*print)));
            note_altered(rows, read);
        }
        Some((found, read))
    }
}

type Found = Vec<(Id, Printed<Stored>)>;

fn scan(rows: &mut Rows, fetch: Fetch) -> Option<(Found, Span)> {
    let (mut found, mut len, mut read) = (Vec::new(), 0, fetch.span);
    rows.scan_records(fetch, |id, row: Printed<Stored>| {
        len += row.0.record.len();
        found.push((id, row));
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
