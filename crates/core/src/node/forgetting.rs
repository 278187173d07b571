//! Rids the node's memory of values that may have been deleted or replaced.

use std::time::Duration;

use super::Node;
use crate::types::{Status, secs};

/// The caches that only spare bytes make room by size, which in a quiet ring is never.
pub(super) const SPARE_VALUES_LIFE: Duration = secs(3600);

impl Node {
    pub(super) fn drop_spare_values(&mut self) {
        self.spare_values_expire_at = self.cx.now + SPARE_VALUES_LIFE;
        self.entry.drop_spare_values();
        self.lanes.drop_spare_values();
        self.replica.drop_spare_values();
    }

    /// Takes the node's own status, every few seconds. Returns a time since 1970 by which it has now been shown to have
    /// had every change to its records.
    pub fn note_status(&mut self, status: &Status) -> Option<Duration> {
        self.replica.disk_mut().note_status(status, self.cx.mark()).map(|at| Duration::from_micros(at.0))
    }
}
