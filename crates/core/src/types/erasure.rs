//! An operator's order that a node is to keep no copy of some deleted keys' values.

use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Id, Mark};

pub const ERASED_KEYS_MAX: usize = 256;
/// A node that hears nobody for so long drops its cache, as `erase` may not know of it if it is a gateway.
pub const TOUCH_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Erasure {
    /// An order that comes again under it only asks how the work is going.
    #[n(0)] pub number: u64,
    #[n(1)] pub ids: Vec<Id>,
    /// For a node that has done the rest, and may since have cached a value from one that had not.
    #[n(2)] pub is_of_memory: bool,
}

/// An order as nodes keep it, and pass it on.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct PastErasure {
    #[n(0)] pub number: u64,
    /// When some node was given it, by that one's wall clock.
    #[n(1)] pub at: Mark,
    #[n(2)] pub ids: Vec<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum ErasureState {
    #[n(0)] Working,
    #[n(1)] Ended(#[n(0)] Erased),
    /// The sender's invitation is read-only.
    #[n(2)] Refused,
}

/// What a node has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Erased {
    /// The rows that it had of ranges that have moved away.
    #[n(0)] pub cached: u32,
    #[n(1)] pub set_aside: u32,
    #[n(2)] pub in_damaged_stores: u32,
    /// Whether it has yet to be sent some key's deletion, and so keeps its record.
    #[n(3)] pub is_behind: bool,
    /// Whether a damaged store has bytes that may be of any key.
    #[n(4)] pub has_nameless_bytes: bool,
}

/// The driver's part: no file may keep a replaced or removed row of those keys, and no damaged store any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wipe {
    pub number: u64,
    /// In order.
    pub ids: Arc<[Id]>,
    /// They may have last copies.
    pub spares_damaged_stores: bool,
}

/// What it found in the damaged stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wiped {
    pub rows: u32,
    pub has_nameless_bytes: bool,
}
