//! What a driver needs to run a [`crate::relays::Switchboard`].

use super::Node;
use crate::relays::{Duties, Hint};
use crate::types::{Contact, RelayStatus, RelayTerms, Time};
use crate::wire::Packet;

impl Node {
    pub fn set_relay_terms(&mut self, now: Time, terms: RelayTerms) {
        self.set_time(now);
        self.relays.set_terms(&mut self.cx, &mut self.ring, terms);
    }

    /// If they have changed. They hold for the packets of the same flush.
    pub fn poll_duties(&mut self) -> Option<Duties> {
        self.relays.poll_duties(&self.cx, &self.ring)
    }

    /// For the receiver of each packet. `None` in a ring with no hidden node.
    pub fn hint(&self, to: &Contact, packet: &Packet) -> Option<Hint> {
        self.relays.hint(&self.cx, &self.ring, to, packet)
    }

    pub fn relay_status(&self) -> RelayStatus {
        self.relays.status(&self.cx, &self.ring)
    }
}
