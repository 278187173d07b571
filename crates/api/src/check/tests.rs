//! Walks made-up rings, in simulated time, with 150 ms round trips.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ringkeep_core::{
    Boot, Contact, Counters, Failure, GUESTS_MAX, Guest, Id, Intake, Located, Lost, NodeKey, Peer, PeerInfo,
    RangePhase, RangeStatus, Request, Response, Roster, RosterInfo, Stall, Standing, Status, Vitals, excused,
    placement,
};
use ringkeep_json::{Check, FindingKind, RecoveryRisk};
use ringkeep_node::{Command, Handle};
use tokio::time::{Instant, sleep};

use super::{Checker, Findings};
use crate::lookout::Lookout;

const ROUND_TRIP: Duration = Duration::from_millis(150);
const LOOKUP_HOPS: u32 = 7;

type Ring = BTreeMap<Id, Status>;

pub(super) fn bare_status(me: Peer, replicas: u8) -> Status {
    Status {
        me,
        lineage: None,
        replicas,
        ready: true,
        predecessor: None,
        successors: Vec::new(),
        ranges: Vec::new(),
        leaving: false,
        leave_waits: false,
        spending: Default::default(),
        vitals: None,
        disk_stalled: false,
        has_set_aside: false,
        altered: 0,
        known_peers: 0,
        lost: Vec::new(),
        lost_count: 0,
        left: Vec::new(),
        gone: Vec::new(),
        gone_unnamed: 0,
        knows_all_peers: true,
        stock: Default::default(),
        counters: Counters::default(),
    }
}

pub(super) fn settled_range((start, end): (Id, Id), members: Vec<Peer>) -> RangeStatus {
    RangeStatus {
        start,
        end,
        keys: 10,
        bytes: 100,
        tombstones: 0,
        grave_bytes: 0,
        digest: end.0,
        settled: true,
        phase: RangePhase::Settled,
        epoch: 1,
        members,
        ordering: false,
        waiting_for: Vec::new(),
        stall: None,
        standing: Default::default(),
    }
}

fn settled_ring(nodes: usize, hosts: usize, replicas: u8) -> Ring {
    let mut random = fastrand::Rng::with_seed(1);
    let new_peer = |number| {
        let contact =
            Contact { key: NodeKey([(); 32].map(|()| random.u8(..))), addr: ([192, 0, 2, 1], 1).into() };
        let host = format!("host{}", number % hosts);
        Peer::new(PeerInfo::new(contact, Boot(1), host))
    };
    let mut peers: Vec<Peer> = (0..nodes).map(new_peer).collect();
    peers.sort_by_key(|peer| peer.id());
    let clockwise = |at: usize| peers[at..].iter().chain(&peers[..at]);
    let before = |at: usize| peers[(at + nodes - 1) % nodes].clone();
    let status = |at: usize| Status {
        predecessor: Some(before(at)),
        successors: clockwise(at).skip(1).take(8).cloned().collect(),
        ..bare_status(peers[at].clone(), replicas)
    };
    let mut ring: Ring = (0..nodes).map(|at| (peers[at].id(), status(at))).collect();
    for (at, owner) in peers.iter().enumerate() {
        let members = placement::replicas(clockwise(at), replicas.into(), |_| true);
        for member in &members {
            ring.get_mut(&member.id()).unwrap().ranges.push(RangeStatus {
                ordering: member == owner,
                ..settled_range((before(at).id(), owner.id()), members.clone())
            });
        }
    }
    ring
}

/// The first node, which gives a walk no peers to start from. `live` alters a status as time passes.
fn first_node(ring: Ring, live: fn(&mut Status, Duration)) -> Handle {
    let (node, mut inbox) = Handle::new(Duration::from_secs(10));
    inbox.set_ready(true);
    let peers: Vec<Peer> = ring.values().map(|status| status.me.clone()).collect();
    let (ring, began) = (Arc::new(ring), Instant::now());
    let answer = move |request| {
        let ring = ring.clone();
        async move {
            let first = ring.values().next();
            match request {
                Request::Inspect(contact) => {
                    sleep(ROUND_TRIP).await;
                    let status = contact.map_or(first, |contact| ring.get(&contact.id()));
                    let mut status = status.ok_or(Failure::Unavailable)?.clone();
                    live(&mut status, began.elapsed());
                    Ok(Response::Status(Box::new(status)))
                }
                Request::Locate { id, .. } => {
                    sleep(ROUND_TRIP * LOOKUP_HOPS).await;
                    let owner =
                        ring.range(id..).next().map(|(_, status)| status).or(first).unwrap().me.clone();
                    Ok(Response::Located(Located {
                        owner,
                        predecessor: id,
                        replicas: Vec::new(),
                        hops: LOOKUP_HOPS,
                    }))
                }
                // The alarms, which a survivor has raised.
                Request::Get { key } if ringkeep_core::is_reserved(&key) => {
                    let is_lost = |it: &RangeStatus| it.phase == RangePhase::NoQuorum;
                    let survivor = ring.values().find(|status| status.ranges.iter().any(is_lost));
                    let name = survivor.map(|status| status.me.id().0.to_be_bytes().to_vec());
                    let post = |name: Vec<u8>| {
                        ringkeep_core::Record::new(
                            key,
                            name.into(),
                            ringkeep_core::Version { boot: Boot(1), serial: 1 },
                        )
                    };
                    Ok(Response::Value(name.map(post)))
                }
                Request::Get { key } => {
                    let id = Id::of_key(&key);
                    let mut copies = ring.values().flat_map(|status| &status.ranges);
                    let is_lost =
                        copies.any(|it| it.phase == RangePhase::NoQuorum && id.is_within(it.start, it.end));
                    if is_lost { Err(Failure::Unavailable) } else { Ok(Response::Value(None)) }
                }
                Request::Erase(to, order) if ring.contains_key(&to.id()) => {
                    assert!(order.ids.len() <= ringkeep_core::ERASED_KEYS_MAX);
                    let set_aside = if order.is_of_memory { 0 } else { order.ids.len() as u32 };
                    let erased = ringkeep_core::Erased { set_aside, ..Default::default() };
                    Ok(Response::Erasing(ringkeep_core::ErasureState::Ended(erased)))
                }
                _ => Err(Failure::Unavailable),
            }
        }
    };
    tokio::spawn(async move {
        while let Some(command) = inbox.commands.recv().await {
            match command {
                Command::Call(request, _, reply) => {
                    let answer = answer(request);
                    tokio::spawn(async move { reply.send(answer.await) });
                }
                Command::Acquaintances(reply) => drop(reply.send(Vec::new())),
                Command::KnownPeers(reply) => drop(reply.send(peers.clone())),
                _ => {}
            }
        }
    });
    node
}

async fn walk_while(ring: Ring, live: fn(&mut Status, Duration)) -> Arc<Findings> {
    Checker::default().walk(&first_node(ring, live)).await.unwrap()
}

async fn check_while(ring: Ring, live: fn(&mut Status, Duration)) -> Check {
    walk_while(ring, live).await.check.clone()
}

#[tokio::test(start_paused = true)]
async fn the_summary_lists_the_lost_nodes_that_are_not_back() {
    let mut ring = settled_ring(30, 6, 3);
    let lost = |status: &Status| Lost { peer: status.me.clone(), seconds_ago: 20, has_shut_down: false };
    let (gone, back) = (lost(&ring.pop_last().unwrap().1), lost(tenth(&mut ring)));
    let mut statuses = ring.values_mut();
    for (lost, count) in [(vec![gone.clone()], 40), (vec![gone.clone(), back], 900)] {
        let status = statuses.next().unwrap();
        (status.lost, status.lost_count) = (lost, count);
    }
    let summary = &walk_while(ring, |_, _| ()).await.ring;
    assert_eq!(summary.lost.iter().map(|it| it.node.id.0).collect::<Vec<_>>(), [gone.peer.id()]);
    assert_eq!(summary.lost_nodes, 40);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_anyone_saw_leave_is_not_lost_unless_it_came_back() {
    let mut ring = settled_ring(30, 6, 3);
    let [leaver, returner] = [(); 2].map(|()| ring.pop_last().unwrap().1.me);
    let mut statuses = ring.values_mut();
    statuses.next().unwrap().left = [&leaver, &returner].map(|it| (it.id(), it.incarnation)).into();
    let returner = Peer::new(PeerInfo { incarnation: returner.incarnation + 1, ..(*returner).clone() });
    let lost = |peer| Lost { peer, seconds_ago: 20, has_shut_down: false };
    statuses.next().unwrap().lost = [leaver, returner.clone()].map(lost).into();
    let summary = &walk_while(ring, |_, _| ()).await.ring;
    assert_eq!((summary.lost_nodes, summary.lost[0].node.id.0), (1, returner.id()));
}

#[tokio::test(start_paused = true)]
async fn the_summary_counts_votes_as_the_members_do() {
    // Each member of the one range is fresh, restarted, dead, or excused: `x` if it answers, and `X` if not.
    // Then come the ranges that are short, at risk and stopped, and those that the worst host's loss would stop.
    for (members, expected) in [
        ("fff", [0, 0, 0, 0]),
        ("ffd", [1, 1, 0, 1]),
        ("frd", [1, 0, 1, 0]),
        ("ffr", [0, 0, 0, 1]),
        ("frX", [1, 1, 0, 1]),
        ("ffx", [1, 1, 0, 1]),
        ("fdx", [1, 0, 1, 0]),
        ("ffffd", [1, 0, 0, 0]),
        ("ffrrd", [1, 1, 0, 1]),
    ] {
        let mut ring = settled_ring(members.len(), members.len(), members.len() as u8);
        let mut range = ring.values().next().unwrap().ranges[0].clone();
        range.start = range.end;
        for (seat, state) in range.members.iter_mut().zip(members.chars()) {
            match state {
                'r' => *seat = Peer::new(PeerInfo { boot: Boot(2), ..PeerInfo::clone(seat) }),
                'x' | 'X' => *seat = excused(seat),
                _ => {}
            }
            ring.retain(|id, _| *id != seat.id() || !"dX".contains(state));
        }
        ring.values_mut().for_each(|status| status.ranges = vec![range.clone()]);
        let it = &walk_while(ring, |_, _| ()).await.ring;
        let worst = it.worst_losses[0].ranges_without_quorum;
        let counts = [it.ranges_short_of_copies, it.ranges_at_risk, it.ranges_without_quorum, worst];
        assert_eq!(counts, expected, "{members}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_summary_counts_the_ranges_that_have_yet_to_grow() {
    // Each member of the one range is whole, hollow, blank, or as 0.3.0 seated it.
    // Then come the ranges with under three copies, those of 0.3.0, and those at risk.
    for (members, expected) in [
        ("www", (0, 0, 0)),
        ("w", (1, 0, 1)),
        ("o", (1, 1, 1)),
        ("ww", (1, 0, 1)),
        ("wwh", (1, 0, 0)),
        ("wwb", (1, 0, 0)),
    ] {
        let mut ring = settled_ring(3, 3, 3);
        let mut range = ring.values().next().unwrap().ranges[0].clone();
        range.start = range.end;
        range.members.truncate(members.len());
        if members == "o" {
            range.members[0] =
                Peer::new(PeerInfo { boot: Boot(2), profile: None, ..PeerInfo::clone(&range.members[0]) });
        }
        ring.values_mut().for_each(|status| status.ranges.clear());
        for (seat, state) in range.members.iter().zip(members.chars()) {
            let standing =
                Standing { is_hollow: state == 'h', is_blank: state == 'b', ..Standing::default() };
            ring.get_mut(&seat.id()).unwrap().ranges.push(RangeStatus { standing, ..range.clone() });
        }
        let it = &walk_while(ring, |_, _| ()).await.ring;
        let counts =
            (it.ranges_under_three_copies.unwrap(), it.ranges_seated_by_0_3.unwrap(), it.ranges_at_risk);
        assert_eq!(counts, expected, "{members}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_node_at_its_cap_is_said_to_be_short_of_disk_space() {
    for intake in [Intake::Closed, Intake::Spent] {
        let mut ring = settled_ring(30, 6, 3);
        let status = tenth(&mut ring);
        status.me = Peer::new(PeerInfo { intake, ..PeerInfo::clone(&status.me) });
        let check = check_while(ring, |_, _| ()).await;
        let trouble = check.problems.iter().find(|it| it.kind == FindingKind::NodeTrouble).unwrap();
        assert_eq!(trouble.detail.contains("is short of disk space"), intake == Intake::Spent);
    }
}

async fn kinds_after(damage: impl FnOnce(&mut Ring)) -> Vec<FindingKind> {
    let mut ring = settled_ring(30, 6, 3);
    damage(&mut ring);
    let check = check_while(ring, |_, _| ()).await;
    let mut kinds: Vec<_> = check.problems.iter().map(|found| found.kind).collect();
    kinds.dedup();
    assert_eq!(check.ok, kinds.is_empty());
    kinds
}

fn tenth(ring: &mut Ring) -> &mut Status {
    ring.values_mut().nth(10).unwrap()
}

#[tokio::test(start_paused = true)]
async fn twenty_thousand_nodes_take_under_half_a_minute_without_a_table() {
    let check = check_while(settled_ring(20_000, 5000, 7), |_, _| ()).await;
    println!("{} ms of simulated time", check.elapsed_ms);
    assert_eq!((check.ok, check.nodes, check.healthy_ranges, check.keys), (true, 20_000, 20_000, 200_000));
    assert!(check.elapsed_ms < 30_000);
}

#[tokio::test(start_paused = true)]
async fn rings_with_fewer_hosts_than_replicas_pass() {
    for (nodes, hosts) in [(1, 1), (2, 2), (9, 3)] {
        let check = check_while(settled_ring(nodes, hosts, 7), |_, _| ()).await;
        assert!(check.ok && check.nodes == nodes as u64, "{check:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_damage_is_named() {
    use FindingKind::*;
    assert_eq!(kinds_after(|_| ()).await, []);
    assert_eq!(kinds_after(|ring| tenth(ring).ranges[0].digest += 1).await, [OutOfStep]);
    assert_eq!(kinds_after(|ring| tenth(ring).ranges[0].settled = false).await, [Unsettled]);
    assert_eq!(kinds_after(|ring| tenth(ring).ranges[0].members.truncate(2)).await, [Unsettled]);
    assert_eq!(kinds_after(|ring| drop(tenth(ring).ranges.pop())).await, [MissingCopy]);
    assert_eq!(kinds_after(|ring| drop(tenth(ring).successors.remove(0))).await, [BrokenRing]);
    assert_eq!(kinds_after(|ring| tenth(ring).predecessor = None).await, [BrokenRing]);
    assert_eq!(kinds_after(|ring| tenth(ring).disk_stalled = true).await, [NodeTrouble]);
    assert_eq!(kinds_after(|ring| tenth(ring).ranges[0].start.0 += 1).await, [MissingCopy, StrayCopy]);
    let stray = |ring: &mut Ring| {
        let far = ring.values().nth(25).unwrap().ranges[0].clone();
        tenth(ring).ranges.push(far);
    };
    assert_eq!(kinds_after(stray).await, [StrayCopy]);
}

#[tokio::test(start_paused = true)]
async fn lost_ranges_name_their_survivors_and_whom_they_wait_for() {
    for survivors in [1, 0] {
        let mut ring = settled_ring(30, 30, 3);
        let lost = tenth(&mut ring).ranges.iter().find(|range| range.ordering).unwrap().clone();
        let (alive, dead) = lost.members.split_at(survivors);
        ring.retain(|id, _| dead.iter().all(|peer| peer.id() != *id));
        for range in
            ring.values_mut().flat_map(|status| &mut status.ranges).filter(|range| range.end == lost.end)
        {
            (range.phase, range.settled, range.waiting_for) = (RangePhase::NoQuorum, false, dead.to_vec());
        }
        let check = check_while(ring, |_, _| ()).await;
        // Each range that had two of the dead.
        assert_eq!(check.no_quorum.len(), 3 - survivors);
        let found = check.no_quorum.iter().find(|range| range.end.0 == lost.end).unwrap();
        assert_eq!((found.start.0, found.end.0), (lost.start, lost.end));
        assert!(
            found.survivors.iter().map(|survivor| survivor.node.id.0).eq(alive.iter().map(|peer| peer.id()))
        );
        assert_eq!(found.waiting_for.len(), 2 * survivors);
        assert_eq!(
            found.recovery_risk,
            [RecoveryRisk::AllRecords, RecoveryRisk::AcknowledgedWrites][survivors]
        );
        assert_eq!((check.ok, check.unreachable.len()), (false, dead.len()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_intact_majority_is_safe_to_recover_only_if_some_copy_has_the_records() {
    for (hollow, risk) in [(2, RecoveryRisk::NoneUnlessRestored), (3, RecoveryRisk::AcknowledgedWrites)] {
        let mut ring = settled_ring(30, 30, 3);
        let end = tenth(&mut ring).ranges.iter().find(|range| range.ordering).unwrap().end;
        let copies = ring.values_mut().flat_map(|status| &mut status.ranges).filter(|range| range.end == end);
        for (n, range) in copies.enumerate() {
            let stall = Stall { has_every_write: true, lacks_records: n < hollow, ..Stall::default() };
            (range.phase, range.settled, range.stall) = (RangePhase::NoQuorum, false, Some(stall));
        }
        assert_eq!(check_while(ring, |_, _| ()).await.no_quorum[0].recovery_risk, risk);
    }
}

/// Alters each copy of one range of a ring of five, or drops it, and walks the ring.
async fn walk_with_copies(alter: impl Fn(usize, &mut RangeStatus) -> bool) -> Arc<Findings> {
    let mut ring = settled_ring(5, 5, 3);
    let (end, mut seen) = (*ring.keys().next().unwrap(), 0..);
    for status in ring.values_mut() {
        status.ranges.retain_mut(|range| range.end != end || alter(seen.next().unwrap(), range));
    }
    walk_while(ring, |_, _| ()).await
}

#[tokio::test(start_paused = true)]
async fn a_span_is_served_only_on_proof() {
    let hollow = |_, range: &mut RangeStatus| {
        range.standing = Standing { is_hollow: true, ..Standing::default() };
        true
    };
    let superseded = |place, range: &mut RangeStatus| {
        let (seats, anchor) = (range.members[1..].to_vec(), range.end);
        let heir = RosterInfo { epoch: 2, anchor, ..RosterInfo::first(seats) };
        range.phase = RangePhase::HandingOver;
        range.standing = Standing { superseded_by: Some(Roster::new(heir)), ..Standing::default() };
        place == 0
    };
    for (found, survivors) in [(walk_with_copies(hollow).await, 3), (walk_with_copies(superseded).await, 1)] {
        let [lost] = &found.check.no_quorum[..] else { panic!("{:?}", found.check) };
        assert_eq!((lost.survivors.len(), lost.plan.is_some(), found.ring.ok), (survivors, true, false));
    }
    let founding = walk_with_copies(|_, range| {
        range.phase = RangePhase::Founding;
        true
    });
    let Findings { check, ring, .. } = &*founding.await;
    assert_eq!((check.no_quorum.len(), check.serves_every_range(), ring.ok), (0, false, false));
}

#[tokio::test(start_paused = true)]
async fn a_quorum_that_has_just_died_is_lost_before_any_member_says_so() {
    let mut ring = settled_ring(5, 5, 5);
    (0..3).for_each(|_| drop(ring.pop_last()));
    let lost = check_while(ring, |_, _| ()).await.no_quorum;
    assert_eq!(lost.iter().filter(|range| range.is_newly_lost && range.waiting_for.len() == 3).count(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_range_that_refuses_writes_fails_the_check_and_the_summary() {
    let found = walk_with_copies(|_, range| {
        range.standing = Standing { lacks_hosts: range.ordering, ..Standing::default() };
        true
    });
    let Findings { check, ring, .. } = &*found.await;
    assert_eq!((check.ok, check.serves_every_range(), ring.ok), (false, true, false));
    assert!(ring.attention[0].problems.concat().contains("no writes"));
}

#[tokio::test(start_paused = true)]
async fn ranges_that_a_full_node_keeps_short_of_copies_are_reported() {
    let mut ring = settled_ring(5, 5, 5);
    let full = *ring.keys().next().unwrap();
    for status in ring.values_mut() {
        status.ranges.iter_mut().for_each(|range| range.members.retain(|member| member.id() != full));
    }
    let status = ring.get_mut(&full).unwrap();
    status.me = Peer::new(PeerInfo { intake: Intake::Full, ..PeerInfo::clone(&status.me) });
    status.ranges.clear();
    let Findings { check, ring, .. } = &*walk_while(ring, |_, _| ()).await;
    assert_eq!((check.problem_count, ring.ranges_short_of_copies, ring.ok), (5, 5, true));
}

#[tokio::test(start_paused = true)]
async fn replicas_that_lag_behind_live_writes_pass() {
    let lagging = |status: &mut Status, elapsed: Duration| {
        let writes_applied = (elapsed.as_millis() + 250 * (status.me.id().0 % 2)) / 250;
        status.ranges.iter_mut().for_each(|range| range.digest = writes_applied);
    };
    let check = check_while(settled_ring(5, 5, 3), lagging).await;
    assert!(check.ok, "{check:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a busy range is called out of step")]
async fn known_issue_check_calls_a_busy_range_out_of_step() {
    // A write comes every 2 ms, and each replica's question takes a few milliseconds more than another's.
    let busy = |status: &mut Status, elapsed: Duration| {
        let place: u128 = status.me.host.trim_start_matches("host").parse().unwrap();
        let writes_applied = (elapsed.as_millis() + 4 * place) / 2;
        status.ranges.iter_mut().for_each(|range| range.digest = writes_applied);
    };
    let check = check_while(settled_ring(5, 5, 3), busy).await;
    let is_blamed = check.problems.iter().any(|found| found.kind == FindingKind::OutOfStep);
    assert!(!is_blamed, "a busy range is called out of step");
}

/// Whether a node that is looked at for two minutes finds that a range of one ID, far from its own, has no quorum.
async fn finds_a_narrow_outage(nodes: usize) -> bool {
    let mut ring = settled_ring(nodes, nodes, 3);
    let end = tenth(&mut ring).me.id();
    for status in ring.values_mut() {
        if let Some(wide) = status.ranges.iter_mut().find(|range| range.end == end) {
            let (start, phase) = (end.previous(), RangePhase::NoQuorum);
            let narrow = RangeStatus { start, phase, settled: false, ..wide.clone() };
            wide.end = start;
            status.ranges.push(narrow);
        }
    }
    let lookout = Lookout::start(first_node(ring, |_, _| ()));
    for _ in 0..60 {
        lookout.look().await;
        sleep(Duration::from_secs(2)).await;
    }
    lookout.outage().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_narrow_outage_is_noticed_in_a_ring_of_any_size() {
    assert!(finds_a_narrow_outage(32).await);
    assert!(finds_a_narrow_outage(33).await, "the page stays green");
}

#[tokio::test(start_paused = true)]
async fn a_range_that_moves_between_two_looks_has_its_quorum() {
    let mut ring = settled_ring(30, 30, 3);
    let leaver = tenth(&mut ring);
    leaver.leaving = true;
    // Every range moves just after the first look, and only the leaver is due a second.
    static MOVED_AT: std::sync::OnceLock<Duration> = std::sync::OnceLock::new();
    MOVED_AT
        .set(Duration::from_millis(check_while(settled_ring(30, 30, 3), |_, _| ()).await.elapsed_ms))
        .unwrap();
    let check = check_while(ring, |status, now| {
        for range in status.ranges.iter_mut().filter(|_| Some(&now) > MOVED_AT.get()) {
            if status.leaving {
                let stayers = range.members.iter().filter(|it| **it != status.me).cloned().collect();
                range.phase = RangePhase::HandingOver;
                range.standing.superseded_by =
                    Some(Roster::new(RosterInfo { epoch: 2, ..RosterInfo::first(stayers) }));
            } else {
                range.epoch = 2;
            }
        }
    })
    .await;
    assert!(!check.ok && check.no_quorum.is_empty(), "{:?}", check.problems);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_altered_records_is_named_and_fails_no_check() {
    let mut ring = settled_ring(30, 6, 3);
    tenth(&mut ring).altered = 5;
    let id = tenth(&mut ring).me.id();
    let check = check_while(ring, |_, _| ()).await;
    assert_eq!(Vec::from_iter(check.altered.iter().map(|it| (it.node.id.0, it.records))), [(id, 5)]);
    assert!(check.ok);
}

/// Erases a key in a ring of five whose runs are an hour old, unless `live` says otherwise. Gives the seconds too.
async fn erase_while(live: fn(&mut Status, Duration)) -> (ringkeep_json::Erased, u64) {
    erase_beside(&[], 1, live).await
}

async fn erase_beside(
    shut_out: &[Id],
    keys: u128,
    live: fn(&mut Status, Duration),
) -> (ringkeep_json::Erased, u64) {
    let mut ring = settled_ring(5, 5, 3);
    ring.values_mut().for_each(|it| it.vitals = Some(Vitals { seconds: 3600, ..Vitals::default() }));
    let (own, began) = (ring.values().next().unwrap().me.contact, Instant::now());
    let (ids, shut_out) = ((1..=keys).map(Id).collect(), shut_out.iter().copied().collect());
    let erased = super::erase(&first_node(ring, live), own, ids, &shut_out, async { Vec::new() }).await;
    (erased.unwrap(), began.elapsed().as_secs())
}

fn gateway(number: u8) -> Guest {
    let contact = Contact { key: NodeKey([number; 32]), addr: ([192, 0, 2, 2], 1).into() };
    Guest { contact, invitation: None, is_older: false, seconds_ago: 0, release: None }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_outlasts_the_cache_of_any_gateway_that_it_may_not_know_of() {
    let (erased, seconds) = erase_while(|_, _| ()).await;
    assert_eq!((erased.done.len() as u64 + erased.others_done, seconds < 3), (5, true));
    let restarted: fn(&mut Status, Duration) = |it, _| it.vitals.as_mut().unwrap().seconds = 0;
    let left = |it: &mut Status, _| it.left = vec![(Id(7), 1)];
    let crowded = |it: &mut Status, _| {
        it.vitals.as_mut().unwrap().guests = vec![Guest { contact: it.me.contact, ..gateway(1) }; GUESTS_MAX]
    };
    for (live, least) in [(restarted, 11), (left, 11), (crowded, 16)] {
        assert!(erase_while(live).await.1 >= least);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_is_not_complete_beside_a_node_or_gateway_that_its_first_walk_missed() {
    let (erased, _) = erase_while(|it, time| {
        let guests = Vec::from_iter((time.as_secs() > 5).then(|| gateway(1)));
        it.vitals = Some(Vitals { guests, ..Vitals::default() });
    })
    .await;
    assert_eq!(Vec::from_iter(erased.away.iter().map(|it| it.id.0)), [gateway(1).contact.id()]);

    let (erased, _) = erase_while(|it, time| {
        it.vitals = None;
        if time.as_secs() > 5 && it.me.host == "host3" {
            it.me = Peer::new(PeerInfo { boot: Boot(2), ..(*it.me).clone() });
        }
    })
    .await;
    assert_eq!(Vec::from_iter(erased.unfinished.iter().map(|it| &it.node.host)), ["host3"]);

    assert_eq!(erase_while(|it, _| it.gone_unnamed = 7).await.0.others_away, 7);
}

#[tokio::test(start_paused = true)]
async fn many_keys_cost_an_erasure_one_wait_and_every_node_has_them_all() {
    let (erased, seconds) = erase_beside(&[], 2600, |it, _| it.left = vec![(Id(7), 1)]).await;
    assert!((11..22).contains(&seconds), "{seconds}");
    assert_eq!(Vec::from_iter(erased.done.iter().map(|it| it.set_aside)), [2600; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_counts_as_a_node_that_is_away_until_it_is_revoked() {
    let recovered = |it: &mut Status, _| it.stock.epoch_max = (77 << 32) + 5;
    let (erased, _) = erase_while(recovered).await;
    assert!(matches!(&erased.away[..], [node] if node.is_stand_in()), "{erased:?}");
    let revoked = [erased.away[0].id.0];
    assert_eq!(erase_beside(&revoked, 1, recovered).await.0.away, []);
    assert_eq!(erase_beside(&revoked, 1, |it, _| it.stock.epoch_max = 78 << 32).await.0.away.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_range_with_no_quorum_counts_as_a_node_that_is_away_whatever_was_revoked() {
    fn stop_a_range(status: &mut Status) {
        status.ranges[0].phase = RangePhase::NoQuorum;
    }
    let stopped: fn(&mut Status, Duration) = |it, _| stop_a_range(it);
    let unheld = |it: &mut Status, _| it.ranges.clear();
    let stopped_again = |it: &mut Status, _| {
        it.stock.epoch_max = 77 << 32;
        stop_a_range(it);
    };
    let stopped_meanwhile = |it: &mut Status, time: Duration| {
        it.vitals = None;
        if time.as_secs() > 5 {
            stop_a_range(it);
        }
    };
    for live in [stopped, unheld, stopped_again, stopped_meanwhile] {
        let (erased, _) = erase_beside(&[Id(0), Id(77)], 1, live).await;
        assert!(matches!(&erased.away[..], [node] if node.awaits_recovery()), "{erased:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_looks_again_at_a_range_that_seems_to_have_no_quorum() {
    static IS_FIRST_LOOK: AtomicBool = AtomicBool::new(true);
    let (erased, _) = erase_while(|it, _| {
        if it.me.host == "host3" && IS_FIRST_LOOK.swap(false, Ordering::Relaxed) {
            it.ranges[0].phase = RangePhase::NoQuorum;
        }
    })
    .await;
    assert_eq!((erased.away, IS_FIRST_LOOK.load(Ordering::Relaxed)), (vec![], false));
}
