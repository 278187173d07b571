//! Whether this node is on the small side of a cut in a large ring.
//!
//! From there nearly everyone looks dead. Verdicts that got out as the cut healed would each cost every node
//! two broadcasts, so they are kept in, and the table is kept as it was for that day.

use super::Overlay;
use crate::context::Context;
use crate::id::Id;

/// An answer makes up for two silences, so the line is at a third of the ring.
const ANSWER_WEIGHT: u32 = 2;
const SILENCES_MAX: u32 = 8;
const SAMPLES_PER_TICK: usize = 4;

#[derive(Default)]
pub(super) struct Reach {
    silences: u32,
    is_cut_off: bool,
    /// The random nodes that were pinged at the last tick, and have yet to answer.
    samples: Vec<Id>,
}

impl Reach {
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Starts the sampling, which a few answers end.
    pub fn doubt(&mut self) {
        self.silences = self.silences.max(1);
    }
}

impl Overlay {
    pub(super) fn note_sample_answer(&mut self, cx: &mut Context, from: Id) {
        if self.reach.samples.extract_if(.., |id| *id == from).count() == 0 {
            return;
        }
        self.reach.silences = self.reach.silences.saturating_sub(ANSWER_WEIGHT);
        if self.reach.silences == 0 && std::mem::take(&mut self.reach.is_cut_off) {
            self.members.forget_verdicts();
            // The rest of the ring has buried this node, and would be slow to notice it again.
            self.refute(cx, cx.me.incarnation);
        }
    }

    /// Dropping a silent sample now and then ends the cut in hours, if the rest of the ring never returns.
    pub(super) fn tick_reach(&mut self, cx: &mut Context) {
        let silent = std::mem::take(&mut self.reach.samples);
        self.reach.silences = SILENCES_MAX.min(self.reach.silences + silent.len() as u32);
        self.reach.is_cut_off |= self.reach.silences == SILENCES_MAX;
        if let Some(id) = silent.first().filter(|_| self.reach.is_cut_off) {
            self.table.remove(*id, cx.now);
        }
        if !self.is_ring_large() || self.table.len() < SAMPLES_PER_TICK {
            self.reach = Reach::default();
        }
        for _ in 0..if self.reach.silences > 0 { SAMPLES_PER_TICK } else { 0 } {
            if let Some(peer) = self.table.random(&mut cx.rng).filter(|peer| peer.id() != cx.me.id()) {
                self.reach.samples.push(peer.id());
                self.ping(cx, &peer.contact);
            }
        }
    }
}
