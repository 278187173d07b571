//! Slows an import that is refused. A refusal can come at once, so a smaller window alone only sends more requests.

use std::time::{Duration, Instant};

/// What a refusal costs while other requests are served.
const PAUSE_MIN: Duration = Duration::from_millis(6);
/// So an import goes on this soon after its trouble has ended.
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub struct Brake {
    next_pause: Duration,
    until: Instant,
}

impl Brake {
    pub fn new(now: Instant) -> Brake {
        Brake { next_pause: PAUSE_MIN, until: now }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        now < self.until
    }

    /// For a request of which nothing was served.
    pub fn handle_refused(&mut self, now: Instant) {
        self.until = (self.until.max(now) + self.next_pause).min(now + PAUSE_MAX);
        self.next_pause = (self.next_pause * 5 / 4).min(PAUSE_MAX);
    }

    pub fn handle_served(&mut self) {
        self.next_pause = PAUSE_MIN;
    }
}

#[test]
fn refusals_are_few_however_quickly_they_come() {
    let refusals_in_ten_seconds = |is_any_served: bool| {
        let start = Instant::now();
        let (mut brake, mut refusals) = (Brake::new(start), 0);
        for now in (0..10_000).map(|millis| start + Duration::from_millis(millis)) {
            if !brake.is_on(now) {
                (0..8).for_each(|_| brake.handle_refused(now));
                refusals += 8;
                if is_any_served {
                    brake.handle_served();
                }
            }
        }
        refusals
    };
    assert!((80..120).contains(&refusals_in_ten_seconds(false)));
    assert!((500..2000).contains(&refusals_in_ten_seconds(true)));
}
