//! Writes on their way to a quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::claim::Claim;
use super::client::Client;
use crate::context::links::backoff;
use crate::context::parcels::Parcel;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Votes;
use crate::rules::descent::{Unchosen, salt_of};
use crate::types::{
    Ballot, Id, Mode, Peer, Record, Roster, Sender, Span, Tick, Time, Vote, Written, kept, secs,
};
use crate::wire::{Accept, Class, Letter, Outcome, ToMember};

/// What holding a request costs besides its own bytes.
pub(super) const OVERHEAD: usize = 1024;

const WRITE_TIME_MAX: Duration = secs(12);
/// Once a write has its quorum, the other members get this many copies in all. A pass mends the rest.
const TRIES_FOR_ALL: u32 = 3;
const OVERDUE_MIN: Duration = Duration::from_millis(250);
const STALLED_WRITES_MIN: usize = 3;
const CHOSEN_TIME_MAX: Duration = secs(3);
/// One key's writes take at most one part in this many of the uplink.
const UPLINK_PARTS: u32 = 4;
const COMBINE_TIME_MAX: Duration = Duration::from_millis(100);
/// A key takes no more writes while so many have no quorum, as its record names each.
const UNCHOSEN_MAX: usize = 256;

/// A key's state that some member has yet to acknowledge.
struct Proposal {
    accept: Accept,
    parcel: Option<Parcel>,
    roster: Roster,
    votes: Votes,
    /// Empty once there is a quorum. A quorum for a state is one for every write that led to it.
    answers: Vec<(Client, Written)>,
    /// The sequence number of the first of those writes.
    first_seq: u64,
    /// The key's proposal before this one, under the same ballot.
    previous: Option<u64>,
    len: usize,
    /// When it was, or will be, first sent.
    sent_at: Time,
    tries: u32,
    /// Whether it was sent again after some had answered. Later answers are then likelier to be to that copy.
    has_met_loss: bool,
    resend_at: Time,
    give_up_at: Time,
}

/// A key that has proposals.
#[derive(Default)]
struct Key {
    ballot: Ballot,
    latest: Option<u64>,
    unchosen: Unchosen,
}

#[derive(Default)]
pub(super) struct Proposals {
    by_seq: BTreeMap<u64, Proposal>,
    keys: FxHashMap<Id, Key>,
    /// For the caller to send.
    pub outcomes: Vec<(Client, Outcome)>,
    pub held_len: usize,
    /// Whether many of the writes under way are overdue. The line may be failing, and more would only end in doubt.
    pub is_stalled: bool,
    /// The smoothed time that short writes have taken to be chosen.
    usual_time: Duration,
}

/// A proposal that has long had no quorum, or that some member will not be sent again.
pub(super) struct Trouble {
    pub id: Id,
    pub ballot: Ballot,
    pub sent_at: Time,
    pub is_chosen: bool,
    pub is_given_up: bool,
}

fn swapped_len(accept: &Accept) -> usize {
    accept.swapped.iter().map(|(_, old)| old.len()).sum()
}

impl Proposal {
    fn send(&mut self, env: &mut Env) {
        let ballot = self.accept.order.ballot;
        self.accept.leg.get_or_insert_with(|| env.logbooks.own(&self.roster, ballot).next_leg());
        let (mut whole_copies, mut covered, mut timeouts) =
            (0, Vec::<Peer>::new(), SmallVec::<[_; 8]>::new());
        for (_, seat) in (0..).zip(&self.roster.seats).filter(|(seat, _)| !self.votes.has(*seat)) {
            if env.cx.is_me(seat) {
                continue;
            }
            timeouts.push(env.cx.links.timeout(seat.id()));
            let (member, accept) = (env.latest(seat), Letter::Accept(self.accept.clone().into()));
            let len = if self.parcel.is_some() { 0 } else { self.len - OVERHEAD };
            env.cx.send_value(&env.latest_contact(seat), len, Parcel::wrap(self.parcel.as_ref(), accept));
            match self.parcel.is_some() {
                true => covered.push(member),
                false => whole_copies += 1,
            }
        }
        let copying = env.cx.time_to_send(self.len - OVERHEAD, whole_copies);
        let spreading = self.parcel.as_ref().map_or(Duration::ZERO, |parcel| parcel.spread(env.cx, &covered));
        let transfer = spreading + copying + env.cx.budget.wait(Class::Write);
        // Until it is chosen, a write waits for no member that a quorum can do without.
        timeouts.sort_unstable();
        let spare = if self.is_chosen() { 0 } else { self.roster.seats.len().saturating_sub(3) / 2 };
        let timeout = timeouts.iter().rev().nth(spare).copied().unwrap_or_default();
        let timeout = timeout.max(env.cx.links.stranger_timeout() / 2);
        self.resend_at = env.cx.wake_after(backoff(timeout, self.tries / 2) + transfer);
        self.has_met_loss |= self.tries > 0 && timeouts.len() + 1 < self.roster.seats.len();
        self.tries += 1;
    }

    /// How long after this one the key's next state should go.
    fn gap(&self, env: &Env) -> Duration {
        let transfer = env.cx.budget.transfer_time((self.len - OVERHEAD) * self.roster.seats.len());
        (transfer * UPLINK_PARTS).min(COMBINE_TIME_MAX) + env.cx.budget.wait(Class::Request)
    }

    fn is_short(&self) -> bool {
        self.len < 4 * OVERHEAD
    }

    fn is_chosen(&self) -> bool {
        self.answers.is_empty()
    }

    fn finish(&mut self, outcome: impl Fn(Written) -> Outcome, outcomes: &mut Vec<(Client, Outcome)>) {
        outcomes.extend(self.answers.drain(..).map(|(client, written)| (client, outcome(written))));
    }
}

impl Proposals {
    /// Makes a state the key's tip, and sends it. Across the internet, a write that comes hard on the heels
    /// of another waits a moment, and any that follow take its place.
    ///
    /// `since` is the last tick of the state that it follows, and the accept comes with that state's pedigree.
    pub fn add(
        &mut self,
        env: &mut Env,
        claim: &Claim,
        (since, mut accept): (Option<Tick>, Accept),
        answer: (Client, Written),
    ) {
        let (now, seq, key) = (env.cx.now, accept.order.tag, self.keys.entry(accept.id).or_default());
        if key.ballot != claim.ballot {
            *key = Key { ballot: claim.ballot, ..Key::default() };
        }
        accept.record = accept.record.map(|record| key.unchosen.extend(seq, since, record));
        let name = accept.record.as_ref().map(Record::name);
        accept.pedigree =
            accept.pedigree.map(|tips| tips.followed_by(seq, name, key.unchosen.extend_without_trail(seq)));
        let previous = key.latest.replace(seq);
        claim.enter_in_logbook(env, &accept);
        let me = env.cx.me.contact;
        match kept("a-write-is-the-tip-at-once") {
            true => member::accept(env, &me, accept.clone()),
            false => env.cx.send(&me, ToMember::Accept(accept.clone().into())),
        }
        let mut proposal = Proposal {
            len: OVERHEAD + accept.record.as_ref().map_or(0, Record::len) + swapped_len(&accept),
            parcel: accept.record.as_ref().and_then(|record| Parcel::new(env.cx, accept.id, &record.value)),
            accept,
            roster: claim.roster.clone(),
            votes: Votes::default(),
            answers: vec![answer],
            first_seq: seq,
            previous,
            sent_at: now,
            tries: 0,
            has_met_loss: false,
            resend_at: now,
            give_up_at: now + WRITE_TIME_MAX,
        };
        if let Some(previous) = previous.filter(|_| env.cx.links.policy().paces_writes) {
            self.combine(env, previous, &mut proposal);
        }
        proposal.resend_at = proposal.sent_at;
        if env.cx.is_due(proposal.sent_at) {
            proposal.sent_at = now;
            proposal.send(env);
        }
        self.held_len += proposal.len;
        self.by_seq.insert(seq, proposal);
    }

    /// When the key's latest state was, or will be, first sent.
    pub fn next_turn(&self, id: Id) -> Time {
        let latest = self.keys.get(&id).and_then(|key| self.by_seq.get(&key.latest?));
        latest.map_or(Time::default(), |latest| latest.sent_at)
    }

    pub fn is_backed_up(&self, id: Id) -> bool {
        self.keys.get(&id).is_some_and(|key| key.unchosen.count() >= UNCHOSEN_MAX)
    }

    fn combine(&mut self, env: &mut Env, previous_seq: u64, next: &mut Proposal) {
        let Some(previous) = self.by_seq.get(&previous_seq) else { return };
        let combined_max = env.cx.config.tuning.combined_writes_max;
        let mut writes_max = combined_max;
        if next.roster.keeps_trails() {
            // Members must see every note.
            writes_max = writes_max.min(env.cx.config.trails.notes_max);
        }
        if previous.tries > 0 || previous.answers.len() >= writes_max {
            // One that the trail has cut short is followed the sooner, or the key would take fewer writes.
            let parts = if previous.answers.len() >= writes_max { combined_max / writes_max } else { 1 };
            next.sent_at = next.sent_at.max(previous.sent_at + previous.gap(env) / parts as u32);
        } else if let Some(previous) = self.remove(previous_seq) {
            env.cx.modes.note(Mode::CombinedWrites);
            next.len += swapped_len(&previous.accept);
            next.answers.extend(previous.answers);
            next.accept.receipts.extend(previous.accept.receipts);
            next.accept.swapped.extend(previous.accept.swapped);
            (next.first_seq, next.previous, next.sent_at) =
                (previous.first_seq, previous.previous, previous.sent_at);
        }
    }

    fn remove(&mut self, seq: u64) -> Option<Proposal> {
        let proposal = self.by_seq.remove(&seq)?;
        self.held_len -= proposal.len;
        if self.keys.get(&proposal.accept.id).is_some_and(|key| key.latest == Some(seq)) {
            self.keys.remove(&proposal.accept.id);
        }
        Some(proposal)
    }

    /// Returns the key, if this vote completes a quorum.
    pub fn handle_accepted(
        &mut self,
        env: &mut Env,
        from: &Sender,
        (seq, salt): (u64, Option<u32>),
        vote: Vote,
    ) -> Option<Id> {
        let proposal =
            self.by_seq.get(&seq).filter(|write| write.roster.seat_of(from.id()) == Some(vote.seat))?;
        if (proposal.roster.keeps_trails() || salt.is_some()) && salt != salt_of(&proposal.accept) {
            return None;
        }
        // A loss would pass for a long round trip, and put off the next resend.
        if !proposal.votes.has(vote.seat) && !proposal.has_met_loss && proposal.is_short() {
            env.cx.note_reply(from, proposal.sent_at);
        }
        // A member that has this state gives no vote for those that led to it.
        let lacks_vote = |seq: &u64| self.by_seq.get(seq).is_some_and(|it| !it.votes.has(vote.seat));
        let earlier = |seq: &u64| self.by_seq[seq].previous.filter(lacks_vote);
        let covered: SmallVec<[u64; 4]> = std::iter::successors(Some(seq), earlier).collect();
        covered.into_iter().rev().fold(None, |chosen, seq| self.count(env, seq, vote).or(chosen))
    }

    fn count(&mut self, env: &Env, seq: u64, vote: Vote) -> Option<Id> {
        let proposal = self.by_seq.get_mut(&seq)?;
        proposal.votes.add(vote);
        let (votes, size) = (proposal.votes, proposal.roster.size());
        let chosen = (!proposal.is_chosen() && votes.is_quorum(size)).then_some(proposal.accept.id);
        if let Some(id) = chosen {
            if proposal.is_short() {
                self.usual_time = (7 * self.usual_time + (env.cx.now - proposal.sent_at)) / 8;
            }
            proposal.finish(Outcome::Written, &mut self.outcomes);
            self.keys.get_mut(&id).into_iter().for_each(|key| key.unchosen.note_chosen(seq));
        }
        if (0..size).all(|seat| votes.has(seat)) {
            self.remove(seq);
        }
        chosen
    }

    /// Whether a write in a span, with a sequence number below `seq`, has no quorum yet.
    pub fn has_unchosen(&self, span: Span, seq: u64) -> bool {
        self.by_seq
            .values()
            .any(|write| !write.is_chosen() && write.first_seq < seq && span.contains(write.accept.id))
    }

    /// The keys with a write that has no quorum yet, each with the sequence number of its first such.
    pub fn unchosen(&self) -> FxHashMap<Id, u64> {
        let unchosen = self.by_seq.values().rev().filter(|write| !write.is_chosen());
        unchosen.map(|write| (write.accept.id, write.first_seq)).collect()
    }

    fn end(&mut self, is_over: impl Fn(&Proposal) -> bool, outcome: impl Fn(Written) -> Outcome) {
        let over: Vec<u64> =
            self.by_seq.iter().filter(|(_, write)| is_over(write)).map(|(seq, _)| *seq).collect();
        for seq in over {
            self.remove(seq).into_iter().for_each(|mut write| write.finish(&outcome, &mut self.outcomes));
        }
    }

    /// A chosen seal includes every write that came before it.
    pub fn note_sealed(&mut self, span: Span, ballot: Ballot) {
        self.end(
            |write| write.accept.order.ballot == ballot && span.contains(write.accept.id),
            Outcome::Written,
        );
    }

    /// Once the claim is gone, only acknowledgements that are on their way can still help.
    pub fn note_deposed(&mut self, env: &mut Env, span: Span) {
        for write in self.by_seq.values_mut().filter(|write| span.contains(write.accept.id)) {
            write.give_up_at =
                write.give_up_at.min(env.cx.wake_after(secs(1) + 2 * env.cx.links.stranger_timeout()));
        }
    }

    /// Sends what is due, and gives up what is hopeless.
    pub fn pursue(&mut self, env: &mut Env) -> Vec<Trouble> {
        let (now, mut troubles) = (env.cx.now, Vec::new());
        for write in self.by_seq.values_mut() {
            if !env.cx.is_due(write.resend_at.min(write.give_up_at)) {
                continue;
            }
            if write.is_chosen() && (write.tries >= TRIES_FOR_ALL || now - write.sent_at > CHOSEN_TIME_MAX) {
                write.give_up_at = now;
            }
            if !write.is_chosen() && write.tries > 0 {
                env.line.note_setback(env.cx);
            }
            let is_given_up = now >= write.give_up_at;
            if is_given_up || !write.is_chosen() && write.tries > 1 {
                troubles.push(Trouble {
                    id: write.accept.id,
                    ballot: write.accept.order.ballot,
                    sent_at: write.sent_at,
                    is_chosen: write.is_chosen(),
                    is_given_up,
                });
            }
            if !is_given_up
                && (write.tries == 0 || env.cx.has_room_or_defers(Class::Write, &mut write.resend_at))
            {
                write.send(env);
            }
        }
        self.end(|write| now >= write.give_up_at, |_| Outcome::Lost);
        let time_max = OVERDUE_MIN.max(self.usual_time * 3 / 2);
        let unchosen = || self.by_seq.values().filter(|write| !write.is_chosen() && write.is_short());
        let overdue = unchosen().filter(|write| write.tries > 1 && now - write.sent_at > time_max).count();
        self.is_stalled = overdue >= STALLED_WRITES_MIN
            && env.cx.links.policy().paces_writes
            && 4 * overdue >= unchosen().count();
        troubles
    }
}
