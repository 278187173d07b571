//! A get that has been put to a hub.

use crate::serve::Env;
use crate::serve::agenda::Timed;
use crate::types::{Contact, Id, Record, Time};
use crate::wire::{ToEntry, Told};

const TRIES_MAX: u8 = 8;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Waiting,
    /// The members must be asked after all.
    Failed,
}

pub(super) struct Question {
    tag: u64,
    pub id: Id,
    hub: Contact,
    /// What "unchanged" would refer to.
    pub cached: Option<Record>,
    tries: u8,
    asked_at: Time,
    wake_at: Time,
}

impl Timed for Question {
    fn wake_at(&self) -> Time {
        self.wake_at
    }
}

impl Question {
    pub fn begin(env: &mut Env, (tag, id): (u64, Id), hub: Contact, cached: Option<Record>) -> Question {
        let now = env.cx.now;
        let mut question = Question { tag, id, hub, cached, tries: 0, asked_at: now, wake_at: now };
        question.ask(env);
        question
    }

    fn ask(&mut self, env: &mut Env) {
        let have = self.cached.as_ref().map(|record| record.version);
        env.cx.send(&self.hub, ToEntry::Ask { tag: self.tag, id: self.id, have });
        (self.tries, self.asked_at) = (self.tries + 1, env.cx.now);
        self.wake_at = env.cx.now + env.cx.links.stranger_timeout() * 5 / 4;
    }

    /// The record that a hub's answer stands for, or `None` if the answer makes no sense.
    pub fn record_of(&self, told: Told) -> Option<Option<Record>> {
        match told {
            Told::Unchanged => self.cached.clone().map(Some),
            Told::Value(record) => Some(record),
        }
    }

    /// Asks again, unless the hub has twice been silent. One that is alive but slow is waiting for swamped
    /// members, and going round it would keep them so.
    pub fn handle_timer(&mut self, env: &mut Env) -> Step {
        env.cx.resends.late_requests += u64::from(self.tries == 1);
        let is_alive = env.cx.links.last_heard(self.hub.id()).is_some_and(|at| at > self.asked_at);
        if self.tries >= 2 && !is_alive {
            env.cx.links.note_unanswered(self.hub.id(), env.cx.now);
            return Step::Failed;
        } else if self.tries >= TRIES_MAX {
            return Step::Failed;
        } else if env.cx.may_resend(&mut self.wake_at, 1, 0) {
            env.cx.send(&self.hub, ToEntry::Hail { tag: self.tag });
            self.ask(env);
        }
        Step::Waiting
    }
}
