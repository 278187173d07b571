//! Gets that allow an age: from this node's [`cache`], or else by an [`errand`] to one other node. In any doubt, a plain
//! get runs beside that, under the same ticket.

mod cache;
mod errand;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::cache::Cache;
use self::errand::{Errand, Stage, Wait, Waiter};
use super::agenda::Agenda;
use super::hot::{Gets, has_hubs};
use super::paths::Path;
use super::{Entry, Env, Queued, may_read};
use crate::context::pace::RealTime;
use crate::rules::ages::{Now, Since};
use crate::types::{
    Answer, Contact, Event, Failure, Id, KEY_LEN_MAX, MAX_AGE_MAX, Mode, Recent, Record, Request, Response,
    Sender, Ticket, Time, VALUE_LEN_MAX, ms, secs,
};
use crate::wire::{Content, Glimpse, Peek, Peeked, ToEntry};

/// The clocks' errors and a vouch's way leave too little of a smaller age.
const MAX_AGE_MIN: Duration = secs(2);
/// A hub tells the members of its readers this often, which keeps the key hot and its copy young.
const HUB_GAP: Duration = ms(1500);
const HUB_KEYS_MAX: usize = 512;

#[derive(Clone)]
pub(super) struct Client {
    pub ticket: Ticket,
    pub key: Bytes,
    pub max_age: Duration,
    pub wants_value: bool,
    pub deadline: RealTime,
    pub allowed: Duration,
}

pub(super) enum Progress {
    NeedsPlain(Client),
    Done { ticket: Ticket, is_counted: bool, answer: Answer },
}

/// A plain get that stands in for one of these.
struct StandIn {
    errand: u64,
    id: Id,
    era: u32,
    /// What its answer is as young as, if the node was sure of the time.
    since: Option<Since>,
}

#[derive(Default)]
pub(super) struct AgedGets {
    cache: Cache,
    errands: Agenda<Errand>,
    /// Each key's latest errand, while others may join it.
    seeking: FxHashMap<Id, u64>,
    stand_ins: FxHashMap<Ticket, StandIn>,
    /// As a hub: when it last asked for each key, and how many have asked since.
    readers: Recent<Id, (Time, u16)>,
    awaited_len: usize,
    /// A bit for each of the last answers, which is set if its range was not vouched for.
    unvouched: u16,
    progress: VecDeque<Progress>,
}

impl Client {
    fn found(&self, age: Duration, record: Option<&Record>) -> Answer {
        Ok(Response::Aged(age, Response::Value(record.filter(|it| it.key == self.key).cloned()).into()))
    }

    fn plain(self) -> Request {
        Request::read(self.key, Duration::ZERO, self.wants_value)
    }
}

fn clocks(env: &mut Env) -> Option<Now> {
    env.cx.both_clocks().filter(|_| env.cx.config.requires_0_5 && !env.cx.is_lone())
}

impl Entry {
    pub(super) fn follow_aged(&mut self, env: &mut Env, progress: Progress) {
        match progress {
            Progress::NeedsPlain(client @ Client { ticket, deadline, allowed, .. }) => {
                self.admission.note_finished(ticket, false);
                let (arrived, begin_by) = (env.cx.pace.real_now(), env.cx.ring_clock.due(deadline));
                let request = client.plain();
                let key = request.key().map(|key| Id::of_key(key));
                if let Err(failure) =
                    self.submit(env, Queued { ticket, request, key, arrived, begin_by, deadline, allowed })
                {
                    self.aged.take_plain(env, ticket, Err(failure));
                }
            }
            Progress::Done { ticket, is_counted, answer } => {
                if is_counted {
                    self.admission.note_finished(ticket, answer.is_ok());
                }
                self.clients -= 1;
                env.cx.events.push_back(Event::Answer(ticket, answer));
            }
        }
    }
}

impl AgedGets {
    /// Takes a get that costs the ring nothing, and counts it among the `clients` if it must wait. Gives any other
    /// request back, and makes a plain one of a get that no copy could answer.
    pub fn screen(&mut self, env: &mut Env, queued: Queued, clients: &mut usize) -> Option<Queued> {
        let Queued {
            request: Request::Aged { key, max_age, wants_value }, ticket, deadline, allowed, ..
        } = &queued
        else {
            return Some(queued);
        };
        let (key, max_age) = (key.clone(), MAX_AGE_MAX.min(*max_age));
        let client = Client {
            ticket: *ticket,
            key,
            max_age,
            wants_value: *wants_value,
            deadline: *deadline,
            allowed: *allowed,
        };
        let Some(now) = clocks(env).filter(|_| max_age >= MAX_AGE_MIN) else {
            return Some(Queued { request: client.plain(), ..queued });
        };
        let id = Id::of_key(&client.key);
        if let Some((since, record)) = self.cache.get(env.cx, id)
            && let Some(age) = env.cx.age_for_client(since, max_age, now)
        {
            env.cx.modes.note(Mode::CachedAnswer);
            env.cx.events.push_back(Event::Answer(client.ticket, client.found(age, record.as_ref())));
            return None;
        }
        let has_room = *clients < env.cx.config.requests_in_hand_max();
        let Some(tag) = self.joinable(env, id, max_age).filter(|_| has_room) else { return Some(queued) };
        env.cx.has_passed(client.deadline);
        *clients += 1;
        self.errands.update(tag, |it| it.waiters.push(Waiter { client, is_counted: false, failure: None }));
        None
    }

    /// A plain get that is under way may bring an old state too, so that is not cached.
    pub fn forget(&mut self, id: Id) {
        self.cache.forget(id);
        self.stand_ins.values_mut().filter(|it| it.id == id).for_each(|it| it.since = None);
    }

    /// A state bears its own time, so unlike a plain get, this kind may share an errand that is under way.
    fn joinable(&self, env: &Env, id: Id, max_age: Duration) -> Option<u64> {
        let is_fit = |it: &Errand| it.max_age <= max_age && it.era == env.cx.cache_era;
        self.seeking.get(&id).copied().filter(|tag| self.errands.get(*tag).is_some_and(is_fit))
    }

    /// For a get that has been admitted.
    pub fn begin(&mut self, env: &mut Env, gets: &mut Gets, client: Client) {
        let (id, max_age) = (Id::of_key(&client.key), MAX_AGE_MAX.min(client.max_age));
        let waiter = Waiter { client, is_counted: true, failure: None };
        if let Some(tag) = self.joinable(env, id, max_age) {
            self.errands.update(tag, |it| it.waiters.push(waiter));
            return;
        }
        let Some(now) = clocks(env) else {
            let answer = Err(Failure::NotJoined);
            return self.progress.push_back(Progress::Done {
                ticket: waiter.client.ticket,
                is_counted: true,
                answer,
            });
        };
        // A gateway's own cache leaves a hub nothing to combine.
        let may_use_hub = !env.cx.config.gateway && has_hubs(env, id);
        let cached = self.cache.get(env.cx, id).and_then(|(_, record)| record);
        let mut errand = Errand::new(env, id, max_age, now, cached, (!may_use_hub).then_some(1));
        errand.waiters.push(waiter);
        let hub = may_use_hub.then(|| gets.nearest_hub(env, id)).flatten();
        let hub = hub.map(|hub| (hub.contact, Path::to(env, hub)));
        let tag = errand.peek.tag;
        self.send_off(env, errand, hub);
        // Where few read this way, most ranges are quiet, and to wait for that word would only delay the plain get.
        if self.unvouched.count_ones() > u16::BITS / 2 {
            self.fall_back(env, tag);
        }
    }

    fn send_off(&mut self, env: &mut Env, mut errand: Errand, hub: Option<(Contact, Path)>) {
        let has_asked = match hub {
            Some((hub, path)) => {
                errand.ask_hub(env, &hub, path);
                true
            }
            None => errand.ask_next_member(env),
        };
        let Peek { tag, id, .. } = errand.peek;
        self.seeking.insert(id, tag);
        self.errands.insert(tag, errand);
        if !has_asked {
            self.fall_back(env, tag);
        }
    }

    /// It never keeps the asker waiting, who has the members to turn to.
    pub fn answer_as_hub(&mut self, env: &mut Env, gets: &mut Gets, from: &Contact, peek: Peek) {
        let Peek { tag, id, .. } = peek;
        let now = clocks(env).filter(|_| env.ring.is_joined() && may_read(env.cx));
        let cached = self.cache.get(env.cx, id);
        let state = cached.clone().zip(now).filter(|_| !env.cx.budget.is_full());
        let glimpse =
            state.and_then(|((since, record), now)| env.cx.answer_peek(from, &peek, (since, now), record));
        let glimpse = glimpse.unwrap_or(Glimpse::Elsewhere(None));
        env.cx.send(from, ToEntry::Peeked(Peeked { tag, glimpse, direct: gets.heat(id) }));
        let (next_at, readers) = self.readers.touch(id, HUB_KEYS_MAX, Default::default, |_| 1);
        *readers = readers.saturating_add(1);
        let has_room = self.errands.len() < env.cx.config.tuning.hub_askers_max;
        if let Some(now) = now.filter(|_| env.cx.now >= *next_at && has_room) {
            *next_at = env.cx.now + HUB_GAP;
            let (max_age, cached) = (ms(peek.max_age_ms.into()), cached.and_then(|(_, record)| record));
            let errand = Errand::new(env, id, max_age, now, cached, Some(std::mem::take(readers)));
            self.send_off(env, errand, None);
        }
    }

    pub fn handle_peeked(&mut self, env: &mut Env, gets: &mut Gets, from: &Sender, peeked: Peeked) {
        let Peeked { tag, glimpse, direct } = peeked;
        let note_answer = |it: &mut Errand| it.has_asked(from.id()).then(|| it.note_answer(env, from));
        let Some(was_last) = self.errands.update(tag, note_answer).flatten() else { return };
        let Some(errand) = self.errands.get(tag) else { return };
        let id = errand.peek.id;
        gets.hear_heat(env, id, direct, errand.peek.readers.is_none() && errand.is_member(from.id()));
        if !matches!(glimpse, Glimpse::Elsewhere(_)) {
            self.unvouched = self.unvouched << 1 | u16::from(glimpse == Glimpse::Unvouched);
        }
        match glimpse {
            Glimpse::Vouched { as_of, elapsed_ms, content, record } => {
                let since = Since::of_answer(as_of, ms(elapsed_ms.into()), errand.began);
                if self.take_state(env, (tag, from), since, content, record).is_some() {
                    return gets.finish(env, tag, id);
                }
            }
            Glimpse::Unvouched => {
                self.go_on(env, tag);
                return self.fall_back(env, tag);
            }
            Glimpse::Elsewhere(Some(route)) => _ = self.errands.update(tag, |it| it.add_route(env, &route)),
            Glimpse::Elsewhere(None) => {}
        }
        if was_last {
            self.go_on(env, tag);
        }
    }

    /// `None` if the errand must look further.
    fn take_state(
        &mut self,
        env: &mut Env,
        (tag, from): (u64, &Sender),
        since: Since,
        content: Content,
        record: Option<Record>,
    ) -> Option<()> {
        let errand = self.errands.get(tag)?;
        let now = clocks(env)?;
        let age = env.cx.age_for_client(since, errand.max_age, now)?;
        let record = match content {
            Content::Absent => None,
            Content::Unknown => return None,
            // Its sender may have yet to hear the order.
            Content::Present { .. } if env.cx.erased.bars(errand.peek.id, age, env.cx.pace.real_now()) => {
                return None;
            }
            Content::Present { version, len } => {
                let Some(record) =
                    record.into_iter().chain(errand.cached.clone()).find(|it| it.version == version)
                else {
                    let long = |key: &Bytes| Response::Long {
                        version,
                        len: (len as usize).saturating_sub(key.len()),
                    };
                    self.finish(tag, |it| {
                        (!it.client.wants_value).then(|| Ok(Response::Aged(age, long(&it.client.key).into())))
                    });
                    return self.fetch_long(env, tag, &from.contact, len as usize);
                };
                Some(record)
            }
        };
        env.cx.modes.note(Mode::VouchedAnswer);
        self.cache.put(env.cx, errand.era, errand.peek.id, since, record.as_ref());
        self.finish(tag, |it| Some(it.client.found(age, record.as_ref())));
        Some(())
    }

    /// Nobody knows a record's length beforehand, so a long one is asked for again, once there is room for it.
    fn fetch_long(&mut self, env: &mut Env, tag: u64, from: &Contact, len: usize) -> Option<()> {
        if self.errands.get(tag).is_none_or(|it| it.awaited_len > 0) {
            return Some(());
        }
        let room = env.cx.config.tuning.entry_awaited_len_max / 2;
        if len > KEY_LEN_MAX + VALUE_LEN_MAX || self.awaited_len + env.cx.undelivered_len >= room {
            return None;
        }
        self.awaited_len += len;
        self.errands.update(tag, |it| it.ask_for_long(env, from, len))
    }

    /// Answers those of an errand's clients for whom there is an answer. It ends with the last.
    fn finish(&mut self, tag: u64, mut answer_for: impl FnMut(&Waiter) -> Option<Answer>) {
        let is_over = self.errands.update(tag, |errand| {
            errand.waiters.retain(|waiter| {
                let (ticket, is_counted) = (waiter.client.ticket, waiter.is_counted);
                answer_for(waiter)
                    .map(|answer| self.progress.push_back(Progress::Done { ticket, is_counted, answer }))
                    .is_none()
            });
            errand.waiters.is_empty()
        });
        if is_over == Some(true)
            && let Some(errand) = self.errands.remove(tag)
        {
            self.awaited_len -= errand.awaited_len;
            self.close(errand.peek);
        }
    }

    fn close(&mut self, Peek { tag, id, .. }: Peek) {
        if self.seeking.get(&id) == Some(&tag) {
            self.seeking.remove(&id);
        }
    }

    fn go_on(&mut self, env: &mut Env, tag: u64) {
        if self.errands.update(tag, |it| it.stage == Stage::Seeking && !it.go_on(env)) == Some(true) {
            self.fall_back(env, tag);
        }
    }

    fn fall_back(&mut self, env: &mut Env, tag: u64) {
        let Some(&Errand { peek, stage: Stage::Seeking, .. }) = self.errands.get(tag) else { return };
        self.close(peek);
        let since = env
            .cx
            .earliest_time()
            .zip(clocks(env))
            .map(|(at, now)| Since::of_answer(at, Duration::ZERO, now));
        self.errands.update(tag, |errand| {
            errand.race(env);
            for Waiter { client, is_counted, .. } in &mut errand.waiters {
                *is_counted = false;
                self.stand_ins.insert(
                    client.ticket,
                    StandIn { errand: tag, id: peek.id, era: env.cx.cache_era, since },
                );
                self.progress.push_back(Progress::NeedsPlain(client.clone()));
            }
        });
    }

    /// Takes the answer of a plain get that stood in for one of these, and gives any other back.
    pub fn take_plain(&mut self, env: &mut Env, ticket: Ticket, answer: Answer) -> Option<Answer> {
        let Some(StandIn { errand: tag, id, era, since }) = self.stand_ins.remove(&ticket) else {
            return Some(answer);
        };
        let answer = answer.map(|response| response.split_rank().0);
        if let (Ok(Response::Value(record)), Some(since)) = (&answer, since) {
            self.cache.put(env.cx, era, id, since, record.as_ref());
        }
        match answer {
            Ok(_) => self.finish(tag, |it| (it.client.ticket == ticket).then(|| answer.clone())),
            Err(failure) => {
                _ = self.errands.update(tag, |errand| {
                    errand
                        .waiters
                        .iter_mut()
                        .filter(|it| it.client.ticket == ticket)
                        .for_each(|it| it.failure = Some(failure));
                    if errand.stage == Stage::Racing {
                        errand.canvass(env);
                    }
                })
            }
        }
        None
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for tag in self.errands.due(env.cx.now) {
            let wait = self.errands.update(tag, |it| it.look(env));
            if wait == Some(Wait::Over) {
                self.awaited_len -=
                    self.errands.update(tag, |it| std::mem::take(&mut it.awaited_len)).unwrap_or(0);
            }
            match self.errands.get(tag).map(|it| it.stage) {
                _ if wait == Some(Wait::GoesOn) => {}
                // A plain get tries another source, and finds out whose line is slow.
                Some(Stage::Seeking) if wait == Some(Wait::TooLong) => self.fall_back(env, tag),
                Some(Stage::Seeking) => self.go_on(env, tag),
                _ => {
                    if self.errands.get(tag).is_some_and(|it| it.has_done_its_best) {
                        self.finish(tag, |it| it.failure.map(Err));
                    }
                    self.errands.update(tag, |it| it.canvass(env));
                }
            }
        }
    }

    /// Answers the clients whose deadlines have passed. The alarm is set for the next.
    pub fn expire(&mut self, env: &mut Env) {
        self.cache.tidy(env.cx);
        let has_late =
            |(_, it): &(u64, &Errand)| it.waiters.iter().any(|it| env.cx.has_passed(it.client.deadline));
        for (tag, id) in
            Vec::from_iter(self.errands.iter().filter(has_late).map(|(tag, it)| (tag, it.peek.id)))
        {
            let failure = env.why_unavailable(id);
            self.finish(tag, |it| {
                env.cx.has_passed(it.client.deadline).then(|| Err(it.failure.unwrap_or(failure)))
            });
        }
    }

    pub fn poll(&mut self) -> Option<Progress> {
        self.progress.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.errands.next_timer()
    }

    pub fn cached_records(&mut self) -> impl Iterator<Item = &mut Record> {
        self.cache.records_mut()
    }
}
