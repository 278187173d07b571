//! A request that goes to the key's owner: a write, a page of a scan, or a get that reads could not settle.
//!
//! A write is applied at most once. Each attempt names one run of one node, and there is another attempt
//! only after that run has refused it, or its successor has shown the attempt void.

use std::collections::BTreeMap;
use std::time::Duration;

use super::attempt::Attempt;
use super::target::Target;
use crate::context::links::backoff;
use crate::context::pace::RealTime;
use crate::context::parcels::Parcel;
use crate::context::ring_clock::Due;
use crate::context::uplink::QUEUE_TIME_MAX;
use crate::serve::agenda::Timed;
use crate::serve::search::Search;
use crate::serve::{Env, paths};
use crate::types::{
    Answer, Change, Contact, Failure, Features, Fitness, Id, Neighbourhood, Response, Sender, TagRefusal,
    Time, Vote, Write, Written, kept, ms,
};
use crate::wire::{Class, Command, Expiry, Letter, Message, Outcome, Read, Report, Submit, ToOwner};

const RETRY_MAX: Duration = ms(500);
/// A write's way to its owner is the one hop with no spare, so a short one goes twice, this far apart.
const SPARE_COPY_GAP: Duration = ms(2);
/// With more under way, the client is loading in bulk, and cares more for its uplink than for one write's wait.
const SPARED_WRITES_MAX: usize = 32;
const CANVASSES_PER_IDLE_LOOKUP: u32 = 10;
const SHORT_LEN_MAX: usize = 3000;
/// The rest is for the members to get the value and sync it.
const UPLINK_SHARE_OF_DEADLINE: f32 = 0.7;
/// A light put may wait in the transport for this part of the time that it has left.
const QUEUE_PARTS: u32 = 6;
/// A put waits this part of its time for room, or for a rate that is in doubt to grow, and looks again so often.
const HOLD_PARTS: u32 = 4;
const HOLD_STEP: Duration = ms(50);

#[derive(Debug)]
pub(super) enum State {
    /// No attempt is open, and the uplink is too full or seems too slow for one.
    Held,
    /// No attempt is open, so giving up means "not applied".
    Seeking {
        /// The node that refused the last attempt. It is not asked again before the next timeout.
        refuser: Option<Id>,
        /// The likely owner, if it has just answered in person.
        vouched: Option<Sender>,
    },
    /// The owner may have applied it, so giving up means "outcome unknown".
    Sent(Attempt),
    /// The owner will never say. A get is finding out whether the key shows this put's version.
    ReadingBack(Attempt),
    /// The write's condition has failed. That is told only once the owners of its void attempts have refused them.
    Withdrawing(Written),
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Waiting,
    /// An owner has been found. The forward needs a new serial, and then [`Forward::send`].
    Ready(Target, Option<Expiry>),
    ReadBack,
    Done(Answer),
}

/// The serial of the latest attempt, and the lowest that any of this node's forwards still uses.
#[derive(Clone, Copy)]
pub(super) struct Serials {
    pub own: u64,
    pub open_from: u64,
    /// How many forwards are under way.
    pub open: usize,
}

pub(super) struct Forward {
    pub id: Id,
    pub command: Command,
    parcel: Option<Parcel>,
    begin_by: Due,
    pub deadline: RealTime,
    /// From then on it is refused instead of being held.
    hold_until: RealTime,
    pub state: State,
    wake_at: Time,
    search: Search,
    /// The timeouts in this state.
    tries: u32,
    canvasses: u32,
    began: Time,
    /// How often an owner has been too busy.
    deferrals: u32,
    /// How often one has found that it may be late.
    expiries: u32,
    /// It may then need the owner's ballot as well as its name.
    was_refused: bool,
    has_met_holder: bool,
    /// The attempts that were shown void, by their serials. Each is kept until its owner refuses it, as that owner's
    /// disk may have the write, and a recovery bring it back.
    left: BTreeMap<u64, Option<Attempt>>,
    /// The owner that has been chosen, while a reading of its clock is awaited.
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
    pub fn begin(
        env: &mut Env,
        tag: u64,
        command: Command,
        begin_by: Due,
        deadline: RealTime,
    ) -> (Forward, Step) {
        let (id, now) = (command.id(), env.cx.pace.real_now());
        let parcel = match &command {
            Command::Write(Write { change: Change::Put(value), .. }) => Parcel::new(env.cx, id, value),
            _ => None,
        };
        let mut forward = Forward {
            id,
            command,
            parcel,
            begin_by,
            deadline,
            hold_until: now + (deadline - now) / HOLD_PARTS,
            state: State::Held,
            wake_at: Time::NEVER,
            search: Search::default(),
            tries: 0,
            canvasses: 0,
            began: env.cx.now,
            deferrals: 0,
            expiries: 0,
            was_refused: false,
            has_met_holder: false,
            left: BTreeMap::new(),
            undated: None,
            timeout_after_spare: None,
        };
        let step = forward.set_out(env, tag);
        (forward, step)
    }

    fn set_out(&mut self, env: &mut Env, tag: u64) -> Step {
        if self.can_arrive_in_time(env) {
            (self.state, self.began) = (State::Seeking { refuser: None, vouched: None }, env.cx.now);
            return self.seek(env, tag);
        }
        if env.cx.uplink.is_rate_in_doubt { self.hold(env) } else { Step::Done(Err(Failure::Overloaded)) }
    }

    fn hold(&mut self, env: &Env) -> Step {
        (self.state, self.tries, self.timeout_after_spare) = (State::Held, 0, None);
        self.wake_at = env.cx.now + HOLD_STEP;
        if env.cx.pace.real_now() < self.hold_until {
            Step::Waiting
        } else {
            Step::Done(Err(Failure::Overloaded))
        }
    }

    /// Whether a light put would soon leave. It is asked as the put is sent, since a burst sets out all at once.
    fn has_room(&self, env: &Env, owner: &Contact) -> bool {
        let (len, left) = (self.command.len(), self.deadline - env.cx.pace.real_now());
        let wait = env.cx.uplink.wait_before(owner, Parcel::message_len(env.cx, len));
        !Parcel::is_light(env.cx, len) || wait <= QUEUE_TIME_MAX.min(left / QUEUE_PARTS)
    }

    /// A long value that would still be on the uplink at its deadline could only end in doubt.
    fn can_arrive_in_time(&self, env: &Env) -> bool {
        let (len, left) = (self.command.len(), self.deadline - env.cx.pace.real_now());
        Parcel::is_light(env.cx, len) || env.cx.uplink.wait_for(len) < left.mul_f32(UPLINK_SHARE_OF_DEADLINE)
    }

    /// When to try again. Once a failover would have ended, the waits grow, or the writes that pile up for a busy key
    /// would keep its owner from ever catching up.
    fn after(&self, env: &Env, wait: Duration) -> Time {
        let began = match &self.state {
            State::Sent(attempt) => attempt.sent_at,
            _ => self.began,
        };
        env.cx.now + wait.max((env.cx.now - began).saturating_sub(2 * RETRY_MAX) / 3)
    }

    fn is_too_late(&self, env: &Env) -> bool {
        env.cx.ring_clock.left(self.begin_by, env.cx.pace.real_now()).is_zero()
    }

    fn is_write(&self) -> bool {
        matches!(self.command, Command::Write(_))
    }

    /// What the client is told if the forward ends here.
    pub fn failure(&self, env: &Env) -> Failure {
        match self.state {
            State::Sent(_) | State::ReadingBack(_) if self.is_write() => Failure::OutcomeUnknown,
            _ => env.why_unavailable(self.id),
        }
    }

    /// The serials of the attempts that were shown void.
    pub fn left(&self) -> impl Iterator<Item = u64> {
        self.left.keys().copied()
    }

    fn unrefused(&self) -> impl Iterator<Item = (u64, &Attempt)> {
        self.left.iter().filter_map(|(serial, attempt)| Some((*serial, attempt.as_ref()?)))
    }

    /// "Not applied" must hold for ever, so it is not said of a write that may be on some disk.
    pub fn qualify(&self, answer: Answer) -> Answer {
        let is_applied = matches!(answer, Ok(Response::Written(Written { applied: true, .. })));
        if is_applied || self.unrefused().next().is_none() { answer } else { Err(Failure::OutcomeUnknown) }
    }

    fn conclude(&mut self, env: &Env, written: Written) -> Step {
        if written.applied || self.unrefused().next().is_none() {
            return Step::Done(Ok(Response::Written(written)));
        }
        (self.state, self.tries, self.timeout_after_spare) = (State::Withdrawing(written), 0, None);
        self.wake_at = env.cx.now;
        Step::Waiting
    }

    /// Asks for the refusals that are missing, for as long as their owners are heard.
    fn withdraw(&mut self, env: &mut Env, serials: Serials) -> Step {
        if self.unrefused().any(|(_, attempt)| attempt.is_owner_long_silent(env)) {
            return Step::Done(Err(Failure::OutcomeUnknown));
        }
        self.tries += 1;
        for (own, attempt) in self.unrefused() {
            let owner = &attempt.owner;
            let message = self.compose(attempt, Serials { own, ..serials });
            let relay = owner.relay(env, self.id, self.tries).filter(|_| self.tries > 1);
            paths::send_by_relay(env, relay.into_iter(), &owner.contact, message.clone());
            env.cx.send(&owner.contact, message);
        }
        self.wake_at = env.cx.now + backoff(env.cx.links.stranger_timeout(), self.tries / 3).min(RETRY_MAX);
        Step::Waiting
    }

    /// What the owner of an attempt that was left says of it.
    fn handle_late_outcome(&mut self, env: &Env, serial: u64, from: &Sender, outcome: &Outcome) -> Step {
        use Outcome::*;
        let is_refusal =
            matches!(outcome, Refused(_) | Later { .. } | Expired { .. } | NoRoom | TooFewHosts | Tag(_));
        if is_refusal && self.unrefused().any(|(left, attempt)| left == serial && attempt.owner.is(from)) {
            self.left.insert(serial, None);
            if let State::Withdrawing(written) = &self.state {
                return self.conclude(env, written.clone());
            }
        }
        Step::Waiting
    }

    fn choose_owner(&mut self, env: &mut Env) -> Step {
        let State::Seeking { refuser, vouched } = &self.state else { return Step::Waiting };
        let is_untried = |target: &Target| Some(target.id()) != *refuser;
        let stand_in = Target::stand_in(env, self.id).filter(|it| is_untried(it) && it.seems_alive(env));
        let owner = stand_in.or_else(|| Target::likely_owner(env, self.id).filter(is_untried));
        match (owner, vouched) {
            (Some(mut owner), Some(run)) if owner.is(run) => {
                owner.follow(run);
                self.date_for(env, owner)
            }
            (Some(owner), _) if owner.seems_alive(env) => self.date_for(env, owner),
            _ => Step::Waiting,
        }
    }

    /// A write goes to an owner only with a deadline that it is likely to be able to check.
    fn date_for(&mut self, env: &mut Env, owner: Target) -> Step {
        if !self.is_write() {
            return Step::Ready(owner, None);
        }
        let is_tagged = matches!(self.command, Command::Write(Write { tag: Some(_), .. }));
        if is_tagged && !owner.peer.supports(Features::TRAILS) {
            return Step::Done(Err(Failure::Tag(TagRefusal::NoTrails)));
        }
        match owner.expiry(env, self.id, self.begin_by) {
            Some(expiry) => {
                self.undated = None;
                Step::Ready(owner, Some(expiry))
            }
            None => {
                self.undated = Some(owner);
                Step::Waiting
            }
        }
    }

    pub fn awaits_clock_of(&self, run: &Sender) -> bool {
        self.undated.as_ref().is_some_and(|owner| owner.is(run))
    }

    pub fn handle_clock(&mut self, env: &mut Env, from: &Sender) -> Step {
        let Some(mut owner) = self.undated.take() else { return Step::Waiting };
        owner.follow(from);
        self.date_for(env, owner)
    }

    fn seek(&mut self, env: &mut Env, tag: u64) -> Step {
        self.timeout_after_spare = None;
        let step = self.choose_owner(env);
        if step != Step::Waiting {
            return step;
        }
        if let Some(owner) = self.undated.as_ref().filter(|_| self.tries == 0) {
            self.wake_at = self.after(env, paths::timeout(env, owner.id()).min(RETRY_MAX));
            if !paths::is_near(env, owner.id()) {
                self.timeout_after_spare =
                    Some(std::mem::replace(&mut self.wake_at, env.cx.now + SPARE_COPY_GAP));
            }
        } else {
            self.canvass(env, tag, self.tries > 0);
            self.wake_at = self.after(env, backoff(self.search.timeout(env), self.tries / 16).min(RETRY_MAX));
            let likely = Target::likely_owner(env, self.id);
            if let Some(owner) = likely.as_ref().filter(|_| self.tries > 0) {
                let read = Read::of_route(tag, self.id, false);
                paths::send_by_relay(env, self.search.answered(), &owner.contact, read);
            }
            if let Some(owner) = self.undated.as_ref().filter(|_| self.tries > 0) {
                let (relay, question) =
                    (owner.relay(env, self.id, self.tries), owner.clock_question(env, self.id));
                paths::send_by_relay(env, relay.into_iter(), &owner.contact, question);
            }
            // Its reading can come while the members are asked.
            if let Some(owner) = likely.filter(|_| self.is_write()) {
                owner.expiry(env, self.id, self.begin_by);
            }
        }
        self.tries += 1;
        Step::Waiting
    }

    /// Asks the members who the owner is. If it has been silent, that also makes them check on it.
    fn canvass(&mut self, env: &mut Env, tag: u64, owner_silent: bool) {
        let has_hint = self.search.recall(env, self.id);
        self.canvasses += 1;
        // A lookup seldom finds more than a holder can tell, and it goes to the node that is likeliest to be swamped.
        let is_idle = self.has_met_holder || env.ring.weather().is_cut_off();
        let gap = if is_idle { CANVASSES_PER_IDLE_LOOKUP } else { 2 };
        if (!has_hint && !self.has_met_holder || self.canvasses.is_multiple_of(gap))
            && self.search.may_dig(env.cx.now)
        {
            self.search.look_up(env, tag, self.id);
        }
        let owner = match &self.state {
            State::Sent(attempt) => Some(attempt.owner.boot),
            _ if self.was_refused => None,
            _ => Target::likely_owner(env, self.id).map(|owner| owner.boot),
        };
        self.search.canvass(env, Read { owner, ..Read::of_route(tag, self.id, owner_silent) }, |_| true);
    }

    fn canvass_the_rest(&mut self, env: &mut Env, tag: u64) {
        self.search.canvass(env, Read::of_route(tag, self.id, false), |member| member.is_unasked());
    }

    /// Begins an attempt, unless it is too late to.
    pub fn send(&mut self, env: &mut Env, attempt: Attempt, serials: Serials) -> Step {
        if self.is_too_late(env) {
            // If the owner was soon found, its time went before it came here.
            let was_prompt = env.cx.now - self.began < RETRY_MAX || self.expiries > 2;
            return Step::Done(Err(if was_prompt { Failure::Overdue } else { self.failure(env) }));
        }
        if !self.has_room(env, &attempt.owner.contact) {
            return self.hold(env);
        }
        (self.state, self.tries, self.timeout_after_spare) = (State::Sent(attempt), 0, None);
        self.submit(env, serials);
        let wants_spare = self.is_write() && self.submit_len() <= SHORT_LEN_MAX;
        if let State::Sent(attempt) = &self.state
            && wants_spare
            && !paths::is_near(env, attempt.owner.id())
        {
            self.timeout_after_spare = Some(self.wake_at);
            self.wake_at = env.cx.now + SPARE_COPY_GAP;
        }
        Step::Waiting
    }

    /// What each copy of the request weighs.
    fn submit_len(&self) -> usize {
        match (&self.state, &self.parcel) {
            (State::Sent(_), Some(parcel)) => self.command.len() - parcel.len(),
            _ => self.command.len(),
        }
    }

    fn compose(&self, attempt: &Attempt, serials: Serials) -> Message {
        let mut submit = Submit {
            serial: serials.own,
            open_from: serials.open_from,
            owner: (attempt.owner.boot, attempt.owner.peer.incarnation),
            command: self.command.clone(),
            postmark: Some(attempt.postmark),
            expiry: attempt.expiry,
        };
        // A slow line may never carry the value, and so its node never refuse it.
        let is_unwanted = self.parcel.is_some() && self.tries > 0 || self.left.contains_key(&serials.own);
        if is_unwanted && attempt.may_be_withdrawn() {
            submit.command = Command::Get(self.id);
            return ToOwner::Withdraw(submit).into();
        }
        Parcel::wrap(self.parcel.as_ref(), Letter::Submit(submit))
    }

    fn submit(&mut self, env: &mut Env, serials: Serials) {
        let State::Sent(attempt) = &mut self.state else { return };
        attempt.resent_at = env.cx.now;
        let State::Sent(attempt) = &self.state else { return };
        let (owner, submit) = (&attempt.owner, self.compose(attempt, serials));
        if self.tries == 0 {
            env.cx.send_value(&owner.contact, self.submit_len(), submit);
        } else {
            // The transport may be trying for nothing, which a short question finds out as well as a long copy would.
            // But it may be busy with other writes, and only a copy has the owner repeat an answer that was lost.
            let is_on_its_way = self.submit_len() > SHORT_LEN_MAX
                && (self.tries % 2 == 1
                    || env.cx.uplink.wait_before(&owner.contact, self.submit_len()) > QUEUE_TIME_MAX)
                && env.cx.uplink.is_sending_to(owner.id())
                && env.cx.links.detour(owner.id(), env.cx.now).is_none();
            let message =
                if is_on_its_way { Read::of_route(serials.own, self.id, false).into() } else { submit };
            paths::send_by_relay(
                env,
                owner.relay(env, self.id, self.tries).into_iter(),
                &owner.contact,
                message.clone(),
            );
            env.cx.send(&owner.contact, message);
        }
        let transfer = match &self.parcel {
            Some(parcel) => parcel.spread(env.cx, &owner.with_fellows(env, self.id)),
            None => env.cx.time_to_send(self.command.len(), env.cx.config.replicas.into()),
        };
        let timeout = env.cx.links.write_timeout(owner.id());
        self.wake_at =
            self.after(env, backoff(timeout, self.tries / 3).min(RETRY_MAX.max(timeout))) + transfer;
    }

    /// A quorum of receipts is as good as the owner's word, and comes half a round trip sooner.
    pub fn handle_receipt(&mut self, env: &Env, size: u8, vote: Vote, written: Written) -> Step {
        let (State::Sent(attempt) | State::ReadingBack(attempt)) = &mut self.state else {
            return Step::Waiting;
        };
        attempt.receipts.add(vote);
        if attempt.receipts.is_quorum(size) || !kept("receipts-need-a-quorum") {
            self.conclude(env, written)
        } else {
            Step::Waiting
        }
    }

    pub fn handle_outcome(&mut self, env: &mut Env, tag: u64, from: &Sender, outcome: Outcome) -> Step {
        if self.left.contains_key(&tag) {
            return self.handle_late_outcome(env, tag, from, &outcome);
        }
        let is_write = self.is_write();
        let (State::Sent(attempt) | State::ReadingBack(attempt)) = &self.state else { return Step::Waiting };
        // Another run of that node can't know what the one that was asked has done with a write.
        let is_from_another_run = attempt.owner.id() == from.id() && !attempt.owner.is(from);
        match outcome {
            _ if attempt.owner.id() != from.id() => Step::Waiting,
            _ if is_from_another_run && is_write => self.abandon(env, tag),
            Outcome::Written(written) => self.conclude(env, written),
            Outcome::Page(page) if matches!(self.command, Command::Scan { .. }) => {
                Step::Done(Ok(Response::Page(page)))
            }
            Outcome::Page(_) => Step::Waiting,
            Outcome::PageComing { .. } if is_write => Step::Waiting,
            Outcome::Later { wait_ms } => {
                // A timeout that has not been measured since the owner's line mended says less than this refusal.
                let as_seen = 2 * (env.cx.now - attempt.sent_at) + env.cx.links.stranger_timeout();
                let timeout = env.cx.links.write_timeout(from.id()).min(as_seen);
                (self.state, self.tries) = (State::Seeking { refuser: None, vouched: Some(*from) }, 0);
                // Each refusal doubles the wait, so a crowd thins out to what the owner can take.
                let wait = env.cx.jitter(backoff(ms(wait_ms.into()), self.deferrals * u32::from(is_write)));
                let wait = wait.max(ms(wait_ms.into()));
                self.timeout_after_spare = None;
                (self.wake_at, self.deferrals) = (env.cx.now + wait, self.deferrals + 1);
                let is_hopeless = env.cx.pace.real_now() + wait + 2 * timeout >= self.deadline;
                if is_hopeless { Step::Done(Err(Failure::Overloaded)) } else { Step::Waiting }
            }
            Outcome::PageComing { len } => {
                self.wake_at = env.cx.now + 2 * RETRY_MAX + 2 * env.cx.budget.transfer_time(len as usize);
                Step::Waiting
            }
            Outcome::NoRoom => Step::Done(Err(Failure::NoRoom)),
            Outcome::TooFewHosts => Step::Done(Err(Failure::TooFewHosts)),
            Outcome::Tag(refusal) => Step::Done(Err(Failure::Tag(refusal))),
            Outcome::Lost => self.abandon(env, tag),
            Outcome::Refused(route) => {
                route.iter().for_each(|route| env.hints.learn(route, env.cx.now));
                self.start_over(env, tag, None)
            }
            Outcome::Expired { .. } => {
                let owner = attempt.owner.clone();
                (self.state, self.tries) = (State::Seeking { refuser: None, vouched: Some(*from) }, 0);
                (self.expiries, env.cx.ring_clock.wants_check) = (self.expiries + 1, true);
                if self.expiries == 1 || self.is_too_late(env) {
                    return self.date_for(env, owner);
                }
                // A new reading was no help, so one of the two ring clocks has to be put right first.
                let wait = backoff(HOLD_STEP, self.expiries - 2).min(RETRY_MAX);
                (self.wake_at, self.timeout_after_spare) = (env.cx.now + wait, None);
                Step::Waiting
            }
        }
    }

    /// The attempt has had no effect, and never will.
    fn start_over(&mut self, env: &mut Env, tag: u64, vouched: Option<Sender>) -> Step {
        let (State::Sent(attempt) | State::ReadingBack(attempt)) = &self.state else { return Step::Waiting };
        env.cx.counters.redirected_writes += 1;
        self.was_refused = true;
        // An owner that has won its span back wants its new ballot named, and may be asked again at once.
        let has_new_ballot = Target::likely_owner(env, self.id)
            .is_some_and(|owner| owner.boot == attempt.owner.boot && owner.ballot > attempt.postmark.ballot);
        let refuser = (!has_new_ballot).then(|| attempt.owner.id());
        (self.state, self.tries) = (State::Seeking { refuser, vouched }, 0);
        self.seek(env, tag)
    }

    /// No answer will come from the owner. What only reads can go to another. A put is done if the key shows
    /// its version, and of any other write nothing can be told.
    fn abandon(&mut self, env: &mut Env, tag: u64) -> Step {
        let Command::Write(write) = &self.command else { return self.start_over(env, tag, None) };
        if write.wants_previous || write.change == Change::Delete {
            return Step::Done(Err(Failure::OutcomeUnknown));
        }
        let State::Sent(attempt) = &self.state else { return Step::Waiting };
        (self.state, self.wake_at) = (State::ReadingBack(attempt.clone()), Time::NEVER);
        Step::ReadBack
    }

    /// Each attempt has a new serial, and a lookup may outlast several.
    pub fn awaits_lookup(&self, tag: u64) -> bool {
        self.search.lookup == Some(tag)
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) -> Step {
        self.search.add_found(env, found);
        // The successor has just answered in person, and is most likely the owner.
        if let Some(successor) = found.as_ref().and_then(|around| around.successors.first())
            && successor.fitness() == Fitness::Good
            && let State::Seeking { refuser: None, .. } = self.state
            && env.likely_route(self.id).is_none()
        {
            return self.date_for(env, Target::of(successor));
        }
        self.canvass_the_rest(env, tag);
        Step::Waiting
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) -> Step {
        self.search.note_answer(env, from);
        self.has_met_holder |= report.state.is_some();
        if let Some(route) = report.route.as_ref().filter(|route| route.roster.is_well_formed()) {
            self.search.add_route(env, route);
            self.canvass_the_rest(env, report.tag);
        }
        match &mut self.state {
            State::Seeking { vouched, .. } => {
                if Target::likely_owner(env, self.id).is_some_and(|owner| owner.id() == from.id()) {
                    *vouched = Some(*from);
                }
                self.choose_owner(env)
            }
            State::Sent(attempt) => {
                if !attempt.handle_report(env, from, report) {
                    return Step::Waiting;
                }
                if matches!(self.command, Command::Write(_)) {
                    self.left.insert(report.tag, Some(attempt.clone()));
                }
                self.start_over(env, report.tag, Some(*from))
            }
            State::Held | State::ReadingBack(_) | State::Withdrawing(_) => Step::Waiting,
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env, serials: Serials) -> Step {
        if env.cx.pace.real_now() >= self.deadline {
            return Step::Done(Err(self.failure(env)));
        }
        if let Some(timeout_at) = self.timeout_after_spare.take() {
            if serials.open <= SPARED_WRITES_MAX && env.cx.budget.has_room(Class::Request) {
                match (&self.state, &self.undated) {
                    (State::Sent(attempt), _) => {
                        env.cx.send(&attempt.owner.contact, self.compose(attempt, serials))
                    }
                    (_, Some(owner)) => {
                        let question = owner.clock_question(env, self.id);
                        env.cx.send(&owner.contact, question);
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
            State::Held => self.set_out(env, serials.own),
            State::Seeking { .. } if self.search.is_out_of_reach(env, self.canvasses) => {
                Step::Done(Err(self.failure(env)))
            }
            State::Seeking { refuser, .. } => {
                *refuser = refuser.filter(|_| self.tries == 0);
                self.seek(env, serials.own)
            }
            State::Sent(_) => self.resend(env, serials),
            State::ReadingBack(_) => Step::Waiting,
            State::Withdrawing(_) => self.withdraw(env, serials),
        }
    }

    fn resend(&mut self, env: &mut Env, serials: Serials) -> Step {
        let State::Sent(attempt) = &self.state else { return Step::Waiting };
        if self.tries > 2 && attempt.is_deserted(env) {
            env.ring.suspect(env.cx, &attempt.owner.peer);
            if !self.is_write() || attempt.is_past_hope(env) {
                if !kept("no-second-owner-after-silence") {
                    return self.start_over(env, serials.own, None);
                }
                return self.abandon(env, serials.own);
            }
        }
        let is_silent = attempt.heard_at(env) <= attempt.resent_at;
        if is_silent && !env.cx.is_me(&attempt.owner.peer) {
            env.cx.links.note_unanswered(attempt.owner.id(), env.cx.now);
        }
        self.tries += 1;
        // An owner that is heard from may be deaf, but is likelier to be overloaded, and to need no canvass on top.
        if is_silent || self.tries.is_multiple_of(2) {
            self.canvass(env, serials.own, true);
        }
        self.submit(env, serials);
        Step::Waiting
    }
}
