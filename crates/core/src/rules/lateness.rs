//! A write never takes effect after one of its key that was sent after its deadline.
//!
//! The newer write was saved by a quorum, whose clocks were then past that deadline. So it is enough that a write is
//! begun only by a time that has been kept without a break, by a quorum, since its own time began. Such a time is a
//! [`Timeline`]. A member that takes up a time, as after a restart, can't tell what it saved by that time. Unless most
//! members of a range vouch for it, it *breaks* the timeline there, which voids that range's writes from before.
//!
//! Times come here as arguments. `node/timekeeper.rs` gathers them.

use crate::types::{Id, Span, kept, majority};
use crate::wire::{Break, Date, Outset, RingTime, Timeline, TimelineName};

/// Half of the last second, in which the ports begin no write.
pub const LEAD_UNHEEDED_MICROS: i64 = 500_000;
/// They travel with every answer about the time.
const BREAKS_MAX: usize = 8;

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

impl TimelineName {
    /// Times of two names can't be compared, however close they are: a pause may be just as long as a lead was.
    pub fn is(self, other: TimelineName) -> bool {
        self == other || !kept("times-that-were-set-apart-have-names")
    }

    /// Whether a member that keeps `theirs`, and is `lead` ahead, has saved nothing in this clock's future.
    pub fn is_vouched_by(self, theirs: TimelineName, lead: i64) -> bool {
        self.is(theirs) && (lead <= LEAD_UNHEEDED_MICROS || !kept("a-voucher-is-not-ahead"))
    }
}

impl Date {
    pub fn made_at(self) -> RingTime {
        RingTime(self.begin_by.0.wrapping_sub(u64::from(self.left_ms) * 1000))
    }

    /// Whether its sender may have had the write applied, under another ID, and forgotten that.
    pub fn is_stale(self, now: RingTime) -> bool {
        self.way_ms_max.is_some_and(|max| now.lead_over(self.made_at()) > i64::from(max) * 1000)
            && kept("a-stale-date-is-refused")
    }
}

impl Break {
    fn implies(self, other: Break) -> bool {
        let [own, theirs] = [self, other].map(|it| it.span.unwrap_or(Span::ALL));
        self.at.lead_over(other.at) >= 0 && own.first <= theirs.first && theirs.last <= own.last
    }
}

impl Timeline {
    pub fn named(name: TimelineName) -> Timeline {
        Timeline { name, breaks: Vec::new() }
    }

    /// Whether the date of a write to `key` means anything by this time. If not, it may be of any age.
    pub fn covers(&self, key: Id, outset: Outset) -> bool {
        let just_after = Break { at: RingTime(outset.time.0.wrapping_add(1)), span: Some(Span::point(key)) };
        self.name.is(outset.timeline) && !self.has(just_after)
    }

    pub fn has(&self, other: Break) -> bool {
        self.breaks.iter().any(|known| known.implies(other))
    }

    pub fn add(&mut self, new: Break) {
        if self.has(new) {
            return;
        }
        self.breaks.retain(|known| !new.implies(*known));
        self.breaks.insert(self.breaks.partition_point(|known| new.at.lead_over(known.at) > 0), new);
        if self.breaks.len() > BREAKS_MAX {
            self.widen_until(self.breaks[1].at);
        }
    }

    /// Makes one break of the whole ring from those up to `time`. That saves room, and voids no fewer writes.
    pub fn widen_until(&mut self, time: RingTime) {
        if let Some(&Break { at, .. }) = self.breaks.iter().rfind(|it| time.lead_over(it.at) >= 0) {
            self.add(Break { at, span: None });
        }
    }

    pub fn learn(&mut self, other: &Timeline) {
        if self.name.is(other.name) && kept("a-break-is-passed-on") {
            other.breaks.iter().for_each(|it| self.add(*it));
        }
    }
}

/// Takes whether each member of a range vouches. Any majority has one that saved the range's latest write.
pub fn is_vouched_for(members: impl ExactSizeIterator<Item = bool>) -> bool {
    let needed = majority(members.len());
    members.filter(|vouches| *vouches).count() >= needed || !kept("most-members-vouch-for-a-time")
}
