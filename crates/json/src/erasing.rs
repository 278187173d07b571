//! Takedowns.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Blob, Peer};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    /// Up to 256, which have been deleted. With none, the reply only shows that the request would be taken.
    pub keys: Vec<Blob>,
}

/// No copy is left in reach if `present`, `unfinished` and `away` are empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Erased {
    /// The keys that have a record, and so were not erased.
    pub present: Vec<Blob>,
    /// The nodes that hold a key's range or had a copy, and now have none.
    pub done: Vec<Holder>,
    /// The nodes and gateways that answered, and may still have a copy.
    pub unfinished: Vec<Holder>,
    /// The gateways, and the nodes near a key's range, that did not answer or were lost in the last hour.
    pub away: Vec<Peer>,
    /// How many other nodes and gateways have none.
    pub others_done: u64,
    /// How many nodes are away that are too far from every key to have held it in a ring of this size.
    pub others_away: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    pub node: Peer,
    /// The copies that it has erased besides a member's own: of ranges that have moved away.
    pub cached: u32,
    /// Those that were set aside, or altered.
    pub set_aside: u32,
    pub in_damaged_stores: u32,
    /// Why it is unfinished.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}
