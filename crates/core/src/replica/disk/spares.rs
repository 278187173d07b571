//! Which recoveries have taken this node's spare copies into account. Any other may have lost what those have.

use super::rows::Rows;
use super::{Disk, Meta};
use crate::rules::Recoveries;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Id, RosterInfo, Span, Stamp, Table};

/// One that is forgotten has spare copies set aside without need.
const HEEDED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Spares {
    /// The attempts that have read them, or had every write without them, the oldest first. None speaks for another.
    heeded: Vec<(Span, u64)>,
    /// The recoveries that did neither, and that a later one has hidden.
    missed: Recoveries,
    /// The recoveries that this run has seen in rosters which it does not hold.
    seen: Recoveries,
}

impl Spares {
    pub(super) fn load(rows: &mut Rows) -> Spares {
        let [heeded, missed]: [Vec<(Span, u64)>; 2] = [Meta::HeededSpares, Meta::MissedRecoveries]
            .map(|it| rows.get(Table::Meta, it.row()).unwrap_or_default());
        let mut spares = Spares { heeded, ..Spares::default() };
        missed.into_iter().for_each(|(span, epoch)| _ = spares.missed.note(span, epoch));
        spares
    }

    pub fn note_roster(&mut self, span: Span, roster: &RosterInfo) {
        roster.sure_recoveries(span).into_iter().for_each(|(part, epoch)| _ = self.seen.note(part, epoch));
    }

    /// The parts of a recovery's span in which it has not heeded them. Word gives its order's least epoch, and
    /// its roster has one a little higher.
    fn unheeded(&self, span: Span, epoch: u64) -> Vec<Span> {
        let is_same = |heeded| heeded >= epoch && !is_a_recovery_ahead(heeded, epoch);
        span.without_all(self.heeded.iter().filter(|(_, heeded)| is_same(*heeded)).map(|(part, _)| *part))
    }

    /// The latest of those, or of `known`, that has not heeded them.
    pub fn unheeding(&self, id: Id, known: impl Iterator<Item = (Span, u64)>) -> Option<u64> {
        let point = Span::point(id);
        let all = self.seen.within(point).chain(self.missed.within(point)).chain(known);
        all.map(|(_, epoch)| epoch).filter(|epoch| !self.unheeded(point, *epoch).is_empty()).max()
    }
}

impl Disk {
    /// Rosters and word name only a span's latest recovery, so this is the last chance to learn of `earlier` ones.
    pub fn note_heeded(&mut self, span: Span, epoch: u64, earlier: impl Iterator<Item = (Span, u64)>) {
        let heeded = &mut self.spares.heeded;
        if !heeded.contains(&(span, epoch)) {
            heeded.push((span, epoch));
            heeded.drain(..heeded.len().saturating_sub(HEEDED_MAX));
            self.set_meta(Meta::HeededSpares, &self.spares.heeded.clone());
        }
        let spares = &mut self.spares;
        let earlier = earlier.chain(spares.seen.within(span)).filter(|(_, at)| *at < epoch);
        let mut has_news = false;
        for (part, at) in Vec::from_iter(earlier.filter_map(|(part, at)| Some((part.overlap(span)?, at)))) {
            for part in spares.unheeded(part, at) {
                has_news |= spares.missed.note(part, at);
            }
        }
        if has_news {
            self.set_meta(Meta::MissedRecoveries, &Vec::from_iter(self.spares.missed.within(Span::ALL)));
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
