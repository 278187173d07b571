//! Bringing each member into step: compare digests, narrow down what differs, and send it at a capped rate.
//!
//! Digests narrow a difference down to a few buckets, and a sketch to its keys. Those are written again, and the next
//! digest matches. A hollow member first pulls what it can from all the others.
//!
//! Nothing here is kept on disk. After an interruption, the parts already sent match by digest.

pub mod state;

use std::time::Duration;

use self::state::{Flight, Means, Pulling, Step, Sweeps, Terms};
use super::parts::reading_time;
use super::phase::state::Phase;
use super::{Claim, Follower};
use crate::context::links::backoff;
use crate::replica::disk::Chore;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Votes;
use crate::rules::echo::print_of;
use crate::types::{Id, Intake, Record, Sender, Span, Time, codec, kept, ms, secs};
use crate::wire::{Accept, Contents, Reply, SHORT_MESSAGE_LEN, Sweep, SweepEcho, ToMember};

/// How long records may take to arrive, behind others on a slow uplink.
const RECORDS_TIMEOUT: Duration = secs(5);
const LISTING_TIMEOUT: Duration = secs(1);
/// What surely fits one datagram. In several, a digest might overtake the writes that it follows.
const SHORT_LEN: usize = 1_100;
/// Sweeps run on so long after a page was asked for, to have the next one ready.
const LISTING_LEAD: Duration = secs(2);
const PASS_AFTER_WRITE: Duration = secs(5);
/// A repair leaves many floors. The next pass makes them one again.
const PASS_AFTER_REPAIR: Duration = secs(1);
const PASS_WHEN_IDLE: Duration = secs(300);

impl Follower {
    /// A spent member would only drop what its reserve can't take.
    fn lacks_room(&self, env: &Env) -> bool {
        self.peer.intake == Intake::Spent
            && self.sweeps.sent_len as u64 > 2 * env.cx.config.tuning.spent_reserve
    }

    /// Returns how long the answer may take.
    fn send(&mut self, env: &mut Env, messages: Vec<ToMember>, means: &Means, is_urgent: bool) -> Duration {
        let to = self.peer.contact;
        if let [ToMember::Sweep(sweep)] = &messages[..]
            && env.cx.is_me(&self.peer)
        {
            // At once, before a later write changes the digest.
            member::sweep(env, &to, sweep.clone());
            return RECORDS_TIMEOUT;
        }
        let len = codec::encoded_len(&messages);
        // A seal makes a sweep ten times as long, and says nothing of how much the member lacks.
        let seals = messages
            .iter()
            .filter_map(|it| if let ToMember::Sweep(it) = it { it.seal.as_ref() } else { None });
        let records_len = len - seals.map(codec::encoded_len).sum::<usize>();
        let (is_digest, was_long) = (matches!(means, Means::Digest | Means::Recheck), self.sweeps.is_long());
        self.sweeps.sent_len += if is_digest { SHORT_MESSAGE_LEN } else { records_len };
        let mut timeout = backoff(env.cx.links.timeout(to.id()) + ms(25), self.sweeps.timeouts);
        if !is_digest {
            match env.cx.now < self.sweeps.listed_until {
                true => env.pacer.listed = env.pacer.listed.charged(env, records_len, false),
                false => env.pacer.charge(env.cx, records_len),
            }
            timeout = 2 * timeout + env.cx.budget.transfer_time(len);
        }
        if !is_urgent && *means == Means::Copy
            || len > SHORT_LEN && self.sweeps.is_long() && (was_long || !is_urgent)
        {
            messages.into_iter().for_each(|message| env.cx.send_bulk(&to, message));
            return timeout + RECORDS_TIMEOUT;
        }
        env.cx.budget.expect(len);
        messages.into_iter().for_each(|message| env.cx.send(&to, message));
        // A long listing comes back behind the member's copies.
        if *means == Means::Sketch && was_long { timeout + LISTING_TIMEOUT } else { timeout }
    }
}

impl Claim {
    /// For a write that left a tombstone, or that some member may lack. Others are not worth a sync at every member.
    pub fn owe_pass(&mut self, written_at: Time) {
        self.pass_at = self.pass_at.min(written_at + PASS_AFTER_WRITE);
    }

    /// After a region's loss the dead miss every write, and that is no reason to sweep the living.
    pub fn note_missed_write(&mut self, env: &Env, votes: Votes, written_at: Time) {
        for (_, follower) in (0..).zip(&mut self.followers).filter(|(seat, _)| !votes.has(*seat)) {
            if !follower.is_one_of_many_dead(env) {
                return self.owe_pass(written_at);
            }
            follower.sweeps = Sweeps::of(self.span);
        }
    }

    /// Sweeps the whole span at every member that is not busy with an earlier pass.
    ///
    /// The orderer's own disk comes second. Put back with its memory and unheard, it would otherwise stamp every key
    /// above the writes that it forgot.
    fn begin_pass(&mut self, env: &Env, tag: u64) {
        self.pass_at = Time::NEVER;
        let has_peer = self.followers.iter().any(|it| it.in_step && !env.cx.is_me(&it.peer));
        for follower in self.followers.iter_mut().filter(|follower| follower.sweeps.is_done()) {
            if has_peer && env.cx.is_me(&follower.peer) && kept("an-orderer-sweeps-itself-second") {
                follower.sweeps.held_back = Some(tag);
            } else {
                follower.sweeps = Sweeps::of(self.span);
            }
        }
    }

    /// Every write since the pass began has a higher stamp, and stays. So the digest may be the present one.
    fn sweep_own_disk(&mut self, env: &mut Env, answered: u64) {
        let (me, span) = (env.cx.me.contact, self.span);
        let own = self.follower_mut(me.id());
        let Some(tag) = own.and_then(|own| own.sweeps.held_back.take_if(|tag| *tag <= answered)) else {
            return;
        };
        let Some(summary) = env.disk.summary(span) else { return self.owe_pass(env.cx.now) };
        let (order, contents) = (self.order(span, tag), Contents::Digest(summary));
        member::sweep(
            env,
            &me,
            Sweep {
                order,
                contents,
                seal: None,
                unproven: None,
                ticks: self.ticks_for_sweep(),
                leg: None,
                print: None,
            },
        );
    }

    /// Keeps a member pulling, and returns whether its sweeps must wait for that.
    fn awaits_pull(&mut self, env: &mut Env, index: usize) -> bool {
        if self.followers[index].sweeps.pulling != Pulling::UnderWay {
            return false;
        }
        let is_pulling =
            |other: &&Follower| other.sweeps.pulling == Pulling::UnderWay && !other.is_silent(env);
        let ahead = self.followers[..index].iter().filter(is_pulling).count();
        let (peer, priority) = (self.followers[index].peer.clone(), self.repair_priority(env, ahead));
        let is_done = self.fill(env, &peer, priority).is_some_and(|progress| progress.is_done);
        if is_done {
            self.followers[index].sweeps.pulling = Pulling::Over;
            self.fills.forget(peer.id());
        }
        !is_done && env.cx.now >= self.followers[index].sweeps.listed_until
    }

    /// Rule 12: as much of the start of a span as a page may show. Where the quorum needs a member that is being copied
    /// to, that is what it has been swept with, so its sweeps go ahead of the listing.
    pub fn listable_part(&mut self, now: Time, span: Span) -> Option<Span> {
        if self.has_chosen_copy() {
            return span.overlap(self.span);
        }
        let reach = |it: &Follower| match it.in_step {
            true => Some(self.span.last),
            false => it.sweeps.swept.get(&span.first).map(|part| *part.end()),
        };
        let is_chosen = |last: &Id| self.has_written(self.votes_of(|it| reach(it) >= Some(*last)));
        let last = self.followers.iter().filter_map(reach).filter(is_chosen).max();
        for follower in self.followers.iter_mut().filter(|follower| !follower.in_step) {
            follower.sweeps.skip_to(span.first);
            follower.sweeps.listed_until = now + LISTING_LEAD;
        }
        Some(Span::new(span.first, last?.min(span.last)))
    }

    /// A write would void a seal that this orderer has found.
    fn may_rewrite(&self) -> bool {
        !matches!(&self.phase, Phase::Sealing(seal) if seal.drawn_at.is_none())
    }

    fn messages_for(
        &self,
        env: &mut Env,
        span: Span,
        step: Step,
        tags: (u64, u64),
        print: u64,
    ) -> Vec<ToMember> {
        let order = self.order(span, tags.1);
        let (writes, contents) = match step {
            Step::Sweep { writes, contents } => (writes, contents),
            Step::Ask(names) => {
                let (nonce, sketch) = (self.roster.nonce, Some(names.sketch(order.tag)));
                let in_full = self.has_sums;
                return vec![ToMember::Survey { order, nonce, list: true, borrows: false, sketch, in_full }];
            }
        };
        let full = if let Contents::Records { full, .. } = &contents { &full[..] } else { &[] };
        let records = writes.iter().flat_map(|(_, record)| record).chain(full);
        env.cx.counters.copied_bytes_sent += records.map(Record::len).sum::<usize>() as u64;
        let (seal, unproven) = (self.sealed_into().cloned(), self.unproven());
        let leg = Some(env.logbooks.own(&self.roster, self.ballot).standstill());
        let accept = |(id, tip)| {
            ToMember::Accept(Accept { leg, ..Accept::new(self.order(self.span, tags.0), id, tip) }.into())
        };
        let (ticks, print) = (self.ticks_for_sweep(), Some(print));
        let sweep = ToMember::Sweep(Sweep { order, contents, seal, unproven, ticks, leg, print });
        writes.into_iter().map(accept).chain([sweep]).collect()
    }

    pub fn pursue_sweeps(&mut self, env: &mut Env) {
        let write_tag = env.cx.next_serial();
        // No write comes between these sweeps, so they share a stamp, and members' floors come out equal.
        let tag = env.cx.next_serial();
        if self.pass_at <= env.cx.now && self.sealed_into().is_none() {
            self.begin_pass(env, tag);
        }
        self.pass_at = self.pass_at.min(env.cx.now + PASS_WHEN_IDLE);
        let (mut owed, spared) = (Vec::new(), if self.takes_requests() { self.spared_seats(env) } else { 0 });
        for index in 0..self.followers.len() {
            let follower = &self.followers[index];
            let is_spared = spared >> index & 1 == 1 && follower.in_step || follower.is_one_of_many_dead(env);
            if !is_spared && !self.awaits_pull(env, index) && !self.followers[index].lacks_room(env) {
                let lag = env.lag_of(&self.followers[index].peer);
                self.followers[index].sweeps.requeue_overdue(env, lag);
                owed.extend((!self.followers[index].sweeps.owed.is_empty()).then_some(index));
            }
        }
        owed.into_iter().for_each(|index| self.send_sweeps(env, index, (write_tag, tag)));
    }

    fn send_sweeps(&mut self, env: &mut Env, index: usize, (write_tag, tag): (u64, u64)) {
        let may_stay_unhashed = self.may_leave_unhashed(env, &self.followers[index].peer);
        let Follower { peer, in_step, sweeps, .. } = &mut self.followers[index];
        let is_fresh = self.roster.vote_of(peer).is_some_and(|vote| vote.fresh);
        // A run that has restarted would ask for a hash.
        sweeps.is_by_hash |=
            !*in_step && !is_fresh && !env.cx.is_me(peer) && self.has_sums && !may_stay_unhashed;
        let Follower { in_step, sweeps, .. } = &self.followers[index];
        // Requests wait on a seal, so only it may outrun the cap, and only to members that lack little.
        let is_urgent = self.sealed_into().is_some() && *in_step && !sweeps.is_long();
        let (chore, unhashed) = (Chore::Asking(self.span.first), &self.catch_up.unhashed.clone());
        let terms = Terms { chore, is_urgent, may_stay_unhashed, unhashed };
        while let Some((span, summary, means, step)) = self.followers[index].sweeps.next(env, terms) {
            let ticks = (self.ticker.ticks.now(), self.ticks_for_sweep());
            let print = print_of(self.order(span, tag), summary, self.sealed_into(), ticks);
            let is_hashed = matches!(step, Step::Sweep { contents: Contents::Hash(..), .. });
            let reading =
                if is_hashed || means == Means::Sketch { reading_time(env, summary) } else { Duration::ZERO };
            let messages = self.messages_for(env, span, step, (write_tag, tag), print);
            let follower = &mut self.followers[index];
            let timeout = follower.send(env, messages, &means, is_urgent) + reading;
            let resend_at = env.cx.wake_after(timeout);
            follower.sweeps.in_flight.push(Flight { span, means, is_hashed, tag, print, timeout, resend_at });
        }
    }

    /// Whether an answer is to a sweep that is in flight, and not to a forgotten one with the same tag.
    pub fn awaits(&self, from: &Sender, (at, tag): (Id, u64), echo: SweepEcho) -> bool {
        let own = self.followers.iter().filter(|follower| follower.peer.id() == from.id());
        let mut flights = own.flat_map(|follower| &follower.sweeps.in_flight);
        flights.any(|flight| (flight.span.first, flight.tag) == (at, tag) && echo.answers(flight.print))
    }

    pub fn handle_swept(&mut self, env: &mut Env, from: &Sender, (at, tag): (Id, u64), mut reply: Reply) {
        let may_rewrite = self.may_rewrite();
        let is_put_off = self.is_copy_put_off(from.id());
        let unhashed = &self.catch_up.unhashed;
        let Some(follower) = self.followers.iter_mut().find(|it| it.peer.id() == from.id()) else { return };
        if follower.peer.boot != from.boot {
            return self.beat.hasten(env);
        }
        let sweeps = &mut follower.sweeps;
        let Some(Flight { span, means, .. }) = sweeps.land((at, tag), env.cx.now) else { return };
        follower.is_blank |= reply.vote_mut().is_some_and(|vote| vote.blank);
        sweeps.timeouts = 0;
        sweeps.needed_repair |= !matches!(reply, Reply::Swept(..) | Reply::Unhashed);
        if matches!(reply, Reply::Swept(..)) && !follower.in_step && !sweeps.is_unhashed {
            sweeps.swept.insert(span.range());
        }
        match reply {
            Reply::Differs(_) | Reply::Unhashed if unhashed.overlaps(&span.range()) => {
                sweeps.owe_hashed_parts_apart(span, unhashed)
            }
            Reply::Differs(theirs) => {
                let (own, records_max) =
                    (env.disk.rough_summary(span), env.cx.config.tuning.bucket_records_max);
                let buckets = own.buckets(records_max).max(theirs.buckets(records_max));
                let sketches = own.sketches(records_max).max(theirs.sketches(records_max));
                // It would have to read all that it has there.
                let is_heavier = theirs.sketches(records_max) > own.sketches(records_max).max(1);
                let may_pull = !follower.in_step && unhashed.is_empty() && !env.cx.is_me(&follower.peer);
                if may_pull && (buckets > 1 || is_put_off) && sweeps.pulling == Pulling::NotYet {
                    sweeps.pulling = Pulling::UnderWay;
                    sweeps.owed.push_front((span, Means::Digest));
                } else if matches!(means, Means::Rewrite(_)) && sweeps.is_long() {
                    sweeps.owed.push_front((span, Means::Recheck));
                } else if theirs.count <= own.count / 8 && own.count > 0 && !is_heavier {
                    sweeps.owed.push_front((span, Means::Copy));
                } else if buckets <= 1 || span.first == span.last {
                    sweeps.owed.push_front((span, Means::Names(Vec::new())));
                } else if !may_rewrite || means != Means::Digest {
                    sweeps.owe_parts(span, buckets, &Means::Digest);
                } else if sketches > 1 {
                    sweeps.owe_parts(span, sketches, &Means::Digest);
                } else {
                    sweeps.owed.push_front((span, Means::Sketch));
                }
            }
            Reply::Unhashed => {
                let sketches = env.disk.rough_summary(span).sketches(env.cx.config.tuning.bucket_records_max);
                if std::mem::replace(&mut sweeps.is_by_hash, true) || sketches > 1 {
                    sweeps.needed_repair = true;
                    sweeps.owe_parts(span, sketches, &Means::Digest);
                } else {
                    sweeps.owed.push_front((span, Means::Digest));
                }
            }
            // The digest had overtaken writes. With none to send, it need not wait for the upload cap.
            Reply::Surveyed(theirs)
                if !sweeps.is_by_hash
                    && env.disk.summary(span) == Some(theirs.summary)
                    && kept("an-empty-repair-waits-for-no-cap") =>
            {
                sweeps.owed.push_front((span, Means::Recheck))
            }
            Reply::Surveyed(theirs) => sweeps.owed.push_front((span, Means::Rewrite(theirs.into()))),
            // Lacking twice, the member is chasing writes; sending everything ends that.
            Reply::Lacks(_) if means != Means::Names(Vec::new()) => {
                sweeps.owed.push_front((span, Means::Copy))
            }
            Reply::Lacks(ids) => sweeps.owed.push_front((span, Means::Names(ids))),
            _ if sweeps.is_done() && !sweeps.is_unhashed => {
                follower.in_step = true;
                if follower.sweeps.needed_repair {
                    self.pass_at = self.pass_at.min(env.cx.now + PASS_AFTER_REPAIR);
                }
            }
            _ => {}
        }
        self.sweep_own_disk(env, tag);
    }
}

#[test]
fn a_seal_does_not_count_toward_the_upload_cap() {
    use crate::replica::env::Bench;
    use crate::types::{Roster, RosterInfo, test_peer};

    let backlog = |is_sealing: bool| {
        let mut bench = Bench::new();
        bench.cx.config.copy_rate = Some(4_000);
        let roster = Roster::new(RosterInfo::first((1..=7).map(|key| test_peer(key, "a")).collect()));
        let env = &mut bench.env();
        let holding = crate::rules::Holding::new(roster.clone(), false);
        env.disk.slots.set(Span::ALL, crate::rules::Slot::Held(holding));
        let mut claim = Claim::inaugurate(env, Span::ALL, roster.clone());
        if is_sealing {
            claim.enter(Phase::Sealing(super::phase::state::Seal::drawn(roster, env.cx.now)));
        }
        let contents = Contents::Records { named: Vec::new(), full: Vec::new() };
        let messages =
            claim.messages_for(env, Span::ALL, Step::Sweep { writes: Vec::new(), contents }, (1, 2), 0);
        claim.followers[1].send(env, messages, &Means::Names(Vec::new()), false);
        env.pacer.backlog(env.cx)
    };
    assert!(backlog(true) <= backlog(false));
    assert!(!backlog(true).is_zero());
}
