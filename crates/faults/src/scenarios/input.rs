//! Input that no good client or peer would send, aimed at one node of a ring under load.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ringkeep_load::Ring;

use super::identity::other_ring_options;
use crate::trial::{HEALING, Trial};
use crate::wire::{exchange, head, key_request};

/// Well under a request's deadline, so a refusal by timeout doesn't count.
const QUICKLY: Duration = Duration::from_secs(5);
const MEMORY_MIB_MAX: u64 = 256;

fn ensure_small(trial: &Trial) -> Result<()> {
    let peak = trial.peak_memory_mib(0)?;
    ensure!(peak <= MEMORY_MIB_MAX, "the node took {peak} MiB");
    Ok(())
}

fn junk(len: usize) -> Vec<u8> {
    rand::random_iter().take(len).collect()
}

/// The start of the reply, which is empty if the node hung up.
fn first_words(addr: SocketAddr, input: &[u8]) -> Result<String> {
    let mut stream = TcpStream::connect(addr)?;
    stream.set_write_timeout(Some(QUICKLY))?;
    stream.set_read_timeout(Some(QUICKLY))?;
    // The node may refuse before it has read it all.
    stream.write_all(input).ok();
    let mut reply = [0; 64];
    match stream.read(&mut reply) {
        Err(error) if error.kind() == ErrorKind::ConnectionReset => Ok(String::new()),
        len => Ok(String::from_utf8_lossy(&reply[..len.context("no quick refusal")?]).into_owned()),
    }
}

pub fn bad_requests(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let (http, resp) = (trial.spec(0).endpoint.http, trial.spec(0).endpoint.resp);
    let put = |headers: &str| head(http, "PUT", "/v1/keys/bad", headers);
    let set = |key: &[u8], value: &[u8]| {
        let bulk = |word: &[u8]| [format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat();
        [b"*3\r\n".to_vec(), bulk(b"SET"), bulk(key), bulk(value)].concat()
    };
    let chunk = [b"10000\r\n", &junk(1 << 16)[..], b"\r\n"].concat();
    let batch = format!("Content-Type: application/json\r\nContent-Length: {}\r\n", 1 << 20);
    // An empty reply in a list allows hanging up.
    let cases: [(&str, SocketAddr, Vec<u8>, &[&str]); 19] = [
        ("a long key", http, key_request(http, "PUT", &"k".repeat(1025), b"v"), &["HTTP/1.1 414"]),
        ("a long value", http, key_request(http, "PUT", "bad", &junk((1 << 20) + 1)), &["HTTP/1.1 413"]),
        ("a promise of 10 GB", http, put("Content-Length: 10000000000\r\n"), &["HTTP/1.1 413"]),
        (
            "endless chunks",
            http,
            [put("Transfer-Encoding: chunked\r\n"), chunk.repeat(64)].concat(),
            &["HTTP/1.1 413", ""],
        ),
        ("a long header", http, put(&format!("X: {}\r\n", "x".repeat(4 << 20))), &["HTTP/1.1 4", ""]),
        ("a negative length", http, put("Content-Length: -1\r\n"), &["HTTP/1.1 400"]),
        ("a bad ETag", http, put("Content-Length: 0\r\nIf-Match: \"\r\n"), &["HTTP/1.1 4"]),
        (
            "a foreign origin",
            http,
            put("Content-Length: 0\r\nOrigin: http://example.org\r\n"),
            &["HTTP/1.1 403"],
        ),
        (
            "nested JSON",
            http,
            [head(http, "POST", "/v1/batch/put", &batch), vec![b'['; 1 << 20]].concat(),
            &["HTTP/1.1 4"],
        ),
        ("junk for HTTP", http, [&[0][..], &junk(4096)].concat(), &["HTTP/1.1 400", ""]),
        ("a long Redis key", resp, set(&junk(1025), b"v"), &["-ERR"]),
        ("an empty Redis key", resp, set(b"", b"v"), &["-ERR"]),
        ("a long Redis value", resp, set(b"bad", &junk((1 << 20) + 1)), &["-ERR"]),
        ("a bulk string of 10 GB", resp, b"*2\r\n$3\r\nGET\r\n$10000000000\r\n".to_vec(), &["-ERR"]),
        ("two billion words", resp, b"*2000000000\r\n".to_vec(), &["-ERR"]),
        ("nested arrays", resp, b"*1\r\n".repeat(100_000), &["-ERR", ""]),
        ("a negative bulk length", resp, b"*1\r\n$-5\r\n".to_vec(), &["-ERR"]),
        ("an endless line", resp, vec![b'a'; 8 << 20], &["-ERR", ""]),
        (
            "HTTP for Redis",
            resp,
            [head(resp, "POST", "/", ""), set(b"bad", b"v")].concat(),
            &["-ERR", "HTTP/1.1 4", ""],
        ),
    ];
    for _ in 0..trial.scaled(2, 20) {
        for (what, addr, input, allowed) in &cases {
            let reply = first_words(*addr, input).context(*what)?;
            let is_allowed = |start: &&str| reply.starts_with(start) && start.is_empty() == reply.is_empty();
            ensure!(allowed.iter().any(is_allowed), "{what} got {reply:?}");
        }
    }
    ensure!(exchange(http, "GET", "bad", b"")?.0 == 404, "a refused write was applied");
    ensure_small(trial)
}

pub fn slow_clients(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let (endpoint, peer) = (trial.spec(0).endpoint, trial.spec(0).peer);
    let (http, resp) = (endpoint.http, endpoint.resp);
    ensure!(exchange(http, "PUT", "large", &junk(1 << 20))?.0 < 300, "a value of 1 MiB was refused");
    let most_of_a_value = junk(1_000_000);
    let beginnings = [
        (http, Vec::new()),
        (resp, Vec::new()),
        (peer, Vec::new()),
        (http, b"GET /v1/keys/large HTTP/1.1\r\nX: ".to_vec()),
        (
            http,
            [&head(http, "PUT", "/v1/keys/slow", "Content-Length: 1048576\r\n"), &most_of_a_value[..]]
                .concat(),
        ),
        (resp, [b"*3\r\n$3\r\nSET\r\n$4\r\nslow\r\n$1048576\r\n", &most_of_a_value[..]].concat()),
        // Each of these asks for a gigabyte, and reads none of it.
        (resp, b"GET large\r\n".repeat(1000)),
        (http, format!("GET /v1/keys/large HTTP/1.1\r\nHost: {http}\r\n\r\n").repeat(1000).into_bytes()),
    ];
    let mut clients = Vec::new();
    for (addr, beginning) in beginnings.iter().cycle().take(trial.scaled(200, 800)) {
        let mut stream = TcpStream::connect(addr)?;
        stream.set_write_timeout(Some(Duration::from_millis(20)))?;
        // The node may stop reading, or hang up.
        stream.write_all(beginning).ok();
        clients.push(stream);
    }
    for _ in 0..trial.scaled(12, 40) {
        trial.run_for(1);
        for trickler in clients.chunks_mut(beginnings.len()).flat_map(|group| &mut group[3..6]) {
            trickler.write_all(b"x").ok();
        }
        let (status, body) = exchange(http, "GET", "large", b"")?;
        ensure!(status == 200, "slow clients shut out a good one: {status} {body}");
    }
    ensure!(exchange(http, "DELETE", "large", b"")?.0 < 300, "a delete failed");
    ensure_small(trial)
}

/// Real datagrams: what the ring sends to the address of a node that has just died.
fn overhear(trial: &mut Trial, node: usize) -> Result<Vec<Vec<u8>>> {
    trial.kill(&[node]);
    let socket = UdpSocket::bind(trial.spec(node).peer)?;
    socket.set_read_timeout(Some(Duration::from_millis(100)))?;
    let (start, mut buffer, mut heard) = (Instant::now(), vec![0; 1 << 16], Vec::new());
    while start.elapsed() < Duration::from_secs(2) {
        heard.extend(socket.recv(&mut buffer).map(|len| buffer[..len].to_vec()));
    }
    ensure!(!heard.is_empty(), "nothing was sent to the dead node");
    Ok(heard)
}

pub fn bad_peers(trial: &mut Trial) -> Result<()> {
    trial.begin(4)?;
    let heard = overhear(trial, 0)?;
    let name = trial.history.dataset.name(0);
    let key_prefix = name.trim_end_matches('0').as_bytes();
    let is_readable =
        |datagram: &Vec<u8>| datagram.windows(key_prefix.len()).any(|window| window == key_prefix);
    ensure!(!heard.iter().any(is_readable), "keys cross the network in the clear (promise 6)");
    trial.start(0)?;
    trial.await_healed()?;

    let (peer, before) = (trial.spec(0).peer, trial.counters()?);
    let socket = UdpSocket::bind((peer.ip(), 0))?;
    for datagram in heard.iter().cycle().take(trial.scaled(3000, 20_000)) {
        let (mut altered, at) = (datagram.clone(), rand::random_range(0..datagram.len()));
        altered[at] ^= 1 << rand::random_range(0..8);
        for input in [datagram, &altered, &datagram[..at], &junk(rand::random_range(0..1500))] {
            socket.send_to(input, peer)?;
        }
        std::thread::sleep(Duration::from_micros(300));
    }
    for input in heard.iter().take(50).cloned().chain((1..50).map(|n| junk(n * 4096))) {
        first_words(peer, &[input, junk(4096)].concat()).context("junk on the peer stream")?;
    }

    let mut strangers = Ring::found(other_ring_options(trial), "host0")?;
    let stranger = strangers.create("host1")?;
    strangers.nodes[stranger].spec.join = vec![peer];
    strangers.restart(stranger)?;
    let status = strangers.wait_exit(stranger, HEALING).context("an uninvited node was not turned away")?;
    let log = strangers.nodes[stranger].spec.log_tail();
    ensure!(!status.success() && log.contains("ring"), "an uninvited node ended with {status}: {log}");
    let changes = trial.counters()?.roster_changes - before.roster_changes;
    ensure!(changes == 0, "bad input made {changes} roster changes");
    ensure_small(trial)
}
