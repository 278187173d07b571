//! An entry node's side of the protocol: it sees each client request through, and answers by the deadline.

mod admission;
mod attempts;
mod audience;
mod errand;
mod get;
mod hubs;
mod inquiry;
mod recovery;
mod rounds;
mod search;
mod tally;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::admission::{Admission, Verdict};
use self::audience::Audience;
use self::errand::Errand;
use self::get::Get;
use self::hubs::Hubs;
use self::inquiry::Inquiry;
use self::recovery::Recovery;
use self::rounds::{CACHE_BUDGET, Cached};
use crate::event::Event;
use crate::id::Id;
use crate::local::Local;
use crate::message::{Command, Report, ToEntry};
use crate::overlay::Neighbourhood;
use crate::pace::RealTime;
use crate::peer::{Contact, Sender};
use crate::recent::Recent;
use crate::request::{
    Answer, Change, Failure, KEY_LEN_MAX, Request, Response, Ticket, VALUE_LEN_MAX, Version, Write,
};
use crate::time::{Time, ms};

/// Requests are given up this long before their deadline, to leave time for the answer.
const DEADLINE_MARGIN: Duration = ms(100);
/// The most bytes that writes in flight may hold.
const WRITES_LEN_MAX: usize = 64 << 20;
const ASKERS_MAX: usize = 4096;

/// Who is waiting for a get or an errand.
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
    audience: Audience,
    /// Other nodes' gets that this one holds as their hub.
    askers: usize,
    /// Records read lately. They spare bytes, never a round of reads.
    cache: Recent<Id, Cached, CACHE_BUDGET>,
    /// By the serial of the latest attempt.
    errands: BTreeMap<u64, Errand>,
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

fn why_unavailable(local: &Local, id: Id) -> Failure {
    let is_short = local.likely_route(id).is_some_and(|route| !route.roster.serving);
    if is_short { Failure::TooFewHosts } else { Failure::Unavailable }
}

impl Entry {
    pub fn is_idle(&self) -> bool {
        self.clients == 0
    }

    pub fn submit(&mut self, local: &mut Local, ticket: Ticket, request: Request) -> Result<(), Failure> {
        validate(&request)?;
        let needs_archive = matches!(request, Request::Get { .. } | Request::Write(_) | Request::Scan { .. });
        if let Request::Recover(_) = request {
            local.overlay.stand_alone_if_only_node(&mut local.cx);
        }
        if !local.overlay.is_joined() {
            return Err(Failure::NotJoined);
        } else if needs_archive && local.lineage().is_none() {
            return Err(Failure::TooFewHosts);
        } else if self.clients >= local.cx.config.requests_max || self.writes_len > WRITES_LEN_MAX {
            return Err(Failure::Overloaded);
        }
        self.clients += 1;
        self.writes_len += value_len(&request);
        self.admission.enqueue(ticket, request, local.cx.pace.real_now());
        Ok(())
    }

    /// Starts the requests that there is room for. Returns whether there were any.
    pub fn admit(&mut self, local: &mut Local) -> bool {
        let mut has_started = false;
        let time_allowed = local.cx.config.deadline.saturating_sub(DEADLINE_MARGIN);
        loop {
            // It costs the ring nothing, and must not take the place of a request for another key.
            let is_rider =
                matches!(self.admission.peek(), Some(Request::Get { key }) if self.is_being_read(local, key));
            let Some((verdict, ticket, request, arrived)) = self.admission.poll(local, is_rider) else {
                break;
            };
            self.writes_len -= value_len(&request);
            match (verdict, request) {
                (Verdict::Start, Request::Get { key }) if is_rider => {
                    self.start_get(
                        local,
                        Id::of_key(&key),
                        Waiter::Rider(ticket, key),
                        arrived + time_allowed,
                    );
                }
                (Verdict::Start, request) => {
                    self.start(local, ticket, request, arrived + time_allowed);
                    has_started = true;
                }
                (Verdict::Refuse, _) => {
                    self.clients -= 1;
                    local.cx.events.push_back(Event::Answer(ticket, Err(Failure::Overloaded)));
                }
            }
        }
        self.begin_gets(local) || has_started
    }

    fn start(&mut self, local: &mut Local, ticket: Ticket, request: Request, deadline: RealTime) {
        local.has_passed(deadline);
        let client = Waiter::Client(ticket);
        match request {
            Request::Get { key } => {
                self.start_get(local, Id::of_key(&key), Waiter::Reader(ticket, key), deadline)
            }
            Request::Write(write) => self.start_errand(local, Command::Write(write), client, deadline),
            Request::Scan { span, limit, keys_only } => {
                self.start_errand(local, Command::Scan { span, limit, keys_only }, client, deadline);
            }
            Request::Locate { id, by_fingers } => {
                self.start_inquiry(
                    local,
                    Inquiry::Locate { id, by_fingers, is_looking_up: false },
                    ticket,
                    deadline,
                );
            }
            Request::Inspect(contact) => {
                let contact = contact.unwrap_or(local.cx.me.contact);
                self.start_inquiry(local, Inquiry::Inspect { contact, tries: 0 }, ticket, deadline);
            }
            Request::Recover(span) => {
                let recovery = Recovery::new(span, local.cx.now);
                self.start_inquiry(local, Inquiry::Recover(recovery), ticket, deadline);
            }
        }
    }

    fn answer(&mut self, local: &mut Local, ticket: Ticket, answer: Answer) {
        self.clients -= 1;
        self.admission.note_finished(ticket);
        if answer.is_ok() {
            local.resends.note_success();
        }
        local.cx.events.push_back(Event::Answer(ticket, answer));
    }

    pub fn handle(&mut self, local: &mut Local, from: &Sender, message: ToEntry) {
        match message {
            ToEntry::Report(report) => self.handle_report(local, from, report),
            ToEntry::Receipt { serial, size, vote, written } => {
                if self.errands.get_mut(&serial).is_some_and(|errand| errand.handle_receipt(size, vote)) {
                    self.finish_errand(local, serial, Ok(Response::Written(written)));
                }
            }
            ToEntry::Outcome { serial, outcome } => self.handle_outcome(local, from, serial, outcome),
            ToEntry::Inspected { tag, status } => {
                self.finish_inquiry(local, tag, Ok(Response::Status(status)))
            }
            ToEntry::Ask { tag, id, have } if self.askers < ASKERS_MAX && local.overlay.is_joined() => {
                self.askers += 1;
                self.start_get(
                    local,
                    id,
                    Waiter::Asker(from.contact, tag, have),
                    local.cx.pace.real_now() + local.cx.config.deadline,
                );
            }
            ToEntry::Told { tag, told, is_hot } => {
                if let Some(progress) = self.gets.get_mut(&tag).map(|get| get.handle_told(told, is_hot)) {
                    self.advance_get(local, tag, progress);
                }
            }
            ToEntry::Hail { tag } if self.audience.has_room_for(&from.contact) => {
                local.cx.send(&from.contact, ToEntry::Hailed { tag })
            }
            ToEntry::Enlist => self.audience.handle_enlist(local, &from.contact),
            ToEntry::HubFull => self.hubs.handle_full(local, &from.contact),
            ToEntry::FoundHot(id) => self.audience.note_hot(local, id),
            ToEntry::HotKeys(ids) => {
                ids.into_iter().for_each(|id| self.hubs.note_heat(id, true, local.cx.now))
            }
            ToEntry::Hailed { tag } => self.hubs.handle_hailed(local, &from.contact, tag),
            ToEntry::Inspect { .. } | ToEntry::Ask { .. } | ToEntry::Hail { .. } => {}
        }
    }

    fn handle_report(&mut self, local: &mut Local, from: &Sender, report: Report) {
        let tag = report.tag;
        // One that nobody awaits may be very late, or meant for an earlier run.
        let is_awaited = self.gets.contains_key(&tag)
            || self.errands.contains_key(&tag)
            || self.inquiries.contains_key(&tag);
        if let Some(route) = report.route.as_ref().filter(|_| is_awaited) {
            local.mentioned.learn(route, local.cx.now);
        }
        if let Some(get) = self.gets.get_mut(&tag) {
            if report.is_hot {
                self.hubs.pass_on_heat(local, get.id);
                self.audience.note_hot(local, get.id);
            }
            let progress = get.handle_report(local, from, report);
            self.advance_get(local, tag, progress);
        } else if let Some(errand) = self.errands.get_mut(&tag) {
            let progress = errand.handle_report(local, tag, from, report);
            self.advance_errand(local, tag, progress);
        } else if let Some((inquiry, ..)) = self.inquiries.get_mut(&tag)
            && let Some(response) = inquiry.handle_report(local, from, report)
        {
            self.finish_inquiry(local, tag, Ok(response));
        }
    }

    pub fn handle_found(&mut self, local: &mut Local, tag: u64, found: &Option<Neighbourhood>, hops: u32) {
        if let Some(get) = self.gets.get_mut(&tag) {
            get.handle_found(local, found);
        } else if let Some((&serial, errand)) =
            self.errands.range_mut(tag..).find(|(_, errand)| errand.awaits_lookup(tag))
        {
            let progress = errand.handle_found(local, serial, found);
            self.advance_errand(local, serial, progress);
        } else if let Some((inquiry, ..)) = self.inquiries.get_mut(&tag)
            && let Some(response) = inquiry.handle_found(local, tag, found, hops)
        {
            self.finish_inquiry(local, tag, Ok(response));
        }
    }

    pub fn handle_timer(&mut self, local: &mut Local) {
        self.hubs.handle_timer(local);
        self.audience.handle_timer(local);
        for tag in self.gets.keys().copied().collect::<Vec<_>>() {
            let Some(get) = self.gets.get_mut(&tag) else { continue };
            if local.has_passed(get.deadline) {
                let failure = why_unavailable(local, get.id);
                self.finish_get(local, tag, Err(failure));
            } else {
                let progress = get.handle_timer(local);
                self.advance_get(local, tag, progress);
            }
        }
        self.pursue_errands(local);
        for tag in self.inquiries.keys().copied().collect::<Vec<_>>() {
            self.pursue_inquiry(local, tag);
        }
    }
}
