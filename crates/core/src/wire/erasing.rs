//! What nodes tell each other for `erase`'s sake, from the switch of 0.5.1 on.

use minicbor::{Decode, Encode};

use crate::types::{Neighbour, PastErasure};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum ErasureNews {
    /// Of the orders that the sender would pass on.
    #[n(0)] Digest(#[n(0)] u64),
    /// Asks for the orders that have other numbers.
    #[n(1)] Known(#[n(0)] Vec<u64>),
    /// The latest of those.
    #[n(2)] Orders { #[n(0)] digest: u64, #[n(1)] orders: Vec<PastErasure> },
    /// The nodes that the sender's register misses, for its successor to remember too.
    #[n(3)] Gone(#[n(0)] Vec<Neighbour>),
    /// A leaver's last word, with what its register had of nodes that are away. Any node of 0.5.1 may be sent it.
    #[n(4)] Left { #[n(0)] host: String, #[n(1)] away: Vec<Neighbour>, #[n(2)] unregistered: u32 },
}
