//! Requests over the Redis protocol. Those that fall due together go out in one write.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::io::Write as _;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use super::Protocol;
use super::worker::{Pending, Worker};
use crate::clock;
use crate::dataset::VALUE_LEN_MAX;
use crate::history::{Action, Failure, Outcome};
use crate::targets::Endpoint;

const LINE_LEN_MAX: u64 = 4096;
const WATCH_EVERY: Duration = Duration::from_millis(500);
/// Short, so that a request never races with a node closing an idle connection.
const IDLE_MAX: Duration = Duration::from_secs(10);

const CLUSTER_SLOTS: usize = 16384;
/// Valkey answers this with two counts, once the writes before it are synced there and on one replica. A replica
/// reports its syncs only when asked or once a second, so the wait is short, and is repeated until it succeeds.
const AWAIT_SYNCS: [&[u8]; 4] = [b"WAITAOF", b"1", b"1", b"2"];

/// Which of a Valkey cluster's primaries has this key.
pub fn shard(key: &str, shards: usize) -> usize {
    let slot = usize::from(crc16::State::<crc16::XMODEM>::calculate(key.as_bytes())) % CLUSTER_SLOTS;
    (2 * slot + 1) * shards / (2 * CLUSTER_SLOTS)
}

/// What a connection carries.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Cargo {
    #[default]
    Writes,
    Gets,
    AgedGets,
}

#[derive(Default)]
pub struct Pool(RefCell<HashMap<(Endpoint, Cargo), Pipes>>);

type Pipes = Vec<Rc<Pipe>>;

#[derive(Default)]
struct Pipe {
    cargo: Cargo,
    unsent: RefCell<Vec<u8>>,
    waiting: RefCell<VecDeque<Pending>>,
    last_sent: Cell<clock::Micros>,
    /// Whether each batch ends with [`AWAIT_SYNCS`].
    awaits_syncs: bool,
    /// While that is unanswered, nothing more is sent.
    is_syncing: Cell<bool>,
    /// Writes that were answered, but whose syncs were not yet.
    unsynced: RefCell<Vec<(Pending, Outcome)>>,
    wake: Notify,
    closed: Cell<bool>,
}

pub fn send(worker: &Rc<Worker>, entry: Endpoint, pending: Pending) {
    let cargo = match pending.action {
        Action::Get => Cargo::Gets,
        Action::AgedGet { .. } => Cargo::AgedGets,
        _ => Cargo::Writes,
    };
    let pipe = choose_pipe(worker, entry, cargo);
    let dataset = &worker.options.dataset;
    let name = dataset.name(pending.key);
    let (key, value) = (name.as_bytes(), |write| dataset.value(pending.key, write));
    let unsent = &mut *pipe.unsent.borrow_mut();
    match pending.action {
        Action::Get | Action::AgedGet { .. } => encode(unsent, &[b"GET", key]),
        Action::Delete => encode(unsent, &[b"DEL", key]),
        Action::Put(write) => encode(unsent, &[b"SET", key, &value(write)]),
        Action::PutIfAbsent(write) => encode(unsent, &[b"SET", key, &value(write), b"NX"]),
        Action::PutIfValue { expected, write } => {
            encode(unsent, &[b"SET", key, &value(write), b"IFEQ", &value(expected)]);
        }
    }
    pipe.last_sent.set(pending.sent);
    pipe.waiting.borrow_mut().push_back(pending);
    pipe.wake.notify_one();
}

/// One that is about to be written to, or else an idle one, or else a new one, or else the least busy.
fn choose_pipe(worker: &Rc<Worker>, entry: Endpoint, cargo: Cargo) -> Rc<Pipe> {
    let mut pool = worker.resp.0.borrow_mut();
    let pipes = pool.entry((entry, cargo)).or_default();
    pipes.retain(|pipe| !pipe.closed.get());
    let cost = |pipe: &Pipe| {
        if pipe.unsent.borrow().is_empty() || pipe.is_syncing.get() {
            pipe.waiting.borrow().len() + pipe.unsynced.borrow().len() + 1
        } else {
            0
        }
    };
    match pipes.iter().min_by_key(|pipe| cost(pipe)) {
        Some(pipe) if cost(pipe) <= 1 || pipes.len() >= worker.options.connections => pipe.clone(),
        _ => {
            let awaits_syncs = cargo == Cargo::Writes && worker.options.protocol == Protocol::ValkeyCluster;
            let pipe = Rc::new(Pipe { cargo, awaits_syncs, ..Pipe::default() });
            tokio::task::spawn_local(serve(worker.clone(), entry, pipe.clone()));
            pipes.push(pipe.clone());
            pipe
        }
    }
}

fn encode(out: &mut Vec<u8>, words: &[&[u8]]) {
    let _ = write!(out, "*{}\r\n", words.len());
    for word in words {
        let _ = write!(out, "${}\r\n", word.len());
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

async fn serve(worker: Rc<Worker>, entry: Endpoint, pipe: Rc<Pipe>) {
    let failure = tokio::select! {
        // After a stall of this process, answers that have arrived come before any timeout.
        biased;
        Err(failure) = converse(&worker, entry, &pipe) => failure,
        () = watch(&pipe, worker.options.timeout) => Failure::TimedOut,
    };
    pipe.closed.set(true);
    for pending in pipe.unsynced.take().into_iter().map(|(pending, _)| pending).chain(pipe.waiting.take()) {
        worker.finish(entry, pending, Outcome::Failed(failure), None);
    }
}

/// Returns when the oldest request is overdue, or the pipe has long been idle.
async fn watch(pipe: &Pipe, timeout: Duration) {
    loop {
        tokio::time::sleep(WATCH_EVERY).await;
        let oldest = pipe.waiting.borrow().front().map(|pending| (pending.sent, timeout));
        let (since, limit) = oldest.unwrap_or((pipe.last_sent.get(), IDLE_MAX));
        if clock::now() > since + clock::micros(limit) {
            return;
        }
    }
}

async fn converse(worker: &Rc<Worker>, entry: Endpoint, pipe: &Pipe) -> Result<(), Failure> {
    let stream = crate::http::connect(entry.resp).await.map_err(|_| Failure::Unreachable)?;
    let (reader, mut writer) = stream.into_split();
    let mut replies = Replies { reader: BufReader::with_capacity(1 << 15, reader), buffer: Vec::new() };
    let log_in = worker.options.token.as_ref().map(|token| vec![b"AUTH", token.as_bytes()]);
    for words in log_in.into_iter().chain((pipe.cargo == Cargo::AgedGets).then(|| vec![&b"READONLY"[..]])) {
        let mut command = Vec::new();
        encode(&mut command, &words);
        writer.write_all(&command).await.map_err(|_| Failure::Unreachable)?;
        if !matches!(replies.next().await?, Reply::Line(b"+OK")) {
            return Err(Failure::Unexpected);
        }
    }
    tokio::try_join!(write_commands(writer, pipe), read_replies(worker, entry, replies, pipe)).map(drop)
}

async fn write_commands(mut writer: OwnedWriteHalf, pipe: &Pipe) -> Result<(), Failure> {
    let mut batch = Vec::new();
    loop {
        pipe.wake.notified().await;
        if pipe.is_syncing.get() {
            continue;
        }
        std::mem::swap(&mut batch, &mut pipe.unsent.borrow_mut());
        if pipe.awaits_syncs && !(batch.is_empty() && pipe.unsynced.borrow().is_empty()) {
            pipe.is_syncing.set(true);
            encode(&mut batch, &AWAIT_SYNCS);
        }
        writer.write_all(&batch).await.map_err(|_| Failure::Disconnected)?;
        batch.clear();
    }
}

async fn read_replies(
    worker: &Rc<Worker>,
    entry: Endpoint,
    mut replies: Replies,
    pipe: &Pipe,
) -> Result<(), Failure> {
    loop {
        let reply = replies.next().await?;
        if pipe.awaits_syncs && matches!(reply, Reply::Line(b"*2")) {
            let here = matches!(replies.next().await?, Reply::Line(b":1"));
            let elsewhere = !matches!(replies.next().await?, Reply::Line(b":0"));
            if here && elsewhere {
                for (pending, outcome) in pipe.unsynced.take() {
                    worker.finish(entry, pending, outcome, None);
                }
            }
            pipe.is_syncing.set(false);
            pipe.wake.notify_one();
            continue;
        }
        let pending = pipe.waiting.borrow_mut().pop_front().ok_or(Failure::Unexpected)?;
        let conditional = matches!(pending.action, Action::PutIfAbsent(_) | Action::PutIfValue { .. });
        let outcome = match (reply, pending.action) {
            (Reply::Bulk(value), action) if action.is_get() => worker.found(pending.key, value),
            (Reply::Line(b"$-1"), action) if action.is_get() => Outcome::Absent,
            (Reply::Line(b"$-1"), _) if conditional => Outcome::ConditionFailed,
            (Reply::Line(b"+OK"), _) if conditional => Outcome::Applied,
            (Reply::Line(b"+OK"), Action::Put(_)) => Outcome::Applied,
            (Reply::Line(b":0" | b":1"), Action::Delete) => Outcome::Applied,
            (Reply::Line(line), _) if line.starts_with(b"-TRYAGAIN") => {
                worker.failed(&pending, Failure::Refused, line)
            }
            (Reply::Line(line), _) if line.starts_with(b"-UNKNOWN") => {
                worker.failed(&pending, Failure::Unknown, line)
            }
            (Reply::Line(said) | Reply::Bulk(said), _) => worker.failed(&pending, Failure::Unexpected, said),
        };
        if pipe.awaits_syncs {
            pipe.unsynced.borrow_mut().push((pending, outcome));
        } else {
            worker.finish(entry, pending, outcome, None);
        }
    }
}

enum Reply<'a> {
    Line(&'a [u8]),
    Bulk(&'a [u8]),
}

struct Replies {
    reader: BufReader<OwnedReadHalf>,
    buffer: Vec<u8>,
}

impl Replies {
    async fn next(&mut self) -> Result<Reply<'_>, Failure> {
        self.buffer.clear();
        let read = (&mut self.reader).take(LINE_LEN_MAX).read_until(b'\n', &mut self.buffer).await;
        if read.is_err() || !self.buffer.ends_with(b"\r\n") {
            return Err(Failure::Disconnected);
        }
        let len = self.buffer.trim_ascii_end().strip_prefix(b"$");
        match len.and_then(|len| str::from_utf8(len).ok()?.parse::<usize>().ok()) {
            None => Ok(Reply::Line(self.buffer.trim_ascii_end())),
            Some(len) if len > VALUE_LEN_MAX => Err(Failure::Unexpected),
            Some(len) => {
                self.buffer.resize(len + 2, 0);
                self.reader.read_exact(&mut self.buffer).await.map_err(|_| Failure::Disconnected)?;
                Ok(Reply::Bulk(&self.buffer[..len]))
            }
        }
    }
}
