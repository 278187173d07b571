//! What a node says about its own state.

use minicbor::{Decode, Encode};

use crate::types::{Id, Lineage, Peer, Vitals};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    #[n(0)]
    pub me: Peer,
    #[n(1)]
    pub lineage: Option<Lineage>,
    #[n(2)]
    pub replicas: u8,
    /// Whether the node takes requests for any key.
    #[n(3)]
    pub ready: bool,
    #[n(4)]
    pub predecessor: Option<Peer>,
    #[n(5)]
    pub successors: Vec<Peer>,
    #[n(6)]
    pub ranges: Vec<RangeStatus>,
    #[n(7)]
    pub leaving: bool,
    /// Whether a sync has been under way for too long.
    #[n(8)]
    pub disk_stalled: bool,
    /// Whether the disk holds records that a recovery passed over.
    #[n(9)]
    pub has_set_aside: bool,
    #[n(10)]
    pub known_peers: u32,
    #[n(11)]
    pub counters: Counters,
    /// Whether a leave has yet to show that no range needs the node. Holding nothing is no proof of that.
    #[cbor(n(12), default)]
    pub leave_waits: bool,
    #[n(13)]
    pub vitals: Option<Vitals>,
    /// Only the node's own driver sees it.
    #[cbor(skip)]
    pub spending: super::Spending,
    /// The latest of the nodes that went in the last hour and are not back, and how many there are in all.
    #[cbor(n(16), default)]
    pub lost: Vec<Lost>,
    #[cbor(n(17), default)]
    pub lost_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Lost {
    #[n(0)]
    pub peer: Peer,
    #[n(1)]
    pub seconds_ago: u32,
    /// Whether it said that it was going.
    #[n(2)]
    pub has_shut_down: bool,
}

/// A range that the node holds a copy of: the IDs after `start`, up to and including `end`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RangeStatus {
    #[n(0)]
    pub start: Id,
    #[n(1)]
    pub end: Id,
    #[n(2)]
    pub keys: u64,
    #[n(3)]
    pub bytes: u64,
    #[n(4)]
    pub tombstones: u64,
    #[cbor(n(5), with = "crate::types::codec::wide")]
    pub digest: u128,
    /// Caught up and a full member, under a working owner, with no move under way.
    #[n(6)]
    pub settled: bool,
    #[n(7)]
    pub phase: RangePhase,
    #[n(8)]
    pub epoch: u64,
    /// The roster, each member as it was when seated. One with another boot has restarted since.
    #[n(9)]
    pub members: Vec<Peer>,
    /// Whether this node orders the range's writes.
    #[n(10)]
    pub owning: bool,
    /// With [`RangePhase::NoQuorum`], the members that don't answer.
    #[n(11)]
    pub waiting_for: Vec<Peer>,
    /// With that phase, what is known of those that do.
    #[n(12)]
    pub stall: Option<Stall>,
}

/// Why the members that answer are no quorum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stall {
    #[n(0)]
    pub blank: Vec<Peer>,
    /// Those whose disks look intact, and may be old.
    #[n(1)]
    pub restarted: Vec<Peer>,
    /// Whether they hold every write that their roster acknowledged, if none of those disks is old.
    #[n(2)]
    pub has_every_write: bool,
    /// Whether this copy is blank or hollow. If every copy is, they lack the writes from before their roster.
    #[cbor(n(3), default)]
    pub lacks_records: bool,
}

/// In order of how much attention each deserves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum RangePhase {
    #[n(0)]
    Settled,
    /// Its roster or its owner is changing, or another member is catching up.
    #[n(1)]
    Moving,
    /// This node is still receiving its records.
    #[n(2)]
    Copying,
    /// It has moved on, and this copy goes once the new members have theirs.
    #[n(3)]
    HandingOver,
    /// The ring has never had three hosts.
    #[n(4)]
    Founding,
    #[n(5)]
    NoQuorum,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Counters {
    /// Rosters that this node sealed and installed.
    #[n(0)]
    pub roster_changes: u64,
    /// Claims that it won, by takeover or handover.
    #[n(1)]
    pub claims: u64,
    #[n(2)]
    pub copied_bytes_sent: u64,
    #[n(3)]
    pub copied_bytes_received: u64,
    /// Gets that needed more than one round of reads.
    #[n(4)]
    pub slow_gets: u64,
    #[n(5)]
    pub redirected_writes: u64,
    #[n(6)]
    pub finger_lookups: u64,
    /// The time by which it has put off its upkeep, for want of a processor.
    #[cbor(n(7), default)]
    pub slowed_ms: u64,
}
