//! Nothing proves where a roster came from, so one node's word for it counts only where that node could have a seat.

use rangemap::RangeInclusiveSet;

use crate::placement;
use crate::replica::env::Env;
use crate::rules::Holding;
use crate::types::{Id, Sender, Span, kept};

/// Whether, for some key of the span, the sender is neither a fellow nor among the hosts that seats are chosen from.
/// A true orderer may be that far, as after a burst of joins.
pub(super) fn is_from_afar(env: &Env, from: &Sender, span: Span) -> bool {
    let sender = from.id();
    if !env.cx.config.requires_0_5_1
        || sender == env.cx.me.id()
        || !kept("a-far-nodes-roster-needs-a-second-word")
    {
        return false;
    }
    let is_fellow = |held: &Holding| {
        let mut rosters = [&held.roster, held.newest_roster()].into_iter().chain(&held.seal_state.seal);
        rosters.any(|roster| roster.seat_of(sender).is_some())
    };
    let shared = env.disk.slots.held(span).filter(|(_, held)| is_fellow(held));
    let shared = RangeInclusiveSet::from_iter(shared.map(|(part, _)| part.range()));
    // The key just after the sender is the farthest of all.
    let farthest = |part: Span| if part.contains(sender.next()) { sender.next() } else { part.first };
    shared.gaps(&span.range()).any(|part| is_beyond_window(env, farthest((&part).into()), sender))
}

fn is_beyond_window(env: &Env, key: Id, node: Id) -> bool {
    let window = placement::window(env.cx.config.replicas.into());
    let between =
        env.ring.clockwise(key).take_while(|peer| key.distance_to(peer.id()) < key.distance_to(node));
    placement::distinct_hosts(between, window, |peer| !peer.intake.is_closed()).len() >= window
}
