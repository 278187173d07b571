//! Bounds what a node's failing gets cost the ring: their later retries, with their relays and lookups.
//!
//! Each is paid for by a get that succeeded, or from a small allowance. However many nodes are cut off from however
//! many keys, the ring then digs no more than it serves, and two tries a second for each node.

use std::time::Duration;

use crate::types::{Time, ms};

const PRICE: Duration = ms(500);
const BURST: u32 = 64;

#[derive(Default)]
pub(super) struct Digs {
    paid_at: Time,
}

impl Digs {
    pub fn take(&mut self, now: Time) -> bool {
        let is_afforded = self.paid_at - now < PRICE * BURST;
        if is_afforded {
            self.paid_at = self.paid_at.max(now) + PRICE;
        }
        is_afforded
    }

    pub fn note_success(&mut self) {
        self.paid_at = Time::default() + (self.paid_at - Time::default()).saturating_sub(PRICE);
    }
}
