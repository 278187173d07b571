//! Writes that may have had an earlier try, known to their node or not.

use std::time::Duration;

use ringkeep_core::{Failure, Response, Written};
use serde_json::{Value, json};

use crate::common::{Ports, exchange, start};
use crate::guards::stuck_call;

async fn post(ports: &Ports, headers: &str, records: Value) -> (u16, Value) {
    let body = json!({ "records": records }).to_string();
    let head = format!("POST /v1/batch/put HTTP/1.1\r\nHost: localhost\r\n{headers}");
    let reply = exchange(ports.http, format!("{head}Content-Length: {}\r\n\r\n{body}", body.len())).await;
    (reply[9..12].parse().unwrap(), serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap())
}

async fn fence(ports: &Ports, millis: u64) -> String {
    let probe = exchange(ports.http, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    let clock = probe.lines().find_map(|line| line.strip_prefix("ringkeep-clock: ")).unwrap();
    let (run, reading) = clock.split_once('.').unwrap();
    format!("Ringkeep-Until: {run}.{}\r\nRingkeep-Write-Id: a\r\n", reading.parse::<u64>().unwrap() + millis)
}

#[tokio::test]
async fn a_first_try_may_be_of_any_age() {
    let (ports, age) = (start(&[]), Duration::from_secs(60 * 86_400));
    let headers = format!("{}Ringkeep-First-Try: {}\r\n", fence(&ports, 60_000).await, age.as_millis());
    let put = json!([{"key": "k", "value": "v", "idempotency_key": "n"}]);
    assert_eq!(post(&ports, &headers, put).await.0, 200);
}

#[tokio::test]
async fn a_keyed_item_does_not_overtake_one_that_the_next_try_may_apply() {
    let ports = start(&[]);
    let item = |key, value| json!({"key": key, "value": value, "idempotency_key": value});
    let items = [("a", "refused"), ("a", "2"), ("a", "3"), ("b", "unknown"), ("b", "2"), ("c", "1")];
    let (_, reply) = post(&ports, "", items.map(|(key, value)| item(key, value)).into()).await;
    let statuses = Vec::from_iter(reply["results"].as_array().unwrap().iter().map(|it| it["status"].clone()));
    assert_eq!(statuses, [504, 504, 504, 504, 504, 201]);
    assert_eq!(ports.archive.lock().unwrap().calls, 3);
}

#[tokio::test]
async fn a_whole_batch_is_not_applied_only_if_it_has_no_keys_or_its_client_tracks_its_tries() {
    let (ports, void) = (start(&[]), "Ringkeep-Until: 1.1\r\n");
    let keyed = json!([{"key": "a", "value": "v"}, {"key": "b", "value": "v", "idempotency_key": "n"}]);
    assert_eq!(post(&ports, void, keyed.clone()).await.0, 504);
    assert_eq!(post(&ports, &format!("{void}Ringkeep-First-Try: 5\r\n"), keyed).await.0, 503);
    assert_eq!(post(&ports, void, json!([{"key": "a", "value": "idempotency_key"}])).await.0, 503);
}

#[tokio::test]
async fn a_node_that_is_put_back_honours_no_earlier_fence() {
    let (ports, put) = (start(&[]), json!([{"key": "k", "value": "v"}]));
    let earlier = fence(&ports, 60_000).await;
    ports.inbox.lock().unwrap().note_put_back();
    let later = fence(&ports, 60_000).await;
    assert_eq!(post(&ports, &later, put.clone()).await.0, 200);
    assert_eq!(post(&ports, &earlier, put).await.1["code"], "overdue");
}

#[tokio::test]
async fn a_write_from_before_its_node_was_put_back_is_never_called_not_applied() {
    use std::io::{BufRead, BufReader, Write};

    let ports = start(&[]);
    let requests = [
        (ports.http, "DELETE /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n", "HTTP/1.1 504"),
        (ports.resp, "SET k v\r\n", "-UNKNOWN"),
    ];
    let sent = requests.map(|(port, request, start)| {
        let mut stream = std::net::TcpStream::connect(port).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        (stream, start)
    });
    ports.inbox.lock().unwrap().note_put_back();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    for (stream, start) in sent {
        let reply = tokio::task::spawn_blocking(|| BufReader::new(stream).lines().next().unwrap().unwrap());
        assert!(reply.await.unwrap().starts_with(start));
    }
}

#[tokio::test]
async fn a_fence_by_the_documented_recipe_has_ended_once_its_time_has_passed() {
    let recipe = include_str!("../../../../docs/api.md").split_once("time allowed) × ").unwrap().1;
    let (times, by) = recipe.split_once('`').unwrap().0.split_once('/').unwrap();
    let (ports, allowed) = (start(&[]), Duration::from_millis(1300));
    let ahead = allowed * times.parse::<u32>().unwrap() / by.parse::<u32>().unwrap();
    assert!(ahead <= ringkeep_core::least_elsewhere(allowed));
    let fence = fence(&ports, ahead.as_millis() as u64).await;
    tokio::time::sleep(allowed).await;
    assert_eq!(post(&ports, &fence, json!([{"key": "k", "value": "v"}])).await.0, 503);
}

/// A replay takes as long as a write, so the items that one try had no time for are out of every try's reach.
#[tokio::test]
#[should_panic(expected = "the second try got no further")]
async fn known_issue_a_keyed_batch_for_one_key_gets_further_when_it_is_sent_again() {
    let (ports, mut applied) = (start(&[]), Vec::new());
    let items = ["1", "2"].map(|value| json!({"key": "stuck", "value": value, "idempotency_key": value}));
    let written = Written { applied: true, version: None, existed: Some(true), previous: None, edited: None };
    for _ in 0..2 {
        let has_time_for_one = async {
            stuck_call(&ports).await.send(Ok(Response::Written(written.clone()))).unwrap();
            loop {
                stuck_call(&ports).await.send(Err(Failure::Overdue)).unwrap();
            }
        };
        let (_, reply) = tokio::select! {
            reply = post(&ports, "", json!(items)) => reply,
            never = has_time_for_one => never,
        };
        applied.push(reply["results"].as_array().unwrap().iter().filter(|it| it["status"] == 204).count());
    }
    assert_eq!(applied[0], 1);
    assert_eq!(applied[1], 2, "the second try got no further");
}
