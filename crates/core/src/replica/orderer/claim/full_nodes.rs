//! A full node is no candidate for a seat, unless it has agreed to this very copy. It may still have the records, or
//! be full only for a larger range. It alone can tell, so it is asked, and says no by silence.

use super::Claim;
use crate::replica::env::Env;
use crate::types::{Id, Intake, Neighbourhood, Peer, kept};
use crate::wire::Priority;

impl Claim {
    /// Those that have agreed, and at times those that have not.
    pub fn full_nodes_to_ask<'a>(
        &mut self,
        env: &Env,
        successors: &'a [Peer],
        staying: usize,
        passed_over: &[Id],
    ) -> Vec<&'a Peer> {
        let is_full = |peer: &&Peer| peer.intake == Intake::Full && self.roster.seat_of(peer.id()).is_none();
        let mut full = Vec::from_iter(successors.iter().filter(is_full));
        if !full.is_empty() {
            let ring = Vec::from_iter(successors.iter().map(|peer| (peer.boot, peer.intake as u8)));
            let in_step = self.followers.iter().any(|follower| follower.in_step);
            let asks_all = self.bearings.may_ask_full_nodes((ring, staying, in_step), env.cx.now);
            full.retain(|peer| asks_all || self.fills.is_willing(peer) && !passed_over.contains(&peer.id()));
        }
        full
    }

    /// The IDs on either side of the span.
    pub fn borders(&self) -> [Id; 2] {
        [self.span.first.previous(), self.span.last.next()]
    }

    /// The parts of one node's range merge only under the same members. So a full node that another part lacks is passed
    /// over in this one too, unless it is `awaited` there.
    pub fn full_nodes_in_the_way(&self, env: &Env, around: &Neighbourhood, awaited: &[Id]) -> Vec<Id> {
        let is_other_part = |id: &Id| around.covers(*id) && !self.span.contains(*id);
        let is_lacked = |node: &Id| {
            let lacks = |id: Id| env.known_route(id).is_none_or(|it| it.roster.seat_of(*node).is_none());
            !awaited.contains(node) && self.borders().into_iter().filter(is_other_part).any(lacks)
        };
        let full = around.successors.iter().filter(|it| it.intake == Intake::Full).map(|it| it.id());
        full.filter(|node| is_lacked(node) && kept("parts-agree-on-full-nodes")).collect()
    }

    /// The job also keeps it from deleting its records, until the move is due.
    pub fn ask_full_node(&mut self, env: &mut Env, peer: &Peer) {
        self.fill(env, peer, Priority::GENTLE);
    }
}
