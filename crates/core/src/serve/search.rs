//! Finding a key's members: from memory if possible, then from their own replies, then by a lookup.

use std::time::Duration;

use crate::context::placements::Placement;
use crate::placement;
use crate::serve::Env;
use crate::serve::paths::Path;
use crate::types::{
    Contact, Id, Neighbourhood, Peer, Sender, Span, Time, fingerprint, majority, prefetch, secs,
};
use crate::wire::{Message, Read, Route};

/// More nodes than this are never asked for one key, whatever they say of each other.
const ASKED_MAX: usize = 48;
const PIVOTS_AT_ONCE: usize = 4;
const DIG_FREELY_FOR: Duration = secs(1);
/// A request that asks only those that may count still asks all so often, as it may be wrong about who they are.
pub(super) const TRIES_PER_FULL_ROUND: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub contact: Contact,
    pub path: Path,
    /// In the current round.
    pub is_awaited: bool,
    pub has_answered: bool,
    pub first_asked_at: Option<Time>,
    /// When it was last asked for the record, even if that is long.
    pub asked_for_long_at: Option<Time>,
    /// Whether the latest likely roster has it.
    pub is_seated: bool,
}

impl Candidate {
    pub fn id(&self) -> Id {
        self.contact.id()
    }

    /// Whether its answer could count toward a quorum.
    pub fn may_count(&self, env: &Env) -> bool {
        self.is_seated && (self.has_answered || !env.ring.is_absent(self.id()))
    }

    pub fn is_unasked(&self) -> bool {
        !self.is_awaited && !self.has_answered
    }

    /// When its first answer will be late, if it is still awaited and its distance is known.
    pub fn late_at(&self) -> Option<Time> {
        Some(self.first_asked_at.filter(|_| !self.has_answered)? + self.path.patience()?)
    }

    pub fn is_late(&self, now: Time) -> bool {
        self.late_at().is_some_and(|at| at <= now)
    }

    pub fn ask(&mut self, env: &mut Env, question: impl Into<Message>) {
        env.cx.send(&self.contact, question);
        self.is_awaited = true;
        self.first_asked_at.get_or_insert(env.cx.now);
    }
}

/// The nodes that one request has reason to ask about its key.
#[derive(Default)]
pub(super) struct Search {
    pub nodes: Vec<Candidate>,
    /// The fingerprint of the latest likely roster.
    pub assumed: u32,
    /// Its size.
    members: usize,
    /// Whether a holder has named the members.
    has_route: bool,
    /// The tag of the lookup under way.
    pub lookup: Option<u64>,
    /// When the request first dug, and when it next may.
    digging: Option<(Time, Time)>,
}

pub(super) fn likely_members(env: &Env, around: &Neighbourhood) -> Vec<Peer> {
    placement::replicas(&around.successors, env.cx.config.replicas.into(), |peer| {
        !peer.intake.is_closed() && !peer.is_outdated()
    })
}

pub(super) fn likely_orderers(env: &Env, around: &Neighbourhood) -> Vec<Peer> {
    placement::orderers(&likely_members(env, around)).into_iter().cloned().collect()
}

/// The nodes from one ID clockwise to another that have gone and are not back, each with when.
pub(super) fn absent_between<'a>(
    env: &'a Env,
    first: Id,
    last: Id,
) -> impl Iterator<Item = (&'a Peer, Time)> {
    let spans = match first <= last {
        true => [Some(Span::new(first, last)), None],
        false => [Some(Span::new(first, Span::ALL.last)), Some(Span::new(Span::ALL.first, last))],
    };
    spans.into_iter().flatten().flat_map(|span| env.ring.absent_within(span))
}

fn remembered_members<'a>(env: &'a Env, id: Id) -> Option<&'a [Peer]> {
    let (placements, first) = (env.cx.placements.as_ref()?, env.ring.clockwise(id).next()?.id());
    let Placement { members, last, sum } = placements.get(&first)?;
    let is_full = members.len() == usize::from(env.cx.config.replicas);
    (is_full && *sum == env.ring.sum_between(first, *last)).then_some(members)
}

/// Who should order a key's writes, by this node's memory of the ring.
pub(super) fn guessed_orderer(env: &Env, id: Id) -> Option<Peer> {
    let Some(members) = remembered_members(env, id) else {
        return likely_orderers(env, &env.ring.guess(env.cx, id)?).into_iter().next();
    };
    members.iter().for_each(|member| prefetch(&**member));
    placement::orderers(members).first().copied().cloned()
}

fn remember_members(env: &mut Env, around: &Neighbourhood, members: Vec<Peer>) {
    // A shorter list has gone right round the ring, so a node that joins beyond its end may get a seat.
    if let Some(placements) = &mut env.cx.placements
        && around.successors.len() > placement::window(env.cx.config.replicas.into())
        && let [first, .., last] = &around.successors[..]
    {
        let (first, last) = (first.id(), last.id());
        placements.insert(first, Placement { members, last, sum: env.ring.sum_between(first, last) });
    }
}

impl Search {
    pub fn add(&mut self, env: &Env, members: &[Peer]) {
        self.nodes.reserve(members.len().saturating_sub(self.nodes.len()));
        members.iter().for_each(|member| prefetch(&**member));
        members.iter().for_each(|member| env.cx.links.warm(member.id()));
        members.iter().for_each(|member| self.add_one(env, member.contact, member));
        if !self.keeps_to_route(env) {
            self.assume(members);
        }
    }

    /// In an upheaval, a range that is slow to answer is likely one that has yet to move to where it would be guessed.
    fn keeps_to_route(&self, env: &Env) -> bool {
        self.has_route && env.ring.is_in_upheaval(env.cx)
    }

    fn assume(&mut self, members: &[Peer]) {
        (self.assumed, self.members) = (fingerprint(members.iter().map(|it| it.id())), members.len());
        for node in &mut self.nodes {
            node.is_seated = members.iter().any(|member| member.id() == node.id());
        }
    }

    fn add_one(&mut self, env: &Env, contact: Contact, peer: &Peer) {
        if self.nodes.len() < ASKED_MAX && !self.nodes.iter().any(|node| node.contact == contact) {
            let path = Path::to(env, peer);
            self.nodes.push(Candidate {
                contact,
                path,
                is_awaited: false,
                has_answered: false,
                first_asked_at: None,
                asked_for_long_at: None,
                is_seated: false,
            });
        }
    }

    pub fn add_route(&mut self, env: &Env, route: &Route) {
        // A long search must still have room for the members that it was for.
        if self.nodes.len() + route.roster.seats.len() > ASKED_MAX {
            self.nodes.retain(|node| node.is_seated || route.roster.seat_of(node.id()).is_some());
        }
        route
            .roster
            .seats
            .iter()
            .for_each(|seat| self.add_one(env, env.latest_contact(seat), &env.latest(seat)));
        self.assume(&route.roster.seats);
        self.has_route = true;
    }

    pub fn add_found(&mut self, env: &Env, found: &Option<Neighbourhood>) {
        self.lookup = None;
        if let Some(around) = found {
            // The successor is asked even if it holds nothing, as the holders announce themselves to it.
            around.successors.iter().take(1).for_each(|peer| self.add_one(env, peer.contact, peer));
            self.add(env, &likely_members(env, around));
        }
    }

    /// Adds the members that this node's memory suggests, and returns whether there were any.
    pub fn recall(&mut self, env: &mut Env, id: Id) -> bool {
        if let Some(route) = env.likely_route(id) {
            self.add_route(env, &route);
        } else if let Some(members) = remembered_members(env, id) {
            self.add(env, members);
        } else if let Some(around) = env.ring.guess(env.cx, id) {
            let members = likely_members(env, &around);
            self.add(env, &members);
            remember_members(env, &around, members);
        } else {
            return false;
        }
        true
    }

    /// Adds every node that placement may have chosen. One successor that is wrongly held dead can change all of its
    /// choices, and a lookup may end at that very node.
    pub fn widen(&mut self, env: &Env, id: Id) {
        let Some(around) = env.ring.guess(env.cx, id) else { return };
        let hosts = placement::window(env.cx.config.replicas.into());
        for peer in placement::distinct_hosts(&around.successors, hosts, |_| true) {
            self.add_one(env, peer.contact, &peer);
        }
        self.add_others_if_misled(env, id);
    }

    /// If the listed nodes know of no holder, adds others that might, and returns whether there are any. Those are
    /// the absent ones among them, since the table follows one side of a cut even at a node that reaches both.
    pub fn add_others_if_misled(&mut self, env: &Env, id: Id) -> bool {
        if !self.has_majority_answered() || env.likely_route(id).is_some() {
            return false;
        }
        let window = placement::window(env.cx.config.replicas.into());
        let last = env.ring.clockwise(id).nth(window).map_or(id.previous(), |peer| peer.id());
        let absent = Vec::from_iter(absent_between(env, id, last).take(window));
        absent.iter().for_each(|(peer, _)| self.add_one(env, peer.contact, peer));
        self.add_pivots(env, id) || !absent.is_empty()
    }

    /// A span that many nodes have joined is known only to the successor of its pivot. Those of the widest spans are
    /// the same for every key, so they are asked last.
    fn add_pivots(&mut self, env: &Env, id: Id) -> bool {
        let before = self.nodes.len();
        for peer in id.pivots().filter_map(|pivot| env.ring.clockwise(pivot).next()) {
            if self.nodes.len() < before + PIVOTS_AT_ONCE {
                self.add_one(env, peer.contact, peer);
            }
        }
        self.nodes.len() > before
    }

    /// Whether silence among these nodes likely means a queue, which more messages would lengthen.
    pub fn has_full_lines(&self, env: &Env) -> bool {
        self.nodes.iter().any(|node| env.cx.links.has_full_line(node.id(), env.cx.now))
    }

    pub fn has_majority_answered(&self) -> bool {
        self.answered().count() >= majority(self.members)
    }

    /// How many more than a quorum such members are.
    pub fn surplus(&self, env: &Env, is_such: impl Fn(&Candidate) -> bool) -> isize {
        let such = self.nodes.iter().filter(|node| is_such(node) && node.may_count(env));
        such.count() as isize - majority(self.members) as isize
    }

    /// Whether a request that has timed out so often should be refused. Only one that lacks a single answer gets a
    /// second try.
    pub fn is_out_of_reach(&self, env: &Env, id: Id, timeouts: u32) -> bool {
        env.is_likely_beyond_a_cut(id)
            && timeouts > 0
            && self.answered().count() + usize::from(timeouts == 1) < majority(self.members)
    }

    /// Whether to try lookups and relays now. They cost the ring far more than a read, and what they haven't
    /// mended soon is likely a cut, so after a second each try waits as long as all before it.
    pub fn may_dig(&mut self, now: Time) -> bool {
        let (began, next_at) = self.digging.get_or_insert((now, now));
        let is_due = now >= *next_at;
        if is_due && now - *began > DIG_FREELY_FOR {
            *next_at = now + (now - *began);
        }
        is_due
    }

    pub fn look_up(&mut self, env: &mut Env, tag: u64, id: Id) {
        if self.lookup.is_none() {
            self.lookup = Some(tag);
            env.cx.counters.finger_lookups += 1;
            env.ring.lookup(env.cx, tag, id, false);
        }
    }

    /// A node's first answer also measures the round trip to it.
    pub fn note_answer(&mut self, env: &mut Env, from: &Sender) {
        for node in self.nodes.iter_mut().filter(|node| node.contact.key == from.contact.key) {
            if let Some(asked_at) = node.first_asked_at.filter(|_| !node.has_answered) {
                env.cx.note_reply(from, asked_at);
                if let Some(expected) = node.path.round_trip.filter(|_| !node.path.is_near) {
                    env.cx
                        .links
                        .note_lateness(env.cx.pace.stretch(env.cx.now - asked_at).saturating_sub(expected));
                }
            }
            (node.is_awaited, node.has_answered) = (false, true);
        }
    }

    /// The nearest node, and each of the others in turn. Every third time, all are to be asked.
    pub fn guides(&self, key: Id, round: u32, needless: &[Id]) -> Option<[Id; 2]> {
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(|node| !needless.contains(&node.id())));
        nodes.sort_by_cached_key(|node| node.path.rank(node.id(), key));
        let (nearest, rest) = nodes.split_first().filter(|_| !round.is_multiple_of(3))?;
        Some([nearest.id(), rest.iter().cycle().nth(round as usize - 1)?.id()])
    }

    /// The nodes that a round of canvassing can leave out.
    pub fn needless(&self, env: &Env, round: u32) -> Vec<Id> {
        let is_thrifty = self.keeps_to_route(env) && !round.is_multiple_of(TRIES_PER_FULL_ROUND);
        let is_needless = |node: &&Candidate| is_thrifty && !node.is_unasked() && !node.may_count(env);
        self.nodes.iter().filter(is_needless).map(Candidate::id).collect()
    }

    /// Asks the chosen nodes for their routes.
    pub fn canvass(&mut self, env: &mut Env, read: Read, is_chosen: impl Fn(&Candidate) -> bool) {
        for node in self.nodes.iter_mut().filter(|node| is_chosen(node)) {
            node.is_awaited = true;
            env.cx.send(&node.contact, read);
        }
    }

    /// The nodes that can be reached, and so may pass messages on to those that can't.
    pub fn answered(&self) -> impl Iterator<Item = Contact> {
        self.nodes.iter().filter(|node| node.has_answered).map(|node| node.contact)
    }

    /// How long the slowest of the awaited nodes should take.
    pub fn timeout(&self, env: &Env) -> Duration {
        let awaited =
            self.nodes.iter().filter(|node| node.is_awaited && node.contact.key != env.cx.me.contact.key);
        let slowest = awaited
            .map(|node| match node.has_answered {
                true => env.cx.links.timeout(node.id()),
                false => node.path.timeout,
            })
            .max();
        slowest.unwrap_or_else(|| env.cx.links.stranger_timeout())
    }
}
