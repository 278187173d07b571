//! Bounds the long heads that are still arriving. They have yet to show a token, so they draw nothing from the pool.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::memory::ALLOWANCE;

/// Each may hold 256 KiB, with its copies.
pub(super) const LONG_HEADS_MAX: usize = 128;

/// One connection's share.
pub(super) struct HeadRoom<'a> {
    places: &'a Semaphore,
    place: Mutex<Option<SemaphorePermit<'a>>>,
    has_refused: AtomicBool,
}

impl HeadRoom<'_> {
    pub fn new(places: &Semaphore) -> HeadRoom<'_> {
        HeadRoom { places, place: None.into(), has_refused: false.into() }
    }

    pub fn may_hold(&self, unfinished_len: usize) -> bool {
        let mut place = self.place.lock().unwrap_or_else(PoisonError::into_inner);
        if unfinished_len <= ALLOWANCE {
            *place = None;
        } else if place.is_none() {
            *place = self.places.try_acquire().ok();
            self.has_refused.fetch_or(place.is_none(), Relaxed);
        }
        !self.has_refused()
    }

    pub fn has_refused(&self) -> bool {
        self.has_refused.load(Relaxed)
    }
}
