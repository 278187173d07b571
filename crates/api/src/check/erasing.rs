//! Has every node and gateway that a walk finds erase some deleted keys.
//!
//! Any node may have set a key aside, or have it in a cache. So all are asked, and every one that is away is reported.
//!
//! A walk shows the past, and only the gateways that running nodes remember. So nothing is called complete until any other
//! gateway must have dropped the values, and a second walk has found the same runs.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use ringkeep_core::census::Service;
use ringkeep_core::{
    Contact, ERASED_KEYS_MAX, Erased, Erasure, ErasureState, Failure, Id, Neighbour, Request, Span,
    TOUCH_LIFE,
};
use ringkeep_json::{self as json, Holder};
use ringkeep_node::Handle;
use tokio::time::{Instant, sleep};

use super::LOOK_PAUSE;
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
/// A node may take a copy from one that has yet to get the deletion, so all look again. Nodes of 0.5.0 need a third
/// look, as a hub and then its reader may cache a value from such a node.
const MEMORY_ROUNDS: u64 = 2;
/// For clocks that run a twelfth slow.
const UNTOUCHED_TIME: Duration = TOUCH_LIFE.saturating_add(Duration::from_secs(1));
/// A gateway that is in touch hears of an order within this.
const TELLING_TIME: Duration = Duration::from_secs(5);
/// The rest are counted.
const AWAY_LISTED_MAX: usize = 1000;
/// At ranges that seem to have no quorum.
const FURTHER_LOOKS_MAX: usize = 3;

enum Outcome {
    Ended(Erased),
    Slow,
    Refused,
    Silent,
    /// It is clean, but others whom only it knew of may not be.
    Unsteady,
}

/// With its contact, unless it is known to be away.
type Everyone = BTreeMap<Id, (Option<Contact>, json::Peer)>;

async fn see_through(node: &Handle, to: Contact, erasure: &Erasure) -> Outcome {
    let (give_up, mut gap, mut silences) = (Instant::now() + WORK_MAX, POLL_GAP_MIN, 0);
    loop {
        match expect(node.call(Request::Erase(to, erasure.clone())).await) {
            Ok(ErasureState::Ended(erased)) => return Outcome::Ended(erased),
            Ok(ErasureState::Refused) => return Outcome::Refused,
            Ok(ErasureState::Working) => silences = 0,
            // This node's own refusal to ask says nothing of the other.
            Err(Failure::Overloaded(_)) => {}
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

/// A node that does not end one order gets no other, as it can no longer be called done.
async fn order_all(node: &Handle, all: &Everyone, ids: &[Id]) -> BTreeMap<Id, Outcome> {
    let mut targets = Vec::from_iter(all.values().filter_map(|(contact, _)| *contact));
    let mut outcomes =
        BTreeMap::from_iter(targets.iter().map(|it| (it.id(), Outcome::Ended(Erased::default()))));
    for round in 0..=MEMORY_ROUNDS {
        for part in ids.chunks(ERASED_KEYS_MAX) {
            let order = Erasure { number: fastrand::u64(..), ids: part.into(), is_of_memory: round > 0 };
            for (id, later) in ask_all(node, targets.clone(), order).await {
                outcomes.entry(id).and_modify(|outcome| outcome.add(later));
            }
            targets.retain(|it| matches!(outcomes[&it.id()], Outcome::Ended(_)));
        }
    }
    outcomes
}

impl Outcome {
    fn is_clean(&self) -> bool {
        matches!(self, Outcome::Ended(_)) && self.problem(false).is_none()
    }

    fn add(&mut self, later: Outcome) {
        match (self, later) {
            (Outcome::Ended(erased), Outcome::Ended(more)) => {
                erased.cached = erased.cached.saturating_add(more.cached);
                erased.set_aside = erased.set_aside.saturating_add(more.set_aside);
                erased.in_damaged_stores = erased.in_damaged_stores.saturating_add(more.in_damaged_stores);
                erased.is_behind |= more.is_behind;
                erased.has_nameless_bytes |= more.has_nameless_bytes;
            }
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
            Outcome::Unsteady => {
                Some("restarted or fell silent meanwhile, and may have served a gateway unseen")
            }
            Outcome::Ended(_) | Outcome::Silent => None,
        }
    }
}

fn members_of(walk: &Walk, ids: &[Id]) -> BTreeSet<Id> {
    let ids = BTreeSet::from_iter(ids);
    let has_any = |span: &Span| ids.range::<Id, _>(span.range()).next().is_some();
    let ranges = walk.seen.values().flat_map(|seen| &seen.status.ranges);
    let ranges = ranges.filter(|range| Span::of_arc(range.start, range.end).iter().any(has_any));
    ranges.flat_map(|range| &range.members).map(|peer| peer.id()).collect()
}

/// How long a gateway that the walk lacks may keep a value, after the ring's nodes have had the order.
fn time_for_unnamed_gateways(walk: &Walk) -> Duration {
    if walk.lacks_guests {
        return UNTOUCHED_TIME + TELLING_TIME;
    }
    // A run remembers all its guests, so that gateway has heard only from runs that have ended.
    let ages = walk.seen.values().map(|seen| seen.status.vitals.as_ref().map_or(0, |vitals| vitals.seconds));
    let steady_seconds = ages.min().filter(|_| walk.left.is_empty() && walk.lost.is_empty());
    UNTOUCHED_TIME.saturating_sub(Duration::from_secs(steady_seconds.unwrap_or(0).into()))
}

/// At least so many are away that no status had room to name.
fn count_unnamed(walk: &Walk) -> u64 {
    walk.seen.values().map(|seen| seen.status.gone_unnamed).max().unwrap_or(0).into()
}

/// A range that moves while its members are asked can seem to have no quorum, so those are asked again.
async fn walk_ring(node: &Handle) -> Result<Walk, Failure> {
    let mut walk = Walk::whole_ring(node.clone()).await?;
    for _ in 0..FURTHER_LOOKS_MAX {
        let mut suspects = Vec::new();
        for lost in walk.census().with(Service::Lost) {
            let nodes = lost.copies().map(|copy| copy.node).chain(lost.seats).map(|peer| peer.id());
            suspects.extend(nodes.filter(|id| walk.seen.contains_key(id)));
        }
        if suspects.is_empty() {
            break;
        }
        sleep(LOOK_PAUSE).await;
        walk.revisit(suspects).await;
    }
    Ok(walk)
}

/// A ring that has lost a quorum may have lost every disk that knew of some node, and can't tell. So the loss counts as a
/// node that is away, and then its recovery does, until an operator who has accounted for the ring's nodes revokes that.
fn stand_in_for_forgotten(walk: &Walk) -> Option<json::Peer> {
    if walk.census().with(Service::Lost).next().is_some() {
        return Some(json::Peer::stand_in(json::Peer::NOT_YET_RECOVERED));
    }
    let latest = walk.seen.values().map(|seen| seen.status.stock.latest_recovery()).max();
    latest.filter(|recovery| *recovery > 0).map(json::Peer::stand_in)
}

/// Every node and gateway that anyone knows of, but for those that have left or been shut out.
fn list_everyone(walk: &Walk, shut_out: &HashSet<Id>) -> Everyone {
    let describe = |it: &Neighbour| json::Peer {
        id: json::RingId(it.id()),
        addr: it.contact.addr.to_string(),
        host: it.host.clone(),
    };
    let mut all = BTreeMap::from_iter(walk.gone.iter().map(|(id, it)| (*id, (None, describe(it)))));
    all.extend(walk.lost.iter().map(|(id, lost)| (*id, (None, (&lost.peer).into()))));
    all.extend(walk.named.iter().map(|(id, peer)| (*id, (Some(peer.contact), peer.into()))));
    all.extend(
        walk.gateways_of_the_hour().map(|it| (it.contact.id(), (Some(it.contact), describe_guest(it)))),
    );
    let is_out = |id: &Id| {
        walk.gone.get(id).is_some_and(Neighbour::has_left)
            || walk.revoked.contains(id)
            || shut_out.contains(id)
    };
    all.retain(|id, _| walk.seen.contains_key(id) || !is_out(id));
    let stand_in = stand_in_for_forgotten(walk).filter(|it| it.awaits_recovery() || !is_out(&it.id.0));
    all.extend(stand_in.map(|it| (it.id.0, (None, it))));
    all
}

/// `ids` must not be empty. `find_present` gives those of the keys that have a record by then.
pub(crate) async fn erase(
    node: &Handle,
    own: Contact,
    ids: Vec<Id>,
    shut_out: &HashSet<Id>,
    find_present: impl Future<Output = Vec<json::Blob>>,
) -> Result<json::Erased, Failure> {
    let walk = walk_ring(node).await?;
    let mut all = list_everyone(&walk, shut_out);
    let nameless = json::Peer { id: json::RingId(own.id()), addr: own.addr.to_string(), host: String::new() };
    all.entry(own.id()).or_insert((None, nameless)).0 = Some(own);

    let mut outcomes = order_all(node, &all, &ids).await;
    let mut unnamed_count = count_unnamed(&walk);
    if unnamed_count == 0 && all.keys().all(|id| outcomes.get(id).is_some_and(Outcome::is_clean)) {
        sleep(time_for_unnamed_gateways(&walk)).await;
        let second = walk_ring(node).await?;
        for id in walk.named.keys() {
            let [before, after] = [&walk, &second].map(|it| it.seen.get(id).map(|seen| seen.status.me.boot));
            if before.is_none() || before != after {
                outcomes.entry(*id).and_modify(|outcome| *outcome = Outcome::Unsteady);
            }
        }
        let mut newcomers = list_everyone(&second, shut_out);
        newcomers.retain(|id, _| !all.contains_key(id));
        outcomes.append(&mut order_all(node, &newcomers, &ids).await);
        all.append(&mut newcomers);
        unnamed_count = count_unnamed(&second);
    }

    let mut report = json::Erased::default();
    if outcomes.values().any(|outcome| outcome.problem(false).is_some()) {
        // A key that was written meanwhile looks like a deletion that its members have missed.
        report.present = find_present.await;
    }
    let rewritten = Vec::from_iter(report.present.iter().map(|key| Id::of_key(&key.0)));
    let (members, holders_of_rewritten) = (members_of(&walk, &ids), members_of(&walk, &rewritten));
    for (id, (_, node)) in all {
        let outcome = outcomes.remove(&id).unwrap_or(Outcome::Silent);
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
            Outcome::Silent => report.away.push(holder.node),
            _ if holder.problem.is_some() => report.unfinished.push(holder),
            _ if is_member || [cached, set_aside, in_damaged_stores] != [0; 3] => report.done.push(holder),
            _ => report.others_done += 1,
        }
    }
    report.away.sort_by_key(|node| !members.contains(&node.id.0));
    report.others_away =
        unnamed_count + report.away.drain(AWAY_LISTED_MAX.min(report.away.len())..).len() as u64;
    Ok(report)
}
