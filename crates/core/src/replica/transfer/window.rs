//! How many bytes a puller keeps on order from one source.
//!
//! Enough must be on order to keep a long path full, and a chunk that waits at a slow source is one that a fast
//! source could have sent. So the window grows while chunks come back within a round trip and a little more, and
//! shrinks when they queue. Each source's share then follows its speed, which nobody has to know.

use std::time::Duration;

use crate::types::ms;

const FIRST: usize = 512 << 10;
/// About one chunk, or many of the short answers that end a copy.
const MIN: usize = 64 << 10;
const MAX: usize = 4 << 20;
/// A wait at the source that is shorter than this may mean that it is sometimes idle.
const QUEUEING_LOW: Duration = ms(450);
const QUEUEING_HIGH: Duration = ms(850);
const PAIR_LATENCY_MAX: Duration = ms(2000);

#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    pub len: usize,
    /// From a pull to its chunk, smoothed.
    pub latency: Duration,
}

impl Window {
    pub fn new(round_trip: Duration) -> Window {
        Window { len: FIRST, latency: round_trip + QUEUEING_LOW }
    }

    /// Any source is given one request, and all but the slowest a second. With one, a source rests for a round trip
    /// after each chunk, and those that share a downlink then meet there in bursts.
    pub fn has_room(&self, on_order: usize, chunk_len: usize) -> bool {
        on_order == 0 || on_order < self.len || on_order <= chunk_len && self.latency < PAIR_LATENCY_MAX
    }

    /// `on_order` is what the source owed, this chunk included.
    pub fn note_chunk(&mut self, len: usize, on_order: usize, took: Duration, round_trip: Duration) {
        self.latency = (3 * self.latency + took) / 4;
        if took > round_trip + QUEUEING_HIGH {
            self.len = self.len.saturating_sub(len / 2).max(MIN);
        } else if took < round_trip + QUEUEING_LOW && 2 * on_order >= self.len {
            self.len = (self.len + len).min(MAX);
        }
    }

    /// Whether its source has been neither slow nor silent, or has made up for it.
    pub fn is_wide(&self) -> bool {
        self.len >= FIRST
    }

    pub fn note_timeout(&mut self) {
        self.len = (self.len / 2).max(MIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window once it has settled on a path that carries `rate` bytes a second.
    fn settled(rate: usize, round_trip: Duration) -> usize {
        let mut window = Window::new(round_trip);
        for _ in 0..500 {
            let took = round_trip.max(ms((window.len * 1000 / rate) as u64));
            window.note_chunk(64 << 10, window.len, took, round_trip);
        }
        window.len
    }

    #[test]
    fn all_but_the_slowest_sources_have_a_second_chunk_to_get_on_with() {
        const CHUNK_LEN: usize = 120_000;
        for (took, is_paired) in [(ms(1300), true), (ms(4000), false)] {
            let mut window = Window::new(ms(100));
            (0..50).for_each(|_| window.note_chunk(CHUNK_LEN, CHUNK_LEN, took, ms(100)));
            let room = [0, 1, 2].map(|chunks| window.has_room(chunks * CHUNK_LEN, CHUNK_LEN));
            assert_eq!(room, [true, is_paired, false]);
        }
    }

    #[test]
    fn a_window_fills_its_path_and_queues_under_a_second() {
        for (rate, round_trip_ms) in [(125_000, 20), (1_000_000, 20), (1_000_000, 300), (10_000_000, 300)] {
            let on_order_ms = settled(rate, ms(round_trip_ms)) * 1000 / rate;
            assert!((round_trip_ms..round_trip_ms + 1000).contains(&(on_order_ms as u64)), "{rate}");
        }
    }
}
