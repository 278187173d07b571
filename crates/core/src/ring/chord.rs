//! Successor list and predecessor, kept by Chord's stabilization with Zave's corrections.
//!
//! A node's list is always its successor followed by that node's own list, so a stale entry can't
//! outlive the node before it noticing. A closer successor is adopted only once it has answered.

use std::iter::once;
use std::ops::Range;
use std::time::Duration;

use super::echo::Echoes;
use super::fingers::{FINGERS_MAX, Fingers};
use super::selection::Selection;
use super::signal::{OverlayEvent, Signal, Signals, TICK};
use crate::context::Context;
use crate::types::{Boot, Contact, Id, Neighbourhood, Peer, Sender, Time, ms, secs};
use crate::wire::ring::{OverlayMessage, Stabilize, State};

/// So many successors are listed without gaps.
pub(super) const UNBROKEN: usize = 8;
const PREDECESSOR_SILENCE: Duration = ms(1100);
/// How long a lone node that has reason to expect a ring holds back from claiming the whole of it.
pub(super) const SETTLING: Duration = secs(1);

pub(super) fn is_between(id: Id, start: Id, end: Id) -> bool {
    id != end && id.is_within(start, end)
}

#[derive(Clone, Default)]
pub(super) struct Chord {
    me: Id,
    /// A gateway keeps successors and fingers, but is nobody's.
    pub is_gateway: bool,
    /// Whether this node has ever had a ring, if only of itself.
    pub has_joined: bool,
    pub echoes: Echoes,
    pub fingers: Fingers,
    pub successors: Vec<Peer>,
    /// The first successors, which the ring itself relies on. The rest are listed for placement.
    pub near: Vec<Peer>,
    /// Whether only the rest has changed.
    is_far_changed: bool,
    pub predecessor: Option<Peer>,
    /// Where this node's range is taken to start while it has no predecessor.
    pub floor: Option<Id>,
    /// The successors and this node, as a lookup gives them.
    pub placement: Vec<Peer>,
    pub open_hosts: usize,
    /// Whether neighbours have yet to hear of a change.
    pub is_changed: bool,
    pub settled_at: Time,
    version: u32,
    /// The replica count that the lists were cut for.
    replicas: u8,
    /// Of the successor's state that the list was made from.
    copied: Option<(Boot, u32)>,
    /// Whether that copy is to be fetched again: nodes left out of it may have returned, or be wanted now.
    has_gaps: bool,
    /// Whether the successor has this node as its predecessor.
    pub is_accepted: bool,
    /// When the heartbeat in flight was sent, and when it is overdue.
    heartbeat: Option<(Time, Time)>,
    /// A closer successor that has been asked, with the same two times.
    candidate: Option<(Peer, Time, Time)>,
    predecessor_heard: Time,
    /// The closest node that wants to be the predecessor if the present one is dead, and when it asked.
    pretender: Option<(Peer, Time)>,
}

impl Chord {
    pub fn new(cx: &mut Context, has_joined: bool) -> Chord {
        let (me, is_gateway) = (cx.me.id(), cx.config.gateway);
        Chord { me, is_gateway, has_joined, echoes: Echoes::new(cx), is_changed: true, ..Chord::default() }
    }

    pub fn is_member(&self) -> bool {
        self.has_joined && !self.is_gateway
    }

    /// As a node that holds ranges does when it starts.
    pub fn start_ring(&mut self) {
        if !self.has_joined && !self.is_gateway {
            (self.has_joined, self.is_changed) = (true, true);
        }
    }

    /// The nodes that this one routes by. Some come twice.
    pub fn contacts(&self) -> impl Iterator<Item = &Peer> {
        self.near.iter().chain(&self.predecessor).chain(self.fingers.iter())
    }

    pub fn random_contact(&self, rng: &mut fastrand::Rng) -> Option<Contact> {
        let count = self.contacts().count();
        self.contacts().nth(rng.usize(..count.max(1))).map(|peer| peer.contact)
    }

    /// The powers whose points lie beyond the successor list, and before this node's own range.
    pub fn finger_powers(&self) -> Range<u8> {
        let Some(last) = self.successors.iter().take(UNBROKEN).next_back() else { return 0..0 };
        let bits = |id| u128::BITS - self.me.distance_to(id).leading_zeros();
        let end = self.range_start().map_or(u128::BITS, bits);
        bits(last.id()).max(u128::BITS - FINGERS_MAX) as u8..end as u8
    }

    pub fn depart(&mut self) {
        (self.is_gateway, self.is_changed) = (true, true);
        (self.predecessor, self.floor) = (None, None);
    }

    pub fn successor(&self) -> Option<&Peer> {
        self.successors.first()
    }

    /// Says whether the near successors have changed.
    pub fn cut_near(&mut self, replicas: u8) -> bool {
        let near = &self.successors[..Selection::near_len(replicas, UNBROKEN, &self.successors)];
        std::mem::replace(&mut self.near, near.to_vec()) != near
    }

    pub fn range_start(&self) -> Option<Id> {
        self.predecessor.as_ref().map(|peer| peer.id()).or(self.floor)
    }

    fn is_successor(&self, id: Id) -> bool {
        self.successor().is_some_and(|peer| peer.id() == id)
    }

    fn is_predecessor(&self, id: Id) -> bool {
        self.predecessor.as_ref().is_some_and(|peer| peer.id() == id)
    }

    /// Anyone is, for a node with no ring.
    pub fn is_next_to(&self, id: Id) -> bool {
        let is_candidate = self.candidate.as_ref().is_some_and(|(asked, ..)| asked.id() == id);
        self.successors.is_empty() || self.is_successor(id) || self.is_predecessor(id) || is_candidate
    }

    pub fn next_timer(&self) -> Time {
        let heartbeat = self.heartbeat.map_or(Time::NEVER, |(_, due)| due);
        self.candidate.as_ref().map_or(heartbeat, |(_, _, due)| heartbeat.min(*due))
    }

    /// Whether a node would be a closer successor than the present one.
    pub fn is_closer(&self, id: Id) -> bool {
        let me = self.me;
        is_between(id, me, self.successor().map_or(me, |peer| peer.id()))
    }

    pub fn neighbourhood_of(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        let me = self.me;
        let is_alone = self.successors.is_empty();
        if !self.is_member() || (is_alone && cx.now < self.settled_at) {
            return None;
        }
        let predecessor = if is_alone { me } else { self.range_start()? };
        let successors = || self.placement.clone();
        id.is_within(predecessor, me).then(|| Neighbourhood { predecessor, successors: successors() })
    }

    /// Works if the successor list goes all the way round without gaps.
    pub fn guess_in_small_ring(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        let list = self.lists_whole_ring().then_some(&self.successors)?;
        let owner = list.iter().position(|peer| id.is_within(cx.me.id(), peer.id()))?;
        let clockwise = list[owner..].iter().chain([&cx.me]).chain(&list[..owner]);
        let predecessor = list[..owner].last().unwrap_or(&cx.me).id();
        Some(Neighbourhood { predecessor, successors: Selection::of(cx.config.replicas, 0, clockwise).peers })
    }

    /// Whether the successors go all the way round.
    pub fn lists_whole_ring(&self) -> bool {
        let list = &self.successors;
        list.len() < UNBROKEN && list.last().is_some_and(|last| Some(last) == self.predecessor.as_ref())
    }

    /// Asks a node to be the successor, if it is closer than the present one.
    pub fn consider(&mut self, cx: &mut Context, peer: &Peer) {
        let (me, id) = (cx.me.id(), peer.id());
        let is_best = self.candidate.as_ref().is_none_or(|(asked, ..)| is_between(id, me, asked.id()));
        if is_best && self.is_closer(id) {
            self.candidate = Some((peer.clone(), cx.now, cx.now + cx.links.timeout_for(peer)));
            self.send_stabilize(cx, peer);
        }
    }

    fn send_stabilize(&self, cx: &mut Context, to: &Peer) {
        let is_successor = self.is_successor(to.id());
        let is_known = self.is_gateway || (is_successor && self.is_accepted);
        let stabilize = Stabilize {
            echo: self.echoes.at(cx.now),
            version: self.copied.filter(|_| is_successor && !self.has_gaps).map_or(0, |(_, version)| version),
            lonely: self.successors.iter().all(|peer| peer.id() == to.id()),
            guest: self.is_gateway,
            me: (!is_known).then(|| cx.me.clone()),
        };
        cx.send(&to.contact, OverlayMessage::Stabilize(stabilize));
    }

    fn send_heartbeat(&mut self, cx: &mut Context) {
        if let Some(successor) = self.successor().cloned() {
            self.send_stabilize(cx, &successor);
            self.heartbeat.get_or_insert((cx.now, cx.now + cx.links.timeout(successor.id())));
        }
    }

    fn state(&self, cx: &Context) -> State {
        State {
            echo: None,
            version: self.version,
            me: cx.me.clone(),
            predecessor: self.predecessor.clone(),
            successors: self.successors.clone(),
        }
    }

    /// Whether a heartbeat may be answered. If not, this node first looks for its place in the asker's ring.
    pub fn admits(&mut self, cx: &Context, signals: &mut Signals, from: &Sender, asked: &Stabilize) -> bool {
        // A lone node's empty list would spread backward through the asker's ring.
        let is_placed = self.has_joined && (!self.successors.is_empty() || asked.lonely);
        if !is_placed {
            // A gateway may know of no ring but this node, and would hold it back for ever.
            if !asked.guest {
                self.settled_at = cx.now + SETTLING;
            }
            signals.raise(Signal::Met(from.contact));
        }
        is_placed
    }

    pub fn answer_stabilize(
        &mut self,
        cx: &mut Context,
        signals: &mut Signals,
        from: &Sender,
        asked: &Stabilize,
    ) {
        let is_predecessor = self.is_predecessor(from.id());
        if is_predecessor {
            self.predecessor_heard = cx.now;
        }
        self.flush(cx, signals, Some(from.id()));
        if (is_predecessor || asked.guest) && asked.version == self.version {
            cx.send(&from.contact, OverlayMessage::Steady(asked.echo));
        } else {
            cx.send(&from.contact, OverlayMessage::State(State { echo: Some(asked.echo), ..self.state(cx) }));
        }
    }

    /// Takes a node that has asked to be the predecessor, if it is closer than the present one.
    pub fn rectify(&mut self, cx: &mut Context, signals: &mut Signals, peer: Peer) {
        let (me, id) = (cx.me.id(), peer.id());
        match self.predecessor.clone() {
            Some(old) if old.id() == id => {}
            Some(old) if !is_between(id, old.id(), me) => {
                let rival = self.pretender.as_ref().filter(|(_, asked)| cx.now - *asked < 2 * TICK);
                if rival.is_none_or(|(rival, _)| !is_between(rival.id(), id, me)) {
                    self.pretender = Some((peer, cx.now));
                }
                signals.raise(Signal::Silent(old, cx.now));
            }
            old => {
                if self.successors.is_empty() {
                    self.set_successors(cx, signals, std::slice::from_ref(&peer));
                }
                self.set_predecessor(cx, peer);
                if let Some(old) = old {
                    self.flush(cx, signals, Some(id));
                    cx.send(&old.contact, OverlayMessage::State(self.state(cx)));
                }
            }
        }
    }

    pub fn set_predecessor(&mut self, cx: &Context, peer: Peer) {
        self.floor = Some(peer.id());
        self.predecessor = Some(peer);
        self.predecessor_heard = cx.now;
        self.is_changed = true;
    }

    fn check_predecessor(&mut self, cx: &mut Context, signals: &mut Signals) {
        let heard = self.predecessor_heard;
        if let Some(peer) = self.predecessor.clone().filter(|_| cx.now - heard > PREDECESSOR_SILENCE) {
            signals.raise(Signal::Silent(peer.clone(), cx.now));
            // It may be alive and unaware of this node.
            if cx.now - heard > 3 * PREDECESSOR_SILENCE {
                cx.send(&peer.contact, OverlayMessage::State(self.state(cx)));
            }
        }
    }

    pub fn handle_steady(&mut self, from: &Sender) {
        if self.is_successor(from.id()) {
            self.heartbeat = None;
        }
    }

    pub fn note_state_from(&mut self, id: Id) {
        self.candidate.take_if(|(asked, ..)| asked.id() == id);
    }

    /// Whether a state is the successor's latest, or a closer node's answer.
    pub fn wants_state(&mut self, cx: &mut Context, sender: &Peer, state: &State) -> bool {
        let is_successor = self.is_successor(sender.id());
        if !is_successor && state.echo.is_none() {
            self.consider(cx, sender);
            return false;
        }
        if !is_successor && !self.is_closer(sender.id()) {
            return false;
        }
        if state.echo.is_some() {
            self.heartbeat = None;
        }
        let is_old = |(boot, version)| boot == sender.boot && state.version < version;
        !(is_successor && self.copied.is_some_and(is_old))
    }

    /// `live` is the sender and then the newest records of its successors, but for this node and the dead.
    pub fn adopt_state(&mut self, cx: &mut Context, signals: &mut Signals, live: &[Peer], state: &State) {
        let sender = &live[0];
        let displaced = self.successor().filter(|peer| peer.id() != sender.id()).cloned();
        self.replace_successors(cx, signals, live);
        self.copied = Some((sender.boot, state.version));
        self.has_gaps = state.successors.iter().filter(|peer| peer.id() != self.me).count() >= live.len();
        self.is_accepted = state.predecessor.as_ref() == Some(&cx.me);
        // Dropping the only pointer to a live node would undo a merge.
        if let Some(displaced) = displaced.filter(|peer| !live.contains(peer) && !self.is_gateway) {
            cx.send(&sender.contact, OverlayMessage::Introduce(displaced));
        }
    }

    /// Also greets the successor, if that is a new one.
    fn set_successors(&mut self, cx: &mut Context, signals: &mut Signals, clockwise: &[Peer]) {
        self.replace_successors(cx, signals, clockwise);
        if self.copied.is_none() && self.heartbeat.is_none() {
            self.send_heartbeat(cx);
        }
    }

    pub fn replace_successors<'a>(
        &mut self,
        cx: &mut Context,
        signals: &mut Signals,
        clockwise: impl IntoIterator<Item = &'a Peer>,
    ) {
        let (me, mut reached) = (cx.me.id(), 0);
        let one_lap = clockwise.into_iter().take_while(|peer| {
            let distance = me.distance_to(peer.id());
            std::mem::replace(&mut reached, distance) < distance
        });
        let list = Selection::of(cx.config.replicas, UNBROKEN, one_lap).peers;
        if list == self.successors {
            return;
        }
        let is_new_head = list.first().is_none_or(|head| !self.is_successor(head.id()));
        let was_alone = std::mem::replace(&mut self.successors, list).is_empty();
        self.is_changed |= self.cut_near(cx.config.replicas);
        self.is_far_changed = true;
        if is_new_head {
            (self.copied, self.heartbeat, self.is_accepted) = (None, None, false);
            signals.raise(Signal::NewSuccessor);
        }
        if was_alone {
            self.has_joined = true;
            signals.raise(Signal::EnteredRing);
        }
    }

    pub fn update_neighbour(&mut self, cx: &mut Context, signals: &mut Signals, new: &Peer) {
        self.fingers.update(new);
        if self.is_predecessor(new.id()) {
            self.predecessor = Some(new.clone());
            self.is_changed = true;
        }
        if let Some(index) = self.successors.iter().position(|peer| peer.id() == new.id()) {
            // Versions start again with each run.
            self.copied.take_if(|_| index == 0);
            let mut list = self.successors.clone();
            list[index] = new.clone();
            self.replace_successors(cx, signals, &list);
        }
    }

    pub fn drop_neighbour(&mut self, cx: &mut Context, signals: &mut Signals, id: Id, has_departed: bool) {
        self.fingers.remove(id);
        self.candidate.take_if(|(peer, ..)| peer.id() == id);
        self.pretender.take_if(|(peer, _)| peer.id() == id);
        let mut lost = self.predecessor.take_if(|peer| peer.id() == id);
        if lost.is_some() {
            self.is_changed = true;
            if let Some((peer, _)) = self.pretender.take().filter(|(_, at)| cx.now - *at < 2 * TICK) {
                self.set_predecessor(cx, peer);
            }
        }
        if let Some(index) = self.successors.iter().position(|peer| peer.id() == id) {
            let mut list = self.successors.clone();
            lost = Some(list.remove(index));
            if list.is_empty() {
                let others = self.contacts().filter(|peer| peer.id() != id);
                list.extend(others.min_by_key(|peer| cx.me.id().distance_to(peer.id())).cloned());
            }
            self.has_gaps = true;
            self.set_successors(cx, signals, &list);
        }
        if let Some(lost) = lost.filter(|_| !has_departed) {
            signals.raise(Signal::NeighbourLost(lost.contact));
        }
    }

    /// Makes a change known: to this node's own replication, and backward round the ring.
    /// `answering` is about to be sent the state anyway.
    pub fn flush(&mut self, cx: &mut Context, signals: &mut Signals, answering: Option<Id>) {
        let is_urgent = std::mem::take(&mut self.is_changed);
        if !std::mem::take(&mut self.is_far_changed) && !is_urgent {
            return;
        }
        self.cut_near(cx.config.replicas);
        let placement = Selection::of(cx.config.replicas, 0, once(&cx.me).chain(&self.successors));
        (self.placement, self.open_hosts) = (placement.peers, placement.open_hosts);
        self.has_gaps |= std::mem::replace(&mut self.replicas, cx.config.replicas) < cx.config.replicas;
        self.version += 1;
        signals.report(OverlayEvent::NeighboursChanged);
        // On an overloaded machine the next heartbeat's answer is soon enough for the far successors.
        let is_due = |peer: &&Peer| Some(peer.id()) != answering && (is_urgent || !cx.pace.is_slowed());
        if let Some(predecessor) = self.predecessor.as_ref().filter(is_due) {
            cx.send(&predecessor.contact, OverlayMessage::State(self.state(cx)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, signals: &mut Signals) {
        self.is_changed |= self.replicas != cx.config.replicas;
        self.send_heartbeat(cx);
        self.check_predecessor(cx, signals);
    }

    pub fn handle_timer(&mut self, cx: &mut Context, signals: &mut Signals) {
        if let Some((sent, _)) = self.heartbeat.take_if(|(_, due)| *due <= cx.now)
            && let Some(successor) = self.successor().cloned()
        {
            signals.raise(Signal::Silent(successor, sent));
        }
        if let Some((peer, sent, _)) = self.candidate.take_if(|(.., due)| *due <= cx.now) {
            signals.raise(Signal::Silent(peer, sent));
        }
    }
}
