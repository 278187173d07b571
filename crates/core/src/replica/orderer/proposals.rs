//! Writes on their way to a quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::claim::Claim;
use super::client::Client;
use super::strides::Stride;
use crate::context::links::backoff;
use crate::context::parcels::Parcel;
use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Votes;
use crate::rules::descent::{Unchosen, salt_of};
use crate::types::{
    Ballot, Exhibit, Fitness, Id, Mode, Peer, Record, Roster, Sender, Span, Time, Vote, Written, kept,
    majority, secs,
};
use crate::wire::{Accept, Class, Letter, Outcome, Passage, ToMember};

/// What holding a request costs besides its own bytes.
pub(super) const OVERHEAD: usize = 1024;

const WRITE_TIME_MAX: Duration = secs(12);
/// Once a write has its quorum, the other members get this many copies in all. A pass mends the rest.
const TRIES_FOR_ALL: u32 = 3;
/// A full line sends only one try in so many to members that are held dead.
const TRIES_PER_FULL_ROUND: u32 = 4;
const OVERDUE_MIN: Duration = Duration::from_millis(250);
/// A write that waits so long for a disk still has time to be answered.
const EXCUSED_LAG_MAX: Duration = secs(4);
const STALLED_WRITES_MIN: usize = 3;
const CHOSEN_TIME_MAX: Duration = secs(3);
/// One key's writes take at most one part in this many of the uplink.
const UPLINK_PARTS: u32 = 4;
/// What an accept takes of the line besides its value, notes and receipts.
const ACCEPT_LEN: usize = 220;
/// With so many proposals under way, members pass each on.
const BUSY_PROPOSALS: usize = 12;
const COMBINE_TIME_MAX: Duration = Duration::from_millis(100);
/// A key takes no more writes while so many have no quorum, as its record names each.
const UNCHOSEN_MAX: usize = 256;

/// A key's state that some member has yet to acknowledge.
struct Proposal {
    accept: Accept,
    /// From the key's proposal before.
    stride: Stride,
    /// From the one before that, while it may be on its way. One lost accept then costs nothing.
    double_stride: Option<Stride>,
    /// What is sent in its place, if anything.
    abridged: Option<Accept>,
    /// The seats, as a bit set, that can't restore that.
    unabridged_for: u32,
    /// Those that get it only if the rest make no quorum.
    spared: u32,
    parcel: Option<Parcel>,
    is_orderer_busy: bool,
    /// That of the bundle that it travels in, or zero.
    bundle_len: usize,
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
    last_sent_at: Time,
    /// The seats that it went to then, as a bit set.
    last_sent_to: u32,
    tries: u32,
    /// Whether it was sent again after some had answered. Later answers are then likelier to be to that copy.
    has_met_loss: bool,
    resend_at: Time,
    give_up_at: Time,
}

/// For each member: when the latest proposal that it has voted for was sent, and when its last vote came.
type Paces = FxHashMap<Id, (Time, Time)>;

/// A key that has proposals.
#[derive(Default)]
struct Key {
    ballot: Ballot,
    latest: Option<u64>,
    unchosen: Unchosen,
    /// By seat, and whether it went whole: until when the answer to a member that could not restore an accept is on its way.
    mending: BTreeMap<(u8, bool), Time>,
}

/// A roster's nonce, and the ballot under which this node orders its writes.
type Tenure = (u64, Ballot);

/// Short writes that have no quorum yet.
#[derive(Default)]
struct Backlog {
    len: usize,
    overdue: usize,
}

#[derive(Default)]
pub(super) struct Proposals {
    by_seq: BTreeMap<u64, Proposal>,
    keys: FxHashMap<Id, Key>,
    paces: Paces,
    /// For the caller to send.
    pub outcomes: Vec<(Client, Outcome)>,
    pub held_len: usize,
    backlogs: FxHashMap<Tenure, Backlog>,
    /// The smoothed time that short writes have taken to be chosen.
    usual_time: Duration,
}

/// A proposal that has long had no quorum, or that some member will not be sent again.
pub(super) struct Trouble {
    pub id: Id,
    pub ballot: Ballot,
    pub sent_at: Time,
    pub votes: Votes,
    pub is_chosen: bool,
    pub is_given_up: bool,
}

fn swapped_len(accept: &Accept) -> usize {
    accept.swapped.iter().map(|(_, old)| old.len()).sum()
}

fn payload_len(accept: &Accept) -> usize {
    accept.record.as_ref().map_or(0, Record::len) + swapped_len(accept)
}

impl Proposal {
    fn send(&mut self, env: &mut Env, is_overtaken: bool, paces: &Paces) {
        let ballot = self.accept.order.ballot;
        self.accept.leg.get_or_insert_with(|| env.logbooks.own(&self.roster, ballot).next_leg());
        if self.tries == 0 && env.cx.links.policy().paces_writes {
            self.abridged = self.sent_stride().abridge(&self.accept, self.double_stride.is_none());
            self.abridged.iter().for_each(|_| env.cx.modes.note(Mode::AcceptAbridged));
        }
        let lacks_it =
            |seat: &u8| !self.votes.has(*seat) && !env.cx.is_me(&self.roster.seats[usize::from(*seat)]);
        let mut seats = SmallVec::<[u8; 8]>::from_iter((0..self.roster.size()).filter(lacks_it));
        if self.is_chosen() || self.tries < TRIES_FOR_ALL {
            seats.retain(|seat| self.spared >> *seat & 1 == 0);
        }
        // After three deaths, half of the copies would be for nobody. But a verdict may be wrong.
        if self.tries % TRIES_PER_FULL_ROUND < TRIES_PER_FULL_ROUND - 1 && env.cx.budget.is_full() {
            let is_alive = |seat: &Peer| env.ring.dead_since(seat.id()).is_none();
            if self.roster.seats.iter().filter(|it| is_alive(it)).count() >= majority(self.roster.seats.len())
            {
                seats.retain(|seat| is_alive(&self.roster.seats[usize::from(*seat)]));
            }
        }
        let timeout = |seat: &u8| env.cx.links.timeout(self.roster.seats[usize::from(*seat)].id());
        let mut timeouts = SmallVec::<[_; 8]>::from_iter(seats.iter().map(timeout));
        if self.tries > 0 && env.cx.links.policy().paces_writes && self.parcel.is_none() {
            // A vote for a later state counts for this one.
            let is_needless = is_overtaken
                && self.unabridged_for == 0
                && (self.is_chosen() || self.accept.swapped.is_empty());
            seats.retain(|seat| !is_needless && self.seems_lost(env, *seat, paces));
        }
        if !seats.is_empty() {
            (self.last_sent_at, self.last_sent_to) = (env.cx.now, seats.iter().map(|seat| 1 << seat).sum());
        }
        let passed_to = self.share_out(env, &mut seats, paces);
        let transfer = self.send_to(env, &seats, &passed_to) + env.cx.budget.wait(Class::Write);
        // Until it is chosen, a write waits for no member that a quorum can do without.
        timeouts.sort_unstable();
        let spare = if self.is_chosen() { 0 } else { self.roster.seats.len().saturating_sub(3) / 2 };
        let timeout = timeouts.iter().rev().nth(spare).copied().unwrap_or_default();
        let timeout = timeout.max(env.cx.links.stranger_timeout() / 2);
        self.resend_at = env.cx.wake_after(backoff(timeout, self.tries / 2) + transfer);
        self.has_met_loss |=
            self.tries > 0 && !seats.is_empty() && timeouts.len() + 1 < self.roster.seats.len();
        self.tries += 1;
    }

    /// A member that is still voting for earlier proposals is only far, or behind a queue that a copy would lengthen.
    fn seems_lost(&self, env: &Env, seat: u8, paces: &Paces) -> bool {
        let member = self.roster.seats[usize::from(seat)].id();
        let (reached, voted_at) = paces.get(&member).copied().unwrap_or_default();
        let is_silent =
            voted_at <= self.last_sent_at || env.cx.now - voted_at >= env.cx.links.timeout(member);
        let is_wanted =
            !self.is_chosen() || self.tries + 1 >= TRIES_FOR_ALL && env.ring.dead_since(member).is_none();
        // Copies for dead members must not put off another's.
        let was_in_last =
            self.last_sent_to >> seat & 1 == 1 || !kept("a-lost-vote-is-asked-for-beside-the-dead");
        reached > if was_in_last { self.last_sent_at } else { self.sent_at } || is_silent && is_wanted
    }

    /// Takes out the seats that the others are to pass the first copy on to. The nearest quorum stays.
    fn share_out(&self, env: &Env, seats: &mut SmallVec<[u8; 8]>, paces: &Paces) -> SmallVec<[u8; 8]> {
        if self.tries > 0 || !self.is_orderer_busy || !self.is_short() {
            return SmallVec::new();
        }
        let member = |seat: &u8| env.latest(&self.roster.seats[usize::from(*seat)]);
        let is_unfit = |member: &Peer| {
            let is_silent =
                |(_, voted_at): &(Time, Time)| env.cx.now - *voted_at > env.cx.links.stranger_timeout();
            member.fitness() != Fitness::Good || paces.get(&member.id()).is_none_or(is_silent)
        };
        seats.sort_by_cached_key(|seat| {
            (is_unfit(&member(seat)), env.cx.links.least_round_trip(&member(seat)))
        });
        let direct = seats.len().div_ceil(2);
        // A member whose line has just failed then takes another's vote with its own.
        let can_share = seats.len() > majority(self.roster.seats.len())
            && !seats[..direct].iter().any(|seat| is_unfit(&member(seat)));
        seats.drain(if can_share { direct } else { seats.len() }..).collect()
    }

    /// Returns how long that should take.
    fn send_to(&mut self, env: &mut Env, seats: &[u8], passed_to: &[u8]) -> Duration {
        let (mut copies, mut copy_len, mut covered) = (0, 0, Vec::<Peer>::new());
        let mut passages = passed_to.iter().map(|seat| Box::new(Passage::ToSeat(*seat)));
        for &index in seats {
            let seat = &self.roster.seats[usize::from(index)];
            let member = env.latest(seat);
            let can_restore = self.unabridged_for >> index & 1 == 0;
            let accept = self.abridged.as_ref().filter(|_| can_restore).unwrap_or(&self.accept);
            let whole = accept.record.as_ref().filter(|_| accept.omission.is_none());
            if let (Some(record), None) = (whole, &self.parcel) {
                self.parcel = Parcel::new(env.cx, accept.id, &record.value);
            }
            let parcel = whole.and(self.parcel.as_ref());
            let len = if parcel.is_some() { 0 } else { payload_len(accept) };
            // Writes that were held, or are overdue, all come in one step, and each must see those before it.
            if env.cx.links.policy().meters_uplink && len.max(self.bundle_len) <= DATAGRAMS_LEN_MAX {
                env.cx.budget.expect(ACCEPT_LEN + len);
            }
            // A parcel's cover travels alone.
            let is_bundled = accept.is_bundled && parcel.is_none();
            let letter =
                Letter::Accept(Accept { passage: passages.next(), is_bundled, ..accept.clone() }.into());
            env.cx.send_value(
                &env.latest_contact(seat),
                if is_bundled { 0 } else { len },
                Parcel::wrap(parcel, letter),
            );
            match parcel {
                Some(_) => covered.push(member),
                None => (copies, copy_len) = (copies + 1, copy_len.max(len)),
            }
        }
        let parcel = self.parcel.as_ref().filter(|_| !covered.is_empty());
        env.cx.time_to_send(copy_len.max(self.bundle_len), copies)
            + parcel.map_or(Duration::ZERO, |parcel| parcel.spread(env.cx, &covered))
    }

    fn sent_stride(&self) -> &Stride {
        self.double_stride.as_ref().unwrap_or(&self.stride)
    }

    /// How long after this one the key's next state should go.
    fn gap(&self, env: &Env) -> Duration {
        let value_len = self.accept.record.as_ref().map_or(0, |record| record.value.len());
        let spared = if self.sent_stride().is_slight(value_len) { value_len } else { 0 };
        let len = ACCEPT_LEN + payload_len(&self.accept) - spared;
        let transfer = env.cx.budget.transfer_time(len * self.roster.seats.len());
        (transfer * UPLINK_PARTS).min(COMBINE_TIME_MAX) + env.cx.budget.wait(Class::Request)
    }

    fn is_short(&self) -> bool {
        payload_len(self.abridged.as_ref().filter(|_| self.unabridged_for == 0).unwrap_or(&self.accept))
            < 3 * OVERHEAD
    }

    /// Whether its votes take about a round trip.
    fn is_prompt(&self) -> bool {
        self.is_short() && self.bundle_len <= DATAGRAMS_LEN_MAX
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
    pub fn add(
        &mut self,
        env: &mut Env,
        claim: &Claim,
        (stride, mut accept): (Stride, Accept),
        answer: (Client, Written),
    ) {
        let (now, seq, key) = (env.cx.now, accept.order.tag, self.keys.entry(accept.id).or_default());
        if key.ballot != claim.ballot {
            *key = Key { ballot: claim.ballot, ..Key::default() };
        }
        accept.record = accept.record.map(|record| key.unchosen.extend(seq, stride.since, record));
        if let Some(record) = accept.record.as_mut().filter(|_| claim.has_sums) {
            let exhibit = Exhibit::of(accept.id, claim.ballot, record);
            record.hallmark = exhibit.map(|it| it.hallmark_by(&env.cx.config.secret)).unwrap_or_default();
        }

        let previous = key.latest.replace(seq);
        claim.enter_in_logbook(env, &accept);
        let me = env.cx.me.contact;
        match kept("a-write-is-the-tip-at-once") {
            true => member::accept(env, &me, accept.clone()),
            false => env.cx.send(&me, ToMember::Accept(accept.clone().into())),
        }
        let mut proposal = Proposal {
            len: OVERHEAD + payload_len(&accept),
            stride,
            double_stride: None,
            abridged: None,
            unabridged_for: 0,
            spared: if accept.record.as_ref().is_some_and(|it| !it.is_grave()) {
                claim.spared_seats(env)
            } else {
                0
            },
            parcel: None,
            bundle_len: answer.0.bundle_len(),
            is_orderer_busy: (self.by_seq.len() >= BUSY_PROPOSALS || accept.is_bundled)
                && env.cx.links.policy().passes_writes_on,
            accept,
            roster: claim.roster.clone(),
            votes: Votes::default(),
            answers: vec![answer],
            first_seq: seq,
            previous,
            sent_at: now,
            last_sent_at: now,
            last_sent_to: 0,
            tries: 0,
            has_met_loss: false,
            resend_at: now,
            give_up_at: now + WRITE_TIME_MAX,
        };
        if let Some(previous) = previous.filter(|_| env.cx.links.policy().paces_writes) {
            self.combine(env, previous, &mut proposal);
            let previous = proposal.previous.and_then(|seq| self.by_seq.get(&seq));
            proposal.double_stride = previous.map(|previous| previous.stride.followed_by(&proposal.stride));
        }
        proposal.resend_at = proposal.sent_at;
        if env.cx.is_due(proposal.sent_at) {
            proposal.sent_at = now;
            proposal.send(env, false, &self.paces);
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
        // Members must see every note.
        let writes_max = combined_max.min(env.cx.config.trails.notes_max);
        if previous.tries > 0 || previous.answers.len() >= writes_max {
            // One that the trail has cut short is followed the sooner, or the key would take fewer writes.
            let parts = if previous.answers.len() >= writes_max { combined_max / writes_max } else { 1 };
            next.sent_at = next.sent_at.max(previous.sent_at + previous.gap(env) / parts as u32);
        } else if let Some(previous) = self.remove(previous_seq) {
            env.cx.modes.note(Mode::CombinedWrites);
            next.len += swapped_len(&previous.accept);
            next.stride = previous.stride.followed_by(&next.stride);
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
        if salt != salt_of(&proposal.accept) {
            return None;
        }
        if env.cx.links.policy().paces_writes {
            let (reached, voted_at) = self.paces.entry(from.id()).or_default();
            (*reached, *voted_at) = (proposal.sent_at.max(*reached), env.cx.now);
        }
        // A loss would pass for a long round trip, and put off the next resend.
        if !proposal.votes.has(vote.seat) && !proposal.has_met_loss && proposal.is_prompt() {
            env.cx.note_reply(from, proposal.sent_at);
        }
        // A member that has this state gives no vote for those that led to it.
        let lacks_vote = |seq: &u64| self.by_seq.get(seq).is_some_and(|it| !it.votes.has(vote.seat));
        let earlier = |seq: &u64| self.by_seq[seq].previous.filter(lacks_vote);
        let covered: SmallVec<[u64; 4]> = std::iter::successors(Some(seq), earlier).collect();
        covered.into_iter().rev().fold(None, |chosen, seq| self.count(env, seq, vote).or(chosen))
    }

    /// Sends that member the key's latest state: by all that it may have missed, or else whole.
    pub fn handle_unrestored(
        &mut self,
        env: &mut Env,
        from: &Sender,
        seq: u64,
        was_widest: bool,
    ) -> Option<()> {
        let Proposal { accept, roster, .. } = self.by_seq.get(&seq)?;
        let (seat, key) = (roster.seat_of(from.id())?, self.keys.get_mut(&accept.id));
        let key = key.filter(|key| key.ballot == accept.order.ballot)?;
        let proposals =
            std::iter::successors(self.by_seq.get(&key.latest?), |it| self.by_seq.get(&it.previous?));
        let mut missed = proposals.skip_while(|it| it.tries == 0).take_while(|it| !it.votes.has(seat));
        let latest = missed.next()?;
        let is_mending =
            |is_whole| key.mending.get(&(seat, is_whole)).is_some_and(|until| env.cx.now < *until);
        if is_mending(true) || is_mending(was_widest) || self.by_seq[&seq].votes.has(seat) {
            return None;
        }
        let stride = missed.fold(latest.stride.clone(), |later, it| it.stride.followed_by(&later));
        let widest = (!was_widest).then(|| stride.abridge(&latest.accept, true)).flatten();
        let (latest, mut until) = (latest.accept.order.tag, env.cx.now + env.cx.links.timeout(from.id()));
        match &widest {
            Some(accept) => env.cx.send(&from.contact, ToMember::Accept(accept.clone().into())),
            None => {
                let latest = self.by_seq.get_mut(&latest)?;
                latest.unabridged_for |= 1 << seat;
                until = until + latest.send_to(env, &[seat], &[]);
            }
        }
        env.cx.modes.note(Mode::AcceptUnrestored);
        key.mending.insert((seat, widest.is_none()), until).map(drop)
    }

    fn count(&mut self, env: &Env, seq: u64, vote: Vote) -> Option<Id> {
        let proposal = self.by_seq.get_mut(&seq)?;
        proposal.votes.add(vote);
        let (votes, size) = (proposal.votes, proposal.roster.size());
        let chosen = (!proposal.is_chosen() && votes.is_quorum(size)).then_some(proposal.accept.id);
        if let Some(id) = chosen {
            if proposal.is_prompt() {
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
        let is_sent = |write: &&Proposal| write.abridged.is_some();
        let overtaken: FxHashSet<u64> =
            self.by_seq.values().filter(is_sent).filter_map(|write| write.previous).collect();
        for (seq, write) in &mut self.by_seq {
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
                    votes: write.votes,
                    is_chosen: write.is_chosen(),
                    is_given_up,
                });
            }
            if !is_given_up
                && (write.tries == 0 || env.cx.has_room_or_defers(Class::Write, &mut write.resend_at))
            {
                write.send(env, overtaken.contains(seq), &self.paces);
            }
        }
        self.end(|write| now >= write.give_up_at, |_| Outcome::Lost);
        self.paces.retain(|_, (_, voted_at)| now - *voted_at < WRITE_TIME_MAX);
        let time_max = OVERDUE_MIN.max(self.usual_time * 3 / 2);
        self.backlogs.clear();
        if env.cx.links.policy().paces_writes {
            for write in self.by_seq.values().filter(|write| !write.is_chosen() && write.is_prompt()) {
                let backlog =
                    self.backlogs.entry((write.roster.nonce, write.accept.order.ballot)).or_default();
                backlog.len += 1;
                // A member that tells of its slow disk is not cut off.
                let lag = || write.roster.seats.iter().map(|seat| env.lag_of(seat)).max().unwrap_or_default();
                let is_late = |age| age > time_max && age > lag().min(EXCUSED_LAG_MAX);
                backlog.overdue += usize::from(write.tries > 1 && is_late(now - write.sent_at));
            }
        }
        troubles
    }

    /// Whether many of a claim's writes are overdue, so that more would only end in doubt. Its quorum may be cut off,
    /// which says nothing of another claim's.
    pub fn is_stalled(&self, claim: &Claim) -> bool {
        let backlog = self.backlogs.get(&(claim.roster.nonce, claim.ballot));
        backlog.is_some_and(|backlog| {
            backlog.overdue >= STALLED_WRITES_MIN && 4 * backlog.overdue >= backlog.len
        })
    }
}
