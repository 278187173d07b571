//! The messages that copy records. None of them carries any authority: only a sweep makes a record count.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::types::{Filter, Id, Sender, Span, Stamp, Summary};
use crate::wire::{Route, Unproven};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum ToTransfer {
    #[n(0)] Fill(#[n(0)] Box<Fill>),
    /// Asks a source which of these chunks it has with another digest.
    #[n(1)] Compare { #[n(0)] tag: u64, #[n(1)] chunks: Vec<(Span, u64)> },
    /// The chunks that are alike, by their places in the question. With none, it also hands a pull back.
    #[n(2)] Compared { #[n(0)] tag: u64, #[n(1)] alike: Vec<u8> },
    #[n(3)] Pull(#[n(0)] Pull),
    /// Goes ahead of a long chunk, so that the puller waits for it and asks nobody else.
    #[n(4)] Coming { #[n(0)] tag: u64, #[n(1)] len: u32 },
    #[n(5)] Chunk(#[n(0)] Chunk),
    #[n(6)] SendPage(#[n(0)] Box<PassedPage>),
}

/// From an orderer: read this page of a scan, and answer its asker, if it has that digest here too.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct PassedPage {
    #[n(0)] pub asker: (Sender, u64),
    #[n(1)] pub covered: Span,
    #[n(2)] pub next: Option<Id>,
    #[n(3)] pub keys_only: bool,
    #[n(4)] pub filter: Filter,
    #[n(5)] pub len: u32,
    #[cbor(n(6), with = "crate::types::codec::wide")] pub digest: u128,
}

/// Which copy goes first. The lowest is that of the range with the fewest copies left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Priority(#[n(0)] pub u8);

impl Priority {
    /// For a range that loses nothing by waiting. Its copy is also held to a low rate.
    pub const GENTLE: Priority = Priority(u8::MAX);

    pub fn new(copies: usize, is_for_orderer: bool) -> Priority {
        Priority(16 * copies.min(14) as u8 + 8 * u8::from(!is_for_orderer))
    }

    /// Among equals, what is nearly done goes first. Then the longest does, as it would otherwise end last and
    /// alone, with most senders idle.
    pub(crate) fn refined_by_size(self, len: u64, len_had: u64) -> Priority {
        let doublings = (len >> 22).max(1).ilog2().min(6) as u8;
        Priority(self.0.saturating_add(if len_had >= len - len / 16 { 0 } else { 7 - doublings }))
    }
}

/// From an orderer: pull the route's span. It is repeated for as long as the records are wanted there.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Fill {
    #[n(0)] pub tag: u64,
    #[n(1)] pub route: Route,
    /// The seats that have every record.
    #[n(2)] pub sources: Vec<u8>,
    /// Of the orderer's copy.
    #[n(3)] pub summary: Summary,
    #[n(4)] pub priority: Priority,
    #[n(5)] pub unproven: Option<Unproven>,
}

/// Asks a source for the records of a span.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Pull {
    #[n(0)] pub tag: u64,
    #[n(1)] pub span: Span,
    /// The fingerprints of the records that the puller has there.
    #[n(2)] pub have: Vec<u32>,
    #[n(3)] pub priority: Priority,
}

/// How a source's records differ from the puller's.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Chunk {
    #[n(0)] pub tag: u64,
    /// What was asked for, or its start if the whole would be too long.
    #[n(1)] pub span: Span,
    /// The puller's fingerprints that match no record of the source in that span.
    #[n(2)] pub stale: Vec<u32>,
    /// The records that the puller lacks, as a CBOR array.
    #[cbor(n(3), with = "crate::types::codec::blob")] pub records: Bytes,
    #[n(4)] pub is_deflated: bool,
    /// Release 0.3.0 sends none.
    #[n(5)] pub dates: Option<Dates>,
}

/// The stamps that a chunk's keys had at its source. They give no vote, and only tell which of two copies is the newer.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Dates {
    #[n(0)] pub floor: Stamp,
    /// Those of the records that are above it, by their places in the chunk.
    #[n(1)] pub above: BTreeMap<usize, Stamp>,
}
