//! Fresh values that another writer has just replaced. Polls come seconds apart, so no archive would have them, and
//! `revert` could not put them back.

use std::collections::BTreeMap;

use super::claim::Claim;
use crate::types::{Ballot, Id, REPLACED_LIFE, Record, Tick, Time};

const LEN_MAX: usize = 4 << 20;
/// What one costs besides its key and value.
const OVERHEAD: usize = 256;

struct Kept {
    record: Record,
    print: u64,
    /// A later one may have begun from a state that never followed this.
    ballot: Ballot,
    until: Time,
}

/// The latest of each key.
#[derive(Default)]
pub(super) struct Replaced {
    values: BTreeMap<Id, Kept>,
    len: usize,
    /// Nothing is kept for a ring that nobody follows.
    wanted_until: Time,
}

impl Replaced {
    pub fn note_poll(&mut self, now: Time) {
        self.wanted_until = now + REPLACED_LIFE;
    }

    pub fn note_write(&mut self, now: Time, claim: &Claim, id: Id, old: &Record, new: &Record) {
        // A follower that keeps up has had an older one.
        let is_fresh = || claim.ticker.ticks.now() - old.changed_at() < REPLACED_LIFE;
        if now < self.wanted_until && old.is_worth_keeping_under(new) && is_fresh() && self.len < LEN_MAX {
            let record = old.clone().without_notes();
            self.len += OVERHEAD + record.len();
            let kept =
                Kept { print: record.print(0), record, ballot: claim.ballot, until: now + REPLACED_LIFE };
            self.len -= self.values.insert(id, kept).map_or(0, |earlier| OVERHEAD + earlier.record.len());
        }
    }

    /// For a page that has `current`. That is shown only once it is chosen, and with it every state that led to it.
    pub fn before(
        &self,
        current: &Record,
        id: Id,
        (ballot, above): (Ballot, Tick),
        now: Time,
    ) -> Option<Record> {
        let Kept { record, print, .. } =
            self.values.get(&id).filter(|it| it.ballot == ballot && now < it.until)?;
        (record.changed_at() > above && record.fits_before(current) && record.print(0) == *print)
            .then(|| record.clone())
    }

    pub fn tidy(&mut self, now: Time) {
        self.values.retain(|_, it| now < it.until);
        self.len = self.values.values().map(|it| OVERHEAD + it.record.len()).sum();
    }

    pub fn forget(&mut self, ids: &[Id]) {
        let gone = ids.iter().filter_map(|id| self.values.remove(id));
        self.len -= gone.map(|it| OVERHEAD + it.record.len()).sum::<usize>();
    }
}
