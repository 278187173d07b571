//! Which recoveries have taken this node's spare copies into account. Any other may have lost what those have.

use super::rows::Rows;
use super::{Disk, Meta};
use crate::rules::Recoveries;
use crate::types::{Id, RosterInfo, Span, Stamp, Table};

#[derive(Default)]
pub(crate) struct Spares {
    /// The latest attempt that has read them, or had every write without them.
    heeded: Recoveries,
    /// The recoveries that this run has seen in rosters which it does not hold.
    seen: Recoveries,
}

impl Spares {
    pub(super) fn load(rows: &mut Rows) -> Spares {
        let saved: Vec<(Span, u64)> = rows.get(Table::Meta, Meta::HeededSpares.row()).unwrap_or_default();
        let mut spares = Spares::default();
        saved.into_iter().for_each(|(span, epoch)| _ = spares.heeded.note(span, epoch));
        spares
    }

    pub fn note_roster(&mut self, span: Span, roster: &RosterInfo) {
        roster.sure_recoveries(span).into_iter().for_each(|(part, epoch)| _ = self.seen.note(part, epoch));
    }

    /// The latest of those, or of `known`, unless it has heeded them.
    pub fn unheeding(&self, id: Id, known: impl Iterator<Item = (Span, u64)>) -> Option<u64> {
        let latest = self.seen.within(Span::point(id)).chain(known).map(|(_, epoch)| epoch).max()?;
        self.heeded.within(Span::point(id)).all(|(_, heeded)| heeded < latest).then_some(latest)
    }
}

impl Disk {
    pub fn note_heeded(&mut self, span: Span, epoch: u64) {
        if self.spares.heeded.note(span, epoch) {
            self.set_meta(Meta::HeededSpares, &Vec::from_iter(self.spares.heeded.within(Span::ALL)));
        }
    }

    /// For each record of a short span, the latest stamp at which its key is known to have had that state.
    pub fn dates(&mut self, span: Span) -> Option<Vec<Option<Stamp>>> {
        let cells = self.dated_cells(span)?.into_iter().filter(|(_, (cell, _))| cell.record.is_some());
        let dates = cells.map(|(id, (cell, date))| {
            let as_of = self.as_of(Span::point(id)).map(|(_, stamp)| stamp);
            as_of.chain(date).chain([cell.stamp]).max().filter(|date| *date > Stamp::salvaged())
        });
        Some(dates.collect())
    }
}
