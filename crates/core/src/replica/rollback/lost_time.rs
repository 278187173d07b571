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
use crate::types::{Boot, Contact, Id, Peer, RosterInfo, Sender, Span, secs};
use crate::wire::Pulse;

/// Half of the loss that a postmark shows, as the round trips hide some.
const DRIFT_MAX_MS: i64 = 250;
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
}

impl Offset {
    fn of(from: &Sender, answer: &Pulse, asked_at: RealTime, now: RealTime) -> Offset {
        let reading = 1000 * i64::from(answer.mine.seconds) + i64::from(answer.millis.unwrap_or_default());
        let [least, most] = [now, asked_at].map(|time| reading - (time.as_micros() / 1000) as i64);
        Offset { boot: from.boot, least, most, at: now }
    }

    fn bears_out(self, other: Offset) -> bool {
        self.least.max(other.least) - self.most.min(other.most) <= DRIFT_MAX_MS
    }
}

/// The offsets from before any doubt. Each answer has a postmark, so none is taken after a loss.
#[derive(Default)]
pub(super) struct Offsets {
    known: FxHashMap<Id, Offset>,
    /// The latest questions' nonce, and when they were sent.
    asked: Option<(u32, RealTime)>,
}

impl Offsets {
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
        let is_known = |id: &Id| self.known.get(id).is_some_and(|it| now - it.at < OFFSET_LIFE);
        due.retain(|id, _| !is_known(id) && env.ring.dead_since(*id).is_none());
        self.asked = (!due.is_empty()).then_some((nonce, now));
        due
    }

    pub fn note_pulse(&mut self, cx: &Context, from: &Sender, pulse: &Pulse) {
        self.known.retain(|id, known| *id != from.id() || known.boot == from.boot);
        if let Some((_, at)) =
            self.asked.filter(|(nonce, _)| !pulse.is_question && pulse.nonce == Some(*nonce))
        {
            self.known.insert(from.id(), Offset::of(from, pulse, at, cx.pace.real_now()));
        }
    }
}

/// The rosters in which this very run has a seat.
pub(super) fn seating<'a>(disk: &'a Disk, me: &'a Peer) -> impl Iterator<Item = &'a RosterInfo> {
    let held = disk.slots.held(Span::ALL).map(|(_, holding)| holding);
    held.filter(|it| it.superseded.is_none() && it.vote(me).is_some_and(|vote| vote.fresh))
        .map(|it| &*it.roster)
}

fn witnesses(env: &Env) -> FxHashMap<Id, Contact> {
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
        let offset = Offset::of(from, answer, self.began, cx.pace.real_now());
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
