//! What each member has yet to acknowledge, and how its differences are narrowed down.

use std::collections::VecDeque;

use crate::replica::env::Env;
use crate::replica::transfer::Lead;
use crate::types::{Id, Span, Time};
use crate::wire::Contents;

/// A span that differs is compared again in this many parts. Two steps then reach one bucket of a mean range.
const FAN_OUT: u64 = 32;

/// What one member has yet to acknowledge of the current pass.
#[derive(Clone, Debug)]
pub struct Sweeps {
    pub owed: VecDeque<(Span, Means)>,
    pub in_flight: Vec<Flight>,
    pub timeouts: u32,
    pub needed_repair: bool,
    pub pulling: Pulling,
    /// The tag of a pass that the owner's own disk takes once another member has answered.
    pub held_back: Option<u64>,
}

/// A member pulls records for itself at most once in a pass.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pulling {
    NotYet,
    UnderWay,
    Over,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Means {
    Digest,
    /// The member has most records: name them all, and send those that it has said it lacks.
    Names(Vec<Id>),
    /// The member has few records: send them all.
    Copy,
}

#[derive(Clone, Debug)]
pub struct Flight {
    pub span: Span,
    pub means: Means,
    pub tag: u64,
    pub resend_at: Time,
}

impl Sweeps {
    pub fn of(span: Span) -> Sweeps {
        Sweeps {
            owed: [(span, Means::Digest)].into(),
            in_flight: Vec::new(),
            timeouts: 0,
            needed_repair: false,
            pulling: Pulling::NotYet,
            held_back: None,
        }
    }

    pub fn is_done(&self) -> bool {
        self.owed.is_empty() && self.in_flight.is_empty()
    }

    pub fn is_overdue(&self) -> bool {
        // The first few can be a far member's round trip, before any has been measured.
        self.timeouts > 3
    }

    pub fn restrict(&mut self, span: Span) {
        if !self.is_done() {
            *self = Sweeps::of(span);
        }
    }

    pub fn owe_parts(&mut self, span: Span, buckets: u64, means: &Means) {
        for part in span.divide(buckets.min(FAN_OUT)).into_iter().rev() {
            self.owed.push_front((part, means.clone()));
        }
    }

    pub fn requeue_overdue(&mut self, env: &mut Env) {
        let overdue: Vec<_> =
            self.in_flight.extract_if(.., |flight| env.cx.is_due(flight.resend_at)).collect();
        if !overdue.is_empty() {
            self.timeouts += 1;
            self.needed_repair = true;
        }
        overdue.into_iter().for_each(|flight| self.owed.push_front((flight.span, Means::Digest)));
    }

    /// The next sweep that the window and the pacer allow.
    pub fn next(&mut self, env: &mut Env, is_urgent: bool) -> Option<(Span, Means, Contents)> {
        let window = if self.timeouts > 0 { 1 } else { env.cx.config.tuning.sweeps_in_flight_max };
        while self.in_flight.len() < window {
            let summary = env.disk.summary(self.owed.front()?.0)?;
            let (span, means) = self.owed.pop_front()?;
            let buckets = summary.buckets(env.cx.config.tuning.bucket_records_max);
            if means == Means::Digest {
                return Some((span, means, Contents::Digest(summary)));
            } else if buckets > 1 && span.first < span.last {
                self.owe_parts(span, buckets, &means);
            } else if (is_urgent
                || env.pacer.permits(env.cx, if means == Means::Copy { Lead::Copy } else { Lead::Repair }))
                && let Some(records) = env.disk.records(span)
            {
                let (mut named, mut full) = (Vec::new(), Vec::new());
                for (id, _, record) in records {
                    match &means {
                        Means::Names(lacking) if !lacking.contains(&id) => named.push((id, record.version)),
                        _ => full.push(record),
                    }
                }
                return Some((span, means, Contents::Records { named, full }));
            } else {
                self.owed.push_front((span, means));
                break;
            }
        }
        None
    }
}
