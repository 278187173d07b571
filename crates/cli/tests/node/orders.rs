//! An order takes effect as its command reports, or not at all.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use ringkeep_json::{Blob, Order};
use ringkeep_net::{Authority, Decree};
use serde_json::json;

use crate::harness::{Place, Process};
use crate::invitations::edit;
use crate::retirements::{add_second_key, founded_with_no_log, has_decree, unhear};

/// Cuts those nodes off from the rest, and mends any earlier cut.
pub fn cut(place: &Place, side: &[u16]) {
    cut_and_slow(place, side, 0);
}

fn cut_and_slow(place: &Place, side: &[u16], one_way_ms: u32) {
    let port = |slot: u16| place.base_port + 3 * slot + 2;
    let inside: Vec<_> = side.iter().copied().map(port).collect();
    let outside: Vec<_> = (0..10).map(port).filter(|port| !inside.contains(port)).collect();
    let plan = json!({"watch": true, "slow_percent": 100, "slow_ms": one_way_ms,
        "blocked": [[inside, outside], [outside, inside]]});
    fs::write(place.path("net.new"), plan.to_string()).unwrap();
    fs::rename(place.path("net.new"), place.path("net.json")).unwrap();
    // The nodes look at the file ten times a second.
    std::thread::sleep(Duration::from_millis(500));
}

pub fn ring_to_cut(place: &Place, nodes: u16) -> Vec<Process> {
    cut(place, &[]);
    let start = |index| {
        let mut command = place.command(&place.node_line(index, index));
        let log = File::create(place.path(&format!("node{index}.log"))).unwrap();
        command.env(ringkeep_net::EMULATE_ENV, place.path("net.json")).stderr(log);
        Process::spawn(command)
    };
    let ring = (0..nodes).map(start).collect();
    place.settle(0..nodes);
    ring
}

fn is_retirement(decree: Decree) -> bool {
    matches!(decree, Decree::RetireAuthority(_))
}

#[test]
fn a_stored_retirement_that_nobody_spread_takes_effect_by_itself() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    place.ok(&add_second_key(&place));
    unhear(&place, &mut ring, is_retirement);
    place.until("it is in force", || (0..3).all(|node| has_decree(&place, node, is_retirement)));
}

/// Returns whether the cut came at the right moment, so that the command failed and its retirement was stored.
fn revoke_after_an_interrupted_retirement(heals: bool) -> bool {
    let place = Place::founded(3);
    let _ring = ring_to_cut(&place, 3);
    let retire = add_second_key(&place);
    place.ok("invite --data second --out unused");
    let digests = || Vec::from_iter(place.status(1).unwrap().ranges.into_iter().map(|range| range.digest));
    let quiet = digests();
    cut_and_slow(&place, &[], 200);
    let mut retiring = place.spawn(&retire, "retire");
    place.until("its write is under way", || digests() != quiet);
    cut(&place, &[0]);
    let has_failed = !retiring.wait().success();
    if heals {
        cut(&place, &[]);
        place.settle(0..3);
    }

    let nodes = if heals { 0..3 } else { 1..3 };
    let in_force =
        |is_it: fn(Decree) -> bool| nodes.clone().filter(|node| has_decree(&place, *node, is_it)).count();
    let began = Instant::now();
    while in_force(is_retirement) < nodes.len() && began.elapsed() < Duration::from_secs(20) {
        std::thread::sleep(Duration::from_millis(100));
    }
    let before = in_force(is_retirement);
    place.run(&format!("revoke invitation unused --data second {}", place.at(nodes.start)));
    place.until("the revocation is in force", || in_force(Decree::is_revocation) == nodes.len());
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(in_force(is_retirement), before);
    assert!(before == 0 || before == nodes.len(), "the nodes disagree");
    has_failed && before > 0
}

#[test]
fn a_retirement_that_a_cut_interrupts_is_not_set_off_by_an_order_during_the_cut() {
    assert!((0..3).any(|_| revoke_after_an_interrupted_retirement(false)), "none was interrupted");
}

#[test]
fn a_retirement_that_a_cut_interrupts_is_not_set_off_by_an_order_after_the_cut() {
    assert!((0..3).any(|_| revoke_after_an_interrupted_retirement(true)), "none was interrupted");
}

#[test]
fn two_keys_that_retire_each_other_by_force_on_two_sides_of_a_cut_do_not_split_the_ring() {
    let place = Place::founded(3);
    let _ring = ring_to_cut(&place, 3);
    let retire_first = add_second_key(&place);
    place.until("all know the key", || {
        (0..3).all(|node| has_decree(&place, node, |it| matches!(it, Decree::AddAuthority(_))))
    });
    let second = place.ok("authority id --data second");
    cut(&place, &[0]);
    place.fails(&format!("{retire_first} --now"), "nothing was changed");
    let retire_second = format!("authority retire {} --now --data node0 {}", second.trim(), place.at(1));
    place.until("the side with a quorum takes its order", || place.run(&retire_second).status.success());
    cut(&place, &[]);
    place.settle(0..3);
    let notices =
        |node| place.exchange(node, "GET /v1/notices", "").split_once("\r\n\r\n").unwrap().1.to_owned();
    place.until("they agree", || notices(0) == notices(1) && notices(1) == notices(2));
    place.fails(&format!("{retire_first} --now"), "was retired");
}

/// Both retirements are stored, so no reading of the log could tell a node which key is the rightful one.
#[test]
#[should_panic(expected = "each side has kept another key")]
#[ignore = "slow"]
fn stated_limit_two_keys_that_recover_the_two_sides_of_a_cut_do_not_split_the_ring() {
    let place = Place::founded(3);
    let _ring = ring_to_cut(&place, 6);
    add_second_key(&place);
    place.until("all know the key", || {
        (0..6).all(|node| has_decree(&place, node, |it| matches!(it, Decree::AddAuthority(_))))
    });
    cut(&place, &[0, 1, 2]);
    for (node, key, rival) in [(0, "node0", "second"), (3, "second", "node0")] {
        let (signer, rival) =
            (format!("--data {key} {}", place.at(node)), place.ok(&format!("authority id --data {rival}")));
        place.until("its side has stored the retirement", || {
            place.run(&format!("recover --yes --gone=all {signer}"));
            place.run(&format!("authority retire {} --now {signer}", rival.trim())).status.success()
        });
    }
    cut(&place, &[]);
    let obeys = |node| {
        place.run(&format!("invite --data second --out late{node} {}", place.at(node))).status.success()
    };
    std::thread::sleep(Duration::from_secs(20));
    assert_eq!(obeys(0), obeys(3), "each side has kept another key");
}

#[test]
fn orders_through_two_nodes_that_are_cut_off_together_change_nothing() {
    let place = founded_with_no_log(5);
    let _ring = ring_to_cut(&place, 5);
    let (signer, before) = (format!("--data node0 {}", place.at(0)), place.read("node0/node.key"));
    cut(&place, &[0, 1]);
    for order in ["authority add --out second", "raise-replicas 7", "require-version 0.4.0"] {
        place.fails(&format!("{order} {signer}"), "nothing was changed");
    }
    assert_eq!(place.read("node0/node.key"), before);
    cut(&place, &[]);
    place.settle(0..5);
    place.ok(&format!("authority add --out second {signer}"));
}

#[test]
fn a_version_is_not_required_while_over_a_third_of_the_nodes_are_unseen() {
    let place = founded_with_no_log(5);
    let mut ring = place.ring(5);
    ring.truncate(3);
    let require = format!("require-version 0.4.0 --data node0 {}", place.at(0));
    place.fails(&require, "may be older");
    assert!(!has_decree(&place, 0, |it| matches!(it, Decree::RequireRelease(_))));
    place.ok(&format!("{require} --now"));
    assert!(place.ok(&require.replace("0.4.0", "0.3.0")).contains("already requires 0.4.0"));
}

#[test]
fn a_retired_key_writes_no_invitation() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok(&add_second_key(&place));
    place.ok("authority backup --data node0 --out stick");
    place.fails("invite --data node0 --out late", "was retired");
    place.fails(&format!("invite --data stick --out late {}", place.at(0)), "was retired");
    assert!(!place.path("late").exists());
    assert!(place.ok("invite --data stick --out late").contains("if this key has been retired"));
}

#[test]
fn leave_says_to_keep_a_folder_that_has_an_authority_key() {
    let place = Place::founded(3);
    let mut ring = place.ring(5);
    for (slot, has_key) in [(4, false), (0, true)] {
        let output = place.run(&format!("leave {}", place.at(slot)));
        let is_told = String::from_utf8_lossy(&output.stderr).contains("Keep the data folder");
        assert!(output.status.success() && is_told == has_key, "{output:?}");
        assert!(ring[usize::from(slot)].wait().success());
    }
    assert!(String::from_utf8_lossy(&place.run(&place.node_line(0, 0)).stderr).contains("authority key"));
}

#[test]
fn leave_on_a_node_that_is_shut_out_says_so() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let id = place.status(3).unwrap().id.0;
    ring.pop();
    place.settle(0..3);
    place.ok(&format!("revoke node {id} --now --unseen --data node0 {}", place.at(0)));
    let _back = place.node(3);
    place.until("it knows", || {
        place.status(3).is_some_and(|it| it.problems.iter().any(|problem| problem.contains("is shut out")))
    });
    place.fails(&format!("leave {}", place.at(3)), "is shut out");
}

#[test]
fn of_two_keys_that_retire_each_other_at_once_one_wins_on_every_node() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let one = add_second_key(&place);
    let other =
        format!("authority retire {} --data node0 {}", place.ok("authority id --data second"), place.at(1));
    let [one, other] =
        [place.spawn(&one, "one"), place.spawn(&other, "other")].map(|mut it| it.wait().success());
    assert_ne!(one, other);
    let notices =
        |slot| place.exchange(slot, "GET /v1/notices", "").split_once("\r\n\r\n").unwrap().1.to_owned();
    place.until("all agree", || notices(0) == notices(1) && notices(1) == notices(2));
}

#[test]
fn a_retirement_waits_for_a_notice_that_is_slow_to_spread() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let (retire, founder) =
        (add_second_key(&place), Authority::load(&place.path("node0/authority.key")).unwrap());
    // The others can take it only once they have heard of its signer.
    let third = founder.another();
    assert!(ring[2].terminate().success());
    edit(&place, "node2/node.key", |key| {
        key["ledger"]["notices"]
            .as_array_mut()
            .unwrap()
            .push(json!(third.sign_decree(Decree::RaiseReplicas(3))))
    });
    ring[2] = place.node(2);
    place.settle(0..3);
    let mut retiring = place.spawn(&retire, "retire");
    std::thread::sleep(Duration::from_secs(12));
    assert!(!has_decree(&place, 0, is_retirement));
    let order = Blob(json!(founder.sign_decree(Decree::AddAuthority(third.id()))).to_string().into());
    place.send(0, "POST /v1/announce", &json!(Order { order, now: false }).to_string());
    assert!(retiring.wait().success(), "{}", place.read("retire.log"));
}

#[test]
fn an_order_that_the_node_cannot_save_blames_its_disk() {
    let place = Place::founded(1);
    let _ring = place.ring(1);
    fs::remove_file(place.path("node0/node.key")).unwrap();
    fs::create_dir(place.path("node0/node.key")).unwrap();
    place.fails(
        &format!("revoke invitation invite --data node0 {}", place.at(0)),
        "its disk has not saved it",
    );
}
