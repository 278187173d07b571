//! An owner begins no write after its client's deadline, however long the write was held up on its way.
//!
//! Only a deadline on this node's own clock can show that. Any other write is refused with a reading of that
//! clock, and an entry node that still has time tries again by it.

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::wire::Expiry;

/// The time from which a request that has just been read must not be begun.
pub(super) fn expires_at(cx: &Context, expiry: Option<Expiry>) -> RealTime {
    match expiry {
        Some(Expiry::OnOwnersClock(micros)) => RealTime::from_micros(micros),
        Some(Expiry::Estimated { .. }) => RealTime::default(),
        None => cx.pace.real_now() + cx.config.deadline,
    }
}
