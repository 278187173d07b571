//! Values for one stranger after another, as an import sends them.

use super::link::{Link, MBIT};
use super::net::Net;
use crate::flow::Seconds;
use crate::wire::Lane;

const PEERS: usize = 3000;
const BUNDLES_A_STEP: usize = 4;
const BUNDLE_LEN: usize = 20_000;

fn crowd(uplink: Link) -> Net {
    let round_trip = |peer: usize| [0.02, 0.09, 0.15, 0.3][peer % 4] + 0.001 * (peer % 17) as f64;
    Net::new(uplink, 0.005, &Vec::from_iter((0..PEERS).map(round_trip)))
}

/// Keeps a tenth of a second on order. Returns the share of the uplink's rate that arrived, and of pieces that were lost.
fn feed(net: &mut Net, seconds: Seconds) -> [f64; 2] {
    let (began, lost) = (net.now, net.sender.pieces_lost());
    net.waits.clear();
    while net.now < began + seconds {
        let room =
            (net.sender.rate(Lane::Requests, net.now) / 10).saturating_sub(net.sender.unsent(Lane::Requests));
        for _ in 0..(room as usize).div_ceil(BUNDLE_LEN).min(BUNDLES_A_STEP) {
            let peer = net.rng.usize(..PEERS);
            net.send(peer, Lane::Requests, BUNDLE_LEN);
        }
        net.step();
    }
    let arrived = net.peers.iter().flat_map(|peer| &peer.got).filter(|(at, _)| *at > began).count();
    let bytes = (arrived * BUNDLE_LEN) as f64;
    [bytes / seconds / net.uplink.rate, (net.sender.pieces_lost() - lost) as f64 * 1200.0 / bytes]
}

#[test]
fn values_for_strangers_fill_the_uplink_and_do_not_flood_it() {
    let mut misses = Vec::new();
    for (mbit, buffer) in [(4.0, 1.0), (50.0, 0.5), (50.0, 0.01), (200.0, 0.1), (200.0, 0.01)] {
        let mut net = crowd(Link::new(mbit, buffer));
        feed(&mut net, 8.0);
        let ([filled, lost], wait) = (feed(&mut net, 8.0), net.wait_at(0.99));
        let figures =
            format!("{mbit} Mbit/s, {buffer} s: filled {filled:.2}, lost {lost:.3}, wait {wait:.3}");
        println!("{figures}");
        misses.extend((filled < 0.65 || lost > 0.1 || wait > 0.1).then_some(figures));
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
fn near_peers_that_die_or_are_jammed_do_not_slow_the_rest() {
    let mut net = crowd(Link::new(50.0, 0.5));
    feed(&mut net, 5.0);
    for (nth, peer) in net.peers.iter_mut().step_by(4 * 17).enumerate() {
        match nth % 3 {
            0 => peer.is_dead = true,
            1 => peer.downlink = Link::new(1.0, 1.0),
            _ => {}
        }
    }
    net.uplink.rate = 100.0 * MBIT;
    feed(&mut net, 5.0);
    let [filled, _] = feed(&mut net, 5.0);
    assert!(filled > 0.65, "{filled}");
}
