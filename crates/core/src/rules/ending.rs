//! Rule 13: how a write ends, when other attempts at it are still open.
//!
//! | the entry node has | the other attempts | it tells the client |
//! | --- | --- | --- |
//! | A result that a quorum backs | Any | That result. Its note answers every other attempt. |
//! | A reason to give up | Each was refused, or was seen to change nothing | "Not applied" |
//! | A reason to give up, or needs another birth | One may yet be answered | Nothing yet |
//! | The same | None will be, and one may have been applied | "Unknown" |
//!
//! So "not applied" means that no disk has the write, and holds even through a recovery. A failed condition is a
//! result like any other, and holds until a recovery loses it.

use crate::types::kept;

/// What the entry node knows of an attempt that its orderer has not refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Open {
    /// Its orderer may yet say what became of it.
    pub is_awaited: bool,
    /// Two members' receipts show that its orderer turned it down. That orderer applies it no second time.
    pub is_rejected: bool,
}

/// What an entry node that has no result would do, if no other attempt were open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Say that the write was not applied.
    Refuse,
    /// Send it with another birth, which no earlier attempt's note or floor would stop.
    BeginAnew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    AsIntended,
    NotYet,
    Unknown,
}

pub fn ending(intent: Intent, others: impl IntoIterator<Item = Open>) -> Ending {
    let stands_in_the_way = |other: &Open| match intent {
        Intent::Refuse => !other.is_rejected && kept("a-refusal-speaks-for-every-attempt"),
        Intent::BeginAnew => kept("a-new-birth-waits-for-every-attempt"),
    };
    match others.into_iter().filter(stands_in_the_way).map(|other| other.is_awaited).max() {
        None => Ending::AsIntended,
        Some(true) => Ending::NotYet,
        Some(false) => Ending::Unknown,
    }
}
