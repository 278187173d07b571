//! The whole ring at a glance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Loss, LostRange, Peer};

/// A walk of the whole ring, summed up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ring {
    /// Whether every range takes reads and writes.
    pub ok: bool,
    /// The ring nodes that answered.
    pub nodes: u64,
    pub hosts: u64,
    /// Nodes that others spoke of, and that didn't answer.
    pub unreachable_nodes: u64,
    /// Nodes that crashed, were cut off or shut down in the last hour, and are not back.
    #[serde(default)]
    pub lost_nodes: u64,
    /// The latest of them, up to 100.
    #[serde(default)]
    pub lost: Vec<LostNode>,
    pub replicas: u8,
    /// The count of nodes that run each release.
    pub versions: BTreeMap<String, u64>,
    /// The count of nodes with each `--zone` label.
    pub zones: BTreeMap<String, u64>,
    /// For each kind of failure domain that the ring has, the one whose loss would cost the most.
    pub worst_losses: Vec<Loss>,
    /// Live records, each counted once. These fall short if some range has no quorum.
    pub keys: u64,
    pub bytes: u64,
    pub disk_used_bytes: u64,
    /// About how much of that the names of deleted keys take, in all their copies.
    #[serde(default)]
    pub deleted_bytes: u64,
    /// What the nodes' disks and caps leave.
    pub disk_room_bytes: u64,
    /// Nodes that take no more ranges.
    pub full_nodes: u64,
    /// Those whose port is closed, and which are called through relays.
    #[serde(default)]
    pub hidden_nodes: u64,
    /// Those whose disk or memory has changed records.
    #[serde(default)]
    pub altered_nodes: u64,
    pub ranges: u64,
    /// Ranges with a member that doesn't answer or is still copying, or on fewer hosts than they should be.
    pub ranges_short_of_copies: u64,
    /// Those of them that the loss of one more member would stop.
    pub ranges_at_risk: u64,
    pub ranges_without_quorum: u64,
    /// The first 100 of them.
    pub no_quorum: Vec<LostRange>,
    /// Ranges that take no reads or writes until their records are on three hosts.
    #[serde(default)]
    pub ranges_awaiting_hosts: u64,
    /// Ranges that take reads, and no writes until their members are on three hosts.
    #[serde(default)]
    pub ranges_refusing_writes: u64,
    /// Ranges that have yet to show three members with all their records. Null through a node before 0.5.1.
    #[serde(default)]
    pub ranges_under_three_copies: Option<u64>,
    /// Ranges whose only copy has not been seated again since 0.3.0. Null through a node before 0.5.1.
    #[serde(default)]
    pub ranges_seated_by_0_3: Option<u64>,
    /// Whether the ranges keep trails, by which a write that is sent again takes effect once.
    #[serde(default)]
    pub trails: bool,
    /// In a ring that began before 0.4.0, these wait for their owner to be upgraded.
    #[serde(default)]
    pub ranges_without_trails: u64,
    /// Null through a node of 0.4.1.
    #[serde(default)]
    pub switch: Option<Switch>,
    /// Requests that entered by ring nodes, over the last five to ten minutes.
    pub gets_per_second: f64,
    pub writes_per_second: f64,
    pub failures_per_second: f64,
    /// The ten nodes or gateways that wrote most in that time, and the ten that deleted most.
    pub top_writers: Vec<Writer>,
    pub top_deleters: Vec<Writer>,
    pub nodes_needing_attention: u64,
    /// The first 100 of them.
    pub attention: Vec<Attention>,
    pub elapsed_ms: u64,
}

/// How far `ringkeep require-version` has come. A node of an earlier release is "older".
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Switch {
    /// The latest that has been required, and at least 0.5.0. A node of 0.5.0 leaves it out, and means 0.5.0.
    #[serde(default)]
    pub version: Option<String>,
    /// The ranges that have an older member, or of which an older node has yet to give up its copy.
    pub ranges_on_older_nodes: u64,
    /// The first 100 of those nodes, whether or not they answer.
    pub older_holders: Vec<Peer>,
    /// The older gateways that have called in the last two minutes, and are not shut out yet. Their hosts are not known.
    pub older_gateways: Vec<Peer>,
    /// The nodes that answered, are not older themselves, and would still give an older one a seat.
    pub nodes_seating_older: u64,
    /// Those that would still talk to one.
    pub nodes_serving_older: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostNode {
    pub node: Peer,
    pub seconds_ago: u64,
    /// Whether it said that it was going.
    pub shut_down: bool,
    /// The release that it ran.
    #[serde(default)]
    pub version: String,
}

/// As counted by the owners that were written to. The counts may be too low, but not too high.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Writer {
    /// A gateway's host is not known, and is empty.
    pub node: Peer,
    /// The ID of the invitation that it joined with, if that is known.
    #[serde(default)]
    pub invitation: Option<String>,
    pub puts: u64,
    pub deletes: u64,
}

/// Those who joined with one invitation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Invitees {
    /// Its ID, or null for those whose invitation is not known.
    pub invitation: Option<String>,
    pub nodes: Vec<Peer>,
    /// Gateways and former nodes that called, wrote or were lost lately, or that this node has met. Their hosts and
    /// addresses may be empty.
    pub others: Vec<Peer>,
    /// Those of the nodes that have records which a recovery set aside, or have yet to find room for that.
    #[serde(default)]
    pub with_set_aside: Vec<Peer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Attention {
    pub node: Peer,
    /// In that node's own words.
    pub problems: Vec<String>,
}
