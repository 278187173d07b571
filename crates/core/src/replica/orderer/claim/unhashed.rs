//! Finishing a seal that was found without hashing the range, since requests wait for it.
//!
//! Where the digests of all who promised agree, the orderer and its restarted members take the seal by those digests, and
//! stay unswept. That leaves them as a restart just after the seal would. The orderer sends no record from such a part, as
//! nobody has confirmed its bytes. A member that differs there is left out, and is hollow in the next roster.

use super::phase::state::Phase;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Peer, Roster, Span};

impl Claim {
    /// The roster of a seal that may be finished so.
    fn sealed_by_digests(&self, env: &Env) -> Option<&Roster> {
        let Phase::Sealing(seal) = &self.phase else { return None };
        let may_skip = self.has_sums && env.cx.config.requires_0_5_1 && !self.hashes_a_found_seal;
        (may_skip && seal.drawn_at.is_none()).then_some(&seal.next)
    }

    pub(super) fn may_leave_own_copy_unhashed(&self, env: &Env, span: Span) -> bool {
        self.sealed_by_digests(env).is_some_and(|next| member::may_seal_unswept(env, span, next))
    }

    pub(super) fn may_leave_unhashed(&self, env: &Env, member: &Peer) -> bool {
        let is_fresh = |roster: &Roster| roster.vote_of(member).is_some_and(|vote| vote.fresh);
        self.sealed_by_digests(env)
            .is_some_and(|next| !env.cx.is_me(member) && !is_fresh(next) && !is_fresh(&self.roster))
    }

    /// A new bid that hashes everything, if the seal can't do without a member that was left out.
    pub(super) fn bid_to_hash(&self, env: &mut Env) -> Option<Claim> {
        let Phase::Sealing(seal) = &self.phase else { return None };
        let may_seal = |it: &Follower| it.sweeps.is_done() || !it.sweeps.is_left_out && !it.is_silent(env);
        let is_stuck = self.followers.iter().any(|it| it.sweeps.is_left_out)
            && (!self.has_written(self.votes_of(may_seal)) || seal.resolve.needs_most_of_the_next_roster());
        is_stuck.then_some(())?;
        Some(Claim { hashes_a_found_seal: true, ..Claim::prepare(env, self.route())? })
    }
}
