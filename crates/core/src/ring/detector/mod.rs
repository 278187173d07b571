//! The failure detector, after SWIM. It pings silent nodes, for this node's own sake or as another's witness.
//!
//! Only an answer proves life: a node that sends but can't hear is of no use to anyone.

mod reach;
mod rumours;
mod trial;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::reach::Reach;
use self::trial::Trial;
use super::members::{DEATH_LIFE, Evidence};
use super::signal::Signal;
use super::view::View;
use crate::context::Context;
use crate::context::links::backoff;
use crate::types::{Contact, Id, Peer, Sender, Time, ms, secs};
use crate::wire::Class;
use crate::wire::ring::{Echo, OverlayMessage};

/// The least silence, beyond one timeout, that makes a verdict.
pub(super) const PATIENCE: Duration = secs(1);
const WITNESS_PATIENCE: Duration = ms(750);
/// For a node that is still sending, and for verdicts on weak evidence.
const LONG_PATIENCE: Duration = secs(4);
const PING_GAP_MIN: Duration = ms(125);
const PING_GAP_MAX: Duration = ms(400);
/// After an answer, or between pings of a dead node.
const REST: Duration = ms(700);
/// A node that rests can't be found dead, and a very late answer may have been its last.
const REST_MAX: Duration = REST.saturating_mul(8);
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
    /// Nodes that wait for this one's testimony.
    askers: Vec<(Contact, Echo)>,
    /// Set if this node wants a verdict itself.
    trial: Option<Trial>,
}

#[derive(Default)]
pub(super) struct Detector {
    reach: Reach,
    running: FxHashMap<Id, Probe>,
    resting: FxHashMap<Id, Time>,
    /// The nodes that answered last, newest first.
    answers: VecDeque<(Id, Time)>,
    /// How late this node's timers or pings have lately been: a measure of its own overload.
    lag: Duration,
}

impl Detector {
    pub fn cancel(&mut self, id: Id) {
        self.running.remove(&id);
    }

    pub fn is_probing(&self, id: Id) -> bool {
        self.running.contains_key(&id)
    }

    pub fn is_overdue(&self, id: Id) -> bool {
        self.running.get(&id).and_then(|probe| probe.trial.as_ref()).is_some_and(|it| !it.asked.is_empty())
    }

    pub fn last_answer(&self, id: Id) -> Option<Time> {
        self.answers.iter().find(|(answerer, _)| *answerer == id).map(|(_, at)| *at)
    }

    /// Whether this node has yet to find out which side of a cut it is on, or is on the smaller one.
    pub fn is_polling(&self) -> bool {
        self.reach.next_timer() != Time::NEVER
    }

    pub fn lag(&self) -> Duration {
        self.lag
    }

    pub fn note_lateness(&mut self, lateness: Duration, now: Time) {
        self.lag = self.lag.max(lateness.min(LAG_MAX));
        if lateness > PAUSE {
            self.discount_silence(lateness, now);
        }
    }

    /// So much of the silence so far may have been this node's own trouble.
    fn discount_silence(&mut self, time: Duration, now: Time) {
        for probe in self.running.values_mut() {
            probe.since = now.min(probe.since + time);
            probe.trial.iter_mut().for_each(|trial| trial.agreed.clear());
        }
    }

    pub fn tick(&mut self, cx: &Context) {
        self.lag -= self.lag / 16;
        self.resting.retain(|_, until| *until > cx.now);
    }

    pub fn next_timer(&self) -> Time {
        self.running.values().map(|probe| probe.next_ping).fold(self.reach.next_timer(), Time::min)
    }

    fn note_answerer(&mut self, id: Id, at: Time) {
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

    /// Seeks a verdict on a node that was first asked something at `since`.
    pub fn probe(&mut self, cx: &mut Context, view: &mut View, peer: &Peer, since: Time) {
        let is_unanswered = since < cx.now && cx.links.timeout(peer.id()) < PATIENCE;
        if (is_unanswered || !self.is_resting(peer.id(), cx.now)) && !view.members.is_dead(peer) {
            // What was asked before a pause may have been answered into a full buffer.
            let since = if cx.now - since > cx.links.timeout(peer.id()) + PAUSE { cx.now } else { since };
            self.start_trial(cx, view, peer, since);
        }
    }

    fn start_trial(&mut self, cx: &mut Context, view: &mut View, peer: &Peer, since: Time) {
        if let Some(probe) = self.open(peer, since, cx.now) {
            let next_ask = since + cx.links.timeout(peer.id());
            probe.trial.get_or_insert_with(|| Trial { next_ask, ..Trial::default() });
            view.signals.wake_at(probe.next_ping);
        }
    }

    /// Keeps a node's death on record, and looks for signs that it is back.
    pub fn look_for_return(&mut self, cx: &mut Context, view: &mut View, id: Id) {
        // A region's loss leaves every node missing several, and their return would be news to all.
        let is_one_of_many =
            view.is_ring_large(cx) && (view.weather.is_in_outage() || view.weather.is_cut_off);
        let Some(death) = view.members.deaths.get_mut(&id) else { return };
        death.until = cx.now + DEATH_LIFE;
        if !self.may_ping(id, if is_one_of_many { u8::MAX } else { death.pings_ignored }, cx.now) {
            return;
        }
        death.pings = (death.pings + 1) % PINGS_PER_REPROBE;
        let is_reprobe = death.pings == 0;
        let Some(peer) = view.record(id).cloned() else { return };
        view.chord.echoes.ping(cx, &peer.contact);
        if is_reprobe {
            self.start_trial(cx, view, &peer, cx.now);
            view.signals.raise(Signal::Sought(id));
        }
    }

    /// Takes an echoed echo as proof of life, unless it is too old to be one. Gives when it was sent.
    pub fn note_answer(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        from: &Sender,
        echo: Echo,
    ) -> Option<Time> {
        let (id, asked) = (from.id(), view.chord.echoes.sent_at(echo, cx.now)?);
        cx.note_round_trip(id, asked);
        self.note_answerer(id, asked);
        if view.chord.successors.is_empty() {
            view.members.forget_unwitnessed();
        }
        if view.members.deaths.get(&id).is_some_and(|death| death.evidence != Evidence::Departed) {
            view.members.deaths.remove(&id);
        }
        if let Some(probe) = self.running.remove(&id) {
            // A node that was slow to answer will be so again.
            self.resting.insert(id, cx.now + (2 * (cx.now - asked)).clamp(REST, REST_MAX));
            let record = view.record(id).unwrap_or(&probe.peer);
            for (asker, echo) in &probe.askers {
                cx.send(asker, OverlayMessage::Report(*echo, id, Some(record.clone())));
            }
        }
        Some(asked)
    }

    pub fn handle_check(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        from: &Sender,
        echo: Echo,
        peer: &Peer,
    ) {
        let newest = view.record(peer.id()).filter(|it| it.incarnation > peer.incarnation).unwrap_or(peer);
        if peer.id() != cx.me.id()
            && let Some(probe) = self.open(&newest.clone(), cx.now, cx.now)
        {
            probe.askers.retain(|(asker, _)| *asker != from.contact);
            probe.askers.truncate(ASKERS_MAX - 1);
            probe.askers.push((from.contact, echo));
            view.signals.wake_at(probe.next_ping);
        }
    }

    pub fn handle_report(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        from: &Sender,
        echo: Echo,
        id: Id,
        record: Option<Peer>,
    ) {
        let Some(asked) = view.chord.echoes.sent_at(echo, cx.now) else { return };
        if self.last_answer(from.id()).is_none_or(|at| at < asked) {
            self.note_answerer(from.id(), asked);
        }
        if let Some(record) = &record {
            view.absorb(cx, record);
        }
        let Some(probe) = self.running.get_mut(&id).filter(|probe| probe.since <= asked) else {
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

    pub fn handle_timer(&mut self, cx: &mut Context, view: &mut View) {
        self.lag = self.lag.max(cx.budget.wait(Class::Vital).min(LAG_MAX));
        let due = self.running.iter().filter(|(_, probe)| probe.next_ping <= cx.now);
        for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            if let Some(mut probe) = self.running.remove(&id)
                && self.advance(cx, view, &mut probe)
            {
                self.running.insert(id, probe);
            }
        }
        self.reach.handle_timer(cx, view, self.lag);
        self.probe_ahead(cx, view);
    }

    /// Says whether the probe goes on.
    fn advance(&mut self, cx: &mut Context, view: &mut View, probe: &mut Probe) -> bool {
        let id = probe.peer.id();
        let timeout = cx.links.timeout(id);
        // What was on its way when the node died doesn't count.
        let is_sending = cx.links.last_heard(id).is_some_and(|heard| heard > probe.since + timeout);
        let allowance = 4 * self.lag + if is_sending { LONG_PATIENCE } else { Duration::ZERO };
        let testify_at = probe.since + WITNESS_PATIENCE.max(timeout * 3 / 2) + allowance;
        let judge_at = probe.since + (PATIENCE + timeout).max(timeout * 5 / 2) + allowance;
        if cx.now >= testify_at && probe.pings > 1 {
            for (asker, echo) in probe.askers.drain(..) {
                cx.send(&asker, OverlayMessage::Report(echo, id, None));
            }
        }
        let goes_on = match &mut probe.trial {
            None => !probe.askers.is_empty(),
            Some(Trial { reached: Some((via, at)), .. }) if *at <= cx.now => {
                cx.links.set_detour(id, *via, cx.now);
                self.resting.insert(id, cx.now + REST);
                view.chord.echoes.ping(cx, &probe.peer.contact);
                false
            }
            Some(Trial { reached: Some(_), .. }) => true,
            // Nearly everyone is silent there, and only the ring's own links are worth witnesses.
            Some(_) if view.weather.is_cut_off && !view.chord.is_next_to(id) && !is_sending => {
                if cx.now >= judge_at {
                    view.hold_dead(cx, id, probe.peer.incarnation, Evidence::Unwitnessed);
                }
                cx.now < judge_at
            }
            Some(trial) => {
                if probe.pings > 0 {
                    self.reach.is_sure(cx, view, probe.since);
                }
                let is_ripe = trial.rounds > 0 && cx.now >= judge_at;
                let is_over = is_ripe && self.judge(cx, view, &probe.peer, trial, probe.since);
                if !is_over && cx.now >= trial.next_ask {
                    self.ask_witnesses(cx, view, &probe.peer, trial);
                }
                !is_over
            }
        };
        if goes_on {
            let gap = (timeout + self.lag).max(PING_GAP_MIN * (probe.pings / 2 + 1));
            let gap = gap.min(PING_GAP_MAX.max(timeout / 2));
            let gap = if is_sending && probe.pings > 2 { gap.max(REST) } else { gap };
            // The whole ring may be missing this node at once. Its neighbours ping it for all.
            let is_remote = view.is_stranger(cx, id) || view.weather.is_cut_off && !view.chord.is_next_to(id);
            let least_gap = if is_remote { backoff(gap, probe.pings) } else { gap } / 2;
            if probe.pinged_at.is_none_or(|at| cx.now - at >= least_gap) {
                view.chord.echoes.ping(cx, &probe.peer.contact);
                (probe.pings, probe.pinged_at) = (probe.pings + 1, Some(cx.now));
            }
            let next = if cx.now >= judge_at && cx.now < judge_at + PATIENCE { PING_GAP_MIN } else { gap };
            let marks = [testify_at, judge_at].into_iter().filter(|mark| *mark > cx.now);
            probe.next_ping = marks.fold(cx.now + next, Time::min);
        }
        goes_on
    }
}
