//! Finding out from peers that this node has been put back in time.
//!
//! Quorums survive one old disk that nothing gives away. This gives most of them away. Nodes that share a roster
//! add a *pulse* to packets that they exchange anyway: how far the sender's disk and clock have come, and how far
//! it remembers the receiver's to have. A node that hears of its own future has an old disk, and votes blank; or
//! it was restored with its memory, and must become a new run first.

mod fellow;
mod former;

use std::time::Duration;

use rustc_hash::FxHashMap;

use self::fellow::{Farthest, Fellow, run_of};
use self::former::FormerFellows;
use crate::context::Context;
use crate::context::pace::RealTime;
use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::types::{Contact, Event, Id, Notice, Sender, Span, Stop, Time, kept, majority, ms, secs};
use crate::wire::{Message, Pulse, Reading, Recollection};

/// How often a pulse joins a packet, when the disk has moved on and when it hasn't.
const PULSE_INTERVAL_BUSY: Duration = secs(3);
const PULSE_INTERVAL_IDLE: Duration = secs(15);
const FOLLOW_INTERVAL: Duration = secs(1);
const SAVE_INTERVAL: Duration = secs(2);
/// A clock that is further behind what a peer expects has lost time.
const LAG_MAX_S: u32 = 3;
/// Peers that are down, or of an earlier version, never answer.
const INQUIRY_TIME_MAX: Duration = secs(1);
const INQUIRY_RESEND: Duration = ms(250);
/// With this many answers, one peer whose own clock has jumped is outvoted.
const ANSWERS_MIN: usize = 3;
/// It takes this many to vouch for a node whose wall clock has leapt, as one peer's own clock may have stood still.
const VOUCHERS_MIN: usize = 2;
/// By then a node that is seated again everywhere has heard of every live roster that names an earlier run of it.
const HEALED_AFTER: Duration = secs(600);
const DEFERRED_MAX: usize = 256;

pub(super) struct Rollback {
    fellows: FxHashMap<Id, Fellow>,
    former: FormerFellows,
    started: RealTime,
    inquiry: Option<Inquiry>,
    /// The last inquiry's accusers, and until when they can't start another. Its own questions draw their word again.
    outvoted: (Vec<Id>, Time),
    /// Whether `fellows` has news for the disk, and when it may next be written.
    has_news: bool,
    save_at: Time,
    follow_at: Time,
}

/// The node asks its fellows what they remember of it, and votes on nothing meanwhile.
struct Inquiry {
    answered: Vec<Id>,
    /// Those that find this node's clock behind.
    accusers: Vec<Id>,
    /// Set if the node's own wall clock has leapt. Only answers that repeat it count, and they must show that their
    /// senders' clocks are where this node's memory puts them.
    leap_nonce: Option<u32>,
    /// Each with when it arrived.
    deferred: Vec<(Sender, Message, RealTime)>,
    ask_at: Time,
    end_at: Time,
}

impl Inquiry {
    fn new(now: Time) -> Inquiry {
        let (answered, accusers, deferred) = Default::default();
        Inquiry {
            answered,
            accusers,
            leap_nonce: None,
            deferred,
            ask_at: now,
            end_at: now + INQUIRY_TIME_MAX,
        }
    }

    fn has_heard_enough(&self, env: &Env, fellows: usize) -> bool {
        if self.leap_nonce.is_some() {
            return self.answered.len() >= VOUCHERS_MIN;
        }
        let has_majority = env.disk.slots.held(Span::ALL).all(|(_, holding)| {
            let seats = holding.roster.seats.iter();
            let answered = seats.filter(|seat| env.cx.is_me(seat) || self.answered.contains(&seat.id()));
            holding.superseded.is_some() || answered.count() >= majority(holding.roster.seats.len())
        });
        has_majority && (self.accusers.is_empty() || self.answered.len() >= ANSWERS_MIN.min(fellows))
    }
}

impl super::Replica {
    /// The nonce comes from the wall clock, since the node's random numbers went back with its memory.
    pub fn doubt_clock(&mut self, cx: &Context) {
        let inquiry = self.rollback.inquiry.get_or_insert_with(|| Inquiry::new(cx.now));
        inquiry.leap_nonce = Some(cx.mark().0 as u32);
        inquiry.answered.clear();
    }

    /// Whether the node may have been put back, and so must exchange nothing but pulses.
    pub fn doubts_clock(&self) -> bool {
        self.rollback.doubts_clock()
    }
}

fn is_behind(reading: Reading, least: Reading) -> bool {
    least.seconds > reading.seconds.saturating_add(LAG_MAX_S)
}

fn has_restarted(env: &Env) -> bool {
    (env.disk.slots.held(Span::ALL))
        .any(|(_, holding)| holding.vote(&env.cx.me).is_some_and(|vote| !vote.fresh))
}

impl Rollback {
    pub fn new(env: &mut Env) -> Rollback {
        let saved: Vec<(Id, Farthest)> = env.disk.meta(Meta::Fellows).unwrap_or_default();
        let mut rollback = Rollback {
            fellows: saved.into_iter().map(|(id, farthest)| (id, Fellow::remembered(farthest))).collect(),
            former: FormerFellows::load(env.disk),
            started: env.cx.pace.real_now(),
            inquiry: has_restarted(env).then(|| Inquiry::new(env.cx.now)),
            outvoted: Default::default(),
            has_news: false,
            save_at: env.cx.now,
            follow_at: env.cx.now,
        };
        rollback.follow_rosters(env);
        rollback
    }

    pub fn follow_rosters(&mut self, env: &mut Env) {
        if env.cx.now < self.follow_at {
            return;
        }
        self.follow_at = env.cx.now + FOLLOW_INTERVAL;
        let mut known = std::mem::take(&mut self.fellows);
        let seats = env.disk.slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
        for seat in seats.filter(|seat| !env.cx.is_me(seat)) {
            let recall =
                || known.remove(&seat.id()).or_else(|| self.former.get(seat.id())).unwrap_or_default();
            self.fellows.entry(seat.id()).or_insert_with(recall);
        }
        self.former.keep(known);
        // This disk may be old, and have lost a fence. It must not count as intact beside the next old one.
        if env.cx.pace.real_now() - self.started > HEALED_AFTER && !has_restarted(env) {
            env.disk.forget_earlier_runs();
        }
    }

    fn recollection(&self, of: Id, now: RealTime) -> Option<Recollection> {
        match self.fellows.get(&of) {
            Some(fellow) => fellow.recollection(now),
            None => self.former.get(of)?.recollection(now),
        }
    }

    fn reading(&self, env: &Env) -> Reading {
        let seconds = (env.cx.pace.real_now() - self.started).as_secs() as u32;
        Reading { progress: env.disk.history.progress(), seconds }
    }

    fn pulse(&self, env: &Env, to: Id, is_question: bool, nonce: Option<u32>) -> Message {
        let yours = self.recollection(to, env.cx.pace.real_now());
        Message::Pulse(Pulse { mine: self.reading(env), yours, is_question, nonce })
    }

    /// Puts pulses at the head of packets that are about to leave, so that they are read before any request.
    /// After a long silence every packet has one, as the first may be lost or overtaken.
    pub fn add_pulses(&mut self, env: &mut Env) {
        if self.doubts_clock() {
            return env.cx.outbox.retain(|_, messages| {
                messages.retain(|message| matches!(message, Message::Pulse(_)));
                !messages.is_empty()
            });
        }
        let (now, progress) = (env.cx.pace.real_now(), env.disk.history.progress());
        let is_due = |fellow: &Fellow| {
            fellow.is_unheard_for(PULSE_INTERVAL_IDLE + PULSE_INTERVAL_BUSY, now)
                && kept("pulses-repeat-after-silence")
                || fellow.told.is_none_or(|(at, told)| {
                    now - at >= if told == progress { PULSE_INTERVAL_IDLE } else { PULSE_INTERVAL_BUSY }
                })
        };
        let packets = env.cx.outbox.keys().filter(|(_, is_bulk)| !is_bulk).map(|(to, _)| *to);
        let due: Vec<Contact> = packets.filter(|to| self.fellows.get(&to.id()).is_some_and(is_due)).collect();
        for to in due {
            // A new fellow's first pulse may have come before the roster did.
            let is_question = self.fellows.get(&to.id()).is_some_and(|fellow| !fellow.has_clock());
            let pulse = self.pulse(env, to.id(), is_question, None);
            env.cx.outbox.entry((to, false)).or_default().insert(0, pulse);
            self.fellows.entry(to.id()).or_default().told = Some((now, progress));
        }
    }

    pub fn handle_pulse(&mut self, env: &mut Env, from: &Sender, pulse: Pulse) {
        let now = env.cx.pace.real_now();
        let expected = self.fellows.get(&from.id()).and_then(|fellow| fellow.recollection(now));
        let seems_put_back = expected.is_some_and(|Recollection { run, least }| {
            least.progress.is_beyond(pulse.mine.progress)
                || run == run_of(from.boot) && is_behind(pulse.mine, least)
        });
        // Two nodes that each seem put back to the other must not answer each other's answers for ever.
        let may_answer = self
            .fellows
            .get(&from.id())
            .and_then(|fellow| fellow.told)
            .is_none_or(|(at, _)| now - at >= INQUIRY_RESEND);
        let is_answered = pulse.is_question || seems_put_back && may_answer;
        if is_answered {
            env.cx.send(
                &from.contact,
                self.pulse(env, from.id(), false, pulse.nonce.filter(|_| pulse.is_question)),
            );
        }
        let Some(fellow) = self.fellows.get_mut(&from.id()) else {
            // An old disk may not know of the rosters that it went on to share.
            let of_past_run = pulse.yours.filter(|recollection| recollection.run != run_of(env.cx.me.boot));
            return of_past_run.into_iter().for_each(|recollection| self.compare(env, from, recollection));
        };
        if let Some(inquiry) = self.inquiry.as_mut().filter(|inquiry| inquiry.leap_nonce.is_some()) {
            // What this node remembers is the evidence, so it notes nothing new.
            let is_answer = !pulse.is_question && pulse.nonce == inquiry.leap_nonce;
            match fellow.lead(from.boot, pulse.mine, now) {
                Some(lead) if lead > LAG_MAX_S.into() => return self.end_run(env),
                Some(lead)
                    if is_answer && -lead <= LAG_MAX_S.into() && !inquiry.answered.contains(&from.id()) =>
                {
                    inquiry.answered.push(from.id())
                }
                _ => {}
            }
            return pulse.yours.into_iter().for_each(|recollection| self.compare(env, from, recollection));
        }
        fellow.note(from.boot, pulse.mine, now);
        if is_answered {
            fellow.told = Some((now, env.disk.history.progress()));
        }
        self.has_news = true;
        pulse.yours.into_iter().for_each(|recollection| self.compare(env, from, recollection));
        if let Some(inquiry) = self.inquiry.as_mut().filter(|inquiry| !inquiry.answered.contains(&from.id()))
        {
            inquiry.answered.push(from.id());
        }
    }

    fn compare(&mut self, env: &mut Env, from: &Sender, Recollection { run, least }: Recollection) {
        if run != run_of(env.cx.me.boot) {
            if least.progress.is_beyond(env.disk.history.progress_at_open()) {
                env.disk.unmask(&env.cx.me, env.cx.rng.u32(..));
                env.cx.notify(Notice::OldDisk(from.contact));
            }
        } else if least.progress.is_beyond(env.disk.history.progress()) {
            self.end_run(env);
        } else if is_behind(self.reading(env), least) {
            if self.inquiry.is_none() && env.cx.now < self.outvoted.1 && self.outvoted.0.contains(&from.id())
            {
                return;
            }
            let accusers = &mut self.inquiry.get_or_insert_with(|| Inquiry::new(env.cx.now)).accusers;
            if !accusers.contains(&from.id()) {
                accusers.push(from.id());
            }
        }
    }

    /// The inquiry that is left open keeps the node from voting until its driver has stopped it.
    fn end_run(&mut self, env: &mut Env) {
        env.cx.events.push_back(Event::Stop(Stop::LostTime));
        self.inquiry = Some(Inquiry { ask_at: Time::NEVER, end_at: Time::NEVER, ..Inquiry::new(env.cx.now) });
        self.fellows.clear();
    }

    /// Whether the node must not act of its own accord either.
    pub fn doubts_clock(&self) -> bool {
        self.inquiry
            .as_ref()
            .is_some_and(|inquiry| inquiry.leap_nonce.is_some() || inquiry.end_at == Time::NEVER)
    }

    /// Gives a message back, unless it must wait for an inquiry.
    pub fn defer(&mut self, cx: &Context, from: &Sender, message: Message) -> Option<Message> {
        let Some(inquiry) = &mut self.inquiry else { return Some(message) };
        if inquiry.deferred.len() < DEFERRED_MAX {
            inquiry.deferred.push((*from, message, cx.backlog.oldest_arrival(cx.pace.real_now())));
        }
        None
    }

    /// Sends the questions that are due. When an inquiry has cleared the node, returns the messages that waited.
    pub fn pursue(&mut self, env: &mut Env) -> Option<Vec<(Sender, Message)>> {
        let mut inquiry = self.inquiry.take_if(|inquiry| inquiry.end_at != Time::NEVER)?;
        let has_heard_enough = inquiry.has_heard_enough(env, self.fellows.len());
        if has_heard_enough || env.cx.is_due(inquiry.end_at) {
            let is_cleared = match inquiry.leap_nonce.is_some() {
                true => has_heard_enough && inquiry.accusers.is_empty(),
                false => 2 * inquiry.accusers.len() <= inquiry.answered.len(),
            };
            if is_cleared {
                self.outvoted = (inquiry.accusers, env.cx.now + INQUIRY_RESEND);
                let age = |(from, mut message, since): (Sender, Message, RealTime)| {
                    message.age(env.cx.pace.real_now() - since);
                    (from, message)
                };
                return Some(inquiry.deferred.into_iter().map(age).collect());
            }
            self.end_run(env);
            return None;
        }
        if env.cx.is_due(inquiry.ask_at) {
            inquiry.ask_at = env.cx.wake_after(INQUIRY_RESEND);
            let seats = env.disk.slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
            let silent = seats.filter(|seat| !env.cx.is_me(seat) && !inquiry.answered.contains(&seat.id()));
            let silent: FxHashMap<Id, Contact> =
                silent.map(|seat| (seat.id(), env.latest_contact(seat))).collect();
            silent
                .into_iter()
                .for_each(|(id, to)| env.cx.send(&to, self.pulse(env, id, true, inquiry.leap_nonce)));
        }
        self.inquiry = Some(inquiry);
        None
    }

    /// Only along with other rows. A batch of its own would be progress, and neighbours would keep each other's
    /// disks busy for ever.
    pub fn save(&mut self, disk: &mut Disk, now: Time) {
        if self.has_news && now >= self.save_at && disk.has_unbatched() {
            self.former.save(disk);
            let known = self.fellows.iter().filter_map(|(id, fellow)| Some((*id, fellow.farthest?)));
            disk.set_meta(Meta::Fellows, &known.collect::<Vec<_>>());
            (self.has_news, self.save_at) = (false, now + SAVE_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::Boot;

    #[test]
    fn an_accuser_that_was_outvoted_must_wait_and_no_other() {
        let inquires_again = |accuser, wait| {
            let mut bench = Bench::new();
            let env = &mut bench.env();
            let mut rollback = Rollback::new(env);
            let least = Reading { seconds: 60, ..rollback.reading(env) };
            let accusation = Recollection { run: run_of(env.cx.me.boot), least };
            let node = |key| Sender::new(Bench::contact(key), Boot(0));
            rollback.compare(env, &node(2), accusation);
            rollback.inquiry.as_mut().unwrap().answered = [2, 3, 4].map(|key| node(key).id()).into();
            assert!(rollback.pursue(env).is_some());
            env.cx.now = env.cx.now + wait;
            rollback.compare(env, &node(accuser), accusation);
            rollback.inquiry.is_some()
        };
        assert!(!inquires_again(2, ms(1)) && inquires_again(2, secs(1)) && inquires_again(3, ms(1)));
    }
}
