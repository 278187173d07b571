//! The time in records: microseconds since the Unix epoch, on a clock that never steps.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

static ANCHOR: LazyLock<(Instant, Micros)> =
    LazyLock::new(|| (Instant::now(), micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())));

pub fn now() -> Micros {
    ANCHOR.1 + micros(ANCHOR.0.elapsed())
}

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// How long it is until `time`, or zero if that has passed.
pub fn until(time: Micros) -> Duration {
    Duration::from_micros(time.saturating_sub(now()))
}
