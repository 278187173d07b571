//! What the transport has measured of this node's uplink, and what still waits to leave by it.

use std::time::Duration;

use crate::types::Id;

/// Long messages of one class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queue {
    /// Bytes of messages a second. Zero if it is not known.
    pub rate: u64,
    pub unsent_bytes: u64,
}

/// The default is a link on which nothing waits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Uplink {
    pub values: Queue,
    /// No queues have agreed on the values' rate, so the line may soon prove much faster.
    pub is_rate_in_doubt: bool,
    /// Their rate is within the upload cap.
    pub copies: Queue,
    /// The peers that have yet to acknowledge a value.
    pub receivers: Vec<Id>,
}

impl Queue {
    fn wait_for(self, len: usize) -> Duration {
        let micros = (self.unsent_bytes + len as u64).saturating_mul(1_000_000).checked_div(self.rate);
        Duration::from_micros(micros.unwrap_or(0))
    }
}

impl Uplink {
    /// If so, the transport is still making good that value's losses, and to send it again would only add to the queue.
    pub fn is_sending_to(&self, peer: Id) -> bool {
        self.receivers.contains(&peer)
    }

    /// How long until `len` more bytes of values would have left.
    pub fn wait_for(&self, len: usize) -> Duration {
        self.values.wait_for(len)
    }

    /// How long until the copies that are queued will have left. Values go first.
    pub fn copy_backlog(&self) -> Duration {
        self.wait_for(0) + self.copies.wait_for(0)
    }
}
