//! Reaches the nodes that share this one's router by their addresses on the LAN.
//!
//! Many routers don't turn a packet for their own public address back inwards.

use std::net::SocketAddr;

use ringkeep_core::{Contact, NodeKey};
use rustc_hash::FxHashMap;

use super::State;
use super::address::{Scope, scope};
use crate::session::{TICKS_A_SECOND, Tick};

const HOUSEMATES_MAX: usize = 256;
/// The source may be a port that the router has lent.
const HEARD_LIFE: Tick = 25 * TICKS_A_SECOND;
const GREETED_LIFE: Tick = 86_400 * TICKS_A_SECOND;

/// Each one's address, and until when that holds.
#[derive(Default)]
pub struct Housemates(FxHashMap<NodeKey, (SocketAddr, Tick)>);

pub fn is_across_router(announced: SocketAddr, inside: SocketAddr) -> bool {
    scope(announced.ip()) == Scope::World && scope(inside.ip()) == Scope::Site
}

impl Housemates {
    fn note(&mut self, peer: Contact, life: Tick, now: Tick) {
        if scope(peer.addr.ip()) != Scope::Site {
            return;
        }
        if self.0.len() >= HOUSEMATES_MAX {
            self.0.retain(|_, (_, until)| now < *until);
        }
        let has_room = self.0.len() < HOUSEMATES_MAX;
        match self.0.get_mut(&peer.key) {
            Some((addr, until)) if *addr == peer.addr => *until = (now + life).max(*until),
            Some(known) => *known = (peer.addr, now + life),
            None if has_room => drop(self.0.insert(peer.key, (peer.addr, now + life))),
            None => {}
        }
    }

    pub fn note_greeted(&mut self, seed: Contact, now: Tick) {
        self.note(seed, GREETED_LIFE, now);
    }

    /// The contact to give the caller, who may pass it on to peers beyond the router.
    pub fn outside(&mut self, announced: SocketAddr, heard: Contact, now: Tick) -> Contact {
        if !is_across_router(announced, heard.addr) {
            return heard;
        }
        self.note(heard, HEARD_LIFE, now);
        Contact { addr: announced, ..heard }
    }
}

impl State {
    /// Where to send to a peer. This node may not know its router's address, if only the peer has met an outsider.
    pub fn inside(&mut self, to: Contact, now: Tick) -> Contact {
        let me = self.sessions.me.addr.ip();
        if scope(to.addr.ip()) != Scope::World || to.addr.ip() != me && scope(me) != Scope::Site {
            return to;
        }
        if let Some(&(addr, _)) = self.housemates.0.get(&to.key).filter(|(_, until)| now < *until) {
            return Contact { addr, ..to };
        }
        let Some(inside) = self.sessions.lan_contact_of(&to) else { return to };
        // The table forgets a peer that is held dead.
        self.housemates.note(inside, GREETED_LIFE, now);
        inside
    }
}
