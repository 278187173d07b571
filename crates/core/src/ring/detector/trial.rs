//! Verdicts. A node is dead once it has ignored this node's pings and a witness's too.

use std::time::Duration;

use super::{Detector, LONG_PATIENCE, PATIENCE};
use crate::context::Context;
use crate::context::links::backoff;
use crate::placement::distinct_hosts;
use crate::ring::members::Evidence;
use crate::ring::signal::Signal;
use crate::ring::view::View;
use crate::types::{Contact, Peer, Time, ms};
use crate::wire::ring::{News, OverlayMessage};

const DOUBTFUL_PATIENCE: Duration = ms(2500);
const WITNESS_GAP: Duration = ms(500);
const WITNESSES: usize = 4;
const AHEAD_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Trial {
    pub next_ask: Time,
    /// How often witnesses have been sought.
    pub rounds: u32,
    pub asked: Vec<Peer>,
    /// The witnesses that heard nothing either.
    pub agreed: Vec<Peer>,
    /// A witness that got an answer, and when to give up on the direct path.
    pub reached: Option<(Contact, Time)>,
}

fn give_up(cx: &mut Context, view: &mut View, peer: &Peer) {
    match view.weather.is_cut_off {
        true => view.hold_dead(cx, peer.id(), peer.incarnation, Evidence::Unwitnessed),
        false => view.declare_dead(cx, peer.id(), peer.incarnation, Evidence::Unwitnessed),
    }
}

impl Detector {
    /// Says whether the trial is over.
    pub(super) fn judge(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        peer: &Peer,
        trial: &Trial,
        since: Time,
    ) -> bool {
        let is_long = cx.now - since > LONG_PATIENCE + 4 * self.lag();
        // A witness on this node's host shares its network, so it can't tell a death from a cut.
        let is_independent = |witness: &Peer| !witness.shares_host(&cx.me) && !witness.shares_host(peer);
        let is_sound = trial.agreed.iter().any(|witness| !witness.shares_host(&cx.me))
            || !trial.asked.iter().any(is_independent);
        // If most witnesses are silent too, this node may be on the small side of a cut that soon heals.
        let first_asked = &trial.asked[..trial.asked.len().min(WITNESSES)];
        let first_agreed = first_asked.iter().filter(|witness| trial.agreed.contains(witness)).count();
        let is_clear = 2 * first_agreed >= first_asked.len()
            || trial.agreed.len() >= WITNESSES
            || cx.now - since > DOUBTFUL_PATIENCE;
        let is_proven = !trial.agreed.is_empty() && (is_long || (is_sound && is_clear));
        if view.members.is_dead(peer) {
            return is_proven || is_long;
        }
        if is_proven && !self.reach.is_sure(cx, view, since) && cx.now - since < 2 * LONG_PATIENCE {
            return false;
        }
        if is_proven && (view.weather.is_cut_off || view.is_stranger(cx, peer.id())) {
            view.hold_dead(cx, peer.id(), peer.incarnation, Evidence::Witnessed);
            return true;
        }
        if is_proven {
            let news =
                News::Dead { id: peer.id(), incarnation: peer.incarnation, departed: false, has_left: None };
            let is_news = view.table.get(peer.id()).is_some() || view.chord.contacts().any(|it| it == peer);
            view.declare_dead(cx, peer.id(), peer.incarnation, Evidence::Witnessed);
            for witness in &trial.agreed {
                cx.send(&witness.contact, OverlayMessage::Tell(news.clone()));
            }
            if is_news {
                view.signals.raise(Signal::Announce(news));
            }
            return true;
        }
        let has_company = self.answers.front().is_some_and(|(_, at)| cx.now - *at < LONG_PATIENCE);
        let is_alone = trial.asked.is_empty() || (is_long && !has_company);
        if is_alone {
            give_up(cx, view, peer);
            if !trial.asked.is_empty() {
                self.isolate(cx, view);
            }
        }
        is_alone || (is_long && view.is_stranger(cx, peer.id())) || cx.now - since > 4 * LONG_PATIENCE
    }

    pub(super) fn ask_witnesses(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        peer: &Peer,
        trial: &mut Trial,
    ) {
        trial.rounds += 1;
        let elsewhere = trial.agreed.iter().filter(|witness| !witness.shares_host(&cx.me)).count();
        // Each witness pings too, and a node that is only slow would never catch up with them all.
        let rounds = (trial.asked.len() / WITNESSES).saturating_sub(1) as u32;
        let rounds = if view.is_ring_large(cx) { trial.rounds.saturating_sub(2) } else { rounds };
        trial.next_ask = cx.now + backoff(WITNESS_GAP, rounds) + self.lag();
        let is_heard_sending = cx.links.last_heard(peer.id()).is_some_and(|at| cx.now - at < LONG_PATIENCE);
        if is_heard_sending && 2 * elsewhere >= WITNESSES {
            return;
        }
        let mut witnesses = Vec::new();
        // A node that all miss at once ignores most strangers, so only its neighbours' word counts.
        let will_do = trial.rounds <= 2 || 2 * elsewhere >= WITNESSES || view.is_stranger(cx, peer.id());
        if view.is_ring_large(cx) && !view.weather.is_cut_off && will_do {
            witnesses = self.usual_witnesses(cx, view, peer);
        }
        if witnesses.len() < WITNESSES {
            witnesses = self.own_witnesses(cx, view, peer, trial);
        }
        for witness in witnesses {
            cx.send(&witness.contact, OverlayMessage::Check(view.chord.echoes.at(cx.now), peer.clone()));
            if !trial.asked.contains(&witness) {
                trial.asked.push(witness);
            }
        }
    }

    /// The silent node's successors. All who miss it ask the same ones, so it gets few pings however many do.
    fn usual_witnesses(&self, cx: &Context, view: &View, peer: &Peer) -> Vec<Peer> {
        let is_fit = |witness: &Peer| {
            !witness.shares_host(peer) && !witness.shares_host(&cx.me) && !self.is_overdue(witness.id())
        };
        distinct_hosts(view.table.clockwise(peer.id()).take(AHEAD_MAX), WITNESSES, is_fit)
    }

    /// Nodes that this one has had to do with, and best those that have just answered.
    fn own_witnesses(&self, cx: &mut Context, view: &View, peer: &Peer, trial: &Trial) -> Vec<Peer> {
        let answered = self.answers.iter().filter_map(|(id, _)| view.peer(*id));
        let mut pool: Vec<&Peer> =
            view.chord.contacts().chain(answered).filter(|it| it.id() != peer.id()).collect();
        pool.sort_by_key(|witness| witness.id());
        pool.dedup_by_key(|witness| witness.id());
        cx.rng.shuffle(&mut pool);
        pool.sort_by_key(|witness| {
            let is_fresh = self.last_answer(witness.id()).is_some_and(|at| cx.now - at < PATIENCE);
            let is_doubtful = self.is_overdue(witness.id()) || trial.asked.contains(witness);
            (is_doubtful && !is_fresh, witness.shares_host(&cx.me) || witness.shares_host(peer), !is_fresh)
        });
        pool.into_iter().take(WITNESSES).cloned().collect()
    }

    /// Neighbours often die together. While the nearest are silent, probes ever more of those behind them.
    /// Also probes the nodes that the table lists before the successor.
    pub fn probe_ahead(&mut self, cx: &mut Context, view: &mut View) {
        let Some(successor) = view.chord.successor() else { return };
        let listed = || view.table.clockwise(view.me.id().next()).filter(|peer| peer.id() != view.me.id());
        let skipped = listed().take_while(|peer| view.chord.is_closer(peer.id())).take(AHEAD_MAX);
        let mut due: Vec<Peer> = skipped.cloned().collect();
        if self.is_overdue(successor.id()) {
            due.extend(self.behind_silent(|| view.chord.near.iter()));
            due.extend(self.behind_silent(listed));
        }
        due.iter().for_each(|peer| self.probe(cx, view, peer, cx.now));
    }

    fn behind_silent<'a, I: Iterator<Item = &'a Peer>>(&self, ahead: impl Fn() -> I) -> Vec<Peer> {
        let silent = ahead().take_while(|peer| self.is_overdue(peer.id())).count();
        ahead().take((4 * silent).min(AHEAD_MAX)).skip(silent).cloned().collect()
    }

    /// Nobody answers. Gives up on every neighbour at once, and keeps that to itself.
    fn isolate(&mut self, cx: &mut Context, view: &mut View) {
        let mut contacts: Vec<Peer> = view.chord.contacts().chain(&view.chord.successors).cloned().collect();
        // Farthest first, so that no node about to be dropped is greeted as the new successor.
        contacts.sort_by_key(|peer| peer.id().distance_to(cx.me.id()));
        for peer in contacts {
            view.signals.raise(Signal::NeighbourLost(peer.contact));
            give_up(cx, view, &peer);
        }
        self.answers.clear();
        view.chord.floor = None;
        if !view.weather.is_cut_off {
            view.table.clear(cx.now);
        }
    }
}
