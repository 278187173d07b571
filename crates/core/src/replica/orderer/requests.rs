//! Clients' requests at the orderer: which are refused, which wait, and which go on to `writes.rs` or `pages.rs`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Claim;
use super::client::{Client, refusal};
use super::expiry::{
    expired, expired_with, expires_at, is_late_for_a_member, is_stale, is_void, may_be_late, may_hide_a_cut,
    tell_of_breaks,
};
use super::overtaking::Overtaking;
use super::pages::Pages;
use super::proposals::{OVERHEAD, Proposals, Trouble};
use super::recalls::Recalls;
use super::replaced::Replaced;
use super::sessions::{Arrival, Sessions};
use crate::context::pace::RealTime;
use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::placement;
use crate::replica::env::Env;
use crate::types::{Ballot, Id, Mode, Sender, Span, Time, Vote, kept, ms, secs};
use crate::wire::{Class, Command, Date, Expiry, Outcome, Resend, Route, Submit};

/// A request that has waited this long is refused, while that can still be said.
pub(super) const WAIT_MAX: Duration = secs(2);
const UPLINK_WAIT_MAX: Duration = ms(100);

pub(super) struct Job {
    pub client: Client,
    pub id: Id,
    pub command: Command,
    pub resend: Option<Resend>,
    pub len: usize,
    arrived: RealTime,
    pub refuse_at: Time,
    expiry: Option<Expiry>,
    pub expires_at: RealTime,
}

impl Job {
    /// Whether it may be answered from an earlier attempt's note, but not begun.
    pub fn only_asks(&self) -> bool {
        self.expiry == Some(Expiry::ONLY_ASKING) && self.resend.is_some()
    }

    pub fn date(&self) -> Option<&Date> {
        if let Some(Expiry::At { date, .. }) = &self.expiry { date.as_ref() } else { None }
    }
}

#[derive(Default)]
pub(super) struct Requests {
    pub sessions: Sessions,
    waiting: BTreeMap<Id, Vec<Job>>,
    pub proposals: Proposals,
    pub pages: Pages,
    pub recalls: Recalls,
    pub replaced: Replaced,
    pub overtaking: Overtaking,
    held_len: usize,
}

impl Requests {
    /// Returns the job, unless this node has seen it before.
    pub fn receive(&mut self, env: &mut Env, client: Client, submit: Submit) -> Option<Job> {
        let from = &client.sender;
        if (from.is_read_only || submit.expiry.is_none()) && matches!(submit.command, Command::Write(_)) {
            client.tell(env, Outcome::Refused(None));
            return None;
        }
        if let Command::Write(_) = submit.command
            && let Arrival::Again(answer) = self.sessions.arrive(env, from.boot, &submit)
        {
            client.tell(env, answer?);
            return None;
        }
        let (id, command) = (submit.command.id(), submit.command);
        tell_of_breaks(env.cx, from, id, submit.expiry.as_ref());
        Some(Job {
            client,
            id,
            expires_at: match is_stale(env.cx, submit.expiry.as_ref()) {
                true => env.cx.pace.real_now(),
                false => expires_at(env.cx, id, submit.expiry.as_ref()),
            },
            len: OVERHEAD + command.len(),
            command,
            resend: submit.resend,
            arrived: env.cx.pace.real_now(),
            refuse_at: env.cx.now + WAIT_MAX,
            expiry: submit.expiry,
        })
    }

    pub fn answer(&mut self, env: &mut Env, client: Client, outcome: Outcome) {
        self.sessions.finish(client.sender.boot, client.serial, &outcome, env.cx.now);
        client.answer(env, outcome);
    }

    fn refuse(&mut self, env: &mut Env, client: Client, id: Id) {
        let refusal = refusal(env, id);
        self.answer(env, client, refusal);
    }

    /// When to come back, if a write that began now would wait long for the uplink, the disk or memory.
    fn busy_for(&self, env: &Env, job: &Job) -> Option<Duration> {
        let wait = env.cx.budget.wait(Class::Write);
        // Long values that wait for one range leave room for others' short ones.
        let len_max = env.cx.config.tuning.orderer_held_len_max
            * if job.len > OVERHEAD + DATAGRAMS_LEN_MAX { 1 } else { 2 };
        let is_full = self.held_len + self.proposals.held_len >= len_max;
        (wait > UPLINK_WAIT_MAX || is_full || env.disk.is_congested()).then_some(wait.max(UPLINK_WAIT_MAX))
    }

    fn put_off(&mut self, env: &mut Env, client: Client, wait: Duration) {
        env.cx.modes.note(Mode::OrdererFull);
        // A second copy of it is refused outright.
        self.sessions.finish(client.sender.boot, client.serial, &Outcome::Refused(None), env.cx.now);
        client.tell(env, Outcome::Later { wait_ms: wait.as_millis() as u32 });
    }

    /// Runs a job under the claim on its key, or makes it wait for that claim, or refuses it.
    /// Returns false if the claim has more to do for it.
    pub fn dispatch(&mut self, env: &mut Env, claim: Option<&mut Claim>, mut job: Job) -> bool {
        // The ring clock may have been put forward while it waited.
        job.expires_at = job.expires_at.min(expires_at(env.cx, job.id, job.expiry.as_ref()));
        let now = env.cx.pace.real_now();
        if claim.as_ref().is_some_and(|claim| is_late_for_a_member(env, claim, job.expiry.as_ref())) {
            // Its entry node sees no reason to only ask, though an earlier attempt may have been applied.
            (job.expiry, job.expires_at) = (Some(Expiry::ONLY_ASKING), now);
        }
        if now >= job.expires_at && !job.only_asks() && kept("no-write-begins-after-its-deadline") {
            match job.expiry {
                Some(_) => self.answer(env, job.client, expired(env.cx)),
                None => self.refuse(env, job.client, job.id),
            }
            return true;
        }
        let may_wait = env.cx.now < job.refuse_at;
        if claim.is_none() && may_wait && may_take_over(env, &job) && self.busy_for(env, &job).is_none() {
            self.hold(env, job);
            return true;
        }
        let Some(claim) = claim.filter(|claim| claim.serves(env) && may_wait && !claim.is_making_way(env))
        else {
            self.refuse(env, job.client, job.id);
            return true;
        };
        if is_void(env, claim, job.id, job.expiry.as_ref()) {
            self.answer(env, job.client, expired(env.cx));
            return true;
        }
        if let Some(wait) =
            self.busy_for(env, &job).or(self.proposals.is_stalled(claim).then_some(UPLINK_WAIT_MAX))
        {
            if env.cx.budget.wait(Class::Write) > UPLINK_WAIT_MAX {
                env.line.note_refusal(env.cx);
            }
            self.put_off(env, job.client, wait);
            return true;
        }
        let is_open = claim.takes_requests() && !claim.is_out_of_touch(env);
        claim.bearings.has_had_write |= job.command.is_write();
        // A new date that will outlast the seal can be fetched meanwhile.
        let keeps_members = is_open || claim.sealed_into().is_some_and(|next| claim.is_kept_in(next));
        if keeps_members && may_hide_a_cut(env, claim, job.expiry.as_ref()) {
            self.answer(env, job.client, expired_with(env.cx, Some(claim.route())));
            return true;
        }
        // A spent member soon loses its seat if the ring can spare it, so until then a put only waits.
        let lacks_room = matches!(&job.command, Command::Write(write) if write.change.may_take_room())
            && claim.lacks_room(env)
            && claim.spared_seats(env) == 0;
        match job.command {
            Command::Scan { .. } if self.pages.turns.is_taken => {
                self.pages.turns.wait(env, job);
                return true;
            }
            Command::Scan { span, limit, keys_only, ref filter }
                if is_open
                    && self
                        .pages
                        .begin(env, claim, job.client, span, (limit, keys_only), filter.clone())
                        .is_some() => {}

            Command::Write(_) if is_open && claim.lacks_hosts(env) => {
                self.answer(env, job.client, Outcome::TooFewHosts);
                return true;
            }
            Command::Write(_) if is_open && lacks_room && claim.bearings.is_ring_short_of_hosts => {
                self.answer(env, job.client, Outcome::NoRoom);
                return true;
            }
            // To write the key again would take room, if the spent member lacks it.
            Command::Get(id)
                if claim.needs_a_spent_member(env)
                    && claim.vouches_for_its_copy(env)
                    && self.pages.begin_get(env, claim, job.client, id).is_some() =>
            {
                return true;
            }
            Command::Write(_) | Command::Get(_)
                if is_open
                    && !lacks_room
                    && !(matches!(job.command, Command::Write(_))
                        && (claim.seats_a_host_twice() || env.cx.ring_clock.holds_writes()))
                    && !may_be_late(env.cx, job.expiry.as_ref(), job.arrived)
                    && (claim.catch_up.knows(job.id) || !kept("fetch-before-the-first-write"))
                    && claim.roster.keeps_trails()
                    && let Some(tip) = env.disk.cell(job.id) =>
            {
                match self.has_room_for(env, claim, &job, tip.record.as_ref()) {
                    true => self.propose(env, claim, job, tip.record),
                    false => self.put_off(env, job.client, UPLINK_WAIT_MAX),
                }
                return true;
            }
            _ => {
                if is_open && !claim.catch_up.knows(job.id) {
                    claim.catch_up.want(env, job.id);
                }
                self.hold(env, job);
            }
        }
        false
    }

    pub fn hold(&mut self, env: &mut Env, job: Job) {
        self.held_len += job.len;
        env.cx.is_due(job.refuse_at);
        self.waiting.entry(job.id).or_default().push(job);
    }

    /// The jobs that wait in a span, to be dispatched again.
    pub fn take_waiting(&mut self, span: Span) -> Vec<Job> {
        let jobs: Vec<Job> =
            self.waiting.extract_if(span.range(), |_, _| true).flat_map(|(_, jobs)| jobs).collect();
        self.held_len -= jobs.iter().map(|job| job.len).sum::<usize>();
        jobs
    }

    fn send_outcomes(&mut self, env: &mut Env) {
        while let Some((client, outcome)) = self.proposals.outcomes.pop() {
            self.answer(env, client, outcome);
        }
    }

    /// Returns the key, if this vote completes its quorum.
    pub fn handle_accepted(
        &mut self,
        env: &mut Env,
        from: &Sender,
        state: (u64, Option<u32>),
        vote: Vote,
    ) -> Option<Id> {
        self.proposals.handle_accepted(env, from, state, vote).inspect(|_| self.send_outcomes(env))
    }

    pub fn has_writes_in_flight(&self, span: Span) -> bool {
        self.proposals.has_unchosen(span, u64::MAX)
    }

    pub fn unchosen(&self) -> rustc_hash::FxHashMap<Id, u64> {
        self.proposals.unchosen()
    }

    pub fn note_sealed(&mut self, env: &mut Env, span: Span, ballot: Ballot) {
        self.proposals.note_sealed(span, ballot);
        self.send_outcomes(env);
    }

    pub fn note_deposed(&mut self, env: &mut Env, span: Span) {
        self.proposals.note_deposed(env, span);
        self.pages.refuse_orphans(env, span, &[]);
    }

    pub fn pursue(&mut self, env: &mut Env) -> Vec<Trouble> {
        let troubles = self.proposals.pursue(env);
        self.send_outcomes(env);
        self.pages.drop_overdue(env.cx.now);
        troubles
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && !self.has_writes_in_flight(Span::ALL)
    }
}

/// Whether a key's orderer is slow, and about to hand over to this node, or is the one that the sender finds silent.
fn may_take_over(env: &Env, job: &Job) -> bool {
    let Some(Route { roster, ballot, .. }) = env.known_route(job.id) else { return false };
    let silent = job.resend.and_then(|resend| resend.silent);
    placement::relief(&roster, ballot, |seat| env.latest(seat)).is_some_and(|heir| env.cx.is_me(&heir))
        || silent == Some(roster.orderer(ballot).1) && roster.seat_of(env.cx.me.id()).is_some()
}
