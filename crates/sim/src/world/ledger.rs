//! Every roster that any disk has been given. The checks go by this, as nodes may be down, cut off or wiped.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveMap;
use ringkeep_core::rules::Holding;
use ringkeep_core::wire::ToMember;
use ringkeep_core::{Batch, Id, Message, Packet, Peer, Roster, Row, Span, Table, decode_set_aside};

use super::World;
use crate::disk::holding_in;
use crate::{Micros, Plight};

#[derive(Default)]
pub(crate) struct Ledger {
    newest: RangeInclusiveMap<Id, Roster>,
    /// Each roster, with where it was the newest when it first showed.
    installed: Vec<(Span, Roster)>,
    /// When each recovery's epoch first reached a disk.
    recoveries: BTreeMap<u64, Micros>,
    /// When a node last bid to order each span.
    bids: RangeInclusiveMap<Id, Micros>,
    /// Records that nobody writes any more, in a run whose only events are joins and leaves.
    pub watched: Vec<Id>,
}

impl Ledger {
    fn enter(&mut self, span: Span, roster: &Roster) {
        let range = span.range();
        let older = self.newest.overlapping(&range).filter(|(_, known)| known.epoch < roster.epoch);
        let older = older.filter_map(|(part, _)| span.overlap(part.into()));
        let parts: Vec<Span> = older.chain(self.newest.gaps(&range).map(|gap| (&gap).into())).collect();
        for part in parts {
            self.newest.insert(part.range(), roster.clone());
            self.installed.push((part, roster.clone()));
        }
    }

    /// The last ID of each span that has one newest roster.
    pub fn bounds(&self) -> impl Iterator<Item = Id> {
        self.newest.iter().map(|(range, _)| *range.end())
    }

    pub fn spans(&self) -> impl Iterator<Item = (Span, &Roster)> {
        self.newest.iter().map(|(range, roster)| (range.into(), roster))
    }

    pub fn newest(&self) -> impl Iterator<Item = &Roster> {
        self.newest.iter().map(|(_, roster)| roster)
    }
}

impl World {
    pub(super) fn enter_rosters(&mut self, batch: &Batch) {
        if self.ledger.is_none() {
            return;
        }
        for (span, Holding { roster, .. }) in
            batch.iter().filter_map(|(row, value)| holding_in(row, value.as_ref()?))
        {
            self.check_copies_kept(span, &roster);
            self.check_ticks_kept(span, &roster);
            if let Some(ledger) = &mut self.ledger {
                ledger.enter(span, &roster);
                ledger.recoveries.entry(roster.recovered_at).or_insert(self.now);
            }
            if roster.seats.iter().any(|seat| self.is_voteless(seat)) {
                self.totals.plights.note(Plight::SeatExcused);
            }
            if roster.serving && self.first_replicas >= 3 && roster.seats.len() < 3 {
                self.fail(
                    "promise 8: a range serves with under three copies",
                    format!("{span:?} {roster:?}"),
                );
            }
        }
    }

    /// A recovery may have only copies from before the switch.
    fn check_ticks_kept(&mut self, span: Span, next: &Roster) {
        let newest = self.ledger.iter().flat_map(|ledger| ledger.newest.overlapping(span.range()));
        let is_undone = |last: &&Roster| {
            let is_kept = |last: ringkeep_core::TickBounds| {
                next.ticks.is_some_and(|it| it.ceiling >= last.ceiling && it.horizon >= last.horizon)
            };
            last.epoch < next.epoch && next.recovered_at == 0 && !last.ticks.is_none_or(is_kept)
        };
        if let Some(last) = newest.map(|(_, last)| last).find(is_undone) {
            let detail = format!("{span:?}, from {last:?} {:?} to {next:?} {:?}", last.ticks, next.ticks);
            self.fail("a roster ends trails, or lowers their bounds", detail);
        }
    }

    /// For a script that has rewritten the disks' rosters.
    pub(crate) fn begin_ledger_anew(&mut self) {
        let ledger = self.ledger.insert(Ledger::default());
        for (span, holding) in self.machines.iter().flat_map(|machine| machine.disk.holdings()) {
            ledger.enter(span, &holding.roster);
        }
    }

    /// Clients may delete a watched key after all. Once a member purges its grave it is gone, and a later write makes a
    /// new key, which a copy that is under way may miss like any other.
    pub(super) fn unwatch_purged(&mut self, m: usize, batch: &Batch) {
        let machine = &self.machines[m];
        let Some(Ledger { watched, newest, .. }) = &mut self.ledger else { return };
        watched.retain(|&id| {
            let row = Row { table: Table::Records, id };
            let is_grave = |row: &[u8]| decode_set_aside(row).is_ok_and(|(_, it)| it.is_grave());
            !(batch.iter().any(|(written, value)| *written == row && value.is_none())
                && machine.disk.synced(row).is_some_and(|it| is_grave(&it))
                && newest.get(&id).is_some_and(|roster| roster.seat_of(machine.id()).is_some()))
        });
    }

    fn check_copies_kept(&mut self, span: Span, next: &Roster) {
        let loses_a_copy = |&&id: &&Id| {
            let row = Row { table: Table::Records, id };
            let copies = |roster: &Roster| {
                let members = self.machines.iter().filter(|it| roster.seat_of(it.id()).is_some());
                Vec::from_iter(members.filter_map(|it| it.disk.synced(row)))
            };
            let last = self.newest_roster(id).filter(|last| span.contains(id) && last.epoch < next.epoch);
            last.is_some_and(|last| copies(next).len() < copies(last).len().min(next.seats.len()))
        };
        if let Some(id) = self.ledger.iter().flat_map(|ledger| &ledger.watched).find(loses_a_copy) {
            let detail = format!("{id:?}, from {:?} to {next:?}", self.newest_roster(*id));
            self.fail("promise 9: a join or a leave left a range with fewer copies", detail);
        }
    }

    pub(crate) fn newest_roster(&self, id: Id) -> Option<&Roster> {
        self.ledger.as_ref()?.newest.get(&id)
    }

    pub(super) fn enter_bids(&mut self, packet: &Packet) {
        let Some(ledger) = &mut self.ledger else { return };
        for message in &packet.messages {
            if let Message::Member(ToMember::Prepare { order, .. }) = message {
                ledger.bids.insert(order.span.range(), self.now);
            }
        }
    }

    pub(crate) fn last_bid_for(&self, id: Id) -> Option<Micros> {
        self.ledger.as_ref()?.bids.get(&id).copied()
    }

    pub(crate) fn last_recovery_of(&self, id: Id) -> Option<Micros> {
        let epoch = self.newest_roster(id).map(|roster| roster.recovered_at).filter(|epoch| *epoch != 0)?;
        self.ledger.as_ref()?.recoveries.get(&epoch).copied()
    }

    pub(crate) fn last_voting_seat(&self, node: Id) -> Option<&Peer> {
        let installed = self.ledger.iter().flat_map(|ledger| ledger.installed.iter().rev());
        let mut seats = installed.flat_map(|(_, roster)| &roster.seats);
        seats.find(|seat| seat.id() == node && !self.is_voteless(seat))
    }

    /// The rosters that an ID has had from an epoch on, the newest first.
    pub(crate) fn rosters_since(&self, id: Id, epoch: u64) -> impl Iterator<Item = &Roster> {
        let installed = self.ledger.iter().flat_map(|ledger| ledger.installed.iter().rev());
        let of_id = installed.filter(move |(span, _)| span.contains(id)).map(|(_, roster)| roster);
        of_id.take_while(move |roster| roster.epoch >= epoch)
    }
}
