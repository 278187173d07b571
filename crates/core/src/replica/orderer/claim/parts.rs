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

pub fn parts_of(span: Span, count: u64) -> Vec<Span> {
    span.divide(count.min(FAN_OUT).next_power_of_two())
}

/// The rest go in bursts that the budget has room for, and leave writes the time between.
pub fn may_add_request(env: &mut Env, under_way: usize) -> bool {
    let has_room = under_way < REQUESTS_MIN || env.cx.budget.has_room(Class::Request);
    if !has_room {
        env.cx.wake_after(BURST_GAP);
    }
    has_room
}
