//! A round of beats that confirms what an orderer has read from its own copy: for a batch, a page or a poll.
//!
//! If these hurried the claim's own rounds, a far member would never answer the latest, and would pass for silent.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::orderer::own_up_to_fork;
use crate::rules::Votes;
use crate::rules::proof::logbook::{Audit, STRETCHES_MAX};
use crate::types::{Sender, Time, Vote, majority, secs};
use crate::wire::{Accept, Seen};

/// A member that has restarted is mostly seated again by then.
const UNCHECKED_TIME_MAX: Duration = secs(1);

#[derive(Clone, Debug)]
pub(in crate::replica::orderer) struct Confirmation {
    tag: u64,
    pub began: Time,
    votes: Votes,
    /// Also those of members that can't say what they were sent.
    answers: Votes,
    resend_at: Option<Time>,
}

impl Confirmation {
    /// The tag covers the request, since an answer to a round that this orderer has forgotten may still be on its way.
    pub fn new(env: &mut Env, request: impl Hash) -> Confirmation {
        let tag = FxBuildHasher.hash_one((env.cx.next_serial(), env.cx.now, request)) | 1 << 63;
        let (votes, answers, resend_at) = Default::default();
        Confirmation { tag, began: env.cx.now, votes, answers, resend_at }
    }

    /// Above every serial once a quorum has answered, and until then zero.
    pub fn confirmed(&self, claim: &Claim) -> u64 {
        if self.is_over(claim) { u64::MAX } else { 0 }
    }

    pub(super) fn is_over(&self, claim: &Claim) -> bool {
        claim.has_written(self.votes)
    }

    /// Takes a member's answer to any beat. Returns whether it ends this round.
    pub fn hear(&mut self, claim: &Claim, answer: Answer) -> bool {
        if answer.tag != self.tag || self.is_over(claim) {
            return false;
        }

        self.answers.add(answer.vote);
        if answer.audit == Audit::Remembered {
            self.votes.add(answer.vote);
        }
        self.is_over(claim)
    }

    pub fn ask_once(&mut self, env: &mut Env, claim: &Claim) {
        claim.send_extra_beats(env, self.tag, &Vec::from_iter(&claim.followers));
    }

    pub fn ask_all(&mut self, env: &mut Env, claim: &Claim) {
        self.ask_once(env, claim);
        self.resend_at = Some(env.cx.wake_after(claim.timeout(env)));
    }

    /// Asks the nearest quorum, and after that all the rest.
    pub fn pursue(&mut self, env: &mut Env, claim: &mut Claim) {
        if self.is_over(claim) {
            return;
        }
        claim.beat.needs_new_ballot |= claim.has_written(self.answers)
            && !claim.has_written(self.votes)
            && env.cx.is_due(self.began + UNCHECKED_TIME_MAX);
        if self.resend_at.is_some_and(|at| !env.cx.is_due(at)) {
            return;
        }
        let unheard = (0..).zip(&claim.followers).filter(|(seat, _)| !self.answers.has(*seat));
        let mut asked = Vec::from_iter(unheard.map(|(_, follower)| follower));
        if self.resend_at.is_none() {
            let rank = |it: &&Follower| {
                (!env.cx.is_me(&it.peer), !it.is_ready(env), env.cx.links.timeout(it.peer.id()))
            };
            asked.sort_by_cached_key(rank);
            asked.truncate(majority(asked.len()));
        }
        claim.send_extra_beats(env, self.tag, &asked);
        self.resend_at = Some(env.cx.wake_after(claim.timeout(env)));
    }
}

/// A member's answer to a beat.
#[derive(Clone, Copy)]
pub(in crate::replica::orderer) struct Answer {
    tag: u64,
    vote: Vote,
    audit: Audit,
}

impl Claim {
    pub fn enter_in_logbook(&self, env: &mut Env, Accept { order, id, record, .. }: &Accept) {
        let book = env.logbooks.own(&self.roster, self.ballot);
        let name = record.as_ref().map_or(0, |record| record.name().bits());
        book.enter([order.tag.into(), id.0, name].map(u128::to_le_bytes).as_flattened());
        // A member hears of one round's audit with the next.
        if book.count().is_multiple_of(STRETCHES_MAX as u64 / 2) {
            Confirmation::new(env, ()).ask_once(env, self);
        }
    }

    /// Looks up what a member has seen. If this run has forgotten any of it, the run ends.
    pub fn audit(
        &mut self,
        env: &mut Env,
        from: &Sender,
        tag: u64,
        vote: Vote,
        seen: Option<&Seen>,
    ) -> Answer {
        let audit = match seen.filter(|_| from.id() != env.cx.me.id()) {
            None => Audit::Remembered,
            Some(Seen { ballot, .. }) if *ballot != self.ballot => Audit::Unknown,
            Some(Seen { ends: None, .. }) => Audit::Unknown,
            Some(Seen { ends: Some(ends), count, .. }) => {
                let audit = env.logbooks.own(&self.roster, self.ballot).audit(ends);
                if let Some(follower) = self.follower_mut(from.id()).filter(|it| it.peer.boot == from.boot) {
                    follower.audited = Some(*count).filter(|_| audit == Audit::Remembered && ends.len() > 1);
                }
                audit
            }
        };
        if audit == Audit::Forgotten {
            own_up_to_fork(env, self.span, self.roster.epoch);
        }
        Answer { tag, vote, audit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;

    #[test]
    fn two_histories_of_one_run_give_different_requests_different_tags() {
        let [first, again, other] =
            [1, 1, 2].map(|request| Confirmation::new(&mut Bench::new().env(), request).tag);
        assert!(first == again && first != other);
    }
}
