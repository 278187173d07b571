//! What a damaged store still proves. Each row may be of another time than the next, unless both are unharmed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use minicbor::Decode;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use super::blind::Losses;
use super::{AsOf, BucketRow, full_floor};
use crate::replica::disk::altered::Altered;
use crate::replica::disk::buckets::read_summary;
use crate::replica::disk::rows::Rows;
use crate::replica::disk::{Disk, Drafts, Meta, Stored};
use crate::rules::Slot;
use crate::rules::recovery::doubts::Blindness;
use crate::rules::recovery::shortfall::Shortfall;
use crate::types::{Id, Row, Span, Stamp, Table, Unharmed, codec, kept};

/// Removes a table's rows, and returns them.
fn drain<T: for<'a> Decode<'a, ()>>(rows: &mut Rows, table: Table) -> BTreeMap<Id, T> {
    let all = rows.load(table);
    all.keys().for_each(|id| rows.remove(table, *id));
    all
}

/// The floors and the buckets' stamps that are unharmed, wherever the records are too. The latest come last.
/// It marks those buckets.
fn spared_stamps(
    rows: &mut Rows,
    unharmed: Unharmed,
    found_slots: &BTreeMap<Id, (Id, Slot)>,
    buckets: &mut BTreeMap<Id, BucketRow>,
) -> Vec<(Span, Stamp)> {
    let Unharmed { meta, slots, buckets: digests, records, .. } = unharmed;
    let [meta, slots, digests, mut records] = [meta, slots, digests, records]
        .map(|spans| RangeInclusiveSet::from_iter(spans.iter().map(|it| it.range())));
    if !kept("only-unharmed-keys-go-by-the-floor") {
        records.insert(Span::ALL.range());
    }
    let is_spared =
        |ids: &RangeInclusiveSet<Id>, id| ids.contains(&id) || !kept("only-an-unharmed-floor-dates-keys");
    let drafts = meta.contains(&Meta::Pledges.row()).then(|| Drafts::load(rows, false));
    let floor = |(&first, (last, slot)): (&Id, &(Id, Slot))| {
        let span = (first <= *last && is_spared(&slots, first)).then(|| Span::new(first, *last))?;
        Some((span, full_floor(span, slot.holding()?, drafts.as_ref()?)?))
    };
    let mut stamps = Vec::from_iter(found_slots.iter().filter_map(floor));
    buckets.iter_mut().for_each(|(first, row)| row.is_unharmed = is_spared(&digests, *first));
    let buckets = buckets.iter().filter(|(_, row)| row.is_unharmed);
    stamps.extend(buckets.flat_map(|(first, row)| row.stamps(*first)));
    stamps.sort_by_key(|(_, stamp)| *stamp);
    let spared = |(span, stamp): (Span, Stamp)| {
        records.overlapping(span.range()).filter_map(move |part| Some((span.overlap(part.into())?, stamp)))
    };
    stamps.into_iter().flat_map(spared).collect()
}

/// Keeps each slot that no rule could have left beside its rows. Its promise would otherwise go, and with it all that
/// shows this disk to be altered.
fn keep_impossible_slots(
    rows: &mut Rows,
    slots: &BTreeMap<Id, (Id, Slot)>,
    losses: &Losses,
    altered: &mut Altered,
) {
    let generation: Option<u32> = rows.get(Table::Meta, Meta::Generation.row());
    let tombstones: BTreeMap<Id, Stamp> = rows.load(Table::SalvagedTombstones);
    for (&first, (last, slot)) in slots.iter().filter(|(first, (last, _))| *first <= last) {
        let span = Span::new(first, *last);
        let Some(held) = slot.holding().filter(|_| losses.spare_slots(span)) else { continue };
        let mut ballot = tombstones.range(span.range()).map(|(_, it)| it.ballot).max().unwrap_or_default();
        rows.scan(Table::Records, span, |_, stored: Stored| {
            if Some(stored.generation) == generation {
                ballot = ballot.max(stored.stamp.ballot);
            }
            ControlFlow::Continue(())
        });
        if (ballot > held.promised || !held.is_possible()) && kept("salvage-keeps-an-impossible-slot") {
            altered.keep_digest(rows, first, codec::encode(slot).into());
        }
    }
}

impl Row {
    /// It shows that a store has set records aside, even if damage has taken them all.
    pub fn of_set_aside_turn() -> Row {
        Row { table: Table::Meta, id: Meta::SetAsideTurn.row() }
    }

    /// It has what an earlier salvage may have lost.
    pub fn of_blind_spots() -> Row {
        Row { table: Table::Meta, id: Meta::BlindSpots.row() }
    }
}

impl AsOf {
    pub fn salvage(rows: &mut Rows, altered: &mut Altered) -> AsOf {
        let lost = &altered.sift(rows);
        let mut buckets = drain(rows, Table::SalvagedBuckets);
        let (mut reports, slots) = (drain(rows, Table::Unharmed), drain(rows, Table::SalvagedSlots));
        let [unharmed, current]: [Option<Unharmed>; 2] = [Id::MIN, Id::MAX].map(|id| reports.remove(&id));
        let mut losses = current.map(Losses::beside).unwrap_or_default();
        losses.add_records(lost);
        keep_impossible_slots(rows, &slots, &losses, altered);
        let unharmed = unharmed.unwrap_or_default().without_records(lost);
        let mut proven = spared_stamps(rows, unharmed, &slots, &mut buckets);
        let spared = RangeInclusiveMap::from_iter(proven.iter().map(|(span, stamp)| (span.range(), *stamp)));
        for (id, deleted) in drain::<Stamp>(rows, Table::SalvagedTombstones) {
            let date = rows.get(Table::Records, id).map(|stored: Stored| stored.date());
            // Such a record is back only because the row that removed it is lost.
            let is_back =
                |date| Stamp::salvaged() < date && date < deleted && spared.get(&id) < Some(&deleted);
            if date.is_none_or(is_back) {
                date.inspect(|_| rows.remove(Table::Records, id));
                proven.push((Span::point(id), deleted));
            }
        }
        let earlier = drain(rows, Table::UnmatchedBuckets).into_iter().map(|it| (it, false));
        for ((first, mut row), is_own) in earlier.chain(buckets.into_iter().map(|it| (it, true))) {
            let Some(bucket) = row.span(first) else { continue };
            let found = read_summary(rows, bucket);
            let is_whole = found == row.summary || !kept("only-a-whole-bucket-denies-keys");
            if is_own {
                let is_all_there = found.count == row.summary.count && losses.spare(bucket);
                row.is_altered = !is_whole && is_all_there && row.summary.sum != 0;
                if row.is_altered {
                    altered.keep_digest(rows, first, codec::encode(&row).into());
                }
                losses.note_digest(rows, bucket, &mut row, is_whole);
            }
            if is_whole {
                proven.extend(row.stamps(first));
            } else {
                rows.put(Table::UnmatchedBuckets, first, &row);
            }
        }
        proven.sort_by_key(|(_, stamp)| *stamp);
        let mut as_of = AsOf::new(rows, proven);
        losses.mark(rows, &slots, &mut as_of);
        as_of
    }

    fn unmatched(&self, span: Span) -> impl Iterator<Item = (Span, &BucketRow)> {
        let rows =
            self.unmatched.range(..=span.last).filter_map(|(first, row)| Some((row.span(*first)?, row)));
        rows.filter(move |(bucket, _)| span.first <= bucket.last)
    }
}

impl Disk {
    pub fn blind_spots(&self, span: Span) -> impl Iterator<Item = (Span, Blindness)> {
        self.buckets.as_of.blind.within(span)
    }

    /// The stamps that a recovery could prove in a span, alone or with other copies' records, in order.
    pub fn provable(&self, span: Span) -> Vec<(Span, Stamp)> {
        let unmatched = self.buckets.as_of.unmatched(span).flat_map(|(bucket, row)| row.stamps(bucket.first));
        let unmatched = unmatched.filter_map(|(part, stamp)| Some((span.overlap(part)?, stamp)));
        let mut all = Vec::from_iter(self.as_of(span).chain(unmatched));
        all.sort_by_key(|(part, _)| part.first);
        all
    }

    /// How many unmatched digests cover all of a span. Those of different salvages may overlap.
    pub fn digests_over(&self, span: Span) -> usize {
        self.buckets.as_of.unmatched(span).filter(|(bucket, _)| bucket.covers(span)).count()
    }

    #[cfg(test)]
    pub fn add_unmatched_digest(&mut self, bucket: Span) {
        let parts = vec![(bucket.last, Some(Stamp::first(2)))];
        let row = BucketRow {
            summary: Default::default(),
            parts,
            is_unharmed: false,
            is_current: false,
            is_altered: false,
        };
        self.buckets.as_of.unmatched.insert(bucket.first, row);
    }

    /// The salvaged buckets in which some record had been altered.
    pub fn altered_buckets(&self, span: Span) -> Vec<Span> {
        self.buckets
            .as_of
            .unmatched(span)
            .filter(|(_, row)| row.is_altered)
            .map(|(bucket, _)| bucket)
            .collect()
    }

    /// What the first few unmatched digests that reach into a span lack now. `None` while records are fetched.
    pub fn shortfalls(&mut self, span: Span, limit: usize) -> Option<Vec<Shortfall>> {
        let whole = |(bucket, row): (Span, &BucketRow)| Shortfall {
            bucket,
            missing: row.summary.digest,
            count: row.summary.count,
            live: row.summary.live(),
            graves: row.summary.graves,
            is_unharmed: row.is_unharmed,
            is_current: row.is_current,
            stamps: row.stamps(bucket.first).collect(),
        };
        let mut all = Vec::from_iter(self.buckets.as_of.unmatched(span).take(limit).map(whole));
        for it in &mut all {
            let held = self.summary(it.bucket)?;
            (it.missing, it.count) =
                (it.missing.wrapping_sub(held.digest), it.count.saturating_sub(held.count));
        }
        Some(all)
    }
}
