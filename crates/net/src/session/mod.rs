//! Seals and opens datagrams, with no I/O and no clock.
//!
//! Two nodes derive a key from their static keys alone, so the first datagram already carries data.
//! A session runs one way, and numbers datagrams so that each is accepted once. They bring an opening
//! along until the receiver's own traffic acknowledges the session.
//!
//! The cipher is AES-GCM-SIV, because a process that is restored from a snapshot repeats its numbers.

mod ahead;
mod datagram;
mod dismissal;
mod endorsement;
mod envelope;
mod holding;
mod open;
mod peers;
mod recent;
mod releases;
mod replay;
mod sounding;
mod stream_keys;
#[cfg(test)]
mod tests;
mod width;

use std::net::SocketAddr;

pub use ahead::{Decrypted, Decrypter};
use datagram::{Form, Header, Opening, SessionId};
pub use datagram::{from_nobody, name_of};
use dismissal::Outdated;
pub use envelope::{Unwrapped, introduced_by, is_wrapped, sender_of, unwrap, wrap};
pub use holding::Parked;
use holding::{FRAGMENT_HEADER_LEN, FRAGMENTS_MAX, Fragments};
pub use open::Output;
use peers::{FormerRun, PEER_LIFE, Peer};
pub use peers::{MAPPING_LIFE, PEERS_MAX};
pub use recent::{Recent, TICKS_A_SECOND, Tick, tick_at};
pub use releases::draw_boot;
use replay::ReplayWindow;
use ringkeep_core::{Boot, Contact, Directory, Lineage, NodeKey};
use sounding::Soundings;
pub use stream_keys::PREFACE_LEN;
use width::{NARROW_LEN_MAX, OwnLink};

use crate::crypto::{Cipher, Mac, MacKey, Nonce, Purpose, Secret};
use crate::keys::Membership;
use crate::wire::{addr_bytes, frame};

/// Fits the 1,280 bytes that every IPv6 path carries.
pub const DATAGRAM_LEN_MAX: usize = 1232;
pub const ROOM_MAX: usize = DATAGRAM_LEN_MAX - Form::Short.overhead();
/// A longer message is better off in a flow, which makes good its losses.
const FRAGMENTED_LEN_MAX: usize = 3 * (ROOM_MAX - FRAGMENT_HEADER_LEN);
/// So that one may be lost.
const OPENINGS_A_TICK: u8 = 2;
/// By then every table has heard of this node's run and address.
const LISTED_AFTER: Tick = 30 * TICKS_A_SECOND;
const COUNTER_MAX: u32 = 0xff00_0000;
const RETIRED_MAX: usize = 4096;
const PAIR_SECRETS_MAX: usize = 1024;

pub struct Sessions {
    pub membership: Membership,
    pub me: Contact,
    /// Of the notices that have gone to the disk. Peers take it as a confirmation, which a crash must not undo.
    pub shown_digest: u32,
    pub first_contacts: u64,
    /// Datagrams that peers have sent, going by their counters, and that have not come.
    pub missed: i64,
    pub own_link: OwnLink,
    /// Where a node listens that has the ring's secret, and whose credential did not hold.
    pub unverified: Option<SocketAddr>,
    /// Where a node listens that takes none of this one's datagrams.
    pub dismissed_by: Option<SocketAddr>,
    pub outdated: Option<Outdated>,
    /// This node's archive. Only its own nodes heed a dismissal.
    pub lineage: Option<Lineage>,
    dismissed: Recent<()>,
    /// When a datagram last came from a peer that no NAT would have expected.
    pub stranger_called_at: Option<Tick>,
    soundings: Soundings,
    directory: Directory,
    /// See [`Sessions::expect`].
    expects_members: bool,
    /// Since when this node has been a member at that address.
    listed: Option<(SocketAddr, Tick)>,
    boot: Boot,
    cookies: MacKey,
    peers: Recent<Peer>,
    /// Peers' sessions that later ones have replaced. A recording of one must not bring it back.
    retired: Recent<()>,
    former_runs: Recent<FormerRun>,
    pair_secrets: Recent<(NodeKey, Secret)>,
    parked: Parked,
    fragments: Fragments,
    scratch: Vec<u8>,
    opened: Vec<u8>,
}

/// A datagram that lacks only its encryption, which needs no access to the sessions.
pub struct Draft {
    bytes: Vec<u8>,
    header_len: usize,
    nonce: Nonce,
    key: Secret,
}

impl Draft {
    pub fn sealed_len(&self) -> usize {
        self.bytes.len() + crate::crypto::TAG_LEN
    }

    pub fn seal(mut self) -> Vec<u8> {
        Cipher::siv(&self.key).seal(self.nonce, &mut self.bytes, self.header_len);
        self.bytes
    }
}

impl Sessions {
    pub fn new(membership: Membership, boot: Boot, addr: SocketAddr) -> Sessions {
        Sessions {
            me: Contact { key: membership.identity().key(), addr },
            shown_digest: membership.digest(),
            membership,
            first_contacts: 0,
            missed: 0,
            own_link: OwnLink::default(),
            unverified: None,
            dismissed_by: None,
            outdated: None,
            lineage: None,
            dismissed: Recent::new(RETIRED_MAX),
            stranger_called_at: None,
            soundings: Soundings::default(),
            directory: Directory::default(),
            expects_members: false,
            listed: None,
            boot,
            cookies: MacKey::new(&Secret::random()),
            peers: Recent::new(PEERS_MAX),
            retired: Recent::new(RETIRED_MAX),
            former_runs: Recent::new(RETIRED_MAX),
            pair_secrets: Recent::new(PAIR_SECRETS_MAX),
            parked: Parked::default(),
            fragments: Fragments::default(),
            scratch: Vec::new(),
            opened: Vec::new(),
        }
    }

    pub fn set_directory(&mut self, directory: Directory, now: Tick) {
        let listed = self.listed.filter(|(addr, _)| *addr == self.me.addr).unwrap_or((self.me.addr, now));
        self.listed = directory.lists_this_node.then_some(listed);
        self.directory = directory;
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// `None` until the peer's credential has been checked.
    pub fn is_read_only(&self, key: &NodeKey) -> Option<bool> {
        self.known(key).filter(|peer| peer.invitation.is_some()).map(|peer| peer.is_read_only)
    }

    /// Whether the peer may know this node only from its table.
    pub fn may_lack_our_credential(&self, key: &NodeKey) -> bool {
        self.listed.is_some() && self.known(key).is_none_or(|peer| !peer.wants_credential)
    }

    fn form(&self, peer: &Peer, now: Tick) -> Form {
        let is_listed = |(addr, since)| addr == self.me.addr && now >= since + LISTED_AFTER;
        if peer.is_acknowledged {
            Form::Short
        } else if peer.opened_at == now && peer.openings >= OPENINGS_A_TICK {
            Form::Eager
        } else if !peer.wants_credential
            && !self.membership.demands_credentials()
            // Orderers learn of that from the credential.
            && !self.membership.identity().is_read_only()
            && self.listed.is_some_and(is_listed)
            // Tables that are capped hold their own surroundings, so a peer that this one lists will list this node.
            && self.directory.find(name_of(&peer.key)).is_some()
        {
            Form::Brief
        } else {
            Form::Introduced
        }
    }

    /// Sees to it that one session can carry a whole message. Returns the longest payload that a datagram of `len_max`
    /// bytes then takes, or `None` if the peer is not to be sent to.
    pub fn prepare(&mut self, to: &Contact, len_max: usize, now: Tick) -> Option<usize> {
        let peer = self.peer_to_call(&to.key, now)?;
        if peer.counter >= COUNTER_MAX {
            peer.renew_session();
        }
        // Another run of the peer may be listening there.
        let has_moved = std::mem::replace(&mut peer.sent_to, addr_bytes(to.addr)) != peer.sent_to;
        peer.is_acknowledged &= !has_moved;
        let peer = self.known(&to.key)?;
        let is_narrow = peer.width.is_narrow(now) || self.own_link.is_narrow(now);
        Some(if is_narrow { NARROW_LEN_MAX } else { len_max } - self.form(peer, now).overhead())
    }

    /// Whether a payload is short enough to be sealed as it is.
    pub fn fits(len: usize, room: usize) -> bool {
        len <= room || len <= FRAGMENTED_LEN_MAX.min(FRAGMENTS_MAX * (room - FRAGMENT_HEADER_LEN))
    }

    /// Emits one datagram, or a few fragments. The payload must [fit](Sessions::fits) the room that the peer has
    /// just been [prepared](Sessions::prepare) with.
    pub fn seal(
        &mut self,
        to: &Contact,
        (kind, payload): (u8, &[u8]),
        room: usize,
        now: Tick,
        mut emit: impl FnMut(&[u8]),
    ) -> Option<()> {
        if payload.len() <= room {
            emit(self.seal_one(to, None, &[kind], payload, now)?);
            return Some(());
        }
        let fragments = payload.chunks(room.min(ROOM_MAX) - FRAGMENT_HEADER_LEN);
        let count = fragments.len() as u8;
        for (index, fragment) in (0..).zip(fragments) {
            emit(self.seal_one(to, None, &[frame::FRAGMENT, kind, index, count], fragment, now)?);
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
        self.scratch = self.draft(to, cookie, head, body, now)?.seal();
        Some(&self.scratch)
    }

    /// For a frame's kind and a payload that fit the room which the peer has just been prepared with.
    pub fn draft(
        &mut self,
        to: &Contact,
        cookie: Option<Mac>,
        head: &[u8],
        body: &[u8],
        now: Tick,
    ) -> Option<Draft> {
        let form = if cookie.is_some() { Form::Proof } else { self.form(self.known(&to.key)?, now) };
        let peer = self.peers.touch(name_of(&to.key), now)?;
        let (session, counter) = (peer.session, peer.counter);
        peer.counter += 1;
        let opens = !matches!(form, Form::Short | Form::Eager);
        if opens {
            peer.openings =
                if std::mem::replace(&mut peer.opened_at, now) == now { OPENINGS_A_TICK } else { 1 };
        }
        let opening = opens.then_some(Opening { session, acknowledged: peer.inbound, boot: self.boot });
        let credential = (opens && form != Form::Brief).then(|| (self.membership.credential(), self.me.addr));
        let header = Header { form, counter, sender: name_of(&self.me.key), opening, credential, cookie };

        let len = form.overhead() + head.len() - 1 + body.len();
        let (kind, key) =
            (head[0] | peer.width.note_sent(len, self.own_link.is_narrow(now), now), peer.datagram_key);
        self.lay_out((&to.key, key), (&header, session), [&[kind], &head[1..], body], len)
    }

    fn lay_out(
        &mut self,
        (to, key): (&NodeKey, Secret),
        (header, session): (&Header, SessionId),
        frame: [&[u8]; 3],
        len: usize,
    ) -> Option<Draft> {
        let mut bytes = std::mem::take(&mut self.scratch);
        let out = &mut bytes;
        out.clear();
        out.reserve(len);
        header.write(out);
        if header.credential.is_some() {
            let mac = self.membership.ring_mac()?.mac(Purpose::Datagrams, &[&to.0, out]);
            out.extend(mac);
        }
        out.extend(self.shown_digest.to_be_bytes());
        frame.iter().for_each(|part| out.extend_from_slice(part));
        Some(Draft { bytes, header_len: header.len(), nonce: (session, header.counter), key })
    }

    /// Forgets what has long been unused.
    pub fn tidy(&mut self, now: Tick) {
        self.peers.keep_since(|peer| {
            peer.was_listed = peer.was_listed || self.directory.find(name_of(&peer.key)).is_some();
            now.saturating_sub(PEER_LIFE.max(peer.guest_life()))
        });
    }

    /// Has every peer show its credential again.
    pub fn forget_all(&mut self) {
        self.peers.clear();
        self.pair_secrets.clear();
    }
}
