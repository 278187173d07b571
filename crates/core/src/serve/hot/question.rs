//! A get that is put to one hub after another, until one answers.

use super::Standing;
use super::choice::Choice;
use crate::context::links::backoff;
use crate::serve::Env;
use crate::serve::agenda::Timed;
use crate::serve::paths::Path;
use crate::serve::read::Progress;
use crate::types::{Contact, Id, Record, Sender, Time, Version};
use crate::wire::{ToEntry, Told};

/// So many hubs are tried in haste, if they are silent or busy. The members may then be asked as well.
const HASTY_TRIES: usize = 3;
const OFFERS_MAX: usize = 8;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Waiting,
    /// The members have had their time, and must be left to the hubs.
    LeaveMembers,
    /// The hubs may be cut off from this node or from the members. The question goes on meanwhile.
    HubsFail {
        has_any_replied: bool,
        /// A hub that was only busy says nothing of the members.
        has_any_taken: bool,
    },
    /// There is no hub to ask.
    Alone,
}

pub(super) struct Question {
    tag: u64,
    pub id: Id,
    standing: Standing,
    /// The record whose bytes a hub need not send.
    pub cached: Option<Record>,
    /// The records that came with acknowledgements.
    offered: Vec<Record>,
    /// The latest answer.
    told: Option<Told>,
    tried: Vec<Id>,
    /// When the last hub was asked, until it has replied.
    asked_at: Option<Time>,
    has_any_replied: bool,
    has_any_taken: bool,
    ask_at: Time,
    /// While the members are asked too.
    members_until: Time,
}

impl Timed for Question {
    fn wake_at(&self) -> Time {
        self.ask_at.min(self.members_until)
    }
}

impl Question {
    /// One that is put to a hub at once.
    pub fn new(tag: u64, id: Id, standing: Standing, cached: Option<Record>) -> Question {
        let (offered, told, tried, asked_at, has_any_replied, ask_at) = Default::default();
        Question {
            tag,
            id,
            standing,
            cached,
            offered,
            told,
            tried,
            asked_at,
            has_any_replied,
            has_any_taken: false,
            ask_at,
            members_until: Time::NEVER,
        }
    }

    /// One that waits for the members first.
    pub fn after_members(self, until: Time) -> Question {
        Question { ask_at: until, members_until: until, ..self }
    }

    /// A member has refused. The others may yet prove the answer.
    pub fn hasten(&mut self, now: Time) {
        if self.tried.is_empty() {
            self.ask_at = now;
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env, choice: &Choice) -> Step {
        let now = env.cx.now;
        if now >= self.members_until {
            self.members_until = Time::NEVER;
            return Step::LeaveMembers;
        }
        if let Some((silent, _)) = self.tried.last().zip(self.asked_at) {
            env.cx.links.note_unanswered(*silent, now);
        }
        let Some(hub) = choice.nearest(env, self.id, &self.standing, &self.tried).cloned() else {
            return Step::Alone;
        };
        self.ask(env, &hub.contact, None);
        env.cx.delays.hub_gets += u64::from(self.tried.is_empty());
        self.tried.push(hub.id());
        let is_hasty = self.tried.len() <= HASTY_TRIES;
        self.asked_at = Some(now);
        self.ask_at = if is_hasty { now + Path::to(env, &hub).timeout } else { self.timeout_at(env) };
        if self.tried.len() == HASTY_TRIES + 1 {
            Step::HubsFail { has_any_replied: self.has_any_replied, has_any_taken: self.has_any_taken }
        } else {
            Step::Waiting
        }
    }

    /// A hub that has the question is most likely waiting for the members, and each further hub adds to their load.
    fn timeout_at(&self, env: &Env) -> Time {
        env.cx.now + backoff(env.cx.links.stranger_timeout(), self.tried.len() as u32)
    }

    pub fn was_put_to(&self, hub: &Sender) -> bool {
        self.tried.contains(&hub.id())
    }

    /// Whether that is the reply that the question was waiting for.
    fn note_reply(&mut self, env: &mut Env, from: &Sender) -> bool {
        self.has_any_replied = true;
        let asked_at = self.asked_at.take_if(|_| self.tried.last() == Some(&from.id()));
        asked_at.inspect(|at| env.cx.note_reply(from, *at)).is_some()
    }

    pub fn handle_taken(&mut self, env: &mut Env, from: &Sender, likely: Option<Record>, len: Option<u32>) {
        self.has_any_taken = true;
        if self.note_reply(env, from) {
            self.ask_at = self.timeout_at(env) + env.cx.budget.transfer_time(2 * len.unwrap_or(0) as usize);
        }
        if self.offered.len() < OFFERS_MAX {
            self.offered.extend(likely);
        }
    }

    pub fn handle_refusal(&mut self, env: &mut Env, from: &Sender) {
        if self.note_reply(env, from) && self.tried.len() <= HASTY_TRIES {
            self.ask_at = env.cx.now;
        }
    }

    pub fn handle_told(&mut self, env: &mut Env, from: &Sender, told: Told) {
        let is_first = self.told.replace(told).is_none();
        if let Some(Told::Version(version)) = self.told
            && is_first
            && self.answer().is_none()
        {
            self.ask(env, &from.contact, Some(version));
        }
    }

    /// What a hub has said, once this node has its bytes.
    pub fn answer(&self) -> Option<(u64, Progress)> {
        let record = match self.told.as_ref()? {
            Told::Value(record) => record.as_ref(),
            Told::Version(version) => {
                Some(self.cached.iter().chain(&self.offered).find(|it| it.version == *version)?)
            }
        };
        Some((self.tag, Progress::Done(record.cloned())))
    }

    fn ask(&self, env: &mut Env, hub: &Contact, want: Option<Version>) {
        let have = self.cached.as_ref().map(|record| record.version);
        env.cx.send(hub, ToEntry::Ask { tag: self.tag, id: self.id, have, unused: true, want });
    }
}
