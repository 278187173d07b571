//! One budget for all that a node sends a second time.
//!
//! When an uplink is full, most requests time out. Resending them all would keep it full for ever.

use crate::types::Time;

/// The budget is in short messages. This many bytes count as one more.
const BYTES_PER_UNIT: usize = 300;
/// What may always be resent each second: about a twentieth of a home uplink.
const UNITS_PER_SECOND: i64 = 200;
const UNITS_MAX: i64 = 2000;
/// On one network a resend costs this many times less, which allows about a fortieth of a gigabit link.
/// At an uplink's price, a few requests that have no quorum would leave nothing for those that have one.
const NEAR_DISCOUNT: i64 = 50;

#[derive(Default)]
pub(crate) struct Resends {
    /// In millionths of a unit. One long message may overdraw it.
    spent: i64,
    refilled_at: Time,
    /// How many requests have timed out once, ever. It tells admission of congestion.
    pub late_requests: u64,
}

impl Resends {
    /// Work that succeeds shows that there is room, and earns a little.
    pub fn note_success(&mut self) {
        self.spent = (self.spent - 1_000_000).max(0);
    }

    /// Spends the cost of `copies` messages of `len` bytes, if any budget is left.
    pub fn permit(&mut self, now: Time, copies: usize, len: usize, is_near: bool) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.refilled_at, now)).as_micros().min(1 << 32) as i64;
        self.spent = (self.spent - elapsed * UNITS_PER_SECOND).max(0);
        let is_permitted = self.spent < UNITS_MAX * 1_000_000;
        if is_permitted {
            let price = if is_near { 1_000_000 / NEAR_DISCOUNT } else { 1_000_000 };
            let cost = (copies * (1 + len / BYTES_PER_UNIT)) as i64 * price;
            self.spent += cost.min(UNITS_MAX / 4 * 1_000_000);
        }
        is_permitted
    }
}
