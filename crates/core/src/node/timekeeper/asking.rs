//! When a poll begins, and whom it asks.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::time::Duration;

use super::{CHECK_INTERVAL, Reach, Timekeeper, URGENT_INTERVAL, Witness, is_alone};
use crate::context::Context;
use crate::replica::disk::Slots;
use crate::ring::Overlay;
use crate::types::{Id, Peer, Span, kept, ms, secs};
use crate::wire::TimeCheck;

/// A check that joins a heartbeat costs no packet. This is every second one.
const JOINED_INTERVAL: Duration = ms(1200);
/// Writes lose the time for which no other host has agreed. Two heartbeats take less than this.
const UNCHECKED_MAX: Duration = ms(1750);
/// Neighbours alone could lead one another astray, a little at each step round the ring.
const RANDOM_INTERVAL: Duration = secs(30);
/// While the node is not sure of its clock, or has no heartbeats that could check it.
const UNSURE_INTERVAL: Duration = secs(1);
const WANTED_INTERVAL: Duration = ms(250);
/// A node's writes are refused until it hears of a break. So news is passed on soon, and again, as a round may miss one.
const NEWS_INTERVAL: Duration = ms(50);
const NEWS_LIFE: Duration = secs(3);
const HOSTS_ASKED: usize = 5;
const UNLISTED_INTERVAL: Duration = secs(1);
/// A node that is heard again after a cut is asked this soon. A large ring's absent nodes are too many to go through so often.
const UNLISTED_LOOK_INTERVAL: Duration = ms(50);

impl Timekeeper {
    pub(super) fn begin_if_due(&mut self, cx: &mut Context, ring: &Overlay, slots: &Slots) {
        let (now, is_urgent) = (cx.pace.real_now(), self.is_urgent(cx));
        let age = self.age(now);
        let is_telling = cx.ring_clock.has_news_within(NEWS_LIFE, now) || now < self.watch_until;
        let is_sure = cx.ring_clock.is_open()
            && cx.ring_clock.sure_error(now).is_some()
            && !is_telling
            && !cx.ring_clock.wants_fellows;
        let is_joinable = |peer: &&Peer| {
            is_sure
                && !is_urgent
                && age >= JOINED_INTERVAL
                && now < self.random_due
                && cx.outbox.contains_key(&(peer.contact, false))
                && !peer.shares_host(&cx.me)
        };
        let neighbour = ring.successor().filter(is_joinable).cloned();
        let interval = match is_sure {
            _ if is_urgent => URGENT_INTERVAL,
            _ if is_telling && cx.ring_clock.has_news_within(age.min(NEWS_LIFE), now) => NEWS_INTERVAL,
            _ if is_telling || cx.ring_clock.wants_check || !cx.ring_clock.is_open() => WANTED_INTERVAL,
            true if neighbour.is_some() => JOINED_INTERVAL,
            true if !cx.config.gateway && cx.ring_clock.time_unchecked(now) < UNCHECKED_MAX => CHECK_INTERVAL,
            _ => UNSURE_INTERVAL,
        };
        if !ring.is_joined() {
            return;
        } else if is_alone(cx, ring) {
            // A member that restarts is alone too, but its fellows may be saving writes, on a time that it doesn't know.
            let is_whole_ring = || cx.is_lone() || slots.holds_all_alone() || !kept("a-member-asks-the-time");
            let clock = &cx.ring_clock;
            if (!clock.is_open() || clock.holds_writes() || clock.is_inherited) && is_whole_ring() {
                cx.ring_clock.is_inherited = false;
                if !cx.ring_clock.is_set() {
                    cx.ring_clock.take_up(cx.ring_clock.new_name(cx.me.boot, now), now);
                }
                cx.ring_clock.settle_doubt();
                cx.ring_clock.open(now);
            }
            return cx.ring_clock.note_poll(now, true);
        } else if age < interval {
            return;
        }
        // The generator goes back with the node's memory, and an answer from before would bear the old time out.
        self.nonce = self.rng.u32(..) ^ if kept("a-poll-draws-on-noise") { cx.noise as u32 } else { 0 };
        (self.began, self.ring_len) = (Some(now), ring.listed_peer_count());
        (self.reach, cx.ring_clock.wants_check) = (if is_sure { Reach::One } else { Reach::Several }, false);
        self.is_member = slots.holds_any();
        // A newcomer's first polls ask no fellows, so they must not use up the time that those have to vouch.
        self.first_poll_at = self.first_poll_at.or(self.is_member.then_some(now));
        match neighbour {
            Some(peer) => self.ask(cx, slots, peer),
            None => self.ask_at_random(cx, ring, slots),
        }
        if let Some(successor) = ring.successor().filter(|_| is_telling) {
            // Chance seldom picks a node that follows another closely.
            self.ask(cx, slots, successor.clone());
        }
        if self.is_asking_fellows_to_set(cx)
            || cx.ring_clock.wants_fellows
            || cx.ring_clock.holds_writes()
            || self.has_news
        {
            self.reach = Reach::Fellows;
            self.ask_fellows(cx, ring, slots);
            self.has_news = false;
        }
        self.herald.take().into_iter().for_each(|peer| self.ask(cx, slots, peer));
    }

    /// Asks the nodes that the table lacks, but which may answer, so that writes to them lose no time.
    pub(super) fn ask_unlisted(&mut self, cx: &mut Context, ring: &Overlay) {
        let now = cx.pace.real_now();
        if now < self.unlisted_due {
            return;
        }
        self.unlisted_due =
            now + if ring.is_ring_large(cx) { UNLISTED_INTERVAL } else { UNLISTED_LOOK_INTERVAL };
        self.unlisted_asked.retain(|_, at| now - *at < UNLISTED_INTERVAL);
        for contact in ring.unlisted_in_reach(cx) {
            if let Entry::Vacant(unasked) = self.unlisted_asked.entry(contact.id()) {
                unasked.insert(now);
                cx.send(&contact, TimeCheck::bare_question(cx.config.gateway, None));
            }
        }
    }

    fn is_unasked(&self, cx: &Context, peer: &Peer) -> bool {
        !cx.is_me(peer)
            && !self.witnesses.iter().any(|it| it.peer.id() == peer.id() || it.peer.shares_host(peer))
    }

    /// Its own host is asked only for want of another.
    pub(super) fn ask_at_random(&mut self, cx: &mut Context, ring: &Overlay, slots: &Slots) {
        self.random_due = cx.pace.real_now() + RANDOM_INTERVAL;
        let successors = ring.successors();
        let asked = self.witnesses.len();
        for _ in asked..if self.reach == Reach::One { 1 } else { HOSTS_ASKED } {
            let peers = ring.clockwise(Id(self.rng.u128(..))).chain(&successors);
            let is_fit = |peer: &&Peer| self.is_unasked(cx, peer);
            let housemate = || successors.iter().find(is_fit).filter(|_| self.witnesses.is_empty());
            let stranger = peers.filter(is_fit).find(|peer| !peer.shares_host(&cx.me));
            let Some(peer) = stranger.or_else(housemate).cloned() else { break };
            self.ask(cx, slots, peer);
        }
    }

    pub(super) fn ask_fellows(&mut self, cx: &mut Context, ring: &Overlay, slots: &Slots) {
        for peer in std::mem::take(&mut cx.ring_clock.uninformed).into_values() {
            self.ask(cx, slots, peer);
        }
        for seat in slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats) {
            let peer = ring.latest(cx, seat);
            let clock = &cx.ring_clock;
            let is_telling = self.has_news || clock.wants_fellows && clock.has_breaks();
            let asks_all = !clock.is_set() || clock.holds_writes() || is_telling;
            if asks_all && !cx.is_me(&peer)
                || self.is_unasked(cx, &peer)
                    && !peer.shares_host(&cx.me)
                    && kept("a-step-back-asks-the-fellows")
            {
                self.ask(cx, slots, peer);
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, slots: &Slots, peer: Peer) {
        if self.witnesses.iter().any(|it| it.peer.id() == peer.id()) {
            return;
        }
        let asked_at = cx.pace.real_now();
        let standing = cx.ring_clock.standing(asked_at).filter(|_| self.reach > Reach::One);
        let timeline = cx.ring_clock.told().filter(|_| self.reach > Reach::One);
        let may_vouch = self.reach > Reach::One;
        // A blank seat is as good as wiped, and an old disk's rosters name runs that are forgotten.
        let held = slots.held(Span::ALL).take_while(|_| may_vouch).filter(|(_, holding)| !holding.blank);
        let rosters = held.map(|(_, holding)| &holding.roster);
        let seats = rosters.flat_map(|it| &it.seats).filter(|it| it.id() == peer.id());
        let runs = BTreeSet::from_iter(seats.map(|it| it.boot));
        let seated = (!runs.is_empty()).then(|| Vec::from_iter(runs));
        let is_gateway = Some(cx.config.gateway);
        let (nonce, has_moved) =
            (self.nonce, (may_vouch && cx.ring_clock.has_moved(asked_at)).then_some(true));
        cx.send(&peer.contact, TimeCheck::Ask { nonce, standing, timeline, seated, is_gateway, has_moved });
        self.witnesses.push(Witness {
            peer,
            asked_at,
            answer: None,
            timeline: None,
            has_voice: false,
            may_vouch,
        });
    }
}
