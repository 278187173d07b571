//! Successor list and predecessor, kept by Chord's stabilization with Zave's corrections.
//!
//! A node's list is always its successor followed by that node's own list, so a stale entry can't
//! outlive the node before it noticing. A closer successor is adopted only once it has answered.

use std::iter::once;
use std::time::Duration;

use super::members::Evidence;
use super::selection::Selection;
use super::{Neighbourhood, Overlay, OverlayEvent, TICK};
use crate::context::Context;
use crate::types::{Boot, Id, Peer, Sender, Time, ms, secs};
use crate::wire::ring::{OverlayMessage, Stabilize, State};

/// So many successors are listed without gaps.
pub(super) const UNBROKEN: usize = 8;
const PREDECESSOR_SILENCE: Duration = ms(1100);
/// How long a lone node that has reason to expect a ring holds back from claiming the whole of it.
pub(super) const SETTLING: Duration = secs(1);

#[derive(Default)]
pub(super) struct Ring {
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

impl Ring {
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
}

pub(super) fn is_between(id: Id, start: Id, end: Id) -> bool {
    id != end && id.is_within(start, end)
}

impl Overlay {
    /// Whether a node would be a closer successor than the present one.
    pub(super) fn is_closer(&self, id: Id) -> bool {
        let me = self.me.id();
        is_between(id, me, self.ring.successor().map_or(me, |peer| peer.id()))
    }

    pub(super) fn neighbourhood_of(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        let me = self.me.id();
        let is_alone = self.ring.successors.is_empty();
        if !self.is_member() || (is_alone && cx.now < self.ring.settled_at) {
            return None;
        }
        let predecessor = if is_alone { me } else { self.ring.range_start()? };
        let successors = || self.ring.placement.clone();
        id.is_within(predecessor, me).then(|| Neighbourhood { predecessor, successors: successors() })
    }

    /// Works if the successor list goes all the way round without gaps.
    pub(super) fn guess_in_small_ring(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        let list = &self.ring.successors;
        if list.len() >= UNBROKEN || list.last()? != self.ring.predecessor.as_ref()? {
            return None;
        }
        let owner = list.iter().position(|peer| id.is_within(cx.me.id(), peer.id()))?;
        let clockwise = list[owner..].iter().chain([&cx.me]).chain(&list[..owner]);
        let predecessor = list[..owner].last().unwrap_or(&cx.me).id();
        Some(Neighbourhood { predecessor, successors: Selection::of(cx.config.replicas, 0, clockwise).peers })
    }

    /// Asks a node to be the successor, if it is closer than the present one.
    pub(super) fn consider(&mut self, cx: &mut Context, peer: &Peer) {
        let (me, id) = (cx.me.id(), peer.id());
        let is_best = self.ring.candidate.as_ref().is_none_or(|(asked, ..)| is_between(id, me, asked.id()));
        if is_best && self.is_closer(id) {
            self.ring.candidate = Some((peer.clone(), cx.now, cx.now + cx.links.timeout_for(peer)));
            self.send_stabilize(cx, peer);
        }
    }

    fn send_stabilize(&self, cx: &mut Context, to: &Peer) {
        let is_successor = self.ring.is_successor(to.id());
        let is_known = self.is_gateway || (is_successor && self.ring.is_accepted);
        let stabilize = Stabilize {
            stamp: self.stamp(cx.now),
            version: self
                .ring
                .copied
                .filter(|_| is_successor && !self.ring.has_gaps)
                .map_or(0, |(_, version)| version),
            lonely: self.ring.successors.iter().all(|peer| peer.id() == to.id()),
            guest: self.is_gateway,
            me: (!is_known).then(|| cx.me.clone()),
        };
        cx.send(&to.contact, OverlayMessage::Stabilize(stabilize));
    }

    fn send_heartbeat(&mut self, cx: &mut Context) {
        if let Some(successor) = self.ring.successor().cloned() {
            self.send_stabilize(cx, &successor);
            self.ring.heartbeat.get_or_insert((cx.now, cx.now + cx.links.timeout(successor.id())));
        }
    }

    fn state(&self) -> State {
        State {
            stamp: None,
            version: self.ring.version,
            me: self.me.clone(),
            predecessor: self.ring.predecessor.clone(),
            successors: self.ring.successors.clone(),
        }
    }

    pub(super) fn handle_stabilize(&mut self, cx: &mut Context, from: &Sender, asked: Stabilize) {
        if self.is_gateway {
            return self.send_pong(cx, from, asked.stamp);
        }
        // A lone node's empty list would spread backward through the asker's ring: find a place there first.
        if !self.has_joined || (self.ring.successors.is_empty() && !asked.lonely) {
            self.ring.settled_at = cx.now + SETTLING;
            return self.locate(cx, from.contact);
        }
        if let Some(peer) = asked.me.and_then(|peer| self.absorb(cx, &peer)) {
            self.rectify(cx, peer);
        }
        if asked.guest {
            self.broadcast.note_guest(from.contact, cx.now);
        }
        let is_predecessor = self.ring.is_predecessor(from.id());
        if is_predecessor {
            self.ring.predecessor_heard = cx.now;
        }
        self.flush_ring(cx, Some(from.id()));
        if (is_predecessor || asked.guest) && asked.version == self.ring.version {
            cx.send(&from.contact, OverlayMessage::Steady(asked.stamp));
        } else {
            cx.send(&from.contact, OverlayMessage::State(State { stamp: Some(asked.stamp), ..self.state() }));
        }
    }

    fn rectify(&mut self, cx: &mut Context, peer: Peer) {
        let (me, id) = (cx.me.id(), peer.id());
        match self.ring.predecessor.clone() {
            Some(old) if old.id() == id => {}
            Some(old) if !is_between(id, old.id(), me) => {
                let rival = self.ring.pretender.as_ref().filter(|(_, asked)| cx.now - *asked < 2 * TICK);
                if rival.is_none_or(|(rival, _)| !is_between(rival.id(), id, me)) {
                    self.ring.pretender = Some((peer, cx.now));
                }
                self.probe(cx, &old, cx.now);
            }
            old => {
                if self.ring.successors.is_empty() {
                    self.set_successors(cx, std::slice::from_ref(&peer));
                }
                self.set_predecessor(cx, peer);
                if let Some(old) = old {
                    self.flush_ring(cx, Some(id));
                    cx.send(&old.contact, OverlayMessage::State(self.state()));
                }
            }
        }
    }

    pub(super) fn set_predecessor(&mut self, cx: &Context, peer: Peer) {
        self.ring.floor = Some(peer.id());
        self.ring.predecessor = Some(peer);
        self.ring.predecessor_heard = cx.now;
        self.ring.is_changed = true;
    }

    fn check_predecessor(&mut self, cx: &mut Context) {
        let heard = self.ring.predecessor_heard;
        if let Some(peer) = self.ring.predecessor.clone().filter(|_| cx.now - heard > PREDECESSOR_SILENCE) {
            self.probe(cx, &peer, cx.now);
            // It may be alive and unaware of this node.
            if cx.now - heard > 3 * PREDECESSOR_SILENCE {
                cx.send(&peer.contact, OverlayMessage::State(self.state()));
            }
        }
    }

    pub(super) fn handle_steady(&mut self, from: &Sender) {
        if self.ring.is_successor(from.id()) {
            self.ring.heartbeat = None;
        }
    }

    pub(super) fn handle_state(&mut self, cx: &mut Context, from: &Sender, state: State) {
        self.ring.candidate.take_if(|(asked, ..)| asked.id() == from.id());
        let Some(sender) = self.absorb(cx, &state.me).filter(|peer| peer.boot == from.boot) else { return };
        let was_successor = self.ring.is_successor(sender.id());
        if !was_successor && state.stamp.is_none() {
            return self.consider(cx, &sender);
        }
        if !was_successor && !self.is_closer(sender.id()) {
            return;
        }
        if state.stamp.is_some() {
            self.ring.heartbeat = None;
        }
        let is_old = |(boot, version)| boot == from.boot && state.version < version;
        if was_successor && self.ring.copied.is_some_and(is_old) {
            return;
        }
        let displaced = self.ring.successor().filter(|_| !was_successor).cloned();
        let mut list = vec![sender.clone()];
        list.extend(state.successors.iter().filter_map(|peer| self.absorb(cx, peer)));
        self.replace_successors(cx, &list);
        self.ring.copied = Some((from.boot, state.version));
        self.ring.has_gaps =
            state.successors.iter().filter(|peer| peer.id() != cx.me.id()).count() >= list.len();
        for peer in state.successors.iter().chain(&state.predecessor) {
            if self.members.is_buried(peer) {
                self.visit_grave(cx, peer.id());
            }
        }
        self.ring.is_accepted = state.predecessor.as_ref() == Some(&cx.me);
        if let Some(theirs) = state.predecessor.and_then(|peer| self.absorb(cx, &peer)) {
            self.consider(cx, &theirs);
        }
        // Dropping the only pointer to a live node would undo a merge.
        if let Some(displaced) = displaced.filter(|peer| !list.contains(peer) && !self.is_gateway) {
            cx.send(&sender.contact, OverlayMessage::Introduce(displaced));
        }
    }

    /// Also greets the successor, if that is a new one.
    fn set_successors(&mut self, cx: &mut Context, clockwise: &[Peer]) {
        self.replace_successors(cx, clockwise);
        if self.ring.copied.is_none() && self.ring.heartbeat.is_none() {
            self.send_heartbeat(cx);
        }
    }

    pub(super) fn replace_successors<'a>(
        &mut self,
        cx: &mut Context,
        clockwise: impl IntoIterator<Item = &'a Peer>,
    ) {
        let (me, mut reached) = (cx.me.id(), 0);
        let one_lap = clockwise.into_iter().take_while(|peer| {
            let distance = me.distance_to(peer.id());
            std::mem::replace(&mut reached, distance) < distance
        });
        let list = Selection::of(cx.config.replicas, UNBROKEN, one_lap).peers;
        if list == self.ring.successors {
            return;
        }
        let is_new_head = list.first().is_none_or(|head| !self.ring.is_successor(head.id()));
        let was_alone = std::mem::replace(&mut self.ring.successors, list).is_empty();
        self.ring.is_changed |= self.ring.cut_near(cx.config.replicas);
        self.ring.is_far_changed = true;
        if is_new_head {
            (self.ring.copied, self.ring.heartbeat, self.ring.is_accepted) = (None, None, false);
            self.merge.hasten_check(cx.now);
        }
        if was_alone {
            self.enter_ring(cx);
        }
    }

    pub(super) fn update_neighbour(&mut self, cx: &mut Context, new: &Peer) {
        if self.ring.is_predecessor(new.id()) {
            self.ring.predecessor = Some(new.clone());
            self.ring.is_changed = true;
        }
        if let Some(index) = self.ring.successors.iter().position(|peer| peer.id() == new.id()) {
            // Versions start again with each run.
            self.ring.copied.take_if(|_| index == 0);
            let mut list = self.ring.successors.clone();
            list[index] = new.clone();
            self.replace_successors(cx, &list);
        }
    }

    pub(super) fn drop_neighbour(&mut self, cx: &mut Context, id: Id, evidence: Evidence) {
        self.ring.candidate.take_if(|(peer, ..)| peer.id() == id);
        self.ring.pretender.take_if(|(peer, _)| peer.id() == id);
        let mut lost = self.ring.predecessor.take_if(|peer| peer.id() == id);
        if lost.is_some() {
            self.ring.is_changed = true;
            if let Some((peer, _)) = self.ring.pretender.take().filter(|(_, at)| cx.now - *at < 2 * TICK) {
                self.set_predecessor(cx, peer);
            }
        }
        if let Some(index) = self.ring.successors.iter().position(|peer| peer.id() == id) {
            let mut list = self.ring.successors.clone();
            lost = Some(list.remove(index));
            if list.is_empty() {
                let others = self.contacts().filter(|peer| peer.id() != id);
                list.extend(others.min_by_key(|peer| cx.me.id().distance_to(peer.id())).cloned());
            }
            self.ring.has_gaps = true;
            self.set_successors(cx, &list);
        }
        if let Some(lost) = lost.filter(|_| evidence != Evidence::Departed) {
            self.merge.add_stray(cx, lost.contact);
        }
    }

    /// Makes a change known: to this node's own replication, and backward round the ring.
    /// `answering` is about to be sent the state anyway.
    pub(super) fn flush_ring(&mut self, cx: &mut Context, answering: Option<Id>) {
        let is_urgent = std::mem::take(&mut self.ring.is_changed);
        if !std::mem::take(&mut self.ring.is_far_changed) && !is_urgent {
            return;
        }
        self.ring.cut_near(cx.config.replicas);
        let placement = Selection::of(cx.config.replicas, 0, once(&cx.me).chain(&self.ring.successors));
        (self.ring.placement, self.ring.open_hosts) = (placement.peers, placement.open_hosts);
        self.ring.has_gaps |=
            std::mem::replace(&mut self.ring.replicas, cx.config.replicas) < cx.config.replicas;
        self.ring.version += 1;
        self.events.push_back(OverlayEvent::NeighboursChanged);
        // On an overloaded machine the next heartbeat's answer is soon enough for the far successors.
        let is_due = |peer: &&Peer| Some(peer.id()) != answering && (is_urgent || !cx.pace.is_slowed());
        if let Some(predecessor) = self.ring.predecessor.as_ref().filter(is_due) {
            cx.send(&predecessor.contact, OverlayMessage::State(self.state()));
        }
    }

    pub(super) fn tick_ring(&mut self, cx: &mut Context) {
        self.ring.is_changed |= self.ring.replicas != cx.config.replicas;
        self.send_heartbeat(cx);
        self.check_predecessor(cx);
    }

    pub(super) fn handle_ring_timer(&mut self, cx: &mut Context) {
        if let Some((sent, _)) = self.ring.heartbeat.take_if(|(_, due)| *due <= cx.now)
            && let Some(successor) = self.ring.successor().cloned()
        {
            self.probe(cx, &successor, sent);
        }
        if let Some((peer, sent, _)) = self.ring.candidate.take_if(|(.., due)| *due <= cx.now) {
            self.probe(cx, &peer, sent);
        }
    }
}
