//! Gives each message, timer and signal to the part of the ring that it is for.

use std::time::Duration;

use super::broadcast::Broadcast;
use super::detector::PATIENCE;
use super::env::Env;
use super::identity::Identity;
use super::locator::Locator;
use super::lookup::{Lookups, Purpose};
use super::merge::{Merge, introduce, locate};
use super::signal::{Signal, TICK};
use super::sync::Sync;
use crate::context::Context;
use crate::types::{Id, Peer, Sender, Time};
use crate::wire::ring::{Echo, News, OverlayMessage, Role, Stabilize, State};

/// Strangers' pings may take this part of the uplink.
const STRANGERS_SHARE: u64 = 8;
const PONG_LEN: u64 = 200;
const TICKS_PER_CLEANUP: u32 = 4;
const TICKS_PER_WIDENING: u32 = 20;

pub(super) struct Parts {
    pub lookups: Lookups,
    pub broadcast: Broadcast,
    pub merge: Merge,
    pub sync: Sync,
    pub identity: Identity,
    locator: Locator,
    next_tick: Time,
    ticks: u32,
    /// When the strangers' share of the uplink will have carried the answers that they were sent.
    pongs_paid_at: Time,
}

impl Parts {
    pub fn new(cx: &mut Context) -> Parts {
        Parts {
            lookups: Lookups::default(),
            broadcast: Broadcast::default(),
            merge: Merge::default(),
            sync: Sync::default(),
            identity: Identity::new(cx.now),
            locator: Locator::new(cx),
            next_tick: cx.now + TICK * cx.rng.u32(1..=1000) / 1000,
            ticks: 0,
            pongs_paid_at: cx.now,
        }
    }

    pub fn handle_message(&mut self, env: &mut Env, from: &Sender, message: OverlayMessage) {
        use OverlayMessage as M;
        if from.contact.key == env.cx.me.contact.key {
            return self.identity.handle_own_key(env.cx, from, message);
        }
        if !matches!(message, M::Correct { .. } | M::Tell(_)) {
            env.detector.correct(env.cx, env.view, from, matches!(message, M::Pong(..)));
        }
        match message {
            M::Ping(_)
                if !env.view.may_be_judged_by(env.cx, from.id()) && !self.may_answer_stranger(env.cx) => {}
            M::Compare(_) | M::Pull(_) | M::Explain(_) if env.is_uplink_full() => {}
            M::Ping(echo) => {
                send_pong(env, from, echo);
                self.merge.note_ping(from);
            }
            M::Pong(echo, peer, role) => self.handle_pong(env, from, echo, &peer, role),
            M::Stabilize(asked) => self.handle_stabilize(env, from, &asked),
            M::Steady(echo) => {
                if env.detector.note_answer(env.cx, env.view, from, echo).is_some() {
                    env.view.chord.handle_steady(from);
                }
            }
            M::State(state) => handle_state(env, from, &state),
            M::Lookup(number, query) => self.lookups.handle_lookup(env, from, number, query),
            M::Taken(number, is_taken) => self.lookups.handle_taken(env, from, number, is_taken),
            M::Found { serial, hops, result } => self.lookups.handle_found(env, serial, hops, result),
            M::Confirmed { serial, hops } => self.lookups.handle_confirmed(env, serial, hops),
            M::Check(echo, peer) => env.detector.handle_check(env.cx, env.view, from, echo, &peer),
            M::Report(echo, id, record) => {
                env.detector.handle_report(env.cx, env.view, from, echo, id, record)
            }
            M::Correct { record, held_dead } => self.identity.handle_correct(env, from, record, held_dead),
            M::Tell(news) => env.detector.hear_news(env.cx, env.view, &news),
            M::Introduce(peer) => {
                if let Some(peer) = env.view.absorb(env.cx, &peer) {
                    introduce(env, &peer);
                }
            }
            M::Meet(contact) => locate(env, &mut self.lookups, contact),
            M::Twin(_) => {}
            M::Spread(number, spread) => self.broadcast.handle_spread(env, from, number, spread),
            M::Spreading(number, is_taken) => self.broadcast.handle_spreading(env, from, number, is_taken),
            M::Explain(briefs) => Broadcast::handle_explain(env, from, &briefs),
            M::Compare(sums) => Sync::handle_compare(env, from, &sums),
            M::Sums(group, sums) => self.sync.handle_sums(env, from, group, &sums),
            M::Pull(pull) => Sync::handle_pull(env, from, pull),
            M::Part { serial, records, peers } => self.sync.handle_part(env, from, serial, records, &peers),
            M::Pulled(pulled) => self.sync.handle_pulled(env, pulled),
        }
    }

    /// Answers to pings go before all else, and the whole ring may miss one node at once.
    fn may_answer_stranger(&mut self, cx: &Context) -> bool {
        let has_room = self.pongs_paid_at <= cx.now + TICK;
        if has_room {
            let cost = Duration::from_secs(PONG_LEN * STRANGERS_SHARE)
                / cx.budget.rate().clamp(1, u32::MAX.into()) as u32;
            self.pongs_paid_at = self.pongs_paid_at.max(cx.now) + cost;
        }
        has_room
    }

    fn handle_pong(&mut self, env: &mut Env, from: &Sender, echo: Echo, peer: &Peer, role: Role) {
        if peer.id() != from.id() {
            return;
        }
        let Some(asked) = env.detector.note_answer(env.cx, env.view, from, echo) else { return };
        env.view.note_prediction_error(env.cx, from.id(), asked);
        self.locator.note_round_trip(from.id(), env.cx.pace.stretch(env.cx.now - asked), env.cx.now);
        if let Some(member) = env.detector.handle_pong(env.cx, env.view, from, peer, role)
            && self.merge.is_worth_asking(env, member.id())
        {
            env.view.chord.consider(env.cx, &member);
        }
        self.merge.handle_answer(env, from, role);
    }

    fn handle_stabilize(&mut self, env: &mut Env, from: &Sender, asked: &Stabilize) {
        if env.view.chord.is_gateway {
            return send_pong(env, from, asked.echo);
        }
        let Env { cx, view, .. } = env;
        if !view.chord.admits(cx, &mut view.signals, from, asked) {
            return;
        }
        if let Some(peer) = asked.me.as_ref().and_then(|peer| view.absorb(cx, peer)) {
            view.chord.rectify(cx, &mut view.signals, peer);
        }
        if asked.guest {
            self.broadcast.note_guest(from.contact, cx.now);
        }
        view.chord.answer_stabilize(cx, &mut view.signals, from, asked);
    }

    pub fn follow_signals(&mut self, env: &mut Env) {
        while let Some(signal) = env.view.signals.queue.pop_front() {
            match signal {
                Signal::Silent(peer, since) => env.probe(&peer, since),
                Signal::Settled(id) => env.detector.cancel(id),
                Signal::Sought(id) => self.lookups.start(env, Purpose::Record, id, None),
                Signal::NeighbourLost(contact) => self.merge.add_seed(env.cx, contact),
                Signal::EnteredRing => self.enter_ring(env),
                Signal::NewSuccessor => self.merge.hasten_check(env.cx.now),
                Signal::Met(contact) => locate(env, &mut self.lookups, contact),
                Signal::PlaceFound { through, owner, found } => {
                    self.locator.join_at(env, &owner, &found.successors);
                    self.merge.handle_place(env, through, &owner, &found);
                }
                Signal::FirstNodesSought => self.lookups.start(env, Purpose::FirstNodes, Id::MIN, None),
                Signal::FirstNodesFound(peers) => self.locator.handle_first_nodes(env, peers),
                Signal::OwnRecord(record) => self.identity.see_own_record(env, &record),
                Signal::CalledDead(incarnation) => self.identity.refute(env, incarnation),
                Signal::TableMayLag => self.sync.hasten(),
                Signal::Announce(news) => self.broadcast.announce(env, news),
            }
        }
    }

    fn enter_ring(&mut self, env: &mut Env) {
        env.view.members.forget_unwitnessed();
        self.merge.remember(env);
        let table = &env.view.table;
        if table.is_enabled() {
            if env.view.chord.successors.iter().skip(1).any(|peer| table.get(peer.id()).is_none()) {
                self.sync.refill(env);
            }
            if env.view.chord.is_member() {
                self.broadcast.announce(env, News::Alive(env.cx.me.clone()));
            }
            self.sync.start_pulls(env);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.next_tick.min(self.locator.next_timer())
    }

    pub fn handle_timer(&mut self, env: &mut Env, lateness: Duration) {
        env.detector.note_lateness(lateness, env.cx.now);
        if lateness > PATIENCE {
            // It has been away for long enough to be held dead, and even forgotten.
            Identity::note_held_dead(env);
        }
        env.view.chord.handle_timer(env.cx, &mut env.view.signals);
        self.locator.handle_timer(env);
        self.follow_signals(env);
        if env.cx.now >= self.next_tick {
            self.tick(env);
            self.follow_signals(env);
        }
        if env.cx.now >= env.view.signals.wake {
            self.lookups.handle_timer(env);
            env.detector.handle_timer(env.cx, env.view);
            self.follow_signals(env);
            self.broadcast.handle_timer(env);
            if self.sync.next_timer() <= env.cx.now {
                self.sync.start_pulls(env);
            }
            let spreading = self.broadcast.next_timer().min(self.sync.next_timer());
            env.view.signals.wake = self.lookups.next_timer().min(env.detector.next_timer()).min(spreading);
        }
    }

    fn tick(&mut self, env: &mut Env) {
        (self.next_tick, self.ticks) = (env.cx.now + TICK, self.ticks.wrapping_add(1));
        let (table, tuning) = (&mut env.view.table, &env.cx.config.tuning);
        if env.view.weather.tick(table.len(), std::mem::take(&mut table.returns), env.cx.now, tuning) {
            self.sync.hasten();
        }
        env.detector.tick(env.cx);
        self.identity.tick(env);
        env.view.chord.tick(env.cx, &mut env.view.signals);
        self.lookups.refresh_fingers(env);
        self.merge.tick(env);
        self.locator.tick(env);
        self.broadcast.tick(env.cx.now);
        if env.view.table.is_enabled() {
            self.sync.tick(env);
        }
        if self.ticks.is_multiple_of(TICKS_PER_WIDENING) {
            env.view.table.widen();
            env.view.table.absent.expire(env.cx.now);
            env.view.unlisted_absent.iter_mut().for_each(|absent| absent.expire(env.cx.now));
        }
        if self.ticks.is_multiple_of(TICKS_PER_CLEANUP) {
            env.view.members.expire(env.cx.now);
            self.lookups.seen.age();
            self.broadcast.seen.age();
        }
    }
}

fn send_pong(env: &mut Env, to: &Sender, echo: Echo) {
    let role = match (env.view.chord.is_gateway, env.view.chord.has_joined) {
        (true, _) => Role::Gateway,
        (false, true) => Role::Member,
        (false, false) => Role::Joining,
    };
    env.cx.send(&to.contact, OverlayMessage::Pong(echo, env.cx.me.clone(), role));
}

fn handle_state(Env { cx, view, detector }: &mut Env, from: &Sender, state: &State) {
    let is_fresh = state.echo.is_none_or(|echo| detector.note_answer(cx, view, from, echo).is_some());
    if is_fresh && view.handle_state(cx, from, state) {
        // The successor may know better.
        for peer in state.successors.iter().chain(&state.predecessor) {
            if view.members.is_dead(peer) {
                detector.look_for_return(cx, view, peer.id());
            }
        }
    }
}
