//! Gets of a range that has just lost a member. A death can change several of placement's choices, and the roster
//! follows only some seconds later. To find out by asking who is seated would take a round trip for each wrong guess.

use std::time::Duration;

use crate::placement;
use crate::serve::Env;
use crate::serve::search::{Search, absent_between, likely_members};
use crate::types::{Id, Peer, secs};

/// For how long after news of a death its ranges may still have their old rosters.
const RESEATING_TIME: Duration = secs(10);
/// And for how long their newcomers may lack the records.
const COPYING_TIME: Duration = secs(60);

/// Adds the former members, while they may still be seated. Returns the nodes that may have no seat or no records,
/// if the key's range is being mended.
pub(super) fn widen(env: &Env, search: &mut Search, id: Id) -> Option<Vec<Id>> {
    env.cx.links.policy().asks_sparingly.then_some(())?;
    let last = env.ring.clockwise(id).take(placement::window(env.cx.config.replicas.into())).last()?.id();
    let gone = absent_between(env, id, last);
    let gone = Vec::from_iter(gone.filter(|(_, since)| env.cx.now - *since < COPYING_TIME));
    let latest = gone.iter().map(|(_, since)| *since).max()?;
    let mut around = env.ring.guess(env.cx, id)?;
    let due = likely_members(env, &around);
    around.successors.extend(gone.iter().map(|(peer, _)| (*peer).clone()));
    around.successors.sort_by_key(|peer| id.distance_to(peer.id()));
    let mut former = likely_members(env, &around);
    former.retain(|seat| !env.ring.is_absent(seat.id()));
    let seats = |roster: &[Peer], id: Id| roster.iter().any(|seat| seat.id() == id);
    due.iter().find(|seat| !seats(&former, seat.id()))?;
    if env.cx.now - latest < RESEATING_TIME && env.likely_route(id).is_none() {
        search.add(env, &former);
        search.add(env, &due);
    }
    let nodes = search.nodes.iter().map(|node| node.id());
    Some(nodes.filter(|id| !seats(&former, *id) || !seats(&due, *id)).collect())
}
