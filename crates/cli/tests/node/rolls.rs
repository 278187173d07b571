//! A revoked invitation keeps the nodes that are seen, and makes no more.

use crate::harness::Place;
use crate::retirements::{GATEWAY, start_gateway};

#[test]
fn a_revoked_invitation_keeps_its_members_and_an_idle_gateway_and_an_unseen_node_only_if_told_to() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let records = place.load(0, 20);
    // Admitted, and then forgotten by every node.
    let mut sleeper = place.node(3);
    place.settle(0..4);
    let id = place.status(3).unwrap().id.0;
    assert!(sleeper.terminate().success());
    place.settle(0..3);
    ring.iter_mut().for_each(|node| assert!(node.terminate().success()));
    let _ring = place.ring(3);
    let _gateway = start_gateway(&place);

    let revoke = format!("revoke invitation invite --data node0 {}", place.at(2));
    place.ok(&revoke);
    let _back = place.node(3);
    let advice = format!("--keep {id}");
    let is_refused = || place.status(3).is_some_and(|it| it.problems.concat().contains(&advice));
    place.until("it says what to do", is_refused);
    place.settle(0..3);
    assert_eq!(place.http_status(3, "/v1/keys/key1"), 503);
    assert_eq!(place.records(GATEWAY), records);

    place.ok(&format!("{revoke} {advice}"));
    place.settle(0..4);
    assert_eq!(place.records(3), records);
}
