//! Each datagram's way: directly, or in an envelope through one relay or two. The transport and the simulator each
//! hold one, since acknowledgements and others' datagrams never reach the core.
//!
//! A hidden peer is reached the way that it was last heard, and otherwise through one of its relays. One that has
//! fallen silent is tried through the next, and is pinged by every way. So a relay's death costs one timeout, and is never
//! taken for its tenant's. To send it more by every way would feed the congestion that may be why it is silent.
//!
//! Two hidden nodes whose relay is busy both send some datagrams directly too. Where their routers let that through, each
//! has then been heard directly, and the relay is spared.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use super::RELAYS;
use super::toll::Toll;
use crate::types::{Contact, Id, Peer, Recent, Time, kept, mix, ms, secs};
use crate::wire::{Cargo, Envelope, Onward, Pass, Passed};

/// How long a silent NAT is sure to keep a way open.
const WAY_LIFE: Duration = secs(20);
/// A flow that hears nothing for this long tries another way.
const FLOW_PATIENCE: Duration = ms(700);
/// Two nodes that began by different relays must not go on swapping them.
const CROSSING: Duration = ms(150);
/// Between the direct copies that open a hidden node's router for a hidden peer.
const KNOCK_GAP: Duration = ms(250);
/// What a busy relay passes on may be this late, and then says nothing against a direct way.
const RELAY_LAG_MAX: Duration = secs(2);
/// The last relay may have been chosen for being far away.
const NEAR_RELAYS: usize = 2;
const GENERATION_LEN: usize = 8192;

/// What the core has settled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Duties {
    /// Until the node knows of a hidden one, no datagram costs it anything here.
    pub(super) is_needed: bool,
    pub(super) name: u64,
    pub(super) address: Option<SocketAddr>,
    pub(super) is_open: bool,
    pub(super) is_tunnelled: bool,
    pub(super) relays: Vec<SocketAddr>,
    /// Its relays, and those that it is asking to be.
    pub(super) callees: Vec<Id>,
    pub(super) tenants: Vec<Contact>,
    /// Bytes a second that it may forward, and of those for copies.
    pub(super) rate: u64,
    pub(super) copy_rate: Option<u64>,
}

impl Duties {
    /// For a test of a transport that has no core.
    #[doc(hidden)]
    pub fn of_relay(tenants: Vec<Contact>, rate: u64) -> Duties {
        Duties { is_needed: true, tenants, rate, ..Duties::default() }
    }
}

/// What the core knows of a packet's receiver.
#[derive(Clone, Debug)]
pub struct Hint {
    pub(super) hidden: Option<Peer>,
    pub(super) is_silent: bool,
    pub(super) is_ping: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// Where the receiver is taken to be.
    pub to: SocketAddr,
    /// The first relay, and what it is told.
    pub relay: Option<(SocketAddr, Pass)>,
}

/// The same datagram goes by each. There is at least one.
pub type Paths = SmallVec<[Path; 1]>;

impl Path {
    pub fn direct(to: SocketAddr) -> Path {
        Path { to, relay: None }
    }

    pub fn next(&self) -> SocketAddr {
        self.relay.map_or(self.to, |(relay, _)| relay)
    }

    /// The way back for a datagram that has just come from `source`.
    pub fn back(source: SocketAddr, passed: Option<&Passed>, to: u64) -> Path {
        let Some(passed) = passed else { return Path::direct(source) };
        let onward = Some(passed.first_relay.map_or(Onward::Node(passed.origin), Onward::Relay));
        let pass = Pass { to, cargo: Cargo::Short, open_port: None, onward, origin: None };
        Path { to: passed.origin, relay: Some((source, pass)) }
    }
}

/// Bytes, since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayTraffic {
    pub forwarded: u64,
    /// For want of budget.
    pub shed: u64,
}

/// The last leg of a way: through a relay that the peer hears, or none.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Leg {
    relay: Option<SocketAddr>,
    to: SocketAddr,
}

#[derive(Default)]
struct Way {
    hidden: Option<Peer>,
    /// How it was last heard through a relay, and when.
    back: Option<(Leg, Time)>,
    /// Whether the relay on that way was short of budget.
    is_back_busy: bool,
    /// When it was pinged for being silent, if that was the last packet.
    pinged_at: Option<Time>,
    /// When a flow first sent what has not been answered.
    awaited_since: Option<Time>,
    /// No way by which it was heard before this is trusted.
    doubted_at: Time,
    turn: usize,
    knock_at: Time,
}

#[derive(Default)]
pub struct Switchboard {
    duties: Duties,
    /// Where each peer's own datagrams last came from, and when.
    heard: Recent<u64, (SocketAddr, Time)>,
    /// By address too, since two copies of a node may be running.
    ways: Recent<(u64, IpAddr), Way>,
    age_at: Time,
    /// Spreads callers over a node's relays.
    turns: usize,
    toll: Toll,
    pub traffic: RelayTraffic,
}

pub(super) fn name_of(peer: &Contact) -> u64 {
    (peer.id().0 >> 64) as u64
}

/// Both nodes of a pair reckon the same rank, and each pair its own, or all would settle on one relay.
pub(super) fn rank_of(relay: SocketAddr, pair: u64) -> u64 {
    let port = relay.port().into();
    match relay.ip() {
        IpAddr::V4(ip) => mix([1, 0, ip.to_bits().swap_bytes().into(), port, pair]),
        IpAddr::V6(ip) => {
            let ip = ip.to_bits().swap_bytes();
            mix([1, 1, ip as u64, (ip >> 64) as u64, port, 0, 0, pair])
        }
    }
}

impl Switchboard {
    /// If so, every path is direct, and nothing need be noted.
    pub fn is_idle(&self) -> bool {
        !self.duties.is_needed
    }

    pub fn is_tunnelled(&self) -> bool {
        self.duties.is_tunnelled
    }

    pub fn set_duties(&mut self, duties: Duties) {
        self.toll.keep_only(|name| duties.tenants.iter().any(|tenant| name_of(tenant) == name));
        self.duties = duties;
    }

    fn way(&mut self, peer: &Contact) -> &mut Way {
        let new = || {
            self.turns += 1;
            Way { turn: self.turns % NEAR_RELAYS, ..Way::default() }
        };
        self.ways.touch((name_of(peer), peer.addr.ip()), GENERATION_LEN, new, |_| 1)
    }

    fn has_way(&self, peer: &Contact) -> bool {
        self.ways.peek(&(name_of(peer), peer.addr.ip())).is_some()
    }

    /// Comes before each of the core's packets.
    pub fn note_hint(&mut self, to: &Contact, Hint { hidden, is_silent, is_ping }: Hint, now: Time) {
        if hidden.is_some() || self.duties.is_tunnelled || self.has_way(to) {
            let way = self.way(to);
            (way.hidden, way.pinged_at) = (hidden, (is_silent && is_ping).then_some(now));
            if is_silent {
                way.turn += 1;
                // For a peer with no record, that is the only way.
                way.back.take_if(|(leg, _)| leg.relay.is_some() && way.hidden.is_some() && !is_ping);
            }
        }
    }

    /// For a datagram that has proved authentic. `passed` comes with the relay that it came from.
    pub fn note_heard(&mut self, from: &Contact, passed: Option<(SocketAddr, &Passed)>, now: Time) {
        if now >= self.age_at {
            self.age_at = now + WAY_LIFE;
            self.heard.age();
            self.ways.age();
        }
        match passed {
            None => {
                *self.heard.touch(name_of(from), GENERATION_LEN, || (from.addr, now), |_| 1) =
                    (from.addr, now)
            }
            Some((_, passed)) if passed.is_open && !self.has_way(from) => {}
            Some((_, passed)) if passed.is_open => {
                let way = self.way(from);
                // The record may be older than the peer's open port.
                (way.back, way.awaited_since) = (Some((Leg { relay: None, to: from.addr }, now)), None);
            }
            Some((last, passed)) => {
                self.duties.is_needed = true;
                let leg = Leg { relay: Some(passed.first_relay.unwrap_or(last)), to: from.addr };
                let pair = self.duties.name ^ name_of(from);
                let rank = |leg: Leg, is_busy: bool| (is_busy, leg.relay.map(|relay| rank_of(relay, pair)));
                let way = self.way(from);
                let is_crossing = |(old, at): (Leg, Time)| {
                    let is_rival = now - at < CROSSING && old.relay.is_some() && old.relay != leg.relay;
                    is_rival && rank(old, way.is_back_busy) < rank(leg, passed.is_busy)
                };
                if !way.back.is_some_and(is_crossing) {
                    (way.back, way.is_back_busy) = (Some((leg, now)), passed.is_busy);
                }
            }
        }
    }

    /// Whether datagrams for that peer go through a relay, or might.
    pub fn is_indirect(&self, to: &Contact) -> bool {
        let way = self.ways.peek(&(name_of(to), to.addr.ip()));
        way.is_some_and(|way| way.hidden.is_some() || way.back.is_some_and(|(leg, _)| leg.relay.is_some()))
    }

    pub fn paths(&mut self, to: &Contact, cargo: Cargo, now: Time) -> Paths {
        let is_tunnelled = self.duties.is_tunnelled && !self.duties.relays.is_empty();
        if self.is_idle() || !(is_tunnelled || self.has_way(to)) || self.duties.callees.contains(&to.id()) {
            return smallvec![Path::direct(to.addr)];
        }
        let heard =
            self.heard.peek(&name_of(to)).filter(|(addr, _)| addr.ip() == to.addr.ip() && !is_tunnelled);
        let heard = heard.map(|&(to, at)| (Leg { relay: None, to }, at));
        self.way(to);
        let (duties, key) = (&self.duties, (name_of(to), to.addr.ip()));
        let way = self.ways.touch(key, usize::MAX, Way::default, |_| 1);
        let heard_at = heard.iter().chain(&way.back).map(|(_, at)| *at).max().unwrap_or_default();
        if cargo != Cargo::Short {
            way.note_piece(heard_at, now);
        }
        let relays = way.hidden.as_ref().map_or(&[][..], |peer| peer.relays());
        let busy = way.back.filter(|(_, at)| way.is_back_busy && now - *at < WAY_LIFE && relays.len() > 1);
        let busy = busy.and_then(|(leg, _)| leg.relay);
        let own_legs =
            relays.iter().take(RELAYS).filter(|relay| ![duties.address, busy].contains(&Some(**relay)));
        let legs: SmallVec<[Leg; RELAYS]> =
            own_legs.map(|&relay| Leg { relay: Some(relay), to: to.addr }).collect();
        let is_usable = |&(leg, at): &(Leg, Time)| {
            let is_in_service =
                |relay| relays.is_empty() || relays.contains(&relay) || duties.relays.contains(&relay);
            let is_shunned = busy.is_some() && leg.relay == busy && !legs.is_empty();
            now - at < WAY_LIFE && at >= way.doubted_at && !is_shunned && leg.relay.is_none_or(is_in_service)
        };
        let is_crowded =
            way.is_back_busy && !duties.is_open && !is_tunnelled && kept("a-busy-relay-is-passed-by");
        let recency = |&(leg, at): &(Leg, Time)| {
            if is_crowded && leg.relay.is_none() { at + RELAY_LAG_MAX } else { at }
        };
        let heard = heard.filter(|it| !is_crowded || way.back.is_none_or(|(_, at)| at <= recency(it)));
        let last_heard = heard.into_iter().chain(way.back).filter(is_usable).max_by_key(recency);
        let first = match last_heard {
            // An open peer may have been heard from a port that its router has lent.
            Some((leg, _)) if leg.relay.is_some() || way.hidden.is_some() => leg,
            _ => legs.get(way.turn % legs.len().max(1)).copied().unwrap_or(Leg { relay: None, to: to.addr }),
        };
        let is_silent = cargo == Cargo::Short && way.pinged_at.is_some_and(|at| at >= heard_at);
        // The answers to its earlier datagrams may be what is lost, so those to this one must come back the same way.
        let open_port = duties.address.filter(|_| duties.is_open && !is_silent).map(|addr| addr.port());
        let pass = Pass { to: name_of(to), cargo, open_port, onward: None, origin: None };
        let path = |leg: Leg, turn: usize| {
            let own = is_tunnelled.then(|| duties.relays[turn % duties.relays.len()]);
            let own = own.filter(|_| leg.relay.is_none_or(|relay| !duties.relays.contains(&relay)));
            let relay = match (own, leg.relay) {
                (None, None) => None,
                (None, Some(relay)) if relays.contains(&relay) => Some((relay, None)),
                (Some(relay), None) | (None, Some(relay)) => Some((relay, Some(Onward::Node(leg.to)))),
                (Some(own), Some(theirs)) => Some((own, Some(Onward::Relay(theirs)))),
            };
            Path { to: leg.to, relay: relay.map(|(relay, onward)| (relay, Pass { onward, ..pass })) }
        };
        let mut paths: Paths = smallvec![path(first, way.turn)];
        for turn in (0..RELAYS).filter(|_| is_silent) {
            let leg = legs.get(turn % legs.len().max(1)).copied().unwrap_or(Leg { relay: None, to: to.addr });
            let other = path(leg, turn);
            if paths.iter().all(|known| known.relay != other.relay) {
                paths.push(other);
            }
        }
        // The record may be older than the peer's open port, and name relays that have since let it go.
        if is_silent && duties.is_open && paths.iter().all(|path| path.relay.is_some()) {
            paths.push(Path::direct(to.addr));
        }
        if let Some((back, _)) = way.back.filter(|(_, at)| now - *at < WAY_LIFE)
            && is_crowded
            && cargo == Cargo::Short
            && first.relay.is_some()
            && now >= way.knock_at
        {
            way.knock_at = now + KNOCK_GAP;
            paths.push(Path::direct(back.to));
        }
        paths
    }

    /// Where a relay sends a datagram of `len` bytes on to, and in what. It has a tenant at one end, or is dropped.
    pub fn forward(
        &mut self,
        source: SocketAddr,
        pass: Pass,
        len: usize,
        now: Time,
    ) -> Option<(SocketAddr, Envelope)> {
        let Duties { tenants, rate, copy_rate, .. } = &self.duties;
        let seen = pass.origin.unwrap_or(source);
        let origin = SocketAddr::new(seen.ip(), pass.open_port.unwrap_or(seen.port()));
        let passed = Passed {
            origin,
            is_open: pass.open_port.is_some(),
            first_relay: pass.origin.map(|_| source),
            is_busy: self.toll.is_busy(*rate, now),
        };
        let sender = tenants.iter().find(|tenant| tenant.addr == source);
        let (tenant, next, envelope) = match sender.zip(pass.onward) {
            Some((tenant, Onward::Node(next))) => (tenant, next, Envelope::Passed(passed)),
            Some((tenant, Onward::Relay(next))) => {
                (tenant, next, Envelope::Pass(Pass { onward: None, origin: Some(source), ..pass }))
            }
            None => {
                let tenant =
                    tenants.iter().find(|tenant| name_of(tenant) == pass.to && tenant.addr != source)?;
                (tenant, tenant.addr, Envelope::Passed(passed))
            }
        };
        let is_admitted = self.toll.admits((name_of(tenant), pass.cargo, len), (*rate, *copy_rate), now);
        *if is_admitted { &mut self.traffic.forwarded } else { &mut self.traffic.shed } += len as u64;
        is_admitted.then_some((next, envelope))
    }
}

impl Way {
    fn note_piece(&mut self, heard_at: Time, now: Time) {
        let since = self.awaited_since.filter(|since| *since > heard_at).unwrap_or(now);
        self.awaited_since = Some(since);
        if now - since > FLOW_PATIENCE {
            (self.awaited_since, self.doubted_at, self.turn) = (Some(now), now, self.turn + 1);
        }
    }
}
