//! Requests written byte by byte, for nodes that aren't ready and for input that no client would send.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use ringkeep_load::{Action, Dataset, Failure, Key, Outcome, Record, clock};

use crate::audit::FORCED;

/// Longer than any pause that a request is left waiting in.
const PATIENCE: Duration = Duration::from_secs(120);

pub fn head(addr: SocketAddr, method: &str, path: &str, headers: &str) -> Vec<u8> {
    format!("{method} {path} HTTP/1.1\r\nHost: {addr}\r\nConnection: close\r\n{headers}\r\n").into_bytes()
}

pub fn key_request(addr: SocketAddr, method: &str, key: &str, value: &[u8]) -> Vec<u8> {
    let length = format!("Content-Length: {}\r\n", value.len());
    [&head(addr, method, &format!("/v1/keys/{key}"), &length), value].concat()
}

/// The status and the body of a reply that ends with its connection.
fn read_reply(stream: &mut TcpStream) -> Result<(u16, Vec<u8>)> {
    let mut reply = Vec::new();
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.read_to_end(&mut reply)?;
    let body = reply.windows(4).position(|window| window == b"\r\n\r\n").context("no reply")? + 4;
    Ok((
        String::from_utf8_lossy(&reply).split(' ').nth(1).context("no status")?.parse()?,
        reply.split_off(body),
    ))
}

/// A request that stays out of the history.
pub fn exchange_bytes(addr: SocketAddr, method: &str, key: &str, value: &[u8]) -> Result<(u16, Vec<u8>)> {
    let mut stream = TcpStream::connect(addr)?;
    stream.write_all(&key_request(addr, method, key, value))?;
    read_reply(&mut stream)
}

pub fn exchange(addr: SocketAddr, method: &str, key: &str, value: &[u8]) -> Result<(u16, String)> {
    let (status, body) = exchange_bytes(addr, method, key, value)?;
    Ok((status, String::from_utf8_lossy(&body).into_owned()))
}

/// A get, a put or a delete that has been sent. Its reply is timed as it arrives, however late it is collected.
pub struct Pending(JoinHandle<Record>);

impl Pending {
    pub fn send(addr: SocketAddr, dataset: Dataset, key: Key, action: Action) -> Result<Pending> {
        let (method, value) = match action {
            Action::Get => ("GET", Vec::new()),
            Action::Delete => ("DELETE", Vec::new()),
            Action::Put(write) => ("PUT", dataset.value(key, write)),
            conditional => unimplemented!("{conditional:?} is left to the background load"),
        };
        let record = Record {
            key,
            action,
            outcome: Outcome::Failed(Failure::Disconnected),
            sent: clock::now(),
            late: 0,
            took: 0,
            entry: addr.port(),
            generator: FORCED,
            entry_killed: false,
        };
        let mut stream = TcpStream::connect(addr)?;
        stream.write_all(&key_request(addr, method, &dataset.name(key), &value))?;
        Ok(Pending(thread::spawn(move || await_reply(record, stream, dataset))))
    }

    pub fn finish(self) -> Record {
        self.0.join().expect("reading a reply does not panic")
    }
}

fn await_reply(mut record: Record, mut stream: TcpStream, dataset: Dataset) -> Record {
    let Record { key, action, sent, .. } = record;
    if let Ok((status, body)) = read_reply(&mut stream) {
        record.outcome = match (status, action) {
            (200, Action::Get) => dataset.identify(key, &body).map_or(Outcome::Garbled, Outcome::Found),
            (404, Action::Get) => Outcome::Absent,
            (200 | 201 | 204, Action::Put(_) | Action::Delete) => Outcome::Applied,
            (503, _) => Outcome::Failed(Failure::Refused),
            (504, _) => Outcome::Failed(Failure::Unknown),
            _ => Outcome::Failed(Failure::Unexpected),
        };
    }
    Record { took: (clock::now() + 1 - sent) as u32, ..record }
}
