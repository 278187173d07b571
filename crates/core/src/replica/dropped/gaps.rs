//! A member that comes by a busy key's record without the notes that it has dropped fetches them, so that they outlast
//! the members who have them. It may be new, or have been away, or have missed a burst.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{ASK_GAP, DroppedNotes};
use crate::context::Context;
use crate::context::config::REPLICAS_MIN;
use crate::replica::env::Env;
use crate::types::{Contact, Id, Record, Time, ms, secs};
use crate::wire::{Class, ToMember};

const GAPS_MAX: usize = 1 << 16;
const SOURCES_MAX: usize = 12;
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
    /// The members as of each record that has come, since all may have lost their seats by this key's turn.
    sources: Arc<[Contact]>,
    misses: usize,
}

#[derive(Default)]
pub(super) struct Gaps {
    keys: BTreeMap<Id, Gap>,
    queue: BTreeSet<(Time, Id)>,
    /// A copy brings many keys with the same.
    last_sources: Arc<[Contact]>,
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
    /// When to ask about the writes that led to a salt, if at all.
    fn first_question_at(&mut self, cx: &Context, id: Id, salt: u64) -> Option<Time> {
        self.lacks_before(cx.now, id, salt).filter(|_| self.gaps.keys.len() < GAPS_MAX)?;
        match (self.chain_at(id, salt), self.keys.get(&id).map_or(0, Vec::len)) {
            // Every overload leaves such gaps, and nobody gives this key tags.
            (Some((chain, _)), 2..) if chain.class() == 0 => None,
            (Some(_), 2..) if cx.config.replicas <= REPLICAS_MIN => Some(cx.now + SHORT_ASK_GAP),
            (Some(_), 2..) => Some(cx.now + ASK_GAP),
            // It has no late accept to wait for.
            _ => Some(cx.now),
        }
    }

    /// The nodes that may have the notes which this one has yet to fetch.
    pub fn sources(&self, id: Id) -> &[Contact] {
        self.gaps.keys.get(&id).map_or(&[], |gap| &gap.sources)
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

/// Call it with each record that comes from another node: in an accept once that is observed, a repair or a copy.
/// A newcomer knows no members but the `copied_from`.
pub(crate) fn look_for_gap(env: &mut Env, id: Id, record: &Record, copied_from: &[Contact]) {
    let is_full = record.has_full_trail(env.cx.config.trails.notes_max);
    let Some(salt) = record.trail.as_ref().filter(|_| is_full).map(|trail| trail.salt) else { return };
    let new = |ask_at| Gap { salt, ask_at, asked: None, sources: Arc::default(), misses: 0 };
    let known = env.dropped.gaps.take(id);
    let Some(gap) = known.or_else(|| env.dropped.first_question_at(env.cx, id, salt).map(new)) else {
        return;
    };
    let mut sources = gap.sources.to_vec();
    for source in fellows(env, id).iter().chain(copied_from) {
        if sources.len() < SOURCES_MAX && sources.iter().all(|it| it.id() != source.id()) {
            sources.push(*source);
        }
    }
    let gaps = &mut env.dropped.gaps;
    if *gaps.last_sources != *sources {
        gaps.last_sources = sources.into();
    }
    gaps.put(id, Gap { salt, sources: gaps.last_sources.clone(), ..gap });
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
    if gap.asked.replace(edge).is_some_and(|last| !edge.is_beyond(last)) {
        gap.misses += 1;
    }
    if gap.misses < ROUNDS * gap.sources.len() {
        // An orderer's word would do, but it may be one no longer by the time that it answers.
        let count = gap.sources.len().min(1 + usize::from(env.disk.has_sums));
        for source in gap.sources.iter().cycle().skip(gap.misses).take(count) {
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
