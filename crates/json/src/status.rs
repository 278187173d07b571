//! What a node says about itself and its peers.

use std::collections::BTreeSet;

use ringkeep_core::{self as core, Intake, RangePhase};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Bounds, RecoveryRisk, RingId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub id: RingId,
    /// Its address for other peers.
    pub addr: String,
    /// Its failure domain. Anyone who runs a node chooses this text.
    pub host: String,
}

/// In milliseconds. A round trip is about the distance between two nodes' points, plus both heights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub point: Vec<i16>,
    pub height: u16,
    /// How far the rest of the ring is.
    pub remoteness: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Peers {
    /// The live nodes that this node knows of, in ID order.
    pub peers: Vec<Peer>,
    /// How many of them can fail apart from one another.
    #[serde(default)]
    pub hosts: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    pub key_id: RingId,
    pub owner: Peer,
    /// Includes the owner.
    pub replicas: Vec<Peer>,
    pub hops: u32,
    /// The owner's range is the IDs after this one, up to its own.
    pub range_start: RingId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub id: RingId,
    pub addr: String,
    /// Its `--zone` label.
    #[serde(default)]
    pub zone: Option<String>,
    /// Null until the node has measured it, and in a ring on one network.
    #[serde(default)]
    pub position: Option<Position>,
    pub host: String,
    /// The addresses through which it is called, if its port is closed. Null if it is open.
    #[serde(default)]
    pub relays: Option<Vec<String>>,
    pub predecessor: Option<Peer>,
    pub successors: Vec<Peer>,
    /// Every range that this node holds a copy of.
    pub ranges: Vec<Range>,
    /// Whether the node takes requests for any key.
    pub ready: bool,
    /// What needs a person's attention, in plain words. Empty when all is well.
    pub problems: Vec<String>,
    /// The ring's lasting identity, drawn when it first had three hosts.
    pub lineage: Option<String>,
    /// Names this run of the node. An order to recover is signed for it.
    pub boot: String,
    pub replicas: u8,
    /// Whether all the ranges that it holds keep trails. Null if it holds none.
    #[serde(default)]
    pub trails: Option<bool>,
    pub leaving: bool,
    /// Whether a leave has yet to show that no range needs the node. Holding nothing is no proof of that.
    #[serde(default)]
    pub leave_waits: bool,
    /// False if the node is full, leaving, or has trouble with its disk.
    pub takes_ranges: bool,
    pub disk_stalled: bool,
    /// Whether the disk holds records that a recovery passed over.
    pub has_set_aside: bool,
    /// How many records its disk or memory has changed, since `set-aside --discard-altered`.
    #[serde(default)]
    pub altered_records: u64,
    /// Where it takes part in a recovery that may yet take effect.
    #[serde(default)]
    pub recovering: Vec<Bounds>,
    pub known_peers: u32,
    pub counters: Counters,
    /// Known only of the node that was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub process: Option<Process>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Process {
    pub version: String,
    pub uptime_seconds: u64,
    /// A gateway serves its own clients, but takes no place on the ring.
    pub gateway: bool,
    /// The size of the data folder.
    pub disk_bytes: u64,
    pub disk_free_bytes: u64,
    pub disk_cap_bytes: Option<u64>,
    pub upload_cap_bytes_per_second: Option<u64>,
    /// To peers, over the last minute. It includes requests, which the upload cap does not hold back.
    pub sent_bytes_per_second: Option<u64>,
    /// To peers, in the last 30 days.
    pub month_sent_bytes: Option<u64>,
    pub traffic_cap_bytes: Option<u64>,
    /// What reads through this node have found. `problems` says the same in words.
    #[serde(default)]
    pub outage: Option<Outage>,
    /// True in the node's last moments, once its leave is on disk.
    pub has_left: Option<bool>,
    /// Whether its folder had an authority key when it started, or when it left.
    #[serde(default)]
    pub has_authority_key: bool,
    /// The protections that the ring lacks until `ringkeep require-version`, in plain words.
    #[serde(default)]
    pub awaiting_switch: Vec<String>,
    #[serde(default)]
    pub relaying: Relaying,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// Some keys can't be read, though other hosts answer.
    NoQuorum,
    /// No other host answers.
    CutOff,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Relaying {
    pub reach: Reach,
    /// The open nodes that relay for this one, and that answer.
    pub relays: Vec<Peer>,
    /// The hidden nodes that this one relays for. A newcomer's host is empty.
    pub tenants: Vec<Peer>,
    /// Whether it serves as a gateway until it has relays on two hosts. `problems` says why it has not.
    pub awaits_relays: bool,
    /// What would let a hidden node do without relays.
    pub advice: Option<String>,
    /// What this node has sent through relays, in this run.
    pub relayed_bytes: u64,
    /// What it has passed on as a relay. That counts against its caps.
    pub forwarded_bytes: u64,
    /// What it has not passed on, for want of budget.
    pub shed_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// Peers call it directly.
    #[default]
    Open,
    /// Its port is closed, so they call it through relays.
    Hidden,
    /// Its router's table has been full, so it also calls them through relays.
    Tunnelled,
}

impl From<&core::RelayStatus> for Relaying {
    fn from(status: &core::RelayStatus) -> Relaying {
        let tenant = |(contact, host): &(core::Contact, String)| Peer {
            id: RingId(contact.id()),
            addr: contact.addr.to_string(),
            host: host.clone(),
        };
        Relaying {
            reach: status.reach.into(),
            relays: Peer::list(&status.relays),
            tenants: status.tenants.iter().map(tenant).collect(),
            awaits_relays: status.is_waiting,
            ..Relaying::default()
        }
    }
}

impl From<core::Reach> for Reach {
    fn from(reach: core::Reach) -> Reach {
        match reach {
            core::Reach::Open => Reach::Open,
            core::Reach::Hidden => Reach::Hidden,
            core::Reach::Tunnelled => Reach::Tunnelled,
        }
    }
}

impl Outage {
    pub fn problem(self) -> &'static str {
        match self {
            Outage::NoQuorum => {
                "Some of the ring's ranges have no quorum, so their keys can't be read or written. This node reaches \
                 other hosts, but too few of those replicas: they are down, or the network to them is cut. Keep this \
                 node running, and tell the ring's operator. `ringkeep check` names the ranges, and says what to do."
            }
            Outage::CutOff => {
                "No other host answers this node, so it reaches no quorum and its clients get errors. Saved records \
                 are not lost by this. Check this machine's network. If that works, tell the ring's operator."
            }
        }
    }
}

/// The IDs after `start`, up to and including `end`. Equal bounds mean the whole ring.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Range {
    pub start: RingId,
    pub end: RingId,
    /// Live records.
    pub keys: u64,
    /// Equal on replicas that are in step.
    pub digest: String,
    /// Caught up and a full member, with no move under way.
    pub settled: bool,
    pub bytes: u64,
    pub tombstones: u64,
    /// About what the names of deleted keys take on a disk, until they are purged.
    #[serde(default)]
    pub deleted_bytes: u64,
    pub phase: Phase,
    pub epoch: u64,
    /// Whether its records note their latest writes, and its deleted keys stay a while.
    #[serde(default)]
    pub trails: bool,
    /// Whether this node orders the range's writes.
    pub owning: bool,
    pub members: Vec<Peer>,
    /// In the phase `no_quorum`, the members that don't answer.
    pub waiting_for: Vec<Peer>,
    /// In that phase, those that answer and have no vote.
    #[serde(default)]
    pub blank: Vec<Peer>,
    /// In that phase, those that have restarted, and so may be on older copies of their disks.
    #[serde(default)]
    pub restarted: Vec<Peer>,
    /// Null in any other phase.
    #[serde(default)]
    pub recovery_risk: Option<RecoveryRisk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Settled,
    /// Its roster or its owner is changing, or another member is catching up.
    Moving,
    /// This node is still receiving its records.
    Copying,
    /// It has moved on, and this copy goes once the new members have theirs.
    HandingOver,
    /// It takes no requests until its records are on three hosts, as in a new ring or after a recovery.
    Founding,
    NoQuorum,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Counters {
    pub roster_changes: u64,
    pub claims: u64,
    pub copied_bytes_sent: u64,
    pub copied_bytes_received: u64,
    pub slow_gets: u64,
    pub redirected_writes: u64,
    pub finger_lookups: u64,
    pub slowed_ms: u64,
}

impl From<&core::Peer> for Peer {
    fn from(peer: &core::Peer) -> Peer {
        Peer { id: RingId(peer.id()), addr: peer.contact.addr.to_string(), host: peer.host.clone() }
    }
}

impl Peer {
    pub fn list<'a>(peers: impl IntoIterator<Item = &'a core::Peer>) -> Vec<Peer> {
        peers.into_iter().map(Peer::from).collect()
    }
}

impl From<&core::Status> for Status {
    fn from(status: &core::Status) -> Status {
        let Peer { id, addr, host } = Peer::from(&status.me);
        let counters = status.counters;
        Status {
            zone: status.me.zone().map(Into::into),
            position: status.me.position().map(|at| Position {
                point: at.point.into(),
                height: at.height,
                remoteness: at.remoteness,
            }),
            relays: status
                .me
                .is_hidden()
                .then(|| status.me.relays().iter().map(ToString::to_string).collect()),
            id,
            addr,
            host,
            predecessor: status.predecessor.as_ref().map(Peer::from),
            successors: Peer::list(&status.successors),
            ranges: status.ranges.iter().map(Range::from).collect(),
            ready: status.ready,
            problems: problems(status),
            lineage: status.lineage.map(|lineage| lineage.to_string()),
            boot: format!("{:016x}", status.me.boot.0),
            replicas: status.replicas,
            trails: status.ranges.iter().map(|range| range.standing.keeps_trails).min(),
            leaving: status.leaving,
            leave_waits: status.leave_waits,
            takes_ranges: status.me.intake == Intake::Open,
            disk_stalled: status.disk_stalled,
            has_set_aside: status.has_set_aside,
            altered_records: status.altered,
            recovering: (status.stock.ordered.iter().chain(&status.stock.recovering))
                .map(|span| Bounds { start: RingId(span.first.previous()), end: RingId(span.last) })
                .collect(),
            known_peers: status.known_peers,
            process: None,
            counters: Counters {
                roster_changes: counters.roster_changes,
                claims: counters.claims,
                copied_bytes_sent: counters.copied_bytes_sent,
                copied_bytes_received: counters.copied_bytes_received,
                slow_gets: counters.slow_gets,
                redirected_writes: counters.redirected_writes,
                finger_lookups: counters.finger_lookups,
                slowed_ms: counters.slowed_ms,
            },
        }
    }
}

impl From<&core::RangeStatus> for Range {
    fn from(range: &core::RangeStatus) -> Range {
        Range {
            start: RingId(range.start),
            end: RingId(range.end),
            keys: range.keys,
            digest: format!("{:032x}", range.digest),
            settled: range.settled,
            bytes: range.bytes,
            tombstones: range.tombstones,
            deleted_bytes: range.grave_bytes,
            phase: match range.phase {
                RangePhase::Settled => Phase::Settled,
                RangePhase::Moving => Phase::Moving,
                RangePhase::Copying => Phase::Copying,
                RangePhase::HandingOver => Phase::HandingOver,
                RangePhase::Founding => Phase::Founding,
                RangePhase::NoQuorum => Phase::NoQuorum,
            },
            epoch: range.epoch,
            trails: range.standing.keeps_trails,
            owning: range.ordering,
            members: Peer::list(&range.members),
            waiting_for: Peer::list(&range.waiting_for),
            blank: Peer::list(range.stall.iter().flat_map(|stall| &stall.blank)),
            restarted: Peer::list(range.stall.iter().flat_map(|stall| &stall.restarted)),
            recovery_risk: (range.phase == RangePhase::NoQuorum).then(|| RecoveryRisk::of(range)),
        }
    }
}

fn name(peer: &Peer) -> String {
    format!("{:?} on host {}", peer.id.0, peer.host)
}

/// Whom the ranges with no quorum wait for, and what a recovery would risk.
fn describe_stalls(status: &core::Status) -> Option<String> {
    let stalled = status.ranges.iter().filter(|range| range.phase == RangePhase::NoQuorum);
    let stalled: Vec<Range> = stalled.map(Range::from).collect();
    let risk = stalled.iter().filter_map(|range| range.recovery_risk).max()?;
    let list = |label: &str, peers: fn(&Range) -> &Vec<Peer>| {
        let names = Vec::from_iter(stalled.iter().flat_map(peers).map(name).collect::<BTreeSet<_>>());
        if names.is_empty() { String::new() } else { format!(" {label}: {}.", names.join(", ")) }
    };
    Some(format!(
        "Some ranges have no quorum, so their keys can't be read or written.{}{}{} Waiting loses nothing. Recovery {}. \
         `ringkeep check` says what to do.",
        list("Not answering", |range| &range.waiting_for),
        list("Without a vote, after a lost disk or a long absence", |range| &range.blank),
        list("Restarted", |range| &range.restarted),
        risk.words()
    ))
}

/// For a node whose ranges have lost a copy that no other host could take.
fn describe_last_copies(status: &core::Status) -> String {
    let live = || status.successors.iter().chain([&status.me]);
    let is_every_key = core::rules::succession::count_hosts(live()) < core::hosts_min(status.replicas);
    let members = status.ranges.iter().flat_map(|range| &range.members);
    // Only in so small a ring do the successors show every live host.
    let is_lost = |member: &&core::Peer| is_every_key && !live().any(|peer| peer.shares_host(member));
    let lost = BTreeSet::from_iter(members.filter(is_lost).map(|peer| name(&peer.into())));
    format!(
        "Too few hosts are left to replace a lost copy, so one more loss would stop {}. Bring back {}, or add nodes on \
         other hosts.",
        if is_every_key { "every key" } else { "some ranges" },
        if lost.is_empty() { "the lost nodes".into() } else { Vec::from_iter(lost).join(" or ") }
    )
}

/// The problem of a node that knows no better reason.
pub const NOT_READY: &str = "This node takes no requests at present. Unless it is starting or stopping, see that it can reach its peers.";

pub const HAS_SET_ASIDE: &str = "the node's data folder has records that were set aside, which may be their last copy; \
    with the node stopped, save them with `ringkeep set-aside`, and delete them with its --discard";

impl Status {
    pub fn awaits_room(&self) -> bool {
        self.problems.iter().any(|problem| problem == AWAITS_ROOM)
    }

    /// Why it must not leave yet, if it has records that a recovery passed over.
    pub fn reason_to_stay(&self) -> Option<String> {
        let lacks_room = self.awaits_room().then(|| format!("the node can't leave yet. {AWAITS_ROOM}"));
        lacks_room.or_else(|| self.has_set_aside.then(|| format!("{HAS_SET_ASIDE}, and then leave")))
    }
}

pub const AWAITS_ROOM: &str = "A recovery passed over records of this node, which may be their last copy. It can't drop their \
    ranges, or leave, until it has room to set them aside. Keep its data folder, and raise --max-disk or free some space.";

const AWAITS_A_NEIGHBOUR: &str = "The only copy of a range serves after a restart once it reaches another node. Start one, \
    or let a new one join. Start a lone node without --join.";

pub const LACKS_HEIRS: &str = "This node can't finish leaving, while too few other hosts are up and have room. \
    If that lasts, add nodes on other hosts.";

pub const NEEDS_LABELS: &str = "Nodes count as one host if they are at private addresses or behind one router, as they may be \
    one machine's guests. Restart each with --host and the name of the physical machine that it runs on.";

/// Whether labels could part hosts that the ring lacks, or give this node the seats that it lacks.
fn needs_labels(status: &core::Status, is_short_of_hosts: bool) -> bool {
    let nodes = || status.successors.iter().chain([&status.me]);
    let is_in_doubt =
        |one: &core::Peer| nodes().any(|other| one.may_share_host(other) && !one.shares_machine(other));
    let is_member = status.predecessor.is_some();
    is_short_of_hosts && nodes().any(is_in_doubt)
        || is_member
            && status.me.host_precision() == core::HostPrecision::PrivateAddress
            && is_in_doubt(&status.me)
}

impl Phase {
    /// What a range that doesn't serve yet is waiting for, and what to do about it.
    pub fn founding_awaits(status: &core::Status) -> &'static str {
        let has_hosts =
            core::rules::succession::may_write(status.successors.iter().chain([&status.me]), status.replicas);
        match status.replicas {
            1 => "this node reaches a ring, as it was given --join. Start a lone node without that flag",
            _ if status.lineage.is_none() && has_hosts => {
                "the founder goes on. `ringkeep status` on that node says what it waits for"
            }
            _ => "the records are on three hosts. If the ring has fewer, add nodes on other hosts",
        }
    }
}

/// What needs a person, as far as the protocol's state shows.
pub fn problems(status: &core::Status) -> Vec<String> {
    let newer = status.successors.iter().filter(|peer| peer.release() > status.me.release()).count();
    let in_phase = |phase| status.ranges.iter().any(|range| range.phase == phase);
    let founding = in_phase(RangePhase::Founding);
    let unfounded = format!("Some ranges take no reads or writes until {}.", Phase::founding_awaits(status));
    let stalls = describe_stalls(status);
    let is_alone = status.successors.iter().all(|peer| peer.id() == status.me.id());
    let is_stopped_sole_copy =
        |range: &core::RangeStatus| range.phase == RangePhase::NoQuorum && range.members.len() == 1;
    let hosts_needed = core::hosts_min(status.replicas);
    let is_short_of_hosts = |range: &core::RangeStatus| {
        let is_member = |peer: &core::Peer| range.members.iter().any(|member| member.id() == peer.id());
        let would_hold = |peer: &core::Peer| {
            !(status.leaving && peer.id() == status.me.id())
                && (peer.intake == core::Intake::Open || peer.intake == core::Intake::Full && is_member(peer))
        };
        let peers = status.successors.iter().chain([&status.me]);
        core::placement::distinct_hosts(peers, hosts_needed, would_hold).len() < hosts_needed
    };
    let awaits_a_host = |range: &core::RangeStatus| {
        range.phase == RangePhase::Moving && !range.standing.lacks_hosts && is_short_of_hosts(range)
    };
    let lacks_hosts = status.ranges.iter().any(|range| range.standing.lacks_hosts);
    let is_serving = status.ready && !status.leaving && !is_alone && stalls.is_none();
    let last_copies = describe_last_copies(status);
    [
        (founding, unfounded.as_str()),
        (lacks_hosts, "Some ranges take no writes until their members are on three hosts. Add nodes on other hosts."),
        (needs_labels(status, founding || lacks_hosts), NEEDS_LABELS),
        (!status.ready && !founding && !status.leaving, NOT_READY),
        (is_alone && status.ranges.iter().any(is_stopped_sole_copy), AWAITS_A_NEIGHBOUR),
        (stalls.is_some(), stalls.as_deref().unwrap_or_default()),
        (status.leaving && status.ranges.iter().any(is_short_of_hosts), LACKS_HEIRS),
        (is_serving && status.ranges.iter().any(awaits_a_host), &last_copies),
        (
            2 * newer > status.successors.len(),
            "This node is out of date: most of its neighbours run a later Ringkeep. Upgrade it when you can.",
        ),
        (
            status.me.fitness() != core::Fitness::Good,
            "This node has lately answered much later than its fellows, so they do part of its work. See what fills or throttles its line.",
        ),
        (
            status.altered > 0,
            "This node's disk or memory has altered records. They are set aside, and the other members' copies take their place. Test the memory and the disk, and tell the ring's operator.",
        ),
        (status.disk_stalled, "The disk has stopped answering. Check it."),
        (status.has_set_aside, "Some of this node's records were set aside, after a recovery or because other members ran on old disks. They stay even if their keys are deleted. Tell the ring's operator."),
        (status.awaits_room(), AWAITS_ROOM),
    ]
    .into_iter()
    .filter(|(applies, _)| *applies)
    .map(|(_, words)| words.to_owned())
    .collect()
}
