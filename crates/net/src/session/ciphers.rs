//! The expanded keys of the peers that were used last.

use ringkeep_core::NodeKey;

use super::peers::Peer;
use crate::crypto::{Cipher, Purpose};

const SLOTS: usize = 64;

pub struct Ciphers([Option<(NodeKey, Cipher)>; SLOTS]);

impl Ciphers {
    pub fn new() -> Ciphers {
        Ciphers([const { None }; SLOTS])
    }

    /// One key serves both directions, since every header names its sender.
    pub fn shared_with(&mut self, me: &NodeKey, peer: &Peer) -> &Cipher {
        // A key's first bytes are its place on the ring, which neighbours share.
        let slot = &mut self.0[usize::from(peer.key.0[20]) % SLOTS];
        slot.take_if(|(key, _)| *key != peer.key);
        let expand = || {
            let (low, high) = if me.0 < peer.key.0 { (me, &peer.key) } else { (&peer.key, me) };
            (peer.key, Cipher::siv(&peer.secret.derive(Purpose::Pair, low, high, &[])))
        };
        &slot.get_or_insert_with(expand).1
    }
}
