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

#[derive(Default)]
pub struct Housemates {
    /// Each one's address, and until when that holds.
    known: FxHashMap<NodeKey, (SocketAddr, Tick)>,
    /// The LAN addresses in their records, since the table forgets a peer that is held dead.
    published: FxHashMap<NodeKey, SocketAddr>,
}

pub fn is_across_router(announced: SocketAddr, inside: SocketAddr) -> bool {
    scope(announced.ip()) == Scope::World && scope(inside.ip()) == Scope::Site
}

impl Housemates {
    fn note(&mut self, peer: Contact, life: Tick, now: Tick) {
        if scope(peer.addr.ip()) != Scope::Site {
            return;
        }
        if self.known.len() >= HOUSEMATES_MAX {
            self.known.retain(|_, (_, until)| now < *until);
        }
        let has_room = self.known.len() < HOUSEMATES_MAX;
        match self.known.get_mut(&peer.key) {
            Some((addr, until)) if *addr == peer.addr => *until = (now + life).max(*until),
            Some(known) => *known = (peer.addr, now + life),
            None if has_room => drop(self.known.insert(peer.key, (peer.addr, now + life))),
            None => {}
        }
    }

    fn note_published(&mut self, inside: Contact) {
        if self.published.len() >= HOUSEMATES_MAX {
            self.published.clear();
        }
        self.published.insert(inside.key, inside.addr);
    }

    /// Where a peer was on the LAN, if it has ever been a housemate.
    fn lan_of(&self, key: &NodeKey) -> Option<SocketAddr> {
        self.published.get(key).or(self.known.get(key).map(|(addr, _)| addr)).copied()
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
        if scope(to.addr.ip()) != Scope::World {
            return to;
        }
        if to.addr.ip() != me && scope(me) != Scope::Site {
            return self.inside_under_other_address(to, now);
        }
        if let Some(&(addr, _)) = self.housemates.known.get(&to.key).filter(|(_, until)| now < *until) {
            return Contact { addr, ..to };
        }
        if let Some(inside) = self.sessions.lan_contact_of(&to) {
            self.housemates.note_published(inside);
        }
        let Some(&lan) = self.housemates.published.get(&to.key) else { return to };
        let heard_from = self.sessions.source_of(&to.key, now).map(|(addr, _)| addr);
        Contact { addr: way_to(to.addr, lan, heard_from), ..to }
    }

    /// Housemates learn the router's new address one by one. But one that announces another may also have moved out.
    fn inside_under_other_address(&mut self, to: Contact, now: Tick) -> Contact {
        let heard_from = self.sessions.source_of(&to.key, now).map(|(addr, _)| addr);
        if let Some(source) = heard_from.filter(|source| is_across_router(to.addr, *source))
            && let Some(inside) = self.sessions.lan_contact_of(&to).filter(|it| it.addr == source)
        {
            self.housemates.note_published(inside);
        }
        let Some(lan) = self.housemates.lan_of(&to.key) else { return to };
        Contact { addr: way_to(to.addr, lan, heard_from), ..to }
    }

    /// Those that are being heard, at their sources.
    pub fn live_housemates(&self, now: Tick) -> Vec<Contact> {
        let mut peers = self.sessions.live_peers(now);
        peers.retain(|peer| {
            scope(peer.addr.ip()) == Scope::Site && self.housemates.lan_of(&peer.key).is_some()
        });
        peers
    }
}

/// A published LAN address may be stale, or on another LAN, so a silent peer is tried both ways.
fn way_to(announced: SocketAddr, lan: SocketAddr, heard_from: Option<SocketAddr>) -> SocketAddr {
    match heard_from {
        Some(source) if scope(source.ip()) == Scope::Site => source,
        None if fastrand::bool() => lan,
        _ => announced,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_stale_lan_address_hides_no_other_way() {
        let [router, stale, new] =
            ["203.0.113.1:1", "192.168.1.2:1", "192.168.1.9:1"].map(|it| it.parse().unwrap());
        let ways = |heard| BTreeSet::from_iter((0..100).map(|_| way_to(router, stale, heard)));
        assert_eq!(
            [None, Some(router), Some(new)].map(ways),
            [[router, stale].into(), [router].into(), BTreeSet::from([new])]
        );
    }
}
