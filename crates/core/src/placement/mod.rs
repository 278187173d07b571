//! Which nodes should hold a range. Owners, leaving nodes, entry nodes and `check` all ask here.

mod interim;

pub use self::interim::interim;
use crate::types::{Features, Peer};

/// A range's replicas come from so many hosts, clockwise from its end.
pub const HOSTS_MAX: usize = 16;

/// A range's rightful holders in ring order, chosen from the eligible nodes clockwise from its end.
pub fn replicas<'a>(
    clockwise: impl IntoIterator<Item = &'a Peer>,
    count: usize,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<Peer> {
    distinct_hosts(clockwise, count, is_eligible)
}

/// Whether a node that so many open hosts come before may have a seat. A leaving node looks no farther back
/// for its seats, and one of the first release looks only one host beyond the replica count.
pub fn may_sit(peer: &Peer, open_hosts_before: usize, replicas: usize) -> bool {
    open_hosts_before <= replicas
        || (open_hosts_before < HOSTS_MAX && peer.supports(Features::WIDE_PLACEMENT))
}

/// The first eligible node of each host, for up to `count` hosts.
pub fn distinct_hosts<'a>(
    peers: impl IntoIterator<Item = &'a Peer>,
    count: usize,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<Peer> {
    let mut chosen: Vec<Peer> = Vec::with_capacity(count);
    for peer in peers {
        if chosen.len() == count {
            break;
        }
        if is_eligible(peer) && !chosen.iter().any(|other| other.shares_host(peer)) {
            chosen.push(peer.clone());
        }
    }
    chosen
}
