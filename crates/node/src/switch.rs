//! What a ring that began before 0.5.0 goes without, until `ringkeep require-version 0.5.0` has shut 0.4.1 out.

/// The protections that need a message or a row which 0.4.1 would misread, or that any node of 0.4.1 would undo.
pub const AWAITING_SWITCH: &[&str] = &[
    "a revoked invitation makes no new node, even with a past member's key",
    "two authority keys that retire each other with --now can't split the ring",
];
