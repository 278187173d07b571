//! An entry node's side of the protocol: it sees each client request through, and answers by the deadline.

mod admission;
mod attempts;
mod env;
mod forward;
mod get;
mod hubs;
mod inquiry;
mod recovery;
mod rounds;
mod search;
mod subscribers;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::admission::{Admission, Decision};
pub(crate) use self::env::{Env, LocalReplica};
use self::forward::Forward;
use self::get::Get;
use self::hubs::Hubs;
use self::inquiry::Inquiry;
use self::recovery::Recovery;
use self::rounds::Cached;
use self::subscribers::Subscribers;
use crate::context::pace::RealTime;
use crate::types::{
    Answer, Change, Contact, Event, Failure, Id, KEY_LEN_MAX, Neighbourhood, Recent, Request, Response,
    Sender, Ticket, Time, VALUE_LEN_MAX, Version, Write, ms,
};
use crate::wire::{Command, Report, ToEntry};

/// Requests are given up this long before their deadline, to leave time for the answer.
const DEADLINE_MARGIN: Duration = ms(100);
/// The most bytes that writes in flight may hold.
const WRITES_LEN_MAX: usize = 64 << 20;

/// Who is waiting for a get or a forward.
enum Waiter {
    Client(Ticket),
    /// With the key, to be sure that no other key has its ID.
    Reader(Ticket, Bytes),
    /// A reader that came while its key was being read, and so needed no admission.
    Rider(Ticket, Bytes),
    /// Another node's get, by its tag, and the version that it holds.
    Asker(Contact, u64, Option<Version>),
    /// A write whose owner fell silent, by its serial.
    ReadBack(u64),
    /// A get that has asked the owner, by its tag.
    Get(u64),
}

#[derive(Default)]
pub(crate) struct Entry {
    admission: Admission,
    gets: FxHashMap<u64, Get>,
    latest_gets: FxHashMap<Id, u64>,
    unbegun: Vec<u64>,
    hubs: Hubs,
    subscribers: Subscribers,
    /// Other nodes' gets that this one holds as their hub.
    askers: usize,
    /// Records read lately. They spare bytes, never a round of reads.
    cache: Recent<Id, Cached>,
    /// By the serial of the latest attempt.
    forwards: BTreeMap<u64, Forward>,
    inquiries: BTreeMap<u64, (Inquiry, Ticket, Time, RealTime)>,
    clients: usize,
    writes_len: usize,
}

fn value_len(request: &Request) -> usize {
    match request {
        Request::Write(Write { change: Change::Put(value), .. }) => value.len(),
        _ => 0,
    }
}

fn validate(request: &Request) -> Result<(), Failure> {
    match request {
        Request::Get { key } | Request::Write(Write { key, .. })
            if !(1..=KEY_LEN_MAX).contains(&key.len()) =>
        {
            Err(Failure::KeyLength)
        }
        _ if value_len(request) > VALUE_LEN_MAX => Err(Failure::ValueLength),
        _ => Ok(()),
    }
}

fn why_unavailable(env: &Env, id: Id) -> Failure {
    let is_short = env.likely_route(id).is_some_and(|route| !route.roster.serving);
    if is_short { Failure::TooFewHosts } else { Failure::Unavailable }
}

impl Entry {
    pub fn is_idle(&self) -> bool {
        self.clients == 0
    }

    pub fn submit(&mut self, env: &mut Env, ticket: Ticket, request: Request) -> Result<(), Failure> {
        validate(&request)?;
        let needs_archive = matches!(request, Request::Get { .. } | Request::Write(_) | Request::Scan { .. });
        if let Request::Recover(_) = request {
            env.ring.stand_alone_if_only_node(env.cx);
        }
        if !env.ring.is_joined() {
            return Err(Failure::NotJoined);
        } else if needs_archive && !env.replica.has_lineage() {
            return Err(Failure::TooFewHosts);
        } else if self.clients >= env.cx.config.requests_max || self.writes_len > WRITES_LEN_MAX {
            return Err(Failure::Overloaded);
        }
        self.clients += 1;
        self.writes_len += value_len(&request);
        self.admission.enqueue(ticket, request, env.cx.pace.real_now());
        Ok(())
    }

    /// Starts the requests that there is room for. Returns whether there were any.
    pub fn admit(&mut self, env: &mut Env) -> bool {
        let mut has_started = false;
        let time_allowed = env.cx.config.deadline.saturating_sub(DEADLINE_MARGIN);
        loop {
            // It costs the ring nothing, and must not take the place of a request for another key.
            let is_rider =
                matches!(self.admission.peek(), Some(Request::Get { key }) if self.is_being_read(env, key));
            let Some((decision, ticket, request, arrived)) = self.admission.poll(env, is_rider) else {
                break;
            };
            self.writes_len -= value_len(&request);
            match (decision, request) {
                (Decision::Start, Request::Get { key }) if is_rider => {
                    self.start_get(env, Id::of_key(&key), Waiter::Rider(ticket, key), arrived + time_allowed);
                }
                (Decision::Start, request) => {
                    self.start(env, ticket, request, arrived + time_allowed);
                    has_started = true;
                }
                (Decision::Refuse, _) => {
                    self.clients -= 1;
                    env.cx.events.push_back(Event::Answer(ticket, Err(Failure::Overloaded)));
                }
            }
        }
        self.begin_gets(env) || has_started
    }

    fn start(&mut self, env: &mut Env, ticket: Ticket, request: Request, deadline: RealTime) {
        env.cx.has_passed(deadline);
        let client = Waiter::Client(ticket);
        match request {
            Request::Get { key } => {
                self.start_get(env, Id::of_key(&key), Waiter::Reader(ticket, key), deadline)
            }
            Request::Write(write) => self.start_forward(env, Command::Write(write), client, deadline),
            Request::Scan { span, limit, keys_only } => {
                self.start_forward(env, Command::Scan { span, limit, keys_only }, client, deadline);
            }
            Request::Locate { id, by_fingers } => {
                self.start_inquiry(
                    env,
                    Inquiry::Locate { id, by_fingers, is_looking_up: false },
                    ticket,
                    deadline,
                );
            }
            Request::Inspect(contact) => {
                let contact = contact.unwrap_or(env.cx.me.contact);
                self.start_inquiry(env, Inquiry::Inspect { contact, tries: 0 }, ticket, deadline);
            }
            Request::Recover(span) => {
                let recovery = Recovery::new(span, env.cx.now);
                self.start_inquiry(env, Inquiry::Recover(recovery), ticket, deadline);
            }
        }
    }

    fn answer(&mut self, env: &mut Env, ticket: Ticket, answer: Answer) {
        self.clients -= 1;
        self.admission.note_finished(ticket);
        if answer.is_ok() {
            env.cx.resends.note_success();
        }
        env.cx.events.push_back(Event::Answer(ticket, answer));
    }

    pub fn handle(&mut self, env: &mut Env, from: &Sender, message: ToEntry) {
        match message {
            ToEntry::Report(report) => self.handle_report(env, from, report),
            ToEntry::Receipt { serial, size, vote, written } => {
                if self.forwards.get_mut(&serial).is_some_and(|forward| forward.handle_receipt(size, vote)) {
                    self.finish_forward(env, serial, Ok(Response::Written(written)));
                }
            }
            ToEntry::Outcome { serial, outcome } => self.handle_outcome(env, from, serial, outcome),
            ToEntry::Inspected { tag, status } => self.finish_inquiry(env, tag, Ok(Response::Status(status))),
            ToEntry::Ask { tag, id, have }
                if self.askers < env.cx.config.tuning.hub_askers_max && env.ring.is_joined() =>
            {
                self.askers += 1;
                self.start_get(
                    env,
                    id,
                    Waiter::Asker(from.contact, tag, have),
                    env.cx.pace.real_now() + env.cx.config.deadline,
                );
            }
            ToEntry::Told { tag, told, is_hot } => {
                if let Some(progress) = self.gets.get_mut(&tag).map(|get| get.handle_told(told, is_hot)) {
                    self.advance_get(env, tag, progress);
                }
            }
            ToEntry::Hail { tag } if self.subscribers.has_room_for(env, &from.contact) => {
                env.cx.send(&from.contact, ToEntry::Hailed { tag })
            }
            ToEntry::Enlist => self.subscribers.handle_enlist(env, &from.contact),
            ToEntry::HubFull => self.hubs.handle_full(env, &from.contact),
            ToEntry::FoundHot(id) => self.subscribers.note_hot(env, id),
            ToEntry::HotKeys(ids) => ids.into_iter().for_each(|id| self.hubs.note_heat(id, true, env.cx.now)),
            ToEntry::Hailed { tag } => self.hubs.handle_hailed(env, &from.contact, tag),
            ToEntry::Inspect { .. } | ToEntry::Ask { .. } | ToEntry::Hail { .. } => {}
        }
    }

    fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) {
        let tag = report.tag;
        // One that nobody awaits may be very late, or meant for an earlier run.
        let is_awaited = self.gets.contains_key(&tag)
            || self.forwards.contains_key(&tag)
            || self.inquiries.contains_key(&tag);
        if let Some(route) = report.route.as_ref().filter(|_| is_awaited) {
            env.hints.learn(route, env.cx.now);
        }
        if let Some(get) = self.gets.get_mut(&tag) {
            if report.is_hot {
                self.hubs.pass_on_heat(env, get.id);
                self.subscribers.note_hot(env, get.id);
            }
            let progress = get.handle_report(env, from, report);
            self.advance_get(env, tag, progress);
        } else if let Some(forward) = self.forwards.get_mut(&tag) {
            let progress = forward.handle_report(env, tag, from, report);
            self.advance_forward(env, tag, progress);
        } else if let Some((inquiry, ..)) = self.inquiries.get_mut(&tag)
            && let Some(response) = inquiry.handle_report(env, from, report)
        {
            self.finish_inquiry(env, tag, Ok(response));
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>, hops: u32) {
        if let Some(get) = self.gets.get_mut(&tag) {
            get.handle_found(env, found);
        } else if let Some((&serial, forward)) =
            self.forwards.range_mut(tag..).find(|(_, forward)| forward.awaits_lookup(tag))
        {
            let progress = forward.handle_found(env, serial, found);
            self.advance_forward(env, serial, progress);
        } else if let Some((inquiry, ..)) = self.inquiries.get_mut(&tag)
            && let Some(response) = inquiry.handle_found(env, tag, found, hops)
        {
            self.finish_inquiry(env, tag, Ok(response));
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.hubs.handle_timer(env);
        self.subscribers.handle_timer(env);
        for tag in self.gets.keys().copied().collect::<Vec<_>>() {
            let Some(get) = self.gets.get_mut(&tag) else { continue };
            if env.cx.has_passed(get.deadline) {
                let failure = why_unavailable(env, get.id);
                self.finish_get(env, tag, Err(failure));
            } else {
                let progress = get.handle_timer(env);
                self.advance_get(env, tag, progress);
            }
        }
        self.pursue_forwards(env);
        for tag in self.inquiries.keys().copied().collect::<Vec<_>>() {
            self.pursue_inquiry(env, tag);
        }
    }
}
