//! How long a driver's rounds take while it is so short of processor time that its inputs queue.

use std::time::Duration;

use super::{Time, ms, secs};

const PERIOD: Duration = ms(200);
/// Of the time in which the driver ran, or waited for a CPU.
const STRAINED_SHARE: f32 = 0.3;
/// The replies that queued meanwhile come a little later.
const MEMORY: Duration = secs(1);

#[derive(Clone, Default)]
pub struct StrainMeter {
    /// When the busy time was last read, and what it was.
    last: (Time, Duration),
    rounds: u32,
    /// The latest figure, and when it lapses.
    round: (Duration, Time),
}

impl StrainMeter {
    pub fn new(now: Time, busy: Duration) -> StrainMeter {
        StrainMeter { last: (now, busy), ..StrainMeter::default() }
    }

    /// Gives zero if there is no strain. `busy` is all the time that the driver has run or waited for a CPU. Only a
    /// round that found inputs waiting asks for it, so a quiet node pays nothing.
    pub fn note_round(
        &mut self,
        now: Time,
        has_waiting_inputs: bool,
        busy: impl FnOnce() -> Duration,
    ) -> Duration {
        self.rounds = self.rounds.saturating_add(1);
        if has_waiting_inputs && now - self.last.0 >= PERIOD {
            let ((then, before), rounds) =
                (std::mem::replace(&mut self.last, (now, busy())), std::mem::take(&mut self.rounds));
            let busy = self.last.1.saturating_sub(before);
            if busy > (now - then).mul_f32(STRAINED_SHARE) {
                let lately = if now < self.round.1 { self.round.0 * 3 / 4 } else { Duration::ZERO };
                self.round = ((busy / rounds).max(lately), now + MEMORY);
            }
        }
        if now < self.round.1 { self.round.0 } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_runs_or_waits_much_of_the_time_is_strained_and_not_for_long() {
        let after = |busy, later| {
            let mut meter = StrainMeter { rounds: 9, ..StrainMeter::default() };
            meter.note_round(Time(0) + ms(200), true, || ms(busy));
            meter.note_round(Time(0) + ms(later), false, || unreachable!())
        };
        assert_eq!([after(40, 200), after(180, 200), after(180, 1200)], [ms(0), ms(18), ms(0)]);
    }
}
