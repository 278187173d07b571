//! A hub's side of one question, sent so that a single lost packet seldom costs the asker a second read.
//!
//! The hub acknowledges at once, with the record that the key will most likely turn out to have. The answer
//! then need only name a version, which is short enough to send twice. An asker that is left with the name and
//! without the bytes asks for them, and they come with the next acknowledgement.

use std::collections::VecDeque;
use std::time::Duration;

use super::Memory;
use crate::serve::Env;
use crate::types::{Contact, Mode, Record, Time, Version, ms};
use crate::wire::{SHORT_MESSAGE_LEN, ToEntry, Told};

/// Losses come in bursts, so the second copy of an answer waits a little.
const ECHO_DELAY: Duration = ms(10);
/// How far answers may run ahead of their share of the uplink.
const DEBT_MAX: Duration = ms(200);

#[derive(Debug, PartialEq)]
pub(in crate::serve) struct Asker {
    pub contact: Contact,
    pub tag: u64,
    /// A version whose bytes it holds, or has been sent.
    pub have: Option<Version>,
    /// One that it has been told, and whose bytes were lost.
    pub want: Option<Version>,
}

#[derive(Default)]
pub(super) struct Answers {
    echoes: VecDeque<(Time, Contact, ToEntry)>,
    /// When the share will have carried all answers so far.
    paid_at: Time,
}

impl Answers {
    fn send(&mut self, env: &mut Env, to: &Contact, message: ToEntry, record: Option<&Record>) {
        let len = SHORT_MESSAGE_LEN + record.map_or(0, Record::len);
        let share = env.cx.budget.rate() as f32 / env.cx.config.tuning.hot_share_parts as f32;
        let paid_at = self.paid_at.max(env.cx.now) + Duration::from_secs_f32(len as f32 / share.max(1.0));
        self.paid_at = paid_at.min(env.cx.now + 4 * DEBT_MAX);
        env.cx.send_value(to, len, message);
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.paid_at - now > DEBT_MAX
    }

    pub fn acknowledge(&mut self, env: &mut Env, asker: &mut Asker, memory: Memory) {
        let len = memory
            .record
            .as_ref()
            .filter(|it| !env.cx.config.tuning.is_short(it))
            .map(|record| record.len() as u32);
        let is_due = |version| version == asker.want || version != asker.have && memory.is_steady;
        let likely = memory.record.filter(|record| len.is_none() && is_due(Some(record.version)));
        asker.have = likely.as_ref().map(|record| record.version).or(asker.have);
        let taken = ToEntry::Taken { tag: asker.tag, likely: likely.clone(), len };
        self.send(env, &asker.contact, taken, likely.as_ref());
    }

    /// `direct` is there while the key is hot.
    pub fn tell(&mut self, env: &mut Env, asker: Asker, record: Option<&Record>, direct: Option<u8>) {
        let answer = |told| ToEntry::Told { tag: asker.tag, told, is_hot: direct.is_some(), direct };
        let brief = record.map_or(Told::Value(None), |record| Told::Version(record.version));
        let news = record.filter(|record| {
            Some(record.version) != asker.have && env.cx.has_room_for_value(&asker.contact, record.len())
        });
        // A long record is sent again by the transport, and would be overtaken.
        if news.is_none_or(|record| env.cx.config.tuning.is_short(record)) {
            self.echoes.push_back((env.cx.now + ECHO_DELAY, asker.contact, answer(brief.clone())));
        }
        env.cx.modes.note(Mode::HubAnswer);
        let told = news.map_or(brief, |record| Told::Value(Some(record.clone())));
        self.send(env, &asker.contact, answer(told), news);
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        while let Some((_, asker, answer)) = self.echoes.pop_front_if(|(at, ..)| *at <= env.cx.now) {
            self.send(env, &asker, answer, None);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.echoes.front().map_or(Time::NEVER, |(at, ..)| *at)
    }
}
