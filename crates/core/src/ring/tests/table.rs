//! Stories about the peer table.

use super::net::{Net, flat, truth};
use super::{mean_hops, on_rings};
use crate::types::{Id, Sender, ms, secs};
use crate::wire::ring::{News, OverlayMessage};

const UNCAPPED: usize = 100_000;

fn tables_converge(net: &Net) -> bool {
    net.wrong_tables() == 0
}

#[test]
fn a_guess_is_the_truth_or_nothing() {
    for count in [1, 2, 5, 9, 60] {
        on_rings(count, |net| {
            let (ring, node) = (net.ring(), &net.nodes[0]);
            let edges = ring.iter().flat_map(|peer| [peer.id(), peer.id().next()]);
            for id in edges.chain([Id::MIN, Id::MAX]) {
                match node.overlay.guess(&node.cx, id) {
                    Some(guess) => assert_eq!(guess, truth(&ring, id)),
                    None => assert!(net.table_capacity == 0 && count > 5),
                }
            }
        });
    }
}

#[test]
fn the_table_takes_one_hop_and_fingers_do_without_it() {
    let mut net = Net::settled(1, UNCAPPED, 1000);
    net.run(secs(2));
    assert!(mean_hops(&net.look_up(&net.members(), false)) < 1.05);
    assert!((3.0..1000f64.log2()).contains(&mean_hops(&net.look_up(&net.members(), true))));
}

#[test]
fn all_know_within_three_seconds_when_one_in_twenty_dies() {
    let mut net = Net::settled(2, UNCAPPED, 1000);
    net.run(secs(10));
    (0..50).for_each(|index| net.nodes[index].is_up = false);
    net.run_until(secs(3), tables_converge);
}

#[test]
fn a_newcomer_serves_at_once_and_takes_its_table_from_many() {
    let mut net = Net::settled(3, UNCAPPED, 2000);
    net.run(secs(3));
    let before: Vec<usize> = net.nodes.iter().map(|node| node.bytes_sent).collect();
    let newcomer = net.join(Some(0), |_| {});
    net.run_until(secs(2), |net| net.nodes[newcomer].overlay.is_joined());
    assert!(net.nodes[newcomer].overlay.known_peer_count() < 1000);
    net.run(ms(300));
    net.look_up(&[newcomer; 20], false);
    net.run_until(secs(10), tables_converge);
    let table_bytes: usize = net.ring().iter().map(crate::types::codec::encoded_len).sum();
    let most = net.nodes.iter().zip(before).map(|(node, before)| node.bytes_sent - before).max();
    assert!(most < Some(table_bytes / 4), "{most:?} of {table_bytes}");
}

#[test]
fn tables_that_missed_a_broadcast_are_mended() {
    let mut net = Net::settled(4, UNCAPPED, 300);
    net.run(secs(3));
    net.loss = 0.2;
    for index in 1..20 {
        net.nodes[index].is_up = false;
        net.join(Some(0), |_| {});
        net.run(ms(300));
    }
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| to != 100));
    net.run(secs(3));
    (net.paths, net.loss) = (Box::new(flat), 0.005);
    assert!(net.wrong_tables() > 0);
    net.run_until(secs(30), tables_converge);
}

#[test]
fn a_capped_table_stays_right_where_it_knows_and_uses_fingers_elsewhere() {
    let mut net = Net::settled(5, 200, 1000);
    net.run(secs(3));
    for index in 1..20 {
        net.nodes[index].is_up = false;
        net.join(Some(0), |_| {});
    }
    net.run(secs(30));
    let (ring, mut known) = (net.ring(), 0);
    for node in net.nodes.iter().filter(|node| node.is_up) {
        assert!((100..=200).contains(&node.overlay.table.len()));
        for id in (0..50).map(|_| Id(net.rng.u128(..))) {
            if let Some(guess) = node.overlay.guess(&node.cx, id) {
                assert_eq!(guess, truth(&ring, id));
                known += 1;
            }
        }
    }
    assert!((5_000..12_000).contains(&known));
    net.look_up(&net.members(), false);
}

#[test]
fn a_gateway_hears_news_through_its_successor() {
    let mut net = Net::settled(6, UNCAPPED, 100);
    let gateway = net.join(Some(0), |config| config.gateway = true);
    net.run(secs(5));
    net.join(Some(0), |_| {});
    net.run_until(ms(1500), |net| net.nodes[gateway].overlay.known_peers() == net.ring());
}

#[test]
fn a_row_of_neighbours_that_most_tables_have_dropped_is_soon_listed_again() {
    let mut net = Net::settled(9, 100_000, 200);
    net.run(secs(2));
    let (members, ring) = (net.members(), net.ring());
    for &index in members.iter().filter(|index| !members[50..53].contains(index)) {
        net.with(index, |overlay, cx| {
            ring[51..53].iter().for_each(|peer| overlay.view.table.remove(peer.id(), cx.now))
        });
    }
    net.run_until(secs(6), |net| net.wrong_tables() == 0);
    assert_eq!(net.ring(), ring);
}

#[test]
fn a_flood_of_news_reaches_every_table_and_is_not_sent_by_the_heads_alone() {
    let mut net = Net::settled(10, 100_000, 1600);
    net.run(secs(1));
    net.nodes.iter_mut().for_each(|node| node.bytes_sent = 0);
    for index in 0..400 {
        net.with(index, |overlay, cx| overlay.republish(cx, cx.me.contact.addr, cx.me.intake));
    }
    net.run(secs(3));
    let news_len: usize = (0..400).map(|index| crate::types::codec::encoded_len(&net.peer(index))).sum();
    let busiest = net.nodes.iter().map(|node| node.bytes_sent).max().expect("nodes");
    assert!(busiest < 14 * news_len, "{busiest} bytes for {news_len} of news");
    net.run_until(secs(15), |net| net.wrong_tables() == 0);
}

#[test]
fn a_verdict_that_follows_a_last_answer_is_checked_and_not_forgotten() {
    let mut net = Net::settled(1, UNCAPPED, 60);
    let ring = net.ring();
    let dead = ring[(ring.iter().position(|peer| *peer == net.peer(0)).unwrap() + 30) % 60].clone();
    net.with(0, |overlay, cx| overlay.suspect(cx, &dead));
    net.run(ms(200));
    let index = (0..60).find(|index| net.peer(*index) == dead).unwrap();
    net.nodes[index].is_up = false;
    let news = News::Dead { id: dead.id(), incarnation: dead.incarnation, departed: false, has_left: None };
    let witness = Sender::new(net.peer(1).contact, net.peer(1).boot);
    for index in net.members() {
        net.with(index, |overlay, cx| {
            overlay.handle_message(cx, &witness, OverlayMessage::Tell(news.clone()))
        });
    }
    let is_held_dead = |net: &Net| net.nodes[0].overlay.dead_since(dead.id()).is_some();
    assert!(!is_held_dead(&net));
    net.run(ms(1500));
    assert!(is_held_dead(&net));
}
