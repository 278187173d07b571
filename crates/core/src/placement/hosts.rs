//! Sorting nodes into hosts.
//!
//! A node may [share a host](crate::PeerInfo::shares_host) with two that share none, as one without a label does
//! beside two labels. It then gives way to them, so that its arrival takes no host from the ring.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use rustc_hash::FxHashMap;

use super::{Candidates, provider_network};
use crate::types::{HostSign, Peer, PeerInfo, RosterInfo};

/// Whether these nodes have several public addresses. LAN addresses tell hosts apart only while they don't.
pub fn spans_sites<'a>(nodes: impl IntoIterator<Item = &'a Peer>) -> bool {
    let mut public =
        nodes.into_iter().map(|it| it.contact.addr.ip()).filter(|ip| provider_network(*ip).is_some());
    public.next().is_some_and(|first| public.any(|ip| ip != first))
}

/// Whether a node with a LAN address sits beside one that joined from elsewhere, or beside a housemate that did.
///
/// It says so in its record from then on, and so in later rosters. A cut that hid the outsider would otherwise make one
/// machine's guests several hosts again. Housemates that learn their router's new address one by one are no outsiders.
pub fn has_met_outsider(me: &PeerInfo, roster: &RosterInfo) -> bool {
    let ip = |node: &PeerInfo| node.contact.addr.ip();
    let site =
        || roster.seats.iter().filter(|seat| seat.lan_ip().is_some()).map(|seat| ip(seat)).chain([ip(me)]);
    let is_outsider = |seat: &Peer| provider_network(ip(seat)).is_some() && site().all(|it| it != ip(seat));
    roster.seats.iter().any(|seat| is_outsider(seat) || seat.has_met_outsider())
}

/// The first node of each host, for up to `count` hosts.
pub(super) fn first_of_each<'a>(peers: impl IntoIterator<Item = &'a Peer>, count: usize) -> Candidates<'a> {
    let (mut all, mut peers) = (Candidates::new(), peers.into_iter().fuse());
    let chosen = first_by(PeerInfo::shares_host, peers.by_ref().inspect(|peer| all.push(peer)), count);
    if all.iter().all(|peer| peer.lan_ip().is_none()) || are_surely_apart(&chosen) {
        return chosen;
    }
    all.extend(peers);
    if spans_sites(all.iter().copied()) { first_by(PeerInfo::may_share_host, all, count) } else { chosen }
}

/// Whether each is a host of its own, in any company.
pub(crate) fn are_surely_apart(nodes: &[&Peer]) -> bool {
    (0..nodes.len()).all(|at| nodes[..at].iter().all(|other| !other.may_share_host(nodes[at])))
}

fn first_by<'a>(
    is_one_host: impl Fn(&PeerInfo, &PeerInfo) -> bool,
    peers: impl IntoIterator<Item = &'a Peer>,
    count: usize,
) -> Candidates<'a> {
    let (mut chosen, mut seen, mut peers) = (Candidates::new(), Candidates::new(), peers.into_iter());
    let seat = |chosen: &mut Candidates<'a>, peer: &'a Peer| {
        let rival = chosen.iter().copied().find(|other| is_one_host(other, peer));
        if rival.is_none() && chosen.len() < count {
            chosen.push(peer);
        }
        rival
    };
    while chosen.len() < count
        && let Some(peer) = peers.next()
    {
        seen.push(peer);
        let Some(rival) = seat(&mut chosen, peer).filter(|rival| is_vaguer(rival, peer)) else { continue };
        if seen.iter().any(|it| is_one_host(it, rival) && is_vaguer(rival, it) && !is_one_host(it, peer)) {
            seen.retain(|it| it.id() != rival.id());
            chosen.clear();
            seen.iter().for_each(|it| _ = seat(&mut chosen, it));
        }
    }
    chosen
}

/// Whether a node makes a later one on its host of no use to placement.
pub(crate) fn stands_for(earlier: &PeerInfo, later: &PeerInfo) -> bool {
    earlier.shares_host(later) && !is_vaguer(earlier, later)
}

fn is_vaguer(one: &PeerInfo, other: &PeerInfo) -> bool {
    one.host_precision() < other.host_precision()
}

/// The nodes that each host's loss could take. A whole ring is sorted too, so this doesn't compare every pair.
pub fn by_host<'a>(nodes: impl IntoIterator<Item = &'a Peer>) -> Vec<Vec<&'a Peer>> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|node| Reverse(node.host_precision()));
    let (mut hosts, mut index) = (Vec::<Vec<&Peer>>::new(), FxHashMap::<HostSign, Vec<usize>>::default());
    let is_one_host =
        if spans_sites(nodes.iter().copied()) { PeerInfo::may_share_host } else { PeerInfo::shares_host };
    for node in nodes {
        // Labelled nodes come first, and only a label joins two of them.
        let signs =
            node.host_signs().filter(|sign| !node.is_labelled() || matches!(sign, HostSign::Label(_)));
        let alike = signs.filter_map(|sign| index.get(&sign)).flatten().copied();
        let shared = BTreeSet::from_iter(alike.filter(|host| is_one_host(hosts[*host][0], node)));
        shared.iter().for_each(|host| hosts[*host].push(node));
        if shared.is_empty() {
            node.host_signs().for_each(|sign| index.entry(sign).or_default().push(hosts.len()));
            hosts.push(vec![node]);
        }
    }
    hosts
}

/// The [LAN address](crate::types::Profile::lan_ip) of a node that moves to `ip` while it has seats in these rosters.
///
/// It keeps its private address only if a roster counts it as a host beside another private one. So a home's nodes
/// that fell back to their LAN while their line was down stay one host.
pub fn lan_ip_after_move<'a>(
    me: &PeerInfo,
    ip: IpAddr,
    rosters: impl IntoIterator<Item = &'a RosterInfo>,
) -> Option<IpAddr> {
    let is_private = |ip: &IpAddr| provider_network(*ip).is_none() && !ip.is_unspecified();
    let private_ip = |node: &PeerInfo| node.lan_ip().or(Some(node.contact.addr.ip()).filter(is_private));
    let seated_at = |roster: &RosterInfo| {
        let on_lan = || roster.seats.iter().filter(|seat| private_ip(seat).is_some());
        let own = on_lan().find(|seat| seat.id() == me.id() && seat.shares_machine(me))?;
        private_ip(own).filter(|_| roster.serving && on_lan().any(|seat| !seat.shares_host(own)))
    };
    if is_private(&ip) { None } else { me.lan_ip().or_else(|| rosters.into_iter().find_map(seated_at)) }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::types::{Profile, test_peer};

    const ROUTER: [u8; 4] = [203, 0, 113, 1];

    pub fn node(key: u8, label: Option<&str>, machine: u64, ip: [u8; 4]) -> Peer {
        let mut node = PeerInfo::clone(&test_peer(key, label.unwrap_or(&format!("machine-{machine}"))));
        node.contact.addr.set_ip(ip.into());
        node.machine = label.is_none().then_some(machine);
        node.profile = Some(Profile { machine: label.map(|_| machine), ..Profile::default() });
        Peer::new(node)
    }

    fn office() -> Vec<Peer> {
        (1..=7).map(|n| node(n, None, n.into(), [192, 168, 1, n])).collect()
    }

    fn behind_router(node: &Peer, roster: &RosterInfo) -> Peer {
        let mut moved = PeerInfo::clone(node);
        moved.set_lan_ip(lan_ip_after_move(node, ROUTER.into(), [roster]));
        moved.contact.addr.set_ip(ROUTER.into());
        Peer::new(moved)
    }

    fn hosts(nodes: &[Peer]) -> usize {
        assert_eq!(by_host(nodes).len(), first_of_each(nodes, 16).len());
        by_host(nodes).len()
    }

    #[test]
    fn a_node_without_a_label_is_one_host_with_any_on_its_machine_or_at_its_address() {
        let beside = |machine, ip| hosts(&[node(1, None, 1, ROUTER), node(2, Some("box"), machine, ip)]);
        assert_eq!([beside(1, [10, 0, 0, 2]), beside(2, ROUTER), beside(2, [10, 0, 0, 2])], [1, 1, 2]);
    }

    #[test]
    fn a_node_without_a_label_does_not_join_two_labels() {
        let mut nodes =
            [node(1, None, 1, ROUTER), node(2, Some("a"), 1, ROUTER), node(3, Some("b"), 1, ROUTER)];
        for _ in 0..3 {
            nodes.rotate_left(1);
            assert_eq!(hosts(&nodes), 2);
        }
    }

    #[test]
    fn an_offices_machines_stay_apart_as_they_learn_their_routers_address_and_when_another_joins() {
        let (mut nodes, roster) = (office(), RosterInfo::first(office()));
        for at in 0..7 {
            nodes[at] = behind_router(&nodes[at], &roster);
            assert_eq!(hosts(&nodes), 7);
        }
        nodes.insert(0, node(8, None, 8, ROUTER));
        assert_eq!(hosts(&nodes), 7);
    }

    #[test]
    fn lan_addresses_part_no_hosts_beside_a_node_elsewhere_however_far_along_it_is() {
        let roster = RosterInfo::first(office());
        let mut nodes = Vec::from_iter(office().iter().map(|node| behind_router(node, &roster)));
        nodes.push(node(8, None, 8, [198, 51, 100, 1]));
        assert_eq!((hosts(&nodes), first_of_each(&nodes, 3).len()), (2, 2));
    }

    #[test]
    fn machines_that_were_seated_at_a_public_address_are_one_host_when_they_are_back_at_it() {
        let roster = |n: u8| RosterInfo::first(vec![node(n, None, n.into(), ROUTER), office()[6].clone()]);
        assert_eq!(hosts(&[1, 2].map(|n| behind_router(&office()[usize::from(n) - 1], &roster(n)))), 1);
    }
}
