//! The ring's clock on the wire: how nodes compare it, and how a write is dated by it.

use minicbor::{Decode, Encode};

/// Microseconds on the clock that a ring's nodes keep together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct RingTime(#[n(0)] pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum TimeCheck {
    /// Only a node in doubt gives its `standing`, and only that is answered with `seconded`.
    #[n(0)] Ask { #[n(0)] nonce: u32, #[n(1)] standing: Option<Standing> },
    /// A clock that no peer has yet `set` goes by its machine's wall clock.
    #[n(1)] Tell { #[n(0)] nonce: u32, #[n(1)] time: RingTime, #[n(2)] is_set: bool, #[n(3)] seconded: Option<RingTime> },
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Standing {
    #[n(0)] pub time: RingTime,
    /// The latest time that two hosts are known to have agreed on.
    #[n(1)] pub seconded: RingTime,
}

/// The time from which no node may begin a write. It holds at any node.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Date {
    #[n(0)] pub begin_by: RingTime,
    /// How far off that was for the sender.
    #[n(1)] pub left_ms: u32,
    /// How much sooner the client's time may really end. `None` if the sender is not sure of its clock.
    #[n(2)] pub error_ms: Option<u16>,
}
