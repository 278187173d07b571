//! How sweeps and a new orderer's surveys divide a span, and pace their requests.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Span, Summary, ms};
use crate::wire::Class;

/// A span that differs is compared again in up to this many parts.
const FAN_OUT: u64 = 32;
/// So many requests of a repair may be under way even on a full line.
const REQUESTS_MIN: usize = 4;
const BURST_GAP: Duration = ms(30);
/// What reading and hashing a sketch's rows may take of a node's time.
pub const LISTING_TIME: Duration = ms(30);

pub fn parts_of(span: Span, count: u64) -> Vec<Span> {
    span.divide(count.min(FAN_OUT).next_power_of_two())
}

/// Rule 25 has every row of a range hashed. Requests wait behind each span that is sent before its member is free, so only
/// as many are under way as a round trip has time for.
pub fn may_add_hashed_span(env: &Env, under_way: usize) -> bool {
    LISTING_TIME * under_way as u32 <= env.cx.links.usual_round_trip()
}

/// A short span does not count as one. A busy range is compared again in hundreds of those.
pub fn is_long_to_hash(env: &Env, summary: Summary) -> bool {
    summary.buckets(env.cx.config.tuning.bucket_records_max) > 1
}

/// The rest go in bursts that the budget has room for, and leave writes the time between.
pub fn may_add_request(env: &mut Env, under_way: usize) -> bool {
    let has_room = under_way < REQUESTS_MIN || env.cx.budget.has_room(Class::Request);
    if !has_room {
        env.cx.wake_after(BURST_GAP);
    }
    has_room
}
