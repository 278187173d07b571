//! The records that the driver is reading on other threads, as the store didn't have them in memory.

use std::collections::{BTreeSet, VecDeque};

use super::gate::Gate;
use crate::types::{Fetch, Id, Span};

/// How many fetches the driver is given at once.
const UNDER_WAY_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Fetches {
    untaken: VecDeque<Fetch>,
    under_way: BTreeSet<(Id, Id)>,
    /// The fetch that the latest cold read waits for, unless there was no room for one.
    pub awaited: Option<Span>,
    pub gate: Gate,
}

impl Fetches {
    pub fn has_room(&self) -> bool {
        self.under_way.len() < UNDER_WAY_MAX
    }

    /// Whether a new one would have to wait for another to end.
    pub fn is_saturated(&self) -> bool {
        self.under_way.len() >= Fetch::AT_ONCE
    }

    /// Whether a read of the span is known to be cold.
    pub fn wait_if_under_way(&mut self, span: Span) -> bool {
        self.awaited = Some(span).filter(|span| self.under_way.contains(&(span.first, span.last)));
        self.awaited.is_some()
    }

    pub(super) fn begin(&mut self, fetch: Fetch) {
        if self.has_room() {
            self.under_way.insert((fetch.span.first, fetch.span.last));
            self.untaken.push_back(Fetch { is_background: self.gate.begin_fetch(), ..fetch });
            self.awaited = Some(fetch.span);
        }
    }

    pub fn take(&mut self) -> Option<Fetch> {
        self.untaken.pop_front()
    }

    pub(super) fn note_done(&mut self, fetch: Fetch) {
        self.under_way.remove(&(fetch.span.first, fetch.span.last));
        if fetch.is_background {
            self.gate.end_fetch();
        }
    }
}
