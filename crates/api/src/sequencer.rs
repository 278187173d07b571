//! Runs one client's gets and writes: many keys at once, and each key's in the order given.
//!
//! Each key has a lane of steps. A write runs alone, at the head of its lane. Gets overlap, and one
//! that may have overtaken the get before it is made again, unless their ranks rule that out. Neighbours that are still
//! waiting may [merge](Merged). A [`Bundle`] needs no lane, and is otherwise one call like any write.

use std::collections::{HashMap, HashSet, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use ringkeep_core::{Answer, Failure, Gate, Rank, Request, Response, Version, Write};
use ringkeep_node::{Deadline, Mailbox, Moment};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::time::{Sleep, sleep};

use crate::bundle::Bundle;
use crate::endings::Endings;
use crate::expected::Measure;
use crate::memory::Pool;
use crate::merged::Merged;
use crate::metrics::Operation;
use crate::permit::Permit;
use crate::service::{Service, value_bytes};
use crate::swap::Swap;
use crate::write_window::WriteWindow;

/// About what one request costs to keep track of, here and in the node.
pub(crate) const BOOKKEEPING_BYTES: usize = 768;
const CALLS_MAX: usize = 1024;
/// Fewer calls run at once when values are large, so that their answers come to about this much.
const WINDOW_BYTES: usize = 8 << 20;
const VALUE_BYTES_FIRST_GUESS: usize = 64 << 10;
/// A call that has run for so long is stuck, unless slow ones are being served. It then holds up no other key.
const STUCK_AFTER: Duration = Duration::from_millis(500);
const STUCK_LOOKS: u32 = 4;
/// Time enough, once a stuck call has failed, to take up what waited behind it.
const AFTERMATH: Duration = Duration::from_millis(250);
/// A write that is this long, and is refused only after this time, has found no room on a line.
const CROWDING_BYTES_MIN: usize = 3000;
const CROWDED_WAIT_MIN: Duration = Duration::from_millis(50);

/// Names a request to whoever submitted it.
pub(crate) type Tag = (u64, u32);

type Alarm = (Moment, Pin<Box<Sleep>>);

pub(crate) enum Action {
    /// With the age that it allows.
    Get(Bytes, Duration),
    /// A get that can do without the value.
    Measure(Bytes, Duration),
    Write(Write),
}

impl Action {
    pub fn key(&self) -> &Bytes {
        match self {
            Action::Get(key, _) | Action::Measure(key, _) | Action::Write(Write { key, .. }) => key,
        }
    }

    pub fn operation(&self) -> Operation {
        match self {
            Action::Get(..) | Action::Measure(..) => Operation::Get,
            Action::Write(write) => Operation::of_write(write),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Action::Write(write) => write.change.payload_len(),
            _ => 0,
        }
    }

    /// The age that it allows, if it reads.
    pub fn max_age_mut(&mut self) -> Option<&mut Duration> {
        match self {
            Action::Get(_, max_age) | Action::Measure(_, max_age) => Some(max_age),
            Action::Write(_) => None,
        }
    }

    pub fn is_get(&self) -> bool {
        matches!(self, Action::Get(..) | Action::Measure(..))
    }
}

enum State {
    Waiting,
    Running { serial: u64 },
    Answered(Answer),
}

struct Step {
    merged: Merged,
    permit: Arc<Permit>,
    state: State,
    /// Whether it started before the step ahead of it had ended.
    overlapped: bool,
    /// That of its answer.
    rank: Option<Rank>,
    swap: Option<Box<Swap>>,
}

impl Step {
    fn new(merged: Merged, permit: &Arc<Permit>) -> Step {
        Step {
            merged,
            permit: permit.clone(),
            state: State::Waiting,
            overlapped: false,
            rank: None,
            swap: None,
        }
    }

    fn request(&self) -> Request {
        match (&self.merged.action, &self.swap) {
            (Action::Get(key, max_age), _) => Request::read(key.clone(), *max_age, true),
            (Action::Measure(key, max_age), _) => Request::read(key.clone(), *max_age, false),
            (Action::Write(write), Some(swap)) => swap.request(write),
            (Action::Write(write), None) => Request::Write(write.clone()),
        }
    }
}

struct Lane {
    key: Bytes,
    steps: VecDeque<Step>,
    /// What the latest get found, if no write has run since.
    last_read: Option<Found>,
}

#[derive(Clone, Copy)]
struct Found {
    version: Option<Version>,
    rank: Option<Rank>,
}

impl Found {
    fn may_precede(self, other: Found) -> bool {
        self.version != other.version
            && self.rank.zip(other.rank).is_none_or(|(own, other)| !own.follows(other))
    }
}

pub(crate) struct Sequencer {
    service: Arc<Service>,
    pool: Pool,
    endings: Endings,
    lanes: Slab<Lane>,
    lane_of: HashMap<Bytes, usize>,
    /// Lanes that may have a step to start. One that has ended since costs only a look.
    due: VecDeque<usize>,
    /// Lanes whose writes wait for others' bytes.
    crowded: VecDeque<usize>,
    /// Those that have yet to start.
    bundles: VecDeque<Bundle>,
    /// The writes in those, and in bundles that run and are not stuck.
    bundled: usize,
    /// The last call that had begun when a write last had to wait.
    crowded_after: u64,
    mailbox: Mailbox,
    /// By their serials.
    running: FxHashMap<u64, Call>,
    /// How many of those are stuck, and the bytes of the rest.
    stuck: usize,
    writing_bytes: usize,
    /// No more writes start while those fill it, so that one client never fills the node's line.
    write_window: WriteWindow,
    /// The bytes of the writes that have yet to start.
    waiting_bytes: usize,
    /// When a call was last served that had taken half the time of a stuck one.
    slowly_served_at: Moment,
    /// When any was last served, and when a stuck one last failed.
    served_at: Moment,
    stuck_failed_at: Option<Moment>,
    /// Whether none has been served since one began that got stuck. If any has, only some keys are in trouble.
    are_all_stuck: bool,
    /// It rings no later than the first call expires, and in time to find those that are stuck. A timer for each would cost more than its parsing.
    alarm: Option<Alarm>,
    answers: VecDeque<(Tag, Answer)>,
    /// The commands that have no use for further reads.
    abandoned: HashSet<u64>,
    serial: u64,
    unanswered: usize,
    /// A decaying maximum of the sizes of values read.
    value_bytes: usize,
    has_read_a_value: bool,
}

impl Sequencer {
    pub fn new(service: Arc<Service>, pool: Pool) -> Sequencer {
        Sequencer {
            endings: Endings::new(service.node.clone()),
            service,
            pool,
            lanes: Slab::new(),
            lane_of: HashMap::new(),
            due: VecDeque::new(),
            crowded: VecDeque::new(),
            bundles: VecDeque::new(),
            bundled: 0,
            crowded_after: 0,
            mailbox: Mailbox::default(),
            running: FxHashMap::default(),
            stuck: 0,
            writing_bytes: 0,
            write_window: WriteWindow::default(),
            waiting_bytes: 0,
            slowly_served_at: Moment::now(),
            served_at: Moment::now(),
            stuck_failed_at: None,
            are_all_stuck: false,
            has_read_a_value: false,
            alarm: None,
            answers: VecDeque::new(),
            abandoned: HashSet::new(),
            serial: 0,
            unanswered: 0,
            value_bytes: VALUE_BYTES_FIRST_GUESS,
        }
    }

    pub fn for_batch(service: &Arc<Service>) -> Sequencer {
        let endings = Endings::of_batch(service.node.clone());
        Sequencer { endings, ..Sequencer::new(service.clone(), service.pool.clone()) }
    }

    /// Whether a request for a new key would start at once.
    pub fn has_room(&self) -> bool {
        // A call whose get was overtaken, and answered by a later read, may still be stuck.
        self.unanswered.saturating_sub(self.stuck) < self.window()
            && self.write_window.may_take_more(self.writing_bytes, self.waiting_bytes)
    }

    /// As how many keys its work in hand counts. A bundled write takes less of the node's memory and time. One that is
    /// stuck takes none of its time, and the node bounds those by their ranges.
    pub fn load(&self) -> usize {
        self.lanes.len() + self.bundled.div_ceil(2)
    }

    /// If stuck calls hold the client up, since when it has been served nothing.
    pub fn stalled_since(&self, now: Moment) -> Option<Moment> {
        let is_stalled = self.stuck > 0 || self.stuck_failed_at.is_some_and(|at| now - at < AFTERMATH);
        (is_stalled && self.are_all_stuck).then_some(self.served_at)
    }

    pub fn note_end(&mut self, began: Moment, now: Moment, is_served: bool) {
        if is_served {
            (self.served_at, self.are_all_stuck) = (now, false);
        } else if now - began >= STUCK_AFTER {
            self.stuck_failed_at = Some(now);
            self.are_all_stuck |= self.served_at <= began;
        }
    }

    fn window(&self) -> usize {
        (WINDOW_BYTES / self.value_bytes.max(1)).min(CALLS_MAX).min(self.service.node.line().share())
    }

    /// Gives back the room that a burst took.
    pub fn shrink(&mut self, kept: usize) {
        self.write_window = WriteWindow::default();
        if self.lanes.capacity() > kept {
            self.lanes.shrink_to_fit();
        }
        self.lane_of.shrink_to(kept);
        self.running.shrink_to(kept);
        self.mailbox.shrink_to(kept);
        self.due.shrink_to(kept);
        self.crowded.shrink_to(kept);
        self.answers.shrink_to(kept);
    }

    /// Nothing starts until the next poll, so that what arrives together can merge.
    pub fn submit(&mut self, tag: Tag, mut action: Action, deadline: Deadline, permit: &Arc<Permit>) {
        self.unanswered += 1;
        let is_overdue = deadline.is_too_late();
        let must_queue = action.max_age_mut().is_none_or(|it| it.is_zero());
        if is_overdue || must_queue && self.service.node.is_too_busy_for(&deadline) {
            let refusal = Err(if is_overdue { Failure::Overdue } else { Failure::Overloaded(Gate::Line) });
            return self.answer(tag, &action, deadline, refusal);
        }
        let lane = *self.lane_of.entry(action.key().clone()).or_insert_with_key(|key| {
            self.lanes.insert(Lane { key: key.clone(), steps: VecDeque::with_capacity(1), last_read: None })
        });
        let steps = &mut self.lanes[lane].steps;
        let mut merged = Merged::new(tag, action, deadline);
        if let Some(Step { state: State::Waiting, merged: last, permit: its, .. }) = steps.back_mut()
            && Arc::ptr_eq(its, permit)
        {
            self.waiting_bytes -= last.action.bytes();
            let unmerged = last.absorb(merged);
            self.waiting_bytes += last.action.bytes();
            let Some(unmerged) = unmerged else { return };
            merged = unmerged;
        }
        let action = &merged.action;
        self.waiting_bytes += action.bytes();
        self.due.push_back(lane);
        // A swap may end with its read, which a read-only node would answer.
        let is_swap = matches!(action, Action::Write(Write { wants_previous: true, .. }))
            && !self.service.node.is_read_only();
        steps.push_back(Step { swap: is_swap.then(Box::default), ..Step::new(merged, permit) });
    }

    pub fn submit_bundle(&mut self, bundle: Bundle) {
        self.unanswered += bundle.writes.len();
        if self.service.node.is_too_busy_for(&bundle.deadline) {
            return self.finish_bundle(bundle, Err(Failure::Overloaded(Gate::Line)), false);
        }
        self.bundled += bundle.writes.len();
        self.bundles.push_back(bundle);
    }

    /// For a command that is in no lane.
    fn answer(&mut self, tag: Tag, action: &Action, deadline: Deadline, answer: Answer) {
        let answer = self.endings.settle(action, deadline, answer);
        self.service.metrics.record(action.operation(), &answer, deadline.arrived.elapsed());
        self.answers.push_back((tag, answer));
    }

    /// Its gets that have yet to start will be refused.
    pub fn abandon(&mut self, command: u64) {
        self.abandoned.insert(command);
    }

    pub fn forget(&mut self, command: u64) {
        self.abandoned.remove(&command);
    }

    /// The next answer, in any order, or `None` once all have been given.
    pub fn poll_answer(&mut self, cx: &mut Context<'_>) -> Poll<Option<(Tag, Answer)>> {
        loop {
            if let Some(answer) = self.answers.pop_front() {
                self.unanswered -= 1;
                return Poll::Ready(Some(answer));
            }
            self.start_bundles();
            while self.running.len() - self.stuck < self.window()
                && let Some(lane) = self
                    .crowded
                    .pop_front_if(|_| self.write_window.has_room(self.writing_bytes))
                    .or_else(|| self.due.pop_front())
            {
                self.start(lane);
            }
            if !self.answers.is_empty() {
                continue;
            }
            match self.mailbox.poll_next(cx) {
                Poll::Ready((serial, answer)) => self.finish(serial, answer),
                Poll::Pending if self.running.is_empty() => return Poll::Ready(None),
                Poll::Pending => ready!(self.poll_expiries(cx)),
            }
        }
    }

    fn poll_expiries(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let (_, timer) = self.alarm.as_mut().expect("it is set while a call runs");
        ready!(timer.poll_unpin(cx));
        let now = Moment::now();
        let mut oldest_long = Duration::ZERO;
        let expired = self.running.iter().filter(|(_, call)| call.expiry <= now);
        let expired = Vec::from_iter(expired.map(|(serial, _)| *serial));
        for call in self.running.values_mut() {
            if !call.is_stuck && now - call.since.max(self.slowly_served_at) >= STUCK_AFTER {
                (call.is_stuck, self.stuck) = (true, self.stuck + 1);
                // The caller may have room for more now.
                cx.waker().wake_by_ref();
                self.writing_bytes -= call.bytes;
                self.bundled -= call.work.bundled();
                self.write_window.narrow(call.bytes);
                self.are_all_stuck |= self.served_at <= call.since;
                // Gets that bring nothing must not keep the window as narrow as the first guess.
                self.value_bytes *= usize::from(self.has_read_a_value);
            }
            if call.bytes >= CROWDING_BYTES_MIN && !call.is_stuck {
                oldest_long = oldest_long.max(now - call.since);
            }
        }
        self.write_window.note_oldest(oldest_long);
        expired.into_iter().for_each(|serial| self.finish(serial, None));
        self.alarm = self.running.values().map(|call| call.look_at(now)).min().map(alarm_at);
        Poll::Ready(())
    }

    fn start_bundles(&mut self) {
        while let Some(bundle) = self.bundles.pop_front_if(|_| self.write_window.has_room(self.writing_bytes))
        {
            self.begin_call(bundle.request(), bundle.deadline, bundle.bytes(), Work::Bundle(bundle.into()));
        }
        if !self.bundles.is_empty() {
            self.crowded_after = self.serial;
        }
    }

    /// It gets the next serial.
    fn begin_call(&mut self, request: Request, deadline: Deadline, bytes: usize, work: Work) {
        self.serial += 1;
        self.writing_bytes += bytes;
        let reply = self.mailbox.reply_to(self.serial, deadline.answer_by);
        let unanswered = self.service.node.begin(request, deadline, reply);
        let since = Moment::now();
        let call = Call { work, since, expiry: deadline.answer_by, bytes, is_stuck: false, unanswered };
        if self.alarm.as_ref().is_none_or(|(rings_at, _)| call.look_at(since) < *rings_at) {
            self.alarm = Some(alarm_at(call.look_at(since)));
        }
        self.running.insert(self.serial, call);
    }

    fn start(&mut self, at: usize) {
        for place in 0.. {
            let Some(step) = self.lanes.get_mut(at).and_then(|lane| lane.steps.get_mut(place)) else {
                return;
            };
            let is_get = step.merged.action.is_get();
            if matches!(step.state, State::Waiting) && (is_get || place == 0) {
                let bytes = step.merged.action.bytes();
                // It has waited until its token was gone. The client's next try is told so.
                let is_withdrawn = step.permit.is_withdrawn();
                let is_abandoned = is_get && step.merged.tags().all(|(it, _)| self.abandoned.contains(&it));
                let unwanted = (is_withdrawn || is_abandoned).then_some(Failure::Overdue);
                if let Some(failure) = unwanted.or_else(|| self.endings.bar_to(&step.merged.action)) {
                    self.waiting_bytes -= bytes;
                    step.state = State::Answered(Err(failure));
                    return self.deliver(at, Moment::now());
                }
                if bytes >= CROWDING_BYTES_MIN {
                    self.write_window.expect_long_values();
                }
                if bytes > 0 && !self.write_window.has_room(self.writing_bytes) {
                    self.crowded_after = self.serial;
                    return self.crowded.push_back(at);
                }
                self.waiting_bytes -= bytes;
                (step.state, step.overlapped) = (State::Running { serial: self.serial + 1 }, place > 0);
                let (request, deadline) = (step.request(), step.merged.deadline);
                self.begin_call(request, deadline, bytes, Work::Lane(at));
            }
            if !is_get {
                break;
            }
        }
    }

    /// An answer that comes after its call has expired is dropped.
    fn finish(&mut self, serial: u64, answer: Option<Answer>) {
        let Some(Call { work, since, bytes, is_stuck, unanswered, .. }) = self.running.remove(&serial) else {
            return;
        };
        let (answer, rank) = match answer.unwrap_or(Err(unanswered)).map(Response::split_rank) {
            Ok((response, rank)) => (Ok(response), rank),
            Err(failure) => (Err(failure), None),
        };
        let now = Moment::now();
        let took = now - since;
        match is_stuck {
            true => self.stuck -= 1,
            false => {
                (self.writing_bytes, self.bundled) =
                    (self.writing_bytes - bytes, self.bundled - work.bundled())
            }
        }
        let is_served = match &answer {
            Ok(Response::Bundle(answers)) => answers.iter().any(Result::is_ok),
            answer => answer.is_ok(),
        };
        self.write_window.note(bytes, took, is_served, serial <= self.crowded_after);
        if self.running.is_empty() {
            self.write_window.note_oldest(Duration::ZERO);
        }
        if is_served && took > STUCK_AFTER / 2 {
            self.slowly_served_at = now;
        }
        self.note_end(since, now, is_served);
        self.has_read_a_value |= value_bytes(&answer) > 0;
        self.value_bytes = value_bytes(&answer).max(self.value_bytes - self.value_bytes / 8);
        // It has waited in vain for a line that this client's other values fill, and those make room as they end.
        let was_crowded = bytes >= CROWDING_BYTES_MIN
            && took >= CROWDED_WAIT_MIN
            && (self.writing_bytes > 0 || self.served_at > since);
        let at = match work {
            Work::Lane(at) => at,
            Work::Bundle(bundle) => return self.finish_bundle(*bundle, answer, was_crowded),
        };
        let is_crowded_out = was_crowded && matches!(answer, Err(Failure::Overloaded(_)));
        let mut steps = self.lanes.get_mut(at).into_iter().flat_map(|lane| &mut lane.steps);
        if let Some(step) =
            steps.find(|step| matches!(step.state, State::Running { serial: own } if own == serial))
        {
            self.service.lookout.note(step.merged.action.key(), &answer);
            if is_crowded_out && step.swap.is_none() && !step.merged.deadline.is_too_late() {
                step.state = State::Waiting;
                self.waiting_bytes += bytes;
                return self.crowded.push_front(at);
            }
            let answer = match (&step.merged.action, &mut step.swap) {
                (_, Some(swap)) if matches!(**swap, Swap::Reading) && step.permit.is_withdrawn() => {
                    Some(Err(Failure::Overdue))
                }
                (Action::Write(write), Some(swap)) => swap.follow(write, answer, &self.pool),
                _ => Some(answer),
            };
            let Some(answer) = answer else {
                // It keeps its place in the window.
                step.state = State::Waiting;
                self.waiting_bytes += bytes;
                return self.start(at);
            };
            self.value_bytes = self.value_bytes.max(value_bytes(&answer));
            (step.state, step.rank) = (State::Answered(answer), rank);
            self.deliver(at, now);
        }
    }

    /// Its writes that were crowded out begin again, as a bundle.
    fn finish_bundle(&mut self, bundle: Bundle, answer: Answer, was_crowded: bool) {
        let (deadline, mut writes) = (bundle.deadline, Vec::new());
        let may_wait = was_crowded && !deadline.is_too_late();
        for ((tag, action), answer) in bundle.share(answer) {
            self.service.lookout.note(action.key(), &answer);
            match answer {
                Err(Failure::Overloaded(_)) if may_wait => writes.push((tag, action)),
                answer => self.answer(tag, &action, deadline, answer),
            }
        }
        if !writes.is_empty() {
            self.bundled += writes.len();
            self.bundles.push_front(Bundle { writes, deadline });
        }
    }

    /// Passes on the answers at the head of a lane.
    fn deliver(&mut self, at: usize, now: Moment) {
        let lane = &mut self.lanes[at];
        while let Some(mut step) = lane.steps.pop_front_if(|step| matches!(step.state, State::Answered(_))) {
            let State::Answered(answer) = std::mem::replace(&mut step.state, State::Waiting) else { break };
            if let Some(measure) = answer.as_ref().ok().and_then(Measure::of) {
                let read = Found { version: measure.map(|it| it.version), rank: step.rank };
                if step.overlapped && lane.last_read.is_some_and(|earlier| read.may_precede(earlier)) {
                    // One new read serves every get behind it too, or a busy key would never catch up.
                    while let Some(later) = lane.steps.pop_front_if(|step| step.merged.action.is_get()) {
                        step.merged.absorb(later.merged);
                    }
                    lane.steps.push_front(step);
                    break;
                }
                lane.last_read = Some(read);
            } else if !step.merged.action.is_get() {
                lane.last_read = None;
            }
            let answer = self.endings.settle(&step.merged.action, step.merged.deadline, answer);
            let wait = now - step.merged.deadline.arrived;
            let again = step.merged.share(answer, |tag, operation, answer| {
                self.service.metrics.record(operation, &answer, wait);
                self.answers.push_back((tag, answer));
            });
            again.into_iter().rev().for_each(|merged| lane.steps.push_front(Step::new(merged, &step.permit)));
        }
        if lane.steps.is_empty() {
            self.lane_of.remove(&self.lanes.remove(at).key);
        } else {
            self.due.push_back(at);
        }
    }
}

enum Work {
    /// A step of the lane at that place.
    Lane(usize),
    Bundle(Box<Bundle>),
}

impl Work {
    fn bundled(&self) -> usize {
        if let Work::Bundle(bundle) = self { bundle.writes.len() } else { 0 }
    }
}

/// A request that is with the node.
struct Call {
    work: Work,
    since: Moment,
    expiry: Moment,
    bytes: usize,
    is_stuck: bool,
    /// What to say if the node never does.
    unanswered: Failure,
}

impl Call {
    fn look_at(&self, now: Moment) -> Moment {
        if self.is_stuck { self.expiry } else { self.expiry.min(now + STUCK_AFTER / STUCK_LOOKS) }
    }
}

fn alarm_at(at: Moment) -> Alarm {
    (at, Box::pin(sleep(at.left())))
}
