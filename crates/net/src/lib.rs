//! Identities, invitations and the encrypted transport between nodes.
//!
//! `keys` says who belongs to a ring, `session` seals and opens datagrams, `flow` carries long messages
//! in them, and `transport` puts all that on sockets. `docs/internals/cryptography.md` describes the construction.

mod crypto;
mod emulation;
mod flow;
mod keys;
mod puppet;
mod session;
mod transport;
mod wire;

pub use emulation::{BadLine, DELAY_LINE_ENV, DelayLine, EMULATE_ENV, Emulation, Ports, RegionBy, Wan};
pub use keys::{
    Acquaintance, Authority, AuthorityId, Candidate, Decree, Identity, Invitation, InvitationId,
    KeyFileError, Ledger, Notice, Refusal, RingId, Subject, Terms, Unauthorized,
};
#[doc(hidden)]
pub use puppet::{Cast, Puppet};
pub use transport::{
    Greeting, Hatch, HelloError, Incoming, LineFault, PortMapping, Reachability, Traffic, Transport,
    TransportConfig,
};
pub use wire::{PACKET_LEN_MAX, WIRE_VERSION};
