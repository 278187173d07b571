//! One node's protocol state, and the calls that drive it.
#![allow(unused_variables)]

use std::net::SocketAddr;

use crate::*;

/// A driver passes inputs to the `handle_*` methods, any number at a time, and then calls
/// [`Node::flush`]. After that it drains [`Node::poll_transmits`], [`Node::poll_event`] and
/// [`Node::poll_batch`], and sleeps until the next input or [`Node::next_timer`].
pub struct Node {}

impl Node {
    /// The rows that make an empty store the first node of a new ring.
    pub fn found(config: &Config) -> Batch {
        todo!()
    }

    pub fn new(config: Config, store: Box<dyn Store>, now: Time) -> Result<Node, StoreError> {
        todo!()
    }

    /// Offers a node to join through. It may be offered again at any time, which also mends a split ring.
    pub fn handle_seed(&mut self, now: Time, seed: Contact) {}

    pub fn handle_packet(&mut self, now: Time, from: Sender, packet: Packet) {}

    /// Exactly one [`Event::Answer`] follows, by the deadline.
    pub fn handle_request(&mut self, now: Time, request: Request) -> Ticket {
        todo!()
    }

    /// The batch from [`Node::poll_batch`] is on the disk. If it failed instead, drop the node.
    pub fn handle_synced(&mut self, now: Time) {}

    pub fn handle_timer(&mut self, now: Time) {}

    /// Finishes the work that the inputs began.
    pub fn flush(&mut self, now: Time) {}

    pub fn poll_transmits(&mut self) -> Vec<Transmit> {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }

    /// All that was written since the last batch, once that one has been synced.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        todo!()
    }

    pub fn next_timer(&self) -> Time {
        todo!()
    }

    /// Whether the node takes requests for any key.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub fn status(&mut self) -> Status {
        todo!()
    }

    /// Every live peer that this node knows of, in ID order. With a full table, that is the ring.
    pub fn known_peers(&self) -> Vec<Peer> {
        todo!()
    }

    /// Hands every range over, and ends with [`Stop::Left`].
    pub fn leave(&mut self, now: Time) -> Result<(), CannotLeave> {
        todo!()
    }

    /// Hands over the ordering of writes but keeps the data, and soon ends with [`Stop::ShutDown`].
    pub fn shut_down(&mut self, now: Time) {}

    pub fn set_intake(&mut self, now: Time, intake: Intake) {}

    pub fn set_address(&mut self, now: Time, addr: SocketAddr) {}

    pub fn set_replicas(&mut self, now: Time, replicas: u8) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "without this node the ring would have fewer than {hosts_needed} hosts; add a node on another host first"
)]
pub struct CannotLeave {
    pub hosts_needed: usize,
}

/// Reads a row of [`Table::SetAside`].
pub fn decode_set_aside(row: &[u8]) -> Result<Record, StoreError> {
    todo!()
}
