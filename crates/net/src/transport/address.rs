//! Learns the node's public IP address from where peers see it.
//!
//! When a home router's address changes, the UDP flows that peers had opened to a forwarded port may
//! keep the old one for as long as the node sends on them. So witnesses are also asked over TCP, and
//! after a move the node has peers open flows anew, prefers those, and goes back only on a word over TCP.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ringkeep_core::{Contact, NodeKey, codec};
use rustc_hash::FxHashMap;

use super::{Shared, State};
use crate::crypto::random;
use crate::session::{MAPPING_LIFE, TICKS_A_SECOND, Tick};
use crate::wire::{Control, Lane, frame};

const VOTE_LIFE: Tick = 60 * TICKS_A_SECOND;
/// Sending for this long with no answer at all suggests that the address has changed.
const SILENCE: Tick = 5 * TICKS_A_SECOND;
const ASK_INTERVAL: Tick = 10 * TICKS_A_SECOND;
/// Several times the two minutes for which a router keeps an unused flow.
const STALE_FLOWS_LIFE: Tick = 600 * TICKS_A_SECOND;
/// Long enough to have heard from beyond the LAN.
const REMEMBERED_FOR: Tick = 20 * TICKS_A_SECOND;
const WITNESSES: usize = 3;
const TOLD_OF_MOVE: usize = 8;

/// How much of the world can dial an address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Nobody,
    Machine,
    Site,
    World,
}

pub fn scope(ip: IpAddr) -> Scope {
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
    pub is_open: bool,
    /// While the address is only remembered from an earlier run: until when a narrower one is still refused.
    doubted_until: Option<Tick>,
    last: Option<(NodeKey, IpAddr, Tick)>,
    heard: Tick,
    unanswered_since: Option<Tick>,
    ask_due: Tick,
    last_move: Option<Move>,
}

struct Move {
    from: IpAddr,
    /// Until when flows may still show that address.
    stale_until: Tick,
    /// In the probes that peers were asked to send to the new address.
    nonce: u64,
    /// Where each one's probe came from, and when. No other flow is known to be new.
    probed_from: FxHashMap<NodeKey, (SocketAddr, Tick)>,
}

impl Move {
    fn new(from: IpAddr, now: Tick) -> Move {
        let nonce = u64::from_ne_bytes(random());
        Move { from, stale_until: now + STALE_FLOWS_LIFE, nonce, probed_from: FxHashMap::default() }
    }
}

impl AddressVotes {
    pub fn new(is_open: bool, is_remembered: bool) -> AddressVotes {
        AddressVotes {
            is_open,
            doubted_until: is_remembered.then_some(REMEMBERED_FOR),
            last: None,
            heard: 0,
            unanswered_since: None,
            ask_due: 0,
            last_move: None,
        }
    }

    pub fn note_heard(&mut self, me: IpAddr, source: IpAddr, now: Tick) {
        if let Some(until) = &mut self.doubted_until
            && (source.is_ipv4() == me.is_ipv4() && scope(source) >= scope(me))
        {
            *until = Tick::MAX;
        }
        (self.heard, self.unanswered_since) = (now, None);
    }

    pub fn note_probe(&mut self, from: Contact, nonce: u64, now: Tick) {
        if let Some(moved) = self.last_move.as_mut().filter(|moved| moved.nonce == nonce) {
            moved.probed_from.insert(from.key, (from.addr, now));
        }
    }

    #[cfg(test)]
    pub fn nonce_of_move(&self) -> Option<u64> {
        self.last_move.as_ref().map(|moved| moved.nonce)
    }

    fn recent_move(&self, now: Tick) -> Option<&Move> {
        self.last_move.as_ref().filter(|moved| now < moved.stale_until)
    }

    /// Whether to move to `seen`. A wider address wins at once, an equal one needs a second witness if
    /// there is one to be had, and what a neighbour on the same LAN sees never replaces a public one.
    fn elects(&mut self, current: IpAddr, witness: NodeKey, seen: IpAddr, peers: usize, now: Tick) -> bool {
        let is_other_family = seen.is_ipv4() != current.is_ipv4() && scope(current) > Scope::Machine;
        let is_worse = is_other_family || scope(seen) < scope(current);
        if !self.is_open || is_worse && self.doubted_until.is_none_or(|until| now < until) {
            return false;
        }
        if self.doubted_until.take().is_some() || scope(seen) > scope(current) || seen == current {
            return seen != current;
        }
        let last = self.last.replace((witness, seen, now));
        peers <= 1
            || last.is_some_and(|(other, ip, at)| other != witness && ip == seen && at + VOTE_LIFE >= now)
    }
}

impl Shared {
    /// A housemate passes on what it has made sure of. Any other peer tells what its own flow shows.
    pub fn note_seen_by_datagram(self: &Arc<Self>, state: &mut State, witness: NodeKey, ip: IpAddr) {
        let now = self.now();
        if state.votes.recent_move(now).is_some_and(|moved| moved.from == ip)
            && state.live_housemates(now).iter().all(|it| it.key != witness)
        {
            return self.ask_witnesses(state, now);
        }
        self.note_seen(state, witness, ip);
    }

    pub fn note_seen(self: &Arc<Self>, state: &mut State, witness: NodeKey, ip: IpAddr) {
        let (old, now) = (state.sessions.me, self.now());
        state.votes.doubted_until.take_if(|_| ip == old.addr.ip());
        if !state.votes.is_open || witness == old.key || ip == old.addr.ip() {
            return;
        }
        let is_same_scope = scope(ip) == scope(old.addr.ip());
        let (mut peers, housemates) = (state.sessions.live_peers(now), state.live_housemates(now));
        // They see no public address, and can only pass one on.
        peers.retain(|peer| scope(ip) != Scope::World || peer.key == witness || !housemates.contains(peer));
        if !state.votes.elects(old.addr.ip(), witness, ip, peers.len(), now) {
            if is_same_scope {
                self.ask_witnesses(state, now);
            }
            return;
        }
        self.move_to(state, SocketAddr::new(ip, old.addr.port()));
        if is_same_scope {
            state.votes.last_move = Some(Move::new(old.addr.ip(), now));
            for peer in state.last_heard(TOLD_OF_MOVE) {
                self.ask_for_new_flow(state, peer);
            }
            // No outsider can call them at the old address.
            for housemate in housemates.into_iter().filter(|_| scope(ip) == Scope::World) {
                self.send_control(state, housemate, &Control::Seen(ip));
            }
        }
    }

    /// Only the peer can open one, since this node's own datagrams would take the stale flow.
    pub fn ask_for_new_flow(self: &Arc<Self>, state: &mut State, peer: Contact) {
        if let Some(moved) = state.votes.recent_move(self.now()) {
            let request = codec::encode(&Control::PleaseProbe(state.sessions.me, moved.nonce));
            self.enqueue(state, peer, Lane::Probe, frame::CONTROL, request);
        }
    }

    pub fn move_to(&self, state: &mut State, addr: SocketAddr) {
        if state.sessions.me.addr != addr {
            self.announce(state, addr);
            state.inbox.push_address(addr);
        }
    }

    pub fn announce(&self, state: &mut State, addr: SocketAddr) {
        // A private address that was only learned may belong to one network among several.
        let is_for_all = !state.votes.is_open || scope(addr.ip()) == Scope::World;
        state.own_ip = Some(addr.ip()).filter(|ip| is_for_all && self.sockets.may_send_from(*ip));
        state.sessions.me.addr = addr;
    }

    pub async fn dial(&self, to: Contact) -> std::io::Result<tokio::net::TcpStream> {
        let (addr, from) = {
            let mut state = self.state.lock();
            (state.inside(to, self.now()).addr, state.source_for(to.addr))
        };
        self.sockets.connect(addr, from).await
    }

    pub fn watch_for_silence(self: &Arc<Self>, state: &mut State, now: Tick) {
        if *state.votes.unanswered_since.get_or_insert(now) + SILENCE <= now {
            self.ask_witnesses(state, now);
        }
    }

    fn ask_witnesses(self: &Arc<Self>, state: &mut State, now: Tick) {
        if !state.votes.is_open || now < state.votes.ask_due {
            return;
        }
        state.votes.ask_due = now + ASK_INTERVAL;
        for peer in state.last_heard(WITNESSES) {
            let shared = self.clone();
            self.spawn(async move {
                if let Err(error) = shared.hello(peer.addr, None).await {
                    tracing::debug!(peer = %peer.addr, %error, "a peer did not say where it sees this node");
                }
            });
        }
    }
}

impl State {
    /// Some of the peers from the last minute in which any was heard.
    fn last_heard(&self, count: usize) -> Vec<Contact> {
        self.sessions.listeners_since(self.votes.heard.saturating_sub(VOTE_LIFE)).take(count).collect()
    }

    /// The router shows a peer's new flow under another port, since a stale one holds the real port.
    /// But two copies of a node behind one router differ only by their ports, and each must get what is meant for it.
    pub fn around_stale_flows(&self, to: Contact, now: Tick) -> Contact {
        let Some(moved) = self.votes.recent_move(now).filter(|_| !self.sessions.has_twin(&to.key, now))
        else {
            return to;
        };
        // Until the peer has heard of the move, its last datagram may have come by a stale flow.
        let probed = moved.probed_from.get(&to.key).filter(|(_, at)| now < at + MAPPING_LIFE);
        let source = probed.map(|(addr, _)| *addr).or_else(|| Some(self.sessions.source_of(&to.key, now)?.0));
        source.filter(|addr| addr.ip() == to.addr.ip()).map_or(to, |addr| Contact { addr, ..to })
    }

    /// Whether the way to that peer crosses this node's line.
    pub fn is_outside(&self, peer: &Contact) -> bool {
        peer.addr.ip() != self.sessions.me.addr.ip() && self.is_as_far_as_any(peer.addr.ip())
    }

    /// At distinct addresses, the last heard first.
    pub fn outsiders_called_lately(&self, count: usize, now: Tick) -> Vec<Contact> {
        let mut chosen: Vec<Contact> = Vec::new();
        let is_direct =
            |peer: &Contact| self.is_outside(peer) && !self.relaying.switchboard.is_indirect(peer);
        for peer in self.sessions.called_since(now.saturating_sub(VOTE_LIFE)).filter(is_direct) {
            if chosen.len() < count && chosen.iter().all(|other| other.addr.ip() != peer.addr.ip()) {
                chosen.push(peer);
            }
        }
        chosen
    }

    /// Whether that peer is outside every NAT that this node is inside.
    pub fn is_as_far_as_any(&self, peer: IpAddr) -> bool {
        scope(peer) >= scope(self.sessions.me.addr.ip()).max(Scope::Site)
    }

    /// On a server with several addresses, the system might send from one that peers don't expect.
    pub fn source_for(&self, to: SocketAddr) -> Option<IpAddr> {
        self.own_ip.filter(|own| own.is_ipv4() == to.is_ipv4() && scope(*own) == scope(to.ip()))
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
        let votes = &mut AddressVotes::new(true, false);
        assert!(elects(votes, "0.0.0.0", 1, "192.168.1.5"));
        assert!(elects(votes, "100.64.0.9", 1, "203.0.113.1"));
        assert!(!elects(votes, "203.0.113.1", 1, "192.168.1.5"));
        assert!(!elects(votes, "203.0.113.1", 2, "192.168.1.5"));
    }

    #[test]
    fn a_move_takes_two_witnesses() {
        let votes = &mut AddressVotes::new(true, false);
        assert!(!elects(votes, "203.0.113.1", 1, "203.0.113.2"));
        assert!(!elects(votes, "203.0.113.1", 1, "203.0.113.2"));
        assert!(elects(votes, "203.0.113.1", 2, "203.0.113.2"));
    }

    #[test]
    fn a_node_keeps_to_its_family() {
        assert!(!elects(&mut AddressVotes::new(true, false), "192.168.1.5", 1, "2001:db8::1"));
    }

    #[test]
    fn a_remembered_address_yields_to_one_witness_but_not_at_once_to_the_lan() {
        let [old, new, lan] = ["203.0.113.1", "203.0.113.2", "192.168.1.5"].map(|ip| ip.parse().unwrap());
        let elects = |seen, now| AddressVotes::new(true, true).elects(old, NodeKey([1; 32]), seen, 10, now);
        assert_eq!([elects(new, 1), elects(lan, 1), elects(lan, REMEMBERED_FOR)], [true, false, true]);
    }

    #[test]
    fn an_advertised_address_stays() {
        assert!(!elects(&mut AddressVotes::new(false, false), "192.168.1.5", 1, "203.0.113.1"));
    }
}
