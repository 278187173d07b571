//! The way out of a node: through its budget, to the driver.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::Node;
use crate::context::budget::NEIGHBOURS;
use crate::context::uplink::Uplink;
use crate::serve::Line;
use crate::types::{Contact, Delays, Fitness, Peer};
use crate::wire::ring::{Echo, OverlayMessage};
use crate::wire::{Message, Packet, Transmit};

impl Node {
    pub fn set_uplink(&mut self, mut uplink: Uplink) {
        for queue in [&mut uplink.values, &mut uplink.copies].into_iter().filter(|queue| queue.rate == 0) {
            queue.rate = self.cx.budget.rate();
        }
        self.cx.budget.note_unsent(uplink.values.unsent_bytes + uplink.copies.unsent_bytes);
        self.cx.uplink.update(uplink);
    }

    /// How long the driver's rounds take while it is short of processor time, and otherwise zero. Every input waits about
    /// that long, which must pass neither for distance nor for a full uplink.
    pub fn set_strain(&mut self, round: Duration) {
        self.cx.links.strain = round;
        self.cx.budget.set_strain(round);
    }

    /// The bytes of values in answers that the driver has yet to pass on. Gets of long ones wait while they are many.
    pub fn set_undelivered(&mut self, len: usize) {
        self.cx.undelivered_len = len;
    }

    /// For a driver that would refuse requests before they have cost it anything.
    pub fn waiting_line(&self) -> Line {
        self.lanes.line(self.entry.line(self.cx.pace.real_now()))
    }

    pub fn delays(&self) -> Delays {
        self.cx.delays
    }

    /// About how many ranges the ring has, or zero while it takes no [bundles](crate::Request::Bundle).
    pub fn ranges_for_bundles(&self) -> usize {
        if self.cx.config.requires_0_5 { self.ring.listed_peer_count().max(1) } else { 0 }
    }

    pub fn poll_transmits(&mut self) -> Vec<Transmit> {
        let queries = self.poll_queries();
        self.trace.note_outbox(&self.cx);
        self.cx.uplink.note_taken();
        let crosses_uplink = self.cx.links.policy().meters_uplink;
        self.cx.budget.set_has_lanes(self.has_lanes());
        self.cx.budget.spend(&mut self.cx.outbox, crosses_uplink);
        self.replica.add_postmarks(&mut self.cx);
        self.replica.add_tidings(&mut self.cx, &self.ring);
        // A node that hears nothing is cut off. Its lost pings would pass for a slow line, long after the cut has ended.
        let is_due = crosses_uplink && self.cx.budget.wants_ping();
        let ping = if is_due && std::mem::take(&mut self.cx.links.has_heard) { self.ping() } else { None };
        if self.replica.departure().is_some_and(|it| it.is_leave() && it.is_off_ring()) {
            // Whoever hears from this node would otherwise trust it with a write just after it has stopped.
            let farewell = Message::Overlay(self.ring.farewell());
            self.cx.outbox.values_mut().for_each(|messages| messages.push(farewell.clone()));
        }
        // After a failed read, whatever was prepared may rest on a row that only seemed missing.
        let (lineage, is_sound) = (self.replica.shown_lineage(), self.replica.disk().fault().is_none());
        let transmit = |((to, bulk), messages)| Transmit { to, bulk, packet: Packet { lineage, messages } };
        let ping = ping.map(|(to, ping)| ((to, false), vec![ping]));
        let others = self.cx.outbox.drain().chain(ping).filter(|_| is_sound).map(transmit);
        others.chain(queries.iter().flat_map(|queries| queries.transmits(0, 1))).collect()
    }

    /// The nearest neighbours take turns, as they bring the news of a queue soonest.
    fn ping(&mut self) -> Option<(Contact, Message)> {
        let (mut neighbours, links) = (self.ring.successors(), &self.cx.links);
        // All the successors may lie beyond a cut.
        neighbours.extend(self.ring.predecessor().filter(|peer| !neighbours.contains(peer)));
        neighbours.retain(|peer| !self.cx.is_me(peer) && !links.is_unresponsive(peer.id(), self.cx.now));
        // A cut between two homes says nothing of this one's line.
        let rank = |peer: &Peer| {
            let timeout = links.timeout_for(peer);
            let has_detour = links.detour(peer.id(), self.cx.now).is_some();
            (
                has_detour
                    || peer.fitness() != Fitness::Good
                    || self.cx.budget.is_ignored_by(peer.id(), timeout),
                links.least_round_trip(peer).unwrap_or(timeout),
            )
        };
        neighbours.sort_by_cached_key(rank);
        let alike =
            neighbours.iter().take(NEIGHBOURS).filter(|peer| rank(peer).0 == rank(&neighbours[0]).0).count();
        self.pings = self.pings.wrapping_add(1);
        let peer = neighbours.get(self.pings as usize % alike.max(1))?;
        let to = peer.contact;
        self.cx.budget.note_way(to.id(), FxBuildHasher.hash_one((self.cx.me.relays(), peer.relays())));
        let echo = self.cx.rng.u32(..);
        self.cx.budget.note_ping(to.id(), echo);
        Some((to, OverlayMessage::Ping(Echo(echo)).into()))
    }
}
