//! Notes that count as gone while their rows still have them, and the hashes of spans that have not changed.
//!
//! So comparing records writes nothing, a full disk compares like any other, and a span is read once for all who ask.

use std::collections::{BTreeMap, BTreeSet};

use super::rows::Printed;
use super::{Disk, Stored};
use crate::types::{Fetch, Id, Record, Span, Sum, Tick};

#[derive(Default)]
pub(super) struct Trimmed {
    /// Every read drops their notes.
    unwritten: BTreeSet<Id>,
    /// By the first IDs of their spans, which don't overlap.
    hashes: BTreeMap<Id, Hashed>,
}

struct Hashed {
    last: Id,
    hash: Sum,
    /// The oldest last tick of a trail that has yet to be trimmed.
    untrimmed: Option<Tick>,
}

impl Trimmed {
    pub fn shown(&self, id: Id, record: Record) -> Record {
        if self.unwritten.contains(&id) { record.without_notes() } else { record }
    }

    /// Returns whether the row that goes had notes which reads did not show.
    pub fn note_write(&mut self, id: Id) -> bool {
        self.forget_hashes(Span::point(id));
        self.unwritten.remove(&id)
    }

    fn forget_hashes(&mut self, span: Span) {
        while let Some((&first, _)) =
            self.hashes.range(..=span.last).next_back().filter(|(_, it)| it.last >= span.first)
        {
            self.hashes.remove(&first);
        }
    }
}

impl Disk {
    /// For as long as this run lasts, or for good once [`Disk::write_trimmed`] has come by.
    pub fn trim(&mut self, id: Id) {
        self.trimmed.forget_hashes(Span::point(id));
        self.trimmed.unwritten.insert(id);
        self.warmed = None;
    }

    /// Leaves the rest of a short span's rows as they are. `None` while they are fetched.
    pub fn write_trimmed(&mut self, span: Span) -> Option<()> {
        if self.trimmed.unwritten.range(span.range()).next().is_none() {
            return Some(());
        }
        let occupied = self.buckets.occupied(span).unwrap_or(span);
        for (id, Printed(old, _)) in self.buckets.guard.records(&mut self.rows, Fetch::all(occupied))?.0 {
            if self.trimmed.unwritten.remove(&id) {
                let new = Stored { record: old.record.without_notes(), ..old };
                self.replace_row(id, Some(&old.record), Some(new));
            }
        }
        Some(())
    }

    pub fn note_hash(&mut self, span: Span, hash: Sum, untrimmed: Option<Tick>) {
        self.trimmed.forget_hashes(span);
        self.trimmed.hashes.insert(span.first, Hashed { last: span.last, hash, untrimmed });
    }

    /// What this run has found for that very span, unless a trail there is now due to be trimmed.
    pub fn known_hash(&self, span: Span, rested_by: Tick) -> Option<Sum> {
        let known = self.trimmed.hashes.get(&span.first).filter(|it| it.last == span.last)?;
        known.untrimmed.is_none_or(|tick| tick > rested_by).then_some(known.hash)
    }
}
