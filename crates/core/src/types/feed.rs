//! The change feed, as its followers see it.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::types::{Era, Id, Lineage, Record, Span, Tick, time_of_recovery};

/// No cursor has more steps.
pub const CURSOR_STEPS_MAX: usize = 1024;

/// What a follower has yet to be sent of some span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub enum Since {
    /// Every record.
    #[n(0)] Ever,
    /// The changes above a tick. That holds only since one recovery.
    /// And only within one era, of which release 0.4.0 says nothing.
    #[n(1)] Tick { #[n(0)] tick: Tick, #[n(1)] recovered_at: u64, #[n(2)] era: Option<Era> },
    /// What changes once its orderer has been asked. No cursor has this.
    #[n(2)] Now,
}

/// The history of a span in which its orderer's ticks count. Ticks may go back from one to the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct TickHistory {
    pub recovered_at: u64,
    pub era: Era,
}

impl TickHistory {
    /// A recovery may have lost changes up to about here.
    pub fn lost_until(self) -> Tick {
        if self.recovered_at == 0 { Tick(0) } else { time_of_recovery(self.recovered_at) }
    }

    /// The tick of `since`, if it is of this history. One with no era outlasts any restart.
    pub fn tick_of(self, since: Since) -> Option<Tick> {
        let Since::Tick { tick, recovered_at, era } = since else { return None };
        // In the upper half, a stored place may name the run of an only member.
        let has_same_recovery = recovered_at as u32 == self.recovered_at as u32;
        (has_same_recovery && era.is_none_or(|era| era.covers(self.era))).then_some(tick)
    }
}

/// Where a follower stands. It means the same to every node of its ring.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Cursor {
    #[n(0)] pub lineage: Lineage,
    /// Lets the node that gave it out find the follower, whose place it knows exactly.
    #[n(1)] pub serial: u64,
    /// Each runs from its ID to the next one's. They may be rounded down.
    #[n(2)] pub steps: Vec<(Id, Since)>,
}

impl Cursor {
    pub fn is_well_formed(&self) -> bool {
        self.steps.first().is_some_and(|(first, _)| *first == Id::MIN)
            && self.steps.len() <= CURSOR_STEPS_MAX
            && self.steps.is_sorted_by(|(one, _), (next, _)| one < next)
            && self.steps.iter().all(|(_, since)| *since != Since::Now)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedStart {
    /// With no changes, and a cursor for now.
    Now,
    /// With every record.
    Beginning,
    At(Cursor),
}

/// Which changes are wanted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Interest {
    #[cbor(n(0), with = "crate::types::codec::blob")] pub prefix: Bytes,
    /// Values may then be left empty.
    #[n(1)] pub keys_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Follow {
    pub start: FeedStart,
    pub interest: Interest,
    pub limit: u32,
    /// The follower has applied no reply since the one that gave this cursor, so what was read ahead for it is good.
    pub continues: bool,
    /// The same for all that show one token. It is only for sharing out the followers' places.
    pub client: usize,
}

/// With no records and no rereads, the follower has all that was acknowledged before it asked, but for what lags.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes {
    /// Graves too. Each key's are in order. They have their trails, without the notes.
    pub records: Vec<Record>,
    /// For some of those, an earlier value that another writer soon replaced. It may have been given before.
    pub replaced: Vec<Record>,
    /// `records` has every record of these spans.
    pub reread: Vec<Span>,
    /// Deletions up to this time may be forgotten.
    pub forgotten_until: Tick,
    /// By the clocks that date changes.
    pub now: Option<Tick>,
    pub lagging: Vec<Span>,
    /// But for what lags, the follower now has all that was acknowledged before its last request that did not continue.
    pub is_caught_up: bool,
    pub cursor: Cursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedRefusal {
    #[error(
        "this ring does not record its changes yet; upgrade every node, run `ringkeep require-version 0.4.0`, and give that a few seconds"
    )]
    NoTrails,
    #[error("the cursor is damaged; send one exactly as a reply gave it, or begin again with none")]
    DamagedCursor,
    #[error("the cursor is another ring's; use a node of that ring, or begin again with no cursor")]
    ForeignCursor,
}

/// How long an orderer keeps a value that no poll may have seen. That is three laps of a large ring.
pub const REPLACED_LIFE: std::time::Duration = std::time::Duration::from_secs(10);

impl Record {
    /// Whether undoing the writer of the key's later state may need this one.
    pub(crate) fn is_worth_keeping_under(&self, later: &Record) -> bool {
        let writers = [self, later].map(|it| it.trail.as_ref().and_then(|trail| trail.writer.as_deref()));
        writers[0] != writers[1] && self.fits_before(later)
    }

    /// The two take no more of a page than one long record.
    pub(crate) fn fits_before(&self, later: &Record) -> bool {
        self.changed_at() < later.changed_at() && self.len() + later.len() <= super::VALUE_LEN_MAX
    }
}
