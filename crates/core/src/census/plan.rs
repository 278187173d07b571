//! Which copies of a lost stretch a recovery would use, and which node would carry it out.

use std::collections::BTreeMap;

use super::{Census, Held, Stretch};
use crate::types::{Peer, RangePhase, RecoveryPlan, Risk, Status, kept};

impl Held<'_> {
    /// Release 0.2.0 takes no orders, lends no records, and doesn't say whether it is full.
    fn is_outdated(&self) -> bool {
        self.range.standing.is_none()
    }
}

impl Stretch<'_> {
    fn has_full_member(&self) -> bool {
        self.members.iter().any(|member| member.is(|it| !it.is_hollow))
    }

    fn merges(&self) -> bool {
        !self.has_full_member() || self.risk() != Risk::NoneUnlessRestored
    }

    pub fn risk(&self) -> Risk {
        let stalls = || self.members.iter().map(|member| member.range.stall.as_ref());
        let is_intact = stalls().all(|stall| stall.is_some_and(|it| it.has_every_write))
            && stalls().flatten().any(|stall| !stall.lacks_records);
        match () {
            _ if is_intact => Risk::NoneUnlessRestored,
            _ if self.has_full_member() || self.copies().any(|copy| copy.range.keys > 0) => {
                Risk::AcknowledgedWrites
            }
            _ => Risk::AllRecords,
        }
    }
}

impl<'a> Census<'a> {
    fn successor(&self, stretch: &Stretch) -> Option<&'a Status> {
        self.nodes.range(stretch.end..).chain(&self.nodes).map(|(_, status)| *status).next()
    }

    /// The nodes that may have records of it outside their ranges, and at most how many. Beside a full member, only
    /// salvaged records count, and only if it may have missed writes.
    pub fn loose_copies(&self, stretch: &Stretch) -> Vec<(&'a Peer, u64)> {
        if !stretch.merges() {
            return Vec::new();
        }
        let spans = stretch.spans();
        let count = |status: &&'a Status| {
            let stock = status.stock.as_ref()?;
            let loose = if stretch.has_full_member() { &stock.salvaged } else { &stock.loose }.iter();
            let within = loose.filter(|(loose, _)| spans.iter().any(|span| span.overlap(*loose).is_some()));
            Some((&status.me, within.map(|(_, keys)| *keys).reduce(u64::saturating_add)?))
        };
        self.nodes.values().filter_map(count).collect()
    }

    /// The nodes of release 0.2.0 that keep a recovery from being made, or from being known to lose nothing.
    pub fn outdated(&self, stretch: &Stretch<'a>) -> Vec<&'a Peer> {
        let is_mute = |copy: &&Held| {
            copy.is_outdated() && copy.range.phase == RangePhase::NoQuorum && copy.range.stall.is_none()
        };
        let mut stalls = stretch.members.iter().flat_map(|member| &member.range.stall);
        let seems_intact = stalls.any(|stall| stall.has_every_write);
        let mute = stretch.members.iter().filter(|copy| seems_intact && is_mute(copy)).map(|copy| copy.node);
        let outdated = self.in_the_way(stretch).into_iter().chain(mute).map(|node| (node.id(), node));
        outdated.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    fn in_the_way(&self, stretch: &Stretch<'a>) -> Vec<&'a Peer> {
        let has_agent = stretch.members.iter().any(|member| !member.is_outdated());
        let is_needed = |copy: &&Held| {
            let is_member = stretch.members.iter().any(|member| member.is_same(copy));
            is_member && !has_agent || !stretch.has_full_member() && copy.range.keys > 0
        };
        // It is the likeliest to have salvaged records, and would not say so.
        let successor = self.successor(stretch).filter(|it| it.stock.is_none() && stretch.members.is_empty());
        let copies = stretch.copies().filter(|copy| copy.is_outdated()).filter(is_needed);
        copies.map(|copy| copy.node).chain(successor.map(|it| &it.me)).collect()
    }

    /// `None` until some node has been upgraded.
    pub fn plan(&self, stretch: &Stretch<'a>) -> Option<RecoveryPlan> {
        if !self.in_the_way(stretch).is_empty() {
            return None;
        }
        let merges = stretch.merges() && kept("a-recovery-reads-every-copy");
        let members: Vec<_> = stretch.members.iter().map(|member| member.node.id()).collect();
        let older =
            stretch.older.iter().filter(|copy| merges && !stretch.has_full_member() && copy.range.keys > 0);
        let lenders: BTreeMap<_, _> = (older.map(|copy| (copy.node, copy.range.keys)))
            .chain(self.loose_copies(stretch))
            .filter(|(node, _)| !members.contains(&node.id()))
            .map(|(node, keys)| (node.id(), (keys, node)))
            .collect();
        // Only an owner can tell that a quorum has no records. Otherwise the fullest has the least to fetch.
        let rank = |member: &&Held| {
            let Held { range, .. } = member;
            (member.is(|it| it.is_recovering), range.owning, member.is(|it| !it.is_hollow), range.keys)
        };
        let member = stretch.members.iter().filter(|member| !member.is_outdated()).max_by_key(rank);
        let fullest = || lenders.values().max_by_key(|(keys, _)| *keys).map(|(_, node)| *node);
        let agent = match member.map(|member| member.node).or_else(fullest) {
            Some(node) => self.nodes[&node.id()],
            None => self.successor(stretch)?,
        };
        Some(RecoveryPlan {
            agent: agent.me.contact,
            seen: (agent.me.boot, agent.stock.as_ref()?.clock),
            epoch: stretch.epoch,
            epoch_max: self.epoch_max,
            members,
            merges,
            lenders: lenders.into_values().map(|(_, node)| node.contact).collect(),
            risk: stretch.risk(),
        })
    }
}
