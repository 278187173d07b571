//! An owner that has restarted, joined late or missed accepts asks the members for the notes that it lacks.

use rustc_hash::FxHashMap;

use super::claim::Claim;
use super::requests::{Job, WAIT_MAX};
use crate::replica::env::Env;
use crate::types::{Id, Record, Time, secs};
use crate::wire::{Command, ToMember};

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
            ask_members(env, claim, ToMember::Recall { id: job.id, salt });
        }
        let ends = [Some(self.0[&job.id].until), ask_about_tag(env, claim, job, tip)];
        ends.into_iter().flatten().any(|until| until < job.refuse_at && !env.cx.is_due(until))
    }

    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, last| now - last.until < secs(5));
    }
}

/// Asks once for each try, and returns how long the answers have.
fn ask_about_tag(env: &mut Env, claim: &Claim, job: &Job, tip: &Record) -> Option<Time> {
    let Command::Write(write) = &job.command else { return None };
    let name = write.tag?.print.name();
    if let Some(until) = env.dropped.inquiry_ends_at(job.id, name).filter(|it| *it + WAIT_MAX > job.refuse_at)
    {
        return Some(until);
    }
    let until = env.cx.now + (2 * claim.timeout(env)).min((job.refuse_at - env.cx.now) * 3 / 4);
    let question = env.dropped.inquire((job.id, tip), name, until)?;
    ask_members(env, claim, ToMember::RecallTag(question));
    Some(until)
}

fn ask_members(env: &mut Env, claim: &Claim, question: ToMember) {
    for member in &claim.followers {
        if !env.cx.is_me(&member.peer) {
            env.cx.send(&member.peer.contact, question.clone());
        }
    }
}
