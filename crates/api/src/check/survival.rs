//! What a ring would survive: for each kind of failure domain, the one whose loss would cost the most.

use std::collections::{BTreeMap, HashMap, HashSet};

use ringkeep_core::census::{Census, Service, Voters};
use ringkeep_core::placement::{REGION_MS, by_host, provider_network};
use ringkeep_core::{Id, Peer, Position};
use ringkeep_json::{Domain, Loss};

/// The nodes of one failure domain, by their places in the ring.
type Group = (String, Vec<usize>);

/// By place in the ring: each node's relays that answered, and the nodes that it relays for.
struct Relaying {
    relays: Vec<Vec<usize>>,
    tenants: Vec<Vec<usize>>,
}

impl Relaying {
    fn of(ring: &[&Peer]) -> Relaying {
        let open = ring.iter().enumerate().filter(|(_, peer)| !peer.is_hidden());
        let places: HashMap<_, _> = open.map(|(at, peer)| (peer.contact.addr, at)).collect();
        let relays_of =
            |peer: &&Peer| peer.relays().iter().filter_map(|addr| places.get(addr).copied()).collect();
        let (relays, mut tenants): (Vec<Vec<usize>>, _) =
            (ring.iter().map(relays_of).collect(), vec![Vec::new(); ring.len()]);
        for (tenant, relays) in relays.iter().enumerate() {
            relays.iter().for_each(|relay| tenants[*relay].push(tenant));
        }
        Relaying { relays, tenants }
    }

    /// These nodes, and the hidden ones that have no other relay.
    fn with_stranded(&self, nodes: &[usize]) -> HashSet<usize> {
        let lost: HashSet<usize> = nodes.iter().copied().collect();
        let is_stranded = |tenant: &&usize| self.relays[**tenant].iter().all(|relay| lost.contains(relay));
        nodes.iter().flat_map(|at| &self.tenants[*at]).filter(is_stranded).chain(nodes).copied().collect()
    }
}

/// `ring` is the nodes that answered.
pub(super) fn worst_losses(ring: &[&Peer], census: &Census) -> Vec<Loss> {
    let places: HashMap<Id, usize> = ring.iter().enumerate().map(|(at, peer)| (peer.id(), at)).collect();
    let mut seats = vec![Vec::new(); ring.len()];
    // One that has no quorum now is a problem of its own.
    let ranges: Vec<&Voters> = census.with(Service::Served).map(|stretch| &stretch.voters).collect();
    for (range, voters) in ranges.iter().enumerate() {
        voters.ids().for_each(|id| seats[places[&id]].push(range));
    }
    let relaying = Relaying::of(ring);
    let loss = |domain, (name, nodes): Group| {
        let gone = relaying.with_stranded(&nodes);
        let lost: HashSet<Id> = gone.iter().map(|at| ring[*at].id()).collect();
        let touched: HashSet<usize> = gone.iter().flat_map(|at| &seats[*at]).copied().collect();
        let stops = |range: &usize| !ranges[*range].are_quorum_without(|id| lost.contains(&id));
        let ranges_without_quorum = touched.into_iter().filter(stops).count() as u64;
        Loss { domain, name, nodes: nodes.len() as u64, ranges_without_quorum }
    };
    let provider =
        |peer: &Peer| provider_network(peer.contact.addr.ip()).map(|(at, bits)| format!("{at}/{bits}"));
    let host = |nodes: Vec<&Peer>| (nodes[0].host.clone(), nodes.iter().map(|it| places[&it.id()]).collect());
    let kinds = [
        (Domain::Host, by_host(ring.iter().copied()).into_iter().map(host).collect()),
        (Domain::Zone, by_name(ring, |peer| peer.zone().map(Into::into))),
        (Domain::Provider, by_name(ring, provider)),
        (Domain::Region, regions(ring)),
    ];
    let worst = |(domain, groups): (Domain, Vec<Group>)| {
        let losses = groups.into_iter().map(|group| loss(domain, group));
        losses.max_by_key(|loss| (loss.ranges_without_quorum, loss.nodes))
    };
    kinds.into_iter().filter_map(worst).collect()
}

fn by_name(ring: &[&Peer], name: impl Fn(&Peer) -> Option<String>) -> Vec<Group> {
    let mut groups = BTreeMap::<String, Vec<usize>>::new();
    for (at, peer) in ring.iter().enumerate() {
        name(peer).into_iter().for_each(|name| groups.entry(name).or_default().push(at));
    }
    groups.into_iter().collect()
}

/// Each is named after the host at its centre. Centres are spaced out, so that a large ring has few.
fn regions(ring: &[&Peer]) -> Vec<Group> {
    let placed = || ring.iter().enumerate().filter_map(|(at, peer)| Some((at, peer.position()?)));
    let mut centres: Vec<(usize, Position)> = Vec::new();
    for (at, position) in placed() {
        if centres.iter().all(|(_, centre)| centre.distance_ms(position) > REGION_MS / 2) {
            centres.push((at, position));
        }
    }
    let region = |(at, centre): (usize, Position)| {
        let within = placed().filter(|(_, position)| position.distance_ms(centre) < REGION_MS);
        (ring[at].host.clone(), within.map(|(at, _)| at).collect())
    };
    centres.into_iter().map(region).collect()
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Boot, Contact, NodeKey, PeerInfo, Profile, RangeStatus, Status};

    use super::*;
    use crate::check::tests::{bare_status, settled_range};

    /// Two nodes of each of three zones. The first two zones share a provider, and the last two a region.
    fn node(number: u8) -> Peer {
        let zone = number / 2;
        let position = Position { point: [200 * i16::from(zone.min(1)), 0, 0, 0], ..Position::default() };
        let contact = Contact { key: NodeKey([number; 32]), addr: ([203, zone / 2, 0, number], 1).into() };
        let profile =
            Profile { position: Some(position), zone: Some(format!("z{zone}").into()), ..Profile::default() };
        Peer::new(PeerInfo {
            profile: Some(profile),
            ..PeerInfo::new(contact, Boot(1), format!("h{number}"))
        })
    }

    fn losses(answering: &[u8], rosters: &[[u8; 3]]) -> Vec<(String, u64, u64)> {
        losses_in(answering.iter().copied().map(node).collect(), rosters)
    }

    fn losses_in(ring: Vec<Peer>, rosters: &[[u8; 3]]) -> Vec<(String, u64, u64)> {
        let range =
            |(at, members): (u128, &[u8; 3])| settled_range((Id(at), Id(at + 1)), members.map(node).to_vec());
        let ranges: Vec<RangeStatus> = (0..).zip(rosters).map(range).collect();
        let status = |me: &Peer| {
            let held = ranges.iter().filter(|range| range.members.iter().any(|it| it.id() == me.id()));
            Status { ranges: held.cloned().collect(), ..bare_status(me.clone(), 3) }
        };
        let statuses: Vec<Status> = ring.iter().map(status).collect();
        let losses = worst_losses(&ring.iter().collect::<Vec<_>>(), &Census::take(&statuses));
        losses.into_iter().map(|loss| (loss.name, loss.nodes, loss.ranges_without_quorum)).collect()
    }

    #[test]
    fn each_kind_of_domain_is_judged_by_its_worst() {
        let expected = [("h5", 1, 0), ("z0", 2, 1), ("203.0.0.0/16", 4, 2), ("h2", 4, 2)];
        let expected = expected.map(|(name, nodes, ranges)| (name.to_owned(), nodes, ranges));
        assert_eq!(losses(&[0, 1, 2, 3, 4, 5], &[[0, 2, 4], [0, 1, 4]])[..3], expected[..3]);
        assert_eq!(losses(&[0, 1, 2, 3, 4, 5], &[[0, 2, 4], [1, 3, 5]])[3], expected[3]);
    }

    #[test]
    fn a_hidden_member_goes_with_the_last_of_its_relays() {
        let worst = |relays: &[u8]| {
            let mut hidden = (*node(2)).clone();
            hidden.set_relays(Some(relays.iter().map(|it| node(*it).contact.addr).collect()));
            let losses = losses_in(vec![node(0), node(1), Peer::new(hidden), node(4)], &[[0, 2, 4]]);
            [losses[0].2, losses[1].2]
        };
        // By host and by zone. Node 5 has not answered.
        assert_eq!([worst(&[0, 4]), worst(&[0, 1]), worst(&[0, 5])], [[0, 0], [0, 1], [1, 1]]);
    }

    #[test]
    fn a_node_without_a_label_goes_with_the_host_at_its_address() {
        let mut beside = PeerInfo { machine: Some(7), ..(*node(2)).clone() };
        beside.contact.addr.set_ip(node(0).contact.addr.ip());
        assert_eq!(
            losses_in(vec![node(0), Peer::new(beside), node(4)], &[[0, 2, 4]])[0],
            ("h0".into(), 2, 1)
        );
    }

    #[test]
    fn a_member_that_is_missing_already_leaves_less_to_spare() {
        assert_eq!(losses(&[0, 2], &[[0, 2, 4], [0, 3, 4]])[0], ("h2".into(), 1, 1));
    }
}
