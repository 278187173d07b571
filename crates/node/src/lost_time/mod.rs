//! Notices that this process may have been put back to a snapshot, and tells that from a pause.
//!
//! Time that passes is no sign of either. A process that is stopped, starved, suspended or kept waiting for a disk
//! has forgotten nothing, and must stay the run that it was.

mod sentinel;

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::moment::Moment;

/// No machine is saved and restored within this.
const LOSS_MIN: Duration = Duration::from_secs(2);
const READING_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The process was put back, or the whole machine was frozen, which looks the same from inside.
    Found,
    /// The wall clock alone leapt ahead, by this much. It was set, perhaps because the machine had lost time.
    Suspected(Duration),
    /// The machine slept, and its kernel may have timed that a second short.
    Suspend,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Moment,
    wall: Duration,
    /// It stands still in a suspend.
    awake: Instant,
}

impl Reading {
    /// The clocks must be of one moment, so they are read again if the thread lost its CPU between them.
    fn now() -> Reading {
        loop {
            let (at, wall) = (Moment::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
            let reading = Reading { at, wall, awake: Instant::now() };
            if reading.at.elapsed() < READING_MAX {
                return reading;
            }
        }
    }

    /// Most hypervisors stop the steady clock with the machine, and the wall clock is put right afterwards.
    fn judge_leap(self, last: Reading) -> Option<Loss> {
        let leap = self.wall.saturating_sub(last.wall + (self.at - last.at));
        (leap > LOSS_MIN).then_some(Loss::Suspected(leap))
    }

    fn judge_sleep(self, last: Reading) -> Option<Loss> {
        (self.at - last.at > self.awake - last.awake + 2 * READING_MAX).then_some(Loss::Suspend)
    }
}

pub struct Detector {
    last: Reading,
    checks: u64,
    /// Its position counts the checks too. The kernel keeps that, so it doesn't go back with this process's memory.
    tally: File,
}

impl Detector {
    pub fn new() -> io::Result<Detector> {
        sentinel::post()?;
        Ok(Detector {
            last: Reading::now(),
            checks: 0,
            tally: memfd_create("tally", MemfdFlags::CLOEXEC)?.into(),
        })
    }

    /// Follows [`Moment::skip`], which must hide no leap of the wall clock.
    pub fn skip(&mut self, missed: Duration) {
        self.last.at = self.last.at + missed;
    }

    /// What has happened since the last call.
    pub fn check(&mut self) -> Option<Loss> {
        let last = std::mem::replace(&mut self.last, Reading::now());
        self.checks += 1;
        let is_put_back = self.tally.seek(SeekFrom::Current(1)).is_ok_and(|tally| tally != self.checks);
        if is_put_back || self.last.at - last.at > LOSS_MIN && sentinel::saw_freeze_since(last.at) {
            return Some(Loss::Found);
        }
        self.last.judge_leap(last).or(self.last.judge_sleep(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_goes_back_is_found_out_however_soon() {
        let mut detector = Detector::new().unwrap();
        let mut snapshot = Detector { tally: detector.tally.try_clone().unwrap(), ..detector };
        assert_eq!([detector.check(), detector.check(), snapshot.check()], [None, None, Some(Loss::Found)]);
    }

    #[test]
    fn a_thread_that_was_kept_waiting_has_lost_nothing() {
        let mut detector = Detector::new().unwrap();
        std::thread::sleep(2 * LOSS_MIN);
        assert_eq!(detector.check(), None);
    }

    #[test]
    fn only_time_that_the_monotonic_clock_has_missed_is_a_suspend() {
        let last = Reading::now();
        let after = |awake| {
            let (at, awake) = (last.at + Duration::from_secs(6), last.awake + Duration::from_secs(awake));
            Reading { at, awake, ..last }.judge_sleep(last)
        };
        assert_eq!([after(6), after(5)], [None, Some(Loss::Suspend)]);
    }

    #[test]
    fn only_a_wall_clock_that_outruns_the_steady_one_has_leapt() {
        let at = |steady, wall| Reading {
            at: Moment::default() + Duration::from_secs(steady),
            wall: Duration::from_secs(wall),
            awake: Instant::now(),
        };
        let after = |steady, wall| at(steady, wall).judge_leap(at(100, 1000));
        assert_eq!([after(101, 1001), after(700, 1600), after(101, 5)], [None; 3]);
        let leaps = [4, 59].map(|leap| Some(Loss::Suspected(Duration::from_secs(leap))));
        assert_eq!([after(101, 1005), after(101, 1060)], leaps);
    }
}
