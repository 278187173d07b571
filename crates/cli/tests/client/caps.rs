//! A volunteer's caps, on real rings.

use std::time::Instant;

use serde_json::Value;

use crate::ring::Ring;
use crate::shell::{records, sorted, wait_until};

fn status(ring: &Ring, member: usize) -> Value {
    ring.shell.run(&format!("status --json --node {}", ring.http(member))).exits(0).json()
}

/// Records that no compression shortens.
fn noise(count: usize) -> String {
    let record = |number| {
        let digits: String = std::iter::repeat_with(fastrand::alphanumeric).take(398).collect();
        format!("{{\"key\":\"k{number}\",\"value\":{{\"base64\":\"//{digits}\"}}}}\n")
    };
    (0..count).map(record).collect()
}

fn owned_bytes(ring: &Ring, member: usize) -> f64 {
    let ranges = status(ring, member)["ranges"].take();
    let owned = ranges.as_array().unwrap().iter().filter(|range| range["owning"] == true);
    owned.map(|range| range["bytes"].as_f64().unwrap()).sum()
}

#[test]
fn an_export_draws_no_more_from_an_owner_than_its_upload_cap() {
    let mut ring = Ring::start(3);
    ring.add(&["--max-upload", "0.8"]);
    ring.settle();
    let input = noise(7000);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();
    let owned = owned_bytes(&ring, 3);

    let began = Instant::now();
    assert_eq!(sorted(&ring.shell.run("export").exits(0).text()), sorted(&input));
    // A slow machine can only make this truer.
    let allowed = 100_000.0 * began.elapsed().as_secs_f64() + 80_000.0;
    assert!(owned <= allowed, "{owned} bytes were sent where {allowed} were allowed");
}

#[test]
fn owners_with_an_upload_cap_compress_the_pages_of_an_export() {
    let mut ring = Ring::start(3);
    ring.add(&["--max-upload", "80"]);
    ring.settle();
    let input = records("k", 20_000);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();
    let sent = || -> f64 {
        let metrics = ringkeep_load::http::get_text(ring.http(3).parse().unwrap(), "/metrics").unwrap();
        let kinds = metrics.lines().filter(|line| line.starts_with("ringkeep_message_sent_bytes_total"));
        kinds.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    let (owned, before) = (owned_bytes(&ring, 3), sent());
    assert_eq!(sorted(&ring.shell.run("export").exits(0).text()), sorted(&input));
    let (cost, upkeep) = (sent() - before, 30_000.0);
    assert!(cost < owned / 3.0 + upkeep, "{owned} bytes of text took {cost}");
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
