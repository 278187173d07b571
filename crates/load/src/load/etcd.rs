//! Gets and puts over etcd's gRPC interface, to compare with it. Gets are linearizable, which is its default.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use bytes::{BufMut, Bytes};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::sync::OnceCell;

use super::worker::{Pending, Worker};
use crate::history::{Action, Failure, Outcome};
use crate::targets::Endpoint;

/// A flag for compression, and the message's length.
const FRAME_HEAD_LEN: usize = 5;

/// A `PutRequest`, or with no value a `RangeRequest` of one key.
#[derive(Message)]
struct Query {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

type Channel = SendRequest<Full<Bytes>>;

/// One connection to each member carries all of a thread's requests.
#[derive(Default)]
pub struct Pool(RefCell<HashMap<SocketAddr, Rc<OnceCell<Channel>>>>);

impl Pool {
    async fn call(&self, addr: SocketAddr, method: &str, query: Query) -> Result<Bytes> {
        let channel = self.0.borrow_mut().entry(addr).or_default().clone();
        let mut channel = channel.get_or_try_init(|| open(addr)).await?.clone();
        let mut frame = vec![0];
        frame.put_u32(query.encoded_len() as u32);
        query.encode(&mut frame)?;
        let request = hyper::Request::post(format!("http://{addr}/etcdserverpb.KV/{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers");
        let reply = channel.send_request(request.body(frame.into())?).await?.into_body().collect().await?;
        let status = reply.trailers().and_then(|trailers| trailers.get("grpc-status"));
        ensure!(status.context("it was refused")? == "0", "it failed");
        let frame = reply.to_bytes();
        ensure!(frame.len() >= FRAME_HEAD_LEN, "the reply is empty");
        Ok(frame.slice(FRAME_HEAD_LEN..))
    }
}

async fn open(addr: SocketAddr) -> Result<Channel> {
    let stream = TokioIo::new(crate::http::connect(addr).await?);
    let (channel, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
    tokio::spawn(driver);
    Ok(channel)
}

pub fn send(worker: &Rc<Worker>, entry: Endpoint, pending: Pending) {
    let worker = worker.clone();
    tokio::task::spawn_local(async move {
        let reply =
            tokio::time::timeout(worker.options.timeout, exchange(&worker, entry.http, &pending)).await;
        let outcome = reply.map_or(Outcome::Failed(Failure::TimedOut), |outcome| {
            outcome.unwrap_or(Outcome::Failed(Failure::Unknown))
        });
        worker.finish(entry, pending, outcome, None);
    });
}

async fn exchange(worker: &Worker, addr: SocketAddr, pending: &Pending) -> Result<Outcome> {
    let dataset = &worker.options.dataset;
    let key = dataset.name(pending.key);
    match pending.action {
        Action::Get => {
            let reply = worker.etcd.call(addr, "Range", Query { key, value: Vec::new() }).await?;
            let found = RangeResponse::decode(reply)?.kvs.pop();
            Ok(found.map_or(Outcome::Absent, |record| worker.found(pending.key, &record.value)))
        }
        Action::Put(write) => {
            worker.etcd.call(addr, "Put", Query { key, value: dataset.value(pending.key, write) }).await?;
            Ok(Outcome::Applied)
        }
        other => bail!("the comparison has no {other:?}"),
    }
}
