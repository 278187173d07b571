//! What is kept for each peer. There is room for a whole ring, so that a pair pays for its key
//! agreement, signature checks and introductions once.

use std::net::SocketAddr;

use ringkeep_core::{Boot, Contact, GUESTS_MAX, Guest, NodeKey, Release};

use super::datagram::{Header, SessionId, name_of};
use super::releases::{FIRST_COUNTER, draw_session};
use super::width::Width;
use super::{Recent, ReplayWindow, Sessions, TICKS_A_SECOND, Tick};
use crate::crypto::{Purpose, Secret};
use crate::keys::{Acquaintance, Credential, InvitationId};
use crate::wire::{AddrBytes, SCOUTS_MARK, addr_from};

pub const PEERS_MAX: usize = 28_000;
/// At a few requests a second, a node in a ring of 20,000 meets each peer several times in this.
pub const PEER_LIFE: Tick = 1800 * TICKS_A_SECOND;
/// A peer that was heard this lately is known better than the table knows it.
const FRESH_FOR: Tick = 5 * TICKS_A_SECOND;
/// How long a silent NAT is sure to keep a port open.
pub const MAPPING_LIFE: Tick = 25 * TICKS_A_SECOND;
/// How long one may go on letting in whoever was called.
pub const MAPPING_LIFE_MAX: Tick = 300 * TICKS_A_SECOND;
/// An erasure names a gateway that has been away for so long, as it may still have the value.
const GUEST_LIFE: Tick = 3600 * TICKS_A_SECOND;
/// A former member's neighbours name it for longer. In a large ring an hour's dead would crowd the gateways out.
const FORMER_MEMBER_LIFE: Tick = 120 * TICKS_A_SECOND;

pub struct Peer {
    pub key: NodeKey,
    /// It serves both directions, since every header names its sender. To expand it anew for each datagram is quicker than
    /// to fetch an expanded one from memory.
    pub datagram_key: Secret,
    /// Set once the peer's credential has been checked.
    pub invitation: Option<InvitationId>,
    pub is_read_only: bool,
    /// Whether it has been in the table, as no gateway ever is.
    pub was_listed: bool,

    /// Our session to the peer.
    pub session: SessionId,
    pub counter: u32,
    /// Whether the peer at `sent_to` has shown that it holds our session.
    pub is_acknowledged: bool,
    pub sent_to: AddrBytes,
    pub proved: Tick,
    /// When datagrams last carried an opening, and how many.
    pub opened_at: Tick,
    pub openings: u8,
    /// It has challenged us, perhaps because its table lacks us.
    pub wants_credential: bool,
    /// We want to know its invitation, so its place in the table won't do.
    pub owes_credential: bool,
    pub width: Width,

    /// The peer's session to us.
    pub inbound: SessionId,
    pub window: ReplayWindow,
    pub boot: Boot,
    pub heard: Tick,
    /// Of its notices, as last heard.
    pub digest: Option<[u8; 4]>,
    /// Its IP address is one that the peer named itself, or proved.
    pub heard_from: AddrBytes,
    pub listen_port: u16,
    /// Whether it announces the same IP address as this node.
    pub shares_ip: bool,
}

/// The run of a peer that was heard before its present one. Few peers have one, so it is kept apart.
pub struct FormerRun {
    boot: Boot,
    /// Both are taken to be alive, as one was heard again after the other.
    is_twin: bool,
}

impl Peer {
    pub fn note_run(&mut self, boot: Boot, former_runs: &mut Recent<FormerRun>, now: Tick) {
        let (former, name) = (std::mem::replace(&mut self.boot, boot), name_of(&self.key));
        self.wants_credential &= former == boot;
        if former != boot && former != Boot(0) {
            let is_twin = former_runs.peek(name).is_some_and(|(run, _)| run.boot == boot);
            former_runs.insert(name, FormerRun { boot: former, is_twin }, now);
        }
    }

    pub fn note_announced(&mut self, addr: SocketAddr, me: SocketAddr) {
        (self.listen_port, self.shares_ip) = (addr.port(), addr.ip() == me.ip());
    }

    pub fn is_scout(&self) -> bool {
        self.boot.0 >> 32 == SCOUTS_MARK
    }

    pub fn guest_life(&self) -> Tick {
        if self.was_listed { FORMER_MEMBER_LIFE } else { GUEST_LIFE }
    }

    pub fn renew_session(&mut self) {
        (self.session, self.counter) = (draw_session(), FIRST_COUNTER);
        (self.is_acknowledged, self.openings) = (false, 0);
    }
}

impl Sessions {
    pub(super) fn known(&self, key: &NodeKey) -> Option<&Peer> {
        self.peers.peek(name_of(key)).map(|(peer, _)| peer).filter(|peer| peer.key == *key)
    }

    pub(super) fn agree_datagram_key(&self, key: &NodeKey) -> Option<Secret> {
        let (secret, me) = (self.membership.pair_secret(key)?, &self.me.key);
        Some(secret.derive(Purpose::Pair, me.min(key), me.max(key), &[]))
    }

    /// `None` if this node is not admitted yet, or the peer is shut out.
    pub(super) fn peer(&mut self, key: &NodeKey, now: Tick) -> Option<&mut Peer> {
        if self.known(key).is_none() {
            let mut peer = Peer {
                key: *key,
                datagram_key: self.agree_datagram_key(key)?,
                invitation: None,
                is_read_only: false,
                was_listed: false,
                session: 0,
                counter: 0,
                is_acknowledged: false,
                sent_to: AddrBytes::default(),
                proved: 0,
                opened_at: 0,
                openings: 0,
                wants_credential: false,
                owes_credential: false,
                width: Width::default(),
                inbound: 0,
                window: ReplayWindow::default(),
                boot: Boot(0),
                heard: 0,
                digest: None,
                heard_from: AddrBytes::default(),
                listen_port: 0,
                shares_ip: false,
            };
            peer.renew_session();
            self.first_contacts += 1;
            self.peers.insert(name_of(key), peer, now);
        }
        self.peers.touch(name_of(key), now).filter(|peer| !self.membership.is_shut_out(key, peer.invitation))
    }

    /// For a stream or an endorsement. Few peers need it, but in overload the same ones do for each relayed write.
    pub(super) fn pair_secret(&mut self, key: &NodeKey, now: Tick) -> Option<Secret> {
        if let Some((_, secret)) = self.pair_secrets.touch(name_of(key), now).filter(|(its, _)| its == key) {
            return Some(*secret);
        }
        self.membership
            .pair_secret(key)
            .inspect(|secret| self.pair_secrets.insert(name_of(key), (*key, *secret), now))
    }

    /// As [`Sessions::peer`], brought up to date with the table if it has been quiet.
    pub(super) fn peer_to_call(&mut self, key: &NodeKey, now: Tick) -> Option<&mut Peer> {
        let peer = self.peer(key, now)?;
        if peer.heard != 0 && now <= peer.heard + FRESH_FOR {
            return self.peers.touch(name_of(key), now);
        }
        let peer = self.peers.touch(name_of(key), now)?;
        peer.is_acknowledged &= now < peer.heard + PEER_LIFE - PEER_LIFE / 8;
        if let Some(record) = self.directory.find(name_of(key)).filter(|record| record.contact.key == *key) {
            peer.is_acknowledged &= record.boot == peer.boot;
        }
        Some(peer)
    }

    /// See [`Recent::warm`].
    pub fn warm(&self, names: impl Iterator<Item = u64>) {
        self.peers.warm(names);
    }

    /// Makes the first contact with a member cheap: the key is agreed now, and its credential is not checked where
    /// its place in the table would do without one. Returns whether the member was new.
    pub fn expect(&mut self, key: &NodeKey, now: Tick) -> bool {
        self.expects_members = true;
        self.known(key).is_none() && self.peer(key, now).is_some()
    }

    /// Checks the credential in a datagram that was sent to another node.
    pub fn overhear(&mut self, datagram: &[u8], now: Tick) -> Option<()> {
        self.admit(&Header::read(datagram)?.credential?.0, now).map(drop)
    }

    /// The member that a credential names. Its signatures are checked once.
    pub(super) fn admit(&mut self, credential: &Credential, now: Tick) -> Option<&mut Peer> {
        let (key, invitation) = (credential.node(), Some(credential.invitation()));
        if self.membership.is_shut_out(&key, invitation) {
            return None;
        }
        if self.known(&key).is_none_or(|peer| peer.invitation != invitation) {
            self.membership.verify(credential)?;
        }
        let peer = self.peer(&key, now)?;
        peer.invitation = invitation;
        // Only the first sight of an invitation is verified, so a later one must not clear this.
        peer.is_read_only |= credential.is_read_only();
        Some(peer)
    }

    /// Nothing more from that peer is delivered until its credential has been seen. Returns whether it has yet to be.
    pub fn require_credential(&mut self, key: &NodeKey, now: Tick) -> bool {
        self.peer(key, now).is_some_and(|peer| {
            peer.owes_credential = true;
            peer.invitation.is_none()
        })
    }

    /// The next datagram to that peer shows ours.
    pub fn offer_credential(&mut self, key: &NodeKey, now: Tick) {
        if let Some(peer) = self.peer(key, now) {
            (peer.wants_credential, peer.is_acknowledged, peer.openings) = (true, false, 0);
        }
    }

    /// Where a peer's datagrams came from just now, which behind a NAT is not its own port.
    pub fn source_of(&self, key: &NodeKey, now: Tick) -> Option<(SocketAddr, Boot)> {
        let peer = self.known(key).filter(|peer| peer.heard != 0 && peer.heard + MAPPING_LIFE >= now)?;
        Some((addr_from(peer.heard_from), peer.boot))
    }

    pub(super) fn is_outdated(&self, peer: &Peer) -> bool {
        peer.release().is_some_and(|release| release < self.membership.identity().oldest_fellow())
    }

    /// That of the run which has just been heard, if any has.
    pub fn release_of(&self, key: &NodeKey, now: Tick) -> Option<Release> {
        self.known(key).filter(|peer| peer.heard + FRESH_FOR >= now)?.release()
    }

    pub fn has_twin(&self, key: &NodeKey, now: Tick) -> bool {
        self.former_runs.peek(name_of(key)).is_some_and(|(run, at)| run.is_twin && now < at + MAPPING_LIFE)
    }

    /// Whether the table lists it.
    pub fn is_member(&self, key: &NodeKey) -> bool {
        self.directory.find(name_of(key)).is_some()
    }

    pub fn lan_contact_of(&self, peer: &Contact) -> Option<Contact> {
        self.directory.find(name_of(&peer.key)).filter(|record| record.contact == *peer)?.lan_contact()
    }

    /// Other nodes that were heard lately, in random order.
    pub fn live_peers(&self, now: Tick) -> Vec<Contact> {
        self.heard_since(now.saturating_sub(MAPPING_LIFE)).map(|(peer, _)| peer).collect()
    }

    /// The same from a given time on, but for the hidden, at the ports that they listen on.
    pub fn listeners_since(&self, since: Tick) -> impl Iterator<Item = Contact> {
        self.heard_since(since)
            .filter(|(peer, _)| !self.is_hidden(&peer.key))
            .map(|(peer, port)| Contact { addr: SocketAddr::new(peer.addr.ip(), port), ..peer })
    }

    /// Where this node has been sending to, the last heard first.
    pub fn called_since(&self, since: Tick) -> impl Iterator<Item = Contact> {
        let mut called: Vec<&Peer> =
            self.peers.used_since(since).filter(|peer| peer.counter > FIRST_COUNTER).collect();
        called.sort_unstable_by_key(|peer| std::cmp::Reverse(peer.heard));
        called.into_iter().map(|peer| Contact { key: peer.key, addr: addr_from(peer.sent_to) })
    }

    fn heard_since(&self, since: Tick) -> impl Iterator<Item = (Contact, u16)> {
        let is_wanted =
            |peer: &&Peer| peer.key != self.me.key && peer.heard >= since.max(1) && !self.is_outdated(peer);
        let mut heard: Vec<&Peer> = self.peers.used_since(since).filter(is_wanted).collect();
        fastrand::shuffle(&mut heard);
        heard.into_iter().map(|it| (Contact { key: it.key, addr: addr_from(it.heard_from) }, it.listen_port))
    }

    pub fn forget_notices_of(&mut self, key: &NodeKey, now: Tick) {
        self.peers.touch(name_of(key), now).into_iter().for_each(|peer| peer.digest = None);
    }

    pub fn has_same_notices(&self, key: &NodeKey) -> bool {
        self.known(key).is_some_and(|peer| peer.digest == Some(self.membership.digest().to_be_bytes()))
    }

    pub fn invitation_of(&self, key: &NodeKey) -> Option<InvitationId> {
        self.known(key)?.invitation
    }

    fn as_guest(&self, peer: &Peer, now: Tick) -> Option<Guest> {
        let silence = now.saturating_sub(peer.heard);
        let is_guest = silence <= peer.guest_life()
            && peer.key != self.me.key
            && !peer.is_scout()
            && !self.is_member(&peer.key)
            && !self.membership.is_shut_out(&peer.key, peer.invitation);
        is_guest.then_some(Guest {
            contact: Contact { key: peer.key, addr: addr_from(peer.heard_from) },
            invitation: peer.invitation.map(u64::from),
            is_older: peer.release()? < Release::SWITCH,
            seconds_ago: silence / TICKS_A_SECOND,
            release: peer.release(),
        })
    }

    /// Of too many, each node names others.
    pub fn guests(&self, now: Tick) -> Vec<Guest> {
        let recent = self.peers.used_since(now.saturating_sub(GUEST_LIFE));
        fastrand::choose_multiple(recent.filter_map(|peer| self.as_guest(peer, now)), GUESTS_MAX)
    }

    pub fn acquaintances(&self, now: Tick) -> Vec<Acquaintance> {
        let peers = self.peers.used_since(0).filter(|peer| !peer.is_scout());
        let met = peers.filter_map(|peer| Some((peer.key, peer.invitation?, self.as_guest(peer, now))));
        let nodes = met.chain([(self.me.key, self.membership.credential().invitation(), None)]);
        let describe = |(key, invitation, guest): (NodeKey, _, _)| Acquaintance {
            id: key.id(),
            invitation,
            is_revoked: self.membership.is_revoked(&key, invitation),
            has_same_notices: key == self.me.key || self.has_same_notices(&key),
            guest,
        };
        nodes.map(describe).collect()
    }
}
