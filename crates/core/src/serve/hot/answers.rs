//! A hub's side of one question, sent so that no single lost packet costs the asker a second read.
//!
//! The hub acknowledges at once, with the record that the key will most likely turn out to have. The answer
//! then need only name a version, which is short enough to send twice.

use std::collections::VecDeque;
use std::time::Duration;

use crate::serve::Env;
use crate::serve::rounds::Memory;
use crate::types::{Contact, Mode, Record, Time, Version, ms};
use crate::wire::{ToEntry, Told};

/// Losses come in bursts, so the second copy of an answer waits a little.
const ECHO_DELAY: Duration = ms(10);

#[derive(Debug, PartialEq)]
pub(in crate::serve) struct Asker {
    pub contact: Contact,
    pub tag: u64,
    /// A version whose bytes it holds, or has been sent.
    pub have: Option<Version>,
    /// False for a node of the first release, which knows only a single answer.
    pub wants_ack: bool,
}

impl Asker {
    pub fn acknowledge(&mut self, env: &mut Env, memory: Memory) {
        if self.wants_ack {
            let is_worth_sending = |record: &Record| {
                Some(record.version) != self.have
                    && record.len() <= env.cx.config.tuning.short_record_max as usize
            };
            let likely = memory.record.filter(|record| !memory.is_changing && is_worth_sending(record));
            self.have = likely.as_ref().map(|record| record.version).or(self.have);
            env.cx.send(&self.contact, ToEntry::Taken { tag: self.tag, likely });
        }
    }
}

#[derive(Default)]
pub(super) struct Answers {
    echoes: VecDeque<(Time, Contact, ToEntry)>,
}

impl Answers {
    pub fn tell(&mut self, env: &mut Env, asker: Asker, record: Option<&Record>, is_hot: bool) {
        let told = match record {
            Some(record) if Some(record.version) == asker.have && asker.wants_ack => {
                Told::Version(record.version)
            }
            Some(record) if Some(record.version) == asker.have => Told::Unchanged,
            record => Told::Value(record.cloned()),
        };
        let is_short = !matches!(told, Told::Value(Some(_)));
        let answer = ToEntry::Told { tag: asker.tag, told, is_hot };
        if is_short {
            self.echoes.push_back((env.cx.now + ECHO_DELAY, asker.contact, answer.clone()));
        }
        env.cx.modes.note(Mode::HubAnswer);
        env.cx.send(&asker.contact, answer);
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        while let Some((_, asker, answer)) = self.echoes.pop_front_if(|(at, ..)| *at <= env.cx.now) {
            env.cx.send(&asker, answer);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.echoes.front().map_or(Time::NEVER, |(at, ..)| *at)
    }
}
