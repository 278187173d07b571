//! Sorting nodes into hosts.
//!
//! A node may [share a host](crate::PeerInfo::may_share_host) with two that share none, as one without a label does
//! beside two labels. It then gives way to them, so that its arrival takes no host from the ring.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use rustc_hash::FxHashMap;

use super::Candidates;
use crate::types::{HostPrecision, HostSign, Peer, PeerInfo, RosterInfo, is_public};

/// The first node of each host, for up to `count` hosts.
pub(super) fn first_of_each<'a>(peers: impl IntoIterator<Item = &'a Peer>, count: usize) -> Candidates<'a> {
    let (mut chosen, mut seen, mut peers) = (Candidates::new(), Candidates::new(), peers.into_iter());
    let seat = |chosen: &mut Candidates<'a>, peer: &'a Peer| {
        let rival = chosen.iter().copied().find(|other| other.may_share_host(peer));
        if rival.is_none() && chosen.len() < count {
            chosen.push(peer);
        }
        rival
    };
    let gives_way = |vague: &Peer, to: &Peer| is_vaguer(vague, to) && vague.may_share_host(to);
    while chosen.len() < count
        && let Some(peer) = peers.next()
    {
        seen.push(peer);
        let Some(rival) = seat(&mut chosen, peer).filter(|rival| is_vaguer(rival, peer)) else { continue };
        if let Some(other) = seen.iter().copied().find(|it| gives_way(rival, it) && !it.may_share_host(peer))
        {
            seen.retain(|it| !(gives_way(it, peer) && gives_way(it, other)));
            chosen.clear();
            seen.iter().for_each(|it| _ = seat(&mut chosen, it));
        }
    }
    chosen
}

/// Whether each is a host of its own.
pub(crate) fn are_apart(nodes: &[&Peer]) -> bool {
    (0..nodes.len()).all(|at| nodes[..at].iter().all(|other| !other.may_share_host(nodes[at])))
}

/// Whether a node makes a later one on its host of no use to placement.
pub(crate) fn stands_for(earlier: &PeerInfo, later: &PeerInfo) -> bool {
    earlier.may_share_host(later) && !is_vaguer(earlier, later)
}

fn is_vaguer(one: &PeerInfo, other: &PeerInfo) -> bool {
    one.host_precision() < other.host_precision()
}

/// The nodes that each host's loss could take. A whole ring is sorted too, so this doesn't compare every pair.
pub fn by_host<'a>(nodes: impl IntoIterator<Item = &'a Peer>) -> Vec<Vec<&'a Peer>> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|node| Reverse(node.host_precision()));
    let (mut hosts, mut index) = (Vec::<Vec<&Peer>>::new(), FxHashMap::<HostSign, Vec<usize>>::default());
    for node in nodes {
        // Labelled nodes come first, and only a label joins two of them.
        let signs =
            node.host_signs().filter(|sign| !node.is_labelled() || matches!(sign, HostSign::Label(_)));
        let alike = signs.filter_map(|sign| index.get(&sign)).flatten().copied();
        let mut shared = BTreeSet::from_iter(alike.filter(|host| hosts[*host][0].may_share_host(node)));
        // It could be on any, and is listed with the first.
        if shared.is_empty() && !hosts.is_empty() && node.host_precision() == HostPrecision::PrivateAddress {
            shared.insert(0);
        }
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
/// It keeps its private address if a roster seats it there beside another machine, whose router may have no hairpin.
pub fn lan_ip_after_move<'a>(
    me: &PeerInfo,
    ip: IpAddr,
    rosters: impl IntoIterator<Item = &'a RosterInfo>,
) -> Option<IpAddr> {
    let is_private = |ip: &IpAddr| !is_public(*ip) && !ip.is_unspecified();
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
    fn private_addresses_part_no_hosts_before_or_after_the_routers_is_learned() {
        let (mut nodes, roster) = (office(), RosterInfo::first(office()));
        for at in 0..7 {
            assert_eq!(hosts(&nodes), 1);
            nodes[at] = behind_router(&nodes[at], &roster);
            assert!(nodes[at].lan_ip().is_some());
        }
        nodes.push(node(8, None, 8, [198, 51, 100, 1]));
        assert_eq!(hosts(&nodes), 2);
    }

    #[test]
    fn any_number_of_nodes_at_private_addresses_give_way_to_two_hosts() {
        let mut nodes = office();
        nodes.extend([node(8, Some("a"), 8, [192, 168, 1, 8]), node(9, None, 9, ROUTER)]);
        assert_eq!(first_of_each(&nodes, 16).to_vec(), [&nodes[7], &nodes[8]]);
    }

    #[test]
    fn the_ipv6_addresses_of_one_lan_part_no_hosts() {
        let at = |key, lan| {
            let mut node = PeerInfo::clone(&node(key, None, key.into(), ROUTER));
            node.contact.addr.set_ip([0x2001, 0xdb8, 0, lan, 0, 0, 0, key.into()].into());
            Peer::new(node)
        };
        assert_eq!(hosts(&[at(1, 1), at(2, 1), at(3, 1), at(4, 2)]), 2);
    }
}
