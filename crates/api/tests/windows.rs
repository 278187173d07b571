//! How much of one client's work runs at once.

#[allow(dead_code, reason = "the other tests' binaries use the rest")]
mod common;

use std::time::{Duration, Instant};

use common::{exchange, start};
use ringkeep_core::{Boot, Failure, Gate, Record, Response, Version, Written};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::sleep;

#[tokio::test]
async fn stuck_keys_fail_no_sound_key_behind_them() {
    let ports = start(&[]);
    let keys = (0..200).map(|n| format!("stuck{n}")).chain((0..100).map(|n| format!("sound{n}")));
    let commands: String = keys.map(|key| format!("SET {key} v\r\n")).collect();
    assert_eq!(exchange(ports.resp, commands).await.matches("+OK").count(), 100);
}

#[tokio::test]
async fn a_pipeline_of_long_puts_begins_only_a_few_at_a_time() {
    let (ports, value, began) = (start(&[]), "x".repeat(30_000), Instant::now());
    let commands: String = (0..100).map(|n| format!("SET stuck{n} {value}\r\n")).collect();
    tokio::spawn(exchange(ports.resp, commands));
    let begun = || ports.archive.lock().unwrap().stuck.len() as u128;
    while begun() <= 9 {
        sleep(Duration::from_millis(10)).await;
    }
    // Nine at first, and nine more each time that those have been stuck for half a second.
    assert!(begun() <= 9 + 9 * (began.elapsed().as_millis() / 500));
}

#[tokio::test]
async fn a_long_write_that_is_stuck_stops_no_later_write() {
    let ports = start(&[]);
    let mut stream = tokio::net::TcpStream::connect(ports.resp).await.unwrap();
    for command in [format!("SET first v\r\nSET stuck {}", "x".repeat(4000)), "SET later v".into()] {
        stream.write_all((command + "\r\n").as_bytes()).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    // The port drops a call at its deadline.
    while ports.archive.lock().unwrap().calls < 2 && !ports.archive.lock().unwrap().stuck[0].is_closed() {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(!ports.archive.lock().unwrap().stuck[0].is_closed());
}

#[tokio::test]
async fn an_overtaken_get_that_never_ends_stops_no_later_command() {
    let ports = start(&[]);
    let mut stream = BufReader::new(tokio::net::TcpStream::connect(ports.resp).await.unwrap());
    let next_call = async || loop {
        if let Some(call) = ports.archive.lock().unwrap().stuck.pop() {
            return call;
        }
        sleep(Duration::from_millis(1)).await;
    };
    let found = |serial| {
        let record = Record::new("stuck".into(), "v".into(), Version { boot: Boot(1), serial });
        Ok(Response::Value(Some(record)))
    };
    let mut calls = Vec::new();
    for _ in 0..3 {
        stream.write_all(b"STRLEN stuck\r\n").await.unwrap();
        calls.push(next_call().await);
    }
    let [first, second, third] = calls.try_into().unwrap();
    second.send(found(1));
    first.send(found(2));
    next_call().await.send(found(2));
    sleep(Duration::from_millis(800)).await;

    stream.write_all(b"PING\r\n").await.unwrap();
    let mut replies = String::new();
    for _ in 0..4 {
        stream.read_line(&mut replies).await.unwrap();
    }
    assert_eq!((&*replies, third.is_closed()), (":1\r\n:1\r\n:1\r\n+PONG\r\n", false));
}

#[tokio::test]
async fn a_batchs_bundles_begin_a_few_at_a_time_and_again_if_they_are_crowded_out() {
    let (ports, value, began) = (start(&[]), "x".repeat(1000), Instant::now());
    ports.inbox.lock().unwrap().set_ranges_for_bundles(1);
    let records =
        Vec::from_iter((0..1000).map(|n| serde_json::json!({"key": n.to_string(), "value": value})));
    let body = serde_json::json!({ "records": records }).to_string();
    let head = format!("POST /v1/batch/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    let reply = tokio::spawn(exchange(ports.http, format!("{head}\r\n\r\n{body}")));
    while ports.archive.lock().unwrap().bundles.len() < 3 {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(100)).await;
    // Three at first, and at most as many more each time that those have been stuck for half a second.
    let begun = ports.archive.lock().unwrap().bundles.len() as u128;
    assert!(begun <= 3 + 3 * (began.elapsed().as_millis() / 500), "{begun}");

    let written =
        Written { applied: true, version: None, existed: Some(false), previous: None, edited: None };
    let mut answered = 0;
    while !reply.is_finished() {
        for (writes, reply) in std::mem::take(&mut ports.archive.lock().unwrap().bundles) {
            answered += 1;
            let served = Response::Bundle(vec![Ok(Response::Written(written.clone())); writes]);
            reply.send(if answered == 2 { Err(Failure::Overloaded(Gate::Uplink)) } else { Ok(served) });
        }
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!((reply.await.unwrap().matches(r#""status":201"#).count(), answered), (1000, 12));
}
