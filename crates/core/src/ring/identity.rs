//! This node's own record: raising it above rumours and earlier runs, and finding a copy that runs too.

use std::collections::VecDeque;
use std::time::Duration;

use super::env::Env;
use super::signal::{OverlayEvent, Signal};
use crate::context::Context;
use crate::types::{Boot, Contact, Event, Peer, PeerInfo, Sender, Stop, Time, ms, secs};
use crate::wire::ring::{News, OverlayMessage, TwinMessage};

/// Keeps two copies that can't reach each other from outbidding each other at the speed of the network.
const REFUTE_GAP: Duration = ms(500);
const MENDING_TIME: Duration = secs(20);
/// By then the table has been mended, and the first announcement is no longer remembered as a copy.
const REPEAT_AFTER: Duration = secs(7);
const CHALLENGES: u8 = 4;
const RIVALS_MAX: usize = 8;
/// How long a ruling may be on its way.
const RULING_LIFE: Duration = secs(20);

#[derive(Default)]
pub(super) struct Identity {
    started: Time,
    refute_after: Time,
    /// An incarnation to rise above as soon as that is allowed.
    owed: Option<u64>,
    /// When to announce the last refutation again.
    repeat_at: Option<Time>,
    twin: Option<Twin>,
    /// The run that this one has ruled must stop. A ruling is never changed, so only one of the two stops.
    ousted: Option<Boot>,
    /// The other runs heard from, and when each was first.
    rivals: VecDeque<(Boot, Time)>,
    /// The highest incarnation seen of the last other run that announced this node's IP address.
    neighbour: Option<(Boot, u64)>,
    /// A peer that passes messages on. Two copies behind one router may have no other way to each other.
    pub go_between: Option<Contact>,
    is_stopped: bool,
}

struct Twin {
    contact: Contact,
    challenge: u64,
    challenges_left: u8,
}

impl Identity {
    pub fn new(now: Time) -> Identity {
        Identity { started: now, ..Identity::default() }
    }

    /// Stops, unless the winner may have restarted since it spoke, and its next run given way to this one.
    fn give_way(&mut self, cx: &mut Context, to: &Sender) {
        let is_in_doubt =
            self.rivals.iter().any(|(boot, met)| *boot != to.boot && cx.now - *met < RULING_LIFE);
        if !is_in_doubt && !std::mem::replace(&mut self.is_stopped, true) {
            cx.events.push_back(Event::Stop(Stop::Duplicate(to.contact)));
        }
    }

    fn challenge(&mut self, cx: &mut Context, contact: Contact) {
        if self.twin.as_ref().is_none_or(|twin| twin.contact != contact) {
            self.twin = Some(Twin { contact, challenge: cx.rng.u64(..), challenges_left: CHALLENGES });
            self.repeat_challenge(cx);
        }
    }

    fn repeat_challenge(&mut self, cx: &mut Context) {
        self.twin.take_if(|twin| twin.challenges_left == 0);
        if let Some(twin) = &mut self.twin {
            twin.challenges_left -= 1;
            let (to, challenge) = (twin.contact, TwinMessage::Challenge(twin.challenge));
            self.tell(cx, &to, challenge);
        }
    }

    fn tell(&self, cx: &mut Context, to: &Contact, message: TwinMessage) {
        if let Some(via) = &self.go_between {
            cx.send_via(via, to, OverlayMessage::Twin(message.clone()));
        }
        cx.send_direct(to, OverlayMessage::Twin(message));
    }

    /// A run at this node's address is mostly an earlier one. If its record goes on rising, a peer is asked to call
    /// there, and a copy that gets the call challenges this one.
    fn knock(&mut self, env: &mut Env, record: &Peer) {
        let seen = self.neighbour.filter(|(boot, _)| *boot == record.boot).map(|(_, seen)| seen);
        self.neighbour = Some((record.boot, record.incarnation.max(seen.unwrap_or(0))));
        if seen.is_some_and(|seen| seen < record.incarnation)
            && let Some(via) = env.view.chord.random_contact(&mut env.cx.rng)
        {
            let knock = OverlayMessage::Correct { record: None, held_dead: None };
            env.cx.send_via(&via, &record.contact, knock);
        }
    }

    /// The run with the lower boot judges, and only once its own fresh challenge has been answered.
    pub fn handle_own_key(&mut self, cx: &mut Context, from: &Sender, message: OverlayMessage) {
        if from.boot == cx.me.boot || self.is_stopped {
            return;
        }
        if self.rivals.iter().all(|(boot, _)| *boot != from.boot) {
            self.rivals.truncate(RIVALS_MAX - 1);
            self.rivals.push_front((from.boot, cx.now));
        }
        let is_judge = cx.me.boot < from.boot;
        let uptime = (cx.now - self.started).as_millis() as u64;
        match message {
            OverlayMessage::Twin(TwinMessage::Challenge(challenge)) if !is_judge => {
                let response = TwinMessage::Response { challenge, uptime_ms: uptime };
                self.tell(cx, &from.contact, response);
            }
            OverlayMessage::Twin(TwinMessage::Response { challenge, uptime_ms }) => {
                if !is_judge || self.twin.as_ref().is_none_or(|twin| twin.challenge != challenge) {
                    return;
                }
                if uptime_ms > uptime && self.ousted != Some(from.boot) {
                    return self.give_way(cx, from);
                }
                self.ousted = Some(from.boot);
                self.tell(cx, &from.contact, TwinMessage::Yield(from.boot));
            }
            OverlayMessage::Twin(TwinMessage::Yield(boot)) if boot == cx.me.boot => {
                self.give_way(cx, from);
            }
            _ => self.challenge(cx, from.contact),
        }
    }

    pub fn see_own_record(&mut self, env: &mut Env, record: &Peer) {
        if record.boot == env.cx.me.boot {
            return;
        }
        // Hidden copies behind one router announce the same address.
        if record.contact != env.cx.me.contact || !record.relays().is_empty() {
            env.view.members.note_rival(record);
            self.challenge(env.cx, record.contact);
        }
        if record.contact.addr.ip() == env.cx.me.contact.addr.ip() {
            self.knock(env, record);
        }
        self.refute(env, record.incarnation);
    }

    /// Rises above an incarnation that is held dead, or that belongs to another run.
    pub fn refute(&mut self, env: &mut Env, incarnation: u64) {
        if env.view.chord.is_gateway || incarnation < env.cx.me.incarnation {
            return;
        }
        if env.cx.now < self.refute_after {
            self.owed = self.owed.max(Some(incarnation));
            return;
        }
        self.refute_after = env.cx.now + REFUTE_GAP;
        // In a small ring the news goes out by this node's own table, which has holes after a cut. Tables follow
        // the majority, so if it reached about half of them they would take long to agree.
        self.repeat_at = (!env.view.is_ring_large(env.cx)).then_some(env.cx.now + REPEAT_AFTER);
        Identity::note_held_dead(env);
        Identity::publish(
            env,
            PeerInfo { incarnation: incarnation.saturating_add(1), ..(*env.cx.me).clone() },
        );
    }

    /// No news is sent to the dead.
    pub fn note_held_dead(env: &mut Env) {
        env.raise(Signal::TableMayLag);
        env.view.table_is_stale_until = env.cx.now + MENDING_TIME;
    }

    fn publish(env: &mut Env, me: PeerInfo) {
        env.cx.links.position = me.position();
        env.cx.me = Peer::new(me);
        env.view.me = env.cx.me.clone();
        env.view.signals.report(OverlayEvent::NeighboursChanged);
        env.view.chord.is_changed = true;
        if env.view.chord.is_member() {
            env.raise(Signal::Announce(News::Alive(env.cx.me.clone())));
        }
    }

    /// Publishes a change to this node's record, under the next incarnation.
    pub fn revise(env: &mut Env, change: impl FnOnce(&mut PeerInfo)) {
        let mut me =
            PeerInfo { incarnation: env.cx.me.incarnation.saturating_add(1), ..(*env.cx.me).clone() };
        change(&mut me);
        Identity::publish(env, me);
    }

    pub fn handle_correct(
        &mut self,
        env: &mut Env,
        from: &Sender,
        record: Option<Peer>,
        held_dead: Option<u64>,
    ) {
        let record = record.filter(|record| record.id() == env.cx.me.id());
        if held_dead >= Some(env.cx.me.incarnation) {
            Identity::note_held_dead(env);
        }
        // A refutation costs every node a message. A neighbour hears what the ring hears, but anyone else
        // may have been cut off, and has a ping to go by.
        let is_credible = !env.view.is_stranger(env.cx, from.id());
        let held_dead = held_dead.filter(|incarnation| is_credible || *incarnation < env.cx.me.incarnation);
        let to_beat =
            held_dead.max(record.as_ref().filter(|it| it.boot != env.cx.me.boot).map(|it| it.incarnation));
        if let Some(incarnation) = to_beat {
            self.refute(env, incarnation);
        }
        if let Some(record) = &record {
            self.see_own_record(env, record);
        }
        if !env.view.chord.is_gateway
            && to_beat.is_some_and(|incarnation| incarnation < env.cx.me.incarnation)
        {
            env.cx.send(&from.contact, OverlayMessage::Tell(News::Alive(env.cx.me.clone())));
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.repeat_challenge(env.cx);
        if self.repeat_at.take_if(|at| *at <= env.cx.now).is_some() && env.view.chord.is_member() {
            env.raise(Signal::Announce(News::Alive(env.cx.me.clone())));
        }
        if let Some(incarnation) = self.owed.take() {
            self.refute(env, incarnation);
        }
    }
}
