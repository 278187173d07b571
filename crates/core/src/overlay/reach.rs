//! Whether this node is on the small side of a cut in a large ring.
//!
//! From there nearly everyone looks dead. Verdicts that got out as the cut healed would each cost every node
//! two broadcasts, so they are kept in, and the table is kept as it was for that day.

use super::Overlay;
use crate::context::Context;
use crate::id::Id;
use crate::time::Time;

/// An answer makes up for two silences, so the line is at a third of the ring.
const ANSWER_WEIGHT: u32 = 2;
const SILENCES_MAX: u32 = 6;

#[derive(Default)]
pub(super) struct Reach {
    silences: u32,
    is_cut_off: bool,
    /// At the last tick.
    was_cut_off: bool,
    /// The random node that was pinged at the last tick.
    sample: Option<(Id, Time)>,
}

impl Reach {
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Give only nodes from all over the ring: a row of neighbours may be one dead host.
    pub fn note_silence(&mut self) {
        self.silences = SILENCES_MAX.min(self.silences + 1);
        self.is_cut_off |= self.silences == SILENCES_MAX;
    }

    pub fn note_answer(&mut self) {
        self.silences = self.silences.saturating_sub(ANSWER_WEIGHT);
        self.is_cut_off &= self.silences > 0;
    }
}

impl Overlay {
    /// Samples the table while in doubt. Dropping the silent ends the doubt in hours, if the rest never returns.
    pub(super) fn tick_reach(&mut self, cx: &mut Context) {
        match self.reach.sample.take() {
            Some((id, at)) if cx.links.last_heard(id) > Some(at) => self.reach.note_answer(),
            Some((id, _)) => {
                self.reach.note_silence();
                if self.reach.is_cut_off {
                    self.table.remove(id, cx.now);
                }
            }
            None => {}
        }
        if std::mem::replace(&mut self.reach.was_cut_off, self.reach.is_cut_off)
            && !self.reach.is_cut_off
            && self.is_member()
        {
            self.members.forget_verdicts();
            // The rest of the ring has buried this node, and would be slow to notice it again.
            self.refute(cx, cx.me.incarnation);
        }
        if !self.is_ring_large() {
            self.reach = Reach::default();
        } else if self.reach.silences > 0
            && let Some(peer) = self.table.random(&mut cx.rng).filter(|peer| peer.id() != cx.me.id())
        {
            self.reach.sample = Some((peer.id(), cx.now));
            self.ping(cx, &peer.contact);
        }
    }
}
