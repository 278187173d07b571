//! How a node finds out that it was paused, among nodes of 0.3.0, which neither keep the ring's clock nor check a date.
//!
//! Each tells its own clock when asked, so each serves as a *stopwatch*: its readings are carried on from a time when
//! it agreed with this node. A write goes to such an owner by a reading of its clock, which would give it its whole
//! time again after a pause. So every reading is held until a later poll, of the owner's fellows too, has counted the
//! time missed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::ring::Overlay;
use crate::rules::lateness::LEAD_UNHEEDED_MICROS;
use crate::types::{Features, Id, Peer, Sender, Span, kept, least_elsewhere, ms, secs};
use crate::wire::{Outcome, RingTime, Submit, ToEntry, ToOwner};

/// So many successors are read in each poll. With the node itself, two of them outvote one wild clock.
const REGULARS: usize = 3;
/// So many more are read in turn, before they have drifted far.
const IN_TURN: usize = 3;
/// How much of the table each poll searches for nodes of 0.3.0, if it knows of some and if not.
const SEARCHED: usize = 256;
const SEARCHED_IDLY: usize = 8;
const SEARCH_INTERVAL: Duration = ms(250);
/// By then, a new run knows which nodes there are.
pub(super) const TABLE_TIME: Duration = secs(10);
const HELD_MAX: usize = 4096;

#[derive(Clone, Debug)]
pub struct Stopwatch {
    peer: Peer,
    /// The ring's time less its reading. It wraps.
    offset: u64,
    /// It has kept time with this node for the whole life of any write that arrives from then on.
    vouches_from: RealTime,
    /// Its first reading was so long on its way that the next could find it off, so it is started once more.
    is_rough: bool,
}

#[derive(Default)]
pub(super) struct Stopwatches {
    /// In ID order.
    pub all: Vec<Stopwatch>,
    /// The last poll's questions, by their serials.
    asked: BTreeMap<u64, (Peer, RealTime)>,
    /// When the youngest began to vouch, with the time missed added.
    pub all_vouch_from: RealTime,
    search_from: Id,
    search_at: RealTime,
    turn_from: Id,
    unknown_go_at: RealTime,
    held: Vec<(RealTime, Sender, ToEntry)>,
}

impl Stopwatches {
    /// A pause often ends its run, and the next has the same writes to date.
    pub fn resume(&mut self, all: Vec<Stopwatch>, now: RealTime) {
        (self.all, self.unknown_go_at) = (all, now + TABLE_TIME);
        // Those times were on the earlier run's clock.
        for watch in self.all.iter_mut().filter(|it| it.vouches_from > RealTime::default()) {
            (watch.vouches_from, self.all_vouch_from) = (now + ms(1), now + ms(1));
        }
    }

    fn place(&self, id: Id) -> Result<usize, usize> {
        self.all.binary_search_by_key(&id, |it| it.peer.id())
    }

    fn of(&self, peer: &Peer) -> Option<&Stopwatch> {
        Some(&self.all[self.place(peer.id()).ok()?]).filter(|it| it.peer.boot == peer.boot)
    }

    fn running(&self, cx: &Context, peer: &Peer) -> Option<&Stopwatch> {
        self.of(peer).filter(|it| !it.is_rough || cx.ring_clock.is_open())
    }

    fn is_needed_by(&self, cx: &Context, peer: &Peer) -> bool {
        !peer.supports(Features::RING_CLOCK) && !cx.is_me(peer) && self.running(cx, peer).is_none()
    }

    /// Whether every live node of 0.3.0 that is known has one.
    pub fn are_all_running(&self, cx: &Context, ring: &Overlay) -> bool {
        !ring.listed_within(Span::ALL).chain(&ring.successors()).any(|peer| self.is_needed_by(cx, peer))
    }

    /// Keeps only those of some nodes. The others must be started again.
    pub fn keep(&mut self, is_kept: impl Fn(Id) -> bool) {
        self.all.retain(|it| is_kept(it.peer.id()));
    }

    /// Some nodes of 0.3.0 that have none yet.
    pub fn unstarted(&mut self, cx: &Context, ring: &Overlay) -> Vec<Peer> {
        let count = if self.all.is_empty() && cx.ring_clock.is_open() { SEARCHED_IDLY } else { SEARCHED };
        let successors = ring.successors();
        let listed: Vec<&Peer> = ring.clockwise(self.search_from).take(count).collect();
        self.search_from = listed.last().map_or(cx.me.id(), |peer| peer.id()).next();
        listed.into_iter().chain(&successors).filter(|peer| self.is_needed_by(cx, peer)).cloned().collect()
    }

    /// Whether a poll is wanted now, so that a newcomer's runs before a write needs it.
    pub fn finds_newcomer(&mut self, cx: &Context, ring: &Overlay) -> bool {
        let (now, search_from) = (cx.pace.real_now(), self.search_from);
        if self.all.is_empty() || now < self.search_at {
            return false;
        }
        self.search_at = now + SEARCH_INTERVAL;
        let is_found = !self.unstarted(cx, ring).is_empty();
        if is_found {
            self.search_from = search_from;
        }
        is_found
    }

    /// Those to read in any poll.
    pub fn due(&mut self, cx: &Context, ring: &Overlay) -> Vec<Peer> {
        let mut due: Vec<Peer> = Vec::new();
        for peer in ring.successors().into_iter().filter(|peer| self.of(peer).is_some()) {
            if due.len() < REGULARS && !due.iter().any(|it| it.shares_host(&peer)) {
                due.push(peer);
            }
        }
        let count = REGULARS + IN_TURN - due.len();
        let (last, next) = self.all.split_at(self.place(self.turn_from).unwrap_or_else(|at| at));
        for peer in next.iter().chain(last).take(count).map(|it| it.peer.clone()).collect::<Vec<_>>() {
            self.turn_from = peer.id().next();
            let is_there = ring.latest(cx, &peer).boot == peer.boot
                && (ring.record(peer.id()).is_some() || cx.pace.real_now() < self.unknown_go_at);
            if !is_there {
                self.keep(|id| id != peer.id());
            } else if ring.dead_since(peer.id()).is_none() {
                due.push(peer);
            }
        }
        due
    }

    pub fn begin_poll(&mut self) {
        self.asked.clear();
    }

    pub fn ask(&mut self, cx: &mut Context, peer: &Peer) {
        let serial = cx.next_serial();
        self.asked.insert(serial, (peer.clone(), cx.pace.real_now()));
        let question = Submit::clock_question(serial, (peer.boot, peer.incarnation), peer.id());
        cx.send(&peer.contact, ToOwner::Submit(question));
    }

    /// The time that a stopwatch shows, if this is its answer, and whether it was running already.
    pub fn read(&mut self, cx: &Context, from: &Sender, message: &ToEntry) -> Option<(RingTime, bool)> {
        let ToEntry::Outcome { serial, outcome: Outcome::Expired { clock } } = *message else { return None };
        let (peer, asked_at) = self.asked.remove(&serial).filter(|(peer, _)| peer.boot == from.boot)?;
        if let Some(watch) = self.running(cx, &peer) {
            return Some((RingTime(clock.wrapping_add(watch.offset)), true));
        }
        let time = cx.ring_clock.at(cx.pace.real_now());
        let is_rough =
            self.of(&peer).is_none() && time.lead_over(cx.ring_clock.at(asked_at)) > LEAD_UNHEEDED_MICROS / 2;
        let watch =
            Stopwatch { peer, offset: time.0.wrapping_sub(clock), vouches_from: first_unborn(cx), is_rough };
        self.all_vouch_from = watch.vouches_from;
        match self.place(from.id()) {
            Ok(at) => self.all[at] = watch,
            Err(at) => self.all.insert(at, watch),
        }
        Some((time, false))
    }

    /// For one that a poll has found so many microseconds ahead. Returns the earliest write that it vouches for.
    pub fn reset(&mut self, cx: &Context, id: Id, lead: i64) -> Option<RealTime> {
        let watch = self.place(id).ok().map(|at| &mut self.all[at])?;
        watch.offset = watch.offset.wrapping_add_signed(-lead);
        if lead.abs() > LEAD_UNHEEDED_MICROS {
            watch.vouches_from = first_unborn(cx);
            self.all_vouch_from = watch.vouches_from;
        }
        Some(watch.vouches_from)
    }

    /// Gives a message back, unless it is a reading from a node that may check no date.
    pub fn hold(&mut self, cx: &Context, ring: &Overlay, from: &Sender, message: ToEntry) -> Option<ToEntry> {
        let checks_dates = || {
            from.boot == cx.me.boot
                || ring
                    .record(from.id())
                    .is_some_and(|it| it.boot == from.boot && it.supports(Features::RING_CLOCK))
        };
        if !matches!(message, ToEntry::Outcome { outcome: Outcome::Expired { .. }, .. })
            || checks_dates() && cx.clocks.vouchers((from.id(), from.boot)).next().is_none()
            || !kept("a-reading-waits-for-a-poll")
        {
            return Some(message);
        }
        if self.held.len() < HELD_MAX {
            self.held.push((cx.pace.real_now(), *from, message));
        }
        None
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// Those who are to vouch for the readings that are held.
    pub fn vouchers(&self, cx: &Context, ring: &Overlay) -> Vec<Peer> {
        let peers = self.held.iter().flat_map(|(_, from, _)| cx.clocks.vouchers((from.id(), from.boot)));
        let peers: BTreeMap<Id, &Peer> = peers.filter(|it| !cx.is_me(it)).map(|it| (it.id(), it)).collect();
        peers.into_values().map(|peer| ring.latest(cx, peer)).collect()
    }

    /// The readings that had come when a poll began. They are carried on to now, or a write would lose its wait twice.
    pub fn release(&mut self, began: RealTime, now: RealTime) -> Vec<(Sender, ToEntry)> {
        let carry_on = |(at, from, mut message)| {
            if let ToEntry::Outcome { outcome: Outcome::Expired { clock }, .. } = &mut message {
                *clock = clock.saturating_add(least_elsewhere(now - at).as_micros() as u64);
            }
            (from, message)
        };
        self.held.extract_if(.., |(at, ..)| *at <= began).map(carry_on).collect()
    }
}

/// A write that arrives from then on has waited through no pause that is now over.
fn first_unborn(cx: &Context) -> RealTime {
    let drained_at = cx.pace.real_now() + cx.ring_clock.missed + cx.config.drain_time;
    if cx.ring_clock.is_open() { drained_at } else { RealTime::default() }
}
