//! A get that has been put to a hub.

use std::time::Duration;

use super::choice::Choice;
use crate::serve::Env;
use crate::serve::agenda::Timed;
use crate::types::{Contact, Id, Record, Sender, Time, secs};
use crate::wire::{ToEntry, Told};

const TRIES_MAX: u8 = 8;
/// A dead hub must leave time to ask the members, however slow the network has seemed.
const TIMEOUT_MAX: Duration = secs(1);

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
    /// The record whose bytes the hub need not send.
    pub cached: Option<Record>,
    /// The records that came with acknowledgements.
    offered: Vec<Record>,
    tries: u8,
    /// Whether the hub has acknowledged the latest try.
    is_taken: bool,
    asked_at: Time,
    /// When the acknowledgement will be late, until it comes.
    hedge_at: Time,
    timeout_at: Time,
}

impl Timed for Question {
    fn wake_at(&self) -> Time {
        self.hedge_at.min(self.timeout_at)
    }
}

impl Question {
    pub fn begin(env: &mut Env, (tag, id): (u64, Id), hub: Contact, cached: Option<Record>) -> Question {
        let now = env.cx.now;
        let hedge_at = now + env.cx.links.timeout(hub.id()).min(TIMEOUT_MAX * 3 / 4);
        let mut question = Question {
            tag,
            id,
            hub,
            cached,
            offered: Vec::new(),
            tries: 0,
            is_taken: false,
            asked_at: now,
            hedge_at,
            timeout_at: now,
        };
        question.try_again(env);
        question
    }

    fn ask(&self, env: &mut Env, hub: Contact) {
        let have = self.cached.as_ref().map(|record| record.version);
        env.cx.send(&hub, ToEntry::Ask { tag: self.tag, id: self.id, have, wants_ack: true });
    }

    fn try_again(&mut self, env: &mut Env) {
        self.ask(env, self.hub);
        (self.tries, self.asked_at, self.is_taken) = (self.tries + 1, env.cx.now, false);
        let timeout = env.cx.links.timeout(self.hub.id()) + env.cx.links.stranger_timeout();
        self.timeout_at = env.cx.now + timeout.min(TIMEOUT_MAX);
    }

    pub fn handle_taken(&mut self, env: &mut Env, from: &Sender, likely: Option<Record>) {
        if self.hedge_at != Time::NEVER && from.contact == self.hub {
            env.cx.note_reply(from, self.asked_at);
        }
        self.is_taken |= from.contact == self.hub;
        self.hedge_at = Time::NEVER;
        if self.offered.len() < usize::from(TRIES_MAX) {
            self.offered.extend(likely);
        }
    }

    /// The record that a hub's answer stands for, or `None` if this node lacks its bytes.
    pub fn record_of(&self, told: Told) -> Option<Option<Record>> {
        match told {
            Told::Version(version) => self
                .cached
                .iter()
                .chain(&self.offered)
                .find(|record| record.version == version)
                .cloned()
                .map(Some),
            Told::Value(record) => Some(record),
        }
    }

    /// Asks again, unless the hub has twice been silent. One that is alive but slow is waiting for swamped
    /// members, and going round it would keep them so.
    pub fn handle_timer(&mut self, env: &mut Env, choice: &Choice) -> Step {
        let hub = self.hub;
        if self.hedge_at < self.timeout_at {
            self.hedge_at = Time::NEVER;
            self.ask(env, choice.spare_for(self.hub).unwrap_or(self.hub));
            // If the hub is dead and not just unlucky, the next question must not wait for it.
            env.cx.links.note_unanswered(hub.id(), env.cx.now);
            env.cx.send(&hub, ToEntry::Hail { tag: self.tag });
            return Step::Waiting;
        }
        self.hedge_at = Time::NEVER;
        env.cx.resends.late_requests += u64::from(self.tries == 1);
        if self.tries >= 2 && !self.is_taken {
            env.cx.links.note_unanswered(hub.id(), env.cx.now);
            return Step::Failed;
        } else if self.tries >= TRIES_MAX {
            return Step::Failed;
        } else if env.cx.may_resend(&mut self.timeout_at, 1, 0) {
            env.cx.send(&hub, ToEntry::Hail { tag: self.tag });
            self.try_again(env);
        }
        Step::Waiting
    }
}
