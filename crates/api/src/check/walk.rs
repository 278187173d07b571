//! Finds every node, and asks each for its state.
//!
//! Each answer names more nodes to ask. One chain of successor lists would take minutes on a large ring,
//! so the walk starts from every known peer, and from lookups spread round the ring if those are few.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use ringkeep_core::census::Census;
use ringkeep_core::{
    Answer, Contact, Failure, Features, GUESTS_MAX, Guest, Id, Located, Lost, Neighbour, Peer, PeerInfo,
    Profile, Request, Status,
};
use ringkeep_node::Handle;
use tokio::time::{sleep, timeout};

use crate::expected::expect;

const CALLS_MAX: usize = 256;
const CALL_WAIT: Duration = Duration::from_secs(3);
const BUSY_PAUSE: Duration = Duration::from_millis(50);
/// About how many nodes lie between two starting points.
const STRETCH: u128 = 64;
/// The size of the ring, to a node that has no successors to judge it by, such as a gateway.
const NODES_GUESSED: u128 = 16_384;
const LOOKUPS_MAX: u128 = 1024;
/// A gateway calls some member far more often, even when it is idle.
const GATEWAY_SILENCE_SECONDS_MAX: u32 = 120;

/// This node's own refusal to ask says nothing of the other.
async fn inspect(node: Handle, other: Option<Contact>) -> Answer {
    loop {
        match node.call(Request::Inspect(other)).await {
            Err(Failure::Overloaded(_)) => sleep(BUSY_PAUSE).await,
            answer => return answer,
        }
    }
}

pub(super) struct Seen {
    pub status: Status,
    /// The digests that earlier looks found, with their ranges' bounds.
    pub earlier_digests: Vec<((Id, Id), u128)>,
}

pub(super) struct Walk {
    node: Handle,
    pub own_id: Id,
    /// Every node that anyone spoke of. Statuses share these, which keeps a large ring's picture small.
    pub named: HashMap<Id, Peer>,
    pub seen: BTreeMap<Id, Seen>,
    /// The nodes that this one has met and knows to be revoked, whether or not they are still in the ring.
    pub revoked: BTreeSet<Id>,
    /// The ID of the invitation that each node joined with, for those that this one has met.
    pub invitations: HashMap<Id, String>,
    /// The callers that anyone has heard lately, and that its table lacks. Each is as it was heard last.
    guests: BTreeMap<Id, Guest>,
    /// Every node that anyone has lost lately. Some may be back, or have been cut off from that one alone.
    pub lost: BTreeMap<Id, Lost>,
    /// A status names only the latest few. For each set of those, the highest count that was given with it.
    pub lost_counts: HashMap<Vec<Id>, u32>,
    /// The last incarnation in which anyone saw each node leave for good.
    pub left: HashMap<Id, u64>,
    /// Every node that anyone's register misses, by the latest word on it. Some may be back.
    pub gone: BTreeMap<Id, Neighbour>,
    /// Whether some node may have more guests than it named.
    pub lacks_guests: bool,
    to_ask: VecDeque<Id>,
}

impl Walk {
    pub async fn whole_ring(node: Handle) -> Result<Walk, Failure> {
        let own: Box<Status> = expect(node.call(Request::Inspect(None)).await)?;
        let known = node.known_peers().await;
        let starts = find_starts(&node, &own, known.len()).await;
        let in_ring = !node.report().gateway;
        let mut walk = Walk {
            node,
            own_id: own.me.id(),
            named: HashMap::new(),
            seen: BTreeMap::new(),
            revoked: BTreeSet::new(),
            invitations: HashMap::new(),
            guests: BTreeMap::new(),
            lost: BTreeMap::new(),
            lost_counts: HashMap::new(),
            left: HashMap::new(),
            gone: BTreeMap::new(),
            lacks_guests: false,
            to_ask: VecDeque::new(),
        };
        let peers = [&own.me].into_iter().chain(&own.successors).chain(&starts).chain(&known);
        for peer in peers.filter(|peer| in_ring || peer.id() != own.me.id()) {
            walk.note(&mut peer.clone());
        }
        walk.ask_all().await;
        // Each answer came with its sender's credential.
        for met in walk.node.acquaintances().await? {
            walk.revoked.extend(met.is_revoked.then_some(met.id));
            walk.invitations.insert(met.id, met.invitation.to_string());
            met.guest.into_iter().for_each(|guest| walk.note_guest(guest));
        }
        Ok(walk)
    }

    pub fn gateways(&self) -> impl Iterator<Item = &Guest> {
        self.gateways_of_the_hour().filter(|guest| guest.seconds_ago <= GATEWAY_SILENCE_SECONDS_MAX)
    }

    /// The guests that are no part of the ring, and were none lately. Some may be away.
    pub fn gateways_of_the_hour(&self) -> impl Iterator<Item = &Guest> {
        let is_node = |id| {
            self.named.contains_key(id)
                || self.lost.contains_key(id)
                || self.left.contains_key(id)
                || self.gone.contains_key(id)
        };
        self.guests.iter().filter(move |(id, _)| !is_node(id)).map(|(_, guest)| guest)
    }

    fn note_guest(&mut self, guest: Guest) {
        let known = self.guests.entry(guest.contact.id()).or_insert(guest);
        let latest = if guest.seconds_ago < known.seconds_ago { guest } else { *known };
        let release = latest.release.or(known.release.max(guest.release));
        *known = Guest { invitation: known.invitation.or(guest.invitation), release, ..latest };
    }

    pub fn census(&self) -> Census<'_> {
        Census::take(self.seen.values().map(|seen| &seen.status))
    }

    pub async fn revisit(&mut self, ids: Vec<Id>) {
        // In the order given, so that a range's replicas are seen at nearly the same moment.
        let mut queued = HashSet::new();
        self.to_ask.extend(ids.into_iter().filter(|&id| queued.insert(id)));
        self.ask_all().await;
    }

    async fn ask_all(&mut self) {
        let mut calls = FuturesUnordered::new();
        loop {
            while calls.len() < CALLS_MAX
                && let Some(id) = self.to_ask.pop_front()
            {
                let contact = self.named[&id].contact;
                let call = inspect(self.node.clone(), (id != self.own_id).then_some(contact));
                calls.push(async move { (id, timeout(CALL_WAIT, call).await) });
            }
            let Some((id, answer)) = calls.next().await else { return };
            let before = self.seen.remove(&id);
            if let Ok(Ok(status)) = answer.map(expect::<Box<Status>>) {
                self.record(*status, before);
            }
        }
    }

    fn record(&mut self, mut status: Status, before: Option<Seen>) {
        self.named.insert(status.me.id(), status.me.clone());
        self.lacks_guests |= status.vitals.as_ref().is_some_and(|vitals| vitals.guests.len() >= GUESTS_MAX);
        let guests = status.vitals.iter_mut().flat_map(|vitals| std::mem::take(&mut vitals.guests));
        guests.for_each(|guest| self.note_guest(guest));
        let lost = std::mem::take(&mut status.lost);
        if status.lost_count as usize > lost.len() {
            let count = self.lost_counts.entry(lost.iter().map(|it| it.peer.id()).collect()).or_default();
            *count = status.lost_count.max(*count);
        }
        for told in lost {
            if self
                .lost
                .get(&told.peer.id())
                .is_none_or(|known| known.peer.incarnation < told.peer.incarnation)
            {
                self.lost.insert(told.peer.id(), told);
            }
        }
        for (id, incarnation) in std::mem::take(&mut status.left) {
            let last = self.left.entry(id).or_default();
            *last = incarnation.max(*last);
        }
        for told in std::mem::take(&mut status.gone) {
            if self.gone.get(&told.id()).is_none_or(|known| known.turn < told.turn) {
                self.gone.insert(told.id(), told);
            }
        }
        let heirs = status.ranges.iter().filter_map(|range| range.standing.superseded_by.as_ref());
        heirs.flat_map(|roster| &roster.seats).for_each(|heir| self.note(&mut heir.clone()));
        let in_ranges =
            status.ranges.iter_mut().flat_map(|range| range.members.iter_mut().chain(&mut range.waiting_for));
        for peer in status.successors.iter_mut().chain(&mut status.predecessor).chain(in_ranges) {
            self.note(peer);
        }
        let earlier_digests = before.map_or(Vec::new(), |Seen { status, mut earlier_digests }| {
            earlier_digests
                .extend(status.ranges.iter().map(|range| ((range.start, range.end), range.digest)));
            earlier_digests
        });
        self.seen.insert(status.me.id(), Seen { status, earlier_digests });
    }

    /// Queues a node that is new to the walk, or has a newer address than the one that was tried.
    fn note(&mut self, peer: &mut Peer) {
        let id = peer.id();
        match self.named.get(&id) {
            Some(known) if known.contact == peer.contact || known.incarnation >= peer.incarnation => {
                // A seat's boot shows whether its member has restarted, or is excused, and its features who seated it.
                *peer = match peer.boot {
                    boot if boot == known.boot => known.clone(),
                    boot => {
                        let features = peer.profile.as_ref().map_or(Features(0), |it| it.features);
                        let profile = known.profile.clone().map(|it| Profile { features, ..it });
                        Peer::new(PeerInfo { boot, profile, ..PeerInfo::clone(known) })
                    }
                };
            }
            _ => {
                self.named.insert(id, peer.clone());
                self.to_ask.push_back(id);
            }
        }
    }
}

async fn find_starts(node: &Handle, own: &Status, known: usize) -> Vec<Peer> {
    let reach = own.successors.last().map_or(0, |furthest| own.me.id().distance_to(furthest.id()));
    let mean_gap = reach / own.successors.len().max(1) as u128;
    let nodes = u128::MAX.checked_div(mean_gap).unwrap_or(NODES_GUESSED);
    let is_alone = own.successors.is_empty() && !own.ranges.is_empty();
    if is_alone || known as u128 > nodes / 8 {
        return Vec::new();
    }
    let lookups = (nodes / STRETCH).min(LOOKUPS_MAX);
    let found = stream::iter(0..lookups).map(|step| {
        let id = Id(u128::MAX / lookups * step);
        timeout(CALL_WAIT, node.call(Request::Locate { id, by_fingers: false }))
    });
    let owners =
        found.buffer_unordered(CALLS_MAX).map(|answer| Some(expect::<Located>(answer.ok()?).ok()?.owner));
    owners.collect::<Vec<_>>().await.into_iter().flatten().collect()
}
