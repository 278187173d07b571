//! Requests that a port has the means to serve are not refused or cut off.

#[allow(dead_code, reason = "the other tests' binaries use the rest")]
mod common;

use std::time::Duration;

use common::{exchange, start};
use ringkeep_core::Id;
use ringkeep_json::BatchReply;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

#[tokio::test]
async fn a_batch_get_of_zero_bytes_is_served_until_its_reply_is_full() {
    let (ports, keys) = (start(&[]), Vec::from_iter((0..300).map(|n| format!("k{n}"))));
    keys.iter().for_each(|key| _ = ports.archive.lock().unwrap().put(key.clone(), vec![0; 1 << 16]));
    let body = format!(r#"{{"keys": {keys:?}}}"#);
    let head = format!("POST /v1/batch/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    let reply = exchange(ports.http, format!("{head}\r\n\r\n{body}")).await;
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply:.400}");
    let BatchReply { results } = serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    let served = results.iter().filter(|it| it.value.is_some()).count();
    assert!(served >= 50 && served + reply.matches("reply_full").count() == keys.len(), "{served}");
}

#[tokio::test]
async fn a_long_mget_that_waits_for_one_key_is_not_called_too_long() {
    let keys = String::from_iter((0..2000).map(|n| format!(" k{n}")));
    let reply = exchange(start(&[]).resp, format!("MGET stuck{keys}\r\n")).await;
    assert!(reply.starts_with("-TRYAGAIN"), "{reply:.200}");
}

#[tokio::test]
async fn a_full_port_closes_an_idle_connection_before_an_upload() {
    let ports = start(&["--max-clients", "2"]);
    let visit = async || {
        let mut stream = TcpStream::connect(ports.http).await.unwrap();
        stream.write_all(b"GET /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
        stream.read_exact(&mut [0; 12]).await.unwrap();
        stream
    };
    let mut upload = TcpStream::connect(ports.http).await.unwrap();
    upload
        .write_all(b"PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 13\r\n\r\n")
        .await
        .unwrap();
    let _idle = visit().await;
    for _ in 0..12 {
        sleep(Duration::from_millis(100)).await;
        upload.write_all(b"x").await.unwrap();
    }
    let _newcomer = visit().await;
    let mut reply = [0; 12];
    upload.write_all(b"x").await.unwrap();
    upload.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"HTTP/1.1 201");
}

#[tokio::test]
async fn scan_gives_the_keys_that_it_found_before_a_page_failed() {
    let ports = start(&[]);
    (0..100).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{n}"), "v"));
    ports.archive.lock().unwrap().unlistable = Some(Id(1 << 127));
    let reply = exchange(ports.resp, "SCAN 0 COUNT 1000\r\n").await;
    assert!(reply.starts_with("*2") && reply.contains("\nk"), "{reply}");
    let cursor = reply.lines().nth(2).unwrap();
    assert_ne!(cursor, "0");
}

#[tokio::test]
async fn a_long_value_is_measured_without_being_fetched() {
    let ports = start(&[]);
    let version = ports.archive.lock().unwrap().put("k", vec![b'x'; 5000]);
    let replies = exchange(ports.resp, "EXISTS k none k\r\nSTRLEN k\r\nTYPE k\r\n").await;
    assert_eq!(replies, ":2\r\n:5000\r\n+string\r\n");
    let head = exchange(ports.http, "HEAD /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    assert!(head.contains("content-length: 5000\r\n") && head.contains(&version.to_string()), "{head}");
    assert_eq!(ports.archive.lock().unwrap().fetched_bytes, 0);

    let replies = exchange(ports.resp, "STRLEN k\r\nGET k\r\nSTRLEN k\r\n").await;
    assert!(replies == format!(":5000\r\n$5000\r\n{}\r\n:5000\r\n", "x".repeat(5000)), "{replies:.80}");
}

#[tokio::test]
async fn a_node_starts_on_a_token_file_that_was_emptied_and_admits_nobody() {
    let ports = start(&["--token-file", "/dev/null"]);
    assert!(exchange(ports.resp, "GET k\r\n").await.starts_with("-NOAUTH"));
}
