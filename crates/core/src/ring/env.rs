//! What the ring's upper parts work with. They reach each other only by arguments and signals.

use std::time::Duration;

use super::detector::Detector;
use super::signal::Signal;
use super::view::View;
use crate::context::Context;
use crate::types::{Peer, Time, ms};
use crate::wire::Class;

const QUEUE_MAX: Duration = ms(100);

pub(super) struct Env<'a> {
    pub cx: &'a mut Context,
    pub view: &'a mut View,
    pub detector: &'a mut Detector,
}

impl Env<'_> {
    pub fn raise(&mut self, signal: Signal) {
        self.view.signals.raise(signal);
    }

    /// Whether the uplink is so full that work which another node could do is better refused.
    pub fn is_uplink_full(&self) -> bool {
        self.cx.budget.wait(Class::Background) > QUEUE_MAX
    }

    /// How long a lookup hop or news may take to be acknowledged, beyond the round trip.
    pub fn own_delay(&self) -> Duration {
        self.detector.lag() + self.cx.budget.wait(Class::Background)
    }

    pub fn probe(&mut self, peer: &Peer, since: Time) {
        self.detector.probe(self.cx, self.view, peer, since);
    }
}
