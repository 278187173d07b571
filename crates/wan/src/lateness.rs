//! Whether an emulation keeps time. If it doesn't, waits that look like the ring's are its own.

use std::time::Duration;

use serde::Serialize;

/// About a tenth of a typical round trip.
const NOTABLE: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Lateness {
    pub max_ms: u128,
    /// Those in which some packet was over 15 ms late.
    pub seconds: u64,
    #[serde(skip)]
    last_late_second: Option<u64>,
}

impl Lateness {
    /// A packet is passed on.
    pub fn record(&mut self, now: Duration, due: Duration) {
        let (late, second) = (now.saturating_sub(due), now.as_secs());
        self.max_ms = self.max_ms.max(late.as_millis());
        if late > NOTABLE && self.last_late_second.replace(second) != Some(second) {
            self.seconds += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_counts_once_and_only_if_a_packet_was_notably_late() {
        let (mut lateness, ms) = (Lateness::default(), Duration::from_millis);
        for (now, due) in [(100, 101), (510, 500), (1400, 1026), (1500, 1450), (3000, 2900)] {
            lateness.record(ms(now), ms(due));
        }
        assert_eq!((lateness.max_ms, lateness.seconds), (374, 2));
    }
}
