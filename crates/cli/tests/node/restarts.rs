use std::fs;

use rustix::process::Signal;

use crate::harness::{Place, signal};

#[test]
fn killing_every_node_loses_nothing() {
    let place = Place::founded(3);
    let ring = place.ring(4);
    let records = place.load(1, 2000);
    drop(ring);
    let _ring = place.ring(4);
    assert_eq!(place.records(2), records);
}

#[test]
fn a_node_comes_back_at_a_new_address_after_its_seed_has_left() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let records = place.load(1, 200);
    place.ok(&format!("leave {}", place.at(0)));
    assert!(ring[0].wait().success());
    let code = place.spawn(&place.node_line(0, 0), "left").wait().code().unwrap();
    assert!(code != 0 && place.read("left.log").contains("has left the ring"));
    let unit = include_str!("../../../../packaging/ringkeep.service");
    assert!(unit.contains(&format!("\nSuccessExitStatus={code}\n")), "systemd would start it again");

    let id = place.status(3).unwrap().id;
    assert!(ring[3].terminate().success());
    ring[3] = place.spawn(&place.node_line(3, 5), "moved");
    place.settle([1, 2, 5]);
    assert_eq!(place.status(5).unwrap().id, id);
    assert_eq!(place.records(5), records);
}

#[test]
fn the_scrub_finds_a_flipped_byte_and_the_founder_repairs_itself() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let records = place.load(1, 1000);
    let before = place.status(0).unwrap();
    place.flip_a_stored_byte(0);
    place.settle(0..3);
    let after = place.status(0).unwrap();
    assert!(after.problems.iter().any(|problem| problem.contains("damaged")), "{:?}", after.problems);
    assert_eq!(after.lineage, before.lineage);
    assert_eq!(place.records(0), records);
}

#[test]
fn a_store_that_was_damaged_twice_goes_by_itself_but_not_if_it_may_hold_last_copies() {
    let kept = std::thread::scope(|scope| {
        [(false, false), (true, false), (false, true), (true, true)]
            .map(|(before, after)| scope.spawn(move || is_earlier_store_kept(before, after)))
            .map(|it| it.join().unwrap())
    });
    assert_eq!(kept, [false, false, true, true]);
}

/// The first store has every record, and the second is ruined. The ring may be recovered from nothing before and after.
fn is_earlier_store_kept(is_recovered_before: bool, is_recovered: bool) -> bool {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let earlier = place.path("node0/store.damaged.1");
    let mut lose_stores = |count: u16, keeps_first: bool| {
        (0..count).for_each(|node| assert!(ring[usize::from(node)].terminate().success()));
        for node in 0..count {
            let store = place.path(&format!("node{node}/store"));
            if node == 0 && keeps_first {
                std::fs::rename(store, &earlier)
            } else {
                std::fs::remove_dir_all(store)
            }
            .unwrap();
        }
        (0..count).for_each(|node| ring[usize::from(node)] = place.node(node));
        if count == 3 {
            place.until("they have met", || {
                (0..3).all(|node| place.status(node).is_some_and(|it| it.successors.len() >= 2))
            });
            place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(0)));
        }
        place.settle(0..3);
    };
    if is_recovered_before {
        lose_stores(3, false);
    }
    let records = place.load(1, 200);
    place.settle(0..3);
    let began = std::time::Instant::now();
    lose_stores(if is_recovered { 3 } else { 1 }, true);
    // A node looks once a minute.
    std::thread::sleep(std::time::Duration::from_secs(50).saturating_sub(began.elapsed()));
    let is_told = || place.status(0).unwrap().problems.concat().contains("is repaired, but keeps");
    place.until("it has looked", || !earlier.exists() || is_told());
    assert_eq!(place.records(0), if is_recovered { Vec::new() } else { records });
    earlier.exists()
}

#[test]
fn a_node_that_has_lost_time_no_longer_makes_a_quorum_with_a_laggard() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    place.ok(&format!("put key old {}", place.at(0)));
    drop(ring.pop());
    place.ok(&format!("put key new {}", place.at(0)));
    drop(ring.remove(0));
    place.lose_time(&ring[0], "node1");
    place.until("it runs again", || place.status(1).is_some());
    let _laggard = place.node(2);
    place.until("the two have met", || place.status(2).is_some_and(|status| status.ready));
    assert_eq!(place.run(&format!("get key --timeout 3 {}", place.at(1))).status.code(), Some(2));
    let _founder = place.node(0);
    place.settle(0..3);
    assert_eq!(place.ok(&format!("get key {}", place.at(2))).trim(), "new");
}

#[test]
fn requests_that_reach_a_node_that_has_lost_time_are_served_by_its_new_run() {
    let place = Place::founded(3);
    let ring = place.ring(4);
    place.lose_time(&ring[1], "node1");
    for _ in 0..20 {
        assert_eq!(place.http_status(1, "/v1/keys/absent"), 404);
    }
}

#[test]
fn a_bare_majority_serves_on_after_a_pause() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    drop(ring.pop());
    place.until("two serve", || place.run(&format!("put key kept {}", place.at(0))).status.success());
    signal(ring[1].pid(), Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(5));
    signal(ring[1].pid(), Signal::CONT);
    assert_eq!(place.http_status(1, "/v1/keys/key"), 200);
    assert!(!place.read("node1.log").contains("has lost time"));
}

#[test]
fn a_founder_that_lost_its_store_does_not_found_again() {
    let place = Place::founded(1);
    let ring = place.ring(1);
    place.ok(&format!("put key value {}", place.at(0)));
    drop(ring);
    fs::remove_dir_all(place.path("node0/store")).unwrap();
    let _founder = place.spawn(&format!("{} --deadline 1s", place.node_line(0, 0)), "node0");
    place.until("it runs", || place.status(0).is_some());
    assert_eq!(place.run(&format!("get key {}", place.at(0))).status.code(), Some(2));
}

#[test]
fn a_founder_whose_first_day_is_copied_over_its_folder_keeps_its_store() {
    let place = Place::founded(3);
    let first_day = place.read("node0/state.json");
    let ring = place.ring(3);
    let records = place.load(0, 300);
    let epochs =
        || place.status(0).map(|status| Vec::from_iter(status.ranges.iter().map(|range| range.epoch)));
    drop(ring);
    fs::write(place.path("node0/state.json"), first_day).unwrap();
    let founder = place.node(0);
    place.until("it runs", || epochs().is_some());
    assert!(!epochs().unwrap().contains(&1));
    drop(founder);
    let _ring = place.ring(3);
    assert_eq!(place.records(0), records);
}

#[test]
fn a_gateway_serves_every_key_and_holds_none() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let _gateway = place.spawn(&format!("{} --gateway", place.node_line(3, 3)), "gateway");
    place.until("the gateway is ready", || place.status(3).is_some_and(|status| status.ready));
    let records = place.load(3, 50);
    assert_eq!(place.records(0), records);
    assert!(place.status(3).unwrap().ranges.is_empty());
}

#[test]
fn a_new_node_looks_its_candidate_ids_up_even_before_the_ring_has_three_hosts() {
    let place = Place::founded(3);
    let _founder = place.node(0);
    let _second = place.spawn(&format!("{} --log debug", place.node_line(1, 1)), "node1");
    place.until("it has joined", || place.status(1).is_some_and(|status| !status.successors.is_empty()));
    // So small a ring is asked for three.
    assert!(place.read("node1.log").contains("looked up 3 of 32"));
}

#[test]
fn a_node_that_reaches_no_quorum_is_not_ready() {
    let place = Place::founded(3);
    let ring = place.ring(3);
    assert_eq!(place.http_status(0, "/readyz"), 200);
    ring[1..].iter().for_each(|node| signal(node.pid(), Signal::STOP));
    place.until("it is not ready", || place.http_status(0, "/readyz") == 503);
    assert_eq!(place.http_status(0, "/readyz?local=true"), 200);
    signal(ring[1].pid(), Signal::CONT);
    place.until("it is ready", || place.http_status(0, "/readyz") == 200);
}

#[test]
fn a_node_for_a_container_idles_once_it_has_left_and_after_a_reboot() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let line = format!("{} --idle-after-leaving", place.node_line(3, 3));
    let mut leaver = place.spawn(&line, "first");
    place.settle(0..4);
    place.ok(&format!("leave {}", place.at(3)));
    place.until("it idles", || place.read("first.log").contains("waits to be stopped"));
    assert!(leaver.terminate().success());
    let mut rebooted = place.spawn(&line, "second");
    place.until("it idles again", || place.read("second.log").contains("waits to be stopped"));
    assert!(rebooted.terminate().success());
}

#[test]
fn an_emptied_node_rejoins_at_a_new_address_after_its_seed_has_left() {
    let place = Place::founded(3);
    let mut ring = place.ring(5);
    let records = place.load(1, 200);
    place.ok(&format!("leave {}", place.at(0)));
    assert!(ring[0].wait().success());
    place.settle(1..5);
    assert!(ring[4].terminate().success());
    fs::remove_dir_all(place.path("node4/store")).unwrap();
    ring[4] = place.spawn(&place.node_line(4, 6), "moved");
    place.settle([1, 2, 3, 6]);
    assert_eq!(place.records(6), records);
}

#[test]
fn a_member_that_finds_nobody_says_that_its_seeds_are_silent() {
    let place = Place::founded(3);
    drop(place.ring(3));
    fs::remove_dir_all(place.path("node2/store")).unwrap();
    let _alone = place.node(2);
    let says_so = |problem: &String| problem.contains("no seed answers");
    place.until("it says so", || place.status(2).is_some_and(|it| it.problems.iter().any(says_so)));
}
