//! How many bytes of writes one client may have running: enough to use a line, and too few to queue on it.

use std::time::Duration;

const BYTES_FIRST: usize = 256 << 10;
const BYTES_MIN: usize = 64 << 10;
const BYTES_MAX: usize = 4 << 20;
/// A write has queued if it took longer than this, and than twice the quickest.
const PROMPT: Duration = Duration::from_millis(300);

pub(crate) struct WriteWindow {
    pub bytes: usize,
    quickest: Duration,
}

impl Default for WriteWindow {
    fn default() -> WriteWindow {
        WriteWindow { bytes: BYTES_FIRST, quickest: Duration::MAX }
    }
}

impl WriteWindow {
    /// For a write of `len` bytes that has ended. It says little unless others `were_waiting` for the window.
    pub fn note(&mut self, len: usize, took: Duration, was_served: bool, were_waiting: bool) {
        if was_served && len > 0 {
            self.quickest = self.quickest.min(took);
        }
        if !was_served || took > PROMPT.max(self.quickest.saturating_mul(2)) {
            self.bytes = self.bytes.saturating_sub(len / 2).max(BYTES_MIN);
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
