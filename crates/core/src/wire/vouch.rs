//! What gets that allow an age add to the wire, from the switch on.

use minicbor::{Decode, Encode};

use super::{RingTime, TimelineName};

/// A moment on the ring's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct AsOf {
    #[n(0)] pub time: RingTime,
    #[n(1)] pub timeline: TimelineName,
}
