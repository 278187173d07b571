//! Whether this node can get an answer from the ring. One that is cut off stays joined, so only a read can tell.

use std::time::Duration;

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
const READS: u32 = 8;
const FIRST_READ_WAIT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Readiness {
    latest: Mutex<Option<(Instant, bool)>>,
}

impl Readiness {
    pub async fn reaches_a_quorum(&self, node: &Handle) -> bool {
        let mut latest = self.latest.lock().await;
        if let Some((_, verdict)) = latest.filter(|(at, _)| at.elapsed() < VERDICT_LIFE) {
            return verdict;
        }
        let verdict = timeout(WAIT, read_any_key(node)).await.unwrap_or(false);
        *latest = Some((Instant::now(), verdict));
        verdict
    }
}

async fn read_any_key(node: &Handle) -> bool {
    let read = async |number| {
        if number > 0 {
            sleep(FIRST_READ_WAIT).await;
        }
        let key = format!("readyz/{:x}", fastrand::u64(..)).into();
        // If busy nodes were taken out of service, the rest would be busier.
        matches!(node.call(Request::Get { key }).await, Ok(_) | Err(Failure::Overloaded))
    };
    FuturesUnordered::from_iter((0..READS).map(read)).any(std::future::ready).await
}
