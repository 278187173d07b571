//! Follows one request at a time by what is sent for its key, so that a slow one can say where its time went.

use std::fmt::Write as _;
use std::time::Duration;

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::types::{Answer, Contact, Id, Notice, Request, Ticket, secs};
use crate::wire::ring::OverlayMessage;
use crate::wire::{Class, Message, ToEntry, ToMember, ToOrderer};

const SLOW: Duration = secs(1);
const REPORT_GAP: Duration = secs(10);
const STEPS_MAX: usize = 12;

struct Step {
    after: Duration,
    what: &'static str,
    first: Contact,
    count: usize,
    uplink_wait: Duration,
}

struct Followed {
    ticket: Ticket,
    verb: &'static str,
    id: Id,
    began: RealTime,
}

#[derive(Default)]
pub(super) struct Trace {
    followed: Option<Followed>,
    steps: Vec<Step>,
    quiet_until: RealTime,
}

fn step_for(message: &Message, id: Id) -> Option<&'static str> {
    match message {
        Message::Member(ToMember::Read(read)) if read.id == id => Some("asked the member"),
        Message::Member(ToMember::Peek(peek)) if peek.id == id => Some("asked for the copy at"),
        Message::Entry(ToEntry::Ask { id: asked, .. }) if *asked == id => Some("asked the hub"),
        Message::Orderer(ToOrderer::GetMany { ids, .. }) if ids.contains(&id) => Some("asked the owner"),
        Message::Orderer(ToOrderer::Submit(submit)) if submit.command.id() == id => {
            Some("sent it to the owner")
        }
        Message::Overlay(OverlayMessage::Lookup(_, query)) if query.target == id => Some("looked it up by"),
        _ => None,
    }
}

impl Trace {
    pub fn begin(&mut self, cx: &Context, ticket: Ticket, request: &Request) {
        let began = cx.pace.real_now();
        if self.followed.is_some() || began < self.quiet_until {
            return;
        }
        let (verb, key) = match request {
            Request::Get { key } | Request::Measure { key } | Request::Aged { key, .. } => ("get", key),
            Request::Write(write) => ("write", &write.key),
            _ => return,
        };
        self.followed = Some(Followed { ticket, verb, id: Id::of_key(key), began });
        self.steps.clear();
    }

    pub fn note_outbox(&mut self, cx: &Context) {
        cx.outbox.iter().for_each(|((to, _), messages)| self.note_sent(cx, to, messages));
    }

    pub fn note_sent(&mut self, cx: &Context, to: &Contact, messages: &[Message]) {
        let Some(Followed { id, began, .. }) = self.followed else { return };
        let Some(what) = messages.iter().find_map(|message| step_for(message, id)) else { return };
        let (after, has_room) = (cx.pace.real_now() - began, self.steps.len() < STEPS_MAX);
        match self.steps.iter_mut().find(|step| (step.after, step.what) == (after, what)) {
            Some(step) => step.count += 1,
            None if has_room => {
                let uplink_wait = cx.budget.wait(Class::Request);
                self.steps.push(Step { after, what, first: *to, count: 1, uplink_wait });
            }
            None => {}
        }
    }

    pub fn end(&mut self, cx: &mut Context, ticket: Ticket, answer: &Answer) {
        let Some(Followed { verb, id, began, .. }) = self.followed.take_if(|it| it.ticket == ticket) else {
            return;
        };
        let now = cx.pace.real_now();
        if now - began < SLOW {
            return;
        }
        self.quiet_until = now + REPORT_GAP;
        let mut line = format!("a {verb} of {id} took {} ms:", (now - began).as_millis());
        for Step { after, what, first, count, uplink_wait } in &self.steps {
            _ = write!(line, " at {} {what} {}", after.as_millis(), first.addr);
            if *count > 1 {
                _ = write!(line, " and {} more", count - 1);
            }
            if !uplink_wait.is_zero() {
                _ = write!(line, ", behind {} ms of this node's uplink", uplink_wait.as_millis());
            }
            line.push(';');
        }
        if self.steps.is_empty() {
            line.push_str(" it sent nothing, as it waited its turn or for this node's own copy;");
        }
        _ = match answer {
            Ok(_) => write!(line, " it succeeded"),
            Err(failure) => write!(line, " it failed: {failure}"),
        };
        cx.notify(Notice::SlowRequest(line));
    }
}
