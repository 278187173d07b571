//! A member that comes by a busy key's record without the notes that it has dropped fetches them, so that they outlast
//! the members who have them. It may be new, or have been away, or have missed a burst.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{ASK_GAP, DroppedNotes};
use crate::context::Context;
use crate::context::config::REPLICAS_MIN;
use crate::replica::env::Env;
use crate::types::{Contact, Id, Record, Time, ms, secs};
use crate::wire::{Class, ToMember};

const GAPS_MAX: usize = 1 << 16;
/// Between two questions, about any keys.
const STEP_GAP: Duration = ms(5);
/// Of three members, only the orderer can close a gap: once it is lost, the third has no second.
const SHORT_ASK_GAP: Duration = ms(200);
/// How often each member is asked in vain.
const ROUNDS: usize = 2;
/// A member that is fetching notes asks again within this time.
const DEMAND_LIFE: Duration = secs(1);
/// An excerpt is too long for the budget to hold, and waits in the transport with clients' values.
const QUEUE_MAX: Duration = ms(50);

/// The salt at which a node's knowledge of a key's writes begins, and how many it knows from there on.
#[derive(Clone, Copy)]
struct Edge {
    salt: u64,
    known: usize,
}

impl Edge {
    /// Notes that go for want of room move the salt too.
    fn is_beyond(self, last: Edge) -> bool {
        self.salt != last.salt && self.known > last.known
    }
}

struct Gap {
    /// That of the key's latest record.
    salt: u64,
    ask_at: Time,
    /// As of the last question.
    asked: Option<Edge>,
    /// The members as of the first question, who may since have lost their seats. The last to be asked are in front.
    sources: Vec<Contact>,
    misses: usize,
}

#[derive(Default)]
pub(super) struct Gaps {
    keys: BTreeMap<Id, Gap>,
    queue: BTreeSet<(Time, Id)>,
    step_at: Time,
    in_demand_until: Time,
}

impl Gaps {
    fn put(&mut self, id: Id, gap: Gap) {
        self.queue.insert((gap.ask_at, id));
        self.keys.insert(id, gap);
    }

    fn take(&mut self, id: Id) -> Option<Gap> {
        self.keys.remove(&id).inspect(|gap| _ = self.queue.remove(&(gap.ask_at, id)))
    }
}

impl DroppedNotes {
    /// Call it with each record that comes from another node: in an accept once that is observed, a repair or a copy.
    pub fn look_for_gap(&mut self, cx: &Context, id: Id, record: &Record) {
        let is_full = record.has_full_trail(cx.config.trails.notes_max);
        let Some(salt) = record.trail.as_ref().filter(|_| is_full).map(|trail| trail.salt) else { return };
        if let Some(gap) = self.gaps.keys.get_mut(&id) {
            gap.salt = salt;
            return;
        }
        if self.lacks_before(cx.now, id, salt).is_none() || self.gaps.keys.len() >= GAPS_MAX {
            return;
        }
        let ask_at = match (self.chain_at(id, salt), self.keys.get(&id).map_or(0, Vec::len)) {
            // Every overload leaves such gaps, and nobody gives this key tags.
            (Some((chain, _)), 2..) if chain.class() == 0 => return,
            (Some(_), 2..) if cx.config.replicas <= REPLICAS_MIN => cx.now + SHORT_ASK_GAP,
            (Some(_), 2..) => cx.now + ASK_GAP,
            // It has no late accept to wait for.
            _ => cx.now,
        };
        self.gaps.put(id, Gap { salt, ask_at, asked: None, sources: Vec::new(), misses: 0 });
    }

    /// Of the writes that led to a salt, if fresh tags may lie before it. A key's first write is from zero.
    fn lacks_before(&mut self, now: Time, id: Id, salt: u64) -> Option<Edge> {
        self.revive(id);
        match self.chain_at(id, salt) {
            Some((chain, _)) if chain.salt == 0 || chain.has_only_old_tags(0, now) => None,
            Some((chain, known)) => Some(Edge { salt: chain.salt, known }),
            None => Some(Edge { salt, known: 0 }),
        }
    }

    /// An excerpt that has helped is followed by the next question.
    pub(super) fn follow_excerpt(&mut self, cx: &mut Context, id: Id) {
        let Some(mut gap) = self.gaps.take(id) else { return };
        if self
            .lacks_before(cx.now, id, gap.salt)
            .zip(gap.asked)
            .is_none_or(|(edge, last)| edge.is_beyond(last))
        {
            gap.ask_at = cx.wake_after(Duration::ZERO);
        }
        self.gaps.put(id, gap);
    }

    /// Whether another node is still fetching notes from this one.
    pub fn is_in_demand(&self, now: Time) -> bool {
        now < self.gaps.in_demand_until
    }
}

/// Asks the question that is due.
pub(crate) fn close_gaps(env: &mut Env) {
    while let Some(&(ask_at, id)) = env.dropped.gaps.queue.first()
        && env.cx.is_due(ask_at.max(env.dropped.gaps.step_at))
        && let Some(gap) = env.dropped.gaps.take(id)
    {
        match env.dropped.lacks_before(env.cx.now, id, gap.salt) {
            Some(edge) => ask(env, id, gap, edge),
            None if gap.asked.is_some() => env.dropped.save_anew(env.cx, env.disk, id, gap.salt),
            None => {}
        }
    }
}

fn ask(env: &mut Env, id: Id, mut gap: Gap, edge: Edge) {
    match gap.asked.replace(edge) {
        None => gap.sources = fellows(env, id),
        Some(last) if edge.is_beyond(last) => {}
        Some(_) => {
            gap.misses += 1;
            gap.sources.rotate_left(1);
        }
    }
    if gap.misses < ROUNDS * gap.sources.len() {
        // An orderer's word would do, but it may be one no longer by the time that it answers.
        for source in gap.sources.iter().take(1 + usize::from(env.disk.has_sums)) {
            env.dropped.questions(id, edge.salt).for_each(|question| env.cx.send(source, question));
        }
        env.dropped.gaps.step_at = env.cx.now + STEP_GAP;
        env.dropped.gaps.put(id, Gap { ask_at: env.cx.now + ASK_GAP, ..gap });
    }
}

fn is_orderer(env: &Env, key: Id, node: Id) -> bool {
    env.known_route(key).is_some_and(|it| it.roster.orderer(it.ballot).0.id() == node)
}

/// That node, if its word on a key's writes needs a second. An orderer could forge the record itself.
pub(crate) fn speaker(env: &Env, key: Id, node: Id) -> Option<Id> {
    (env.disk.has_sums && !is_orderer(env, key, node)).then_some(node)
}

/// The orderer first, as it has missed the fewest writes.
fn fellows(env: &Env, id: Id) -> Vec<Contact> {
    let Some(route) = env.known_route(id) else { return Vec::new() };
    let mut seats = Vec::from_iter(route.roster.seats.iter().filter(|seat| !env.cx.is_me(seat)));
    seats.sort_by_key(|seat| seat.id() != route.roster.orderer(route.ballot).0.id());
    seats.into_iter().map(|seat| env.latest_contact(seat)).collect()
}

pub(crate) fn answer_recall(env: &mut Env, from: &Contact, id: Id, salt: u64) {
    // No request waits for any other node's question, and it comes again.
    let is_urgent = is_orderer(env, id, from.id());
    let has_room = env.cx.budget.has_room(Class::Request) && env.cx.uplink.wait_for(0) <= QUEUE_MAX;
    if !is_urgent && !has_room {
        return;
    }
    env.dropped.saved_swaps(env.cx.now, id, salt).into_iter().for_each(|swaps| env.cx.send(from, swaps));
    let Some(recalled) = env.dropped.excerpt(env.cx.now, id, salt) else {
        // It can answer the next question, if a fellow bears its disk out.
        if let Some(stretch) = env.dropped.unchecked(id, salt) {
            fellows(env, id).iter().for_each(|fellow| env.cx.send(fellow, ToMember::CheckNotes(stretch)));
        }
        return;
    };
    env.dropped.gaps.in_demand_until = env.cx.now + DEMAND_LIFE;
    env.cx.send(from, recalled);
}
