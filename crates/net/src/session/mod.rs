//! Seals and opens datagrams, with no I/O and no clock.
//!
//! Two nodes derive a key from their static keys alone, so the first datagram already carries data.
//! A session runs one way, and numbers datagrams so that each is accepted once. They bring an opening
//! along until the receiver's own traffic acknowledges the session.
//!
//! The cipher is AES-GCM-SIV, because a process that is restored from a snapshot repeats its numbers.

mod ciphers;
mod datagram;
mod holding;
mod open;
mod peers;
mod recent;
mod replay;
mod stream_keys;
#[cfg(test)]
mod tests;
mod version1;

use std::net::SocketAddr;

use ciphers::Ciphers;
use datagram::{INTRODUCED, INTRODUCED_OVERHEAD, Opening, PROOF, SHORT, SHORT_OVERHEAD, name_of};
use holding::{FRAGMENT_HEADER_LEN, FRAGMENTS_MAX, Fragments, Parked};
pub use open::Output;
use peers::{PEERS_MAX, Peer};
pub use recent::{Recent, TICKS_A_SECOND, Tick};
use replay::ReplayWindow;
use ringkeep_core::{Boot, Contact};
pub use stream_keys::PREFACE_LEN;

use crate::crypto::{Mac, MacKey, Purpose, Secret};
use crate::keys::Membership;
use crate::wire::{addr_bytes, frame};

/// Fits the 1,280 bytes that every IPv6 path carries.
pub const DATAGRAM_LEN_MAX: usize = 1232;
const FRAGMENT_LEN: usize = DATAGRAM_LEN_MAX - version1::FIRST_OVERHEAD - FRAGMENT_HEADER_LEN;
const DATAGRAMS_A_SESSION: u32 = 1 << 31;
const RETIRED_MAX: usize = 4096;

pub struct Sessions {
    pub membership: Membership,
    pub me: Contact,
    pub first_contacts: u64,
    boot: Boot,
    cookies: MacKey,
    peers: Recent<Peer>,
    /// Peers' sessions that later ones have replaced. A recording of one must not bring it back.
    retired: Recent<()>,
    ciphers: Ciphers,
    version1: version1::Tables,
    parked: Parked,
    fragments: Fragments,
    scratch: Vec<u8>,
    opened: Vec<u8>,
}

impl Sessions {
    pub fn new(membership: Membership, boot: Boot, addr: SocketAddr) -> Sessions {
        Sessions {
            me: Contact { key: membership.identity().key(), addr },
            membership,
            first_contacts: 0,
            boot,
            cookies: MacKey::new(&Secret::random()),
            peers: Recent::new(PEERS_MAX),
            retired: Recent::new(RETIRED_MAX),
            ciphers: Ciphers::new(),
            version1: version1::Tables::new(),
            parked: Parked::default(),
            fragments: Fragments::default(),
            scratch: Vec::new(),
            opened: Vec::new(),
        }
    }

    /// The longest payload that one datagram of `len_max` bytes takes to `to`.
    pub fn room(&self, to: &Contact, len_max: usize, now: Tick) -> usize {
        let is_short = |peer: &Peer| {
            peer.is_acknowledged && peer.sent_to == addr_bytes(to.addr) && peer.counter < DATAGRAMS_A_SESSION
        };
        len_max
            - match self.known(&to.key) {
                Some(peer) if peer.is_upgraded && is_short(peer) => SHORT_OVERHEAD,
                Some(peer) if peer.is_upgraded => INTRODUCED_OVERHEAD,
                _ => self.version1_overhead(to, now),
            }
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
        self.prepare(to, now)?;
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

    /// Sees to it that one session can carry a whole message.
    fn prepare(&mut self, to: &Contact, now: Tick) -> Option<()> {
        let peer = self.peer(&to.key, now)?;
        if peer.counter >= DATAGRAMS_A_SESSION {
            peer.renew_session();
        }
        // Another run of the peer may be listening there.
        let has_moved = std::mem::replace(&mut peer.sent_to, addr_bytes(to.addr)) != peer.sent_to;
        peer.is_acknowledged &= !has_moved;
        if !peer.is_upgraded {
            self.version1.prepare(name_of(&to.key), has_moved, now);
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
        if !self.is_upgraded(&to.key) {
            return self.seal_version1(&to.key, cookie, head, body, now);
        }
        let peer = self.peers.touch(name_of(&to.key), now)?;
        let counter = peer.counter;
        peer.counter += 1;

        let out = &mut self.scratch;
        out.clear();
        if peer.is_acknowledged {
            out.push(SHORT);
            out.extend(counter.to_be_bytes());
            out.extend(name_of(&self.me.key).to_be_bytes());
        } else {
            out.push(if cookie.is_some() { PROOF } else { INTRODUCED });
            out.extend(counter.to_be_bytes());
            let (credential, boot, addr) = (self.membership.credential(), self.boot, self.me.addr);
            Opening { session: peer.session, acknowledged: peer.inbound, credential, boot, addr }.write(out);
            out.extend(cookie.iter().flatten());
            let mac = self.membership.ring_mac()?.mac(Purpose::Datagrams, &[&to.key.0, out]);
            out.extend(mac);
        }
        let header_len = out.len();
        out.extend(self.membership.digest().to_be_bytes());
        out.extend_from_slice(head);
        out.extend_from_slice(body);
        self.ciphers.shared_with(&self.me.key, peer).seal((peer.session, counter), out, header_len);
        Some(out)
    }

    /// Has every peer show its credential again.
    pub fn forget_all(&mut self) {
        self.peers.clear();
        self.version1 = version1::Tables::new();
    }
}
