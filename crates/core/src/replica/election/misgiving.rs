//! Deciding that a span has no working orderer, without unseating one that others can still hear.

use std::time::Duration;

use crate::context::links::backoff;
use crate::placement;
use crate::replica::env::Env;
use crate::rules::Votes;
use crate::types::{Fitness, Peer, Sender, Span, Stall, Time, Vote, kept, ms, secs};
use crate::wire::{Order, Route, ToElection};

/// How often the orderer is asked before it counts as silent. A quorum must find it so, which makes up for losses.
const ORDERER_PROBES: u32 = 2;
const PROBE_GAP: Duration = ms(40);
const CANVASSES_UNTIL_SUSPECT: u32 = 4;
/// On one network, an orderer's own hiccups are longer than its round trips.
const PATIENCE_MIN: Duration = ms(200);
/// For an orderer whose other packets keep arriving. Its answer may be behind them in a modem's queue, and so may writes
/// that a new orderer would leave in doubt.
const PATIENCE_WHILE_HEARD: Duration = ms(800);
/// After this long without a quorum's word, the span is reported as stuck.
const STUCK_AFTER: Duration = secs(4);
/// Only members that have answered this lately count as there.
const OPINION_LIFE: Duration = secs(5);
/// One that finds the orderer silent too is not asked again for so long.
const AGREEMENT_LIFE: Duration = secs(3);

#[derive(Clone, Debug)]
pub(super) struct Misgiving {
    pub route: Route,
    is_hollow: bool,
    pub tag: u64,
    began: Time,
    probes: u32,
    probe_at: Time,
    /// Whether this node has found the orderer silent, or has its word that it owns nothing here.
    pub is_vacant: bool,
    /// By seat: the latest opinion, and when it came.
    opinions: Vec<Option<(Vote, bool, Time)>>,
    vacant_since: Time,
    quorum_since: Option<Time>,
}

/// How long an orderer has to answer.
pub(super) fn patience(env: &Env, orderer: &Peer) -> Duration {
    (ms(40) + env.cx.links.timeout_for(orderer)).max(PATIENCE_MIN)
}

impl Misgiving {
    pub fn new(env: &mut Env, route: Route, is_hollow: bool) -> Misgiving {
        let (orderer, boot) = route.roster.orderer(route.ballot);
        let is_gone = env.cx.is_me(orderer) || env.ring.dead_since(orderer.id()).is_some();
        let latest = env.latest(orderer);
        let has_restarted = latest.incarnation > orderer.incarnation && latest.boot != boot;
        Misgiving {
            opinions: vec![None; route.roster.seats.len()],
            is_vacant: is_gone || has_restarted,
            route,
            is_hollow,
            tag: env.cx.next_serial(),
            began: env.cx.now,
            probes: 0,
            probe_at: env.cx.now,
            vacant_since: env.cx.now,
            quorum_since: None,
        }
    }

    pub fn span(&self) -> Span {
        self.route.span
    }

    pub fn handle_opinion(&mut self, env: &mut Env, from: &Sender, vote: Vote, vacant: bool) {
        if self.route.roster.seat_of(from.id()) != Some(vote.seat) {
            return;
        }
        self.opinions[usize::from(vote.seat)] = Some((vote, vacant, env.cx.now));
        if vacant && !self.is_vacant && self.route.roster.orderer(self.route.ballot).0.id() == from.id() {
            self.turn_vacant(env);
        }
    }

    /// Only a member that has found the orderer silent canvasses, so it need not be asked.
    pub fn handle_canvass(&mut self, env: &Env, from: &Sender, order: Order) {
        let roster = &self.route.roster;
        let is_relevant = order.ballot == self.route.ballot && order.span.covers(self.span());
        // It doesn't say whether it is blank, which only a member that has restarted can be.
        let vote = roster.vote_of_run(from.id(), from.boot).filter(|vote| vote.fresh);
        if let Some(vote) = vote.filter(|_| is_relevant) {
            self.opinions[usize::from(vote.seat)] = Some((vote, true, env.cx.now));
        }
    }

    fn turn_vacant(&mut self, env: &Env) {
        (self.is_vacant, self.probes, self.probe_at) = (true, 0, env.cx.now);
        self.vacant_since = env.cx.now;
    }

    fn votes(&self, now: Time, needs_vacant: bool) -> Votes {
        let opinions = self.opinions.iter().flatten();
        opinions
            .filter(|(_, vacant, at)| now - *at < OPINION_LIFE && (*vacant || !needs_vacant))
            .map(|(vote, ..)| *vote)
            .collect()
    }

    /// Whether the span has long had no quorum.
    pub fn is_stuck(&self, now: Time) -> bool {
        now - self.began > STUCK_AFTER && !self.votes(now, false).is_quorum(self.route.roster.size())
    }

    /// Whether its quorum is on the larger side of a cut, as that of nearly every span then is.
    fn is_beyond_cut(&self, env: &Env) -> bool {
        env.ring.weather().is_cut_off()
            && self.probes > CANVASSES_UNTIL_SUSPECT
            && !self.votes(env.cx.now, false).is_quorum(self.route.roster.size())
    }

    /// The members that don't answer, and what is wrong with the rest.
    pub fn explain(&self, now: Time) -> (Vec<Peer>, Stall) {
        let (present, roster) = (self.votes(now, false), &self.route.roster);
        let mut stall =
            Stall { has_every_write: present.is_intact_majority(roster.size()), ..Stall::default() };
        let mut absent = Vec::new();
        for (peer, opinion) in roster.seats.iter().zip(&self.opinions) {
            match opinion.map(|(vote, ..)| vote).filter(|vote| present.has(vote.seat)) {
                None => absent.push(peer.clone()),
                Some(vote) if vote.blank => stall.blank.push(peer.clone()),
                Some(vote) if !vote.fresh => stall.restarted.push(peer.clone()),
                Some(_) => {}
            }
        }
        (absent, stall)
    }

    /// Sends the probes that are due. Returns whether it is this node's turn to claim.
    pub fn pursue(&mut self, env: &mut Env) -> bool {
        let (now, roster) = (env.cx.now, self.route.roster.clone());
        let (orderer, boot) = roster.orderer(self.route.ballot);
        let orderer = env.latest(orderer);
        if env.cx.is_due(self.probe_at) {
            let is_heard = now - self.began < PATIENCE_WHILE_HEARD
                && env.cx.links.heard_at(orderer.id(), boot).is_some_and(|at| at > self.began + PROBE_GAP);
            if !self.is_vacant && self.probes >= ORDERER_PROBES && !is_heard {
                self.turn_vacant(env);
            }
            let order = Order { span: self.span(), ballot: self.route.ballot, tag: self.tag };
            let probe = ToElection::Probe { order, roster: roster.clone(), canvass: self.is_vacant };
            let wait = if self.is_vacant {
                self.canvass(env, &probe);
                match self.is_beyond_cut(env) {
                    true => env.cx.jitter(OPINION_LIFE * 3 / 4),
                    false => {
                        backoff(ms(40) + env.cx.links.stranger_timeout() / 2, self.probes / 3).min(secs(1))
                    }
                }
            } else {
                env.cx.send(&orderer.contact, probe);
                let is_last = self.probes + 1 >= ORDERER_PROBES;
                if is_last { patience(env, &orderer) - PROBE_GAP } else { PROBE_GAP }
            };
            if self.is_vacant && self.probes == 0 && !env.cx.is_me(&orderer) {
                env.ring.suspect(env.cx, &orderer);
            }
            self.probes += 1;
            self.probe_at = env.cx.wake_after(wait);
        }
        let present = self.votes(now, false);
        if !self.is_vacant || !self.votes(now, true).is_quorum(roster.size()) {
            self.quorum_since = None;
            return false;
        }
        let turn = ms(50) + 2 * env.cx.links.stranger_timeout();
        let my_turn = *self.quorum_since.get_or_insert(now) + turn * self.rank(env, present);
        env.cx.is_due(my_turn) && (kept("a-silent-orderer-is-replaced") || env.cx.is_me(&orderer))
    }

    fn canvass(&self, env: &mut Env, probe: &ToElection) {
        for (seat, opinion) in self.route.roster.seats.iter().zip(&self.opinions) {
            let member = env.latest(seat);
            if opinion.is_none() && self.probes > CANVASSES_UNTIL_SUSPECT {
                env.ring.suspect(env.cx, &member);
            }
            // Each probe carries the roster, and those of a few ranges fill a slow line. The first tells this node's opinion.
            let agrees = self.probes > 0
                && opinion.is_some_and(|(_, vacant, at)| vacant && env.cx.now - at < AGREEMENT_LIFE);
            if !agrees && (!self.is_beyond_cut(env) || env.ring.dead_since(seat.id()).is_none()) {
                env.cx.send(&env.latest_contact(seat), probe.clone());
            }
        }
    }

    /// How many turns go to others first: those ahead in line that seem alive, and all if this node is ill suited.
    fn rank(&self, env: &mut Env, present: Votes) -> u32 {
        let roster = &self.route.roster;
        let orderer = roster.orderer(self.route.ballot).0.id();
        let mut line = placement::seated_orderers(roster, |seat| env.latest(seat));
        // One that has restarted may have every record to fetch. It gets its range back once it is in step.
        line.sort_by_key(|peer| {
            let opinion = roster.seat_of(peer.id()).and_then(|seat| self.opinions[usize::from(seat)]);
            let vote = opinion.map(|(vote, ..)| vote).or_else(|| roster.vote_of(peer));
            vote.filter(|_| kept("a-restarted-member-goes-last")).map(|vote| (vote.blank, !vote.fresh))
        });
        let ahead = line.iter().position(|peer| env.cx.is_me(peer)).unwrap_or(0);
        let earlier = line[..ahead].iter().filter_map(|peer| Some((roster.seat_of(peer.id())?, peer)));
        let is_rival = |(seat, peer): &(u8, &Peer)| {
            // One that has ignored the canvass has likely died with the orderer.
            let may_yet_answer =
                peer.id() != orderer && !env.cx.is_due(self.vacant_since + patience(env, peer));
            let is_suited = env.ring.dead_since(peer.id()).is_none() && peer.fitness() == Fitness::Good;
            is_suited && (present.has(*seat) || may_yet_answer)
        };
        let rivals = earlier.filter(is_rival).count() as u32;
        let is_ill_suited =
            self.is_hollow || env.cx.me.intake.is_closed() || env.cx.me.fitness() != Fitness::Good;
        rivals + if is_ill_suited { u32::from(roster.size()) } else { 0 }
    }
}

#[test]
fn a_member_that_agrees_is_asked_again_only_before_its_opinion_lapses() {
    use crate::types::{Ballot, Roster, RosterInfo, test_peer};
    let mut bench = crate::replica::env::Bench::new();
    let seats = vec![bench.cx.me.clone(), test_peer(2, "b"), test_peer(3, "c")];
    let roster = Roster::new(RosterInfo::first(seats.clone()));
    let (ballot, vote) = (Ballot::first(roster.epoch), roster.vote_of(&seats[1]).unwrap());
    let mut misgiving = Misgiving::new(&mut bench.env(), Route { span: Span::ALL, roster, ballot }, false);
    misgiving.handle_opinion(&mut bench.env(), &Sender::new(seats[1].contact, seats[1].boot), vote, true);
    let asked = [0, 2, 4].map(|second| {
        bench.cx.now = Time(0) + secs(second);
        bench.cx.outbox.clear();
        misgiving.pursue(&mut bench.env());
        [1, 2].map(|seat| bench.cx.outbox.contains_key(&(seats[seat].contact, false)))
    });
    assert_eq!(asked, [[true, true], [false, true], [true, true]]);
}
