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
    status.stock.loose.is_empty()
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
                    "this node is repaired, but keeps {place}, or an earlier one beside it, which may have records \
                     that were not rescued; delete it once the ring's operator says that no records are missing"
                ),
            ),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Config, Contact, Node, NodeKey, PeerInfo, Span, Time};

    use super::*;

    /// A founder's, as if two more members had joined and were in step.
    fn repaired() -> Status {
        let data = tempfile::tempdir().unwrap();
        let contact = Contact { key: NodeKey([1; 32]), addr: ([192, 0, 2, 1], 1).into() };
        let config = Config::new(PeerInfo::new(contact, Boot(1), "host"), 3, 1);
        let mut store = storage::open(data.path(), None, false).unwrap();
        storage::commit(&mut store.writer, Node::found(&config).iter()).unwrap();
        let mut status =
            Node::new(config, Box::new(storage::Engine(store.reader)), Time(0)).unwrap().status();
        (status.ranges[0].settled, status.ranges[0].members) = (true, vec![status.me.clone(); 3]);
        status
    }

    #[test]
    fn a_damaged_store_stays_while_any_salvaged_record_may_lack_its_copies() {
        assert!(is_repaired(&repaired()));
        let doubts: [fn(&mut Status); 4] = [
            |status| status.stock.loose.push((Span::ALL, 1)),
            |status| status.ranges[0].settled = false,
            |status| status.ranges[0].members.truncate(2),
            |status| (status.replicas, status.ranges) = (2, Vec::new()),
        ];
        for (nth, doubt) in doubts.into_iter().enumerate() {
            let mut status = repaired();
            doubt(&mut status);
            assert!(!is_repaired(&status), "doubt {nth}");
        }
    }
}
