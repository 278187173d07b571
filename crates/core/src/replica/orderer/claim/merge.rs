//! Joining the claims on one node's range, after the node between them has gone.

use super::Claim;
use super::catch_up::state::CatchUp;
use crate::replica::env::Env;
use crate::replica::orderer::Orderer;
use crate::types::{
    Ballot, Era, FormerEra, FormerEras, Id, Roster, RosterInfo, Since, Span, TickBounds, Time,
};

impl Orderer {
    /// Joins two claims on one node's range. If their rosters or ballots differ, both first move to one roster.
    pub(in crate::replica::orderer) fn merge(&mut self, env: &mut Env, first: Id) {
        // A claim that went on to a third roster would leave its partner behind, and the three would never meet.
        let around: Vec<&Claim> = self.claims.range(first..).take(3).map(|(_, claim)| claim).collect();
        let before = self.claims.range(..first).next_back().map(|(_, claim)| claim);
        let is_spoken_for = before.zip(around.first()).is_some_and(|(before, left)| before.is_joining(left))
            || matches!(around[..], [_, right, after] if right.is_joining(after));
        let mut pair = self.claims.range_mut(first..).map(|(_, claim)| claim);
        let (Some(left), Some(right)) = (pair.next(), pair.next()) else { return };
        if !left.belongs_with(right, env.cx.now) {
            return;
        }
        let (gone, is_alike) = (right.span, (left.ballot, &left.roster) == (right.ballot, &right.roster));
        let is_alike =
            is_alike && left.era() == right.era() && left.ticker.ticks.may_join(right.ticker.ticks);
        let mut is_settled = |claim: &Claim| claim.is_time_settled(env, &claim.roster.seats);
        if !is_alike && (is_spoken_for || !is_settled(left) || !is_settled(right)) {
            return;
        }
        self.stirred.extend([left.span.first, gone.first]);
        if is_alike {
            *left = left.restricted(Span::new(left.span.first, gone.last));
            left.catch_up = CatchUp::done(left.span);
            left.fills = Default::default();
            left.ticker.join(&right.ticker, env.cx.pace.real_now());
            left.same_members_from = left.same_members_from.max(right.same_members_from);
            left.tenure.join(&right.tenure);
            left.pass_at = env.cx.now;
            self.claims.remove(&gone.first);
        } else {
            let later = if left.roster.epoch > right.roster.epoch { &*left } else { &*right };
            let seats = later.followers.iter().map(|follower| follower.peer.clone()).collect();
            let parents = [(left.span, &*left.roster), (right.span, &*right.roster)];
            let eras = |claim: &Claim| {
                (claim.span, claim.ticks_for_seal().unwrap_or_default(), claim.former_eras_for_seal())
            };
            let former_eras = FormerEras::merged([eras(left), eras(right)]);
            let next = RosterInfo { former_eras, ..later.draw_up(env, seats).descending_from(parents) };
            let ticks = [next.ticks, left.ticks_for_seal(), right.ticks_for_seal()];
            let next = Roster::new(next.with_ticks(ticks.into_iter().flatten().reduce(TickBounds::across)));
            left.seal_into(env, next.clone());
            right.seal_into(env, next);
        }
    }
}

impl Claim {
    pub(super) fn era(&self) -> Era {
        self.ticker.ticks.offered().era
    }

    /// A new era makes them void.
    fn former_eras(&self) -> Option<&FormerEras> {
        (self.roster.ticks?.era == self.era()).then_some(&self.roster.former_eras)
    }

    pub(super) fn former_eras_for_seal(&self) -> FormerEras {
        let horizon = self.ticker.ticks.offered().horizon;
        self.former_eras().map(|it| it.of_use(self.span, horizon)).unwrap_or_default()
    }

    /// If `since` knows the present era of that ID by its name from before a merge.
    pub fn former_era(&self, since: Since, id: Id) -> Option<FormerEra> {
        self.former_eras()?.named_by(since, id)
    }

    /// Whether this claim and the next are, or are about to be, under one ballot, so that they need only join.
    fn is_joining(&self, next: &Claim) -> bool {
        let bound_for = |claim: &Claim| match claim.sealed_into() {
            Some(next) => (next.nonce, Ballot::first(next.epoch)),
            None => (claim.roster.nonce, claim.ballot),
        };
        self.span.abuts(next.span)
            && self.span.last != self.roster.anchor
            && bound_for(self) == bound_for(next)
    }

    /// Whether this claim and the next are parts of one node's range, with nothing else left to do.
    fn belongs_with(&self, next: &Claim, now: Time) -> bool {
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
            && self.has_sums == next.has_sums
            && self.roster.keeps_trails() == next.roster.keeps_trails()
            && is_idle(self)
            && is_idle(next)
    }
}
