//! Rule 23: beside a member of 0.3.0, an owner acts only once a quorum and all upgraded members have audited it.
//!
//! That release takes whatever its owner sends. It and an owner that was put back with its memory would be a quorum
//! before any other member could object. Only the quorum is sure, as a member's silence comes back with the memory.

use std::time::Duration;

use super::confirmation::{Answer, Confirmation};
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::types::{Features, Id, Time, kept, ms};

/// Sweeps that wait for the line or the disk would otherwise bring on round after round.
const IDLE_GAP: Duration = ms(50);

#[derive(Clone, Debug, Default)]
pub(in crate::replica::owner) struct Vetting {
    round: Option<Confirmation>,
    /// When the last round that is over began.
    covers: Option<Time>,
    /// Since when sweeps have waited.
    sweeps_due: Option<Time>,
}

impl Claim {
    pub(super) fn needs_vetting(&self) -> bool {
        !self.roster.follows_descent() && kept("a-mixed-roster-hears-its-upgraded-members")
    }

    /// The seats whose audits a round must wait for, as a bit set.
    pub(super) fn auditors(&self, env: &Env) -> u32 {
        if !self.needs_vetting() {
            return 0;
        }
        let can_audit = |it: &Follower| {
            it.peer.supports(Features::PEDIGREES) && !env.cx.is_me(&it.peer) && !it.is_late(env)
        };
        (0..)
            .zip(&self.followers)
            .filter(|(_, it)| can_audit(it))
            .fold(0, |seats, (seat, _)| seats | 1 << seat)
    }

    /// Whether a round that began no sooner than `since` is over. If not, it sees that one will be.
    pub fn is_vetted(&mut self, env: &mut Env, since: Time) -> bool {
        if !self.needs_vetting() {
            self.vetting.round = None;
            return true;
        }
        while self.vetting.covers < Some(since) {
            let mut round = self.vetting.round.take().unwrap_or_else(|| Confirmation::new(env, env.cx.noise));
            round.pursue(env, self);
            if !round.is_over(self) {
                self.vetting.round = Some(round);
                return false;
            }
            self.vetting.covers = Some(round.began);
        }
        true
    }

    /// Returns whether the answer ends the round.
    pub fn hear_auditor(&mut self, answer: Answer) -> bool {
        let mut round = self.vetting.round.take();
        let is_over = round.as_mut().is_some_and(|round| round.hear(self, answer));
        self.vetting.round = round;
        is_over
    }

    /// The same for the pulse of a member of 0.3.0. That is all of its audit, and unlike its answer to the beat, it waits
    /// for no sync. The ballot needs no confirming here, as the member checks it with the write.
    pub fn hear_elder(&mut self, env: &Env, elder: Id) -> bool {
        let answer = || {
            let seat = &self.roster.seats[usize::from(self.roster.seat_of(elder)?)];
            let as_of = env.logbooks.elders.cleared_as_of(elder, seat.boot)?;
            Some(self.vetting.round.as_ref()?.answer_by_pulse(self.roster.vote_of(seat)?, as_of))
        };
        answer().is_some_and(|answer| self.hear_auditor(answer))
    }

    /// Each round lets one step's sweeps go. `send` returns whether there were any.
    pub(super) fn sweep_once_vetted(
        &mut self,
        env: &mut Env,
        send: impl FnOnce(&mut Claim, &mut Env) -> bool,
    ) {
        if !self.needs_vetting() {
            self.vetting.sweeps_due = None;
            send(self, env);
            return;
        }
        let due = *self.vetting.sweeps_due.get_or_insert(env.cx.now);
        if env.cx.is_due(due) && self.is_vetted(env, due) {
            self.vetting.sweeps_due = (!send(self, env)).then(|| env.cx.wake_after(IDLE_GAP));
        }
    }

    pub(super) fn note_no_sweeps_due(&mut self) {
        self.vetting.sweeps_due = None;
    }
}
