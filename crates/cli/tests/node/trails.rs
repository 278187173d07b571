//! When a ring begins to keep trails.

use ringkeep_json::Ring;
use ringkeep_net::Identity;

use crate::harness::Place;

fn ring(place: &Place) -> Ring {
    serde_json::from_str(&place.ok(&format!("ring --json {}", place.at(0)))).unwrap()
}

#[test]
fn a_new_rings_first_roster_keeps_trails() {
    let place = Place::founded(3);
    let _founder = place.node(0);
    place.until("it is up", || place.status(0).is_some_and(|status| !status.ranges.is_empty()));
    let status = place.status(0).unwrap();
    assert_eq!((status.ranges[0].epoch, status.trails), (1, Some(true)));
    assert!(place.read("node0/state.json").contains(r#""format": 4"#));
}

#[test]
fn an_upgraded_ring_keeps_trails_once_it_is_told_to_and_not_before() {
    let place = Place::unpacked("format-2");
    let (_founder, at) = (place.ring(1), place.at(0));
    place.ok(&format!("revoke invitation invite --data node0 {at}"));
    place.ok(&format!("put gone 1 {at}"));
    place.ok(&format!("delete gone {at}"));
    let before = ring(&place);
    assert_eq!((before.trails, before.ranges_without_trails), (false, 1));
    assert!(place.ok(&format!("ring {at}")).contains("require-version 0.4.0"));
    assert_eq!(Identity::load(&place.path("node0/node.key")).unwrap().release_min(), None);
    assert!(place.read("node0/state.json").contains(r#""format": 2"#));

    place.ok(&format!("require-version 0.4.0 --data node0 {at}"));
    place.until("it keeps trails", || ring(&place).trails);
    place.ok(&format!("put gone 1 {at}"));
    place.ok(&format!("delete gone {at}"));
    let after = ring(&place);
    assert_eq!((after.keys, after.bytes), (before.keys, before.bytes));
    assert_eq!(place.export(0), place.read("export.jsonl"));
    assert!(place.read("node0/state.json").contains(r#""format": 3"#));
}
