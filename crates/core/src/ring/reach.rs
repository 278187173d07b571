//! Whether this node is on the small side of a cut in a large ring.
//!
//! From there nearly everyone looks dead. Verdicts that got out as the cut healed would each cost every node
//! two broadcasts, so they are kept in, and the table is kept as it was for that day.

use std::time::Duration;

use super::Overlay;
use crate::context::Context;
use crate::types::{Id, Time, secs};

/// An answer makes up for two silences, so the line is at a third of the ring.
const ANSWER_WEIGHT: u32 = 2;
const SILENCES_MAX: u32 = 10;
const SAMPLES: usize = 4;
const SURE_TIME: Duration = secs(1);

#[derive(Default)]
pub(super) struct Reach {
    silences: u32,
    is_cut_off: bool,
    /// The random nodes that were pinged last, and have yet to answer.
    samples: Vec<Id>,
    sampled_at: Time,
    sure_until: Time,
}

impl Reach {
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    pub fn is_in_doubt(&self) -> bool {
        self.silences > 0 && !self.is_cut_off
    }
}

impl Overlay {
    /// A verdict may be due soon. Two answers from random nodes end the doubt before then.
    pub(super) fn doubt_reach(&mut self, cx: &mut Context) {
        if self.is_ring_large(cx) && self.reach.silences == 0 && cx.now >= self.reach.sure_until {
            self.reach.silences = 2 * ANSWER_WEIGHT;
            self.sample_reach(cx, SAMPLES);
        }
    }

    pub(super) fn note_sample_answer(&mut self, cx: &mut Context, from: Id) {
        if self.reach.samples.extract_if(.., |id| *id == from).count() == 0 {
            return;
        }
        self.reach.silences = self.reach.silences.saturating_sub(ANSWER_WEIGHT);
        if self.reach.silences > 0 {
            // The end of a cut is then known in a few round trips.
            return self.sample_reach(cx, self.reach.is_cut_off.into());
        }
        self.reach.samples.clear();
        self.reach.sure_until = cx.now + SURE_TIME;
        if std::mem::take(&mut self.reach.is_cut_off) {
            self.members.forget_verdicts();
            // The rest of the ring has buried this node, and would be slow to notice it again.
            self.refute(cx, cx.me.incarnation);
        }
    }

    /// Dropping a silent sample now and then ends the cut in hours, if the rest of the ring never returns.
    pub(super) fn tick_reach(&mut self, cx: &mut Context) {
        if self.reach.silences == 0 || cx.now - self.reach.sampled_at < cx.links.stranger_timeout() {
            return;
        }
        let silent = std::mem::take(&mut self.reach.samples);
        self.reach.silences = SILENCES_MAX.min(self.reach.silences + silent.len() as u32);
        self.reach.is_cut_off |= self.reach.silences == SILENCES_MAX;
        if let Some(id) = silent.first().filter(|_| self.reach.is_cut_off) {
            self.table.remove(*id, cx.now);
        }
        if self.table.len() < SAMPLES {
            self.reach = Reach::default();
        } else {
            self.sample_reach(cx, SAMPLES);
        }
    }

    fn sample_reach(&mut self, cx: &mut Context, count: usize) {
        for _ in 0..count {
            self.reach.sampled_at = cx.now;
            if let Some(peer) = self.table.random(&mut cx.rng).filter(|peer| peer.id() != cx.me.id()) {
                self.reach.samples.push(peer.id());
                self.ping(cx, &peer.contact);
            }
        }
    }
}
