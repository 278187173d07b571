//! Ending one roster and beginning the next.
//!
//! The seal is a Paxos value like any other: a sweep of every key that also names the next roster. Once a quorum
//! has it, no orderer can write under the old roster again, and what was sealed is the new roster's first state.

use super::phase::state::Phase;
use super::phase::state::Seal;
use super::sweeps::state::Sweeps;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::member;
use crate::replica::orderer::candidates::Candidates;
use crate::replica::rollback::old_runs;
use crate::rules::succession;
use crate::types::{Attestation, Id, Opening, Peer, Roster, RosterInfo, excused, kept, majority};
use crate::wire::ToMember;

impl Claim {
    pub fn sealed_into(&self) -> Option<&Roster> {
        match &self.phase {
            Phase::Sealing(seal) => Some(&seal.next),
            _ => None,
        }
    }

    /// Whether that roster follows this one directly, and only renews its seats.
    pub fn is_kept_in(&self, next: &RosterInfo) -> bool {
        self.roster.epoch.checked_add(1) == Some(next.epoch)
            && next.seats.len() == self.roster.seats.len()
            && next.seats.iter().all(|it| self.roster.seat_of(it.id()).is_some())
    }

    /// The roster after this one, with other seats. Its epoch is above every fence that they are known to have.
    pub fn draw_up(&self, env: &mut Env, mut seats: Vec<Peer>) -> RosterInfo {
        // A run that is known only by hearsay may not be on its own disk yet, so its seat stays the last run's.
        for (follower, old) in self.followers.iter().zip(&self.roster.seats) {
            let is_unheard = !follower.in_step && follower.unanswered_since.is_some();
            let is_hearsay = is_unheard
                && follower.peer.boot != old.boot
                && !env.cx.is_me(old)
                && kept("a-seat-waits-for-its-run");
            if is_hearsay || follower.peer.is_outdated() {
                seats.iter_mut().filter(|seat| seat.id() == old.id()).for_each(|seat| *seat = old.clone());
            }
        }
        if let Some(dead) = self.seat_to_excuse(env, &seats) {
            seats[dead] = excused(&seats[dead]);
        }
        let fences = self.followers.iter().filter_map(|follower| follower.fenced);
        let restarts =
            self.roster.restarts.followed_by(self.span, self.roster.epoch, self.restarted_quorum(env));
        let next = RosterInfo {
            epoch: fences
                .fold(self.roster.epoch.max(self.fills.fence_of(&seats)), u64::max)
                .saturating_add(1),
            nonce: env.cx.rng.u64(..),
            lead: seats.iter().position(|seat| env.cx.is_me(seat)).expect("an orderer keeps its seat") as u8,
            seats,
            spared: self.roster.spared.clone(),
            restarts,
            former_eras: self.former_eras_for_seal(),
            attestation: Attestation::default(),
            ..*self.roster
        };
        let is_tentative = self.may_regret(env, &next);
        next.tentative_if(is_tentative).with_ticks(Some(self.ticks_for_seal().unwrap_or_default()))
    }

    /// The members that have restarted, if a seal may need more of them than the one old disk that rule 1 pays for.
    fn restarted_quorum(&self, env: &Env) -> Option<Vec<Opening>> {
        let is_fresh = |it: &&Follower| self.roster.vote_of(&it.peer).is_some_and(|vote| vote.fresh);
        let (fresh, restarted): (Vec<_>, Vec<_>) = self.followers.iter().partition(is_fresh);
        let are_needed = fresh.iter().filter(|it| it.is_ready(env)).count() < majority(self.followers.len());
        let openings = restarted.iter().filter_map(|it| old_runs::opening_of(env, &it.peer));
        (are_needed && restarted.len() > 1).then(|| openings.collect())
    }

    pub fn seal_into(&mut self, env: &Env, next: Roster) {
        let has_records = |id: Id| {
            id == env.cx.me.id()
                || self.followers.iter().any(|member| member.peer.id() == id && member.in_step)
        };
        let verdict = succession::check(&self.roster, &next, env.cx.config.replicas, has_records);
        if verdict.is_err() {
            // A planner's mistake leaves the range where it is. Tests make it fatal.
            debug_assert!(false, "{next:?} may not follow {:?}: {verdict:?}", self.roster);
            return;
        }
        self.enter(Phase::Sealing(Seal::drawn(next, env.cx.now)));
        self.bearings.is_at_rest = false;
        self.followers.iter_mut().for_each(|follower| follower.sweeps = Sweeps::of(self.span));
    }

    /// Rule 16: whether a quorum has acknowledged the seal. It then waits a little for a majority of the next
    /// roster to have done so, as those members need no copy. If they haven't, they must at least answer.
    pub fn is_ready_to_install(&mut self, env: &mut Env) -> bool {
        if self.sealed_into().is_none() {
            return false;
        }
        let has_sealed = |follower: &Follower| follower.sweeps.is_done();
        let is_chosen = self.has_written(self.votes_of(has_sealed)) || !kept("install-after-a-quorum");
        let (patience, must_wait) = (2 * self.timeout(env), self.may_seal_into_the_dead());
        let Phase::Sealing(seal) = &mut self.phase else { return false };
        if !is_chosen && seal.chosen_at.is_none() {
            return false;
        }
        let staying =
            || self.followers.iter().filter(|follower| seal.next.seat_of(follower.peer.id()).is_some());
        let enough = majority(seal.next.seats.len()).min(staying().count());
        let chosen_at = *seal.chosen_at.get_or_insert(env.cx.now);
        let must_wait = must_wait || seal.resolve.needs_most_of_the_next_roster();
        let is_ready = staying().filter(|follower| has_sealed(follower)).count() >= enough
            || env.cx.is_due(chosen_at + patience) && !must_wait;
        is_ready && self.confirm_seal(env)
    }

    /// Rule 25: a chosen roster must be believed even from one node that has restarted.
    fn attested_if_needed(&self, next: Roster, candidates: &Candidates) -> Roster {
        let has_sealed = |seat: &Peer| self.follower_of(seat).is_some_and(|it| it.sweeps.is_done());
        match succession::needs_attesting(&self.roster, &next, has_sealed) {
            true => Roster::new(next.attested(self.span, |node| candidates.key_of(node))),
            false => next,
        }
    }

    /// Tells old and new members of the next roster, and returns this node's claim under it, if any.
    pub fn install(&mut self, env: &mut Env, candidates: &Candidates) -> Option<Claim> {
        let Phase::Sealing(Seal { next, drawn_at, .. }) = self.phase.clone() else { return None };
        let next = self.attested_if_needed(next, candidates);
        let newcomers = next.seats.iter().filter(|seat| self.roster.seat_of(seat.id()).is_none());
        for peer in self.followers.iter().map(|follower| &follower.peer).chain(newcomers) {
            env.cx.send(&peer.contact, ToMember::Installed { span: self.span, roster: next.clone() });
        }
        member::learn_roster(env, self.span, &next);
        env.cx.counters.roster_changes += 1;
        let mut claim = match drawn_at.is_some() {
            true => Claim::inaugurate(env, self.span, next),
            false => {
                let route = env.disk.slots.holding(self.span.first)?.1.route(self.span);
                Claim::prepare(env, route)?
            }
        };
        for old in &self.followers {
            if let Some(follower) = claim.follower_mut(old.peer.id()) {
                follower.unanswered_since = old.unanswered_since;
            }
        }
        if self.is_kept_in(&claim.roster) {
            claim.same_members_from = self.same_members_from;
        }
        claim.ticker.inherit(&claim.roster, &self.ticker);
        claim.bearings.inherit(&self.bearings);
        claim.bearings.reboot = self.reboot_under(&claim.roster.seats);
        claim.fills = self.fills.without_seated(&claim.roster);
        Some(claim)
    }
}
