//! What a ring still owes to nodes of releases before 0.5.0.

use ringkeep_core::census::Census;
use ringkeep_core::{Guest, HostCondition, Peer, Release};
use ringkeep_json::{self as json, RingId, Switch};

use super::naming::distinct;
use super::walk::Walk;

const LISTED_MAX: usize = 100;

pub(super) fn describe_guest(guest: &Guest) -> json::Peer {
    json::Peer { id: RingId(guest.contact.id()), addr: guest.contact.addr.to_string(), host: String::new() }
}

pub(super) fn survey(walk: &Walk, census: &Census) -> Switch {
    // A seat has its member as it was when seated.
    let is_older = |peer: &&Peer| walk.named.get(&peer.id()).unwrap_or(peer).release() < Release::SWITCH;
    let (mut holders, mut ranges_on_older_nodes) = (Vec::new(), 0);
    for stretch in &census.stretches {
        let before = holders.len();
        holders.extend(stretch.seats.iter().chain(stretch.copies().map(|copy| copy.node)).filter(is_older));
        ranges_on_older_nodes += u64::from(holders.len() > before);
    }
    let count_below = |floor: fn(&HostCondition) -> Option<Release>| {
        let upgraded = walk.seen.values().map(|seen| &seen.status).filter(|it| !is_older(&&it.me));
        let floors = upgraded.map(|status| floor(&status.vitals.as_ref()?.host));
        floors.filter(|floor| *floor < Some(Release::SWITCH)).count() as u64
    };
    Switch {
        ranges_on_older_nodes,
        older_holders: json::Peer::list(distinct(holders.into_iter()).into_iter().take(LISTED_MAX)),
        older_gateways: walk.gateways().filter(|guest| guest.is_older).map(describe_guest).collect(),
        nodes_seating_older: count_below(|host| host.release_min),
        nodes_serving_older: count_below(|host| host.oldest_fellow),
    }
}
