//! Putting a machine back to an earlier moment, memory and all, as a hypervisor can.
//!
//! A node can't be cloned, and needn't be: the same story, told again up to that moment, makes another just like it.

use ringkeep_core::{Failure, Message, Packet, Time};

use super::drive::Happening;
use super::{World, trace};
use crate::machine::{Clock, Input};
use crate::{Machine, Micros};

/// Tags the requests that were open in a snapshot. Their clients have had an answer, and are gone.
pub(crate) const ABANDONED: u64 = u64::MAX;

pub struct Snapshot {
    m: usize,
    machine: Machine,
    taken_at: Micros,
    /// Whether the hypervisor tells the machine of a restore, so that its random bytes differ.
    pub reseeds: bool,
    /// Whether its packets get past replay windows at once, as those of a busy node soon do.
    pub is_heard: bool,
}

impl Snapshot {
    pub fn heard(self) -> Snapshot {
        Snapshot { is_heard: true, ..self }
    }
}

/// What a reverted node's clocks show. In every other case the real driver ends the run, which leaves an old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clocks {
    /// The wall clock is set right, which is a long leap. The other has the time of the snapshot.
    WallLeaps,
    /// Both have the time of the snapshot. Only a peer can give the node away.
    GoBack,
    /// The same, and the node exchanges nothing but pulses. Whatever it does before one gives it away is outside
    /// the promises.
    GoBackInQuarantine,
}

impl World {
    pub fn into_snapshot(mut self, m: usize) -> Snapshot {
        Snapshot {
            m,
            machine: self.machines.swap_remove(m),
            taken_at: self.now,
            reseeds: true,
            is_heard: false,
        }
    }

    /// The snapshot must be of a running node, at the address that it has now.
    pub fn revert(
        &mut self,
        Snapshot { m, machine: old, taken_at, reseeds, is_heard }: Snapshot,
        clocks: Clocks,
    ) {
        self.replace_disk(m, old.disk.copy());
        self.note_revert(m);
        self.thaw(m);
        trace!(self, "{:?} REVERTED to {:.6}, clocks {clocks:?}", old.id(), crate::seconds(taken_at));
        let mut process = old.process.expect("a snapshot is of a running node");
        if reseeds {
            process.node.set_noise(self.now);
        }
        if is_heard {
            process.counters.leap();
        }
        process.open.values_mut().for_each(|open| *open = (ABANDONED, Time(Micros::MAX / 2)));
        process.paused.get_or_insert_default().retain(|input| !matches!(input, Input::Request(..)));
        (process.reverted, process.flush_due, process.timer_at) = (Some(clocks), false, Micros::MAX);
        process.shifts.iter().for_each(|_| self.queue.push(self.now, Happening::ShiftEnd(m, process.boot)));
        if old.disk.is_syncing() {
            self.queue.push(self.now + self.settings.sync, Happening::SyncEnd(m, process.boot));
        }
        let reading = old.clock.read(taken_at);
        let machine = &mut self.machines[m];
        let has_been_wrong = machine.clock.has_been_wrong;
        machine.clock = Clock::starting_at(self.now, reading);
        machine.clock.has_been_wrong = has_been_wrong;
        (machine.disk, machine.process, machine.shut_down_at) = (old.disk, Some(process), old.shut_down_at);
        machine.disk_before_quarantine = (clocks == Clocks::GoBackInQuarantine).then(|| machine.disk.copy());
        if clocks == Clocks::WallLeaps {
            self.leap_wall_clock_by(m, self.now - taken_at, 0);
        }
        self.resume(m);
    }

    pub(super) fn is_in_quarantine(&self, m: usize) -> bool {
        self.machines[m].process.as_ref().is_some_and(|it| it.reverted == Some(Clocks::GoBackInQuarantine))
    }

    /// Restarts a node that nothing has given away.
    pub(crate) fn end_quarantine(&mut self, m: usize) {
        if self.is_in_quarantine(m) {
            self.crash(m);
            self.start(m);
        }
    }

    pub(super) fn pass_quarantine(&mut self, m: usize, mut input: Input) -> Option<Input> {
        match &mut input {
            Input::Request(tag, ..) if self.is_in_quarantine(m) => {
                self.answers.push_back((*tag, Err(Failure::Stopping)));
                None
            }
            Input::Packet(_, packet) => self.filter_for_quarantine(m, packet).then_some(input),
            _ => Some(input),
        }
    }

    /// Takes out of a packet what may not pass, and returns whether any of it may.
    pub(super) fn filter_for_quarantine(&self, m: usize, packet: &mut Packet) -> bool {
        if !self.is_in_quarantine(m) {
            return true;
        }
        packet.messages.retain(|message| matches!(message, Message::Pulse(_)));
        !packet.messages.is_empty()
    }
}
