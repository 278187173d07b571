//! Where a salvaged copy can't prove that it saw no deletion. That lasts until the span is full here, or retired.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use super::{AsOf, BucketRow};
use crate::replica::disk::rows::Rows;
use crate::replica::disk::{Meta, Stored};
use crate::rules::Slot;
use crate::rules::recovery::doubts::Blindness;
use crate::types::{Id, Span, Stamp, Table, Unharmed};

type Ids = RangeInclusiveSet<Id>;

#[derive(Default)]
pub(super) struct BlindSpots {
    spots: RangeInclusiveMap<Id, Blindness>,
    has_changed: bool,
}

impl BlindSpots {
    pub fn load(rows: &mut Rows) -> BlindSpots {
        let spots: Vec<(Span, Blindness)> = rows.get(Table::Meta, Meta::BlindSpots.row()).unwrap_or_default();
        BlindSpots {
            spots: spots.into_iter().map(|(span, it)| (span.range(), it)).collect(),
            has_changed: false,
        }
    }

    pub fn write_changes(&mut self, rows: &mut Rows) {
        if std::mem::take(&mut self.has_changed) {
            rows.put(Table::Meta, Meta::BlindSpots.row(), &Vec::from_iter(self.within(Span::ALL)));
        }
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = (Span, Blindness)> {
        let spots = self.spots.overlapping(span.range());
        spots.filter_map(move |(part, it)| Some((span.overlap(part.into())?, *it)))
    }

    fn add(&mut self, span: Span, more: Blindness) {
        let before = Vec::from_iter(self.within(span));
        self.spots.insert(span.range(), more);
        self.spots.extend(before.into_iter().map(|(part, it)| (part.range(), it.with(more))));
        self.has_changed = true;
    }

    pub fn clear(&mut self, span: Span) {
        self.has_changed |= self.spots.overlaps(&span.range());
        self.spots.remove(span.range());
    }
}

/// The IDs of each table whose last row a salvage may have lost.
#[derive(Default)]
pub(super) struct Losses {
    slots: Ids,
    buckets: Ids,
    tombstones: Ids,
    records: Ids,
}

impl Losses {
    pub fn beside(current: Unharmed) -> Losses {
        let gaps = |spans: Vec<Span>| {
            Ids::from_iter(spans.iter().map(|it| it.range())).gaps(&Span::ALL.range()).collect()
        };
        let [slots, buckets, tombstones, records] =
            [current.slots, current.buckets, current.tombstones, current.records].map(gaps);
        Losses { slots, buckets, tombstones, records }
    }

    pub fn add_records(&mut self, ids: &[Id]) {
        self.records.extend(ids.iter().map(|id| *id..=*id));
    }

    /// Whether salvage has found the last of a bucket's digest and records.
    pub fn spare(&self, bucket: Span) -> bool {
        !self.buckets.contains(&bucket.first) && !self.records.overlaps(&bucket.range())
    }

    pub fn spare_slots(&self, span: Span) -> bool {
        !self.slots.overlaps(&span.range())
    }

    /// A bucket's last digest shows that no deletion is lost if it is whole, or counts every lost ID as live.
    pub fn note_digest(&mut self, rows: &mut Rows, bucket: Span, row: &mut BucketRow, is_whole: bool) {
        row.is_current = !self.buckets.contains(&bucket.first);
        if row.is_current && self.records.overlaps(&bucket.range()) {
            let lost = self.records.overlapping(bucket.range()).filter_map(|ids| bucket.overlap(ids.into()));
            let mut live_max =
                lost.map(|it| (it.last.0 - it.first.0).saturating_add(1)).fold(0, u128::saturating_add);
            rows.scan(Table::Records, bucket, |id, Stored { record, .. }| {
                live_max =
                    live_max.saturating_add((!record.is_grave() && !self.records.contains(&id)).into());
                ControlFlow::Continue(())
            });
            if is_whole || live_max == row.summary.live().into() {
                self.records.remove(bucket.range());
            }
        }
    }

    pub fn mark(self, rows: &mut Rows, slots: &BTreeMap<Id, (Id, Slot)>, as_of: &mut AsOf) {
        let held = slots.iter().filter(|(first, (last, _))| *first <= last);
        let held = held.filter_map(|(first, (last, slot))| Some((Span::new(*first, *last), slot.holding()?)));
        let blind = &mut as_of.blind;
        // The digests of a store that was salvaged before have only what that salvage found.
        for (span, _) in Vec::from_iter(blind.within(Span::ALL).filter(|(_, it)| it.may_lack_rows)) {
            let digests = as_of.unmatched.range_mut(..=span.last).rev();
            let digests =
                digests.take_while(|(first, row)| row.span(**first).is_none_or(|it| span.first <= it.last));
            digests.for_each(|(first, row)| {
                row.is_current = false;
                rows.put(Table::UnmatchedBuckets, *first, row);
            });
        }
        let until = |stamp| Blindness { may_lack_rows: false, deleted_by: Some(stamp) };
        self.records
            .iter()
            .for_each(|ids| blind.add(ids.into(), Blindness { may_lack_rows: true, deleted_by: None }));
        self.tombstones.iter().for_each(|ids| blind.add(ids.into(), until(Stamp::first(u64::MAX))));
        if !self.slots.is_empty() || !self.buckets.is_empty() {
            blind.add(Span::ALL, until(Stamp::first(u64::MAX)));
        }
        held.clone().filter(|(_, it)| !it.hollow).for_each(|(span, it)| blind.add(span, until(it.floor)));

        // Of any other span, nothing shows that the disk was ever a copy.
        let digests =
            as_of.unmatched.iter().flat_map(|(first, row)| row.stamps(*first)).map(|(span, _)| span.range());
        let shown = held.map(|(span, _)| span.range()).chain(digests).chain(as_of.full.iter().cloned());
        for gap in Ids::from_iter(shown).gaps(&Span::ALL.range()) {
            let mut has_records = false;
            rows.scan(Table::Records, (&gap).into(), |_, _: Stored| {
                has_records = true;
                ControlFlow::Break(())
            });
            if !has_records {
                blind.clear((&gap).into());
            }
        }
    }
}
