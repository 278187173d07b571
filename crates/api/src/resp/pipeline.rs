//! A connection's commands between parsing and their replies, which leave in the order of the commands.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ringkeep_core::{
    Answer, Condition, Failure, Gate, Request, Response, SHORT_VALUE_LEN_MAX, VALUE_LEN_MAX, Written,
};
use ringkeep_node::Moment;

use super::gathering::Gathering;
use super::output::Output;
use super::plan::Plan;
use super::reply::{Dialect, Reply, Shape};
use super::sets::Question;
use crate::memory::{Lease, Pool};
use crate::permit::Permit;
use crate::sequencer::{Action, BOOKKEEPING_BYTES, Sequencer, Tag};
use crate::service::{Service, value_bytes};
use crate::stint::Stint;
use smallvec::smallvec;

/// How far replies may pile up behind one that is slow.
const SLOTS_MAX: usize = 4096;
const HELD_BYTES_MAX: usize = 16 << 20;
const SLOTS_KEPT: usize = 8;
/// What is left of a key's bookkeeping once it has its answer: its place in the reply, and in the sequencer's tables.
const ANSWERED_BYTES: usize = 256;
/// Once a connection has gone through so much of sets, the thread that serves every client turns to the others.
const TURN_SET_STEPS: usize = 64 << 10;

enum Progress {
    Gathering(Gathering),
    /// It runs once the commands before it have ended, and holds up those after.
    Alone(BoxFuture<'static, Reply>),
    Done(Reply),
}

struct Slot {
    progress: Progress,
    dialect: Dialect,
    bytes: usize,
    writes: bool,
    /// That of the parts that it has gathered, as they were made.
    print: Option<u64>,
    /// For a read of records, the permit that must still stand when its reply leaves.
    reader: Option<Arc<Permit>>,
    /// Whether it found the pipeline empty, as the first of a client's batch does.
    leads: bool,
    pushed_at: Moment,
}

/// What is known of the commands that have yet to be pushed, for a client that may send a batch again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Unpushed {
    Nothing,
    Something,
}

pub(super) struct Pipeline {
    service: Arc<Service>,
    sequencer: Sequencer,
    slots: VecDeque<Slot>,
    /// The number of the command in the first slot.
    first: u64,
    held_bytes: usize,
    pool: Pool,
    lease: Lease,
    /// A `GET` that has the pipeline to itself, and so may be read again, with its arrival.
    lone_get: Option<(Request, Moment)>,
    /// In this turn.
    set_steps: usize,
    /// An answer whose question would take more than is left of the turn. It is the first of the next.
    put_off: Option<(Tag, Answer)>,
}

impl Pipeline {
    pub fn new(service: Arc<Service>, pool: Pool) -> Pipeline {
        let (sequencer, lease) = (Sequencer::new(service.clone(), pool.clone()), pool.lease());
        Pipeline {
            service,
            sequencer,
            slots: VecDeque::new(),
            first: 0,
            held_bytes: 0,
            pool,
            lease,
            lone_get: None,
            set_steps: 0,
            put_off: None,
        }
    }

    pub fn begin_turn(&mut self) {
        self.set_steps = 0;
    }

    pub fn has_had_its_turn(&self) -> bool {
        self.put_off.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn has_room(&mut self) -> bool {
        self.slots.len() < SLOTS_MAX
            && self.held_bytes < HELD_BYTES_MAX
            && self.sequencer.has_room()
            && !self.slots.back().is_some_and(|slot| matches!(slot.progress, Progress::Alone(_)))
            && self.lease.resize(self.held_bytes + 4 * BOOKKEEPING_BYTES + SHORT_VALUE_LEN_MAX)
    }

    /// A read that is late undoes nothing, so its time starts now. But waiting behind stuck commands earns it none.
    pub fn start_of_read(&self, arrived: Moment, now: Moment) -> Moment {
        self.sequencer.stalled_since(now).map_or(now, |since| since.max(arrived))
    }

    pub fn push(&mut self, plan: Plan, dialect: Dialect, permit: &Arc<Permit>, arrived: Moment) {
        let deadline = self.service.resp_limit.counted_from(arrived);
        self.lone_get = match &plan {
            Plan::Keys(Shape::Value, actions)
                if self.is_empty()
                    && let Action::Get(key, max_age) = &actions[0] =>
            {
                Some((Request::read(key.clone(), *max_age, true), arrived))
            }
            _ => None,
        };
        let (writes, leads) = (plan.writes(), self.is_empty());
        let (plan, question) = match plan {
            Plan::Set(question, get) => (Plan::Keys(Shape::Value, smallvec![get]), Some(question)),
            plan => (plan, None),
        };
        let (progress, bytes) = match plan {
            Plan::Set(..) => unreachable!("it has become a get"),
            Plan::Reply(reply) | Plan::Quit(reply) => {
                let bytes = reply.size();
                (Progress::Done(reply), bytes)
            }
            Plan::Scan(scan) => (Progress::Alone(scan.run(self.service.clone(), deadline).boxed()), 0),
            Plan::Keys(shape, actions) => {
                let reserved = room_for_old_value(shape);
                let bytes = actions.iter().map(cost).sum::<usize>()
                    + question.as_ref().map_or(reserved, Question::held_len);
                // With one key, nearly all of that has been leased as input.
                let lease =
                    if actions.len() == 1 && reserved == 0 { Lease::take_over } else { Lease::resize };
                if !lease(&mut self.lease, self.held_bytes + bytes) {
                    actions.iter().for_each(|it| self.service.metrics.count_refused(it.operation(), 1));
                    return self.push(
                        Plan::Reply(Failure::Overloaded(Gate::Port).into()),
                        dialect,
                        permit,
                        arrived,
                    );
                }
                let mut gathering = Gathering::new(shape, actions.len(), deadline);
                gathering.question = question;
                let number = self.first + self.slots.len() as u64;
                for (action, place) in actions.into_iter().zip(0..) {
                    self.sequencer.submit((number, place), action, deadline, permit);
                }
                (Progress::Gathering(gathering), bytes)
            }
        };
        self.held_bytes += bytes;
        let reader = (!writes && !matches!(progress, Progress::Done(_))).then(|| permit.clone());
        self.slots.push_back(Slot {
            progress,
            dialect,
            bytes,
            writes,
            print: None,
            reader,
            leads,
            pushed_at: Moment::now(),
        });
    }

    /// Many connections' gets of one set end together, so each waits for its turn before a long answer, and not after it.
    fn next_answer(&mut self, cx: &mut Context<'_>) -> Option<(Tag, Answer)> {
        let has_waited = self.put_off.is_some();
        let (tag, answer) = self.put_off.take().or_else(|| match self.sequencer.poll_answer(cx) {
            Poll::Ready(next) => next,
            Poll::Pending => None,
        })?;
        if let Progress::Gathering(Gathering { question: Some(question), .. }) =
            &self.slots[(tag.0 - self.first) as usize].progress
        {
            self.set_steps += question.steps(value_bytes(&answer));
            if self.set_steps > TURN_SET_STEPS && !has_waited {
                self.put_off = Some((tag, answer));
                return None;
            }
        }
        Some((tag, answer))
    }

    /// Starts what can start, and encodes the replies whose turn has come. Returns whether anything ended.
    pub fn advance(&mut self, cx: &mut Context<'_>, out: &mut Output, resender: Option<Unpushed>) -> bool {
        let (mut moved, mut stint) = (false, Stint::default());
        while let Some(((number, place), answer)) = self.next_answer(cx) {
            moved = true;
            let slot = &mut self.slots[(number - self.first) as usize];
            let Progress::Gathering(gathering) = &mut slot.progress else { continue };
            let freed = BOOKKEEPING_BYTES - ANSWERED_BYTES + room_for_old_value(gathering.shape);
            slot.bytes -= freed;
            self.held_bytes -= freed;
            let wrote = matches!(answer, Ok(Response::Written(Written { applied: true, .. })));
            let mut part = gathering.part(stint.check(answer));
            let len = match &part {
                Ok(Reply::Bulk(value)) => Some(value.len()),
                Ok(members @ (Reply::Members { .. } | Reply::Array(_))) => Some(members.size()),
                _ => None,
            };
            if let Some(len) = len {
                // A value that a write has destroyed can't be read again. Room for it was held before the write.
                let lease = if wrote { Lease::take_over } else { Lease::resize };
                if lease(&mut self.lease, self.held_bytes + len) {
                    self.held_bytes += len;
                    slot.bytes += len;
                } else if let Some((get, arrived)) = self.lone_get.take() {
                    let get = get_in_turn(self.service.clone(), self.pool.lease(), get, arrived);
                    slot.progress = Progress::Alone(get.boxed());
                    continue;
                } else {
                    gathering.note_no_room(slot.bytes + len);
                    self.sequencer.abandon(number);
                    part = Err(Failure::Overloaded(Gate::Port));
                }
            }
            if let Ok(part) = &part {
                slot.print = Some(slot.print.unwrap_or(0).wrapping_add(part.print(&mut stint)));
            }
            if let Some(reply) = gathering.add(place as usize, part) {
                slot.progress = Progress::Done(reply);
                self.sequencer.forget(number);
            }
        }
        while let Some(slot) = self.slots.front_mut() {
            let mut reply = match &mut slot.progress {
                Progress::Done(reply) => std::mem::replace(reply, Reply::Null),
                Progress::Alone(command) => match command.poll_unpin(cx) {
                    Poll::Ready(reply) => {
                        self.sequencer.note_end(
                            slot.pushed_at,
                            Moment::now(),
                            !matches!(reply, Reply::Error(_)),
                        );
                        reply
                    }
                    Poll::Pending => break,
                },
                Progress::Gathering(_) => break,
            };
            if !matches!(reply, Reply::Error(_)) && slot.print.is_some_and(|it| it != reply.print(&mut stint))
            {
                reply = if slot.writes { Failure::OutcomeUnknown } else { Failure::Unavailable }.into();
            }
            if slot.reader.as_ref().is_some_and(|permit| permit.is_withdrawn()) {
                reply = Failure::Overdue.into();
            }
            let Slot { dialect, bytes, leads, .. } = *slot;
            self.slots.pop_front();
            if let (Some(unpushed), true, Reply::Error(_)) = (resender, leads, &reply)
                && (unpushed == Unpushed::Something || self.slots.iter().any(|slot| slot.writes))
            {
                reply.forestall_resending();
            }
            reply.encode(dialect, out, &mut stint);
            moved = true;
            self.held_bytes -= bytes;
            self.first += 1;
        }
        if moved && self.slots.is_empty() {
            self.lone_get = None;
            self.slots.shrink_to(SLOTS_KEPT);
            self.sequencer.shrink(SLOTS_KEPT);
        }
        self.lease.resize(self.held_bytes);
        moved
    }
}

async fn get_in_turn(service: Arc<Service>, mut lease: Lease, get: Request, arrived: Moment) -> Reply {
    let deadline = service.resp_limit.counted_from(arrived);
    if lease.resize_in_turn(VALUE_LEN_MAX, deadline.begin_by).await {
        let answer = service.node.call_by(get, deadline).await;
        return Shape::Value.part(answer).unwrap_or_else(Reply::from);
    }
    Failure::Overloaded(Gate::Port).into()
}

/// A [swap](crate::swap) finds room for a long one itself.
fn room_for_old_value(shape: Shape) -> usize {
    if shape == Shape::Previous { SHORT_VALUE_LEN_MAX } else { 0 }
}

fn cost(action: &Action) -> usize {
    BOOKKEEPING_BYTES
        + match action {
            Action::Get(key, _) | Action::Measure(key, _) => key.len(),
            Action::Write(write) => {
                let value = write.change.payload_len();
                let compared =
                    if let [Condition::ValueIs(old)] = &write.conditions[..] { old.len() } else { 0 };
                write.key.len() + value + compared
            }
        }
}
