//! Bringing each member into step: compare digests, narrow down what differs, and send it at a capped rate.
//!
//! Nothing here is kept on disk. After an interruption, the parts already sent match by digest.

use std::collections::VecDeque;
use std::time::Duration;

use super::claim::Claim;
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Id, Record, Sender, Span, Time, ms, secs};
use crate::wire::{Contents, Reply, Sweep, ToMember};

const IN_FLIGHT_MAX: usize = 16;
/// How long records may take to arrive, behind others on a slow uplink.
const RECORDS_TIMEOUT: Duration = secs(5);
/// How soon a pass follows a write, to remove tombstones and mend what was lost on the way.
pub(super) const PASS_AFTER_WRITE: Duration = secs(5);
/// A repair leaves many floors. The next pass makes them one again.
const PASS_AFTER_REPAIR: Duration = secs(1);
const PASS_WHEN_IDLE: Duration = secs(300);

/// What one member has yet to acknowledge of the current pass.
#[derive(Clone, Debug)]
pub(super) struct Sweeps {
    owed: VecDeque<(Span, Means)>,
    in_flight: Vec<Flight>,
    timeouts: u32,
    needed_repair: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Means {
    Digest,
    /// The member has most records: name them all, and send those that it has said it lacks.
    Names(Vec<Id>),
    /// The member has few records: send them all.
    Copy,
}

#[derive(Clone, Debug)]
struct Flight {
    span: Span,
    means: Means,
    tag: u64,
    resend_at: Time,
}

/// Spaces out the records that a node copies to others.
#[derive(Default)]
pub(super) struct Pacer {
    /// When all that has been sent would have left at the capped rate.
    clear_at: Time,
}

impl Pacer {
    /// Small repairs may run further ahead than copies, so that a long copy doesn't hold them up.
    fn permits(&self, env: &mut Env, means: &Means) -> bool {
        let lead = if *means == Means::Copy { ms(30) } else { secs(1) };
        env.cx.is_due(Time(self.clear_at.0.saturating_sub(lead.as_micros() as u64)))
    }

    fn charge(&mut self, env: &Env, len: usize) {
        if let Some(rate) = env.cx.config.copy_rate {
            self.clear_at =
                self.clear_at.max(env.cx.now) + Duration::from_micros(len as u64 * 1_000_000 / rate.max(1));
        }
    }
}

impl Sweeps {
    pub fn of(span: Span) -> Sweeps {
        Sweeps {
            owed: [(span, Means::Digest)].into(),
            in_flight: Vec::new(),
            timeouts: 0,
            needed_repair: false,
        }
    }

    pub fn is_done(&self) -> bool {
        self.owed.is_empty() && self.in_flight.is_empty()
    }

    pub fn restrict(&mut self, span: Span) {
        if !self.is_done() {
            *self = Sweeps::of(span);
        }
    }

    fn owe_parts(&mut self, span: Span, buckets: u64, means: &Means) {
        for part in span.divide(buckets.min(16)).into_iter().rev() {
            self.owed.push_front((part, means.clone()));
        }
    }

    fn requeue_overdue(&mut self, env: &mut Env) {
        let overdue: Vec<_> =
            self.in_flight.extract_if(.., |flight| env.cx.is_due(flight.resend_at)).collect();
        if !overdue.is_empty() {
            self.timeouts += 1;
            self.needed_repair = true;
        }
        overdue.into_iter().for_each(|flight| self.owed.push_front((flight.span, Means::Digest)));
    }

    /// The next sweep that the window and the pacer allow.
    fn next(&mut self, env: &mut Env, pacer: &Pacer, is_urgent: bool) -> Option<(Span, Means, Contents)> {
        let window = if self.timeouts > 0 { 1 } else { IN_FLIGHT_MAX };
        while self.in_flight.len() < window {
            let (span, means) = self.owed.pop_front()?;
            let summary = env.disk.summary(span);
            let buckets = summary.buckets(env.cx.config.tuning.bucket_records_max);
            if means == Means::Digest {
                return Some((span, means, Contents::Digest(summary)));
            } else if buckets > 1 && span.first < span.last {
                self.owe_parts(span, buckets, &means);
            } else if is_urgent || pacer.permits(env, &means) {
                let (mut named, mut full) = (Vec::new(), Vec::new());
                for (id, _, record) in env.disk.records(span) {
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

impl Claim {
    /// Sweeps the whole span at every member that is not busy with an earlier pass.
    fn begin_pass(&mut self) {
        self.pass_at = Time::NEVER;
        for follower in self.followers.iter_mut().filter(|follower| follower.sweeps.is_done()) {
            follower.sweeps = Sweeps::of(self.span);
        }
    }

    pub fn pursue_sweeps(&mut self, env: &mut Env, pacer: &mut Pacer) {
        if self.pass_at <= env.cx.now && self.seal.is_none() {
            self.begin_pass();
        }
        self.pass_at = self.pass_at.min(env.cx.now + PASS_WHEN_IDLE);
        // No write comes between these sweeps, so they share a stamp, and members' floors come out equal.
        let tag = env.cx.next_serial();
        let seal = self.seal.as_ref().map(|seal| seal.next.clone());
        // Requests wait on a seal, so only it may outrun the cap, and only to members that were in step.
        for index in 0..self.followers.len() {
            let is_urgent = seal.is_some() && self.followers[index].in_step;
            self.followers[index].sweeps.requeue_overdue(env);
            while let Some((span, means, contents)) = self.followers[index].sweeps.next(env, pacer, is_urgent)
            {
                let mark = Some(env.marks.own_mark(env.cx.mark()));
                let sweep = Sweep { order: self.order(span, tag), contents, seal: seal.clone(), mark };
                let follower = &mut self.followers[index];
                let to = follower.peer.contact;
                let mut timeout = backoff(env.cx.links.timeout(to.id()) + ms(25), follower.sweeps.timeouts);
                if env.cx.is_me(&follower.peer) {
                    // At once, before a later write changes the digest.
                    member::sweep(env, &to, sweep);
                    timeout = RECORDS_TIMEOUT;
                } else if let Contents::Records { full, .. } = &sweep.contents {
                    env.cx.counters.copied_bytes_sent += full.iter().map(Record::len).sum::<usize>() as u64;
                    pacer.charge(env, crate::types::codec::encoded_len(&sweep));
                    if means == Means::Copy && !is_urgent {
                        timeout += RECORDS_TIMEOUT;
                        env.cx.send_bulk(&to, ToMember::Sweep(sweep));
                    } else {
                        timeout = 2 * timeout
                            + crate::context::links::Links::transfer_time(full.iter().map(Record::len).sum());
                        env.cx.send(&to, ToMember::Sweep(sweep));
                    }
                } else {
                    env.cx.send(&to, ToMember::Sweep(sweep));
                }
                follower.sweeps.in_flight.push(Flight {
                    span,
                    means,
                    tag,
                    resend_at: env.cx.wake_after(timeout),
                });
            }
        }
    }

    pub fn handle_swept(&mut self, env: &mut Env, from: &Sender, (at, tag): (Id, u64), reply: Reply) {
        let Some(follower) = self.follower_mut(from.id()) else { return };
        if follower.peer.boot != from.boot {
            return self.beat.hasten(env);
        }
        let sweeps = &mut follower.sweeps;
        let is_answered = |flight: &mut Flight| (flight.span.first, flight.tag) == (at, tag);
        let Some(Flight { span, means, .. }) = sweeps.in_flight.extract_if(.., is_answered).next() else {
            return;
        };
        sweeps.timeouts = 0;
        sweeps.needed_repair |= !matches!(reply, Reply::Swept(_));
        match reply {
            Reply::Differs(theirs) => {
                let (own, records_max) = (env.disk.summary(span), env.cx.config.tuning.bucket_records_max);
                let buckets = own.buckets(records_max).max(theirs.buckets(records_max));
                if theirs.count <= own.count / 8 && own.count > 0 {
                    sweeps.owed.push_front((span, Means::Copy));
                } else if buckets > 1 && span.first < span.last {
                    sweeps.owe_parts(span, buckets, &Means::Digest);
                } else {
                    sweeps.owed.push_front((span, Means::Names(Vec::new())));
                }
            }
            // Lacking twice, the member is chasing writes; sending everything ends that.
            Reply::Lacks(_) if means != Means::Names(Vec::new()) => {
                sweeps.owed.push_front((span, Means::Copy))
            }
            Reply::Lacks(ids) => sweeps.owed.push_front((span, Means::Names(ids))),
            _ if sweeps.is_done() => {
                follower.in_step = true;
                if follower.sweeps.needed_repair {
                    self.pass_at = self.pass_at.min(env.cx.now + PASS_AFTER_REPAIR);
                }
            }
            _ => {}
        }
    }
}
