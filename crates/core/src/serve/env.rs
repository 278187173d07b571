//! All that serving a request may touch. It has no way to the disk: it asks its own node by message, as any other.

use super::Grants;
use crate::context::Context;
use crate::context::routes::Routes;
use crate::ring::Access;
use crate::types::{Contact, Failure, Id, Peer};
use crate::wire::Route;

/// What the node's own replica can tell without being sent a message.
pub(crate) trait LocalReplica {
    fn has_lineage(&self) -> bool;

    /// The newest roster for an ID that it holds, or that a holder has announced to it.
    fn known_route(&self, cx: &Context, id: Id) -> Option<Route>;

    /// Whether its members may then be others than the table suggests.
    fn may_be_newly_recovered(&self, _: &Context, _: Id) -> bool {
        false
    }
}

pub(crate) struct Env<'a> {
    pub cx: &'a mut Context,
    pub ring: Access<'a>,
    /// The routes that replies have mentioned.
    pub hints: &'a mut Routes,
    pub grants: &'a mut Grants,
    pub replica: &'a dyn LocalReplica,
}

impl Env<'_> {
    /// On the smaller side of a cut, nearly every key is beyond it, unless it was recovered on this side.
    pub fn is_likely_beyond_a_cut(&self, id: Id) -> bool {
        self.ring.weather().is_cut_off() && !self.replica.may_be_newly_recovered(self.cx, id)
    }

    pub fn latest(&self, seat: &Peer) -> Peer {
        self.ring.latest(self.cx, seat)
    }

    pub fn latest_contact(&self, seat: &Peer) -> Contact {
        self.ring.latest_contact(self.cx, seat)
    }

    /// Why a key's request has had no answer.
    pub fn why_unavailable(&self, id: Id) -> Failure {
        let is_short = self.likely_route(id).is_some_and(|route| !route.roster.serving);
        if is_short { Failure::TooFewHosts } else { Failure::Unavailable }
    }

    pub fn likely_route(&self, id: Id) -> Option<Route> {
        let known = self.replica.known_route(self.cx, id);
        self.hints.get(id, self.cx.now).into_iter().chain(known).max_by_key(|route| route.ballot)
    }
}
