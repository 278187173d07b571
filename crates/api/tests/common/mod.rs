//! Real client ports in front of a scripted node, which can delay, reorder and fail requests at will.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use ringkeep_api::{Args, Server, StartError};
use ringkeep_core::{
    Answer, Ballot, Boot, Change, Failure, Gate, Id, Page, Rank, Record, Request, Response, Version, Write,
    Written,
};
use ringkeep_node::{Command, Handle, Inbox};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    ports: Args,
}

/// Keys that start with `refused` or `unknown` fail that way, as do puts of those words.
/// For those with `far`, a long old value comes too late.
/// A write to one with `unheard` is applied, and its answer is lost.
#[derive(Default)]
pub struct Archive {
    records: BTreeMap<Id, Record>,
    serial: u64,
    pub calls: usize,
    /// Of the values that gets have brought.
    pub fetched_bytes: usize,
    /// A scan that would cover this ID fails.
    pub unlistable: Option<Id>,
    /// Follows, and calls for the keys that start with `stuck`. Only a test answers them.
    pub stuck: Vec<ringkeep_node::Reply>,
    /// With their writes' count. Only a test answers them.
    pub bundles: Vec<(usize, ringkeep_node::Reply)>,
    /// Values that another client puts, one just after each get, under its key.
    pub rivals: Vec<Bytes>,
    pub is_of_0_2_0: bool,
    /// The epoch under which gets are ranked.
    pub ballot: Option<u64>,
}

impl Archive {
    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Version {
        self.serial += 1;
        let (key, version) = (key.into(), Version { boot: Boot(1), serial: self.serial });
        self.records.insert(Id::of_key(&key), Record::new(key, value.into(), version));
        version
    }

    fn answer(&mut self, request: Request) -> Answer {
        self.calls += 1;
        match request {
            _ if request.key().is_some_and(|key| key.starts_with(b"refused")) => Err(Failure::Unavailable),
            Request::Write(Write { key, .. }) if key.starts_with(b"unknown") => Err(Failure::OutcomeUnknown),
            Request::Write(Write { change: Change::Put(value), .. }) if value == "refused" => {
                Err(Failure::Overloaded(Gate::Line))
            }
            Request::Write(Write { change: Change::Put(value), .. }) if value == "unknown" => {
                Err(Failure::OutcomeUnknown)
            }
            Request::Measure { key } => Ok(match self.records.get(&Id::of_key(&key)) {
                Some(long) if !long.is_short() => {
                    Response::Long { version: long.version, len: long.value.len() }
                }
                short => Response::Value(short.cloned()),
            }),
            Request::Get { key } => {
                let found = self.records.get(&Id::of_key(&key)).cloned();
                self.fetched_bytes += found.as_ref().map_or(0, |record| record.value.len());
                if let Some(value) = self.rivals.pop() {
                    self.put(key, value);
                }
                let rank = self.ballot.map(|epoch| Rank::new(Ballot::first(epoch), self.calls as u64));
                Ok(rank.map_or(Response::Value(found.clone()), |rank| Response::Ranked(found, rank)))
            }
            Request::Write(write) => {
                let [is_far, is_unheard] = ["far", "unheard"].map(|it| write.key.starts_with(it.as_bytes()));
                let written =
                    self.write(Write { spares_long: write.spares_long && !self.is_of_0_2_0, ..write });
                let is_late = is_far && written.previous.as_ref().is_some_and(|old| old.value.len() > 4000);
                if is_late || is_unheard {
                    Err(Failure::OutcomeUnknown)
                } else {
                    Ok(Response::Written(written))
                }
            }
            Request::Scan { span, limit, filter, .. } => {
                // Like a real range, each sixteenth of the ring ends among the IDs of one SCAN cursor.
                let range_end = Id((span.first.0.wrapping_add(1 << 60) | u128::MAX >> 4) - (1 << 60));
                let end = if range_end < span.first { span.last } else { range_end.min(span.last) };
                if self.unlistable.is_some_and(|id| (span.first..=end).contains(&id)) {
                    return Err(Failure::Unavailable);
                }
                let records: Vec<_> = self.records.range(span.first..=end).take(limit as usize).collect();
                let covered =
                    if records.len() == limit as usize { *records[records.len() - 1].0 } else { end };
                let records = records.into_iter().map(|(_, record)| record.clone()).collect();
                let next = (covered < span.last).then(|| covered.next());
                Ok(Response::Page(filter.apply(Page { records, next, left_out: None })))
            }
            _ => Err(Failure::NotJoined),
        }
    }

    fn write(&mut self, write: Write) -> Written {
        let old = self.records.get(&Id::of_key(&write.key)).cloned();
        let (applied, previous) = (write.applies_to(old.as_ref()), write.previous(old.as_ref()).cloned());
        let version = match write.change {
            _ if !applied => old.as_ref().map(|record| record.version),
            Change::Put(value) => Some(self.put(write.key, value)),
            Change::Delete => self.records.remove(&Id::of_key(&write.key)).and(None),
            Change::PutSet(_) | Change::Edit(_) => unreachable!("sets and counters are tried on real rings"),
        };
        Written { applied, version, existed: Some(old.is_some()), previous, edited: None }
    }
}

pub struct Ports {
    pub http: SocketAddr,
    pub resp: SocketAddr,
    pub archive: Arc<Mutex<Archive>>,
    #[allow(dead_code, reason = "not every test's binary uses it")]
    pub inbox: Arc<Mutex<Inbox>>,
    #[allow(dead_code, reason = "not every test's binary uses it")]
    pub reload: Box<dyn Fn() -> Result<(), StartError> + Send + Sync>,
    #[allow(dead_code, reason = "not every test's binary uses it")]
    pub stop: Arc<tokio::sync::Notify>,
}

/// Each request takes effect at a random moment between its arrival and its answer.
pub fn start(flags: &[&str]) -> Ports {
    let always = ["test", "--http", "127.0.0.1:0", "--resp", "127.0.0.1:0"];
    let server = Server::bind(&Flags::parse_from(always.iter().chain(flags)).ports).unwrap();
    let (node, inbox) = Handle::new(Duration::from_secs(10));
    let ports = Ports {
        inbox: Arc::new(Mutex::new(inbox)),
        http: server.http_addr().unwrap(),
        resp: server.resp_addr().unwrap(),
        archive: Arc::default(),
        reload: Box::new(server.reloader()),
        stop: Arc::default(),
    };
    tokio::spawn(server.serve(node, ports.stop.clone().notified_owned()));
    let (archive, inbox) = (ports.archive.clone(), ports.inbox.clone());
    tokio::spawn(async move {
        let mut random = fastrand::Rng::with_seed(1);
        while let Some(Command::Call(request, _, reply)) =
            std::future::poll_fn(|cx| inbox.lock().unwrap().commands.poll_recv(cx)).await
        {
            if let Request::Follow(_) = request {
                archive.lock().unwrap().stuck.push(reply);
                continue;
            }
            if let Request::Bundle(writes) = request {
                archive.lock().unwrap().bundles.push((writes.len(), reply));
                continue;
            }
            if let Request::Get { key }
            | Request::Measure { key }
            | Request::Write(Write { key, .. })
            | Request::Scan { filter: ringkeep_core::Filter { prefix: key, .. }, .. } = &request
                && key.starts_with(b"stuck")
            {
                archive.lock().unwrap().stuck.push(reply);
                continue;
            }
            let (archive, [there, back]) =
                (archive.clone(), [(); 2].map(|()| Duration::from_millis(random.u64(0..4))));
            tokio::spawn(async move {
                sleep(there).await;
                let answer = archive.lock().unwrap().answer(request);
                sleep(back).await;
                reply.send(answer);
            });
        }
    });
    ports
}

/// Sends all of `request` before reading, and returns all that comes back.
pub async fn exchange(addr: SocketAddr, request: impl AsRef<[u8]>) -> String {
    let mut stream = TcpStream::connect(addr).await.unwrap();
    stream.write_all(request.as_ref()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}
