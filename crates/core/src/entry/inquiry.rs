//! Operators' requests: where an ID belongs, another node's status, and recovery.

use std::time::Duration;

use super::Entry;
use super::recovery::Recovery;
use super::search::likely_members;
use crate::id::Id;
use crate::local::Local;
use crate::message::{Report, ToEntry};
use crate::overlay::Neighbourhood;
use crate::pace::RealTime;
use crate::peer::{Contact, Sender};
use crate::request::{Answer, Failure, Located, Response, Ticket};
use crate::time::{Time, ms};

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
        local: &mut Local,
        inquiry: Inquiry,
        ticket: Ticket,
        deadline: RealTime,
    ) {
        let tag = local.cx.next_serial();
        self.inquiries.insert(tag, (inquiry, ticket, Time(0), deadline));
        self.pursue_inquiry(local, tag);
    }

    pub(super) fn pursue_inquiry(&mut self, local: &mut Local, tag: u64) {
        let Some((inquiry, _, retry_at, deadline)) = self.inquiries.get_mut(&tag) else { return };
        if local.has_passed(*deadline) {
            self.finish_inquiry(local, tag, Err(Failure::Unavailable));
        } else if local.is_due(*retry_at) {
            match inquiry.pursue(local, tag) {
                Ok(wait) => *retry_at = local.wake_after(wait),
                Err(failure) => self.finish_inquiry(local, tag, Err(failure)),
            }
        }
    }

    pub(super) fn finish_inquiry(&mut self, local: &mut Local, tag: u64, answer: Answer) {
        if let Some((_, ticket, ..)) = self.inquiries.remove(&tag) {
            self.answer(local, ticket, answer);
        }
    }
}

impl Inquiry {
    /// Sends what is needed now, and returns how long to wait for it.
    pub fn pursue(&mut self, local: &mut Local, tag: u64) -> Result<Duration, Failure> {
        match self {
            Inquiry::Locate { id, by_fingers, is_looking_up } => {
                if !std::mem::replace(is_looking_up, true) {
                    local.overlay.lookup(&mut local.cx, tag, *id, *by_fingers);
                }
            }
            Inquiry::Inspect { tries: INSPECT_TRIES_MAX, .. } => return Err(Failure::Unavailable),
            Inquiry::Inspect { contact, tries } => {
                *tries += 1;
                local.cx.send(contact, ToEntry::Inspect { tag });
                if let Some(relay) = local.cx.rng.choice(local.overlay.successors()).filter(|_| *tries > 2) {
                    local.cx.send_via(&relay.contact, contact, ToEntry::Inspect { tag });
                }
            }
            Inquiry::Recover(recovery) => recovery.pursue(local, tag),
        }
        Ok(RETRY)
    }

    pub fn handle_found(
        &mut self,
        local: &mut Local,
        tag: u64,
        found: &Option<Neighbourhood>,
        hops: u32,
    ) -> Option<Response> {
        match self {
            Inquiry::Locate { is_looking_up, .. } => {
                *is_looking_up = false;
                let around = found.as_ref()?;
                let (owner, replicas) = (around.successors.first()?.clone(), likely_members(local, around));
                Some(Response::Located(Located { owner, predecessor: around.predecessor, replicas, hops }))
            }
            Inquiry::Recover(recovery) => {
                recovery.handle_found(local, tag, found);
                None
            }
            Inquiry::Inspect { .. } => None,
        }
    }

    pub fn handle_report(&mut self, local: &mut Local, from: &Sender, report: Report) -> Option<Response> {
        let Inquiry::Recover(recovery) = self else { return None };
        recovery.handle_report(local, from, report).then_some(Response::Recovered)
    }
}
