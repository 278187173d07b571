//! Keeps the requests in flight in proportion to what the ring has lately finished.
//!
//! Work that waits in the network is sent again when its timer fires, which is how overload feeds on itself.
//! Work that waits here costs nothing, and can still be refused honestly.

use std::collections::VecDeque;
use std::time::Duration;

use crate::local::Local;
use crate::request::{Request, Ticket};
use crate::time::{Time, ms, secs};

/// This many may always be in flight.
const WINDOW_MIN: usize = 256;
/// On one network, and across the internet: how long a period is, and what part of it may be in flight.
const NEAR: (Duration, usize) = (ms(250), 4);
const FAR: (Duration, usize) = (secs(1), 1);
const WAIT_MAX: Duration = secs(1);

#[derive(Clone, Copy, Default)]
struct Period {
    first_ticket: u64,
    in_flight: usize,
    finished: usize,
}

/// A request counts against the window for two periods at most, so a range that is stuck blocks no other.
#[derive(Default)]
pub(super) struct Admission {
    queue: VecDeque<(Ticket, Request, Time)>,
    previous: Period,
    current: Period,
    period_ends: Time,
    next_ticket: u64,
}

pub(super) enum Verdict {
    /// With when it arrived.
    Start(Ticket, Request, Time),
    Refuse(Ticket, Request),
}

impl Admission {
    pub fn enqueue(&mut self, ticket: Ticket, request: Request, now: Time) {
        self.queue.push_back((ticket, request, now));
    }

    pub fn poll(&mut self, local: &mut Local) -> Option<Verdict> {
        let arrived = self.queue.front()?.2;
        let (period, divisor) = if local.cx.links.is_on_one_network() { NEAR } else { FAR };
        if local.cx.now >= self.period_ends {
            self.period_ends = local.cx.now + period;
            self.previous = std::mem::replace(
                &mut self.current,
                Period { first_ticket: self.next_ticket, ..Period::default() },
            );
        }
        let window = WINDOW_MIN + self.previous.finished.max(self.current.finished) / divisor;
        if self.previous.in_flight + self.current.in_flight < window {
            let (ticket, request, arrived) = self.queue.pop_front()?;
            (self.current.in_flight, self.next_ticket) = (self.current.in_flight + 1, ticket.0 + 1);
            return Some(Verdict::Start(ticket, request, arrived));
        }
        local.is_due(self.period_ends);
        let (ticket, request, _) =
            self.queue.pop_front_if(|_| local.is_due(arrived + WAIT_MAX.max(3 * period)))?;
        Some(Verdict::Refuse(ticket, request))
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
