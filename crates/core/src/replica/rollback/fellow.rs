//! What this node remembers of one that shares a roster with it.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::context::pace::RealTime;
use crate::types::{Boot, Progress};
use crate::wire::{Reading, Recollection};

/// The farthest that a node's disk has been seen to come, and the run that showed it. This is kept on disk.
#[derive(Clone, Copy, Encode, Decode)]
pub(super) struct Farthest {
    #[n(0)]
    run: u32,
    #[n(1)]
    progress: Progress,
}

/// A run's clock, as last heard.
#[derive(Clone, Copy)]
struct Clock {
    seconds: u32,
    heard_at: RealTime,
    /// Against this node's, in sixteenths. A clock that is only slow has lost nothing.
    rate: u32,
}

#[derive(Default)]
pub(super) struct Fellow {
    pub farthest: Option<Farthest>,
    clock: Option<Clock>,
    /// When this node last sent it a pulse, and with what progress.
    pub told: Option<(RealTime, Progress)>,
}

/// Enough of a boot to tell one node's runs apart.
pub(super) fn run_of(boot: Boot) -> u32 {
    boot.0 as u32
}

impl Fellow {
    pub fn remembered(farthest: Farthest) -> Fellow {
        Fellow { farthest: Some(farthest), ..Fellow::default() }
    }

    /// The least that the node can read now, unless it has been put back. Delay on the way only lowers it.
    pub fn recollection(&self, now: RealTime) -> Option<Recollection> {
        let Farthest { run, progress } = self.farthest?;
        let reckon = |clock: Clock| {
            let gained = (now - clock.heard_at).as_secs() * u64::from(clock.rate) / 16;
            clock.seconds.saturating_add(gained as u32)
        };
        Some(Recollection { run, least: Reading { progress, seconds: self.clock.map_or(0, reckon) } })
    }

    /// How many seconds further a run's clock has come than this node's own, since this node last noted it.
    pub fn lead(&self, boot: Boot, reading: Reading, now: RealTime) -> Option<i64> {
        let clock =
            self.clock.filter(|_| self.farthest.is_some_and(|farthest| farthest.run == run_of(boot)))?;
        Some(i64::from(reading.seconds) - i64::from(clock.seconds) - (now - clock.heard_at).as_secs() as i64)
    }

    pub fn has_clock(&self) -> bool {
        self.clock.is_some()
    }

    pub fn is_unheard_for(&self, wait: Duration, now: RealTime) -> bool {
        self.clock.is_some_and(|clock| now - clock.heard_at > wait)
    }

    pub fn note(&mut self, boot: Boot, reading: Reading, now: RealTime) {
        if self.farthest.is_some_and(|farthest| farthest.progress.is_beyond(reading.progress)) {
            return;
        }
        let is_same_run = self.farthest.is_some_and(|farthest| farthest.run == run_of(boot));
        self.farthest = Some(Farthest { run: run_of(boot), progress: reading.progress });
        let rate = self.clock.filter(|_| is_same_run).map_or(0, |last| {
            // Readings are whole seconds, so two that are close together say nothing of the rate.
            let (theirs, ours) =
                (reading.seconds.saturating_sub(last.seconds), (now - last.heard_at).as_secs());
            if ours < 2 { last.rate } else { (u64::from(theirs) * 15 / ours).min(15) as u32 }
        });
        self.clock = Some(Clock { seconds: reading.seconds, heard_at: now, rate });
    }
}
