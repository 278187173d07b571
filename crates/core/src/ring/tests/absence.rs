//! Stories of large rings from which many nodes go at once, most of them to come back.

use super::net::{Net, flat};
use crate::types::{Boot, Id, Peer, Sender, Time, codec, ms, secs};
use crate::wire::Message;
use crate::wire::ring::{News, OverlayMessage, Role, Spread};

const UNCAPPED: usize = 100_000;
const NODES: usize = 2000;
/// The processes below this index are a region.
const REGION: usize = NODES * 3 / 10;

fn large_ring(seed: u64) -> Net {
    let mut net = Net::settled(seed, UNCAPPED, NODES);
    net.run(secs(3));
    net
}

fn cut_region(net: &mut Net) {
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| (from < REGION) == (to < REGION)));
}

fn tables_are_right(net: &Net) -> bool {
    net.wrong_tables() == 0
}

/// Heals the cut, and gives the mean of the bytes that nodes send until every table is right.
fn heal(net: &mut Net, limit: u64) -> usize {
    net.nodes.iter_mut().for_each(|node| node.bytes_sent = 0);
    net.paths = Box::new(flat);
    let took = net.run_until(secs(limit), tables_are_right);
    let mean = net.nodes.iter().map(|node| node.bytes_sent).sum::<usize>() / net.nodes.len();
    println!("right after {took:?}, and {mean} bytes from each node");
    net.run_until(secs(10), Net::is_converged);
    mean
}

#[test]
fn a_region_returns_for_less_than_its_records_and_nobody_else_is_dropped() {
    for (seed, length) in [(1, 3), (2, 8), (3, 40)] {
        let mut net = large_ring(seed);
        let others: Vec<Peer> = (REGION..NODES).map(|index| net.peer(index)).collect();
        cut_region(&mut net);
        net.run(secs(length));
        assert!(net.nodes[..REGION].iter().all(|node| node.overlay.guess(&node.cx, Id::MIN).is_some()));
        if length >= 8 {
            let known = net.nodes[REGION..].iter().map(|node| node.overlay.known_peer_count());
            assert!(known.filter(|count| *count > others.len() + REGION / 50).count() < NODES / 50);
        }
        let bytes = heal(&mut net, 25);
        assert!(bytes < REGION * codec::encoded_len(&net.peer(0)) * 2, "{bytes}");
        let refuted = (REGION..NODES).filter(|index| net.peer(*index) != others[index - REGION]).count();
        assert!(refuted < NODES / 100, "{refuted} after {length} s");
    }
}

#[test]
fn a_region_returns_after_it_has_given_the_rest_up() {
    let mut net = large_ring(4);
    cut_region(&mut net);
    net.run_until(secs(300), |net| net.nodes[0].overlay.known_peer_count() == REGION);
    heal(&mut net, 60);
}

#[test]
fn tables_recover_when_two_thirds_are_lost_for_good() {
    let mut net = large_ring(5);
    (NODES / 3..NODES).for_each(|index| net.nodes[index].is_up = false);
    net.run(secs(30));
    net.look_up(&net.members(), true);
    println!("right after {:?}", net.run_until(secs(240), tables_are_right));
}

#[test]
fn tables_are_rebuilt_when_every_node_restarts_at_once() {
    restart_all(NODES / 4);
}

#[test]
#[ignore = "takes minutes: every table learns every record"]
fn tables_are_rebuilt_when_every_node_of_a_large_ring_restarts_at_once() {
    restart_all(NODES);
}

fn restart_all(nodes: usize) {
    let mut net = Net::settled(6, UNCAPPED, nodes);
    net.run(secs(3));
    for index in 0..nodes {
        net.rerun(index, index);
        net.nodes[index].cx.config.tuning.large_ring_min = NODES / 8;
    }
    net.run(secs(30));
    net.look_up(&net.members(), true);
    println!("right after {:?}", net.run_until(secs(60), tables_are_right));
}

#[test]
fn a_node_whose_line_drops_keeps_its_table() {
    let mut net = large_ring(7);
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| from != 0 && to != 0));
    net.run(secs(60));
    assert_eq!(net.nodes[0].overlay.table.len(), NODES);
    let (lost, count) = net.nodes[1].overlay.lost(net.now);
    assert_eq!((&lost[0].peer, lost[0].has_shut_down, count), (&net.peer(0), false, 1));
    heal(&mut net, 10);
    assert_eq!(net.nodes[1].overlay.lost(net.now).1, 0);
}

#[test]
fn a_node_with_no_table_reports_a_lost_successor_until_it_is_back() {
    let mut net = Net::settled(8, 0, 10);
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| from != 0 && to != 0));
    net.run(secs(60));
    let lost =
        |net: &Net| net.nodes[1..].iter().flat_map(|it| it.overlay.lost(net.now).0).collect::<Vec<_>>();
    assert!(!lost(&net).is_empty() && lost(&net).iter().all(|it| it.peer.id() == net.peer(0).id()));
    net.paths = Box::new(flat);
    net.run(secs(120));
    assert_eq!(lost(&net), []);
}

#[test]
fn an_absent_node_is_forgotten_after_an_hour() {
    let mut net = Net::settled(8, UNCAPPED, 10);
    net.with(0, |overlay, cx| overlay.depart(cx));
    net.run(secs(1));
    net.nodes[0].is_up = false;
    let shut_down_since = |net: &Net| net.nodes[1].overlay.shut_down_since(&net.peer(0));
    net.run(secs(3500));
    assert!(shut_down_since(&net).is_some());
    net.run(secs(200));
    assert_eq!((shut_down_since(&net), net.nodes[1].overlay.table.absent.len()), (None, 0));
}

#[test]
fn news_in_brief_reaches_nodes_that_lack_the_record() {
    let mut net = Net::settled(9, UNCAPPED, NODES);
    net.run(secs(3));
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| from >= 20 && to >= 20));
    net.run(secs(5));
    assert!(net.nodes[20..].iter().all(|node| node.overlay.known_peer_count() == NODES - 20));
    let gone: Vec<Id> = (0..20).map(|index| net.peer(index).id()).collect();
    for forgetful in 100..300 {
        net.with(forgetful, |overlay, _| {
            gone.iter().for_each(|id| _ = overlay.view.table.absent.remove(*id))
        });
    }
    net.run(secs(25));
    net.paths = Box::new(flat);
    net.run(ms(2500));
    assert!(net.wrong_tables() < NODES / 50);
}

#[test]
fn an_owner_that_all_look_up_sends_little_to_those_that_knew_the_answer() {
    let mut net = large_ring(10);
    let (owner, before) = (net.peer(0), net.nodes[0].bytes_sent);
    for asker in 1..NODES {
        net.with(asker, |overlay, cx| overlay.lookup(cx, asker as u64, owner.id(), false));
    }
    net.run_until(secs(5), |net| net.found.len() == NODES - 1);
    let truth = super::net::truth(&net.ring(), owner.id());
    assert!(net.found.values().all(|(found, ..)| found.as_ref() == Some(&truth)));
    assert!(net.nodes[0].bytes_sent - before < 130 * NODES);
}

#[test]
fn a_node_that_all_miss_at_once_sends_little_and_is_not_taken_for_dead() {
    for seed in 11..14 {
        let mut net = large_ring(seed);
        let (busy, before) = (net.peer(0), net.nodes[0].bytes_sent);
        for _ in 0..50 {
            (1..NODES).for_each(|index| net.with(index, |overlay, cx| overlay.suspect(cx, &busy)));
            net.run(ms(200));
        }
        let rate = (net.nodes[0].bytes_sent - before) / 10;
        // An eighth for strangers, as much again by their detours, and some for its neighbours.
        println!("{rate} bytes a second");
        assert!((rate as u64) < net.nodes[0].cx.budget.rate() / 3);
        assert_eq!((net.losses(), net.peer(0)), (0, busy));
    }
}

#[test]
fn a_gateway_that_alone_remembers_an_earlier_run_elsewhere_learns_the_present_one() {
    let mut net = Net::settled(1, UNCAPPED, 100);
    let gateway = net.join(Some(0), |config| config.gateway = true);
    net.run(secs(10));
    let mut earlier = (*net.peer(50)).clone();
    (earlier.boot.0, earlier.incarnation) = (earlier.boot.0 + 1, earlier.incarnation + 3);
    earlier.contact.addr.set_port(9);
    net.with(gateway, |ring, cx| ring.learn(cx, &Peer::new(earlier)));
    net.run(secs(15));
    let present = net.peer(50);
    net.with(gateway, |ring, _| assert_eq!(ring.peer(present.id()), Some(&present)));
}

#[test]
fn a_run_is_not_held_to_the_farewell_of_an_earlier_one_with_its_incarnation() {
    let mut net = Net::settled(1, 0, 20);
    let peer = net.peer(0);
    let farewell =
        News::Dead { id: peer.id(), incarnation: peer.incarnation, departed: true, has_left: None };
    let earlier = Sender { contact: peer.contact, boot: Boot(peer.boot.0 + 1), is_read_only: false };
    for index in 1..20 {
        net.with(index, |ring, cx| ring.learn(cx, &peer));
        net.with(index, |ring, cx| ring.handle_message(cx, &earlier, OverlayMessage::Tell(farewell.clone())));
    }
    net.run_until(secs(10), Net::is_converged);
}

#[test]
fn a_node_that_joins_while_others_are_cut_off_soon_learns_of_their_return() {
    for seed in 9..12 {
        let mut net = large_ring(seed);
        net.paths = Box::new(|from, to| flat(from, to).filter(|_| from >= 20 && to >= 20));
        net.run(secs(5));
        let newcomer = net.join(Some(100), |_| {});
        net.run(secs(25));
        net.paths = Box::new(flat);
        net.run(ms(4000));
        let known = net.nodes[newcomer].overlay.known_peer_count();
        assert_eq!(known, NODES + 1, "the newcomer's table, on seed {seed}");
    }
}

#[test]
fn a_node_whose_line_turns_slow_does_not_take_itself_for_cut_off() {
    let mut net = large_ring(15);
    let (before, stranger) = (Vec::from_iter((0..20).map(|index| net.peer(index))), net.peer(100).id());
    net.paths = Box::new(|from, to| Some(flat(from, to)? + ms(if from < 20 { 500 } else { 0 })));
    for _ in 0..80 {
        net.run(ms(100));
        assert!(net.nodes[..20].iter().all(|node| node.overlay.is_watching(stranger, net.now)));
    }
    assert_eq!(Vec::from_iter((0..20).map(|index| net.peer(index))), before);
}

#[test]
fn many_deaths_are_told_in_few_packets_and_stir_only_their_neighbours() {
    let mut net = large_ring(16);
    let (herald, teller) = (NODES - 1, net.peer(NODES - 2));
    let deaths = (0..900).map(|index| net.peer(index));
    let deaths = deaths.map(|it| News::Dead {
        id: it.id(),
        incarnation: it.incarnation,
        departed: false,
        has_left: None,
    });
    let spread = Spread { salt: 1, digits: 0, must: true, news: codec::Shared::new(deaths.collect()) };
    net.nodes[..900].iter_mut().for_each(|node| node.is_up = false);
    let from = Sender::new(teller.contact, teller.boot);
    net.with(herald, |ring, cx| ring.handle_message(cx, &from, OverlayMessage::Spread(1, spread)));
    net.run_until(secs(20), tables_are_right);
    let mean = |figure: fn(&super::net::Process) -> usize| {
        net.nodes[900..].iter().map(figure).sum::<usize>() / (NODES - 900)
    };
    // In messages of one datagram they take 15.
    assert!(mean(|it| it.spreads_heard) <= 12, "{}", mean(|it| it.spreads_heard));
    assert!(mean(|it| it.losses) < 60, "{}", mean(|it| it.losses));
}

#[test]
fn the_late_answer_of_a_node_that_is_held_dead_calls_forth_few_questions() {
    let mut net = large_ring(17);
    let swamped = net.peer(0);
    net.nodes[0].is_up = false;
    net.run(secs(10));
    let from = Sender::new(swamped.contact, swamped.boot);
    net.with(1, |ring, cx| {
        cx.links.note_heard_directly(&from, cx.now);
        let echo = ring.chord.echoes.at(Time(1));
        ring.handle_message(cx, &from, OverlayMessage::Pong(echo, swamped.clone(), Role::Member));
        let sent = &cx.outbox[&(swamped.contact, false)];
        assert!(matches!(sent[..], [Message::Overlay(OverlayMessage::Correct { .. })]), "{sent:?}");
    });
    let asked = [1500, 1000].map(|wait| {
        net.run(ms(wait));
        net.with(1, |_, _| {});
        net.nodes[1].overlay.unlisted_in_reach(&net.nodes[1].cx)
    });
    assert_eq!(asked, [vec![swamped.contact], vec![]]);
}
