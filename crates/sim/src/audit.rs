//! Compares what the nodes say, and what their disks hold, with what the ring calls for.

use ringkeep_core::{
    Id, Peer, RESERVED_KEYS, RangePhase, RangeStatus, Row, Span, Status, Table, decode_set_aside, placement,
    reserved_key,
};

use crate::violation::demand;
use crate::{Checked, Fate, Violation, World};

type Bounds = (Id, Id);

/// Every running node's status at one instant.
pub(crate) struct Audit {
    /// The nodes with a place on the ring, in ID order, and their machines.
    pub nodes: Vec<(usize, Status)>,
    replicas: usize,
}

pub(crate) fn covers(range: &RangeStatus, id: Id) -> bool {
    id.is_within(range.start, range.end)
}

fn ids(peers: &[Peer]) -> Vec<Id> {
    let mut ids: Vec<Id> = peers.iter().map(|peer| peer.id()).collect();
    ids.sort_unstable();
    ids
}

impl Audit {
    pub fn take(world: &mut World) -> Audit {
        Audit::of(Audit::statuses(world), world.settings.replicas)
    }

    pub fn statuses(world: &mut World) -> Vec<(usize, Status)> {
        let machines = world.machines.iter_mut().enumerate().filter(|(_, machine)| !machine.gateway);
        machines.filter_map(|(m, machine)| Some((m, machine.status()?))).collect()
    }

    pub fn of(mut nodes: Vec<(usize, Status)>, replicas: u8) -> Audit {
        nodes.sort_by_key(|(_, status)| status.me.id());
        Audit { nodes, replicas: replicas.into() }
    }

    fn place_of(&self, id: Id) -> usize {
        self.nodes.partition_point(|(_, status)| status.me.id() < id)
    }

    pub fn ranges(&self) -> impl Iterator<Item = &RangeStatus> {
        self.nodes.iter().flat_map(|(_, status)| &status.ranges)
    }

    /// The node this many steps clockwise from the first.
    fn nth(&self, place: usize) -> &Status {
        &self.nodes[place % self.nodes.len()].1
    }

    pub fn successor(&self, id: Id) -> Id {
        self.nth(self.place_of(id)).me.id()
    }

    /// The running node with a member's key.
    pub fn find(&self, member: &Peer) -> Option<&Status> {
        self.nodes
            .get(self.place_of(member.id()))
            .map(|(_, status)| status)
            .filter(|s| s.me.id() == member.id())
    }

    pub fn is_fresh(&self, member: &Peer) -> bool {
        self.find(member).is_some_and(|status| status.me.boot == member.boot)
    }

    /// The first half of promise 7. The second, lookups, takes requests.
    pub fn check_ring(&self) -> Checked {
        let count = self.nodes.len();
        for place in 0..count {
            let (status, before, after) = (self.nth(place), self.nth(place + count - 1), self.nth(place + 1));
            let id = status.me.id();
            demand!(count == 1 || id != after.me.id(), "two copies of a node still run", "{id:?}");
            demand!(status.ready || status.leaving, "promise 7: a node is not ready", "{id:?}");
            let told =
                (status.predecessor.as_ref().map(|p| p.id()), status.successors.first().map(|p| p.id()));
            let truth = (Some(before.me.id()), Some(after.me.id()));
            demand!(
                count == 1 || told == truth,
                "promise 7: a node has the wrong neighbours",
                "{id:?} has {told:?} for {truth:?}"
            );
        }
        Ok(())
    }

    fn clockwise(&self, first: usize) -> impl Iterator<Item = &Peer> {
        (first..first + self.nodes.len()).map(|place| &self.nth(place).me)
    }

    fn bounds(&self, place: usize) -> Bounds {
        (self.nth(place + self.nodes.len() - 1).me.id(), self.nth(place).me.id())
    }

    /// Promise 8 in its own words, which leave open which of the next hosts have a range. Pieces that end in
    /// `waiting` need only be on their orderer.
    pub fn check_replicas(&self, waiting: &[Span]) -> Checked {
        let is_due = |range: &RangeStatus| !waiting.iter().any(|span| span.contains(range.end));
        self.check_holders(is_due, |first| {
            let ((start, end), orderer) = (self.bounds(first), self.nth(first));
            let near = placement::distinct_hosts(self.clockwise(first), 3 * self.replicas, |_| true);
            let mut pieces: Vec<_> =
                orderer.ranges.iter().filter(|it| it.end.is_within(start, end)).collect();
            pieces.sort_by_key(|piece| start.distance_to(piece.start));
            let reach = pieces.iter().try_fold(start, |at, piece| (at == piece.start).then_some(piece.end));
            demand!(
                !pieces.is_empty() && reach == Some(end),
                "promise 8: a range is not on its owner",
                "{start:?}..{end:?}"
            );
            pieces.retain(|piece| is_due(piece));
            for piece in &pieces {
                let (members, near) = (ids(&piece.members), ids(&near));
                demand!(
                    members.len() == near.len().min(self.replicas)
                        && members.iter().all(|id| near.contains(id)),
                    "promise 8: a range is not on the next hosts",
                    "{start:?}..{end:?} is on {members:?}, and the next hosts have {near:?}"
                );
            }
            Ok(pieces.iter().map(|piece| ((piece.start, piece.end), ids(&piece.members))).collect())
        })
    }

    /// The same, with each range in one piece and on the best of those hosts.
    pub fn check_placement(&self) -> Checked {
        let best = |first| ids(&placement::replicas(self.clockwise(first), self.replicas, |_| true));
        self.check_holders(|_| true, |first| Ok(vec![(self.bounds(first), best(first))]))
    }

    /// `pieces_of` says who must hold each piece of a node's range that `is_due`.
    fn check_holders(
        &self,
        is_due: impl Fn(&RangeStatus) -> bool,
        pieces_of: impl Fn(usize) -> Checked<Vec<(Bounds, Vec<Id>)>>,
    ) -> Checked {
        let count = self.nodes.len();
        let mut copies = vec![0; count];
        if let Some((_, status)) = self.nodes.iter().find(|(_, status)| status.leaving) {
            return Err(Violation::new("promise 8: a leave never ends", format!("{:?}", status.me.id())));
        }
        for first in 0..count {
            for (bounds, holders) in pieces_of(first)? {
                let mut held = Vec::with_capacity(holders.len());
                for &id in &holders {
                    let place = self.place_of(id);
                    let Some(range) = self.nth(place).ranges.iter().find(|r| (r.start, r.end) == bounds)
                    else {
                        let detail = format!("{id:?} should hold {bounds:?}, as one of {holders:?}");
                        return Err(Violation::new("promise 8: a range is not on a rightful holder", detail));
                    };
                    held.push((id, range));
                    copies[place] += 1;
                }
                self.check_copies(&held, &holders, first)?;
            }
        }
        for ((_, status), copies) in self.nodes.iter().zip(copies) {
            let (id, held) = (status.me.id(), status.ranges.iter().filter(|it| is_due(it)).count());
            demand!(
                held == copies,
                "promise 8: a node holds a range too many",
                "{id:?} has {held} for {copies}"
            );
        }
        Ok(())
    }

    fn check_copies(&self, held: &[(Id, &RangeStatus)], holders: &[Id], place: usize) -> Checked {
        let (_, first) = held[0];
        let (start, end) = (first.start, first.end);
        for (id, range) in held {
            let members = ids(&range.members);
            demand!(
                members == holders && range.members.iter().all(|member| self.is_fresh(member)),
                "promise 8: a roster is not what the ring calls for",
                "{id:?} has {members:?} for {start:?}..{end:?}, and the present runs of {holders:?} are due"
            );
            demand!(
                range.settled && range.phase == RangePhase::Settled && range.epoch == first.epoch,
                format!("promise 8: a range is not settled ({:?})", range.phase),
                "{start:?}..{end:?} at {id:?}"
            );
            demand!(
                (range.digest, range.keys, range.bytes) == (first.digest, first.keys, first.bytes),
                "promise 8: replicas differ",
                "{start:?}..{end:?} at {id:?} and {:?}",
                held[0].0
            );
        }
        let orderers: Vec<Id> = held.iter().filter(|(_, range)| range.ordering).map(|(id, _)| *id).collect();
        let best = placement::replicas(self.clockwise(place), self.replicas, |_| true);
        let rightful = placement::orderers_if_well(&best)[0].id();
        // An orderer may then stay on, to hand over only once. `check_placement` never gets this excuse.
        let awaits_better_place = ids(&best) != holders;
        demand!(
            orderers == [rightful] || orderers.len() == 1 && awaits_better_place,
            "promise 8: a range has the wrong orderers",
            "{start:?}..{end:?} has {orderers:?} for {rightful:?}"
        );
        Ok(())
    }

    /// What a ring that has been idle for a while must have cleared away.
    pub fn check_disks(&self, world: &World) -> Checked {
        for (m, status) in self.nodes.iter().filter(|(m, _)| world.machines[*m].fate == Fate::Present) {
            let (disk, id) = (&world.machines[*m].disk, status.me.id());
            let is_held = |row: &Id| status.ranges.iter().any(|range| covers(range, *row));
            let tombstones = disk.ids(Table::Tombstones);
            demand!(tombstones.is_empty(), "promise 3: tombstones stay", "{id:?} has {tombstones:?}");
            let drafted = disk.ids(Table::Drafts);
            demand!(drafted.is_empty(), "a recovery's draft stays", "{id:?} has {drafted:?}");
            let (held, stray): (Vec<Id>, Vec<Id>) = disk.ids(Table::Records).into_iter().partition(is_held);
            demand!(stray.is_empty(), "promise 8: records stay on a former holder", "{id:?} has {stray:?}");
            let cached = Vec::from_iter(disk.ids(Table::Cache).into_iter().filter(is_held));
            demand!(
                cached.is_empty(),
                "promise 3: a member keeps a cache of its range",
                "{id:?} has {cached:?}"
            );
            let counted: u64 = status.ranges.iter().map(|range| range.keys).sum();
            let is_grave = |id: &&Id| {
                let row = disk.synced(Row { table: Table::Records, id: **id });
                row.is_some_and(|row| decode_set_aside(&row).is_ok_and(|(_, record)| record.is_grave()))
            };
            let may_keep_graves = world.settings.trails.grave_life.as_secs() > 20;
            demand!(
                may_keep_graves || !held.iter().any(|id| is_grave(&id)),
                "promise 3: graves stay",
                "{id:?}"
            );
            let is_reserved =
                |id: &Id| (0..RESERVED_KEYS).any(|index| Id::of_key(&reserved_key(index)) == *id);
            demand!(
                counted == held.iter().filter(|id| !is_grave(id) && !is_reserved(id)).count() as u64,
                "a node miscounts its records",
                "{id:?} says {counted} and has {held:?}"
            );
            // One for each range, and one more for the range across zero.
            let slots = disk.ids(Table::Slots).into_iter().filter(is_held).count();
            let ranges = status.ranges.len();
            demand!(slots <= ranges + 1, "pieces never merge", "{id:?} has {slots} rows for {ranges} ranges");
        }
        Ok(())
    }
}
