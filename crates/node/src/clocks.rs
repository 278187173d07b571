//! Notices by the machine's own clocks that this process has lost time, as one does that is restored from a snapshot.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

/// No snapshot is taken and restored within this.
const LOSS_MIN: Duration = Duration::from_secs(2);
/// Peers can't tell whether a shorter leap of the wall clock was lost time, so it is taken for that.
const DOUBTED_LEAP_MIN: Duration = Duration::from_secs(30);
const BUSY_INTERVAL: Duration = Duration::from_millis(500);
const READING_MAX: Duration = Duration::from_millis(100);
/// A machine that is short of CPU also stalls in ways that no figure shows, such as a hypervisor's turns and page faults.
const WAIT_WEIGHT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Jump {
    /// The process did not run. Nothing tells a pause from a return to an earlier state.
    Lost,
    /// The wall clock alone leapt far ahead. It was set, perhaps because the machine had lost time.
    Wall,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    /// Goes on while the machine is suspended.
    boot: Duration,
    wall: Duration,
}

/// How long this thread has run, and waited for a CPU. That time is not lost, or overload would restart nodes.
#[derive(Clone, Copy, Default)]
struct Busy {
    ran: Duration,
    waited: Duration,
    read_at: Duration,
}

impl Busy {
    /// How much of the time from `last` to this reading is explained. The figures may have grown for the whole time
    /// between the earlier reading and `last`.
    fn since(self, earlier: Busy, last: Duration) -> Duration {
        let before = last.saturating_sub(earlier.read_at);
        let (ran, waited) =
            (self.ran.saturating_sub(earlier.ran), self.waited.saturating_sub(earlier.waited));
        ran.saturating_sub(before) + waited.saturating_sub(before) * WAIT_WEIGHT
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

pub struct Clocks {
    last: Reading,
    schedstat: Option<File>,
    busy: Busy,
}

impl Clocks {
    /// For the calling thread.
    pub fn new() -> Clocks {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let mut clocks = Clocks { last: Reading::default(), schedstat, busy: Busy::default() };
        clocks.read();
        clocks
    }

    /// The figures must be of one moment, so they are read again if the thread lost its CPU among them.
    fn read(&mut self) {
        let read_at = self.busy.read_at;
        loop {
            self.last = Reading { boot: since_boot(), wall: UNIX_EPOCH.elapsed().unwrap_or_default() };
            if self.last.boot.saturating_sub(read_at) > BUSY_INTERVAL {
                self.busy = self.read_busy();
            }
            if since_boot().saturating_sub(self.last.boot) < READING_MAX {
                return;
            }
        }
    }

    fn read_busy(&self) -> Busy {
        let mut bytes = [0; 64];
        let len = self.schedstat.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let mut fields = str::from_utf8(&bytes[..len]).unwrap_or_default().split(' ').flat_map(str::parse);
        let mut next = || Duration::from_nanos(fields.next().unwrap_or(0));
        Busy { ran: next(), waited: next(), read_at: self.last.boot }
    }

    /// What has happened since the last call, after which the thread meant to sleep for at most `sleep`.
    pub fn check(&mut self, sleep: Duration) -> Option<Jump> {
        let (last, busy) = (self.last, self.busy);
        self.read();
        judge(last, self.last, sleep + self.busy.since(busy, last.boot))
    }
}

fn judge(last: Reading, now: Reading, explained: Duration) -> Option<Jump> {
    let Some(passed) = now.boot.checked_sub(last.boot).filter(|passed| *passed <= explained + LOSS_MIN)
    else {
        return Some(Jump::Lost);
    };
    match now.wall.saturating_sub(last.wall + passed) {
        leap if leap >= DOUBTED_LEAP_MIN => Some(Jump::Wall),
        leap => (leap > LOSS_MIN).then_some(Jump::Lost),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_for_a_cpu_explains_a_stall_but_earlier_work_does_not() {
        let ms = Duration::from_millis;
        let since = |ran, waited| {
            Busy { ran: ms(ran), waited: ms(waited), read_at: ms(8000) }.since(Busy::default(), ms(500))
        };
        assert!(since(10, 4000) > ms(7500));
        assert_eq!(since(400, 100), Duration::ZERO);
    }

    #[test]
    fn only_time_that_nothing_explains_is_lost() {
        let at = |boot, wall| Reading { boot: Duration::from_secs(boot), wall: Duration::from_secs(wall) };
        let after =
            |boot, wall, explained| judge(at(100, 1000), at(boot, wall), Duration::from_secs(explained));
        assert_eq!([after(101, 1001, 0), after(110, 1010, 9), after(101, 5, 0)], [None; 3]);
        assert_eq!([after(104, 1004, 1), after(99, 1000, 0), after(101, 1005, 1)], [Some(Jump::Lost); 3]);
        assert_eq!(after(101, 1060, 1), Some(Jump::Wall));
    }
}
