//! What a hidden node and its relays say to each other, and the envelope round the datagrams that they pass on.

use std::net::SocketAddr;

use minicbor::{Decode, Encode};

/// All but a [`Relaying::Hail`] and its answer count only if they come directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Relaying {
    /// Asks for a lease, or renews it. That also keeps the way through the asker's NAT open.
    #[n(0)]
    Ask {
        /// If not, it only asks whether there is room.
        #[n(0)]
        binds: bool,
        /// The asker is on the ring, and short of relays.
        #[n(1)]
        is_pressing: bool,
    },
    #[n(1)]
    Terms {
        #[n(0)]
        binds: bool,
        /// How many others the relay serves. `None` is a refusal.
        #[n(1)]
        tenants: Option<u8>,
        /// It goes on only until the tenant has found others.
        #[n(2)]
        is_retiring: bool,
    },
    /// Tests whether new flows get through the sender's router.
    #[n(2)]
    Hail {
        #[n(0)]
        is_direct: bool,
    },
    #[n(3)]
    Hailed {
        #[n(0)]
        is_direct: bool,
    },
}

/// What a relay that is short of budget sheds last comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Cargo {
    #[n(0)]
    Short,
    #[n(1)]
    Value,
    #[n(2)]
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Envelope {
    /// For a relay.
    #[n(0)]
    Pass(#[n(0)] Pass),
    /// From the last relay.
    #[n(1)]
    Passed(#[n(0)] Passed),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pass {
    /// The start of the receiver's key.
    #[n(0)]
    pub to: u64,
    #[n(1)]
    pub cargo: Cargo,
    /// Where the sender can be answered directly.
    #[n(2)]
    pub open_port: Option<u16>,
    /// Only a relay's own tenants may say where it is to send.
    #[n(3)]
    pub onward: Option<Onward>,
    /// Where the relay before saw the sender.
    #[n(4)]
    pub origin: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Onward {
    #[n(0)]
    Node(#[n(0)] SocketAddr),
    #[n(1)]
    Relay(#[n(0)] SocketAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Passed {
    /// The first relay vouches for its IP address.
    #[n(0)]
    pub origin: SocketAddr,
    /// Whether the sender can be answered there.
    #[n(1)]
    pub is_open: bool,
    /// The sender's own relay, if there were two.
    #[n(2)]
    pub first_relay: Option<SocketAddr>,
    /// The last relay is short of budget, so an answer had better take another.
    #[n(3)]
    pub is_busy: bool,
}
