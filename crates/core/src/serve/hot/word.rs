//! Word that a key is hot, passed down a tree that is drawn anew each time.
//!
//! If each reader had to hear it from the key's members, those would meet the whole ring after all. Nothing is
//! acknowledged: the nodes that a word misses go to the members, and now and then one of them starts another.

use crate::serve::Env;
use crate::types::{Id, Peer, Span};
use crate::wire::ToEntry;

const FANOUT: usize = 16;
/// One in so many of the readers that hear it from the members tells the ring.
const READERS_PER_WORD: usize = 256;

pub(super) fn maybe_start(env: &mut Env, id: Id, direct: u8) {
    let odds = READERS_PER_WORD.min(env.ring.listed_peer_count() / FANOUT + 1);
    // Wrong guesses then make hundreds of keys seem hot, and each word costs every node a message.
    if !env.ring.weather().is_reuniting() && env.cx.rng.usize(..odds) == 0 {
        pass_on(env, id, direct, Span::ALL);
    }
}

pub(super) fn pass_on(env: &mut Env, id: Id, direct: u8, span: Span) {
    let listeners: Vec<&Peer> = env.ring.listed_within(span).filter(|peer| !env.cx.is_me(peer)).collect();
    for part in listeners.chunks(listeners.len().div_ceil(FANOUT).max(1)) {
        let span = Span::new(part[0].id(), part[part.len() - 1].id());
        let head = part[env.cx.rng.usize(..part.len())];
        env.cx.send(&head.contact, ToEntry::Hot { id, direct, span });
    }
}
