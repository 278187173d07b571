//! When dead members lose their seats. A range stops for each seal, so those that died together go together.

use std::time::Duration;

use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::types::{Intake, Peer, majority, ms, secs};

/// How long a dead member keeps its seat. A restart within this costs no copy.
pub const GRACE: Duration = secs(6);
/// How long a change waits for the last verdicts and newcomers.
const GATHERING_TIME: Duration = ms(500);

impl Follower {
    /// Its return will be news to all, so its sweeps and repeated beats wait for that.
    pub fn is_one_of_many_dead(&self, env: &Env) -> bool {
        env.ring.is_in_upheaval(env.cx)
            && env.ring.dead_since(self.peer.id()).is_some()
            && self.is_silent(env)
    }

    pub fn is_dead_for(&self, env: &Env, time: Duration) -> bool {
        let dead_since = env.ring.dead_since(self.peer.id());
        let missing_since = dead_since.map(|dead| dead.min(self.unanswered_since.unwrap_or(dead)));
        self.is_silent(env) && missing_since.is_some_and(|since| env.cx.now - since > time)
    }
}

impl Claim {
    /// How long the dead keep their seats now. Several that leave no member to spare are no restart, and every request
    /// then waits for the slowest survivor. But the roster is not to shrink for that.
    pub fn grace(&self, env: &Env, successors: &[Peer]) -> Duration {
        let (size, silent) =
            (self.followers.len(), self.followers.iter().filter(|it| it.is_silent(env)).count());
        let is_free = |peer: &&Peer| {
            peer.intake == Intake::Open && self.followers.iter().all(|it| !it.peer.may_share_host(peer))
        };
        // A region takes members from nearly every range. Those with some to spare leave the first seconds to requests.
        let takes_turns = env.ring.is_in_upheaval(env.cx) && env.ring.weather().had_outage_lately();
        let turn =
            if takes_turns { env.ring.weather().wait_for_turn(self.span.last) } else { Duration::ZERO };
        if silent > 1
            && size - silent <= majority(size)
            && successors.iter().filter(is_free).count() >= silent
        {
            Duration::ZERO
        } else if self.followers.iter().any(|it| it.is_dead_for(env, GRACE + turn)) {
            GRACE / 2
        } else {
            GRACE + turn
        }
    }

    /// Whether a roster with these seats should wait a moment, as it would replace only some of those that are to go.
    pub fn awaits_the_rest(&mut self, env: &mut Env, seats: Option<&[Peer]>, grace: Duration) -> bool {
        let is_going = |it: &&Follower| grace < GRACE && it.is_silent(env);
        let stays =
            |it: &Follower| seats.is_some_and(|seats| seats.iter().any(|seat| seat.id() == it.peer.id()));
        let going = || self.followers.iter().filter(is_going);
        let is_partial = going().any(stays) && !going().all(stays);
        let until = self.bearings.gather_until.unwrap_or(env.cx.now + GATHERING_TIME);
        self.bearings.gather_until = is_partial.then_some(until);
        is_partial && !env.cx.is_due(until)
    }
}
