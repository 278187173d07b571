//! For each stretch of IDs, a stamp that its keys are as new as, the absent ones too.
//!
//! A floor says that of a full copy, and is void once a row may have been lost. So each bucket's row has these stamps
//! beside its digest. Wherever the records still match the digest, the stamps still hold. Only a recovery reads them.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use super::buckets::read_summary;
use super::rows::Rows;
use super::{Drafts, Slots, Stored};
use crate::types::{Id, Span, Stamp, Summary, Table, kept};

#[derive(Default)]
pub(super) struct AsOf {
    stamps: RangeInclusiveMap<Id, Stamp>,
    /// Where they followed the floors, at the last batch.
    full: RangeInclusiveSet<Id>,
    /// Where the buckets' rows have yet to show that the copy is full.
    pub unsaved: RangeInclusiveSet<Id>,
}

/// A row of [`Table::Buckets`]. Release 0.3.0 reads and writes only the summary.
pub(super) struct BucketRow {
    pub summary: Summary,
    /// The last ID of each part, up to the bucket's own, since the next bucket's row may be lost. Empty if none has a stamp.
    parts: Vec<(Id, Option<Stamp>)>,
}

impl<C> Encode<C> for BucketRow {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.encode(self.summary)?.encode(&self.parts)?.ok()
    }
}

impl<'b, C> Decode<'b, C> for BucketRow {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<BucketRow, decode::Error> {
        let summary = d.decode()?;
        Ok(BucketRow {
            summary,
            parts: if d.position() < d.input().len() { d.decode()? } else { Vec::new() },
        })
    }
}

impl BucketRow {
    pub fn stamps(&self, first: Id) -> impl Iterator<Item = (Span, Stamp)> {
        let firsts = [first].into_iter().chain(self.parts.iter().map(|(last, _)| last.next()));
        let parts = firsts.zip(&self.parts).filter(|(first, (last, _))| first <= last);
        parts.filter_map(|(first, (last, stamp))| Some((Span::new(first, *last), (*stamp)?)))
    }
}

/// Visits each row of a table, and removes it.
fn drain<T: for<'a> Decode<'a, ()>>(rows: &mut Rows, table: Table, mut visit: impl FnMut(&mut Rows, Id, T)) {
    for (id, row) in rows.load(table) {
        rows.remove(table, id);
        visit(rows, id, row);
    }
}

impl AsOf {
    pub fn new(stamps: impl IntoIterator<Item = (Span, Stamp)>) -> AsOf {
        let stamps = RangeInclusiveMap::from_iter(stamps.into_iter().map(|(span, it)| (span.range(), it)));
        AsOf { full: stamps.iter().map(|(span, _)| span.clone()).collect(), stamps, ..AsOf::default() }
    }

    /// What a damaged store's tombstones and digests still prove. Each row may be of another time than the next.
    pub fn salvage(rows: &mut Rows) -> AsOf {
        let mut proven = Vec::new();
        drain(rows, Table::SalvagedTombstones, |rows, id, deleted: Stamp| {
            let date = rows.get(Table::Records, id).map(|stored: Stored| stored.date());
            // Such a record is back only because the row that removed it is lost.
            if date.is_some_and(|date| Stamp::salvaged() < date && date < deleted) {
                rows.remove(Table::Records, id);
            } else if date.is_some() {
                return;
            }
            proven.push((Span::point(id), deleted));
        });
        drain(rows, Table::SalvagedBuckets, |rows, first, row: BucketRow| {
            let Some((last, _)) = row.parts.last().filter(|(last, _)| first <= *last) else { return };
            if read_summary(rows, Span::new(first, *last)) == row.summary
                || !kept("only-a-whole-bucket-denies-keys")
            {
                proven.extend(row.stamps(first));
            }
        });
        proven.sort_by_key(|(_, stamp)| *stamp);
        AsOf::new(proven)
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
        if let Some((span, _)) = self.stamps.get_key_value(&id).filter(|(_, as_of)| at < **as_of)
            && let Some(void) = bucket().overlap(span.into())
            && kept("an-older-state-voids-its-buckets-stamp")
        {
            self.stamps.remove(void.range());
        }
    }

    /// A seal of 0.3.0's recovery has a floor that is no quorum's work. A draft changes records under an old floor.
    pub fn follow_floors(&mut self, slots: &Slots, drafts: &Drafts) {
        let was_full = std::mem::take(&mut self.full);
        for (span, held) in slots.held(Span::ALL) {
            let is_sound = !held.seal_state.is_under_recovery() && !held.roster.is_founders_first();
            if !held.hollow && is_sound && drafts.within(span).next().is_none() {
                self.stamps.insert(span.range(), held.floor);
                self.full.insert(span.range());
                self.unsaved.extend(was_full.gaps(&span.range()));
            }
        }
    }

    pub fn row(&self, bucket: Span, summary: Summary) -> BucketRow {
        let mut parts = Vec::from_iter(self.within(bucket).map(|(part, stamp)| (part.last, Some(stamp))));
        if !parts.is_empty() {
            parts.extend(self.stamps.gaps(&bucket.range()).map(|gap| (*gap.end(), None)));
            parts.sort();
        }
        BucketRow { summary, parts }
    }
}
