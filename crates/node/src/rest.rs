//! Lets work gather between a busy node's rounds, as a network card does between interrupts.
//!
//! A thread that wakes for each request spends more on waking than on the request, and takes all the CPU that it can
//! get at any rate. A rest is a share of what requests wait anyway, so it fades when there is CPU to spare, and a
//! client that waits for each answer never meets one. The share grows while the node queues for a processor, as
//! the scheduler would otherwise make the batches, by keeping a few requests waiting long.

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
const ROUND_MAX: Duration = Duration::from_micros(1500);
/// Rests are stretched while the protocol's thread queues for this part of the time.
const QUEUED_PARTS: u32 = 8;
const STRETCH_STEP: f32 = 1.25;
const STRETCH_MAX: f32 = 4.0;
/// The longest round is stretched too, up to twice, and by no more than one time for so many open requests. A few
/// clients that wait for each answer would only be slowed.
const OPEN_A_STRETCH: f32 = 64.0;
/// An answer from the cache waits for nothing but rests. So these are short while such answers are one in so many.
const CACHED_PARTS: u32 = 4;
const CACHED_REST_MAX: Duration = Duration::from_micros(400);

static PORTS_REST_MICROS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static RESTED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// For the thread that serves the client ports, each time that it runs out of work. Its work counts toward the rest.
pub fn rest_ports() {
    crate::trim::now_and_then();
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
    /// Those of them that had an age.
    cached: u32,
    /// The thread's whole wait for a processor, if the last period was busy.
    queued: Option<Duration>,
    stretch: f32,
    /// That of the ports.
    rest: Duration,
    round: Duration,
}

impl Rest {
    /// Takes in how a round has ended, and says how long it should be from its start to the next one's.
    pub fn note_round(
        &mut self,
        now: Time,
        (open, answers, cached): (usize, usize, usize),
        queued: impl FnOnce() -> Duration,
    ) -> Duration {
        self.waited += (now - self.noted_at) * self.open;
        (self.noted_at, self.open, self.answers) = (now, open as u32, self.answers + answers as u32);
        self.cached += cached as u32;
        let period = now - self.period_began;
        if period >= PERIOD {
            let is_busy =
                self.answers >= ANSWERS_MIN && self.waited.as_micros() >= OPEN_MIN * period.as_micros();
            let before = std::mem::replace(&mut self.queued, is_busy.then(queued));
            let is_short =
                self.queued.zip(before).is_some_and(|(now, then)| now > then + period / QUEUED_PARTS);
            let step = if is_short { STRETCH_STEP } else { STRETCH_STEP.recip() };
            self.stretch = (self.stretch * step).clamp(1.0, STRETCH_MAX);
            let wait = if is_busy { self.waited / self.answers } else { Duration::ZERO };
            let rest = wait.mul_f32(self.stretch) / RESTS_A_WAIT;
            let longest = match CACHED_PARTS * self.cached > self.answers {
                true => CACHED_REST_MAX.mul_f32(self.stretch),
                false => REST_MAX,
            };
            self.rest = rest.min(wait).min(longest);
            PORTS_REST_MICROS.store(self.rest.as_micros() as u64, Ordering::Relaxed);
            let stretch = self.stretch.min(self.waited.div_duration_f32(period) / OPEN_A_STRETCH);
            self.round = (rest / ROUNDS_A_REST).min(ROUND_MAX.mul_f32(stretch.clamp(1.0, 2.0))).min(longest);
            (self.period_began, self.waited, self.answers, self.cached) = (now, Duration::ZERO, 0, 0);
        }
        self.round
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

    /// After a second in which each round takes 100 µs, of which the thread queues for so many.
    fn rest_with(open: usize, answers_a_round: usize, queued: u64) -> Rest {
        let mut rest = Rest::default();
        for round in 1..=10_000 {
            rest.note_round(Time(100 * round), (open, answers_a_round, 0), || {
                Duration::from_micros(queued * round)
            });
        }
        rest
    }

    fn round_with(open: usize, answers_a_round: usize, queued: u64) -> u128 {
        rest_with(open, answers_a_round, queued).round.as_micros()
    }

    #[test]
    fn only_many_open_requests_bring_a_rest_and_it_is_a_share_of_their_wait() {
        for queued in [0, 50] {
            assert_eq!(
                [round_with(1, 1, queued), round_with(16, 1, queued), round_with(5000, 0, queued)],
                [0; 3]
            );
            let rests =
                [(1, 1), (16, 1), (5000, 0)].map(|(open, answers)| rest_with(open, answers, queued).rest);
            assert_eq!(rests, [Duration::ZERO; 3]);
        }
        assert_eq!([round_with(200, 5, 0), round_with(20_000, 5, 0)], [250, ROUND_MAX.as_micros()]);
        assert_eq!(
            [200, 20_000].map(|open| rest_with(open, 5, 0).rest),
            [Duration::from_millis(2), REST_MAX]
        );
    }

    #[test]
    fn rests_are_short_while_many_answers_come_from_the_cache() {
        let rests = [1, 2].map(|cached| {
            let mut rest = Rest::default();
            for round in 1..=10_000 {
                rest.note_round(Time(100 * round), (20_000, 5, cached), Duration::default);
            }
            (rest.rest.as_micros(), rest.round.as_micros())
        });
        assert_eq!(rests, [(8000, 1500), (400, 400)]);
    }

    #[test]
    fn a_rest_is_stretched_only_on_a_machine_that_is_short_of_processors() {
        assert_eq!([round_with(200, 5, 10), round_with(200, 5, 50)], [250, 1000]);
        let longest = [(60, 1, 50), (20_000, 5, 10), (20_000, 5, 50)].map(|(a, b, c)| round_with(a, b, c));
        assert_eq!(longest, [1500, 1500, 3000]);
    }
}
