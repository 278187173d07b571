//! The digest index: a summary of each short run of records, kept up as they are written.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use super::Stored;
use super::altered::Altered;
use super::as_of::{AsOf, BucketRow};
use super::guard::{Guard, note_altered};
use super::rows::{Printed, Rows};
use crate::types::{
    BUCKET_LEN_MAX, Fetch, Id, RESERVED_KEYS, Record, Span, Stamp, Summary, Table, Tick, is_reserved,
    reserved_key,
};

const STRETCHES_MAX: usize = 8;
/// One read ends after this many buckets' worth of records, or this many bytes, which is more than any one record.
const STEP_BUCKETS: usize = 8;
const STEP_LEN: usize = 2 << 20;
/// Of the rows that only their stamps have outdated, a batch takes so many.
const RESTAMPED_MAX: usize = 256;
/// A row lists about this many stamps at most. Each salvaged tombstone adds two.
const STAMPS_MAX: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Split,
    Cut(Id),
}

/// Each bucket runs from its ID to the next one's. They cover the ring.
pub(super) struct Buckets {
    buckets: BTreeMap<Id, Summary>,
    /// Where a bucket's records are known to lie. Beyond them a scan may pass over any number of removed rows.
    extents: BTreeMap<Id, Span>,
    /// By the ends of the fetch that they wait for.
    unfinished: BTreeSet<(Id, Id, Chore)>,
    /// What the next batch writes or (`None`) removes.
    changed: BTreeMap<Id, Option<Summary>>,
    records_max: u64,
    /// Of all the buckets. The driver asks whenever it has written some more, and adding them up grows with the store.
    total: Summary,
    /// The records under reserved keys, which the sums include.
    reserved: BTreeMap<Id, Summary>,
    pub as_of: AsOf,
    pub guard: Guard,
    pub was_rebuilt: bool,
}

/// The ID after `low`, up to `high`, with the most trailing zeros. Nodes with like records pick the same.
fn roundest_between(low: Id, high: Id) -> Id {
    let differing_bit = (low.0 ^ high.0).ilog2();
    Id(high.0 >> differing_bit << differing_bit)
}

fn hull(one: Span, other: Span) -> Span {
    Span::new(one.first.min(other.first), one.last.max(other.last))
}

fn sum(records: &[(Id, Summary)]) -> Summary {
    records.iter().map(|(_, one)| *one).fold(Summary::default(), Summary::plus)
}

/// It may wait for the device, so it is for a node that starts.
pub(super) fn read_summary(rows: &mut Rows, span: Span) -> Summary {
    let mut sum = Summary::default();
    rows.scan(Table::Records, span, |id, Stored { record, .. }| {
        sum = sum.plus(Summary::of(id, &record));
        ControlFlow::Continue(())
    });
    sum
}

fn bounds(buckets: &BTreeMap<Id, Summary>, id: Id) -> Span {
    let first = buckets.range(..=id).next_back().map_or(Id::MIN, |(first, _)| *first);
    Span::new(first, buckets.range(first..).nth(1).map_or(Id::MAX, |(next, _)| next.previous()))
}

impl Buckets {
    pub fn load(rows: &mut Rows, records_max: u64, altered: &mut Altered) -> Buckets {
        let (mut buckets, mut stamps, (extents, unfinished, changed, total)) =
            (BTreeMap::new(), Vec::new(), Default::default());
        rows.scan(Table::Buckets, Span::ALL, |first, row: BucketRow| {
            buckets.insert(first, row.summary);
            stamps.extend(row.stamps(first));
            ControlFlow::Continue(())
        });
        let was_rebuilt = buckets.is_empty();
        if !was_rebuilt {
            // If an edit has removed it, its records are found not to match.
            buckets.entry(Id::MIN).or_default();
        }
        let as_of = if was_rebuilt { AsOf::salvage(rows, altered) } else { AsOf::new(rows, stamps) };
        let reserved = (0..RESERVED_KEYS).map(|index| Id::of_key(&reserved_key(index)));
        let reserved = reserved
            .filter_map(|id| Some((id, Summary::of(id, &rows.get::<Stored>(Table::Records, id)?.record))))
            .collect();
        let mut index = Buckets {
            buckets,
            extents,
            unfinished,
            changed,
            records_max,
            total,
            reserved,
            as_of,
            guard: Guard::default(),
            was_rebuilt,
        };
        if was_rebuilt {
            index.rebuild(rows)
        } else {
            index.set_guard(rows)
        }
        index.total = index.rough_summary(Span::ALL);
        index
    }

    /// A bucket that an earlier release wrote has no sum, so its records are hashed at once.
    fn set_guard(&mut self, rows: &mut Rows) {
        for (first, stored) in self.buckets.clone() {
            let bucket = bounds(&self.buckets, first);
            if stored.sum != 0 || stored.count == 0 {
                self.guard.expect(bucket, stored);
                continue;
            }
            let mut summary = Summary { newest: stored.newest, ..Summary::default() };
            rows.scan(Table::Records, bucket, |id, Printed::<Stored>(stored, print)| {
                summary = summary.plus(Summary::of(id, &stored.record));
                self.guard.note(id, Some(print));
                ControlFlow::Continue(())
            });
            self.set(first, summary);
        }
    }

    /// Hashes the first bucket with records from an ID on, and returns how far that went. `None` while it is fetched.
    pub fn rehash_from(&mut self, rows: &mut Rows, id: Id, visit: impl FnMut(Id, Stored)) -> Option<Id> {
        let Some(span) = self.first(Span::new(id, Id::MAX), |it| it.count > 0) else { return Some(Id::MAX) };
        let (records, has_more) = self.read_with(rows, span, visit)?;
        let (first, summary) = self.holding(span.first);
        if has_more {
            return records.last().map(|(last, _)| *last);
        } else if first == span.first && sum(&records) != summary {
            note_altered(rows, span);
        }
        Some(span.last)
    }

    fn rebuild(&mut self, rows: &mut Rows) {
        let (mut first, mut previous, mut sum) = (Id::MIN, Id::MIN, Summary::default());
        rows.scan(Table::Records, Span::ALL, |id, Printed::<Stored>(stored, print)| {
            let one = Summary::of(id, &stored.record);
            self.guard.note(id, Some(print));
            if sum.plus(one).buckets(self.records_max) > 1 {
                self.set(first, std::mem::take(&mut sum));
                first = roundest_between(previous, id);
            }
            (previous, sum) = (id, sum.plus(one));
            ControlFlow::Continue(())
        });
        self.set(first, sum);
        let cuts = self.as_of.within(Span::ALL).map(|(span, _)| span.first).step_by(STAMPS_MAX);
        for at in Vec::from_iter(cuts.skip(1)) {
            if let Some(before) = bounds(&self.buckets, at).without(Span::new(at, Id::MAX)).next() {
                self.cut(at, read_summary(rows, before));
            }
        }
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

    fn extent(&self, first: Id) -> Span {
        self.extents.get(&first).copied().unwrap_or_else(|| bounds(&self.buckets, first))
    }

    /// Call it when a key takes its state of some stamp.
    pub fn note_change(&mut self, id: Id, at: Stamp) {
        self.as_of.note_change(id, at, || bounds(&self.buckets, id));
    }

    /// Call once the row itself has been written.
    pub fn note_write(&mut self, rows: &mut Rows, id: Id, old: Option<&Record>, new: Option<&Record>) {
        let summary_of =
            |record: Option<&Record>| record.map(|record| Summary::of(id, record)).unwrap_or_default();
        match new.filter(|record| is_reserved(&record.key)) {
            Some(_) => self.reserved.insert(id, summary_of(new)),
            None => self.reserved.remove(&id),
        };
        let (&first, summary) =
            self.buckets.range_mut(..=id).next_back().expect("the buckets cover the ring");
        let written = summary_of(new);
        let after = summary.minus(summary_of(old)).plus(written);
        self.total = self.total.minus(*summary).plus(after);
        if summary.count == 0 {
            self.extents.insert(first, Span::point(id));
        } else if old.is_none()
            && let Some(extent) = self.extents.get_mut(&first)
        {
            *extent = hull(*extent, Span::point(id));
        }
        let before = std::mem::replace(summary, after);
        if after != before || after.long_trails != before.long_trails {
            self.changed.insert(first, Some(after));
        }
        if new.is_some() && after.buckets(self.records_max) > 1 {
            self.pursue(rows, first, Chore::Split, Some((id, written)));
        }
    }

    /// For a row with a long trail, which [`Buckets::note_write`] will be given as trimmed.
    pub fn note_trimmed(&mut self, id: Id) {
        let ((first, summary), one) = (self.holding(id), Summary { long_trails: 1, ..Summary::default() });
        self.total = self.total.minus(one);
        self.set(first, summary.minus(one));
    }

    /// Goes on with what waited for a fetch, while that is in memory.
    pub fn note_fetched(&mut self, rows: &mut Rows, fetch @ Fetch { span, .. }: Fetch) {
        self.guard.note_fetched(rows, fetch);
        let waiting = (span.first, span.last, Chore::Split)..=(span.first, span.last, Chore::Cut(Id::MAX));
        for due @ (first, _, chore) in self.unfinished.extract_if(waiting, |_| true).collect::<Vec<_>>() {
            self.pursue(rows, first, chore, None);
            // One that got no further is left for the next write or question, so that no loop outlasts its cause.
            self.unfinished.remove(&due);
        }
    }

    /// Splits the bucket that has `id`, or cuts one. Each step leaves smaller buckets, so a cold read undoes nothing.
    fn pursue(
        &mut self,
        rows: &mut Rows,
        mut id: Id,
        chore: Chore,
        written: Option<(Id, Summary)>,
    ) -> Option<()> {
        loop {
            let (first, whole) = self.holding(if let Chore::Cut(at) = chore { at } else { id });
            let extent = self.extent(first);
            let span = match chore {
                Chore::Split if whole.buckets(self.records_max) <= 1 => return Some(()),
                Chore::Split if let Some(halves) = self.halves(first, whole) => {
                    id = self.halve(rows, first, halves, written)?;
                    continue;
                }
                Chore::Split => extent,
                Chore::Cut(at) if at == first || whole.count == 0 => return Some(()),
                Chore::Cut(at) if extent.first < at && at <= extent.last => {
                    Span::new(extent.first, at.previous())
                }
                Chore::Cut(at) => {
                    self.cut(at, if at > extent.last { whole } else { Summary::default() });
                    return Some(());
                }
            };
            let Some((records, has_more)) = self.read(rows, span) else {
                self.unfinished.extend(rows.fetches.awaited.map(|span| (span.first, span.last, chore)));
                return None;
            };
            match (chore, records.first().zip(records.last())) {
                (_, Some((_, (high, _)))) if has_more => {
                    self.carve(&records);
                    id = *high;
                    continue;
                }
                (Chore::Split, Some(((low, _), (high, _)))) => {
                    self.extents.insert(first, Span::new(*low, *high));
                    self.carve(&records);
                }
                (Chore::Split, None) => {}
                (Chore::Cut(at), _) => self.cut(at, sum(&records)),
            }
            return Some(());
        }
    }

    /// Where a bucket that has just outgrown its limit parts, by the IDs in memory: each half's extent and count.
    fn halves(&self, first: Id, whole: Summary) -> Option<[(Span, usize); 2]> {
        (whole.buckets(self.records_max) == 2 && whole.bytes < STEP_LEN as u64).then_some(())?;
        let ids = self.guard.ids(self.extent(first)).filter(|ids| ids.len() as u64 == whole.count)?;
        let [low, .., high] = ids[..] else { return None };
        let at = roundest_between(low, high);
        let before = ids.partition_point(|id| *id < at);
        Some([(Span::new(low, at.previous()), before), (Span::new(at, high), ids.len() - before)])
    }

    /// Reads only the lesser half, as the other's summary follows, and neither if one has just the record that was
    /// `written`. Returns an ID in the half that may still be too long.
    fn halve(
        &mut self,
        rows: &mut Rows,
        first: Id,
        halves @ [lower, upper]: [(Span, usize); 2],
        written: Option<(Id, Summary)>,
    ) -> Option<Id> {
        let (whole, at) = (self.holding(first).1, upper.0.first);
        let alone = written.and_then(|(id, one)| {
            let (half, _) = halves.into_iter().find(|(half, count)| half.contains(id) && *count == 1)?;
            Some((half, one))
        });
        let lesser = if lower.1 <= upper.1 { lower.0 } else { upper.0 };
        let Some((half, summary)) = alone.or_else(|| Some((lesser, sum(&self.read(rows, lesser)?.0)))) else {
            self.unfinished.extend(rows.fetches.awaited.map(|span| (span.first, span.last, Chore::Split)));
            return None;
        };
        let before = if half == lower.0 { summary } else { whole.minus(summary) };
        self.extents.insert(first, hull(lower.0, upper.0));
        self.cut(at, before);
        Some(if before.buckets(self.records_max) > 1 { first } else { at })
    }

    /// A span's first records, and whether there may be more. If so, they are too many for one bucket.
    fn read(&mut self, rows: &mut Rows, span: Span) -> Option<(Vec<(Id, Summary)>, bool)> {
        self.read_with(rows, span, |_, _| ())
    }

    fn read_with(
        &mut self,
        rows: &mut Rows,
        span: Span,
        mut visit: impl FnMut(Id, Stored),
    ) -> Option<(Vec<(Id, Summary)>, bool)> {
        let limit = STEP_BUCKETS * self.records_max as usize;
        let (found, read) = self.guard.records(rows, Fetch::records(span, limit, STEP_LEN))?;
        let records = Vec::from_iter(found.iter().map(|(id, it)| (*id, Summary::of(*id, &it.0.record))));
        found.into_iter().for_each(|(id, Printed(stored, _))| visit(id, stored));
        let has_more = read != span && records.len() > 1;
        Some((records, has_more))
    }

    /// Halves a bucket's first records until each part fits a bucket.
    fn carve(&mut self, records: &[(Id, Summary)]) {
        if let [(low, _), .., (high, _)] = *records
            && sum(records).buckets(self.records_max) > 1
        {
            let at = roundest_between(low, high);
            let (before, after) = records.split_at(records.partition_point(|(id, _)| *id < at));
            self.cut(at, sum(before));
            self.carve(before);
            self.carve(after);
        }
    }

    /// `before` is what its bucket has ahead of `at`.
    fn cut(&mut self, at: Id, before: Summary) {
        let (first, whole) = self.holding(at);
        self.set(first, before);
        self.set(at, whole.minus(before));
        if let Some(extent) = self.extents.remove(&first) {
            let parts = [Span::new(first, at.previous()), Span::new(at, Id::MAX)];
            self.extents.extend(parts.iter().filter_map(|part| Some((part.first, part.overlap(extent)?))));
        }
    }

    /// Cuts buckets at the span's ends, so that asking again reads no record.
    pub fn summary(&mut self, rows: &mut Rows, span: Span) -> Option<Summary> {
        let mut cut = |at| self.pursue(rows, at, Chore::Cut(at), None).ok_or(rows.fetches.awaited);
        if let Err(awaited) = cut(span.last.next()).and(cut(span.first)) {
            rows.fetches.awaited = awaited;
            return None;
        }
        // It goes to other members, who have no use for that tick.
        Some(Summary { newest: Tick::default(), ..self.rough_summary(span) })
    }

    pub fn is_cut_at(&self, at: Id) -> bool {
        let (first, whole) = self.holding(at);
        at == first || whole.count == 0
    }

    pub fn rough_summary(&self, span: Span) -> Summary {
        self.buckets.range(span.range()).map(|(_, summary)| *summary).fold(Summary::default(), Summary::plus)
    }

    /// The buckets that reach into a span and have records, joined into a few stretches. Graves are not counted.
    pub fn stretches(&self, span: Span) -> Vec<(Span, u64)> {
        let buckets = self.buckets.range(self.holding(span.first).0..=span.last);
        let lasts = buckets.clone().skip(1).map(|(next, _)| next.previous()).chain([span.last]);
        let filled: Vec<_> = buckets.zip(lasts).filter(|((_, summary), _)| summary.count > 0).collect();
        let stretch = |run: &[((&Id, &Summary), Id)]| {
            let (((first, _), _), (_, last)) = (run[0], run[run.len() - 1]);
            (
                Span::new(span.first.max(*first), last),
                run.iter().map(|((_, summary), _)| summary.live()).sum(),
            )
        };
        filled.chunks(filled.len() / STRETCHES_MAX + 1).map(stretch).collect()
    }

    pub fn reserved(&self, span: Span) -> Summary {
        self.reserved.range(span.range()).map(|(_, one)| *one).fold(Summary::default(), Summary::plus)
    }

    pub fn total(&self) -> Summary {
        debug_assert_eq!(self.total, self.rough_summary(Span::ALL));
        self.total
    }

    /// Skips leading buckets with no records. Scanning them is slow where many were just deleted.
    pub fn occupied(&self, span: Span) -> Option<Span> {
        self.first(span, |summary| summary.count > 0).map(|bucket| Span::new(bucket.first, span.last))
    }

    /// The part of a span that is in the first bucket of some kind.
    pub fn first(&self, span: Span, is_wanted: impl Fn(&Summary) -> bool) -> Option<Span> {
        let mut buckets = self.buckets.range(self.holding(span.first).0..=span.last);
        let (first, _) = buckets.find(|(_, summary)| is_wanted(summary))?;
        Some(Span::new(span.first.max(*first), buckets.next().map_or(span.last, |(next, _)| next.previous())))
    }

    /// Joins small neighbours, so that the index follows the data and not its history.
    pub fn tidy(&mut self, is_bound: impl Fn(Id) -> bool) {
        let is_bound = |id| is_bound(id) || self.as_of.is_bound(id);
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
            let filled = [into, gone].into_iter().filter(|first| self.holding(*first).1.count > 0);
            let extent = filled.map(|first| self.extent(first)).reduce(hull);
            self.extents.remove(&gone);
            self.extents.extend(extent.map(|extent| (into, extent)));
            self.buckets.remove(&gone);
            self.changed.insert(gone, None);
            self.set(into, sum);
        }
    }

    fn is_small(&self, summary: Summary) -> bool {
        summary.count <= self.records_max / 4 && summary.bytes <= BUCKET_LEN_MAX / 4
    }

    /// Has the row of a key's bucket written again, with the stamps that it has by then.
    pub fn touch(&mut self, id: Id) {
        let (first, summary) = self.holding(id);
        self.changed.insert(first, Some(summary));
    }

    pub fn write_changes(&mut self, rows: &mut Rows) {
        self.as_of.write_changes(rows);
        for _ in 0..RESTAMPED_MAX {
            let Some(&id) = self.as_of.unsaved.first().map(|span| span.start()) else { break };
            self.touch(id);
            self.as_of.unsaved.remove(bounds(&self.buckets, id).range());
        }
        for (first, summary) in std::mem::take(&mut self.changed) {
            match summary {
                Some(summary) => {
                    rows.put(Table::Buckets, first, &self.as_of.row(bounds(&self.buckets, first), summary))
                }
                None => rows.remove(Table::Buckets, first),
            }
        }
    }
}
