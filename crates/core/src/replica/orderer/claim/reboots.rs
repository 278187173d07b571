//! A member that shuts down cleanly is likely to be back within minutes. Its seat goes to a substitute as soon as a
//! crashed member's would, so that the range has all its votes. Only the substitute's copy waits.
//!
//! An orderer that takes over knows nothing of this, and has the copy made at once.

use std::time::Duration;

use super::bearings::state::Reboot;
use super::sweeps::state::Pulling;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::types::{Id, Neighbourhood, Peer, Time, majority, secs};

/// It leaves the copy room to begin within the three minutes that promise 8 allows.
const WAIT: Duration = secs(170);
/// How long a member that has started again has to get what it missed, before its substitute is copied to as well.
const RETURN_TIME: Duration = secs(15);

/// Until when a run that has shut down is waited for, if no later one has been heard.
fn expected_by(env: &Env, peer: &Peer) -> Option<Time> {
    let has_run_since =
        env.cx.links.heard_within(peer.id(), env.cx.now, WAIT).is_some_and(|it| it != peer.boot);
    env.ring.shut_down_since(peer).map(|since| since + WAIT).filter(|by| env.cx.now < *by && !has_run_since)
}

/// Whether so many full copies could lose two more, and still serve.
fn can_wait(sound: usize, seats: usize) -> bool {
    sound >= majority(seats) + 2
}

impl Claim {
    /// Begins or ends the wait. One that has ended for a second absence does not begin again.
    pub fn follow_reboot(&mut self, env: &Env) {
        let substitute = self.bearings.reboot.as_ref().and_then(|reboot| reboot.substitute);
        let is_sound = |it: &&Follower| {
            let is_there = !it.is_silent(env) && env.ring.dead_since(it.peer.id()).is_none();
            let is_fresh = self.roster.vote_of(&it.peer).is_some_and(|vote| vote.fresh);
            is_there
                && (Some(it.peer.id()) == substitute || is_fresh && it.sweeps.pulling != Pulling::UnderWay)
        };
        let sound = self.followers.iter().filter(is_sound).count();
        let may_wait =
            sound.checked_sub(substitute.iter().count()).is_some_and(|it| can_wait(it, self.followers.len()));
        let seated = || {
            let reboot = |it: &Follower| {
                Some(Reboot { until: expected_by(env, &it.peer)?, member: it.peer.clone(), substitute: None })
            };
            self.followers.iter().find_map(reboot)
        };
        let replaced = self.bearings.reboot.clone().filter(|_| substitute.is_some()).map(|reboot| {
            let by = expected_by(env, &reboot.member).unwrap_or(env.cx.now + RETURN_TIME);
            Reboot { until: reboot.until.min(by), ..reboot }
        });
        self.bearings.reboot = replaced.or_else(seated).filter(|it| may_wait && env.cx.now < it.until);
    }

    /// Whether a node is to pull nothing yet. Any newcomer may become the substitute, until one has.
    pub fn is_copy_put_off(&self, node: Id) -> bool {
        let is_newcomer = self.roster.seat_of(node).is_none();
        self.bearings.reboot.as_ref().is_some_and(|it| it.substitute.map_or(is_newcomer, |id| id == node))
    }

    /// A substitute may need none, as in an empty range.
    pub fn puts_off_a_copy(&self) -> bool {
        let is_full = |id| self.followers.iter().any(|it| it.peer.id() == id && it.in_step);
        self.bearings.reboot.as_ref().is_some_and(|reboot| !reboot.substitute.is_some_and(is_full))
    }

    /// Any change of members but the substitute's own seating ends the wait.
    pub fn reboot_under(&self, next: &[Peer]) -> Option<Reboot> {
        let reboot = self.bearings.reboot.clone().filter(|_| next.len() == self.followers.len())?;
        let newcomers = Vec::from_iter(next.iter().filter(|seat| self.roster.seat_of(seat.id()).is_none()));
        let is_out = next.iter().all(|seat| seat.id() != reboot.member.id());
        match newcomers[..] {
            [] => Some(reboot),
            [seat] if is_out && reboot.substitute.is_none() => {
                Some(Reboot { substitute: Some(seat.id()), ..reboot })
            }
            _ => None,
        }
    }

    /// The candidates as they will be again, if some are only rebooting. The return of one that would change nothing
    /// may never be heard of, so it must not be waited for.
    pub fn with_rebooting_candidates(&self, env: &Env, around: &Neighbourhood) -> Option<Vec<Peer>> {
        let is_away = |old: &&Peer| around.successors.iter().all(|new| new.id() != old.id());
        let away =
            self.bearings.candidates.iter().filter(is_away).filter(|it| expected_by(env, it).is_some());
        let replicas = usize::from(env.cx.config.replicas);
        (can_wait(replicas - 1, replicas) && away.clone().next().is_some())
            .then(|| around.successors.iter().chain(away).cloned().collect())
    }
}
