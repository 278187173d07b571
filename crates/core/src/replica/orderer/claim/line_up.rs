//! Who should order a claim's writes, while its roster may be on the move.

use super::Claim;
use crate::placement;
use crate::replica::env::Env;
use crate::types::{Fitness, Neighbourhood, Peer, secs};
use crate::wire::ToElection;

fn has(peers: &[Peer], peer: &Peer) -> bool {
    peers.iter().any(|other| other.id() == peer.id())
}

impl Claim {
    /// The holders that are `due`, from the one that should order the writes.
    ///
    /// That is the one that entry nodes expect, and so follows from the neighbourhood alone: two members that judged by
    /// what each has tried could pass a range back and forth.
    pub fn line_up(
        &mut self,
        env: &mut Env,
        around: &Neighbourhood,
        (due, best): (&[Peer], &[Peer]),
        awaits_reboot: bool,
    ) -> Vec<Peer> {
        let mut line = Vec::from_iter(placement::orderers(due).into_iter().cloned());
        let eligible =
            around.successors.iter().filter(|peer| !peer.intake.is_closed() && !peer.is_outdated());
        let holders = self.bearings.entry_nodes_choice.choose(eligible, env.cx.config.replicas).to_vec();
        let expected = placement::orderers(&holders);
        expected.first().into_iter().for_each(|first| self.show_route_to(env, first));
        // One handover will do once that one is seated. And an heir would not know to wait for a reboot.
        let stays_on =
            awaits_reboot || expected.first().is_some_and(|first| has(best, first) && !has(due, first));
        line.sort_by_cached_key(|peer| {
            // An orderer never gives up its own seat.
            let is_to_go = !awaits_reboot && !has(best, peer);
            let place = expected.iter().position(|other| other.id() == peer.id()).unwrap_or(usize::MAX);
            (peer.fitness() != Fitness::Good, is_to_go, !(stays_on && env.cx.is_me(peer)), place)
        });
        line
    }

    /// Writes come to a node before it has a seat, and it must know where to send them.
    fn show_route_to(&mut self, env: &mut Env, node: &Peer) {
        if self.roster.seat_of(node.id()).is_none()
            && self.roster.serving
            && env.cx.now >= self.bearings.show_at
        {
            self.bearings.show_at = env.cx.now + secs(1);
            env.cx.send(
                &node.contact,
                ToElection::Announce { route: self.route(), held_epoch: self.roster.epoch },
            );
        }
    }
}
