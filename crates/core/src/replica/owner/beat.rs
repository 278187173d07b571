//! An owner's heartbeat. It keeps members from taking over, and shows who answers and with which boot.

use std::time::Duration;

use super::claim::Claim;
use super::state::beat::Beat;
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::types::{Contact, Id, Mark, Peer, Sender, Vote, ms, secs};
use crate::wire::{Lag, ToElection};

pub(crate) const BEAT_INTERVAL: Duration = secs(4);
/// An owner that has had no quorum for this long makes way for one that might.
const QUORUM_WAIT_MAX: Duration = secs(4);
/// Distance explains no longer round trip, but for a few pairs of homes.
const ROUND_TRIP_MAX: Duration = ms(450);
const TRIES_BY_CHANCE: u32 = 3;

impl Claim {
    /// Sends the beats that are due. False once it is time to give up.
    pub fn keep_beating(&mut self, env: &mut Env) -> bool {
        let now = env.cx.now;
        self.follow_overlay(env);
        let settled = self.bearings.is_at_rest && self.takes_requests();
        if self.beat.is_confirmed() && (settled != self.beat.settled || now >= self.beat.next_at) {
            self.note_mute_members(env);
            let [tag, _for_repeats] = [(); 2].map(|()| env.cx.next_serial());
            self.beat = Beat {
                tag,
                started: now,
                next_at: now + env.cx.jitter(BEAT_INTERVAL),
                confirmed: self.beat.confirmed,
                last_laggards: std::mem::take(&mut self.beat.laggards),
                follows_a_round: self.beat.confirmed != 0,
                settled,
                follows_pause: self.beat.follows_pause,
                ..Beat::default()
            };
        }
        let is_complete = self.is_round_complete();
        if !is_complete && env.cx.is_due(self.beat.resend_at) {
            self.beat.resend_at = env.cx.wake_after(backoff(self.timeout(env), self.beat.tries).min(secs(1)));
            let tag = if self.beat.tries == 0 { self.beat.tag } else { self.beat.repeat_tag() };
            self.beat.tries += 1;
            for seat in 0..self.roster.size() {
                if !self.beat.votes.has(seat) {
                    let follower = &mut self.followers[usize::from(seat)];
                    follower.unanswered_since.get_or_insert(now);
                    let peer = follower.peer.clone();
                    self.beat_to(env, &peer.contact, &peer, tag, self.is_adrift(env));
                }
            }
        }
        // Counting tries too keeps a pause of this process from passing for the members' silence.
        self.beat.is_confirmed()
            || !is_complete && self.beat.tries < 4
            || now - self.beat.started < QUORUM_WAIT_MAX
    }

    fn lag_of_answer(&self, env: &Env, tag: u64) -> Option<Lag> {
        let is_late = env.cx.now - self.beat.started > ROUND_TRIP_MAX;
        if tag != self.beat.repeat_tag() {
            return is_late.then_some(Lag::Late);
        }
        let lag = if is_late && self.beat.tries > TRIES_BY_CHANCE { Lag::Late } else { Lag::Lost };
        self.beat.follows_a_round.then_some(lag)
    }

    fn note_lag(&mut self, env: &mut Env, member: Id, lag: Lag) {
        if self.beat.tries > 0 && !self.beat.follows_pause {
            self.beat.laggards.push((member, lag));
            env.line.note_lag(env.cx, member, self.beat.tag, lag);
        }
    }

    /// Those that are heard from, and have left a whole round unanswered.
    fn note_mute_members(&mut self, env: &mut Env) {
        for seat in 0..self.roster.size() {
            let (member, started) = (self.roster.seats[usize::from(seat)].id(), self.beat.started);
            let is_heard = || env.cx.links.last_heard(member).is_some_and(|at| at > started);
            if !self.beat.votes.has(seat) && env.cx.now - started > BEAT_INTERVAL / 2 && is_heard() {
                self.note_lag(env, member, Lag::Late);
            }
        }
    }

    pub fn is_round_complete(&self) -> bool {
        (0..self.roster.size()).all(|seat| self.beat.votes.has(seat))
    }

    /// Trades news of members with the overlay, which hears of deaths and restarts sooner than beats do.
    fn follow_overlay(&mut self, env: &mut Env) {
        for follower in &mut self.followers {
            let latest = env.latest(&follower.peer);
            // Two runs may have chosen one incarnation.
            let is_other_run =
                latest.incarnation == follower.peer.incarnation && latest.boot != follower.peer.boot;
            let is_newer = latest.incarnation > follower.peer.incarnation || is_other_run;
            // The run that answers is the right one, even while an earlier run's record outranks its own.
            let patience = env.cx.links.timeout(latest.id());
            let is_overdue = follower.unanswered_since.is_some_and(|since| env.cx.now - since > patience);
            if is_newer && (latest.boot == follower.peer.boot || is_overdue) {
                follower.update(latest, self.span);
            } else if follower.is_silent(env) {
                env.ring.suspect(env.cx, &follower.peer);
            } else if is_newer || env.ring.dead_since(follower.peer.id()).is_some() {
                self.beat.next_at = self.beat.next_at.min(self.beat.started + ms(500));
            }
        }
    }

    /// For a member that has asked, and so is heard.
    pub fn send_beat(&self, env: &mut Env, to: &Contact) {
        if let Some(follower) = self.followers.iter().find(|follower| follower.peer.id() == to.id()) {
            self.beat_to(env, to, &follower.peer, self.beat.repeat_tag(), false);
        }
    }

    /// A round whose votes the caller counts. It is sent once, and shows nothing about who is silent.
    pub fn send_extra_beats(&self, env: &mut Env, tag: u64) {
        for follower in &self.followers {
            self.beat_to(env, &follower.peer.contact, &follower.peer, tag, self.is_adrift(env));
        }
    }

    fn beat_to(&self, env: &mut Env, to: &Contact, known: &Peer, tag: u64, is_adrift: bool) {
        let (order, knows) = (self.order(self.span, tag), (known.boot, known.incarnation));
        let mark = Some(self.mark(env));
        let is_told = |(member, _): &&(Id, Lag)| *member == to.id() && self.beat.is_latest(tag);
        let lag = self.beat.last_laggards.iter().find(is_told).map(|(_, lag)| *lag);
        let lags = env.line.figure;
        env.cx.send(
            to,
            ToElection::Beat { order, settled: self.beat.settled, knows, mark, is_adrift, lag, lags },
        );
    }

    /// An owner that may be deaf stops following the clock, so that the writes which it misses can be proven void.
    pub fn mark(&self, env: &mut Env) -> Mark {
        let clock = if self.is_adrift(env) { Mark::default() } else { env.cx.mark() };
        env.marks.own_mark(clock)
    }

    fn is_adrift(&self, env: &Env) -> bool {
        !self.beat.is_confirmed() && env.cx.now - self.beat.started > ms(300) + 3 * self.timeout(env)
    }

    /// Whether the members have been silent for so long that a new write would likely end in doubt.
    pub fn is_out_of_touch(&self, env: &Env) -> bool {
        self.beat.follows_pause || self.is_adrift(env)
    }

    pub fn handle_alive(&mut self, env: &mut Env, from: &Sender, tag: u64, vote: Vote, peer: Option<Peer>) {
        let (span, is_current) =
            (self.span, self.beat.is_latest(tag) && !(self.beat.follows_pause && self.beat.is_confirmed()));
        let Some(follower) = self.follower_mut(from.id()).filter(|_| is_current) else { return };
        // It has its own disk back, or was blank only in a part that has been split off. It counts once it is swept.
        let is_restored = follower.is_blank && !vote.blank || follower.fenced.is_some();
        if follower.is_silent(env) || is_restored {
            follower.fall_out_of_step(span);
        }
        (follower.unanswered_since, follower.is_blank, follower.fenced) = (None, vote.blank, None);
        if let Some(peer) = peer.filter(|peer| peer.id() == from.id()) {
            env.ring.learn(env.cx, &peer);
            follower.update(peer, span);
        }
        if !self.beat.votes.has(vote.seat) {
            env.cx.note_reply(from, self.beat.started);
            self.lag_of_answer(env, tag).into_iter().for_each(|lag| self.note_lag(env, from.id(), lag));
        }
        self.beat.votes.add(vote);
        if self.has_written(self.beat.votes) {
            (self.beat.confirmed, self.beat.follows_pause) = (self.beat.tag, false);
        }
        // The next round tells the laggards, and shows whether it lasts.
        if !self.beat.laggards.is_empty() && self.is_round_complete() {
            self.beat.look_into_lag(env);
        }
    }
}
