//! Asks peers' steady clocks whether this node has lost time, for [`crate::rules::lost_time`].
//!
//! Ring clocks can't tell. Whole regions step theirs when a cut heals, faster than a node could ask.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::inquiry::{INQUIRY_TIME_MAX, addressees};
use crate::context::Context;
use crate::context::pace::RealTime;
use crate::replica::disk::Disk;
use crate::replica::env::Env;
use crate::rules::lost_time::{Word, is_cleared};
use crate::types::{Boot, Contact, Id, Peer, RosterInfo, Sender, Span, kept, secs};
use crate::wire::Pulse;

/// Half of the loss that a postmark shows, as the round trips hide some.
const DRIFT_MAX_MS: i64 = 250;
/// Unless the processor's counter runs through a suspend, Linux times it by a clock that has only whole seconds.
const SUSPEND_ERROR_MS: i64 = 1000;
/// One each, if both nodes have slept. More would hide a loss that is long enough for a restore.
const SUSPENDS_ALLOWED_MAX: u32 = 2;
/// Sound clocks part by far less than that in this time.
const OFFSET_LIFE: Duration = secs(300);
const QUESTION_GAP: Duration = secs(2);
/// How often an inquiry's time may run out before the run ends.
const ROUNDS: u8 = 3;
/// A node with no fellows asks so many of its successors.
const SUCCESSORS_ASKED: usize = 3;

/// The bounds that a round trip puts on one run's steady clock less this node's, in milliseconds.
#[derive(Clone, Copy)]
struct Offset {
    boot: Boot,
    least: i64,
    most: i64,
    at: RealTime,
    /// Those of both runs so far.
    suspends: u32,
    /// There has been another, so it is measured again.
    is_outdated: bool,
}

impl Offset {
    fn bears_out(self, later: Offset) -> bool {
        let suspends = later.suspends.saturating_sub(self.suspends).min(SUSPENDS_ALLOWED_MAX);
        let allowed =
            if kept("a-suspend-may-be-mistimed") { SUSPEND_ERROR_MS * i64::from(suspends) } else { 0 };
        self.least.max(later.least) - self.most.min(later.most) <= DRIFT_MAX_MS + allowed
    }
}

/// The offsets from before any doubt. Each answer has a postmark, so none is taken after a loss.
#[derive(Default)]
pub(super) struct Offsets {
    known: FxHashMap<Id, Offset>,
    /// The latest questions' nonce, and when they were sent.
    asked: Option<(u32, RealTime)>,
    /// How often this machine has been suspended.
    pub suspends: u32,
}

impl Offsets {
    fn measure(&self, from: &Sender, answer: &Pulse, asked_at: RealTime, now: RealTime) -> Offset {
        let reading = 1000 * i64::from(answer.mine.seconds) + i64::from(answer.millis.unwrap_or_default());
        let [least, most] = [now, asked_at].map(|time| reading - (time.as_micros() / 1000) as i64);
        Offset {
            boot: from.boot,
            least,
            most,
            at: now,
            suspends: self.suspends_with(answer),
            is_outdated: false,
        }
    }

    fn suspends_with(&self, pulse: &Pulse) -> u32 {
        self.suspends.saturating_add(pulse.suspends.map_or(0, u32::from))
    }

    pub fn note_suspend(&mut self) {
        self.suspends += 1;
        self.known.values_mut().for_each(|it| it.is_outdated = true);
    }

    /// How far that run's steady clock has gained on this node's since it was measured, in milliseconds.
    pub fn lead_ms(&self, from: &Sender, pulse: &Pulse, now: RealTime) -> Option<i64> {
        let known = self.known.get(&from.id()).filter(|it| it.boot == from.boot)?;
        Some(self.measure(from, pulse, now, now).least - known.least)
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Whom to send a question with that nonce now.
    pub fn due(&mut self, env: &Env, nonce: u32) -> FxHashMap<Id, Contact> {
        let now = env.cx.pace.real_now();
        if self.asked.is_some_and(|(_, at)| now - at < QUESTION_GAP) {
            return FxHashMap::default();
        }
        let mut due = witnesses(env);
        self.known.retain(|id, _| due.contains_key(id));
        let is_known =
            |id: &Id| self.known.get(id).is_some_and(|it| now - it.at < OFFSET_LIFE && !it.is_outdated);
        due.retain(|id, _| !is_known(id) && env.ring.dead_since(*id).is_none());
        self.asked = (!due.is_empty()).then_some((nonce, now));
        due
    }

    pub fn note_pulse(&mut self, cx: &Context, from: &Sender, pulse: &Pulse) {
        self.known.retain(|id, known| *id != from.id() || known.boot == from.boot);
        let suspends = self.suspends_with(pulse);
        self.known.get_mut(&from.id()).into_iter().for_each(|it| it.is_outdated |= suspends > it.suspends);
        if let Some((_, at)) =
            self.asked.filter(|(nonce, _)| !pulse.is_question && pulse.nonce == Some(*nonce))
        {
            let offset = self.measure(from, pulse, at, cx.pace.real_now());
            self.known.insert(from.id(), offset);
        }
    }
}

/// The rosters in which this very run has a seat.
pub(super) fn seating<'a>(disk: &'a Disk, me: &'a Peer) -> impl Iterator<Item = &'a RosterInfo> {
    let held = disk.slots.held(Span::ALL).map(|(_, holding)| holding);
    held.filter(|it| it.superseded.is_none() && it.vote(me).is_some_and(|vote| vote.fresh))
        .map(|it| &*it.roster)
}

pub(super) fn witnesses(env: &Env) -> FxHashMap<Id, Contact> {
    if env.disk.slots.holds_any() {
        return addressees(env);
    }
    let successors = env.ring.successors().into_iter().filter(|peer| !env.cx.is_me(peer));
    successors.take(SUCCESSORS_ASKED).map(|peer| (peer.id(), peer.contact)).collect()
}

/// The part of an inquiry that follows a packet from this node's future.
pub(super) struct LostTime {
    began: RealTime,
    words: FxHashMap<Id, Word>,
    rounds: u8,
}

impl LostTime {
    pub fn new(cx: &Context) -> LostTime {
        LostTime { began: cx.pace.real_now(), words: FxHashMap::default(), rounds: 0 }
    }

    pub fn unheard(&self, env: &Env) -> FxHashMap<Id, Contact> {
        let mut unheard = witnesses(env);
        unheard.retain(|id, _| !self.words.contains_key(id));
        unheard
    }

    pub fn note_answer(&mut self, cx: &Context, offsets: &Offsets, from: &Sender, answer: &Pulse) {
        let offset = offsets.measure(from, answer, self.began, cx.pace.real_now());
        let word = match offsets.known.get(&from.id()).filter(|known| known.boot == from.boot) {
            Some(known) if known.bears_out(offset) => Word::Vouches(from.boot),
            Some(_) => Word::Declines,
            None => Word::IsNew(from.boot),
        };
        self.words.entry(from.id()).or_insert(word);
    }

    /// A gateway has no vote to hold back. So it is in no hurry to end its run, and the writes in hand get their answers.
    pub fn has_heard_all(&self, env: &Env) -> bool {
        self.unheard(env).is_empty() && (!env.cx.config.gateway || self.is_cleared(env))
    }

    pub fn is_cleared(&self, env: &Env) -> bool {
        let unanswered = |id| match env.cx.links.heard_within(id, env.cx.now, INQUIRY_TIME_MAX) {
            Some(_) => Word::IsDeaf,
            None => Word::IsSilent,
        };
        let word = |id| (id, self.words.get(&id).copied().unwrap_or_else(|| unanswered(id)));
        is_cleared(seating(env.disk, &env.cx.me), &Vec::from_iter(witnesses(env).into_keys().map(word)))
    }

    /// Whether those that have not answered get more time.
    pub fn takes_another_round(&mut self, env: &Env) -> bool {
        self.rounds += 1;
        self.rounds < ROUNDS && !self.has_heard_all(env)
    }
}
