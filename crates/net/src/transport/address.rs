//! Learns the node's public IP address from where peers see it.

use std::net::{IpAddr, SocketAddr};

use ringkeep_core::NodeKey;

use super::{Incoming, State};
use crate::session::{TICKS_A_SECOND, Tick};

const VOTE_LIFE: Tick = 60 * TICKS_A_SECOND;

/// How much of the world can dial an address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Nobody,
    Machine,
    Site,
    World,
}

fn scope(ip: IpAddr) -> Scope {
    match ip {
        _ if ip.is_unspecified() => Scope::Nobody,
        _ if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => Scope::Site,
        // 100.64.0.0/10, which carriers and VPNs share.
        IpAddr::V4(ip) if ip.to_bits() >> 22 == 0x191 => Scope::Site,
        IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Scope::Site,
        _ => Scope::World,
    }
}

pub struct AddressVotes {
    is_open: bool,
    last: Option<(NodeKey, IpAddr, Tick)>,
}

impl AddressVotes {
    pub fn new(is_open: bool) -> AddressVotes {
        AddressVotes { is_open, last: None }
    }

    /// Whether to move to `seen`. A wider address wins at once, an equal one needs a second witness if
    /// there is one to be had, and what a neighbour on the same LAN sees never replaces a public one.
    fn elects(&mut self, current: IpAddr, witness: NodeKey, seen: IpAddr, peers: usize, now: Tick) -> bool {
        if !self.is_open || seen == current || scope(seen) < scope(current) {
            return false;
        }
        if scope(seen) > scope(current) {
            return true;
        }
        if seen.is_ipv4() != current.is_ipv4() {
            return false;
        }
        let last = self.last.replace((witness, seen, now));
        peers <= 1
            || last.is_some_and(|(other, ip, at)| other != witness && ip == seen && at + VOTE_LIFE >= now)
    }
}

impl State {
    pub fn note_seen(&mut self, witness: NodeKey, ip: IpAddr, now: Tick) {
        let me = self.sessions.me;
        if witness != me.key && self.votes.elects(me.addr.ip(), witness, ip, self.sessions.peer_count(), now)
        {
            self.move_to(SocketAddr::new(ip, me.addr.port()));
        }
    }

    pub fn move_to(&mut self, addr: SocketAddr) {
        if std::mem::replace(&mut self.sessions.me.addr, addr) != addr {
            self.inbox.push(Incoming::AddressChanged(addr));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn elects(votes: &mut AddressVotes, current: &str, witness: u8, seen: &str) -> bool {
        votes.elects(current.parse().unwrap(), NodeKey([witness; 32]), seen.parse().unwrap(), 10, 1)
    }

    #[test]
    fn a_wider_address_wins_and_a_narrower_one_never_does() {
        let votes = &mut AddressVotes::new(true);
        assert!(elects(votes, "0.0.0.0", 1, "192.168.1.5"));
        assert!(elects(votes, "100.64.0.9", 1, "203.0.113.1"));
        assert!(!elects(votes, "203.0.113.1", 1, "192.168.1.5"));
        assert!(!elects(votes, "203.0.113.1", 2, "192.168.1.5"));
    }

    #[test]
    fn a_move_takes_two_witnesses() {
        let votes = &mut AddressVotes::new(true);
        assert!(!elects(votes, "203.0.113.1", 1, "203.0.113.2"));
        assert!(!elects(votes, "203.0.113.1", 1, "203.0.113.2"));
        assert!(elects(votes, "203.0.113.1", 2, "203.0.113.2"));
    }

    #[test]
    fn an_advertised_address_stays() {
        assert!(!elects(&mut AddressVotes::new(false), "192.168.1.5", 1, "203.0.113.1"));
    }
}
