//! The layout of datagrams. The first byte holds the wire version and the form.

use std::net::SocketAddr;

use ringkeep_core::{Boot, NodeKey};

use crate::crypto::{MAC_LEN, Mac, TAG_LEN, prefix};
use crate::keys::Credential;
use crate::wire::{AddrBytes, addr_bytes, addr_from, take};

pub const SHORT: u8 = 0x20;
pub const INTRODUCED: u8 = 0x21;
/// An introduced datagram that also returns a challenge's cookie.
pub const PROOF: u8 = 0x22;
/// Both versions use it.
pub const CHALLENGE: u8 = 0x13;

/// Sealed ahead of the payload: the digest of notices and the frame's kind.
const PREAMBLE_LEN: usize = 4 + 1;
pub const SHORT_OVERHEAD: usize = 1 + 4 + 8 + PREAMBLE_LEN + TAG_LEN;
pub const INTRODUCED_OVERHEAD: usize = 1 + 4 + Opening::LEN + MAC_LEN + PREAMBLE_LEN + TAG_LEN;

/// Drawn by a sender for one peer. Zero means none.
pub type SessionId = u64;

/// The start of a node's key, by which short datagrams and challenges name their sender.
pub fn name_of(key: &NodeKey) -> u64 {
    u64::from_be_bytes(prefix(&key.0))
}

/// All that a stranger needs to accept a session.
pub struct Opening {
    pub session: SessionId,
    /// The receiver's session, if the sender holds one.
    pub acknowledged: SessionId,
    pub credential: Credential,
    pub boot: Boot,
    /// Where the sender believes that it is.
    pub addr: SocketAddr,
}

impl Opening {
    const LEN: usize = 8 + 8 + Credential::LEN + 8 + size_of::<AddrBytes>();

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.session.to_be_bytes());
        out.extend(self.acknowledged.to_be_bytes());
        self.credential.write(out);
        out.extend(self.boot.0.to_be_bytes());
        out.extend(addr_bytes(self.addr));
    }

    fn read(bytes: &mut &[u8]) -> Option<Opening> {
        Some(Opening {
            session: u64::from_be_bytes(take(bytes)?),
            acknowledged: u64::from_be_bytes(take(bytes)?),
            credential: Credential::read(bytes)?,
            boot: Boot(u64::from_be_bytes(take(bytes)?)),
            addr: addr_from(take(bytes)?),
        })
    }
}

/// The part of a sealed datagram that is in the clear.
pub struct Header {
    pub counter: u32,
    pub sender: u64,
    pub opening: Option<Opening>,
    pub cookie: Option<Mac>,
    /// With the ring's MAC, which ends a header that has an opening.
    pub len: usize,
}

impl Header {
    pub fn read(datagram: &[u8]) -> Option<Header> {
        let bytes = &mut &*datagram;
        let [form] = take(bytes)?;
        let counter = u32::from_be_bytes(take(bytes)?);
        let (sender, opening, cookie) = match form {
            SHORT => (u64::from_be_bytes(take(bytes)?), None, None),
            INTRODUCED | PROOF => {
                let opening = Opening::read(bytes)?;
                let cookie = if form == PROOF { Some(take(bytes)?) } else { None };
                take::<MAC_LEN>(bytes)?;
                (name_of(&opening.credential.node()), Some(opening), cookie)
            }
            _ => return None,
        };
        let len = datagram.len() - bytes.len();
        (bytes.len() >= PREAMBLE_LEN + TAG_LEN).then_some(Header { counter, sender, opening, cookie, len })
    }
}

/// "I can't accept that datagram from that address." It is shorter than any datagram that earns one.
pub struct Challenge {
    pub from: u64,
    /// What the datagram went by: its sender's name, or in version 1 its session.
    pub subject: u64,
    pub cookie: Mac,
}

impl Challenge {
    /// Without the ring's MAC, which follows.
    pub const LEN: usize = 1 + 8 + 8 + MAC_LEN;

    pub fn to_bytes(&self) -> Vec<u8> {
        [&[CHALLENGE][..], &self.from.to_be_bytes(), &self.subject.to_be_bytes(), &self.cookie].concat()
    }

    pub fn read(datagram: &[u8]) -> Option<Challenge> {
        let bytes = &mut datagram.strip_prefix(&[CHALLENGE])?;
        Some(Challenge {
            from: u64::from_be_bytes(take(bytes)?),
            subject: u64::from_be_bytes(take(bytes)?),
            cookie: take(bytes)?,
        })
    }
}

const _: () = assert!(Challenge::LEN + MAC_LEN < SHORT_OVERHEAD);
