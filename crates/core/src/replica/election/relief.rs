//! Taking a range from an orderer that has called itself slow. Its own offer would have to cross the very line that fails.

use crate::placement;
use crate::replica::env::Env;
use crate::types::{Fitness, Peer, Span};
use crate::wire::Route;

/// The ranges of slow orderers that this node is next in line for.
pub(super) fn due_routes(env: &mut Env) -> Vec<Route> {
    let mut routes = Vec::new();
    for (piece, holding) in env.disk.slots.pieces(Span::ALL) {
        let orderer = env.latest(holding.roster.orderer(holding.promised).0);
        if orderer.fitness() == Fitness::Good || holding.hollow || holding.superseded.is_some() {
            continue;
        }
        let is_fit = |peer: &&Peer| {
            peer.fitness() == Fitness::Good
                && !peer.intake.is_closed()
                && env.ring.dead_since(peer.id()).is_none()
        };
        let line = placement::seated_orderers(&holding.roster, |seat| env.latest(seat));
        if line.iter().find(is_fit).is_some_and(|heir| env.cx.is_me(heir)) {
            env.line.note_offer(env.cx, env.ring, orderer.id());
            routes.extend((env.cx.me.fitness() == Fitness::Good).then(|| holding.route(piece)));
        }
    }
    routes
}
