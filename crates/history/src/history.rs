//! What clients sent and got.

use std::collections::HashSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::dataset::{Dataset, Key, WriteId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Action {
    Get,
    Put(WriteId),
    Delete,
    PutIfAbsent(WriteId),
    PutIfValue {
        expected: WriteId,
        write: WriteId,
    },
    /// A get whose answer may be so old: the age that it allowed, or a lesser one that its reply told.
    AgedGet {
        millis: u32,
    },
}

impl Action {
    pub fn is_get(self) -> bool {
        matches!(self, Action::Get | Action::AgedGet { .. })
    }

    pub fn aged_get(age: Duration) -> Action {
        Action::AgedGet { millis: age.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    Found(WriteId),
    Absent,
    /// A get returned bytes that nobody wrote to this key.
    Garbled,
    Applied,
    ConditionFailed,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// 503 or `-TRYAGAIN`.
    Refused,
    /// 504 or `-UNKNOWN`.
    Unknown,
    /// No answer came, although the node's deadline had long passed.
    TimedOut,
    Disconnected,
    /// No node was ready, or the connection could not be made.
    Unreachable,
    /// The generator had too many requests in flight to send this one.
    Shed,
    /// An answer that the interface does not allow.
    Unexpected,
}

impl Failure {
    pub fn may_have_applied(self) -> bool {
        !matches!(self, Failure::Refused | Failure::Unreachable | Failure::Shed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    pub key: Key,
    pub action: Action,
    pub outcome: Outcome,
    pub sent: Micros,
    /// Microseconds from when the request was due until it was sent.
    pub late: u32,
    /// Microseconds from when it was sent until its outcome.
    pub took: u32,
    /// The entry node's HTTP port, whichever protocol was used.
    pub entry: u16,
    pub generator: u16,
    /// It failed, and its entry node had been killed on purpose.
    pub entry_killed: bool,
}

impl Record {
    pub fn due(&self) -> Micros {
        self.sent.saturating_sub(self.late.into())
    }

    pub fn done(&self) -> Micros {
        self.sent.saturating_add(self.took.into())
    }

    /// From when it was due.
    pub fn wait(&self) -> Micros {
        self.done() - self.due()
    }

    pub fn is_get(&self) -> bool {
        self.action.is_get()
    }

    pub fn is_aged(&self) -> bool {
        matches!(self.action, Action::AgedGet { .. })
    }

    pub fn failure(&self) -> Option<Failure> {
        match self.outcome {
            Outcome::Failed(failure) => Some(failure),
            _ => None,
        }
    }
}

/// Records in any order, of a data set whose preloading ended before them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub dataset: Dataset,
    pub records: Vec<Record>,
}

impl History {
    pub fn new(dataset: Dataset) -> History {
        History { dataset, records: Vec::new() }
    }

    pub fn extend(&mut self, other: History) {
        assert_eq!(self.dataset, other.dataset, "histories of different data sets");
        self.records.extend(other.records);
    }

    /// Every key that a write was sent for.
    pub fn keys_written(&self) -> Vec<Key> {
        let mut keys: Vec<Key> = self.records.iter().filter(|r| !r.is_get()).map(|r| r.key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Every key that was preloaded or written.
    pub fn keys_held(&self) -> Vec<Key> {
        let new = self.keys_written().into_iter().filter(|&key| key >= self.dataset.keys);
        (0..self.dataset.keys).chain(new).collect()
    }

    /// The written keys that no plain get has been answered for since `time`.
    pub fn keys_unread_since(&self, time: Micros) -> Vec<Key> {
        let is_read = |it: &&Record| it.action == Action::Get && it.failure().is_none() && it.sent >= time;
        let read: HashSet<Key> = self.records.iter().filter(is_read).map(|record| record.key).collect();
        self.keys_written().into_iter().filter(|key| !read.contains(key)).collect()
    }
}
