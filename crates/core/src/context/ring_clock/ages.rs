//! The readings by which [states are aged](crate::rules::ages), and passed on.

use std::time::Duration;

use super::{RingClock, TOLERANCE};
use crate::context::Context;
use crate::rules::ages::{Now, Since};
use crate::rules::lateness::LEAD_UNHEEDED_MICROS;
use crate::types::{Contact, Record, kept, ms};
use crate::wire::{AsOf, Content, Glimpse, Peek, RingTime};

impl RingClock {
    /// A clock that leaves its own time can't tell what its peers have missed, as they may all have been frozen.
    /// But a state that is vouched after the step hides no earlier freeze.
    pub(super) fn forget_ages(&mut self, from: RingTime, by: i64) {
        let is_unfounded = by < 0 || !self.is_set || self.ages_from.is_some();
        if is_unfounded && by.saturating_abs() > LEAD_UNHEEDED_MICROS {
            let later = RingTime(from.0.wrapping_add_signed(by.max(0)));
            self.ages_from = Some(self.ages_from.map_or(later, |it| it.or_later(later)));
        }
    }
}

impl Context {
    /// The age that this node's own client is told, if that is known and within `max_age`.
    pub fn age_for_client(&self, since: Since, max_age: Duration, now: Now) -> Option<Duration> {
        let is_unknown = self.ring_clock.ages_from.is_some_and(|it| it.lead_over(since.as_of.time) > 0);
        since.age_within(max_age, now).filter(|_| !is_unknown || !kept("a-step-leaves-old-ages-unknown"))
    }

    /// The earliest that the ring's time can be, if this node is sure of it.
    pub fn earliest_time(&self) -> Option<AsOf> {
        let (now, clock) = (self.pace.real_now(), &self.ring_clock);
        let time = RingTime(clock.at(now).0.wrapping_sub(clock.sure_error(now)?.as_micros() as u64));
        Some(AsOf { time, timeline: clock.name()? })
    }

    /// A node that is cut off is never sure of the ring's time, and its steady clock must do. A later time that any peer
    /// has shown counts until a poll has settled the matter.
    pub fn both_clocks(&mut self) -> Option<Now> {
        let (now, clock) = (self.pace.real_now(), &mut self.ring_clock);
        let timeline = clock.name().filter(|_| clock.is_learned())?;
        let latest = clock.latest(now);
        let unsettled = clock.later_postmark.filter(|(_, heard_at)| *heard_at >= clock.checked_at);
        let lead = unsettled.map_or(0, |(postmark, heard_at)| postmark.micros_after(clock.latest(heard_at)));
        clock.wants_check |= lead > 0;
        let error = clock.sure_error(now).unwrap_or(TOLERANCE).as_micros() as u64;
        let time = RingTime(latest.0.wrapping_add(lead + error));
        Some(Now { ring: AsOf { time, timeline }, steady_micros: now.as_micros() as i64 })
    }

    /// What a member or a hub says of a state that it holds. `None` if that is too old.
    pub fn answer_peek(
        &mut self,
        to: &Contact,
        peek: &Peek,
        (since, now): (Since, Now),
        record: Option<Record>,
    ) -> Option<Glimpse> {
        since.age_within(ms(peek.max_age_ms.into()), now)?;
        let elapsed_ms = since.elapsed(now)?.as_micros().div_ceil(1000) as u32;
        let content = record
            .as_ref()
            .map_or(Content::Absent, |it| Content::Present { version: it.version, len: it.len() as u32 });
        let record = record.filter(|it| {
            Some(it.version) != peek.have
                && it.len() <= peek.len_max as usize
                && self.has_room_for_value(to, it.len())
        });
        record.iter().for_each(|it| self.note_value(to, it.len()));
        Some(Glimpse::Vouched { as_of: since.as_of, elapsed_ms, content, record })
    }
}
