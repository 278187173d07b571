//! A volunteer's caps, on real rings.

use std::time::Instant;

use serde_json::Value;

use crate::ring::Ring;
use crate::shell::{records, sorted, wait_until};

fn status(ring: &Ring, member: usize) -> Value {
    ring.shell.run(&format!("status --json --node {}", ring.http(member))).exits(0).json()
}

#[test]
fn an_export_draws_no_more_from_an_owner_than_its_upload_cap() {
    let mut ring = Ring::start(3);
    ring.add(&["--max-upload", "0.8"]);
    ring.settle();
    let input = records("k", 20_000);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();
    let ranges = status(&ring, 3)["ranges"].take();
    let owned = ranges.as_array().unwrap().iter().filter(|range| range["owning"] == true);
    let owned: f64 = owned.map(|range| range["bytes"].as_f64().unwrap()).sum();

    let began = Instant::now();
    assert_eq!(sorted(&ring.shell.run("export").exits(0).text()), sorted(&input));
    // A slow machine can only make this truer.
    let allowed = 100_000.0 * began.elapsed().as_secs_f64() + 80_000.0;
    assert!(owned <= allowed, "{owned} bytes were sent where {allowed} were allowed");
}

#[test]
fn a_node_at_its_traffic_cap_hands_its_ranges_over_and_still_serves() {
    let mut ring = Ring::start(3);
    ring.add(&["--max-traffic", "4MB"]);
    ring.settle();
    assert_ne!(status(&ring, 3)["ranges"], serde_json::json!([]));
    let (input, capped) = (records("k", 20_000), format!("--node {}", ring.http(3)));
    ring.shell.run_with_input(&format!("import {capped}"), &input).exits(0);
    wait_until("the node held nothing", || status(&ring, 3)["ranges"] == serde_json::json!([]));
    ring.shell.run(&format!("status {capped}")).exits(0).says("of 4.00 MB allowed").says("--max-traffic");
    assert_eq!(sorted(&ring.shell.run(&format!("export {capped}")).exits(0).text()), sorted(&input));
}
