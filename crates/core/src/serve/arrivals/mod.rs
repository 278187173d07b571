//! Tells a long record that is on its way from one that is lost, by the pieces that the transport has so far.
//!
//! A message can't be read until it is whole. So it is known only by its sender, its length and when it began.

#[cfg(test)]
mod tests;

use std::time::Duration;

use super::Env;
use crate::context::inflow::{INFLOW_LEN_MIN, Inflow};
use crate::context::pace::RealTime;
use crate::context::uplink::QUEUE_TIME_MAX;
use crate::types::{Id, Time, ms, secs};

/// How often a request looks at the record that it waits for.
pub(super) const LOOK_INTERVAL: Duration = ms(100);
/// A flow begins too fast and then drains its queue, so its rate means little before this.
pub(super) const MEASURED_AFTER: Duration = secs(1);
/// What a message may have besides its record, such as a roster.
const ENVELOPE_LEN_MAX: usize = 8 << 10;
/// A sender that is silent for this long, beyond the usual timeout, is taken for dead.
const STALL: Duration = ms(500);
/// The transport's reading may be older than the request.
const READING_AGE_MAX: Duration = ms(50);
/// A port gives up at the deadline by a timer of its own, which knows no cause. A refusal comes this much sooner.
const REFUSAL_LEAD: Duration = ms(500);
/// A flow pauses now and then, so it takes up to this many times as long as at its best rate.
const PAUSES: f64 = 1.07;
/// The longest page takes this long at 0.25 Mbit/s.
const PAGE_TIME_MAX: Duration = secs(60);

/// Whether the transport would show a record of that length as it arrives.
pub(super) fn shows(env: &Env, len: usize) -> bool {
    len >= INFLOW_LEN_MIN && env.cx.uplink.inflows.is_some()
}

/// A node's unfinished messages that may hold a record of that length. Zero stands for any length.
pub(super) fn from<'a>(env: &'a Env, sender: Id, len: usize) -> impl Iterator<Item = &'a Inflow> {
    let fits = move |it: &&Inflow| len == 0 || (len..len + ENVELOPE_LEN_MAX).contains(&it.len);
    env.cx.uplink.inflows.iter().flatten().filter(move |it| it.from == sender).filter(fits)
}

/// Whether it began in time to answer a request. No node lets an answer wait long in its queue.
pub(super) fn may_answer(env: &Env, inflow: &Inflow, asked_at: Time) -> bool {
    let since = env.cx.pace.stretch(env.cx.now - asked_at);
    inflow.age <= since + READING_AGE_MAX
        && since <= inflow.age + QUEUE_TIME_MAX + env.cx.links.timeout(inflow.from)
}

pub(super) fn is_moving(env: &Env, inflow: &Inflow) -> bool {
    inflow.silence < STALL + env.cx.links.timeout(inflow.from)
}

/// Whether it has had time to take its share of the line, and is doing so.
pub(super) fn is_steady(inflow: &Inflow) -> bool {
    inflow.silence < STALL && STALL <= inflow.age
}

/// A page that its sender has announced. To ask for it again would only put a second copy behind it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ComingPage {
    from: Id,
    announced_at: Time,
}

impl ComingPage {
    /// Also returns when to look for it first.
    pub fn new(env: &Env, from: Id, len: u32) -> (ComingPage, Time) {
        let due_at = env.cx.now + QUEUE_TIME_MAX + 2 * env.cx.budget.transfer_time(len as usize);
        (ComingPage { from, announced_at: env.cx.now }, due_at)
    }

    /// When to look again, if its sender is bringing a long message. That is the page, or what it waits behind.
    pub fn next_look(self, env: &Env) -> Option<Time> {
        let is_coming = from(env, self.from, 0).any(|it| is_moving(env, it));
        (is_coming && env.cx.now - self.announced_at < PAGE_TIME_MAX).then_some(env.cx.now + QUEUE_TIME_MAX)
    }
}

/// What a request can expect of a record that is arriving.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Outlook {
    /// Until the first of its own copies is whole, if it has any.
    pub time_left: Option<Duration>,
    /// What one copy would take with the line to itself.
    pub time_alone: Duration,
    /// Whether a further source could bring no more speed. Until that is shown, the slow line may be a source's own.
    pub is_fastest: bool,
}

impl Outlook {
    /// The `others` are copies for any request, such as an earlier try. `None` until some copy has been measured.
    pub fn of<'a>(
        env: &Env,
        own: impl Iterator<Item = &'a Inflow>,
        others: impl Iterator<Item = &'a Inflow>,
    ) -> Option<Outlook> {
        let measured = others.filter(|it| it.age >= MEASURED_AFTER && is_moving(env, it));
        let time_alone = measured.map(Inflow::time_alone).min()? + env.cx.links.usual_round_trip();
        Some(Outlook { time_left: own.map(Inflow::time_left).min(), time_alone, is_fastest: false })
    }

    /// Whether its copies may be late. Another would share this node's line with them, so it is not asked for sooner.
    pub fn may_be_late(&self, env: &Env, deadline: RealTime) -> bool {
        self.time_left.is_some_and(|left| env.cx.pace.real_now() + left.mul_f64(PAUSES) > deadline)
    }

    /// Whether to refuse a client now, as it would fare no better with all its `allowed` time and an idle line.
    pub fn is_too_slow(&self, env: &Env, allowed: Duration, deadline: RealTime) -> bool {
        let now = env.cx.pace.real_now();
        self.is_fastest
            && self.time_alone.mul_f64(PAUSES) > allowed
            && now + REFUSAL_LEAD >= deadline
            && self.time_left.is_none_or(|left| now + left > deadline)
    }
}
