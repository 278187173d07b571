//! What the process knows about itself, apart from the protocol's state.

use std::time::Duration;

use ringkeep_core::{Boot, Status};

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub version: &'static str,
    pub uptime: Duration,
    /// Changes whenever the protocol starts afresh, as after a disk fault.
    pub boot: Boot,
    pub gateway: bool,
    /// The size of the data folder.
    pub disk_bytes: u64,
    pub disk_free_bytes: u64,
    /// `--max-disk`, in bytes.
    pub disk_cap: Option<u64>,
    /// `--max-upload`, in bytes a second.
    pub upload_cap: Option<u64>,
    /// Batches synced, and the time that took.
    pub syncs: u64,
    pub sync_time: Duration,
    pub traffic: Traffic,
    /// What needs a person's attention, in plain words. Empty when all is well.
    pub problems: Vec<String>,
    /// The latest status seen, for when `Request::Inspect(None)` fails because the disk has.
    pub last_status: Option<Status>,
}

/// Totals between this node and its peers since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub packets_sent: u64,
    pub packets_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Packets that were malformed, replayed or not from a member.
    pub packets_rejected: u64,
}
