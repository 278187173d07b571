//! What nodes that share a roster tell each other of their progress, so that one which is put back finds out.

use std::num::NonZeroU32;

use minicbor::{Decode, Encode};

use crate::types::{Id, Progress, ProgressSum};

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Pulse {
    #[n(0)] pub mine: Reading,
    #[n(1)] pub yours: Option<Recollection>,
    /// Asks for a pulse in return, at once.
    #[n(2)] pub is_question: bool,
    /// A question's is repeated in its answer, which shows that the answer is new.
    #[n(3)] pub nonce: Option<u32>,
    /// What the sender's disk had synced when this run began.
    #[n(4)] pub batches_at_open: u64,
    /// The sender's own wall clock has leapt, and nobody has vouched for it yet.
    #[cbor(n(5), default, skip_if = "crate::types::codec::is_false")] pub distrusts_clock: bool,
    /// The sender has just woken from a long pause, so it may have missed a recovery too.
    #[cbor(n(6), default, skip_if = "crate::types::codec::is_false")] pub has_slept: bool,
    /// The latest epoch that the sender knows of, in any range. This and the rest go only to nodes that are no fellows.
    #[n(7)] pub epoch_max: Option<u64>,
    /// The sender's disk was emptied, and it holds nothing since.
    #[cbor(n(8), default, skip_if = "crate::types::codec::is_false")] pub has_lost_seats: bool,
    /// The sender's predecessor, and the last ID before its own range, if other ranges lie between.
    #[n(9)] pub gap: Option<(Id, Id)>,
    /// What its reading's whole seconds leave out.
    #[n(10)] pub millis: Option<u16>,
    /// The sender's wall clock, if that has lately been set.
    #[n(16)] pub set_clock: Option<crate::types::Tick>,
    /// The sender's last run that was seated before it was found on an old disk, and where that run began.
    #[n(19)] pub old_run: Option<(u32, Progress)>,
    /// A run of the receiver, and the last of its [vote numbers](super::Postmark::vote_number) that the sender has heard.
    /// Only an answer has it.
    #[n(11)] pub your_last_vote: Option<(u32, u64)>,
    /// How often the sender's machine has been suspended in this run. From 0.5.1 on.
    #[n(20)] pub suspends: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Reading {
    #[n(0)] pub progress: Progress,
    /// Since the run began, by its own clock.
    #[n(1)] pub seconds: u32,
    /// Release 0.5.0 neither makes nor keeps any.
    #[n(2)] pub sum: Option<ProgressSum>,
}

/// How far one run of the receiver must have come by now. `run` is the low half of its boot.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Recollection {
    #[n(0)] pub run: u32,
    #[n(1)] pub least: Reading,
}
