//! Notices by the machine's own clocks that this process has lost time, as one does that is restored from a snapshot.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

/// No snapshot is taken and restored within this.
const LOSS_MIN: Duration = Duration::from_secs(2);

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

    /// Whether time was lost since the last call, after which the thread meant to sleep for at most `sleep`.
    pub fn has_lost_time(&mut self, sleep: Duration) -> bool {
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

/// Nothing tells a pause from a return to an earlier state. Nor can peers be relied on to say why the wall clock
/// was set ahead, as those that have seen this node's future may be out of reach.
fn judge(last: Reading, now: Reading, explained: Duration) -> bool {
    let passed = now.boot.checked_sub(last.boot);
    passed.is_none_or(|passed| passed > explained + LOSS_MIN || now.wall > last.wall + passed + LOSS_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_that_nothing_explains_is_lost() {
        let at = |boot, wall| Reading { boot: Duration::from_secs(boot), wall: Duration::from_secs(wall) };
        let after =
            |boot, wall, explained| judge(at(100, 1000), at(boot, wall), Duration::from_secs(explained));
        assert_eq!([after(101, 1001, 0), after(110, 1010, 9), after(101, 5, 0)], [false; 3]);
        assert_eq!([after(104, 1004, 1), after(99, 1000, 0), after(101, 1005, 1)], [true; 3]);
        assert!(after(101, 1060, 1));
    }
}
