//! Rule 23 for a member of 0.3.0, an *elder*. It can't say what its owner sent it, but it remembers pulses.
//!
//! So an owner tells it of each batch that it syncs, and asks it with each round. An elder that has a write which the
//! owner has forgotten then knows of a batch that the owner lacks.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Rollback, nonce};
use crate::replica::env::Env;
use crate::types::{Boot, Contact, Id, Progress, Sender, Time, kept, secs};
use crate::wire::{Message, Pulse};

/// A write is synced or given up within this time of its round.
const TELLING_TIME: Duration = secs(20);

#[derive(Default)]
pub(crate) struct Elders(FxHashMap<Id, Elder>);

struct Elder {
    contact: Contact,
    asked_at: Time,
    /// `None` while a question is due.
    told: Option<Progress>,
    heard_at: Time,
    /// The nonce of the question that is open, and when that was first asked.
    question: Option<(u32, Time)>,
    /// The run that answered the last, and when that was first asked.
    cleared: Option<(Boot, Time)>,
}

impl Elders {
    /// The question goes ahead of whatever is sent to it in this step.
    pub fn ask(&mut self, contact: Contact, now: Time) {
        let known = self.0.get(&contact.id()).map(|it| (it.heard_at, it.question, it.cleared));
        let (heard_at, question, cleared) = known.unwrap_or_default();
        self.0
            .insert(contact.id(), Elder { contact, asked_at: now, told: None, heard_at, question, cleared });
    }

    /// When that run was last asked, and then remembered nothing that this node has forgotten.
    pub fn cleared_as_of(&self, id: Id, run: Boot) -> Option<Time> {
        self.0.get(&id)?.cleared.filter(|(boot, _)| *boot == run).map(|(_, asked_at)| asked_at)
    }

    /// When it last said what it remembers. `None` unless it has been asked.
    pub fn heard_at(&self, id: Id) -> Option<Time> {
        Some(self.0.get(&id)?.heard_at)
    }

    pub(super) fn note_pulse(&mut self, from: Id, now: Time) {
        self.0.entry(from).and_modify(|elder| elder.heard_at = now);
    }

    /// Those that are owed a pulse, and its nonce if it is a question.
    fn take_due(&mut self, progress: Progress, nonce: u32, now: Time) -> Vec<(Contact, Option<u32>)> {
        self.0.retain(|_, elder| now - elder.asked_at < TELLING_TIME);
        let due = |elder: &mut Elder| match elder.told.replace(progress) {
            None => Some((elder.contact, Some(elder.question.get_or_insert((nonce, now)).0))),
            Some(told) => {
                (told != progress && kept("an-elder-is-told-of-each-batch")).then_some((elder.contact, None))
            }
        };
        self.0.values_mut().filter_map(due).collect()
    }
}

impl Rollback {
    /// Call it once the pulse has been weighed. Returns whether it is an elder's answer, and has raised no doubt.
    pub fn take_elders_answer(&self, env: &mut Env, from: &Sender, pulse: &Pulse) -> bool {
        let Some(elder) = env.logbooks.elders.0.get_mut(&from.id()) else { return false };
        let answered = elder.question.take_if(|(nonce, _)| !pulse.is_question && pulse.nonce == Some(*nonce));
        let cleared = answered.filter(|_| self.inquiry.is_none() && self.ends_after.is_none());
        elder.cleared = cleared.map(|(_, asked_at)| (from.boot, asked_at)).or(elder.cleared);
        cleared.is_some()
    }

    pub(super) fn tell_elders(&self, env: &mut Env) {
        let due = env.logbooks.elders.take_due(env.disk.history.progress(), nonce(env.cx), env.cx.now);
        if due.is_empty() {
            return;
        }
        let later = std::mem::take(&mut env.cx.outbox);
        for (to, nonce) in due {
            let pulse = Pulse { is_question: nonce.is_some(), nonce, ..self.pulse(env, to.id(), None) };
            env.cx.send(&to, Message::Pulse(pulse));
        }
        later.into_iter().for_each(|(to, messages)| env.cx.outbox.entry(to).or_default().extend(messages));
    }
}
