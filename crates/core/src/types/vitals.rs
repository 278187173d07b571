//! What a node tells an operator who can't reach its machine.

use minicbor::{Decode, Encode};

use crate::types::{Contact, Release};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Vitals {
    #[n(0)] pub host: HostCondition,
    /// The recent time that the figures below cover.
    #[n(1)] pub seconds: u32,
    #[n(2)] pub requests: RequestCounts,
    /// Those whose writes it has ordered most, and likewise their deletes.
    #[n(3)] pub writers: Vec<Writer>,
    /// Only the transport knows them, and fills them in on the way out.
    #[cbor(n(4), default, skip_if = "Vec::is_empty")] pub guests: Vec<Guest>,
}

/// What only the driver knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct HostCondition {
    #[n(0)] pub used_bytes: u64,
    /// What the disk and its cap leave.
    #[n(1)] pub room_bytes: u64,
    #[n(2)] pub problems: Vec<String>,
    /// The earliest release that it gives a seat.
    #[n(3)] pub release_min: Option<Release>,
    /// The earliest that it talks to.
    #[n(4)] pub oldest_fellow: Option<Release>,
    /// Since the driver last told. The ports count them, as they refuse some themselves.
    #[cbor(skip)] pub new_requests: RequestCounts,
}

/// A status names no more of its node's guests.
pub const GUESTS_MAX: usize = 128;

/// Clients' requests that entered at a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct RequestCounts {
    #[n(0)] pub gets: u64,
    #[n(1)] pub writes: u64,
    #[n(2)] pub failures: u64,
}

impl RequestCounts {
    pub fn plus(self, more: RequestCounts) -> RequestCounts {
        RequestCounts {
            gets: self.gets + more.gets,
            writes: self.writes + more.writes,
            failures: self.failures + more.failures,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Writer {
    /// The node or gateway that the writes entered by.
    #[n(0)] pub entry: Contact,
    #[n(1)] pub puts: u64,
    #[n(2)] pub deletes: u64,
    /// The ID of its invitation. Only the transport knows it, and fills it in on the way out.
    #[n(3)] pub invitation: Option<u64>,
}

/// A node that has called lately, and is not in the table: most often a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Guest {
    #[n(0)] pub contact: Contact,
    #[n(1)] pub invitation: Option<u64>,
    /// Whether it runs a release before [`Release::SWITCH`].
    #[n(2)] pub is_older: bool,
    #[n(3)] pub seconds_ago: u32,
    /// Nodes of 0.5.0 don't tell.
    #[n(4)] pub release: Option<Release>,
}
