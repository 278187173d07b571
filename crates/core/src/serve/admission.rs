//! Keeps the requests in flight in proportion to what the ring has lately finished.
//!
//! Work that waits in the network is sent again when its timer fires, which is how overload feeds on itself.
//! Work that waits here costs nothing, and can still be refused honestly.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::pace::RealTime;
use crate::serve::Env;
use crate::types::{Change, Failure, Request, Ticket, Time, Write, ms, secs};

/// On one network the processor is the limit, and the window is this part of what a period finishes.
const NEAR_PERIOD: Duration = ms(250);
const NEAR_PARTS: usize = 4;
const NEAR_WAIT_MAX: Duration = secs(1);
const FAR_PERIOD_MIN: Duration = ms(100);
const FAR_WAIT_MAX: Duration = secs(3);

#[derive(Clone, Copy, Default)]
struct Period {
    first_ticket: u64,
    in_flight: usize,
    started: usize,
    finished: usize,
    /// Whether a request had to wait.
    was_full: bool,
}

/// A request counts against the window for two periods at most, so a range that is stuck blocks no other.
#[derive(Default)]
pub(super) struct Admission {
    queue: VecDeque<Queued>,
    /// The bytes of the queue's values.
    pub held_len: usize,
    previous: Period,
    current: Period,
    period_ends: Time,
    next_ticket: u64,
    /// Across the internet an uplink is the limit, and timeouts show where it lies.
    far_window: Option<usize>,
    late_requests_seen: u64,
}

pub(super) enum Decision {
    Start,
    Refuse(Failure),
}

pub(super) struct Queued {
    pub ticket: Ticket,
    pub request: Request,
    pub arrived: RealTime,
    pub deadline: RealTime,
}

pub(super) fn value_len(request: &Request) -> usize {
    match request {
        Request::Write(Write { change: Change::Put(value), .. }) => value.len(),
        _ => 0,
    }
}

impl Admission {
    pub fn enqueue(&mut self, queued: Queued) {
        self.held_len += value_len(&queued.request);
        self.queue.push_back(queued);
    }

    fn pop(&mut self, decision: Decision) -> Option<(Decision, Queued)> {
        let queued = self.queue.pop_front()?;
        self.held_len -= value_len(&queued.request);
        Some((decision, queued))
    }

    /// Drops the requests whose deadlines have passed, wherever they are in the queue.
    pub fn expire(&mut self, env: &mut Env) -> Vec<Ticket> {
        let mut expired = Vec::new();
        self.queue.retain(|queued| {
            let is_late = env.cx.has_passed(queued.deadline);
            if is_late {
                self.held_len -= value_len(&queued.request);
                expired.push(queued.ticket);
            }
            !is_late
        });
        expired
    }

    fn begin_period(&mut self, env: &Env, is_near: bool) {
        let late = (env.cx.resends.late_requests - self.late_requests_seen) as usize;
        self.late_requests_seen = env.cx.resends.late_requests;
        let initial = env.cx.config.tuning.admission_window;
        let (mut window, window_min) = (self.far_window.unwrap_or(initial), initial.div_ceil(8));
        if !is_near && late > 0 && late >= window_min / 4 && late > self.current.started / 8 {
            window = (window / 2).max(window_min);
        } else if self.current.was_full {
            window += window.div_ceil(if late > self.current.started / 50 { 16 } else { 2 });
        }
        self.far_window = Some(window.min(env.cx.config.requests_max));
        self.period_ends = env.cx.now
            + if is_near { NEAR_PERIOD } else { env.cx.links.stranger_timeout().max(FAR_PERIOD_MIN) };
        let next = Period { first_ticket: self.next_ticket, ..Period::default() };
        self.previous = std::mem::replace(&mut self.current, next);
    }

    pub fn peek(&self) -> Option<&Request> {
        self.queue.front().map(|queued| &queued.request)
    }

    /// Decides the oldest request, if it can be. One that `is_free` is not counted against the window.
    pub fn poll(&mut self, env: &mut Env, is_free: bool) -> Option<(Decision, Queued)> {
        let &Queued { ticket, arrived, deadline, .. } = self.queue.front()?;
        if env.cx.pace.real_now() >= deadline {
            return self.pop(Decision::Refuse(Failure::Unavailable));
        } else if is_free {
            return self.pop(Decision::Start);
        }
        let is_near = env.cx.links.is_on_one_network();
        if env.cx.now >= self.period_ends {
            self.begin_period(env, is_near);
        }
        let initial = env.cx.config.tuning.admission_window;
        let (window, wait_max) = match is_near {
            true => (initial + self.previous.finished.max(self.current.finished) / NEAR_PARTS, NEAR_WAIT_MAX),
            false => (self.far_window.unwrap_or(initial), FAR_WAIT_MAX),
        };
        if self.previous.in_flight + self.current.in_flight < window {
            self.current.in_flight += 1;
            self.current.started += 1;
            self.next_ticket = ticket.0 + 1;
            return self.pop(Decision::Start);
        }
        self.current.was_full = !is_near;
        env.cx.is_due(self.period_ends);
        if env.cx.has_passed(arrived + wait_max) {
            self.pop(Decision::Refuse(Failure::Overloaded))
        } else {
            None
        }
    }

    pub fn note_finished(&mut self, ticket: Ticket) {
        self.current.finished += 1;
        if let Some(period) =
            [&mut self.current, &mut self.previous].into_iter().find(|period| ticket.0 >= period.first_ticket)
        {
            period.in_flight -= 1;
        }
    }
}
