//! The only rosters that come from nothing.

use std::ops::ControlFlow;

use bytes::Bytes;

use crate::context::config::{Config, REPLICAS_MIN};
use crate::placement;
use crate::replica::disk::{Disk, Meta};
use crate::rules::{Holding, Slot};
use crate::types::{
    Batch, Id, Lineage, Peer, Record, Roster, RosterInfo, Row, Span, Stamp, Store, StoreError, Table,
    TickBounds,
};

pub(crate) struct EmptyStore;

impl Store for EmptyStore {
    fn get(&self, _: Row) -> Result<Option<Bytes>, StoreError> {
        Ok(None)
    }

    fn scan(
        &self,
        _: Table,
        _: Span,
        _: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        Ok(())
    }
}

/// A range of a ring that starts out fully formed.
pub struct PlacedRange<'a> {
    pub span: Span,
    /// The ring successor first.
    pub members: &'a [Peer],
    pub records: &'a [Record],
}

/// The rows that make an empty store the first node of a new ring.
///
/// With three replicas or more, it serves nothing and has no lineage until it has three hosts. A lone node waits
/// only if it has seeds, which may be the ring that this very folder has founded before.
pub fn found_ring(config: &Config) -> Batch {
    let lineage = (config.replicas < REPLICAS_MIN && !config.has_seeds)
        .then(|| Lineage(fastrand::Rng::with_seed(config.seed).u64(..)));
    let members = &[Peer::new(config.me.clone())];
    found_ranges(config, lineage, &[PlacedRange { span: Span::ALL, members, records: &[] }])
}

/// The rows of one node of a ring whose ranges are already placed. A simulator starts large rings this way.
pub fn found_ranges(config: &Config, lineage: Option<Lineage>, ranges: &[PlacedRange]) -> Batch {
    let mut disk = Disk::open(Box::new(EmptyStore), config);
    lineage.iter().for_each(|lineage| disk.set_meta(Meta::Lineage, lineage));
    for PlacedRange { span, members, records } in ranges {
        disk.slots.set(*span, first_slot(members, lineage.is_some()));
        for record in *records {
            disk.replace_record(Id::of_key(&record.key), None, Some((Stamp::default(), record.clone())));
        }
    }
    disk.take_batch().unwrap_or_default()
}

fn first_slot(members: &[Peer], serving: bool) -> Slot {
    let (seats, anchor) = (members.to_vec(), members[0].id());
    let orderer = placement::orderers(members)[0];
    let lead = members.iter().position(|member| member == orderer).unwrap_or(0) as u8;
    let roster = Roster::new(
        RosterInfo { anchor, serving, lead, ..RosterInfo::first(seats) }
            .with_ticks(Some(TickBounds::default())),
    );
    Slot::Held(Holding::new(roster, false))
}

/// A founder that has lost its store before it had an archive begins again. That is as safe as a backup of its first
/// day, since founding takes a permit. A lone node needs none, so it must not.
pub(crate) fn regain_first_roster(config: &Config, disk: &mut Disk) {
    let has_lineage = config.lineage.or_else(|| disk.meta(Meta::Lineage)).is_some();
    if config.is_founder && config.replicas >= REPLICAS_MIN && !has_lineage && !disk.slots.holds_any() {
        disk.slots.set(Span::ALL, first_slot(&[Peer::new(config.me.clone())], false));
    }
}
