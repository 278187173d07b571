//! What the core needs of a disk: an ordered map that takes atomic batches.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::types::{Id, Span, codec};

/// The kinds of row. The numbers are part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Table {
    /// Single facts about this node, such as its archive's lineage and the peers that it remembers.
    Meta = 0,
    /// Rosters, promises, floors and seals, by the first ID of their span.
    Slots = 1,
    /// Digests of runs of records. They are rebuilt at start if there are none.
    Buckets = 2,
    Tombstones = 3,
    /// Records. Kept without the other tables, they count for nothing but spare a copy.
    Records = 4,
    /// Records that a recovery passed over, kept for the operator. See [`crate::decode_set_aside`].
    SetAside = 5,
    /// What a recovery that has yet to be decided would change among the records.
    Drafts = 6,
    /// A damaged store's digests and tombstones, until the first start has checked them against its records.
    SalvagedBuckets = 7,
    SalvagedTombstones = 8,
    /// Records of ranges that have moved away. They count for nothing, in a salvage or a recovery either.
    Cache = 9,
    /// A damaged store's slots, and [what the damage has spared](Row::of_unharmed), until the first start.
    SalvagedSlots = 10,
    Unharmed = 11,
    /// Salvaged digests that the records don't match. A recovery may find the rest in other copies.
    UnmatchedBuckets = 12,
    /// What busy keys' trails have lately dropped, numbered in the order of saving.
    Notes = 13,
    /// Rows that were not as they had been written. Nothing reads them.
    Altered = 14,
}

impl Table {
    /// Where salvage puts each table's rows. It keeps no vote or promise: a missing record under an intact floor would
    /// pass for a delete.
    pub const SALVAGED: [(Table, Table); 10] = [
        (Table::Meta, Table::Meta),
        (Table::Records, Table::Records),
        (Table::SetAside, Table::SetAside),
        (Table::Altered, Table::Altered),
        (Table::Buckets, Table::SalvagedBuckets),
        (Table::Tombstones, Table::SalvagedTombstones),
        (Table::Slots, Table::SalvagedSlots),
        // What a second damage has spared says nothing of the first.
        (Table::SalvagedBuckets, Table::UnmatchedBuckets),
        (Table::UnmatchedBuckets, Table::UnmatchedBuckets),
        (Table::SalvagedTombstones, Table::SalvagedTombstones),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    pub table: Table,
    pub id: Id,
}

/// The IDs of each table that a salvage vouches for, present or absent.
#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Unharmed {
    #[n(0)] pub meta: Vec<Span>,
    #[n(1)] pub slots: Vec<Span>,
    #[n(2)] pub buckets: Vec<Span>,
    #[n(3)] pub records: Vec<Span>,
    #[cbor(n(4), default)] pub tombstones: Vec<Span>,
}

impl Unharmed {
    pub(crate) fn without_records(mut self, ids: &[Id]) -> Unharmed {
        let mut records = rangemap::RangeInclusiveSet::from_iter(self.records.iter().map(|it| it.range()));
        ids.iter().for_each(|id| records.remove(*id..=*id));
        self.records = records.iter().map(Span::from).collect();
        self
    }
}

impl Row {
    /// The row in which a salvage says which IDs of each table are as they were after one batch, the same for all.
    pub fn of_unharmed<I: IntoIterator<Item = RangeInclusive<u128>>>(
        ids: impl Fn(Table) -> I,
    ) -> (Row, Bytes) {
        let span = |ids: RangeInclusive<u128>| Span::new(Id(*ids.start()), Id(*ids.end()));
        let [meta, slots, buckets, records, tombstones] =
            [Table::Meta, Table::Slots, Table::Buckets, Table::Records, Table::Tombstones]
                .map(|table| ids(table).into_iter().map(span).collect());
        let value = codec::encode(&Unharmed { meta, slots, buckets, records, tombstones });
        (Row { table: Table::Unharmed, id: Id::MIN }, value.into())
    }

    /// The row in which it says which IDs' last change it has found. Without it, that is all of them.
    pub fn of_current<I: IntoIterator<Item = RangeInclusive<u128>>>(
        ids: impl Fn(Table) -> I,
    ) -> (Row, Bytes) {
        (Row { table: Table::Unharmed, id: Id::MAX }, Row::of_unharmed(ids).1)
    }
}

/// Rows to write or (`None`) remove, all or none, and synced before [`crate::Node::handle_synced`].
pub type Batch = std::sync::Arc<BTreeMap<Row, Option<Bytes>>>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error("the disk could not be read: {0}")]
    Unreadable(String),
    /// The disk refused, and may work later.
    #[error("the disk failed: {0}")]
    Failed(String),
}

/// The first rows of a span, up to `limit` of them or a little over `len_max` bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub table: Table,
    pub span: Span,
    pub limit: usize,
    pub len_max: usize,
    /// Nobody waits for it, and the rows that follow will be wanted next.
    pub is_background: bool,
}

impl Fetch {
    /// How many a driver carries out at once. The rest wait their turn.
    pub const AT_ONCE: usize = 16;

    pub fn all(span: Span) -> Fetch {
        Fetch::records(span, usize::MAX, usize::MAX)
    }

    pub fn records(span: Span, limit: usize, len_max: usize) -> Fetch {
        Fetch { table: Table::Records, span, limit, len_max, is_background: false }
    }
}

/// Reads of committed rows. A batch that is being committed may show or not.
///
/// A node waits for the device only while it starts. After that it reads what is warm, and has the rest fetched.
pub trait Store: Send {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError>;

    /// Visits a table's rows within `span`, in order, until `visit` breaks.
    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError>;

    /// As [`Store::get`], or `None` if that would wait for the device. What was just fetched must be warm.
    fn get_if_warm(&self, row: Row) -> Option<Result<Option<Bytes>, StoreError>> {
        Some(self.get(row))
    }

    /// As [`Store::scan`], but it ends with `None` where that would wait for the device.
    fn scan_if_warm(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Option<Result<(), StoreError>> {
        Some(self.scan(table, span, visit))
    }
}
