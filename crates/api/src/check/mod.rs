//! Checks the whole ring: `walk` asks every node for its state, and `judge` says what is wrong with it.

mod copies;
mod erasing;
mod judge;
mod lost;
mod naming;
mod summary;
mod survival;
mod switch;
#[cfg(test)]
mod tests;
mod walk;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use ringkeep_core::Failure;
use ringkeep_json::{Check, Finding, FindingKind, Invitees, Ring};
use ringkeep_node::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use erasing::erase;
use judge::judge;
use summary::{list_invitees, summarize};
use walk::Walk;

/// Nodes are seen at different moments, so what looks wrong gets a second look. Under live writes,
/// digests may need many.
const LOOKS_MAX: usize = 12;
const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// No new look starts after this.
const LOOKING_TIME: Duration = Duration::from_secs(30);
const PROBLEMS_MAX: usize = 1000;
/// A summary for `/metrics` is renewed after this long for each node, so that walks are a small part of the traffic.
const SUMMARY_LIFE_A_NODE: Duration = Duration::from_millis(10);

/// What one walk found.
pub(crate) struct Findings {
    pub began: Instant,
    pub check: Check,
    pub ring: Ring,
    pub invitees: Vec<Invitees>,
}

#[derive(Default)]
pub(crate) struct Checker {
    walking: Mutex<()>,
    latest: ArcSwapOption<Findings>,
}

impl Checker {
    /// One walk runs at a time. A caller may share one that began after it asked.
    pub async fn walk(&self, node: &Handle) -> Result<Arc<Findings>, Failure> {
        let asked = Instant::now();
        let _turn = self.walking.lock().await;
        if let Some(findings) = self.latest().filter(|findings| findings.began > asked) {
            return Ok(findings);
        }
        let began = Instant::now();
        let (mut check, walk) = walk_and_judge(node, began).await?;
        check.problems.truncate(PROBLEMS_MAX);
        check.elapsed_ms = began.elapsed().as_millis() as u64;
        let findings = Arc::new(Findings {
            began,
            ring: summarize(&walk, &check),
            invitees: list_invitees(&walk),
            check,
        });
        self.latest.store(Some(findings.clone()));
        Ok(findings)
    }

    pub fn latest(&self) -> Option<Arc<Findings>> {
        self.latest.load_full()
    }

    /// Whether the latest findings are old, and no walk is under way.
    pub fn is_walk_due(&self) -> bool {
        let is_old = |it: Arc<Findings>| it.began.elapsed() > SUMMARY_LIFE_A_NODE * it.ring.nodes as u32;
        self.latest().is_none_or(is_old) && self.walking.try_lock().is_ok()
    }
}

/// One look at a small ring, with no second at what seems wrong.
pub(crate) async fn glance(node: &Handle) -> Result<Check, Failure> {
    Ok(judge(&Walk::whole_ring(node.clone()).await?))
}

async fn walk_and_judge(node: &Handle, began: Instant) -> Result<(Check, Walk), Failure> {
    let mut walk = Walk::whole_ring(node.clone()).await?;
    let (mut looks, mut lost_before) = (1, Vec::new());
    loop {
        // Judging a large ring takes long enough to delay this thread's other clients.
        let judging = tokio::task::spawn_blocking(move || (judge(&walk), walk));
        let check;
        (check, walk) = judging.await.map_err(|_| Failure::Stopping)?;
        // A later look mixes new statuses with old ones, so it can itself make a moving range seem lost.
        let is_unconfirmed = |found: &&Finding| match found.kind {
            FindingKind::OutOfStep => true,
            FindingKind::NoQuorum => !lost_before.contains(*found),
            _ => looks == 1,
        };
        let suspects: Vec<_> = check
            .problems
            .iter()
            .filter(is_unconfirmed)
            .flat_map(|found| &found.nodes)
            .map(|peer| peer.id.0)
            .collect();
        if suspects.is_empty() || looks == LOOKS_MAX || began.elapsed() > LOOKING_TIME {
            return Ok((check, walk));
        }
        lost_before = check.problems;
        lost_before.retain(|found| found.kind == FindingKind::NoQuorum);
        sleep(LOOK_PAUSE).await;
        walk.revisit(suspects).await;
        looks += 1;
    }
}
