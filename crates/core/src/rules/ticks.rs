//! An orderer's ticks, and the two bounds that outlast it.

use std::time::Duration;

use crate::types::{Tick, TickBounds, kept};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ticks {
    now: Tick,
    /// What this orderer's sweeps carry. It is at least what any earlier orderer had synced.
    offered: TickBounds,
    /// What every later orderer will hear of.
    synced: TickBounds,
    /// Up to here, this orderer has forgotten no write that a quorum has.
    matched: Tick,
}

impl Ticks {
    /// `bounds` are the roster's, which every orderer of the epoch has.
    pub fn of_epoch(bounds: TickBounds) -> Ticks {
        let mut ticks = Ticks { synced: bounds, matched: bounds.ceiling, ..Ticks::default() };
        ticks.inherit(bounds);
        ticks
    }

    /// An orderer starts above all that its promises show.
    pub fn note_promise(&mut self, bounds: TickBounds) {
        if kept("promises-carry-tick-bounds") {
            self.inherit(bounds);
        }
    }

    fn inherit(&mut self, bounds: TickBounds) {
        self.offer(bounds);
        if kept("an-orderer-starts-above-the-ceiling") {
            self.advance_to(bounds.ceiling);
        }
    }

    pub fn now(&self) -> Tick {
        self.now
    }

    pub fn advance_to(&mut self, tick: Tick) {
        self.now = self.now.max(tick);
    }

    /// For a write.
    pub fn take(&mut self) -> Tick {
        self.now = self.now + Duration::from_micros(1);
        self.now
    }

    pub fn offered(&self) -> TickBounds {
        self.offered
    }

    pub fn offer(&mut self, bounds: TickBounds) {
        self.offered = self.offered.highest(bounds);
    }

    /// A quorum has acknowledged sweeps of the whole span that carried these.
    pub fn note_synced(&mut self, bounds: TickBounds) {
        self.synced = self.synced.highest(bounds);
    }

    /// A quorum has held just this orderer's records, in sweeps of the whole span that began at `tick` or later.
    pub fn note_matched(&mut self, tick: Tick) {
        self.matched = self.matched.max(tick);
    }

    /// Rule 22: an absence replaces whatever is under the horizon, so that must not pass a forgotten write.
    pub fn horizon_max(&self) -> Tick {
        match kept("a-horizon-waits-for-a-match") {
            true => self.matched.max(self.offered.horizon),
            false => Tick(u64::MAX),
        }
    }

    pub fn is_synced(&self) -> bool {
        self.synced == self.offered
    }

    /// Every write that this orderer's copy lacks, and that is ever chosen, has a higher tick.
    pub fn closed(&self) -> Tick {
        if kept("a-tick-closes-under-a-synced-ceiling") {
            self.now.min(self.synced.ceiling)
        } else {
            self.now
        }
    }

    /// Graves up to this may be purged. A later orderer may read the absence from a member whose promise it
    /// never had, so the horizon can't travel with the purge.
    pub fn purgeable(&self) -> Tick {
        if kept("a-purge-waits-for-its-horizon") { self.synced.horizon } else { self.offered.horizon }
    }

    /// For the next roster. This orderer closes no more ticks, so the ceiling need not be ahead.
    pub fn for_seal(&self) -> TickBounds {
        let bounds = TickBounds { ceiling: self.now, ..self.offered };
        if kept("seals-carry-tick-bounds") { bounds } else { TickBounds::default() }
    }

    /// Whether each span may take the other's horizon.
    pub fn may_join(self, other: Ticks) -> bool {
        self.joined(other).offered.horizon <= self.horizon_max().min(other.horizon_max())
            || !kept("a-join-brings-no-unmatched-horizon")
    }

    /// For two spans that become one.
    pub fn joined(self, other: Ticks) -> Ticks {
        Ticks {
            now: self.now.max(other.now),
            offered: self.offered.across(other.offered),
            synced: self.synced.lowest(other.synced),
            matched: match kept("a-join-keeps-the-earlier-match") {
                true => self.matched.min(other.matched),
                false => self.matched.max(other.matched),
            },
        }
    }
}
