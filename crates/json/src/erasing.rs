//! Takedowns.

use ringkeep_core::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Blob, Peer, RingId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Erase {
    /// Up to 65,536, which have been deleted. With none, the reply only shows that the request would be taken.
    pub keys: Vec<Blob>,
}

impl Erase {
    /// Release 0.5.0 takes 256.
    pub const KEYS_MAX: usize = 1 << 16;
}

impl Peer {
    /// No recovery has this number.
    pub const NOT_YET_RECOVERED: u32 = 0;

    /// Stands for any node that was forgotten before the recovery of that number.
    pub fn stand_in(recovery: u32) -> Peer {
        Peer { id: RingId(Id(recovery.into())), addr: String::new(), host: String::new() }
    }

    pub fn is_stand_in(&self) -> bool {
        u32::try_from(self.id.0.0).is_ok_and(|recovery| Peer::stand_in(recovery) == *self)
    }

    /// Whether it stands for any node that was forgotten with a range that still has no quorum.
    pub fn awaits_recovery(&self) -> bool {
        *self == Peer::stand_in(Peer::NOT_YET_RECOVERED)
    }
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
    /// The nodes and gateways that did not answer: up to 1,000, and the keys' replicas first. After a recovery, one
    /// whose ID begins with 24 zeros stands for any that the ring has forgotten, until it is revoked. One whose ID is
    /// all zeros does so while a range has no quorum, and can't be revoked.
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
