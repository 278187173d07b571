//! One thread's share of the requests: picks an entry node for each, and records its outcome.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use hyper::header::HeaderValue;
use rand::seq::IndexedRandom;
use tokio::sync::Notify;
use tokio::task::LocalSet;

use super::{LoadOptions, Protocol, etcd, http, http2, resp};
use crate::clock::{self, Micros};
use crate::dataset::{Key, WriteId};
use crate::history::{Action, Failure, Outcome, Record};
use crate::targets::{Endpoint, Targets};
use crate::workload::{Intent, Request};

const IN_FLIGHT_MAX: usize = 100_000;
const IN_FLIGHT_BYTES_MAX: usize = 1 << 30;
/// Over all threads. Each HTTP request in flight holds a socket.
const HTTP_IN_FLIGHT_MAX: usize = 16_000;

/// A request on its way.
pub struct Pending {
    pub key: Key,
    pub action: Action,
    pub sent: Micros,
    /// What a conditional write over HTTP expects.
    pub etag: Option<HeaderValue>,
    due: Micros,
    /// The write that follows, if this is the get of a swap.
    then: Option<WriteId>,
}

pub struct Worker {
    pub options: LoadOptions,
    pub etcd: etcd::Pool,
    pub http: http::Pool,
    pub http2: http2::Pool,
    pub resp: resp::Pool,
    /// Told of each outcome.
    pub progress: Notify,
    targets: Targets,
    ready: RefCell<(u64, Vec<Endpoint>)>,
    in_flight: Cell<usize>,
    in_flight_max: usize,
    records: RefCell<Vec<Record>>,
}

impl Worker {
    /// Runs `job` on this thread.
    pub fn run<T>(targets: Targets, options: LoadOptions, job: impl AsyncFnOnce(&Rc<Worker>) -> T) -> T {
        let sockets_max = match options.protocol {
            Protocol::Http => HTTP_IN_FLIGHT_MAX / options.threads,
            _ => IN_FLIGHT_MAX,
        };
        let worker = Rc::new(Worker {
            in_flight_max: sockets_max.min(IN_FLIGHT_BYTES_MAX / options.dataset.value_len_max),
            http2: http2::Pool::new(options.tls.clone()),
            options,
            etcd: etcd::Pool::default(),
            http: http::Pool::default(),
            resp: resp::Pool::default(),
            progress: Notify::new(),
            ready: RefCell::new((targets.changes(), targets.ready())),
            targets,
            in_flight: Cell::new(0),
            records: RefCell::default(),
        });
        LocalSet::new().block_on(&crate::http::runtime(), job(&worker))
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.get()
    }

    pub fn take_records(&self) -> Vec<Record> {
        self.records.take()
    }

    pub fn submit(self: &Rc<Self>, Request { key, intent }: Request, due: Micros) {
        let (action, then) = match intent {
            Intent::Get => (self.options.ages.next_get(), None),
            Intent::Put(write) => (Action::Put(write), None),
            Intent::Delete => (Action::Delete, None),
            Intent::Create(write) => (Action::PutIfAbsent(write), None),
            Intent::Swap(write) => (Action::Get, Some(write)),
        };
        self.send(Pending { key, action, sent: clock::now(), etag: None, due, then });
    }

    fn send(self: &Rc<Self>, pending: Pending) {
        if self.in_flight.replace(self.in_flight.get() + 1) >= self.in_flight_max {
            return self.record(&pending, None, Outcome::Failed(Failure::Shed));
        }
        match (self.choose_entry(pending.key), self.options.protocol) {
            (None, _) => self.record(&pending, None, Outcome::Failed(Failure::Unreachable)),
            (Some(entry), Protocol::Http | Protocol::Http2) => http::send(self, entry, pending),
            (Some(entry), Protocol::Resp | Protocol::ValkeyCluster) => resp::send(self, entry, pending),
            (Some(entry), Protocol::Etcd) => etcd::send(self, entry, pending),
        }
    }

    pub(super) fn choose_entry(&self, key: Key) -> Option<Endpoint> {
        let mut ready = self.ready.borrow_mut();
        let changes = self.targets.changes();
        if ready.0 != changes {
            *ready = (changes, self.targets.ready());
        }
        if self.options.protocol == Protocol::ValkeyCluster {
            return ready.1.get(resp::shard(&self.options.dataset.name(key), ready.1.len())).copied();
        }
        ready.1.choose(&mut rand::rng()).copied()
    }

    /// What it means that a get returned these bytes.
    pub fn found(&self, key: Key, value: &[u8]) -> Outcome {
        self.options.dataset.identify(key, value).map_or(Outcome::Garbled, Outcome::Found)
    }

    pub(super) fn failed(&self, request: &Pending, failure: Failure, reply: &[u8]) -> Outcome {
        self.options.reasons.iter().for_each(|reasons| reasons.note(request, reply));
        Outcome::Failed(failure)
    }

    pub fn finish(
        self: &Rc<Self>,
        entry: Endpoint,
        get: Pending,
        outcome: Outcome,
        etag: Option<HeaderValue>,
    ) {
        self.record(&get, Some(entry), outcome);
        let action = match (get.then, outcome) {
            (Some(write), Outcome::Found(expected)) => Action::PutIfValue { expected, write },
            (Some(write), Outcome::Absent) => Action::PutIfAbsent(write),
            _ => return,
        };
        let now = clock::now();
        self.send(Pending { key: get.key, action, sent: now, etag, due: now, then: None });
    }

    /// For a request that has its record already.
    pub(super) fn note_garbled(&self, pending: &Pending) {
        self.in_flight.set(self.in_flight.get() + 1);
        self.record(pending, None, Outcome::Garbled);
    }

    pub(super) fn record(&self, pending: &Pending, entry: Option<Endpoint>, outcome: Outcome) {
        let span = |from: Micros, to: Micros| u32::try_from(to.saturating_sub(from)).unwrap_or(u32::MAX);
        if let (Some(entry), Outcome::Failed(Failure::Unreachable | Failure::TimedOut)) = (entry, outcome) {
            self.targets.set_ready(entry, false);
        }
        self.records.borrow_mut().push(Record {
            key: pending.key,
            action: pending.action,
            outcome,
            sent: pending.sent,
            late: span(pending.due, pending.sent),
            // Rounded up, so that the recorded interval holds the true one.
            took: span(pending.sent, clock::now() + 1),
            entry: entry.map_or(0, |entry| entry.http.port()),
            generator: self.options.generator,
            entry_killed: matches!(outcome, Outcome::Failed(_))
                && entry.is_some_and(|entry| self.targets.was_killed(entry)),
        });
        self.in_flight.set(self.in_flight.get() - 1);
        self.progress.notify_one();
    }
}
