//! A long message of which the transport has only a part so far.

use std::time::Duration;

use crate::types::Id;

/// Shorter messages are not reported. They are soon whole on any line.
pub const INFLOW_LEN_MIN: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inflow {
    pub from: Id,
    pub len: usize,
    pub arrived_len: usize,
    /// Bytes a second, in its best moment of late. A flow that has overshot pauses, so its mean would mislead.
    pub best_rate: u64,
    /// Of all messages from all peers, since this one began.
    pub line_len: u64,
    /// Since its first piece, and since the last that its sender's flow has brought.
    pub age: Duration,
    pub silence: Duration,
}

impl Inflow {
    /// How long the rest would take at its best rate.
    pub(crate) fn time_left(&self) -> Duration {
        Duration::from_secs_f64(
            self.len.saturating_sub(self.arrived_len) as f64 / self.best_rate.max(1) as f64,
        )
    }

    /// How long all of it would take if it had the line to itself.
    pub(crate) fn time_alone(&self) -> Duration {
        self.age.mul_f64(self.len as f64 / self.line_len.max(1) as f64)
    }
}
