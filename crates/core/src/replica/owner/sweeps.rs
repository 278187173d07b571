//! Bringing each member into step: compare digests, narrow down what differs, and send it at a capped rate.
//!
//! A member that differs is first told to pull what it can from all the others, and is swept once it has. So a
//! sweep carries records only for small repairs.
//!
//! Nothing here is kept on disk. After an interruption, the parts already sent match by digest.

use std::time::Duration;

use super::claim::{Claim, Follower};
use super::state::sweeps::{Flight, Means, Pulling, Sweeps};
use crate::context::links::backoff;
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Id, Record, Sender, Time, kept, ms, secs};
use crate::wire::{Contents, Reply, Sweep, ToMember};

/// How long records may take to arrive, behind others on a slow uplink.
const RECORDS_TIMEOUT: Duration = secs(5);
const PASS_AFTER_WRITE: Duration = secs(5);
/// A repair leaves many floors. The next pass makes them one again.
const PASS_AFTER_REPAIR: Duration = secs(1);
const PASS_WHEN_IDLE: Duration = secs(300);

impl Claim {
    /// For a write that left a tombstone, or that some member may lack. Others are not worth a sync at every member.
    pub fn owe_pass(&mut self, written_at: Time) {
        self.pass_at = self.pass_at.min(written_at + PASS_AFTER_WRITE);
    }

    /// Sweeps the whole span at every member that is not busy with an earlier pass.
    ///
    /// The owner's own disk comes second. Put back with its memory and unheard, it would otherwise stamp every key
    /// above the writes that it forgot.
    fn begin_pass(&mut self, env: &Env, tag: u64) {
        self.pass_at = Time::NEVER;
        let has_peer = self.followers.iter().any(|it| it.in_step && !env.cx.is_me(&it.peer));
        for follower in self.followers.iter_mut().filter(|follower| follower.sweeps.is_done()) {
            if has_peer && env.cx.is_me(&follower.peer) && kept("an-owner-sweeps-itself-second") {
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
        member::sweep(env, &me, Sweep { order, contents, seal: None, mark: None, doubt: None });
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
        !is_done
    }

    /// Members that return must finish any seal that they find. So a recovery that may lose writes seals only its
    /// survivors, and its agent last. If one of the others goes off, the agent is as it was.
    fn is_spared(&self, env: &Env, index: usize) -> bool {
        let is_survivor = |index: usize| self.electorate.reads_from_seat(index as u8);
        let is_awaited =
            |(other, it): (usize, &Follower)| other != index && is_survivor(other) && !it.sweeps.is_done();
        let is_agent = env.cx.is_me(&self.followers[index].peer) && kept("an-agent-is-sealed-last");
        self.electorate.may_lose_writes()
            && (!is_survivor(index) && kept("a-recovery-seals-only-survivors")
                || is_agent && self.followers.iter().enumerate().any(is_awaited))
    }

    pub fn pursue_sweeps(&mut self, env: &mut Env) {
        // No write comes between these sweeps, so they share a stamp, and members' floors come out equal.
        let tag = env.cx.next_serial();
        if self.pass_at <= env.cx.now && self.sealed_into().is_none() {
            self.begin_pass(env, tag);
        }
        self.pass_at = self.pass_at.min(env.cx.now + PASS_WHEN_IDLE);
        let seal = self.sealed_into().cloned();
        // Requests wait on a seal, so only it may outrun the cap, and only to members that were in step.
        for index in 0..self.followers.len() {
            if self.is_spared(env, index) || self.awaits_pull(env, index) {
                continue;
            }
            let is_urgent = seal.is_some() && self.followers[index].in_step;
            self.followers[index].sweeps.requeue_overdue(env);
            while let Some((span, means, contents)) = self.followers[index].sweeps.next(env, is_urgent) {
                let (mark, doubt) = (Some(self.mark(env)), self.doubt_about(self.followers[index].peer.id()));
                let sweep = Sweep { order: self.order(span, tag), contents, seal: seal.clone(), mark, doubt };
                let follower = &mut self.followers[index];
                let to = follower.peer.contact;
                let mut timeout = backoff(env.cx.links.timeout(to.id()) + ms(25), follower.sweeps.timeouts);
                if env.cx.is_me(&follower.peer) {
                    // At once, before a later write changes the digest.
                    member::sweep(env, &to, sweep);
                    timeout = RECORDS_TIMEOUT;
                } else if let Contents::Records { full, .. } = &sweep.contents {
                    env.cx.counters.copied_bytes_sent += full.iter().map(Record::len).sum::<usize>() as u64;
                    env.pacer.charge(env.cx, crate::types::codec::encoded_len(&sweep));
                    if means == Means::Copy && !is_urgent {
                        timeout += RECORDS_TIMEOUT;
                        env.cx.send_bulk(&to, ToMember::Sweep(sweep));
                    } else {
                        timeout =
                            2 * timeout + env.cx.budget.transfer_time(full.iter().map(Record::len).sum());
                        env.cx.send(&to, ToMember::Sweep(sweep));
                    }
                } else {
                    env.cx.send(&to, ToMember::Sweep(sweep));
                }
                follower.sweeps.in_flight.push(Flight {
                    span,
                    means,
                    tag,
                    resend_at: env.cx.wake_after(timeout),
                });
            }
        }
    }

    pub fn handle_swept(&mut self, env: &mut Env, from: &Sender, (at, tag): (Id, u64), reply: Reply) {
        let has_source = !self.electorate.may_lose_writes() || self.is_full_agent(env);
        let Some(follower) = self.follower_mut(from.id()) else { return };
        if follower.peer.boot != from.boot {
            return self.beat.hasten(env);
        }
        let sweeps = &mut follower.sweeps;
        let is_answered = |flight: &mut Flight| (flight.span.first, flight.tag) == (at, tag);
        let Some(Flight { span, means, .. }) = sweeps.in_flight.extract_if(.., is_answered).next() else {
            return;
        };
        follower.is_blank |= reply.vote().is_some_and(|vote| vote.blank);
        sweeps.timeouts = 0;
        sweeps.needed_repair |= !matches!(reply, Reply::Swept(_));
        match reply {
            Reply::Differs(theirs) => {
                let (own, records_max) =
                    (env.disk.rough_summary(span), env.cx.config.tuning.bucket_records_max);
                let buckets = own.buckets(records_max).max(theirs.buckets(records_max));
                let may_pull = has_source && !follower.in_step && !env.cx.is_me(&follower.peer);
                if may_pull && buckets > 1 && sweeps.pulling == Pulling::NotYet {
                    sweeps.pulling = Pulling::UnderWay;
                    sweeps.owed.push_front((span, Means::Digest));
                } else if theirs.count <= own.count / 8 && own.count > 0 {
                    sweeps.owed.push_front((span, Means::Copy));
                } else if buckets > 1 && span.first < span.last {
                    sweeps.owe_parts(span, buckets, &Means::Digest);
                } else {
                    sweeps.owed.push_front((span, Means::Names(Vec::new())));
                }
            }
            // Lacking twice, the member is chasing writes; sending everything ends that.
            Reply::Lacks(_) if means != Means::Names(Vec::new()) => {
                sweeps.owed.push_front((span, Means::Copy))
            }
            Reply::Lacks(ids) => sweeps.owed.push_front((span, Means::Names(ids))),
            _ if sweeps.is_done() => {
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
