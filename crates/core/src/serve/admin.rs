//! Operators' requests: where an ID belongs, another node's status, recovery and erasure.

use std::collections::VecDeque;
use std::time::Duration;

use super::agenda::{Agenda, Timed};
use super::search::likely_members;
use super::{Env, paths};
use crate::context::pace::RealTime;
use crate::types::{
    Answer, Contact, Erasure, Failure, Id, Located, Neighbourhood, RecoveryOrder, Response, Ticket, Time, ms,
};
use crate::wire::{Message, ToElection, ToEntry};

const TRIES_MAX: u32 = 6;
const RETRY: Duration = ms(400);

pub(super) enum Inquiry {
    Locate { id: Id, by_fingers: bool, is_looking_up: bool },
    Inspect { contact: Contact, tries: u32 },
    Recover { order: Box<RecoveryOrder>, tries: u32 },
    Erase { contact: Contact, erasure: Erasure, tries: u32 },
}

struct Open {
    inquiry: Inquiry,
    ticket: Ticket,
    deadline: RealTime,
    retry_at: Time,
}

impl Timed for Open {
    fn wake_at(&self) -> Time {
        self.retry_at
    }
}

#[derive(Default)]
pub(super) struct Inquiries {
    open: Agenda<Open>,
    answers: VecDeque<(Ticket, Answer)>,
}

impl Inquiries {
    pub fn begin(&mut self, env: &mut Env, ticket: Ticket, inquiry: Inquiry, deadline: RealTime) {
        let tag = env.cx.next_serial();
        self.open.insert(tag, Open { inquiry, ticket, deadline, retry_at: env.cx.now });
        self.pursue(env, tag);
    }

    fn step(&mut self, tag: u64, input: impl FnOnce(&mut Open) -> Option<Answer>) {
        if let Some(answer) = self.open.update(tag, input).flatten() {
            self.finish(tag, answer);
        }
    }

    fn pursue(&mut self, env: &mut Env, tag: u64) {
        self.step(tag, |open| {
            open.retry_at = env.cx.now + RETRY;
            let is_late = env.cx.pace.real_now() >= open.deadline;
            (is_late || !open.inquiry.pursue(env, tag)).then_some(Err(Failure::Unavailable))
        });
    }

    pub fn was_put_to(&self, tag: u64, node: Id) -> bool {
        self.open.get(tag).is_some_and(|open| match &open.inquiry {
            Inquiry::Locate { .. } => false,
            Inquiry::Inspect { contact, .. } | Inquiry::Erase { contact, .. } => contact.id() == node,
            Inquiry::Recover { order, .. } => order.plan.agent.id() == node,
        })
    }

    pub fn finish(&mut self, tag: u64, answer: Answer) {
        self.answers.extend(self.open.remove(tag).map(|open| (open.ticket, answer)));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>, hops: u32) {
        self.step(tag, |open| open.inquiry.handle_found(env, found, hops).map(Ok));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.open.due(env.cx.now).into_iter().for_each(|tag| self.pursue(env, tag));
    }

    pub fn expire(&mut self, env: &mut Env) {
        let late = self.open.iter().filter(|(_, open)| env.cx.has_passed(open.deadline));
        for tag in late.map(|(tag, _)| tag).collect::<Vec<_>>() {
            self.finish(tag, Err(Failure::Unavailable));
        }
    }

    pub fn poll(&mut self) -> Option<(Ticket, Answer)> {
        self.answers.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.open.next_timer()
    }
}

impl Inquiry {
    pub fn locate(id: Id, by_fingers: bool) -> Inquiry {
        Inquiry::Locate { id, by_fingers, is_looking_up: false }
    }

    pub fn inspect(contact: Contact) -> Inquiry {
        Inquiry::Inspect { contact, tries: 0 }
    }

    pub fn recover(order: Box<RecoveryOrder>) -> Inquiry {
        Inquiry::Recover { order, tries: 0 }
    }

    /// Sends what is needed now. Returns whether there is still hope.
    fn pursue(&mut self, env: &mut Env, tag: u64) -> bool {
        match self {
            Inquiry::Locate { id, by_fingers, is_looking_up } => {
                if !std::mem::replace(is_looking_up, true) {
                    env.ring.lookup(env.cx, tag, *id, *by_fingers);
                }
                true
            }
            Inquiry::Inspect { contact, tries } => ask(env, contact, tries, ToEntry::Inspect { tag }.into()),
            Inquiry::Erase { contact, erasure, tries } => {
                ask(env, contact, tries, ToEntry::Erase { tag, erasure: erasure.clone() }.into())
            }
            Inquiry::Recover { order, tries } => {
                ask(env, &order.plan.agent, tries, ToElection::Recover { tag, order: order.clone() }.into())
            }
        }
    }

    fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>, hops: u32) -> Option<Response> {
        let Inquiry::Locate { is_looking_up, .. } = self else { return None };
        *is_looking_up = false;
        let around = found.as_ref()?;
        let (owner, replicas) = (around.successors.first()?.clone(), likely_members(env, around));
        Some(Response::Located(Located { owner, predecessor: around.predecessor, replicas, hops }))
    }
}

/// Returns false once it has been tried often enough.
fn ask(env: &mut Env, to: &Contact, tries: &mut u32, message: Message) -> bool {
    if *tries == TRIES_MAX {
        return false;
    }
    *tries += 1;
    env.cx.send(to, message.clone());
    if *tries > 2 {
        let relays = env.ring.successors().into_iter().map(|peer| peer.contact);
        paths::send_by_relay(env, relays, to, message);
    }
    true
}
