//! Data folders that earlier versions left. `fixtures/make-folder.sh` made them; their keys are for tests only.

use crate::harness::Place;

#[test]
fn a_folder_of_disk_format_1_keeps_its_records_versions_and_notices() {
    check_fixture("format-1");
}

#[test]
fn a_folder_of_disk_format_2_keeps_its_records_versions_and_notices() {
    check_fixture("format-2");
}

#[test]
fn a_killed_ring_of_0_4_1_keeps_its_records_versions_sets_and_notices() {
    let place = Place::unpacked("ring-of-0.4.1");
    let parse = |export: String| -> Vec<serde_json::Value> {
        export.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let records = parse(place.read("export.jsonl"));
    assert_eq!(records.len(), 302);
    drop(place.ring(4));
    let mut ring = place.ring(4);
    assert_eq!(parse(place.ok(&format!("export {}", place.at(0)))), records);
    place.fails(&place.node_line(4, 4).replace("--invite invite", "--invite revoked"), "revoked");

    ring.push(place.node(4));
    place.settle(0..5);
    drop(ring.remove(0));
    assert_eq!(parse(place.ok(&format!("export {}", place.at(4)))), records);
    assert_eq!(place.ok(&format!("get --json key2 {}", place.at(4))), place.read("key2.json"));
    assert!(place.exchange(4, "PATCH /v1/keys/counter", r#"{"increment": 1}"#).contains(r#""value":42"#));
    assert!(place.exchange(4, "PATCH /v1/keys/set", r#"{"add": ["c"]}"#).contains(r#""count":3"#));
}

fn check_fixture(name: &str) {
    let place = Place::unpacked(name);
    // The second start is on whatever the first made of the folder.
    drop(place.ring(1));
    let _founder = place.ring(1);
    let (at, export) = (place.at(0), place.read("export.jsonl"));
    assert_eq!(export.lines().count(), 301);
    assert_eq!(place.export(0), export);
    assert_eq!(place.ok(&format!("get --json key2 {at}")), place.read("key2.json"));
    assert_eq!(place.run(&format!("get key1 {at}")).status.code(), Some(1));
    assert_eq!(place.status(0).unwrap().problems, [""; 0]);

    place.fails(&place.node_line(1, 1).replace("--invite invite", "--invite revoked"), "revoked");
    place.ok(&format!("raise-replicas 3 --data node0 {at}"));
    let _newcomers = [1, 2].map(|node| place.node(node));
    place.settle(0..3);
    assert_eq!(place.export(1), export);
}
