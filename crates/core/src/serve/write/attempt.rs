//! One attempt at a forwarded request: it names one run of one node, which applies it at most once.

use std::time::Duration;

use super::target::Target;
use crate::rules::Votes;
use crate::serve::{Env, paths};
use crate::types::{Postmark, Sender, Time, ms, secs};
use crate::wire::{Expiry, Report};

const OWNER_SILENCE_MAX: Duration = secs(3);
/// How many timeouts a new owner gets to say what became of the last one's writes.
const VOID_PROOF_TIMEOUTS: u32 = 10;

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    pub owner: Target,
    pub postmark: Postmark,
    /// The members that have told this node directly that they have synced the write.
    pub receipts: Votes,
    /// Only a write has one.
    pub expiry: Option<Expiry>,
    pub sent_at: Time,
    pub resent_at: Time,
    /// When the members were first seen to follow another owner.
    overtaken_at: Option<Time>,
    /// Whether that owner has spoken of this one's writes, and could not rule this one out.
    may_be_inherited: bool,
}

impl Attempt {
    pub fn new(env: &Env, owner: Target, expiry: Option<Expiry>) -> Attempt {
        Attempt {
            postmark: Postmark { mark: env.cx.mark(), ballot: owner.ballot },
            owner,
            receipts: Votes::default(),
            expiry,
            sent_at: env.cx.now,
            resent_at: env.cx.now,
            overtaken_at: None,
            may_be_inherited: false,
        }
    }

    /// Takes in a member's word on who owns the key. Returns whether it proves this attempt void for ever.
    pub fn handle_report(&mut self, env: &Env, from: &Sender, report: &Report) -> bool {
        self.owner.follow(from);
        let route = report.route.as_ref().filter(|route| route.roster.is_well_formed());
        if route.is_some_and(|route| route.roster.owner(route.ballot).1 != self.owner.boot) {
            self.overtaken_at.get_or_insert(env.cx.now);
        }
        let Some(proof) = report.void_proof else { return false };
        self.may_be_inherited |= proof.last_writer.owner == self.owner.boot;
        // An outdated owner bars less than a proof speaks for.
        !self.owner.peer.is_outdated() && proof.voids(self.owner.boot, self.postmark)
    }

    /// When the owner was last heard from, or else when the attempt began.
    pub fn heard_at(&self, env: &Env) -> Time {
        env.cx.links.heard_at(self.owner.id(), self.owner.boot).unwrap_or_default().max(self.sent_at)
    }

    /// Whether another has taken the owner's place, and it can be asked to refuse the write.
    pub fn may_be_withdrawn(&self) -> bool {
        self.overtaken_at.is_some()
    }

    /// Whether the members follow another owner, and this one has been silent for several timeouts.
    pub fn is_deserted(&self, env: &Env) -> bool {
        let silence = env.cx.now - self.heard_at(env);
        self.overtaken_at.is_some() && silence > ms(200) + 3 * paths::timeout(env, self.owner.id())
    }

    pub fn is_owner_long_silent(&self, env: &Env) -> bool {
        env.cx.now - self.heard_at(env) > OWNER_SILENCE_MAX
    }

    /// An owner that has only stalled will yet say what became of the write, and so may its successor.
    pub fn is_past_hope(&self, env: &Env) -> bool {
        let now = env.cx.now;
        let is_gone = self.is_owner_long_silent(env) || env.ring.dead_since(self.owner.id()).is_some();
        let proof_time = VOID_PROOF_TIMEOUTS * env.cx.links.stranger_timeout();
        is_gone && (self.may_be_inherited || self.overtaken_at.is_some_and(|at| now - at >= proof_time))
    }
}
