//! Where requests wait in the node that they entered by.

use std::time::Duration;

/// Totals since the run began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    /// Gets of hot keys that went by a hub.
    pub hub_gets: u64,
    /// From when the core took each request until it began.
    pub line_wait: Duration,
    /// How often the line was held up, by each [`Hold`].
    pub holds: [u64; Hold::ALL.len()],
}

/// Why the first request of the line can't begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Uplink,
    Window,
    /// The window, while it is narrowed for want of a processor.
    Processor,
    /// A lane has begun all that the driver's threads can send.
    Sending,
}

impl Hold {
    pub const ALL: [(Hold, &str); 4] = [
        (Hold::Uplink, "uplink"),
        (Hold::Window, "window"),
        (Hold::Processor, "processor"),
        (Hold::Sending, "sending"),
    ];
}

impl Delays {
    pub(crate) fn add(&mut self, other: Delays) {
        self.hub_gets += other.hub_gets;
        self.line_wait += other.line_wait;
        self.holds.iter_mut().zip(other.holds).for_each(|(own, more)| *own += more);
    }
}
