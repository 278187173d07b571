//! The short ways in and out of a lane must do what the usual ways do.

use super::*;
use crate::replica::founding::EmptyStore;
use crate::types::{Contact, Lineage, Request, Response, Ticket, test_peer};
use crate::wire::{Packet, Postmark, Read, RingTime, TimelineName, Transmit};

const LINEAGE: Lineage = Lineage(1);
const NOW: Time = Time(1_000_000);
/// One that the first lane has drawn.
const TAG: u64 = 9;

fn gateway() -> Node {
    let config = Config::new((*test_peer(0, "")).clone(), 3, 0);
    let config = Config { gateway: true, lineage: Some(LINEAGE), ..config };
    let mut node = Node::new(config, Box::new(EmptyStore), NOW).unwrap();
    node.replica.join_archive(&mut node.cx, &mut node.ring, LINEAGE);
    node.cx.ring_clock.take_up(TimelineName(1), node.cx.pace.real_now());
    node.poll_transmits();
    node.open_lanes(2);
    node
}

fn member(number: u8) -> Sender {
    Sender::new(test_peer(number, "").contact, test_peer(number, "").boot)
}

fn report(lineage: Lineage, postmark: Postmark) -> Packet {
    let report = ToEntry::Report(Report::empty(TAG, None));
    Packet { lineage: Some(lineage), messages: vec![Message::Postmark(postmark), report.into()] }
}

#[test]
fn a_sorted_reply_is_screened_as_its_packet_would_be() {
    let (in_time, ahead) = [NOW.0, 60 * NOW.0].map(|time| Postmark::new(Some(RingTime(time)), None)).into();
    for (packet, has_clock_leapt, count) in [
        (report(LINEAGE, in_time), false, 1),
        (report(LINEAGE, in_time), true, 0),
        (report(Lineage(2), in_time), false, 0),
        (report(LINEAGE, ahead.on(Some(TimelineName(30 * NOW.0)))), false, 0),
    ] {
        let [mut usual, mut sorting] = [gateway(), gateway()];
        for node in [&mut usual, &mut sorting].into_iter().filter(|_| has_clock_leapt) {
            node.distrust_clock(NOW, secs(100), secs(100));
        }
        let mut arrivals = Arrivals::default();
        arrivals.push(member(1), packet.clone());
        sorting.handle_arrivals(NOW, arrivals);
        usual.handle_packet(NOW, member(1), packet.clone());
        assert_eq!([&usual, &sorting].map(|node| node.lanes.berths[0].replies), [count; 2], "{packet:?}");
        assert_eq!(usual.poll_transmits(), sorting.poll_transmits());
    }
}

#[test]
fn sorted_replies_reach_their_lane_in_one_piece() {
    let (mut node, mut arrivals) = (gateway(), Arrivals::default());
    (1..=100).for_each(|number| arrivals.push(member(number), report(LINEAGE, Postmark::new(None, None))));
    node.handle_arrivals(NOW, arrivals);
    assert!(matches!(&node.lanes.berths[0].inputs[..], [Input::Replies(replies)] if replies.len() == 100));
}

#[test]
fn only_so_many_replies_wait_for_a_lane_that_is_away() {
    let mut node = gateway();
    (0..2 * REPLIES_MAX).for_each(|_| node.hand_to_entry(&member(1), ToEntry::HubFull { tag: TAG }));
    let inputs = &node.lanes.berths[0].inputs;
    assert!(matches!(&inputs[..], [Input::Replies(replies)] if replies.len() == REPLIES_MAX));
}

/// Has a lane ask each of so many members once.
fn ask(node: &mut Node, count: u16, is_by_shift: bool) {
    let mut lane = node.lanes.berths[0].lane.take().unwrap();
    for number in 1..=count {
        let to = member(number as u8 | 1).contact;
        let to = Contact { addr: (to.addr.ip(), number).into(), ..to };
        lane.cx.send(&to, Read::of_route(TAG, Id(1), false));
    }
    let mut shift = Shift { lane, ring: node.ring.snapshot().into(), queries: Vec::new() };
    if is_by_shift {
        shift.run();
    }
    node.handle_shift(NOW, shift);
}

fn sorted(mut transmits: Vec<Transmit>) -> Vec<Transmit> {
    transmits.sort_by_key(|it| it.to.addr);
    transmits
}

#[test]
fn a_lanes_reads_leave_as_they_would_from_the_outbox_and_never_enter_it() {
    let [mut usual, mut laned] = [gateway(), gateway()];
    ask(&mut usual, 100, false);
    ask(&mut laned, 100, true);
    let queries = laned.poll_queries().unwrap();
    assert_eq!((queries.packet_count(), laned.cx.outbox.len()), (100, 0));
    let shares = (0..6).flat_map(|share| {
        queries.transmits(share, 6).inspect(move |it| assert_eq!(share_of(&it.to, 6), share))
    });
    assert_eq!(sorted(shares.collect()), sorted(usual.poll_transmits()));
    assert_eq!(laned.cx.budget.spending(), usual.cx.budget.spending());
}

#[test]
fn a_lanes_reads_wait_for_a_full_line() {
    let mut node = gateway();
    ask(&mut node, 1000, true);
    let mut sent = node.poll_transmits().len();
    assert!((1..500).contains(&sent), "{sent}");
    for step in 1..200 {
        node.set_time(NOW + ms(step));
        sent += node.poll_transmits().len();
    }
    assert_eq!(sent, 1000);
}

#[test]
fn lanes_that_their_machine_holds_up_keep_only_what_they_have_lately_served() {
    let taken = |is_outrun: bool, served: usize| {
        let mut node = gateway();
        (node.cx.config.requests_max, node.lanes.open_until) = (100, Time::NEVER);
        for number in 0..2 {
            let mut lane = node.lanes.berths[number].lane.take().unwrap();
            lane.entry.stage_outrun(is_outrun);
            lane.cx
                .events
                .extend((0..served / 2).map(|_| Event::Answer(Ticket(0), Ok(Response::Value(None)))));
            node.handle_shift(NOW, Shift { lane, ring: node.ring.snapshot().into(), queries: Vec::new() });
        }
        (0..600).for_each(|key| _ = node.handle_request(NOW, Request::Get { key: key.to_string().into() }));
        node.lanes.clients()
    };
    let counts = [taken(true, 0), taken(true, 300), taken(false, 0)];
    assert_eq!(counts, [100, 300, 600]);
}
