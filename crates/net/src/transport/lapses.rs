//! Notices when the process may have been restored from a snapshot, by a gap on either of its clocks.
//!
//! A pause or an idle spell looks the same. That costs only new keys.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use super::State;

/// Longer than a running node is ever silent.
const GAP_MAX: Duration = Duration::from_millis(1500);

pub struct Lapses {
    looked: (Instant, SystemTime),
    count: u64,
}

impl Lapses {
    pub fn new() -> Lapses {
        Lapses { looked: (Instant::now(), SystemTime::now()), count: 0 }
    }

    fn has_lapsed(&mut self, now: (Instant, SystemTime)) -> bool {
        let before = std::mem::replace(&mut self.looked, now);
        now.0 - before.0 > GAP_MAX || now.1.duration_since(before.1).ok().is_none_or(|gap| gap > GAP_MAX)
    }
}

impl State {
    /// Comes before sealing anything. Returns the lapses so far: an AES-GCM key must not outlive one.
    pub fn count_lapses(&mut self) -> u64 {
        if self.lapses.has_lapsed((Instant::now(), SystemTime::now())) {
            self.lapses.count += 1;
            self.sessions.drop_version1_keys(UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64);
        }
        self.lapses.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_clock_gives_a_lapse_away() {
        let (short, long) = (Duration::from_secs(1), Duration::from_secs(2));
        let after = |later: &dyn Fn(Instant, SystemTime) -> (Instant, SystemTime)| {
            let mut lapses = Lapses::new();
            lapses.has_lapsed(later(lapses.looked.0, lapses.looked.1))
        };
        assert!(!after(&|steady, wall| (steady + short, wall + short)));
        assert!(after(&|steady, wall| (steady + long, wall)));
        assert!(after(&|steady, wall| (steady, wall + long)));
        assert!(after(&|steady, wall| (steady, wall - short)));
    }
}
