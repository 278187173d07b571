//! Where a claim lies on the ring. It is split when it reaches over several nodes' ranges.

pub mod state;

use std::time::Duration;

use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::types::{Contact, Id, Neighbourhood, Sender, Span, Time, ms, secs};
use crate::wire::ToElection;

const LOOKUP_INTERVAL: Duration = ms(700);
const NEIGHBOURHOOD_LIFE: Duration = secs(2);

/// In a ring with crowds, a busy key's successor may be too swamped to answer until the roster has been mended.
fn listed_neighbourhood(env: &Env, at: Id) -> Option<Neighbourhood> {
    let has_crowds = env.ring.listed_peer_count() >= env.cx.config.tuning.crowded_ring_min;
    let is_current = |it: &Neighbourhood| env.ring.is_watching(it.successors[0].id(), env.cx.now);
    env.ring.guess(env.cx, at).filter(|it| has_crowds && is_current(it))
}

impl Claim {
    /// The neighbourhood of the span's middle, so that a wide span halves with each split.
    pub fn neighbourhood(&mut self, env: &mut Env) -> Option<Neighbourhood> {
        // A founder seals the whole ring at once: a copy of its disk then has all of the lineage or none.
        let at = if env.archive.lineage().is_some() { self.span.middle() } else { env.cx.me.id() };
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
        let is_good = |(found, when): &&(Neighbourhood, Time)| {
            env.cx.now - *when < NEIGHBOURHOOD_LIFE && found.covers(at)
        };
        let found = bearings.neighbourhood.as_ref().filter(is_good).map(|(found, _)| found.clone());
        let is_overdue = bearings.lookup.is_some() && env.cx.now - bearings.lookup_at > LOOKUP_INTERVAL;
        found.or_else(|| is_overdue.then(|| listed_neighbourhood(env, at)).flatten())
    }

    /// The successor and its neighbourhood, if it is a member that will tell of any change (`election/lookout.rs`).
    fn lookout(&self, env: &Env) -> Option<(&Follower, &Neighbourhood)> {
        let (found, _) =
            self.bearings.neighbourhood.as_ref().filter(|(it, _)| it.covers(self.span.middle()))?;
        let successor = &found.successors[0];
        let follower = self.follower_of(successor).filter(|it| it.peer.boot == successor.boot)?;
        let is_there = !follower.is_silent(env) && env.ring.dead_since(successor.id()).is_none();
        (is_there && !env.cx.is_me(successor)).then_some((follower, found))
    }

    /// It goes with each beat.
    pub fn remind_lookout(&self, env: &mut Env, to: &Contact) {
        if let Some((_, found)) = self.lookout(env).filter(|(it, _)| it.peer.id() == to.id()) {
            let (at, ballot) = (self.span.middle(), self.ballot);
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
        let Some(found) = found else { return };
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

    /// The claim's parts, if it reaches over more than one node's range.
    pub fn split(&self, env: &Env, around: &Neighbourhood) -> Option<Vec<Claim>> {
        let inner = self.span.part_in(around, self.span.middle())?;
        let part = |span: Span| {
            let mut part = self.restricted(span);
            part.bearings.merge_at = env.cx.now + secs(1);
            part
        };
        let parts = || self.span.without(inner).chain([inner]).map(part).collect();
        (inner != self.span && env.archive.lineage().is_some()).then(parts)
    }
}
