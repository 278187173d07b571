//! What a node's record and status say of its relays.

use std::net::SocketAddr;

use crate::types::{Contact, Features, Peer, PeerInfo};

/// Among the features, which release 0.3.0 passes on although it drops the relays.
const HIDDEN: Features = Features(1 << 36);

/// How peers get through to a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Open,
    /// Its port is closed, so strangers call it through its relays.
    Hidden,
    /// Its router's table has been full, so it also calls through them.
    Tunnelled,
}

/// What the driver knows, and the core can't.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayTerms {
    /// Strangers' datagrams don't get through.
    pub is_port_closed: bool,
    /// The owner's cap on traffic leaves nothing for others.
    pub is_spent: bool,
    /// A test has just shown room in the router's table.
    pub do_new_flows_pass: bool,
}

/// Why a node that needs relays has them on under two hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayLack {
    Looking,
    FewOpenHosts,
    AllFull,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    pub reach: Reach,
    /// Those that answer.
    pub relays: Vec<Peer>,
    /// The hidden nodes that this one relays for: where their datagrams come from, and their hosts once they are known.
    pub tenants: Vec<(Contact, String)>,
    pub lack: Option<RelayLack>,
    /// Whether that lack keeps it off the ring, as a gateway.
    pub is_waiting: bool,
    /// Whether it would stop relaying, if its tenants had others.
    pub is_retiring: bool,
    /// Whether the router's table seems full, so that the driver should test it.
    pub suspects_router: bool,
}

impl PeerInfo {
    pub fn is_hidden(&self) -> bool {
        self.supports(HIDDEN)
    }

    /// The nearest first.
    pub fn relays(&self) -> &[SocketAddr] {
        self.profile.as_ref().and_then(|profile| profile.relays.as_deref()).unwrap_or_default()
    }

    /// Whether this is the same record as one that has lost its relays or signs of its host, through an earlier release.
    pub(crate) fn restores(&self, other: &PeerInfo) -> bool {
        let has_more = || {
            !self.relays().is_empty() && other.relays().is_empty()
                || self.host_signs().count() > other.host_signs().count()
        };
        self == other && has_more()
    }

    /// `None` says that the node is open.
    pub fn set_relays(&mut self, relays: Option<Vec<SocketAddr>>) {
        if let Some(profile) = &mut self.profile {
            profile.features.0 = profile.features.0 & !HIDDEN.0 | if relays.is_some() { HIDDEN.0 } else { 0 };
            profile.relays = relays;
        }
    }
}
