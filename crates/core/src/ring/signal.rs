//! How a part of the ring reaches the parts above it, and the layers above the ring.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Contact, Id, Neighbourhood, Peer, Time, ms};
use crate::wire::ring::News;

/// The heartbeat's period. All other periodic work rides on it, so an idle node has no other timer.
pub(super) const TICK: Duration = ms(750);

#[derive(Clone)]
pub(crate) enum OverlayEvent {
    /// The end of a lookup: the successor's own word, or `None` after a few seconds of failure.
    Found { tag: u64, result: Option<Neighbourhood>, hops: u32 },
    /// A watched node has been found dead, or has restarted.
    Lost,
    /// This node's own neighbourhood has changed.
    NeighboursChanged,
}

/// All are acted on, in order, before the call that raised them returns.
#[derive(Clone)]
pub(super) enum Signal {
    /// A neighbour has not answered what it was asked at that time.
    Silent(Peer, Time),
    /// A node is dead or has a newer record, so a probe of it has no more point.
    Settled(Id),
    /// A node that is held dead may be back at another address.
    Sought(Id),
    /// A neighbour that was given up may be alive behind a cut.
    NeighbourLost(Contact),
    /// This node has a successor, having had none.
    EnteredRing,
    NewSuccessor,
    /// A node of what may be another ring.
    Met(Contact),
    /// `owner` would be this node's successor in the ring of `through`.
    PlaceFound {
        through: Contact,
        owner: Peer,
        found: Neighbourhood,
    },
    /// The locator wants the nodes with the lowest IDs.
    FirstNodesSought,
    FirstNodesFound(Vec<Peer>),
    /// Some run's record with this node's key.
    OwnRecord(Peer),
    /// Others hold this node dead at that incarnation.
    CalledDead(u64),
    /// The table may have missed news.
    TableMayLag,
    /// A change that this node has seen first-hand.
    Announce(News),
}

#[derive(Clone)]
pub(super) struct Signals {
    pub queue: VecDeque<Signal>,
    pub events: VecDeque<OverlayEvent>,
    /// No lookup, probe, broadcast or pull is due before this. It spares asking them all at each input.
    pub wake: Time,
}

impl Signals {
    pub fn new() -> Signals {
        Signals { queue: VecDeque::new(), events: VecDeque::new(), wake: Time::NEVER }
    }

    pub fn raise(&mut self, signal: Signal) {
        self.queue.push_back(signal);
    }

    pub fn report(&mut self, event: OverlayEvent) {
        self.events.push_back(event);
    }

    pub fn wake_at(&mut self, at: Time) {
        self.wake = self.wake.min(at);
    }
}
