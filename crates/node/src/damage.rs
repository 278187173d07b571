//! Tells the node's keeper of its damaged stores, and deletes those that can hold no last copy.

use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Boot, Status};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::pinned::Pinned;
use crate::report::{Board, Topic};
use crate::storage::{self, DAMAGED};

const REVIEW: Duration = Duration::from_secs(60);

/// Whether each salvaged record is in a range that is in step on three nodes, or set aside, or was retired by its range.
fn is_repaired(status: &Status) -> bool {
    status.stock.as_ref().is_some_and(|stock| stock.loose.is_empty())
        && status.ranges.iter().all(|range| range.settled && range.members.len() >= 3)
        && status.replicas >= 3
}

/// Ends when no damaged store is left.
pub async fn watch(data: Pinned, boot: Boot, board: Arc<Board>) {
    let place = data.given.join(DAMAGED).display().to_string();
    if !board.is_raised(Topic::Damage) {
        board.raise(
            Topic::Damage,
            format!("this node keeps a damaged store in {place}; check the disk's health"),
        );
    }
    loop {
        sleep(REVIEW).await;
        let is_repaired = board.report().last_status.is_some_and(|it| it.me.boot == boot && is_repaired(&it));
        let review = if is_repaired { storage::discard_salvaged } else { storage::damaged_stores };
        let data = data.clone();
        match spawn_blocking(move || review(&data)).await.expect("looking at the folder panicked") {
            Ok(left) if left.is_empty() => {
                board.clear(Topic::Damage);
                return tracing::info!("{}", if is_repaired { "repaired from replicas, and removed the damaged store" } else { "the damaged store is gone" });
            }
            Ok(_) if is_repaired => board.raise(
                Topic::Damage,
                format!(
                    "this node is repaired, but keeps {place}, or an earlier one beside it, as not all of that could be \
                     read; delete it once the ring's operator says that no records are missing"
                ),
            ),
            _ => {}
        }
    }
}
