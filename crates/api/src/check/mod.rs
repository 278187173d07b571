//! Checks the whole ring: `walk` asks every node for its state, and `judge` says what is wrong with it.

mod judge;
mod survival;
#[cfg(test)]
mod tests;
mod walk;

use std::time::Duration;

use ringkeep_core::Failure;
use ringkeep_json::{Check, FindingKind};
use ringkeep_node::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use judge::judge;
use walk::Walk;

/// Nodes are seen at different moments, so what looks wrong gets a second look. Under live writes,
/// digests may need many.
const LOOKS_MAX: usize = 12;
const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// No new look starts after this.
const LOOKING_TIME: Duration = Duration::from_secs(30);
const PROBLEMS_MAX: usize = 1000;

#[derive(Default)]
pub(crate) struct Checker {
    /// The latest result, and when its walk began.
    latest: Mutex<Option<(Instant, Check)>>,
}

impl Checker {
    /// One walk runs at a time. A caller may share one that began after it asked.
    pub async fn check(&self, node: &Handle) -> Result<Check, Failure> {
        let asked = Instant::now();
        let mut latest = self.latest.lock().await;
        if let Some((began, check)) = &*latest
            && *began > asked
        {
            return Ok(check.clone());
        }
        let began = Instant::now();
        let mut check = walk_and_judge(node, began).await?;
        check.problems.truncate(PROBLEMS_MAX);
        check.elapsed_ms = began.elapsed().as_millis() as u64;
        *latest = Some((began, check.clone()));
        Ok(check)
    }
}

async fn walk_and_judge(node: &Handle, began: Instant) -> Result<Check, Failure> {
    let mut walk = Walk::whole_ring(node.clone()).await?;
    let mut looks = 1;
    loop {
        // Judging a large ring takes long enough to delay this thread's other clients.
        let judging = tokio::task::spawn_blocking(move || (judge(&walk), walk));
        let check;
        (check, walk) = judging.await.map_err(|_| Failure::Stopping)?;
        let doubts = check.problems.iter().filter(|found| looks == 1 || found.kind == FindingKind::OutOfStep);
        let suspects: Vec<_> = doubts.flat_map(|found| &found.nodes).map(|peer| peer.id.0).collect();
        if suspects.is_empty() || looks == LOOKS_MAX || began.elapsed() > LOOKING_TIME {
            return Ok(check);
        }
        sleep(LOOK_PAUSE).await;
        walk.revisit(suspects).await;
        looks += 1;
    }
}
