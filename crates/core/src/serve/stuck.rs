//! Ranges whose requests go unanswered. Theirs neither wait in the line nor count against the window, but have a
//! room of their own. They are not refused outright, since for a second a failover looks the same.

use std::collections::BTreeMap;

use super::{Env, value_len};
use crate::types::{Failure, Id, Request, Span};

/// One range may take a part in so many of what a node holds, and all together twice that.
const PARTS: usize = 4;

/// A bundle counts as its writes.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    requests: usize,
    /// Of their values.
    pub len: usize,
}

impl Load {
    pub fn of(request: &Request) -> Load {
        Load { requests: request.writes().len().max(1), len: value_len(request) }
    }

    fn add(&mut self, more: Load) {
        (self.requests, self.len) = (self.requests + more.requests, self.len + more.len);
    }

    fn remove(&mut self, gone: Load) {
        self.requests = self.requests.saturating_sub(gone.requests);
        self.len = self.len.saturating_sub(gone.len);
    }

    fn fits(self, env: &Env, more: Load, parts: usize) -> bool {
        self.requests < env.cx.config.requests_max / PARTS * parts
            && (more.len == 0 || self.len < env.cx.config.tuning.entry_held_len_max / PARTS * parts)
    }
}

#[derive(Default)]
pub(super) struct Stuck {
    /// By their first IDs.
    ranges: BTreeMap<Id, (Span, Load)>,
    total: Load,
}

impl Stuck {
    /// The ranges of the `overdue` keys, less those of the `served`. `open` has every request's key and load.
    pub fn find(
        env: &Env,
        overdue: impl Iterator<Item = Id>,
        served: impl Iterator<Item = Id>,
        open: impl Iterator<Item = (Id, Load)>,
    ) -> Stuck {
        let mut stuck = Stuck::default();
        for id in overdue {
            if stuck.range(id).is_none()
                && let Some(route) = env.likely_route(id)
            {
                stuck.ranges.insert(route.span.first, (route.span, Load::default()));
            }
        }
        if !stuck.ranges.is_empty() {
            served.for_each(|id| stuck.note_served(id));
            open.for_each(|(id, load)| stuck.add(id, load));
        }
        stuck
    }

    fn range(&mut self, id: Id) -> Option<&mut (Span, Load)> {
        self.ranges.range_mut(..=id).next_back().map(|(_, range)| range).filter(|(span, _)| span.contains(id))
    }

    fn add(&mut self, id: Id, more: Load) {
        let Some((_, load)) = self.range(id) else { return };
        load.add(more);
        self.total.add(more);
    }

    /// Whether a request is for a stuck range, whose room then has it.
    pub fn take(&mut self, env: &Env, id: Id, more: Load) -> Result<bool, Failure> {
        let Some(&mut (_, load)) = self.range(id) else { return Ok(false) };
        if !load.fits(env, more, 1) || !self.total.fits(env, more, 2) {
            return Err(env.why_unavailable(id));
        }
        self.add(id, more);
        Ok(true)
    }

    pub fn note_failed(&mut self, id: Id, gone: Load) {
        let Some((_, load)) = self.range(id) else { return };
        load.remove(gone);
        self.total.remove(gone);
    }

    pub fn note_served(&mut self, id: Id) {
        let Some(&mut (span, load)) = self.range(id) else { return };
        self.ranges.remove(&span.first);
        self.total.remove(load);
    }
}
