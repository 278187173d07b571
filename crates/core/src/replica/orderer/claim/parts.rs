//! How sweeps and a new orderer's surveys divide a span, and pace their requests.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{BUCKET_LEN_MAX, SKETCH_BUCKETS, Span, Summary, ms};
use crate::wire::Class;

/// A span that differs is compared again in up to this many parts.
const FAN_OUT: u64 = 32;
/// So many requests of a repair may be under way even on a full line.
const REQUESTS_MIN: usize = 4;
const BURST_GAP: Duration = ms(30);
/// A member reads them in turn. They are so many that its syncs and a round trip leave its disk no idle time.
pub const HASHED_SPANS_MAX: usize = 32;
/// For a span that fills a sketch.
const SKETCH_TIME: Duration = ms(1_000);

pub fn parts_of(span: Span, count: u64) -> Vec<Span> {
    span.divide(count.min(FAN_OUT).next_power_of_two())
}

/// What to add to the wait for a member that must read these records, and may first give each other orderer a turn.
pub fn reading_time(env: &Env, records: Summary) -> Duration {
    let by_count = records.count as f64 / (SKETCH_BUCKETS * env.cx.config.tuning.bucket_records_max) as f64;
    let by_len = records.bytes as f64 / (SKETCH_BUCKETS * BUCKET_LEN_MAX) as f64;
    SKETCH_TIME.mul_f64(by_count.max(by_len).min(1.0))
}

/// Past the first few, requests go in bursts that the budget has room for, and leave writes the time between.
pub fn may_add_request(env: &mut Env, under_way: usize) -> bool {
    let has_room = under_way < REQUESTS_MIN || env.cx.budget.has_room(Class::Request);
    if !has_room {
        env.cx.wake_after(BURST_GAP);
    }
    has_room
}
