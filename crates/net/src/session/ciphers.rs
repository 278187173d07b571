//! The expanded keys of the peers that were used last, and in a busy node those of all that it talks to.

use ringkeep_core::NodeKey;

use super::datagram::name_of;
use super::peers::{PEERS_MAX, Peer};
use super::{Recent, TICKS_A_SECOND, Tick};
use crate::crypto::{Cipher, Purpose};

const SLOTS: usize = 64;
/// A node that expands more keys than this in a tick keeps them, at about 600 bytes each.
const EXPANSIONS_A_TICK: u32 = 1000;
const KEPT_FOR: Tick = 10 * TICKS_A_SECOND;

pub struct Ciphers {
    slots: [Option<(NodeKey, Cipher)>; SLOTS],
    kept: Recent<(NodeKey, Cipher)>,
    expansions: (Tick, u32),
}

impl Ciphers {
    pub fn new() -> Ciphers {
        Ciphers { slots: [const { None }; SLOTS], kept: Recent::new(PEERS_MAX), expansions: (0, 0) }
    }

    /// One key serves both directions, since every header names its sender.
    pub fn shared_with(&mut self, me: &NodeKey, peer: &Peer, now: Tick) -> &Cipher {
        // A key's first bytes are its place on the ring, which neighbours share.
        let (slot, name) = (&mut self.slots[usize::from(peer.key.0[20]) % SLOTS], name_of(&peer.key));
        let expand = || {
            let (low, high) = if me.0 < peer.key.0 { (me, &peer.key) } else { (&peer.key, me) };
            (peer.key, Cipher::siv(&peer.secret.derive(Purpose::Pair, low, high, &[])))
        };
        if self.kept.peek(name).is_none_or(|((key, _), _)| *key != peer.key) {
            slot.take_if(|(key, _)| *key != peer.key);
            let earlier = if self.expansions.0 == now { self.expansions.1 } else { 0 };
            self.expansions = (now, earlier + u32::from(slot.is_none()));
            if earlier < EXPANSIONS_A_TICK {
                return &slot.get_or_insert_with(expand).1;
            }
            self.kept.insert(name, slot.take().unwrap_or_else(expand), now);
        }
        &self.kept.touch(name, now).expect("it is kept").1
    }

    pub fn tidy(&mut self, now: Tick) {
        self.kept.keep_since(now.saturating_sub(KEPT_FOR));
    }
}
