//! What a healthy ring can't show: reordered answers, failures, and clients that misbehave.

mod common;
mod framings;
mod guards;
mod http2;
mod tries;

use std::collections::BTreeSet;
use std::time::Duration;

use common::{Ports, exchange, start};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ringkeep_core::Id;
use ringkeep_core::{Ballot, Rank, Record, Response};
use ringkeep_json::{BatchReply, Listing};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

async fn http(ports: &Ports, line: &str, body: &str) -> String {
    let head = format!("{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
    exchange(ports.http, head + body).await
}

async fn metric(ports: &Ports, prefix: &str) -> usize {
    let metrics = http(ports, "GET /metrics", "").await;
    metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
}

async fn buffered_bytes(ports: &Ports) -> usize {
    metric(ports, "ringkeep_client_buffer_bytes ").await
}

#[tokio::test]
async fn a_pipeline_acts_as_if_run_one_command_at_a_time() {
    let (ports, mut random) = (start(&[]), fastrand::Rng::with_seed(7));
    let (mut model, mut commands, mut expected) = (vec![None; 60], String::new(), String::new());
    let bulk = |value: Option<u32>| value.map_or("$-1\r\n".to_owned(), |value| format!("$5\r\n{value}\r\n"));
    for value in 10_000..16_000 {
        let (key, other) = (random.usize(..model.len()), random.usize(..model.len()));
        let (command, reply) = match random.u8(..7) {
            0 | 1 => (format!("GET {key}"), bulk(model[key])),
            2 | 3 => {
                model[key] = Some(value);
                (format!("SET {key} {value}"), "+OK\r\n".to_owned())
            }
            4 => (format!("SET {key} {value} GET"), bulk(model[key].replace(value))),
            5 => (format!("MGET {key} {other}"), format!("*2\r\n{}{}", bulk(model[key]), bulk(model[other]))),
            _ => {
                let deleted = model[key].take().iter().count() + model[other].take().iter().count();
                (format!("DEL {key} {other}"), format!(":{deleted}\r\n"))
            }
        };
        commands += &format!("{command}\r\n");
        expected += &reply;
    }
    assert!(exchange(ports.resp, commands).await == expected);
}

#[tokio::test]
async fn a_get_is_made_again_only_if_its_rank_leaves_its_order_in_doubt() {
    let rank = |(epoch, read_at)| Rank::new(Ballot::first(epoch), read_at);
    for (second, is_made_again) in
        [(Some((1, 6)), false), (Some((1, 4)), true), (Some((2, 6)), true), (None, true)]
    {
        let ports = start(&[]);
        let mut stream = TcpStream::connect(ports.resp).await.unwrap();
        let answer = async |value: &'static str, ranked: Option<(u64, u64)>| {
            let reply = loop {
                sleep(Duration::from_millis(1)).await;
                if let Some(reply) = ports.archive.lock().unwrap().stuck.pop() {
                    break reply;
                }
            };
            let version = ports.archive.lock().unwrap().put("stuck", value);
            let record = Some(Record::new("stuck".into(), value.into(), version));
            move || {
                reply
                    .send(Ok(ranked
                        .map_or(Response::Value(record.clone()), |it| Response::Ranked(record, rank(it)))))
            }
        };
        let mut open = Vec::new();
        for (value, ranked) in [("1", Some((1, 5))), ("2", second)] {
            stream.write_all(b"GET stuck\r\n").await.unwrap();
            open.push(answer(value, ranked).await);
        }
        open.into_iter().for_each(|send| send().unwrap());
        if is_made_again {
            (answer("3", None).await)().unwrap();
        }
        let mut replies = [0; 14];
        stream.read_exact(&mut replies).await.unwrap();
        assert_eq!([replies[4], replies[11]], if is_made_again { *b"13" } else { *b"12" }, "{second:?}");
    }
}

#[tokio::test]
async fn overlapping_gets_never_go_back_in_time() {
    for ballot in [None, Some(1)] {
        get_a_key_as_it_changes(ballot).await;
    }
}

async fn get_a_key_as_it_changes(ballot: Option<u64>) {
    let ports = start(&[]);
    ports.archive.lock().unwrap().ballot = ballot;
    let mut stream = TcpStream::connect(ports.resp).await.unwrap();
    stream.set_nodelay(true).unwrap();
    for value in 0..500 {
        ports.archive.lock().unwrap().put("hot", value.to_string());
        stream.write_all(b"GET hot\r\n").await.unwrap();
        sleep(Duration::from_micros(100)).await;
    }
    stream.shutdown().await.unwrap();
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    let values: Vec<u32> = replies.lines().filter_map(|line| line.parse().ok()).collect();
    assert_eq!(values.len(), 500);
    assert!(values.is_sorted(), "{values:?}");
    assert!(values.iter().zip(0..).all(|(&read, written)| read >= written), "{values:?}");
}

#[tokio::test]
async fn a_burst_on_one_key_costs_the_ring_one_request() {
    let ports = start(&[]);
    let replies =
        exchange(ports.resp, "SET k a\r\n".repeat(20) + "SET k b\r\n" + &"GET k\r\n".repeat(20)).await;
    assert_eq!(replies, "+OK\r\n".repeat(21) + &"$1\r\nb\r\n".repeat(20));
    assert_eq!(ports.archive.lock().unwrap().calls, 1);
}

#[tokio::test]
async fn a_get_between_puts_shows_no_value_that_was_not_saved_nor_the_later_one() {
    let ports = start(&[]);
    for (key, last) in [("refused", "-TRYAGAIN"), ("unknown", "$-1"), ("unheard", "b")] {
        let commands = format!("SET {key} a\r\nGET {key}\r\nSET {key} b\r\nGET {key}\r\n");
        let replies = exchange(ports.resp, commands).await;
        let replies: Vec<_> = replies.lines().filter(|line| *line != "$1").collect();
        assert!(replies[1].starts_with("-TRYAGAIN") && replies[3].starts_with(last), "{replies:?}");
    }
}

#[tokio::test]
async fn not_applied_is_said_only_if_no_part_was() {
    let ports = start(&[]);
    for (command, code) in [
        ("SET refused v", "-TRYAGAIN"),
        ("SET unknown v", "-UNKNOWN"),
        ("DEL refused1 refused2", "-TRYAGAIN"),
        ("DEL refused1 fine", "-UNKNOWN"),
        ("DEL unknown refused1 refused2", "-UNKNOWN"),
        ("MGET fine refused", "-TRYAGAIN"),
        ("EXISTS fine refused", "-TRYAGAIN"),
    ] {
        let reply = exchange(ports.resp, format!("{command}\r\n")).await;
        assert!(reply.starts_with(code) && reply.lines().count() == 1, "{command}: {reply}");
    }
    assert!(http(&ports, "PUT /v1/keys/refused", "v").await.starts_with("HTTP/1.1 503"));
    assert!(http(&ports, "GET /v1/keys/refused", "").await.starts_with("HTTP/1.1 503"));
    assert!(http(&ports, "DELETE /v1/keys/unknown", "").await.starts_with("HTTP/1.1 504"));

    let records =
        ["refused", "fine", "unknown", "fine"].map(|key| format!(r#"{{"key":"{key}","value":""}}"#));
    let reply =
        http(&ports, "POST /v1/batch/put", &format!(r#"{{"records":[{}]}}"#, records.join(","))).await;
    let BatchReply { results } = serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    let outcomes: Vec<_> =
        results.iter().map(|outcome| (outcome.status, outcome.version.is_some())).collect();
    assert_eq!(outcomes, [(503, false), (201, false), (504, false), (204, true)]);
}

#[tokio::test]
async fn batches_together_leave_room_for_other_requests() {
    let ports = start(&[]);
    let keys: Vec<_> = (0..128).map(|number| format!("stuck{number}")).collect();
    let body = serde_json::json!({ "keys": keys }).to_string();
    let mut batches: FuturesUnordered<_> =
        (0..130).map(|_| http(&ports, "POST /v1/batch/get", &body)).collect();
    assert!(batches.next().await.unwrap().starts_with("HTTP/1.1 503"));
    assert_eq!(ports.archive.lock().unwrap().stuck.len(), 12_288);
    assert!(http(&ports, "PUT /v1/keys/k", "v").await.starts_with("HTTP/1.1 201"));
}

#[tokio::test]
async fn only_so_many_long_pages_are_asked_for_at_once() {
    let ports = start(&[]);
    let mut listings: FuturesUnordered<_> =
        (0..100).map(|_| http(&ports, "GET /v1/keys?values=true&prefix=stuck", "")).collect();
    assert!(listings.next().await.unwrap().starts_with("HTTP/1.1 503"));
    assert_eq!(ports.archive.lock().unwrap().stuck.len(), 32);
    assert!(http(&ports, "PUT /v1/keys/k", "v").await.starts_with("HTTP/1.1 201"));
}

async fn list(ports: &Ports, query: &str) -> Listing {
    let reply = http(ports, &format!("GET /v1/keys?{query}"), "").await;
    serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).expect(&reply)
}

#[tokio::test]
async fn a_listing_fills_its_pages_from_many_ranges() {
    let ports = start(&[]);
    let mut keys: Vec<String> = (0..3000).map(|number| format!("{}/{number}", number % 250)).collect();
    keys.sort_by_key(|key| Id::of_key(key.as_bytes()));
    keys.iter().for_each(|key| _ = ports.archive.lock().unwrap().put(key.clone(), "v".repeat(200)));
    for (prefix, limit, values) in [("7/", 1000, true), ("7/", 5, false), ("1", 999, true), ("", 300, false)]
    {
        let (mut cursor, mut listed, mut pages) = (Some(Id::MIN), Vec::new(), 0);
        while let Some(first) = cursor {
            let page =
                list(&ports, &format!("prefix={prefix}&limit={limit}&values={values}&cursor={first}")).await;
            assert!(page.records.len() <= limit);
            listed.extend(page.records.into_iter().map(|record| record.key.0));
            (cursor, pages) = (page.next.map(|next| next.0), pages + 1);
        }
        assert!(listed.iter().eq(keys.iter().filter(|key| key.starts_with(prefix))), "{prefix} by {limit}");
        assert!(pages == 1 || (prefix, limit) != ("7/", 1000), "12 keys took {pages} pages");
    }
}

#[tokio::test]
async fn a_listing_stops_short_of_a_range_that_fails() {
    let (ports, lost) = (start(&[]), Id(1 << 127));
    let keys = (0..200).map(|number| format!("k{number}"));
    keys.clone().for_each(|key| _ = ports.archive.lock().unwrap().put(key, ""));
    ports.archive.lock().unwrap().unlistable = Some(lost);
    let page = list(&ports, "prefix=k").await;
    let next = page.next.unwrap().0;
    assert!(Id::MIN < next && next <= lost);
    assert_eq!(page.records.len(), keys.filter(|key| Id::of_key(key.as_bytes()) < next).count());
    assert!(http(&ports, &format!("GET /v1/keys?cursor={lost}"), "").await.starts_with("HTTP/1.1 503"));
}

#[tokio::test]
async fn a_listing_is_compressed_only_for_a_client_that_accepts_it() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("k", "text ".repeat(1000));
    for (codings, is_packed) in
        [("gzip, ZSTD;q=0.5", true), ("zstd", true), ("gzip", false), ("zstd; q=0", false)]
    {
        let mut stream = TcpStream::connect(ports.http).await.unwrap();
        let request = format!("GET /v1/keys?values=true HTTP/1.0\r\nAccept-Encoding: {codings}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).await.unwrap();
        let (head, body) = reply.split_at(reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
        assert_eq!(String::from_utf8_lossy(head).contains("content-encoding: zstd"), is_packed, "{codings}");
        let body = if is_packed { zstd::decode_all(body).unwrap() } else { body.to_vec() };
        let listing: Listing = serde_json::from_slice(&body).unwrap();
        assert_eq!(listing.records[0].value.as_ref().unwrap().bytes, "text ".repeat(1000));
    }
}

#[tokio::test]
async fn scan_goes_on_past_the_keys_that_its_pattern_rejects() {
    let ports = start(&[]);
    (0..3000).for_each(|number| _ = ports.archive.lock().unwrap().put(format!("key{number}"), ""));
    let (mut cursor, mut listed, mut calls) = ("0".to_owned(), Vec::new(), 0);
    while calls == 0 || cursor != "0" {
        let reply = exchange(ports.resp, format!("SCAN {cursor} MATCH *77\r\n")).await;
        let keys =
            Vec::from_iter(reply.lines().filter_map(|line| line.strip_prefix("key")?.parse::<u32>().ok()));
        assert!(keys.len() <= 10);
        listed.extend(keys);
        (cursor, calls) = (reply.lines().nth(2).unwrap().to_owned(), calls + 1);
    }
    listed.sort();
    assert!(listed.into_iter().eq((77..3000).step_by(100)));
    assert!(calls < 30, "30 keys among 3,000 took {calls} calls");
}

#[tokio::test]
async fn scan_lists_each_key_once_whatever_the_count() {
    let ports = start(&[]);
    let keys: BTreeSet<String> = (0..100).map(|number| format!("key{number}")).collect();
    for key in &keys {
        ports.archive.lock().unwrap().put(key.clone(), "");
    }
    for count in [1, 7, 1000] {
        let (mut cursor, mut listed) = ("0".to_owned(), Vec::new());
        while listed.is_empty() || cursor != "0" {
            let reply = exchange(ports.resp, format!("SCAN {cursor} COUNT {count}\r\n")).await;
            // As a client does that keeps it in a double, and prints 14 digits.
            let kept: f64 = reply.lines().nth(2).unwrap().parse().unwrap();
            cursor = format!("{kept:.13e}").parse::<f64>().unwrap().to_string();
            assert_eq!(Some(&*cursor), reply.lines().nth(2));
            listed.extend(reply.lines().filter(|line| line.starts_with("key")).map(str::to_owned));
        }
        listed.sort();
        assert!(listed.iter().eq(&keys), "with COUNT {count}");
    }
    let reply = exchange(ports.resp, "SET new v\r\nSCAN 0 COUNT 1000 MATCH n*\r\nDEL new\r\n").await;
    assert!(reply.contains("\r\nnew\r\n"), "a scan keeps its place in a pipeline: {reply}");
}

#[tokio::test]
async fn long_and_short_replies_keep_their_order() {
    let (ports, long) = (start(&[]), "x".repeat(300_000));
    ports.archive.lock().unwrap().put("long", long.clone());
    let replies = exchange(ports.resp, "GET long\r\nPING\r\nMGET long none long\r\n".repeat(10)).await;
    let bulk = format!("$300000\r\n{long}\r\n");
    assert!(replies == format!("{bulk}+PONG\r\n*3\r\n{bulk}$-1\r\n{bulk}").repeat(10));
}

#[tokio::test]
async fn a_client_may_send_a_long_pipeline_before_it_reads() {
    let ports = start(&[]);
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    assert_eq!(exchange(ports.resp, echo.repeat(30_000)).await.len(), 30_000 * 1009);
}

#[tokio::test]
async fn clients_that_never_read_hold_bounded_memory_and_stop_nobody() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("big", vec![b'x'; 1 << 20]);
    let mut hogs = Vec::new();
    for _ in 0..8 {
        let mut hog = TcpStream::connect(ports.resp).await.unwrap();
        hog.write_all("GET big\r\n".repeat(2000).as_bytes()).await.unwrap();
        hogs.push(hog);
        sleep(Duration::from_millis(100)).await;
    }
    assert!((1 << 20..=128 << 20).contains(&buffered_bytes(&ports).await));
    assert_eq!(exchange(ports.resp, "SET k v\r\nGET k\r\n").await, "+OK\r\n$1\r\nv\r\n");
    while buffered_bytes(&ports).await > 96 << 20 {
        sleep(Duration::from_millis(20)).await;
    }
    assert!(http(&ports, "GET /v1/keys/big", "").await.starts_with("HTTP/1.1 200"));
    drop(hogs);
    while buffered_bytes(&ports).await > 0 {
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn stalled_uploads_lose_their_memory_to_a_client_that_needs_it() {
    let (ports, value) = (start(&[]), "x".repeat(1 << 20));
    let unfinished = format!(
        "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{}",
        value.len(),
        &value[1..]
    );
    let mut stalled = Vec::new();
    for _ in 0..140 {
        let mut stream = TcpStream::connect(ports.http).await.unwrap();
        let _ = stream.write_all(unfinished.as_bytes()).await;
        stalled.push(stream);
    }
    sleep(Duration::from_secs(2)).await;
    assert!((1 << 20..=96 << 20).contains(&buffered_bytes(&ports).await));
    assert!(http(&ports, "PUT /v1/keys/k", &value).await.starts_with("HTTP/1.1 201"));
}

#[tokio::test]
#[should_panic(expected = "an idle node refuses gets")]
async fn known_issue_a_pipeline_of_long_gets_is_refused_in_part() {
    let (ports, value) = (start(&[]), bytes::Bytes::from(vec![b'x'; 1 << 20]));
    (0..200).for_each(|n| _ = ports.archive.lock().unwrap().put(format!("k{n}"), value.clone()));
    let replies = exchange(ports.resp, String::from_iter((0..200).map(|n| format!("GET k{n}\r\n")))).await;
    assert!(replies.matches("x\r\n").count() == 200, "an idle node refuses gets");
}

/// The node closes hogs within a second, so a slow machine may miss the peak. It then takes a new crowd.
async fn fill_memory_with_hogs(ports: &Ports) -> Vec<TcpStream> {
    let shed =
        async |ports| metric(ports, r#"ringkeep_client_connections_shed_total{protocol="http"} "#).await;
    for _ in 0..10 {
        let (shed_before, mut crowd) = (shed(ports).await, Vec::new());
        for _ in 0..200 {
            let mut hog = TcpStream::connect(ports.http).await.unwrap();
            hog.write_all("GET /v1/keys/big HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(100).as_bytes())
                .await
                .unwrap();
            crowd.push(hog);
        }
        let give_up_at = tokio::time::Instant::now() + Duration::from_secs(10);
        while tokio::time::Instant::now() < give_up_at {
            let scrape = tokio::time::timeout(Duration::from_secs(30), buffered_bytes(ports));
            if scrape.await.expect("the metrics are served meanwhile") >= 86 << 20 {
                return crowd;
            }
            sleep(Duration::from_millis(5)).await;
        }
        assert!(shed(ports).await > shed_before, "the memory neither filled nor was freed");
    }
    panic!("no crowd filled the memory for clients");
}

#[tokio::test]
async fn large_requests_wait_their_turn_in_a_crowd_that_never_reads() {
    let (ports, value) = (start(&[]), "x".repeat(1 << 20));
    ports.archive.lock().unwrap().put("big", value.clone());
    let _crowd = fill_memory_with_hogs(&ports).await;
    let (http_get, http_put, redis_get, redis_set) = tokio::join!(
        http(&ports, "GET /v1/keys/big", ""),
        http(&ports, "PUT /v1/keys/new", &value),
        exchange(ports.resp, "GET big\r\n"),
        exchange(ports.resp, format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n{value}\r\n")),
    );
    assert!(http_get.ends_with(&value), "{http_get}");
    assert!(http_put.starts_with("HTTP/1.1 201"), "{http_put}");
    assert!(redis_get.starts_with("$1048576\r\n"), "{redis_get}");
    assert_eq!(redis_set, "+OK\r\n");
    assert!(buffered_bytes(&ports).await <= 96 << 20);
}

#[tokio::test]
async fn time_in_line_for_memory_counts_against_the_deadline() {
    let (ports, value) = (start(&["--resp-deadline", "10s"]), "x".repeat(1 << 20));
    let stuck = || ports.archive.lock().unwrap().stuck.len();
    let until_stuck = async |count| {
        while stuck() < count {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let skip = async |seconds| {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
    };
    let put =
        format!("PUT /v1/keys/stuck HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048576\r\n\r\n{value}");
    let set = format!("*3\r\n$3\r\nSET\r\n$5\r\nstuck\r\n$1048576\r\n{value}\r\n");
    // Each holds 16 KiB less than 1 MiB, so these leave no room in 88 MiB for another.
    for count in 1..=89 {
        tokio::spawn(exchange(ports.http, put.clone()));
        until_stuck(count).await;
    }
    let mut waiting = [exchange(ports.http, put), exchange(ports.resp, set)].map(tokio::spawn);
    sleep(Duration::from_millis(200)).await;
    assert_eq!(stuck(), 89);
    skip(5).await;
    ports.archive.lock().unwrap().stuck.clear();
    until_stuck(2).await;
    skip(5).await;
    for (reply, unknown) in waiting.iter_mut().zip(["HTTP/1.1 504", "-UNKNOWN"]) {
        let reply =
            tokio::time::timeout(Duration::from_secs(2), reply).await.expect("it is overdue").unwrap();
        assert!(reply.starts_with(unknown), "{reply}");
    }
}

#[tokio::test]
async fn a_full_port_closes_a_silent_client_before_one_in_use() {
    let ports = start(&["--max-clients", "2"]);
    let mut regular = BufReader::new(TcpStream::connect(ports.resp).await.unwrap());
    let mut ping = async || {
        let mut reply = String::new();
        regular.write_all(b"PING\r\n").await.unwrap();
        regular.read_line(&mut reply).await.unwrap();
        assert_eq!(reply, "+PONG\r\n");
    };
    ping().await;
    let mut silent = TcpStream::connect(ports.resp).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(exchange(ports.resp, "PING\r\n").await, "+PONG\r\n");
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
    ping().await;
}

#[tokio::test(start_paused = true)]
async fn half_a_request_is_not_waited_for_forever() {
    let ports = start(&[]);
    for (addr, start) in [
        (ports.resp, "*2\r\n$3\r\nGET\r\n"),
        (ports.http, "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n"),
        (ports.http, "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\nhalf"),
    ] {
        let mut stream = TcpStream::connect(addr).await.unwrap();
        stream.write_all(start.as_bytes()).await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn a_limit_is_enforced_before_the_bytes_arrive() {
    let ports = start(&[]);
    for (addr, start, reply) in [
        (ports.resp, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048577\r\n", "-ERR values are at most"),
        (
            ports.http,
            "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048577\r\n\r\n",
            "HTTP/1.1 413",
        ),
    ] {
        let (mut stream, mut line) = (BufReader::new(TcpStream::connect(addr).await.unwrap()), String::new());
        stream.write_all(start.as_bytes()).await.unwrap();
        stream.read_line(&mut line).await.unwrap();
        assert!(line.starts_with(reply), "{line}");
    }
}

#[tokio::test]
async fn codings_and_queries_that_the_node_would_not_heed_are_refused() {
    let ports = start(&[]);
    let (chunked, whole) = ("\r\n1\r\nv\r\n0\r\n\r\n", "Content-Length: 1\r\n\r\nv");
    for (headers, body, status) in [
        ("Transfer-Encoding: gzip, chunked", chunked, 501),
        ("Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked", chunked, 501),
        ("Transfer-Encoding: chunked, chunked", chunked, 501),
        ("Transfer-Encoding: gzip", whole, 400),
        ("Content-Encoding: identity\r\nContent-Encoding: gzip", whole, 415),
        ("Content-Encoding: identity, br", whole, 415),
        ("Content-Encoding: Identity\r\nTransfer-Encoding: Chunked", chunked, 201),
    ] {
        let reply = exchange(
            ports.http,
            format!("PUT /v1/keys/a HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n{body}"),
        )
        .await;
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{headers}: {reply}");
    }
    for line in [
        "GET /v1/keys/a?b",
        "HEAD /v1/keys/a?",
        "DELETE /v1/keys/a?b",
        "GET /v1/locate/a?b",
        "POST /v1/leave?dry_run=true",
    ] {
        assert!(http(&ports, line, "").await.starts_with("HTTP/1.1 400"), "{line}");
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 1);
}

#[tokio::test]
async fn a_fragment_in_a_target_reaches_no_other_key() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("lang/C", "kept");
    let sound = "GET /v1/keys/lang/C HTTP/1.1\r\nHost: localhost\r\n\r\n";
    for line in ["PUT /v1/keys/lang/C#", "DELETE /v1/keys/lang/C#7", "GET /v1/keys?prefix=lang#x"] {
        let request = format!("{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n");
        assert!(exchange(ports.http, request.clone()).await.starts_with("HTTP/1.1 400"));
        let replies = exchange(ports.http, format!("{sound}{request}")).await;
        assert!(replies.contains("HTTP/1.1 400") && replies.contains("connection: close"), "{replies}");
        assert!(exchange(ports.http, sound).await.ends_with("kept"));
    }
}

#[tokio::test]
async fn a_batch_with_a_condition_in_its_head_is_refused() {
    let ports = start(&[]);
    for (route, condition, item) in [
        ("put", "If-None-Match: *", r#"{"key":"k","value":"v"}"#),
        ("delete", "If-Match: \"a\"", r#"{"key":"k"}"#),
    ] {
        let body = format!(r#"{{"records":[{item}]}}"#);
        let head = format!(
            "POST /v1/batch/{route} HTTP/1.1\r\nHost: localhost\r\n{condition}\r\nContent-Length: {}",
            body.len()
        );
        assert!(exchange(ports.http, format!("{head}\r\n\r\n{body}")).await.starts_with("HTTP/1.1 400"));
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn a_body_that_would_go_unread_is_refused() {
    let ports = start(&[]);
    for body in ["new", "", "DELETE /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n"] {
        let reply =
            exchange(ports.http, format!("PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\n\r\n{body}")).await;
        assert!(reply.starts_with("HTTP/1.1 411"), "{reply}");
    }
    let delete =
        "DELETE /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n{\"if_version\":\"a\"}";
    assert!(exchange(ports.http, delete).await.starts_with("HTTP/1.1 400"));
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
    let empty = "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    assert!(exchange(ports.http, empty).await.starts_with("HTTP/1.1 201"));
}

#[tokio::test]
async fn a_token_that_is_withdrawn_during_an_upload_writes_nothing() {
    let path = std::env::temp_dir().join(format!("ringkeep-withdrawn-{}", std::process::id()));
    std::fs::write(&path, "kept\ngone\n").unwrap();
    let ports = start(&["--token-file", path.to_str().unwrap()]);
    let mut stream = TcpStream::connect(ports.http).await.unwrap();
    let head = "PUT /v1/keys/k HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer gone\r\n\
        Expect: 100-continue\r\nContent-Length: 1";
    stream.write_all(format!("{head}\r\n\r\n").as_bytes()).await.unwrap();
    let mut go_on = [0; 25];
    stream.read_exact(&mut go_on).await.unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
    std::fs::write(&path, "kept\n").unwrap();
    (ports.reload)().unwrap();
    std::fs::remove_file(&path).unwrap();
    stream.write_all(b"v").await.unwrap();
    stream.read_exact(&mut go_on).await.unwrap();
    assert!(go_on.starts_with(b"HTTP/1.1 401"));
}

#[tokio::test]
async fn no_refusal_has_go_redis_send_applied_writes_again() {
    let ports = start(&[]);
    let replies = exchange(ports.resp, "GET refused\r\nSET lock 1 NX\r\n").await;
    assert!(replies.starts_with("-TRYAGAIN\t") && replies.ends_with("+OK\r\n"), "{replies}");
    for harmless in ["SET refused 1\r\n", "SET refused 1\r\nGET lock\r\n"] {
        assert!(exchange(ports.resp, harmless).await.starts_with("-TRYAGAIN "));
    }
    let mut other = TcpStream::connect(ports.resp).await.unwrap();
    other.write_all(b"CLIENT SETINFO LIB-NAME redis-py\r\n").await.unwrap();
    other.read_exact(&mut [0; 5]).await.unwrap();
    other.write_all(b"GET refused\r\nSET lock 1 NX\r\n").await.unwrap();
    let mut reply = [0; 10];
    other.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"-TRYAGAIN ");
}

#[tokio::test]
async fn nor_if_the_rest_of_go_redis_pipeline_comes_after_the_refusal() {
    let ports = start(&[]);
    let mut client = TcpStream::connect(ports.resp).await.unwrap();
    client.write_all(b"CLIENT SETINFO LIB-NAME go-redis(,go1.22)\r\n").await.unwrap();
    client.read_exact(&mut [0; 5]).await.unwrap();
    client.write_all(b"GET refused\r\n").await.unwrap();
    let mut reply = [0; 10];
    client.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"-TRYAGAIN\t");
}

#[tokio::test]
async fn no_key_is_touched_after_a_refused_select() {
    let ports = start(&[]);
    let replies =
        exchange(ports.resp, "SELECT 1\r\nSET k v\r\nGET k\r\nSCAN 0\r\nSELECT 0\r\nGET k\r\n").await;
    assert!(
        replies.starts_with("-ERR")
            && replies.matches("-NOTRUN").count() == 3
            && replies.ends_with("+OK\r\n$-1\r\n"),
        "{replies}"
    );
}

/// Nothing tells a library's second try from another client's command, so it must not get the lock too.
#[tokio::test]
async fn a_write_that_its_client_sends_again_is_judged_as_a_new_one() {
    let ports = start(&[]);
    for (command, value) in [("SET lock me NX", "me"), ("SET lock it IFEQ me", "it")] {
        for reply in ["+OK", "$-1"] {
            let replies = exchange(ports.resp, format!("{command}\r\nGET lock\r\n")).await;
            assert_eq!(replies, format!("{reply}\r\n$2\r\n{value}\r\n"));
        }
    }
}

/// A known issue: the kernel forgets whose a connection was once it has acknowledged its closing.
#[tokio::test]
#[should_panic(expected = "the write was refused unseen")]
async fn known_issue_a_script_that_closes_before_a_busy_node_looks_is_refused() {
    let ports = start(&[]);
    std::io::Write::write_all(&mut std::net::TcpStream::connect(ports.resp).unwrap(), b"SET k v\r\n")
        .unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    assert_eq!(exchange(ports.resp, "GET k\r\n").await, "$1\r\nv\r\n", "the write was refused unseen");
}
