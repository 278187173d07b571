//! The latest round of heartbeats.

use std::time::Duration;

use crate::replica::env::Env;
use crate::rules::Votes;
use crate::types::{Id, Time, ms};
use crate::wire::Lag;

const ROUND_GAP_MIN: Duration = ms(50);
const ROUND_GAP_WHILE_LAGGING: Duration = ms(800);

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
    /// The members that have lagged in this round, and those that did in the last.
    pub laggards: Vec<(Id, Lag)>,
    pub last_laggards: Vec<(Id, Lag)>,
    /// The first of a claim is repeated to members that have yet to hear of the roster.
    pub follows_a_round: bool,
    /// What members were last told.
    pub settled: bool,
    /// Whether this round began after a pause of this process, in which it may have been deposed.
    pub follows_pause: bool,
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

    pub fn look_into_lag(&mut self, env: &mut Env) {
        self.next_at = self.next_at.min(self.started + ROUND_GAP_WHILE_LAGGING);
        env.cx.is_due(self.next_at);
    }

    pub fn note_pause(&mut self) {
        // No round counts until a new one is confirmed.
        (self.tag, self.follows_pause, self.next_at) = (self.confirmed, true, Time::default());
    }

    /// Repeats have a tag of their own, so an answer shows whether the first copy was lost.
    pub fn repeat_tag(&self) -> u64 {
        self.tag + 1
    }

    pub fn is_latest(&self, tag: u64) -> bool {
        tag == self.tag || tag == self.repeat_tag()
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.tag
    }
}
