//! What this node believes of the ring. Every record and death that it hears of goes through here, so that its
//! lists, its fingers and its table agree.

mod queries;

use super::absent::Absent;
use super::chord::{Chord, UNBROKEN};
use super::fingers::finger_target;
use super::members::{DEATH_LIFE, Evidence, Members};
use super::selection::Selection;
use super::signal::{OverlayEvent, Signal, Signals};
use super::table::Table;
use super::weather::Weather;
use crate::context::Context;
use crate::types::{Id, Peer, Sender, Time};
use crate::wire::ring::{OverlayMessage, State};

/// A node's neighbours are those within about so many places of it, either way round.
const NEIGHBOUR_PLACES: u128 = 48;
/// So many nodes have a few from every region.
const SAMPLE_LEN: usize = 192;
const UNLISTED_ABSENT_MAX: usize = 256;

#[derive(Clone)]
pub(crate) struct View {
    /// The same as the context's, for the calls that have no context.
    pub(super) me: Peer,
    pub(super) chord: Chord,
    pub(super) members: Members,
    pub(super) table: Table,
    /// It may list nodes that died while this one was held dead.
    pub(super) table_is_stale_until: Time,
    /// Neighbours that have gone, and that a capped table did not list. They are kept only to be reported.
    pub(super) unlisted_absent: Option<Absent>,
    pub(super) weather: Weather,
    pub(super) signals: Signals,
}

impl View {
    pub(super) fn new(cx: &mut Context, has_joined: bool) -> View {
        let mut table = Table::new(cx.me.id(), cx.config.table_capacity, cx.config.shared_ring.clone());
        if !table.can_tell_cuts() {
            table.begin_telling_strangers(cx.now);
        }
        View {
            me: cx.me.clone(),
            chord: Chord::new(cx, has_joined),
            members: Members::default(),
            table,
            table_is_stale_until: cx.now,
            unlisted_absent: None,
            weather: Weather::default(),
            signals: Signals::new(),
        }
    }

    /// Starts as if this node had long been on the shared ring, if it is listed there. Says whether it is.
    pub(super) fn assume_shared_ring(&mut self, cx: &Context) -> bool {
        let (me, chord) = (cx.me.id(), &mut self.chord);
        let table = cx.config.shared_ring.as_ref().map(|shared| Table::of_shared(me, shared));
        let Some(mut table) = table.filter(|table| table.get(me) == Some(&cx.me)) else { return false };
        chord.has_joined = true;
        chord.successors = Selection::of(cx.config.replicas, UNBROKEN, table.clockwise(me).skip(1)).peers;
        self.members.has_met_hidden = table.clockwise(me).take(SAMPLE_LEN).any(|peer| peer.is_hidden());
        if let Some(predecessor) = table.before(me).filter(|peer| peer.id() != me) {
            chord.set_predecessor(cx, predecessor.clone());
        }
        for power in chord.finger_powers() {
            if let Some(finger) = table.clockwise(finger_target(me, power)).next() {
                chord.fingers.set(power, finger.clone());
            }
        }
        table.set_capacity(cx.config.table_capacity);
        table.begin_telling_strangers(cx.now);
        self.table = table;
        true
    }

    pub(super) fn stand_alone(&mut self, cx: &Context) {
        self.chord.has_joined = true;
        self.table.insert(&cx.me, cx.now);
        (0..=u8::MAX).for_each(|shard| self.table.set_whole(shard, true));
        self.table.begin_telling_strangers(cx.now);
    }

    pub fn is_ring_large(&self, cx: &Context) -> bool {
        self.table.len().max(self.weather.size()) >= cx.config.tuning.large_ring_min
    }

    /// Whether a node's life is for its neighbours to judge, and not for this one.
    pub(super) fn is_stranger(&self, cx: &Context, id: Id) -> bool {
        self.is_ring_large(cx) && !self.is_neighbour(id)
    }

    pub(super) fn is_neighbour(&self, id: Id) -> bool {
        self.is_within_places(id, NEIGHBOUR_PLACES)
    }

    /// Whether that node may take itself for this one's neighbour, by a table that differs.
    pub(super) fn may_be_judged_by(&self, cx: &Context, id: Id) -> bool {
        !self.is_ring_large(cx) || self.is_within_places(id, 2 * NEIGHBOUR_PLACES)
    }

    /// By the mean gap between nodes, on which two nodes agree. Or with no live node between the two.
    fn is_within_places(&self, id: Id, places: u128) -> bool {
        let (me, size) = (self.me.id(), self.table.len().max(self.weather.size()).max(1));
        let is_in_gap_before = self.chord.range_start().is_some_and(|start| id.is_within(start, me));
        me.distance_to(id).min(id.distance_to(me)) / places <= u128::MAX / size as u128
            || self.chord.is_next_to(id)
            || self.chord.is_closer(id)
            || is_in_gap_before
    }

    /// For an answer from a peer that came at random, unlike the successor.
    pub(super) fn note_prediction_error(&self, cx: &mut Context, id: Id, asked: Time) {
        if let Some(peer) = self.record(id) {
            cx.links.note_prediction_error(peer, cx.pace.stretch(cx.now - asked));
        }
    }

    /// Takes in a record, and gives the newest one if that is of another node, and a live one.
    pub(super) fn absorb(&mut self, cx: &mut Context, peer: &Peer) -> Option<Peer> {
        self.reconcile(cx, peer, true)
    }

    /// Takes in the record of a node that is on the ring, and puts it in the table.
    pub(super) fn list(&mut self, cx: &mut Context, peer: &Peer) -> Option<Peer> {
        let newest = self.reconcile(cx, peer, self.members.get(peer.id()).is_some())?;
        self.table.insert(&newest, cx.now);
        Some(newest)
    }

    fn reconcile(&mut self, cx: &mut Context, peer: &Peer, is_kept: bool) -> Option<Peer> {
        let id = peer.id();
        self.members.has_met_hidden |= peer.is_hidden();
        if id == cx.me.id() {
            self.signals.raise(Signal::OwnRecord(peer.clone()));
            return None;
        }
        let known = self.record(id).cloned();
        let is_better = |known: &&Peer| known.incarnation < peer.incarnation || peer.restores(known);
        let newest = known.as_ref().filter(|known| !is_better(known)).unwrap_or(peer);
        if (newest.boot, newest.incarnation) == (peer.boot, peer.incarnation) && newest != peer {
            // One of the two is false. Only a new incarnation displaces it from wherever it has spread.
            cx.send(
                &peer.contact,
                OverlayMessage::Correct { record: None, held_dead: Some(peer.incarnation) },
            );
        }
        // A run that lost its disk starts low, and hears from nobody who knows it only at an old address.
        let is_rival = newest.boot != peer.boot
            && (newest.incarnation == peer.incarnation || newest.contact != peer.contact);
        if is_rival && self.members.ties_reported.is_new((id, peer.incarnation)) {
            // Neither run's record may ever displace the other's. Whichever is still there rises above both.
            self.members.note_rival(peer);
            let pairs = [(newest, peer), (peer, newest)];
            for (to, rival) in pairs.into_iter().filter(|(to, rival)| to.incarnation <= rival.incarnation) {
                cx.send(
                    &to.contact,
                    OverlayMessage::Correct { record: Some(rival.clone()), held_dead: None },
                );
            }
        }
        if is_kept {
            self.members.keep(newest, cx.now);
        }
        if self.members.is_dead(newest) {
            return None;
        }
        self.members.deaths.remove(&id);
        if let Some(old) = known.as_ref().filter(is_better) {
            self.supersede(cx, old, peer);
        }
        Some(newest.clone())
    }

    fn supersede(&mut self, cx: &mut Context, old: &Peer, new: &Peer) {
        if old.boot != new.boot {
            self.report_loss(cx, old.id());
            self.members.note_rival(old);
            // The record may be a late one of an earlier run. A run that is still there then rises above it.
            if old.contact != new.contact && cx.links.heard_within(old.id(), cx.now, DEATH_LIFE).is_some() {
                cx.send(&old.contact, OverlayMessage::Correct { record: Some(new.clone()), held_dead: None });
            }
        }
        if old != new {
            self.signals.raise(Signal::Settled(new.id()));
        }
        if self.table.get(new.id()).is_some() {
            self.table.insert(new, cx.now);
        }
        self.chord.update_neighbour(cx, &mut self.signals, new);
    }

    pub(super) fn declare_dead(&mut self, cx: &mut Context, id: Id, incarnation: u64, evidence: Evidence) {
        self.table.remove(id, cx.now);
        self.note_unlisted_absence(id, evidence, cx.now);
        if evidence == Evidence::Departed {
            self.table.absent.note_departure(id);
        }
        self.hold_dead(cx, id, incarnation, evidence);
    }

    pub(super) fn note_left(&mut self, id: Id) {
        self.unlisted_absent.iter_mut().chain([&mut self.table.absent]).for_each(|it| it.note_left(id));
    }

    fn note_unlisted_absence(&mut self, id: Id, evidence: Evidence, now: Time) {
        if !self.table.is_capped() || self.is_absent(id) {
            return;
        }
        let successor = self.record(id).filter(|_| self.is_successor(id)).cloned();
        let absent = self.unlisted_absent.get_or_insert_with(Absent::new);
        if let Some(peer) = successor.filter(|_| absent.remove(id) || absent.len() < UNLISTED_ABSENT_MAX) {
            absent.add(peer, now);
        }
        if evidence == Evidence::Departed {
            absent.note_departure(id);
        }
    }

    fn is_successor(&self, id: Id) -> bool {
        self.chord.successors.iter().any(|peer| peer.id() == id)
    }

    /// A stranger seldom shares a range with this node, so its loss can wait for the next round of timers.
    fn report_loss(&mut self, cx: &Context, id: Id) {
        if !self.is_stranger(cx, id) {
            self.signals.report(OverlayEvent::Lost);
        }
    }

    /// Has no more to do with a node, but leaves it in the table.
    pub(super) fn hold_dead(&mut self, cx: &mut Context, id: Id, incarnation: u64, evidence: Evidence) {
        if self.members.note_death(id, incarnation, evidence, cx.now) {
            self.report_loss(cx, id);
            self.signals.raise(Signal::Settled(id));
            cx.links.clear_detour(id);
            self.chord.drop_neighbour(cx, &mut self.signals, id, evidence == Evidence::Departed);
        }
    }

    /// Says whether the successor list is now a copy of that state's.
    pub(super) fn handle_state(&mut self, cx: &mut Context, from: &Sender, state: &State) -> bool {
        self.chord.note_state_from(from.id());
        let sender = self.absorb(cx, &state.me).filter(|peer| peer.boot == from.boot);
        let Some(sender) = sender.filter(|sender| self.chord.wants_state(cx, sender, state)) else {
            return false;
        };
        let mut live = vec![sender];
        live.extend(state.successors.iter().filter_map(|peer| self.absorb(cx, peer)));
        self.chord.adopt_state(cx, &mut self.signals, &live, state);
        if let Some(theirs) = state.predecessor.as_ref().and_then(|peer| self.absorb(cx, peer)) {
            self.chord.consider(cx, &theirs);
        }
        true
    }
}
