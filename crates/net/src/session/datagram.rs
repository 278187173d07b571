//! The layout of datagrams. The first byte holds the wire version and the form.

use std::net::SocketAddr;

use ringkeep_core::{Boot, NodeKey};

use crate::crypto::{MAC_LEN, Mac, TAG_LEN, prefix, random};
use crate::keys::Credential;
use crate::wire::{AddrBytes, addr_bytes, addr_from, take};

pub const CHALLENGE: u8 = 0x13;
const DISMISSAL: u8 = 0x1f;

/// Sealed ahead of the payload: the digest of notices and the frame's kind.
const PREAMBLE_LEN: usize = 4 + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The receiver has shown that it holds the session.
    Short = 0x20,
    /// Opens a session, with a credential.
    Introduced = 0x21,
    /// The same, and returns a challenge's cookie.
    Proof = 0x22,
    /// Opens a session of a sender whom the receiver's table lists.
    Brief = 0x23,
    /// A short one that follows close behind an opening.
    Eager = 0x24,
}

impl Form {
    pub const fn overhead(self) -> usize {
        let introduced = Opening::LEN + Credential::LEN + size_of::<AddrBytes>() + MAC_LEN;
        let own = match self {
            Form::Short | Form::Eager => 8,
            Form::Brief => 8 + Opening::LEN,
            Form::Introduced => introduced,
            Form::Proof => introduced + MAC_LEN,
        };
        1 + 4 + own + PREAMBLE_LEN + TAG_LEN
    }
}

/// Drawn by a sender for one peer. Zero means none.
pub type SessionId = u64;

/// The start of a node's key, by which short datagrams and challenges name their sender.
pub fn name_of(key: &NodeKey) -> u64 {
    u64::from_be_bytes(prefix(&key.0))
}

#[derive(Clone, Copy)]
pub struct Opening {
    pub session: SessionId,
    /// The receiver's session, if the sender holds one.
    pub acknowledged: SessionId,
    pub boot: Boot,
}

impl Opening {
    const LEN: usize = 8 + 8 + 8;

    fn read(bytes: &mut &[u8]) -> Option<Opening> {
        let mut number = || take(bytes).map(u64::from_be_bytes);
        Some(Opening { session: number()?, acknowledged: number()?, boot: Boot(number()?) })
    }
}

/// The part of a sealed datagram that is in the clear. One with a credential is followed by the ring's MAC.
pub struct Header {
    pub form: Form,
    pub counter: u32,
    pub sender: u64,
    pub opening: Option<Opening>,
    /// With the address where the sender believes that it is.
    pub credential: Option<(Credential, SocketAddr)>,
    pub cookie: Option<Mac>,
}

impl Header {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(self.form as u8);
        out.extend(self.counter.to_be_bytes());
        if let Some((credential, addr)) = &self.credential {
            credential.write(out);
            out.extend(addr_bytes(*addr));
        } else {
            out.extend(self.sender.to_be_bytes());
        }
        if let Some(Opening { session, acknowledged, boot }) = self.opening {
            out.extend([session, acknowledged, boot.0].map(u64::to_be_bytes).as_flattened());
        }
        out.extend(self.cookie.iter().flatten());
    }

    pub fn read(datagram: &[u8]) -> Option<Header> {
        let bytes = &mut &*datagram;
        let [first] = take(bytes)?;
        let forms = [Form::Short, Form::Introduced, Form::Proof, Form::Brief, Form::Eager];
        let form =
            forms.into_iter().find(|form| *form as u8 == first && datagram.len() >= form.overhead())?;
        let counter = u32::from_be_bytes(take(bytes)?);
        let (sender, credential) = if matches!(form, Form::Introduced | Form::Proof) {
            let credential = Credential::read(bytes)?;
            (name_of(&credential.node()), Some((credential, addr_from(take(bytes)?))))
        } else {
            (u64::from_be_bytes(take(bytes)?), None)
        };
        let opening = if matches!(form, Form::Short | Form::Eager) { None } else { Opening::read(bytes) };
        let cookie = if form == Form::Proof { take(bytes) } else { None };
        Some(Header { form, counter, sender, opening, credential, cookie })
    }

    pub fn len(&self) -> usize {
        self.form.overhead() - PREAMBLE_LEN - TAG_LEN
    }
}

/// A datagram that any node answers with a challenge, and that disturbs no session.
pub fn from_nobody() -> [u8; Form::Short.overhead()] {
    let mut datagram = random();
    datagram[0] = Form::Short as u8;
    datagram
}

/// "I can't accept that datagram from that address." It is shorter than any datagram that earns one.
pub struct Challenge {
    pub from: u64,
    /// The name of the datagram's sender.
    pub subject: u64,
    /// `None` in a dismissal, as no proof would help. It is only a hint to ask why: those who are put out can forge one.
    pub cookie: Option<Mac>,
}

impl Challenge {
    /// Without the ring's MAC, which follows.
    pub const LEN: usize = 1 + 8 + 8 + MAC_LEN;

    pub fn to_bytes(&self) -> Vec<u8> {
        let (kind, cookie) = self.cookie.map_or((DISMISSAL, Mac::default()), |cookie| (CHALLENGE, cookie));
        [&[kind][..], &self.from.to_be_bytes(), &self.subject.to_be_bytes(), &cookie].concat()
    }

    pub fn read(mut datagram: &[u8]) -> Option<Challenge> {
        let bytes = &mut datagram;
        let [kind @ (CHALLENGE | DISMISSAL)] = take(bytes)? else { return None };
        Some(Challenge {
            from: u64::from_be_bytes(take(bytes)?),
            subject: u64::from_be_bytes(take(bytes)?),
            cookie: Some(take(bytes)?).filter(|_| kind == CHALLENGE),
        })
    }
}

const _: () = assert!(Challenge::LEN + MAC_LEN < Form::Short.overhead());
