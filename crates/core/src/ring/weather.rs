//! The state of the ring as a whole, as this node sees it. Every part that acts differently in trouble asks here.

use std::ops::Range;
use std::time::Duration;

use crate::types::{Id, Time, Tuning, ms, secs};

/// So much news in a tick or two is a storm.
const STORM: usize = 8;
/// Or news of this part of the ring, since the steady churn of a very large one is more.
const STORM_SHARE: usize = 2500;
/// A loss is taken to be for good after one to two of these.
const PERIOD: Duration = secs(5 * 60);
const AFTERMATH: Duration = secs(60);
/// The loss of this part of the ring is an outage.
const OUTAGE_SHARE: usize = 16;
/// The return of this part within a few seconds is a reunion.
const REUNION_SHARE: usize = 128;
const REUNION_MIN: Duration = secs(10);
const REUNION_PER_NODE: Duration = ms(1);
/// Ranges take their turns from once to three times this long after a reunion began.
const TURN_PER_NODE: Duration = ms(4);
const TURN_MAX: Duration = secs(6);

#[derive(Clone, Default)]
pub(crate) struct Weather {
    /// Of the last tick.
    now: Time,
    /// News heard in this tick and the last.
    heard: [usize; 2],
    /// The most nodes that the table has listed in this period and the last.
    peaks: [usize; 2],
    period_began: Time,
    is_in_outage: bool,
    aftermath_until: Time,
    /// Absent nodes that have come back lately.
    returns: usize,
    reunion_began: Time,
    reunion_until: Time,
    /// On the smaller side of a cut in a large ring. The table is then kept as it was, for the day that it heals.
    pub(super) is_cut_off: bool,
    /// When it last was.
    cut_off: Range<Time>,
}

impl Weather {
    /// Says whether a storm has just ended. Its many dead or new nodes may have left holes in the trees.
    pub(super) fn tick(&mut self, listed: usize, returns: usize, now: Time, tuning: &Tuning) -> bool {
        match (self.is_cut_off, self.cut_off.end == Time::NEVER) {
            (true, false) => self.cut_off = self.now..Time::NEVER,
            (false, true) => self.cut_off.end = now,
            _ => {}
        }
        self.now = now;
        if now - self.period_began > PERIOD {
            (self.peaks, self.period_began) = ([0, self.peaks[0]], now);
        }
        self.peaks[0] = self.peaks[0].max(listed);
        self.is_in_outage = self.size() - listed >= tuning.outage_nodes_min.max(self.size() / OUTAGE_SHARE);
        if self.is_in_outage {
            self.aftermath_until = now + AFTERMATH;
        }
        self.returns = self.returns * 3 / 4 + returns;
        if self.returns >= STORM.max(self.size() / REUNION_SHARE) {
            self.begin_reunion();
        }
        let has_calmed = self.heard[0] == 0 && self.heard[1] >= self.storm_min();
        self.heard = [0, self.heard[0]];
        has_calmed
    }

    pub(super) fn note_news(&mut self, count: usize) {
        self.heard[0] += count;
    }

    pub(super) fn begin_reunion(&mut self) {
        if !self.is_reuniting() {
            self.reunion_began = self.now;
        }
        self.reunion_until = self.now + REUNION_MIN + REUNION_PER_NODE * self.size() as u32;
    }

    /// An outage or a cut shrinks the table, and not the ring.
    pub(super) fn size(&self) -> usize {
        self.peaks[0].max(self.peaks[1])
    }

    fn storm_min(&self) -> usize {
        STORM.max(self.size() / STORM_SHARE)
    }

    /// Tables differ mostly by news that is on its way.
    pub(super) fn is_storming(&self) -> bool {
        self.heard[0] + self.heard[1] >= self.storm_min()
    }

    /// Many nodes have just come back, or two rings have met. That a table lacks a node then says nothing.
    pub fn is_reuniting(&self) -> bool {
        self.now < self.reunion_until
    }

    /// Whether many nodes may be coming back. Only those that were not cut off have seen an outage.
    pub(super) fn is_unsettled(&self) -> bool {
        self.had_outage_lately() || self.is_reuniting()
    }

    /// Whether most of a large ring is out of this node's reach.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// For how long that had been so at `then`, if it was.
    pub(super) fn cut_off_for(&self, then: Time) -> Option<Duration> {
        self.cut_off.contains(&then).then(|| then - self.cut_off.start)
    }

    /// So many nodes are gone, as with a region or a provider, that they are likely to come back together.
    pub fn is_in_outage(&self) -> bool {
        self.is_in_outage
    }

    /// When a sound range may move, whose place last changed at that time. A region's return moves nearly every range,
    /// and is as much work as several seconds of requests. A range may see it begin before the table does.
    pub fn turn_of(&self, range: Id, changed: Time) -> Option<Time> {
        let least = self.turns_time() / 2;
        let turn = self.reunion_began + least + self.wait_for_turn(range);
        self.had_outage_lately().then_some(turn.max(changed + least / 3))
    }

    /// Work that nearly every range has to do at once is spread over so long.
    fn turns_time(&self) -> Duration {
        2 * TURN_MAX.min(TURN_PER_NODE * self.size() as u32)
    }

    pub fn wait_for_turn(&self, range: Id) -> Duration {
        self.turns_time() * u32::from(range.0 as u8) / 256
    }

    /// Whether one is under way, or nodes that have just come back may yet take their seats again.
    pub fn had_outage_lately(&self) -> bool {
        self.now < self.aftermath_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_take_turns_only_after_an_outage() {
        let (mut weather, at) = (Weather::default(), |seconds| Time(0) + secs(seconds));
        weather.tick(20_000, 0, at(0), &Tuning::default());
        assert_eq!(weather.turn_of(Id(0), at(0)), None);
        weather.tick(15_000, 0, at(100), &Tuning::default());
        assert_eq!(weather.turn_of(Id(0), at(100)), Some(at(102)));
        (101..110).for_each(|second| _ = weather.tick(16_000, 500, at(second), &Tuning::default()));
        assert_eq!([0, 128].map(|id| weather.turn_of(Id(id), at(100))), [Some(at(107)), Some(at(113))]);
    }

    #[test]
    fn an_outage_is_a_large_share_and_ends_when_it_has_lasted_ten_minutes() {
        let mut weather = Weather::default();
        let mut is_in_outage = |listed, minute: u64| {
            weather.tick(listed, 0, Time(0) + secs(minute * 60), &Tuning::default());
            weather.is_in_outage()
        };
        assert!(!is_in_outage(20_000, 0) && !is_in_outage(19_500, 0));
        assert!((5..=12).contains(&(0..200).take_while(|minute| is_in_outage(15_000, *minute)).count()));
    }
}
