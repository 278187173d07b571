//! What the ring's upper parts work with. They reach each other only by arguments and signals.

use super::detector::Detector;
use super::signal::Signal;
use super::view::View;
use crate::context::Context;
use crate::types::{Peer, Time};

pub(super) struct Env<'a> {
    pub cx: &'a mut Context,
    pub view: &'a mut View,
    pub detector: &'a mut Detector,
}

impl Env<'_> {
    pub fn raise(&mut self, signal: Signal) {
        self.view.signals.raise(signal);
    }

    pub fn probe(&mut self, peer: &Peer, since: Time) {
        self.detector.probe(self.cx, self.view, peer, since);
    }
}
