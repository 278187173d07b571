mod crowds;
mod household;
mod link;
mod net;
mod other_seeds;
mod upload;

use link::Link;
use net::{CHUNK, Net, STEP, contact, filler};
use ringkeep_core::NodeKey;

use super::*;
use crate::wire::Lane;

/// Marks the figures that `other_seeds` shows to be missed on some seeds.
const MISS: &str = "a flow misses its figure";

#[test]
fn a_copy_fills_any_uplink_and_adds_little_delay() {
    let mut misses = Vec::new();
    for mbit in [1.0, 2.0, 10.0, 50.0] {
        for round_trips in [&[0.025][..], &[0.3], &[0.03, 0.1, 0.16, 0.24, 0.32]] {
            let mut net = Net::new(Link::new(mbit, 2.0), 0.005, round_trips);
            let got: f64 = net.copy(40.0, |_| {}).iter().sum();
            let waits = [0.5, 0.99, 1.0].map(|share| net.wait_at(share));
            let figures = format!("{mbit} Mbit/s, {round_trips:?}: {got:.2} Mbit/s, waits {waits:.3?}");
            println!("{figures}");
            misses.extend((got < 0.75 * mbit || waits[1] > 0.1 || waits[2] > 0.2).then_some(figures));
        }
    }
    assert!(misses.is_empty(), "{MISS}: {misses:#?}");
}

#[test]
fn a_clock_that_is_slewed_does_not_pass_for_a_queue() {
    let mut misses = Vec::new();
    for drift in [-1.0 / 12.0, -0.01, 0.002, 0.01, 1.0 / 12.0] {
        for round_trip in [0.002, 0.05, 0.3] {
            let [mut values, mut copies] =
                [(); 2].map(|()| Net::new(Link::new(10.0, 2.0), 0.005, &[round_trip]));
            (values.drift, copies.drift) = (drift, drift);
            for _ in 0..8 {
                values.send(0, Lane::Requests, 1 << 20);
                values.run(2.0);
            }
            let (in_time, got) = (values.peers[0].got.len(), copies.copy(40.0, |_| {})[0]);
            let wait = copies.wait_at(0.99);
            let figures =
                format!("{drift:.3}, {round_trip}: {in_time} values, {got:.1} Mbit/s, wait {wait:.3}");
            println!("{figures}");
            misses.extend((in_time < 8 || got < 7.5 || wait > 0.08).then_some(figures));
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
fn heavy_random_loss_does_not_throttle_a_copy() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.03, &[0.3]);
    let got = net.copy(30.0, |_| {})[0];
    assert!(got > 7.0, "{MISS}: {got}");
}

#[test]
fn a_radio_that_stalls_is_not_taken_for_a_slow_link() {
    let got = [(2.0, 0.1), (10.0, 0.05), (30.0, 0.03)].map(|stalls| {
        [0.05, 0.3].map(|round_trip| {
            let mut net = Net::new(Link::new(10.0, 0.5), 0.005, &[round_trip]);
            (net.stalls, net.radio) = (stalls, Link::new(30.0, 1.0));
            net.copy(40.0, |_| {})[0]
        })
    });
    assert!(got.as_flattened().iter().all(|got| *got > 6.0), "{MISS}: {got:.1?}");
}

#[test]
fn jitter_that_keeps_pieces_in_order_is_not_taken_for_a_queue() {
    let got = [0.01, 0.02, 0.035].map(|jitter| {
        [0.05, 0.3].map(|round_trip| {
            let mut net = Net::new(Link::new(10.0, 0.5), 0.005, &[round_trip]);
            (net.ordered_jitter, net.stalls, net.radio) = (jitter, (1.0, 0.05), Link::new(100.0, 1.0));
            net.copy(40.0, |_| {})[0]
        })
    });
    assert!(got.as_flattened().iter().all(|got| *got > 7.0), "{MISS}: {got:.1?}");
}

#[test]
fn a_value_is_not_slowed_by_what_copies_met_at_crowded_receivers() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.005, &[0.05, 0.2]);
    (net.peers[0].downlink, net.peers[1].downlink) = (Link::new(0.8, 1.0), Link::new(1.3, 1.0));
    net.copy(15.0, |_| {});
    net.add_peer(0.2);
    let began = net.now;
    net.send(2, Lane::Requests, 64 << 10);
    net.run(2.0);
    assert!(net.peers[2].got[0].0 < began + 0.25, "{}", net.peers[2].got[0].0 - began);
}

#[test]
fn a_slow_uplink_is_remembered_between_values() {
    let mut net = Net::new(Link::new(2.0, 2.0), 0.005, &[0.1, 0.2, 0.3]);
    for round in 0..9 {
        if round == 4 {
            net.waits.clear();
        }
        net.send(round % 3, Lane::Requests, 1 << 20);
        net.run(20.0);
    }
    assert!(net.wait_at(1.0) < 0.1, "{}", net.wait_at(1.0));
}

#[test]
fn a_sender_whose_timer_fires_late_keeps_its_rate() {
    let got = [0.01, 0.03, 0.06].map(|starvation| {
        let mut net = Net::new(Link::new(10.0, 0.5), 0.005, &[0.03]);
        net.starvation = starvation;
        net.copy(30.0, |_| {})[0]
    });
    assert!(got.iter().all(|got| *got > 5.0), "{got:.1?}");
}

#[test]
fn a_buffer_too_short_to_show_a_delay_is_not_flooded() {
    let mut net = Net::new(Link::new(2.0, 0.012), 0.0, &[0.05]);
    let got = net.copy(30.0, |_| {})[0];
    assert!(got > 1.4, "{MISS}: {got}");
    assert!((net.sender.rate(Lane::Bulk, net.now) as f64) < 1.5 * net.uplink.rate, "{MISS}");
}

#[test]
fn a_slow_peer_does_not_slow_the_others() {
    let mut net = Net::new(Link::new(10.0, 1.0), 0.005, &[0.05, 0.2]);
    net.peers[0].downlink = Link::new(1.0, 2.0);
    // The first queue is taken for the uplink's.
    net.copy(12.0, |_| {});
    let mut worst: Seconds = 0.0;
    let got = net.copy(30.0, |net| worst = worst.max(net.peers[0].downlink.free_at - net.now));
    assert!(got[0] > 0.6 && got[1] > 7.5 && worst < 0.1, "{MISS}: {got:?} {worst}");
}

/// Keeps 200 ms in the buffer, as TCP with a large window does.
fn upload(net: &mut Net) {
    while net.uplink.free_at < net.now + 0.2 {
        net.uplink.pass(0, 1500, net.now);
    }
}

#[test]
fn a_rate_that_yielded_is_not_remembered() {
    let mut net = Net::new(Link::new(10.0, 1.0), 0.005, &[0.15]);
    net.copy(5.0, |_| {});
    net.copy(8.0, upload);
    assert!(net.sender.rate(Lane::Bulk, net.now) < 200_000);
    net.peers[0].is_dead = true;
    net.run(10.0);
    assert!(net.sender.rate(Lane::Requests, net.now) > 1_000_000);
}

#[test]
fn a_copy_yields_to_the_household_and_comes_back() {
    let mut net = Net::new(Link::new(10.0, 1.0), 0.005, &[0.15]);
    net.copy(5.0, |_| {});
    let beside = net.copy(10.0, upload)[0];
    net.copy(5.0, |_| {});
    let after = net.copy(5.0, |_| {})[0];
    assert!(beside < 2.0 && after > 7.5, "{MISS}: {beside} {after}");
}

#[test]
fn the_cap_holds_for_copies_and_a_value_passes_them() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.005, &[0.1, 0.2]);
    net.sender = Sender::new(Some(100_000));
    let got: f64 = net.copy(20.0, |_| {}).iter().sum();
    assert!((0.7..0.8).contains(&got), "{got}");
    net.send(0, Lane::Requests, 500_000);
    net.run(0.7);
    assert!(net.peers[0].got.iter().any(|(_, len)| *len == 500_000));
}

#[test]
fn values_for_strangers_leave_one_after_another_at_full_speed() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.005, &[0.1, 0.2, 0.3, 0.3]);
    (0..3).for_each(|peer| net.send(peer, Lane::Requests, 1 << 20));
    net.run(0.5);
    net.send(3, Lane::Requests, 64 << 10);
    net.run(4.0);
    let ends: Vec<Seconds> = net.peers.iter().map(|peer| peer.got[0].0 - 1.0).collect();
    assert!(ends[0] < 1.3 && ends[1] < 2.4 && ends[2] < 3.4 && ends[3] < 0.8, "{ends:?}");
    assert!(net.wait_at(1.0) < 0.08, "{}", net.wait_at(1.0));
    assert_eq!(net.sender.outflows(0.0).count(), 0);
}

#[test]
fn a_lost_piece_seldom_costs_a_value_a_round_trip() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.005, &[0.3]);
    let is_late = |_: &u32| {
        let began = net.now;
        net.send(0, Lane::Requests, 64 << 10);
        net.run(2.0);
        net.peers[0].got.pop().unwrap().0 > began + 0.3
    };
    assert!((0..200).filter(is_late).count() <= 6, "{MISS}");
}

#[test]
fn every_message_arrives_once_under_any_loss() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.2, &[0.02]);
    let mut lens: Vec<usize> = (0..40).map(|_| net.rng.usize(8..20_000)).collect();
    lens.extend([1, 16, 17].map(|pieces| pieces * layout::PIECE_LEN));
    for (len, lane) in lens.iter().zip([Lane::Requests, Lane::Bulk].into_iter().cycle()) {
        net.send(0, lane, *len);
    }
    net.run(29.0);
    let mut got: Vec<usize> = net.peers[0].got.iter().map(|(_, len)| *len).collect();
    got.sort_unstable();
    lens.sort_unstable();
    assert_eq!(got, lens);
}

#[test]
fn a_dead_peer_costs_one_flight_and_is_given_up() {
    let mut net = Net::new(Link::new(10.0, 0.1), 0.0, &[0.1, 0.1]);
    net.peers[0].is_dead = true;
    for _ in 0..2 {
        net.sender.enqueue(contact(0), Lane::Requests, 0, filler(1, 1 << 20), net.now);
    }
    net.send(1, Lane::Requests, 1 << 20);
    net.run(20.0);
    assert!(net.peers[1].got[0].0 < 2.6, "{:?}", net.peers[1].got);
    assert!(net.sender.dropped == 1 && matches!(net.sender.next(net.now, &mut Vec::new()), Next::Wait(None)));
}

#[test]
fn rubbish_pieces_hold_bounded_memory() {
    let (mut receiver, mut rng, mut taken) = (Receiver::default(), fastrand::Rng::with_seed(1), 0);
    for message in 0..5000 {
        let shape = layout::Shape { len: rng.usize(1 << 20..8 << 20) };
        let mut piece = Vec::new();
        layout::Header { message, shape, index: rng.usize(..5000), ..Default::default() }.write(&mut piece);
        piece.resize(piece.len() + layout::PIECE_LEN - rng.usize(..2), 0);
        taken += receiver.take(NodeKey([1; 32]), &piece, 1.0).map_or(0, |_| shape.len);
    }
    assert!((16 << 20..=32 << 20).contains(&taken));
}

/// When the last of several values of 1 MiB has reached one receiver, less the time that its downlink needs for them.
fn time_lost_in_a_crowd(round_trips: &[Seconds], gap: Seconds, buffer: Seconds) -> Seconds {
    let mut nets: Vec<Net> =
        round_trips.iter().map(|it| Net::new(Link::new(10.0, 0.1), 0.005, &[*it])).collect();
    let mut downlink = Link::new(10.0, buffer);
    for step in 0..15_000 {
        for (index, net) in nets.iter_mut().enumerate() {
            if step == (index as f64 * gap / STEP) as usize {
                (0..64).for_each(|_| net.send(0, Lane::Requests, 16_500));
            }
            net.peers[0].downlink = downlink;
            net.step();
            downlink = net.peers[0].downlink;
        }
    }
    let end = |net: &Net| net.peers[0].got.get(63).map_or(99.0, |(at, _)| *at);
    nets.iter().map(end).fold(0.0, f64::max) - 1.0 - 0.96 * nets.len() as f64
}

#[test]
fn values_that_meet_at_one_receiver_keep_its_link_busy() {
    let crowds =
        [&[0.03, 0.03][..], &[0.03, 0.25], &[0.25, 0.03], &[0.15, 0.25], &[0.3, 0.3], &[0.05, 0.15, 0.25]];
    let lost = [(0.0, 0.1), (0.5, 0.1), (0.2, 0.02), (0.2, 1.0)]
        .map(|(gap, buffer)| crowds.map(|crowd| time_lost_in_a_crowd(crowd, gap, buffer)));
    assert!(lost.as_flattened().iter().all(|lost| *lost < 1.5), "{MISS}: {lost:.1?}");
}

#[test]
fn a_value_gets_through_beside_four_copies_to_the_same_peer() {
    let took = [0.03, 0.12, 0.25].map(|round_trip| {
        let mut nets =
            [round_trip, 0.04, 0.13, 0.2, 0.24].map(|it| Net::new(Link::new(10.0, 0.1), 0.005, &[it]));
        let mut downlink = Link::new(10.0, 0.1);
        for step in 0..70_000 {
            for (index, net) in nets.iter_mut().enumerate() {
                if index == 0 && step % 10_000 == 9_999 {
                    (0..64).for_each(|_| net.send(0, Lane::Requests, 16_500));
                } else if index > 0 && net.sender.unsent(Lane::Bulk) == 0 {
                    net.send(0, Lane::Bulk, CHUNK);
                }
                net.peers[0].downlink = downlink;
                net.step();
                downlink = net.peers[0].downlink;
            }
        }
        let ends = nets[0].peers[0].got.iter().skip(63).step_by(64);
        ends.zip(1..).map(|((at, _), round)| at - 1.0 - 10.0 * f64::from(round)).collect::<Vec<_>>()
    });
    assert!(took.iter().all(|took| took.len() == 6 && took.iter().all(|took| *took < 5.0)), "{took:.1?}");
}

#[test]
fn copies_from_six_senders_fill_one_downlink() {
    let shares = [10.0, 50.0].map(|mbit| {
        let mut nets =
            [0.03, 0.05, 0.1, 0.13, 0.16, 0.24].map(|it| Net::new(Link::new(10.0, 0.1), 0.005, &[it]));
        nets.iter_mut().for_each(|net| net.sender = Sender::new(Some(1_000_000)));
        let (mut downlink, seconds) = (Link::new(mbit, 0.1), 450.0 / mbit);
        for _ in 0..(seconds / STEP) as usize {
            for net in &mut nets {
                if net.sender.unsent(Lane::Bulk) == 0 {
                    net.send(0, Lane::Bulk, CHUNK);
                }
                net.peers[0].downlink = downlink;
                net.step();
                downlink = net.peers[0].downlink;
            }
        }
        nets.iter().map(|net| net.peers[0].got.len() * CHUNK).sum::<usize>() as f64 / seconds / downlink.rate
    });
    println!("{shares:.2?}");
    assert!(shares.iter().all(|share| *share > 0.7), "{shares:.2?}");
}

#[test]
fn late_pieces_are_not_taken_for_lost_ones() {
    let mut misses = Vec::new();
    for (share, lateness) in [(0.0, 0.0), (0.1, 0.04), (0.3, 0.04), (0.5, 0.02), (0.05, 0.15)] {
        let figures = [(10.0, 0.03), (10.0, 0.25), (50.0, 0.1)].map(|(mbit, round_trip)| {
            let mut net = Net::new(Link::new(mbit, 0.2), 0.0, &[round_trip]);
            net.late = (share, lateness);
            let slowest = (0..5).map(|_| {
                let began = net.now;
                net.send(0, Lane::Requests, 1 << 20);
                net.run(12.0);
                net.peers[0].got.pop().map_or(99.0, |(at, _)| at - began)
            });
            (slowest.fold(0.0, f64::max), net.copy(20.0, |_| {})[0] / mbit)
        });
        let line = format!("{share} late by {lateness}: {figures:.2?}");
        println!("{line}");
        misses.extend(figures.iter().any(|(took, share)| *took > 1.8 || *share < 0.7).then_some(line));
    }
    assert!(misses.is_empty(), "{MISS}: {misses:#?}");
}

#[test]
fn values_do_not_flood_a_throttled_line() {
    let mut net = Net::new(Link::new(0.128, 0.1), 0.0, &[0.1]);
    (0..20).for_each(|_| net.send(0, Lane::Requests, 20_000));
    net.run(29.0);
    let (got, lost) = (net.peers[0].got.len(), net.sender.pieces_lost());
    assert!(got >= 16 && lost < 400, "{got} arrived, and {lost} pieces were lost");
}

#[test]
fn a_burst_of_losses_is_not_measured_against_a_pause() {
    let mut net = Net::new(Link::new(100.0, 0.1), 0.0, &[0.1]);
    (0..8).for_each(|_| net.send(0, Lane::Requests, 1 << 20));
    net.run(8.0);
    net.uplink = Link::new(10.0, 0.015);
    let slowest = (0..5).map(|_| {
        let began = net.now;
        net.send(0, Lane::Requests, 64 << 10);
        net.run(5.0);
        net.peers[0].got.last().unwrap().0 - began
    });
    let slowest = slowest.fold(0.0, f64::max);
    assert!(slowest < 0.6, "{MISS}: {slowest}");
}
