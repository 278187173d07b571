//! An orderer's heartbeat. It keeps members from taking over, and shows who answers and with which boot.

pub mod state;

use std::time::Duration;

use self::state::Beat;
use super::{Claim, Follower};
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::line::QUORUM_TIME_MAX;
use crate::types::{Contact, Peer, Sender, Vote, ms, secs};
use crate::wire::ToElection;

pub(crate) const BEAT_INTERVAL: Duration = secs(4);
/// The ring tells of deaths and restarts, and a write finds a silent orderer, so a range at rest needs few beats.
const BEAT_INTERVAL_AT_REST: Duration = secs(12);
/// An orderer that has had no quorum for this long makes way for one that might.
const QUORUM_WAIT_MAX: Duration = secs(4);

pub(crate) fn beat_interval(is_at_rest: bool) -> Duration {
    if is_at_rest { BEAT_INTERVAL_AT_REST } else { BEAT_INTERVAL }
}

impl Claim {
    /// Sends the beats that are due. False once it is time to give up.
    pub fn keep_beating(&mut self, env: &mut Env) -> bool {
        if self.beat.needs_new_ballot && self.takes_requests() {
            return false;
        }
        let now = env.cx.now;
        self.follow_overlay(env);
        let settled = self.bearings.is_at_rest && self.takes_requests();
        if self.beat.is_confirmed() && (settled != self.beat.settled || now >= self.beat.next_at) {
            self.beat = Beat {
                tag: env.cx.next_serial(),
                started: now,
                next_at: now + env.cx.jitter(beat_interval(settled)),
                confirmed: self.beat.confirmed,
                settled,
                follows_pause: self.beat.follows_pause,
                ..Beat::default()
            };
        }
        if !self.beat.is_confirmed() && now - self.beat.started > QUORUM_TIME_MAX {
            env.line.suspect(env.cx);
        }
        let is_complete = self.is_round_complete();
        if !is_complete && env.cx.is_due(self.beat.resend_at) {
            self.beat.resend_at = env.cx.wake_after(backoff(self.timeout(env), self.beat.tries).min(secs(1)));
            self.beat.tries += 1;
            for seat in 0..self.roster.size() {
                if !self.beat.votes.has(seat) {
                    self.followers[usize::from(seat)].unanswered_since.get_or_insert(now);
                    let follower = &self.followers[usize::from(seat)];
                    if follower.is_one_of_many_dead(env) && self.beat.is_confirmed() {
                        continue;
                    }
                    self.beat_to(env, &follower.peer.contact, follower, self.beat.tag, self.is_adrift(env));
                    self.remind_lookout(env, &follower.peer.contact);
                }
            }
        }
        // Counting tries too keeps a pause of this process from passing for the members' silence.
        self.beat.is_confirmed()
            || !is_complete && self.beat.tries < 4
            || now - self.beat.started < QUORUM_WAIT_MAX + self.lag(env)
    }

    fn is_round_complete(&self) -> bool {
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
                follower.update(latest, self.span, env.cx.now);
            } else if follower.is_silent(env) {
                env.ring.suspect(env.cx, &follower.peer);
            } else if is_newer
                || env.ring.dead_since(follower.peer.id()).is_some() && follower.unanswered_since.is_none()
            {
                self.beat.next_at = self.beat.next_at.min(self.beat.started + ms(500));
            }
        }
    }

    /// For a member that has asked, and so is heard.
    pub fn send_beat(&self, env: &mut Env, to: &Contact) {
        if let Some(follower) = self.followers.iter().find(|follower| follower.peer.id() == to.id()) {
            self.beat_to(env, to, follower, self.beat.tag, false);
        }
    }

    /// A round whose votes the caller counts. It is sent once, and shows nothing about who is silent.
    pub fn send_extra_beats(&self, env: &mut Env, tag: u64, followers: &[&Follower]) {
        for follower in followers {
            self.beat_to(env, &follower.peer.contact, follower, tag, self.is_adrift(env));
        }
    }

    fn beat_to(&self, env: &mut Env, to: &Contact, follower: &Follower, tag: u64, is_adrift: bool) {
        let (known, audited) = (&follower.peer, follower.audited);
        let (order, knows) = (self.order(self.span, tag), (known.boot, known.incarnation));
        let sent_at = Some(env.cx.mark());
        let closed = if self.beat.is_latest(tag) { self.dates_for_beat(env) } else { Vec::new() };
        env.cx.send(
            to,
            ToElection::Beat {
                order,
                settled: self.beat.settled,
                knows,
                is_adrift,
                sent_at,
                audited,
                closed,
            },
        );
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
            follower.update(peer, span, env.cx.now);
        }
        if !self.beat.votes.has(vote.seat) {
            env.cx.note_reply(from, self.beat.started);
        }
        self.beat.votes.add(vote);
        if self.has_written(self.beat.votes) {
            (self.beat.confirmed, self.beat.follows_pause) = (tag, false);
        }
    }
}
