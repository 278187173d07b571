//! Checks a history for linearizability, key by key.

use std::time::Duration;

use crate::dataset::Key;
use crate::history::{History, Record};

/// A key whose records could not be shown to be linearizable.
#[derive(Clone, Debug)]
pub struct Finding {
    pub key: Key,
    pub name: String,
    /// The records that show it, oldest first.
    pub evidence: Vec<Record>,
}

/// Prints as a report with evidence.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub keys: usize,
    pub operations: usize,
    pub violations: Vec<Finding>,
    /// The search ran out of time on these. That is no pass.
    pub undecided: Vec<Finding>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.undecided.is_empty()
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}

/// `skew` is the most that any two generators' clocks differ.
pub fn check(_history: &History, _skew: Duration) -> Verdict {
    todo!()
}
