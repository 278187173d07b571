//! A lane's memory of who should hold each range. To work that out reads two dozen records, which in a large ring are cold.

use rustc_hash::FxHashMap;

use crate::types::{Id, Peer};

pub(crate) struct Placement {
    pub members: Vec<Peer>,
    /// The last of the nodes that they were chosen from.
    pub last: Id,
    /// Of the table, from the range's successor to that node.
    pub sum: u64,
}

/// By each range's successor.
pub(crate) type Placements = FxHashMap<Id, Placement>;
