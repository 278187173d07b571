//! Where a roster's member is now. A seat is a record from when it was given, and the ring may have a newer.

use super::Overlay;
use crate::context::Context;
use crate::types::{Contact, Peer};

/// A run may start below an earlier one's incarnation. The one that was heard last is the one that is there.
fn is_of_a_past_run(cx: &Context, known: &Peer, seat: &Peer) -> bool {
    known.boot != seat.boot && cx.links.heard_at(seat.id(), seat.boot).is_some()
}

impl Overlay {
    fn newest<'a>(&'a self, cx: &'a Context, seat: &'a Peer) -> &'a Peer {
        if cx.is_me(seat) {
            return &cx.me;
        }
        let is_newer =
            |known: &&Peer| known.incarnation >= seat.incarnation && !is_of_a_past_run(cx, known, seat);
        self.peer(seat.id()).filter(is_newer).unwrap_or(seat)
    }

    /// The newest record of a node that a roster names.
    pub fn latest(&self, cx: &Context, seat: &Peer) -> Peer {
        self.newest(cx, seat).clone()
    }

    /// Even of a node that is off the ring: one that is leaving can still be told of a seat.
    pub fn latest_contact(&self, cx: &Context, seat: &Peer) -> Contact {
        let is_newer =
            |known: &&Peer| known.incarnation > seat.incarnation && !is_of_a_past_run(cx, known, seat);
        let known = self.record(seat.id()).filter(is_newer);
        known.filter(|_| !cx.is_me(seat)).unwrap_or_else(|| self.newest(cx, seat)).contact
    }
}
