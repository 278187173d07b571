//! The latest round of heartbeats.

use std::time::Duration;

use crate::replica::env::Env;
use crate::rules::Votes;
use crate::types::{Time, ms};

const ROUND_GAP_MIN: Duration = ms(50);

/// The latest round of beats.
#[derive(Clone, Debug, Default)]
pub struct Beat {
    pub tag: u64,
    pub votes: Votes,
    pub started: Time,
    pub tries: u32,
    pub resend_at: Time,
    pub next_at: Time,
    /// The tag of the latest round that a quorum answered. No higher ballot had a quorum when it began.
    pub confirmed: u64,
    /// What members were last told.
    pub settled: bool,
    /// Whether this round began after a pause of this process, in which it may have been deposed.
    pub follows_pause: bool,
    /// Whether a read has long waited for members that can't say what they were sent under this one.
    pub needs_new_ballot: bool,
}

impl Beat {
    /// Starts the next round as soon as this one has its quorum.
    pub fn hurry(&mut self) {
        self.next_at = Time::default();
    }

    /// As [`Beat::hurry`], for a cause that the round itself may bring on again.
    pub fn hasten(&mut self, env: &mut Env) {
        self.next_at = self.next_at.min(self.started + ROUND_GAP_MIN);
        env.cx.is_due(self.next_at);
    }

    pub fn note_pause(&mut self) {
        // No round counts until a new one is confirmed.
        (self.tag, self.follows_pause, self.next_at) = (self.confirmed, true, Time::default());
    }

    pub fn is_latest(&self, tag: u64) -> bool {
        tag == self.tag
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.tag
    }
}
