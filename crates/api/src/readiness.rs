//! Whether this node can get an answer from the ring. One that is cut off stays joined, so only a read can tell.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ringkeep_core::{Failure, Request};
use ringkeep_node::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// The probe needs no token, so however often it is asked, the ring is read only this often.
const VERDICT_LIFE: Duration = Duration::from_secs(1);
const WAIT: Duration = Duration::from_secs(3);
/// One lost range must not make every node look cut off, so a slow first read is joined by others.
const READS: usize = 8;
const FIRST_READ_WAIT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Readiness {
    /// When the ring was last read, and the key that answered.
    latest: Mutex<Option<(Instant, Option<Bytes>)>>,
}

impl Readiness {
    pub async fn reaches_a_quorum(&self, node: &Handle) -> bool {
        let mut latest = self.latest.lock().await;
        if latest.as_ref().is_none_or(|(at, _)| at.elapsed() >= VERDICT_LIFE) {
            // Starting with the key that answered last keeps the verdict steady while few ranges are left.
            let first = latest.as_ref().and_then(|(_, key)| key.clone());
            let answered = timeout(WAIT, read_any_key(node, first)).await.ok().flatten();
            *latest = Some((Instant::now(), answered));
        }
        latest.as_ref().is_some_and(|(_, key)| key.is_some())
    }
}

async fn read_any_key(node: &Handle, first: Option<Bytes>) -> Option<Bytes> {
    let read = async |(number, key): (usize, Bytes)| {
        if number > 0 {
            sleep(FIRST_READ_WAIT).await;
        }
        // If busy nodes were taken out of service, the rest would be busier.
        matches!(node.call(Request::Get { key: key.clone() }).await, Ok(_) | Err(Failure::Overloaded))
            .then_some(key)
    };
    let random = std::iter::repeat_with(|| format!("readyz/{:x}", fastrand::u64(..)).into());
    let reads =
        FuturesUnordered::from_iter(first.into_iter().chain(random).take(READS).enumerate().map(read));
    reads.filter_map(std::future::ready).next().await
}
