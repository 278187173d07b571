use crate::harness::Place;

#[test]
fn a_revoked_node_hands_over_and_a_revoked_invitation_admits_nobody() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let records = place.load(0, 200);
    let signer = format!("--data node0 {}", place.at(0));
    place.ok(&format!("revoke node {} --wait 60s {signer}", place.status(3).unwrap().id.0));
    assert!(ring[3].wait().success());

    place.ok(&format!("revoke invitation invite {signer}"));
    place.fails(&place.node_line(4, 4), "revoked");
    place.settle(0..3);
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
    place.ok(&format!("authority retire {old} --data second {at}"));
    place.fails(&format!("raise-replicas 4 --data backup {at}"), "authority");

    place.ok("invite --data second --out invite");
    let _newcomer = place.node(3);
    place.ok(&format!("raise-replicas 4 --data second {at}"));
    place.until("every node holds every range", || {
        (0..4).all(|slot| place.status(slot).is_some_and(|status| status.ranges.len() == 4))
    });
    place.settle(0..4);
    place.fails(&format!("raise-replicas 3 --data second {at}"), "cannot be lowered");
}
