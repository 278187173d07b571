use std::fs;
use std::time::Duration;

use ringkeep_client::{Client, Request};
use ringkeep_core::Release;
use ringkeep_json::{Blob, Order};
use ringkeep_net::{Authority, Decree};

use crate::harness::Place;

#[test]
fn a_revoked_node_hands_over_and_a_revoked_invitation_admits_nobody() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let records = place.load(0, 200);
    let signer = format!("--data node0 {}", place.at(0));
    place.ok(&format!("revoke node {:?} --wait 60s {signer}", place.status(3).unwrap().id.0));
    assert!(ring[3].wait().success());

    place.ok(&format!("revoke invitation invite {signer}"));
    place.fails(&place.node_line(4, 4), "revoked");
    place.settle(0..3);
    assert_eq!(place.records(1), records);
}

#[test]
fn a_vandal_is_named_with_its_invitation_and_stopped_in_one_step() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.load(0, 200);
    let told = place.ok("invite --data node0 --out bob");
    let invitation = told.split([' ', ',']).nth(2).unwrap();
    let gateway = |slot| place.node_line(slot, slot).replace("--invite invite", "--gateway --invite bob");
    let [(vandal, _first), (accomplice, mut second)] = [3, 4].map(|slot| {
        let process = place.spawn(&gateway(slot), &format!("node{slot}"));
        place.until("it has joined", || place.status(slot).is_some_and(|status| status.ready));
        (place.status(slot).unwrap().id.0, process)
    });
    place.ok(&format!("delete --prefix key1 --yes {}", place.at(3)));
    let summary = place.ok(&format!("ring {}", place.at(0)));
    assert!(summary.contains(&format!("invitation {invitation}: 0 puts, 111 deletes")), "{summary}");

    let told = place.ok(&format!("revoke node {vandal:?} --with-invitation --data node0 {}", place.at(0)));
    assert!(told.contains(&accomplice.to_string()), "{told}");
    second.wait();
    place.fails(&gateway(5), "revoked");
    place.settle(0..3);
}

#[test]
fn a_writer_that_has_gone_is_named_with_its_invitation_through_a_node_that_never_met_it() {
    let place = Place::founded(1);
    let _ring = place.ring(1);
    let start_gateway = |slot| {
        let process =
            place.spawn(&format!("{} --gateway", place.node_line(slot, slot)), &format!("node{slot}"));
        place.until("it has joined", || place.run(&format!("put k v {}", place.at(slot))).status.success());
        process
    };
    drop(start_gateway(1));
    let _own = start_gateway(2);
    let ring: ringkeep_json::Ring =
        serde_json::from_str(&place.ok(&format!("ring --json {}", place.at(2)))).unwrap();
    let [one, other] = &ring.top_writers[..] else { panic!("{ring:?}") };
    assert!(one.invitation.is_some() && one.invitation == other.invitation, "{ring:?}");
}

#[test]
fn revoking_what_never_existed_is_an_error() {
    let place = Place::founded(1);
    let _ring = place.ring(1);
    let signer = format!("--data node0 {}", place.at(0));
    for what in ["invitation 0123456789abcdef", "node 0123456789abcdef0123456789abcdef"] {
        place.fails(&format!("revoke {what} {signer}"), "is not known");
        place.ok(&format!("revoke {what} --unseen --wait 60s {signer}"));
        place.ok(&format!("revoke {what} --wait 60s {signer}"));
    }
    let told = place.ok("invite --data node0 --out unused");
    let told = place.ok(&format!("revoke invitation {} {signer}", told.split([' ', ',']).nth(2).unwrap()));
    assert!(told.contains("No node or gateway is known"), "{told}");
}

#[test]
fn an_invitations_nodes_are_shut_out_only_once_others_have_their_ranges() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let records = place.load(0, 200);
    fs::rename(place.path("invite"), place.path("stolen")).unwrap();
    let shut_out = |wait: &str, slot| {
        format!("revoke invitation stolen --shut-out-nodes --wait {wait} --data node0 {}", place.at(slot))
    };
    // Two of the three nodes came with it, and have nowhere to put their ranges.
    place.fails(&shut_out("2s", 0), "no node is shut out yet");
    place.fails(&shut_out("60s", 1), "name another with --node");
    assert_eq!(place.records(0), records);

    place.ok("invite --data node0 --out invite");
    let _newcomers = [place.node(3), place.node(4)];
    place.ok(&shut_out("60s", 0));
    assert!(ring[1].wait().success() && ring[2].wait().success());
    place.settle([0, 3, 4]);
    assert_eq!(place.records(3), records);
}

#[test]
fn an_expired_invitation_admits_nobody_and_a_member_does_not_need_it() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    place.ok("invite --data node0 --out expired --expires 1s");
    std::thread::sleep(Duration::from_secs(2));
    place.fails(&place.node_line(3, 3).replace("--invite invite", "--invite expired"), "has expired");

    let mut member = place.node(3);
    place.settle(0..4);
    assert!(member.terminate().success());
    let _member = place.spawn(&place.node_line(3, 3).replace("--invite invite", "--invite expired"), "node3");
    place.settle(0..4);
}

#[test]
fn a_ring_that_is_raised_to_five_copies_survives_two_lost_nodes() {
    let place = Place::founded(3);
    let mut ring = place.ring(5);
    let records = place.load(0, 200);
    place.ok(&format!("raise-replicas 5 --data node0 {}", place.at(0)));
    place.settle(0..5);
    ring.drain(..2);
    assert_eq!(place.records(2), records);
}

#[test]
fn a_replacement_key_governs_the_ring_and_the_retired_one_does_not() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let at = place.at(0);
    place.ok("authority backup --data node0 --out backup");
    place.ok(&format!("authority add --data backup --out second {at}"));
    let old = place.ok("authority id --data node0");
    place.fails(&format!("authority retire {old} --data node0 {at}"), "cannot retire itself");
    place.fails(&format!("authority retire {} --data second {at}", "ab".repeat(32)), "no key of this ring");
    place.ok("invite --data node0 --out unused");
    let gateway =
        format!("{} --gateway", place.node_line(4, 4).replace("--invite invite", "--invite unused"));
    let mut outsider = place.spawn(&gateway, "node4");
    place.until("the gateway has joined", || place.status(4).is_some_and(|status| status.ready));
    assert!(outsider.terminate().success());
    let told = place.ok(&format!("authority retire {old} --data second {at}"));
    assert!(told.contains("  2 in the ring") && told.contains("  1 in the ring"), "{told}");
    assert!(told.contains("the founder's own"), "{told}");
    let lapsed = place.spawn(&gateway, "lapsed");
    place.until("the gateway is refused", || place.read("lapsed.log").contains("this node was revoked"));
    let told = String::from_utf8(place.run(&format!("status {}", place.at(4))).stdout).unwrap();
    assert!(told.contains("was revoked") && !told.contains("reach"), "{told}");
    drop(lapsed);
    place.ok(&format!("authority retire {old} --keep unused --data second {at}"));
    let told = place.ok(&format!("authority retire {old} --data second {at}"));
    assert!(told.contains("  0 in the ring"), "what an earlier retirement kept is listed: {told}");
    let _outsider = place.spawn(&gateway, "node4");
    place.until("the gateway is back", || place.run(&format!("put k v {}", place.at(4))).status.success());
    place.fails(&format!("raise-replicas 4 --data backup {at}"), "authority");
    place.fails(&place.node_line(3, 3), "revoked");

    place.ok("invite --data second --out invite");
    let _newcomer = place.node(3);
    place.ok(&format!("raise-replicas 4 --data second {at}"));
    place.until("every node holds every range", || {
        (0..4).all(|slot| place.status(slot).is_some_and(|status| status.ranges.len() == 4))
    });
    place.settle(0..4);
    place.fails(&format!("raise-replicas 3 --data second {at}"), "cannot be lowered");
}

/// As the command of a later version would.
fn announce(place: &Place, decree: Decree) {
    let authority = Authority::load(&place.path("node0").join(Authority::FILE)).unwrap();
    let notice = authority.sign_decree(decree);
    let order = Order { order: Blob(serde_json::to_vec(&notice).unwrap().into()), now: false };
    let address = place.at(0).rsplit([' ', '/']).next().unwrap().parse().unwrap();
    let announce =
        async { Client::at(address, None).unwrap().send(&Request::post("/v1/announce", &order)).await };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(announce).unwrap();
}

#[test]
fn a_node_that_a_later_switch_shuts_out_serves_nothing_and_keeps_its_records() {
    let place = Place::founded(1);
    let founder = place.ring(1);
    let records = place.load(0, 20);
    let unaware = place.read("node0/node.key");
    announce(&place, Decree::ShutOutBefore("255.0.0".parse().unwrap()));
    let is_stopped = || {
        let says_so = place.status(0).is_some_and(|it| it.problems.concat().contains("serves nothing until"));
        says_so && ["GET", "PUT"].map(|verb| place.send(0, &format!("{verb} /v1/keys/key2"), "")) == [503; 2]
    };
    place.until("it has stopped", || is_stopped() && place.read("node0/node.key") != unaware);
    drop(founder);
    let founder = place.node(0);
    place.until("it stays so", is_stopped);

    // To an upgraded node, the notice means nothing.
    drop(founder);
    std::fs::write(place.path("node0/node.key"), unaware).unwrap();
    let _founder = place.ring(1);
    assert_eq!(place.records(0), records);
}

#[test]
fn a_node_below_the_required_version_says_so_and_keeps_what_no_other_can_take() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let (records, signer) = (place.load(0, 20), format!("--data node0 {}", place.at(0)));
    place.fails(&format!("require-version 255.0.0 {signer}"), "can't require a later one");
    place.ok(&format!("require-version {} {signer}", Release::CURRENT));

    announce(&place, Decree::RequireRelease("255.0.0".parse().unwrap()));
    place.until("every node is closed", || {
        (0..3).flat_map(|slot| place.status(slot)).all(|status| {
            !status.takes_ranges && status.problems.iter().any(|it| it.contains("requires Ringkeep 255.0.0"))
        })
    });
    assert_eq!(place.load(1, 20), records);
}
