//! What rows are sorted by.

use serde::{Deserialize, Serialize};

/// A kind of row, and an ID within it. The ID is kept in halves, since a `u128`'s alignment would waste a quarter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(u8, u64, u64);

impl Key {
    pub const MIN: Key = Key(0, 0, 0);
    /// The kind of the rows that the engine writes for itself.
    pub(crate) const OWN_KIND: u8 = u8::MAX;

    /// `kind` must be below 255.
    pub const fn new(kind: u8, id: u128) -> Key {
        Key(kind, (id >> 64) as u64, id as u64)
    }

    pub fn kind(self) -> u8 {
        self.0
    }

    pub fn id(self) -> u128 {
        u128::from(self.1) << 64 | u128::from(self.2)
    }

    pub(crate) fn next(self) -> Key {
        let (id, is_past_kind) = self.id().overflowing_add(1);
        Key::new(self.0.saturating_add(is_past_kind.into()), id)
    }

    /// The first eight bytes, which nearly always tell two hashes apart.
    pub(crate) fn prefix(self) -> u64 {
        u64::from(self.0) << 56 | self.1 >> 8
    }
}
