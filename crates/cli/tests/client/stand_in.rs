//! A node's HTTP port over a map, which fails when a test tells it to.

use std::collections::BTreeMap;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use ringkeep_core::{Boot, Cursor, Filter, Id, Lineage, Page, Since, Span, Tick, Version};
use ringkeep_json::fence::{CLOCK_HEADER, DEADLINE_HEADER, Reading, UNTIL_HEADER};
use ringkeep_json::receipt::{RECEIPT_HEADER, REQUEST_ID_HEADER, Receipt, crc};
use ringkeep_json::tries::{CANNOT_TELL, IDEMPOTENCY_HEADER, NO_TRAILS};
use ringkeep_json::{
    BatchDelete, BatchGet, BatchPut, BatchReply, Blob, IdSpan, LINEAGE_HEADER, ListQuery, ListRequest,
    Listing, Outcome, Problem, Put, Record, RingId,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::shell::Shell;

pub const DEADLINE: Duration = Duration::from_secs(10);
/// Stands for the 503 of a range that can't tell whether there was an earlier try.
pub const FORGOTTEN: u16 = 599;
/// Likewise for one that has no quorum.
const UNAVAILABLE: u16 = 598;
const PAGE_LEN: usize = 40;
const LINE_TICK: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct World {
    pub records: BTreeMap<Id, Put>,
    pub puts: usize,
    pub pages: usize,
    /// The status with which to refuse the nth put.
    pub refuse_put: Option<fn(usize, &Put) -> Option<u16>>,
    pub lost_from: Option<Id>,
    /// Where the lost IDs end, if before the last.
    pub lost_to: Option<Id>,
    /// Whether pages end where those begin, and theirs are refused as a real range's are.
    pub names_its_loss: bool,
    /// Whether a check finds nothing wrong with them.
    pub hides_its_loss: bool,
    pub lost_pages: usize,
    /// Pages from here on are refused for good.
    pub forbidden_from: Option<Id>,
    /// What a page takes of a line, which the pages under way share.
    pub page_time: Duration,
    line: Arc<()>,
    /// Whether a put of one key is refused outright, rather than left in doubt.
    pub is_overloaded: bool,
    pub lineage: u8,
    pub host: String,
    pub token: Option<&'static str>,
    pub refuses_status: bool,
    /// Like release 0.2.0, it gives neither a receipt nor its clock, and serves requests for any ring.
    pub is_outdated: bool,
    /// Like a ring that keeps no trails.
    pub takes_no_keys: bool,
    pub has_no_feed: bool,
    /// Its feed says that everything lags, and it is not ready.
    pub is_cut_off: bool,
    /// Deletions up to this tick may be forgotten. Every cursor has the tick 1.
    pub horizon: u64,
    /// A key, and the tick at which it was deleted.
    pub deletion: Option<(&'static str, u64)>,
    /// Fields that replace those of a sound node's status.
    pub status: serde_json::Map<String, Value>,
}

type Shared = Arc<Mutex<World>>;
type Reply<T> = Result<Json<T>, (StatusCode, Json<Problem>)>;

pub struct StandIn {
    world: Shared,
    socket: TcpStream,
    _runtime: Runtime,
}

/// Closing is not enough: a child that another test has just forked keeps the socket listening.
impl Drop for StandIn {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl StandIn {
    pub fn start() -> (StandIn, Shell) {
        let world = Shared::default();
        let routes = Router::new()
            .route("/healthz", get("alive\n"))
            .route("/readyz", get(ready))
            .route("/v1/status", get(status))
            .route("/v1/check", get(check))
            .route("/v1/leave", post(leave))
            .route("/v1/announce", post(StatusCode::NO_CONTENT))
            .route("/v1/changes", get(changes).post(changes))
            .route("/v1/keys", get(list))
            .route("/v1/keys/{key}", axum::routing::put(put_one))
            .route("/v1/batch/get", post(look_up))
            .route("/v1/batch/put", post(put))
            .route("/v1/batch/delete", post(delete))
            .route("/v1/list", post(list_unknown))
            .layer(DefaultBodyLimit::max(ringkeep_json::BATCH_BODY_MAX))
            .layer(from_fn_with_state((Arc::clone(&world), fastrand::u64(..), Instant::now()), guard))
            .with_state(Arc::clone(&world));
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let shell = Shell::new(listener.local_addr().unwrap().to_string());
        let socket = listener.as_fd().try_clone_to_owned().unwrap().into();
        runtime.spawn(axum::serve(listener, routes).into_future());
        (StandIn { world, socket, _runtime: runtime }, shell)
    }

    /// Empty for a missing key.
    pub fn value(&self, key: &str) -> String {
        let value = self.world().records.get(&Id::of_key(key.as_bytes())).map(|put| put.value.bytes.to_vec());
        String::from_utf8(value.unwrap_or_default()).unwrap()
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }
}

async fn guard(
    State((world, run, started)): State<(Shared, u64, Instant)>,
    request: Request,
    next: Next,
) -> Response {
    let (is_outdated, lineage) = world.lock().map(|it| (it.is_outdated, it.lineage.to_string())).unwrap();
    if is_outdated {
        return next.run(request).await;
    }
    let id = request.headers()[REQUEST_ID_HEADER].clone();
    let is_greeting = request.headers().get(UNTIL_HEADER).is_some_and(|fence| fence == "?");
    let (head, body) = match request.headers().get(LINEAGE_HEADER).is_some_and(|meant| *meant != lineage) {
        _ if is_greeting => refusal(400).into_response().into_parts(),
        true => refusal(421).into_response().into_parts(),
        false => next.run(request).await.into_parts(),
    };
    let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
    let (request_id, status) = (id.to_str().unwrap(), head.status.as_u16());
    let marks = [
        (
            RECEIPT_HEADER,
            Receipt { request_id, status, body_crc: crc(&body), version: None, max_age: None }.to_string(),
        ),
        (CLOCK_HEADER, Reading { run, time: started.elapsed() }.to_string()),
        (DEADLINE_HEADER, DEADLINE.as_millis().to_string()),
    ];
    let takes_keys = !world.lock().unwrap().takes_no_keys;
    (head, marks, takes_keys.then_some([(IDEMPOTENCY_HEADER, "30")]), body).into_response()
}

fn problem(status: u16) -> Problem {
    let (status, code) = match status {
        409 => (status, "mixed_ring"),
        501 => (status, NO_TRAILS),
        503 => (status, "overloaded"),
        UNAVAILABLE => (503, "unavailable"),
        FORGOTTEN => (503, CANNOT_TELL),
        _ => (status, "other"),
    };
    Problem { status, title: String::new(), detail: format!("refused with {status}"), code: code.into() }
}

fn refusal(status: u16) -> (StatusCode, Json<Problem>) {
    let problem = problem(status);
    (StatusCode::from_u16(problem.status).unwrap(), Json(problem))
}

async fn status(State(world): State<Shared>, headers: HeaderMap) -> Reply<Value> {
    let world = world.lock().unwrap();
    let sent = headers.get("authorization").and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    if sent != world.token {
        return Err(refusal(401));
    } else if world.refuses_status {
        return Err(refusal(503));
    }
    let mut status = json!({
        "id": RingId(Id::MIN), "boot": "0000000000000001", "addr": "127.0.0.1:1", "host": world.host,
        "successors": [], "ranges": [], "ready": true, "problems": [], "lineage": world.lineage.to_string(),
        "replicas": 3, "leaving": false, "takes_ranges": true, "disk_stalled": false, "has_set_aside": false,
        "known_peers": 3, "counters": {},
    });
    status.as_object_mut().unwrap().extend(world.status.clone());
    Ok(Json(status))
}

async fn ready(State(world): State<Shared>) -> Reply<Value> {
    let unready =
        (StatusCode::SERVICE_UNAVAILABLE, Json(Problem { code: "not_ready".into(), ..problem(503) }));
    if world.lock().unwrap().is_cut_off { Err(unready) } else { Ok(Json(Value::Null)) }
}

async fn check(State(world): State<Shared>) -> Json<Value> {
    let world = world.lock().unwrap();
    let bounds = |first: Id| json!({ "start": RingId(first.previous()), "end": RingId(world.lost_to.unwrap_or(Id::MAX)) });
    Json(json!({
        "ok": false, "nodes": 3, "hosts": 3, "replicas": 3, "healthy_ranges": 0, "keys": 0, "bytes": 0, "elapsed_ms": 0,
        "problem_count": 0, "problems": [], "no_quorum": [], "unreachable": [], "revoked": [],
        "awaiting_hosts": Vec::from_iter(world.lost_from.filter(|_| !world.hides_its_loss).map(bounds)),
    }))
}

/// Every later status is that of a node which has restarted instead.
async fn leave(world: State<Shared>, headers: HeaderMap) -> Reply<Value> {
    let mut status = status(world, headers).await?;
    (status["leaving"], status["leave_waits"]) = (true.into(), true.into());
    Ok(status)
}

async fn changes(State(world): State<Shared>) -> Reply<Value> {
    if world.lock().unwrap().has_no_feed {
        return Err(refusal(409));
    }
    let change =
        |(key, tick)| json!({ "key": key, "version": "1", "revision": 2, "deleted": true, "tick": tick });
    let changes = Vec::from_iter(world.lock().unwrap().deletion.map(change));
    let steps = vec![(Id::MIN, Since::Tick { tick: Tick(1), recovered_at: 0, era: None })];
    let cursor = ringkeep_json::cursor_text(&Cursor { lineage: Lineage(0), serial: 0, steps });
    let lagging = Vec::from_iter(world.lock().unwrap().is_cut_off.then(|| IdSpan::from(Span::ALL)));
    Ok(Json(
        json!({ "changes": changes, "cursor": cursor, "lagging": lagging, "reread": [], "caught_up": true }),
    ))
}

async fn put_one(State(world): State<Shared>) -> (StatusCode, Json<Problem>) {
    refusal(if world.lock().unwrap().is_overloaded { 503 } else { 504 })
}

async fn put(State(world): State<Shared>, Json(batch): Json<BatchPut>) -> Json<BatchReply> {
    let mut world = world.lock().unwrap();
    let results = batch.records.into_iter().map(|put| {
        world.puts += 1;
        let deleted_at = world.deletion.filter(|(key, _)| put.key.0 == key).map_or(0, |(_, tick)| tick);
        let refused = world.refuse_put.and_then(|refuse| refuse(world.puts, &put));
        let refused = refused.or(((put.if_absent || put.if_absent_since.is_some())
            && world.records.contains_key(&Id::of_key(&put.key.0)))
        .then_some(412));
        let refused = refused
            .or(put.if_absent_since.filter(|since| *since < world.horizon.max(deleted_at)).and(Some(412)));
        if refused.is_none() {
            world.records.insert(Id::of_key(&put.key.0), put);
        }
        let problem = refused.map(problem);
        Outcome { status: problem.as_ref().map_or(204, |it| it.status), problem, ..Outcome::default() }
    });
    Json(BatchReply { results: results.collect() })
}

async fn look_up(State(world): State<Shared>, Json(batch): Json<BatchGet>) -> Json<BatchReply> {
    let world = world.lock().unwrap();
    let results = batch.keys.iter().map(|key| match world.records.get(&Id::of_key(&key.0)) {
        Some(put) => Outcome {
            status: 200,
            value: Some(put.value.clone()),
            version: Some("1".into()),
            ..Outcome::default()
        },
        None => Outcome { status: 404, problem: Some(problem(404)), ..Outcome::default() },
    });
    Json(BatchReply { results: results.collect() })
}

async fn list(State(world): State<Shared>, Query(query): Query<ListQuery>) -> Reply<Listing> {
    let (mut left, line) = world.lock().map(|world| (world.page_time, Arc::clone(&world.line))).unwrap();
    while !left.is_zero() {
        tokio::time::sleep(LINE_TICK).await;
        left = left.saturating_sub(LINE_TICK / (Arc::strong_count(&line) as u32 - 1));
    }
    let mut world = world.lock().unwrap();
    world.pages += 1;
    let (first, last) = (query.cursor.unwrap().0, query.last.unwrap().0);
    let is_lost =
        world.lost_from.is_some_and(|from| (from..=world.lost_to.unwrap_or(Id::MAX)).contains(&first));
    world.lost_pages += usize::from(is_lost);
    if is_lost && world.names_its_loss {
        return Err(refusal(UNAVAILABLE));
    } else if world.pages.is_multiple_of(17) || is_lost {
        return Err(refusal(503));
    } else if world.forbidden_from.is_some_and(|from| first >= from) {
        return Err(refusal(403));
    }
    let loss = world.lost_from.filter(|&from| world.names_its_loss && first < from && from <= last);
    let mut found = world.records.range(first..=loss.map_or(last, Id::previous));
    let records = found.by_ref().take(PAGE_LEN).map(|(_, put)| Record {
        key: put.key.clone(),
        value: query.values.then(|| put.value.clone()),
        version: String::new(),
    });
    Ok(Json(Listing {
        records: records.collect(),
        next: found.next().map(|(&id, _)| id).or(loss).map(RingId),
        left_out: None,
    }))
}

async fn list_unknown(world: State<Shared>, Json(request): Json<ListRequest>) -> Reply<Listing> {
    let ListRequest { cursor, last, limit, values, prefix, known } = request;
    let Json(all) = list(world, Query(ListQuery { cursor, last, limit, values: true, prefix: None })).await?;
    let version = Version { boot: Boot(1), serial: 1 };
    let records = all
        .records
        .into_iter()
        .map(|it| ringkeep_core::Record::new(it.key.0, it.value.unwrap().bytes, version));
    let filter = Filter { prefix: prefix.0, known: known.unwrap_or_default().0, ..Filter::default() };
    let page = filter.apply(Page { records: records.collect(), next: None, left_out: None });
    let records = page.records.into_iter().map(|it| Record {
        key: Blob(it.key),
        value: values.then(|| ringkeep_json::Value::plain(it.value)),
        version: String::new(),
    });
    Ok(Json(Listing { records: records.collect(), next: all.next, left_out: page.left_out.map(Into::into) }))
}

async fn delete(State(world): State<Shared>, Json(batch): Json<BatchDelete>) -> Json<BatchReply> {
    let mut world = world.lock().unwrap();
    batch.records.iter().for_each(|delete| drop(world.records.remove(&Id::of_key(&delete.key.0))));
    Json(BatchReply { results: vec![Outcome { status: 204, ..Outcome::default() }; batch.records.len()] })
}
