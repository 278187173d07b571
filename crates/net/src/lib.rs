//! Identities, invitations and the encrypted transport between nodes.
#![allow(unused_variables)]

mod emulation;
mod wire;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::task::{Context, Poll};
use std::time::SystemTime;
use std::{fmt, io};

pub use emulation::{EMULATE_ENV, Emulation, Ports, RegionBy, Wan};
use ringkeep_core::{Boot, Contact, Id, Lineage, NodeKey, Packet, Sender, Transmit};

/// A key file could not be read or written. The message names the file, the cause and the cure.
#[derive(Debug, thiserror::Error)]
#[error("key file")]
pub struct KeyFileError {}

macro_rules! names {
    ($($name:ident),*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub struct $name([u8; 32]);
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result { todo!() }
        }
        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> { todo!() }
        }
    )*};
}
names!(RingId, InvitationId, AuthorityId);

/// A key that may invite nodes and sign decrees and orders.
pub struct Authority {}

impl Authority {
    /// Its name in a data folder.
    pub const FILE: &str = "authority.key";
    /// The first authority of a new ring.
    pub fn found(replicas: u8) -> Authority {
        todo!()
    }
    /// A further key for the same ring, which counts once [`Decree::AddAuthority`] names it.
    pub fn another(&self) -> Authority {
        todo!()
    }
    pub fn load(path: &Path) -> Result<Authority, KeyFileError> {
        todo!()
    }
    pub fn save(&self, path: &Path) -> Result<(), KeyFileError> {
        todo!()
    }
    pub fn id(&self) -> AuthorityId {
        todo!()
    }
    pub fn ring(&self) -> RingId {
        todo!()
    }
    /// The count that the ring was founded with.
    pub fn replicas(&self) -> u8 {
        todo!()
    }
    pub fn invite(&self, terms: Terms) -> Invitation {
        todo!()
    }
    /// An order that only the node which is running as `boot` accepts.
    pub fn sign_order(&self, boot: Boot, order: &[u8]) -> Vec<u8> {
        todo!()
    }
    /// For [`Transport::publish`] on any node. `known` is that node's [`Transport::notices`].
    pub fn sign_decree(&self, decree: Decree, known: &[Notice]) -> Notice {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    pub replicas: u8,
    pub lineage: Option<Lineage>,
    pub expires: Option<SystemTime>,
}

#[derive(Clone)]
pub struct Invitation {}

impl Invitation {
    pub fn load(path: &Path) -> Result<Invitation, KeyFileError> {
        todo!()
    }
    pub fn save(&self, path: &Path) -> Result<(), KeyFileError> {
        todo!()
    }
    pub fn id(&self) -> InvitationId {
        todo!()
    }
    pub fn ring(&self) -> RingId {
        todo!()
    }
    pub fn terms(&self) -> Terms {
        todo!()
    }
}

/// A node's key and credential. It keeps its own file up to date: the admission and the ring's notices.
pub struct Identity {}

impl Identity {
    /// Its name in a data folder.
    pub const FILE: &str = "node.key";
    /// The ring's first node, which needs nobody to admit it. Writes `path`.
    pub fn found(path: &Path, authority: &Authority) -> Result<Identity, KeyFileError> {
        todo!()
    }
    /// A new node, which its first [`Transport::hello`] admits. Writes `path`.
    pub fn create(path: &Path, invitation: &Invitation) -> Result<Identity, KeyFileError> {
        todo!()
    }
    pub fn load(path: &Path) -> Result<Identity, KeyFileError> {
        todo!()
    }
    pub fn key(&self) -> NodeKey {
        todo!()
    }
    pub fn ring(&self) -> RingId {
        todo!()
    }
    pub fn invitation(&self) -> InvitationId {
        todo!()
    }
    /// The invitation's count, or a higher one that was decreed since.
    pub fn replicas(&self) -> u8 {
        todo!()
    }
    pub fn lineage(&self) -> Option<Lineage> {
        todo!()
    }
    /// Until it is admitted, a node may be created afresh from another invitation.
    pub fn is_admitted(&self) -> bool {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Node(Id),
    /// Every node that joined with it.
    Invitation(InvitationId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decree {
    /// It admits nobody new. Its members stay.
    RevokeInvitation(InvitationId),
    /// The nodes get [`Incoming::Revoked`], and leave.
    Drain(Subject),
    /// Nobody talks to the nodes any more.
    ShutOut(Subject),
    RaiseReplicas(u8),
    AddAuthority(AuthorityId),
    RetireAuthority(AuthorityId),
}

/// A signed decree, which spreads from node to node.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Notice(String);

impl Notice {
    /// `None` if it is from a later version.
    pub fn decree(&self) -> Option<Decree> {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("not signed")]
pub struct Unauthorized {}

pub struct TransportConfig {
    pub identity: Identity,
    pub boot: Boot,
    /// One port number for UDP and TCP. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Without it, the address is `listen`, or what seeds and peers see if that has no IP.
    pub advertise: Option<SocketAddr>,
    /// Bytes a second for bulk traffic.
    pub bulk_rate: Option<u64>,
    /// The file of an [`Emulation`].
    pub emulate: Option<PathBuf>,
}

impl TransportConfig {
    /// Draws a boot, and takes `emulate` from [`EMULATE_ENV`].
    pub fn new(identity: Identity, listen: SocketAddr) -> TransportConfig {
        todo!()
    }
}

#[derive(Debug, PartialEq)]
pub enum Incoming {
    Packet(Sender, Packet),
    /// Peers now see this node at another address.
    AddressChanged(SocketAddr),
    /// This node was revoked, and should leave. Repeated at every start.
    Revoked,
    ReplicasRaised(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// May be this very node.
    pub contact: Contact,
    /// The IP address that the seed saw, with this node's port.
    pub seen_as: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
pub enum HelloError {
    #[error("no answer: {0}")]
    Unreachable(#[from] io::Error),
    /// Asking this seed again is of no use.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("refused")]
pub enum Refusal {
    AnotherRing,
    NotInvited,
    InvitationExpired,
    InvitationRevoked,
    NodeRevoked,
    IncompatibleVersion { ours: u8, theirs: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reachability {
    pub udp: bool,
    pub tcp: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// Of UDP and TCP payloads.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    pub first_contacts: u64,
    /// Datagrams and streams that were not authentic, or were replays.
    pub rejected: u64,
    /// Packets lost to full queues and failed connections.
    pub dropped: u64,
    pub streams_open: u64,
    /// Distinct remote addresses in the last 30 s.
    pub addresses_met: u64,
}

/// A cheap handle (`Send + Sync`). The sockets close when the last clone is dropped.
#[derive(Clone)]
pub struct Transport {}

impl Transport {
    /// Must be called inside a tokio runtime.
    pub fn bind(config: TransportConfig) -> io::Result<Transport> {
        todo!()
    }
    pub fn boot(&self) -> Boot {
        todo!()
    }
    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }
    /// This node's key and its advertised or learned address.
    pub fn contact(&self) -> Contact {
        todo!()
    }
    /// Never waits. What can't be sent is dropped and counted.
    pub fn send(&self, transmit: Transmit) {
        todo!()
    }
    /// Safe to cancel. One task at a time may wait here.
    pub async fn recv(&self) -> Incoming {
        std::future::poll_fn(|cx| self.poll_recv(cx)).await
    }
    pub fn poll_recv(&self, cx: &mut Context<'_>) -> Poll<Incoming> {
        todo!()
    }
    /// Reads straight from the socket.
    pub fn try_recv(&self) -> Option<Incoming> {
        todo!()
    }
    /// Learns a seed's key, and has it admit this node if it is new. Gives up after 5 s. Needs no `recv`.
    pub async fn hello(&self, seed: SocketAddr) -> Result<Greeting, HelloError> {
        todo!()
    }
    /// Has the seed ask other peers to dial this node's address. Needs no `recv`.
    pub async fn check_reachable(&self, seed: SocketAddr) -> Result<Reachability, HelloError> {
        todo!()
    }
    pub fn traffic(&self) -> Traffic {
        todo!()
    }
    /// Returns the order inside what [`Authority::sign_order`] made. Each is accepted once.
    pub fn verify_order(&self, signed: &[u8]) -> Result<Vec<u8>, Unauthorized> {
        todo!()
    }
    pub fn publish(&self, notice: Notice) -> Result<(), Unauthorized> {
        todo!()
    }
    pub fn notices(&self) -> Vec<Notice> {
        todo!()
    }
}
