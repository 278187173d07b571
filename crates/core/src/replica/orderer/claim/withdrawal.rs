//! Taking back a seal that would hold requests up for long, or lead to a roster with no quorum.
//!
//! Nobody acts on a seal until some orderer has installed it, so this is safe until its drawer commits to that
//! ([`Withdrawal`], `rules/resolve.rs`). The rest of this file only says when it is wise.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::phase::state::{Phase, Seal};
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::rules::Withdrawal;
use crate::types::{Id, RosterInfo, Span, Vote, is_excused, kept, majority, ms};
use crate::wire::{Route, SealState};

/// How long a seal stands at least. It doubles with each one that is withdrawn in an epoch, so that members which
/// are only slow have time in the end.
const PATIENCE: Duration = ms(500);
const DOUBLINGS_MAX: u32 = 6;

/// For each span: the last seal that this run withdrew, and how many it has in that epoch.
#[derive(Default)]
pub(in crate::replica::orderer) struct Withdrawals(RangeInclusiveMap<Id, (Withdrawal, u32)>);

impl Withdrawals {
    fn count(&self, claim: &Claim) -> u32 {
        let earlier = self.0.overlapping(claim.span.range()).map(|(_, entry)| entry);
        let in_epoch = earlier.filter(|(withdrawal, _)| withdrawal.ballot.epoch == claim.ballot.epoch);
        in_epoch.map(|(_, count)| *count).max().unwrap_or(0)
    }

    pub fn patience(&self, claim: &Claim) -> Duration {
        PATIENCE * (1 << self.count(claim).min(DOUBLINGS_MAX))
    }

    /// Ends a claim, and takes back the seal that it drew, if any. It then returns the claim's route.
    pub fn end(&mut self, env: &mut Env, claim: Claim) -> Option<Route> {
        let seal = claim.withdrawable_seal()?;
        let withdrawal = Withdrawal { ballot: claim.ballot, nonce: seal.next.nonce };
        env.disk.slots.update(claim.span, |holding| withdrawal.void(&mut holding.seal_state));
        self.0.insert(claim.span.range(), (withdrawal, self.count(&claim) + 1));
        Some(claim.route())
    }

    /// What a promise shows, less the seals that were withdrawn.
    pub fn sift(&self, seal_states: Vec<(Span, SealState)>) -> Vec<(Span, SealState)> {
        let mut sifted = RangeInclusiveMap::new();
        for (span, state) in seal_states {
            sifted.insert(span.range(), state.clone());
            for (range, (withdrawal, _)) in self.0.overlapping(span.range()) {
                let mut state = state.clone();
                withdrawal.void(&mut state);
                sifted.extend(span.overlap(range.into()).map(|part| (part.range(), state)));
            }
        }
        sifted.into_iter().map(|(range, state)| ((&range).into(), state)).collect()
    }

    pub fn tidy(&mut self, env: &Env) {
        let matters = |(range, (withdrawal, _)): &(_, (Withdrawal, u32))| {
            let mut held = env.disk.slots.held(Span::from(range));
            held.any(|(_, holding)| holding.roster.epoch == withdrawal.ballot.epoch)
        };
        self.0 = std::mem::take(&mut self.0).into_iter().filter(matters).collect();
    }
}

impl Claim {
    /// Whether a seal could come to wait for a repair, or lead to a roster with no quorum though this one has one.
    /// Only such a seal is tentative, since that holds requests for a second round trip.
    pub fn may_regret(&self, env: &Env, next: &RosterInfo) -> bool {
        let voters = |roster: &RosterInfo| roster.seats.iter().filter(|seat| !is_excused(seat)).count();
        let (size, ready) =
            (self.followers.len(), self.followers.iter().filter(|it| it.is_ready(env)).count());
        voters(next) < voters(&self.roster)
            || ready < size && ready <= majority(size)
            || self.followers.iter().any(|it| !it.is_ready(env) && !it.is_silent(env))
    }

    /// Commits to the seal, and says whether it may be installed. The heartbeats' tag is its nonce, which no other
    /// round has had in any history.
    pub fn confirm_seal(&mut self, env: &mut Env) -> bool {
        let timeout = self.timeout(env);
        let Phase::Sealing(seal) = &mut self.phase else { return false };
        seal.resolve.commit();
        let (may_install, tag) = (seal.resolve.may_install(self.roster.size()), seal.next.nonce);
        if !may_install && env.cx.is_due(seal.confirm_at) {
            seal.confirm_at = env.cx.wake_after(timeout);
            let sealed = self.followers.iter().filter(|it| it.sweeps.is_done());
            self.send_extra_beats(env, tag, &Vec::from_iter(sealed));
        }
        may_install
    }

    /// Returns whether the answer was to such a heartbeat. Only a member that has the seal can mark it.
    pub fn handle_confirmation(&mut self, tag: u64, vote: Vote) -> bool {
        let has_sealed = self.followers.get(usize::from(vote.seat)).is_some_and(|it| it.sweeps.is_done());
        let Phase::Sealing(seal) = &mut self.phase else { return false };
        (seal.next.nonce == tag && has_sealed).then(|| seal.resolve.confirm(vote)).is_some()
    }

    /// One that was found may have been installed by its drawer.
    fn withdrawable_seal(&self) -> Option<&Seal> {
        let Phase::Sealing(seal) = &self.phase else { return None };
        (seal.resolve.may_withdraw() && kept("a-stuck-seal-is-withdrawn")).then_some(seal)
    }

    /// Whether newcomers and such members are most of the next roster.
    fn would_be_manned(&self, seal: &Seal, is_there: impl Fn(&Follower) -> bool) -> bool {
        let missing = self.followers.iter().filter(|follower| !is_there(follower));
        let vacancies = missing.filter(|follower| seal.next.seat_of(follower.peer.id()).is_some()).count();
        seal.next.seats.len() - vacancies >= majority(seal.next.seats.len())
    }

    /// Whether the next roster's majority has yet to be heard since the seal was drawn, and it can still be taken back.
    pub fn may_seal_into_the_dead(&self) -> bool {
        self.withdrawable_seal().is_some_and(|seal| {
            let has_asked = Some(self.beat.started) >= seal.drawn_at;
            !self
                .would_be_manned(seal, |it| it.sweeps.is_done() || has_asked && it.unanswered_since.is_none())
        })
    }

    /// Whether a quorum could serve, but is held up by a seal that waits for a long repair or for the dead. Once a sweep is
    /// late, it asks who is there.
    pub fn is_stuck_in_seal(&mut self, env: &mut Env, patience: Duration) -> bool {
        let Some(drawn_at) = self.withdrawable_seal().and_then(|seal| seal.drawn_at) else { return false };
        if self.beat.started < drawn_at && self.followers.iter().any(|it| it.sweeps.timeouts > 0) {
            self.beat.hurry();
        }
        let answers = |it: &Follower| !it.is_silent(env);
        let may_seal = |it: &Follower| it.sweeps.is_done() || answers(it) && !it.sweeps.is_far_behind();
        let may_end_well = self.has_written(self.votes_of(may_seal))
            && self.withdrawable_seal().is_some_and(|seal| self.would_be_manned(seal, answers));
        !may_end_well && self.has_written(self.votes_of(answers)) && env.cx.is_due(drawn_at + patience)
    }
}
