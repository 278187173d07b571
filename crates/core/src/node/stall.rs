//! Tells when the disk has stopped answering. It goes by the driver's clock, as clients' deadlines do.

use std::time::Duration;

use crate::context::pace::RealTime;
use crate::types::secs;

const SILENCE_MAX: Duration = secs(8);

#[derive(Default)]
pub(super) struct Stall {
    pub syncing_since: Option<RealTime>,
    /// Since when no fetch has ended, and none could begin. Fewer hung ones hold up only those who need them.
    pub blocked_since: Option<RealTime>,
    pub is_reported: bool,
}

impl Stall {
    pub fn holds(&self, now: RealTime) -> bool {
        self.syncing_since.into_iter().chain(self.blocked_since).any(|since| now - since > SILENCE_MAX)
    }
}
