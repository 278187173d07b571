//! What both ports share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{
    Answer, Change, Condition, Failure, Gate, KEY_LEN_MAX, PAGE_LEN_MAX, Request, Response, VALUE_LEN_MAX,
    Write,
};
use ringkeep_node::{Deadline, Handle, Moment};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::args::Args;
use crate::check::Checker;
use crate::credentials::Current;
use crate::expected::{Expected, expect};
use crate::lobby::Lobby;
use crate::lookout::Lookout;
use crate::memory::Pool;
use crate::metrics::{Metrics, Operation};
use crate::readiness::Readiness;

/// Three quarters of the requests that a node takes on, so that imports leave room for other clients.
const BATCHED_MAX: usize = 12_288;
/// A gateway takes on at least so many times as many.
const GATEWAY_BATCH_ROOMS: usize = 3;

/// The bytes that the pages under way may come to: room for 32 of the longest, which is what an export asks for.
const PAGES_LEN_MAX: usize = 32 * (PAGE_LEN_MAX + KEY_LEN_MAX + VALUE_LEN_MAX);
/// A gateway has so many times that room. Few pages take a third of theirs.
const GATEWAY_PAGE_ROOMS: usize = 8;

const MARGIN_MAX: Duration = Duration::from_secs(1);

/// How long a port's requests may take.
#[derive(Clone, Copy)]
pub(crate) struct TimeLimit {
    pub whole: Duration,
    /// No request begins with less than this left. Such a write would most likely end as "unknown", and this
    /// way it is "not applied".
    pub margin: Duration,
}

impl TimeLimit {
    /// The longest that a request waits before it begins.
    pub fn wait_max(self) -> Duration {
        self.whole - self.margin
    }

    /// For a client that has set a `limit` of its own.
    pub fn cut_short(self, deadline: Deadline, limit: Moment) -> Deadline {
        let margin = self.margin.min((limit - deadline.arrived) / 4);
        Deadline {
            begin_by: deadline.begin_by.min(limit - margin),
            answer_by: deadline.answer_by.min(limit),
            ..deadline
        }
    }

    pub fn counted_from(self, arrived: Moment) -> Deadline {
        Deadline {
            arrived,
            timed_from: arrived,
            begin_by: arrived + self.wait_max(),
            answer_by: arrived + self.whole,
        }
    }
}

pub(crate) struct Service {
    pub node: Handle,
    pub credentials: Current,
    pub http_limit: TimeLimit,
    pub resp_limit: TimeLimit,
    /// What reads allow after `READONLY`.
    pub resp_max_age: Duration,
    pub pool: Pool,
    pub metrics: Metrics,
    pub checker: Checker,
    pub readiness: Readiness,
    pub lookout: Arc<Lookout>,
    /// A permit for each item of a batch that is with the node.
    pub batch_room: Arc<Semaphore>,
    /// Connections that have had a long turn pass this one at a time, and all sockets are polled between.
    turnstile: tokio::sync::Mutex<()>,
    /// A permit for each byte of `PAGES_LEN_MAX`.
    page_room: Semaphore,
    lobby: Lobby,
    /// As many as the ports have threads, so that work aside takes no more memory than it would in place.
    side_jobs: Arc<Semaphore>,
}

impl Service {
    pub fn new(node: Handle, credentials: Current, args: &Args) -> Service {
        let resp_deadline = args.resp_deadline.min(node.deadline());
        let margin = MARGIN_MAX.min(resp_deadline / 4);
        let (batch_rooms, page_rooms) =
            if node.report().gateway { (GATEWAY_BATCH_ROOMS, GATEWAY_PAGE_ROOMS) } else { (1, 1) };
        Service {
            http_limit: TimeLimit { whole: node.deadline(), margin },
            resp_limit: TimeLimit { whole: resp_deadline, margin },
            resp_max_age: Duration::from_secs(args.resp_max_age),
            lookout: Lookout::start(node.clone()),
            metrics: Metrics::new(node.clone()),
            node,
            credentials,
            pool: Pool::default(),
            checker: Checker::default(),
            readiness: Readiness::default(),
            batch_room: Arc::new(Semaphore::new(batch_rooms * BATCHED_MAX)),
            turnstile: Default::default(),
            lobby: Lobby::default(),
            side_jobs: Semaphore::new(tokio::runtime::Handle::current().metrics().num_workers()).into(),
            page_room: Semaphore::new(page_rooms * PAGES_LEN_MAX),
        }
    }

    /// Makes a request for a client, and counts it.
    pub async fn call<T: Expected>(&self, request: Request, deadline: Deadline) -> Result<T, Failure> {
        let (operation, started) = (Operation::of(&request), Moment::now());
        let key = request.key().cloned();
        let answer = match self.room_for(&request, deadline).await {
            Ok(_room) => self.node.call_by(request, deadline).await,
            Err(failure) => Err(failure),
        };
        key.inspect(|key| self.lookout.note(key, &answer));
        self.metrics.record(operation, &answer, started.elapsed());
        expect(answer)
    }

    /// Lets other clients be served, after a long turn.
    pub async fn stand_back(&self) {
        let _turn = self.turnstile.lock().await;
        tokio::task::yield_now().await;
    }

    /// Runs a long job on another thread.
    pub async fn work_aside<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.side_jobs.clone().acquire_owned().await;
        let work = move || {
            let _turn = turn;
            job()
        };
        tokio::task::spawn_blocking(work).await.expect("the runtime outlives its requests")
    }

    /// Whether a listing may read ahead, and keep no other waiting.
    pub fn has_pages_to_spare(&self) -> bool {
        self.page_room.available_permits() > PAGES_LEN_MAX / 2
    }

    /// A page's length is known only once it is in memory, so it waits for room for the most that it could be.
    async fn room_for(
        &self,
        request: &Request,
        deadline: Deadline,
    ) -> Result<Option<SemaphorePermit<'_>>, Failure> {
        let must_queue = request.is_for_records() && !matches!(request, Request::Aged { .. });
        let is_too_busy = || must_queue && self.node.is_too_busy_for(&deadline);
        if is_too_busy() && !Box::pin(self.lobby.wait(deadline, is_too_busy)).await {
            return Err(Failure::Overloaded(Gate::Line));
        }
        let &Request::Scan { limit, keys_only, .. } = request else { return Ok(None) };
        let record_len = KEY_LEN_MAX + if keys_only { 0 } else { VALUE_LEN_MAX };
        let len = (limit as usize * record_len).min(PAGE_LEN_MAX + record_len);
        let room = timeout(deadline.begin_by.left(), self.page_room.acquire_many(len as u32)).await;
        room.ok().and_then(Result::ok).map(Some).ok_or(Failure::Overloaded(Gate::Port))
    }
}

pub(crate) fn check_key(key: &[u8]) -> Result<(), Failure> {
    if (1..=KEY_LEN_MAX).contains(&key.len()) { Ok(()) } else { Err(Failure::KeyLength) }
}

pub(crate) fn write(key: Bytes, change: Change, conditions: Vec<Condition>) -> Write {
    Write::new(key, change, conditions)
}

/// The bytes of stored values that an answer carries.
/// A request goes through no more of values than this before it has waited for its turn.
pub(crate) const FIRST_TURN_BYTES: usize = 64 << 10;

pub(crate) fn value_bytes(answer: &Answer) -> usize {
    answer.as_ref().map_or(0, Response::value_len)
}
