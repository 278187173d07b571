//! An owner that has restarted, joined late or missed accepts asks the members for the notes that it lacks.

use rustc_hash::FxHashMap;

use super::claim::Claim;
use super::requests::Job;
use crate::replica::env::Env;
use crate::types::{Id, Record, Time, secs};
use crate::wire::ToMember;

/// For each key, the salt that was last asked about, and how long the answers have.
#[derive(Default)]
pub(super) struct Recalls(FxHashMap<Id, (u64, Time)>);

impl Recalls {
    /// Asks for the writes before those that this node knows of. Returns whether the job should wait for them.
    pub fn ask(&mut self, env: &mut Env, claim: &Claim, job: &Job, tip: &Record) -> bool {
        let timeout = claim.timeout(env);
        let Some(salt) = env.dropped.known_since(env.cx.now, job.id, tip) else { return false };
        if self.0.get(&job.id).is_none_or(|(asked, _)| *asked != salt) {
            self.0.insert(job.id, (salt, env.cx.now + 2 * timeout));
            for member in &claim.followers {
                if !env.cx.is_me(&member.peer) {
                    env.cx.send(&member.peer.contact, ToMember::Recall { id: job.id, salt });
                }
            }
        }
        let until = self.0[&job.id].1;
        until < job.refuse_at && !env.cx.is_due(until)
    }

    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, (_, until)| now - *until < secs(5));
    }
}
