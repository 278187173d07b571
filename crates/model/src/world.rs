//! The whole state of a small ring, and each thing that can happen to it next.

use std::collections::BTreeSet;
use std::time::Duration;

use ringkeep_core::rules::{self, Holding, Slot, succession};
use ringkeep_core::{Ballot, Peer, Roster, RosterInfo, TickBounds, excused};

use crate::bounds::Bounds;
use crate::clients::{Clients, Value};
use crate::member::{Disk, Kind, Member, Proposal};
use crate::orderer::{Chosen, Orderer};
use crate::trails::Resent;

const HOSTS_MIN: u8 = 3;
/// More ticks than all writes take.
const CEILING_LEAD: Duration = Duration::from_micros(10);

/// An index into the nodes.
type Node = usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Bid {
        node: Node,
        round: u32,
    },
    Ask {
        orderer: Node,
        member: Node,
    },
    Conclude(Node),
    Put(Node),
    Delete(Node),
    Attempt {
        orderer: Node,
        write: Resent,
        is_ahead: bool,
    },
    Purge(Node),
    Trim(Node),
    CloseTick(Node),
    Sweep(Node),
    Rewrite(Node),
    /// `seats` has a bit for each node of the next roster.
    Move {
        orderer: Node,
        seats: u8,
        excused: Option<Node>,
    },
    Withdraw(Node),
    ConfirmSeal {
        orderer: Node,
        member: Node,
    },
    InstallConfirmed(Node),
    Deliver {
        proposal: usize,
        member: Node,
    },
    Learn {
        roster: usize,
        member: Node,
    },
    Retire {
        roster: usize,
        member: Node,
    },
    SlowGet(Node),
    ReadOwnCopy(Node),
    Confirm {
        orderer: Node,
        member: Node,
    },
    AnswerFromOwnCopy(Node),
    Restart(Node),
    Wipe(Node),
    Relabel {
        node: Node,
        like: Node,
    },
    CopyDisk(Node),
    RestoreDisk,
    /// The copy's orderer comes back too, writes and then sweeps or seals its own disk unheard, and restarts.
    Revert {
        writes: u8,
        seals: bool,
    },
    /// Or it goes on, from its old sequence number or a far higher one.
    RevertHeard {
        runs_on: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    left: Bounds,
    members: Vec<Member>,
    orderers: Vec<Option<Orderer>>,
    /// All that were ever sent, in order of stamps.
    proposals: Vec<Proposal>,
    installed: Vec<Roster>,
    copy: Option<(Node, Disk, Option<Orderer>)>,
    /// A node that was put back, and what it had proposed. An orderer's own disk gets nothing late.
    forgotten: Option<(Node, Vec<Proposal>)>,
    pub clients: Clients,
}

fn spend(left: &mut u8) -> Option<()> {
    *left = left.checked_sub(1)?;
    Some(())
}

impl World {
    /// The key has a value, and node 0 owns it.
    pub fn new(bounds: Bounds) -> World {
        let size = bounds.first_seats.unwrap_or(bounds.replicas);
        let mut members: Vec<Member> = (0..size + bounds.spares).map(Member::new).collect();
        let size = size.into();
        let seats = members.iter().take(size).map(|member| member.me.clone()).collect();
        let ticks = (!bounds.resent.is_empty() || bounds.forked_writes > 0).then(TickBounds::default);
        let first = RosterInfo::first(seats).with_ticks(ticks);
        let roster = Roster::new(first);
        for member in &mut members[..size] {
            member.disk.slot = Some(Slot::Held(Holding::new(roster.clone(), false)));
            member.disk.value = Some(Value::default());
        }
        let mut orderers = vec![None; members.len()];
        orderers[0] = Some(Orderer::inaugurate(roster.clone(), Value::default()));
        let (proposals, installed) = (Vec::new(), vec![roster]);
        World {
            left: bounds,
            members,
            orderers,
            proposals,
            installed,
            copy: None,
            forgotten: None,
            clients: Clients::default(),
        }
    }

    pub fn list_events(&self, events: &mut Vec<Event>) {
        let (nodes, left) = (0..self.members.len(), self.left);
        let may_bid = left.bids > 0 && (!left.bids_come_last || left.wipes + left.old_disks == 0);
        let mut offer = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        offer(self.copy.is_some() && left.is_copy_sealing.is_none(), Event::RestoreDisk);
        for either in [false, true].into_iter().filter(|_| self.copy.is_some() && left.old_disks_run_on) {
            offer(
                left.is_fork_heard && left.runs_on != Some(!either),
                Event::RevertHeard { runs_on: either },
            );
            for writes in 0..=left.forked_writes {
                offer(!left.is_fork_heard, Event::Revert { writes, seals: either });
            }
        }
        for node in nodes.clone() {
            let is_leading = self.orderers[node].as_ref().is_some_and(|orderer| orderer.tip().is_some());
            let is_asking = self.orderers[node].is_some() && !is_leading;
            let is_reading = self.orderers[node].as_ref().is_some_and(Orderer::is_reading);
            let is_confirming = self.orderers[node].as_ref().is_some_and(Orderer::may_confirm_seal);
            offer(is_confirming, Event::InstallConfirmed(node));
            offer(left.restarts > 0, Event::Restart(node));
            let is_fenced = matches!(self.members[node].disk.slot, Some(Slot::Fence(_)));
            offer(left.wipes > 0 && (is_fenced || !left.wipes_fences_only), Event::Wipe(node));
            let is_sealing = || self.orderers[node].as_ref().map(|it| it.withdrawal().is_some());
            let may_copy = left.old_disks > 0 && self.copy.is_none();
            offer(
                may_copy && left.is_copy_sealing.is_none_or(|it| is_sealing() == Some(it)),
                Event::CopyDisk(node),
            );
            offer(left.slow_gets > 0 || self.clients.is_getting(), Event::SlowGet(node));
            offer(is_leading && left.puts > 0, Event::Put(node));
            offer(is_leading && left.deletes > 0, Event::Delete(node));
            offer(is_leading && left.sweeps > 0, Event::Sweep(node));
            offer(is_leading && left.purges > 0, Event::Purge(node));
            offer(is_leading && left.trims > 0, Event::Trim(node));
            offer(is_leading && left.closings > 0, Event::CloseTick(node));
            for &write in left.resent.iter().filter(|_| is_leading && left.attempts > 0) {
                let may_be_ahead = left.has_early_births && !self.clients.trails.is_born(write);
                offer(true, Event::Attempt { orderer: node, write, is_ahead: false });
                offer(may_be_ahead, Event::Attempt { orderer: node, write, is_ahead: true });
            }
            offer(self.orderers[node].is_some() && left.rewrites > 0, Event::Rewrite(node));
            offer(is_asking, Event::Conclude(node));
            offer(self.orderers[node].is_some() && left.withdrawals > 0, Event::Withdraw(node));
            offer(is_leading && left.own_reads > 0, Event::ReadOwnCopy(node));
            offer(is_reading, Event::AnswerFromOwnCopy(node));
            let may_bid = may_bid || left.bids > 0 && self.members[node].withdrawn.is_some();
            self.rounds(node).for_each(|round| offer(may_bid, Event::Bid { node, round }));
            for other in nodes.clone() {
                offer(is_reading, Event::Confirm { orderer: node, member: other });
                offer(is_confirming, Event::ConfirmSeal { orderer: node, member: other });
                offer(is_asking, Event::Ask { orderer: node, member: other });
                offer(left.relabellings > 0 && other < node, Event::Relabel { node, like: other });
            }
            for seats in (0..1u8 << nodes.len()).filter(|_| is_leading && left.moves > 0) {
                let is_sound = seats >> node & 1 == 1 && seats.count_ones() <= left.replicas.into();
                let others =
                    nodes.clone().filter(|it| left.excuses > 0 && *it != node && seats >> it & 1 == 1);
                for excused in others.map(Some).chain([None]) {
                    offer(is_sound, Event::Move { orderer: node, seats, excused });
                }
            }
            (0..self.proposals.len())
                .for_each(|proposal| offer(true, Event::Deliver { proposal, member: node }));
            for roster in 0..self.installed.len() {
                offer(true, Event::Learn { roster, member: node });
                offer(left.retirements > 0, Event::Retire { roster, member: node });
            }
        }
    }

    /// A bid is just above the bidder's own promise, or above any that a refusal could have told it of.
    fn rounds(&self, node: Node) -> impl Iterator<Item = u32> {
        let promised = self.members.iter().filter_map(|member| Some(member.holding()?.promised.round));
        let own = self.members[node].holding().map_or(0, |holding| holding.promised.round);
        own + 1..=promised.max().unwrap_or(0) + 1
    }

    pub fn after(&self, event: Event) -> Option<World> {
        let mut next = self.clone();
        next.apply(event)?;
        if next.members != self.members {
            let reports: Vec<_> = next.members.iter().filter_map(Member::report).collect();
            let sealed: Vec<_> = next.members.iter().filter_map(Member::report_under_seal).collect();
            next.clients.get_at_once(&reports);
            next.clients.get_under_seal(&reports, &sealed);
        }
        next.clients.judge_closed_tick();
        Some(next)
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Bid { node, round } => self.bid(node, round)?,
            Event::Ask { orderer, member } => {
                self.orderers[orderer].as_mut()?.ask(&mut self.members[member], &self.clients)?
            }
            Event::Conclude(node) => {
                let orderer = self.orderers[node].as_mut()?;
                let proposal = orderer.conclude(&mut self.clients, self.members[node].disk.value)?;
                proposal.into_iter().for_each(|proposal| self.send(proposal));
            }
            Event::Put(node) | Event::Delete(node) => {
                let (orderer, is_delete) = (self.orderers[node].as_mut()?, event == Event::Delete(node));
                spend(if is_delete { &mut self.left.deletes } else { &mut self.left.puts })?;
                let nodes = self.members.iter().map(|member| &member.me);
                let seated: Vec<&Peer> =
                    nodes.filter(|me| orderer.roster.seat_of(me.id()).is_some()).collect();
                let may_write = succession::may_write(seated.iter().copied(), self.left.replicas)
                    || self.left.first_seats.is_some();
                (may_write && !succession::seats_a_host_twice(&seated)).then_some(())?;
                let hosts: BTreeSet<_> = seated.iter().map(|me| &me.host).collect();
                if self.left.first_seats.is_none() && hosts.len() < HOSTS_MIN.into() {
                    self.clients.broken = Some("a write is taken on fewer than three hosts");
                } else if hosts.len() > 1 && hosts.len() < seated.len() {
                    self.clients.broken = Some("one of several hosts could acknowledge a write twice");
                }
                let proposal = orderer.write(&mut self.clients, is_delete)?;
                self.send(proposal);
            }
            Event::Attempt { orderer, write, is_ahead } => {
                spend(&mut self.left.attempts)?;
                let orderer = self.orderers[orderer].as_mut()?;
                let next = match self.left.has_tags {
                    true => {
                        self.clients.try_tagged(write, self.left.attempts, orderer.tip()?, &mut orderer.ticks)
                    }
                    false => self.clients.attempt(
                        write,
                        (is_ahead, self.left.birth_lag),
                        orderer.tip()?,
                        &mut orderer.ticks,
                    ),
                };
                if let Some(tip) = next {
                    let proposal = orderer.propose(&self.clients, tip, Kind::Write);
                    self.send(proposal);
                }
            }
            Event::Purge(node) => {
                spend(&mut self.left.purges)?;
                let orderer = self.orderers[node].as_mut()?;
                let tip = self.clients.purge(orderer.tip()?, &orderer.ticks)?;
                let proposal = orderer.propose(&self.clients, tip, Kind::Write);
                self.send(proposal);
            }
            Event::Trim(node) => {
                spend(&mut self.left.trims)?;
                self.clients.trim(self.orderers[node].as_ref()?.tip()?)?;
            }
            Event::CloseTick(node) => {
                spend(&mut self.left.closings)?;
                let orderer = self.orderers[node].as_mut()?;
                orderer.ticks.advance_to(orderer.ticks.now() + 2 * CEILING_LEAD);
                self.clients.trails.close(orderer.tip()?, &orderer.ticks);
            }
            Event::Sweep(node) => {
                spend(&mut self.left.sweeps)?;
                let orderer = self.orderers[node].as_mut()?;
                if orderer.roster.keeps_trails() {
                    let now = orderer.ticks.now();
                    orderer.ticks.offer(TickBounds {
                        ceiling: now + CEILING_LEAD,
                        // A reverted orderer is found out within a grave's life.
                        horizon: if self.left.is_fork_heard { Default::default() } else { now },
                        ..Default::default()
                    });
                }
                let proposal = orderer.sweep(&self.clients, orderer.tip()?, None);
                self.send(proposal);
            }
            Event::Rewrite(node) => {
                spend(&mut self.left.rewrites)?;
                let proposals = self.orderers[node].as_mut()?.rewrite(&self.clients)?;
                proposals.into_iter().for_each(|proposal| self.send(proposal));
            }
            Event::Move { orderer, seats, excused } => self.seal(orderer, seats, excused)?,
            Event::Withdraw(node) => {
                spend(&mut self.left.withdrawals)?;
                self.members[node].withdraw(self.orderers[node].take()?.withdrawal()?);
            }
            Event::ConfirmSeal { orderer, member } => {
                self.orderers[orderer].as_mut()?.confirm_seal(&mut self.members[member])?
            }
            Event::InstallConfirmed(node) => {
                self.act_on(node, self.orderers[node].as_ref()?.confirmed_seal()?)
            }
            Event::Deliver { proposal, member } => self.deliver(proposal, member)?,
            Event::Learn { roster, member } => self.members[member].learn(&self.installed[roster]),
            Event::Retire { roster, member } => {
                spend(&mut self.left.retirements)?;
                self.members[member].retire(&self.installed[roster])?;
            }
            Event::SlowGet(node) => {
                self.left.slow_gets = 0;
                self.clients.hear(self.members[node].report()?)?;
            }
            Event::ReadOwnCopy(node) => {
                spend(&mut self.left.own_reads)?;
                self.orderers[node].as_mut()?.read_own_copy(&mut self.clients)?;
            }
            Event::Confirm { orderer, member } => {
                self.orderers[orderer].as_mut()?.confirm(&mut self.members[member])?
            }
            Event::AnswerFromOwnCopy(node) => {
                self.orderers[node].as_mut()?.answer_from_own_copy(&mut self.clients)?
            }
            Event::Restart(node) => {
                spend(&mut self.left.restarts)?;
                self.restart(node, node);
                if self.left.vouches {
                    self.members[node].hear_the_ring();
                }
            }
            Event::Wipe(node) => {
                spend(&mut self.left.wipes)?;
                let disk = &mut self.members[node].disk;
                *disk = Disk { value: disk.value, ..Disk::default() };
                self.restart(node, node);
            }
            Event::Relabel { node, like } => {
                spend(&mut self.left.relabellings)?;
                self.restart(node, like);
            }
            Event::CopyDisk(node) => {
                let orderer = self.orderers[node].clone().filter(|_| self.left.old_disks_run_on);
                self.copy = Some((node, self.members[node].disk.clone(), orderer));
            }
            Event::Revert { writes, seals } => self.revert(writes, seals)?,
            Event::RevertHeard { runs_on } => self.revert_heard(runs_on)?,
            Event::RestoreDisk => {
                spend(&mut self.left.old_disks)?;
                let (node, disk, _) = self.copy.take()?;
                self.members[node].disk = disk;
                self.restart(node, node);
            }
        }
        Some(())
    }

    fn revert(&mut self, writes: u8, seals: bool) -> Option<()> {
        spend(&mut self.left.old_disks)?;
        let (node, disk, orderer) = self.copy.take()?;
        let (mut orderer, member) = (orderer?, &mut self.members[node]);
        let RosterInfo { epoch, seats, .. } = &*orderer.roster;
        let next =
            RosterInfo { epoch: epoch + 1, nonce: 1, seats: seats.clone(), ..(*orderer.roster).clone() };
        let next = orderer.draw_up(next);
        member.disk = disk;
        orderer.run_on();
        for _ in 0..writes {
            member.take(&orderer.write(&mut self.clients, false)?)?;
        }
        member.take(&orderer.sweep(&self.clients, orderer.tip()?, seals.then_some(next)))?;
        self.restart(node, node);
        Some(())
    }

    fn revert_heard(&mut self, runs_on: bool) -> Option<()> {
        spend(&mut self.left.old_disks)?;
        let (node, disk, mut orderer) = self.copy.take()?;
        let latest = self.proposals.last()?;
        let lacks_mark = |it: &Holding| {
            let is_installed = |next: &Roster| next.is_tentative() && self.installed.contains(next);
            !it.seal_state.is_confirmed && it.seal_state.seal.as_ref().is_some_and(is_installed)
        };
        let has_latest = |member: &&Member| {
            member
                .holding()
                .is_some_and(|it| it.floor.max(member.disk.stamp) >= latest.stamp && !lacks_mark(it))
        };
        let roster = orderer.as_ref()?.roster.clone();
        let others = (0..).zip(&self.members).filter(|(other, _)| *other != node).map(|(_, member)| member);
        let seated = others.filter(|member| roster.seat_of(member.me.id()).is_some());
        let forgetful = roster.seats.len() - seated.filter(has_latest).count();
        let is_same_run = disk.boots == self.members[node].disk.boots;
        (is_same_run && 2 * forgetful <= roster.seats.len()).then_some(())?;
        orderer.iter_mut().filter(|_| runs_on).for_each(Orderer::run_on);
        self.members[node].withdrawn = orderer.as_ref()?.withdrawn;
        (self.members[node].disk, self.orderers[node]) = (disk, Some(orderer?));
        self.left.puts += self.left.forked_writes;
        self.forgotten = Some((node, self.proposals.clone()));
        Some(())
    }

    fn restart(&mut self, node: Node, on_host_of: Node) {
        let host = self.members[on_host_of].me.host.clone();
        self.members[node].restart(host);
        self.orderers[node] = None;
    }

    fn send(&mut self, proposal: Proposal) {
        let place = self.proposals.partition_point(|other| other.stamp < proposal.stamp);
        self.proposals.insert(place, proposal);
    }

    fn bid(&mut self, node: Node, round: u32) -> Option<()> {
        spend(&mut self.left.bids)?;
        let member = &mut self.members[node];
        let roster = member.holding()?.roster.clone();
        let ballot = Ballot {
            epoch: roster.epoch,
            round,
            seat: roster.seat_of(member.me.id())?,
            boot: member.me.boot,
        };
        member.prepare(ballot)?;
        self.orderers[node] = Some(Orderer::bid(roster, ballot, member.withdrawn));
        Some(())
    }

    fn seal(&mut self, node: Node, chosen: u8, absent: Option<Node>) -> Option<()> {
        spend(&mut self.left.moves)?;
        self.left.excuses -= u8::from(absent.is_some());
        let orderer = self.orderers[node].as_mut()?;
        let chosen_members = (0..).zip(&self.members).filter(|(index, _)| chosen >> index & 1 == 1);
        let seat = |(index, member): (Node, &Member)| match Some(index) == absent {
            true => excused(&member.me),
            false => member.me.clone(),
        };
        let seats: Vec<Peer> = chosen_members.map(seat).collect();
        let lead = seats.iter().position(|seat| *seat == self.members[node].me)? as u8;
        // States are told apart by their rosters' nonces, so a nonce spells out all that was drawn.
        let drawn = seats
            .iter()
            .map(|seat| seat.boot.0.max(seat.contact.addr.port().into()))
            .chain([lead.into(), self.left.moves.into()]);
        let nonce = drawn.fold(1, |nonce, part| nonce * 1000 + part);
        let next =
            RosterInfo { epoch: orderer.roster.epoch + 1, nonce, seats, lead, ..(*orderer.roster).clone() };
        let next = orderer.draw_up(next.tentative_if(self.left.withdrawals > 0));
        // Taking every member for full only allows more.
        succession::check(&orderer.roster, &next, self.left.replicas, |_| true).ok()?;
        let proposal = orderer.seal(&self.clients, orderer.tip()?, next, true);
        self.send(proposal);
        Some(())
    }

    fn deliver(&mut self, proposal: usize, member: Node) -> Option<()> {
        let sent = &self.proposals[proposal];
        let is_forgotten = self.forgotten.as_ref().is_some_and(|it| it.0 == member && it.1.contains(sent));
        (!is_forgotten && !self.members[member].objects_to(sent, &self.clients.trails)).then_some(())?;
        let vote = self.members[member].take(&self.proposals[proposal])?;
        for node in 0..self.orderers.len() {
            let orderer = self.orderers[node].as_mut();
            if let Some(chosen) =
                orderer.and_then(|orderer| orderer.acknowledge(&self.proposals[proposal], vote))
            {
                self.act_on(node, chosen);
            }
        }
        Some(())
    }

    fn act_on(&mut self, node: Node, chosen: Chosen) {
        match chosen {
            Chosen::Value(value) => self.clients.show(value),
            Chosen::Seal { tip, next, is_own } => {
                self.clients.show(tip);
                self.orderers[node] = is_own.then(|| Orderer::inaugurate(next.clone(), tip));
                self.install(next);
            }
        }
    }

    fn install(&mut self, roster: Roster) {
        match self.installed.iter().find(|other| other.epoch == roster.epoch) {
            None if roster.size() < HOSTS_MIN.min(self.installed[self.installed.len() - 1].size()) => {
                self.clients.broken = Some("a range has too few copies")
            }
            None => self.installed.push(roster),
            Some(other) if *other != roster => self.clients.broken = Some("one epoch has two rosters"),
            Some(_) => {}
        }
    }

    /// Whether every bound is used up, and the newest roster can answer a get.
    pub fn is_complete(&self) -> bool {
        let Bounds { puts, deletes, sweeps, bids, moves, restarts, wipes, old_disks, relabellings, .. } =
            self.left;
        let is_spent = self.left.excuses + self.left.withdrawals + self.left.rewrites == 0
            && self.left.attempts + self.left.purges + self.left.trims + self.left.closings == 0
            && [puts, deletes, sweeps, bids, moves, restarts, old_disks, relabellings, wipes] == [0; 9];
        let newest = self.installed.last().map(|roster| roster.epoch);
        let reports = self.members.iter().filter_map(Member::report);
        let reports = reports.filter(|report| Some(report.stamp.ballot.epoch) == newest);
        is_spent && rules::proof::proven(&reports.collect::<Vec<_>>()).next().is_some()
    }
}
