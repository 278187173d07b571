//! What gets that allow an age add to the wire, from the switch on.

use minicbor::{Decode, Encode};

use super::{Content, RingTime, Route, TimelineName};
use crate::types::{Id, Record, Span, Version, codec};

/// A moment on the ring's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct AsOf {
    #[n(0)] pub time: RingTime,
    #[n(1)] pub timeline: TimelineName,
}

/// Each key of the span had, at some moment from `as_of` on, its record in the state with that digest. With no time it
/// is a notice: that may yet be said, so the state should be kept.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Vouch {
    #[n(0)] pub span: Span,
    #[n(1)] pub epoch: u64,
    #[cbor(n(2), with = "codec::wide")] pub digest: u128,
    #[n(3)] pub as_of: Option<AsOf>,
}

/// Asks a member or a hub for a state that a key has lately had.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Peek {
    #[n(0)] pub tag: u64,
    #[n(1)] pub id: Id,
    #[n(2)] pub max_age_ms: u32,
    /// The rest are as in a [`Read`](super::Read). Without `readers`, the asker has a hub to turn to.
    #[n(3)] pub assumed: u32,
    #[n(4)] pub len_max: u32,
    #[n(5)] pub readers: Option<u16>,
    #[n(6)] pub have: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Peeked {
    #[n(0)] pub tag: u64,
    #[n(1)] pub glimpse: Glimpse,
    /// While the key is hot, as in a [`Grant`](super::Grant).
    #[n(2)] pub direct: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Glimpse {
    /// `record` is left out if the asker has it, or it is too long.
    #[n(0)] Vouched { #[n(0)] as_of: AsOf, #[n(1)] elapsed_ms: u32, #[n(2)] content: Content, #[n(3)] record: Option<Record> },
    /// From a member with no state that is young enough. The others likely have none either.
    #[n(1)] Unvouched,
    /// From a hub, a busy member, or a node that is none.
    #[n(2)] Elsewhere(#[n(0)] Option<Box<Route>>),
}
