//! A founder whose folder goes back to just after `init`.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Place, Process, signal};

fn founder_put_back(replicas: u8) -> (Place, Vec<Process>) {
    let place = Place::founded(replicas);
    let first_day = ["node0/state.json", "node0/node.key"].map(|name| (name, place.read(name)));
    if replicas == 1 {
        let _lone = place.ring(1);
        place.ok(&format!("raise-replicas 3 --data node0 {}", place.at(0)));
    }
    let mut ring = place.ring(3);
    place.load(0, 50);
    drop(ring.remove(0));
    fs::remove_dir_all(place.path("node0/store")).unwrap();
    first_day.into_iter().for_each(|(name, text)| fs::write(place.path(name), text).unwrap());
    (place, ring)
}

#[test]
fn it_joins_the_archive_of_its_seeds() {
    let (place, _ring) = founder_put_back(1);
    let ours = place.status(1).unwrap();
    let _founder = place.spawn(&format!("{} --join {}", place.node_line(0, 0), ours.addr), "node0");
    place.until("it has a lineage", || place.status(0).is_some_and(|status| status.lineage.is_some()));
    assert_eq!(place.status(0).unwrap().lineage, ours.lineage);
}

#[test]
fn one_whose_seeds_are_dead_says_that_it_waits_for_them() {
    let place = Place::founded(1);
    let _founder = place.spawn(&place.node_line(0, 1), "node0");
    place.until("it is up", || place.status(1).is_some_and(|status| !status.ranges.is_empty()));
    for command in ["status", "check"] {
        let said = String::from_utf8(place.run(&format!("{command} {}", place.at(1))).stdout).unwrap();
        assert!(said.contains("was given --join") && !said.contains("three hosts"), "{said}");
    }
}

#[test]
fn with_no_seeds_it_stops_serving_once_it_meets_the_first_archive() {
    let (place, _ring) = founder_put_back(1);
    let _founder = place.spawn(place.node_line(0, 0).split(" --join").next().unwrap(), "node0");
    place.until("it meets the ring", || {
        place.status(0).is_some_and(|status| status.problems.concat().contains("it belongs to archive"))
    });
    assert_eq!(place.http_status(0, "/v1/keys/key0"), 503);
}

fn await_refusal_to_found(place: &Place) {
    place.until("the founder has two newcomers, and names the step", || {
        place.status(0).is_some_and(|status| {
            status.successors.len() >= 2 && status.problems.concat().contains("`ringkeep found --data ")
        })
    });
    // Founding takes well under a second.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!((place.status(0).unwrap().lineage, place.http_status(0, "/v1/keys/key0")), (None, 503));
}

/// It sees just what it saw on its first day. So do the newcomers, whose invitation names no archive.
#[test]
fn a_founder_out_of_reach_founds_no_second_archive_with_newcomers() {
    let (place, ring) = founder_put_back(3);
    ring.iter().for_each(|node| signal(node.pid(), Signal::STOP));
    let _second_ring = [0, 3, 4].map(|node| place.node(node));
    await_refusal_to_found(&place);

    ring.iter().for_each(|node| signal(node.pid(), Signal::CONT));
    place.settle(0..5);
    assert_eq!([0, 3, 4].map(|node| place.http_status(node, "/v1/keys/key0")), [200; 3]);
}

#[test]
fn one_that_has_no_permit_goes_on_after_the_step_that_it_names() {
    let (place, ring) = founder_put_back(3);
    drop(ring);
    let _ring = [0, 3, 4].map(|node| place.node(node));
    await_refusal_to_found(&place);
    let check = String::from_utf8(place.run(&format!("check {}", place.at(3))).stdout).unwrap();
    assert!(check.contains("the founder goes on"), "{check}");

    place.ok("found --data node0");
    place.settle([0, 3, 4]);
    assert_eq!(place.status(0).unwrap().problems, [""; 0]);
    place.fails("found --data node0", "belongs to an archive already");
}

#[test]
fn a_founder_that_restarts_before_it_has_three_hosts_needs_no_step() {
    let place = Place::founded(3);
    let early = [0, 1].map(|node| place.node(node));
    place.until("two have met", || place.status(0).is_some_and(|status| status.known_peers > 1));
    drop(early);
    place.ring(3);
}

#[test]
fn a_founder_whose_store_is_lost_or_damaged_before_it_has_three_hosts_founds_its_ring() {
    let harms: [fn(&Place) -> std::io::Result<()>; 2] = [
        |place| fs::remove_dir_all(place.path("node0/store")),
        |place| fs::remove_file(place.path("node0/store/witness")),
    ];
    for harm in harms {
        let place = Place::founded(3);
        let early = [0, 1].map(|node| place.node(node));
        place.until("two have met", || place.status(0).is_some_and(|status| status.known_peers > 1));
        drop(early);
        harm(&place).unwrap();
        let _ring = place.ring(3);
        assert_eq!(place.load(0, 10), place.records(2));
    }
}
