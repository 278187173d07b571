//! The node asks its fellows what they remember of it, and votes on nothing meanwhile.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::lost_time::{LostTime, witnesses};
use super::sole::neighbours_to_ask;
use crate::replica::env::Env;
use crate::rules::{Holding, Votes};
use crate::types::{Contact, Id, Peer, Sender, Span, Time, Vote, kept, majority, secs};
use crate::wire::{Message, Pulse, Route, ToElection};

/// Peers that are down never answer.
pub(super) const INQUIRY_TIME_MAX: Duration = secs(1);

pub(super) struct Inquiry {
    /// Only an answer that repeats it counts. Any other pulse may be late, or about another life of this disk.
    pub nonce: u32,
    pub answered: Vec<Id>,
    /// Those that find this node's clock behind.
    pub accusers: Vec<Id>,
    pub leap: Option<Leap>,
    /// Set if a packet has come from this node's future.
    pub lost_time: Option<LostTime>,
    pub deferred: Vec<(Sender, Message)>,
    pub ask_at: Time,
    pub end_at: Time,
    /// Whether the node has just woken from a pause in which its ranges may have been recovered.
    pub has_slept: bool,
    /// Those that have answered since, and were running meanwhile.
    awake: Vec<Id>,
    /// Whether it has been prolonged for word of a recovery.
    is_prolonged: bool,
}

/// The node's own wall clock has leapt. Answers must show that their senders' clocks are where its memory puts them.
pub(super) struct Leap {
    /// Had the node lost the time that it leapt, their clocks would be ahead by about twice this.
    pub lead_max_ms: i64,
    /// For each answer that showed so, whether its sender distrusted its own clock too.
    pub vouchers: Vec<bool>,
    /// Whether one of those had no sign of a pause itself.
    pub was_only_set: bool,
}

impl Leap {
    /// Takes a pulse whose sender's clock has gained `lead_ms`. Returns whether that shows the time to have been lost.
    pub fn is_shown_by(&mut self, pulse: &Pulse, is_answer: bool, lead_ms: i64) -> bool {
        if is_answer && lead_ms.abs() < self.lead_max_ms {
            self.vouchers.push(pulse.distrusts_clock);
            self.was_only_set |= !pulse.distrusts_clock && !pulse.has_slept;
        }
        lead_ms >= self.lead_max_ms
    }
}

pub(super) fn note_once(nodes: &mut Vec<Id>, node: Id) {
    if !nodes.contains(&node) {
        nodes.push(node);
    }
}

pub(super) fn addressees(env: &Env) -> FxHashMap<Id, Contact> {
    let seats = env.disk.slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
    let fellows = seats.filter(|seat| !env.cx.is_me(seat)).map(|seat| env.latest_contact(seat));
    fellows.chain(neighbours_to_ask(env)).map(|contact| (contact.id(), contact)).collect()
}

impl Inquiry {
    pub fn new(now: Time, nonce: u32) -> Inquiry {
        let (answered, accusers, deferred) = Default::default();
        Inquiry {
            nonce,
            answered,
            accusers,
            leap: None,
            lost_time: None,
            deferred,
            ask_at: now,
            end_at: now + INQUIRY_TIME_MAX,
            has_slept: false,
            awake: Vec::new(),
            is_prolonged: false,
        }
    }

    /// The answers so far may be from before the node was put back.
    pub fn begin_again(&mut self, now: Time, nonce: u32) {
        self.prolong(now, nonce);
        self.answered.clear();
    }

    /// A new nonce keeps an answer that was long on its way from passing for a clock that lags.
    pub fn prolong(&mut self, now: Time, nonce: u32) {
        (self.nonce, self.ask_at, self.end_at) = (nonce, now, now + INQUIRY_TIME_MAX);
    }

    /// Returns whether it answers this inquiry.
    pub fn note_answer(&mut self, from: Id, pulse: &Pulse) -> bool {
        let is_answer = pulse.nonce == Some(self.nonce);
        if is_answer {
            note_once(&mut self.answered, from);
            if !pulse.has_slept && !pulse.distrusts_clock {
                note_once(&mut self.awake, from);
            }
        }
        is_answer
    }

    /// Those that answer first may be as old as this node, so it waits for the rest too.
    pub fn has_heard_all(&self, env: &Env) -> bool {
        let has_heard_roster = env.disk.slots.held(Span::ALL).all(|(_, holding)| {
            let seats = &holding.roster.seats;
            let heard = seats.iter().filter(|seat| env.cx.is_me(seat) || self.answered.contains(&seat.id()));
            let least = if kept("an-inquiry-waits-for-all") { seats.len() } else { majority(seats.len()) };
            holding.superseded.is_some() || heard.count() >= least
        });
        has_heard_roster
            && self.lost_time.as_ref().is_none_or(|it| it.has_heard_all(env))
            && neighbours_to_ask(env).iter().all(|it| self.answered.contains(&it.id()))
            && (env.disk.slots.holds_any() || self.unanswered(env).is_empty())
    }

    /// A node with no fellows puts a leap to those whose clocks it has measured.
    pub fn unanswered(&self, env: &Env) -> FxHashMap<Id, Contact> {
        let is_leap = self.leap.is_some() && kept("successors-clear-a-gateways-leap");
        let mut asked = if is_leap { witnesses(env) } else { addressees(env) };
        asked.retain(|id, _| !self.answered.contains(id));
        asked
    }

    /// The spans that may have been recovered while a quorum was off or asleep, which only other nodes can tell.
    fn maybe_recovered(&self, env: &Env) -> Vec<Route> {
        let has_restarted = |seat: &&Peer| match env.cx.is_me(seat) {
            true => seat.boot != env.cx.me.boot,
            false => {
                self.answered.contains(&seat.id()) && env.cx.links.heard_at(seat.id(), seat.boot).is_none()
            }
        };
        let was_away = |(_, holding): &(Span, Holding)| {
            let roster = &holding.roster;
            let votes = roster.seats.iter().filter(has_restarted).filter_map(|seat| roster.vote_of(seat));
            let restarted: Votes = votes.map(|vote| Vote { fresh: false, ..vote }).collect();
            let absent =
                roster.seats.iter().filter(|seat| !self.awake.contains(&seat.id()) || has_restarted(seat));
            holding.superseded.is_none()
                && roster.serving
                && (self.has_slept && absent.count() >= majority(roster.seats.len())
                    || restarted.is_quorum(roster.size()))
                && kept("a-restarted-roster-asks-the-ring")
        };
        let pieces = env.disk.slots.pieces(Span::ALL).into_iter().filter(was_away);
        pieces.map(|(span, holding)| holding.route(span)).collect()
    }

    /// Announces those spans to the next nodes on the ring and to the fellows that are awake, which answer if they know
    /// of a recovery. Returns whether there are any. The former may have yet to be found, so they get an inquiry's whole time.
    pub fn ask_for_later_rosters(&mut self, env: &mut Env) -> bool {
        let (routes, mut questions) = (self.maybe_recovered(env), Vec::new());
        for route in &routes {
            let others =
                env.ring.successors().into_iter().filter(|it| route.roster.seat_of(it.id()).is_none());
            let question = ToElection::Announce { route: route.clone(), held_epoch: route.roster.epoch };
            let fellows = route.roster.seats.iter().filter(|seat| self.awake.contains(&seat.id()));
            let asked = others.take(route.roster.seats.len()).map(|it| it.contact);
            let asked = asked.chain(fellows.map(|seat| env.latest_contact(seat)));
            questions.extend(asked.map(|to| (to, question.clone())));
        }
        let is_asking = !routes.is_empty();
        if is_asking && !std::mem::replace(&mut self.is_prolonged, true) {
            (self.ask_at, self.end_at) = (env.cx.now, env.cx.now + INQUIRY_TIME_MAX);
        }
        if env.cx.now >= self.ask_at {
            questions.into_iter().for_each(|(to, question)| env.cx.send(&to, question));
        }
        is_asking
    }

    /// Machines that were paused together agree on a time that has stood still. Only their wall clocks show that.
    pub fn break_time_if_all_leapt(&self, env: &mut Env) {
        if self.leap.as_ref().is_some_and(|it| !it.was_only_set) && kept("a-shared-leap-breaks-the-time") {
            let spans = Vec::from_iter(env.disk.slots.held(Span::ALL).map(|it| it.0));
            let (wall_clock, now) = (env.cx.mark(), env.cx.pace.real_now());
            env.cx.ring_clock.break_time(&spans, wall_clock, env.cx.me.boot, now);
            env.cx.ring_clock.void_own_writes(now);
        }
    }

    /// A node that distrusts its clock exchanges only pulses. Once that is cleared, it has still to ask the ring, unless
    /// some fellow was awake.
    pub fn goes_on_after_leap(&mut self, now: Time) -> bool {
        let Some(leap) = self.leap.take() else { return false };
        if self.has_slept || leap.vouchers.iter().all(|is_in_doubt| *is_in_doubt) {
            self.note_sleep(now);
        }
        self.has_slept
    }

    pub fn note_sleep(&mut self, now: Time) {
        (self.has_slept, self.is_prolonged) = (true, false);
        self.awake.clear();
        (self.ask_at, self.end_at) = (now, now + INQUIRY_TIME_MAX);
    }

    /// Whether the answers so far leave this run's memory in no doubt.
    pub fn clears(&self, has_heard_all: bool) -> bool {
        match &self.leap {
            // Nodes that were put back together vouch for each other, so that counts only if nobody else could tell.
            Some(leap) => {
                self.accusers.is_empty()
                    && leap.vouchers.iter().any(|is_in_doubt| has_heard_all || !is_in_doubt)
            }
            // One peer whose own clock has jumped is outvoted.
            None => 2 * self.accusers.len() <= self.answered.len(),
        }
    }
}
