//! The order of two reads of one key.

use minicbor::{Decode, Encode};

use crate::types::Ballot;

/// When an orderer read its own copy. Under one ballot that copy only moves forward, so a later read has no earlier state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Rank {
    #[n(0)] ballot: Ballot,
    #[n(1)] read_at: u64,
}

impl Rank {
    pub fn new(ballot: Ballot, read_at: u64) -> Rank {
        Rank { ballot, read_at }
    }

    /// Whether this read is known to have found the other's state, or a later one.
    pub fn follows(self, other: Rank) -> bool {
        self.ballot == other.ballot && self.read_at >= other.read_at
    }
}
