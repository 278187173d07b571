//! Verdicts. A node is dead once it has ignored this node's pings and a witness's too.

use std::time::Duration;

use super::Overlay;
use super::members::Evidence;
use super::probe::{LONG_PATIENCE, PATIENCE};
use crate::context::Context;
use crate::context::links::backoff;
use crate::placement::distinct_hosts;
use crate::types::{Contact, Peer, Time, ms};
use crate::wire::ring::{News, OverlayMessage};

const DOUBTFUL_PATIENCE: Duration = ms(2500);
const WITNESS_GAP: Duration = ms(500);
const WITNESSES: usize = 4;
const SWEEP_MAX: usize = 256;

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

impl Overlay {
    /// Says whether the trial is over.
    pub(super) fn judge(&mut self, cx: &mut Context, peer: &Peer, trial: &Trial, since: Time) -> bool {
        let is_long = cx.now - since > LONG_PATIENCE + 4 * self.probes.lag();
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
        if self.members.is_buried(peer) {
            return is_proven || is_long;
        }
        if is_proven && self.reach.is_in_doubt() && cx.now - since < 2 * LONG_PATIENCE {
            return false;
        }
        if is_proven {
            let news = News::Dead { id: peer.id(), incarnation: peer.incarnation, departed: false };
            let is_news = self.table.get(peer.id()).is_some() || self.contacts().any(|it| it == peer);
            self.bury(cx, peer.id(), peer.incarnation, Evidence::Witnessed);
            for witness in &trial.agreed {
                cx.send(&witness.contact, OverlayMessage::Tell(news.clone()));
            }
            if is_news {
                self.announce(cx, news);
            }
            return true;
        }
        let has_company = self.probes.answers.front().is_some_and(|(_, at)| cx.now - *at < LONG_PATIENCE);
        let is_alone = trial.asked.is_empty() || (is_long && !has_company);
        if is_alone {
            self.bury(cx, peer.id(), peer.incarnation, Evidence::Unwitnessed);
            if !trial.asked.is_empty() {
                self.isolate(cx);
            }
        }
        is_alone || cx.now - since > 4 * LONG_PATIENCE
    }

    pub(super) fn ask_witnesses(&mut self, cx: &mut Context, peer: &Peer, trial: &mut Trial) {
        trial.rounds += 1;
        let elsewhere = trial.agreed.iter().filter(|witness| !witness.shares_host(&cx.me)).count();
        self.doubt_reach(cx);
        // Each witness pings too, and a node that is only slow would never catch up with them all.
        let rounds = (trial.asked.len() / WITNESSES).saturating_sub(1) as u32;
        let rounds = if self.is_ring_large(cx) { trial.rounds.saturating_sub(2) } else { rounds };
        trial.next_ask = cx.now + backoff(WITNESS_GAP, rounds) + self.probes.lag();
        let is_heard_sending = cx.links.last_heard(peer.id()).is_some_and(|at| cx.now - at < LONG_PATIENCE);
        if is_heard_sending && 2 * elsewhere >= WITNESSES {
            return;
        }
        let mut witnesses = Vec::new();
        if self.is_ring_large(cx)
            && !self.reach.is_cut_off()
            && (trial.rounds <= 2 || 2 * elsewhere >= WITNESSES)
        {
            witnesses = self.usual_witnesses(cx, peer);
        }
        if witnesses.len() < WITNESSES {
            witnesses = self.own_witnesses(cx, peer, trial);
        }
        for witness in witnesses {
            cx.send(&witness.contact, OverlayMessage::Check(self.stamp(cx.now), peer.clone()));
            if !trial.asked.contains(&witness) {
                trial.asked.push(witness);
            }
        }
    }

    /// The silent node's successors. All who miss it ask the same ones, so it gets few pings however many do.
    fn usual_witnesses(&self, cx: &Context, peer: &Peer) -> Vec<Peer> {
        let is_fit = |witness: &Peer| {
            !witness.shares_host(peer)
                && !witness.shares_host(&cx.me)
                && !self.probes.is_overdue(witness.id())
        };
        distinct_hosts(self.table.clockwise(peer.id()).take(SWEEP_MAX), WITNESSES, is_fit)
    }

    /// Nodes that this one has had to do with, and best those that have just answered.
    fn own_witnesses(&self, cx: &mut Context, peer: &Peer, trial: &Trial) -> Vec<Peer> {
        let answered = self.probes.answers.iter().filter_map(|(id, _)| self.peer(*id));
        let mut pool: Vec<&Peer> =
            self.contacts().chain(answered).filter(|it| it.id() != peer.id()).collect();
        pool.sort_by_key(|witness| witness.id());
        pool.dedup_by_key(|witness| witness.id());
        cx.rng.shuffle(&mut pool);
        pool.sort_by_key(|witness| {
            let is_fresh = self.probes.last_answer(witness.id()).is_some_and(|at| cx.now - at < PATIENCE);
            let is_doubtful = self.probes.is_overdue(witness.id()) || trial.asked.contains(witness);
            (is_doubtful && !is_fresh, witness.shares_host(&cx.me) || witness.shares_host(peer), !is_fresh)
        });
        pool.into_iter().take(WITNESSES).cloned().collect()
    }

    /// Neighbours often die together. While the nearest are silent, probes ever more of those behind them.
    /// Also probes the nodes that the table lists before the successor.
    pub(super) fn sweep(&mut self, cx: &mut Context) {
        let Some(successor) = self.ring.successor() else { return };
        let listed = || self.table.clockwise(self.me.id().next()).filter(|peer| peer.id() != self.me.id());
        let skipped = listed().take_while(|peer| self.is_closer(peer.id())).take(SWEEP_MAX);
        let mut due: Vec<Peer> = skipped.cloned().collect();
        if self.probes.is_overdue(successor.id()) {
            due.extend(self.behind_silent(|| self.ring.near.iter()));
            due.extend(self.behind_silent(listed));
        }
        due.iter().for_each(|peer| self.probe(cx, peer, cx.now));
    }

    fn behind_silent<'a, I: Iterator<Item = &'a Peer>>(&self, ahead: impl Fn() -> I) -> Vec<Peer> {
        let silent = ahead().take_while(|peer| self.probes.is_overdue(peer.id())).count();
        ahead().take((4 * silent).min(SWEEP_MAX)).skip(silent).cloned().collect()
    }

    /// Nobody answers. Gives up on every neighbour at once, and keeps that to itself.
    fn isolate(&mut self, cx: &mut Context) {
        let mut contacts: Vec<Peer> = self.contacts().chain(&self.ring.successors).cloned().collect();
        // Farthest first, so that no node about to be dropped is greeted as the new successor.
        contacts.sort_by_key(|peer| peer.id().distance_to(cx.me.id()));
        for peer in contacts {
            self.merge.add_stray(cx, peer.contact);
            self.bury(cx, peer.id(), peer.incarnation, Evidence::Unwitnessed);
        }
        self.probes.answers.clear();
        self.ring.floor = None;
        self.table.clear();
    }
}
