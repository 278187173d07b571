//! Patterns are matched on the thread that serves every client.

mod common;

use std::cell::Cell;

use common::{exchange, start};
use futures_util::future::join_all;
use ringkeep_core::{Boot, Id, Members, Record, RecordKind, Response, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The time that this thread has run for, in nanoseconds. A crowded machine does not stretch it.
fn run_time() -> u64 {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    account.split(' ').next().unwrap().parse().unwrap()
}

/// Asserts that another client never waits for a quarter of the work.
async fn in_turns<T>(work: impl Future<Output = T>) -> T {
    let (began, longest_turn) = (run_time(), Cell::new(0));
    let other_client = async {
        loop {
            let before = run_time();
            tokio::task::yield_now().await;
            longest_turn.set(longest_turn.get().max(run_time() - before));
        }
    };
    let result = tokio::select! {
        biased;
        result = other_client => result,
        result = work => result,
    };
    assert!(longest_turn.get() < (run_time() - began) / 4);
    result
}

#[tokio::test]
async fn a_costly_pattern_takes_turns_with_other_clients_and_lists_every_key() {
    let ports = start(&[]);
    // All in one page.
    let keys =
        (0..).map(|number| format!("{number:a<999}b")).filter(|key| Id::of_key(key.as_bytes()).0 >> 123 == 0);
    keys.take(900).for_each(|key| _ = ports.archive.lock().unwrap().put(key, ""));
    let scan = async {
        let (mut cursor, mut listed) = (None, 0);
        while cursor.as_deref() != Some("0") {
            let line =
                format!("SCAN {} MATCH *[{}] COUNT 1000\r\n", cursor.unwrap_or("0".into()), "b".repeat(2040));
            let reply = exchange(ports.resp, line).await;
            listed += reply.matches("$1000").count();
            cursor = reply.lines().nth(2).map(String::from);
        }
        listed
    };
    assert_eq!(in_turns(scan).await, 900);
}

#[tokio::test]
async fn many_connections_take_turns_with_their_questions_about_one_set() {
    let ports = start(&[]);
    let names = Vec::from_iter((0..500).map(|number| format!("{number:a<999}")));
    let mut set = Record::new("stuck".into(), "".into(), Version { boot: Boot(1), serial: 1 });
    (set.value, set.kind) = (Members::new(names.iter().map(String::as_bytes)).0, RecordKind::Set);
    let line = format!("SSCAN stuck 0 MATCH *{}b\r\n", "a".repeat(20));
    let clients = Vec::from_iter((0..20).map(|_| tokio::spawn(exchange(ports.resp, line.clone()))));
    while ports.archive.lock().unwrap().stuck.len() < clients.len() {
        tokio::task::yield_now().await;
    }
    for call in ports.archive.lock().unwrap().stuck.drain(..) {
        call.send(Ok(Response::Value(Some(set.clone()))));
    }
    for reply in in_turns(join_all(clients)).await {
        assert_eq!(reply.unwrap(), "*2\r\n$1\r\n0\r\n*0\r\n");
    }
}

#[tokio::test]
async fn many_connections_take_turns_to_read_one_set_over_http() {
    let names = Vec::from_iter((0..10_000).map(|number| format!("{number:a>15}")));
    let mut set = Record::new("stuck".into(), "".into(), Version { boot: Boot(1), serial: 1 });
    (set.value, set.kind) = (Members::new(names.iter().map(String::as_bytes)).0, RecordKind::Set);
    for (line, body) in
        [("POST /v1/batch/get", r#"{"keys":["stuck"]}"#), ("GET /v1/sets/stuck?limit=10000", "")]
    {
        let ports = start(&[]);
        let head = "Host: localhost\r\nConnection: close\r\nContent-Type: application/json";
        let request = format!("{line} HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let ask = async |request: String| {
            let mut stream = TcpStream::connect(ports.http).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            stream
        };
        let clients = join_all((0..120).map(|_| ask(request.clone()))).await;
        while ports.archive.lock().unwrap().stuck.len() < clients.len() {
            tokio::task::yield_now().await;
        }
        for call in ports.archive.lock().unwrap().stuck.drain(..) {
            call.send(Ok(Response::Value(Some(set.clone()))));
        }
        let status = async |mut stream: TcpStream| {
            let mut status = [0; 12];
            stream.read_exact(&mut status).await.unwrap();
            status
        };
        let statuses = in_turns(join_all(clients.into_iter().map(status))).await;
        assert!(statuses.iter().all(|it| it == b"HTTP/1.1 200"), "{line}");
    }
}
