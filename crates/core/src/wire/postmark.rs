//! The head of a packet, which shows a node that it may have been put back before it acts on the rest.

use minicbor::{Decode, Encode};

use super::RingTime;
use crate::types::kept;

/// A postmark's unit of time is 2^16 microseconds, so it wraps after nine years.
const UNIT_BITS: u32 = 16;
/// About half a second. Ring clocks are kept within a fifth of that.
const LEAD_MAX: i32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Postmark {
    #[n(0)] time: Option<u32>,
    /// How many the sender's disk has synced. Only fellows are told.
    #[n(1)] pub batches: Option<u64>,
}

fn in_units(time: RingTime) -> u32 {
    (time.0 >> UNIT_BITS) as u32
}

impl Postmark {
    pub fn new(time: Option<RingTime>, batches: Option<u64>) -> Postmark {
        Postmark { time: time.map(in_units), batches: batches.filter(|_| kept("a-vote-tells-its-progress")) }
    }

    /// Whether it was sent in the future of a clock that shows `now`. Delay on the way only hides that.
    pub fn is_after(self, now: RingTime) -> bool {
        self.time.is_some_and(|time| time.wrapping_sub(in_units(now)) as i32 > LEAD_MAX)
            && kept("a-later-postmark-opens-an-inquiry")
    }
}
