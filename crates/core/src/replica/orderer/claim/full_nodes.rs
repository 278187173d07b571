//! A full node is no candidate for a seat, unless it has agreed to this very copy. It may still have the records, or
//! be full only for a larger range. It alone can tell, so it is asked, and says no by silence.

use super::Claim;
use crate::replica::env::Env;
use crate::types::{Intake, Peer};
use crate::wire::Priority;

impl Claim {
    /// Those that have agreed, and at times those that have not.
    pub fn full_nodes_to_ask<'a>(
        &mut self,
        env: &Env,
        successors: &'a [Peer],
        staying: usize,
    ) -> Vec<&'a Peer> {
        let is_full = |peer: &&Peer| peer.intake == Intake::Full && self.roster.seat_of(peer.id()).is_none();
        let mut full = Vec::from_iter(successors.iter().filter(is_full));
        if !full.is_empty() {
            let ring = Vec::from_iter(successors.iter().map(|peer| (peer.boot, peer.intake as u8)));
            let in_step = self.followers.iter().any(|follower| follower.in_step);
            let asks_all = self.bearings.may_ask_full_nodes((ring, staying, in_step), env.cx.now);
            full.retain(|peer| asks_all || self.fills.is_willing(peer));
        }
        full
    }

    /// The job also keeps it from deleting its records, until the move is due.
    pub fn ask_full_node(&mut self, env: &mut Env, peer: &Peer) {
        self.fill(env, peer, Priority::GENTLE);
    }
}
