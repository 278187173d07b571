//! A request that goes to the key's owner: a write, a page of a scan, or a get that reads could not settle.
//!
//! A write is applied at most once. Each attempt names one run of one node, and there is another attempt
//! only after that run has refused it, or its successor has shown the attempt void.

use std::time::Duration;

use super::Waiter;
use super::search::{Search, likely_members};
use crate::context::links::{Links, backoff};
use crate::context::pace::RealTime;
use crate::rules::Votes;
use crate::serve::Env;
use crate::types::{
    Ballot, Boot, Contact, Id, Neighbourhood, Peer, Postmark, Sender, Time, Vote, kept, ms, secs,
};
use crate::wire::{Command, Read, Report, Route, Submit, ToMember, ToOwner};

/// A node heard this lately is taken to be there still. On one network, checking costs nothing.
const NEAR_TRUST: Duration = ms(50);
const FAR_TRUST: Duration = secs(1);
/// For this long, a run that was heard outweighs a record of another, which may be a late one.
const RUN_MEMORY: Duration = secs(20);
const OWNER_SILENCE_MAX: Duration = secs(3);
/// How many timeouts a new owner gets to say what became of the last one's writes.
const VOID_PROOF_TIMEOUTS: u32 = 10;
const CANVASS_LEN: usize = 300;
const RETRY_MAX: Duration = ms(500);

pub(super) struct Forward {
    pub id: Id,
    pub command: Command,
    pub waiter: Waiter,
    pub deadline: RealTime,
    search: Search,
    pub attempt: Option<Attempt>,
    /// The run that has last answered in person, or been named by a lookup.
    vouched: Option<Sender>,
    /// The run that refused the last attempt. It is not asked again before the next round.
    refuser: Option<Id>,
    rounds: u32,
    canvasses: u32,
    is_late: bool,
    retry_at: Time,
}

pub(super) struct Attempt {
    pub owner: Target,
    sent_at: Time,
    postmark: Postmark,
    receipts: Votes,
    /// When the members were first seen to follow another owner.
    overtaken_at: Option<Time>,
    /// Whether that owner has spoken of this one's writes, and could not rule this one out.
    may_be_inherited: bool,
    resent_at: Time,
    pub is_being_read_back: bool,
}

/// One run of one node.
#[derive(Clone)]
pub(super) struct Target {
    peer: Peer,
    boot: Boot,
    /// Where that run was last known to be. The record may be another run's, or from before a move.
    contact: Contact,
    ballot: Option<Ballot>,
}

impl Target {
    fn of(peer: &Peer) -> Target {
        Target { peer: peer.clone(), boot: peer.boot, contact: peer.contact, ballot: None }
    }

    fn owner_of(env: &Env, route: &Route) -> Target {
        let (seat, boot) = route.roster.owner(route.ballot);
        let latest = env.latest(seat);
        let peer = if latest.boot != boot && seat.boot == boot { seat } else { &latest };
        Target { boot, ballot: Some(route.ballot), ..Target::of(peer) }
    }

    /// The run's own word on where it is outweighs any record.
    fn follow(&mut self, sender: &Sender) {
        if self.is(sender) && self.boot == sender.boot {
            self.contact = sender.contact;
        }
    }

    pub fn is(&self, sender: &Sender) -> bool {
        self.peer.id() == sender.id()
    }
}

pub(super) enum Progress {
    Waiting,
    /// An owner has been found. The forward needs a new serial, and then [`Forward::send`].
    Ready(Target),
    /// No answer will come from the owner that was asked.
    Abandoned,
}

impl Forward {
    pub fn new(command: Command, waiter: Waiter, deadline: RealTime) -> Forward {
        let (id, search) = (command.id(), Search::default());
        Forward {
            id,
            command,
            waiter,
            deadline,
            search,
            attempt: None,
            vouched: None,
            refuser: None,
            rounds: 0,
            canvasses: 0,
            is_late: false,
            retry_at: Time(0),
        }
    }

    fn likely_owner(&self, env: &Env) -> Option<Target> {
        match env.likely_route(self.id) {
            Some(route) => Some(Target::owner_of(env, &route)),
            None => likely_members(env, &env.ring.guess(env.cx, self.id)?).first().map(Target::of),
        }
    }

    /// A write sent to a dead owner ends in doubt, so it goes only to one that is very likely alive.
    fn is_trusted(&self, env: &Env, target: &Target) -> bool {
        let (id, now, links) = (target.peer.id(), env.cx.now, &env.cx.links);
        let listed = env.ring.peer(id).map(|peer| peer.boot == target.boot);
        let heard_within = |age: Duration| links.heard_within(id, now, age).map(|boot| boot == target.boot);
        if self.refuser == Some(id) {
            false
        } else if env.cx.is_me(&target.peer) {
            target.boot == env.cx.me.boot
        } else if self.vouched.is_some_and(|run| (run.id(), run.boot) == (id, target.boot)) {
            true
        } else if listed == Some(false)
            || heard_within(RUN_MEMORY) == Some(false)
            || links.has_changed_run_within(id, now, FAR_TRUST)
            || links.is_unresponsive(id, now)
            || env.ring.dead_since(id).is_some()
        {
            false
        } else if links.is_near(id) {
            heard_within(NEAR_TRUST) == Some(true)
        } else {
            heard_within(FAR_TRUST).or(listed.filter(|_| env.ring.is_watching(id, now))) == Some(true)
        }
    }

    fn choose_owner(&self, env: &Env) -> Progress {
        self.likely_owner(env)
            .filter(|target| self.is_trusted(env, target))
            .map_or(Progress::Waiting, Progress::Ready)
    }

    fn read(&self, tag: u64, owner_silent: bool) -> ToMember {
        ToMember::Read(Read::of_route(tag, self.id, owner_silent))
    }

    /// Asks the members who the owner is. If it has been silent, that also makes them check on it.
    fn canvass(&mut self, env: &mut Env, tag: u64, owner_silent: bool) {
        let has_hint = self.search.recall(env, self.id);
        self.canvasses += 1;
        if !has_hint || self.canvasses.is_multiple_of(2) {
            self.search.look_up(env, tag, self.id);
        }
        for index in 0..self.search.nodes.len() {
            self.search.nodes[index].is_awaited = true;
            env.cx.send(&self.search.nodes[index].contact, self.read(tag, owner_silent));
        }
    }

    fn ask_the_rest(&mut self, env: &mut Env, tag: u64) {
        let read = self.read(tag, false);
        for node in self.search.nodes.iter_mut().filter(|node| !node.is_awaited && !node.has_answered) {
            node.is_awaited = true;
            env.cx.send(&node.contact, read.clone());
        }
    }

    pub fn send(&mut self, env: &mut Env, mut owner: Target, serial: u64, open_from: u64) {
        self.vouched.iter().for_each(|run| owner.follow(run));
        let now = env.cx.now;
        let receipts = Votes::default();
        self.attempt = Some(Attempt {
            postmark: Postmark { mark: env.cx.mark(), ballot: owner.ballot },
            owner,
            sent_at: now,
            receipts,
            overtaken_at: None,
            may_be_inherited: false,
            resent_at: now,
            is_being_read_back: false,
        });
        (self.rounds, self.vouched) = (0, None);
        self.submit(env, serial, open_from);
    }

    fn submit(&mut self, env: &mut Env, serial: u64, open_from: u64) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.resent_at = env.cx.now;
        let Target { peer, boot, contact, .. } = &attempt.owner;
        let submit = ToOwner::Submit(Submit {
            serial,
            open_from,
            owner: (*boot, peer.incarnation),
            command: self.command.clone(),
            postmark: Some(attempt.postmark),
        });
        if self.rounds > 0
            && let Some(relay) = self.search.relay(env, peer.id()).filter(|_| !env.cx.is_me(peer))
        {
            env.cx.send_via(&relay, contact, submit.clone());
        }
        env.cx.send(contact, submit);
        let timeout = env.cx.links.write_timeout(peer.id());
        let transfer = Links::transfer_time(self.command.len()) * u32::from(env.cx.config.replicas);
        self.retry_at =
            env.cx.wake_after(backoff(timeout, self.rounds / 3).min(RETRY_MAX.max(timeout)) + transfer);
    }

    /// Returns whether a quorum has now acknowledged the write.
    pub fn handle_receipt(&mut self, size: u8, vote: Vote) -> bool {
        self.attempt.as_mut().is_some_and(|attempt| {
            attempt.receipts.add(vote);
            attempt.receipts.is_quorum(size) || !kept("receipts-need-a-quorum")
        })
    }

    pub fn handle_refusal(&mut self, env: &mut Env, tag: u64) -> Progress {
        env.cx.counters.redirected_writes += 1;
        let likely = self.likely_owner(env);
        // An owner that has won its span back wants its new ballot named, and may be asked again at once.
        let has_new_ballot = |attempt: &Attempt| {
            likely.as_ref().is_some_and(|owner| {
                owner.boot == attempt.owner.boot && owner.ballot > attempt.postmark.ballot
            })
        };
        self.refuser = self
            .attempt
            .take()
            .filter(|attempt| !has_new_ballot(attempt))
            .map(|attempt| attempt.owner.peer.id());
        self.rounds = 0;
        self.seek(env, tag)
    }

    fn seek(&mut self, env: &mut Env, tag: u64) -> Progress {
        let progress = self.choose_owner(env);
        if let Progress::Waiting = progress {
            self.canvass(env, tag, self.rounds > 0);
            let timeout = self.search.timeout(env);
            self.retry_at = env.cx.wake_after(backoff(timeout, self.rounds / 16).min(RETRY_MAX));
            if let Some(owner) = self.likely_owner(env).filter(|_| self.rounds > 0)
                && let Some(relay) = self.search.relay(env, owner.peer.id())
            {
                env.cx.send_via(&relay, &owner.contact, self.read(tag, false));
            }
            self.rounds += 1;
        }
        progress
    }

    /// Each attempt has a new serial, and a lookup may outlast several.
    pub fn awaits_lookup(&self, tag: u64) -> bool {
        self.search.lookup == Some(tag)
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) -> Progress {
        self.search.add_found(env, found);
        // The successor has just answered in person, and is most likely the owner.
        if let Some(successor) = found.as_ref().and_then(|around| around.successors.first())
            && self.attempt.is_none()
            && self.refuser.is_none()
            && env.likely_route(self.id).is_none()
        {
            return Progress::Ready(Target::of(successor));
        }
        self.ask_the_rest(env, tag);
        Progress::Waiting
    }

    pub fn handle_report(&mut self, env: &mut Env, tag: u64, from: &Sender, report: Report) -> Progress {
        self.search.note_answer(env, from);
        let route = report.route.filter(|route| route.roster.is_well_formed());
        if let Some(route) = &route {
            self.search.add_route(env, route);
            self.ask_the_rest(env, tag);
        }
        let likely = self.likely_owner(env);
        let Some(attempt) = &mut self.attempt else {
            if likely.is_some_and(|owner| owner.is(from)) {
                self.vouched = Some(*from);
            }
            return self.choose_owner(env);
        };
        attempt.owner.follow(from);
        if route.is_some_and(|route| route.roster.owner(route.ballot).1 != attempt.owner.boot) {
            attempt.overtaken_at.get_or_insert(env.cx.now);
        }
        if let Some(void_proof) = report.void_proof.filter(|_| !attempt.is_being_read_back) {
            if void_proof.voids(attempt.owner.boot, attempt.postmark) {
                self.vouched = Some(*from);
                return self.handle_refusal(env, tag);
            }
            attempt.may_be_inherited |= void_proof.last_writer.owner == attempt.owner.boot;
        }
        Progress::Waiting
    }

    pub fn handle_timer(&mut self, env: &mut Env, tag: u64, open_from: u64) -> Progress {
        if !env.cx.is_due(self.retry_at) {
            return Progress::Waiting;
        }
        if self.retry_at != Time(0) {
            env.cx.resends.late_requests += u64::from(!std::mem::replace(&mut self.is_late, true));
            // A canvass brings back a roster from each member.
            let len = self.command.len() + CANVASS_LEN * usize::from(env.cx.config.replicas);
            if !env.cx.may_resend(&mut self.retry_at, 1, len) {
                return Progress::Waiting;
            }
        }
        let Some(attempt) = &self.attempt else {
            self.refuser = self.refuser.filter(|_| self.rounds == 0);
            return self.seek(env, tag);
        };
        let (owner, now) = (attempt.owner.peer.clone(), env.cx.now);
        let heard_at =
            env.cx.links.heard_at(owner.id(), attempt.owner.boot).unwrap_or_default().max(attempt.sent_at);
        let silence = now - heard_at;
        if let Some(overtaken_at) = attempt.overtaken_at
            && self.rounds > 2
            && silence > ms(200) + 3 * env.cx.links.timeout(owner.id())
        {
            // An owner that has only stalled will yet say what became of the write.
            env.ring.suspect(env.cx, &owner);
            let is_idempotent = !matches!(self.command, Command::Write(_));
            let is_gone = silence > OWNER_SILENCE_MAX || env.ring.dead_since(owner.id()).is_some();
            let awaits_void_proof = !attempt.may_be_inherited
                && now - overtaken_at < VOID_PROOF_TIMEOUTS * env.cx.links.stranger_timeout();
            if is_idempotent || is_gone && !awaits_void_proof {
                if !kept("no-second-owner-after-silence") {
                    return self.handle_refusal(env, tag);
                }
                self.retry_at = env.cx.wake_after(RETRY_MAX);
                return Progress::Abandoned;
            }
        }
        let is_silent = heard_at <= attempt.resent_at;
        if is_silent && !env.cx.is_me(&owner) {
            env.cx.links.note_unanswered(owner.id(), now);
        }
        self.rounds += 1;
        // An owner that is heard from but slow is most likely overloaded, and needs no canvass on top.
        if is_silent || self.rounds.is_multiple_of(4) {
            self.canvass(env, tag, true);
        }
        self.submit(env, tag, open_from);
        Progress::Waiting
    }
}
