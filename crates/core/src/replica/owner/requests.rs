//! Clients' requests at the owner: apply each to its key's tip, send the result, and answer on a quorum.
//!
//! A key's *tip* is its state in the owner's own copy, which may not be chosen yet.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Claim;
use super::expiry::expires_at;
use super::pages::{self, PagePacer, Query};
use super::proposals::{Client, OVERHEAD, Proposals, Trouble};
use super::sessions::{Arrival, Sessions, carried_len};
use crate::context::pace::RealTime;
use crate::context::parcels::Parcel;
use crate::context::uplink::{DATAGRAMS_LEN_MAX, QUEUE_TIME_MAX};
use crate::placement;
use crate::replica::env::Env;
use crate::rules::proof::owners_copy_stands;
use crate::types::{
    Ballot, Change, Filter, Id, Mode, PAGE_LEN_MAX, Page, Peer, Postmark, Record, Sender, Span, Time,
    Version, Vote, Write, Written, codec, kept, majority, ms, secs,
};
use crate::wire::{Accept, Class, Command, Expiry, Outcome, ReceiptOrder, Route, Submit, ToEntry};

/// A request that has waited this long is refused, while that can still be said.
const WAIT_MAX: Duration = secs(2);
const UPLINK_WAIT_MAX: Duration = ms(100);
/// A write that has been applied may wait to be sent for one part in so many of the time that it has left.
const QUEUE_PARTS: u32 = 5;
const UNCHANGED_PARTS: u32 = 4;
/// A key takes no more writes while its latest will not be sent for so long.
const TURN_WAIT_MAX: Duration = ms(500);
/// One sender's old values may take one part in so many of the memory for requests.
const KEPT_PARTS: usize = 3;
/// A shorter page comes as soon as word of it would.
const ANNOUNCED_PAGE_LEN_MIN: usize = 1024;

pub(super) struct Job {
    client: Client,
    pub id: Id,
    command: Command,
    postmark: Option<Postmark>,
    len: usize,
    refuse_at: Time,
    expiry: Option<Expiry>,
    expires_at: RealTime,
}

/// Tips that become an answer once they are chosen, and a quorum has confirmed the ballot since they were read.
struct Snapshot {
    client: Client,
    page: Page,
    is_announced: bool,
    span: Span,
    ballot: Ballot,
    seq: u64,
    give_up_at: Time,
}

impl Snapshot {
    fn belongs_to(&self, claim: &Claim) -> bool {
        self.ballot == claim.ballot && claim.span.covers(self.span)
    }
}

#[derive(Default)]
pub(super) struct Requests {
    pub sessions: Sessions,
    waiting: BTreeMap<Id, Vec<Job>>,
    proposals: Proposals,
    snapshots: Vec<Snapshot>,
    /// For pages of records, and of keys alone, which must not wait for an export.
    page_pacers: [PagePacer; 2],
    held_len: usize,
}

impl Requests {
    /// Returns the job, unless this node has seen it before.
    pub fn receive(&mut self, env: &mut Env, from: &Sender, submit: Submit) -> Option<Job> {
        let serial = submit.serial;
        if from.is_read_only && matches!(submit.command, Command::Write(_)) {
            env.cx.send(&from.contact, ToEntry::Outcome { serial, outcome: Outcome::Refused(None) });
            return None;
        }
        if let Command::Write(_) = submit.command
            && let Arrival::Again(answer) = self.sessions.arrive(env, from.boot, &submit)
        {
            env.cx.send(&from.contact, ToEntry::Outcome { serial, outcome: answer? });
            return None;
        }
        let (client, command) = (Client { sender: *from, serial }, submit.command);
        Some(Job {
            client,
            id: command.id(),
            len: OVERHEAD + command.len(),
            command,
            postmark: submit.postmark,
            refuse_at: env.cx.now + WAIT_MAX,
            expiry: submit.expiry,
            expires_at: expires_at(env.cx, submit.expiry),
        })
    }

    /// Refuses a write for good, unless it has arrived already.
    pub fn withdraw(&mut self, env: &mut Env, from: &Sender, submit: Submit) {
        let (client, id) = (Client { sender: *from, serial: submit.serial }, submit.command.id());
        match self.sessions.arrive(env, from.boot, &submit) {
            Arrival::First => self.refuse(env, client, id),
            Arrival::Again(Some(outcome)) => self.answer(env, client, outcome),
            Arrival::Again(None) => {}
        }
    }

    fn answer(&mut self, env: &mut Env, client: Client, outcome: Outcome) {
        self.sessions.finish(client.sender.boot, client.serial, &outcome, env.cx.now);
        let len = carried_len(&outcome);
        env.cx.send_value(&client.sender.contact, len, ToEntry::Outcome { serial: client.serial, outcome });
    }

    fn refuse(&mut self, env: &mut Env, client: Client, id: Id) {
        // The route is most of the reply, and the other members can tell it too.
        let has_room = env.cx.budget.has_room(Class::Request);
        if !has_room {
            env.line.note_refusal(env.cx);
        }
        self.answer(env, client, Outcome::Refused(env.known_route(id).filter(|_| has_room)));
    }

    /// When to come back, if a write that began now would wait long for the uplink, the disk or memory.
    fn busy_for(&self, env: &Env, job: &Job) -> Option<Duration> {
        let wait = env.cx.budget.wait(Class::Write);
        // Long values that wait for one range leave room for others' short ones.
        let len_max = env.cx.config.tuning.owner_held_len_max
            * if job.len > OVERHEAD + DATAGRAMS_LEN_MAX { 1 } else { 2 };
        let is_full = self.held_len + self.proposals.held_len >= len_max;
        (wait > UPLINK_WAIT_MAX || is_full || self.proposals.is_stalled || env.disk.is_congested())
            .then_some(wait.max(UPLINK_WAIT_MAX))
    }

    /// Whether the key's next state would soon leave for a quorum, and its old value for the client. Once a write
    /// has been applied, a wait can only make it end in doubt.
    fn has_room_for(&self, env: &Env, claim: &Claim, job: &Job, tip: Option<&Record>) -> bool {
        let (sender, old_len) = (job.client.sender, tip.map_or(0, Record::len));
        let write = if let Command::Write(write) = &job.command { Some(write) } else { None };
        let is_change = write.is_some_and(|write| write.applies_to(tip));
        let sent_len = Parcel::message_len(env.cx, if is_change { job.len - OVERHEAD } else { old_len });
        let returned_len = write.map_or(tip, |write| write.previous(tip)).map_or(0, Record::len);
        let time_max = (job.expires_at - env.cx.pace.real_now()) / QUEUE_PARTS;
        // To write a record again costs its client nothing, so that must leave room for what does.
        let wait_max =
            time_max.min(if is_change { QUEUE_TIME_MAX } else { QUEUE_TIME_MAX / UNCHANGED_PARTS });
        let is_soon = |seat: &&Peer| {
            env.cx.is_me(seat) || env.cx.uplink.wait_before(&seat.contact, sent_len) <= wait_max
        };
        let can_return = returned_len <= DATAGRAMS_LEN_MAX
            || env.cx.has_room_for_value(&sender.contact, returned_len)
                && self.sessions.kept_len(sender.boot) < env.cx.config.tuning.owner_held_len_max / KEPT_PARTS;
        can_return
            && claim.roster.seats.iter().filter(is_soon).count() >= majority(claim.roster.seats.len())
            && self.proposals.next_turn(job.id) - env.cx.now <= time_max.min(TURN_WAIT_MAX)
    }

    fn put_off(&mut self, env: &mut Env, Client { sender, serial }: Client, wait: Duration) {
        env.cx.modes.note(Mode::OwnerFull);
        // Release 0.2.0 ignores this for a write, and sends it again. That copy is refused outright.
        self.sessions.finish(sender.boot, serial, &Outcome::Refused(None), env.cx.now);
        let outcome = Outcome::Later { wait_ms: wait.as_millis() as u32 };
        env.cx.send(&sender.contact, ToEntry::Outcome { serial, outcome });
    }

    /// Runs a job under the claim on its key, or makes it wait for that claim, or refuses it.
    /// Returns false if the claim has more to do for it.
    pub fn dispatch(&mut self, env: &mut Env, claim: Option<&mut Claim>, job: Job) -> bool {
        let now = env.cx.pace.real_now();
        if now >= job.expires_at && kept("no-write-begins-after-its-deadline") {
            match job.expiry {
                Some(_) => self.answer(env, job.client, Outcome::Expired { clock: now.as_micros() }),
                None => self.refuse(env, job.client, job.id),
            }
            return true;
        }
        let may_wait = env.cx.now < job.refuse_at;
        if claim.is_none()
            && may_wait
            && is_due_to_stand_in(env, job.id)
            && self.busy_for(env, &job).is_none()
        {
            self.hold(env, job);
            return true;
        }
        let Some(claim) = claim.filter(|claim| claim.roster.serving && may_wait && !claim.is_making_way(env))
        else {
            self.refuse(env, job.client, job.id);
            return true;
        };
        if let Some(wait) = self.busy_for(env, &job) {
            if env.cx.budget.wait(Class::Write) > UPLINK_WAIT_MAX {
                env.line.note_refusal(env.cx);
            }
            self.put_off(env, job.client, wait);
            return true;
        }
        let is_open = claim.takes_requests() && !claim.is_out_of_touch(env);
        // A spent member soon loses its seat if the ring can spare it, so until then a put only waits.
        let lacks_room = matches!(job.command, Command::Write(Write { change: Change::Put(_), .. }))
            && claim.lacks_room(env);
        match job.command {
            Command::Scan { span, limit, keys_only, ref filter }
                if is_open
                    && claim.has_chosen_copy()
                    && self
                        .snapshot(env, claim, job.client, span, (limit, keys_only), filter.clone())
                        .is_some() => {}
            Command::Write(_)
                if is_open && job.postmark.is_some_and(|at| env.marks.bars(at, claim.ballot)) =>
            {
                self.refuse(env, job.client, job.id);
                return true;
            }
            Command::Write(_) if is_open && claim.lacks_hosts(env) => {
                self.answer(env, job.client, Outcome::TooFewHosts);
                return true;
            }
            Command::Write(_) if is_open && lacks_room && claim.bearings.is_ring_short_of_hosts => {
                self.answer(env, job.client, Outcome::NoRoom);
                return true;
            }
            Command::Write(_) | Command::Get(_)
                if is_open
                    && !lacks_room
                    && !(matches!(job.command, Command::Write(_)) && claim.seats_a_host_twice())
                    && (claim.catch_up.knows(job.id) || !kept("fetch-before-the-first-write"))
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

    fn hold(&mut self, env: &mut Env, job: Job) {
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

    /// Every answer is a write, even of an unchanged tip: only a quorum can say that the tip stands.
    fn propose(&mut self, env: &mut Env, claim: &mut Claim, job: Job, tip: Option<Record>) {
        let Job { client, id, command, postmark, .. } = job;
        postmark.into_iter().for_each(|postmark| env.marks.note_applied(postmark));
        let mark = Some(env.marks.own_mark(env.cx.mark()));
        if let Command::Write(write) = &command {
            env.cx.activity.note_write(client.sender.contact, write.change == Change::Delete);
        }
        // Only a write is proposed at most once, so only its receipts are all for one proposal.
        let is_unique = matches!(command, Command::Write(_));
        let (record, written) = apply(command, client, tip);
        if !kept("no-answer-from-memory") && !written.applied {
            return self.answer(env, client, Outcome::Written(written));
        }
        let entry = client.sender.contact;
        // Receipts save half a round trip, which is not worth their cost on one network, or on a full uplink.
        let wants_receipts = is_unique
            && written.previous.is_none()
            && env.cx.budget.has_room(Class::Write)
            && !env.cx.links.is_near(entry.id());
        let receipt =
            wants_receipts.then(|| ReceiptOrder { entry, serial: client.serial, written: written.clone() });
        if record.is_none() {
            claim.owe_pass(env.cx.now);
        }
        let order = claim.order(claim.span, env.cx.next_serial());
        self.proposals.add(
            env,
            claim,
            Accept { order, id, record, receipts: receipt.into_iter().collect(), mark },
            (client, written),
        );
    }

    fn send_outcomes(&mut self, env: &mut Env) {
        while let Some((client, outcome)) = self.proposals.outcomes.pop() {
            self.answer(env, client, outcome);
        }
    }

    /// Returns the key, if this vote completes its quorum.
    pub fn handle_accepted(&mut self, env: &mut Env, from: &Sender, seq: u64, vote: Vote) -> Option<Id> {
        self.proposals.handle_accepted(env, from, seq, vote).inspect(|_| self.send_outcomes(env))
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
        self.refuse_orphaned_pages(env, span, &[]);
    }

    /// A claim has ended. A page that none of its successors can confirm is refused, so that it is asked for anew.
    pub fn refuse_orphaned_pages(&mut self, env: &mut Env, span: Span, successors: &[Claim]) {
        let is_orphaned = |snapshot: &mut Snapshot| {
            snapshot.span.overlap(span).is_some()
                && !successors.iter().any(|claim| snapshot.belongs_to(claim))
        };
        let void: Vec<_> = self.snapshots.extract_if(.., is_orphaned).collect();
        void.into_iter().for_each(|snapshot| self.refuse(env, snapshot.client, snapshot.span.first));
    }

    pub fn pursue(&mut self, env: &mut Env) -> Vec<Trouble> {
        let troubles = self.proposals.pursue(env);
        self.send_outcomes(env);
        self.snapshots.retain(|snapshot| env.cx.now < snapshot.give_up_at);
        troubles
    }

    /// `None` while the page's first records are fetched.
    fn snapshot(
        &mut self,
        env: &mut Env,
        claim: &mut Claim,
        client: Client,
        span: Span,
        (limit, keys_only): (u32, bool),
        filter: Filter,
    ) -> Option<()> {
        let is_repeat =
            |other: &Snapshot| (other.client.sender, other.client.serial) == (client.sender, client.serial);
        if self.snapshots.len() * PAGE_LEN_MAX >= env.cx.config.tuning.owner_held_len_max
            || self.snapshots.iter().any(is_repeat)
        {
            return Some(());
        }
        let is_local = client.sender.contact.key == env.cx.me.contact.key;
        let pacer = &mut self.page_pacers[usize::from(keys_only)];
        let len_max = match if is_local { Ok(PAGE_LEN_MAX) } else { pacer.admit(env) } {
            Ok(len_max) => len_max,
            Err(wait) => {
                self.answer(env, client, Outcome::Later { wait_ms: wait.as_millis() as u32 + 1 });
                return Some(());
            }
        };
        let is_announced = !is_local;
        let owned = Span::new(span.first, span.last.min(claim.span.last));
        let limit = limit.clamp(1, env.cx.config.tuning.page_records_max) as usize;
        let (covered, mut page) =
            pages::read(env, Query { span: owned, limit, keys_only, filter: &filter, len_max })?;
        page.next = (covered.last < span.last).then(|| covered.last.next());
        if !is_local {
            pacer.charge(env, &page, keys_only);
        }
        let (seq, give_up_at) = (env.cx.next_serial(), env.cx.now + WAIT_MAX);
        self.snapshots.push(Snapshot {
            client,
            page,
            is_announced,
            span: covered,
            ballot: claim.ballot,
            seq,
            give_up_at,
        });
        claim.beat.hurry();
        Some(())
    }

    pub fn release_snapshots(&mut self, env: &mut Env, claim: &mut Claim) {
        let mut index = 0;
        while let Some(snapshot) = self.snapshots.get(index) {
            let is_mine = snapshot.belongs_to(claim);
            let saw_unchosen = || self.proposals.has_unchosen(snapshot.span, snapshot.seq);
            if is_mine && owners_copy_stands(snapshot.seq, claim.beat.confirmed, saw_unchosen) {
                let Snapshot { client, page, is_announced, .. } = self.snapshots.swap_remove(index);
                let len = codec::encoded_len(&page);
                if is_announced && len >= ANNOUNCED_PAGE_LEN_MIN {
                    self.answer(env, client, Outcome::PageComing { len: len as u32 });
                }
                self.answer(env, client, Outcome::Page(page));
            } else {
                if is_mine && claim.beat.confirmed <= snapshot.seq {
                    claim.beat.hurry();
                }
                index += 1;
            }
        }
    }

    pub fn has_snapshots(&self) -> bool {
        !self.snapshots.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && !self.has_writes_in_flight(Span::ALL)
    }
}

/// Whether a key's owner is slow, and about to hand over to this node.
fn is_due_to_stand_in(env: &Env, id: Id) -> bool {
    let stand_in = |route: Route| placement::stand_in(&route.roster, route.ballot, |seat| env.latest(seat));
    env.known_route(id).and_then(stand_in).is_some_and(|heir| env.cx.is_me(&heir))
}

/// A key's next tip, and what the client is told.
fn apply(command: Command, client: Client, tip: Option<Record>) -> (Option<Record>, Written) {
    let existed = Some(tip.is_some());
    let (applied, previous, next) = match command {
        Command::Write(write) => {
            let previous = write.previous(tip.as_ref()).cloned();
            let applied = write.applies_to(tip.as_ref());
            let version = Version { boot: client.sender.boot, serial: client.serial };
            let next = match write.change {
                _ if !applied => tip,
                Change::Put(value) => Some(Record { key: write.key, value, version }),
                Change::Delete => None,
            };
            (applied, previous, next)
        }
        Command::Get(_) | Command::Scan { .. } => (false, tip.clone(), tip),
    };
    let version = next.as_ref().map(|record| record.version);
    (next, Written { applied, version, existed, previous })
}
