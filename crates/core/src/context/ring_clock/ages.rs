//! The readings by which [states are aged](crate::rules::ages), and passed on.

use std::time::Duration;

use super::TOLERANCE;
use crate::context::Context;
use crate::rules::ages::{Now, Since};
use crate::rules::lateness::LEAD_UNHEEDED_MICROS;
use crate::types::{Contact, Record, kept, ms};
use crate::wire::{AsOf, Content, Glimpse, Peek, RingTime};

/// The time that a clock has left for its peers' earlier one. They may all have been frozen, so it still ages old states.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OwnTime {
    /// What it showed at its last long step back. No state from then on can have been frozen before that.
    left_at: Option<RingTime>,
    lead_micros: u64,
}

impl OwnTime {
    pub fn note_step(&mut self, from: RingTime, by: i64) {
        if by < -LEAD_UNHEEDED_MICROS {
            self.left_at = Some(RingTime(from.0.wrapping_add(self.lead_micros)));
        }
        if self.left_at.is_some() {
            self.lead_micros = self.lead_micros.saturating_add_signed(by.saturating_neg());
        }
    }

    fn lead_for(self, as_of: RingTime) -> u64 {
        let is_older = self.left_at.is_some_and(|it| it.lead_over(as_of) > 0);
        if is_older && kept("a-step-back-makes-no-state-younger") { self.lead_micros } else { 0 }
    }
}

impl Context {
    /// The age that this node's own client is told, if that is within `max_age`.
    pub fn age_for_client(&self, since: Since, max_age: Duration, mut now: Now) -> Option<Duration> {
        now.ring.time.0 = now.ring.time.0.wrapping_add(self.ring_clock.own_time.lead_for(since.as_of.time));
        since.age_within(max_age, now)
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
