//! What an upgraded ring goes without, until `ringkeep require-version` has shut the earlier releases out.

use ringkeep_core::Release;

use crate::Report;

/// The protections that need a message or a row which 0.4.1 would misread, or that any node of 0.4.1 would undo.
const AWAITING_0_5_0: &[&str] = &[
    "a record that one node's disk or memory has altered is not served or spread",
    "any node that has heard of a recovery stops the range's old members, a gateway or a newcomer too",
    "a revoked invitation makes no new node, even with a past member's key",
    "two authority keys that retire each other with --now can't split the ring",
    "a write that waited at a paused node is refused, even if that node was cut off with the member that orders its key",
    "a write that waited at a paused node is refused, even if that node heard of its members' restart at second hand",
    "a member's slow clock dates no write for `revert` while another member is down",
];

/// The same for 0.5.0.
const AWAITING_0_5_1: &[&str] = &[
    "a node that has missed an `erase` wipes its old values when it is back",
    "no node begins a recovery, or ends a range on word of one, without the authority's signature",
    "a burst of joins leaves the first nodes only a few ranges to hand over",
];

impl Report {
    /// Whether the ring still talks to releases before that one. False until the node knows its ring.
    pub fn awaits(&self, switch: Release) -> bool {
        self.oldest_fellow.is_some_and(|oldest| oldest < switch)
    }

    pub fn awaited_protections(&self) -> impl Iterator<Item = &'static str> {
        let switches = [(Release::SWITCH, AWAITING_0_5_0), (Release::SWITCH_0_5_1, AWAITING_0_5_1)];
        switches.into_iter().filter(|(switch, _)| self.awaits(*switch)).flat_map(|(_, list)| list).copied()
    }
}
