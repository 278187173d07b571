//! An orderer that has restarted, joined late or missed accepts asks the members for the notes that it lacks.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::claim::Claim;
use super::requests::Job;
use crate::replica::env::Env;
use crate::types::{Id, Record, Time, Write, ms, secs};
use crate::wire::{Command, ToMember};

const INQUIRY_TIME_MIN: Duration = ms(400);

/// The latest question about a key.
#[derive(Clone, Copy)]
struct Question {
    salt: u64,
    /// How many notes were known then.
    known: usize,
    /// How long the answers have.
    until: Time,
}

#[derive(Default)]
pub(super) struct Recalls(FxHashMap<Id, Question>);

impl Recalls {
    /// Asks for the writes before those that this node knows of. Returns whether the job should wait for them.
    pub fn ask(&mut self, env: &mut Env, claim: &Claim, job: &Job, tip: &Record) -> bool {
        let timeout = claim.timeout(env);
        let Some((salt, known)) = env.dropped.known_since(env.cx.now, job.id, tip) else { return false };
        // Answers that find no room move the salt too, and each would set off a question to every member.
        let is_new = |last: &Question| last.salt != salt && (known > last.known || env.cx.now >= last.until);
        if self.0.get(&job.id).is_none_or(is_new) {
            self.0.insert(job.id, Question { salt, known, until: env.cx.now + 2 * timeout });
            env.dropped
                .questions(job.id, salt)
                .for_each(|question| ask_members(env, claim, job.id, question));
        }
        let until = self.0[&job.id].until;
        match &job.command {
            // While notes are coming, a refusal is better than an answer: the entry node then tries again.
            Command::Write(Write { tag: Some(tag), .. }) => {
                ask_about_tag(env, claim, job, (tip, tag.print.name())) | !env.cx.is_due(until)
            }
            // No more would fit. The wait would pass for silence, and the next member would then hold the write for seconds.
            _ if 2 * known >= env.cx.config.trails.dropped_max => false,
            _ => until < job.refuse_at && !env.cx.is_due(until),
        }
    }

    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, last| now - last.until < secs(5));
    }
}

/// Asks as often as the job has time for, since either message may be lost. Returns whether an answer is awaited.
fn ask_about_tag(env: &mut Env, claim: &Claim, job: &Job, (tip, name): (&Record, u64)) -> bool {
    let last = env.dropped.inquiry_ends_at(job.id, name);
    if last.is_some_and(|until| !env.cx.is_due(until)) {
        return true;
    }
    let wait = claim.timeout(env).max(INQUIRY_TIME_MIN);
    let until = env.cx.now + wait;
    // A write that expired meanwhile would be told only that it was late.
    let has_time =
        until < job.refuse_at && (last.is_none() || 2 * wait < job.expires_at - env.cx.pace.real_now());
    let question = has_time.then(|| env.dropped.inquire((job.id, tip), name, until));
    let Some(question) = question.flatten() else { return false };
    ask_members(env, claim, job.id, ToMember::RecallTag(question));
    !env.cx.is_due(until)
}

/// Former ones too, as the present ones may all be as new as this node.
fn ask_members(env: &mut Env, claim: &Claim, key: Id, question: ToMember) {
    let present = claim.followers.iter().filter(|it| !env.cx.is_me(&it.peer)).map(|it| &it.peer.contact);
    let former = env.dropped.sources(key).iter().filter(|it| claim.roster.seat_of(it.id()).is_none());
    for member in Vec::from_iter(present.chain(former).copied()) {
        env.cx.send(&member, question.clone());
    }
}
