//! Applies each write at most once, however often and however late it arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::replica::env::Env;
use crate::types::{Boot, Mode, Record, Time, Written, codec, kept};
use crate::wire::{Class, Command, Outcome, Submit};

/// One sender's recent writes. Those below `open_from` are over, and are dropped unanswered.
#[derive(Default)]
struct Window {
    open_from: u64,
    seen: BTreeMap<u64, Seen>,
    is_idle: bool,
}

struct Seen {
    /// A sender that was put back may by chance give its serial to another write.
    fingerprint: u64,
    /// With when it was last sent. `None` while the write is under way.
    answer: Option<(Outcome, Time)>,
}

fn fingerprint(command: &Command) -> u64 {
    let Command::Write(write) = command else { return 0 };
    xxh3_64(&codec::encode(&(command.id(), &write.change, &write.conditions)))
}

#[derive(Default)]
pub(super) struct Sessions {
    newer: FxHashMap<Boot, Window>,
    older: FxHashMap<Boot, Window>,
    /// This node's incarnation since the older generation was closed.
    incarnation_closed: u64,
    /// Every write that a forgotten sender made names an incarnation below this.
    incarnation_min: u64,
}

pub(super) enum Arrival {
    First,
    /// With the answer to repeat, if there is one to send.
    Again(Option<Outcome>),
}

/// How long this answer would wait to leave. One with a long value in it waits behind the other values.
fn queue_time(env: &Env, outcome: &Outcome) -> Duration {
    let values_len =
        if carried_len(outcome) > DATAGRAMS_LEN_MAX { env.cx.uplink.values.unsent_bytes } else { 0 };
    env.cx.budget.wait(Class::Write) + env.cx.budget.transfer_time(values_len as usize)
}

/// The bytes of the old value in an answer.
pub(super) fn carried_len(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Written(Written { previous, .. }) => previous.as_ref().map_or(0, Record::len),
        _ => 0,
    }
}

impl Sessions {
    /// The bytes of the old values that are kept for one sender's repeats.
    pub fn kept_len(&self, sender: Boot) -> usize {
        let seen = self.newer.get(&sender).into_iter().flat_map(|window| window.seen.values());
        seen.flat_map(|it| &it.answer).map(|(outcome, _)| carried_len(outcome)).sum()
    }

    pub fn arrive(&mut self, env: &mut Env, sender: Boot, submit: &Submit) -> Arrival {
        let (boot, incarnation) = submit.orderer;
        if boot != env.cx.me.boot && kept("a-write-names-the-orderers-boot")
            || incarnation < self.incarnation_min
        {
            return Arrival::Again(Some(Outcome::Lost));
        }
        let window =
            self.newer.entry(sender).or_insert_with(|| self.older.remove(&sender).unwrap_or_default());
        window.is_idle = false;
        window.open_from = window.open_from.max(submit.open_from);
        while let Some(oldest) = window.seen.first_entry().filter(|oldest| *oldest.key() < window.open_from) {
            oldest.remove();
        }
        if submit.serial < window.open_from && kept("requests-below-the-window-are-dropped") {
            return Arrival::Again(None);
        }
        let fingerprint = fingerprint(&submit.command);
        match window.seen.get_mut(&submit.serial) {
            Some(other) if other.fingerprint != fingerprint => Arrival::Again(None),
            Some(Seen { answer, .. }) if kept("repeated-requests-are-dropped") => {
                // The last may still be in the queue. Answering every copy would keep it so long that all are sent again.
                let now = env.cx.now;
                let answer =
                    answer.as_mut().filter(|(it, sent_at)| now - *sent_at >= 4 * queue_time(env, it));
                Arrival::Again(answer.map(|(outcome, sent_at)| {
                    *sent_at = now;
                    outcome.clone()
                }))
            }
            _ => {
                window.seen.insert(submit.serial, Seen { fingerprint, answer: None });
                Arrival::First
            }
        }
    }

    /// Senders learn this node's incarnation from its seats, and a lower one than this will soon be refused.
    pub fn incarnation_due(&self) -> u64 {
        self.incarnation_closed
    }

    pub fn finish(&mut self, sender: Boot, serial: u64, outcome: &Outcome, now: Time) {
        let window = self.newer.get_mut(&sender).or_else(|| self.older.get_mut(&sender));
        if let Some(Seen { answer, .. }) = window.and_then(|window| window.seen.get_mut(&serial)) {
            *answer = Some((outcome.clone(), now));
        }
    }

    /// Call at intervals longer than a request's deadline.
    pub fn tidy(&mut self, env: &mut Env) {
        for window in self.newer.values_mut().chain(self.older.values_mut()) {
            if std::mem::replace(&mut window.is_idle, true)
                && let Some((last, _)) = std::mem::take(&mut window.seen).pop_last()
            {
                window.open_from = last.saturating_add(1);
            }
        }
        if self.newer.len() >= env.cx.config.tuning.session_generation_len {
            let (addr, intake) = (env.cx.me.contact.addr, env.cx.me.intake);
            env.ring.republish(env.cx, addr, intake);
            env.cx.modes.note(Mode::SessionsForgotten);
            self.older = std::mem::take(&mut self.newer);
            self.incarnation_min = std::mem::replace(&mut self.incarnation_closed, env.cx.me.incarnation);
        }
    }
}

#[test]
fn a_write_gets_no_answer_of_another_that_had_its_serial() {
    use crate::types::{Change, Write};

    let (mut bench, mut sessions) = (crate::replica::env::Bench::new(), Sessions::default());
    let orderer = (bench.cx.me.boot, bench.cx.me.incarnation);
    let answers = ["forgotten", "new", "forgotten"].map(|value| {
        let command = Command::Write(Write::new("k".into(), Change::Put(value.into()), Vec::new()));
        let submit = Submit { serial: 1, open_from: 1, orderer, command, resend: None, expiry: None };
        let arrival = sessions.arrive(&mut bench.env(), Boot(7), &submit);
        sessions.finish(Boot(7), 1, &Outcome::NoRoom, bench.cx.now);
        arrival
    });
    assert!(matches!(answers, [Arrival::First, Arrival::Again(None), Arrival::Again(Some(Outcome::NoRoom))]));
}
