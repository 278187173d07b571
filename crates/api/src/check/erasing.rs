//! Has every node and gateway that a walk finds erase some deleted keys.
//!
//! Any node may have set a key aside, or have it in a cache, so all are asked and not just its members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use ringkeep_core::{Contact, Erased, Erasure, ErasureState, Failure, Id, Request};
use ringkeep_json::{self as json, Holder};
use ringkeep_node::Handle;
use tokio::time::{Instant, sleep};

use super::switch::describe_guest;
use super::walk::Walk;
use crate::expected::expect;

/// Each order repeats the IDs, so the orders in flight have about so many between them.
const IDS_IN_FLIGHT: usize = 8192;
const CALLS_MAX: usize = 256;
const POLL_GAP_MIN: Duration = Duration::from_millis(100);
const POLL_GAP_MAX: Duration = Duration::from_secs(3);
/// A node goes on after that, unwatched.
const WORK_MAX: Duration = Duration::from_secs(240);
/// Each is several tries.
const SILENCES_MAX: u32 = 2;
/// A get that allows an age goes from a member to a hub, and on to its reader. Either may take a value from a node
/// that has yet to hear the order, so each needs one more round.
const MEMORY_ROUNDS: u64 = 2;
/// How far past a key its range may have been, in rosters.
const NEAR_ROSTERS: usize = 4;

enum Outcome {
    Ended(Erased),
    Slow,
    Refused,
    Silent,
}

async fn see_through(node: &Handle, to: Contact, erasure: &Erasure) -> Outcome {
    let (give_up, mut gap, mut silences) = (Instant::now() + WORK_MAX, POLL_GAP_MIN, 0);
    loop {
        match expect(node.call(Request::Erase(to, erasure.clone())).await) {
            Ok(ErasureState::Ended(erased)) => return Outcome::Ended(erased),
            Ok(ErasureState::Refused) => return Outcome::Refused,
            Ok(ErasureState::Working) => silences = 0,
            // This node's own refusal to ask says nothing of the other.
            Err(Failure::Overloaded) => {}
            Err(_) if silences + 1 == SILENCES_MAX => return Outcome::Silent,
            Err(_) => silences += 1,
        }
        if Instant::now() >= give_up {
            return Outcome::Slow;
        }
        sleep(gap).await;
        gap = POLL_GAP_MAX.min(2 * gap);
    }
}

async fn ask_all(node: &Handle, targets: Vec<Contact>, erasure: Erasure) -> BTreeMap<Id, Outcome> {
    let ask = async |to: Contact| (to.id(), see_through(node, to, &erasure).await);
    let calls = Vec::from_iter(targets.into_iter().map(ask));
    stream::iter(calls).buffer_unordered(CALLS_MAX.min(IDS_IN_FLIGHT / erasure.ids.len())).collect().await
}

impl Outcome {
    fn add(&mut self, later: Outcome) {
        match (self, later) {
            (Outcome::Ended(erased), Outcome::Ended(more)) => erased.is_behind |= more.is_behind,
            (this, later) => *this = later,
        }
    }

    fn problem(&self, holds_rewritten: bool) -> Option<&'static str> {
        match self {
            Outcome::Ended(Erased { is_behind: true, .. }) if holds_rewritten => {
                Some("holds a key that was written again")
            }
            Outcome::Ended(Erased { is_behind: true, .. }) => Some("has yet to be sent the deletion"),
            Outcome::Ended(Erased { has_nameless_bytes: true, .. }) => Some(
                "keeps a damaged store with bytes that may be of any key; only deleting that folder removes them",
            ),
            Outcome::Slow => Some("is still at work, or short of disk space"),
            Outcome::Refused => Some("takes no such order from a read-only node"),
            Outcome::Ended(_) | Outcome::Silent => None,
        }
    }
}

/// The members of the keys' ranges, and the nodes that may have been.
fn members_and_neighbours(walk: &Walk, ids: &[Id], nodes: &BTreeSet<Id>) -> (BTreeSet<Id>, BTreeSet<Id>) {
    let ranges = walk.seen.values().flat_map(|seen| &seen.status.ranges);
    let ranges = ranges.filter(|range| ids.iter().any(|id| id.is_within(range.start, range.end)));
    let members = ranges.flat_map(|range| &range.members).map(|peer| peer.id()).collect();
    let replicas = walk.seen.values().map(|seen| usize::from(seen.status.replicas)).max().unwrap_or_default();
    let after = |id: &Id| nodes.range(id..).chain(nodes.range(..id)).take(NEAR_ROSTERS * replicas);
    (members, ids.iter().flat_map(after).copied().collect())
}

/// `ids` must not be empty. `find_present` gives those of the keys that have a record by then.
pub(crate) async fn erase(
    node: &Handle,
    own: Contact,
    ids: Vec<Id>,
    find_present: impl Future<Output = Vec<json::Blob>>,
) -> Result<json::Erased, Failure> {
    let walk = Walk::whole_ring(node.clone()).await?;
    let lost = walk.lost.values().map(|lost| &lost.peer);
    let has_left = |peer: &&ringkeep_core::Peer| walk.left.get(&peer.id()) >= Some(&peer.incarnation);
    let peers =
        lost.chain(walk.named.values()).filter(|peer| walk.seen.contains_key(&peer.id()) || !has_left(peer));
    let mut all = BTreeMap::from_iter(peers.map(|peer| (peer.id(), (peer.contact, json::Peer::from(peer)))));
    let nodes = BTreeSet::from_iter(all.keys().copied());
    let gateways = walk.gateways_of_the_hour();
    all.extend(gateways.map(|guest| (guest.contact.id(), (guest.contact, describe_guest(guest)))));
    let unnamed = json::Peer { id: json::RingId(own.id()), addr: own.addr.to_string(), host: String::new() };
    all.entry(own.id()).or_insert((own, unnamed)).0 = own;

    let order = |number, is_of_memory| Erasure { number, ids: ids.clone(), is_of_memory };
    let targets = all.values().map(|(contact, _)| *contact).collect();
    let mut outcomes = ask_all(node, targets, order(fastrand::u64(..), false)).await;
    for _ in 0..MEMORY_ROUNDS {
        let ended = outcomes.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Ended(_)));
        let targets = ended.map(|(id, _)| all[id].0).collect();
        for (id, later) in ask_all(node, targets, order(fastrand::u64(..), true)).await {
            outcomes.entry(id).and_modify(|outcome| outcome.add(later));
        }
    }

    let mut report = json::Erased::default();
    if outcomes.values().any(|outcome| outcome.problem(false).is_some()) {
        // A key that was written meanwhile looks like a deletion that its members have missed.
        report.present = find_present.await;
    }
    let rewritten = Vec::from_iter(report.present.iter().map(|key| Id::of_key(&key.0)));
    let (holders_of_rewritten, _) = members_and_neighbours(&walk, &rewritten, &nodes);
    let (members, neighbours) = members_and_neighbours(&walk, &ids, &nodes);
    for ((id, outcome), (_, node)) in outcomes.into_iter().zip(all.into_values()) {
        let Erased { cached, set_aside, in_damaged_stores, .. } =
            if let Outcome::Ended(erased) = outcome { erased } else { Erased::default() };
        let holder = Holder {
            node,
            cached,
            set_aside,
            in_damaged_stores,
            problem: outcome.problem(holders_of_rewritten.contains(&id)).map(String::from),
        };
        let is_member = members.contains(&id);
        match outcome {
            Outcome::Silent if is_member || neighbours.contains(&id) || !nodes.contains(&id) => {
                report.away.push(holder.node)
            }
            Outcome::Silent => report.others_away += 1,
            _ if holder.problem.is_some() => report.unfinished.push(holder),
            _ if is_member || [cached, set_aside, in_damaged_stores] != [0; 3] => report.done.push(holder),
            _ => report.others_done += 1,
        }
    }
    Ok(report)
}
