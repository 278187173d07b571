//! A lone node, and rings that 0.3.0 stored with one or two copies. `fixtures/make-ring.sh` made those.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::harness::Place;

#[test]
fn two_copies_are_refused() {
    let place = Place::founded(1);
    for line in ["init --data other --replicas 2", "dev --replicas 2", "raise-replicas 2 --data node0"] {
        place.fails(line, "use 3 or more, or 1 for a lone node");
    }
    assert!(!place.path("other").exists());
}

#[test]
fn a_lone_node_admits_members_once_it_is_raised_and_its_records_then_outlive_it() {
    let place = Place::founded(1);
    let founder = place.ring(1);
    let _gateway = place.spawn(&format!("{} --gateway", place.node_line(3, 3)), "gateway");
    place.until("the gateway is ready", || place.status(3).is_some_and(|status| status.ready));
    let alone = place.node_line(1, 1).split(" --join").next().unwrap().to_owned();
    for (seed, log) in [(0, "node0.log"), (3, "gateway.log")] {
        place.fails(&format!("{alone} --join {}", place.status(seed).unwrap().addr), "raise-replicas 3");
        place.until("the seed says so too", || place.read(log).contains("raise-replicas 3"));
    }
    let records = place.load(3, 200);
    drop(founder);
    let founder = place.ring(1);
    assert_eq!(place.records(0), records);

    let raise = format!("raise-replicas 3 --data node0 {}", place.at(0));
    let has_grown = |node: u16| {
        ringkeep_net::Identity::load(&place.path(&format!("node{node}/node.key"))).unwrap().has_grown()
    };
    assert!(place.ok(&raise).contains("Run this again") && !has_grown(0));
    drop(founder);
    let mut ring = vec![place.node(0)];
    place.until("it names the step", || {
        place.status(0).is_some_and(|status| status.problems.concat().contains("let a new one join"))
    });
    ring.extend([1, 2].map(|node| place.node(node)));
    place.settle(0..3);
    for log in ["node1.log", "node2.log"].map(|log| place.read(log)) {
        assert!(!log.contains("once `ringkeep check` passes"), "a newcomer asks for the raise again: {log}");
    }
    assert!(place.ok(&raise).contains("Every range has three copies"));
    place.until("every node has heard", || (0..3).all(has_grown));
    drop(ring.remove(0));
    assert_eq!(place.records(1), records);
}

#[track_caller]
fn assert_has_every_record(place: &Place, slot: u16) {
    let (at, export) = (place.at(slot), place.read("export.jsonl"));
    assert_eq!(export.lines().count(), 199);
    assert_eq!(place.export(slot), export);
    assert_eq!(place.ok(&format!("get --json key2 {at}")), place.read("key2.json"));
}

#[test]
fn a_stored_ring_gets_three_copies_with_no_operator() {
    for (fixture, nodes) in [("one-copy-on-three-hosts", 3), ("two-copies-on-four-hosts", 4)] {
        let place = Place::unpacked(fixture);
        let mut ring = place.ring(nodes);
        assert_eq!(place.status(0).unwrap().replicas, 3);
        drop(ring.remove(0));
        assert_has_every_record(&place, 1);
    }
}

/// One try, through a node that may be down.
fn try_to_put(place: &Place, slot: u16, key: &str) -> std::io::Result<bool> {
    std::thread::sleep(std::time::Duration::from_millis(10));
    let mut stream = std::net::TcpStream::connect(("127.0.0.1", place.base_port + 3 * slot))?;
    write!(stream, "PUT /v1/keys/{key} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{key}", key.len())?;
    Ok(matches!(std::io::read_to_string(stream)?.split(' ').nth(1), Some("201" | "204")))
}

#[test]
fn a_stored_ring_that_is_killed_again_and_again_as_it_gets_its_copies_keeps_every_write() {
    for (fixture, nodes) in [("one-copy-on-three-hosts", 3), ("two-copies-on-four-hosts", 4)] {
        let (place, mut saved) = (Place::unpacked(fixture), Vec::new());
        // The kills fall among the copies and changes of members that the starts begin.
        for (round, life_ms) in [300, 700, 1500, 3000, 5000, 8000].into_iter().enumerate() {
            let ring = Vec::from_iter((0..nodes).map(|node| place.node(node)));
            let is_over = AtomicBool::new(false);
            let write = |slot: u16| {
                let keys = (0..).map(|n| format!("new-{round}-{slot}-{n}"));
                let is_saved = |key: &String| try_to_put(&place, slot, key).unwrap_or(false);
                Vec::from_iter(keys.take_while(|_| !is_over.load(Ordering::Relaxed)).filter(is_saved))
            };
            std::thread::scope(|scope| {
                let writers = Vec::from_iter((0..nodes).map(|slot| scope.spawn(move || write(slot))));
                std::thread::sleep(std::time::Duration::from_millis(life_ms));
                is_over.store(true, Ordering::Relaxed);
                drop(ring);
                saved.extend(writers.into_iter().flat_map(|writer| writer.join().unwrap()));
            });
        }
        let mut ring = place.ring(nodes);
        drop(ring.remove(0));
        let (new, old): (Vec<_>, Vec<_>) =
            place.records(1).into_iter().partition(|line| line.contains("new-"));
        let mut stored = Vec::from_iter(place.read("export.jsonl").lines().map(String::from));
        stored.sort();
        assert_eq!(old, stored);
        assert!(!saved.is_empty(), "no write was taken");
        for key in saved {
            assert!(new.contains(&format!(r#"{{"key":"{key}","value":"{key}"}}"#)), "{key} is lost");
        }
    }
}

#[test]
fn a_stored_ring_of_two_hosts_serves_its_records_and_takes_writes_once_a_third_has_joined() {
    for fixture in ["one-copy-on-two-hosts", "two-copies-on-two-hosts"] {
        let place = Place::unpacked(fixture);
        let mut ring = vec![place.node(0), place.node(1)];
        let names_the_step = |slot| {
            place.status(slot).is_some_and(|it| it.problems.concat().contains("Add nodes on other hosts"))
        };
        place.until("each names the step", || (0..2).all(names_the_step));
        assert_eq!(place.send(0, "PUT /v1/keys/key2", "refused"), 503);
        assert_has_every_record(&place, 0);

        ring.push(place.node(2));
        place.settle(0..3);
        drop(ring.remove(0));
        assert_has_every_record(&place, 2);
        place.ok(&format!("put key2 taken {}", place.at(2)));
    }
}

#[test]
fn the_last_node_of_a_stored_ring_is_a_lone_node_that_can_be_recovered() {
    let place = Place::unpacked("one-copy-on-the-last-host");
    let mut ring = place.ring(1);
    assert_has_every_record(&place, 0);
    assert!(ring[0].terminate().success());
    std::fs::remove_dir_all(place.path("node0/store")).unwrap();
    let _emptied = place.node(0);
    place.until("it is up", || place.status(0).is_some());
    place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(0)));
    place.ok(&format!("put key2 taken {}", place.at(0)));
}

#[test]
fn the_count_is_not_raised_while_an_only_copy_is_away() {
    let place = Place::unpacked("one-copy-on-three-hosts");
    let raise = format!("raise-replicas 3 --data node0 {}", place.at(0));
    let _ring = [0, 1].map(|node| place.node(node));
    place.until("the two have met", || place.status(0).is_some_and(|it| !it.successors.is_empty()));
    place.fails(&raise, "nothing was changed");
    let _last = place.node(2);
    place.settle(0..3);
    place.ok(&raise);
    assert_has_every_record(&place, 2);
}
