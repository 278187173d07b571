//! How sweeps and a new orderer's surveys divide a span, and pace their requests.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Span, ms};
use crate::wire::Class;

/// A span that differs is compared again in up to this many parts.
const FAN_OUT: u64 = 32;
/// So many requests of a repair may be under way even on a full line.
const REQUESTS_MIN: usize = 4;
const BURST_GAP: Duration = ms(30);
/// What reading and hashing a sketch's rows takes of a node's time.
const HASHING_TIME: Duration = ms(10);

pub fn parts_of(span: Span, count: u64) -> Vec<Span> {
    span.divide(count.min(FAN_OUT).next_power_of_two())
}

/// Rule 25 has every row of a range hashed. Requests wait behind each span that is sent before its member is free, so only
/// as many are under way as a round trip has time for.
pub fn may_add_hashed_span(env: &Env, under_way: usize) -> bool {
    HASHING_TIME * under_way as u32 <= env.cx.links.usual_round_trip()
}

/// The rest go in bursts that the budget has room for, and leave writes the time between.
pub fn may_add_request(env: &mut Env, under_way: usize) -> bool {
    let has_room = under_way < REQUESTS_MIN || env.cx.budget.has_room(Class::Request);
    if !has_room {
        env.cx.wake_after(BURST_GAP);
    }
    has_room
}
