//! Joining and merging, which are one thing: asking some node where this one belongs in its ring.
//!
//! Given seeds, peers remembered from the last run and neighbours given up for dead are all seeds here. They are
//! pinged for ever, until one answers. From one shared link stabilization zips two rings together.

use std::collections::VecDeque;
use std::time::Duration;

use super::chord::is_between;
use super::env::Env;
use super::lookup::{Lookups, Purpose};
use super::signal::Signal;
use crate::context::Context;
use crate::types::{Contact, Id, Neighbourhood, Peer, Sender, Time, secs};
use crate::wire::ring::{OverlayMessage, Role};

const SEEDS_MAX: usize = 12;
/// Each seed is pinged once in so many ticks.
const SEED_CYCLE_TICKS: usize = 28;
/// A node with no ring pings so many in each tick.
const SEEDS_PER_LONE_TICK: usize = 4;
const PLACES_SOUGHT_MAX: usize = 3;
/// So many nodes are told of a ring that has just been found, so that the zip starts in many places.
const MEET_FANOUT: usize = 3;
const MEET_GAP: Duration = secs(5);
const CHECK_GAP_MIN: Duration = secs(1);
const CHECK_GAP_MAX: Duration = secs(300);
/// Seeds that have had no ring for this long may have lost it with their disks, and wait for this node in turn.
const RINGLESS_TIME_MAX: Duration = secs(10);
const REMEMBERED_SUCCESSORS: usize = 4;
const REMEMBER_GAP: Duration = secs(3);

#[derive(Default)]
pub(super) struct Merge {
    /// Oldest first.
    seeds: VecDeque<Contact>,
    cursor: usize,
    credit: usize,
    /// When to check this node's place from afar, which is what finds a ring that winds round twice.
    check_at: Time,
    check_gap: Duration,
    meet_after: Time,
    /// Since when every seed that has answered has had no ring.
    ringless_since: Option<Time>,
    /// The last node to ping this one in this tick.
    caller: Option<Contact>,
    remembered: Vec<Contact>,
    remember_after: Time,
    pub to_remember: Option<Vec<Contact>>,
}

/// Looks for this node's place in the ring of another.
pub(super) fn locate(env: &mut Env, lookups: &mut Lookups, through: Contact) {
    let purpose = Purpose::Place(through);
    let is_busy = lookups.has(purpose) || lookups.places_sought() >= PLACES_SOUGHT_MAX;
    // After an outage, every node has seeds that are back. One that the table lists is of this ring.
    let is_known = env.view.is_ring_large(env.cx)
        && env.view.weather.is_unsettled()
        && env.view.chord.successor().is_some()
        && env
            .view
            .table
            .get(through.id())
            .or(env.view.table.absent.get(through.id()).map(|it| &it.peer))
            .is_some();
    if !is_busy && !is_known && through.key != env.cx.me.contact.key {
        lookups.start(env, purpose, env.cx.me.id().next(), None);
    }
}

/// Passes a node on toward its predecessor, who may not know of it.
pub(super) fn introduce(Env { cx, view, .. }: &mut Env, peer: &Peer) {
    let (me, id) = (cx.me.id(), peer.id());
    view.chord.consider(cx, peer);
    let before = view.chord.contacts().filter(|other| other.id() != id && other.id().is_within(me, id));
    if let Some(next) = before.min_by_key(|other| other.id().distance_to(id)) {
        cx.send(&next.contact, OverlayMessage::Introduce(peer.clone()));
    }
}

impl Merge {
    pub fn add_seed(&mut self, cx: &mut Context, contact: Contact) {
        if contact.key == cx.me.contact.key || self.seeds.contains(&contact) {
            return;
        }
        if self.seeds.len() == SEEDS_MAX {
            // Mostly the recent ones go, so that churn during a long cut leaves some from the other side.
            let index = (0..3).map(|_| cx.rng.usize(..SEEDS_MAX)).max().unwrap_or_default();
            self.seeds.remove(index);
        }
        self.seeds.push_back(contact);
    }

    pub fn seeds(&self) -> Vec<Contact> {
        self.seeds.iter().copied().collect()
    }

    pub fn remembered_peers(&self) -> Vec<Contact> {
        let found = self.remembered.iter().filter(|peer| !self.seeds.contains(peer));
        found.chain(&self.seeds).copied().collect()
    }

    pub fn has_seeds(&self) -> bool {
        !self.seeds.is_empty()
    }

    pub fn rest(&mut self, cx: &mut Context) {
        self.check_gap = CHECK_GAP_MAX;
        self.check_at = cx.now + cx.jitter(CHECK_GAP_MAX);
    }

    pub fn hasten_check(&mut self, now: Time) {
        self.check_gap = CHECK_GAP_MIN;
        self.check_at = self.check_at.min(now + CHECK_GAP_MIN);
    }

    pub fn greet(&mut self, env: &mut Env, contact: Contact) {
        if contact.key != env.cx.me.contact.key {
            self.add_seed(env.cx, contact);
            env.view.chord.echoes.ping(env.cx, &contact);
        }
    }

    /// A node that has lost its store may have no seed that is alive. It then joins the ring of one that calls it.
    pub fn note_ping(&mut self, from: &Sender) {
        self.caller = Some(from.contact);
    }

    /// A ring gives no right to answer, so one that is started too soon only refuses until it has merged.
    pub fn handle_answer(&mut self, env: &mut Env, from: &Sender, role: Role) {
        let Some(&seed) = self.seeds.iter().find(|seed| seed.key == from.contact.key) else {
            if role == Role::Member && !env.view.is_joined() {
                self.greet(env, from.contact);
            }
            return;
        };
        if role != Role::Joining {
            self.ringless_since.take_if(|_| role == Role::Member);
            env.raise(Signal::Met(Contact { addr: from.contact.addr, ..seed }));
        } else if env.cx.now - *self.ringless_since.get_or_insert(env.cx.now) > RINGLESS_TIME_MAX {
            env.view.chord.start_ring();
        }
    }

    /// Whether a node that has answered a ping may be asked to be the successor. To a node with no ring
    /// any would do, and it would then walk back from there to its place: a lookup is far quicker.
    pub fn is_worth_asking(&self, env: &Env, id: Id) -> bool {
        let is_nearest = !self.seeds.iter().any(|seed| is_between(seed.id(), env.cx.me.id(), id));
        let is_settling = env.cx.now < env.view.chord.settled_at;
        env.view.chord.successor().is_some() || (env.view.chord.is_member() && is_settling && is_nearest)
    }

    /// `owner` would be this node's successor in the ring of `through`.
    pub fn handle_place(&mut self, env: &mut Env, through: Contact, owner: &Peer, found: &Neighbourhood) {
        let Some(successor) = env.view.chord.successor().map(|peer| peer.id()) else {
            // The seed may die before the join is done.
            for peer in found.successors.iter().take(REMEMBERED_SUCCESSORS) {
                self.add_seed(env.cx, peer.contact);
            }
            return;
        };
        if successor == owner.id() || env.view.chord.is_gateway {
            return self.seeds.retain(|seed| seed.key != through.key);
        }
        introduce(env, owner);
        self.hasten_check(env.cx.now);
        env.raise(Signal::TableMayLag);
        if env.cx.now < self.meet_after {
            return;
        }
        self.meet_after = env.cx.now + MEET_GAP;
        for _ in 0..MEET_FANOUT {
            if let Some(contact) = env.view.chord.random_contact(&mut env.cx.rng) {
                env.cx.send(&contact, OverlayMessage::Meet(owner.contact));
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        if let Some(caller) = self.caller.take().filter(|_| !env.view.is_joined()) {
            env.view.chord.echoes.ping(env.cx, &caller);
        }
        let count = self.seeds.len();
        self.credit += count;
        let mut pings = self.credit / SEED_CYCLE_TICKS;
        self.credit %= SEED_CYCLE_TICKS;
        if env.view.chord.successors.is_empty() {
            pings = SEEDS_PER_LONE_TICK;
        }
        for _ in 0..pings.min(count) {
            self.cursor = (self.cursor + 1) % count;
            env.view.chord.echoes.ping(env.cx, &self.seeds[self.cursor]);
        }
        if env.cx.now >= self.check_at
            && let Some(contact) = env.view.chord.random_contact(&mut env.cx.rng)
        {
            self.check_gap = (3 * self.check_gap).clamp(CHECK_GAP_MIN, CHECK_GAP_MAX);
            self.check_at = env.cx.now + env.cx.jitter(self.check_gap);
            env.raise(Signal::Met(contact));
        }
        if env.cx.now >= self.remember_after {
            self.remember_after = env.cx.now + REMEMBER_GAP;
            self.remember(env);
        }
    }

    pub fn remember(&mut self, env: &Env) {
        let near =
            env.view.chord.successors.iter().take(REMEMBERED_SUCCESSORS).chain(&env.view.chord.predecessor);
        let far = env.view.chord.fingers.iter().chain(env.view.chord.successors.iter().rev());
        let mut peers: Vec<&Peer> = near.chain(far).collect();
        // A contact alone is no way to a hidden node.
        peers.sort_by_key(|peer| peer.is_hidden());
        let live = peers.iter().map(|peer| peer.contact).take(SEEDS_MAX * 3 / 4);
        let mut contacts = Vec::new();
        for contact in live.chain(self.seeds.iter().copied()) {
            if contacts.len() < SEEDS_MAX && !contacts.contains(&contact) {
                contacts.push(contact);
            }
        }
        let is_open =
            |contact: &Contact| peers.iter().any(|peer| peer.contact == *contact && !peer.is_hidden());
        let open: Vec<Contact> = contacts.iter().copied().filter(is_open).collect();
        let is_much_changed = |list: &[Contact]| {
            4 * list.iter().filter(|it| !self.remembered.contains(it)).count() > list.len()
        };
        // The few that can be called may all change, among many that can't.
        if is_much_changed(&open) || is_much_changed(&contacts) {
            self.remembered.clone_from(&contacts);
            self.to_remember = Some(contacts);
        }
    }
}
