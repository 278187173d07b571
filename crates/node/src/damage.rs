//! Tells the node's keeper of its damaged stores, and deletes those that can hold no last copy.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::time::Duration;

use ringkeep_core::census::{Census, Service, Stretch};
use ringkeep_core::rules::succession::is_a_recovery_ahead;
use ringkeep_core::{Boot, Id, Request, Response, Span, Status};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::handle::Handle;
use crate::pinned::Pinned;
use crate::report::Topic;
use crate::storage::{self, Contents, DAMAGED, Engine};

const REVIEW: Duration = Duration::from_secs(60);

/// Whether each salvaged record is in a range that is in step on three nodes, or set aside, or was retired by its range.
fn is_repaired(status: &Status) -> bool {
    status.stock.loose.is_empty()
        && status.ranges.iter().all(|range| range.settled && range.members.len() >= 3)
        && status.replicas >= 3
}

/// Only a recovery loses acknowledged writes. So a range that is in step needs no old copy of a key that has been through
/// the same `recoveries`.
fn has_every_write(stretch: &Stretch, id: Id, recoveries: &[(Span, u64)]) -> bool {
    let latest = |all: &[(Span, u64)]| all.iter().filter(|(span, _)| span.contains(id)).map(|it| it.1).min();
    let has_same_recoveries = match latest(recoveries) {
        None => !is_a_recovery_ahead(stretch.epoch, 0),
        known => stretch.members.iter().all(|member| latest(&member.range.standing.recoveries) == known),
    };
    stretch.service == Service::Served
        && !stretch.is_recovering
        && has_same_recoveries
        && stretch.members.iter().filter(|member| member.range.settled).count() >= stretch.seats.len().max(3)
}

/// The statuses of the members of that ID's range.
async fn members_at(node: &Handle, id: Id) -> Option<BTreeMap<Id, Status>> {
    let Response::Located(place) = node.call(Request::Locate { id, by_fingers: false }).await.ok()? else {
        return None;
    };
    let (mut to_ask, mut statuses) = (place.replicas, BTreeMap::new());
    while let Some(peer) = to_ask.pop() {
        if let Entry::Vacant(unasked) = statuses.entry(peer.id()) {
            let Response::Status(status) = node.call(Request::Inspect(Some(peer.contact))).await.ok()? else {
                return None;
            };
            let held = status.ranges.iter().filter(|range| id.is_within(range.start, range.end));
            to_ask.extend(held.flat_map(|range| range.members.clone()));
            unasked.insert(*status);
        }
    }
    Some(statuses)
}

async fn are_all_elsewhere(node: &Handle, mut ids: Vec<Id>, recoveries: &[(Span, u64)]) -> Option<()> {
    while let Some(&id) = ids.first() {
        let statuses = members_at(node, id).await?;
        let census = Census::take(statuses.values());
        let stretch = census.stretches.iter().find(|stretch| id.is_within(stretch.start, stretch.end))?;
        let mut within = ids.extract_if(.., |id| id.is_within(stretch.start, stretch.end));
        within.all(|id| has_every_write(stretch, id, recoveries)).then_some(())?;
    }
    Some(())
}

/// The stores from before the last damage. Nothing shows that the node still has what was rescued from them.
struct EarlierStores {
    live: Engine,
    /// Each is read once.
    contents: BTreeMap<PathBuf, Option<Contents>>,
}

impl EarlierStores {
    async fn discard_spare(&mut self, data: &Pinned, node: &Handle, status: &Status) -> Option<()> {
        let data = data.clone();
        for store in spawn_blocking(move || storage::earlier_stores(&data)).await.ok()?.ok()? {
            if !storage::may_be_removed(&store) {
                continue;
            }
            if !self.contents.contains_key(&store) {
                let (path, live) = (store.clone(), self.live.clone());
                let read = move || Contents::of(&path).filter(|it| it.are_set_aside_in(&live));
                self.contents.insert(store.clone(), spawn_blocking(read).await.ok()?);
            }
            // Rows that are too damaged to name their keys were most likely of the node's own ranges.
            let own = status.ranges.iter().map(|range| range.end);
            if let Some(Contents { records, recoveries, .. }) = &self.contents[&store]
                && are_all_elsewhere(node, records.iter().copied().chain(own).collect(), recoveries)
                    .await
                    .is_some()
            {
                self.contents.remove(&store);
                spawn_blocking(move || std::fs::remove_dir_all(store)).await.ok()?.ok()?;
            }
        }
        Some(())
    }
}

/// Ends when no damaged store is left.
pub async fn watch(data: Pinned, live: Engine, boot: Boot, node: Handle) {
    let (board, mut earlier) = (&node.board, EarlierStores { live, contents: BTreeMap::new() });
    let place = storage::place(&data.given, DAMAGED).display().to_string();
    if !board.is_raised(Topic::Damage) {
        board.raise(
            Topic::Damage,
            format!("this node keeps a damaged store in {place}; check the disk's health"),
        );
    }
    loop {
        sleep(REVIEW).await;
        let repaired = board.report().last_status.filter(|it| it.me.boot == boot && is_repaired(it));
        if let Some(status) = &repaired {
            earlier.discard_spare(&data, &node, status).await;
        }
        let is_repaired = repaired.is_some();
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
                     that were not rescued, and values that have since been deleted; delete it once the ring's operator says that no records are missing"
                ),
            ),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Config, Contact, Node, NodeKey, Peer, PeerInfo, RangePhase, Time};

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
    fn an_earlier_store_stays_unless_its_range_is_in_step_and_was_not_recovered_since() {
        let is_spare = |doubt: fn(&mut Vec<Status>), recoveries: &[(Span, u64)]| {
            let peer = |n| {
                Peer::new(PeerInfo::new(
                    Contact { key: NodeKey([n; 32]), addr: ([192, 0, 2, n], 1).into() },
                    Boot(1),
                    format!("host{n}"),
                ))
            };
            let (mut status, members) = (repaired(), Vec::from([1, 2, 3].map(peer)));
            (status.ranges[0].members, status.ranges[0].phase) = (members.clone(), RangePhase::Settled);
            let mut statuses = Vec::from_iter(members.into_iter().map(|me| Status { me, ..status.clone() }));
            doubt(&mut statuses);
            Census::take(&statuses).stretches.iter().all(|it| has_every_write(it, it.end, recoveries))
        };
        assert!(is_spare(|_| {}, &[]));
        let doubts: [fn(&mut Vec<Status>); 4] = [
            |statuses| drop(statuses.pop()),
            |statuses| statuses[1].ranges[0].settled = false,
            |statuses| statuses[1].stock.recovering.push(Span::ALL),
            |statuses| statuses.iter_mut().for_each(|status| status.ranges[0].epoch += 1 << 32),
        ];
        assert_eq!(doubts.map(|doubt| is_spare(doubt, &[])), [false; 4]);

        const RECOVERY: u64 = 5 << 32;
        let recover: fn(&mut Vec<Status>) = |statuses| {
            for range in statuses.iter_mut().map(|status| &mut status.ranges[0]) {
                (range.epoch, range.standing.recoveries) = (RECOVERY + 1, vec![(Span::ALL, RECOVERY)]);
            }
        };
        // A recovery that knew nothing of the last may have a lower epoch.
        let known = [RECOVERY, RECOVERY - 1, RECOVERY + 1];
        assert_eq!(known.map(|at| is_spare(recover, &[(Span::ALL, at)])), [true, false, false]);
        assert!(!is_spare(recover, &[]) && !is_spare(recover, &[(Span::point(Id::MIN), RECOVERY)]));
        // Members of an earlier release name no recovery.
        assert!(!is_spare(doubts[3], &[(Span::ALL, 1 << 32)]));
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
