//! An answer names the sweep that it is to, as an orderer that is put back with its memory uses its tags again.

use crate::types::{Roster, Summary, Tick, TickBounds, codec, kept};
use crate::wire::{Order, SweepEcho};

/// All that an answer is taken to vouch for. `tick` is the orderer's: a write that follows the sweep is above it.
pub fn print_of(
    order: Order,
    contents: Summary,
    seal: Option<&Roster>,
    (tick, bounds): (Tick, Option<TickBounds>),
) -> u64 {
    // The whole roster, since the source of nonces is put back too.
    xxhash_rust::xxh3::xxh3_64(&codec::encode(&(order, contents, seal, tick, bounds)))
}

impl SweepEcho {
    pub fn answers(self, print: u64) -> bool {
        self.print == print || !kept("an-answer-names-its-sweep")
    }

    /// Whether the member had no write that the orderer lacked. A sweep leaves later stamps alone, forgotten or not.
    pub fn is_match(self) -> bool {
        !self.is_ahead || !kept("a-member-that-is-ahead-is-no-match")
    }
}
