//! One budget for all the bytes that clients make this node hold.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

const POOL_BYTES: usize = 96 << 20;
/// Past this, the listeners close connections that sit on memory, so that others still find some.
const STRAINED_BYTES: usize = POOL_BYTES / 4 * 3;
/// A borrower that asks again this soon after a refusal gets nothing past the strain. Otherwise pipelines
/// that nobody reads would take back each byte as it was freed.
const BACKOFF: Duration = Duration::from_millis(500);
/// What a lease holds without drawing on the pool, so that small requests go on when it is empty.
pub(crate) const ALLOWANCE: usize = 16 << 10;

#[derive(Default)]
struct Total {
    lent: AtomicUsize,
    strained: Notify,
}

/// What one borrower holds, and since when it has held anything.
#[derive(Clone, Copy, Default)]
pub(crate) struct Debt {
    pub bytes: usize,
    pub since: Option<Instant>,
    refused_at: Option<Instant>,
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
    /// Makes the lease cover `bytes` in all. If the pool can't afford that, nothing changes.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let needed = bytes.saturating_sub(ALLOWANCE).next_multiple_of(ALLOWANCE);
        if needed == self.borrowed {
            return true;
        }
        let mut debt = self.pool.debt();
        let is_insisting = needed > self.borrowed && debt.refused_at.is_some_and(|at| at.elapsed() < BACKOFF);
        let lent_max = if is_insisting { STRAINED_BYTES } else { POOL_BYTES };
        let relend = |lent: usize| Some(lent - self.borrowed + needed).filter(|&lent| lent <= lent_max);
        if self.pool.total.lent.fetch_update(Relaxed, Relaxed, relend).is_err() {
            debt.refused_at = Some(Instant::now());
            return false;
        }
        debt.bytes = debt.bytes - self.borrowed + needed;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_pool_refuses_only_large_leases_and_refills() {
        let pool = Pool::default();
        let (mut hog, mut other) = (pool.lease(), pool.lease());
        assert!(hog.resize(POOL_BYTES + ALLOWANCE));
        assert!(other.resize(ALLOWANCE));
        assert!(!other.resize(ALLOWANCE + 1));
        drop(hog);
        assert_eq!(pool.lent(), 0);
        assert!(other.resize(ALLOWANCE + 1));
    }
}
