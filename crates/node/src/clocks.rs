//! Notices by the machine's own clocks that this process has lost time, as one does that is restored from a snapshot.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

/// No snapshot is taken and restored within this.
const LOSS_MIN: Duration = Duration::from_secs(2);
/// Peers can't tell whether a shorter leap of the wall clock was lost time, so it is taken for that.
const DOUBTED_LEAP_MIN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Jump {
    /// The process did not run. Nothing tells a pause from a return to an earlier state.
    Lost,
    /// The wall clock alone leapt far ahead. It was set, perhaps because the machine had lost time.
    Wall,
}

#[derive(Clone, Copy)]
struct Reading {
    /// Goes on while the machine is suspended.
    boot: Duration,
    wall: Duration,
}

impl Reading {
    fn now() -> Reading {
        let boot = clock_gettime(ClockId::Boottime).try_into().unwrap_or_default();
        Reading { boot, wall: UNIX_EPOCH.elapsed().unwrap_or_default() }
    }
}

pub struct Clocks {
    last: Reading,
    /// How long this thread has run or waited for a CPU. That time is not lost, or overload would restart nodes.
    schedstat: Option<File>,
    /// That figure, and when it was read.
    busy: (Duration, Duration),
}

impl Clocks {
    /// For the calling thread.
    pub fn new() -> Clocks {
        let (last, schedstat) = (Reading::now(), File::open("/proc/thread-self/schedstat").ok());
        let mut clocks = Clocks { last, schedstat, busy: Default::default() };
        clocks.busy = (clocks.read_busy(), last.boot);
        clocks
    }

    fn read_busy(&self) -> Duration {
        let mut bytes = [0; 64];
        let len = self.schedstat.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let fields = str::from_utf8(&bytes[..len]).unwrap_or_default().split(' ');
        Duration::from_nanos(fields.take(2).flat_map(str::parse::<u64>).sum())
    }

    /// What has happened since the last call, after which the thread meant to sleep for at most `sleep`.
    pub fn check(&mut self, sleep: Duration) -> Option<Jump> {
        let (now, (busy, read_at)) = (Reading::now(), self.busy);
        let last = std::mem::replace(&mut self.last, now);
        if now.boot.saturating_sub(read_at) > LOSS_MIN {
            self.busy = (self.read_busy(), now.boot);
        }
        // The figure may have grown for the whole time between its reading and the last call.
        let surely_busy = self.busy.0.saturating_sub(busy + last.boot.saturating_sub(read_at));
        judge(last, now, sleep + surely_busy)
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
    fn only_time_that_nothing_explains_is_lost() {
        let at = |boot, wall| Reading { boot: Duration::from_secs(boot), wall: Duration::from_secs(wall) };
        let after =
            |boot, wall, explained| judge(at(100, 1000), at(boot, wall), Duration::from_secs(explained));
        assert_eq!([after(101, 1001, 0), after(110, 1010, 9), after(101, 5, 0)], [None; 3]);
        assert_eq!([after(104, 1004, 1), after(99, 1000, 0), after(101, 1005, 1)], [Some(Jump::Lost); 3]);
        assert_eq!(after(101, 1060, 1), Some(Jump::Wall));
    }
}
