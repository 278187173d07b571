//! What a ring still owes to nodes of releases before the one that it requires.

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
    let highest = |floor: fn(&HostCondition) -> Option<Release>| {
        walk.seen.values().filter_map(|seen| floor(&seen.status.vitals.as_ref()?.host)).max()
    };
    let release =
        highest(|host| host.release_min).unwrap_or_default().clamp(Release::SWITCH, Release::CURRENT);
    // A seat has its member as it was when seated.
    let is_older = |peer: &&Peer| walk.named.get(&peer.id()).unwrap_or(peer).release() < release;
    let (mut holders, mut ranges_on_older_nodes) = (Vec::new(), 0);
    for stretch in &census.stretches {
        let before = holders.len();
        holders.extend(stretch.seats.iter().chain(stretch.copies().map(|copy| copy.node)).filter(is_older));
        ranges_on_older_nodes += u64::from(holders.len() > before);
    }
    let count_below = |floor: fn(&HostCondition) -> Option<Release>| {
        let upgraded = walk.seen.values().map(|seen| &seen.status).filter(|it| !is_older(&&it.me));
        let floors = upgraded.map(|status| floor(&status.vitals.as_ref()?.host));
        floors.filter(|floor| *floor < Some(release)).count() as u64
    };
    let still_served = highest(|host| host.oldest_fellow).unwrap_or_default()..release;
    // One that only nodes of 0.5.0 have heard may be of that release.
    let is_older_guest = |guest: &&Guest| {
        let guess = if guest.is_older { Release::OLDEST_FELLOW } else { Release::SWITCH };
        still_served.contains(&guest.release.unwrap_or(guess))
    };
    Switch {
        version: Some(release.to_string()),
        ranges_on_older_nodes,
        older_holders: json::Peer::list(distinct(holders.into_iter()).into_iter().take(LISTED_MAX)),
        older_gateways: walk.gateways().filter(is_older_guest).map(describe_guest).collect(),
        nodes_seating_older: count_below(|host| host.release_min),
        nodes_serving_older: count_below(|host| host.oldest_fellow),
    }
}
