//! A hub's side of one question, sent so that no single lost packet costs the asker a second read.
//!
//! The hub acknowledges at once, with the record that the key will most likely turn out to have. The answer
//! then need only name a version, which is short enough to send twice.

use std::collections::VecDeque;
use std::time::Duration;

use super::Memory;
use crate::context::links::Links;
use crate::serve::Env;
use crate::types::{Contact, Mode, Record, Time, Version, ms};
use crate::wire::{ToEntry, Told};

/// Losses come in bursts, so the second copy of an answer waits a little.
const ECHO_DELAY: Duration = ms(10);
/// Answers may take one part in so many of a home uplink, and run ahead of that by `DEBT_MAX`.
const SHARE_PARTS: u32 = 2;
const DEBT_MAX: Duration = ms(250);
const MESSAGE_LEN: usize = 110;

#[derive(Debug, PartialEq)]
pub(in crate::serve) struct Asker {
    pub contact: Contact,
    pub tag: u64,
    /// A version whose bytes it holds, or has been sent.
    pub have: Option<Version>,
}

#[derive(Default)]
pub(super) struct Answers {
    echoes: VecDeque<(Time, Contact, ToEntry)>,
    /// When the uplink's share for answers will have carried all those so far.
    paid_at: Time,
}

impl Answers {
    fn send(&mut self, env: &mut Env, to: &Contact, message: ToEntry, record: Option<&Record>) {
        let len = MESSAGE_LEN + record.map_or(0, Record::len);
        let paid_at = self.paid_at.max(env.cx.now) + SHARE_PARTS * Links::transfer_time(len);
        self.paid_at = paid_at.min(env.cx.now + 2 * DEBT_MAX);
        env.cx.send(to, message);
    }

    /// Whether some of this hub's askers should go to another.
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.paid_at - now > DEBT_MAX
    }

    pub fn acknowledge(&mut self, env: &mut Env, asker: &mut Asker, memory: Memory) {
        let is_short = |record: &Record| record.len() <= env.cx.config.tuning.short_record_max as usize;
        let is_news = |record: &Record| Some(record.version) != asker.have && !memory.is_changing;
        let likely = memory.record.clone().filter(is_short).filter(is_news);
        asker.have = likely.as_ref().map(|record| record.version).or(asker.have);
        self.send(
            env,
            &asker.contact,
            ToEntry::Taken { tag: asker.tag, likely: likely.clone() },
            likely.as_ref(),
        );
    }

    pub fn tell(&mut self, env: &mut Env, asker: Asker, record: Option<&Record>, is_hot: bool) {
        let told = match record {
            Some(record) if Some(record.version) == asker.have => Told::Version(record.version),
            record => Told::Value(record.cloned()),
        };
        let is_short = !matches!(told, Told::Value(Some(_)));
        let answer = ToEntry::Told { tag: asker.tag, told, is_hot };
        if is_short {
            self.echoes.push_back((env.cx.now + ECHO_DELAY, asker.contact, answer.clone()));
        }
        env.cx.modes.note(Mode::HubAnswer);
        self.send(env, &asker.contact, answer, record.filter(|_| !is_short));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::serve::bench::{Bench, TAG, node};

    #[test]
    fn a_hub_is_overloaded_only_while_its_answers_outrun_their_share() {
        let (mut bench, mut answers) = (Bench::new(), Answers::default());
        let mut answer_each = |micros: u64, from: u64| {
            for time in (from..from + 1_000_000).step_by(micros as usize) {
                bench.go_to(Time(time));
                let asker = Asker { contact: node(1).contact, tag: TAG, have: None };
                answers.tell(&mut bench.env(), asker, None, true);
            }
            answers.is_overloaded(bench.cx.now)
        };
        assert_eq!(
            [answer_each(500, 0), answer_each(100, 1_000_000), answer_each(500, 2_000_000)],
            [false, true, false]
        );
    }
}
