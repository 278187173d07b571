//! Operators' requests: where an ID belongs, another node's status, and recovery.

use std::time::Duration;

use super::Entry;
use super::recovery::Recovery;
use super::search::likely_members;
use crate::context::pace::RealTime;
use crate::serve::Env;
use crate::types::{
    Answer, Contact, Failure, Id, Located, Neighbourhood, Response, Sender, Ticket, Time, ms,
};
use crate::wire::{Report, ToEntry};

const INSPECT_TRIES_MAX: u32 = 6;
pub(super) const RETRY: Duration = ms(400);

pub(super) enum Inquiry {
    Locate { id: Id, by_fingers: bool, is_looking_up: bool },
    Inspect { contact: Contact, tries: u32 },
    Recover(Recovery),
}

impl Entry {
    pub(super) fn start_inquiry(
        &mut self,
        env: &mut Env,
        inquiry: Inquiry,
        ticket: Ticket,
        deadline: RealTime,
    ) {
        let tag = env.cx.next_serial();
        self.inquiries.insert(tag, (inquiry, ticket, Time(0), deadline));
        self.pursue_inquiry(env, tag);
    }

    pub(super) fn pursue_inquiry(&mut self, env: &mut Env, tag: u64) {
        let Some((inquiry, _, retry_at, deadline)) = self.inquiries.get_mut(&tag) else { return };
        if env.cx.has_passed(*deadline) {
            self.finish_inquiry(env, tag, Err(Failure::Unavailable));
        } else if env.cx.is_due(*retry_at) {
            match inquiry.pursue(env, tag) {
                Ok(wait) => *retry_at = env.cx.wake_after(wait),
                Err(failure) => self.finish_inquiry(env, tag, Err(failure)),
            }
        }
    }

    pub(super) fn finish_inquiry(&mut self, env: &mut Env, tag: u64, answer: Answer) {
        if let Some((_, ticket, ..)) = self.inquiries.remove(&tag) {
            self.answer(env, ticket, answer);
        }
    }
}

impl Inquiry {
    /// Sends what is needed now, and returns how long to wait for it.
    pub fn pursue(&mut self, env: &mut Env, tag: u64) -> Result<Duration, Failure> {
        match self {
            Inquiry::Locate { id, by_fingers, is_looking_up } => {
                if !std::mem::replace(is_looking_up, true) {
                    env.ring.lookup(env.cx, tag, *id, *by_fingers);
                }
            }
            Inquiry::Inspect { tries: INSPECT_TRIES_MAX, .. } => return Err(Failure::Unavailable),
            Inquiry::Inspect { contact, tries } => {
                *tries += 1;
                env.cx.send(contact, ToEntry::Inspect { tag });
                if let Some(relay) = env.cx.rng.choice(env.ring.successors()).filter(|_| *tries > 2) {
                    env.cx.send_via(&relay.contact, contact, ToEntry::Inspect { tag });
                }
            }
            Inquiry::Recover(recovery) => recovery.pursue(env, tag),
        }
        Ok(RETRY)
    }

    pub fn handle_found(
        &mut self,
        env: &mut Env,
        tag: u64,
        found: &Option<Neighbourhood>,
        hops: u32,
    ) -> Option<Response> {
        match self {
            Inquiry::Locate { is_looking_up, .. } => {
                *is_looking_up = false;
                let around = found.as_ref()?;
                let (owner, replicas) = (around.successors.first()?.clone(), likely_members(env, around));
                Some(Response::Located(Located { owner, predecessor: around.predecessor, replicas, hops }))
            }
            Inquiry::Recover(recovery) => {
                recovery.handle_found(env, tag, found);
                None
            }
            Inquiry::Inspect { .. } => None,
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) -> Option<Response> {
        let Inquiry::Recover(recovery) = self else { return None };
        recovery.handle_report(env, from, report).then_some(Response::Recovered)
    }
}
