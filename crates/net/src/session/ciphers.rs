//! The expanded keys of the peers that were used last, and in a busy node those of all that it talks to.

use std::sync::Arc;

use ringkeep_core::NodeKey;

use super::peers::Peer;
use super::{Recent, TICKS_A_SECOND, Tick};
use crate::crypto::{Cipher, Purpose};

const SLOTS: usize = 64;
/// A node that expands more keys than this in a tick keeps them with their peers, at about 600 bytes each.
const EXPANSIONS_A_TICK: u32 = 1000;
const KEPT_FOR: Tick = 10 * TICKS_A_SECOND;

pub struct Ciphers {
    slots: [Option<(NodeKey, Arc<Cipher>)>; SLOTS],
    expansions: (Tick, u32),
    has_kept_any: bool,
}

impl Ciphers {
    pub fn new() -> Ciphers {
        Ciphers { slots: [const { None }; SLOTS], expansions: (0, 0), has_kept_any: false }
    }

    /// One key serves both directions, since every header names its sender.
    pub fn shared_with<'a>(&'a mut self, me: &NodeKey, peer: &'a mut Peer, now: Tick) -> &'a Arc<Cipher> {
        let Peer { key, secret, cipher: kept, .. } = peer;
        if let Some(cipher) = kept {
            return cipher;
        }
        // A key's first bytes are its place on the ring, which neighbours share.
        let slot = &mut self.slots[usize::from(key.0[20]) % SLOTS];
        let expand = || {
            let (low, high) = if me.0 < key.0 { (me, &*key) } else { (&*key, me) };
            (*key, Arc::new(Cipher::siv(&secret.derive(Purpose::Pair, low, high, &[]))))
        };
        slot.take_if(|(other, _)| other != key);
        let earlier = if self.expansions.0 == now { self.expansions.1 } else { 0 };
        self.expansions = (now, earlier + u32::from(slot.is_none()));
        if earlier < EXPANSIONS_A_TICK {
            return &slot.get_or_insert_with(expand).1;
        }
        self.has_kept_any = true;
        kept.insert(slot.take().unwrap_or_else(expand).1)
    }

    pub fn tidy(&mut self, peers: &mut Recent<Peer>, now: Tick) {
        if self.has_kept_any {
            peers.unused_since(now.saturating_sub(KEPT_FOR)).for_each(|peer| peer.cipher = None);
        }
    }
}
