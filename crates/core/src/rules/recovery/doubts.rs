//! Rule R5: a record is in doubt if a damaged copy that is newer may have seen it deleted, and can't prove either.

use minicbor::{Decode, Encode};

use super::shortfall::Shortfall;
use super::{Survivors, Trace};
use crate::types::{Stamp, kept};

/// What a salvaged digest still tells if it is never filled: its counts, against those of a merge of its bucket.
#[derive(Clone, Debug)]
pub struct Headcount {
    pub digest: Shortfall,
    live: u64,
    graves: u64,
    /// The live records that its copy may have outlived.
    older: u64,
}

impl Headcount {
    pub fn new(digest: &Shortfall) -> Headcount {
        Headcount { digest: digest.clone(), live: 0, graves: 0, older: 0 }
    }

    /// `latest` is the latest stamp that the digest's copy proves of any key.
    pub fn add(&mut self, survivors: &Survivors, all: &[Trace], latest: Option<Stamp>) {
        self.live += u64::from(survivors.is_live(all, &[]));
        self.graves += u64::from(all.iter().any(|it| it.is_grave));
        self.older +=
            u64::from(latest.is_some_and(|at| survivors.is_in_doubt(all, &[], after(at, u64::MAX))));
    }

    /// With any, no search can fill the digest.
    pub fn lost_graves(&self) -> u64 {
        self.digest.graves.saturating_sub(self.graves)
    }

    /// About how many of the live records were deleted.
    pub fn deleted(&self) -> u64 {
        self.live.saturating_sub(self.digest.live).max(self.lost_graves()).min(self.older)
    }
}

/// A copy that was full at a stamp also has later writes, so what it shows to be gone may have gone after that.
fn after(stamp: Stamp, writes: u64) -> Stamp {
    if kept("a-deletion-may-follow-its-floor") {
        Stamp { seq: stamp.seq.saturating_add(writes), ..stamp }
    } else {
        stamp
    }
}

/// A stamp at which a copy may have seen a key absent. `latest` is the latest that it proves of any key.
pub fn suspected_absence(own: &Trace, unfilled: Option<&Headcount>, latest: Option<Stamp>) -> Option<Stamp> {
    let is_certain = own.as_of.is_some() && unfilled.is_none_or(|it| it.digest.is_unharmed);
    let has_deletions = unfilled.is_some_and(|it| it.deleted() > 0) && kept("a-lost-removal-is-suspected");
    match (is_certain, own.record) {
        (true, None) => own.as_of.map(|at| after(at, 1)),
        // Even a row that it has may be there only because the row that removed it is lost.
        (false, _) if has_deletions => latest.map(|at| after(at, u64::MAX)),
        (false, None) => latest.map(|at| after(at, 1)),
        (_, Some(_)) => None,
    }
}

/// What damage may have hidden of some keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Blindness {
    /// Whether a key's last row may be lost, and so one that the copy has may have been deleted too.
    #[n(0)] pub may_lack_rows: bool,
    /// How late a key that the copy lacks may have been deleted.
    #[n(1)] pub deleted_by: Option<Stamp>,
}

impl Blindness {
    pub fn with(self, other: Blindness) -> Blindness {
        Blindness {
            may_lack_rows: self.may_lack_rows || other.may_lack_rows,
            deleted_by: self.deleted_by.max(other.deleted_by),
        }
    }

    /// A stamp by which the copy may have seen a key deleted. `last` is the key's state by its last digest, if that was filled.
    pub fn hidden_absence(self, own: &Trace, last: Option<Trace>) -> Option<Stamp> {
        let at = match last {
            None if self.may_lack_rows => Some(Stamp::first(u64::MAX)),
            _ => self.deleted_by.filter(|_| last.unwrap_or(*own).record.is_none()),
        };
        at.filter(|_| kept("a-damaged-copy-vouches-only-for-what-it-proves"))
    }
}

impl Survivors<'_> {
    /// Whether a merge keeps a key, and has to guess between a record with no date and another copy's state.
    pub fn is_guessed(&self, traces: &[Trace], proven: &[Trace]) -> bool {
        let is_dated = |place: usize, it: &Trace| {
            self.date(self.0[place].1, it).or(it.as_of).is_some()
                || proven.iter().any(|proof| proof.record == it.record)
        };
        let copies = || traces.iter().enumerate();
        let has_rival = |undated: &Trace| {
            copies().any(|(place, it)| {
                it.record != undated.record
                    && (it.record.is_some() || is_dated(place, it))
                    && (undated.has_trail || !it.has_trail)
            })
        };
        copies().any(|(place, it)| it.record.is_some() && !is_dated(place, it) && has_rival(it))
            && self.is_live(traces, proven)
    }

    fn is_live(&self, traces: &[Trace], proven: &[Trace]) -> bool {
        self.clone().outcome(traces, proven, false).is_live
    }

    /// Whether a merge keeps a key that it would delete, were the key known to be absent at that stamp.
    pub fn is_in_doubt(&self, traces: &[Trace], proven: &[Trace], at: Stamp) -> bool {
        let absence = Trace { as_of: Some(at), ..Trace::default() };
        self.is_live(traces, proven) && !self.is_live(traces, &[proven, &[absence]].concat())
    }
}
