//! When a table first listed the nodes that it had not missed. Each may have just started, or have been behind a cut.

use std::collections::VecDeque;
use std::time::Duration;

use super::table::Directory;
use crate::types::{Id, Time, kept, secs};

const STRANGERS_MAX: usize = 4096;
/// About as long as a listed node's silence goes unnoticed.
const HANDED_TABLE_LIFE: Duration = secs(3);

#[derive(Clone, Default)]
pub(super) struct Strangers {
    /// The first table is peers' word on who is on their side of any cut, but not on who was before.
    pub first_table_at: Option<Time>,
    /// The last table of a run whose requests this one has taken over, and when it did.
    pub handed: Option<(Directory, Time)>,
    /// The earliest first.
    met: VecDeque<(Id, Time)>,
    /// When the last was met of those that there was no room for.
    dropped_at: Option<Time>,
}

impl Strangers {
    pub fn note_listed(&mut self, id: Id, now: Time) {
        if self.met.len() == STRANGERS_MAX {
            self.dropped_at = self.met.pop_front().map(|(_, at)| at);
        }
        self.met.push_back((id, now));
    }

    pub fn handed_at(&self, then: Time) -> Option<&Directory> {
        self.handed.as_ref().filter(|(_, at)| then <= *at + HANDED_TABLE_LIFE).map(|(table, _)| table)
    }

    /// Whether a node may have been met only since that time.
    pub fn may_include(&self, id: Id, then: Time) -> bool {
        if self.first_table_at.is_none_or(|at| then < at) && kept("a-first-table-tells-nothing-of-before") {
            return !self.handed_at(then).is_some_and(|table| table.lists(id));
        }
        self.dropped_at.is_some_and(|at| at >= then)
            || self.met.iter().rev().take_while(|(_, at)| *at >= then).any(|(met, _)| *met == id)
    }

    /// No write in hand is as old as `life`.
    pub fn expire(&mut self, now: Time, life: Duration) {
        self.met.drain(..self.met.partition_point(|(_, at)| now - *at >= life));
        self.met.shrink_to(2 * self.met.len());
        self.handed.take_if(|(_, at)| now - *at >= HANDED_TABLE_LIFE + life);
    }
}

#[test]
fn a_stranger_that_a_crowd_has_followed_is_still_one() {
    let mut strangers = Strangers { first_table_at: Some(Time(0)), ..Strangers::default() };
    (1..=2 * STRANGERS_MAX as u64).for_each(|at| strangers.note_listed(Id(at.into()), Time(at)));
    assert_eq!(
        [1, STRANGERS_MAX as u64 + 1].map(|then| strangers.may_include(Id(1), Time(then))),
        [true, false]
    );
}
