use std::net::SocketAddr;

use super::*;
use crate::types::{Boot, Contact, NodeKey, PeerInfo, Profile};

/// One node for each letter, in ring order. `edit` is given the letter.
fn ring(letters: &str, edit: impl Fn(u8, &mut PeerInfo)) -> Vec<Peer> {
    let node = |(index, letter): (u8, u8)| {
        let contact = Contact { key: NodeKey([index; 32]), addr: ([10, 0, 0, index], 7402).into() };
        let mut info = PeerInfo::new(contact, Boot(1), index.to_string());
        edit(letter, &mut info);
        Peer::new(info)
    };
    (0..).zip(letters.bytes()).map(node).collect()
}

/// Regions on a line, 100 ms apart. `?` has no position yet.
fn by_region(letter: u8, info: &mut PeerInfo) {
    match letter {
        b'?' => {}
        _ => info.set_position(Position {
            point: [100 * i16::from(letter - b'a'), 0, 0, 0],
            height: 10,
            ..Position::default()
        }),
    }
}

fn by_label(letter: u8, info: &mut PeerInfo) {
    info.profile = Some(Profile { zone: Some(char::from(letter).to_string().into()), ..Profile::default() });
}

fn by_provider(letter: u8, info: &mut PeerInfo) {
    info.contact.addr = SocketAddr::from(([203, letter, info.contact.key.0[0], 1], 7402));
}

fn seats(ring: &[Peer], count: usize) -> Vec<u8> {
    replicas(ring, count, |_| true).iter().map(|peer| peer.contact.key.0[0]).collect()
}

#[test]
fn a_ring_on_one_network_is_placed_in_ring_order() {
    let noisy = |_, info: &mut PeerInfo| {
        let noise = i16::from(info.contact.key.0[0]) * 7 % 11;
        info.set_position(Position {
            point: [noise, -noise, 0, 3],
            height: 40 + 20 * noise as u16,
            ..Position::default()
        });
    };
    for edit in [|_, _: &mut PeerInfo| {}, noisy, by_label, by_provider] {
        assert_eq!(seats(&ring(&"a".repeat(20), edit), 7), [0, 1, 2, 3, 4, 5, 6]);
    }
}

#[test]
fn a_full_range_is_not_hurried_to_a_better_place_that_happens_to_be_ring_order() {
    let ring = ring("abcd", by_region);
    let (best, members) = (replicas(&ring, 3, |_| true), [0, 1, 3].map(|place| ring[place].clone()));
    assert_eq!(best, ring[..3]);
    assert_eq!(interim(&ring, |_| true, &best, |peer| members.contains(peer)), members);
}

#[test]
fn no_region_label_or_provider_holds_a_quorum() {
    for edit in [by_region, by_label, by_provider] {
        assert_eq!(seats(&ring("aaaaabbbbbc", edit), 7), [0, 1, 2, 5, 6, 7, 10]);
        assert_eq!(seats(&ring("aaabbc", edit), 3), [0, 3, 5]);
    }
}

#[test]
fn a_shortage_of_zones_costs_as_few_seats_as_it_can() {
    assert_eq!(seats(&ring("aaaaaaaabbbb", by_label), 7), [0, 1, 2, 3, 8, 9, 10]);
    assert_eq!(seats(&ring("aaaaaaaaaaab", by_label), 7), [0, 1, 2, 3, 4, 5, 11]);
}

#[test]
fn a_quorum_that_must_be_in_one_place_is_split_between_its_parts() {
    let neighbours = |letter: u8, info: &mut PeerInfo| {
        let along = [0, 20, 100][usize::from(letter - b'a')];
        info.set_position(Position { point: [along, 0, 0, 0], height: 10, ..Position::default() });
    };
    assert_eq!(seats(&ring("cccaaaaab", neighbours), 7), [0, 1, 2, 3, 4, 5, 8]);
}

#[test]
fn two_near_places_may_hold_a_quorum_before_one_scattered_place_does() {
    let scattered = |letter: u8, info: &mut PeerInfo| {
        let (along, height) = [(0, 14), (20, 14), (100, 5), (126, 5)][usize::from(letter - b'a')];
        info.set_position(Position { point: [along, 0, 0, 0], height, ..Position::default() });
    };
    assert_eq!(seats(&ring("cdcdabab", scattered), 7), [0, 1, 2, 4, 5, 6, 7]);
}

#[test]
fn a_label_counts_for_more_than_a_region() {
    let both = |letter: u8, info: &mut PeerInfo| {
        by_label(letter, info);
        by_region(b"abcaa"[usize::from(info.contact.key.0[0])], info);
    };
    assert_eq!(seats(&ring("xxxyz", both), 3), [0, 3, 4]);
}

#[test]
fn a_remote_node_gives_way_unless_it_is_the_owner_or_hardly_worse() {
    let with_remoteness = |remote: u16| {
        move |letter: u8, info: &mut PeerInfo| {
            let point = [100 * i16::from(letter - b'a'), 0, 0, 0];
            info.set_position(Position {
                point,
                height: 10,
                remoteness: if letter == b'z' { remote } else { 150 },
            });
        }
    };
    assert_eq!(seats(&ring("zzabcabcabc", with_remoteness(280)), 7), [0, 2, 3, 4, 5, 6, 7]);
    assert_eq!(seats(&ring("zzabcabcabc", with_remoteness(160)), 7), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_far_reader_gets_a_near_quorum_once_every_candidate_knows_that_rule() {
    // The reader `e` is 300 ms from `a` and `b`, and 200 at most from the others.
    let map = |letter: u8, info: &mut PeerInfo| {
        let [x, y] = [[0, 100], [0, -100], [100, 0], [180, 0], [280, 0]][usize::from(letter - b'a')];
        let remoteness = if letter == b'e' { 280 } else { 150 };
        info.set_position(Position { point: [x, y, 0, 0], height: 10, remoteness });
    };
    let mut ring = ring("aaabcccde", map);
    assert_eq!(seats(&ring, 7), [0, 1, 3, 4, 5, 6, 7]);
    let mut old = PeerInfo::clone(&ring[8]);
    old.profile.iter_mut().for_each(|profile| profile.release = Release::SWITCH);
    ring[8] = Peer::new(old);
    assert_eq!(seats(&ring, 7), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn no_reader_is_so_far_that_a_region_gets_a_quorum() {
    // `b` and `c` are one region at the widest radius alone, and `d` lies beyond them.
    let map = |letter: u8, info: &mut PeerInfo| {
        let [x, y] = [[0, 0], [300, 0], [300, 50], [500, 0], [0, 100]][usize::from(letter - b'a')];
        let remoteness = if letter == b'd' { 600 } else { 150 };
        info.set_position(Position { point: [x, y, 0, 0], height: 10, remoteness });
    };
    assert_eq!(seats(&ring("aaabbcecd", map), 7), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn no_seat_lies_beyond_the_window() {
    assert_eq!(seats(&ring(&("a".repeat(16) + "bbbccc"), by_label), 7), [0, 1, 2, 3, 4, 5, 6]);
    assert_eq!(seats(&ring("aaaaaaaabc", by_label), 3), [0, 1, 2]);
    assert!((1..=15).all(|replicas| window(replicas) < 3 * replicas));
}

#[test]
fn a_node_with_no_position_is_not_taken_for_another_region() {
    assert_eq!(seats(&ring("aaa????bbbc", by_region), 7), [0, 1, 2, 7, 8, 9, 10]);
}

#[test]
fn only_public_addresses_have_a_provider() {
    let network =
        |text: &str| provider_network(text.parse().unwrap()).map(|(at, bits)| format!("{at}/{bits}"));
    for local in
        ["10.1.2.3", "127.0.0.1", "192.168.1.1", "100.64.0.1", "0.0.0.0", "::1", "fd00::1", "fe80::1"]
    {
        assert_eq!(network(local), None, "{local}");
    }
    assert_eq!(network("::ffff:203.0.113.9").as_deref(), Some("203.0.0.0/16"));
    assert_eq!(network("2001:db8:5::1").as_deref(), Some("2001:db8::/32"));
}

fn samples_from(truth: Position, extra_ms: impl Fn(usize) -> f32) -> Vec<Sample> {
    let mut rng = fastrand::Rng::with_seed(1);
    let sample = |index| {
        let landmark = Position {
            point: std::array::from_fn(|_| rng.i16(-100..100)),
            height: 10,
            ..Position::default()
        };
        Sample { landmark, round_trip_ms: truth.round_trip_ms(landmark) as f32 + extra_ms(index) }
    };
    (0..32).map(sample).collect()
}

#[test]
fn a_fit_finds_the_position_despite_outliers() {
    let truth = Position { point: [60, -40, 10, 0], height: 20, ..Position::default() };
    let samples = samples_from(truth, |index| if index % 8 == 0 { 300.0 } else { 0.0 });
    let fit = fit_position(&samples).unwrap();
    assert!(fit.distance_ms(truth) < 8 && fit.height.abs_diff(truth.height) < 8, "{fit:?}");
}

#[test]
fn a_position_is_replaced_for_a_move_but_not_for_jitter_or_a_queue() {
    let truth = Position { point: [60, -40, 10, 0], height: 20, ..Position::default() };
    assert_eq!(better_position(truth, &samples_from(truth, |index| (index * 7 % 30) as f32)), None);
    assert_eq!(better_position(truth, &samples_from(truth, |_| 200.0)), None);
    for wrong in [Position { point: [0, 30, 10, 0], ..truth }, Position { height: 200, ..truth }] {
        let better = better_position(wrong, &samples_from(truth, |_| 0.0)).unwrap();
        assert!(better.distance_ms(truth) < 8 && better.height < 30, "{better:?}");
    }
}
