//! When a ring begins to keep trails, and passes the switch.

use ringkeep_json::Ring;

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
    assert!(place.read("node0/state.json").contains(r#""format": 5"#));
}

#[test]
fn an_upgraded_ring_keeps_trails_unasked_and_passes_the_switch_only_when_told_to() {
    let place = Place::unpacked("format-2");
    let (founder, at) = (place.ring(1), place.at(0));
    let before = ring(&place);
    place.until("it keeps trails", || ring(&place).trails);
    place.ok(&format!("put gone 1 {at}"));
    place.ok(&format!("delete gone {at}"));
    let after = ring(&place);
    assert_eq!((after.keys, after.bytes), (before.keys, before.bytes));
    assert_eq!(place.export(0), place.read("export.jsonl"));
    assert!(place.read("node0/state.json").contains(r#""format": 3"#));

    let awaits_switch =
        || place.ok(&format!("status {at}")).contains("a revoked invitation makes no new node");
    assert!(awaits_switch());
    assert!(
        place.ok(&format!("revoke invitation invite --data node0 {at}")).contains("Run this again after")
    );
    place.ok(&format!("require-version 0.5.0 --data node0 {at}"));
    assert!(!awaits_switch() && place.read("node0/state.json").contains(r#""format": 4"#));
    drop(founder);
    let founder = place.ring(1);
    assert!(!awaits_switch() && place.read("node0/state.json").contains(r#""format": 4"#));

    place.ok(&format!("require-version 0.5.1 --data node0 {at}"));
    drop(founder);
    let _founder = place.ring(1);
    assert!(!place.ok(&format!("status {at}")).contains("require-version"));
    assert!(place.read("node0/state.json").contains(r#""format": 5"#));
}
