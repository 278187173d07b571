//! Many gets that share one check with a quorum.
//!
//! The orderer reads each key from its own copy, and then sends a round of beats. What it read is shown once
//! [`orderers_copy_stands`]. That takes a second round trip, but only one node looks each key up.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::claim::Claim;
use super::claim::confirmation::{Answer, Confirmation};
use super::claim_at;
use crate::replica::env::Env;
use crate::rules::proof::orderers_copy_stands;
use crate::types::{Ballot, Contact, Id, Rank, Record, Span, Time, kept, secs};
use crate::wire::ToEntry;

/// By then the entry nodes have turned to the members.
const WAIT_MAX: Duration = secs(1);
/// A longer record would hold the rest of its batch up.
const RECORD_LEN_MAX: usize = 16 << 10;
const GET_OVERHEAD: usize = 256;

/// One get of a batch, and what the orderer's copy had for it.
struct Held {
    entry: Contact,
    batch: u64,
    index: u8,
    id: Id,
    record: Option<Record>,
    read_at: u64,
}

impl Held {
    fn len(&self) -> usize {
        GET_OVERHEAD + self.record.as_ref().map_or(0, Record::len)
    }
}

struct Check {
    span: Span,
    ballot: Ballot,
    /// Gets may join until its beats are sent.
    round: Option<Confirmation>,
    gets: Vec<Held>,
    give_up_at: Time,
}

#[derive(Default)]
pub(super) struct Checks {
    open: Vec<Check>,
    held_len: usize,
    has_news: bool,
}

impl Claim {
    /// Rule 12: whether no earlier orderer's unchosen write can be in this node's copy.
    pub fn has_chosen_copy(&self) -> bool {
        self.catch_up.is_chosen || self.is_in_step()
    }

    pub fn serves(&self, env: &Env) -> bool {
        self.roster.serving && !env.cx.config.has_outgrown(&self.roster)
    }

    pub fn vouches_for_its_copy(&self, env: &Env) -> bool {
        self.serves(env)
            && self.takes_requests()
            && !self.is_out_of_touch(env)
            && (self.has_chosen_copy() || !kept("a-shared-check-needs-a-quorum-in-step"))
    }
}

impl Checks {
    pub fn receive(
        &mut self,
        env: &mut Env,
        claim: Option<&Claim>,
        entry: Contact,
        batch: u64,
        ids: Vec<Id>,
    ) {
        let has_room = self.held_len < env.cx.config.tuning.orderer_held_len_max;
        let Some(claim) = claim.filter(|claim| has_room && claim.vouches_for_its_copy(env)) else {
            return env.cx.send(&entry, ToEntry::Declined { batch, index: None });
        };
        let is_fit =
            |check: &Check| check.round.is_none() && (check.span, check.ballot) == (claim.span, claim.ballot);
        let at = self.open.iter().position(is_fit).unwrap_or_else(|| {
            let (span, ballot, give_up_at) = (claim.span, claim.ballot, env.cx.now + WAIT_MAX);
            self.open.push(Check { span, ballot, round: None, gets: Vec::new(), give_up_at });
            self.open.len() - 1
        });
        let (gets, read_at) = (&mut self.open[at].gets, env.cx.next_serial());
        gets.reserve(ids.len());
        for (index, id) in (0..=u8::MAX).zip(ids) {
            let record = claim
                .span
                .contains(id)
                .then(|| Some(env.disk.cell(id)?.record.and_then(Record::for_readers)))
                .flatten();
            match record.filter(|record| record.as_ref().is_none_or(|it| it.len() <= RECORD_LEN_MAX)) {
                Some(record) => {
                    let held = Held { entry, batch, index, id, record, read_at };
                    self.held_len += held.len();
                    gets.push(held);
                }
                None => env.cx.send(&entry, ToEntry::Declined { batch, index: Some(index) }),
            }
        }
        self.has_news = true;
    }

    /// Takes a member's answer to a beat.
    pub fn handle_alive(&mut self, claim: &Claim, answer: Answer) {
        let checks = self.open.iter_mut().filter(|check| check.ballot == claim.ballot);
        for round in checks.flat_map(|check| &mut check.round) {
            self.has_news |= round.hear(claim, answer);
        }
    }

    /// A write has been chosen, a claim has changed, or time has passed.
    pub fn stir(&mut self) {
        self.has_news |= !self.open.is_empty();
    }

    /// Sends the beats and the answers that are due. `unchosen` gives each key's first write that has no quorum.
    pub fn advance(
        &mut self,
        env: &mut Env,
        claims: &mut BTreeMap<Id, Claim>,
        unchosen: impl Fn() -> FxHashMap<Id, u64>,
    ) -> bool {
        if !std::mem::take(&mut self.has_news) {
            return false;
        }
        let unchosen = std::cell::LazyCell::new(unchosen);
        for check in &mut self.open {
            let claim = claim_at(claims, check.span.first).filter(|claim| {
                claim.ballot == check.ballot && claim.span.covers(check.span) && env.cx.now < check.give_up_at
            });
            let Some(claim) = claim else {
                for held in check.gets.drain(..) {
                    self.held_len -= held.len();
                    env.cx
                        .send(&held.entry, ToEntry::Declined { batch: held.batch, index: Some(held.index) });
                }
                continue;
            };
            let round = check.round.get_or_insert_with(|| {
                let batches = check.gets.chunk_by(|a, b| (a.batch, a.entry.key) == (b.batch, b.entry.key));
                let batches = Vec::from_iter(batches.map(|gets| (gets[0].entry.key, gets[0].batch)));
                let mut round = Confirmation::new(env, batches);
                round.ask_once(env, claim);
                round
            });
            let confirmed = round.confirmed(claim);
            let stands = |held: &mut Held| {
                let saw_unchosen = || unchosen.get(&held.id).is_some_and(|seq| *seq < held.read_at);
                orderers_copy_stands(held.read_at, confirmed, saw_unchosen)
            };
            for held in check.gets.extract_if(.., stands) {
                self.held_len -= held.len();
                let Held { entry, batch, index, record, read_at, .. } = held;
                let rank = Some(Rank::new(check.ballot, read_at));
                env.cx.send(&entry, ToEntry::Got { batch, index, record, rank });
            }
        }
        self.open.retain(|check| !check.gets.is_empty());
        true
    }
}
