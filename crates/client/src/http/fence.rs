//! Gives each write a limit on its node's own clock, so that it is void from then on, whoever holds it meanwhile.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use ringkeep_core::{least_elsewhere, most_elsewhere};
use ringkeep_json::fence::{CLOCK_HEADER, DEADLINE_HEADER, Reading};
use ringkeep_json::tries::IDEMPOTENCY_HEADER;

/// How long readings serve without a new one, and how long any is kept. The first is too short for another program
/// to take the address over.
const FRESH_TIME: Duration = Duration::from_secs(2);
const KEPT_TIME: Duration = Duration::from_secs(60);
/// A load balancer may have this many nodes behind one address.
pub const RUNS_MAX: usize = 64;

/// What is known of the clocks behind one address.
#[derive(Default)]
pub struct Clocks(Mutex<Known>);

#[derive(Default)]
struct Known {
    readings: HashMap<u64, Sighting>,
    deadline: Duration,
    asked_at: Option<Instant>,
}

/// What one run last said.
#[derive(Clone, Copy)]
struct Sighting {
    /// Its clock had reached this by `at` on ours.
    time: Duration,
    at: Instant,
    takes_keys: bool,
}

pub struct Fence {
    pub header: HeaderValue,
    /// A run takes up only the first request with this and the header.
    pub write_id: u64,
    /// No node begins the write from then on.
    pub until: Instant,
    runs: Vec<u64>,
}

impl Fence {
    pub fn is_for_nobody(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether a run other than the one that answered may begin the write. A balancer may have given it a copy.
    pub fn outlives(&self, answerer: Option<u64>) -> bool {
        self.runs.iter().any(|&run| Some(run) != answerer)
    }
}

impl Clocks {
    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn are_fresh(&self) -> bool {
        self.lock().asked_at.is_some_and(|at| at.elapsed() < FRESH_TIME)
    }

    /// Takes in a reply that is shown to be a node's. Returns the run that gave it, if it has a clock.
    pub fn note(&self, headers: &HeaderMap) -> Option<u64> {
        let text = |name| headers.get(name)?.to_str().ok();
        let Reading { run, time } = text(CLOCK_HEADER)?.parse().ok()?;
        let deadline: u32 = text(DEADLINE_HEADER)?.parse().ok()?;
        let (known, now) = (&mut *self.lock(), Instant::now());
        let is_full = known.readings.len() >= RUNS_MAX;
        known.readings.retain(|_, it| !is_full && now - it.at < KEPT_TIME);
        known
            .readings
            .insert(run, Sighting { time, at: now, takes_keys: headers.contains_key(IDEMPOTENCY_HEADER) });
        (known.deadline, known.asked_at) = (Duration::from_millis(deadline.into()), Some(now));
        Some(run)
    }

    /// How long the node gives a request.
    pub fn deadline(&self) -> Duration {
        self.lock().deadline
    }

    /// One that has ended by `until`, for the known runs that suit. Any other refuses it. `suits` is told whether
    /// each takes idempotency keys.
    pub fn fence(&self, until: Instant, suits: impl Fn(u64, bool) -> bool) -> Fence {
        let known = self.lock();
        let named = known.readings.iter().filter(|(run, it)| suits(**run, it.takes_keys));
        let limit = |(&run, &Sighting { time, at, .. }): (&u64, &Sighting)| {
            (
                run,
                Reading {
                    run,
                    time: (time + least_elsewhere(until - at)).saturating_sub(most_elsewhere(at - until)),
                }
                .to_string(),
            )
        };
        let (runs, limits): (_, Vec<_>) = named.map(limit).unzip();
        let header = limits.join(",").try_into().expect("readings are printable");
        Fence { header, write_id: fastrand::u64(..), until, runs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_ends_in_time_though_the_nodes_clock_is_slewed_one_way_and_this_one_the_other() {
        let (clocks, at) = (Clocks::default(), Instant::now());
        clocks.lock().readings.insert(7, Sighting { time: Duration::from_secs(100), at, takes_keys: false });
        // Twelve seconds really pass.
        let fence = clocks.fence(at + Duration::from_secs(13), |_, _| true);
        assert_eq!(fence.header, "0000000000000007.111000");
    }
}
