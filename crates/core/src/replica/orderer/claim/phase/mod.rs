//! A claim's life, as a state machine. [`Claim::advance`] is all that an orderer does besides answering.
//!
//! | phase | what the orderer does | next |
//! | --- | --- | --- |
//! | `Preparing` | Gathers promises. | `Leading`; `Sealing` if they show a seal |
//! | `Leading` | Orders writes, and steers toward the roster that the ring calls for. | `Sealing`, `HandingOver` |
//! | `Sealing` | Holds requests, and sweeps with the next roster's name. | A new claim under that roster; a new bid if the seal is withdrawn |
//! | `HandingOver` | Finishes its writes, and asks an heir to claim. | Outbid by the heir; `Leading` if it declines or is silent |
//!
//! A higher ballot, or a long silence of the members, ends a claim in any phase. After `Preparing`, the orderer first
//! makes its own copy the newest (`catch_up.rs`), and only requests for single keys are served until it has.

pub mod state;

use std::time::Duration;

use self::state::{Handover, Phase};
use super::sweeps::state::Pulling;
use super::{Claim, Follower};
use crate::placement;
use crate::replica::env::Env;
use crate::replica::orderer::candidates::Candidates;
use crate::replica::orderer::requests::Requests;
use crate::types::{Fitness, Id, Peer, kept, ms, secs};
use crate::wire::ToElection;

/// For the writes that are in flight when a handover begins.
const DRAIN_TIME_MAX: Duration = secs(3);
/// On a line that fails its trials some may never end, and all later writes wait for them.
const SLOW_DRAIN_TIME_MAX: Duration = secs(1);
const ASK_GAP_MAX: Duration = ms(250);
/// Before a member that has not taken over is asked again.
const OFFER_GAP: Duration = secs(3);

/// What a claim has come to.
pub(in crate::replica::orderer) enum Fate {
    GoesOn,
    /// These take its place: its parts, or the claim under the next roster.
    Replaced(Vec<Claim>),
    GivenUp,
}

/// What all of a node's claims share.
pub(in crate::replica::orderer) struct Common<'a> {
    pub requests: &'a mut Requests,
    pub candidates: &'a mut Candidates,
    pub is_resigning: bool,
    /// False while the line has room for only one far claim's move, and that is another's.
    pub may_move: bool,
    pub seal_patience: Duration,
    /// The nodes that are copying for the claims on either side.
    pub awaited_beside: Vec<Id>,
}

impl Claim {
    pub fn enter(&mut self, next: Phase) {
        assert!(self.phase.may_become(&next), "a claim went from {:?} to {next:?}", self.phase);
        self.phase = next;
    }

    /// Does all that can be done for a claim now.
    pub fn advance(&mut self, env: &mut Env, mut common: Common) -> Fate {
        if self.predates_sums(env) {
            return Fate::GivenUp;
        } else if matches!(self.phase, Phase::Preparing(_)) {
            // The survey goes out with the request for promises, and so costs no round trip of its own.
            let goes_on = self.pursue_promises(env) && self.pursue_catch_up(env);
            return if goes_on { Fate::GoesOn } else { Fate::GivenUp };
        } else if let Some(parts) = self.split_off_ties(env) {
            return Fate::Replaced(parts);
        } else if !self.pursue_catch_up(env) {
            return Fate::GivenUp;
        }
        self.review_tenure(env);
        self.follow_reboot(env);
        self.keep_copies_going(env);
        self.make_way_if_slow(env);
        if self.catch_up.is_done()
            && let Some(successors) = self.act(env, &mut common)
        {
            return Fate::Replaced(successors);
        }
        if self.is_stuck_in_seal(env, common.seal_patience) {
            return Fate::GivenUp;
        } else if let Some(bid) = self.bid_to_hash(env) {
            return Fate::Replaced(vec![bid]);
        }
        self.pursue_handover(env, common.requests, common.is_resigning);
        if self.keep_beating(env) { Fate::GoesOn } else { Fate::GivenUp }
    }

    /// For an orderer whose copy is the newest. Returns the claims that replace this one, if any do.
    fn act(&mut self, env: &mut Env, common: &mut Common) -> Option<Vec<Claim>> {
        self.catch_up.is_chosen = self.has_chosen_copy();
        match self.phase {
            Phase::Leading if common.is_resigning => self.resign(env),
            // A crash would leave a seat blank that named a run which is not yet on the disk.
            Phase::Leading if env.disk.history.has_this_run() || !kept("an-orderer-waits-for-its-run") => {
                if let Some(around) = self.neighbourhood(env) {
                    self.follow_far_seats(env, &around);
                    if let parts @ Some(_) = self.split(env, &around) {
                        return parts;
                    } else if common.may_move || !self.may_wait_to_move(env) {
                        self.steer(
                            env,
                            common.candidates,
                            &around,
                            common.requests.sessions.incarnation_due(),
                            &common.awaited_beside,
                        );
                    }
                }
            }
            _ => {}
        }
        self.raise_bounds(env);
        self.pursue_sweeps(env);
        self.purge_graves(env, common.requests);
        if self.is_ready_to_install(env) {
            common.requests.note_sealed(env, self.span, self.ballot);
            let mut next = self.install(env, common.candidates);
            // No other orderer can have come between, unless this one has to bid.
            next.iter_mut().filter(|it| it.takes_requests()).for_each(|it| it.tenure = self.tenure.clone());
            return Some(next.into_iter().collect());
        }
        common.requests.pages.release(env, self, &common.requests.proposals);
        None
    }

    /// Over a slow line, no heir may ever be seen to be in step. So any will do that is not known to lack the records.
    fn make_way_if_slow(&mut self, env: &mut Env) {
        if env.cx.me.fitness() == Fitness::Good || !self.takes_requests() || !self.roster.serving {
            return;
        }
        let will_do = |it: &&Follower| {
            let is_whole = !it.is_blank && it.sweeps.pulling != Pulling::UnderWay;
            let is_there = !it.peer.intake.is_closed() && env.ring.dead_since(it.peer.id()).is_none();
            it.peer.fitness() == Fitness::Good
                && !env.cx.is_me(&it.peer)
                && is_whole
                && is_there
                && env.cx.now >= it.offer_at
        };
        let line = placement::seated_orderers(&self.roster, |seat| env.latest(seat));
        if let Some(heir) = line.iter().filter_map(|heir| self.follower_of(heir)).find(will_do) {
            let (heir, drain_until) = (heir.peer.contact, env.cx.wake_after(SLOW_DRAIN_TIME_MAX));
            let give_up_at = env.cx.wake_after(SLOW_DRAIN_TIME_MAX + DRAIN_TIME_MAX);
            self.enter(Phase::HandingOver(Handover {
                heir,
                resend_at: None,
                patience: DRAIN_TIME_MAX,
                give_up_at,
                drain_until,
            }));
        }
    }

    pub fn follower_of(&self, peer: &Peer) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.peer.id() == peer.id())
    }

    pub fn is_making_way(&self, env: &Env) -> bool {
        env.cx.me.fitness() != Fitness::Good && matches!(self.phase, Phase::HandingOver(_))
    }

    fn resign(&mut self, env: &mut Env) {
        let latest = |seat: &Peer| self.follower_of(seat).map_or(seat, |follower| &follower.peer).clone();
        let mut heirs = placement::seated_orderers(&self.roster, latest);
        heirs.retain(|peer| !env.cx.is_me(peer) && !peer.intake.is_closed());
        self.offer_to(env, &heirs);
    }

    /// Starts to hand over to the first of `heirs` that could take over at once, unless that is this node.
    pub fn offer_to(&mut self, env: &mut Env, heirs: &[Peer]) -> bool {
        let is_fit = |follower: &&Follower| self.could_own(env, follower) && env.cx.now >= follower.offer_at;
        let heir = heirs.iter().filter_map(|heir| self.follower_of(heir)).find(is_fit);
        let Some(heir) = heir.filter(|heir| !env.cx.is_me(&heir.peer)) else { return false };
        if !env.cx.is_due(self.bearings.handover_at) {
            return false;
        }
        let (heir, patience) = (heir.peer.contact, heir.patience(env));
        let give_up_at = env.cx.wake_after(DRAIN_TIME_MAX.max(patience));
        self.enter(Phase::HandingOver(Handover {
            heir,
            resend_at: None,
            patience,
            give_up_at,
            drain_until: give_up_at,
        }));
        true
    }

    /// The heir is asked only once no write is in flight, so that its claim leaves none in doubt.
    fn pursue_handover(&mut self, env: &mut Env, requests: &Requests, is_resigning: bool) {
        let may_wait = matches!(self.phase, Phase::HandingOver(_))
            && !(is_resigning || env.cx.me.intake.is_closed() || env.cx.me.fitness() != Fitness::Good);
        let timeline = may_wait.then(|| self.timeline_of_term(env).cloned()).flatten();
        let Phase::HandingOver(Handover { heir, resend_at, patience, give_up_at, drain_until }) =
            &mut self.phase
        else {
            return;
        };
        if env.cx.is_due(*give_up_at) {
            let heir = heir.id();
            self.call_off_handover(env, heir);
        } else if (!requests.has_writes_in_flight(self.span)
            || env.cx.is_due(*drain_until) && env.line.was_late)
            && resend_at.is_none_or(|at| env.cx.is_due(at))
        {
            if resend_at
                .replace(env.cx.wake_after(env.cx.links.timeout(heir.id()).min(ASK_GAP_MAX)))
                .is_none()
            {
                *give_up_at = env.cx.wake_after(*patience);
            }
            env.cx.send(heir, ToElection::Handover { span: self.span, ballot: self.ballot, timeline });
        }
    }

    /// Writes wait for as long as a handover lasts, so they go on as soon as it is known to have failed.
    pub fn call_off_handover(&mut self, env: &mut Env, heir: Id) {
        if matches!(&self.phase, Phase::HandingOver(handover) if handover.heir.id() == heir) {
            self.enter(Phase::Leading);
            self.follower_mut(heir).into_iter().for_each(|heir| heir.offer_at = env.cx.now + OFFER_GAP);
            env.cx.wake_after(Duration::ZERO);
        }
    }
}
