//! The ring's clock on the wire: how nodes compare it, and how a write is dated by it.

use std::num::NonZeroU32;

use minicbor::{Decode, Encode};

use crate::types::{Boot, Span};

/// Microseconds on the clock that a ring's nodes keep together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct RingTime(#[n(0)] pub u64);

/// Roughly the wall clock of the node that first set a time. Where two meet, the lower prevails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct TimelineName(#[n(0)] pub u64);

/// A time that nodes have handed on to one another. [Its rule](crate::rules::lateness) says which writes it can judge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Timeline {
    #[n(0)] pub name: TimelineName,
    /// By rank.
    #[n(1)] pub breaks: Vec<Break>,
    /// A break of the whole ring, which stands for all up to its rank.
    #[n(2)] pub floor: Rank,
    /// Only as it is told, and from the switch on: the ranks of breaks whose time the teller may be ahead of.
    #[n(3)] pub led: Option<Vec<Rank>>,
    /// From 0.5.1 on: by how much at most, if it knows that of them all.
    #[n(4)] pub led_by_ms: Option<u16>,
}

/// Names a break. It is past its maker's wall clock, and past every rank that its maker's disk has known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Rank(#[n(0)] pub u64);

/// For the keys of a span, a time may have stood still or gone back, by any amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Break {
    #[n(0)] pub rank: Rank,
    #[n(1)] pub span: Span,
}

/// What a write's entry node knew of its timeline before the write arrived, and before the reading behind its fence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Outset {
    #[n(0)] pub timeline: TimelineName,
    #[n(1)] pub floor: Rank,
    #[n(2)] pub breaks: Vec<Rank>,
    /// True if it has heard of another break of the write's key since.
    #[n(3)] pub is_broken: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum TimeCheck {
    /// Only a node in doubt gives its `standing` and `timeline`, and only that is answered with `seconded`.
    #[n(0)] Ask {
        #[n(0)] nonce: u32,
        #[n(1)] standing: Option<Standing>,
        #[n(2)] timeline: Option<Timeline>,
        /// The receiver's runs that have seats in the sender's rosters, if the answer may have to vouch for a time.
        #[n(3)] seated: Option<Vec<Boot>>,
        /// From 0.5.1 on. No member's poll reaches a gateway, so it must be told of breaks.
        #[n(4)] is_gateway: Option<bool>,
        /// From 0.5.1 on, if the answer may have to vouch, and one of the sender's ranges has lately moved.
        #[n(5)] has_moved: Option<bool>,
    },
    /// A clock that no peer has yet `set` goes by its machine's wall clock.
    #[n(1)] Tell {
        #[n(0)] nonce: u32,
        #[n(1)] time: RingTime,
        #[n(2)] is_set: bool,
        #[n(3)] seconded: Option<RingTime>,
        /// If it is set, from 0.4.1 on.
        #[n(4)] timeline: Option<Timeline>,
        /// True while the sender may have saved writes in this time's future.
        #[n(5)] is_unproven: Option<bool>,
        /// True if its disk has not been through every run that was `seated`, or its clock has just stepped back.
        #[n(6)] has_lost_seat: Option<bool>,
    },
    /// For fellows that run 0.5.1 or later. The oldest first.
    #[n(2)] Retreats(#[n(0)] Vec<Retreat>),
}

impl TimeCheck {
    /// It is part of no poll.
    pub fn bare_question(is_gateway: bool, timeline: Option<Timeline>) -> TimeCheck {
        let is_gateway = Some(is_gateway);
        TimeCheck::Ask { nonce: 0, standing: None, timeline, seated: None, is_gateway, has_moved: None }
    }
}

/// A step back to the time of most hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Retreat {
    #[n(0)] pub to: RingTime,
    #[n(1)] pub by_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Standing {
    #[n(0)] pub time: RingTime,
    /// The latest time that two hosts are known to have agreed on.
    #[n(1)] pub seconded: RingTime,
}

/// The time from which no node may begin a write. It holds at any node.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Date {
    #[n(0)] pub begin_by: RingTime,
    /// How far off that was for the sender.
    #[n(1)] pub left_ms: u32,
    /// How much sooner the client's time may really end. `None` if the sender is not sure of its clock.
    #[n(2)] pub error_ms: Option<u16>,
    /// From 0.4.1 on.
    #[n(3)] pub outset: Option<Outset>,
    /// If it seems to take longer on its way, the sender may have been put back to before it first sent this write.
    /// `None` once the sender has checked its clock since the write got its ID.
    #[n(4)] pub way_ms_max: Option<NonZeroU32>,
    /// That of the roster by which the sender has allowed for a cut, if its orderer must know. From the switch on.
    #[n(5)] pub epoch: Option<u64>,
    /// How long the write had been on the sender's machine, if that is over a tenth of a second. From 0.5.1 on.
    #[n(6)] pub age_ms: Option<NonZeroU32>,
}

#[cfg(test)]
impl Date {
    /// For a write that has just arrived at a node which says nothing else.
    pub(crate) fn plain(begin_by: RingTime, left_ms: u32) -> Date {
        Date { begin_by, left_ms, outset: None, way_ms_max: None, error_ms: None, epoch: None, age_ms: None }
    }
}
