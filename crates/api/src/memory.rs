//! One budget for all the bytes that clients make this node hold.
//!
//! A good client can't be told from one that never reads until it has been given its turn. So when memory is short,
//! a large request waits in line, while the listeners close the connections that sit on theirs.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ringkeep_node::Moment;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Past this, the listeners close connections that sit on memory.
pub(crate) const STRAINED_BYTES: usize = 64 << 20;
/// Past this, memory goes only to the head of the line.
const SPARE_BYTES: usize = 72 << 20;
/// The rest is for bytes that pass from one lease to another.
const LINE_BYTES: usize = 88 << 20;
const POOL_BYTES: usize = 96 << 20;
/// Borrowers that are owed old values are never closed to free memory, so together they are spared only this much.
const PINNED_BYTES: usize = 40 << 20;
/// Past this, the rest of it is for those that hold little.
const PINNED_FREELY_BYTES: usize = 24 << 20;
/// What a lease holds without drawing on the pool, so that small requests go on when it is empty.
pub(crate) const ALLOWANCE: usize = 16 << 10;

#[derive(Default)]
struct Total {
    lent: AtomicUsize,
    /// The part of it that is lent to borrowers with old values.
    pinned: AtomicUsize,
    strained: Notify,
    /// Tokio's mutex is fair, so this is first come, first served.
    line: tokio::sync::Mutex<()>,
    freed: Notify,
}

/// What one borrower holds, and since when it has held anything.
#[derive(Clone, Copy, Default)]
pub(crate) struct Debt {
    pub bytes: usize,
    pub since: Option<Instant>,
    pub is_waiting: bool,
    /// Whether some of it may be the only copy of a value that a write has destroyed.
    pub has_old_values: bool,
    pub has_had_old_values: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Pool {
    total: Arc<Total>,
    debt: Arc<Mutex<Debt>>,
}

impl Pool {
    /// The same budget, with a debt of its own.
    pub fn for_new_borrower(&self) -> Pool {
        Pool { total: self.total.clone(), debt: Arc::default() }
    }

    pub fn lease(&self) -> Lease {
        Lease { pool: self.clone(), borrowed: 0 }
    }

    pub fn debt(&self) -> MutexGuard<'_, Debt> {
        self.debt.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lent(&self) -> usize {
        self.total.lent.load(Relaxed)
    }

    /// Whether there is room to spare for clients that read slowly.
    pub fn is_roomy(&self) -> bool {
        self.lent() < POOL_BYTES / 2
    }

    pub fn is_roomy_for_old_values(&self) -> bool {
        self.is_roomy() && self.total.pinned.load(Relaxed) < PINNED_FREELY_BYTES
    }

    fn may_pin(&self, bytes: usize) -> bool {
        bytes == 0 || self.total.pinned.load(Relaxed) + bytes <= PINNED_BYTES
    }

    /// Fails if the borrower holds too much to be spared from closing.
    pub fn expect_old_values(&self) -> bool {
        let mut debt = self.debt();
        if !debt.has_old_values && self.may_pin(debt.bytes) {
            self.total.pinned.fetch_add(debt.bytes, Relaxed);
            (debt.has_old_values, debt.has_had_old_values) = (true, true);
        }
        debt.has_old_values
    }

    pub fn note_old_values_sent(&self) {
        let mut debt = self.debt();
        if std::mem::take(&mut debt.has_old_values) {
            self.total.pinned.fetch_sub(debt.bytes, Relaxed);
        }
    }

    /// How much must come back to end the strain.
    pub fn excess(&self) -> usize {
        self.lent().saturating_sub(STRAINED_BYTES)
    }

    pub async fn strained(&self) {
        let notified = self.total.strained.notified();
        if self.excess() == 0 {
            notified.await;
        }
    }
}

pub(crate) struct Lease {
    pool: Pool,
    borrowed: usize,
}

impl Lease {
    /// Makes the lease cover `bytes` in all. If the pool can't spare that, nothing changes.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let growth = Lease::needed_for(bytes).saturating_sub(self.borrowed);
        (self.pool.may_pin(growth) || !self.pool.debt().has_old_values)
            && self.resize_within(bytes, SPARE_BYTES)
    }

    /// Like [`Lease::resize`], for bytes that another lease has covered until now. It never fails a borrower with old values.
    pub fn take_over(&mut self, bytes: usize) -> bool {
        let lent_max = if self.pool.debt().has_old_values { usize::MAX } else { POOL_BYTES };
        self.resize_within(bytes, lent_max)
    }

    /// Like [`Lease::resize_in_turn`], if that needs no wait.
    pub fn resize_if_next(&mut self, bytes: usize) -> bool {
        let total = self.pool.total.clone();
        self.resize(bytes) || total.line.try_lock().is_ok_and(|_turn| self.resize_within(bytes, LINE_BYTES))
    }

    /// Waits in line for `bytes` in all. Ask for all that the request will need: if those who have had their turn
    /// could wait again, they might hold the whole pool and wait for each other.
    pub async fn resize_in_turn(&mut self, bytes: usize, give_up_at: Moment) -> bool {
        // Closing hoarders frees no more than this.
        if bytes > LINE_BYTES - STRAINED_BYTES {
            return self.resize_if_next(bytes);
        }
        let pool = self.pool.clone();
        let _waiting = Waiting::begin(&pool);
        let granted = async {
            let _turn = pool.total.line.lock().await;
            while !self.resize_within(bytes, LINE_BYTES) {
                pool.total.freed.notified().await;
            }
        };
        tokio::time::timeout(give_up_at.left(), granted).await.is_ok()
    }

    fn needed_for(bytes: usize) -> usize {
        bytes.saturating_sub(ALLOWANCE).next_multiple_of(ALLOWANCE)
    }

    fn resize_within(&mut self, bytes: usize, lent_max: usize) -> bool {
        let needed = Lease::needed_for(bytes);
        if needed == self.borrowed {
            return true;
        }
        let (total, shrinks) = (&self.pool.total, needed < self.borrowed);
        let relend = |lent| Some(lent - self.borrowed + needed).filter(|&lent| shrinks || lent <= lent_max);
        let Ok(lent_before) = total.lent.fetch_update(Relaxed, Relaxed, relend) else { return false };
        if shrinks && lent_before > STRAINED_BYTES {
            total.freed.notify_one();
        }
        let mut debt = self.pool.debt();
        debt.bytes = debt.bytes - self.borrowed + needed;
        if debt.has_old_values {
            total.pinned.fetch_add(needed.wrapping_sub(self.borrowed), Relaxed);
        }
        debt.since = (debt.bytes > 0).then(|| debt.since.unwrap_or_else(Instant::now));
        self.borrowed = needed;
        if self.pool.excess() > 0 {
            self.pool.total.strained.notify_waiters();
        }
        true
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Time in line is the node's doing, and is not held against the client.
struct Waiting<'a>(&'a Pool);

impl Waiting<'_> {
    fn begin(pool: &Pool) -> Waiting<'_> {
        pool.debt().is_waiting = true;
        Waiting(pool)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut debt = self.0.debt();
        (debt.is_waiting, debt.since) = (false, debt.since.map(|_| Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn an_empty_pool_refuses_only_large_leases_and_refills() {
        let pool = Pool::default();
        let (mut hog, mut other) = (pool.lease(), pool.lease());
        assert!(hog.take_over(POOL_BYTES + ALLOWANCE));
        assert!(other.resize(ALLOWANCE));
        assert!(!other.take_over(ALLOWANCE + 1));
        drop(hog);
        assert_eq!(pool.lent(), 0);
        assert!(other.resize(ALLOWANCE + 1));
    }

    #[tokio::test(start_paused = true)]
    async fn freed_memory_goes_to_the_head_of_the_line_and_not_to_whoever_asks_next() {
        let (pool, give_up_at) = (Pool::default(), Moment::now() + Duration::from_secs(1));
        let [mut hog, mut first, mut second] = [(); 3].map(|()| pool.for_new_borrower().lease());
        assert!(hog.take_over(LINE_BYTES));
        let mut first = pin!(first.resize_in_turn(MIB, give_up_at));
        assert_eq!(first.as_mut().now_or_never(), None);
        assert!(hog.resize(LINE_BYTES - MIB));
        assert!(!hog.resize_if_next(LINE_BYTES));
        assert_eq!(tokio::join!(second.resize_in_turn(MIB, give_up_at), first), (false, true));
    }
}
