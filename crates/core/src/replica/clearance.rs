//! Making sure that no roster names this node, before it leaves, or forgets its earlier runs.
//!
//! A node can't list its own seats: its disk may be old or empty, and a seal may name it behind a cut. So it
//! walks back along the ring, and asks each range that could have chosen it, without waiting for the last. Only a quorum that has not been
//! sealed can say that a roster is the present one. A range that is out of reach holds it back.

use std::time::Duration;

use crate::context::links::backoff;
use crate::placement;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Votes;
use crate::types::{Id, Intake, Neighbourhood, Notice, Peer, Roster, Sender, Span, Time, Vote, kept, secs};
use crate::wire::{Read, Report, Route, ToMember};

const ASKED_MAX: usize = 128;
const WALKS_MAX: usize = 32;
const TIMEOUT_MAX: Duration = secs(1);
/// Thousands of nodes may be asking the members of one range, which is slow for that very reason.
const RETRY_MAX: Duration = secs(8);
/// Most rounds ask only the members that have yet to vouch for their roster, but those may be gone with it.
const ROUNDS_PER_FULL_ROUND: u32 = 4;
/// The same for rounds that are as far apart as they get.
const SLOW_ROUNDS_PER_FULL_ROUND: u32 = 2;
/// After this long on one range, the log says why the leave waits.
const NOTICE_AFTER: Duration = secs(10);

/// The parts of the ring that have yet to show that they don't name this node.
pub(crate) struct Clearance {
    walks: Vec<Walk>,
    /// The parts that have shown it, each with its epoch.
    unsealed: Vec<(Span, u64)>,
}

/// One arc, which is asked about a roster at a time, from its end back.
struct Walk {
    /// Whether ranges are asked even if they could not choose this node today.
    is_thorough: bool,
    /// The arc begins after this.
    start: Id,
    /// The ID being asked about. The rest of the arc, after it, is clear.
    at: Id,
    tag: u64,
    /// The nodes that could hold `at`.
    around: Option<Neighbourhood>,
    is_looking_up: bool,
    asked: Vec<Asked>,
    /// The latest that any of them has named.
    roster: Option<Roster>,
    began: Time,
    rounds: u32,
    retry_at: Time,
    notice_at: Time,
    is_done: bool,
}

struct Asked {
    peer: Peer,
    /// Its latest word, if that was as a member of an unsealed roster.
    word: Option<(Route, Vote)>,
}

impl Asked {
    fn has_yet_to_vouch_for(&self, roster: &Roster) -> bool {
        let has_vouched = |(route, vote): &(Route, Vote)| route.roster.nonce == roster.nonce && !vote.blank;
        roster.seat_of(self.peer.id()).is_some() && !self.word.as_ref().is_some_and(has_vouched)
    }
}

impl Clearance {
    /// Any number of nodes may have joined between this one and a cut-off range whose seat it has forgotten.
    pub fn begin(env: &mut Env) -> Clearance {
        let is_thorough = env.disk.history.may_have_lost_seats();
        let walks = vec![Walk::begin(env, is_thorough, env.cx.me.id(), env.cx.me.id(), None)];
        Clearance { walks, unsealed: Vec::new() }
    }

    /// A span that was `offered` is asked about however far it is, as its orderer may have passed over many nodes.
    pub fn of(env: &mut Env, offered: &[Span], and_all_near: bool) -> Clearance {
        let me = env.cx.me.id();
        let is_thorough = kept("a-far-offer-is-followed-up");
        let offered = offered.iter().map(|span| (is_thorough, span.first.previous(), span.last));
        let arcs = offered.chain(and_all_near.then_some((false, me, me)));
        let walks = arcs.map(|(is_thorough, start, at)| Walk::begin(env, is_thorough, start, at, None));
        Clearance { walks: walks.collect(), unsealed: Vec::new() }
    }

    pub fn take_unsealed(&mut self) -> Vec<(Span, u64)> {
        std::mem::take(&mut self.unsealed)
    }

    /// Sends what is due, and returns whether all is clear.
    pub fn pursue(&mut self, env: &mut Env) -> bool {
        self.walks.iter_mut().for_each(|walk| walk.pursue(env));
        self.regroup(env);
        self.walks.is_empty()
    }

    /// What has yet to be shown clear.
    pub fn rest(&self) -> Vec<Span> {
        self.walks.iter().flat_map(|walk| Span::of_arc(walk.start, walk.at)).collect()
    }

    pub fn say_why_a_leave_waits(&mut self, env: &mut Env) {
        for walk in &mut self.walks {
            if env.cx.now >= walk.notice_at {
                walk.notice_at = Time::NEVER;
                env.cx.notify(Notice::LeaveWaits(walk.at));
            }
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        if let Some(walk) = self.walks.iter_mut().find(|walk| walk.tag == tag) {
            walk.handle_found(env, found);
            self.regroup(env);
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) {
        if let Some(walk) = self.walks.iter_mut().find(|walk| walk.tag == report.tag) {
            self.unsealed.extend(walk.handle_report(env, from, report));
            self.regroup(env);
        }
    }

    /// Gives each node's range a walk of its own, as soon as it is known where the range begins.
    fn regroup(&mut self, env: &mut Env) {
        self.walks.retain(|walk| !walk.is_done);
        while self.walks.len() < WALKS_MAX
            && let Some(rest) = self.walks.iter_mut().find_map(|walk| walk.split_off(env))
        {
            self.walks.push(rest);
        }
    }
}

impl Walk {
    fn begin(env: &mut Env, is_thorough: bool, start: Id, at: Id, around: Option<Neighbourhood>) -> Walk {
        let mut walk = Walk {
            is_thorough,
            start,
            at,
            tag: env.cx.next_serial(),
            around: around.filter(|around| around.covers(at)),
            is_looking_up: false,
            asked: Vec::new(),
            roster: None,
            began: env.cx.now,
            rounds: 0,
            retry_at: env.cx.now,
            notice_at: env.cx.now + NOTICE_AFTER,
            is_done: false,
        };
        // A guess saves a lookup, but only a lookup may end the walk.
        let guess = env.ring.guess(env.cx, at).filter(|guess| !walk.is_too_far(env, guess));
        walk.around = walk.around.or(guess);
        walk.pursue(env);
        walk
    }

    fn has_yet_to_reach(&self, id: Id) -> bool {
        id != self.at && id.is_within(self.start, self.at)
    }

    fn split_off(&mut self, env: &mut Env) -> Option<Walk> {
        let before =
            self.around.as_ref().map(|around| around.predecessor).filter(|id| self.has_yet_to_reach(*id))?;
        let start = std::mem::replace(&mut self.start, before);
        Some(Walk::begin(env, self.is_thorough, start, before, None))
    }

    fn pursue(&mut self, env: &mut Env) {
        if !env.cx.is_due(self.retry_at) {
            return;
        }
        let timeout = backoff(2 * env.cx.links.stranger_timeout(), self.rounds);
        let patience = ((env.cx.now - self.began) / 2).min(RETRY_MAX);
        self.retry_at = env.cx.wake_after(timeout.min(TIMEOUT_MAX).max(patience));
        if (self.around.is_none() || self.rounds > 0) && !self.is_looking_up && env.ring.is_joined() {
            self.is_looking_up = true;
            env.ring.lookup(env.cx, self.tag, self.at, false);
        }
        for asked in &mut self.asked {
            asked.peer = env.latest(&asked.peer);
            if self.rounds > 2 && asked.word.is_none() {
                // If only the direct path is cut, this finds a detour.
                env.ring.suspect(env.cx, &asked.peer);
            }
        }
        let per_full = if patience < RETRY_MAX { ROUNDS_PER_FULL_ROUND } else { SLOW_ROUNDS_PER_FULL_ROUND };
        let roster = self.roster.as_ref().filter(|_| !self.rounds.is_multiple_of(per_full));
        let is_needed = |asked: &&Asked| roster.is_none_or(|roster| asked.has_yet_to_vouch_for(roster));
        self.asked.iter().filter(is_needed).for_each(|asked| self.send_read(env, &asked.peer));
        self.ask_successors(env);
        self.rounds += 1;
    }

    fn send_read(&self, env: &mut Env, to: &Peer) {
        env.cx.send(&to.contact, ToMember::Read(Read::of_route(self.tag, self.at, false)));
    }

    fn ask(&mut self, env: &mut Env, peers: &[Peer]) {
        for peer in peers {
            if self.asked.iter().all(|asked| asked.peer.id() != peer.id()) && !env.cx.is_me(peer) {
                if self.asked.len() == ASKED_MAX {
                    self.asked.remove(0);
                }
                let peer = env.latest(peer);
                self.send_read(env, &peer);
                self.asked.push(Asked { peer, word: None });
            }
        }
    }

    fn ask_successors(&mut self, env: &mut Env) {
        let Some(around) = &self.around else { return };
        // Of a whole ring's ranges, nearly all are known to their first successor, which names the rest.
        let count = if self.rounds == 0 && self.is_far(env, around) { 1 } else { usize::MAX };
        self.ask(env, &Vec::from_iter(around.successors.iter().take(count).cloned()));
    }

    fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>) {
        self.is_looking_up = false;
        let Some(around) = found.as_ref().filter(|around| !around.successors.is_empty()) else { return };
        if self.is_too_far(env, around) {
            return self.finish(env);
        }
        self.around = Some(around.clone());
        self.ask_successors(env);
    }

    fn is_too_far(&self, env: &Env, around: &Neighbourhood) -> bool {
        !self.is_thorough && self.is_far(env, around)
    }

    /// Whether a roster here could lose a host and still be filled from nodes that come before this one.
    fn is_far(&self, env: &Env, around: &Neighbourhood) -> bool {
        let (replicas, reach) = (env.cx.config.replicas.into(), self.at.distance_to(env.cx.me.id()));
        let comes_first = |peer: &Peer| peer.intake == Intake::Open && self.at.distance_to(peer.id()) < reach;
        let hosts_max = placement::window(replicas);
        placement::distinct_hosts(&around.successors, hosts_max + 1, comes_first).len() > hosts_max
    }

    /// With a quorum's last word, returns the part that is clear, and its epoch.
    fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) -> Option<(Span, u64)> {
        let is_sound = |route: &&Route| route.roster.is_well_formed() && route.span.contains(self.at);
        let route = report.route.as_ref().filter(is_sound)?;
        let roster = &route.roster;
        if self.roster.as_ref().is_none_or(|known| known.epoch <= roster.epoch) {
            self.roster = Some(roster.clone());
        }
        if roster.seat_of(env.cx.me.id()).is_some() {
            // Its members may have lost this node's address, so it takes the seat without being told.
            member::learn_roster(env, route.span, roster);
            self.ask(env, &roster.seats);
            return None;
        }
        self.ask(env, &roster.seats);
        // A sealed member reports no state. Neither does one whose roster doesn't serve yet, but that names its seal.
        let is_unsealed = report.state.is_some_and(|state| state.stamp.ballot.epoch == roster.epoch)
            || !roster.serving
                && (report.sealed.is_none() || !kept("a-seal-counts-before-its-roster-serves"));
        let vote = roster.vote_of_run(from.id(), from.boot).filter(|_| is_unsealed);
        if let Some(asked) = self.asked.iter_mut().find(|asked| asked.peer.id() == from.id()) {
            asked.word = vote.map(|vote| (route.clone(), Vote { blank: report.is_blank, ..vote }));
        }
        let words = self.asked.iter().filter_map(|asked| asked.word.as_ref());
        let alike = words.filter(|(other, _)| other.roster.nonce == roster.nonce);
        alike.clone().map(|(_, vote)| *vote).collect::<Votes>().is_quorum(roster.size()).then_some(())?;
        let clear =
            Span::new(alike.map(|(other, _)| other.span.first).fold(route.span.first, Id::max), self.at);
        self.step_back(env, clear.first.previous());
        Some((clear, roster.epoch))
    }

    fn step_back(&mut self, env: &mut Env, to: Id) {
        if self.has_yet_to_reach(to) {
            *self = Walk::begin(env, self.is_thorough, self.start, to, self.around.take());
        } else {
            self.finish(env);
        }
    }

    fn finish(&mut self, env: &mut Env) {
        self.is_done = true;
        env.cx.wake_after(Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::{Ballot, RosterInfo, test_peer};

    /// What is clear, and what is not, once every member of a roster that doesn't serve yet has reported.
    fn after_reports(is_sealed: bool) -> (Vec<Span>, Vec<Span>) {
        let mut bench = Bench::new();
        let env = &mut bench.env();
        let seats = vec![test_peer(2, "b"), test_peer(3, "c"), test_peer(4, "d")];
        let roster = Roster::new(RosterInfo { serving: false, ..RosterInfo::first(seats) });
        let route = Route { span: Span::ALL, roster: roster.clone(), ballot: Ballot::default() };
        let mut clearance = Clearance::of(env, &[Span::ALL], false);
        let sealed = is_sealed.then_some(roster.epoch);
        let report = Report { sealed, route: Some(route), ..Report::empty(clearance.walks[0].tag, None) };
        for seat in &roster.seats {
            clearance.handle_report(env, &Sender::new(seat.contact, seat.boot), &report);
        }
        (clearance.take_unsealed().into_iter().map(|(span, _)| span).collect(), clearance.rest())
    }

    #[test]
    fn a_roster_that_does_not_serve_yet_clears_its_span_only_while_unsealed() {
        assert_eq!(after_reports(false), (vec![Span::ALL], vec![]));
        assert_eq!(after_reports(true), (vec![], vec![Span::ALL]));
    }
}
