//! One budget for all the bytes that clients make this node hold.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const POOL_BYTES: usize = 128 << 20;
/// What a lease holds without drawing on the pool, so that small requests go on when it is empty.
pub(crate) const ALLOWANCE: usize = 16 << 10;

#[derive(Clone, Default)]
pub(crate) struct Pool {
    lent: Arc<AtomicUsize>,
}

impl Pool {
    pub fn lease(&self) -> Lease {
        Lease { pool: self.clone(), borrowed: 0 }
    }

    pub fn lent(&self) -> usize {
        self.lent.load(Relaxed)
    }

    /// Whether there is room to spare for clients that read slowly.
    pub fn is_roomy(&self) -> bool {
        self.lent() < POOL_BYTES / 2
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
        let relend = |lent: usize| Some(lent - self.borrowed + needed).filter(|&lent| lent <= POOL_BYTES);
        let covered =
            needed == self.borrowed || self.pool.lent.fetch_update(Relaxed, Relaxed, relend).is_ok();
        if covered {
            self.borrowed = needed;
        }
        covered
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
