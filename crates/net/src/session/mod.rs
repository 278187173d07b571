//! Seals and opens datagrams, with no I/O and no clock.
//!
//! A session runs one way. Its sender draws a salt, and derives the key from that and the pair's
//! static secret, so the first datagram already carries data. Datagrams bring an introduction along
//! until the receiver's own traffic acknowledges the session.

mod datagram;
mod holding;
mod open;
mod recent;
mod replay;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use datagram::{FIRST, FIRST_OVERHEAD, PROOF, SessionId, WARM, WARM_OVERHEAD, session_id};
use holding::{FRAGMENT_HEADER_LEN, FRAGMENTS_MAX, Fragments, Parked};
pub use open::Output;
pub use recent::{Recent, TICKS_A_SECOND, Tick};
use replay::ReplayWindow;
use ringkeep_core::{Boot, Contact, NodeKey};

use crate::crypto::{Cipher, MAC_LEN, Mac, MacKey, Purpose, Secret, prefix, random};
use crate::keys::{Acquaintance, InvitationId, Membership};
use crate::wire::{AddrBytes, Introduction, Salt, addr_bytes, addr_from, frame};

/// Fits a 1,500-byte link under IPv6, with room for PPPoE or a tunnel.
pub const DATAGRAM_LEN_MAX: usize = 1400;
const FRAGMENT_LEN: usize = DATAGRAM_LEN_MAX - FIRST_OVERHEAD - FRAGMENT_HEADER_LEN;
const PAIRS_MAX: usize = 28_000;
const INBOUND_MAX: usize = 14_000;
/// After this long a peer may have restarted or forgotten us, and introductions are cheaper than a round trip.
const WARM_FOR: Tick = 60 * TICKS_A_SECOND;
/// How long a silent NAT is sure to keep a port open.
const MAPPING_LIFE: Tick = 25 * TICKS_A_SECOND;
/// Well within AES-GCM's limit for one key.
const DATAGRAMS_A_SESSION: u32 = 1 << 22;

/// What is kept for a peer: the costly secret, and our session to it.
struct Pair {
    key: NodeKey,
    secret: Secret,
    salt: Salt,
    counter: u32,
    /// When the peer last showed that it holds our session.
    acknowledged: Tick,
    proved: Tick,
    addr: AddrBytes,
    /// The peer's latest session to us.
    inbound: SessionId,
    /// Set once the peer's credential has been checked.
    invitation: Option<InvitationId>,
}

/// A peer's session to us.
struct Inbound {
    from: NodeKey,
    key: Secret,
    boot: Boot,
    invitation: InvitationId,
    window: ReplayWindow,
    listen_port: u16,
    /// Its IP address is one that the sender named itself, or proved.
    addr: AddrBytes,
}

pub struct Sessions {
    pub membership: Membership,
    pub me: Contact,
    pub first_contacts: u64,
    boot: Boot,
    cookies: MacKey,
    pairs: Recent<Pair>,
    inbound: Recent<Inbound>,
    parked: Parked,
    fragments: Fragments,
    scratch: Vec<u8>,
}

fn slot(key: &NodeKey) -> u64 {
    u64::from_be_bytes(prefix(&key.0))
}

impl Pair {
    fn is_warm(&self, to: SocketAddr, now: Tick) -> bool {
        self.acknowledged != 0 && self.acknowledged + WARM_FOR >= now && self.addr == addr_bytes(to)
    }
}

impl Sessions {
    pub fn new(membership: Membership, boot: Boot, addr: SocketAddr) -> Sessions {
        Sessions {
            me: Contact { key: membership.identity().key(), addr },
            membership,
            first_contacts: 0,
            boot,
            cookies: MacKey::new(&Secret::random()),
            pairs: Recent::new(PAIRS_MAX),
            inbound: Recent::new(INBOUND_MAX),
            parked: Parked::default(),
            fragments: Fragments::default(),
            scratch: Vec::new(),
        }
    }

    fn known(&self, key: &NodeKey) -> Option<&Pair> {
        self.pairs.peek(slot(key)).map(|(pair, _)| pair).filter(|pair| pair.key == *key)
    }

    /// `None` if this node is not admitted yet, or the peer is shut out.
    fn pair(&mut self, key: &NodeKey, now: Tick) -> Option<&mut Pair> {
        if self.known(key).is_none() {
            let pair = Pair {
                key: *key,
                secret: self.membership.pair_secret(key)?,
                salt: random(),
                counter: 0,
                acknowledged: 0,
                proved: 0,
                addr: AddrBytes::default(),
                inbound: 0,
                invitation: None,
            };
            self.first_contacts += 1;
            self.pairs.insert(slot(key), pair, now);
        }
        self.pairs.touch(slot(key), now).filter(|pair| !self.membership.is_shut_out(key, pair.invitation))
    }

    /// Renews the session if it has too few counters left for a message.
    fn renew(&mut self, key: &NodeKey, now: Tick) -> Option<()> {
        let pair = self.pair(key, now)?;
        if pair.counter >= DATAGRAMS_A_SESSION {
            (pair.salt, pair.counter, pair.acknowledged) = (random(), 0, 0);
        }
        Some(())
    }

    /// The longest payload that one datagram of `len_max` bytes takes to `to`.
    pub fn room(&self, to: &Contact, len_max: usize, now: Tick) -> usize {
        let is_warm = |pair: &Pair| pair.is_warm(to.addr, now) && pair.counter < DATAGRAMS_A_SESSION;
        len_max - if self.known(&to.key).is_some_and(is_warm) { WARM_OVERHEAD } else { FIRST_OVERHEAD }
    }

    /// Whether a payload goes in datagrams, and not on a stream.
    pub fn fits(&self, to: &Contact, len: usize, len_max: usize, now: Tick) -> bool {
        len <= FRAGMENTS_MAX * FRAGMENT_LEN || len <= self.room(to, len_max, now)
    }

    /// Emits one datagram, or a few fragments. The payload must [fit](Sessions::fits).
    pub fn seal(
        &mut self,
        to: &Contact,
        (kind, payload): (u8, &[u8]),
        len_max: usize,
        now: Tick,
        mut emit: impl FnMut(&[u8]),
    ) -> Option<()> {
        self.renew(&to.key, now)?;
        if payload.len() <= self.room(to, len_max, now) {
            emit(self.seal_one(to, None, &[kind], payload, now)?);
            return Some(());
        }
        let count = payload.len().div_ceil(FRAGMENT_LEN) as u8;
        for (index, piece) in (0..).zip(payload.chunks(FRAGMENT_LEN)) {
            emit(self.seal_one(to, None, &[frame::FRAGMENT, kind, index, count], piece, now)?);
        }
        Some(())
    }

    fn seal_one(
        &mut self,
        to: &Contact,
        cookie: Option<Mac>,
        head: &[u8],
        body: &[u8],
        now: Tick,
    ) -> Option<&[u8]> {
        let pair = self.pairs.touch(slot(&to.key), now)?;
        if !pair.is_warm(to.addr, now) {
            (pair.acknowledged, pair.addr) = (0, addr_bytes(to.addr));
        }
        let counter = pair.counter;
        pair.counter += 1;

        let out = &mut self.scratch;
        out.clear();
        if pair.acknowledged != 0 {
            out.push(WARM);
            out.extend(counter.to_be_bytes());
            out.extend(session_id(&pair.salt).to_be_bytes());
        } else {
            out.push(if cookie.is_some() { PROOF } else { FIRST });
            out.extend(counter.to_be_bytes());
            let credential = self.membership.credential();
            Introduction { salt: pair.salt, credential, boot: self.boot, addr: self.me.addr }.write(out);
            out.extend(cookie.iter().flatten());
            let mac = self.membership.ring_mac()?.mac(Purpose::Datagrams, &[&to.key.0, out]);
            out.extend(mac);
        }
        let header_len = out.len();
        out.extend(self.inbound.peek(pair.inbound).map_or(0, |_| pair.inbound).to_be_bytes());
        out.extend(self.membership.digest().to_be_bytes());
        out.extend_from_slice(head);
        out.extend_from_slice(body);
        let key = pair.secret.derive(Purpose::Datagrams, &self.me.key, &to.key, &pair.salt);
        Cipher::new(&key).seal(counter, out, header_len);
        Some(out)
    }

    /// The key of a session that a member introduced. Its signatures are checked once for each pair.
    fn session_key(&mut self, purpose: Purpose, introduction: &Introduction, now: Tick) -> Option<Secret> {
        let (from, invitation) = (introduction.credential.node(), Some(introduction.credential.invitation()));
        if self.membership.is_shut_out(&from, invitation) {
            return None;
        }
        if self.known(&from).is_none_or(|pair| pair.invitation != invitation) {
            self.membership.verify(&introduction.credential)?;
        }
        let me = self.me.key;
        let pair = self.pair(&from, now)?;
        pair.invitation = invitation;
        Some(pair.secret.derive(purpose, &from, &me, &introduction.salt))
    }

    /// The preface and key for our direction of a stream.
    pub fn begin_stream(&mut self, to: &NodeKey, now: Tick) -> Option<(Vec<u8>, Cipher)> {
        let (salt, me, credential) = (random(), self.me, self.membership.credential());
        let key = self.pair(to, now)?.secret.derive(Purpose::Stream, &me.key, to, &salt);
        let mut preface = Vec::new();
        Introduction { salt, credential, boot: self.boot, addr: me.addr }.write(&mut preface);
        let mac = self.membership.ring_mac()?.mac(Purpose::Stream, &[&to.0, &preface]);
        preface.extend(mac);
        Some((preface, Cipher::new(&key)))
    }

    pub fn accept_stream(
        &mut self,
        preface: &[u8; PREFACE_LEN],
        now: Tick,
    ) -> Option<(Introduction, Cipher)> {
        let (covered, mac) = preface.split_at(Introduction::LEN);
        self.membership.ring_mac()?.matches(Purpose::Stream, &[&self.me.key.0, covered], mac).then_some(())?;
        let introduction =
            Introduction::read(&mut &*covered).filter(|it| it.credential.node() != self.me.key)?;
        Some((introduction, Cipher::new(&self.session_key(Purpose::Stream, &introduction, now)?)))
    }

    /// Where a peer's datagrams came from just now, which behind a NAT is not its own port.
    pub fn source_of(&self, key: &NodeKey, now: Tick) -> Option<(SocketAddr, Boot)> {
        let (inbound, heard) = self.inbound.peek(self.known(key)?.inbound)?;
        (heard + MAPPING_LIFE >= now).then(|| (addr_from(inbound.addr), inbound.boot))
    }

    /// Other nodes that were heard lately, in random order.
    pub fn live_peers(&self, now: Tick) -> Vec<Contact> {
        self.heard_since(now.saturating_sub(MAPPING_LIFE)).map(|(peer, _)| peer).collect()
    }

    /// The same from a given time on, at the ports that they listen on.
    pub fn listeners_since(&self, since: Tick) -> impl Iterator<Item = Contact> {
        self.heard_since(since)
            .map(|(peer, port)| Contact { addr: SocketAddr::new(peer.addr.ip(), port), ..peer })
    }

    fn heard_since(&self, since: Tick) -> impl Iterator<Item = (Contact, u16)> {
        let is_latest = |inbound: &&Inbound| {
            let latest = self.known(&inbound.from).and_then(|pair| self.inbound.peek(pair.inbound));
            inbound.from != self.me.key && latest.is_some_and(|(latest, _)| std::ptr::eq(latest, *inbound))
        };
        let mut heard: Vec<&Inbound> = self.inbound.used_since(since).filter(is_latest).collect();
        fastrand::shuffle(&mut heard);
        heard.into_iter().map(|it| (Contact { key: it.from, addr: addr_from(it.addr) }, it.listen_port))
    }

    pub fn acquaintances(&self) -> Vec<Acquaintance> {
        let met = self.pairs.used_since(0).filter_map(|pair| Some((pair.key, pair.invitation?)));
        let nodes = met.chain([(self.me.key, self.membership.credential().invitation())]);
        let describe = |(key, invitation): (NodeKey, _)| Acquaintance {
            id: key.id(),
            invitation,
            is_revoked: self.membership.is_revoked(&key, invitation),
        };
        nodes.map(describe).collect()
    }

    /// Has every peer show its credential again.
    pub fn forget_all(&mut self) {
        self.pairs.clear();
        self.inbound.clear();
    }
}

pub const PREFACE_LEN: usize = Introduction::LEN + MAC_LEN;
