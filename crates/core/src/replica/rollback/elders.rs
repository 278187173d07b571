//! Rule 23 for a member of 0.3.0, an *elder*. It can't say what its owner sent it, but it remembers pulses.
//!
//! So an owner tells it of each batch that it syncs, and asks it with each round. An elder that has a write which the
//! owner has forgotten then knows of a batch that the owner lacks.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Rollback;
use crate::replica::env::Env;
use crate::types::{Contact, Id, Progress, Time, kept, secs};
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
}

impl Elders {
    /// The question goes ahead of whatever is sent to it in this step.
    pub fn ask(&mut self, contact: Contact, now: Time) {
        let heard_at = self.heard_at(contact.id()).unwrap_or_default();
        self.0.insert(contact.id(), Elder { contact, asked_at: now, told: None, heard_at });
    }

    /// When it last said what it remembers. `None` unless it has been asked.
    pub fn heard_at(&self, id: Id) -> Option<Time> {
        Some(self.0.get(&id)?.heard_at)
    }

    pub(super) fn note_pulse(&mut self, from: Id, now: Time) {
        self.0.entry(from).and_modify(|elder| elder.heard_at = now);
    }

    /// Those that are owed a pulse, and whether it is a question.
    fn take_due(&mut self, progress: Progress, now: Time) -> Vec<(Contact, bool)> {
        self.0.retain(|_, elder| now - elder.asked_at < TELLING_TIME);
        let due = |elder: &mut Elder| match elder.told.replace(progress) {
            None => Some((elder.contact, true)),
            Some(told) => {
                (told != progress && kept("an-elder-is-told-of-each-batch")).then_some((elder.contact, false))
            }
        };
        self.0.values_mut().filter_map(due).collect()
    }
}

impl Rollback {
    pub(super) fn tell_elders(&self, env: &mut Env) {
        let due = env.logbooks.elders.take_due(env.disk.history.progress(), env.cx.now);
        if due.is_empty() {
            return;
        }
        let later = std::mem::take(&mut env.cx.outbox);
        for (to, is_question) in due {
            env.cx.send(&to, Message::Pulse(Pulse { is_question, ..self.pulse(env, to.id(), None) }));
        }
        later.into_iter().for_each(|(to, messages)| env.cx.outbox.entry(to).or_default().extend(messages));
    }
}
