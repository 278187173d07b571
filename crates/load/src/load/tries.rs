//! A write with an idempotency key, which is sent through other nodes until it has an answer, and sometimes after.

use std::rc::Rc;
use std::time::Duration;

use hyper::header::{ETAG, HeaderValue};
use tokio::time::{Instant, sleep, timeout};

use super::http::{exchange, outcome};
use super::worker::{Pending, Worker};
use crate::history::{Failure, Outcome};
use crate::targets::Endpoint;

/// Far below the deadline, so that tries overlap.
const REPLY_TIME: Duration = Duration::from_secs(2);
/// With one reply, within the 30 s for which a key holds.
const PATIENCE: Duration = Duration::from_secs(27);
const PAUSE: Duration = Duration::from_millis(100);
/// One answered write in so many is sent again, after up to so long.
const ECHO_ODDS: u32 = 4;
const ECHO_WAIT_MAX: Duration = Duration::from_secs(3);

struct Answer {
    outcome: Outcome,
    status_and_etag: (u16, Option<HeaderValue>),
}

/// All tries are one record, which ends with the first answer. If a later one differs, a garbled record follows.
pub(super) async fn send(worker: Rc<Worker>, first: Endpoint, pending: Pending) {
    let (name, give_up) = (format!("{:032x}", rand::random::<u128>()), Instant::now() + PATIENCE);
    let try_through = async |entry: Endpoint| {
        let reply =
            timeout(REPLY_TIME, exchange(&worker, entry.http, &pending, Some(&name))).await.ok()?.ok()?;
        let status_and_etag = (reply.status().as_u16(), reply.headers().get(ETAG).cloned());
        let outcome = outcome(&worker, &pending, &reply);
        (outcome != Outcome::Failed(Failure::Unknown)).then_some(Answer { outcome, status_and_etag })
    };
    let another = || worker.choose_entry(pending.key).unwrap_or(first);
    let mut answer = try_through(first).await;
    while answer.is_none() && Instant::now() + PAUSE < give_up {
        sleep(PAUSE).await;
        answer = try_through(another()).await;
    }
    let told = match answer.as_ref().map(|answer| answer.outcome) {
        // No node can know that every try was refused.
        Some(Outcome::Failed(_)) => Outcome::Failed(Failure::Unexpected),
        told => told.unwrap_or(Outcome::Failed(Failure::Unknown)),
    };
    worker.record(&pending, Some(first), told);
    let Some(answer) = answer.filter(|_| rand::random_ratio(1, ECHO_ODDS)) else { return };
    sleep(ECHO_WAIT_MAX.mul_f32(rand::random())).await;
    if Instant::now() < give_up
        && try_through(another()).await.is_some_and(|again| again.status_and_etag != answer.status_and_etag)
    {
        worker.note_garbled(&pending);
    }
}
