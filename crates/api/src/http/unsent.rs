//! Counts the replies that wait for a client of HTTP/2 to open its window, which its socket does not show.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes};

use crate::listener::PATIENCE;

/// About what the library keeps for a stream.
const REPLY_BYTES: usize = 1 << 10;
/// When memory is short, a client must take this much between two looks.
const STRAINED_BYTES_MIN: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Ledger {
    cost: AtomicUsize,
    /// The bytes of all the bodies so far, and of those that have been sent or given up. They wrap.
    given: AtomicUsize,
    gone: AtomicUsize,
}

#[derive(Default)]
pub(super) struct Backlog {
    ledger: Arc<Ledger>,
    /// At the last look.
    waiting: usize,
    gone: usize,
    stalled_for: Duration,
}

impl Backlog {
    pub fn ledger(&self) -> Arc<Ledger> {
        self.ledger.clone()
    }

    /// The memory that no other lease covers.
    pub fn cost(&self) -> usize {
        self.ledger.cost.load(Relaxed)
    }

    /// For a look that comes `interval` after the last.
    pub fn is_stalled(&mut self, interval: Duration, is_memory_short: bool) -> bool {
        let gone = self.ledger.gone.load(Relaxed);
        let (taken, waited) = (gone.wrapping_sub(self.gone), self.waiting);
        (self.gone, self.waiting) = (gone, self.ledger.given.load(Relaxed).wrapping_sub(gone));
        self.stalled_for =
            if waited > 0 && taken == 0 { self.stalled_for + interval } else { Duration::ZERO };
        self.stalled_for >= PATIENCE
            || is_memory_short && taken < STRAINED_BYTES_MIN && waited > STRAINED_BYTES_MIN
    }
}

pub(super) struct Unsent {
    bytes: Bytes,
    cost: usize,
    ledger: Arc<Ledger>,
}

impl Unsent {
    pub fn new(bytes: Bytes, is_leased: bool, ledger: Arc<Ledger>) -> Unsent {
        let cost = REPLY_BYTES + if is_leased { 0 } else { bytes.len() };
        ledger.cost.fetch_add(cost, Relaxed);
        ledger.given.fetch_add(bytes.len(), Relaxed);
        Unsent { bytes, cost, ledger }
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.ledger.gone.fetch_add(count, Relaxed);
        self.bytes.advance(count);
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.advance(self.bytes.len());
        self.ledger.cost.fetch_sub(self.cost, Relaxed);
    }
}
