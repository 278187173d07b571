//! This node's own record: raising it above rumours and earlier runs, and finding a copy that runs too.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Overlay, OverlayEvent};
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
            cx.send_direct(&twin.contact, OverlayMessage::Twin(TwinMessage::Challenge(twin.challenge)));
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
                cx.send_direct(&from.contact, OverlayMessage::Twin(response));
            }
            OverlayMessage::Twin(TwinMessage::Response { challenge, uptime_ms }) => {
                if !is_judge || self.twin.as_ref().is_none_or(|twin| twin.challenge != challenge) {
                    return;
                }
                if uptime_ms > uptime && self.ousted != Some(from.boot) {
                    return self.give_way(cx, from);
                }
                self.ousted = Some(from.boot);
                cx.send_direct(&from.contact, OverlayMessage::Twin(TwinMessage::Yield(from.boot)));
            }
            OverlayMessage::Twin(TwinMessage::Yield(boot)) if boot == cx.me.boot => {
                self.give_way(cx, from);
            }
            _ => self.challenge(cx, from.contact),
        }
    }
}

impl Overlay {
    pub(super) fn see_own_record(&mut self, cx: &mut Context, record: &Peer) {
        if record.boot == cx.me.boot {
            return;
        }
        if record.contact != cx.me.contact {
            self.identity.challenge(cx, record.contact);
        }
        self.refute(cx, record.incarnation);
    }

    /// Rises above an incarnation that is held dead, or that belongs to another run.
    pub(super) fn refute(&mut self, cx: &mut Context, incarnation: u64) {
        if self.is_gateway || incarnation < cx.me.incarnation {
            return;
        }
        if cx.now < self.identity.refute_after {
            self.identity.owed = self.identity.owed.max(Some(incarnation));
            return;
        }
        self.identity.refute_after = cx.now + REFUTE_GAP;
        // In a small ring the news goes out by this node's own table, which has holes after a cut. Tables follow
        // the majority, so if it reached about half of them they would take long to agree.
        self.identity.repeat_at = (!self.is_ring_large(cx)).then_some(cx.now + REPEAT_AFTER);
        self.note_burial(cx);
        self.publish(cx, PeerInfo { incarnation: incarnation.saturating_add(1), ..(*cx.me).clone() });
    }

    /// No news is sent to the dead.
    pub(super) fn note_burial(&mut self, cx: &Context) {
        self.sync.hasten();
        self.table_is_stale_until = cx.now + MENDING_TIME;
    }

    pub(super) fn publish(&mut self, cx: &mut Context, me: PeerInfo) {
        cx.me = Peer::new(me);
        self.me = cx.me.clone();
        self.events.push_back(OverlayEvent::NeighboursChanged);
        self.ring.is_changed = true;
        if self.is_member() {
            self.announce(cx, News::Alive(cx.me.clone()));
        }
    }

    pub(super) fn handle_correct(
        &mut self,
        cx: &mut Context,
        from: &Sender,
        record: Option<Peer>,
        buried: Option<u64>,
    ) {
        let record = record.filter(|record| record.id() == cx.me.id());
        if buried >= Some(cx.me.incarnation) {
            self.note_burial(cx);
        }
        // A refutation costs every node a message. A neighbour hears what the ring hears, but anyone else
        // may have been cut off, and has a ping to go by.
        let is_credible = !self.is_ring_large(cx) || self.ring.is_next_to(from.id());
        let buried = buried.filter(|incarnation| is_credible || *incarnation < cx.me.incarnation);
        let to_beat = buried.max(record.as_ref().filter(|it| it.boot != cx.me.boot).map(|it| it.incarnation));
        if let Some(incarnation) = to_beat {
            self.refute(cx, incarnation);
        }
        if let Some(record) = &record {
            self.see_own_record(cx, record);
        }
        if !self.is_gateway && to_beat.is_some_and(|incarnation| incarnation < cx.me.incarnation) {
            cx.send(&from.contact, OverlayMessage::Tell(News::Alive(cx.me.clone())));
        }
    }

    pub(super) fn tick_identity(&mut self, cx: &mut Context) {
        self.identity.repeat_challenge(cx);
        if self.identity.repeat_at.take_if(|at| *at <= cx.now).is_some() && self.is_member() {
            self.announce(cx, News::Alive(cx.me.clone()));
        }
        if let Some(incarnation) = self.identity.owed.take() {
            self.refute(cx, incarnation);
        }
    }
}
