//! Pinging silent nodes, for this node's own sake or as another's witness.
//!
//! Only an answer proves life: a node that sends but can't hear is of no use to anyone.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Overlay;
use super::lookup::Purpose;
use super::members::{Evidence, GRAVE_LIFE};
use super::trial::Trial;
use crate::context::Context;
use crate::types::{Contact, Id, Peer, Sender, Time, ms, secs};
use crate::wire::ring::{OverlayMessage, Role, Stamp};

/// The least silence, beyond one timeout, that makes a verdict.
pub(super) const PATIENCE: Duration = secs(1);
const WITNESS_PATIENCE: Duration = ms(750);
/// For a node that is still sending, and for verdicts on weak evidence.
pub(super) const LONG_PATIENCE: Duration = secs(4);
const PING_GAP_MIN: Duration = ms(125);
const PING_GAP_MAX: Duration = ms(400);
/// After an answer, or between pings of a dead node.
const REST: Duration = ms(700);
/// One in so many pings of a dead node is a whole probe, in case only the direct path is still cut.
const PINGS_PER_REPROBE: u8 = 8;
const PROBES_MAX: usize = 512;
const ASKERS_MAX: usize = 16;
const ANSWERS_KEPT: usize = 16;
const LAG_MAX: Duration = secs(1);
/// A timer this late means that the node was not listening, so the silence so far proves nothing.
const PAUSE: Duration = ms(300);

struct Probe {
    peer: Peer,
    since: Time,
    next_ping: Time,
    pings: u32,
    pinged_at: Option<Time>,
    /// Nodes that wait for this one's last_writer.
    askers: Vec<(Contact, Stamp)>,
    /// Set if this node wants a verdict itself.
    trial: Option<Trial>,
}

#[derive(Default)]
pub(super) struct Probes {
    running: FxHashMap<Id, Probe>,
    resting: FxHashMap<Id, Time>,
    /// The nodes that answered last, newest first.
    pub answers: VecDeque<(Id, Time)>,
    /// How late this node's timers have lately been: a measure of its machine's overload.
    lag: Duration,
}

impl Probes {
    pub fn cancel(&mut self, id: Id) {
        self.running.remove(&id);
    }

    pub fn is_overdue(&self, id: Id) -> bool {
        self.running.get(&id).and_then(|probe| probe.trial.as_ref()).is_some_and(|it| !it.asked.is_empty())
    }

    pub fn last_answer(&self, id: Id) -> Option<Time> {
        self.answers.iter().find(|(answerer, _)| *answerer == id).map(|(_, at)| *at)
    }

    pub fn lag(&self) -> Duration {
        self.lag
    }

    pub fn note_lateness(&mut self, lateness: Duration, now: Time) {
        self.lag = self.lag.max(lateness.min(LAG_MAX));
        if lateness > PAUSE {
            for probe in self.running.values_mut() {
                probe.since = now.min(probe.since + lateness);
                probe.trial.iter_mut().for_each(|trial| trial.agreed.clear());
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.lag -= self.lag / 16;
        self.resting.retain(|_, until| *until > now);
    }

    pub fn next_timer(&self) -> Time {
        self.running.values().map(|probe| probe.next_ping).min().unwrap_or(Time::NEVER)
    }

    fn note_answer(&mut self, id: Id, at: Time) {
        self.answers.retain(|(answerer, _)| *answerer != id);
        self.answers.truncate(ANSWERS_KEPT - 1);
        self.answers.push_front((id, at));
    }

    fn is_resting(&self, id: Id, now: Time) -> bool {
        self.resting.get(&id).is_some_and(|until| *until > now)
    }

    /// For a dead node, which is pinged no more than once in a rest. One that sends and doesn't answer may be
    /// overloaded, and its late answers must not call forth enough pings to keep it so.
    pub fn may_ping(&mut self, id: Id, ignored: u8, now: Time) -> bool {
        let may = !self.is_resting(id, now);
        if may {
            self.resting.insert(id, now + REST * (1 << ignored.min(3)));
        }
        may
    }

    fn open(&mut self, peer: &Peer, since: Time, now: Time) -> Option<&mut Probe> {
        let new = || Probe {
            peer: peer.clone(),
            since,
            next_ping: now,
            pings: 0,
            pinged_at: None,
            askers: Vec::new(),
            trial: None,
        };
        (self.running.len() < PROBES_MAX).then(|| self.running.entry(peer.id()).or_insert_with(new))
    }
}

impl Overlay {
    /// Seeks a verdict on a node that was first asked something at `since`.
    pub(super) fn probe(&mut self, cx: &mut Context, peer: &Peer, since: Time) {
        let is_unanswered = since < cx.now && cx.links.timeout(peer.id()) < PATIENCE;
        if (is_unanswered || !self.probes.is_resting(peer.id(), cx.now)) && !self.members.is_buried(peer) {
            // What was asked before a pause may have been answered into a full buffer.
            let since = if cx.now - since > cx.links.timeout(peer.id()) + PAUSE { cx.now } else { since };
            self.start_trial(cx, peer, since);
        }
    }

    fn start_trial(&mut self, cx: &mut Context, peer: &Peer, since: Time) {
        if let Some(probe) = self.probes.open(peer, since, cx.now) {
            let next_ask = since + cx.links.timeout(peer.id());
            probe.trial.get_or_insert_with(|| Trial { next_ask, ..Trial::default() });
            self.wake = self.wake.min(probe.next_ping);
        }
    }

    /// Keeps a dead node's grave, and looks for signs that it is back.
    pub(super) fn visit_grave(&mut self, cx: &mut Context, id: Id) {
        let Some(grave) = self.members.graves.get_mut(&id) else { return };
        grave.until = cx.now + GRAVE_LIFE;
        if !self.probes.may_ping(id, grave.pings_ignored, cx.now) {
            return;
        }
        grave.pings = (grave.pings + 1) % PINGS_PER_REPROBE;
        let is_reprobe = grave.pings == 0;
        let Some(peer) = self.record(id).cloned() else { return };
        self.ping(cx, &peer.contact);
        if is_reprobe {
            self.start_trial(cx, &peer, cx.now);
            self.start_lookup(cx, Purpose::Record, id, None);
        }
    }

    pub(super) fn ping(&self, cx: &mut Context, to: &Contact) {
        cx.send(to, OverlayMessage::Ping(self.stamp(cx.now)));
    }

    pub(super) fn send_pong(&self, cx: &mut Context, to: &Sender, stamp: Stamp) {
        let role = match (self.is_gateway, self.has_joined) {
            (true, _) => Role::Gateway,
            (false, true) => Role::Member,
            (false, false) => Role::Joining,
        };
        cx.send(&to.contact, OverlayMessage::Pong(stamp, cx.me.clone(), role));
    }

    /// Takes an echoed stamp as proof of life, unless it is too old to be one. Says which.
    pub(super) fn note_answer(&mut self, cx: &mut Context, from: &Sender, stamp: Stamp) -> bool {
        let id = from.id();
        let Some(asked) = self.stamp_time(stamp, cx.now) else { return false };
        cx.note_round_trip(id, asked);
        self.locator.note_round_trip(id, cx.pace.stretch(cx.now - asked), cx.now);
        self.probes.note_answer(id, asked);
        if self.ring.successors.is_empty() {
            self.members.forget_unwitnessed();
        }
        if self.members.graves.get(&id).is_some_and(|grave| grave.evidence != Evidence::Departed) {
            self.members.graves.remove(&id);
        }
        if let Some(probe) = self.probes.running.remove(&id) {
            // A node that was slow to answer will be so again.
            self.probes.resting.insert(id, cx.now + REST.max(2 * (cx.now - asked)));
            let record = self.record(id).unwrap_or(&probe.peer);
            for (asker, stamp) in &probe.askers {
                cx.send(asker, OverlayMessage::Report(*stamp, id, Some(record.clone())));
            }
        }
        true
    }

    pub(super) fn handle_pong(
        &mut self,
        cx: &mut Context,
        from: &Sender,
        stamp: Stamp,
        peer: Peer,
        role: Role,
    ) {
        let Some(asked) = self.stamp_time(stamp, cx.now).filter(|_| peer.id() == from.id()) else { return };
        self.note_prediction_error(cx, from.id(), asked);
        let known = self.record(from.id()).map(|known| known.incarnation);
        self.note_answer(cx, from, stamp);
        self.note_sample_answer(cx, from.id());
        match (role, known) {
            (Role::Gateway, Some(incarnation)) => self.bury(cx, from.id(), incarnation, Evidence::Departed),
            (Role::Gateway, None) => {}
            _ => {
                // A node that has departed can be back in a later run.
                if let Some(grave) = self.members.graves.get_mut(&from.id()) {
                    grave.evidence = Evidence::Witnessed;
                    self.correct(cx, from);
                }
                if let Some(peer) = self.absorb(cx, &peer).filter(|_| role == Role::Member)
                    && self.is_worth_asking(cx, peer.id())
                {
                    self.consider(cx, &peer);
                }
            }
        }
        if role != Role::Joining {
            self.handle_stray_answer(cx, from);
        }
    }

    pub(super) fn handle_check(&mut self, cx: &mut Context, from: &Sender, stamp: Stamp, peer: &Peer) {
        let newest = self.record(peer.id()).filter(|it| it.incarnation > peer.incarnation).unwrap_or(peer);
        if peer.id() != cx.me.id()
            && let Some(probe) = self.probes.open(&newest.clone(), cx.now, cx.now)
        {
            probe.askers.retain(|(asker, _)| *asker != from.contact);
            probe.askers.truncate(ASKERS_MAX - 1);
            probe.askers.push((from.contact, stamp));
            self.wake = self.wake.min(probe.next_ping);
        }
    }

    pub(super) fn handle_report(
        &mut self,
        cx: &mut Context,
        from: &Sender,
        stamp: Stamp,
        id: Id,
        record: Option<Peer>,
    ) {
        let Some(asked) = self.stamp_time(stamp, cx.now) else { return };
        if self.probes.last_answer(from.id()).is_none_or(|at| at < asked) {
            self.probes.note_answer(from.id(), asked);
        }
        if let Some(record) = &record {
            self.absorb(cx, record);
        }
        let Some(probe) = self.probes.running.get_mut(&id).filter(|probe| probe.since <= asked) else {
            return;
        };
        let Some(trial) = &mut probe.trial else { return };
        if record.is_some() {
            trial.reached.get_or_insert((from.contact, cx.now + cx.links.timeout(id)));
        } else {
            trial.agreed.extend(
                trial
                    .asked
                    .iter()
                    .find(|peer| peer.id() == from.id() && !trial.agreed.contains(peer))
                    .cloned(),
            );
        }
    }

    pub(super) fn handle_probe_timer(&mut self, cx: &mut Context) {
        let due = self.probes.running.iter().filter(|(_, probe)| probe.next_ping <= cx.now);
        for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            if let Some(mut probe) = self.probes.running.remove(&id)
                && self.advance(cx, &mut probe)
            {
                self.probes.running.insert(id, probe);
            }
        }
        self.sweep(cx);
    }

    /// Says whether the probe goes on.
    fn advance(&mut self, cx: &mut Context, probe: &mut Probe) -> bool {
        let id = probe.peer.id();
        let timeout = cx.links.timeout(id);
        // What was on its way when the node died doesn't count.
        let is_sending = cx.links.last_heard(id).is_some_and(|heard| heard > probe.since + timeout);
        let allowance = 4 * self.probes.lag + if is_sending { LONG_PATIENCE } else { Duration::ZERO };
        let testify_at = probe.since + WITNESS_PATIENCE.max(timeout * 3 / 2) + allowance;
        let judge_at = probe.since + (PATIENCE + timeout).max(timeout * 5 / 2) + allowance;
        if cx.now >= testify_at && probe.pings > 1 {
            for (asker, stamp) in probe.askers.drain(..) {
                cx.send(&asker, OverlayMessage::Report(stamp, id, None));
            }
        }
        let goes_on = match &mut probe.trial {
            None => !probe.askers.is_empty(),
            Some(Trial { reached: Some((via, at)), .. }) if *at <= cx.now => {
                cx.links.set_detour(id, *via, cx.now);
                self.probes.resting.insert(id, cx.now + REST);
                self.ping(cx, &probe.peer.contact);
                false
            }
            Some(Trial { reached: Some(_), .. }) => true,
            Some(trial) => {
                let is_ripe = trial.rounds > 0 && cx.now >= judge_at;
                let is_over = is_ripe && self.judge(cx, &probe.peer, trial, probe.since);
                if !is_over && cx.now >= trial.next_ask {
                    self.ask_witnesses(cx, &probe.peer, trial);
                }
                !is_over
            }
        };
        if goes_on {
            let gap = (timeout + self.probes.lag).max(PING_GAP_MIN * (probe.pings / 2 + 1));
            let gap = gap.min(PING_GAP_MAX.max(timeout / 2));
            let gap = if is_sending && probe.pings > 2 { gap.max(REST) } else { gap };
            if probe.pinged_at.is_none_or(|at| cx.now - at >= gap / 2) {
                self.ping(cx, &probe.peer.contact);
                (probe.pings, probe.pinged_at) = (probe.pings + 1, Some(cx.now));
            }
            let next = if cx.now >= judge_at && cx.now < judge_at + PATIENCE { PING_GAP_MIN } else { gap };
            let marks = [testify_at, judge_at].into_iter().filter(|mark| *mark > cx.now);
            probe.next_ping = marks.fold(cx.now + next, Time::min);
        }
        goes_on
    }
}
