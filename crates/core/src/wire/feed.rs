//! The change feed's messages, between a followed node and the orderers.

use minicbor::{Decode, Encode};

use super::Route;
use crate::types::{Era, Id, Interest, Record, Since, Span, Tick};

/// Asks the orderer of a span's first ID what has changed. Any copy of it may be answered.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Poll {
    #[n(0)] pub tag: u64,
    #[n(1)] pub span: Span,
    #[n(2)] pub since: Since,
    /// The page ends with the record that takes it to this length.
    #[n(3)] pub len_max: u32,
    #[n(4)] pub interest: Interest,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Polled {
    #[n(0)] Page(#[n(0)] Box<ChangePage>),
    /// The sender doesn't order that ID's writes, or can't show that it does.
    #[n(1)] Refused(#[n(0)] Option<Route>),
    /// The range keeps no trails yet.
    #[n(2)] NoTrails,
    /// For the orderer's upload cap, or its line.
    #[n(3)] Later { #[n(0)] wait_ms: u32 },
    /// A long page is on its way, so asking again would only double it.
    #[n(4)] Coming { #[n(0)] len: u32 },
}

/// Each record was its key's at some moment after the poll was first sent.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct ChangePage {
    /// The last ID that it covers, unless that is the poll's.
    #[n(0)] pub cut_at: Option<Id>,
    /// All that the sender orders there, unless that is the poll's span.
    #[n(1)] pub ordered: Option<Span>,
    /// Every change that it lacks has a higher tick.
    #[n(2)] pub closed: Tick,
    /// Names the history that the ticks are of.
    #[n(3)] pub recovered_at: u64,
    /// It has every record, as what has changed can't be told.
    #[n(4)] pub is_whole: bool,
    /// In ID order.
    #[n(5)] pub records: Vec<Record>,
    /// Deletions up to this time may be forgotten. Release 0.4.0 doesn't say.
    #[n(6)] pub forgotten_until: Option<Tick>,
    #[n(7)] pub era: Option<Era>,
    /// Earlier states of some of the records, since the poll's tick. Release 0.5.0 sends none, and reads past them.
    #[n(8)] pub replaced: Option<Vec<Record>>,
    /// By how many seconds `closed` is ahead of the time that a change would be given. Release 0.5.0 doesn't say.
    #[n(9)] pub lead: Option<i64>,
}
