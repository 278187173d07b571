//! A request that goes to the key's orderer: a write, a page of a scan, or a get that reads could not settle.
//!
//! Each attempt names one run of one node. A write has another only after that run has refused it, or if both have
//! one birth (`resends.rs`).

mod outcomes;
mod parting;
mod seeking;
mod sending;

use std::time::Duration;

use smallvec::SmallVec;

use super::attempt::Attempt;
use super::resends::Resends;
use super::scans;
use super::target::Target;
use super::timing::Timing;
use crate::context::pace::RealTime;
use crate::context::parcels::Parcel;
use crate::context::ring_clock::Due;
use crate::context::uplink::QUEUE_TIME_MAX;
use crate::serve::Env;
use crate::serve::agenda::Timed;
use crate::serve::arrivals::ComingPage;
use crate::serve::search::Search;
use crate::types::{Answer, Contact, Failure, Gate, Id, Sender, Time, ms};
use crate::wire::{Class, Command};

const RETRY_MAX: Duration = ms(500);
/// A write's way to its orderer is the one hop with no spare, so a short one goes twice, this far apart.
const SPARE_COPY_GAP: Duration = ms(2);
/// With more under way, the client is loading in bulk, and cares more for its uplink than for one write's wait.
const SPARED_WRITES_MAX: usize = 32;
/// The rest is for the members to get the value and sync it.
const UPLINK_SHARE_OF_DEADLINE: f32 = 0.7;
/// A light put may wait in the transport for this part of the time that it has left.
const QUEUE_PARTS: u32 = 6;
/// A put waits this part of its time for room, or for a rate that is unsure to grow, and looks again so often.
const HOLD_PARTS: u32 = 4;
const HOLD_STEP: Duration = ms(50);

#[derive(Clone, Debug)]
pub(super) enum State {
    /// The uplink is too full, or seems too slow, for an attempt.
    Held,
    Seeking {
        /// The node that refused the last attempt. It is not asked again before the next timeout.
        refuser: Option<Id>,
        /// The likely orderer, if it has just answered in person.
        vouched: Option<Sender>,
    },
    /// The orderer may have applied it, so giving up means "outcome unknown".
    Sent(Attempt),
    /// It fails so, unapplied, or else starts afresh, once the attempts that are still open have been refused.
    Settling(Option<Failure>),
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Waiting,
    Done(Answer),
}

/// The forwards under way: the lowest tag, and how many.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub open_from: u64,
    pub open: usize,
}

pub(super) struct Forward {
    /// With this node's boot, the ID of a write that has a birth.
    tag: u64,
    /// Those of all its attempts.
    pub serials: SmallVec<[u64; 2]>,
    pub load: Load,
    id: Id,
    pub command: Command,
    parcel: Option<Parcel>,
    timing: Timing,
    pub deadline: RealTime,
    /// From then on it is refused instead of being held.
    hold_until: RealTime,
    state: State,
    resends: Resends,
    wake_at: Time,
    search: Search,
    /// The timeouts in this state.
    tries: u32,
    canvasses: u32,
    began: Time,
    /// How often an orderer has been too busy.
    deferrals: u32,
    has_had_last_try: bool,
    /// How often one has found fault with its deadline or its birth.
    expiries: u32,
    has_met_holder: bool,
    /// For a scan's latest attempt.
    coming_page: Option<ComingPage>,
    /// The orderer that has been chosen, while a reading of its clock is awaited.
    undated: Option<Target>,
    /// The first timeout, while the spare copy of the write, or of the question for that reading, has yet to go.
    timeout_after_spare: Option<Time>,
}

impl Timed for Forward {
    fn wake_at(&self) -> Time {
        self.wake_at
    }
}

impl Forward {
    pub fn new(env: &Env, tag: u64, mut command: Command, begin_by: Due, deadline: RealTime) -> Forward {
        scans::let_any_member_answer(&mut command);
        let (id, now) = (command.id(), env.cx.pace.real_now());
        let parcel = match &command {
            Command::Write(write) => write.change.value().and_then(|value| Parcel::new(env.cx, id, value)),
            _ => None,
        };
        let timing = Timing::new(env, id, &command, begin_by);
        Forward {
            tag,
            serials: SmallVec::new(),
            load: Load::default(),
            id,
            command,
            parcel,
            timing,
            deadline,
            hold_until: now + (deadline - now) / HOLD_PARTS,
            state: State::Held,
            wake_at: Time::NEVER,
            search: Search::default(),
            tries: 0,
            canvasses: 0,
            began: env.cx.now,
            deferrals: 0,
            has_had_last_try: false,
            expiries: 0,
            has_met_holder: false,
            resends: Resends::default(),
            coming_page: None,
            undated: None,
            timeout_after_spare: None,
        }
    }

    pub fn set_out(&mut self, env: &mut Env) -> Step {
        if self.can_arrive_in_time(env) {
            (self.state, self.began) = (State::Seeking { refuser: None, vouched: None }, env.cx.now);
            return self.seek(env);
        }
        if env.cx.uplink.is_rate_unsure {
            self.hold(env)
        } else {
            self.give_up(env, Failure::Overloaded(Gate::Uplink))
        }
    }

    fn enter(&mut self, state: State) {
        (self.state, self.tries, self.timeout_after_spare, self.undated) = (state, 0, None, None);
        self.coming_page = None;
    }

    fn hold(&mut self, env: &Env) -> Step {
        self.enter(State::Held);
        self.wake_at = env.cx.now + HOLD_STEP;
        if env.cx.pace.real_now() < self.hold_until || self.resends.is_stranded() {
            Step::Waiting
        } else {
            self.give_up(env, Failure::Overloaded(Gate::Uplink))
        }
    }

    /// Whether a light put would soon leave. It is asked as the put is sent, since a burst sets out all at once.
    fn has_room(&self, env: &Env, orderer: &Contact) -> bool {
        let (len, left) = (self.command.len(), self.deadline - env.cx.pace.real_now());
        let message_len = if self.bundled().is_empty() { Parcel::message_len(env.cx, len) } else { len };
        let wait = env.cx.wait_before(orderer, message_len);
        !Parcel::is_light(env.cx, len) || wait <= QUEUE_TIME_MAX.min(left / QUEUE_PARTS)
    }

    /// A long value that would still be on the uplink at its deadline could only end in doubt.
    fn can_arrive_in_time(&self, env: &Env) -> bool {
        let (len, left) = (self.command.len(), self.deadline - env.cx.pace.real_now());
        Parcel::is_light(env.cx, len) || env.cx.uplink.wait_for(len) < left.mul_f32(UPLINK_SHARE_OF_DEADLINE)
    }

    /// When to try again. Once a failover would have ended, the waits grow, or the writes that pile up for a busy key
    /// would keep its orderer from ever catching up.
    fn after(&self, env: &Env, wait: Duration) -> Time {
        let began = match &self.state {
            State::Sent(attempt) => attempt.sent_at,
            _ => self.began,
        };
        let overdue = (env.cx.now - began).saturating_sub(2 * RETRY_MAX);
        let least = if env.ring.is_in_upheaval(env.cx) { overdue.min(4 * RETRY_MAX) } else { Duration::ZERO };
        env.cx.now + wait.max(overdue / 3).max(least)
    }

    fn only_asks(&self, env: &Env) -> bool {
        self.resends.is_stranded() && self.timing.may_only_ask(env)
    }

    fn is_write(&self) -> bool {
        self.command.is_write()
    }

    fn is_called_off(&self) -> bool {
        self.command.writes().any(|write| write.warrant.is_withdrawn())
    }

    pub fn handle_timer(&mut self, env: &mut Env) -> Step {
        if env.cx.pace.real_now() >= self.deadline {
            return Step::Done(Err(self.failure(env)));
        }
        if let Some(timeout_at) = self.timeout_after_spare.take() {
            if self.load.open <= SPARED_WRITES_MAX && env.cx.budget.has_room(Class::Request) {
                match (&self.state, &self.undated) {
                    (State::Sent(attempt), _) => env.cx.send(&attempt.orderer.contact, self.compose(attempt)),
                    (_, Some(orderer)) => {
                        let question = orderer.clock_question(env, self.id);
                        env.cx.send(&orderer.contact, question);
                    }
                    _ => {}
                }
            }
            self.wake_at = timeout_at;
            return Step::Waiting;
        }
        if !env.cx.has_room_or_defers(Class::Request, &mut self.wake_at) {
            return Step::Waiting;
        }
        match &mut self.state {
            State::Held => self.set_out(env),
            State::Seeking { .. } if self.search.is_out_of_reach(env, self.id, self.canvasses) => {
                self.give_up(env, env.why_unavailable(self.id))
            }
            State::Seeking { refuser, .. } => {
                *refuser = refuser.filter(|_| self.tries == 0);
                self.seek(env)
            }
            State::Sent(_) => self.resend(env),
            &mut State::Settling(failure) => {
                for attempt in self.resends.others.iter().filter(|_| !self.is_called_off()) {
                    env.cx.send(&attempt.orderer.contact, self.compose(attempt));
                }
                self.settle(env, failure)
            }
        }
    }
}
