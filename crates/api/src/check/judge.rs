//! Compares what the nodes said with what the ring calls for.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;
use ringkeep_core::census::{Census, Service};
use ringkeep_core::rules::succession::count_hosts;
use ringkeep_core::{Id, Intake, Peer, RangePhase, RangeStatus, Release, Span, placement};
use ringkeep_json::{self as json, Check, Finding, FindingKind, InvitationUse, RingId};

use super::copies::{self, Bounds, Replica, newest};
use super::lost;
use super::naming::{distinct, name, names};
use super::survival::worst_losses;
use super::walk::{Seen, Walk};

/// The nodes that should hold a range now.
struct Holders {
    due: Vec<Peer>,
    are_best: bool,
}

impl Holders {
    fn due<'p>(
        clockwise: impl Iterator<Item = &'p Peer> + Clone,
        count: usize,
        replicas: &[Replica],
    ) -> Holders {
        let is_eligible = |peer: &Peer| match peer.intake {
            Intake::Open => true,
            Intake::Full => replicas.iter().any(|copy| copy.node().id() == peer.id()),
            Intake::Closed | Intake::Spent => false,
        };
        let newest = newest(replicas);
        let is_member =
            |peer: &Peer| newest.iter().flat_map(|range| &range.members).any(|it| it.id() == peer.id());
        let best = placement::replicas(clockwise.clone(), count, is_eligible);
        let due = placement::interim(clockwise, is_eligible, &best, is_member);
        Holders { are_best: due == best, due }
    }
}

/// Held ranges that make up these bounds between them, or none if no such ranges are held.
fn pieces_of((mut start, end): Bounds, held: &BTreeMap<Bounds, Vec<Replica>>) -> Vec<Bounds> {
    let mut pieces = Vec::new();
    loop {
        let ends = held.range((start, Id::MIN)..=(start, Id::MAX)).map(|((_, end), _)| *end);
        let farthest = ends.filter(|it| it.is_within(start, end)).min_by_key(|it| it.distance_to(end));
        let Some(next) = farthest.filter(|next| *next != start || *next == end) else { return Vec::new() };
        pieces.push((start, next));
        if next == end {
            return pieces;
        }
        start = next;
    }
}

struct Judge<'a> {
    walk: &'a Walk,
    check: Check,
    /// The IDs that have no quorum.
    lost: RangeInclusiveSet<Id>,
}

fn count_invitations(walk: &Walk) -> Vec<InvitationUse> {
    let mut uses: BTreeMap<Option<&String>, u64> = BTreeMap::new();
    let gateway = Some(&walk.own_id).filter(|id| !walk.named.contains_key(id));
    for id in walk.named.keys().chain(gateway) {
        *uses.entry(walk.invitations.get(id)).or_default() += 1;
    }
    uses.into_iter().map(|(id, nodes)| InvitationUse { id: id.cloned(), nodes }).collect()
}

fn list_altered(walk: &Walk) -> Vec<json::Altered> {
    let statuses = walk.seen.values().map(|seen| &seen.status).filter(|status| status.altered > 0);
    statuses.map(|status| json::Altered { node: (&status.me).into(), records: status.altered }).collect()
}

pub(super) fn judge(walk: &Walk) -> Check {
    let ring: Vec<&Peer> = walk.seen.values().map(|seen| &seen.status.me).collect();
    let mut held = copies::by_range(walk);
    let mut silent: Vec<_> = walk.named.values().filter(|peer| !walk.seen.contains_key(&peer.id())).collect();
    silent.sort_by_key(|peer| peer.id());
    let census = walk.census();
    let check = Check {
        nodes: ring.len() as u64,
        hosts: count_hosts(ring.iter().copied()) as u64,
        replicas: walk.seen.values().map(|seen| seen.status.replicas).max().unwrap_or(0),
        unreachable: json::Peer::list(silent),
        revoked: json::Peer::list(walk.revoked.iter().filter_map(|id| walk.named.get(id))),
        invitations: count_invitations(walk),
        worst_losses: worst_losses(&ring, &census),
        recoveries: (census.recoveries().into_iter())
            .map(|(span, epoch)| json::PastRecovery {
                first: RingId(span.first),
                last: RingId(span.last),
                epoch,
            })
            .collect(),
        altered: list_altered(walk),
        ..Check::default()
    };
    let mut judge = Judge { walk, check, lost: RangeInclusiveSet::new() };
    judge.find_unserved(&census);
    judge.count_records(&held);
    let lost = judge.check.no_quorum.iter().flat_map(|range| Span::of_arc(range.start.0, range.end.0));
    judge.lost = lost.map(Span::range).collect();
    for (at, seen) in walk.seen.values().enumerate() {
        let (before, after) = (ring[(at + ring.len() - 1) % ring.len()], ring[(at + 1) % ring.len()]);
        judge.judge_node(seen, before, after);
        let bounds = (before.id(), ring[at].id());
        let clockwise = ring[at..].iter().chain(&ring[..at]).copied();
        judge.judge_range(bounds, clockwise, &mut held);
    }
    for (bounds, replicas) in held {
        let holders: Vec<_> = replicas.iter().map(Replica::node).collect();
        let detail = format!("is not the range of any one live node, but is held by {}", names(&holders));
        judge.report(FindingKind::StrayCopy, Some(bounds), detail, &holders);
    }
    let mut check = judge.check;
    check.problems.sort_by_key(|found| found.kind);
    check.problem_count = check.problems.len() as u64;
    check.ok = check.problems.is_empty();
    check
}

impl Judge<'_> {
    fn is_lost(&self, (start, end): Bounds) -> bool {
        Span::of_arc(start, end).into_iter().any(|span| self.lost.overlaps(&span.range()))
    }

    fn report(&mut self, kind: FindingKind, bounds: Option<Bounds>, detail: String, nodes: &[&Peer]) {
        // A range can't move without a quorum, so where it should be is beside the point.
        if kind != FindingKind::NoQuorum && bounds.is_some_and(|bounds| self.is_lost(bounds)) {
            return;
        }
        self.check.problems.push(Finding {
            kind,
            detail: match bounds {
                Some((start, end)) => format!("range {start:?}..{end:?} {detail}"),
                None => detail,
            },
            start: bounds.map(|(start, _)| RingId(start)),
            end: bounds.map(|(_, end)| RingId(end)),
            nodes: json::Peer::list(nodes.iter().copied()),
        });
    }

    fn judge_node(&mut self, Seen { status, .. }: &Seen, before: &Peer, after: &Peer) {
        let me = &status.me;
        let links = [
            ("predecessor", status.predecessor.as_ref(), before),
            ("successor", status.successors.first(), after),
        ];
        for (role, claimed, actual) in links {
            // A node that is alone may name itself or nobody.
            let (detail, other) = match claimed {
                _ if claimed.unwrap_or(me).id() == actual.id() => continue,
                None => (format!("has no {role}"), actual),
                Some(other) if self.walk.seen.contains_key(&other.id()) => {
                    (format!("takes {} for its {role}, which is {}", name(other), name(actual)), actual)
                }
                Some(other) => {
                    (format!("takes {}, which doesn't answer, for its {role}", name(other)), other)
                }
            };
            self.report(FindingKind::BrokenRing, None, format!("{} {detail}", name(me)), &[me, other]);
        }
        let trouble = [
            (status.disk_stalled, "has a stalled disk"),
            (status.awaits_room(), "needs disk space, to set aside records that their range may lack"),
            (status.leaving, "is still leaving"),
            (self.walk.revoked.contains(&me.id()), "was revoked, and has not left"),
            (
                me.intake.is_closed() && me.release() < Release::CURRENT,
                "takes no ranges, and runs an earlier release; upgrade it, or else give it disk space",
            ),
            (me.intake == Intake::Spent, "is short of disk space, and needs other nodes to take its ranges"),
            (
                me.intake.is_closed(),
                "lacks disk space, traffic allowance or a relay, and needs other nodes to take its ranges; \
                 `ringkeep ring` says which",
            ),
            (!status.ready, "takes no requests"),
            (status.replicas != self.check.replicas, "has not heard that the count of replicas was raised"),
        ];
        if let Some((_, words)) = trouble.iter().find(|(applies, _)| *applies) {
            self.report(FindingKind::NodeTrouble, None, format!("{} {words}", name(me)), &[me]);
        }
    }

    /// Takes a live node's range out of `held`. It may be in pieces for as long as one awaits a better place.
    fn judge_range<'p>(
        &mut self,
        bounds: Bounds,
        clockwise: impl Iterator<Item = &'p Peer> + Clone,
        held: &mut BTreeMap<Bounds, Vec<Replica>>,
    ) {
        let count = self.check.replicas.into();
        let place = |piece: Bounds| {
            let replicas = held.get(&piece).map_or(&[][..], Vec::as_slice);
            (piece, Holders::due(clockwise.clone(), count, replicas))
        };
        let mut pieces: Vec<_> = pieces_of(bounds, held).into_iter().map(place).collect();
        let awaits_better = pieces.iter().any(|(_, holders)| !holders.are_best);
        if !awaits_better && pieces.len() != 1 {
            pieces = vec![place(bounds)];
        }
        let mut is_sound = true;
        for (piece, Holders { due, .. }) in pieces {
            is_sound &= self.judge_piece(piece, &due, &held.remove(&piece).unwrap_or_default());
        }
        self.check.healthy_ranges += u64::from(is_sound);
        self.check.awaiting_better_place += u64::from(is_sound && awaits_better);
    }

    /// Returns whether nothing is wrong with it.
    fn judge_piece(&mut self, bounds: Bounds, rightful: &[Peer], replicas: &[Replica]) -> bool {
        let holders: Vec<&Peer> = replicas.iter().map(Replica::node).collect();
        let holds = |peer: &Peer| holders.iter().any(|holder| holder.id() == peer.id());
        let is_rightful = |peer: &Peer| rightful.iter().any(|other| other.id() == peer.id());
        let at_rest = |range: &RangeStatus| {
            range.settled && range.members.len() == rightful.len() && range.members.iter().all(is_rightful)
        };
        let missing: Vec<&Peer> = rightful.iter().filter(|peer| !holds(peer)).collect();
        let strays: Vec<&Peer> = holders.iter().copied().filter(|peer| !is_rightful(peer)).collect();
        let unsettled: Vec<&Peer> =
            replicas.iter().filter(|copy| !at_rest(copy.range)).map(Replica::node).collect();

        let (hosts, due) = (count_hosts(rightful) as u64, hosts_due(self.check.hosts, self.check.replicas));

        let problems_before = self.check.problems.len();
        if !missing.is_empty() {
            // One that nobody holds at all has no quorum, and is reported as that.
            let detail = match (holders.len(), names(&missing)) {
                (0, due) => {
                    format!("has yet to be formed, from the ranges before a join or a loss, on {due}")
                }
                (1, due) => format!("has 1 copy, and has yet to reach {due}"),
                (copies, due) => format!("has {copies} copies, and has yet to reach {due}"),
            };
            self.report(FindingKind::MissingCopy, Some(bounds), detail, &missing);
        } else if hosts < due {
            let detail = format!("has room on only {hosts} of the {due} hosts that it should be on");
            self.report(FindingKind::MissingCopy, Some(bounds), detail, &[]);
        }
        if !strays.is_empty() {
            let detail = format!("is also on {}, where it doesn't belong", names(&strays));
            self.report(FindingKind::StrayCopy, Some(bounds), detail, &strays);
        }
        if !unsettled.is_empty() {
            let detail = format!("has not settled on {}", names(&unsettled));
            self.report(FindingKind::Unsettled, Some(bounds), detail, &unsettled);
        } else if let Some(detail) = disagreement(replicas) {
            self.report(FindingKind::OutOfStep, Some(bounds), detail, &holders);
        }
        self.check.problems.len() == problems_before && !self.is_lost(bounds) && !replicas.is_empty()
    }

    /// Counts each ID's records once. While ranges move they overlap, and the live nodes' own come first.
    fn count_records(&mut self, held: &BTreeMap<Bounds, Vec<Replica>>) {
        let has_owner = |(start, end): &Bounds| [start, end].iter().all(|id| self.walk.seen.contains_key(id));
        let mut ranges: Vec<_> = held.iter().collect();
        ranges.sort_by_key(|(bounds, _)| !has_owner(bounds));
        let mut counted = RangeInclusiveSet::new();
        for (&(start, end), replicas) in ranges {
            let spans = || Span::of_arc(start, end).into_iter().map(Span::range);
            let whole_copies = replicas.iter().filter(|copy| copy.range.phase != RangePhase::Copying);
            if let Some(fullest) = whole_copies.max_by_key(|copy| copy.range.keys)
                && !spans().any(|span| counted.overlaps(&span))
            {
                counted.extend(spans());
                self.check.keys += fullest.range.keys;
                self.check.bytes += fullest.range.bytes;
            }
        }
        self.check.totals_are_partial =
            !self.check.no_quorum.is_empty() || counted.gaps(&Span::ALL.range()).next().is_some();
    }

    fn find_unserved(&mut self, census: &Census) {
        for stretch in &census.stretches {
            let bounds = Some((stretch.start, stretch.end));
            let seats: Vec<&Peer> = stretch.seats.iter().collect();
            let split_off = distinct(stretch.split_off());
            if !split_off.is_empty() {
                let detail = format!(
                    "is split: word of a recovery has not reached {}, where old records may be served",
                    names(&split_off)
                );
                self.report(FindingKind::OutOfStep, bounds, detail, &split_off);
            }
            if stretch.service == Service::Lost {
                let (range, detail) = lost::describe(census, stretch);
                // The seats get a second look, as the range may have been moving while they were asked.
                let nodes = distinct(stretch.copies().map(|copy| copy.node).chain(seats));
                self.report(FindingKind::NoQuorum, bounds, detail, &nodes);
                self.check.no_quorum.push(range);
            } else if stretch.service == Service::AwaitsHosts {
                let holder = stretch.members.iter().find_map(|member| self.walk.seen.get(&member.node.id()));
                let awaited =
                    holder.map_or("it has more hosts", |seen| json::Phase::founding_awaits(&seen.status));
                let detail = format!("takes no reads or writes until {awaited}");
                self.report(FindingKind::MissingCopy, bounds, detail, &seats);
                self.check
                    .awaiting_hosts
                    .push(json::Bounds { start: RingId(stretch.start), end: RingId(stretch.end) });
            } else if stretch.members.iter().any(|member| member.is(|it| it.lacks_hosts)) {
                let detail = "takes no writes until its members are on three hosts".to_owned();
                self.report(FindingKind::MissingCopy, bounds, detail, &seats);
                self.check.ranges_refusing_writes += 1;
            }
        }
    }
}

/// How many hosts each range should be on, in a ring that has so many.
pub(super) fn hosts_due(hosts: u64, replicas: u8) -> u64 {
    hosts.min(replicas.into())
}

/// Two replicas are in step if they showed the same digest at some point of the walk, or each did so with a third.
fn disagreement(replicas: &[Replica]) -> Option<String> {
    let (first, rest) = replicas.split_first()?;
    let (mut agreed, mut apart): (Vec<u128>, Vec<&Replica>) =
        (first.digests().collect(), rest.iter().collect());
    while let Some(at) = apart.iter().position(|copy| copy.digests().any(|digest| agreed.contains(&digest))) {
        agreed.extend(apart.swap_remove(at).digests());
    }
    if apart.is_empty() {
        return None;
    }
    let apart: Vec<&Peer> = apart.into_iter().map(Replica::node).collect();
    let all_changed = replicas.iter().all(|copy| copy.digests().any(|digest| digest != copy.range.digest));
    let advice =
        if all_changed { "; writes kept changing it, so check again when they are fewer" } else { "" };
    Some(format!("differs between {} and {}{advice}", name(first.node()), names(&apart)))
}
