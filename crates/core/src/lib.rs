//! Ringkeep's protocol: a Chord ring, and a Paxos register for each key on it.
//!
//! Nothing here does I/O or reads a clock. The real node and the simulator both drive a [`Node`].

pub mod codec;
mod config;
mod context;
mod departure;
mod disk;
mod entry;
mod estates;
mod event;
mod founding;
mod heat;
mod id;
mod links;
mod local;
mod member;
mod message;
mod node;
mod overlay;
mod owner;
mod pace;
mod packet;
mod peer;
mod ranges;
mod recent;
mod request;
mod rereads;
mod resends;
mod roster;
mod routes;
mod status;
mod steward;
mod store;
mod time;
#[cfg(test)]
mod wire_tests;

pub use config::{Config, REPLICAS_DEFAULT, REPLICAS_MAX};
pub use departure::CannotLeave;
pub use disk::decode_set_aside;
pub use event::{Event, Notice, Stop};
pub use founding::{PlacedRange, found_ranges};
pub use id::{Id, Span};
pub use node::Node;
pub use overlay::{Neighbourhood, OverlayMessage, SharedRing};
pub use packet::{Malformed, Message, Packet, Transmit};
pub use peer::{Boot, Contact, Intake, Lineage, NodeKey, Peer, PeerInfo, Sender, place};
pub use request::{
    Answer, Change, Condition, Failure, KEY_LEN_MAX, Located, Page, Record, Request, Response, Ticket,
    VALUE_LEN_MAX, Version, Write, Written,
};
pub use roster::hosts_min;
pub use status::{Counters, RangePhase, RangeStatus, Status};
pub use store::{Batch, Row, Store, StoreError, Table};
pub use time::Time;
