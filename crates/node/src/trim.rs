//! Gives the system back the memory that a burst needed. Each thread has a heap, which only it can trim.

use std::cell::Cell;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(15);

thread_local! {
    static TRIMMED_AT: Cell<Instant> = Cell::new(Instant::now());
}

pub fn now() {
    mimalloc::collect(true);
    TRIMMED_AT.set(Instant::now());
}

pub fn now_and_then() {
    if TRIMMED_AT.get().elapsed() >= INTERVAL {
        now();
    }
}
