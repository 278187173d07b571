//! Gives each write a limit on its node's own clock, so that it is void from then on, whoever holds it meanwhile.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use ringkeep_json::fence::{CLOCK_HEADER, DEADLINE_HEADER, Reading};

/// How long readings serve without a new one, and how long any is kept.
const FRESH_TIME: Duration = Duration::from_secs(10);
const KEPT_TIME: Duration = Duration::from_secs(60);
/// A load balancer may have this many nodes behind one address.
pub const RUNS_MAX: usize = 64;
/// Covers the rates of two clocks while a reading is kept.
const DRIFT: Duration = Duration::from_millis(100);

/// What is known of the clocks behind one address.
#[derive(Default)]
pub struct Clocks(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// For each run, a time that its clock had reached by a time on ours.
    readings: HashMap<u64, (Duration, Instant)>,
    deadline: Duration,
    asked_at: Option<Instant>,
}

pub struct Fence {
    pub header: HeaderValue,
    /// No node begins the write from then on.
    pub until: Instant,
    runs: Vec<u64>,
}

impl Fence {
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

    /// Takes in a reply that a node puts its clock in, unless it is of release 0.2.0. Returns the run that gave it.
    pub fn note(&self, headers: &HeaderMap, is_a_proxys_error: bool) -> Option<u64> {
        let text = |name| headers.get(name)?.to_str().ok();
        let reading = text(CLOCK_HEADER).and_then(|text| text.parse::<Reading>().ok());
        let deadline = text(DEADLINE_HEADER).and_then(|text| text.parse::<u32>().ok());
        let (known, now) = (&mut *self.lock(), Instant::now());
        match reading.zip(deadline) {
            Some((Reading { run, time }, deadline)) => {
                let is_full = known.readings.len() >= RUNS_MAX;
                known.readings.retain(|_, (_, at)| !is_full && now - *at < KEPT_TIME);
                known.readings.insert(run, (time, now));
                known.deadline = Duration::from_millis(deadline.into());
            }
            None if is_a_proxys_error => return None,
            // A proxy's refusal, or an older node in this one's place. The next write asks which.
            None if !known.readings.is_empty() => {
                *known = Known::default();
                return None;
            }
            None => {}
        }
        known.asked_at = Some(now);
        reading.map(|reading| reading.run)
    }

    /// For a write that was to go at `began`, and has the node's deadline after its `upload`. `None` if the node checks no fence.
    pub fn fence(&self, began: Instant, upload: Duration, timeout: Duration) -> Option<Fence> {
        let known = self.lock();
        let until = began + (known.deadline + upload).min(timeout);
        let limit = |(&run, &(time, at)): (&u64, &(Duration, Instant))| {
            Reading { run, time: (time + (until - at)).saturating_sub(at - until) }.to_string()
        };
        let limits: Vec<_> = known.readings.iter().map(limit).collect();
        let header = limits.join(",").try_into().expect("readings are printable");
        let runs = known.readings.keys().copied().collect();
        (!limits.is_empty()).then(|| Fence { header, until: until + DRIFT, runs })
    }
}
