//! What a ring that began before 0.5.0 goes without, until `ringkeep require-version 0.5.0` has shut 0.4.1 out.

/// The protections that need a message or a row which 0.4.1 would misread, or that any node of 0.4.1 would undo.
pub const AWAITING_SWITCH: &[&str] = &[
    "a record that one node's disk or memory has altered is not served or spread",
    "any node that has heard of a recovery stops the range's old members, a gateway or a newcomer too",
    "a revoked invitation makes no new node, even with a past member's key",
    "two authority keys that retire each other with --now can't split the ring",
    "a write that waited at a paused node is refused, even if that node was cut off with the member that orders its key",
    "a write that waited at a paused node is refused, even if that node heard of its members' restart at second hand",
    "a member's slow clock dates no write for `revert` while another member is down",
];
