//! Keeps the requests in flight in proportion to what the ring has lately finished.
//!
//! Work that waits in the network is sent again when its timer fires, which is how overload feeds on itself.
//! Work that waits here costs nothing, and can still be refused honestly.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::pace::RealTime;
use crate::serve::Env;
use crate::types::{Request, Ticket, Time, ms, secs};

const WINDOW_INITIAL: usize = 256;
const WINDOW_MIN: usize = 32;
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
pub(super) struct Admission {
    queue: VecDeque<(Ticket, Request, RealTime)>,
    previous: Period,
    current: Period,
    period_ends: Time,
    next_ticket: u64,
    /// Across the internet an uplink is the limit, and timeouts show where it lies.
    far_window: usize,
    late_requests_seen: u64,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission {
            queue: VecDeque::new(),
            previous: Period::default(),
            current: Period::default(),
            period_ends: Time(0),
            next_ticket: 0,
            far_window: WINDOW_INITIAL,
            late_requests_seen: 0,
        }
    }
}

pub(super) enum Decision {
    Start,
    Refuse,
}

impl Admission {
    pub fn enqueue(&mut self, ticket: Ticket, request: Request, now: RealTime) {
        self.queue.push_back((ticket, request, now));
    }

    fn begin_period(&mut self, env: &Env, is_near: bool) {
        let late = (env.cx.resends.late_requests - self.late_requests_seen) as usize;
        self.late_requests_seen = env.cx.resends.late_requests;
        if !is_near && late >= WINDOW_MIN / 4 && late > self.current.started / 8 {
            self.far_window = (self.far_window / 2).max(WINDOW_MIN);
        } else if self.current.was_full {
            self.far_window += self.far_window / if late > self.current.started / 50 { 16 } else { 2 };
        }
        self.far_window = self.far_window.min(env.cx.config.requests_max);
        self.period_ends = env.cx.now
            + if is_near { NEAR_PERIOD } else { env.cx.links.stranger_timeout().max(FAR_PERIOD_MIN) };
        let next = Period { first_ticket: self.next_ticket, ..Period::default() };
        self.previous = std::mem::replace(&mut self.current, next);
    }

    pub fn peek(&self) -> Option<&Request> {
        self.queue.front().map(|(_, request, _)| request)
    }

    /// Decides the oldest request, if it can be, and says when it arrived. One that `is_free` is not counted.
    pub fn poll(&mut self, env: &mut Env, is_free: bool) -> Option<(Decision, Ticket, Request, RealTime)> {
        if is_free {
            return self
                .queue
                .pop_front()
                .map(|(ticket, request, arrived)| (Decision::Start, ticket, request, arrived));
        }
        let arrived = self.queue.front()?.2;
        let is_near = env.cx.links.is_on_one_network();
        if env.cx.now >= self.period_ends {
            self.begin_period(env, is_near);
        }
        let near_window = WINDOW_INITIAL + self.previous.finished.max(self.current.finished) / NEAR_PARTS;
        let (window, wait_max) =
            if is_near { (near_window, NEAR_WAIT_MAX) } else { (self.far_window, FAR_WAIT_MAX) };
        if self.previous.in_flight + self.current.in_flight < window {
            let (ticket, request, arrived) = self.queue.pop_front()?;
            self.current.in_flight += 1;
            self.current.started += 1;
            self.next_ticket = ticket.0 + 1;
            return Some((Decision::Start, ticket, request, arrived));
        }
        self.current.was_full = !is_near;
        env.cx.is_due(self.period_ends);
        let (ticket, request, _) = self.queue.pop_front_if(|_| env.cx.has_passed(arrived + wait_max))?;
        Some((Decision::Refuse, ticket, request, arrived))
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
