//! Recursive lookups. Each hop is acknowledged, and the owner answers the asker directly.
//!
//! A query first moves clockwise, always nearer to its target. Once it has passed the target it only moves
//! back, again always nearer. So no state of the fingers can make it loop.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::chord::{UNBROKEN, is_between};
use super::env::Env;
use super::fingers::finger_target;
use super::seen::Seen;
use super::signal::{OverlayEvent, Signal};
use crate::types::{Contact, Id, Neighbourhood, Peer, Sender, Time, ms, record_hash, secs};
use crate::wire::ring::{OverlayMessage, Query, Want};

const LOOKUP_LIFE: Duration = secs(5);
const RETRY_WAIT_MIN: Duration = ms(250);
const RETRY_WAIT_MAX: Duration = ms(1500);
const DEAD_END_PAUSE: Duration = ms(200);
const LOOKUPS_MAX: usize = 1 << 15;
/// One lookup for the layers above may be under way for each so many bytes a second of the uplink.
const RATE_PER_LOOKUP: u64 = 8000;
/// So many may be whatever the uplink, and no more are on the smaller side of a cut.
const WINDOW_MIN: usize = 2;
/// A node that has answered this lately is busy if it misses a hop, and a probe would only add to its work.
const ANSWER_LIFE: Duration = secs(2);
const RECENT_MAX: usize = 8;
const HOPS_MAX: u32 = 128;
/// How many next hops one node tries for one query.
const TRIES_MAX: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    Caller {
        tag: u64,
        by_fingers: bool,
    },
    Finger(u8),
    /// This node's place, as seen from that node.
    Place(Contact),
    /// The record of a dead node, which may be back at another address.
    Record,
    FirstNodes,
}

struct Lookup {
    purpose: Purpose,
    target: Id,
    /// What the table says, or else the last lookup. It is mostly right, and the owner then need not send it.
    expected: Option<Neighbourhood>,
    attempts: u32,
    retry_at: Time,
    deadline: Time,
}

/// A lookup for the layers above that has yet to begin. Another's answer may do for it.
struct Queued {
    tag: u64,
    by_fingers: bool,
    target: Id,
    deadline: Time,
}

/// A query that has been passed on, and not yet acknowledged.
struct Hop {
    query: Query,
    to: Contact,
    tried: Vec<Id>,
    sent: Time,
    due: Time,
}

#[derive(Default)]
pub(super) struct Lookups {
    own: FxHashMap<u32, Lookup>,
    queue: VecDeque<Queued>,
    hops: FxHashMap<u32, Hop>,
    /// The latest answers that the table lacks, newest first. Spelling them out each time would swamp a hot key's owner.
    recent: VecDeque<Neighbourhood>,
    /// A detour or a late acknowledgement doubles a query, and copies must not double again at each hop.
    pub seen: Seen,
}

/// The order counts, since every list in a small ring has the same nodes.
fn hash_of(found: &Neighbourhood) -> u32 {
    let records = found.successors.iter().map(record_hash);
    let hash = records
        .fold((found.predecessor.0 >> 64) as u64, |hash, record| hash.wrapping_mul(31).wrapping_add(record));
    (hash ^ hash >> 32) as u32
}

/// The first hop would name the asker by the source of its datagram, which a NAT may keep for that hop alone. So a member
/// names itself, and a gateway is answered through that hop. Some retries take the other way, in case this one is at fault.
fn choose_way_back(env: &Env, query: &mut Query, first_hop: Contact) {
    match (env.view.chord.is_gateway, query.attempt) {
        (true, attempt) if attempt % 2 == 0 => {}
        (true, _) | (false, 3) => query.via = Some(first_hop),
        // That hop is most likely the owner.
        (false, 1) if query.past => {}
        (false, _) => query.asker = Some(env.cx.me.contact),
    }
}

impl Lookups {
    pub fn has(&self, purpose: Purpose) -> bool {
        self.own.values().any(|lookup| lookup.purpose == purpose)
    }

    pub fn places_sought(&self) -> usize {
        self.own.values().filter(|lookup| matches!(lookup.purpose, Purpose::Place(_))).count()
    }

    pub fn next_timer(&self) -> Time {
        let retries = self.own.values().map(|lookup| lookup.retry_at);
        let queued = self.queue.front().map(|queued| queued.deadline);
        retries.chain(queued).chain(self.hops.values().map(|hop| hop.due)).min().unwrap_or(Time::NEVER)
    }

    fn has_room(&self, env: &Env) -> bool {
        let is_strained = env.view.weather.is_cut_off() || env.is_uplink_full();
        let window = if is_strained { 0 } else { (env.cx.budget.rate() / RATE_PER_LOOKUP) as usize };
        self.own.values().filter(|it| matches!(it.purpose, Purpose::Caller { .. })).count()
            < window.max(WINDOW_MIN)
    }

    pub fn start_for_caller(&mut self, env: &mut Env, tag: u64, target: Id, by_fingers: bool) {
        let purpose = Purpose::Caller { tag, by_fingers };
        let is_twin = |it: &Lookup| it.target == target && matches!(it.purpose, Purpose::Caller { .. });
        let may_begin = self.has_room(env) && !self.own.values().any(is_twin);
        if may_begin || env.view.chord.neighbourhood_of(env.cx, target).is_some() {
            self.start(env, purpose, target, None);
        } else if self.queue.len() < LOOKUPS_MAX {
            let deadline = env.cx.now + LOOKUP_LIFE;
            self.queue.push_back(Queued { tag, by_fingers, target, deadline });
            env.view.signals.wake_at(deadline);
        } else {
            self.finish(env, purpose, None, 0);
        }
    }

    /// The newest go first, as the callers of the oldest are the likeliest to have given up.
    fn start_queued(&mut self, env: &mut Env) {
        while let Some(Queued { tag, .. }) = self.queue.pop_front_if(|it| it.deadline <= env.cx.now) {
            env.view.signals.report(OverlayEvent::Found { tag, result: None, hops: 0 });
        }
        while !self.queue.is_empty()
            && self.has_room(env)
            && let Some(Queued { tag, by_fingers, target, deadline }) = self.queue.pop_back()
        {
            self.begin(env, Purpose::Caller { tag, by_fingers }, target, None, deadline);
        }
    }

    fn share(&mut self, env: &mut Env, found: &Neighbourhood, hops: u32) {
        self.queue.retain(|&Queued { tag, by_fingers, target, .. }| {
            let is_answered = !by_fingers && found.covers(target);
            if is_answered {
                env.view.signals.report(OverlayEvent::Found { tag, result: Some(found.clone()), hops });
            }
            !is_answered
        });
    }

    /// `owner` is a guess at the answer, to be tried first.
    pub fn start(&mut self, env: &mut Env, purpose: Purpose, target: Id, owner: Option<Contact>) {
        self.begin(env, purpose, target, owner, env.cx.now + LOOKUP_LIFE);
    }

    fn begin(&mut self, env: &mut Env, purpose: Purpose, target: Id, owner: Option<Contact>, deadline: Time) {
        let serial = env.cx.next_serial() as u32;
        let recent = || self.recent.iter().find(|found| found.covers(target)).cloned();
        let expected = matches!(purpose, Purpose::Caller { .. } | Purpose::Place(_))
            .then(|| env.view.guess(env.cx, target).or_else(recent))
            .flatten();
        let lookup = Lookup { purpose, target, expected, attempts: 0, retry_at: env.cx.now, deadline };
        self.own.insert(serial, lookup);
        self.attempt(env, serial, owner);
    }

    pub fn refresh_fingers(&mut self, env: &mut Env) {
        let powers = env.view.chord.finger_powers();
        for power in env.view.chord.fingers.tick(powers) {
            let (target, present) = (finger_target(env.cx.me.id(), power), env.view.chord.fingers.get(power));
            // The table may be wrong in the same way, so one in four goes to the ring all the same.
            let is_confirmed = present.is_some() && present == env.view.table.clockwise(target).next();
            if !self.has(Purpose::Finger(power)) && (!is_confirmed || env.cx.rng.u8(..4) == 0) {
                self.start(env, Purpose::Finger(power), target, present.map(|peer| peer.contact));
            }
        }
    }

    fn attempt(&mut self, env: &mut Env, serial: u32, owner: Option<Contact>) {
        let Some(lookup) = self.own.get_mut(&serial) else { return };
        lookup.attempts += 1;
        // A newcomer has measured only its seed, which tells little of the ring.
        let least = if env.view.chord.has_joined { RETRY_WAIT_MIN } else { 4 * RETRY_WAIT_MIN };
        let wait = (4 * env.cx.links.stranger_timeout()).max(least * lookup.attempts);
        lookup.retry_at = lookup.deadline.min(env.cx.now + wait.min(RETRY_WAIT_MAX));
        env.view.signals.wake_at(lookup.retry_at);
        let (purpose, target, attempt) = (lookup.purpose, lookup.target, lookup.attempts);
        let (is_retry, expected) = (attempt > 1, lookup.expected.as_ref().map(hash_of));
        let want = match purpose {
            Purpose::Caller { .. } | Purpose::FirstNodes => Want::Neighbourhood,
            Purpose::Finger(_) | Purpose::Record => Want::Owner,
            Purpose::Place(_) => Want::Place,
        };
        // The table may be what is wrong, so the third try does without it.
        let by_table = attempt != 3
            && match purpose {
                Purpose::Caller { by_fingers, .. } => !by_fingers,
                // A node that has a place is checking the ring itself.
                Purpose::Place(_) => env.view.chord.successors.is_empty(),
                Purpose::Finger(_) | Purpose::Record | Purpose::FirstNodes => true,
            };
        let mut query = Query {
            serial,
            target,
            want,
            hops: 0,
            past: false,
            asker: None,
            via: None,
            attempt,
            by_table,
            expected,
        };
        if let Purpose::Place(through) = purpose {
            query.via = is_retry.then_some(through);
            return self.send_hop(env, query, through, false, Vec::new());
        }
        if is_retry {
            query.via = env.view.chord.random_contact(&mut env.cx.rng);
        }
        match owner {
            Some(owner) => self.send_hop(env, query, owner, true, Vec::new()),
            None => self.route(env, query, Vec::new()),
        }
    }

    fn route(&mut self, env: &mut Env, query: Query, tried: Vec<Id>) {
        if let Some(mut found) = env.view.chord.neighbourhood_of(env.cx, query.target) {
            if query.want == Want::Owner {
                found.successors.truncate(1);
            }
            return self.answer(env, &query, Some(found));
        }
        let may_go_on = tried.len() < TRIES_MAX && query.hops < HOPS_MAX;
        match Lookups::next_hop(env, &query, &tried).filter(|_| may_go_on) {
            Some((next, past)) => self.send_hop(env, query, next, past, tried),
            // Restarted nodes may be waiting for each other. Any successor will do for a start.
            None if query.want == Want::Place && env.view.chord.is_member() => {
                let successors = env.view.chord.placement.clone();
                self.answer(
                    env,
                    &query,
                    Some(Neighbourhood { predecessor: env.cx.me.id().previous(), successors }),
                );
            }
            None => self.answer(env, &query, None),
        }
    }

    /// Where a query goes next, and whether that is past its target.
    fn next_hop(env: &Env, query: &Query, tried: &[Id]) -> Option<(Contact, bool)> {
        let (me, target) = (env.view.me.id(), query.target);
        let seeker = query.asker.filter(|_| query.want == Want::Place).map(|asker| asker.id());
        let is_usable = |peer: &&Peer| !tried.contains(&peer.id()) && Some(peer.id()) != seeker;
        let usable = || env.view.chord.contacts().filter(is_usable);
        let by_table = query.by_table && !env.view.weather.is_cut_off;
        let listed = by_table.then(|| env.view.table.clockwise(target).find(is_usable)).flatten();
        let first_after = usable().chain(listed).min_by_key(|peer| target.distance_to(peer.id()));
        let back = first_after.filter(|peer| target.distance_to(peer.id()) < target.distance_to(me));
        let last_listed = env.view.chord.successors.iter().take(UNBROKEN).next_back()?;
        if query.past || listed.is_some_and(|peer| peer.id() != me) || target.is_within(me, last_listed.id())
        {
            return back.map(|peer| (peer.contact, true));
        }
        let onward = usable().filter(|peer| peer.id().is_within(me, target));
        let best =
            onward.min_by_key(|peer| (env.detector.is_overdue(peer.id()), peer.id().distance_to(target)));
        best.map(|peer| (peer.contact, peer.id() == target)).or(back.map(|peer| (peer.contact, true)))
    }

    fn send_hop(&mut self, env: &mut Env, query: Query, to: Contact, past: bool, tried: Vec<Id>) {
        let number = env.cx.next_serial() as u32;
        let mut sent = Query { hops: query.hops + 1, past, ..query.clone() };
        if sent.asker.is_none() && sent.want != Want::Place {
            choose_way_back(env, &mut sent, to);
        }
        env.cx.send(&to, OverlayMessage::Lookup(number, sent));
        if self.hops.len() < LOOKUPS_MAX {
            let due = env.cx.now + env.cx.links.timeout(to.id()) + env.own_delay();
            self.hops.insert(number, Hop { query, to, tried, sent: env.cx.now, due });
            env.view.signals.wake_at(due);
        }
    }

    fn answer(&mut self, env: &mut Env, query: &Query, result: Option<Neighbourhood>) {
        let Some(asker) =
            query.asker.filter(|asker| asker.key != env.cx.me.contact.key || query.want == Want::Place)
        else {
            return self.handle_found(env, query.serial, query.hops, result);
        };
        let Query { serial, hops, expected, .. } = *query;
        let found = match expected.is_some() && expected == result.as_ref().map(hash_of) {
            true => OverlayMessage::Confirmed { serial, hops },
            false => OverlayMessage::Found { serial, hops, result },
        };
        if let Some(via) = query.via.filter(|via| via.key != env.cx.me.contact.key) {
            env.cx.send_via(&via, &asker, found.clone());
        }
        env.cx.send(&asker, found);
    }

    pub fn handle_lookup(&mut self, env: &mut Env, from: &Sender, number: u32, mut query: Query) {
        let is_seed = query.want == Want::Place && query.asker.is_none();
        let is_placed = env.view.chord.is_member()
            && (env.view.chord.settled_at <= env.cx.now || env.view.chord.successor().is_some());
        let takes = is_placed || (is_seed && env.view.chord.is_gateway && env.view.is_joined());
        env.cx.send(&from.contact, OverlayMessage::Taken(number, takes));
        if takes && self.seen.is_new((query.target, query.serial, query.attempt, query.past)) {
            query.asker.get_or_insert(from.contact);
            self.route(env, query, Vec::new());
        }
    }

    pub fn handle_taken(&mut self, env: &mut Env, from: &Sender, number: u32, is_taken: bool) {
        let Some(hop) = self.hops.remove(&number) else { return };
        env.cx.note_round_trip(from.id(), hop.sent);
        env.view.note_prediction_error(env.cx, from.id(), hop.sent);
        if !is_taken {
            env.view.chord.fingers.remove(hop.to.id());
            self.reroute(env, hop);
        }
    }

    fn reroute(&mut self, env: &mut Env, mut hop: Hop) {
        if hop.query.want == Want::Place && hop.query.asker.is_none() {
            return self.answer(env, &hop.query, None);
        }
        if hop.query.asker.is_none() && hop.query.via.is_none() {
            // The silent node may be the owner, with no direct path for its answer either.
            hop.query.via = env.view.chord.random_contact(&mut env.cx.rng);
        }
        hop.tried.push(hop.to.id());
        self.route(env, hop.query, hop.tried);
    }

    pub fn handle_found(&mut self, env: &mut Env, serial: u32, hops: u32, result: Option<Neighbourhood>) {
        let Some(lookup) = self.own.get_mut(&serial) else { return };
        let Some(found) = result.filter(|found| !found.successors.is_empty()) else {
            lookup.retry_at = lookup.retry_at.min(env.cx.now + DEAD_END_PAUSE * lookup.attempts);
            env.view.signals.wake_at(lookup.retry_at);
            return;
        };
        let (purpose, target) = (lookup.purpose, lookup.target);
        self.own.remove(&serial);
        if matches!(purpose, Purpose::Caller { .. }) && env.view.guess(env.cx, target).is_none() {
            self.recent.retain(|old| !old.covers(target));
            self.recent.truncate(RECENT_MAX - 1);
            self.recent.push_front(found.clone());
        }
        self.finish(env, purpose, Some(found), hops);
    }

    pub fn handle_confirmed(&mut self, env: &mut Env, serial: u32, hops: u32) {
        let expected = self.own.get(&serial).and_then(|lookup| lookup.expected.clone());
        self.handle_found(env, serial, hops, expected);
    }

    fn finish(&mut self, env: &mut Env, purpose: Purpose, result: Option<Neighbourhood>, hops: u32) {
        let owner = result.as_ref().and_then(|found| env.view.absorb(env.cx, &found.successors[0]));
        match (purpose, owner, result) {
            (Purpose::Caller { tag, .. }, _, result) => {
                if !self.queue.is_empty() {
                    result.iter().for_each(|found| self.share(env, found, hops));
                    env.view.signals.wake_at(env.cx.now);
                }
                env.view.signals.report(OverlayEvent::Found { tag, result, hops });
            }
            (Purpose::Finger(power), Some(owner), _) => env.view.chord.fingers.set(power, owner),
            (Purpose::Place(through), Some(owner), Some(found)) => {
                if env.view.chord.floor.is_none() && is_between(env.cx.me.id(), found.predecessor, owner.id())
                {
                    env.view.chord.floor = Some(found.predecessor);
                }
                env.raise(Signal::PlaceFound { through, owner, found });
            }
            (Purpose::FirstNodes, _, Some(found)) => env.raise(Signal::FirstNodesFound(found.successors)),
            _ => {}
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        let overdue: Vec<_> = self.hops.extract_if(|_, hop| hop.due <= env.cx.now).collect();
        for (_, hop) in overdue {
            // The hop may never have left this node. The asker will try again.
            if env.is_uplink_full() {
                continue;
            }
            let is_busy =
                env.detector.last_answer(hop.to.id()).is_some_and(|at| env.cx.now - at < ANSWER_LIFE);
            if let Some(peer) = env.view.peer(hop.to.id()).filter(|_| !is_busy).cloned() {
                env.probe(&peer, hop.sent);
            }
            self.reroute(env, hop);
        }
        let expired: Vec<_> = self.own.extract_if(|_, lookup| lookup.deadline <= env.cx.now).collect();
        for (_, lookup) in expired {
            self.finish(env, lookup.purpose, None, 0);
        }
        let due = self.own.iter().filter(|(_, lookup)| lookup.retry_at <= env.cx.now);
        for serial in due.map(|(serial, _)| *serial).collect::<Vec<_>>() {
            self.attempt(env, serial, None);
        }
        self.start_queued(env);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::test_peer;

    #[test]
    fn an_answer_that_starts_at_another_node_is_not_confirmed() {
        let starting_at = |first: usize| {
            let mut successors: Vec<Peer> = (1..=5).map(|n| test_peer(n, "a")).collect();
            successors.rotate_left(first);
            hash_of(&Neighbourhood { predecessor: Id::MIN, successors })
        };
        assert!((1..5).all(|first| starting_at(first) != starting_at(0)));
    }
}
