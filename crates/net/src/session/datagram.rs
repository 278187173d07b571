//! The layout of datagrams. The first byte holds the wire version and the form.

use crate::crypto::{MAC_LEN, Mac, TAG_LEN, prefix};
use crate::wire::{Introduction, Salt, WIRE_VERSION, take};

pub const WARM: u8 = WIRE_VERSION << 4;
pub const FIRST: u8 = WARM | 1;
/// A first datagram that also returns a challenge's cookie.
pub const PROOF: u8 = WARM | 2;
pub const CHALLENGE: u8 = WARM | 3;

/// Sealed ahead of the payload: the session acknowledged, the digest of notices and the frame's kind.
const PREAMBLE_LEN: usize = 8 + 4 + 1;
pub const WARM_OVERHEAD: usize = 1 + 4 + 8 + PREAMBLE_LEN + TAG_LEN;
pub const FIRST_OVERHEAD: usize = 1 + 4 + Introduction::LEN + MAC_LEN + PREAMBLE_LEN + TAG_LEN;

pub type SessionId = u64;

pub fn session_id(salt: &Salt) -> SessionId {
    u64::from_be_bytes(prefix(salt))
}

/// The part of a sealed datagram that is in the clear.
pub struct Header {
    pub counter: u32,
    pub session: SessionId,
    pub introduction: Option<Introduction>,
    pub cookie: Option<Mac>,
    /// With the ring's MAC, which ends a header that has an introduction.
    pub len: usize,
}

impl Header {
    pub fn read(datagram: &[u8]) -> Option<Header> {
        let bytes = &mut &*datagram;
        let [form] = take(bytes)?;
        let counter = u32::from_be_bytes(take(bytes)?);
        let (session, introduction, cookie) = match form {
            WARM => (u64::from_be_bytes(take(bytes)?), None, None),
            FIRST | PROOF => {
                let introduction = Introduction::read(bytes)?;
                let cookie = if form == PROOF { Some(take(bytes)?) } else { None };
                take::<MAC_LEN>(bytes)?;
                (session_id(&introduction.salt), Some(introduction), cookie)
            }
            _ => return None,
        };
        let len = datagram.len() - bytes.len();
        (bytes.len() >= PREAMBLE_LEN + TAG_LEN).then_some(Header {
            counter,
            session,
            introduction,
            cookie,
            len,
        })
    }
}

/// "I can't accept that session from that address." It is shorter than any datagram that earns one.
pub struct Challenge {
    /// The start of the challenger's key.
    pub from: u64,
    pub session: SessionId,
    pub cookie: Mac,
}

impl Challenge {
    /// Without the ring's MAC, which follows.
    pub const LEN: usize = 1 + 8 + 8 + MAC_LEN;

    pub fn to_bytes(&self) -> Vec<u8> {
        [&[CHALLENGE][..], &self.from.to_be_bytes(), &self.session.to_be_bytes(), &self.cookie].concat()
    }

    pub fn read(datagram: &[u8]) -> Option<Challenge> {
        let bytes = &mut datagram.strip_prefix(&[CHALLENGE])?;
        Some(Challenge {
            from: u64::from_be_bytes(take(bytes)?),
            session: u64::from_be_bytes(take(bytes)?),
            cookie: take(bytes)?,
        })
    }
}

const _: () = assert!(Challenge::LEN + MAC_LEN < WARM_OVERHEAD);
