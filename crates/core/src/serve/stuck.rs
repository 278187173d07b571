//! Ranges whose requests go unanswered. Theirs neither wait in the line nor count against the window, but have a
//! room of their own. They are not refused outright, since for a second a failover looks the same.

use std::collections::BTreeMap;

use super::Env;
use crate::types::{Failure, Id, Span};

/// One range may take a part in so many of what a node holds, and all together twice that.
const PARTS: usize = 4;

#[derive(Clone, Copy, Default)]
struct Load {
    requests: usize,
    len: usize,
}

impl Load {
    fn add(&mut self, len: usize) {
        (self.requests, self.len) = (self.requests + 1, self.len + len);
    }

    fn remove(&mut self, len: usize) {
        (self.requests, self.len) = (self.requests.saturating_sub(1), self.len.saturating_sub(len));
    }

    fn fits(self, env: &Env, len: usize, parts: usize) -> bool {
        self.requests < env.cx.config.requests_max / PARTS * parts
            && (len == 0 || self.len < env.cx.config.tuning.entry_held_len_max / PARTS * parts)
    }
}

#[derive(Default)]
pub(super) struct Stuck {
    /// By their first IDs.
    ranges: BTreeMap<Id, (Span, Load)>,
    total: Load,
}

impl Stuck {
    /// The ranges of the `overdue` keys, less those of the `served`. `open` has every request's key and value's length.
    pub fn find(
        env: &Env,
        overdue: impl Iterator<Item = Id>,
        served: impl Iterator<Item = Id>,
        open: impl Iterator<Item = (Id, usize)>,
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
            open.for_each(|(id, len)| stuck.add(id, len));
        }
        stuck
    }

    fn range(&mut self, id: Id) -> Option<&mut (Span, Load)> {
        self.ranges.range_mut(..=id).next_back().map(|(_, range)| range).filter(|(span, _)| span.contains(id))
    }

    fn add(&mut self, id: Id, len: usize) {
        let Some((_, load)) = self.range(id) else { return };
        load.add(len);
        self.total.add(len);
    }

    /// Whether a request is for a stuck range, whose room then has it.
    pub fn take(&mut self, env: &Env, id: Id, len: usize) -> Result<bool, Failure> {
        let Some(&mut (_, load)) = self.range(id) else { return Ok(false) };
        if !load.fits(env, len, 1) || !self.total.fits(env, len, 2) {
            return Err(env.why_unavailable(id));
        }
        self.add(id, len);
        Ok(true)
    }

    pub fn note_failed(&mut self, id: Id, len: usize) {
        let Some((_, load)) = self.range(id) else { return };
        load.remove(len);
        self.total.remove(len);
    }

    pub fn note_served(&mut self, id: Id) {
        let Some(&mut (span, load)) = self.range(id) else { return };
        self.ranges.remove(&span.first);
        self.total.requests = self.total.requests.saturating_sub(load.requests);
        self.total.len = self.total.len.saturating_sub(load.len);
    }
}
