//! How many bytes of writes one client may have running: enough to use a line, and too few to queue on it.

use std::time::Duration;

const BYTES_FIRST: usize = 256 << 10;
const BYTES_MIN: usize = 64 << 10;
const BYTES_MAX: usize = 4 << 20;
/// A write has queued if it took longer than this, and than twice the quickest.
const PROMPT: Duration = Duration::from_millis(150);
/// One that takes longer than this waits for something other than a line.
const STRAGGLING_MAX: Duration = Duration::from_millis(1500);

pub(crate) struct WriteWindow {
    pub bytes: usize,
    quickest: Duration,
    awaits_straggler: bool,
}

impl Default for WriteWindow {
    fn default() -> WriteWindow {
        WriteWindow { bytes: BYTES_FIRST, quickest: Duration::MAX, awaits_straggler: false }
    }
}

impl WriteWindow {
    pub fn has_room(&self, writing: usize) -> bool {
        writing < self.bytes && !self.awaits_straggler
    }

    /// An orderer with a full line puts a write off, for longer each time. If newer ones kept that line full, it would starve.
    pub fn note_oldest(&mut self, age: Duration) {
        self.awaits_straggler =
            (PROMPT.saturating_add(self.quickest.saturating_mul(2))..STRAGGLING_MAX).contains(&age);
    }

    /// A write's time runs while it waits, and the window may narrow meanwhile. So few are taken in ahead of it.
    pub fn may_take_more(&self, writing: usize, waiting: usize) -> bool {
        waiting < self.bytes.saturating_sub(writing).max(BYTES_MIN)
    }

    /// A burst of long values floods a line whose rate the node has yet to learn.
    pub fn expect_long_values(&mut self) {
        if self.quickest == Duration::MAX {
            self.bytes = BYTES_MIN;
        }
    }

    pub fn narrow(&mut self, by: usize) {
        self.bytes = self.bytes.saturating_sub(by).max(BYTES_MIN);
    }

    /// For a write of `len` bytes that has ended. It says little unless others `were_waiting` for the window.
    pub fn note(&mut self, len: usize, took: Duration, was_served: bool, were_waiting: bool) {
        if was_served && len > 0 {
            self.quickest = self.quickest.min(took);
        }
        if !was_served || took > PROMPT.max(self.quickest.saturating_mul(2)) {
            self.narrow(len / 2);
        } else if were_waiting {
            self.bytes = (self.bytes + len).min(BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 300 writes of 30 KB, on a line with that round trip and rate.
    fn settled(round_trip_ms: usize, bytes_a_ms: usize) -> usize {
        let mut window = WriteWindow::default();
        for sent in 1..300 {
            let took = round_trip_ms + window.bytes.min(sent * 30_000) / bytes_a_ms;
            window.note(30_000, Duration::from_millis(took as u64), true, true);
        }
        window.bytes
    }

    #[test]
    fn it_opens_on_a_long_fast_line_and_narrows_on_a_slow_one() {
        assert_eq!(settled(500, 40_000), BYTES_MAX);
        assert!(settled(100, 400) < BYTES_FIRST / 2);
    }
}
