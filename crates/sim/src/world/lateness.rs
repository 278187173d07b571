//! Machines whose clocks stand still, and the judge of promise 4 that goes by the true time.
//!
//! An attempt at a write that first reaches its orderer after the deadline must never be proposed. Nor may a thawed orderer
//! be the first to propose a write under a ballot that it bid for after the deadline, even one of its own.
//!
//! A write is known by its writer, if it has one of its own. Of the others, only puts that travel whole are judged.

use bytes::Bytes;
use ringkeep_core::wire::{Command, Submit, ToMember, ToOrderer, ToParcels};
use ringkeep_core::{Ballot, Boot, Message, Request, Row, Table, Time, Version, Write};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{World, trace};
use crate::machine::Clock;
use crate::{Micros, SECOND};

/// The ports begin no write in its last second, which covers what ring clocks differ by. The simulator has no ports.
const PORTS_MARGIN: Micros = SECOND;
/// An orderer's clock may have been read so long before a write was sent.
const READING_LIFE: Micros = 6 * SECOND;

#[derive(Default)]
pub(super) struct Lateness {
    /// When each write reached its entry node, or that node's frozen machine. Other waits are for the ports to count.
    sent_at: FxHashMap<Bytes, Micros>,
    /// How long after its deadline each attempt reached its orderer.
    attempts: FxHashMap<Version, Micros>,
    /// The same for later attempts, by the machine that got one and the write's ID.
    resends: FxHashMap<(usize, Version), Micros>,
    first_bid_at: FxHashMap<Ballot, Micros>,
    proposed: FxHashSet<Bytes>,
    /// Those that puts have been proposed under.
    versions: FxHashSet<Version>,
    /// By machine. One that is still frozen has `Micros::MAX`.
    thawed_at: FxHashMap<usize, Micros>,
    /// Some clock has gone back, or has been further off its rate than a time daemon takes it.
    has_wild_clock: bool,
    /// When that last held of each machine. One whose rate is still wild has `Micros::MAX`.
    wild_at: FxHashMap<usize, Micros>,
    /// Until shortly after a node was put back. A new run may take its time from that one, and so lose time too.
    pub reverted_until: Micros,
}

fn name_of(write: &Write) -> Option<&[u8]> {
    write.writer.as_deref().map(str::as_bytes).or(write.change.value().map(|value| &value[..]))
}

impl World {
    /// Pauses a whole machine, as a hypervisor does: its clocks stand still until [`World::resume`].
    pub fn freeze(&mut self, m: usize) {
        trace!(self, "{:?} FROZEN", self.machines[m].id());
        self.pause(m);
        self.machines[m].clock.set_rate(self.now, 0);
        self.lateness.thawed_at.insert(m, Micros::MAX);
    }

    /// Ends a pause as a suspend ends, which the kernel has timed too long by so much, or too short.
    pub fn wake_from_suspend(&mut self, m: usize, error: i64) {
        let machine = &mut self.machines[m];
        let reading = Time(machine.clock.read(self.now).0.wrapping_add_signed(error));
        machine.clock = Clock::starting_at(self.now, reading);
        machine.clock.has_been_wrong = true;
        machine.process.iter_mut().for_each(|process| process.node.note_suspend());
        self.resume(m);
    }

    pub(super) fn thaw(&mut self, m: usize) {
        if self.is_frozen(m) {
            self.lateness.thawed_at.insert(m, self.now);
            self.machines[m].clock.set_rate(self.now, 100);
        }
    }

    pub(super) fn is_frozen(&self, m: usize) -> bool {
        self.lateness.thawed_at.get(&m) == Some(&Micros::MAX)
    }

    /// Whether a machine's clocks may have missed some of the time since then, for all that it can tell.
    pub(crate) fn may_have_lost_time(&self, m: usize, since: Micros) -> bool {
        [&self.lateness.wild_at, &self.lateness.thawed_at].iter().any(|it| it.get(&m) >= Some(&since))
    }

    pub(super) fn note_clock_rate(&mut self, m: usize, percent: u64) {
        if percent.abs_diff(100) > 100 / 12 {
            self.lateness.has_wild_clock = true;
            self.lateness.wild_at.insert(m, Micros::MAX);
        } else if let Some(at) = self.lateness.wild_at.get_mut(&m) {
            *at = self.now.min(*at);
        }
    }

    pub(super) fn note_revert(&mut self, m: usize) {
        (self.lateness.has_wild_clock, self.lateness.reverted_until) = (true, self.now + 10 * SECOND);
        self.lateness.wild_at.insert(m, self.now);
    }

    /// Peers can show a freeze only if they have set the machine's clock, and most hosts have not been frozen too.
    pub(crate) fn may_freeze(&self, m: usize) -> bool {
        let machine = &self.machines[m];
        machine.process.as_ref().is_some_and(|process| process.node.ring_time().is_some())
            && self.lateness.thawed_at.keys().all(|&other| self.machines[other].host == machine.host)
    }

    pub(super) fn note_sent(&mut self, request: &Request) {
        for write in request.writes().iter().filter(|_| self.ledger.is_some()) {
            let Some(name) = name_of(write) else { continue };
            let sent_at = self.lateness.sent_at.entry(Bytes::copy_from_slice(name)).or_insert(self.now);
            // Each try of a tagged write has a deadline of its own, and the latest binds them all.
            if write.tag.is_some() {
                *sent_at = self.now;
            }
        }
    }

    pub(super) fn note_received(&mut self, m: usize, from: Boot, message: &Message) {
        match message {
            _ if self.lateness.sent_at.is_empty() => {}
            Message::Relayed { from, message } => {
                ringkeep_core::codec::decode(message).inspect(|it| self.note_received(m, from.boot, it));
            }
            Message::Parcel(ToParcels::Cover { letter, .. }) => {
                self.note_received(m, from, &(**letter).clone().into())
            }
            Message::Orderer(ToOrderer::Submit(bundle @ Submit { command: Command::Bundle(_), .. })) => {
                for (_, submit) in bundle.clone().unbundled() {
                    self.note_received(m, from, &ToOrderer::Submit(submit).into());
                }
            }
            Message::Orderer(ToOrderer::Submit(Submit {
                serial,
                orderer,
                resend,
                command: Command::Write(write),
                ..
            })) if self.machines[m].runs.last() == Some(&orderer.0) => {
                let Some(&sent_at) = name_of(write).and_then(|it| self.lateness.sent_at.get(it)) else {
                    return;
                };
                // To a frozen orderer with its old ballot, this is a write that it began just before the freeze.
                let was_frozen =
                    self.lateness.thawed_at.get(&m) > Some(&sent_at.saturating_sub(READING_LIFE));
                // Another attempt has begun it, under the same version, and its record may be written again at any time.
                let is_begun = self.lateness.versions.contains(&Version { boot: from, serial: *serial });
                let late_by = if was_frozen || is_begun {
                    0
                } else {
                    self.now.saturating_sub(self.deadline_of(sent_at))
                };
                self.lateness.attempts.entry(Version { boot: from, serial: *serial }).or_insert(late_by);
                if let Some(resend) = resend.filter(|it| it.after > 0) {
                    let id = Version { boot: from, serial: serial.wrapping_sub(resend.after) };
                    self.lateness.resends.entry((m, id)).or_insert(late_by);
                }
            }
            _ => {}
        }
    }

    fn deadline_of(&self, sent_at: Micros) -> Micros {
        sent_at + self.settings.deadline.as_micros() as Micros + PORTS_MARGIN
    }

    pub(super) fn check_proposal(&mut self, m: usize, message: &Message) {
        if let Message::Parcel(ToParcels::Cover { letter, .. }) = message {
            return self.check_proposal(m, &(**letter).clone().into());
        }
        if let Message::Member(ToMember::Accepts(all)) = message {
            return all.iter().for_each(|it| self.check_proposal(m, &ToMember::Accept(it.clone()).into()));
        }
        if let Message::Member(ToMember::Prepare { order, .. }) = message
            && self.ledger.is_some()
        {
            self.lateness.first_bid_at.entry(order.ballot).or_insert(self.now);
        }
        let Message::Member(ToMember::Accept(accept)) = message else { return };
        let Some(record) = accept.record.as_ref().filter(|_| !self.lateness.has_wild_clock) else { return };
        let writer = record.trail.as_ref().and_then(|trail| trail.writer.as_deref());
        let name = writer.map_or(&record.value[..], str::as_bytes);
        let Some(&sent_at) = self.lateness.sent_at.get(name) else { return };
        let (deadline, lateness) = (self.deadline_of(sent_at), &mut self.lateness);
        let is_first = lateness.proposed.insert(Bytes::copy_from_slice(name));
        lateness.versions.insert(record.version);
        let is_first_after_thaw = is_first && lateness.thawed_at.contains_key(&m);
        // An earlier proposal may have gone by a relay, or in pieces.
        let is_stored = || {
            let mut rows = self
                .machines
                .iter()
                .filter_map(|it| it.disk.synced(Row { table: Table::Records, id: accept.id }));
            rows.any(|row| row.windows(name.len().max(1)).any(|window| window == name))
        };
        let bid_at = lateness
            .first_bid_at
            .get(&accept.order.ballot)
            .filter(|at| is_first_after_thaw && **at > deadline && !is_stored());
        let late_by =
            bid_at.map(|at| at.saturating_sub(deadline)).max(lateness.attempts.get(&record.version).copied());
        // An heir that refused a late resend may still propose what an earlier attempt left.
        let resent =
            lateness.resends.get(&(m, record.version)).filter(|it| **it > 0 && is_first && !is_stored());
        if let Some(late_by @ 1..) = late_by.max(resent.copied()) {
            let detail = format!("{record:?}, by {:.3} s", crate::seconds(late_by));
            self.fail("promise 4: a write began after its deadline", detail);
        }
    }
}
