//! What a request that waits, or is only half sent, may get and hold.

use std::time::Duration;

use ringkeep_core::{Boot, Changes, Cursor, Id, Lineage, Record, Response, Since, Tick, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::common::{Ports, exchange, start};
use crate::{http, metric};

pub const SOON: Duration = Duration::from_secs(5);

pub async fn stuck_call(ports: &Ports) -> ringkeep_node::Reply {
    loop {
        if let Some(call) = ports.archive.lock().unwrap().stuck.pop() {
            return call;
        }
        sleep(Duration::from_millis(5)).await;
    }
}

pub fn set_of(members: &[String]) -> Record {
    let value = ringkeep_core::Members::new(members.iter().map(String::as_bytes)).0;
    let record = Record::new("stuck".into(), value, Version { boot: Boot(u64::MAX), serial: 1 });
    Record { kind: ringkeep_core::RecordKind::Set, ..record }
}

fn changes(records: Vec<Record>) -> Response {
    Response::Changes(Ok(Changes {
        records,
        replaced: Vec::new(),
        reread: Vec::new(),
        forgotten_until: Tick(0),
        now: None,
        lagging: Vec::new(),
        is_caught_up: true,
        cursor: Cursor { lineage: Lineage(1), serial: 1, steps: vec![(Id::MIN, Since::Now)] },
    }))
}

async fn send(ports: &Ports, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(ports.http).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

async fn status(stream: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    timeout(SOON, stream.read_exact(&mut line)).await.expect("no reply came").unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_read_that_waits_is_judged_by_the_tokens_as_they_are_when_it_ends() {
    let path = std::env::temp_dir().join(format!("ringkeep-waiting-{}", std::process::id()));
    let record = Record::new("stuck".into(), "secret".into(), Version { boot: Boot(1), serial: 1 });
    for (target, response) in [
        ("changes?cursor=all&wait=300", changes(vec![record.clone()])),
        ("keys/stuck", Response::Value(Some(record))),
    ] {
        for (tokens, expected) in [("other", 401), ("bot prefix=public/", 403), ("bot\nother", 200)] {
            std::fs::write(&path, "bot").unwrap();
            let ports = start(&["--token-file", path.to_str().unwrap()]);
            let head = format!("GET /v1/{target} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer bot\r\n\r\n");
            let (mut stream, call) = (send(&ports, &head).await, stuck_call(&ports).await);
            replace_tokens(&ports, &path, tokens);
            call.send(Ok(response.clone())).unwrap();
            assert_eq!(status(&mut stream).await, expected, "{target}, {tokens}");
        }
    }
}

#[tokio::test]
async fn a_follower_that_has_closed_waits_no_longer() {
    let ports = start(&[]);
    let mut stream =
        send(&ports, "GET /v1/changes?cursor=all&wait=300 HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    stuck_call(&ports).await.send(Ok(changes(Vec::new()))).unwrap();
    let second_lap = stuck_call(&ports).await;
    stream.shutdown().await.unwrap();
    sleep(Duration::from_millis(50)).await;
    second_lap.send(Ok(changes(Vec::new()))).unwrap();
    assert_eq!(status(&mut stream).await, 200);
}

#[tokio::test]
async fn a_follower_with_a_long_body_waits_only_while_memory_is_plentiful() {
    let ports = start(&[]);
    let body = r#"{"cursor": "all", "wait": 300}"#.to_owned() + &" ".repeat(7 << 20);
    let request = format!(
        "POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut first = send(&ports, &request).await;
    stuck_call(&ports).await.send(Ok(changes(Vec::new()))).unwrap();
    let (second_lap, mut others) = (timeout(SOON, stuck_call(&ports)).await.unwrap(), Vec::new());
    for _ in 0..7 {
        others.push((send(&ports, &request).await, stuck_call(&ports).await));
    }
    second_lap.send(Ok(changes(Vec::new()))).unwrap();
    assert_eq!(status(&mut first).await, 200);
}

#[tokio::test]
async fn items_that_wait_behind_their_own_key_keep_no_other_batch_out() {
    let (ports, mut hot) = (start(&[]), Vec::new());
    let records = vec![serde_json::json!({"key": "stuck", "value": "v", "idempotency_key": "n"}); 1000];
    let body = serde_json::json!({ "records": records }).to_string();
    let request = format!(
        "POST /v1/batch/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    for _ in 0..12 {
        hot.push((send(&ports, &request).await, stuck_call(&ports).await));
    }
    let keys = serde_json::json!({"keys": Vec::from_iter((0..1000).map(|key| key.to_string()))});
    assert!(http(&ports, "POST /v1/batch/get", &keys.to_string()).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn writes_that_the_port_refuses_are_counted() {
    let ports = start(&[]);
    for (line, body) in
        [("PUT /v1/keys/k", "v"), ("POST /v1/batch/delete", r#"{"records":[{"key":"a"},{"key":"b"}]}"#)]
    {
        let head = format!("{line} HTTP/1.1\r\nHost: localhost\r\nRingkeep-Until: 1.1");
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        assert_eq!(status(&mut send(&ports, &request).await).await, 503);
    }
    assert_eq!(metric(&ports, r#"ringkeep_requests_total{op="put",outcome="refused"} "#).await, 1);
    assert_eq!(metric(&ports, r#"ringkeep_requests_total{op="delete",outcome="refused"} "#).await, 2);
}

#[tokio::test]
async fn only_so_many_long_heads_are_held_unfinished() {
    let (ports, mut streams) = (start(&[]), Vec::new());
    let head = format!("GET /healthz HTTP/1.1\r\nHost: localhost\r\nLong: {}", "a".repeat(50_000));
    for _ in 0..129 {
        streams.push(send(&ports, &head).await);
    }
    let replies = streams.iter_mut().map(|stream| Box::pin(status(stream)));
    let (refusal, place, _) = futures_util::future::select_all(replies).await;
    assert_eq!(refusal, 431);
    assert!(http(&ports, "PUT /v1/keys/k", &"v".repeat(500_000)).await.starts_with("HTTP/1.1 201"));
    streams.remove(place);
    for stream in &mut streams {
        stream.write_all(b"\r\n\r\n").await.unwrap();
        assert_eq!(status(stream).await, 200);
    }
    assert!(exchange(ports.http, head + "\r\n\r\n").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_batch_get_spends_nothing_on_the_values_that_it_leaves_out() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("k", vec![b'v'; 1 << 20]);
    let cost_of = async |count: usize| {
        let (body, before) = (serde_json::json!({ "keys": vec!["k"; count] }).to_string(), spent());
        assert!(http(&ports, "POST /v1/batch/get", &body).await.len() > 16 << 20);
        spent() - before
    };
    let (full, overfull) = (cost_of(16).await, cost_of(1000).await);
    assert!(overfull < 4 * full, "{overfull:?} against {full:?}");
}

#[tokio::test]
async fn a_list_of_members_that_is_too_long_fails_only_its_own_item() {
    let ports = start(&[]);
    // Its first part alone would be a small set.
    let members = [vec!["m".repeat(1000); 1100], vec!["last".into()]].concat();
    for (path, records, expected) in [
        (
            "put",
            serde_json::json!([{"key": "s", "value": {"set_members": members}}, {"key": "k", "value": "v"}]),
            [413, 201],
        ),
        (
            "patch",
            serde_json::json!([{"key": "s", "patch": {"remove": members}}, {"key": "refused", "patch": {"increment": 1}}]),
            [413, 503],
        ),
    ] {
        let body = serde_json::json!({ "records": records }).to_string();
        assert_eq!(statuses(&ports, path, &body).await, expected);
    }
}

#[tokio::test]
async fn a_batch_get_of_sets_is_full_only_at_its_limit() {
    let ports = start(&[]);
    let members = Vec::from_iter((0..5000).map(|n| format!("/books/OL{n:08}M")));
    let set = set_of(&members);
    let fitting = (16 << 20) / set.value.len();
    let body = serde_json::json!({ "keys": vec!["stuck"; 200] }).to_string();
    let set = Response::Value(Some(set));
    let (found, ()) = tokio::join!(statuses(&ports, "get", &body), async {
        stuck_call(&ports).await.send(Ok(set)).unwrap()
    });
    assert_eq!(found.iter().filter(|status| **status == 200).count(), fitting);
}

async fn statuses(ports: &Ports, batch: &str, body: &str) -> Vec<u16> {
    let reply = http(ports, &format!("POST /v1/batch/{batch}"), body).await;
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    let reply: ringkeep_json::BatchReply =
        serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    reply.results.iter().map(|outcome| outcome.status).collect()
}

#[tokio::test]
async fn what_waits_in_a_pipeline_or_a_batch_ends_with_its_token() {
    let path = std::env::temp_dir().join(format!("ringkeep-queued-{}", std::process::id()));
    let record = Record::new("stuck".into(), "secret".into(), Version { boot: Boot(1), serial: 1 });
    let written = Response::Written(ringkeep_core::Written {
        applied: true,
        version: None,
        existed: Some(true),
        previous: None,
        edited: None,
    });
    let body = r#"{"records":[{"key":"stuck","if_version":"a"},{"key":"stuck","if_version":"b"}]}"#;
    let head = "POST /v1/batch/delete HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer bot\r\nContent-Length";
    for (tokens, stands) in [("other", false), ("bot prefix=public/", false), ("bot\nother", true)] {
        for is_batch in [false, true] {
            std::fs::write(&path, "bot").unwrap();
            let ports = start(&["--token-file", path.to_str().unwrap()]);
            let (port, request, first) = match is_batch {
                true => (ports.http, format!("{head}: {}\r\n\r\n{body}", body.len()), written.clone()),
                false => (
                    ports.resp,
                    "AUTH bot\r\nGET stuck\r\nDEL stuck\r\n".into(),
                    Response::Value(Some(record.clone())),
                ),
            };
            let (mut reply, call) = (tokio::spawn(exchange(port, request)), stuck_call(&ports).await);
            replace_tokens(&ports, &path, tokens);
            call.send(Ok(first)).unwrap();
            let (reply, has_written) = tokio::select! {
                reply = &mut reply => (reply.unwrap(), false),
                write = stuck_call(&ports) => {
                    write.send(Ok(written.clone())).unwrap();
                    (reply.await.unwrap(), true)
                }
            };
            assert_eq!(
                (has_written, reply.contains("secret")),
                (stands, stands && !is_batch),
                "{tokens}: {reply}"
            );
        }
    }
}

#[tokio::test]
async fn a_swap_whose_token_goes_while_it_reads_returns_no_value() {
    let path = std::env::temp_dir().join(format!("ringkeep-swap-{}", std::process::id()));
    let record = Record::new("stuck".into(), "secret".into(), Version { boot: Boot(1), serial: 1 });
    for (tokens, stands) in [("other", false), ("bot\nother", true)] {
        std::fs::write(&path, "bot").unwrap();
        let ports = start(&["--token-file", path.to_str().unwrap()]);
        let reply = tokio::spawn(exchange(ports.resp, "AUTH bot\r\nSET stuck v NX GET\r\n"));
        let read = stuck_call(&ports).await;
        replace_tokens(&ports, &path, tokens);
        read.send(Ok(Response::Value(Some(record.clone())))).unwrap();
        assert_eq!(reply.await.unwrap().contains("secret"), stands);
    }
}

#[tokio::test]
async fn a_follower_whose_token_is_renamed_after_a_long_wait_reads_again() {
    let path = std::env::temp_dir().join(format!("ringkeep-renamed-{}", std::process::id()));
    let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
    std::fs::write(&path, "bot").unwrap();
    let ports = start(&["--token-file", path.to_str().unwrap()]);
    let head = "GET /v1/changes?cursor=all&wait=300 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer bot\r\n\r\n";
    let mut stream = send(&ports, head).await;
    for _ in 0..10 {
        let lap = stuck_call(&ports).await;
        sleep(Duration::from_secs(1)).await;
        lap.send(Ok(changes(Vec::new()))).unwrap();
    }
    let lap = stuck_call(&ports).await;
    replace_tokens(&ports, &path, "bot name=new");
    lap.send(Ok(changes(vec![record.clone()]))).unwrap();
    let again = timeout(SOON, stuck_call(&ports)).await.expect("it was refused");
    again.send(Ok(changes(vec![record]))).unwrap();
    assert_eq!(status(&mut stream).await, 200);
}

fn replace_tokens(ports: &Ports, path: &std::path::Path, tokens: &str) {
    std::fs::write(path, tokens).unwrap();
    (ports.reload)().unwrap();
    std::fs::remove_file(path).unwrap();
}

#[tokio::test]
async fn long_heads_that_never_end_keep_no_other_out() {
    let (ports, mut streams) = (start(&[]), Vec::new());
    let head = format!("GET /healthz HTTP/1.1\r\nHost: localhost\r\nLong: {}", "a".repeat(50_000));
    for _ in 0..129 {
        streams.push(send(&ports, &head).await);
    }
    // Once one has been refused, every place is taken.
    futures_util::future::select_all(streams.iter_mut().map(|stream| Box::pin(status(stream)))).await;
    assert!(exchange(ports.http, head + "\r\n\r\n").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_long_body_of_tiny_members_is_not_parsed_on_the_ports_thread() {
    let ports = start(&[]);
    let cost_of = async |patch: serde_json::Value| {
        let body =
            serde_json::json!({ "records": vec![serde_json::json!({"key": "refused", "patch": patch}); 3] });
        let (body, before) = (body.to_string(), spent());
        assert_eq!(statuses(&ports, "patch", &body).await.len(), 3);
        spent() - before
    };
    let few = cost_of(serde_json::json!({ "add": ["m".repeat(2_700_000)] })).await;
    let many = cost_of(serde_json::json!({ "add": vec![""; 900_000] })).await;
    assert!(many < 5 * few, "{many:?} against {few:?}");
}

/// The ports run on this thread, and its processor time is the same on a busy machine.
fn spent() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap()
}
