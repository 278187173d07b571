//! For each stretch of IDs, a stamp that its keys are as new as, the absent ones too.
//!
//! A floor says that of a full copy, and is void once a row may have been lost. So each bucket's row has these stamps
//! beside its digest. Wherever the records still match the digest, the stamps still hold. Only a recovery reads them.

mod blind;
mod salvage;

use std::collections::BTreeMap;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use self::blind::BlindSpots;
use super::rows::Rows;
use super::{Drafts, Slots};
use crate::rules::{Holding, Slot};
use crate::types::{Id, Span, Stamp, Summary, Table, kept};

#[derive(Default)]
pub(super) struct AsOf {
    stamps: RangeInclusiveMap<Id, Stamp>,
    /// Where they followed the floors, at the last batch.
    full: RangeInclusiveSet<Id>,
    /// Where the buckets' rows have yet to show that the copy is full.
    pub unsaved: RangeInclusiveSet<Id>,
    /// The rows of [`Table::UnmatchedBuckets`], and those that the next batch removes.
    unmatched: BTreeMap<Id, BucketRow>,
    spent: Vec<Id>,
    blind: BlindSpots,
}

/// A row of [`Table::Buckets`]. Release 0.3.0 reads and writes only the summary.
pub(super) struct BucketRow {
    pub summary: Summary,
    /// The last ID of each part, up to the bucket's own, since the next bucket's row may be lost. Empty if none has a stamp.
    parts: Vec<(Id, Option<Stamp>)>,
    /// For an unmatched row, whether salvage found it of the same batch as the unharmed records.
    is_unharmed: bool,
    /// And whether it is the last that was written.
    is_current: bool,
    /// And whether its records were all there, and not as it had them.
    is_altered: bool,
}

impl<C> Encode<C> for BucketRow {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.encode(self.summary)?.encode(&self.parts)?;
        if self.is_unharmed || self.is_current || self.is_altered {
            e.bool(self.is_unharmed)?.bool(self.is_current)?;
        }
        if self.is_altered {
            e.bool(true)?;
        }
        Ok(())
    }
}

impl<'b, C> Decode<'b, C> for BucketRow {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<BucketRow, decode::Error> {
        let summary = d.decode()?;
        Ok(BucketRow {
            summary,
            parts: if d.position() < d.input().len() { d.decode()? } else { Vec::new() },
            is_unharmed: d.position() < d.input().len() && d.bool()?,
            is_current: d.bool().unwrap_or(false),
            is_altered: d.bool().unwrap_or(false),
        })
    }
}

impl BucketRow {
    /// `None` if it has no stamp.
    fn span(&self, first: Id) -> Option<Span> {
        self.parts.last().filter(|(last, _)| first <= *last).map(|(last, _)| Span::new(first, *last))
    }

    pub fn stamps(&self, first: Id) -> impl Iterator<Item = (Span, Stamp)> {
        let firsts = [first].into_iter().chain(self.parts.iter().map(|(last, _)| last.next()));
        let parts = firsts.zip(&self.parts).filter(|(first, (last, _))| first <= last);
        parts.filter_map(|(first, (last, stamp))| Some((Span::new(first, *last), (*stamp)?)))
    }
}

/// A seal of 0.3.0's recovery has a floor that is no quorum's work. A draft changes records under an old floor.
fn full_floor(span: Span, held: &Holding, drafts: &Drafts) -> Option<Stamp> {
    let is_sound = !held.seal_state.is_under_recovery() && !held.roster.is_founders_first();
    (!held.hollow && is_sound && drafts.within(span).next().is_none()).then_some(held.floor)
}

impl AsOf {
    pub fn new(rows: &mut Rows, stamps: impl IntoIterator<Item = (Span, Stamp)>) -> AsOf {
        let stamps = RangeInclusiveMap::from_iter(stamps.into_iter().map(|(span, it)| (span.range(), it)));
        let unmatched = rows.load(Table::UnmatchedBuckets);
        AsOf {
            full: stamps.iter().map(|(span, _)| span.clone()).collect(),
            stamps,
            unmatched,
            blind: BlindSpots::load(rows),
            ..AsOf::default()
        }
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = (Span, Stamp)> {
        let overlapping = self.stamps.overlapping(span.range());
        overlapping.filter_map(move |(part, stamp)| Some((span.overlap(part.into())?, *stamp)))
    }

    pub fn is_bound(&self, id: Id) -> bool {
        self.stamps.get(&id) != self.stamps.get(&id.previous())
    }

    /// Call it when a key takes its state of some stamp. The rest of its bucket goes too, so that the stretches stay few.
    pub fn note_change(&mut self, id: Id, at: Stamp, bucket: impl FnOnce() -> Span) {
        if let Some((&first, row)) = self.unmatched.range(..=id).next_back()
            && row.stamps(first).any(|(part, as_of)| part.contains(id) && at < as_of)
        {
            self.unmatched.remove(&first);
            self.spent.push(first);
        }
        if let Some((span, _)) = self.stamps.get_key_value(&id).filter(|(_, as_of)| at < **as_of)
            && let Some(void) = bucket().overlap(span.into())
            && kept("an-older-state-voids-its-buckets-stamp")
        {
            self.stamps.remove(void.range());
        }
    }

    pub fn follow_floors(&mut self, slots: &Slots, drafts: &Drafts) {
        let was_full = std::mem::take(&mut self.full);
        for (span, held) in slots.held(Span::ALL) {
            if let Some(floor) = full_floor(span, held, drafts) {
                self.stamps.insert(span.range(), floor);
                self.full.insert(span.range());
                self.blind.clear(span);
                self.unsaved.extend(was_full.gaps(&span.range()));
            }
        }
        if self.blind.within(Span::ALL).next().is_some() {
            let retired =
                slots.parts(Span::ALL).into_iter().filter(|(_, it)| matches!(it, Some(Slot::Fence(1..))));
            retired.for_each(|(span, _)| self.blind.clear(span));
        }
        let is_full = |bucket: Span| self.full.gaps(&bucket.range()).next().is_none();
        let outdone = self.unmatched.extract_if(.., |first, row| row.span(*first).is_none_or(is_full));
        self.spent.extend(outdone.map(|(first, _)| first));
    }

    pub fn write_changes(&mut self, rows: &mut Rows) {
        self.spent.drain(..).for_each(|first| rows.remove(Table::UnmatchedBuckets, first));
        self.blind.write_changes(rows);
    }

    pub fn row(&self, bucket: Span, summary: Summary) -> BucketRow {
        let mut parts = Vec::from_iter(self.within(bucket).map(|(part, stamp)| (part.last, Some(stamp))));
        if !parts.is_empty() {
            parts.extend(self.stamps.gaps(&bucket.range()).map(|gap| (*gap.end(), None)));
            parts.sort();
        }
        BucketRow { summary, parts, is_unharmed: false, is_current: false, is_altered: false }
    }
}
