//! An owner begins no write after its client's deadline, however long the write was held up on its way.
//!
//! The deadline is on the entry node's clock, which this node can't read. So it goes by two estimates, and a
//! write that either calls late, or on which they disagree, is refused with a reading of this node's own clock. An entry node that still
//! has time tries again with the deadline on that clock. Wrong clocks thus cost a round trip.

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::types::{kept, ms};
use crate::wire::Expiry;

/// The time from which a write that has just been read must not be begun.
pub(super) fn expires_at(cx: &Context, expiry: Option<Expiry>) -> RealTime {
    let now = cx.pace.real_now();
    let arrived = match kept("a-write-ages-in-a-paused-socket") {
        true => cx.backlog.oldest_arrival(now),
        false => now,
    };
    match expiry {
        Some(Expiry::OnOwnersClock(micros)) => RealTime::from_micros(micros),
        // The first bound needs no wall clock, and covers a pause here. The second covers a delay on the way.
        Some(Expiry::Estimated { left_ms, wall_clock }) => {
            let by_wall_clock = now + ms(wall_clock.0.saturating_sub(cx.mark().0) / 1000);
            // One that seems to have arrived long before it was sent may have been on its way for any time.
            let is_behind = by_wall_clock > now + ms(left_ms.into()) + cx.config.deadline;
            match is_behind && kept("a-slow-wall-clock-dates-no-write") {
                true => now,
                false => (arrived + ms(left_ms.into())).min(by_wall_clock),
            }
        }
        None => arrived + cx.config.deadline,
    }
}
