//! Sums a walk up, for an operator who can reach none of the ring's machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ringkeep_core::census::{Census, Service, Stretch};
use ringkeep_core::rules::succession::count_hosts;
use ringkeep_core::{Features, Id, Intake, Lost, REPLICAS_MIN, RangePhase, Status};
use ringkeep_json::{self as json, Attention, Check, Invitees, LostNode, Ring, RingId, Writer};

use super::judge::hosts_due;
use super::switch::{self, describe_guest};
use super::walk::Walk;

const LISTED_MAX: usize = 100;
const WRITERS_LISTED: usize = 10;

pub(super) fn summarize(walk: &Walk, check: &Check) -> Ring {
    let mut ring = Ring {
        nodes: check.nodes,
        hosts: check.hosts,
        unreachable_nodes: check.unreachable.len() as u64,
        replicas: check.replicas,
        worst_losses: check.worst_losses.clone(),
        keys: check.keys,
        bytes: check.bytes,
        ok: check.serves_every_range() && check.ranges_refusing_writes == 0,
        ranges_without_quorum: check.no_quorum.len() as u64,
        ranges_awaiting_hosts: check.awaiting_hosts.len() as u64,
        ranges_refusing_writes: check.ranges_refusing_writes,
        no_quorum: check.no_quorum.iter().take(LISTED_MAX).cloned().collect(),
        elapsed_ms: check.elapsed_ms,
        ..Ring::default()
    };
    walk.seen.values().for_each(|seen| add_node(&mut ring, &seen.status));
    let census = walk.census();
    count_ranges(&mut ring, &census);
    ring.switch = Some(switch::survey(walk, &census));
    list_lost(&mut ring, walk);
    let writers = count_writers(walk);
    let top = |count: fn(&Writer) -> u64| {
        let mut top: Vec<&Writer> = writers.values().filter(|writer| count(writer) > 0).collect();
        top.sort_by_key(|writer| Reverse(count(writer)));
        top.into_iter().take(WRITERS_LISTED).cloned().collect()
    };
    Ring { top_writers: top(|it| it.puts + it.deletes), top_deleters: top(|it| it.deletes), ..ring }
}

fn add_node(ring: &mut Ring, status: &Status) {
    *ring.versions.entry(status.me.release().to_string()).or_default() += 1;
    if let Some(zone) = status.me.zone() {
        *ring.zones.entry(zone.to_owned()).or_default() += 1;
    }
    ring.full_nodes += u64::from(status.me.intake != Intake::Open && !status.leaving);
    ring.deleted_bytes =
        status.ranges.iter().map(|it| it.grave_bytes).fold(ring.deleted_bytes, u64::saturating_add);
    ring.hidden_nodes += u64::from(status.me.is_hidden());
    ring.altered_nodes += u64::from(status.altered > 0);
    let mut problems = Vec::new();
    if let Some(vitals) = &status.vitals {
        let rate = |count: u64| count as f64 / f64::from(vitals.seconds.max(1));
        ring.gets_per_second += rate(vitals.requests.gets);
        ring.writes_per_second += rate(vitals.requests.writes);
        ring.failures_per_second += rate(vitals.requests.failures);
        ring.disk_used_bytes = ring.disk_used_bytes.saturating_add(vitals.host.used_bytes);
        ring.disk_room_bytes = ring.disk_room_bytes.saturating_add(vitals.host.room_bytes);
        problems.clone_from(&vitals.host.problems);
    }
    problems.extend(json::problems(status));
    if !problems.is_empty() {
        ring.nodes_needing_attention += 1;
        // A crowd of lesser matters must not hide it.
        let place = if status.altered > 0 { 0 } else { ring.attention.len() };
        ring.attention.insert(place, Attention { node: (&status.me).into(), problems });
        ring.attention.truncate(LISTED_MAX);
    }
}

fn list_lost(ring: &mut Ring, walk: &Walk) {
    let is_away = |id: &Id| !walk.seen.contains_key(id);
    let has_left = |id: &Id| walk.left.get(id) >= Some(&walk.lost[id].peer.incarnation);
    let mut lost: Vec<_> =
        walk.lost.iter().filter(|(id, _)| is_away(id) && !has_left(id)).map(|it| it.1).collect();
    // A node that was itself cut off has lost everyone, so its count is believed only if its names are right.
    let counts = walk.lost_counts.iter().filter(|(named, _)| named.iter().all(is_away));
    let counts =
        counts.map(|(named, &count)| count as usize - named.iter().filter(|id| has_left(id)).count());
    ring.lost_nodes = counts.fold(lost.len(), usize::max) as u64;
    lost.sort_by_key(|lost| lost.seconds_ago);
    let describe = |lost: &Lost| LostNode {
        node: (&lost.peer).into(),
        seconds_ago: lost.seconds_ago.into(),
        shut_down: lost.has_shut_down,
        version: lost.peer.release().to_string(),
    };
    ring.lost = lost.into_iter().take(LISTED_MAX).map(describe).collect();
}

fn count_ranges(ring: &mut Ring, census: &Census) {
    for Stretch { service, seats, voters, members, .. } in &census.stretches {
        let lacks_voter = voters.ids().count() < seats.len();
        let is_copying = members.iter().any(|member| member.range.phase == RangePhase::Copying);
        let is_needed = |voter| !voters.are_quorum_without(|id| id == voter);
        let is_short =
            lacks_voter || is_copying || (count_hosts(*seats) as u64) < hosts_due(ring.hosts, ring.replicas);
        ring.ranges += 1;
        ring.ranges_short_of_copies += u64::from(is_short);
        let is_thin = lacks_voter || is_short && seats.len() < REPLICAS_MIN.into();
        ring.ranges_at_risk += u64::from(is_thin && *service != Service::Lost && voters.ids().any(is_needed));
        let keeps_trails = members.iter().map(|member| member.is(|it| it.keeps_trails)).max();
        ring.trails |= keeps_trails == Some(true);
        ring.ranges_without_trails += u64::from(keeps_trails == Some(false));
    }
    ring.trails &= ring.ranges_without_trails == 0;
    let count = |test: fn(&&Stretch) -> bool| Some(census.stretches.iter().filter(test).count() as u64);
    ring.ranges_under_three_copies = count(|stretch| {
        let whole = stretch.members.iter().filter(|member| member.is(|it| !it.is_hollow && !it.is_blank));
        whole.count().min(stretch.seats.len()) < REPLICAS_MIN.into()
    });
    ring.ranges_seated_by_0_3 =
        count(|stretch| matches!(stretch.seats, [only] if !only.supports(Features::GROWS_TO_THREE)));
}

pub(super) fn list_invitees(walk: &Walk) -> Vec<Invitees> {
    let nameless = |&id: &Id| (id, json::Peer { id: RingId(id), addr: String::new(), host: String::new() });
    let mut everyone: BTreeMap<Id, json::Peer> = walk.invitations.keys().map(nameless).collect();
    everyone.extend(walk.gateways().map(|guest| (guest.contact.id(), describe_guest(guest))));
    let told_of =
        |guest: &ringkeep_core::Guest| Some((guest.contact.id(), format!("{:016x}", guest.invitation?)));
    let told: BTreeMap<Id, String> = walk.gateways().filter_map(told_of).collect();
    let writers = count_writers(walk);
    everyone.extend(writers.iter().map(|(&id, writer)| (id, writer.node.clone())));
    everyone.extend(walk.lost.iter().map(|(&id, lost)| (id, (&lost.peer).into())));
    everyone.extend(walk.named.iter().map(|(&id, peer)| (id, peer.into())));
    let mut groups = BTreeMap::<Option<&String>, Invitees>::new();
    for (id, peer) in everyone {
        let invitation =
            walk.invitations.get(&id).or(told.get(&id)).or_else(|| writers.get(&id)?.invitation.as_ref());
        let group = groups
            .entry(invitation)
            .or_insert_with(|| Invitees { invitation: invitation.cloned(), ..Invitees::default() });
        if walk.seen.get(&id).is_some_and(|seen| seen.status.has_set_aside || seen.status.awaits_room()) {
            group.with_set_aside.push(peer.clone());
        }
        if walk.named.contains_key(&id) { &mut group.nodes } else { &mut group.others }.push(peer);
    }
    groups.into_values().collect()
}

fn count_writers(walk: &Walk) -> BTreeMap<Id, Writer> {
    let mut writers = BTreeMap::new();
    for told in walk.seen.values().flat_map(|seen| &seen.status.vitals).flat_map(|vitals| &vitals.writers) {
        let id = told.entry.id();
        let writer = writers.entry(id).or_insert_with(|| {
            let host = walk.named.get(&id).map_or(String::new(), |peer| peer.host.clone());
            let node = json::Peer { id: RingId(id), addr: told.entry.addr.to_string(), host };
            Writer { node, invitation: walk.invitations.get(&id).cloned(), puts: 0, deletes: 0 }
        });
        if writer.invitation.is_none() {
            writer.invitation = told.invitation.map(|id| format!("{id:016x}"));
        }
        writer.puts = writer.puts.saturating_add(told.puts);
        writer.deletes = writer.deletes.saturating_add(told.deletes);
    }
    writers
}
