//! Rule 27 at the orderer: while readers allow an age, it reads its span's digest every few seconds, as a page under
//! rule 12, and tells the members that it stood.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Claim;
use super::claim::confirmation::{Answer, Confirmation};
use super::claim_at;
use super::proposals::Proposals;
use crate::replica::env::Env;
use crate::replica::reads::vouches::{GAP_S_MAX, WISH_LIFE, digest_of};
use crate::rules::proof::orderers_copy_stands;
use crate::types::{Ballot, Id, Span, Time, secs};
use crate::wire::{AsOf, ToMember, Vouch};

/// Time for three vouches, as one may be lost.
const RENEWAL_TIME: Duration = secs(3);

/// The vouching of one claim.
struct Series {
    span: Span,
    ballot: Ballot,
    /// Until when members have asked for each gap, from one second up.
    wanted_until: [Time; GAP_S_MAX as usize],
    /// Whether a few are owed to new members, once they have the records.
    owes_renewal: bool,
    next_at: Time,
    open: Option<Reading>,
}

/// A state that waits to be confirmed.
struct Reading {
    notice: Vouch,
    as_of: AsOf,
    serial: u64,
    check: Confirmation,
}

#[derive(Default)]
pub(super) struct Vouching {
    all: Vec<Series>,
    has_news: bool,
}

fn tell_members(env: &mut Env, claim: &Claim, vouch: Vouch) {
    claim.followers.iter().for_each(|it| env.cx.send(&it.peer.contact, ToMember::Vouch(vouch)));
}

impl Vouching {
    pub fn receive(&mut self, env: &Env, claim: &Claim, gap_s: u8) {
        let (span, ballot, now) = (claim.span, claim.ballot, env.cx.now);
        let at = self.all.iter().position(|it| span.contains(it.span.last)).unwrap_or_else(|| {
            self.all.push(Series {
                span,
                ballot,
                wanted_until: Default::default(),
                owes_renewal: false,
                next_at: now,
                open: None,
            });
            self.all.len() - 1
        });
        match gap_s.min(GAP_S_MAX).checked_sub(1) {
            Some(nth) => self.all[at].wanted_until[usize::from(nth)] = now + WISH_LIFE,
            None => self.all[at].owes_renewal = true,
        }
        self.has_news = true;
    }

    /// A write has been chosen, a claim has changed, or time has passed.
    pub fn stir(&mut self) {
        self.has_news |= !self.all.is_empty();
    }

    /// Takes a member's answer to a beat.
    pub fn handle_alive(&mut self, claim: &Claim, answer: Answer) {
        let of_claim = |it: &&mut Series| (it.span, it.ballot) == (claim.span, claim.ballot);
        for reading in self.all.iter_mut().filter(of_claim).flat_map(|it| &mut it.open) {
            self.has_news |= reading.check.hear(claim, answer);
        }
    }

    /// Returns whether there was any work.
    pub fn advance(
        &mut self,
        env: &mut Env,
        claims: &mut BTreeMap<Id, Claim>,
        proposals: &Proposals,
    ) -> bool {
        if !std::mem::take(&mut self.has_news) {
            return false;
        }
        let mut served = Vec::new();
        self.all.retain_mut(|series| {
            // Claims that have merged need one series.
            let claim = claim_at(claims, series.span.last).filter(|claim| !served.contains(&claim.span));
            let Some(claim) = claim else { return false };
            if series.owes_renewal && claim.followers.iter().all(|it| it.in_step || it.is_silent(env)) {
                series.owes_renewal = false;
                series.wanted_until[0] = series.wanted_until[0].max(env.cx.now + RENEWAL_TIME);
            }
            let Some(gap) = series.gap(env.cx.now) else { return series.owes_renewal };
            served.push(claim.span);
            series.advance(env, claim, gap, proposals);
            true
        });
        true
    }
}

impl Series {
    fn gap(&self, now: Time) -> Option<Duration> {
        self.wanted_until.iter().position(|until| now < *until).map(|at| secs(at as u64 + 1))
    }

    fn advance(&mut self, env: &mut Env, claim: &mut Claim, gap: Duration, proposals: &Proposals) {
        if (self.span, self.ballot) != (claim.span, claim.ballot) {
            (self.span, self.ballot, self.next_at, self.open) = (claim.span, claim.ballot, env.cx.now, None);
        }
        if env.cx.is_due(self.next_at) {
            self.open = read(env, claim);
            if self.open.is_some() {
                let wait = env.cx.jitter(gap);
                self.next_at = env.cx.wake_after(wait);
            }
        }
        let Some(Reading { notice, as_of, serial, check }) = &mut self.open else { return };
        check.pursue(env, claim);
        if orderers_copy_stands(*serial, check.confirmed(claim), || {
            proposals.has_unchosen(claim.span, *serial)
        }) {
            tell_members(env, claim, Vouch { as_of: Some(*as_of), ..*notice });
            self.open = None;
        }
    }
}

/// The notice goes out at once, as writes may move the members on before the state is confirmed.
fn read(env: &mut Env, claim: &Claim) -> Option<Reading> {
    let as_of = env.cx.earliest_time().filter(|_| claim.vouches_for_its_copy(env) && claim.has_sums)?;
    let digest = digest_of(env.disk, claim.span)?;
    let notice = Vouch { span: claim.span, epoch: claim.ballot.epoch, digest, as_of: None };
    tell_members(env, claim, notice);
    let serial = env.cx.next_serial();
    Some(Reading { notice, as_of, serial, check: Confirmation::new(env, (digest, env.cx.noise)) })
}
