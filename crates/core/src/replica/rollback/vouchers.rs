//! Whether enough of a ring has answered to show that a range's only copy has had no successor.

use rustc_hash::FxHashSet;

use crate::replica::env::Env;
use crate::types::{Contact, Id, Peer, Span, kept};
use crate::wire::Pulse;

/// Those that have answered an inquiry, and would remember having taken a range over.
#[derive(Default)]
pub(super) struct Vouchers {
    nodes: FxHashSet<Id>,
    gaps: Vec<(Id, Id)>,
}

/// The IDs after this node's predecessor and before its own range. The nodes that those ranges belong to are away.
pub(super) fn gap_before(env: &Env) -> Option<(Id, Id)> {
    let me = env.cx.me.id();
    let own = env.disk.slots.held(Span::ALL).filter(|(_, holding)| holding.roster.anchor == me);
    let first = own.map(|(span, _)| span.first).max_by_key(|first| first.distance_to(me));
    let (start, end) = (env.ring.predecessor().map_or(me, |it| it.id()), first.map_or(me, Id::previous));
    end.is_within(start, me).then_some((start, end))
}

impl Vouchers {
    pub fn note_answer(&mut self, from: Id, pulse: &Pulse) {
        if (!pulse.has_lost_seats || !kept("an-emptied-disk-vouches-for-none")) && self.nodes.insert(from) {
            self.gaps.extend(pulse.gap);
        }
    }

    /// Any member's epoch gives away a disk that holds the whole ring. Any other is known only to the two hosts that
    /// its range grew onto, so two that are silent may be those.
    pub fn suffice(mut self, env: &Env) -> bool {
        let asked = env.ring.successors();
        let heard: Vec<&Peer> = asked.iter().filter(|peer| self.nodes.contains(&peer.id())).collect();
        if heard.is_empty() || env.disk.slots.holds_all_alone() || !kept("two-silent-nodes-may-know-better") {
            return !heard.is_empty();
        }
        self.gaps.extend(gap_before(env));
        // A remembered node that is in no gap may have left.
        let is_away = |id: &Id| self.gaps.iter().any(|&(start, end)| id.is_within(start, end));
        let remembered = env.ring.remembered_peers();
        let known = remembered.iter().map(Contact::id).filter(is_away).chain(asked.iter().map(|it| it.id()));
        let silent: FxHashSet<Id> =
            known.filter(|id| !self.nodes.contains(id) && *id != env.cx.me.id()).collect();
        // The nodes of this host may have been put back with it.
        silent.len() <= usize::from(heard.iter().any(|peer| !peer.shares_host(&env.cx.me)))
    }
}
