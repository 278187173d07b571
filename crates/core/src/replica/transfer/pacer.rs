//! Holds all the records that a node sends to others, pulled or swept, to its upload cap.

use std::time::Duration;

use super::pages::{Outbox, Share};
use crate::context::Context;
use crate::types::{Time, ms, secs};

/// How far a message may run ahead of the cap.
#[derive(Clone, Copy)]
pub(crate) enum Lead {
    Copy,
    /// Further than a copy, so that a long copy doesn't hold small repairs up.
    Repair,
}

#[derive(Default)]
pub(crate) struct Pacer {
    /// When all that has been sent would have left at the capped rate.
    clear_at: Time,
    /// Pages of records, and of keys alone, which must not wait for an export.
    pub(super) pages: [Outbox; 2],
    /// Sweeps that pages wait for have a share like theirs, and so wait behind no copy.
    pub listed: Share,
}

impl Pacer {
    /// If not, the alarm is set for when it does.
    pub fn permits(&self, cx: &mut Context, lead: Lead) -> bool {
        let lead = match lead {
            Lead::Copy => ms(30),
            Lead::Repair => secs(1),
        };
        cx.is_due(Time(self.clear_at.0.saturating_sub(lead.as_micros() as u64)))
    }

    /// How long the link stays busy with what has been sent.
    pub fn backlog(&self, cx: &Context) -> Duration {
        self.clear_at - cx.now
    }

    pub fn charge(&mut self, cx: &Context, len: usize) {
        if let Some(takes) = micros_for(cx, len) {
            self.clear_at = self.clear_at.max(cx.now) + Duration::from_micros(takes);
        }
    }

    /// For what was charged ahead, and did not come.
    pub fn refund(&mut self, cx: &Context, len: usize) {
        self.clear_at = Time(self.clear_at.0.saturating_sub(micros_for(cx, len).unwrap_or(0)));
    }
}

fn micros_for(cx: &Context, len: usize) -> Option<u64> {
    cx.config.copy_rate.map(|rate| len as u64 * 1_000_000 / rate.max(1))
}
