//! Whether this node is on the small side of a cut in a large ring.
//!
//! From there nearly everyone looks dead. Verdicts that got out as the cut healed would each cost every node
//! two broadcasts, so they are kept in, and the table is kept as it was for that day.

use std::time::Duration;

use crate::context::Context;
use crate::ring::signal::Signal;
use crate::ring::view::View;
use crate::types::{Id, Time, secs};

/// An answer makes up for two silences, so the line is at a third of the ring.
const ANSWER_WEIGHT: u32 = 2;
const SILENCES_MAX: u32 = 10;
const SAMPLES: usize = 4;
const SURE_TIME: Duration = secs(1);

#[derive(Default)]
pub(super) struct Reach {
    silences: u32,
    /// The random nodes that were pinged last, and have yet to answer.
    samples: Vec<Id>,
    sampled_at: Time,
    sure_until: Time,
}

impl Reach {
    pub fn is_in_doubt(&self, view: &View) -> bool {
        self.silences > 0 && !view.is_cut_off
    }

    /// A verdict may be due soon. Two answers from random nodes end the doubt before then.
    pub fn doubt(&mut self, cx: &mut Context, view: &mut View) {
        if view.is_ring_large(cx) && self.silences == 0 && cx.now >= self.sure_until {
            self.silences = 2 * ANSWER_WEIGHT;
            self.sample(cx, view, SAMPLES);
        }
    }

    pub fn note_answer(&mut self, cx: &mut Context, view: &mut View, from: Id) {
        if self.samples.extract_if(.., |id| *id == from).count() == 0 {
            return;
        }
        self.silences = self.silences.saturating_sub(ANSWER_WEIGHT);
        if self.silences > 0 {
            // The end of a cut is then known in a few round trips.
            return self.sample(cx, view, view.is_cut_off.into());
        }
        self.samples.clear();
        self.sure_until = cx.now + SURE_TIME;
        if std::mem::take(&mut view.is_cut_off) {
            view.members.forget_verdicts();
            // The rest of the ring holds this node dead, and would be slow to notice it again.
            view.signals.raise(Signal::CalledDead(cx.me.incarnation));
        }
    }

    /// Dropping a silent sample now and then ends the cut in hours, if the rest of the ring never returns.
    pub fn tick(&mut self, cx: &mut Context, view: &mut View) {
        if self.silences == 0 || cx.now - self.sampled_at < cx.links.stranger_timeout() {
            return;
        }
        let silent = std::mem::take(&mut self.samples);
        self.silences = SILENCES_MAX.min(self.silences + silent.len() as u32);
        view.is_cut_off |= self.silences == SILENCES_MAX;
        if let Some(id) = silent.first().filter(|_| view.is_cut_off) {
            view.table.remove(*id, cx.now);
        }
        if view.table.len() < SAMPLES {
            (*self, view.is_cut_off) = (Reach::default(), false);
        } else {
            self.sample(cx, view, SAMPLES);
        }
    }

    fn sample(&mut self, cx: &mut Context, view: &mut View, count: usize) {
        for _ in 0..count {
            self.sampled_at = cx.now;
            if let Some(peer) = view.table.random(&mut cx.rng).filter(|peer| peer.id() != cx.me.id()) {
                self.samples.push(peer.id());
                view.chord.echoes.ping(cx, &peer.contact);
            }
        }
    }
}
