//! What a driver decides about its node.

use std::time::Duration;

use crate::types::{
    Authorities, Lineage, Peer, PeerInfo, RelayTerms, Release, RosterInfo, Secret, SharedRing, TrailTuning,
    Tuning, kept,
};

pub const REPLICAS_DEFAULT: u8 = 7;
/// For a ring of several members. Fewer copies have no minority to lose.
pub const REPLICAS_MIN: u8 = 3;
pub const REPLICAS_MAX: u8 = 15;
const GATEWAY_REQUESTS_TIMES: usize = 8;

#[derive(Clone, Debug)]
pub struct Config {
    /// The boot must be new. The incarnation is a first guess, and is raised if the ring knows a higher one.
    pub me: PeerInfo,
    /// Under [`REPLICAS_MIN`], a lone node keeps one copy and any other ring three.
    pub replicas: u8,
    /// From the invitation, if it names one. What the disk says comes first.
    pub lineage: Option<Lineage>,
    /// A gateway serves its own clients, but takes no place on the ring and holds nothing.
    pub gateway: bool,
    /// Whether it was told of nodes to join. The driver offers each only once it has answered.
    pub has_seeds: bool,
    /// Whether a founder of several hosts may draw the lineage. Its disk can't show that it has never done so.
    pub may_found: bool,
    /// Whether this node was made to found its ring.
    pub is_founder: bool,
    /// Whether this identity has run as a member before. If the store is new all the same, seats may have gone with it.
    pub was_member: bool,
    /// Its clients' writes are refused at once. Orderers would refuse them anyway.
    pub read_only: bool,
    /// Whether the ring has shut out the releases before 0.5.0, which is never undone. Until then the node begins no
    /// message or row that they would misread. It takes both forms at all times, as nodes hear of this one by one.
    pub requires_0_5: bool,
    /// The same for the releases before 0.5.1. It implies `requires_0_5`.
    pub requires_0_5_1: bool,
    pub authorities: Authorities,
    /// Only this node knows it, and every run of it has the same, whatever becomes of its store.
    pub secret: Secret,
    /// Whether the ring's authority has signed that no range has under three seats, or ever will.
    pub has_grown: bool,
    /// Nodes of earlier releases get no seat, even before they have heard that they are to take none.
    pub release_min: Option<Release>,
    pub relay_terms: RelayTerms,
    /// For a hidden node of a `shared_ring`, whose record names them.
    pub first_relays: Vec<Peer>,
    /// Bytes a second for copying ranges, or `None` for no cap.
    pub copy_rate: Option<u64>,
    /// The most peers to keep for one-hop routing. With none, every lookup goes by fingers. A capped table can't tell
    /// a cut, and so may let a write begin late: it is for tests of fingers, and for a node that has no clients.
    pub table_capacity: usize,
    /// For a process that runs many nodes.
    pub shared_ring: Option<SharedRing>,
    /// How long a request may take.
    pub deadline: Duration,
    /// How long the driver needs to hand over the writes that wait in its sockets. Those that waited before the ring's
    /// clock was set may be of any age, so all are refused until so long after.
    pub drain_time: Duration,
    /// Only tests turn it off, where it would hide a fault of the ring's clock.
    pub refuses_overtaken_writes: bool,
    /// The most client requests that a member has in hand.
    pub requests_max: usize,
    pub tuning: Tuning,
    pub trails: TrailTuning,
    /// Seeds every random choice.
    pub seed: u64,
}

impl Config {
    /// At a gateway, a site's whole load may wait while the window opens.
    pub fn requests_in_hand_max(&self) -> usize {
        self.requests_max * if self.gateway { GATEWAY_REQUESTS_TIMES } else { 1 }
    }

    /// Turns on what every switch up to that release begins.
    pub fn pass_switch(&mut self, oldest_fellow: Release) {
        self.requires_0_5 |= oldest_fellow >= Release::SWITCH;
        self.requires_0_5_1 |= oldest_fellow >= Release::SWITCH_0_5_1;
    }

    /// Of any roster that serves.
    pub(crate) fn seats_min(&self) -> u8 {
        if self.has_grown && kept("a-grown-ring-has-no-small-roster") { REPLICAS_MIN } else { 1 }
    }

    /// Whether the ring has signed that no such roster is in force. A founder's first has no records.
    pub(crate) fn has_outgrown(&self, roster: &RosterInfo) -> bool {
        roster.size() < self.seats_min() && !roster.is_founders_first()
    }

    pub fn new(me: PeerInfo, replicas: u8, seed: u64) -> Config {
        Config {
            me,
            replicas,
            lineage: None,
            gateway: false,
            has_seeds: false,
            may_found: true,
            is_founder: false,
            was_member: false,
            read_only: false,
            requires_0_5: false,
            requires_0_5_1: false,
            authorities: Authorities::default(),
            secret: Secret::default(),
            has_grown: false,
            release_min: None,
            relay_terms: RelayTerms::default(),
            first_relays: Vec::new(),
            copy_rate: Some(1_000_000),
            table_capacity: usize::MAX,
            shared_ring: None,
            deadline: Duration::from_secs(10),
            drain_time: Duration::ZERO,
            refuses_overtaken_writes: true,
            requests_max: 16_384,
            tuning: Tuning::default(),
            trails: TrailTuning::default(),
            seed,
        }
    }
}
