//! Whether a fellow's steady clock shows that this node's has missed time.
//!
//! A prompt pulse gains on a delayed one just as if it had. So only a round trip lowers what is expected of that clock.

use std::time::Duration;

use crate::context::pace::RealTime;
use crate::types::{Boot, secs};

const LEAD_MAX_MS: i64 = 400;
/// A fellow is asked once its clock could lead by more than this unnoticed, which is what a postmark shows.
const UNNOTICED_MAX_MS: i64 = 500;
const DRIFT_MS: i64 = 50;
const QUESTION_GAP: Duration = secs(2);

/// What one run's clock may read. *Offsets* are its readings less this node's, in milliseconds.
pub(super) struct SteadyClock {
    pub boot: Boot,
    offset: i64,
    /// No delay explains a higher offset. `None` until a question has been answered.
    ceiling: Option<i64>,
    /// The latest, by its nonce.
    question: Option<(u32, RealTime)>,
}

impl SteadyClock {
    pub fn new(boot: Boot) -> SteadyClock {
        SteadyClock { boot, offset: 0, ceiling: None, question: None }
    }

    /// Takes a pulse's reading, and the nonce that it answers. Returns whether this node has missed time.
    pub fn note(&mut self, reading_ms: i64, answers: Option<u32>, now: RealTime) -> bool {
        self.offset = reading_ms - (now.as_micros() / 1000) as i64;
        let has_outrun = self.ceiling.is_some_and(|ceiling| self.offset > ceiling);
        let answered = self.question.filter(|(nonce, _)| answers == Some(*nonce));
        let proven =
            answered.map(|(_, asked_at)| self.offset + (now - asked_at).as_millis() as i64 + DRIFT_MS);
        let ceiling = self.ceiling.into_iter().chain(proven).min();
        self.ceiling = ceiling.map(|ceiling| ceiling.max(self.offset + LEAD_MAX_MS));
        has_outrun
    }

    /// Whether to send a question with that nonce now. A pulse that seemed late may come from a clock that stood still.
    pub fn asks(&mut self, nonce: u32, now: RealTime) -> bool {
        let asks = self.ceiling.is_none_or(|ceiling| ceiling - self.offset > UNNOTICED_MAX_MS)
            && self.question.is_none_or(|(_, asked_at)| now - asked_at >= QUESTION_GAP);
        if asks {
            self.question = Some((nonce, now));
        }
        asks
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::ms;

    /// Each pulse is its reading and when it comes. It answers the question that the one before it drew, if any.
    fn outruns(pulses: &[(i64, u64)]) -> bool {
        let (mut clock, mut asked) = (SteadyClock::new(Boot(1)), None);
        pulses.iter().zip(0..).any(|(&(reading, at), nonce)| {
            let now = RealTime::default() + ms(at);
            let has_outrun = clock.note(reading, asked, now);
            asked = clock.asks(nonce, now).then_some(nonce);
            has_outrun
        })
    }

    #[test]
    fn a_delayed_pulse_is_no_lost_time_even_if_it_was_the_first() {
        assert!(!outruns(&[(0, 0), (50, 50), (3000, 5000), (5050, 5050)]));
        assert!(!outruns(&[(0, 2000), (2050, 2050), (5000, 5000)]));
    }

    #[test]
    fn lost_time_shows_even_after_the_fellows_own_clock_has_stood_still() {
        assert!(outruns(&[(0, 0), (50, 50), (3450, 3000)]));
        assert!(outruns(&[(0, 0), (50, 50), (3000, 5000), (3050, 5050), (3600, 5150)]));
    }
}
