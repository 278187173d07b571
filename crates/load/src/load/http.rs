//! Requests over HTTP, each on a kept-alive connection that it has to itself.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::{Method, Response, header};

use super::worker::{Pending, Worker};
use crate::history::{Action, Failure, Outcome};
use crate::http::{Connection, request};
use crate::targets::Endpoint;

/// Short, so that a request never races with a node closing an idle connection.
const IDLE_MAX: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Pool(RefCell<HashMap<SocketAddr, VecDeque<(Instant, Connection)>>>);

impl Pool {
    async fn take(&self, addr: SocketAddr) -> anyhow::Result<Connection> {
        while let Some(mut connection) = self.take_idle(addr) {
            if connection.is_usable().await {
                return Ok(connection);
            }
        }
        Box::pin(Connection::open(addr)).await
    }

    fn take_idle(&self, addr: SocketAddr) -> Option<Connection> {
        let mut pool = self.0.borrow_mut();
        let idle = pool.get_mut(&addr)?;
        while idle.pop_front_if(|(since, _)| since.elapsed() > IDLE_MAX).is_some() {}
        Some(idle.pop_back()?.1)
    }
}

pub fn send(worker: &Rc<Worker>, entry: Endpoint, mut pending: Pending) {
    let worker = worker.clone();
    if worker.options.retries && !pending.action.is_get() {
        return drop(tokio::task::spawn_local(super::tries::send(worker, entry, pending)));
    }
    tokio::task::spawn_local(async move {
        let reply =
            tokio::time::timeout(worker.options.timeout, exchange(&worker, entry.http, &pending, None)).await;
        let (outcome, etag) = match reply.unwrap_or(Err(Failure::TimedOut)) {
            Ok(reply) => {
                let outcome = outcome(&worker, &pending, &reply);
                if matches!(outcome, Outcome::Found(_) | Outcome::Absent) {
                    pending.action = as_told(pending.action, &reply);
                }
                (outcome, reply.headers().get(header::ETAG).cloned())
            }
            Err(failure) => (Outcome::Failed(failure), None),
        };
        worker.finish(entry, pending, outcome, etag);
    });
}

/// An answer is held to the age that it tells, if that is less than was allowed.
fn as_told(action: Action, reply: &Response<Bytes>) -> Action {
    let told = reply.headers().get(header::AGE).and_then(|age| age.to_str().ok()?.parse::<u32>().ok());
    match (action, told) {
        (Action::AgedGet { millis }, Some(seconds @ 1..)) => {
            Action::AgedGet { millis: millis.min(seconds.saturating_mul(1000)) }
        }
        _ => Action::Get,
    }
}

pub(super) async fn exchange(
    worker: &Worker,
    addr: SocketAddr,
    pending: &Pending,
    idempotency_key: Option<&str>,
) -> Result<Response<Bytes>, Failure> {
    let dataset = &worker.options.dataset;
    let path = format!("/v1/keys/{}", dataset.name(pending.key));
    let head = |method| request(method, path, worker.options.token.as_deref());
    let (head, write) = match pending.action {
        Action::Get => (head(Method::GET), None),
        Action::AgedGet { millis } => (head(Method::GET).header("ringkeep-max-age", millis / 1000), None),
        Action::Delete => (head(Method::DELETE), None),
        Action::Put(write) => (head(Method::PUT), Some(write)),
        Action::PutIfAbsent(write) => (head(Method::PUT).header(header::IF_NONE_MATCH, "*"), Some(write)),
        Action::PutIfValue { write, .. } => {
            let etag = pending.etag.as_ref().ok_or(Failure::Unexpected)?;
            (head(Method::PUT).header(header::IF_MATCH, etag), Some(write))
        }
    };
    let head = idempotency_key.into_iter().fold(head, |head, name| head.header("idempotency-key", name));
    let body = write.map(|write| dataset.value(pending.key, write)).unwrap_or_default();
    if worker.options.protocol == super::Protocol::Http2 {
        return worker.http2.exchange(addr, head, body).await;
    }
    let mut connection = worker.http.take(addr).await.map_err(|_| Failure::Unreachable)?;
    let reply = connection.send(head, body).await.map_err(|_| Failure::Disconnected)?;
    worker.http.0.borrow_mut().entry(addr).or_default().push_back((Instant::now(), connection));
    Ok(reply)
}

pub(super) fn outcome(worker: &Worker, pending: &Pending, reply: &Response<Bytes>) -> Outcome {
    match (reply.status().as_u16(), pending.action) {
        (200, action) if action.is_get() => worker.found(pending.key, reply.body()),
        (404, action) if action.is_get() => Outcome::Absent,
        (200 | 201 | 204, action) if !action.is_get() => Outcome::Applied,
        (412, Action::PutIfAbsent(_) | Action::PutIfValue { .. }) => Outcome::ConditionFailed,
        (503, _) => worker.failed(pending, Failure::Refused, reply.body()),
        (504, _) => worker.failed(pending, Failure::Unknown, reply.body()),
        _ => worker.failed(pending, Failure::Unexpected, reply.body()),
    }
}
