//! Gets of keys that have more readers than their members could answer, as a layer above plain reads.
//!
//! Such a get goes to a nearby *hub*, which reads the key once for all the questions that have reached it.
//! It answers only from reads that began after the question came, so its answers are as fresh as any.
//! Every other get passes straight through to [`Reads`].

mod answers;
mod choice;
mod question;
mod subscribers;

use std::collections::VecDeque;
use std::time::Duration;

use self::answers::Answers;
pub(super) use self::answers::Asker;
use self::choice::Choice;
pub(super) use self::choice::hub_count;
use self::question::{Question, Step};
use self::subscribers::Subscribers;
use super::Env;
use super::agenda::Agenda;
use super::read::{self, Reads, Standing};
use crate::types::{Id, Neighbourhood, Recent, Record, Sender, Time, secs};
use crate::wire::{Report, ToEntry};

const HOT_KEYS_MAX: usize = 256;
/// An overloaded hub sends away one asker in so many questions, so that they don't all swamp the next.
const ASKS_PER_DISMISSAL: u8 = 16;
const HOT_LIFE: Duration = secs(900);

/// What earlier gets have shown of a key.
#[derive(Clone, Default)]
pub(super) struct Memory {
    /// If the key still has it, nobody need send it.
    pub record: Option<Record>,
    pub is_changing: bool,
}

/// What a get has come to, by either way.
pub(super) enum Progress {
    NeedsOwner,
    Done { record: Option<Record>, is_hot: bool },
}

#[derive(Default)]
pub(super) struct Gets {
    reads: Reads,
    questions: Agenda<Question>,
    answered: VecDeque<(u64, Progress)>,
    /// When each key was last said to be hot.
    hot: Recent<Id, Time>,
    choice: Choice,
    subscribers: Subscribers,
    answers: Answers,
}

impl Gets {
    fn is_hot(&self, id: Id, now: Time) -> bool {
        self.hot.peek(&id).is_some_and(|at| now - *at < HOT_LIFE)
    }

    pub fn note_heat(&mut self, id: Id, is_hot: bool, now: Time) {
        if is_hot {
            *self.hot.touch(id, HOT_KEYS_MAX, Time::default, |_| 1) = now;
        } else {
            self.hot.remove(&id, |_| 1);
        }
    }

    /// A get that `serves_peers` goes to the members whatever the heat, or hubs could wait for each other.
    pub fn begin(&mut self, env: &mut Env, (tag, id): (u64, Id), memory: Memory, serves_peers: bool) {
        let is_hot = self.is_hot(id, env.cx.now);
        let standing = match self.choice.hub(env) {
            _ if serves_peers => Standing::Privileged,
            Some(hub) if is_hot => {
                return self.questions.insert(tag, Question::begin(env, (tag, id), hub, memory.record));
            }
            Some(_) => Standing::Replaceable,
            None => Standing::Plain,
        };
        self.reads.begin(
            env,
            (tag, id),
            memory.record,
            standing,
            (is_hot && !serves_peers, memory.is_changing),
        );
    }

    pub fn cancel(&mut self, tag: u64) {
        self.reads.cancel(tag);
        self.questions.remove(tag);
    }

    pub fn awaits_reports(&self, tag: u64) -> bool {
        self.reads.key_of(tag).is_some()
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) {
        if let Some(id) = self.reads.key_of(report.tag).filter(|_| report.is_hot) {
            // If it is news here, it may be to the hub too.
            if !self.is_hot(id, env.cx.now) {
                self.note_heat(id, true, env.cx.now);
                self.choice.hub(env).iter().for_each(|hub| env.cx.send(hub, ToEntry::FoundHot(id)));
            }
            self.subscribers.note_hot(env, id);
        }
        self.reads.handle_report(env, from, report);
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.reads.handle_found(env, tag, found);
    }

    /// The messages between hubs and their readers, but for the questions themselves.
    pub fn handle(&mut self, env: &mut Env, from: &Sender, message: ToEntry) {
        match message {
            ToEntry::Told { tag, told, is_hot } => {
                if let Some(record) = self.questions.get(tag).and_then(|question| question.record_of(told)) {
                    self.answered.push_back((tag, Progress::Done { record, is_hot }));
                }
            }
            ToEntry::Hail { tag }
                if self.subscribers.has_room_for(env, &from.contact)
                    && !self.answers.is_overloaded(env.cx.now) =>
            {
                env.cx.send(&from.contact, ToEntry::Hailed { tag, acks: true })
            }
            ToEntry::Hailed { tag, .. } => self.choice.handle_hailed(env, from.contact, tag),
            ToEntry::Taken { tag, likely } => {
                _ = self.questions.update(tag, |question| question.handle_taken(env, from, likely))
            }
            ToEntry::Enlist => self.subscribers.handle_enlist(env, &from.contact),
            ToEntry::HubFull => self.choice.handle_full(env, &from.contact),
            ToEntry::FoundHot(id) => self.subscribers.note_hot(env, id),
            ToEntry::HotKeys(ids) => ids.into_iter().for_each(|id| self.note_heat(id, true, env.cx.now)),
            _ => {}
        }
    }

    /// Takes a question that is put to this node as a hub. It is answered even if the asker is told to move on.
    pub fn acknowledge(&mut self, env: &mut Env, asker: &mut Asker, memory: Memory) {
        self.answers.acknowledge(env, asker, memory);
        if self.answers.is_overloaded(env.cx.now) && env.cx.rng.u8(..ASKS_PER_DISMISSAL) == 0 {
            env.cx.send(&asker.contact, ToEntry::HubFull);
        }
    }

    /// Answers a question that was put to this node as a hub.
    pub fn tell(&mut self, env: &mut Env, asker: Asker, (id, record): (Id, Option<&Record>), is_hot: bool) {
        self.answers.tell(env, asker, record, is_hot || self.subscribers.is_hot(id));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.reads.handle_timer(env);
        self.answers.handle_timer(env);
        for tag in self.questions.due(env.cx.now) {
            if self.questions.update(tag, |question| question.handle_timer(env, &self.choice))
                == Some(Step::Failed)
                && let Some(Question { id, cached, .. }) = self.questions.remove(tag)
            {
                match self.awaits_reports(tag) {
                    true => self.reads.resume(env, tag),
                    false => self.reads.begin(env, (tag, id), cached, Standing::Plain, (true, false)),
                }
            }
        }
    }

    /// The upkeep that no get waits for.
    pub fn handle_tick(&mut self, env: &mut Env) {
        self.choice.handle_tick(env);
        self.subscribers.handle_tick(env);
    }

    /// The caller cancels a get that is done.
    pub fn poll(&mut self, env: &mut Env) -> Option<(u64, Progress)> {
        while let Some((tag, progress)) = self.reads.poll() {
            match progress {
                read::Progress::Done { record, is_hot } => {
                    return Some((tag, Progress::Done { record, is_hot }));
                }
                read::Progress::NeedsOwner => return Some((tag, Progress::NeedsOwner)),
                // Asking swamped members again would keep them so, and a hub's one read serves many.
                read::Progress::Swamped => match self.reads.key_of(tag).zip(self.choice.hub(env)) {
                    Some((id, hub)) => self.questions.insert(tag, Question::begin(env, (tag, id), hub, None)),
                    None => self.reads.resume(env, tag),
                },
            }
        }
        self.answered.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.reads.next_timer().min(self.questions.next_timer()).min(self.answers.next_timer())
    }
}
