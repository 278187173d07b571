//! A copy beside a household's TCP upload, behind every kind of queue.

use super::MISS;
use super::link::{Link, MBIT, Management};
use super::net::{CHUNK, Net};
use super::upload::Upload;
use crate::flow::Seconds;
use crate::wire::Lane;

type Kind = (&'static str, fn(f64) -> Link);

const PIE: Kind = ("PIE", |mbit| Link::new(mbit, 0.5).managed_by(Management::pie()));
const CODEL: Kind = ("CoDel", |mbit| Link::new(mbit, 0.5).managed_by(Management::codel()));
const PER_FLOW: Kind = ("FQ-CoDel", |mbit| Link::new(mbit, 0.5).with_queue_per_flow());
const SHORT: Kind = ("20 ms", |mbit| Link::new(mbit, 0.02));
const USUAL: Kind = ("100 ms", |mbit| Link::new(mbit, 0.1));
const DEEP: Kind = ("2 s", |mbit| Link::new(mbit, 2.0));
const POLICER: Kind = ("policer", |mbit| Link::new(mbit, 0.1).policed());
const KINDS: [Kind; 7] = [PIE, CODEL, PER_FLOW, SHORT, USUAL, DEEP, POLICER];

const PEERS: [&[Seconds]; 3] = [&[0.04], &[0.25], &[0.03, 0.1, 0.2]];

/// The share of the uplink that an upload gets, from 10 s after the later of it and a copy has begun.
fn share_of_an_upload(link: Link, round_trip: Seconds, peers: &[Seconds], is_first: bool) -> f64 {
    let mut net = Net::new(link, 0.0, peers);
    if is_first {
        net.upload = Some(Upload::new(round_trip));
        net.run(8.0);
    } else {
        net.copy(8.0, |_| {});
        net.upload = Some(Upload::new(round_trip));
    }
    net.copy(10.0, |_| {});
    let before = net.upload.as_ref().unwrap().delivered;
    net.copy(40.0, |_| {});
    (net.upload.unwrap().delivered - before) / 40.0 / link.rate
}

/// With the copy first and then with the upload first, each for every set of peers.
fn shares(link: Link, round_trip: Seconds) -> [[f64; 3]; 2] {
    [false, true].map(|is_first| PEERS.map(|peers| share_of_an_upload(link, round_trip, peers, is_first)))
}

fn assert_an_upload_keeps(least: f64, (name, link): Kind) {
    let mut misses = Vec::new();
    for mbit in [2.0, 5.0, 20.0] {
        for round_trip in [0.02, 0.04, 0.12] {
            let shares = shares(link(mbit), round_trip);
            let is_missed = shares.as_flattened().iter().any(|share| *share < least);
            misses.extend(is_missed.then(|| format!("{name}, {mbit} Mbit/s, {round_trip} s: {shares:.2?}")));
        }
    }
    assert!(misses.is_empty(), "{MISS}: {misses:#?}");
}

#[test]
pub fn a_household_keeps_half_of_its_uplink_behind_managed_queues() {
    [PIE, CODEL].into_iter().for_each(|kind| assert_an_upload_keeps(0.5, kind));
}

#[test]
fn a_household_keeps_half_of_its_uplink_behind_short_and_deep_queues() {
    [SHORT, USUAL, DEEP].into_iter().for_each(|kind| assert_an_upload_keeps(0.5, kind));
}

/// The router hides the upload from a copy that starts later, and sets half aside for it. It can't quite fill that.
#[test]
pub fn a_household_keeps_the_half_that_a_queue_of_its_own_gives_it() {
    assert_an_upload_keeps(0.45, PER_FLOW);
}

/// As under `ringkeep host`.
#[test]
#[should_panic(expected = "a flow misses its figure")]
fn known_issue_a_household_keeps_half_of_its_uplink_beside_six_nodes() {
    let link = PIE.1(5.0);
    let mut net = Net::new(link, 0.0, &[0.04]);
    let mut others = [0.3, 0.6, 0.9, 1.2, 1.5].map(|lag| (Net::new(link, 0.0, &[0.04]), net.now + lag, 0));
    let mut copy_beside = |net: &mut Net| {
        for (other, begins, ordered) in &mut others {
            if net.now > *begins && *ordered < other.peers[0].got.len() + 2 {
                *ordered += 1;
                other.send(0, Lane::Bulk, CHUNK);
            }
            other.uplink = net.uplink;
            other.step();
            net.uplink = other.uplink;
        }
    };
    net.copy(3.0, &mut copy_beside);
    net.upload = Some(Upload::new(0.04));
    net.copy(40.0, &mut copy_beside);
    let share = net.upload.unwrap().delivered / 40.0 / link.rate;
    assert!(share >= 0.5, "{MISS}: {share:.2}");
}

#[test]
fn a_copy_by_itself_fills_a_link_behind_any_queue() {
    let mut misses = Vec::new();
    for (name, link) in KINDS {
        for link in [2.0, 10.0].map(link) {
            let shares = [0.04, 0.25].map(|round_trip| {
                Net::new(link, 0.005, &[round_trip]).copy(40.0, |_| {})[0] * MBIT / link.rate
            });
            let figures = format!("{} Mbit/s, {name}: {shares:.2?}", link.rate / MBIT);
            println!("{figures}");
            misses.extend(shares.iter().any(|share| *share < 0.7).then_some(figures));
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
#[ignore = "it prints the figures of docs/internals/transport.md"]
fn figures() {
    for (name, link) in KINDS {
        for round_trip in [0.02, 0.04, 0.12, 0.25] {
            let links = [2.0, 5.0, 10.0, 20.0].map(link);
            let alone = links.map(|link| share_of_an_upload(link, round_trip, &[], true));
            let mut all = links.map(|link| shares(link, round_trip)).as_flattened().concat();
            all.sort_by(f64::total_cmp);
            let (median, misses) = (all[all.len() / 2], all.partition_point(|share| *share < 0.5));
            println!(
                "{name}, {round_trip} s: least {:.2}, median {median:.2}, {misses} under half; alone {alone:.2?}",
                all[0]
            );
        }
    }
}
