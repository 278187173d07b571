//! Decrypts a datagram ahead of its opening, so that a thread need not hold the sessions meanwhile.
//!
//! [`Sessions::open_decrypted`] makes every check as ever, and takes this work only for the very key and nonce that it
//! would have used.

use super::Sessions;
use super::datagram::{Header, SessionId};
use crate::crypto::{Cipher, Secret};

/// What a datagram is most likely sealed with.
#[derive(Clone, Copy)]
pub struct Decrypter {
    session: SessionId,
    key: Secret,
}

pub struct Decrypted<'a> {
    by: Decrypter,
    plain: &'a [u8],
}

impl Sessions {
    pub fn decrypter(&self, sender: u64) -> Option<Decrypter> {
        let (peer, _) = self.peers.peek(sender)?;
        Some(Decrypter { session: peer.inbound, key: peer.datagram_key })
    }
}

impl Decrypter {
    /// Decrypts a copy in place. `None` for one that opens a session, or is not authentic.
    pub fn decrypt(self, copy: &mut [u8]) -> Option<Decrypted<'_>> {
        let header = Header::read(copy).filter(|header| header.opening.is_none())?;
        let (clear, sealed) = copy.split_at_mut(header.len());
        let plain = Cipher::siv(&self.key).open((self.session, header.counter), clear, sealed)?;
        Some(Decrypted { by: self, plain })
    }
}

impl Decrypted<'_> {
    pub(super) fn if_under(&self, key: &Secret, session: SessionId) -> Option<&[u8]> {
        (self.by.key.0 == key.0 && self.by.session == session).then_some(self.plain)
    }
}
