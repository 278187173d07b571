//! What a node tells its driver.

use std::net::IpAddr;

use crate::types::{Answer, Contact, Fitness, Id, Lineage, Span, StoreError, Ticket};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Answer(Ticket, Answer),
    /// Worth a line in the log.
    Notice(Notice),
    /// This run is over. Drop the node; writes that it has not answered have unknown outcomes.
    Stop(Stop),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Notice {
    #[error("joined the ring")]
    Joined,
    /// The store has them too. A driver keeps them apart from it, for the day when it is emptied.
    #[error("will look for {} peers after a restart", .0.len())]
    Remembered(Vec<Contact>),
    /// Synced by now. Later invitations should carry it.
    #[error("this node belongs to archive {0}")]
    LineageKnown(Lineage),
    #[error("refused {}: it belongs to archive {theirs}, and this node to archive {ours}", peer.addr)]
    OtherArchive { peer: Contact, theirs: Lineage, ours: Lineage },
    #[error(
        "refused a node at {0}, which runs a release before 0.4.1; upgrade every node to 0.4.1 before any goes further"
    )]
    Outdated(IpAddr),
    #[error("the disk has stopped answering; this node hands its ranges over until it recovers")]
    DiskStalled,
    #[error("a copy of {} MB would not fit, so this node takes no new ranges; free some space or raise --max-disk", .0.div_ceil(1_000_000))]
    RangeDeclined(u64),
    #[error("the disk answers again")]
    DiskRecovered,
    #[error("recovered {}..={} from its surviving members, on an operator's word", .0.first, .0.last)]
    Recovered(Span),
    #[error("set aside this node's records of {}..={}, which their range may lack since a recovery or a start on old disks", .0.first, .0.last)]
    SetAside(Span),
    #[error(
        "the leave waits for the range that holds ID {0}, which may need this node and has no quorum in \
             reach; bring its members back, or run `ringkeep recover` if they are gone for good"
    )]
    LeaveWaits(Id),
    #[error("the leave is called off: another node is leaving too, and too few hosts would remain")]
    LeaveCalledOff,
    #[error(
        "the node at {} has seen a later state of this node's disk, which must have been restored or have lost \
         writes; this node catches up before it votes again", .0.addr
    )]
    OldDisk(Contact),
    #[error(
        "this node has the only copy of a range, and serves it once it has reached its ring, which \
         could tell if this disk is old; start the nodes that are off, or let a new one join. Start a lone node without --join"
    )]
    AwaitsTheRing,
    #[error(
        "this ring has several members and was stored with under three copies, so it keeps three from now on, and \
         takes writes only on three hosts; once `ringkeep check` passes, run `ringkeep raise-replicas 3`"
    )]
    KeepsThreeCopies,
    #[error("this process has not run for some seconds, so it asks its ring what it has missed")]
    Slept,
    #[error("{0}")]
    Fitness(Fitness),
    /// A sample of those that took over a second, with where the time went.
    #[error("{0}")]
    SlowRequest(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("left the ring")]
    Left,
    #[error("stopped")]
    ShutDown,
    /// After damage, start again with a new boot on a store that has at most the readable
    /// [`crate::Table::Records`], [`crate::Table::SetAside`] and [`crate::Table::Meta`] rows.
    #[error(transparent)]
    Disk(StoreError),
    #[error("another running node, at {}, has this node's key: its data folder was copied. \
             Empty this copy and join with an invitation", .0.addr)]
    Duplicate(Contact),
    /// Start again at once, with a new boot, on the store as the disk has it.
    #[error("this node has lost time, as one does that is restored from a snapshot or a backup")]
    LostTime,
}
