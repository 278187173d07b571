//! Where a claim lies on the ring. It is split when it reaches over several nodes' ranges.

pub mod state;

use std::time::Duration;

use super::{Claim, Follower};
use crate::placement;
use crate::replica::env::Env;
use crate::types::{Contact, Id, Neighbourhood, Sender, Span, ms, secs};
use crate::wire::{Class, ToElection, ToMember};

const LOOKUP_INTERVAL: Duration = ms(700);
const NEIGHBOURHOOD_LIFE: Duration = secs(2);

/// In a ring with crowds, a busy key's successor may be too swamped to answer until the roster has been mended.
/// And on a full line, lookups wait behind the very work that they would end.
fn listed_neighbourhood(env: &Env, at: Id) -> Option<Neighbourhood> {
    let has_crowds = env.ring.listed_peer_count() >= env.cx.config.tuning.crowded_ring_min;
    let is_line_full = !env.cx.budget.has_room(Class::Background);
    let is_current = |it: &Neighbourhood| env.ring.is_watching(it.successors[0].id(), env.cx.now);
    env.ring.guess(env.cx, at).filter(|it| (has_crowds || is_line_full) && is_current(it))
}

impl Claim {
    /// The neighbourhood of the span's pivot, so that a wide span halves with each split, and entry nodes know where to ask.
    pub fn neighbourhood(&mut self, env: &mut Env) -> Option<Neighbourhood> {
        // A founder seals the whole ring at once: a copy of its disk then has all of the lineage or none.
        let at = if env.archive.lineage().is_some() { self.span.pivot() } else { env.cx.me.id() };
        if let Some(own) = env.ring.own_neighbourhood(env.cx, at) {
            return Some(own);
        }
        if let Some((_, found)) = self.lookout(env) {
            return Some(found.clone());
        }
        let bearings = &mut self.bearings;
        if bearings.lookup.is_none() && env.ring.is_joined() && env.cx.is_due(bearings.lookup_at) {
            let tag = env.cx.next_serial();
            (bearings.lookup, bearings.lookup_at) = (Some(tag), env.cx.wake_after(LOOKUP_INTERVAL));
            env.ring.lookup(env.cx, tag, at, false);
        }
        let is_overdue = bearings.lookup.is_some() && env.cx.now - bearings.lookup_at > LOOKUP_INTERVAL;
        if is_overdue
            && self.recent_neighbourhood(env, at, LOOKUP_INTERVAL).is_none()
            && let Some(listed) = listed_neighbourhood(env, at)
        {
            self.take_neighbourhood(env, listed);
        }
        self.recent_neighbourhood(env, at, NEIGHBOURHOOD_LIFE).cloned()
    }

    fn recent_neighbourhood(&self, env: &Env, at: Id, age_max: Duration) -> Option<&Neighbourhood> {
        let (found, when) = self.bearings.neighbourhood.as_ref()?;
        (env.cx.now - *when < age_max && found.covers(at)).then_some(found)
    }

    /// The successor and its neighbourhood, if it is a member that will tell of any change (`election/lookout.rs`).
    fn lookout(&self, env: &Env) -> Option<(&Follower, &Neighbourhood)> {
        let (found, _) =
            self.bearings.neighbourhood.as_ref().filter(|(it, _)| it.covers(self.span.pivot()))?;
        let successor = &found.successors[0];
        let follower = self.follower_of(successor).filter(|it| it.peer.boot == successor.boot)?;
        let is_there = !follower.is_silent(env) && env.ring.dead_since(successor.id()).is_none();
        (is_there && !env.cx.is_me(successor)).then_some((follower, found))
    }

    /// It goes with each beat.
    pub fn remind_lookout(&self, env: &mut Env, to: &Contact) {
        if let Some((_, found)) = self.lookout(env).filter(|(it, _)| it.peer.id() == to.id()) {
            let (at, ballot) = (self.span.pivot(), self.ballot);
            env.cx.send(to, ToElection::SteersBy { at, ballot, print: found.print() });
        }
    }

    pub fn handle_neighbours(&mut self, env: &mut Env, from: &Sender, around: &Option<Neighbourhood>) {
        if self.lookout(env).is_some_and(|(it, _)| it.peer.id() == from.id()) {
            self.bearings.neighbourhood = None;
            self.handle_found(env, around.clone());
            // A member may have died or restarted, and a node without a table hears of that in no other way.
            self.beat.hurry();
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, found: Option<Neighbourhood>) {
        self.bearings.lookup = None;
        found.into_iter().for_each(|found| self.take_neighbourhood(env, found));
    }

    fn take_neighbourhood(&mut self, env: &mut Env, found: Neighbourhood) {
        // Requests come to the ring successor, which must know where to send them.
        if let Some(successor) =
            found.successors.first().filter(|peer| self.roster.seat_of(peer.id()).is_none())
        {
            env.cx.send(
                &successor.contact,
                ToElection::Announce { route: self.route(), held_epoch: self.roster.epoch },
            );
        }
        self.bearings.neighbourhood =
            Some((found, env.cx.now)).filter(|(found, _)| !found.successors.is_empty());
        if let Some((successor, _)) = self.lookout(env) {
            self.remind_lookout(env, &successor.peer.contact);
        }
    }

    /// The claim's parts, if it reaches over more than one node's range and has arrived among those nodes.
    ///
    /// Until then it moves whole. Else a burst of joins would leave its old members a piece to hand over for each newcomer.
    pub fn split(&self, env: &Env, around: &Neighbourhood) -> Option<Vec<Claim>> {
        let inner = self.span.part_in(around, self.span.pivot())?;
        let can_go_no_further = self.bearings.is_at_rest || self.bearings.short_of_room_since.is_some();
        let part = |span: Span| {
            let mut part = self.restricted(span);
            part.bearings.merge_at = env.cx.now + secs(1);
            part.bearings.far_seats.clear();
            part
        };
        let parts = || self.span.without(inner).chain([inner]).map(part).collect();
        // Entry nodes of earlier releases know no pivots, and would not find a span that waits.
        let may_wait = self.is_far() && !can_go_no_further && env.cx.config.requires_0_5_1;
        let is_due = inner != self.span && !may_wait;
        (is_due && env.archive.lineage().is_some()).then(parts)
    }

    pub fn is_far(&self) -> bool {
        !self.bearings.far_seats.is_empty()
    }

    /// Whether it can leave the line to another claim's move.
    pub fn may_wait_to_move(&self, env: &Env) -> bool {
        self.is_far() && self.followers.iter().all(|it| env.ring.dead_since(it.peer.id()).is_none())
    }

    /// Notes the members that are far from the span, and retires those that have lost their seats. They would otherwise
    /// have to find each of its parts, and ask.
    pub fn follow_far_seats(&mut self, env: &mut Env, around: &Neighbourhood) {
        let is_ring_small = around.successors.len() <= placement::window(env.cx.config.replicas.into());
        let from_pivot = |id: Id| self.span.pivot().distance_to(id);
        // The margin is for a region's return, which leaves ranges near enough to be split where they are.
        let reach = around.successors.last().map_or(0, |last| from_pivot(last.id()));
        let is_near = |id: Id| {
            is_ring_small || self.span.contains(id) || from_pivot(id) <= reach.saturating_add(reach / 2)
        };
        let seats = self.followers.iter().map(|it| it.peer.contact);
        let mut far_seats = Vec::from_iter(seats.filter(|seat| !is_near(seat.id())));
        for former in self.bearings.far_seats.iter().filter(|it| self.roster.seat_of(it.id()).is_none()) {
            match self.is_proven(env) {
                true => {
                    env.cx.send(former, ToMember::Retire { span: self.span, roster: self.roster.clone() })
                }
                false => far_seats.push(*former),
            }
        }
        self.bearings.far_seats = far_seats;
    }
}
