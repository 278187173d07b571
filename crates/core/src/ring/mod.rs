//! The Chord ring: who is alive, and who succeeds an ID. All of it is a hint; rosters give the right to answer.

mod broadcast;
mod chord;
mod fingers;
mod identity;
mod locator;
mod lookup;
mod members;
mod merge;
mod probe;
mod reach;
mod seats;
mod seen;
mod selection;
mod sync;
mod table;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use self::broadcast::Broadcast;
use self::chord::{Ring, SETTLING};
use self::fingers::Fingers;
use self::identity::Identity;
use self::locator::{LANDMARKS, Locator, Step};
use self::lookup::{Lookups, Purpose};
use self::members::Members;
use self::merge::Merge;
use self::probe::{PATIENCE, Probes};
use self::reach::Reach;
use self::sync::Sync;
use self::table::Table;
pub use self::table::{Directory, SharedRing};
use crate::context::Context;
use crate::placement::Sample;
use crate::types::{Contact, Id, Intake, Neighbourhood, Peer, PeerInfo, Sender, Span, Time, ms, secs};
use crate::wire::ring::{News, OverlayMessage, Stamp};

/// The heartbeat's period. All other periodic work rides on it, so an idle node has no other timer.
const TICK: Duration = ms(750);
const TICKS_PER_CLEANUP: u32 = 4;
const TICKS_PER_WIDENING: u32 = 20;
/// An echo older than this is taken for a replay.
const STAMP_LIFE: Duration = secs(10);

pub(crate) enum OverlayEvent {
    /// The end of [`Overlay::lookup`]: the successor's own word, or `None` after a few seconds of failure.
    Found { tag: u64, result: Option<Neighbourhood>, hops: u32 },
    /// A watched node has been found dead, or has restarted.
    Lost,
    /// This node's own neighbourhood has changed.
    NeighboursChanged,
}

pub(crate) struct Overlay {
    /// The same as the context's, for the calls that have no context.
    me: Peer,
    is_gateway: bool,
    /// Whether this node has ever had a ring, if only of itself.
    has_joined: bool,
    ring: Ring,
    fingers: Fingers,
    members: Members,
    identity: Identity,
    probes: Probes,
    lookups: Lookups,
    merge: Merge,
    table: Table,
    /// It may list nodes that died while this one was held dead.
    table_is_stale_until: Time,
    broadcast: Broadcast,
    sync: Sync,
    reach: Reach,
    locator: Locator,
    /// The successor that a newcomer will ask once it has its position.
    joining_at: Option<Peer>,
    events: VecDeque<OverlayEvent>,
    next_tick: Time,
    ticks: u32,
    /// Nothing but the tick and the heartbeat is due before this.
    wake: Time,
    /// Keeps this run's stamps apart from an earlier run's.
    stamp_offset: u32,
}

impl Overlay {
    /// `remembered` is what [`Overlay::poll_remembered`] last gave. A node is joined from the start
    /// only if it `may_stand_alone` (it holds ranges), and then still looks for its remembered peers.
    pub fn new(cx: &mut Context, remembered: Vec<Contact>, may_stand_alone: bool) -> Overlay {
        cx.links.position = cx.me.position();
        let mut overlay = Overlay {
            me: cx.me.clone(),
            is_gateway: cx.config.gateway,
            has_joined: may_stand_alone,
            ring: Ring::default(),
            fingers: Fingers::default(),
            members: Members::default(),
            identity: Identity::new(cx.now),
            probes: Probes::default(),
            lookups: Lookups::default(),
            merge: Merge::default(),
            table: Table::new(cx.me.id(), cx.config.table_capacity, cx.config.shared_ring.clone()),
            table_is_stale_until: cx.now,
            broadcast: Broadcast::default(),
            sync: Sync::default(),
            reach: Reach::default(),
            locator: Locator::new(cx),
            joining_at: None,
            events: VecDeque::new(),
            next_tick: cx.now + TICK * cx.rng.u32(1..=1000) / 1000,
            ticks: 0,
            wake: Time::NEVER,
            stamp_offset: cx.rng.u32(..),
        };
        if !remembered.is_empty() {
            overlay.ring.settled_at = cx.now + SETTLING;
        } else if overlay.is_member() {
            overlay.list_only_self(cx);
        }
        overlay.assume_shared_ring(cx);
        for contact in remembered {
            overlay.greet(cx, contact);
        }
        overlay.ring.is_changed = true;
        overlay.flush_ring(cx, None);
        overlay
    }

    pub fn add_seed(&mut self, cx: &mut Context, seed: Contact) {
        self.greet(cx, seed);
    }

    pub fn handle_message(&mut self, cx: &mut Context, from: &Sender, message: OverlayMessage) {
        if from.contact.key == cx.me.contact.key {
            return self.identity.handle_own_key(cx, from, message);
        }
        if !matches!(message, OverlayMessage::Correct { .. } | OverlayMessage::Tell(_)) {
            self.correct(cx, from);
        }
        match message {
            OverlayMessage::Ping(stamp) => self.send_pong(cx, from, stamp),
            OverlayMessage::Pong(stamp, peer, role) => self.handle_pong(cx, from, stamp, peer, role),
            OverlayMessage::Stabilize(asked) => self.handle_stabilize(cx, from, asked),
            OverlayMessage::Steady(stamp) => {
                if self.note_answer(cx, from, stamp) {
                    self.handle_steady(from);
                }
            }
            OverlayMessage::State(state) => {
                if state.stamp.is_none_or(|stamp| self.note_answer(cx, from, stamp)) {
                    self.handle_state(cx, from, state);
                }
            }
            OverlayMessage::Lookup(number, query) => self.handle_lookup(cx, from, number, query),
            OverlayMessage::Taken(number, is_taken) => self.handle_taken(cx, from, number, is_taken),
            OverlayMessage::Found { serial, hops, result } => self.handle_found(cx, serial, hops, result),
            OverlayMessage::Check(stamp, peer) => self.handle_check(cx, from, stamp, &peer),
            OverlayMessage::Report(stamp, id, record) => self.handle_report(cx, from, stamp, id, record),
            OverlayMessage::Correct { record, buried } => self.handle_correct(cx, from, record, buried),
            OverlayMessage::Tell(news) => self.hear_news(cx, &news),
            OverlayMessage::Introduce(peer) => {
                if let Some(peer) = self.absorb(cx, &peer) {
                    self.introduce(cx, &peer);
                }
            }
            OverlayMessage::Meet(contact) => self.locate(cx, contact),
            OverlayMessage::Twin(_) => {}
            OverlayMessage::Spread(number, spread) => self.handle_spread(cx, from, number, spread),
            OverlayMessage::Spreading(number, is_taken) => self.handle_spreading(cx, from, number, is_taken),
            OverlayMessage::Compare(sums) => self.handle_compare(cx, from, &sums),
            OverlayMessage::Sums(group, sums) => self.handle_sums(cx, from, group, &sums),
            OverlayMessage::Pull(pull) => self.handle_pull(cx, from, pull),
            OverlayMessage::Part { serial, records, peers } => {
                self.handle_part(cx, from, serial, records, &peers)
            }
            OverlayMessage::Pulled(pulled) => self.handle_pulled(cx, pulled),
        }
        self.flush_ring(cx, None);
    }

    pub fn handle_timer(&mut self, cx: &mut Context) {
        let due = self.next_timer();
        if cx.now < due {
            return;
        }
        self.probes.note_lateness(cx.now - due, cx.now);
        if cx.now - due > PATIENCE {
            // It has been away for long enough to be buried, and even forgotten.
            self.note_burial(cx);
        }
        self.handle_ring_timer(cx);
        self.handle_locator_timer(cx);
        if cx.now >= self.next_tick {
            self.tick(cx);
        }
        if cx.now >= self.wake {
            self.handle_lookup_timer(cx);
            self.handle_probe_timer(cx);
            self.handle_broadcast_timer(cx);
            if self.sync.next_timer() <= cx.now {
                self.start_pulls(cx);
            }
            let spreading = self.broadcast.next_timer().min(self.sync.next_timer());
            self.wake = self.lookups.next_timer().min(self.probes.next_timer()).min(spreading);
        }
        self.flush_ring(cx, None);
    }

    pub fn next_timer(&self) -> Time {
        self.next_tick.min(self.wake).min(self.ring.next_timer()).min(self.locator.next_timer())
    }

    pub fn poll_event(&mut self) -> Option<OverlayEvent> {
        self.events.pop_front()
    }

    /// Peers to keep on disk for the next start, when they have changed enough to be worth a write.
    pub fn poll_remembered(&mut self) -> Option<Vec<Contact>> {
        self.merge.to_remember.take()
    }

    /// Whether lookups can be made.
    pub fn is_joined(&self) -> bool {
        self.is_member() || self.ring.successor().is_some()
    }

    pub fn predecessor(&self) -> Option<Peer> {
        self.ring.predecessor.clone()
    }

    pub fn successors(&self) -> Vec<Peer> {
        self.ring.successors.clone()
    }

    /// Every live peer that this node knows of, in ID order.
    pub fn known_peers(&self) -> Vec<Peer> {
        let mut peers = self.unlisted_peers();
        peers.extend(self.table.within(Span::ALL).flatten().cloned());
        peers.sort_by_key(|peer| peer.id());
        peers
    }

    pub fn known_peer_count(&self) -> usize {
        self.table.len() + self.unlisted_peers().len()
    }

    /// First-hand, if this node is the ID's successor. Cheap.
    pub fn own_neighbourhood(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        self.neighbourhood_of(cx, id)
    }

    /// From memory, if this node believes that it knows every node there. Called for each request.
    pub fn guess(&self, cx: &Context, id: Id) -> Option<Neighbourhood> {
        self.neighbourhood_of(cx, id).or_else(|| self.guess_in_small_ring(cx, id)).or_else(|| {
            let table = Some(&self.table).filter(|_| !self.reach.is_cut_off())?;
            table.neighbourhood(id, cx.config.replicas, self.ring.open_hosts)
        })
    }

    /// Asks the ID's successor, retrying round dead hops. `by_fingers` forbids the table.
    pub fn lookup(&mut self, cx: &mut Context, tag: u64, id: Id, by_fingers: bool) {
        self.start_lookup(cx, Purpose::Caller { tag, by_fingers }, id, None);
        self.flush_ring(cx, None);
    }

    /// The newest record of a live node, if there is one.
    pub fn peer(&self, id: Id) -> Option<&Peer> {
        if id == self.me.id() {
            return self.is_member().then_some(&self.me);
        }
        self.record(id).filter(|_| !self.members.graves.contains_key(&id))
    }

    /// Whether news of a node's death would reach this one. A record that was only met in passing can outlive its node.
    pub fn is_watching(&self, id: Id, now: Time) -> bool {
        let mut neighbours = self.ring.successors.iter().chain(&self.ring.predecessor);
        now >= self.table_is_stale_until
            && self.table.clockwise(id).next().is_some_and(|peer| peer.id() == id)
            || neighbours.any(|peer| peer.id() == id)
    }

    /// Takes in a record heard of elsewhere, or met first-hand. The higher incarnation wins.
    pub fn learn(&mut self, cx: &mut Context, peer: &Peer) {
        self.absorb(cx, peer);
        self.flush_ring(cx, None);
    }

    /// Says that a node has failed to answer, which may start a probe. Cheap to repeat. The node may be
    /// a stranger. If only the direct path is at fault, the probe ends by setting a detour.
    pub fn suspect(&mut self, cx: &mut Context, peer: &Peer) {
        match self.absorb(cx, peer) {
            Some(peer) => self.probe(cx, &peer, cx.now),
            None => self.visit_grave(cx, peer.id()),
        }
        self.flush_ring(cx, None);
    }

    /// Since when a node has been known dead, on the first-hand evidence of more than one peer
    /// (or of this one, if there is no other to ask), or on its own word.
    pub fn dead_since(&self, id: Id) -> Option<Time> {
        self.members.graves.get(&id).map(|grave| grave.since)
    }

    /// Changes this node's record, raises its incarnation even if nothing else differs, and spreads it.
    pub fn republish(&mut self, cx: &mut Context, addr: SocketAddr, intake: Intake) {
        let contact = Contact { addr, ..cx.me.contact };
        let incarnation = cx.me.incarnation.saturating_add(1);
        self.publish(cx, PeerInfo { contact, intake, incarnation, ..(*cx.me).clone() });
        self.flush_ring(cx, None);
    }

    /// Tells the ring that this node is gone. From here on it acts as a gateway.
    pub fn depart(&mut self, cx: &mut Context) {
        if self.is_member() {
            self.announce(cx, self.own_departure());
        }
        self.is_gateway = true;
        (self.ring.predecessor, self.ring.floor) = (None, None);
        self.ring.is_changed = true;
        self.flush_ring(cx, None);
    }

    /// The news of [`Overlay::depart`], for a node that may have missed it.
    pub fn farewell(&self) -> OverlayMessage {
        OverlayMessage::Tell(self.own_departure())
    }

    fn own_departure(&self) -> News {
        News::Dead { id: self.me.id(), incarnation: self.me.incarnation, departed: true }
    }

    /// Undoes [`Overlay::depart`].
    pub fn come_back(&mut self, cx: &mut Context) {
        (self.is_gateway, self.ring.is_accepted) = (cx.config.gateway, false);
        self.republish(cx, cx.me.contact.addr, cx.me.intake);
    }

    fn is_member(&self) -> bool {
        self.has_joined && !self.is_gateway
    }

    /// The nodes that this one routes by. Some come twice.
    fn contacts(&self) -> impl Iterator<Item = &Peer> {
        self.ring.near.iter().chain(&self.ring.predecessor).chain(self.fingers.iter())
    }

    /// The live nodes known here that the table lacks.
    fn unlisted_peers(&self) -> Vec<Peer> {
        let known = self.contacts().chain(&self.ring.successors).chain(self.is_member().then_some(&self.me));
        let mut peers: Vec<Peer> =
            known.filter(|peer| self.table.get(peer.id()).is_none()).cloned().collect();
        peers.sort_by_key(|peer| peer.id());
        peers.dedup_by_key(|peer| peer.id());
        peers
    }

    fn random_contact(&self, cx: &mut Context) -> Option<Peer> {
        let count = self.contacts().count();
        self.contacts().nth(cx.rng.usize(..count.max(1))).cloned()
    }

    /// Makes known a change that this node has seen first-hand.
    fn announce(&mut self, cx: &mut Context, news: News) {
        for peer in self.ring.near.iter().chain(&self.ring.predecessor) {
            cx.send(&peer.contact, OverlayMessage::Tell(news.clone()));
        }
        if self.table.is_enabled() {
            match &news {
                News::Alive(peer) => self.table.insert(peer, cx.now),
                News::Dead { id, .. } => self.table.remove(*id, cx.now),
            }
            if !(self.reach.is_cut_off() && matches!(news, News::Dead { departed: false, .. })) {
                self.broadcast(cx, 0, [news]);
            }
        }
    }

    fn tick(&mut self, cx: &mut Context) {
        self.next_tick = cx.now + TICK;
        self.ticks = self.ticks.wrapping_add(1);
        self.probes.tick(cx.now);
        self.tick_identity(cx);
        self.tick_ring(cx);
        self.tick_fingers(cx);
        self.tick_merge(cx);
        self.tick_reach(cx);
        self.review_position(cx);
        if self.broadcast.tick(cx.now) {
            self.sync.hasten();
        }
        if self.table.is_enabled() {
            self.tick_sync(cx);
        }
        if self.ticks.is_multiple_of(TICKS_PER_WIDENING) {
            self.table.widen();
        }
        if self.ticks.is_multiple_of(TICKS_PER_CLEANUP) {
            self.members.expire(cx.now);
            self.lookups.seen.age();
            self.broadcast.seen.age();
        }
    }

    fn review_position(&mut self, cx: &mut Context) {
        // The node with the lowest ID most likely makes the start, and all others wait for it.
        let is_lowest = self.ring.predecessor.as_ref().is_some_and(|peer| peer.id() > cx.me.id());
        let ring_size = if is_lowest && cx.me.position().is_none() { 0 } else { self.table.len() };
        let is_calm = !cx.pace.is_slowed() && !self.broadcast.is_storming() && !self.reach.is_cut_off();
        if self.ring.successors.is_empty() || !is_calm || !self.locator.take_review(cx, ring_size) {
            return;
        }
        let sample = |(id, took): (Id, Duration)| {
            Some(Sample { landmark: self.peer(id)?.position()?, round_trip_ms: took.as_secs_f32() * 1000.0 })
        };
        let measured: Vec<Sample> =
            cx.links.shortest_round_trips().filter_map(sample).take(LANDMARKS).collect();
        if !Locator::is_in_doubt(cx, &measured, self.known_peer_count()) {
            return;
        }
        let peers = self.known_peers();
        let others = || peers.iter().filter(|peer| peer.id() != self.me.id());
        let mut landmarks = cx.rng.choose_multiple(others().filter(|it| it.position().is_some()), LANDMARKS);
        let is_first = peers.iter().find(|peer| peer.profile.is_some()).is_some_and(|peer| cx.is_me(peer));
        if landmarks.is_empty() && is_first && peers.len() > cx.config.replicas.into() {
            landmarks = cx.rng.choose_multiple(others(), LANDMARKS);
        }
        if !landmarks.is_empty() {
            self.locator.survey(cx, landmarks.into_iter().cloned().collect());
        }
    }

    fn handle_locator_timer(&mut self, cx: &mut Context) {
        match self.locator.handle_timer(cx) {
            Some(Step::Ping(landmarks)) => landmarks.iter().for_each(|landmark| self.ping(cx, landmark)),
            Some(Step::Done(position)) => {
                if let Some(position) = position {
                    let mut me =
                        PeerInfo { incarnation: cx.me.incarnation.saturating_add(1), ..(*cx.me).clone() };
                    me.set_position(position);
                    cx.links.position = Some(position);
                    self.publish(cx, me);
                }
                if let Some(successor) = self.joining_at.take() {
                    self.consider(cx, &successor);
                }
            }
            None => {}
        }
    }

    /// For the peers that come at random, unlike the successor.
    fn note_prediction_error(&self, cx: &mut Context, id: Id, asked: Time) {
        if let Some(peer) = self.record(id) {
            cx.links.note_prediction_error(peer, cx.pace.stretch(cx.now - asked));
        }
    }

    fn stamp(&self, now: Time) -> Stamp {
        Stamp((now.0 as u32).wrapping_add(self.stamp_offset))
    }

    /// When this node made a stamp, if it did so lately.
    fn stamp_time(&self, stamp: Stamp, now: Time) -> Option<Time> {
        let age = self.stamp(now).0.wrapping_sub(stamp.0).into();
        now.0.checked_sub(age).map(Time).filter(|made| now - *made < STAMP_LIFE)
    }
}
