use std::fs;
use std::time::Duration;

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
    let place = Place::founded(1);
    let _founder = place.ring(1);
    place.ok("invite --data node0 --out expired --expires 1s");
    std::thread::sleep(Duration::from_secs(2));
    place.fails(&place.node_line(1, 1).replace("--invite invite", "--invite expired"), "has expired");

    let mut member = place.node(1);
    place.settle(0..2);
    assert!(member.terminate().success());
    let _member = place.spawn(&place.node_line(1, 1).replace("--invite invite", "--invite expired"), "node1");
    place.settle(0..2);
}

#[test]
fn a_ring_with_one_copy_can_be_raised_to_survive_a_lost_node() {
    let place = Place::founded(1);
    let mut ring = place.ring(3);
    let records = place.load(0, 200);
    place.ok(&format!("raise-replicas 3 --data node0 {}", place.at(0)));
    place.settle(0..3);
    drop(ring.remove(0));
    assert_eq!(place.records(1), records);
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
    let lapsed = place.spawn(&gateway, "lapsed");
    place.until("the gateway is refused", || place.read("lapsed.log").contains("this node was revoked"));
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
