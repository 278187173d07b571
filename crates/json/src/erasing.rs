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

/// Every node that answers is clean if `present` and `unfinished` are empty, and every node if `away` is too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Erased {
    /// The keys that have a record, and so were not erased.
    pub present: Vec<Blob>,
    /// The nodes that hold a key's range or had a copy, and now have none.
    pub done: Vec<Holder>,
    /// The nodes and gateways that answered, and may still have a copy.
    pub unfinished: Vec<Holder>,
    /// The nodes and gateways that did not answer: up to 1,000, and the keys' replicas first.
    pub away: Vec<Peer>,
    /// How many other nodes and gateways have none.
    pub others_done: u64,
    /// How many more are away.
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
