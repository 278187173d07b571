//! Clients that raise counters and add to sets, beside a reader whose batches keep the gateway's lanes open.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use ringkeep_load::http::runtime;
use ringkeep_load::load::http2::Pool;
use ringkeep_load::tally::{self, Op, Told};
use ringkeep_load::{Action, Failure, Key, Outcome, Record, clock};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{Door, PREFIX, TOKEN};
use crate::audit::RETRYING;

const EDITORS: usize = 8;
const REST: Duration = Duration::from_millis(400);
/// The even ones are counters, and the odd ones sets.
const TALLIES: Key = 8;
const REPLY_TIME: Duration = Duration::from_secs(15);
/// A keyed edit's tries overlap, and all begin within the 30 s for which its key holds.
const KEYED_REPLY_TIME: Duration = Duration::from_secs(2);
const KEYED_PATIENCE: Duration = Duration::from_secs(27);
/// Lanes open at 1,024 requests in hand, and a batch begins only 128 of its gets until some are answered.
const BATCHES_TO_OPEN_LANES: usize = 12;
const BATCHES_TO_KEEP_LANES: usize = 2;
const BATCH_KEYS: usize = 256;
const BATCHES_EVERY: Duration = Duration::from_secs(3);

pub struct Visit {
    /// A read is a get. An edit is a put, whose write ID is the new member.
    pub record: Record,
    count: Option<u64>,
}

struct Client<'a> {
    door: &'a Door,
    pool: Pool,
}

fn is_set(tally: Key) -> bool {
    tally % 2 == 1
}

impl Client<'_> {
    fn new(door: &Door) -> Client<'_> {
        Client { door, pool: Pool::new(Some(door.tls.clone())) }
    }

    async fn ask(&self, head: http::request::Builder, body: &Value) -> Result<Value, Failure> {
        let head = head.header("authorization", format!("Bearer {TOKEN}"));
        let body = if body.is_null() { Vec::new() } else { body.to_string().into_bytes() };
        let reply = timeout(REPLY_TIME, self.pool.exchange(self.door.addr, head, body)).await;
        let reply = reply.unwrap_or(Err(Failure::TimedOut))?;
        let body: Value = serde_json::from_slice(reply.body()).unwrap_or_default();
        match reply.status().as_u16() {
            200 => Ok(body),
            404 if body["code"] == "no_such_key" => Ok(0.into()),
            503 => Err(Failure::Refused),
            504 => Err(Failure::Unknown),
            _ => Err(Failure::Unexpected),
        }
    }

    async fn get(&self, path: String) -> Result<Value, Failure> {
        self.ask(http::Request::get(path), &Value::Null).await
    }

    async fn read(&self, tally: Key) -> Result<Value, Failure> {
        if is_set(tally) {
            return Ok(self.get(format!("/v1/sets/{PREFIX}{tally}?limit=1")).await?["count"].take());
        }
        self.get(format!("/v1/keys/{PREFIX}{tally}")).await
    }

    async fn edit(&self, tally: Key, member: u64, is_keyed: bool) -> Result<Value, Failure> {
        let (body, field) = match is_set(tally) {
            true => (json!({"add": [member.to_string()]}), "count"),
            false => (json!({"increment": 1}), "value"),
        };
        let head = || http::Request::patch(format!("/v1/keys/{PREFIX}{tally}"));
        if !is_keyed {
            return Ok(self.ask(head(), &body).await?[field].clone());
        }
        let give_up = Instant::now() + KEYED_PATIENCE;
        while Instant::now() < give_up {
            match timeout(KEYED_REPLY_TIME, self.ask(head().header("idempotency-key", member), &body)).await {
                Ok(Ok(reply)) => return Ok(reply[field].clone()),
                // No node can know that every try was refused.
                Ok(Err(Failure::Refused | Failure::Unexpected)) => return Err(Failure::Unexpected),
                _ => sleep(REST).await,
            }
        }
        Err(Failure::Unknown)
    }

    async fn read_batches(&self, count: usize) -> Result<()> {
        let read_batch = async || {
            let keys =
                Vec::from_iter((0..BATCH_KEYS).map(|_| format!("{PREFIX}absent/{}", rand::random::<u32>())));
            self.ask(http::Request::post("/v1/batch/get"), &json!({"keys": keys})).await
        };
        for reply in join_all((0..count).map(|_| read_batch())).await {
            // Such a burst may be refused.
            let is_sound = |item: &Value| item["status"] == 404 || item["status"] == 503;
            let are_sound = |items: &Vec<Value>| items.len() == BATCH_KEYS && items.iter().all(is_sound);
            match &reply {
                Ok(reply) => ensure!(
                    reply["results"].as_array().is_some_and(are_sound),
                    "absent keys read {reply:.300}"
                ),
                Err(failure) => {
                    ensure!(*failure != Failure::Unexpected, "a batch got a status that it may not")
                }
            }
        }
        Ok(())
    }

    async fn visit(&self, tally: Key, action: Action, is_keyed: bool) -> Visit {
        let sent = clock::now();
        let answer = match action {
            Action::Put(member) => self.edit(tally, member, is_keyed).await,
            _ => self.read(tally).await,
        };
        let count = answer.and_then(|count| count.as_u64().ok_or(Failure::Unexpected));
        let record = Record {
            key: tally,
            action,
            outcome: count.map_or_else(Outcome::Failed, |_| Outcome::Applied),
            sent,
            late: 0,
            took: (clock::now() + 1 - sent) as u32,
            entry: self.door.addr.port(),
            generator: if is_keyed { RETRYING } else { 0 },
            entry_killed: false,
        };
        Visit { record, count: count.ok() }
    }
}

pub fn check_ready(door: &Door) -> Result<()> {
    runtime().block_on(Client::new(door).get("/readyz".into())).map(drop).map_err(|it| anyhow!("{it:?}"))
}

pub fn open_lanes(door: &Door) -> Result<()> {
    runtime().block_on(Client::new(door).read_batches(BATCHES_TO_OPEN_LANES))
}

pub fn work(door: &Door, is_over: &AtomicBool) -> Result<Vec<Visit>> {
    let client = &Client::new(door);
    let edit = async || {
        let mut visits = Vec::new();
        while !is_over.load(Relaxed) {
            let action = if rand::random() { Action::Get } else { Action::Put(rand::random()) };
            visits.push(client.visit(rand::random_range(0..TALLIES), action, rand::random()).await);
            sleep(REST.mul_f32(rand::random())).await;
        }
        visits
    };
    let keep_lanes_open = async {
        while !is_over.load(Relaxed) {
            tokio::join!(client.read_batches(BATCHES_TO_KEEP_LANES), sleep(BATCHES_EVERY)).0?;
        }
        Ok(())
    };
    let all = async { tokio::join!(join_all((0..EDITORS).map(|_| edit())), keep_lanes_open) };
    let (visits, batches) = runtime().block_on(all);
    batches.map(|()| visits.into_iter().flatten().collect())
}

/// Reads each counter and set a last time, and judges its whole history.
pub fn judge(door: &Door, visits: &[Visit]) -> Result<()> {
    let (client, runtime) = (Client::new(door), runtime());
    for tally in 0..TALLIES {
        let last = runtime.block_on(client.visit(tally, Action::Get, false));
        ensure!(last.count > Some(0), "{PREFIX}{tally} reads {:?}, {:?}", last.count, last.record.outcome);
        let visits = || visits.iter().filter(|visit| visit.record.key == tally).chain([&last]);
        tally::check(&Vec::from_iter(visits().filter_map(Visit::as_op)))
            .map_err(|error| anyhow!("promises 1 to 4, for {PREFIX}{tally}: {error}"))?;
        if is_set(tally) {
            let page = runtime.block_on(client.get(format!("/v1/sets/{PREFIX}{tally}?limit=10000")));
            let members =
                serde_json::from_value(page.ok().context("a set can't be read")?["members"].take())?;
            check_members(members, visits())
                .with_context(|| format!("promises 2 and 4, for {PREFIX}{tally}"))?;
        }
    }
    Ok(())
}

fn check_members<'a>(mut members: BTreeSet<String>, visits: impl Iterator<Item = &'a Visit>) -> Result<()> {
    for visit in visits.filter(|visit| visit.as_op().is_some()) {
        if let Action::Put(member) = visit.record.action {
            ensure!(members.remove(&member.to_string()) || visit.count.is_none(), "{member} was lost");
        }
    }
    ensure!(members.is_empty(), "{members:?} were refused, or never sent");
    Ok(())
}

impl Visit {
    /// None for a failed read, or an edit that was refused.
    fn as_op(&self) -> Option<Op> {
        let told = match (self.count, self.record.is_get()) {
            (Some(count), true) => Told::Read(count),
            (Some(count), false) => Told::Made(count),
            (None, false) if self.record.failure()?.may_have_applied() => Told::Unknown,
            (None, _) => return None,
        };
        Some(Op { sent: self.record.sent, ended: self.record.done(), told })
    }
}
