//! The digest index: a summary of each short run of records, kept up as they are written.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use super::Stored;
use super::rows::Rows;
use crate::types::{BUCKET_LEN_MAX, Fetch, Id, Record, Span, Summary, Table};

const STRETCHES_MAX: usize = 8;

/// Each bucket runs from its ID to the next one's. They cover the ring.
pub(super) struct Buckets {
    buckets: BTreeMap<Id, Summary>,
    /// What the next batch writes or (`None`) removes.
    changed: BTreeMap<Id, Option<Summary>>,
    records_max: u64,
    /// Of all the buckets. The driver asks whenever it has written some more, and adding them up grows with the store.
    total: Summary,
}

/// The ID after `low`, up to `high`, with the most trailing zeros. Nodes with like records pick the same.
fn roundest_between(low: Id, high: Id) -> Id {
    let differing_bit = (low.0 ^ high.0).ilog2();
    Id(high.0 >> differing_bit << differing_bit)
}

impl Buckets {
    pub fn load(rows: &mut Rows, records_max: u64) -> Buckets {
        let (changed, total) = Default::default();
        let mut index = Buckets { buckets: rows.load(Table::Buckets), changed, records_max, total };
        if index.buckets.is_empty() {
            index.rebuild(rows);
        }
        index.total = index.rough_summary(Span::ALL);
        index
    }

    /// Only right after loading.
    pub fn was_rebuilt(&self) -> bool {
        !self.changed.is_empty()
    }

    fn rebuild(&mut self, rows: &mut Rows) {
        let (mut first, mut previous, mut sum) = (Id::MIN, Id::MIN, Summary::default());
        rows.scan(Table::Records, Span::ALL, |id, Stored { record, .. }| {
            let one = Summary::of(id, &record);
            if sum.plus(one).buckets(self.records_max) > 1 {
                self.set(first, std::mem::take(&mut sum));
                first = roundest_between(previous, id);
            }
            (previous, sum) = (id, sum.plus(one));
            ControlFlow::Continue(())
        });
        self.set(first, sum);
    }

    fn set(&mut self, first: Id, summary: Summary) {
        self.buckets.insert(first, summary);
        self.changed.insert(first, Some(summary));
    }

    fn holding(&self, id: Id) -> (Id, Summary) {
        self.buckets
            .range(..=id)
            .next_back()
            .map_or_else(Default::default, |(first, summary)| (*first, *summary))
    }

    /// Call once the row itself has been written.
    pub fn note_write(&mut self, rows: &mut Rows, id: Id, old: Option<&Record>, new: Option<&Record>) {
        let summary_of =
            |record: Option<&Record>| record.map(|record| Summary::of(id, record)).unwrap_or_default();
        let (&first, summary) =
            self.buckets.range_mut(..=id).next_back().expect("the buckets cover the ring");
        let after = summary.minus(summary_of(old)).plus(summary_of(new));
        self.total = self.total.minus(*summary).plus(after);
        if after != std::mem::replace(summary, after) {
            self.changed.insert(first, Some(after));
        }
        if new.is_some() && after.buckets(self.records_max) > 1 {
            self.split(rows, first, after);
        }
    }

    /// A cold bucket is left for a later write.
    fn split(&mut self, rows: &mut Rows, first: Id, whole: Summary) {
        let last = self.buckets.range(first..).nth(1).map_or(Id::MAX, |(next, _)| next.previous());
        let Some(records) = Buckets::read(rows, Span::new(first, last)) else { return };
        if let [(low, _), .., (high, _)] = records[..] {
            let at = roundest_between(low, high);
            let before = records.iter().filter(|(id, _)| *id < at).map(|(_, one)| *one);
            self.cut_with(first, whole, at, before);
        }
    }

    fn read(rows: &mut Rows, span: Span) -> Option<Vec<(Id, Summary)>> {
        let mut records = Vec::new();
        rows.scan_records(Fetch::all(span), |id, Stored { record, .. }| {
            records.push((id, Summary::of(id, &record)));
            ControlFlow::Continue(())
        })?;
        Some(records)
    }

    fn cut_with(&mut self, first: Id, whole: Summary, at: Id, before: impl Iterator<Item = Summary>) {
        let before = before.fold(Summary::default(), Summary::plus);
        self.set(first, before);
        self.set(at, whole.minus(before));
    }

    fn cut(&mut self, rows: &mut Rows, at: Id) -> Option<()> {
        let (first, whole) = self.holding(at);
        if first != at && whole.count > 0 {
            let before = Buckets::read(rows, Span::new(first, at.previous()))?;
            self.cut_with(first, whole, at, before.into_iter().map(|(_, one)| one));
        }
        Some(())
    }

    /// Cuts buckets at the span's ends, so that asking again reads no record.
    pub fn summary(&mut self, rows: &mut Rows, span: Span) -> Option<Summary> {
        self.cut(rows, span.last.next())?;
        self.cut(rows, span.first)?;
        Some(self.rough_summary(span))
    }

    pub fn rough_summary(&self, span: Span) -> Summary {
        self.buckets.range(span.range()).map(|(_, summary)| *summary).fold(Summary::default(), Summary::plus)
    }

    /// The buckets that begin in a span and have records, joined into a few stretches.
    pub fn stretches(&self, span: Span) -> Vec<(Span, u64)> {
        let buckets = self.buckets.range(span.range());
        let lasts = buckets.clone().skip(1).map(|(next, _)| next.previous()).chain([span.last]);
        let filled: Vec<_> = buckets.zip(lasts).filter(|((_, summary), _)| summary.count > 0).collect();
        let stretch = |run: &[((&Id, &Summary), Id)]| {
            let (((first, _), _), (_, last)) = (run[0], run[run.len() - 1]);
            (Span::new(*first, last), run.iter().map(|((_, summary), _)| summary.count).sum())
        };
        filled.chunks(filled.len() / STRETCHES_MAX + 1).map(stretch).collect()
    }

    pub fn total(&self) -> Summary {
        debug_assert_eq!(self.total, self.rough_summary(Span::ALL));
        self.total
    }

    /// Skips leading buckets with no records. Scanning them is slow where many were just deleted.
    pub fn occupied(&self, span: Span) -> Option<Span> {
        let mut buckets = self.buckets.range(self.holding(span.first).0..=span.last);
        buckets
            .find(|(_, summary)| summary.count > 0)
            .map(|(first, _)| Span::new(span.first.max(*first), span.last))
    }

    /// Joins small neighbours, so that the index follows the data and not its history.
    pub fn tidy(&mut self, is_bound: impl Fn(Id) -> bool) {
        let mut joins = Vec::new();
        let mut run: Option<(Id, Summary)> = None;
        for (&first, &summary) in &self.buckets {
            run = Some(match run {
                Some((into, sum)) if self.is_small(sum.plus(summary)) && !is_bound(first) => {
                    joins.push((first, into, sum.plus(summary)));
                    (into, sum.plus(summary))
                }
                _ => (first, summary),
            });
        }
        for (gone, into, sum) in joins {
            self.buckets.remove(&gone);
            self.changed.insert(gone, None);
            self.set(into, sum);
        }
    }

    fn is_small(&self, summary: Summary) -> bool {
        summary.count <= self.records_max / 4 && summary.bytes <= BUCKET_LEN_MAX / 4
    }

    pub fn touch_first(&mut self) {
        self.changed.insert(Id::MIN, self.buckets.get(&Id::MIN).copied());
    }

    pub fn write_changes(&mut self, rows: &mut Rows) {
        for (first, summary) in std::mem::take(&mut self.changed) {
            match summary {
                Some(summary) => rows.put(Table::Buckets, first, &summary),
                None => rows.remove(Table::Buckets, first),
            }
        }
    }
}
