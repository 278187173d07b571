//! What placement alone decides, with positions as nodes learn them: the shortest waits, the load, the copies that
//! churn costs and the ranges that a region takes with it. Nothing is sent.

use std::collections::BTreeSet;
use std::sync::Arc;

use ringkeep_core::{Boot, Contact, Id, NodeKey, Peer, PeerInfo, placement};
use ringkeep_wan::Wan;

use super::positions::learn;
use crate::network::{WAN, address, region_of};
use crate::{Latency, Settings};

const REPLICAS: usize = 7;
const QUORUM: usize = 4;
/// A cluster is the places within this round trip of one, nearest first, up to this share of the nodes.
const CLUSTER: (f64, f64) = (55.0, 0.35);

const FAR_MS: f64 = 265.0;

type Place = fn(&[Peer]) -> Vec<Peer>;

#[derive(Debug)]
#[allow(dead_code, reason = "some are only printed")]
struct Floors {
    /// The median and the 99th percentile.
    get_ms: [u32; 2],
    /// The ranges that some readers take over [`FAR_MS`] to get. If one holds the hottest key, those are the tail.
    far_percent: f32,
    write_ms: [u32; 2],
    /// If the member with the shortest mean wait ordered them.
    best_ordered_write_ms: [u32; 2],
    /// Of the busiest node, against the mean.
    seats: f32,
    ids_held: f32,
    /// Of whole ranges, for a join. A death undoes as many.
    copies: f32,
    /// The ranges that lose their quorum with the worst region or cluster.
    region_out_percent: f32,
    cluster_out_percent: f32,
}

/// Of 32 keys, the one that is farthest from any node, much as a newcomer chooses.
fn choose_key(ids: &mut BTreeSet<Id>, rng: &mut fastrand::Rng) -> NodeKey {
    let room = |id: Id| {
        let before = ids.range(..id).next_back().or(ids.last())?;
        Some(before.distance_to(id).min(id.distance_to(*ids.range(id..).next().or(ids.first())?)))
    };
    let keys = std::iter::repeat_with(|| NodeKey(std::array::from_fn(|_| rng.u8(..))));
    let key = keys.take(32).max_by_key(|key| room(key.id())).expect("keys");
    ids.insert(key.id());
    key
}

/// In ring order, and then its start again.
fn ring(wan: &Arc<Wan>, count: usize, rng: &mut fastrand::Rng) -> Vec<Peer> {
    let mut ids = BTreeSet::new();
    let node = |serial| {
        let contact =
            Contact { key: choose_key(&mut ids, rng), addr: address(serial, wan.region(rng.f64())) };
        PeerInfo::new(contact, Boot(1), serial.to_string())
    };
    let mut nodes: Vec<PeerInfo> = (0..count as u32).map(node).collect();
    let settings = Settings { latency: Latency::Wan, wan: wan.clone(), ..Settings::default() };
    learn(&mut nodes.iter_mut().collect::<Vec<_>>(), &settings, rng);
    nodes.sort_by_key(PeerInfo::id);
    let ring: Vec<Peer> = nodes.into_iter().map(Peer::new).collect();
    [&ring[..], &ring[..2 * placement::HOSTS_MAX]].concat()
}

fn cluster(wan: &Wan, centre: usize) -> Vec<usize> {
    let (trips, total) = (&wan.round_trip_ms[centre], wan.share.iter().sum::<f64>());
    let mut places: Vec<usize> = (0..trips.len()).filter(|place| trips[*place] <= CLUSTER.0).collect();
    places.sort_by(|a, b| trips[*a].total_cmp(&trips[*b]));
    let shares = places.iter().scan(0.0, |sum, place| {
        *sum += wan.share[*place] / total;
        Some(*sum)
    });
    places.truncate(shares.take_while(|sum| *sum <= CLUSTER.1 + 1e-9).count());
    places
}

/// The copies that are made if the node at `at` joins.
fn copies(ring: &[Peer], at: usize, place: Place) -> usize {
    let with = &ring[at - placement::HOSTS_MAX..at + 2 * placement::HOSTS_MAX];
    let without: Vec<Peer> = with.iter().filter(|peer| **peer != ring[at]).cloned().collect();
    let gains = |first: usize| {
        let before = place(&without[first..]);
        place(&with[first..]).iter().filter(|peer| !before.contains(peer)).count()
    };
    (0..=placement::HOSTS_MAX).map(gains).sum()
}

fn floors(wan: &Arc<Wan>, count: usize, place: Place) -> Floors {
    let mut rng = fastrand::Rng::with_seed(1);
    let ring = ring(wan, count, &mut rng);
    let (mut gets, mut writes, mut best_writes, mut rosters) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut loads = rustc_hash::FxHashMap::<_, (f32, f32)>::default();
    let trip = |from: usize, to: usize| wan.round_trip_ms[from][to] + wan.jitter_ms / 2.0;
    for first in 1..=count {
        let members = place(&ring[first..]);
        let share = (ring[first - 1].id().distance_to(ring[first].id()) as f64 / u128::MAX as f64) as f32;
        for member in &members {
            let (seats, ids) = loads.entry(member.id()).or_default();
            (*seats, *ids) = (*seats + 1.0, *ids + share * count as f32);
        }
        let places: Vec<usize> = members.iter().map(|member| region_of(member.contact.addr)).collect();
        let quorum = |wait: &dyn Fn(usize) -> f64| {
            let mut waits: Vec<f64> = (0..REPLICAS).map(wait).collect();
            *waits.select_nth_unstable_by(QUORUM - 1, f64::total_cmp).1
        };
        let write = |entry: usize, orderer: usize| {
            let onward = |seat| if seat == orderer { 0.0 } else { trip(places[orderer], places[seat]) };
            (trip(entry, places[orderer]) + quorum(&|seat| onward(seat) + trip(entry, places[seat]))) / 2.0
        };
        let mean = |orderer: &usize| {
            wan.share.iter().enumerate().map(|(entry, share)| share * write(entry, *orderer)).sum::<f64>()
        };
        let best = (0..REPLICAS).min_by(|a, b| mean(a).total_cmp(&mean(b))).unwrap_or(0);
        for entry in std::iter::repeat_with(|| wan.region(rng.f64())).take(10) {
            gets.push(quorum(&|seat| trip(entry, places[seat])) as u32);
            writes.push(write(entry, 0) as u32);
            best_writes.push(write(entry, best) as u32);
        }
        rosters.push(places);
    }
    let percentiles = |mut waits: Vec<u32>| {
        waits.sort_unstable();
        [50, 99].map(|percent| waits[waits.len() * percent / 100])
    };
    let worst_out = |cut_around: &dyn Fn(usize) -> Vec<usize>| {
        let lost = |cut: Vec<usize>| {
            rosters
                .iter()
                .filter(|places| places.iter().filter(|it| cut.contains(it)).count() >= QUORUM)
                .count()
        };
        100.0 * (0..wan.share.len()).map(cut_around).map(lost).max().unwrap_or(0) as f32 / count as f32
    };
    let is_far = |places: &&Vec<usize>| {
        let near = |entry| places.iter().filter(|place| trip(entry, **place) <= FAR_MS).count();
        (0..wan.share.len()).any(|entry| near(entry) < QUORUM)
    };
    let moves: Vec<_> = (placement::HOSTS_MAX..count).step_by(5).map(|at| copies(&ring, at, place)).collect();
    let most = |load: fn(&(f32, f32)) -> f32| loads.values().map(load).fold(0.0, f32::max) / REPLICAS as f32;
    Floors {
        get_ms: percentiles(gets),
        far_percent: 100.0 * rosters.iter().filter(is_far).count() as f32 / count as f32,
        write_ms: percentiles(writes),
        best_ordered_write_ms: percentiles(best_writes),
        seats: most(|load| load.0),
        ids_held: most(|load| load.1),
        copies: moves.iter().sum::<usize>() as f32 / moves.len() as f32,
        region_out_percent: worst_out(&|region| vec![region]),
        cluster_out_percent: worst_out(&|centre| cluster(wan, centre)),
    }
}

const RING_ORDER: Place = |ring| ring[..REPLICAS].to_vec();
const PLACED: Place = |ring| placement::replicas(ring, REPLICAS, |_| true);

#[test]
fn placement_survives_any_region_and_shortens_the_tail_at_a_bounded_cost() {
    let (before, after) = (floors(&WAN, 4000, RING_ORDER), floors(&WAN, 4000, PLACED));
    assert!(before.region_out_percent > 5.0 && after.region_out_percent < 0.1, "{after:?}");
    assert!(after.get_ms[1] + 40 < before.get_ms[1] && after.get_ms[0] <= before.get_ms[0], "{after:?}");
    assert!(after.far_percent < 6.0, "{after:?}");
    assert!(after.seats < 3.0 && after.ids_held < 3.0, "{after:?}");
    assert!(after.copies <= 1.5 * before.copies, "{after:?}");
}

#[test]
#[ignore = "a measurement, of the file that RING_NETWORK names"]
fn figures() {
    let wan = std::env::var("RING_NETWORK")
        .map_or(WAN.clone(), |path| Arc::new(Wan::read(path).expect("a network")));
    println!("ring order: {:.2?}", floors(&wan, 20_000, RING_ORDER));
    println!("placed: {:.2?}", floors(&wan, 20_000, PLACED));
}
