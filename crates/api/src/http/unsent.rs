//! Counts the replies that wait for a client of HTTP/2 to open its window, which its socket does not show.
//! Bad memory may change one meanwhile, so each is checked once the library has taken it, and before the wire sends it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::sync::OwnedSemaphorePermit;

use crate::listener::{PATIENCE, keeps_pace};
use crate::stint::print;

/// Closing a connection with less than this unsent is not worth it.
const HOARD_BYTES_MIN: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Ledger {
    replies: AtomicUsize,
    cost: AtomicUsize,
    /// The bytes of all the bodies so far, and of those that have been sent or given up. They wrap.
    given: AtomicUsize,
    gone: AtomicUsize,
    has_altered: AtomicBool,
}

impl Ledger {
    /// Whether a body had changed by the time that the library took its last bytes.
    pub fn has_altered(&self) -> bool {
        self.has_altered.load(Relaxed)
    }

    pub fn replies(&self) -> usize {
        self.replies.load(Relaxed)
    }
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

    pub fn replies(&self) -> usize {
        self.ledger.replies()
    }

    /// The memory that neither the streams' room nor another lease covers.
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
            || is_memory_short && waited > HOARD_BYTES_MIN && !keeps_pace(taken as u64, waited)
    }
}

pub(super) struct Unsent {
    bytes: Bytes,
    taken: usize,
    print: u64,
    cost: usize,
    ledger: Arc<Ledger>,
    _room: OwnedSemaphorePermit,
}

impl Unsent {
    /// `cost` is what `room` and the bytes' own lease leave uncovered.
    pub fn new(bytes: Bytes, room: OwnedSemaphorePermit, cost: usize, ledger: Arc<Ledger>) -> Unsent {
        ledger.replies.fetch_add(1, Relaxed);
        ledger.cost.fetch_add(cost, Relaxed);
        ledger.given.fetch_add(bytes.len(), Relaxed);
        Unsent { print: print(&bytes), bytes, taken: 0, cost, ledger, _room: room }
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len() - self.taken
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    fn advance(&mut self, count: usize) {
        self.ledger.gone.fetch_add(count, Relaxed);
        self.taken += count;
        if count > 0 && !self.has_remaining() && print(&self.bytes) != self.print {
            self.ledger.has_altered.store(true, Relaxed);
        }
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.ledger.gone.fetch_add(self.remaining(), Relaxed);
        self.ledger.replies.fetch_sub(1, Relaxed);
        self.ledger.cost.fetch_sub(self.cost, Relaxed);
    }
}
