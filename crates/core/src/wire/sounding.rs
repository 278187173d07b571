//! How a node tries its line, and asks others about theirs.

use bytes::Bytes;
use minicbor::{Decode, Encode};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Sounding {
    /// To be sent straight back.
    #[n(0)] Call { #[n(0)] tag: u64, #[cbor(n(1), with = "crate::types::codec::blob")] ballast: Bytes },
    #[n(1)] Echo { #[n(0)] tag: u64, #[cbor(n(1), with = "crate::types::codec::blob")] ballast: Bytes },
    /// Asks whether the receiver's line is well. Only one that is replies.
    #[n(2)] AreYouWell { #[n(0)] is_choked: bool },
    /// The sender has just passed a trial, in so long. An uplink `is_swift` if the ballast hardly queued in it.
    #[n(3)] Well { #[n(0)] took_ms: u16, #[n(1)] is_swift: bool },
}
