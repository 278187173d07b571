//! A volunteer's caps, on real rings.

use std::io::{Write, read_to_string};
use std::net::TcpStream;
use std::time::Instant;

use serde_json::Value;

use crate::ring::Ring;
use crate::shell::{records, sorted, wait_until};

fn status(ring: &Ring, member: usize) -> Value {
    ring.shell.run(&format!("status --json --node {}", ring.http(member))).exits(0).json()
}

#[test]
fn an_export_draws_no_more_from_the_holders_than_their_upload_caps() {
    let mut ring = Ring::start_with(3, &["--max-upload", "0.8"]);
    let input = records("k", 20_000);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();
    let ranges = status(&ring, 0)["ranges"].take();
    let held: f64 = ranges.as_array().unwrap().iter().map(|range| range["bytes"].as_f64().unwrap()).sum();
    // Through a member, that member's own copy would cross no line.
    ring.add(&["--gateway"]);
    wait_until("the gateway was ready", || {
        ring.shell.run(&format!("status --json --node {}", ring.http(3))).text().contains(r#""ready":true"#)
    });

    let (began, export) = (Instant::now(), format!("export --node {}", ring.http(3)));
    assert_eq!(sorted(&ring.shell.run(&export).exits(0).text()), sorted(&input));
    // A slow machine can only make this truer.
    let allowed = 3.0 * (100_000.0 * began.elapsed().as_secs_f64() + 80_000.0);
    assert!(1e6 < held && held <= allowed, "{held} bytes were sent where {allowed} were allowed");
}

/// A node samples its counters, so the first change may still be from before the call.
fn bytes_sent_by_now(ring: &Ring, member: usize) -> f64 {
    for _ in 0..2 {
        let stale = bytes_sent(ring, member);
        wait_until("the node counted again", || bytes_sent(ring, member) > stale);
    }
    bytes_sent(ring, member)
}

/// Its own messages. What it passes on for others keeps to no cap, which is a known issue.
fn bytes_sent(ring: &Ring, member: usize) -> f64 {
    let mut port = TcpStream::connect(ring.http(member).to_string().trim_start_matches("http://")).unwrap();
    port.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    let metrics = read_to_string(port).unwrap();
    let kinds = metrics
        .lines()
        .filter_map(|line| line.strip_prefix("ringkeep_message_sent_bytes_total")?.split_once(' '));
    kinds.filter(|(kind, _)| !kind.contains("relay")).map(|(_, len)| len.parse::<f64>().unwrap()).sum()
}

/// The others judge by their own lines what it could send for them.
#[test]
fn an_export_draws_no_more_than_its_upload_cap_from_the_one_holder_that_has_one() {
    let mut ring = Ring::start(3);
    ring.add(&["--max-upload", "0.8"]);
    ring.settle();
    let input = records("k", 40_000);
    ring.shell.run_with_input("import", &input).exits(0);
    ring.settle();

    let (before, began) = (bytes_sent_by_now(&ring, 3), Instant::now());
    assert_eq!(sorted(&ring.shell.run("export").exits(0).text()), sorted(&input));
    let (took, sent) = (began.elapsed(), bytes_sent_by_now(&ring, 3) - before);
    let upkeep = 10_000.0 * began.elapsed().as_secs_f64();
    // A page is charged once it has gone, and another owner's may take 1.2 s of this node's cap.
    let allowed = 100_000.0 * (took.as_secs_f64() + 1.2) + 80_000.0 + upkeep;
    assert!(0.0 < sent && sent <= allowed, "{sent} bytes were sent where {allowed} were allowed");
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
