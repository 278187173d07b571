//! Lets work gather between a busy node's rounds, as a network card does between interrupts.
//!
//! A thread that wakes for each request spends more on waking than on the request, and takes all the CPU that it can
//! get at any rate. A rest is a share of what requests wait anyway, so it fades when there is CPU to spare, and a
//! client that waits for each answer never meets one.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ringkeep_core::Time;

const PERIOD: Duration = Duration::from_millis(50);
/// With fewer requests open on average, or answered in a period, little would gather.
const OPEN_MIN: u128 = 32;
const ANSWERS_MIN: u32 = 250;
const RESTS_A_WAIT: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(8);
/// A request passes the protocol's threads several times, and the ports' thread twice.
const ROUNDS_A_REST: u32 = 8;

static PORTS_REST_MICROS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static RESTED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// For the thread that serves the client ports, each time that it runs out of work. Its work counts toward the rest.
pub fn rest_ports() {
    let rest = Duration::from_micros(PORTS_REST_MICROS.load(Ordering::Relaxed));
    if !rest.is_zero() {
        std::thread::sleep(rest.saturating_sub(RESTED_AT.get().elapsed()));
        RESTED_AT.set(Instant::now());
    }
}

#[derive(Default)]
pub(crate) struct Rest {
    period_began: Time,
    noted_at: Time,
    open: u32,
    /// By all requests in this period.
    waited: Duration,
    answers: u32,
    rest: Duration,
}

impl Rest {
    /// Takes in how a round has ended, and says how long it should be from its start to the next one's.
    pub fn note_round(&mut self, now: Time, open: usize, answers: usize) -> Duration {
        self.waited += (now - self.noted_at) * self.open;
        (self.noted_at, self.open, self.answers) = (now, open as u32, self.answers + answers as u32);
        let period = now - self.period_began;
        if period >= PERIOD {
            let is_busy =
                self.answers >= ANSWERS_MIN && self.waited.as_micros() >= OPEN_MIN * period.as_micros();
            let rest = if is_busy {
                (self.waited / self.answers / RESTS_A_WAIT).min(REST_MAX)
            } else {
                Duration::ZERO
            };
            PORTS_REST_MICROS.store(rest.as_micros() as u64, Ordering::Relaxed);
            (self.period_began, self.waited, self.answers, self.rest) = (now, Duration::ZERO, 0, rest);
        }
        self.rest / ROUNDS_A_REST
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        PORTS_REST_MICROS.store(0, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second in which each round takes 100 µs.
    fn rest_with(open: usize, answers_a_round: usize) -> Duration {
        let mut rest = Rest::default();
        (1..=10_000).for_each(|round| _ = rest.note_round(Time(100 * round), open, answers_a_round));
        rest.rest
    }

    #[test]
    fn only_many_open_requests_bring_a_rest_and_it_is_a_share_of_their_wait() {
        assert_eq!([rest_with(1, 1), rest_with(16, 1), rest_with(5000, 0)], [Duration::ZERO; 3]);
        assert_eq!([rest_with(200, 5), rest_with(20_000, 5)], [Duration::from_millis(2), REST_MAX]);
    }
}
