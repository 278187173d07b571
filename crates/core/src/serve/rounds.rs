//! Shares each round of reads among all of a key's readers that arrived before it began.

use std::time::Duration;

use bytes::Bytes;

use super::get::{self, Get};
use super::{Entry, Waiter};
use crate::context::pace::RealTime;
use crate::serve::Env;
use crate::types::{Event, Failure, Id, Mode, Record, Response, Time, Version, Written, kept, ms};
use crate::wire::{Command, ToEntry, Told};

/// However many clients ask for one key, its members get about this many reads from this node in one timeout.
const HOT_ROUNDS_PER_TIMEOUT: u32 = 8;
/// A key that keeps changing gets one round in this time for each of its bytes, within a limit.
const CHANGING_GAP_PER_BYTE: Duration = Duration::from_micros(200);
const CHANGING_LIFE: Duration = ms(2000);
const CHANGING_GAP_MAX: Duration = ms(150);
const CACHE_ENTRY_COST: usize = 150;

pub(super) struct Cached {
    record: Record,
    /// When a get last found it changed. Soon after that, the next will likely have every member send it too.
    changed_at: Option<Time>,
}

impl Entry {
    /// Whether a get of a key would share rounds that are paced already.
    pub(super) fn is_being_read(&self, env: &Env, key: &[u8]) -> bool {
        !env.cx.links.is_on_one_network() && self.latest_gets.contains_key(&Id::of_key(key))
    }

    pub(super) fn start_get(&mut self, env: &mut Env, id: Id, waiter: Waiter, deadline: RealTime) {
        let mut begin_at = env.cx.now;
        match self.latest_gets.get(&id).and_then(|tag| self.gets.get_mut(tag)) {
            Some(get)
                if !get.has_begun()
                    || !kept("a-hub-reads-after-the-question") && matches!(waiter, Waiter::Asker(..)) =>
            {
                get.waiters.push(waiter);
                get.deadline = get.deadline.min(deadline);
                return;
            }
            Some(_) if env.cx.links.is_on_one_network() => {}
            Some(get) => {
                let changing_len = self
                    .cache
                    .peek(&id)
                    .filter(|cached| cached.changed_at.is_some_and(|at| env.cx.now - at < CHANGING_LIFE))
                    .map_or(0, |cached| cached.record.len());
                let gap = (CHANGING_GAP_PER_BYTE * changing_len as u32).min(CHANGING_GAP_MAX);
                begin_at = get.begin_at + gap.max(env.cx.links.stranger_timeout() / HOT_ROUNDS_PER_TIMEOUT);
            }
            None => {}
        }
        let tag = env.cx.next_serial();
        self.latest_gets.insert(id, tag);
        self.gets.insert(tag, Get::new(tag, id, waiter, deadline, begin_at));
        self.unbegun.push(tag);
    }

    pub(super) fn begin_gets(&mut self, env: &mut Env) -> bool {
        let count = self.unbegun.len();
        self.unbegun.retain(|tag| {
            let Some(get) = self.gets.get_mut(tag) else { return false };
            if env.cx.is_due(get.begin_at) {
                let cached = self.cache.peek(&get.id).map(|cached| cached.record.clone());
                get.begin(env, cached, self.hubs.nearest, self.hubs.is_hot(get.id, env.cx.now));
            }
            !get.has_begun()
        });
        self.unbegun.len() < count
    }

    pub(super) fn advance_get(&mut self, env: &mut Env, tag: u64, progress: get::Progress) {
        match progress {
            get::Progress::Waiting => {}
            get::Progress::Done(record) => self.finish_get(env, tag, Ok(record)),
            get::Progress::NeedsOwner => {
                if let Some(&Get { id, deadline, .. }) = self.gets.get(&tag) {
                    self.start_forward(env, Command::Get(id), Waiter::Get(tag), deadline);
                }
            }
        }
    }

    pub(super) fn finish_get(&mut self, env: &mut Env, tag: u64, result: Result<Option<Record>, Failure>) {
        let Some(get) = self.gets.remove(&tag) else { return };
        if self.latest_gets.get(&get.id) == Some(&tag) {
            self.latest_gets.remove(&get.id);
        }
        if let Ok(Some(record)) = &result
            && !env.cx.links.is_on_one_network()
            && record.len() < env.cx.config.tuning.entry_cache_budget / 8
        {
            let new = || Cached { record: record.clone(), changed_at: None };
            let cached = self.cache.touch(get.id, env.cx.config.tuning.entry_cache_budget, new, |cached| {
                cached.record.len() + CACHE_ENTRY_COST
            });
            if cached.record.version != record.version {
                *cached = Cached { record: record.clone(), changed_at: Some(env.cx.now) };
            }
        }
        // Silence is no sign that a key has cooled. It is what a swamped member sounds like.
        if result.is_ok() || get.is_hot {
            self.hubs.note_heat(get.id, get.is_hot, env.cx.now);
        }
        // A key that is hot here stays so, though the combining hides that from its members.
        let is_hot = get.is_hot || get.waiters.len() > 2 || self.subscribers.is_hot(get.id);
        let value_of = |key: &Bytes| {
            result.clone().map(|record| Response::Value(record.filter(|record| record.key == key)))
        };
        for waiter in get.waiters {
            match waiter {
                Waiter::Asker(asker, tag, have) => {
                    self.askers -= 1;
                    let told = match &result {
                        Ok(Some(record)) if Some(record.version) == have => Told::Unchanged,
                        Ok(record) => Told::Value(record.clone()),
                        Err(_) => continue,
                    };
                    env.cx.modes.note(Mode::HubAnswer);
                    env.cx.send(&asker, ToEntry::Told { tag, told, is_hot });
                }
                Waiter::Reader(ticket, key) => self.answer(env, ticket, value_of(&key)),
                Waiter::Rider(ticket, key) => {
                    self.clients -= 1;
                    env.cx.events.push_back(Event::Answer(ticket, value_of(&key)));
                }
                Waiter::ReadBack(serial) => {
                    let version = Some(Version { boot: env.cx.me.boot, serial });
                    let is_there = result
                        .as_ref()
                        .is_ok_and(|record| record.as_ref().map(|record| record.version) == version);
                    let written = Written { applied: true, version, existed: None, previous: None };
                    self.finish_forward(
                        env,
                        serial,
                        if is_there { Ok(Response::Written(written)) } else { Err(Failure::OutcomeUnknown) },
                    );
                }
                Waiter::Client(_) | Waiter::Get(_) => unreachable!("they wait for forwards"),
            }
        }
    }
}
