//! The gate through which background work reaches the disk and the protocol's thread.
//!
//! Chores take turns. Between two ticks they read about one span, and at most one of them waits for the device. Those
//! that write leave most of the device's time to others. Requests pass no gate, so each waits for one step at most.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Id, Time, secs};

/// No step begins once so much has been read in a tick.
const TICK_ROWS: usize = 512;
const TICK_LEN: usize = 512 << 10;
/// Work that can wait writes nothing while so much waits for the next batch, since clients' writes share its sync.
pub(crate) const BACKLOG_MAX: usize = 2 << 20;
/// A sync of chores' rows is owed so often over in rest, since a flush and a merge write them again.
const REST_PER_SYNC: u32 = 3;
const REST_MAX: Duration = secs(8);
/// A read that hangs holds other chores up for so long.
const FETCH_PATIENCE: Duration = secs(2);
/// A step keeps its turn through so many fetches, so that it finds them in memory.
const FETCHES_A_TURN: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Chore {
    /// Comparing records for this orderer.
    Answering(Id),
    /// Comparing records for this node's claim that begins there.
    Asking(Id),
    Rehashing,
    Trimming,
    Purging,
    PurgingGraves,
}

impl Chore {
    pub fn writes(self) -> bool {
        matches!(self, Chore::Trimming | Chore::Purging | Chore::PurgingGraves)
    }
}

/// Why a step may not begin.
#[derive(Debug, PartialEq)]
pub(crate) enum Closed {
    ForThisTick,
    Until(Time),
    /// The end of a fetch or a sync brings a tick.
    ForTheDevice,
}

#[derive(Default)]
pub(crate) struct Gate {
    /// In the order of their turns, each with whether it has asked in this tick.
    line: VecDeque<(Chore, bool)>,
    is_in_step: bool,
    rows: usize,
    len: usize,
    /// Those that steps have begun, and until when the next step waits for them.
    fetches: usize,
    fetching_until: Time,
    fetches_this_turn: u8,
    /// Whether a chore has written to the next batch.
    has_written: bool,
    /// When a batch with such rows went to the device.
    syncing_since: Option<Time>,
    resting_until: Time,
}

impl Gate {
    /// A chore that has stopped asking loses its place.
    pub fn begin_tick(&mut self) {
        self.line.retain_mut(|(_, has_asked)| std::mem::take(has_asked));
        (self.rows, self.len) = (0, 0);
    }

    /// `backlog` is what waits for the next batch.
    pub fn begin_step(&mut self, chore: Chore, now: Time, backlog: usize) -> Result<(), Closed> {
        if chore.writes() && backlog >= BACKLOG_MAX {
            return Err(Closed::ForTheDevice);
        } else if chore.writes() && now < self.resting_until {
            return Err(Closed::Until(self.resting_until));
        }
        match self.line.iter_mut().find(|(waiting, _)| *waiting == chore) {
            Some((_, has_asked)) => *has_asked = true,
            None => self.line.push_back((chore, true)),
        }
        if self.fetches > 0 && now < self.fetching_until {
            return Err(Closed::ForTheDevice);
        } else if self.line[0].0 != chore || self.rows >= TICK_ROWS || self.len >= TICK_LEN {
            return Err(Closed::ForThisTick);
        }
        (self.is_in_step, self.fetching_until) = (true, now + FETCH_PATIENCE);
        Ok(())
    }

    pub fn end_step(&mut self, is_done: bool, has_written: bool) {
        self.is_in_step = false;
        self.has_written |= has_written;
        self.fetches_this_turn += 1;
        if is_done || self.fetches_this_turn > FETCHES_A_TURN {
            self.fetches_this_turn = 0;
            self.line.pop_front();
        }
    }

    pub(super) fn note_read(&mut self, rows: usize, len: usize) {
        if self.is_in_step {
            (self.rows, self.len) = (self.rows + rows, self.len + len);
        }
    }

    /// Returns whether it is a chore's.
    pub(super) fn begin_fetch(&mut self) -> bool {
        self.fetches += usize::from(self.is_in_step);
        self.is_in_step
    }

    pub(super) fn end_fetch(&mut self) {
        // One that has hung no longer counts.
        self.fetches = 0;
    }

    pub fn begin_sync(&mut self, now: Time) {
        self.syncing_since = std::mem::take(&mut self.has_written).then_some(now);
    }

    /// Returns when chores may write again, if they had to wait for it.
    pub fn end_sync(&mut self, now: Time) -> Option<Time> {
        let owed = (self.resting_until - now) + (now - self.syncing_since.take()?) * REST_PER_SYNC;
        self.resting_until = now + owed.min(REST_MAX);
        Some(self.resting_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::ms;

    const ORDERERS: [Chore; 3] = [Chore::Answering(Id(1)), Chore::Answering(Id(2)), Chore::Asking(Id(3))];

    /// Each asks for as many steps as it can get. Returns those that had one.
    fn tick(gate: &mut Gate, chores: &[Chore], rows: usize) -> Vec<Chore> {
        gate.begin_tick();
        let mut served = Vec::new();
        for &chore in chores {
            while gate.begin_step(chore, Time(0), 0).is_ok() {
                gate.note_read(rows, 0);
                gate.end_step(true, false);
                served.push(chore);
            }
        }
        served
    }

    #[test]
    fn a_tick_has_one_long_step_and_chores_take_turns() {
        let mut gate = Gate::default();
        assert_eq!(tick(&mut gate, &ORDERERS, 1024), ORDERERS[..1]);
        for turn in ORDERERS.iter().cycle().take(9) {
            assert_eq!(tick(&mut gate, &ORDERERS, 1024), [*turn]);
        }
    }

    #[test]
    fn a_chore_that_has_stopped_asking_holds_the_rest_up_for_one_tick() {
        let mut gate = Gate::default();
        tick(&mut gate, &ORDERERS, 1024);
        assert_eq!([(); 2].map(|()| tick(&mut gate, &ORDERERS[1..], 1024).len()), [0, 1]);
    }

    #[test]
    fn one_chore_waits_for_the_device_at_a_time_unless_its_read_hangs() {
        let mut gate = Gate::default();
        assert!(!gate.begin_fetch());
        gate.begin_step(ORDERERS[0], Time(0), 0).unwrap();
        assert!(gate.begin_fetch());
        gate.end_step(false, false);
        assert_eq!(tick(&mut gate, &ORDERERS, 1024), []);
        assert_eq!(gate.begin_step(ORDERERS[0], Time(0) + FETCH_PATIENCE, 0), Ok(()));
    }

    #[test]
    fn chores_that_write_rest_for_longer_than_their_syncs_take() {
        let (mut gate, at) = (Gate::default(), |millis| Time(0) + ms(millis));
        assert_eq!(gate.begin_step(Chore::Purging, at(0), BACKLOG_MAX), Err(Closed::ForTheDevice));
        gate.begin_step(Chore::Purging, at(0), 0).unwrap();
        gate.end_step(true, true);
        gate.begin_sync(at(0));
        gate.end_sync(at(100));
        assert_eq!(gate.begin_step(Chore::Purging, at(200), 0), Err(Closed::Until(at(400))));
        assert_eq!(gate.begin_step(Chore::Rehashing, at(200), BACKLOG_MAX), Ok(()));
    }
}
