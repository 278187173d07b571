//! Reading a key from its members.

mod evidence;
mod get;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

pub(super) use self::get::Standing;
use self::get::{Get, Step, Writes};
use super::Env;
use super::agenda::Agenda;
use crate::types::{Id, Neighbourhood, Record, Sender, Time};
use crate::wire::Report;

/// What a get has come to.
#[derive(Debug, PartialEq)]
pub(super) enum Progress {
    /// It sends nothing more until [`Reads::resume`].
    Swamped,
    NeedsOwner,
    Done {
        record: Option<Record>,
        is_hot: bool,
    },
}

/// The gets under way, each by the tag that its caller gave it. One goes on until it is done or cancelled.
#[derive(Default)]
pub(super) struct Reads {
    gets: Agenda<Get>,
    /// Left empty on one network, where a get is over before the next could help it.
    by_key: BTreeSet<(Id, u64)>,
    progress: VecDeque<(u64, Progress)>,
}

impl Reads {
    pub fn begin(
        &mut self,
        env: &mut Env,
        (tag, id): (u64, Id),
        cached: Option<Record>,
        standing: Standing,
        (is_hot, is_changing): (bool, bool),
    ) {
        let writes = match self.earlier(id, tag).nth(1) {
            _ if !is_changing => Writes::Rare,
            None => Writes::Frequent,
            Some(_) => Writes::FrequentInCompany,
        };
        if !env.cx.links.is_on_one_network() {
            self.by_key.insert((id, tag));
        }
        self.gets.insert(tag, Get::begin(env, (tag, id), cached, standing, (is_hot, writes)));
    }

    /// A key's gets with lower tags. The caller gives tags in the order in which their readers came.
    fn earlier(&self, id: Id, tag: u64) -> impl Iterator<Item = u64> {
        self.by_key.range((id, 0)..(id, tag)).map(|(_, tag)| *tag)
    }

    fn remove(&mut self, tag: u64) -> Option<Get> {
        self.gets.remove(tag).inspect(|get| _ = self.by_key.remove(&(get.id, tag)))
    }

    pub fn cancel(&mut self, tag: u64) {
        self.remove(tag);
    }

    /// The key that a get is reading, if it is under way.
    pub fn key_of(&self, tag: u64) -> Option<Id> {
        self.gets.get(tag).map(|get| get.id)
    }

    pub fn resume(&mut self, env: &mut Env, tag: u64) {
        self.step(tag, |get| get.resume(env));
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) {
        if let Some(id) = self.key_of(report.tag) {
            for earlier in self.earlier(id, report.tag).collect::<Vec<_>>() {
                self.step(earlier, |get| get.overhear(from, &report));
            }
        }
        self.step(report.tag, |get| get.handle_report(env, from, report));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.gets.update(tag, |get| get.handle_found(env, found));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for tag in self.gets.due(env.cx.now) {
            self.step(tag, |get| get.handle_timer(env));
        }
    }

    fn step(&mut self, tag: u64, input: impl FnOnce(&mut Get) -> Step) {
        let progress = match self.gets.update(tag, input) {
            None | Some(Step::Waiting) => return,
            Some(Step::Swamped) => Progress::Swamped,
            Some(Step::NeedsOwner) => Progress::NeedsOwner,
            Some(Step::Done(record)) => {
                Progress::Done { record, is_hot: self.remove(tag).is_some_and(|get| get.is_hot) }
            }
        };
        self.progress.push_back((tag, progress));
    }

    pub fn poll(&mut self) -> Option<(u64, Progress)> {
        self.progress.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.gets.next_timer()
    }
}
