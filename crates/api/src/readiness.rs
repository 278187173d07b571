//! Whether this node can get an answer from the ring. One that is cut off stays joined, so only a read can tell.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ringkeep_core::{Failure, Request};
use ringkeep_node::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::lookout::{Lookout, SWEEP_KEYS, spread_keys};

/// The probe needs no token, so however often it is asked, the ring is read only this often.
const VERDICT_LIFE: Duration = Duration::from_secs(1);
const WAIT: Duration = Duration::from_secs(3);
/// One lost range must not make every node look cut off, so a slow first read is joined by others.
const FIRST_READ_WAIT: Duration = Duration::from_millis(400);
const SERVED_POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Readiness {
    /// When the ring was last read, and the key that answered.
    latest: Mutex<Option<(Instant, Option<Bytes>)>>,
}

impl Readiness {
    pub async fn reaches_a_quorum(&self, node: &Handle, lookout: &Lookout) -> bool {
        let mut latest = self.latest.lock().await;
        if latest.as_ref().is_none_or(|(at, _)| at.elapsed() >= VERDICT_LIFE) {
            // Starting with the key that answered last keeps the verdict steady while few ranges are left.
            let first = latest.as_ref().and_then(|(_, key)| key.clone());
            let answered = timeout(WAIT, read_any_key(node, lookout, first)).await.ok().flatten();
            *latest = Some((Instant::now(), answered));
        }
        latest.as_ref().is_some_and(|(_, key)| key.is_some())
    }
}

/// Random keys could all fall in what is lost. These find any sixteenth of the ring that serves.
async fn read_any_key(node: &Handle, lookout: &Lookout, first: Option<Bytes>) -> Option<Bytes> {
    let read = async |(number, key): (usize, Bytes)| {
        if number > 0 {
            sleep(FIRST_READ_WAIT).await;
        }
        match node.call(Request::Get { key: key.clone() }).await {
            Ok(_) => Some(key),
            // If busy nodes were taken out of service, the rest would be busier. But one that is cut off fills up too.
            Err(Failure::Overloaded(_)) => {
                while !lookout.take_served() {
                    sleep(SERVED_POLL).await;
                }
                Some(key)
            }
            Err(_) => None,
        }
    };
    lookout.take_served();
    let keys = first.into_iter().chain(spread_keys(SWEEP_KEYS));
    FuturesUnordered::from_iter(keys.enumerate().map(read)).filter_map(std::future::ready).next().await
}
