//! The Chord ring: who is alive, and who succeeds an ID. All of it is a hint; rosters give the right to answer.
#![allow(unused_variables)]

use std::net::SocketAddr;

use minicbor::{Decode, Encode};

use crate::context::Context;
use crate::id::Id;
use crate::peer::{Contact, Intake, Peer, Sender};
use crate::time::Time;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum OverlayMessage {
    #[n(0)]
    Ping,
}

/// The range that holds an ID, and the nodes that could hold the range.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Neighbourhood {
    /// The range is the IDs after this, up to the first successor's.
    #[n(0)]
    pub predecessor: Id,
    /// Never empty. Live nodes clockwise from the ID, until two more than `replicas` distinct hosts have
    /// an open node here, or the ring ends. A node whose host has an open node earlier is left out.
    #[n(1)]
    pub successors: Vec<Peer>,
}

pub(crate) enum OverlayEvent {
    /// The end of [`Overlay::lookup`]: the successor's own word, or `None` after a few seconds of failure.
    Found { tag: u64, result: Option<Neighbourhood>, hops: u32 },
    /// A watched node has been found dead, or has restarted.
    Lost(Id),
    /// This node's own neighbourhood has changed.
    NeighboursChanged,
}

pub(crate) struct Overlay {}

impl Overlay {
    /// `remembered` is what [`Overlay::poll_remembered`] last gave. A node is joined from the start
    /// only if it `may_stand_alone` (it holds ranges), and then still looks for its remembered peers.
    pub fn new(cx: &mut Context, remembered: Vec<Contact>, may_stand_alone: bool) -> Overlay {
        todo!()
    }

    pub fn add_seed(&mut self, cx: &mut Context, seed: Contact) {}

    pub fn handle_message(&mut self, cx: &mut Context, from: &Sender, message: OverlayMessage) {}

    pub fn handle_timer(&mut self, cx: &mut Context) {}

    pub fn next_timer(&self) -> Time {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<OverlayEvent> {
        todo!()
    }

    /// Peers to keep on disk for the next start, when they have changed enough to be worth a write.
    pub fn poll_remembered(&mut self) -> Option<Vec<Contact>> {
        todo!()
    }

    /// Whether lookups can be made.
    pub fn is_joined(&self) -> bool {
        todo!()
    }

    pub fn predecessor(&self) -> Option<Peer> {
        todo!()
    }

    pub fn successors(&self) -> Vec<Peer> {
        todo!()
    }

    /// Every live peer that this node knows of, in ID order.
    pub fn known_peers(&self) -> Vec<Peer> {
        todo!()
    }

    pub fn known_peer_count(&self) -> usize {
        todo!()
    }

    /// First-hand, if this node is the ID's successor. Cheap.
    pub fn own_neighbourhood(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        todo!()
    }

    /// From memory, if this node believes that it knows every node there. Called for each request.
    pub fn guess(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        todo!()
    }

    /// Asks the ID's successor, retrying round dead hops. `by_fingers` forbids the table.
    pub fn lookup(&mut self, cx: &mut Context, tag: u64, id: Id, by_fingers: bool) {}

    /// The newest record of a live node, if there is one.
    pub fn peer(&self, id: Id) -> Option<&Peer> {
        todo!()
    }

    /// Takes in a record heard of elsewhere, or met first-hand. The higher incarnation wins.
    pub fn learn(&mut self, cx: &mut Context, peer: &Peer) {}

    /// Says that a node has failed to answer, which may start a probe. Cheap to repeat. The node may be
    /// a stranger. If only the direct path is at fault, the probe ends by setting a detour.
    pub fn suspect(&mut self, cx: &mut Context, peer: &Peer) {}

    /// Since when a node has been known dead, on the first-hand evidence of more than one peer
    /// (or of this one, if there is no other to ask), or on its own word.
    pub fn dead_since(&self, id: Id) -> Option<Time> {
        todo!()
    }

    /// Changes this node's record, raises its incarnation even if nothing else differs, and spreads it.
    pub fn republish(&mut self, cx: &mut Context, addr: SocketAddr, intake: Intake) {}

    /// Tells the ring that this node is gone. From here on it acts as a gateway.
    pub fn depart(&mut self, cx: &mut Context) {}
}
