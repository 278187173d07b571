//! Which archive this node belongs to. Packets carry it, so that two archives never mix.

use crate::context::Context;
use crate::replica::disk::{Barrier, Disk, Meta};
use crate::types::{Lineage, Notice, Span};

pub(crate) struct Archive {
    /// With the batch that stores it.
    lineage: Option<(Lineage, Barrier)>,
    /// Whether this run drew the lineage, as its founder.
    is_founding: bool,
}

impl super::Replica {
    /// A node of this ring's authority has another lineage, so a founder has started twice. If this node is all of its
    /// archive, it is the likely one. It keeps its records, and leaves the rest to an operator.
    pub fn note_other_archive(&mut self) {
        let slots = &mut self.holdings.disk.slots;
        if slots.holds_all_alone() {
            slots.update(Span::ALL, |holding| (holding.blank, holding.suspect) = (true, true));
        }
    }
}

impl Archive {
    pub fn open(cx: &mut Context, disk: &mut Disk) -> Archive {
        let stored = disk.meta(Meta::Lineage);
        let mut archive =
            Archive { lineage: stored.map(|lineage| (lineage, Barrier::default())), is_founding: false };
        match (stored, cx.config.lineage) {
            (Some(lineage), _) => cx.notify(Notice::LineageKnown(lineage)),
            (None, Some(lineage)) => archive.join(disk, lineage),
            (None, None) => {}
        }
        archive
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.lineage.map(|(lineage, _)| lineage)
    }

    pub fn synced_lineage(&self, disk: &Disk) -> Option<Lineage> {
        self.lineage.filter(|(_, barrier)| disk.is_synced(*barrier)).map(|(lineage, _)| lineage)
    }

    /// What packets carry. A founder that told others of a lineage and then lost it would give way to its
    /// own archive. Any other node must say at once, or a restored founder would take it for a recruit.
    pub fn shown_lineage(&self, disk: &Disk) -> Option<Lineage> {
        if self.is_founding { self.synced_lineage(disk) } else { self.lineage() }
    }

    pub fn found(&mut self, cx: &mut Context, disk: &mut Disk) {
        self.set_lineage(disk, Lineage(cx.rng.u64(..)));
        self.is_founding = true;
    }

    /// All that a node can hold before it has a lineage is a founder's empty first roster. The archive
    /// has moved on from that, so it must go before it can grow into a second one.
    pub fn join(&mut self, disk: &mut Disk, lineage: Lineage) {
        disk.slots.clear();
        self.set_lineage(disk, lineage);
    }

    fn set_lineage(&mut self, disk: &mut Disk, lineage: Lineage) {
        disk.set_meta(Meta::Lineage, &lineage);
        self.lineage = Some((lineage, disk.full_barrier()));
    }
}
