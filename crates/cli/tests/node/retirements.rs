//! Retiring a key undoes none of its revocations.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use ringkeep_core::reserved_key;
use ringkeep_json::{Blob, Check};
use ringkeep_net::{Authority, Decree, Identity, Invitation, Ledger, Notice};
use serde_json::json;

use crate::harness::{Place, Process};
use crate::invitations::edit;

pub const GATEWAY: u16 = 4;

#[test]
fn a_retirement_keeps_a_revocation_that_arrived_during_its_walk() {
    revoke_just_before(b"GET /v1/check");
}

#[test]
fn a_retirement_keeps_a_revocation_that_arrived_after_it_was_signed() {
    revoke_just_before(b"POST /v1/announce");
}

fn revoke_just_before(request: &'static [u8]) {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok(&format!("authority add --data node0 --out second {}", place.at(0)));
    let old = place.ok("authority id --data node0");
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!(
        "authority retire {} --data second --node http://{}",
        old.trim(),
        relay.local_addr().unwrap()
    );
    let mut revoke = Some(place.command(&format!("revoke invitation invite --data node0 {}", place.at(0))));
    let node_addr = place.at(0).replace("--node http://", "");
    std::thread::spawn(move || {
        for mut client in relay.incoming().flatten() {
            let (mut node, mut bytes) = (TcpStream::connect(&node_addr).unwrap(), [0; 4096]);
            let (mut replies, mut back) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut replies, &mut back));
            while let Ok(len @ 1..) = client.read(&mut bytes) {
                if let Some(mut revoke) = revoke.take_if(|_| bytes.starts_with(request)) {
                    assert!(revoke.output().unwrap().status.success());
                }
                node.write_all(&bytes[..len]).unwrap();
            }
            let _ = node.shutdown(Shutdown::Both);
        }
    });
    place.ok(&line);
    let notices = Identity::load(&place.path("node0/node.key")).unwrap().notices().to_vec();
    assert!(notices.iter().any(|notice| matches!(notice.decree(), Some(Decree::RevokeInvitation(_)))));
}

fn count_decrees(place: &Place, node: u16, is_it: fn(Decree) -> bool) -> usize {
    let identity = Identity::load(&place.path(&format!("node{node}/node.key"))).unwrap();
    identity.notices().iter().filter(|notice| notice.decree().is_some_and(is_it)).count()
}

pub fn has_decree(place: &Place, node: u16, is_it: fn(Decree) -> bool) -> bool {
    count_decrees(place, node, is_it) > 0
}

/// Gives a stopped node revocations that the ring has not stored, as when their command failed.
fn plant_revocations(place: &Place, node: u16, count: usize) {
    let authority = Authority::load(&place.path("node0").join(Authority::FILE)).unwrap();
    let revocation =
        |n| authority.sign_decree(Decree::RevokeInvitation(format!("{n:016x}").parse().unwrap()));
    edit(place, &format!("node{node}/node.key"), |key| {
        key["ledger"]["notices"].as_array_mut().unwrap().extend((0..count).map(|n| json!(revocation(n))));
    });
}

/// Restarts the ring as if gossip had brought those notices to none of its nodes.
pub fn unhear(place: &Place, ring: &mut Vec<Process>, is_unheard: fn(Decree) -> bool) {
    ring.iter_mut().for_each(|node| assert!(node.terminate().success()));
    for node in 0..ring.len() {
        edit(place, &format!("node{node}/node.key"), |key| {
            let mut notices: Vec<Notice> = serde_json::from_value(key["ledger"]["notices"].take()).unwrap();
            notices.retain(|notice| !notice.decree().is_some_and(is_unheard));
            key["ledger"]["notices"] = json!(notices);
        });
    }
    *ring = place.ring(ring.len() as u16);
}

pub fn start_gateway(place: &Place) -> Process {
    let gateway = place.spawn(&format!("{} --gateway", place.node_line(GATEWAY, GATEWAY)), "gateway");
    place.until("the gateway is ready", || place.status(GATEWAY).is_some_and(|status| status.ready));
    gateway
}

fn notices_of(place: &Place, node: u16) -> Vec<Notice> {
    Identity::load(&place.path(&format!("node{node}/node.key"))).unwrap().notices().to_vec()
}

/// Restarts the ring with a gateway that can learn the `hidden` notices only by reading the log, which it does not keep.
/// They must cancel out of the members' digest, so that gossip never brings them.
fn hide_from_gateway(place: &Place, ring: &mut Vec<Process>, mut heard: Vec<Notice>, hidden: &[Notice]) {
    ring.iter_mut().for_each(|node| assert!(node.terminate().success()));
    heard.retain(|notice| !hidden.contains(notice));
    for node in (0..ring.len() as u16).chain([GATEWAY]) {
        let notices = json!([&heard[..], if node == GATEWAY { &[] } else { hidden }].concat());
        edit(place, &format!("node{node}/node.key"), |key| key["ledger"]["notices"] = notices);
    }
    *ring = place.ring(ring.len() as u16);
    ring.push(start_gateway(place));
    place.ok(&format!("check --wait 60 {}", place.at(GATEWAY)));
    assert!(notices_of(place, GATEWAY) == heard);
}

/// The latest four of the founder's notices whose digests cancel out.
fn four_that_cancel(place: &Place, notices: &[Notice]) -> [Notice; 4] {
    let ring = Authority::load(&place.path("node0").join(Authority::FILE)).unwrap().ring();
    let digests = Vec::from_iter(notices.iter().map(|notice| {
        let mut ledger = Ledger::new(ring);
        ledger.insert(notice.clone()).unwrap();
        ledger.digest()
    }));
    let mut pairs = (0..notices.len()).rev().flat_map(|a| (a + 1..notices.len()).map(move |b| (a, b)));
    let mut seen = HashMap::new();
    let four =
        pairs.find_map(|(a, b)| seen.insert(digests[a] ^ digests[b], (a, b)).map(|(c, d)| [a, b, c, d]));
    four.unwrap().map(|index| notices[index].clone())
}

/// Adds a key, and returns a line that retires the founder's with it.
pub fn add_second_key(place: &Place) -> String {
    place.ok(&format!("authority add --data node0 --out second {}", place.at(0)));
    format!("authority retire {} --data second {}", place.ok("authority id --data node0").trim(), place.at(0))
}

fn has_revocation(place: &Place, node: u16) -> bool {
    has_decree(place, node, |it| matches!(it, Decree::RevokeInvitation(_)))
}

/// The last node is killed, as if just after it alone had heard a revocation. Also returns a line that retires its signer.
fn ring_that_missed_a_revocation(nodes: u16) -> (Place, Vec<Process>, String) {
    let (place, last) = (Place::founded(3), nodes - 1);
    let mut ring = place.ring(nodes);
    let retire = add_second_key(&place);
    place.until("the last has the key", || {
        has_decree(&place, last, |it| matches!(it, Decree::AddAuthority(_)))
    });
    ring.pop();
    plant_revocations(&place, last, 1);
    (place, ring, retire)
}

#[track_caller]
fn assert_revocation_spreads(place: &Place, from: u16) {
    place.until("it spreads or is dropped", || has_revocation(place, 0) || !has_revocation(place, from));
    assert!(has_revocation(place, 0), "the revocation was dropped");
}

#[test]
fn a_retirement_waits_for_a_silent_node_that_may_hold_a_revocation() {
    let (place, _ring, retire) = ring_that_missed_a_revocation(3);
    place.until("the others serve every range", || {
        let report = place.run(&format!("check --json {}", place.at(0))).stdout;
        serde_json::from_slice::<Check>(&report).is_ok_and(|check| check.no_quorum.is_empty())
    });
    let early = place.run(&retire);
    let _back = place.node(2);
    assert_revocation_spreads(&place, 2);
    assert!(String::from_utf8_lossy(&early.stderr).contains("don't answer"), "{early:?}");
    place.settle(0..3);
    place.ok(&retire);
    assert!(has_revocation(&place, 0));
}

#[test]
fn a_retirement_waits_for_the_notices_of_a_node_that_has_just_come_back() {
    let (place, _ring, retire) = ring_that_missed_a_revocation(3);
    // Two nodes that each lack something are slow to mend it.
    place.ok(&format!("authority add --data node0 --out third {}", place.at(0)));
    let _back = place.node(2);
    place.until("the key is retired", || place.run(&retire).status.success());
    assert_revocation_spreads(&place, 2);
}

#[test]
fn a_retirement_keeps_the_revocations_that_only_a_forgotten_node_has_heard() {
    // More than a page of them.
    const EARLIER: usize = 3000;
    let place = Place::founded(3);
    plant_revocations(&place, 0, EARLIER);
    let mut ring = place.ring(4);
    assert!(start_gateway(&place).terminate().success());
    let retire = add_second_key(&place);
    place.ok(&format!("revoke invitation invite --keep-unseen --data node0 {}", place.at(3)));
    ring.pop();
    place.settle(0..3);
    place.until("it has spread", || count_decrees(&place, 0, Decree::is_revocation) == EARLIER + 1);
    let mut revocations = notices_of(&place, 0);
    revocations.retain(|notice| notice.decree().is_some_and(Decree::is_revocation));
    hide_from_gateway(&place, &mut ring, notices_of(&place, 0), &four_that_cancel(&place, &revocations));
    place.ok(&retire.replace(&place.at(0), &place.at(GATEWAY)));
    assert_eq!(count_decrees(&place, GATEWAY, Decree::is_revocation), EARLIER + 1);
}

/// As an upgraded ring is that has never required a version.
pub fn founded_with_no_log(replicas: u8) -> Place {
    let place = Place::founded(replicas);
    edit(&place, "node0/node.key", |key| key["ledger"]["notices"].as_array_mut().unwrap().truncate(1));
    let state = place.read("node0/state.json").replace(r#""format": 5"#, r#""format": 2"#);
    std::fs::write(place.path("node0/state.json"), state).unwrap();
    assert!(!has_decree(&place, 0, |it| matches!(it, Decree::RequireRelease(_))));
    place
}

#[test]
fn in_a_ring_that_requires_no_version_a_revocation_is_stored_and_a_retirement_names_the_step() {
    let place = founded_with_no_log(7);
    let mut ring = place.ring(7);
    let retire = add_second_key(&place);
    place.ok(&format!("revoke invitation invite --data node0 {}", place.at(6)));
    ring.pop();
    place.settle(0..6);
    place.fails(&retire, "require-version 0.4.1");
    assert!(!has_decree(&place, 0, |it| matches!(it, Decree::RequireRelease(_))));
    place.ok(&format!("require-version 0.4.1 --data node0 {}", place.at(0)));
    place.ok(&retire);
    assert!(has_revocation(&place, 0));
}

#[test]
fn a_revocation_fails_after_a_retirement_that_no_node_in_reach_has_heard() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    assert!(start_gateway(&place).terminate().success());
    place.ok(&add_second_key(&place));
    // Every node has the revocation already, or spreading it would bring the retirement out.
    let authority = Authority::load(&place.path("node0").join(Authority::FILE)).unwrap();
    let invitation = Invitation::load(&place.path("invite")).unwrap().id();
    let revocation = authority.sign_decree(Decree::RevokeInvitation(invitation));
    let mut heard = notices_of(&place, 0);
    let retirement = std::mem::replace(heard.last_mut().unwrap(), revocation);
    assert_eq!(retirement.decree(), Some(Decree::RetireAuthority(authority.id())));
    hide_from_gateway(&place, &mut ring, heard, &[retirement.clone(), retirement]);
    place.fails(&format!("revoke invitation invite --data node0 {}", place.at(GATEWAY)), "was retired");
}

#[test]
fn without_a_quorum_a_revocation_spreads_and_fails_and_a_retirement_waits() {
    let place = Place::founded(5);
    let start = |n| place.spawn(&format!("{} --deadline 3s", place.node_line(n, n)), &format!("node{n}"));
    let mut ring: Vec<_> = (0..5).map(start).collect();
    place.settle(0..5);
    let retire = add_second_key(&place);
    place.ok("invite --data node0 --out stolen");
    ring.truncate(2);
    let revoke = format!("revoke invitation stolen --shut-out-nodes --now --data node0 {}", place.at(0));
    place.fails(&revoke, "is not stored in the ring");
    place.until("the other has both", || count_decrees(&place, 1, Decree::is_revocation) == 2);

    place.fails(&retire, "--now");
    place.fails(&format!("{retire} --now"), "run `ringkeep recover` first");
    assert!(!has_decree(&place, 0, |it| matches!(it, Decree::RetireAuthority(_))));
    ring.extend([2, 3, 4].map(start));
    place.settle(0..5);
    place.ok(&retire);
    assert_eq!(count_decrees(&place, 0, Decree::is_revocation), 2);
    assert!(has_decree(&place, 0, |it| matches!(it, Decree::RetireAuthority(_))));
}

#[test]
fn clients_neither_see_nor_change_the_stored_revocations() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let (records, retire) = (place.load(0, 20), add_second_key(&place));
    let totals = || {
        let check: Check =
            serde_json::from_str(&place.ok(&format!("check --json --wait 60 {}", place.at(1)))).unwrap();
        (check.keys, check.bytes)
    };
    let before = totals();
    place.ok(&format!("revoke invitation invite --data node0 {}", place.at(0)));
    assert_eq!((totals(), &place.records(1)), (before, &records));

    let key = Blob(reserved_key(0));
    for (verb, body) in [
        ("get", json!({"keys": [key]})),
        ("put", json!({"records": [{"key": key, "value": ""}]})),
        ("delete", json!({"records": [{"key": key}]})),
    ] {
        let reply = place.exchange(1, &format!("POST /v1/batch/{verb}"), &body.to_string());
        assert!(reply.contains("key_length"), "{reply}");
        let path = format!("{} /v1/keys/{}%00", verb.to_uppercase(), "%FF".repeat(key.0.len() - 1));
        assert!(place.exchange(1, &path, "").contains("key_length"));
    }

    unhear(&place, &mut ring, Decree::is_revocation);
    assert_eq!((totals(), &place.records(2)), (before, &records));
    place.ok(&retire);
    assert!(has_revocation(&place, 0));
}

#[test]
fn a_retirement_does_not_wait_for_a_lost_node() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok("invite --data node0 --out stolen");
    let thief = place.spawn(&place.node_line(3, 3).replace("--invite invite", "--invite stolen"), "node3");
    place.settle(0..4);
    let signer = format!("--data node0 {}", place.at(0));
    let retirements = ["second", "third"].map(|key| {
        place.ok(&format!("authority add --out {key} {signer}"));
        format!("authority retire {} {signer}", place.ok(&format!("authority id --data {key}")).trim())
    });
    // Killed first, so that it can't leave in good order.
    drop(thief);
    place.settle(0..3);
    place.ok(&format!("revoke invitation stolen --shut-out-nodes --now {signer}"));

    retirements.iter().for_each(|retire| drop(place.ok(retire)));
}
