//! Whom an orderer answers.

use super::sessions::carried_len;
use crate::replica::env::Env;
use crate::types::{Id, Sender};
use crate::wire::{Class, Outcome, ToEntry};

#[derive(Clone, Copy)]
pub(super) struct Client {
    pub sender: Sender,
    pub serial: u64,
    pub bundle: Option<InBundle>,
}

/// Where a write came, if not alone.
#[derive(Clone, Copy)]
pub(super) struct InBundle {
    pub serial: u64,
    pub place: u32,
    /// The whole bundle's. Its writes wait for a line as that many bytes do.
    pub len: usize,
}

impl Client {
    pub fn bundle_len(&self) -> usize {
        self.bundle.map_or(0, |bundle| bundle.len)
    }

    /// For a repeat or a refusal, which is not counted as a value.
    pub fn tell(self, env: &mut Env, outcome: Outcome) {
        match self.bundle {
            Some(it) => env.cx.bundle_outcome(&self.sender.contact, (it.serial, it.place), outcome),
            None => env.cx.send(&self.sender.contact, ToEntry::Outcome { serial: self.serial, outcome }),
        }
    }

    pub fn answer(self, env: &mut Env, outcome: Outcome) {
        env.cx.note_value(&self.sender.contact, carried_len(&outcome));
        self.tell(env, outcome);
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
