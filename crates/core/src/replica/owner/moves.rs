//! Moving a claim to where the ring wants it: split, seal, install, hand over, and merge.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::claim::{Claim, Follower, Phase, Seal};
use super::plan::{Member, Situation};
use super::sweeps::Sweeps;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Electorate;
use crate::types::{
    Ballot, Id, Intake, Neighbourhood, Peer, Roster, RosterInfo, Span, Time, hosts_min, kept, majority, ms,
    secs,
};
use crate::wire::{ToElection, ToMember};

/// How long a dead member keeps its seat. A restart within this costs no copy.
const GRACE: Duration = secs(6);
const LOOKUP_INTERVAL: Duration = ms(700);
const NEIGHBOURHOOD_LIFE: Duration = secs(2);
/// How long a volunteer's word is good for.
const VOLUNTEER_LIFE: Duration = secs(1);
const INVITE_PATIENCE: Duration = secs(5);
const SHUN_TIME: Duration = secs(15);
const DRAIN_TIME_MAX: Duration = secs(3);
/// Far above any epoch that the missing members can reach by themselves.
const RECOVERY_LEAP: u64 = 1 << 44;

/// What a claim knows of its place on the ring.
#[derive(Clone, Debug)]
pub(super) struct Bearings {
    pub lookup: Option<u64>,
    lookup_at: Time,
    neighbourhood: Option<(Neighbourhood, Time)>,
    /// Keeps two nodes that disagree about the ring from passing a claim back and forth at full speed.
    handover_at: Time,
    /// The roster is the one that the ring calls for, in step, and this node its rightful owner.
    pub is_at_rest: bool,
    /// Keeps two views of the ring from splitting and merging a claim at full speed.
    merge_at: Time,
    /// Keeps rosters from following one another with no time between.
    steer_at: Time,
}

impl Bearings {
    pub fn new(now: Time) -> Bearings {
        Bearings {
            lookup: None,
            lookup_at: now,
            neighbourhood: None,
            handover_at: now + ms(100),
            is_at_rest: false,
            merge_at: now,
            steer_at: now + ms(5),
        }
    }

    pub fn forget(&mut self) {
        (self.lookup, self.lookup_at, self.is_at_rest) = (None, Time(0), false);
    }
}

/// The nodes that this one has asked to take a seat.
#[derive(Default)]
pub(super) struct Candidates(FxHashMap<Id, Candidate>);

struct Candidate {
    unanswered_since: Option<Time>,
    asked_at: Time,
    answer: Option<(Peer, Time)>,
}

impl Candidates {
    /// A seal can't be undone, so a seat goes only to a node that has just answered.
    fn volunteer(&mut self, env: &mut Env, peer: &Peer) -> Option<Peer> {
        let now = env.cx.now;
        let candidate = self.0.entry(peer.id()).or_insert(Candidate {
            unanswered_since: None,
            asked_at: Time(0),
            answer: None,
        });
        if let Some((answer, _)) = candidate.answer.as_ref().filter(|(_, at)| now - *at < VOLUNTEER_LIFE) {
            return Some(answer.clone()).filter(|answer| answer.intake == Intake::Open);
        }
        let timeout = env.cx.links.timeout(peer.id()).max(ms(100));
        if candidate.unanswered_since.is_none() || env.cx.is_due(candidate.asked_at + timeout) {
            // A gap in the asking is not the candidate's silence.
            let since = candidate
                .unanswered_since
                .filter(|_| now - candidate.asked_at < INVITE_PATIENCE)
                .unwrap_or(now);
            if now - since > 2 * timeout {
                env.ring.suspect(env.cx, peer);
            }
            (candidate.unanswered_since, candidate.asked_at) = (Some(since), now);
            env.cx.wake_after(timeout);
            env.cx.send(&peer.contact, ToMember::Invite);
        }
        None
    }

    pub fn handle_volunteer(&mut self, env: &mut Env, peer: Peer) {
        if let Some(candidate) = self.0.get_mut(&peer.id()) {
            env.ring.learn(env.cx, &peer);
            (candidate.unanswered_since, candidate.answer) = (None, Some((peer, env.cx.now)));
        }
    }

    fn is_shunned(&self, id: Id, now: Time) -> bool {
        self.0.get(&id).is_some_and(|asked| {
            asked.unanswered_since.is_some_and(|since| asked.asked_at - since > INVITE_PATIENCE)
                && now - asked.asked_at < SHUN_TIME
        })
    }

    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, candidate| now - candidate.asked_at < SHUN_TIME);
    }
}

impl Claim {
    /// The neighbourhood of the span's middle, so that a wide span halves with each split.
    pub fn neighbourhood(&mut self, env: &mut Env) -> Option<Neighbourhood> {
        // A founder seals the whole ring at once: a copy of its disk then has all of the lineage or none.
        let at = if env.archive.lineage().is_some() { self.span.middle() } else { env.cx.me.id() };
        if let Some(own) = env.ring.own_neighbourhood(env.cx, at) {
            return Some(own);
        }
        let bearings = &mut self.bearings;
        if bearings.lookup.is_none() && env.ring.is_joined() && env.cx.is_due(bearings.lookup_at) {
            let tag = env.cx.next_serial();
            (bearings.lookup, bearings.lookup_at) = (Some(tag), env.cx.wake_after(LOOKUP_INTERVAL));
            env.ring.lookup(env.cx, tag, at, false);
        }
        let (found, when) = bearings.neighbourhood.as_ref()?;
        let is_good = env.cx.now - *when < NEIGHBOURHOOD_LIFE
            && at.is_within(found.predecessor, found.successors[0].id());
        is_good.then(|| found.clone())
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

    /// A closed member loses its seat in one step, so this lasts only while no other node can take its place.
    pub fn lacks_room(&self, env: &Env) -> bool {
        self.followers
            .iter()
            .any(|follower| follower.peer.intake == Intake::Spent && !follower.is_silent(env))
    }

    fn assess(follower: &Follower, env: &Env) -> Member {
        let is_silent = follower.is_silent(env);
        let dead_since = env.ring.dead_since(follower.peer.id());
        let missing_since = dead_since.map(|dead| dead.min(follower.unanswered_since.unwrap_or(dead)));
        Member {
            peer: follower.peer.clone(),
            is_ready: follower.in_step && !is_silent && follower.fenced.is_none(),
            is_lost: is_silent && missing_since.is_some_and(|since| env.cx.now - since > GRACE),
        }
    }

    /// Takes the next step, if any, toward the roster and the owner that the ring calls for.
    pub fn steer(&mut self, env: &mut Env, candidates: &mut Candidates, around: &Neighbourhood) {
        if !env.cx.is_due(self.bearings.steer_at) {
            return;
        }
        let now = env.cx.now;
        for news in &around.successors {
            let is_older = |known: &&mut Follower| {
                known.peer.boot == news.boot && known.peer.incarnation < news.incarnation
            };
            if let Some(follower) = self.follower_mut(news.id()).filter(is_older) {
                follower.peer = news.clone();
            }
        }
        let members: Vec<Member> =
            self.followers.iter().map(|follower| Claim::assess(follower, env)).collect();
        let replicas = env.cx.config.replicas;
        let situation =
            Situation { me: env.cx.me.id(), members: &members, replicas, serving: self.roster.serving };
        let wanted = situation
            .wanted(self.span.first, &around.successors, |peer| candidates.is_shunned(peer.id(), now));
        let is_wanted = wanted.iter().any(|peer| env.cx.is_me(peer));
        let rightful = &wanted[..if is_wanted { 1 } else { wanted.len() }];
        self.bearings.is_at_rest = false;
        if self.roster.serving && self.offer_to(env, rightful) {
            return;
        }

        let newcomers = situation.newcomers(&wanted);
        let volunteers: Vec<Peer> =
            newcomers.iter().filter_map(|peer| candidates.volunteer(env, peer)).collect();
        if !self.has_written(self.votes_of(|follower| Claim::assess(follower, env).is_ready)) {
            return;
        }
        let anchor = around.successors[0].id();
        let ready = members.iter().filter(|member| member.is_ready).count();
        let may_serve = self.roster.serving || ready >= hosts_min(replicas);
        let is_reseat_due = |(follower, seat): (&Follower, &Peer)| {
            follower.fenced.is_some()
                || follower.in_step
                    && (follower.peer.boot, follower.peer.contact) != (seat.boot, seat.contact)
        };
        let is_outdated = self.followers.iter().zip(&self.roster.seats).any(is_reseat_due)
            || may_serve != self.roster.serving
            || anchor != self.roster.anchor && ready == members.len();
        let same_seats = || members.iter().map(|member| member.peer.clone()).collect();
        match situation.next_seats(&wanted, &volunteers).or_else(|| is_outdated.then(same_seats)) {
            Some(seats) if env.archive.lineage().is_none() && seats.len() < hosts_min(replicas) => {}
            Some(mut seats) => {
                if env.archive.lineage().is_none() {
                    env.archive.found(env.cx, env.disk);
                }
                seats.sort_by_key(|seat| self.span.first.distance_to(seat.id()));
                let next = RosterInfo { anchor, serving: may_serve, ..self.draw_up(env, seats) };
                self.seal_into(Roster::new(next));
            }
            None => {
                let is_whole =
                    ready == members.len() && newcomers.is_empty() && wanted.len() == members.len();
                self.bearings.is_at_rest = is_whole && self.roster.serving && env.cx.is_me(&wanted[0]);
            }
        }
    }

    /// Starts to hand over to the first of `heirs` that could take over at once, unless that is this node.
    pub fn offer_to(&mut self, env: &mut Env, heirs: &[Peer]) -> bool {
        let is_able = |follower: &&Follower| {
            Claim::assess(follower, env).is_ready
                && self.roster.vote_of(&follower.peer).is_some_and(|vote| vote.fresh)
                && env.ring.dead_since(follower.peer.id()).is_none_or(|since| env.cx.now - since > GRACE)
        };
        let follower_of =
            |heir: &Peer| self.followers.iter().find(|follower| follower.peer.id() == heir.id());
        let heir = heirs
            .iter()
            .filter_map(follower_of)
            .find(is_able)
            .filter(|follower| !env.cx.is_me(&follower.peer));
        let Some(heir) = heir.map(|follower| follower.peer.contact) else { return false };
        if !env.cx.is_due(self.bearings.handover_at) {
            return false;
        }
        let give_up_at = env.cx.wake_after(DRAIN_TIME_MAX);
        self.bearings.handover_at = give_up_at + DRAIN_TIME_MAX;
        self.phase = Phase::Draining { heir, resend_at: env.cx.now, give_up_at };
        true
    }

    pub fn pursue_handover(&mut self, env: &mut Env, has_writes_in_flight: bool) {
        let Phase::Draining { heir, resend_at, give_up_at } = &mut self.phase else { return };
        if env.cx.is_due(*give_up_at) {
            self.phase = Phase::Leading;
        } else if !has_writes_in_flight && env.cx.is_due(*resend_at) {
            *resend_at = env.cx.wake_after(env.cx.links.timeout(heir.id()));
            env.cx.send(heir, ToElection::Handover { span: self.span, ballot: self.ballot });
        }
    }

    /// The roster after this one, with other seats.
    pub fn draw_up(&self, env: &mut Env, seats: Vec<Peer>) -> RosterInfo {
        let fences = self.followers.iter().filter_map(|follower| follower.fenced);
        RosterInfo {
            epoch: fences.fold(self.roster.epoch, u64::max).saturating_add(1),
            nonce: env.cx.rng.u64(..),
            lead: seats.iter().position(|seat| env.cx.is_me(seat)).expect("an owner keeps its seat") as u8,
            seats,
            ..*self.roster
        }
    }

    /// Seals the survivors' newest state into a roster of the survivors alone. It then grows as any other does.
    pub fn seal_recovery(&mut self, env: &mut Env) {
        let Electorate::Survivors(survivors) = self.electorate else { return };
        let seats = (0..).zip(&self.followers).filter(|(seat, _)| survivors.has(*seat));
        let next = self.draw_up(env, seats.map(|(_, follower)| follower.peer.clone()).collect());
        self.seal_into(recovered(env, next));
    }

    pub fn seal_into(&mut self, next: Roster) {
        self.seal = Some(Seal { next, is_own: true, chosen_at: None });
        self.bearings.is_at_rest = false;
        self.followers.iter_mut().for_each(|follower| follower.sweeps = Sweeps::of(self.span));
    }

    /// Whether a quorum has acknowledged the seal. It then waits a little for a majority of the next roster
    /// to have done so, as those members need no copy.
    pub fn is_ready_to_install(&mut self, env: &mut Env) -> bool {
        let has_sealed = |follower: &Follower| follower.sweeps.is_done();
        let (is_chosen, patience) = (
            self.has_written(self.votes_of(has_sealed)) || !kept("install-after-a-quorum"),
            2 * self.timeout(env),
        );
        let Some(seal) = self.seal.as_mut().filter(|seal| is_chosen || seal.chosen_at.is_some()) else {
            return false;
        };
        let staying =
            || self.followers.iter().filter(|follower| seal.next.seat_of(follower.peer.id()).is_some());
        let enough = majority(seal.next.seats.len()).min(staying().count());
        staying().filter(|follower| has_sealed(follower)).count() >= enough
            || env.cx.is_due(*seal.chosen_at.get_or_insert(env.cx.now) + patience)
    }

    /// Tells old and new members of the next roster, and returns this node's claim under it, if any.
    pub fn install(self, env: &mut Env) -> Option<Claim> {
        let Seal { next, is_own, .. } = self.seal.clone()?;
        let newcomers = next.seats.iter().filter(|seat| self.roster.seat_of(seat.id()).is_none());
        for peer in self.followers.iter().map(|follower| &follower.peer).chain(newcomers) {
            env.cx.send(&peer.contact, ToMember::Installed { span: self.span, roster: next.clone() });
        }
        member::learn_roster(env, self.span, &next);
        env.cx.counters.roster_changes += 1;
        let mut claim = match is_own {
            true => Claim::inaugurate(env, self.span, next),
            false => {
                let route = env.disk.slots.holding(self.span.first)?.1.route(self.span);
                Claim::prepare(env, route, Electorate::AnyQuorum)?
            }
        };
        for old in self.followers {
            if let Some(follower) = claim.follower_mut(old.peer.id()) {
                follower.unanswered_since = old.unanswered_since;
            }
        }
        claim.bearings.neighbourhood = self.bearings.neighbourhood;
        Some(claim)
    }

    /// Whether this claim and the next are, or are about to be, under one ballot, so that they need only join.
    pub fn is_joining(&self, next: &Claim) -> bool {
        let bound_for = |claim: &Claim| match &claim.seal {
            Some(seal) => (seal.next.nonce, Ballot::first(seal.next.epoch)),
            None => (claim.roster.nonce, claim.ballot),
        };
        self.span.abuts(next.span)
            && self.span.last != self.roster.anchor
            && bound_for(self) == bound_for(next)
    }

    /// Whether this claim and the next are parts of one node's range, with nothing else left to do.
    pub fn belongs_with(&self, next: &Claim, now: Time) -> bool {
        let is_idle = |claim: &Claim| {
            claim.bearings.is_at_rest
                && now >= claim.bearings.merge_at
                && claim.takes_requests()
                && claim.followers.iter().all(|member| member.sweeps.is_done())
        };
        self.span.abuts(next.span)
            && self.span.last != self.roster.anchor
            && self.roster.anchor == next.roster.anchor
            && self.roster.has_same_members(&next.roster)
            && is_idle(self)
            && is_idle(next)
    }
}

/// Lifts a roster to an epoch that neither the missing members nor another recovery will reach.
pub(crate) fn recovered(env: &mut Env, roster: RosterInfo) -> Roster {
    let epoch = roster.epoch + RECOVERY_LEAP + env.cx.rng.u64(..RECOVERY_LEAP);
    let serving = roster.seats.len() >= hosts_min(env.cx.config.replicas);
    Roster::new(RosterInfo { epoch, recovered_at: epoch, serving, ..roster })
}
