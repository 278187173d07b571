//! Rule 23 under an owner of 0.3.0, which asks for no audit: a member asks it for a pulse before it takes its writes.
//!
//! Pulses are all that such an owner has to give itself away by. The question also tells it what the member remembers.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::held::{Held, is_write};
use super::inquiry::INQUIRY_TIME_MAX;
use super::{INQUIRY_RESEND, Rollback, nonce};
use crate::context::Context;
use crate::replica::env::Env;
use crate::types::{Boot, Contact, Features, Id, Sender, Time, kept, secs};
use crate::wire::{Message, Pulse, Reply, ToOwner};

/// By then the owner has given its writes up.
const SILENCE_MAX: Duration = secs(12);

#[derive(Default)]
pub(in crate::replica) struct ElderOwners(FxHashMap<(Id, Boot), Orders>);

struct Orders {
    owner: Contact,
    /// Its nonce, and the writes that had come when it was first asked.
    question: Option<(u32, Held)>,
    later: Held,
    ask_at: Time,
    heard_at: Time,
    /// One more question is due, to learn of the batch that has the last writes.
    owes_question: bool,
    /// It seemed put back, and has until then to end its run.
    barred_until: Time,
}

fn is_elder(env: &Env, id: Id) -> bool {
    env.ring.record(id).is_some_and(|record| !record.supports(Features::PEDIGREES))
        && env.cx.me.supports(Features::PEDIGREES)
        && kept("an-elder-owner-is-asked-first")
}

/// Whether these messages could confirm such an owner's copy. A pulse then goes first.
pub(super) fn confirms_an_elder(env: &Env, to: &Contact, messages: &[Message]) -> bool {
    let is_alive =
        |it: &Message| matches!(it, Message::Owner(ToOwner::Reply { reply: Reply::Alive { .. }, .. }));
    messages.iter().any(is_alive) && is_elder(env, to.id())
}

impl ElderOwners {
    /// Gives a message back, unless it must wait for its sender's pulse.
    pub fn hold(&mut self, env: &Env, from: &Sender, message: Message) -> Option<Message> {
        if !is_write(&message) || env.cx.me.id() == from.id() || !is_elder(env, from.id()) {
            return Some(message);
        }
        let orders = self.0.entry((from.id(), from.boot)).or_insert_with(|| {
            let (question, later, ask_at, owes_question, barred_until) = Default::default();
            Orders {
                owner: from.contact,
                question,
                later,
                ask_at,
                heard_at: env.cx.now,
                owes_question,
                barred_until,
            }
        });
        orders.owner = from.contact;
        orders.later.push(message);
        None
    }

    /// Returns the messages that waited for this pulse.
    pub(super) fn hear(
        &mut self,
        from: &Sender,
        pulse: &Pulse,
        has_gone_back: bool,
        now: Time,
    ) -> Vec<Message> {
        let Some(orders) = self.0.get_mut(&(from.id(), from.boot)) else { return Vec::new() };
        if has_gone_back {
            orders.barred_until = now + INQUIRY_TIME_MAX + INQUIRY_RESEND;
        }
        let answered = pulse.nonce.filter(|_| !pulse.is_question && now >= orders.barred_until);
        let Some((_, held)) = orders.question.take_if(|(nonce, _)| answered == Some(*nonce)) else {
            return Vec::new();
        };
        (orders.heard_at, orders.owes_question, orders.ask_at) =
            (now, !held.is_empty(), now + INQUIRY_RESEND);
        held.into_messages()
    }

    fn take_questions(&mut self, cx: &mut Context) -> Vec<(Contact, u32)> {
        let is_busy = |it: &Orders| it.question.is_some() || !it.later.is_empty() || it.owes_question;
        self.0.retain(|_, orders| is_busy(orders) && cx.now - orders.heard_at < SILENCE_MAX);
        let question = |orders: &mut Orders| {
            if !cx.is_due(orders.ask_at) && (orders.question.is_some() || orders.later.is_empty()) {
                return None;
            }
            orders.ask_at =
                cx.wake_after(cx.links.timeout(orders.owner.id()).max((cx.now - orders.heard_at) / 4));
            let (nonce, _) =
                orders.question.get_or_insert_with(|| (nonce(cx), std::mem::take(&mut orders.later)));
            Some((orders.owner, *nonce))
        };
        self.0.values_mut().filter_map(question).collect()
    }
}

impl Rollback {
    pub(super) fn ask_elder_owners(&mut self, env: &mut Env) {
        for (to, nonce) in self.elder_owners.take_questions(env.cx) {
            let question = Pulse { is_question: true, nonce: Some(nonce), ..self.pulse(env, to.id(), None) };
            env.cx.send(&to, Message::Pulse(question));
        }
    }
}
