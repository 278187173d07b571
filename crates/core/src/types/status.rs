//! What a node says about its own state.

use minicbor::{Decode, Encode};

use crate::types::{Contact, Id, Lineage, Peer, Progress, Roster, Span, Vitals};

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
    /// Whether a sync, or every read that the node can make at once, has been under way for too long.
    #[n(8)]
    pub disk_stalled: bool,
    /// Whether the disk holds records that a recovery passed over.
    #[n(9)]
    pub has_set_aside: bool,
    #[n(10)]
    pub known_peers: u32,
    /// Whether its table has room for the whole ring. Only the node's own driver sees it.
    #[cbor(skip)]
    pub knows_all_peers: bool,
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
    #[n(20)]
    pub stock: Stock,
    /// The nearest nodes that left for good in that hour, and their incarnations. One that missed that has them as lost.
    #[cbor(n(21), default)]
    pub left: Vec<(Id, u64)>,
    /// How many of its records were not as they had been written, and are set aside.
    #[cbor(n(23), default, skip_if = "crate::types::codec::is_zero")]
    pub altered: u64,
    /// The nodes that have been next to it, however long ago, and are not on the ring.
    #[cbor(n(27), default, skip_if = "Vec::is_empty")]
    pub gone: Vec<Neighbour>,
    /// How many more of those are away.
    #[cbor(n(28), default, skip_if = "crate::types::codec::is_zero")]
    pub gone_unnamed: u32,
}

impl Status {
    pub fn awaits_room(&self) -> bool {
        self.stock.awaits_room
    }
}

/// What a recovery must know of a node, besides its ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stock {
    /// This run's clock, in microseconds from any origin.
    #[n(0)]
    pub clock: u64,
    /// The highest epoch on its disk.
    #[n(1)]
    pub epoch_max: u64,
    /// The spans outside its ranges in which it has records, and how many are live. They may lie anywhere in such a span.
    #[n(2)]
    pub loose: Vec<(Span, u64)>,
    /// Those of them that are no spare copies.
    #[cbor(n(3), default)]
    pub salvaged: Vec<(Span, u64)>,
    /// Whether it has records that a recovery passed over, and no room to set them aside.
    #[cbor(n(4), default)]
    pub awaits_room: bool,
    /// The spans in which it stands still for a recovery that is under way.
    #[cbor(n(5), default)]
    pub recovering: Vec<Span>,
    /// The spans in which salvage has shown which keys were absent, and the latest epoch of that.
    #[cbor(n(6), default)]
    pub salvaged_absences: Vec<(Span, u64)>,
    /// The spans for which it is carrying out an order.
    #[cbor(n(7), default, skip_if = "Vec::is_empty")]
    pub ordered: Vec<Span>,
    /// In seconds since 1970.
    #[n(8)]
    pub wall_clock: Option<u64>,
    /// Release 0.4.0 tells none.
    #[n(9)]
    pub progress: Option<Progress>,
    /// The spans in which it may have cached records. `None` from the releases that let no recovery read a cache.
    #[n(10)]
    pub cached: Option<Vec<Span>>,
}

impl Stock {
    /// A number for the latest that the node knows of, in any range. A later one has a higher, and zero is none.
    pub fn latest_recovery(&self) -> u32 {
        (self.epoch_max / super::recovery::RECOVERY_LEAP) as u32
    }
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

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Neighbour {
    #[n(0)] pub contact: Contact,
    #[n(1)] pub host: String,
    /// Goes up with its last word, and again if it comes back on another disk. The highest is the latest.
    #[n(2)] pub turn: u32,
}

impl Neighbour {
    pub fn id(&self) -> Id {
        self.contact.id()
    }

    pub fn has_left(&self) -> bool {
        self.turn % 2 == 1
    }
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
    /// Caught up and a full member, under a working orderer, with no move under way.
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
    pub ordering: bool,
    /// With [`RangePhase::NoQuorum`], the members that don't answer.
    #[n(11)]
    pub waiting_for: Vec<Peer>,
    /// With that phase, what is known of those that do.
    #[n(12)]
    pub stall: Option<Stall>,
    #[n(13)]
    pub standing: Standing,
    /// The room that the names of deleted keys take. It is told once the ring requires 0.5.0.
    #[cbor(n(14), default, skip_if = "crate::types::codec::is_zero")]
    pub grave_bytes: u64,
}

/// What one copy counts for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    /// Whether some of it has yet to be given its roster's first state.
    #[n(0)]
    pub is_hollow: bool,
    #[n(1)]
    pub is_blank: bool,
    /// The epoch whose first state this is, if all of it is sealed.
    #[n(2)]
    pub sealed_into: Option<u64>,
    /// A later roster, which leaves this node out.
    #[n(3)]
    pub superseded_by: Option<Roster>,
    /// Whether this node is carrying out a recovery of it.
    #[n(4)]
    pub is_recovering: bool,
    /// Whether this node owns it, and refuses writes because its members are on under three hosts.
    #[n(5)]
    pub lacks_hosts: bool,
    /// Whether it would have a vote, but is pledged to a recovery that has not ended, or was sealed by one of 0.3.0.
    #[cbor(n(6), default)]
    pub is_half_recovered: bool,
    #[cbor(n(7), default)]
    pub keeps_trails: bool,
    /// The latest recovery of each part that is sure to have had one.
    #[cbor(n(8), default, skip_if = "Vec::is_empty")]
    pub recoveries: Vec<(Span, u64)>,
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
    /// Its roster or its orderer is changing, or another member is catching up.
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
