//! A write that returns the old value, which is lost for good if that reply can't be delivered.
//!
//! So the key is read first. A long value is held here, and the write then takes effect only on that version.
//! A short one comes back with the write, which takes effect on any short value, so that rivals can't starve it.

use ringkeep_core::{
    Answer, Condition, Failure, Gate, Record, Request, Response, VALUE_LEN_MAX, Version, Write, Written,
};

use crate::memory::{Lease, Pool};

/// What a connection may hold and still be given an old value, when memory is not plentiful.
const DEBT_MAX: usize = 4 * VALUE_LEN_MAX;

#[derive(Default)]
pub(crate) enum Swap {
    #[default]
    Reading,
    WritingOverShort {
        read: Option<Version>,
    },
    WritingOver {
        old: Record,
        _lease: Lease,
    },
}

impl Swap {
    pub fn request(&self, write: &Write) -> Request {
        match self {
            Swap::Reading => Request::Get { key: write.key.clone() },
            Swap::WritingOverShort { read } => {
                let as_read = read.map_or(Condition::Absent, |version| Condition::VersionIn(vec![version]));
                let conditions = [&[as_read], &write.conditions[..]].concat();
                Request::Write(Write { conditions, spares_long: true, ..write.clone() })
            }
            Swap::WritingOver { old, .. } => {
                let conditions = vec![Condition::VersionIn(vec![old.version])];
                Request::Write(Write { conditions, wants_previous: false, ..write.clone() })
            }
        }
    }

    /// Takes the answer to its request. Returns the client's, or `None` if it has another request.
    pub fn follow(&mut self, write: &Write, answer: Answer, pool: &Pool) -> Option<Answer> {
        match (std::mem::take(self), answer) {
            (Swap::Reading, Ok(Response::Value(old))) => self.follow_read(write, old, pool),
            (_, Ok(Response::Written(Written { applied: false, .. }))) => None,
            (Swap::WritingOver { old, .. }, Ok(Response::Written(written))) => {
                Some(Ok(Response::Written(Written { existed: Some(true), previous: Some(old), ..written })))
            }
            (_, answer) => Some(answer),
        }
    }

    fn follow_read(&mut self, write: &Write, old: Option<Record>, pool: &Pool) -> Option<Answer> {
        let applied = write.applies_to(old.as_ref());
        let version = old.as_ref().map(|old| old.version);
        if !applied {
            let existed = Some(old.is_some());
            return Some(Ok(Response::Written(Written {
                applied,
                version,
                existed,
                previous: old,
                edited: None,
            })));
        }
        let Some(old) = old.filter(|old| !old.is_short()) else {
            *self = Swap::WritingOverShort { read: version };
            return None;
        };
        // Such a connection is never closed to free memory, so it must leave room for others.
        let (may_hold, mut lease) =
            (pool.is_roomy_for_old_values() || pool.debt().bytes <= DEBT_MAX, pool.lease());
        if !may_hold || !lease.resize(old.value.len()) {
            return Some(Err(Failure::Overloaded(Gate::Port)));
        }
        *self = Swap::WritingOver { old, _lease: lease };
        None
    }
}
