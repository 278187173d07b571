//! The `ringkeep` commands that talk to a running node.
