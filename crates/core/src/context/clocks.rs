//! Readings of owners' clocks, by which a write carries its deadline while the [ring's](super::ring_clock) is in doubt.
//!
//! An owner can't tell how long a write was on its way, so it begins one only by a time on its own clock. It read that
//! clock before the reading came here, so a deadline that is reckoned from it is never later than the true one.
//!
//! An owner of 0.3.0 checks nothing else, and a reading from after a pause would give a write its whole time again. So
//! most of the range's members must *vouch* that this node has missed no time. One of them has any newer write.

use std::time::Duration;

use super::demand::Demand;
use super::pace::RealTime;
use crate::rules::lateness;
use crate::types::{Boot, Id, Peer, Recent, least_elsewhere, secs};

/// After this, the allowance for drift would take too much of a write's time.
const READING_LIFE: Duration = secs(6);
const GENERATION_LEN: usize = 4096;
/// Enough for several rosters of one owner.
const VOUCHERS_MAX: usize = 32;

/// One run of one node. Each has a clock of its own.
pub(crate) type Run = (Id, Boot);

#[derive(Default)]
struct Clock {
    /// What it showed, and when that came here.
    reading: Option<(RealTime, RealTime)>,
    ask_at: RealTime,
    /// Its fellow members, each with the earliest write that it vouched for after the reading.
    vouchers: Vouchers,
}

#[derive(Default)]
pub(crate) struct Clocks {
    runs: Recent<Run, Clock>,
    pub(super) demand: Demand,
    /// In a lane, the runs whose vouchers the node has yet to be told of.
    wishes: Option<Vec<Run>>,
}

pub(crate) type Vouchers = Vec<(Peer, Option<RealTime>)>;

impl Clock {
    fn enlist<'a>(&mut self, members: impl Iterator<Item = &'a Peer>) {
        if self.vouchers.len() > VOUCHERS_MAX {
            self.vouchers.clear();
        }
        for member in members {
            match self.vouchers.iter_mut().find(|(peer, _)| peer.id() == member.id()) {
                Some((peer, _)) => *peer = member.clone(),
                None => self.vouchers.push((member.clone(), None)),
            }
        }
    }
}

impl Clocks {
    pub fn for_lane() -> Clocks {
        Clocks { wishes: Some(Vec::new()), ..Clocks::default() }
    }

    /// Only the node polls, so it must know whom a lane needs to vouch.
    pub fn take_wishes_of(&mut self, lane: &mut Clocks) {
        for run in lane.wishes.replace(Vec::new()).into_iter().flatten() {
            self.of(run).enlist(lane.vouchers(run));
        }
    }

    pub fn copy_vouchers(&self, run: Run) -> Vouchers {
        self.runs.peek(&run).map_or(Vec::new(), |clock| clock.vouchers.clone())
    }

    pub fn set_vouchers(&mut self, run: Run, vouchers: Vouchers) {
        self.of(run).vouchers = vouchers;
    }

    fn of(&mut self, run: Run) -> &mut Clock {
        self.runs.touch(run, self.demand.scale(GENERATION_LEN), Clock::default, |_| 1)
    }

    pub fn note(&mut self, run: Run, shown: RealTime, now: RealTime) {
        let clock = self.of(run);
        (clock.reading, clock.ask_at) = (Some((shown, now)), now + READING_LIFE / 2);
    }

    pub fn vouchers(&self, run: Run) -> impl Iterator<Item = &Peer> {
        self.runs.peek(&run).into_iter().flat_map(|clock| &clock.vouchers).map(|(peer, _)| peer)
    }

    pub fn vouch(&mut self, run: Run, earliest: impl Fn(Id) -> Option<RealTime>) {
        self.of(run).vouchers.iter_mut().for_each(|(peer, since)| *since = earliest(peer.id()));
    }

    /// Whether most of `members` vouch for a write. If not, they are asked with a new reading, by `retry_at`.
    pub fn is_vouched_for(
        &mut self,
        run: Run,
        arrived: RealTime,
        members: &[Peer],
        retry_at: RealTime,
    ) -> bool {
        let clock = self.of(run);
        let vouches = |member: &Peer| {
            clock
                .vouchers
                .iter()
                .any(|(peer, since)| peer.id() == member.id() && since.is_some_and(|it| it <= arrived))
        };
        if lateness::is_vouched_for(members.iter().map(vouches)) {
            return true;
        }
        clock.enlist(members.iter());
        clock.ask_at = clock.ask_at.min(retry_at);
        self.wishes.iter_mut().for_each(|wishes| wishes.push(run));
        false
    }

    /// A time that the run's clock will have reached by `deadline`.
    pub fn translate(&self, run: Run, deadline: RealTime, now: RealTime) -> Option<RealTime> {
        let (shown, at) = self.runs.peek(&run)?.reading.filter(|(_, at)| now - *at < READING_LIFE)?;
        Some(shown + least_elsewhere(deadline - at))
    }

    /// Whether to ask for a reading now. If so, no other is due for `patience`.
    pub fn takes_question(&mut self, run: Run, now: RealTime, patience: Duration) -> bool {
        let clock = self.of(run);
        let is_due = now >= clock.ask_at;
        if is_due {
            clock.ask_at = now + patience;
        }
        is_due
    }
}
