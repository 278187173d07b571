//! Bounds the long heads that are still arriving. They have yet to show a token, so they draw nothing from the pool.
//!
//! A newcomer takes the place of the one that has been arriving for longest, so those that never end keep nobody out.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::Waker;

use crate::memory::ALLOWANCE;

/// Each may hold 256 KiB, with its copies.
const LONG_HEADS_MAX: usize = 128;

/// Their connections' tasks, the oldest first.
#[derive(Default)]
pub(super) struct LongHeads(Mutex<VecDeque<Arc<Waker>>>);

impl LongHeads {
    fn take_place(&self, task: &Waker) -> Weak<Waker> {
        let (mut places, place) = (lock(&self.0), Arc::new(task.clone()));
        places.push_back(place.clone());
        if places.len() > LONG_HEADS_MAX
            && let Some(oldest) = places.pop_front()
        {
            Arc::unwrap_or_clone(oldest).wake();
        }
        Arc::downgrade(&place)
    }
}

/// One connection's share.
pub(super) struct HeadRoom<'a> {
    places: &'a LongHeads,
    place: Mutex<Option<Weak<Waker>>>,
    has_refused: AtomicBool,
}

impl HeadRoom<'_> {
    pub fn new(places: &LongHeads) -> HeadRoom<'_> {
        HeadRoom { places, place: None.into(), has_refused: false.into() }
    }

    /// The `task` is woken if it loses its place.
    pub fn may_hold(&self, unfinished_len: usize, task: &Waker) -> bool {
        if unfinished_len <= ALLOWANCE {
            self.release();
        } else if lock(&self.place).get_or_insert_with(|| self.places.take_place(task)).strong_count() == 0 {
            self.has_refused.store(true, Relaxed);
        }
        !self.has_refused()
    }

    pub fn release(&self) {
        if let Some(own) = lock(&self.place).take() {
            lock(&self.places.0).retain(|place| Arc::as_ptr(place) != own.as_ptr());
        }
    }

    pub fn has_refused(&self) -> bool {
        self.has_refused.load(Relaxed)
    }
}

impl Drop for HeadRoom<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
