//! The guards of HTTP/2. Frames are made here, as a client's library would not send most of these.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::common::{Ports, start};
use crate::guards::{SOON, stuck_call};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const NO_WINDOW: &[u8] = &[0, 4, 0, 0, 0, 0];
/// With no table of fields, each status is spelt out or is in the static one.
const NO_TABLE: &[u8] = &[0, 1, 0, 0, 0, 0];
const REFUSED_STREAM: u16 = 7;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn head_with(stream: u32, flags: u8, method: &str, key: &str, more: &[(&str, &str)]) -> Vec<u8> {
    let path = if key.starts_with('/') { key.into() } else { format!("/v1/keys/{key}") };
    let fields = [&[(":method", method), (":scheme", "http"), (":path", &path)], more].concat();
    let spell = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    frame(HEADERS, flags | END_HEADERS, stream, &fields.into_iter().flat_map(spell).collect::<Vec<_>>())
}

fn head(stream: u32, flags: u8, method: &str, key: &str) -> Vec<u8> {
    head_with(stream, flags, method, key, &[(":authority", "localhost")])
}

fn put_head(stream: u32, key: &str, len: &str) -> Vec<u8> {
    head_with(stream, 0, "PUT", key, &[(":authority", "localhost"), ("content-length", len)])
}

pub fn opening(settings: &[u8]) -> Vec<u8> {
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(SETTINGS, 0, 0, &[NO_TABLE, settings].concat())]
        .concat()
}

pub fn ping() -> Vec<u8> {
    frame(PING, 0, 0, &[0; 8])
}

pub fn delete(stream: u32, key: &str) -> Vec<u8> {
    head(stream, END_STREAM, "DELETE", key)
}

pub fn put(stream: u32, key: &str) -> Vec<u8> {
    [put_head(stream, key, "1"), frame(DATA, END_STREAM, stream, b"v")].concat()
}

struct Raw {
    reader: TcpStream,
    /// It lets no task run.
    writer: std::net::TcpStream,
}

impl Raw {
    async fn open(ports: &Ports, settings: &[u8]) -> Raw {
        let writer = TcpStream::connect(ports.http).await.unwrap().into_std().unwrap();
        writer.set_nodelay(true).unwrap();
        let mut raw = Raw { reader: TcpStream::from_std(writer.try_clone().unwrap()).unwrap(), writer };
        raw.send([opening(settings)]);
        sleep(Duration::from_millis(50)).await;
        raw
    }

    fn send(&mut self, frames: impl IntoIterator<Item = Vec<u8>>) {
        self.writer.write_all(&frames.into_iter().flatten().collect::<Vec<_>>()).unwrap();
    }

    /// The next statuses, or the codes of resets, in the order of their streams.
    async fn outcomes(&mut self, count: usize) -> Vec<u16> {
        let mut outcomes = std::collections::BTreeMap::new();
        while outcomes.len() < count {
            let (len_and_kind, _flags) = (self.reader.read_u32().await.unwrap(), self.reader.read_u8().await);
            let (stream, mut payload) =
                (self.reader.read_u32().await.unwrap(), vec![0; len_and_kind as usize >> 8]);
            self.reader.read_exact(&mut payload).await.unwrap();
            let outcome = match (len_and_kind as u8, payload.strip_prefix(&[0x20]).unwrap_or(&payload)) {
                (RESET, [.., code @ (1..)]) => u16::from(*code),
                (HEADERS, [index @ 0x88..=0x8e, ..]) => {
                    [200, 204, 206, 304, 400, 404, 500][*index as usize - 0x88]
                }
                (HEADERS, [_, len, rest @ ..]) => {
                    let (mut status, speed) = (Vec::new(), httlib_huffman::DecoderSpeed::OneBit);
                    httlib_huffman::decode(&rest[..usize::from(len & 0x7f)], &mut status, speed).unwrap();
                    str::from_utf8(&status).unwrap().parse().unwrap()
                }
                _ => continue,
            };
            outcomes.entry(stream).or_insert(outcome);
        }
        outcomes.into_values().collect()
    }
}

#[tokio::test]
async fn thousands_of_streams_and_the_longest_value_pass_on_one_connection() {
    let ports = start(&[]);
    let (sender, driver) =
        h2::client::handshake(TcpStream::connect(ports.http).await.unwrap()).await.unwrap();
    tokio::spawn(driver);
    let exchange = async |method: &str, key: usize, body: Bytes| {
        let request = hyper::Request::builder().method(method).uri(format!("http://localhost/v1/keys/{key}"));
        let request = request.header("content-length", body.len());
        let mut sender = sender.clone().ready().await.unwrap();
        let (reply, mut stream) = sender.send_request(request.body(()).unwrap(), body.is_empty()).unwrap();
        let _ = stream.send_data(body, true);
        let ((head, mut stream), mut body) = (reply.await.unwrap().into_parts(), Vec::new());
        while let Some(data) = stream.data().await.transpose().unwrap() {
            stream.flow_control().release_capacity(data.len()).unwrap();
            body.extend(data);
        }
        (head.status.as_u16(), body)
    };
    let put_and_get = async |key: usize| {
        let value = vec![key as u8; if key == 0 { 1 << 20 } else { 500 }];
        assert_eq!(exchange("PUT", key, value.clone().into()).await.0, 201);
        assert_eq!(exchange("HEAD", key, Bytes::new()).await, (200, vec![]));
        assert!(exchange("GET", key, Bytes::new()).await == (200, value));
    };
    futures_util::future::join_all((0..2000).map(put_and_get)).await;
    assert_eq!(exchange("PUT", 0, vec![0; (1 << 20) + 1].into()).await.0, 413);
}

#[tokio::test]
async fn no_write_that_waited_through_a_pause_is_begun_whatever_follows_it() {
    let ports = start(&[]);
    let mut raw = Raw::open(&ports, &[]).await;
    raw.send([put_head(1, "body-waited", "1")]);
    sleep(Duration::from_millis(50)).await;
    raw.send([frame(DATA, END_STREAM, 1, b"v"), put(3, "k"), head(5, END_STREAM, "DELETE", "k")]);
    raw.send([put_head(7, "head-waited", "1"), head(9, END_STREAM, "GET", "k")]);
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    raw.send([frame(DATA, END_STREAM, 7, b"v")]);
    assert_eq!(raw.outcomes(5).await, [503, 503, 503, 503, 404]);
    assert_eq!(ports.archive.lock().unwrap().calls, 1);
    raw.send([put(11, "k")]);
    assert_eq!(raw.outcomes(1).await, [201]);
}

#[tokio::test]
async fn a_value_that_is_cut_off_is_not_saved() {
    let ports = start(&[]);
    for is_heard_first in [false, true] {
        let mut raw = Raw::open(&ports, &[]).await;
        raw.send(
            [1, 3, 5].map(|stream| [put_head(stream, "k", "4"), frame(DATA, 0, stream, b"half")].concat()),
        );
        if is_heard_first {
            sleep(Duration::from_millis(50)).await;
        }
        raw.send([frame(RESET, 0, 1, &[0; 4]), frame(RESET, 0, 3, &[0, 0, 0, 8])]);
        let stated = [(":authority", "localhost"), ("content-length", "9")];
        raw.send([head_with(7, 0, "PUT", "k", &stated), frame(DATA, END_STREAM, 7, b"half")]);
        raw.send([head_with(9, END_STREAM, "PUT", "k", &stated)]);
        let stated = [(":authority", "localhost"), ("content-length", "0")];
        raw.send([head_with(11, 0, "PUT", "k", &stated), frame(DATA, END_STREAM, 11, b"more")]);
        sleep(Duration::from_millis(50)).await;
        raw.reader.shutdown().await.unwrap();
        sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn an_upload_that_a_proxy_ends_for_a_client_that_has_gone_is_not_saved() {
    let ports = start(&[]);
    let mut raw = Raw::open(&ports, &[]).await;
    raw.send([head(1, 0, "PUT", "k"), frame(DATA, 0, 1, b"half"), frame(DATA, END_STREAM, 1, b"")]);
    assert_eq!(raw.outcomes(1).await, [411]);
    raw.send([put(3, "k")]);
    assert_eq!(raw.outcomes(1).await, [201]);
}

#[tokio::test]
async fn a_put_empties_a_record_only_if_it_says_so() {
    let ports = start(&[]);
    let mut raw = Raw::open(&ports, &[]).await;
    let stated = [(":authority", "localhost"), ("content-length", "0")];
    raw.send([
        head(1, END_STREAM, "PUT", "k"),
        head(3, 0, "PUT", "k"),
        frame(DATA, END_STREAM, 3, b""),
        head_with(5, END_STREAM, "PUT", "empty", &stated),
    ]);
    assert_eq!(raw.outcomes(3).await, [411, 411, 201]);
    assert_eq!(ports.archive.lock().unwrap().calls, 1);
}

#[tokio::test]
async fn hosts_origins_fences_and_fragments_are_refused_as_in_http_1() {
    let ports = start(&[]);
    let (mut raw, local) = (Raw::open(&ports, &[]).await, (":authority", "localhost"));
    let delete = |stream, more: &[_]| head_with(stream, END_STREAM, "DELETE", "k", more);
    raw.send([
        delete(1, &[(":authority", "rebound.example")]),
        delete(3, &[(":authority", "rebound.example"), ("host", "localhost")]),
        delete(5, &[]),
        delete(7, &[local, ("origin", "http://other.example")]),
        delete(9, &[local, ("ringkeep-until", "1.1")]),
        delete(11, &[&[local][..], &[("x", "y"); 101]].concat()),
        head(13, END_STREAM, "DELETE", "k?b"),
        head(15, END_STREAM, "DELETE", "k#b"),
        delete(17, &[local]),
    ]);
    assert_eq!(raw.outcomes(9).await, [403, 400, 400, 403, 503, 431, 400, 400, REFUSED_STREAM]);
    assert_eq!(ports.archive.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn streams_past_the_ports_room_are_refused_and_a_new_connection_is_still_served() {
    let (ports, mut hogs) = (start(&[]), Vec::new());
    for _ in 0..3 {
        let mut raw = Raw::open(&ports, &[]).await;
        let heads: Vec<u8> = (0..2000).flat_map(|n| put_head(2 * n + 1, "k", "100000")).collect();
        raw.reader.write_all(&heads).await.unwrap();
        raw.send([head(4001, END_STREAM, "GET", "k")]);
        hogs.push((raw.outcomes(1).await[0], raw));
    }
    assert_eq!(hogs.iter().map(|it| it.0).collect::<Vec<_>>(), [404, 404, REFUSED_STREAM]);
    let mut raw = Raw::open(&ports, &[]).await;
    raw.send([put(1, "k")]);
    assert_eq!(raw.outcomes(1).await, [201]);
}

#[tokio::test]
async fn a_client_that_never_opens_its_window_is_closed_when_memory_is_short() {
    let ports = start(&[]);
    ports.archive.lock().unwrap().put("long", vec![0; 1 << 20]);
    let mut raw = Raw::open(&ports, NO_WINDOW).await;
    raw.send((0..200).map(|n| head(2 * n + 1, END_STREAM, "GET", "long")));
    let closed =
        tokio::time::timeout(Duration::from_secs(8), raw.reader.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(closed && crate::buffered_bytes(&ports).await < 1 << 20);
}

#[tokio::test]
async fn a_blank_length_is_no_length() {
    let mut raw = Raw::open(&start(&[]), &[]).await;
    raw.send([put_head(1, "k", ""), frame(DATA, END_STREAM, 1, b"")]);
    assert_eq!(raw.outcomes(1).await, [411]);
}

#[tokio::test]
async fn a_read_of_a_set_heeds_its_conditions() {
    let ports = start(&[]);
    let mut raw = Raw::open(&ports, &[]).await;
    let set = crate::guards::set_of(&["a".into()]);
    let own = format!("\"{}\"", set.version);
    for (stream, condition, expected) in [
        (1, ("if-match", "\"other\""), 412),
        (3, ("if-match", &*own), 200),
        (5, ("if-none-match", &own), 304),
        (7, ("if-none-match", "\"other\""), 200),
    ] {
        let fields = [(":authority", "localhost"), condition];
        raw.send([head_with(stream, END_STREAM, "GET", "/v1/sets/stuck", &fields)]);
        stuck_call(&ports).await.send(Ok(ringkeep_core::Response::Value(Some(set.clone())))).unwrap();
        assert_eq!(raw.outcomes(1).await, [expected]);
    }
}

#[tokio::test]
async fn a_hash_under_a_name_from_the_table_is_a_fragment_only_in_a_path() {
    let mut raw = Raw::open(&start(&[]), &[]).await;
    let get = |stream, fields: &[u8]| {
        frame(HEADERS, END_STREAM | END_HEADERS, stream, &[b"\x82\x86\x01\x09localhost", fields].concat())
    };
    // The first enters `:path` and `x` in the table, where they are then 63 and 62.
    raw.send([get(1, b"\x44\x0a/v1/keys/k\x40\x01x\x04/a#1"), get(3, b"\xbf\x0f\x2f\x04/a#2")]);
    raw.send([get(5, b"\x0f\x30\x0c/v1/keys/k#3")]);
    assert_eq!(raw.outcomes(3).await, [404, 404, 400]);
}

#[tokio::test]
async fn a_follower_that_resets_its_stream_waits_no_longer() {
    let ports = start(&[]);
    let mut raw = Raw::open(&ports, &[]).await;
    raw.send([head(1, END_STREAM, "GET", "/v1/changes?cursor=all&wait=300")]);
    let mut call = stuck_call(&ports).await;
    raw.send([frame(RESET, 0, 1, &[0, 0, 0, 8])]);
    tokio::time::timeout(SOON, call.closed()).await.unwrap();
}

#[tokio::test]
async fn a_client_with_no_token_gets_few_streams_and_none_of_the_pool() {
    let path = std::env::temp_dir().join(format!("ringkeep-stranger-{}", std::process::id()));
    std::fs::write(&path, "sesame").unwrap();
    let ports = start(&["--token-file", path.to_str().unwrap()]);
    std::fs::remove_file(&path).unwrap();
    for (token, served) in [("Bearer guess", 16), ("Bearer sesame", 300)] {
        let mut raw = Raw::open(&ports, NO_WINDOW).await;
        let fields = [(":authority", "localhost"), ("authorization", token)];
        raw.send((0..300).map(|n| head_with(2 * n + 1, END_STREAM, "GET", "/openapi.json", &fields)));
        assert_eq!(raw.outcomes(300).await, [vec![200; served], vec![REFUSED_STREAM; 300 - served]].concat());
        let ask = "GET /metrics HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer sesame\r\n\r\n";
        assert!(crate::exchange(ports.http, ask).await.contains("\nringkeep_client_buffer_bytes 0\n"));
    }
}

#[tokio::test]
async fn short_replies_past_the_ports_room_are_refused_and_end_no_connection() {
    let (ports, mut clients, mut outcomes) = (start(&[]), Vec::new(), Vec::new());
    ports.archive.lock().unwrap().put("k", vec![0; 16_000]);
    for _ in 0..4 {
        let mut raw = Raw::open(&ports, NO_WINDOW).await;
        let heads: Vec<u8> = (0..2000).flat_map(|n| head(2 * n + 1, END_STREAM, "GET", "k")).collect();
        raw.reader.write_all(&heads).await.unwrap();
        outcomes.extend(raw.outcomes(2000).await);
        clients.push(raw);
    }
    assert!(outcomes.iter().all(|it| [200, 503, REFUSED_STREAM].contains(it)));
    assert!((48 << 20..96 << 20).contains(&(16_000 * outcomes.iter().filter(|it| **it == 200).count())));
    for raw in &mut clients {
        raw.send([delete(4001, "other")]);
        assert!(matches!(raw.outcomes(1).await[..], [204 | REFUSED_STREAM]));
    }
}

#[tokio::test]
async fn any_number_of_excess_streams_are_refused_and_the_rest_answered() {
    let mut raw = Raw::open(&start(&[]), &[]).await;
    let heads: Vec<u8> = (0..4000).flat_map(|n| put_head(2 * n + 1, "k", "1")).collect();
    raw.reader.write_all(&heads).await.unwrap();
    assert_eq!(raw.outcomes(4000 - 2048).await, [REFUSED_STREAM; 4000 - 2048]);
    raw.send([frame(DATA, END_STREAM, 1, b"v")]);
    assert_eq!(raw.outcomes(1).await, [201]);
}

#[tokio::test]
async fn the_short_bodies_of_refused_puts_end_no_connection() {
    let mut raw = Raw::open(&start(&[]), NO_WINDOW).await;
    for streams in Vec::from_iter((1..1200).step_by(2)).chunks(20) {
        raw.send(streams.iter().map(|stream| head(*stream, 0, "PUT", "k")));
        assert_eq!(raw.outcomes(20).await, [411; 20]);
        let body = |stream| [frame(DATA, 0, stream, b"v").repeat(20), frame(DATA, END_STREAM, stream, b"")];
        raw.send(streams.iter().copied().flat_map(body));
    }
    raw.send([put(1201, "k")]);
    assert_eq!(raw.outcomes(1).await, [201]);
}
