//! A write never takes effect after one of its key that was sent after its deadline.
//!
//! The newer write was saved by a quorum, whose clocks were then past that deadline. So it is enough that a write is
//! begun only by a time that has been kept without a break, by a quorum, since its own time began. Such a time is a
//! [`Timeline`]. A member that takes up a time, as after a restart, can't tell what it saved by that time. Unless most
//! members of each of its ranges vouch for it, it *breaks* the timeline, which voids every write from before.
//!
//! Times come here as arguments. `node/timekeeper.rs` gathers them.

use crate::types::{kept, majority};
use crate::wire::{Outset, RingTime, Timeline, TimelineName};

/// Half of the last second, in which the ports begin no write.
pub const LEAD_UNHEEDED_MICROS: i64 = 500_000;

impl RingTime {
    /// In microseconds, and negative if it is behind.
    pub fn lead_over(self, other: RingTime) -> i64 {
        // Room for sums, whatever a peer says.
        (self.0.wrapping_sub(other.0) as i64).clamp(i64::MIN / 4, i64::MAX / 4)
    }

    pub fn or_later(self, other: RingTime) -> RingTime {
        if other.lead_over(self) > 0 { other } else { self }
    }
}

impl Timeline {
    pub fn named(name: TimelineName) -> Timeline {
        Timeline { name, broken_at: None }
    }

    /// Whether a write's date means anything by this time. If not, it may be of any age.
    pub fn covers(self, outset: Outset) -> bool {
        self.is_named(outset.timeline) && self.broken_at.is_none_or(|at| outset.time.lead_over(at) >= 0)
    }

    /// Times of two names can't be compared, however close they are: a pause may be just as long as a lead was.
    pub fn is_named(self, name: TimelineName) -> bool {
        self.name == name || !kept("times-that-were-set-apart-have-names")
    }

    /// Voids every write whose time began before `time`.
    pub fn break_at(&mut self, time: RingTime) {
        self.broken_at = Some(self.broken_at.map_or(time, |known| known.or_later(time)));
    }

    pub fn learn(&mut self, other: Timeline) {
        if let Some(time) =
            other.broken_at.filter(|_| self.is_named(other.name) && kept("a-break-is-passed-on"))
        {
            self.break_at(time);
        }
    }

    /// Whether a member that keeps `theirs`, and is `lead` ahead, has saved nothing in this clock's future.
    pub fn is_vouched_by(self, theirs: TimelineName, lead: i64) -> bool {
        self.is_named(theirs) && (lead <= LEAD_UNHEEDED_MICROS || !kept("a-voucher-is-not-ahead"))
    }
}

/// Takes whether each member of a range vouches. Any majority has one that saved the range's latest write.
pub fn is_vouched_for(members: impl ExactSizeIterator<Item = bool>) -> bool {
    let needed = majority(members.len());
    members.filter(|vouches| *vouches).count() >= needed || !kept("most-members-vouch-for-a-time")
}
