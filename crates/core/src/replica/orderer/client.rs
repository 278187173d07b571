//! Whom an orderer answers.

use super::sessions::carried_len;
use crate::replica::env::Env;
use crate::types::{Id, Sender};
use crate::wire::{Class, Outcome, ToEntry};

#[derive(Clone, Copy)]
pub(super) struct Client {
    pub sender: Sender,
    pub serial: u64,
}

impl Client {
    pub fn answer(self, env: &mut Env, outcome: Outcome) {
        let len = carried_len(&outcome);
        env.cx.send_value(&self.sender.contact, len, ToEntry::Outcome { serial: self.serial, outcome });
    }
}

pub(super) fn refusal(env: &mut Env, id: Id) -> Outcome {
    // The route is most of the reply, and the other members can tell it too.
    let has_room = env.cx.budget.has_room(Class::Request);
    if !has_room {
        env.line.note_refusal(env.cx);
    }
    Outcome::Refused(env.known_route(id).filter(|_| has_room))
}
