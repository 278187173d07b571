//! How many records to keep in flight: enough to fill a long path, and too few to crowd out other clients.

use std::time::{Duration, Instant};

/// The first flight shows how long the path takes with no queue, so a home uplink must pass it in a moment.
const RECORDS_FIRST: usize = 32;
const RECORDS_MIN: usize = 8;
/// Twice what a node runs at once for batches, since as many again may be on the path to it.
const RECORDS_MAX_A_NODE: usize = 24_576;
/// How much longer than twice the best a batch may take before it counts as having queued.
const QUEUE_ALLOWANCE: Duration = Duration::from_millis(50);
/// In waits on an idle path.
const TAIL_MAX: u32 = 8;

pub struct Window {
    records: usize,
    records_max: usize,
    wait: Option<Duration>,
    best: Duration,
    /// Batches sent before this say nothing about the window as it is now.
    shrunk: Option<Instant>,
}

impl Window {
    pub fn new(nodes: usize) -> Window {
        Window {
            records: RECORDS_FIRST,
            records_max: RECORDS_MAX_A_NODE * nodes,
            wait: None,
            best: Duration::MAX,
            shrunk: None,
        }
    }

    pub fn records(&self) -> usize {
        self.records
    }

    pub fn handle_stored(&mut self, records: usize, sent: Instant, tail: Duration, now: Instant) {
        // The longer a batch, the likelier a lost datagram or a far orderer. That is no queue, up to a point.
        let took = (now - sent).saturating_sub(tail.min(self.best.saturating_mul(TAIL_MAX)));
        // Averaged over a window's worth, so that one small or lucky batch doesn't set the standard.
        let weight = (records as f64 / self.records as f64).min(1.0);
        let wait = self.wait.map_or(took, |wait| wait.mul_f64(1.0 - weight) + took.mul_f64(weight));
        self.wait = Some(wait);
        self.best = self.best.min(wait);
        if wait <= 2 * self.best + QUEUE_ALLOWANCE {
            // Double each round trip at first, and add a quarter once the limit has been felt.
            let growth = if self.shrunk.is_none() { records } else { records.div_ceil(4) };
            self.records = (self.records + growth).min(self.records_max);
        } else if self.records > RECORDS_FIRST {
            self.shrink(self.records * 7 / 8, sent, now);
        } else {
            // So few records make no queue: the path itself has become slower.
            self.best = wait;
        }
    }

    pub fn handle_overload(&mut self, sent: Instant, now: Instant) {
        self.shrink(self.records / 2, sent, now);
    }

    fn shrink(&mut self, records: usize, sent: Instant, now: Instant) {
        if self.shrunk.is_none_or(|shrunk| shrunk <= sent) {
            self.records = records.max(RECORDS_MIN);
            self.shrunk = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 100 round trips to a ring that stores `rate` records a second.
    fn settle(mut window: Window, round_trip: Duration, rate: f64) -> usize {
        let mut now = Instant::now();
        for _ in 0..100 {
            let (sent, records) = (now, window.records());
            now += round_trip.max(Duration::from_secs_f64(records as f64 / rate));
            window.handle_stored(records, sent, Duration::ZERO, now);
        }
        window.records()
    }

    #[test]
    fn it_fills_a_long_path() {
        assert!(settle(Window::new(1), Duration::from_millis(300), 20_000.0) >= 6000);
    }

    #[test]
    fn a_few_slow_records_in_each_long_batch_are_no_queue() {
        let (mut window, mut now) = (Window::new(1), Instant::now());
        for _ in 0..20 {
            let (sent, records) = (now, window.records());
            let tail = Duration::from_millis(records.min(800) as u64);
            now += Duration::from_millis(200) + tail;
            window.handle_stored(records, sent, tail, now);
        }
        assert_eq!(window.records(), RECORDS_MAX_A_NODE);
    }

    #[test]
    fn it_keeps_the_queue_of_a_slow_ring_short() {
        assert!(settle(Window::new(1), Duration::from_millis(1), 5000.0) < 2500);
    }

    #[test]
    fn it_never_takes_its_own_queue_for_the_path() {
        let rate = 1700.0;
        assert!((settle(Window::new(1), Duration::from_millis(1), rate) as f64) < rate / 8.0);
    }

    #[test]
    fn one_quick_batch_does_not_keep_it_shut() {
        let (mut window, now) = (Window::new(1), Instant::now());
        window.handle_stored(1, now, Duration::ZERO, now);
        assert!(settle(window, Duration::from_millis(300), 20_000.0) >= 6000);
    }

    #[test]
    fn refusals_of_one_flight_halve_it_once() {
        let (mut window, sent) = (Window::new(1), Instant::now());
        for _ in 0..8 {
            window.handle_overload(sent, sent + Duration::from_millis(5));
        }
        assert_eq!(window.records(), RECORDS_FIRST / 2);
    }
}
