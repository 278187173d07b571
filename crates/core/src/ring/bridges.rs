//! Ways across a cut that has begun to heal. A node that is heard again may reach those that went with it.

use std::time::Duration;

use super::Overlay;
use crate::context::Context;
use crate::types::{Contact, Id, Span, Time, secs};

/// How long a node still counts as apart once it is listed again. It may be listed on hearsay.
const BRIDGE_LIFE: Duration = secs(5);
/// Nodes that were missed within this of each other may have gone in one cut.
const ONE_CUT: Duration = secs(30);
/// However large the ring, about so many of its nodes draw one bridge when each draws once.
const ASKERS_MAX: usize = 16;
const ASKED_MAX: usize = 2;

pub(crate) struct Bridge {
    pub via: Contact,
    pub to: Contact,
}

impl Overlay {
    /// Ways to the nodes that would follow an ID on the far side, if they lie among the next few that are listed.
    pub(crate) fn bridges_after(&self, cx: &mut Context, id: Id) -> Vec<Bridge> {
        let horizon = self.view.table.clockwise(id).nth(2 * usize::from(cx.config.replicas));
        let near = Span::of_arc(id, horizon.map_or(id, |peer| peer.id()));
        let mut far = Vec::from_iter(near.into_iter().flat_map(|span| self.lately_apart(span, cx.now)));
        if far.is_empty() {
            return Vec::new();
        }
        far.sort_by_key(|(node, since)| (id.distance_to(node.id()), *since));
        far.dedup_by_key(|(node, _)| node.id());
        let is_back = |(node, since): &(Contact, Time)| {
            cx.links.last_heard_directly(node.id()).is_some_and(|at| at > *since && cx.now - at < BRIDGE_LIFE)
        };
        let back = Vec::from_iter(self.lately_apart(Span::ALL, cx.now).filter(is_back));
        let bridge_to = |(to, since): (Contact, Time)| {
            if back.iter().any(|(node, _)| node.id() == to.id()) {
                return Some(Bridge { via: to, to });
            }
            let went_with_it = |it: &&(Contact, Time)| it.1 <= since + ONE_CUT && since <= it.1 + ONE_CUT;
            let ways = Vec::from_iter(back.iter().filter(went_with_it));
            let turns = ways.first().map(|_| ways.len().max(self.view.table.len() / ASKERS_MAX))?;
            Some(Bridge { via: ways.get(cx.rng.usize(..turns))?.0, to })
        };
        far.into_iter().take(ASKED_MAX).filter_map(bridge_to).collect()
    }

    /// Each with when it went.
    fn lately_apart(&self, span: Span, now: Time) -> impl Iterator<Item = (Contact, Time)> {
        let absent = &self.view.table.absent;
        let away = absent.within(span).filter(|it| !it.has_departed).map(|it| (it.peer.contact, it.since));
        let record = |id| self.peer(id).or_else(|| Some(&absent.get(id)?.peer));
        let listed = absent.returned_within(span, now, BRIDGE_LIFE);
        away.chain(listed.filter_map(move |(id, since)| Some((record(id)?.contact, since))))
    }
}
