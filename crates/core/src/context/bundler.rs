//! Gathers the accepts and outcomes of bundles' writes, so that each peer gets them in one message.

use rustc_hash::FxHashMap;

use super::Context;
use crate::types::{Contact, Record};
use crate::wire::{Accept, Outcome, SharedOutcome, ToEntry, ToMember};

/// About what an accept has besides its record's key and value.
const ACCEPT_LEN: usize = 200;
/// A member handles a message in one go, and its other work waits meanwhile.
const ACCEPTS_LEN_MAX: usize = 256 << 10;
const OUTCOME_LEN: usize = 36;

#[derive(Default)]
pub(crate) struct Bundler {
    /// With their length.
    #[expect(clippy::vec_box, reason = "they come boxed, and are handled so")]
    accepts: FxHashMap<Contact, (Vec<Box<Accept>>, usize)>,
    /// By the entry node, and the bundle's serial.
    outcomes: FxHashMap<(Contact, u64), Vec<SharedOutcome>>,
}

impl Context {
    pub(super) fn bundle_accept(&mut self, to: &Contact, mut accept: Box<Accept>) {
        // Its receiver sets that again.
        accept.is_bundled = false;
        let (accepts, len) = self.bundler.accepts.entry(*to).or_default();
        *len += ACCEPT_LEN + accept.record.as_ref().map_or(0, Record::len);
        accepts.push(accept);
        if *len >= ACCEPTS_LEN_MAX
            && let Some((accepts, len)) = self.bundler.accepts.remove(to)
        {
            self.send_value(to, len, ToMember::Accepts(accepts));
        }
    }

    pub fn bundle_outcome(&mut self, to: &Contact, (bundle, place): (u64, u32), outcome: Outcome) {
        SharedOutcome::add_to(self.bundler.outcomes.entry((*to, bundle)).or_default(), place, outcome);
    }

    /// Returns whether anything had been gathered.
    pub fn send_bundles(&mut self) -> bool {
        if self.bundler.accepts.is_empty() && self.bundler.outcomes.is_empty() {
            return false;
        }
        let Bundler { accepts, outcomes } = std::mem::take(&mut self.bundler);
        for (to, (accepts, len)) in accepts {
            self.send_value(&to, len, ToMember::Accepts(accepts));
        }
        for ((to, serial), outcomes) in outcomes {
            self.send_value(&to, outcomes.len() * OUTCOME_LEN, ToEntry::Outcomes { serial, outcomes });
        }
        true
    }
}
