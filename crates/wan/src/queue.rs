//! A link of a limited rate.

use std::time::Duration;

/// Packets leave in the order in which they came. Times count from any origin that the caller keeps to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    empty_at: Duration,
}

impl Queue {
    /// A home router drops a packet that would wait longer.
    pub const BUFFER: Duration = Duration::from_millis(500);

    /// How long a packet would wait for its turn. A router drops it if that is more than its buffer holds.
    pub fn wait(&self, now: Duration) -> Duration {
        self.empty_at.saturating_sub(now)
    }

    /// Returns when the last of these bytes has left. A rate of zero means no cap.
    pub fn push(&mut self, now: Duration, bytes: usize, mbit_s: f64) -> Duration {
        if mbit_s == 0.0 {
            return now;
        }
        self.empty_at = self.empty_at.max(now) + Duration::from_secs_f64(8.0 * bytes as f64 / mbit_s / 1e6);
        self.empty_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_wait_for_each_other_and_idle_time_is_not_saved_up() {
        let (mut queue, ms) = (Queue::default(), Duration::from_millis);
        assert_eq!([0, 0].map(|now| queue.push(ms(now), 1250, 1.0)), [ms(10), ms(20)]);
        assert_eq!(queue.wait(ms(5)), ms(15));
        assert_eq!(queue.push(ms(100), 1250, 1.0), ms(110));
    }
}
