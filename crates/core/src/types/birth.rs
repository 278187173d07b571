//! What lets a write be sent to one orderer after another, and take effect once.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Tick, codec, secs, time_of_recovery};

/// For so long after a recovery, a write must name it. No write lives that long, whatever the operator's clock said.
const RECOVERY_SHADOW: Duration = secs(600);

/// All attempts that may yet be applied have the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Birth {
    /// By the entry node's wall clock. Safety rests only on the order of births, so a wrong one costs a round trip.
    #[n(0)] pub at: Tick,
    /// That of the key's roster, if the entry node knew it.
    #[cbor(n(1), default, skip_if = "codec::is_zero")] pub recovered_at: u64,
}

impl Birth {
    /// A recovery may lose a note and raise no floor, so no write is applied on both sides of one.
    /// An intact one casts no such shadow, and needs none: it keeps every chosen state, as a new orderer does.
    pub fn is_parted_from(self, recovered_at: u64) -> bool {
        self.recovered_at > recovered_at
            || self.recovered_at < recovered_at && self.at < time_of_recovery(recovered_at) + RECOVERY_SHADOW
    }
}
