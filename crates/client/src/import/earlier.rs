//! What an interrupted run has done with each record, and so what this one may do.

use std::io;

use ringkeep_json::{FeedPlace, Value};

use super::Mode;
use super::feed::Row;
use super::ledger::{Entry, Mark, Trouble};
use super::resume::Done;
use super::returned::Returned;
use crate::backup::Seen;
use crate::feed::Moment;

pub struct Earlier {
    done: Done,
    /// From before the lines were sent that `done` is in doubt of.
    moment: Option<Moment>,
    /// Given for changes, whose base has been imported again and compared with the ring.
    returned: Option<Returned>,
    pub mode: Mode,
}

impl Earlier {
    pub fn new(done: Done, returned: Option<Returned>, mode: Mode) -> Earlier {
        Earlier { moment: done.moment(), done, returned, mode }
    }

    /// `mark` is the record's place in the order of sending.
    pub fn entry(&mut self, row: Row, mark: Mark) -> io::Result<Entry> {
        let was_stored = self.done.has(mark) && !self.is_named_by_base(&row)?;
        // A condition fails for a key that was written, and then put back as it had been.
        let is_in_doubt = self.done.doubts(mark) && row.seen.is_none() && !self.is_named_by_base(&row)?;
        let Row { key, value, is_set, mut seen, unwritten_since, line, .. } = row;
        let mut unwritten_since = unwritten_since.map(FeedPlace);
        if is_in_doubt {
            let moment = self.moment.as_ref().filter(|_| value.is_some() && self.mode != Mode::Collect);
            seen = moment.and_then(|moment| moment.absence(&key));
            unwritten_since = moment.map(|moment| moment.until_a_recovery(&key));
        }
        Ok(Entry {
            key: key.into(),
            value: value.map(|bytes| Value { bytes: bytes.into(), is_set }),
            unwritten_since: unwritten_since.filter(|_| seen.is_some()),
            was_stored: was_stored || is_in_doubt && seen.is_none() || seen == Some(Seen::UNDATED),
            seen,
            line,
            mark,
            is_in_doubt,
            is_held_back: false,
            trouble: Trouble::default(),
        })
    }

    /// Whether a base that has been imported again names the line's key. The line then undoes no edit,
    /// and is written even if an interrupted run stored it.
    fn is_named_by_base(&mut self, row: &Row) -> io::Result<bool> {
        let Some(returned) = &mut self.returned else { return Ok(false) };
        Ok(row.is_replacement || returned.has(&row.key)?)
    }
}
