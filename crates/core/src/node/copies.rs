//! How many copies the ring keeps: one on a lone node, and at least three once it has several members.

use super::Node;
use crate::context::Context;
use crate::context::config::REPLICAS_MIN;
use crate::types::{Id, Notice, Span, Time};

/// Takes in how many other members the node knows of. Releases up to 0.3.0 let several keep one or two copies.
pub(super) fn note_members(cx: &mut Context, others: usize) {
    if cx.is_lone() && others > usize::from(cx.config.gateway) {
        cx.config.replicas = REPLICAS_MIN;
        cx.notify(Notice::KeepsThreeCopies);
    }
}

impl Node {
    pub(super) fn count_members(&mut self) {
        if self.cx.is_lone() {
            let others = self.ring.successors().iter().filter(|peer| !self.cx.is_me(peer)).count();
            note_members(&mut self.cx, others);
        }
    }

    /// Whether the ring is one node with one copy, and so must admit no member. `None` until this node can tell.
    pub fn is_ring_lone(&self) -> Option<bool> {
        (!self.cx.is_lone() || self.ring.is_joined()).then(|| self.cx.is_lone())
    }

    /// Changes with this node's copy of the record under a reserved key. Zero if it has none.
    pub fn digest_of_reserved(&self, id: Id) -> u128 {
        self.replica.disk().reserved(Span::point(id)).digest
    }

    /// Sets [`crate::Config::has_grown`].
    pub fn note_grown(&mut self) {
        self.cx.config.has_grown = true;
    }

    /// The ring's authority has signed this count.
    pub fn set_replicas(&mut self, now: Time, replicas: u8) {
        self.set_time(now);
        self.cx.signed_replicas = replicas;
        if self.cx.has_signed_for_three() {
            self.cx.config.replicas = replicas;
        }
    }
}
