//! What one question and its answer show of a peer's clock.

use std::time::Duration;

use crate::context::ring_clock::TOLERANCE;

pub(super) const TOLERANCE_MICROS: i64 = TOLERANCE.as_micros() as i64;
/// The rest of a longer round trip was spent in a queue, which may have been on either way.
const ONE_WAY_MICROS_MAX: i64 = 150_000;

/// The least and the most that a peer's clock is ahead of this node's, in microseconds. Delays only part the two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Lead {
    pub least: i64,
    pub most: i64,
}

impl Lead {
    /// Of an even number it takes the later, since clocks lose time far oftener than they gain it.
    pub fn median(leads: &[Lead]) -> Lead {
        let of = |bound: fn(&Lead) -> i64| {
            *leads.iter().map(bound).collect::<Vec<_>>().select_nth_unstable(leads.len() / 2).1
        };
        Lead { least: of(|lead| lead.least), most: of(|lead| lead.most) }
    }

    /// Whether the two clocks may agree.
    pub fn may_be(self, other: Lead) -> bool {
        self.least.max(other.least) - self.most.min(other.most) <= TOLERANCE_MICROS
    }

    pub fn after(self, correction: i64) -> Lead {
        Lead { least: self.least - correction, most: self.most - correction }
    }

    /// Zero, unless the clocks certainly differ.
    pub fn correction(self) -> i64 {
        let one_way = ((self.most - self.least) / 2).min(ONE_WAY_MICROS_MAX);
        match self {
            Lead { least: 1.., .. } => self.least + one_way,
            Lead { most: ..0, .. } => self.most - one_way,
            _ => 0,
        }
    }

    /// For a clock that has no time of its own to stay near. A delayed question must not leave it ahead, or its packets
    /// would come from its peers' future. One that may be right already is left alone.
    pub fn first_setting(self) -> i64 {
        if self.most < 0 { self.correction().min(self.least + ONE_WAY_MICROS_MAX) } else { self.correction() }
    }

    /// How far this node's clock may be ahead, past a usual delay.
    pub fn overshoot(self) -> Duration {
        Duration::from_micros((-self.least.min(-ONE_WAY_MICROS_MAX) - ONE_WAY_MICROS_MAX) as u64)
    }

    /// If the clocks agree after a correction, how far this node's may then be from the ring's.
    pub fn error_after(self, correction: i64) -> Option<Duration> {
        let (ahead, behind) = (correction.saturating_sub(self.least), self.most.saturating_sub(correction));
        (ahead.min(behind) >= -TOLERANCE_MICROS)
            .then(|| Duration::from_micros((ahead.max(behind) + TOLERANCE_MICROS) as u64))
    }
}

#[test]
fn a_delayed_question_leaves_no_first_setting_ahead() {
    let (behind, trip) = (-16_000_000, 1_000_000);
    let delayed = Lead { least: behind, most: behind + trip };
    assert_eq!(delayed.first_setting(), behind + ONE_WAY_MICROS_MAX);
    let prompt = Lead { least: behind, most: behind + ONE_WAY_MICROS_MAX };
    assert_eq!(prompt.first_setting(), prompt.correction());
    assert_eq!(Lead { least: -trip, most: 1 }.first_setting(), 0);
}
