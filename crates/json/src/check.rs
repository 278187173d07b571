//! The result of a walk of the whole ring.

use ringkeep_core::{RangeStatus, Risk};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Blob, Peer, RingId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Check {
    /// The ring is whole, and every range is on its rightful hosts alone, settled and in step.
    pub ok: bool,
    /// The ring nodes that answered. Each owns one range.
    pub nodes: u64,
    pub hosts: u64,
    pub replicas: u8,
    /// The ranges with nothing wrong.
    pub healthy_ranges: u64,
    /// Those of them that have all their copies, and will move some to better-placed nodes at a gentle pace.
    #[serde(default)]
    pub awaiting_better_place: u64,
    /// Live records, each counted once.
    pub keys: u64,
    pub bytes: u64,
    /// Whether `keys` and `bytes` may fall short, as some range has no quorum or could not be counted.
    #[serde(default)]
    pub totals_are_partial: bool,
    pub elapsed_ms: u64,
    pub problem_count: u64,
    /// The first 1,000 problems, the gravest first.
    pub problems: Vec<Finding>,
    /// Every range that waits for its members, or for an operator.
    pub no_quorum: Vec<LostRange>,
    /// Every range that has a quorum, and takes no reads or writes until its records are on three hosts.
    #[serde(default)]
    pub awaiting_hosts: Vec<Bounds>,
    /// The ranges that take reads, and no writes until their members are on three hosts.
    #[serde(default)]
    pub ranges_refusing_writes: u64,
    /// Nodes that others spoke of, and that didn't answer.
    pub unreachable: Vec<Peer>,
    /// Revoked nodes that are still in the ring, or in some range's roster.
    pub revoked: Vec<Peer>,
    /// The invitations that the ring's nodes joined with.
    #[serde(default)]
    pub invitations: Vec<InvitationUse>,
    /// For each kind of failure domain that the ring has, the one whose loss would cost the most.
    #[serde(default)]
    pub worst_losses: Vec<Loss>,
    /// The nodes whose disk or memory has changed records. The ring replaces those, so they leave `ok` as it is.
    #[serde(default)]
    pub altered: Vec<Altered>,
    /// Each span's latest recovery.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recoveries: Vec<PastRecovery>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PastRecovery {
    pub first: RingId,
    pub last: RingId,
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Altered {
    pub node: Peer,
    pub records: u64,
}

impl Check {
    /// Whether every key can be read.
    pub fn serves_every_range(&self) -> bool {
        self.no_quorum.is_empty() && self.awaiting_hosts.is_empty()
    }
}

/// The IDs after `start`, up to and including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Bounds {
    pub start: RingId,
    pub end: RingId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Domain {
    Host,
    /// The nodes with one `--zone` label.
    Zone,
    /// One block of public addresses.
    Provider,
    /// The nodes within 45 ms of one host, their own lines aside.
    Region,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub domain: Domain,
    /// The host, the label, the block, or the host at the region's centre.
    pub name: String,
    pub nodes: u64,
    /// Of those that have one now. With 0, the ring survives the loss of any one domain of this kind.
    pub ranges_without_quorum: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InvitationUse {
    /// As `ringkeep invite` printed it. Null for the nodes that this one has not heard from directly.
    pub id: Option<String>,
    pub nodes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub kind: FindingKind,
    /// The whole problem in plain words.
    pub detail: String,
    /// The range concerned, if any: the IDs after `start`, up to and including `end`.
    pub start: Option<RingId>,
    pub end: Option<RingId>,
    /// The nodes concerned.
    pub nodes: Vec<Peer>,
}

/// The gravest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    NoQuorum,
    BrokenRing,
    NodeTrouble,
    OutOfStep,
    MissingCopy,
    StrayCopy,
    Unsettled,
}

/// The IDs after `start`, up to and including `end`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostRange {
    pub start: RingId,
    pub end: RingId,
    /// The nodes that still hold a copy.
    pub survivors: Vec<Survivor>,
    /// If the members may lack writes: the nodes that have records outside their ranges, as after a move or a salvage,
    /// some of which may be this range's. Each count is the most that could be.
    #[serde(default)]
    pub loose: Vec<Survivor>,
    /// Likewise, the former members that may have its records in their caches. Those can be old. Nodes before 0.5.1
    /// don't look for any, and leave this out.
    #[serde(default)]
    pub cached: Option<Vec<Peer>>,
    /// The node that would carry out the recovery, if it is too old to read those. `ringkeep recover` then refuses.
    #[serde(default)]
    pub must_upgrade: Vec<Peer>,
    /// The members that don't answer.
    pub waiting_for: Vec<Peer>,
    /// Members that answer and have no vote: their disks were emptied, damaged or old, or they were long away.
    #[serde(default)]
    pub blank: Vec<Peer>,
    /// Members that have restarted. Their disks look intact, but so would an older copy.
    #[serde(default)]
    pub restarted: Vec<Peer>,
    /// Members that have no vote until a recovery which they took part in is decided.
    #[serde(default)]
    pub half_recovered: Vec<Peer>,
    /// Whether some member has run since it was seated. Others can't know that the range has not moved on without them.
    #[serde(default)]
    pub has_steady_member: bool,
    #[serde(default)]
    pub recovery_risk: RecoveryRisk,
    /// Whether some members have yet to find that they are no quorum. Until then the risk may be overstated.
    #[serde(default)]
    pub is_newly_lost: bool,
    #[serde(default)]
    pub is_recovering: bool,
    /// What `ringkeep recover` makes its order of. Null if no node of the ring answers.
    #[serde(default)]
    pub plan: Option<Blob>,
}

/// What `ringkeep recover` could lose. The gravest comes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryRisk {
    /// A majority answers with intact disks. Nothing is lost, unless one of `restarted` is on an older copy of its disk.
    NoneUnlessRestored,
    /// Those that only the missing members have, or that only the blank ones had.
    #[default]
    AcknowledgedWrites,
    /// No node that answers is known to have a record of it.
    AllRecords,
}

impl From<Risk> for RecoveryRisk {
    fn from(risk: Risk) -> RecoveryRisk {
        match risk {
            Risk::NoneUnlessRestored => RecoveryRisk::NoneUnlessRestored,
            Risk::AcknowledgedWrites => RecoveryRisk::AcknowledgedWrites,
            Risk::AllRecords => RecoveryRisk::AllRecords,
        }
    }
}

impl RecoveryRisk {
    /// By one copy's account.
    pub fn of(range: &RangeStatus) -> RecoveryRisk {
        match range.stall.as_ref().is_some_and(|stall| stall.has_every_write) {
            true => RecoveryRisk::NoneUnlessRestored,
            false => RecoveryRisk::AcknowledgedWrites,
        }
    }

    /// Follows "recovery".
    pub fn words(self) -> &'static str {
        match self {
            RecoveryRisk::NoneUnlessRestored => {
                "loses nothing, unless a node that restarted was put back to an older copy of its disk"
            }
            RecoveryRisk::AcknowledgedWrites => "may lose acknowledged writes, and bring back deleted keys",
            RecoveryRisk::AllRecords => "starts the range empty",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survivor {
    pub node: Peer,
    pub keys: u64,
    pub epoch: u64,
}
