//! How many records to keep in flight: enough to fill a long path, and too few to crowd out other clients.

use std::time::{Duration, Instant};

const BATCH_RECORDS_MAX: usize = 500;
/// The window is split this many ways, so that one slow record holds up little of it.
const BATCHES: usize = 8;
/// The first flight shows how long the path takes with no queue, so a home uplink must pass it in a moment.
const RECORDS_FIRST: usize = 32;
/// A batch has few orderers, and near ones answer first. So no fewer records than this say what a wait should be.
const RECORDS_JUDGED_MIN: usize = 4 * RECORDS_FIRST;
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
    stored: usize,
    wait: Duration,
    /// How far a batch's own wait usually lies from that.
    spread: Duration,
    /// The wait with no queue. Batches grow with the window at first, and longer bundles take longer. So until they are
    /// full, this follows the most `power`.
    best: Duration,
    /// Records a second, over their wait. It rises with the window until that builds a queue.
    power: f64,
    /// How many records in a row go to one orderer.
    pub turn: usize,
    /// Batches sent before this say nothing about the window as it is now.
    shrunk: Option<Instant>,
}

impl Window {
    pub fn new(nodes: usize) -> Window {
        Window {
            records: RECORDS_FIRST,
            records_max: RECORDS_MAX_A_NODE * nodes,
            stored: 0,
            wait: Duration::ZERO,
            spread: Duration::ZERO,
            best: Duration::MAX,
            power: 0.0,
            turn: 0,
            shrunk: None,
        }
    }

    pub fn records(&self) -> usize {
        self.records
    }

    pub fn batch_len(&self) -> usize {
        (self.records / BATCHES).clamp(1, BATCH_RECORDS_MAX)
    }

    pub fn handle_stored(&mut self, records: usize, sent: Instant, tail: Duration, now: Instant) {
        // The longer a batch, the likelier a lost datagram or a far orderer. That is no queue, up to a point.
        let took = (now - sent).saturating_sub(tail.min(self.best.saturating_mul(TAIL_MAX)));
        // Averaged over a window's worth, so that one small or lucky batch doesn't set the standard.
        self.stored += records;
        let weight = (records as f64 / self.records.max(RECORDS_JUDGED_MIN).min(self.stored) as f64).min(1.0);
        let blend = |mean: Duration, new: Duration| mean.mul_f64(1.0 - weight) + new.mul_f64(weight);
        let wait = blend(self.wait, took);
        (self.wait, self.spread) = (wait, blend(self.spread, took.abs_diff(wait)));
        if self.stored < RECORDS_JUDGED_MIN {
            return;
        }
        // The least of many averages is a lucky one.
        let usual = wait + self.spread / 2;
        let power = self.records as f64 / usual.as_secs_f64().powi(2);
        if usual < self.best || power > self.power && self.batch_len() < BATCH_RECORDS_MAX {
            (self.best, self.power) = (usual, power);
        }
        if wait <= 2 * self.best + QUEUE_ALLOWANCE {
            // Double each round trip at first, and add a quarter once the limit has been felt.
            let growth = if self.shrunk.is_none() { records } else { records.div_ceil(4) };
            self.records = (self.records + growth).min(self.records_max);
        } else if self.records > RECORDS_FIRST.max(2 * self.turn) {
            self.shrink(self.records * 7 / 8, sent, now);
        } else {
            // So few records make no queue, or only the one that any turn makes at its orderer.
            (self.best, self.power) = (wait, power);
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
    use std::collections::BTreeMap;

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

    /// Half a minute in a ring with no queue. A batch takes as long as the farthest of its few orderers.
    fn among_near_and_far_orderers(seed: u64) -> usize {
        let (mut window, mut rng, start) = (Window::new(1), fastrand::Rng::with_seed(seed), Instant::now());
        let (mut flights, mut now) = (BTreeMap::<_, (usize, Instant)>::new(), start);
        while now < start + Duration::from_secs(30) {
            while flights.values().map(|(records, _)| records).sum::<usize>() < window.records() {
                let records = window.batch_len();
                let took = (0..=records / 100).map(|_| rng.u64(40_000..360_000)).max().unwrap();
                flights.insert(now + Duration::from_micros(took), (records, now));
            }
            let (landed, (records, sent)) = flights.pop_first().unwrap();
            now = landed;
            window.handle_stored(records, sent, Duration::ZERO, now);
        }
        window.records()
    }

    #[test]
    fn near_orderers_do_not_make_far_ones_pass_for_a_queue() {
        let stuck = (0..200).filter(|seed| among_near_and_far_orderers(*seed) < RECORDS_MAX_A_NODE / 2);
        assert_eq!(Vec::from_iter(stuck), [0; 0]);
    }

    /// Half a minute in a large ring, in which each turn waits only for its own copies to leave a home line.
    fn among_orderers_at_home(round_trip: Duration, turn: usize) -> usize {
        let (mut window, start, record_time) =
            (Window::new(1), Instant::now(), Duration::from_millis(260) / turn as u32);
        let (mut flights, mut now, mut next, mut clear_at) = (BTreeMap::new(), start, 0, start);
        window.turn = turn;
        while now < start + Duration::from_secs(30) {
            while flights.values().map(|(records, _)| records).sum::<usize>() < window.records() {
                let (records, mut copied_at) = (window.batch_len(), now);
                for place in next..next + records {
                    clear_at = if place % turn == 0 { now } else { now.max(clear_at) } + record_time;
                    copied_at = copied_at.max(clear_at);
                }
                next += records;
                flights.insert((copied_at + round_trip, next), (records, now));
            }
            let ((landed, _), (records, sent)) = flights.pop_first().unwrap();
            now = landed;
            window.handle_stored(records, sent, Duration::ZERO, now);
        }
        window.records()
    }

    #[test]
    fn the_time_that_a_full_bundle_takes_is_no_queue() {
        let cases = (5..300).step_by(15).flat_map(|millis| [(millis, 90), (millis, 280)]);
        let is_stuck = |&(millis, turn): &(u64, usize)| {
            among_orderers_at_home(Duration::from_millis(millis), turn) < RECORDS_MAX_A_NODE
        };
        assert_eq!(Vec::from_iter(cases.filter(is_stuck)), []);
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
