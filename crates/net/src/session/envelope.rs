//! The envelope round a sealed datagram that goes through a relay: a mark, the [`Envelope`], the datagram, and the ring's
//! MAC of all that. So only invited nodes can use a relay, and it can read nothing that it carries.

use std::net::SocketAddr;

use minicbor::Decoder;
use ringkeep_core::NodeKey;
use ringkeep_core::wire::Envelope;

use super::Sessions;
use super::datagram::{Challenge, Header};
use crate::crypto::{MAC_LEN, Mac, MacKey, Purpose};

const MARK: u8 = 0x40;
/// The most that an envelope adds, with IPv6 addresses in it.
const OVERHEAD_MAX: usize = 96;

pub struct Unwrapped<'a> {
    pub envelope: Envelope,
    pub datagram: &'a [u8],
    pub mac: Mac,
    pub whole: &'a [u8],
}

pub fn is_wrapped(bytes: &[u8]) -> bool {
    bytes.first() == Some(&MARK)
}

pub fn wrap(key: &MacKey, envelope: &Envelope, datagram: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(datagram.len() + OVERHEAD_MAX);
    bytes.push(MARK);
    minicbor::encode(envelope, &mut bytes).expect("writing to memory cannot fail");
    bytes.extend_from_slice(datagram);
    bytes.extend(key.mac(Purpose::Envelope, &[&bytes]));
    bytes
}

/// `None` unless a node of the ring made it, round one of the ring's datagrams.
pub fn unwrap<'a>(key: &MacKey, bytes: &'a [u8]) -> Option<Unwrapped<'a>> {
    let (covered, mac) = bytes.split_last_chunk::<MAC_LEN>()?;
    key.matches(Purpose::Envelope, &[covered], mac).then_some(())?;
    let mut decoder = Decoder::new(covered.strip_prefix(&[MARK])?);
    let envelope = decoder.decode().ok()?;
    let datagram = &decoder.input()[decoder.position()..];
    sender_of(datagram).map(|_| Unwrapped { envelope, datagram, mac: *mac, whole: bytes })
}

/// The start of the key that a datagram claims to be from.
pub fn sender_of(datagram: &[u8]) -> Option<u64> {
    Challenge::read(datagram).map(|it| it.from).or_else(|| Some(Header::read(datagram)?.sender))
}

/// The whole of that key, if the datagram has a credential.
pub fn introduced_by(datagram: &[u8]) -> Option<NodeKey> {
    Some(Header::read(datagram)?.credential?.0.node())
}

impl Sessions {
    /// Whether the peer of that name has shown its credential, and is not shut out.
    pub fn is_in_good_standing(&self, name: u64) -> bool {
        let peer = self.peers.peek(name).filter(|(peer, _)| peer.invitation.is_some());
        peer.is_some_and(|(peer, _)| !self.membership.is_shut_out(&peer.key, peer.invitation))
    }

    /// Who sent a challenge, if this is one.
    pub fn challenger(&self, datagram: &[u8]) -> Option<NodeKey> {
        Some(self.peers.peek(Challenge::read(datagram)?.from)?.0.key)
    }

    /// The address of a datagram's sender, as the datagram or else the table has it.
    pub fn announced_by(&self, datagram: &[u8]) -> Option<SocketAddr> {
        let named = Header::read(datagram).and_then(|header| header.credential).map(|(_, addr)| addr);
        named.or_else(|| Some(self.directory.find(sender_of(datagram)?)?.contact.addr))
    }

    /// Whether the datagram names a node that this one has met, and that has been shut out.
    pub fn is_from_outcast(&self, datagram: &[u8]) -> bool {
        let sender = sender_of(datagram).and_then(|name| self.peers.peek(name));
        sender.is_some_and(|(peer, _)| self.membership.is_shut_out(&peer.key, peer.invitation))
    }

    /// Whether the table says that nobody can dial that peer.
    pub fn is_hidden(&self, key: &NodeKey) -> bool {
        self.directory.find(super::datagram::name_of(key)).is_some_and(|record| record.is_hidden())
    }
}

#[test]
fn an_envelope_opens_only_under_the_rings_key_unaltered_and_round_a_datagram() {
    use crate::crypto::Secret;
    let [ours, theirs] = [1, 2].map(|byte| MacKey::new(&Secret([byte; 32])));
    let origin = "[2001:db8::1]:7402".parse().unwrap();
    let envelope = Envelope::Passed(ringkeep_core::wire::Passed {
        origin,
        is_open: false,
        first_relay: Some(origin),
        is_busy: false,
    });
    let datagram = [0x20; 40];
    let wrapped = wrap(&ours, &envelope, &datagram);
    assert!(
        unwrap(&ours, &wrapped).is_some_and(|it| (it.envelope, it.datagram) == (envelope, &datagram[..]))
    );
    assert!(unwrap(&theirs, &wrapped).is_none() && wrapped.len() <= datagram.len() + OVERHEAD_MAX);
    for at in 0..wrapped.len() {
        let mut altered = wrapped.clone();
        altered[at] ^= 1;
        assert!(unwrap(&ours, &altered).is_none() && unwrap(&ours, &wrapped[..at]).is_none());
    }
    assert!(unwrap(&ours, &wrap(&ours, &envelope, &wrapped)).is_none());
}
