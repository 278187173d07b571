//! Weighing what others say of a node's life against what this node has heard from it.

use std::time::Duration;

use super::Detector;
use crate::context::Context;
use crate::ring::members::Evidence;
use crate::ring::signal::Signal;
use crate::ring::view::View;
use crate::types::{Peer, Sender, Time, ms};
use crate::wire::ring::{News, OverlayMessage, Role};

/// No true verdict is reached this soon after the node last answered.
const FRESH_ANSWER: Duration = ms(900);
/// A node that has departed goes on sending for about so long.
const LAST_WORDS: Duration = ms(4500);

impl Detector {
    pub fn hear_news(&mut self, cx: &mut Context, view: &mut View, news: &News) {
        match *news {
            News::Alive(ref peer) => {
                if let Some(peer) = view.list(cx, peer) {
                    view.chord.consider(cx, &peer);
                }
            }
            News::Brief(_) => {}
            News::Dead { id, incarnation, .. } if id == cx.me.id() => {
                view.signals.raise(Signal::CalledDead(incarnation))
            }
            News::Dead { id, incarnation, departed, has_left } => {
                let known = view.record(id).cloned();
                if known.as_ref().is_some_and(|known| known.incarnation > incarnation) {
                    return;
                }
                let has_just_answered = self.last_answer(id).is_some_and(|at| cx.now - at < FRESH_ANSWER);
                match known {
                    _ if departed => {
                        view.declare_dead(cx, id, incarnation, Evidence::Departed);
                        if has_left == Some(true) {
                            view.note_left(id);
                        }
                    }
                    Some(known) if has_just_answered => {
                        let correction =
                            OverlayMessage::Correct { record: None, held_dead: Some(incarnation) };
                        cx.send(&known.contact, correction);
                        // That answer may have been its last, and the news comes only once.
                        self.start_trial(cx, view, &known, cx.now);
                    }
                    _ => view.declare_dead(cx, id, incarnation, Evidence::Witnessed),
                }
            }
        }
    }

    /// Tells a sender if it is held dead, or is known here by another run's record.
    pub fn correct(&mut self, cx: &mut Context, view: &mut View, from: &Sender, is_pong: bool) {
        let known = view.record(from.id());
        let record = known.filter(|known| known.boot != from.boot).cloned();
        let is_same_run = known.is_some() && record.is_none();
        let death = view.members.deaths.get(&from.id()).filter(|death| match death.evidence {
            Evidence::Witnessed => !view.weather.is_cut_off,
            Evidence::Unwitnessed => false,
            // The word may have been an earlier run's, which had reached the same incarnation.
            Evidence::Departed => !is_same_run || cx.now - death.since > LAST_WORDS,
        });
        let held_dead = death.map(|death| death.incarnation);
        let death =
            view.members.deaths.get_mut(&from.id()).filter(|death| death.evidence != Evidence::Departed);
        let mut is_due = true;
        if let Some(death) = death {
            is_due = self.may_ping(from.id(), death.pings_ignored, cx.now);
            if is_due {
                death.pings_ignored = death.pings_ignored.saturating_add(1);
                // A swamped node's answers come after its next death, and each would call forth the next for ever.
                if !(is_pong && view.is_ring_large(cx)) {
                    view.chord.echoes.ping(cx, &from.contact);
                }
            }
        }
        if record.is_some() || (held_dead.is_some() && (is_due || view.chord.is_next_to(from.id()))) {
            cx.send(&from.contact, OverlayMessage::Correct { record, held_dead });
        }
    }

    /// Takes in an answer to a ping, and gives the sender's record if it is a live member.
    pub fn handle_pong(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        from: &Sender,
        peer: &Peer,
        role: Role,
    ) -> Option<Peer> {
        if self.reach.note_answer(cx, view, from.id(), self.lag) {
            self.discount_silence(cx.now - Time(0), cx.now);
        }
        if role == Role::Gateway {
            let incarnation = view.record(from.id())?.incarnation;
            view.declare_dead(cx, from.id(), incarnation, Evidence::Departed);
            return None;
        }
        // A node that has departed can be back in a later run.
        if let Some(death) = view.members.deaths.get_mut(&from.id()) {
            death.evidence = Evidence::Witnessed;
            self.correct(cx, view, from, false);
        }
        view.absorb(cx, peer).filter(|_| role == Role::Member)
    }
}
