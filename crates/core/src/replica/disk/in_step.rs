//! When this node last had every change that the ring had made to its records. What it holds may be of keys that have
//! been deleted since, however lately it has heard that it is to let them go.

use std::time::Duration;

use super::{Disk, Meta};
use crate::types::{Mark, Status};

/// In microseconds. A restart makes the time so much earlier at most.
const SAVE_INTERVAL: u64 = 3_600_000_000;

#[derive(Default)]
pub(crate) struct InStep {
    at: Option<Mark>,
    saved: Mark,
    /// That of the last status, if it looked so. One that is taken on waking may show the time before the sleep.
    seemed_at: Option<Mark>,
    pub has_spent_cache: bool,
}

impl InStep {
    pub(super) fn new(saved: Option<Mark>) -> InStep {
        InStep { at: saved, saved: saved.unwrap_or_default(), ..InStep::default() }
    }

    pub fn has_been_since(&self, then: Mark) -> bool {
        self.at.is_some_and(|at| at > then)
    }

    /// Zero if it is not known.
    pub fn age(&self, now: Mark) -> Duration {
        Duration::from_micros(self.at.map_or(0, |at| now.0.saturating_sub(at.0)))
    }
}

impl Disk {
    /// Returns the time of the status before, if that and this one show the node in step.
    pub fn note_status(&mut self, status: &Status, now: Mark) -> Option<Mark> {
        let seems_so = status.ready
            && status.ranges.iter().all(|range| range.settled)
            && status.stock.loose.is_empty()
            && !self.in_step.has_spent_cache;
        let at =
            std::mem::replace(&mut self.in_step.seemed_at, seems_so.then_some(now)).filter(|_| seems_so)?;
        self.in_step.at = Some(at);
        if at.0.abs_diff(self.in_step.saved.0) >= SAVE_INTERVAL && !status.ranges.is_empty() {
            self.in_step.saved = at;
            self.set_meta(Meta::InStepAt, &at);
        }
        Some(at)
    }
}
