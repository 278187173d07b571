//! What a claim knows of its place on the ring.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::replica::orderer::claim::seating::Seating;
use crate::types::{Contact, Id, Neighbourhood, Peer, Position, Time, ms, secs};

const STEADY_TIME: Duration = secs(6);
const ASKING_GAP_MAX: Duration = secs(600);

/// A member that has shut down, and for whose return a copy waits.
#[derive(Clone, Debug)]
pub struct Reboot {
    pub member: Peer,
    /// The node that has taken its seat.
    pub substitute: Option<Id>,
    pub until: Time,
}

/// What a claim knows of its place on the ring.
#[derive(Clone, Debug)]
pub struct Bearings {
    pub lookup: Option<u64>,
    pub lookup_at: Time,
    pub neighbourhood: Option<(Neighbourhood, Time)>,
    /// Keeps two nodes that disagree about the ring from passing a claim back and forth at full speed.
    pub handover_at: Time,
    /// The roster is the one that is due, in step, and this node its rightful orderer.
    pub is_at_rest: bool,
    /// Keeps two views of the ring from splitting and merging a claim at full speed.
    pub merge_at: Time,
    /// Keeps rosters from following one another with no time between.
    pub steer_at: Time,
    /// When the claim began to take requests, after a bid or a seal, and whether a write has come since.
    pub opened_at: Time,
    pub has_had_write: bool,
    /// When the node that entry nodes expect to order the writes is next told the route.
    pub show_at: Time,
    /// Until when a change of members waits, so as to replace all the dead at once.
    pub gather_until: Option<Time>,
    pub is_ring_short_of_hosts: bool,
    /// Since when a node that the range belongs on has been full, or a closed one has had no heir.
    pub short_of_room_since: Option<Time>,
    /// A hash of the best holders and of what makes them so, and since when it has stood.
    pub best: (u64, Time),
    /// Those that the best holders were last chosen from.
    pub candidates: Vec<Peer>,
    /// The best holders, and those that entry nodes expect.
    pub own_choice: Seating,
    pub entry_nodes_choice: Seating,
    /// The members that are far from the span, and those that were and have yet to be retired.
    pub far_seats: Vec<Contact>,
    pub reboot: Option<Reboot>,
    /// A hash of the circumstances in which full nodes were last asked, since when they stand, and when to ask again.
    asking: (u64, Time, Time),
}

impl Bearings {
    pub fn new(now: Time) -> Bearings {
        Bearings {
            lookup: None,
            lookup_at: now,
            neighbourhood: None,
            handover_at: now + ms(100),
            is_at_rest: false,
            merge_at: now,
            opened_at: now,
            has_had_write: false,
            show_at: now,
            steer_at: now + ms(5),
            gather_until: None,
            is_ring_short_of_hosts: false,
            short_of_room_since: None,
            best: (0, now),
            candidates: Vec::new(),
            own_choice: Seating::default(),
            entry_nodes_choice: Seating::default(),
            far_seats: Vec::new(),
            reboot: None,
            asking: (0, now, now),
        }
    }

    /// For the claim that follows a seal.
    pub fn inherit(&mut self, old: &Bearings) {
        self.short_of_room_since = old.short_of_room_since;
        (self.neighbourhood, self.is_ring_short_of_hosts, self.best) =
            (old.neighbourhood.clone(), old.is_ring_short_of_hosts, old.best);
        self.candidates.clone_from(&old.candidates);
        self.far_seats.clone_from(&old.far_seats);
    }

    /// Whether these have been the best holders for so long that it is not just some node's restart, nor one step
    /// of many while the candidates learn their positions.
    pub fn is_steady(&mut self, best: &[Peer], candidates: &[Peer], now: Time) -> bool {
        let best: Vec<Id> = best.iter().map(|peer| peer.id()).collect();
        let staying = candidates.iter().filter(|peer| !peer.intake.is_closed());
        let positions: Vec<Position> = staying.filter_map(|peer| peer.position()).collect();
        let best = FxBuildHasher.hash_one((best, positions));
        if best != self.best.0 {
            self.best = (best, now);
        }
        let is_steady = now - self.best.1 >= STEADY_TIME;
        if is_steady && self.candidates != candidates {
            self.candidates = candidates.to_vec();
        }
        is_steady
    }

    /// At once when circumstances have changed, and then ever more rarely.
    pub fn may_ask_full_nodes(&mut self, circumstances: impl Hash, now: Time) -> bool {
        let print = FxBuildHasher.hash_one(circumstances);
        if print != self.asking.0 {
            self.asking = (print, now, now);
        }
        let (_, since, ask_at) = &mut self.asking;
        let is_due = now >= *ask_at;
        if is_due {
            *ask_at = now + (now - *since).clamp(secs(1), ASKING_GAP_MAX);
        }
        is_due
    }

    pub fn forget(&mut self) {
        (self.lookup, self.lookup_at, self.is_at_rest) = (None, Time(0), false);
    }
}
