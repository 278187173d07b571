//! One run's claim on the key: gather promises, recall the key, write it, and seal it into the next roster.
//!
//! Unlike the real orderer it never hears that it has been deposed, which only allows it more.

use std::time::Duration;

use ringkeep_core::rules::descent::Unchosen;
use ringkeep_core::rules::{self, Electorate, Promises, Recall, Resolve, Ticks, Votes, Withdrawal};
use ringkeep_core::{Ballot, Rank, Roster, RosterInfo, Span, Stamp, Vote};

use crate::clients::{Clients, Value};
use crate::member::{Kind, Member, Proposal};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Orderer {
    pub roster: Roster,
    pub ticks: Ticks,
    ballot: Ballot,
    /// That of its latest proposal. Acknowledgements of earlier ones add nothing.
    seq: u64,
    votes: Votes,
    /// The sequence number of its latest proposal that has a quorum. An epoch's first state counts as zero.
    chosen: Option<u64>,
    unchosen: Unchosen,
    phase: Phase,
    read: Option<OwnRead>,
    /// A seal that this run took back before it bid.
    pub withdrawn: Option<Withdrawal>,
}

/// A read of the orderer's own copy, which waits for a round of heartbeats.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct OwnRead {
    value: Value,
    seq: u64,
    shown_before: Value,
    confirmations: Votes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Preparing(Promises),
    Recalling { electorate: Electorate, seal: Option<Roster>, recall: Recall },
    Leading(Value),
    Sealing { tip: Value, next: Roster, is_own: bool, resolve: Resolve },
}

/// What a quorum of acknowledgements has settled.
pub enum Chosen {
    Value(Value),
    Seal { tip: Value, next: Roster, is_own: bool },
}

impl Orderer {
    /// For the run that drew the roster up.
    pub fn inaugurate(roster: Roster, tip: Value) -> Orderer {
        let ballot = Ballot::first(roster.epoch);
        Orderer { chosen: Some(0), phase: Phase::Leading(tip), ..Orderer::bid(roster, ballot, None) }
    }

    pub fn bid(roster: Roster, ballot: Ballot, withdrawn: Option<Withdrawal>) -> Orderer {
        let phase = Phase::Preparing(Promises::default());
        let ticks = Ticks::of_epoch(roster.ticks.unwrap_or_default());
        Orderer {
            roster,
            ticks,
            ballot,
            seq: 0,
            votes: Votes::default(),
            chosen: None,
            unchosen: Unchosen::default(),
            phase,
            read: None,
            withdrawn,
        }
    }

    /// An orderer that installs its own seal is replaced at once, so this one has not.
    pub fn withdrawal(&self) -> Option<Withdrawal> {
        let Phase::Sealing { next, resolve, .. } = &self.phase else { return None };
        resolve.may_withdraw().then_some(Withdrawal { ballot: self.ballot, nonce: next.nonce })
    }

    /// Whether a quorum's answers to a tentative seal have come, or are on their way.
    pub fn may_confirm_seal(&self) -> bool {
        matches!(self.phase, Phase::Sealing { .. }) && self.votes.is_quorum(self.roster.size())
    }

    pub fn confirm_seal(&mut self, member: &mut Member) -> Option<()> {
        let Phase::Sealing { resolve, next, .. } = &mut self.phase else { return None };
        resolve.commit();
        member.confirm_seal(self.ballot, next.nonce).map(|vote| resolve.confirm(vote))
    }

    pub fn confirmed_seal(&self) -> Option<Chosen> {
        let Phase::Sealing { tip, next, is_own, resolve } = self.phase.clone() else { return None };
        (self.may_confirm_seal() && resolve.may_install(self.roster.size()) && !self.awaits_next_roster())
            .then_some(Chosen::Seal { tip, next, is_own })
    }

    fn awaits_next_roster(&self) -> bool {
        let Phase::Sealing { next, resolve, .. } = &self.phase else { return false };
        let staying = || next.seats.iter().filter_map(|seat| self.roster.seat_of(seat.id()));
        let enough = staying().count().min(next.seats.len() / 2 + 1);
        resolve.needs_most_of_the_next_roster()
            && staying().filter(|seat| self.votes.has(*seat)).count() < enough
    }

    pub fn read_own_copy(&mut self, clients: &mut Clients) -> Option<()> {
        let (value, seq) = (self.chosen.and(self.tip())?, self.seq);
        let rank = |seq| Rank::new(self.ballot, seq);
        if self
            .read
            .as_ref()
            .is_some_and(|open| rank(seq).follows(rank(open.seq)) && !value.follows(open.value))
        {
            clients.broken = Some("a read of higher rank has an earlier state");
        }
        self.read =
            Some(OwnRead { value, seq, shown_before: clients.shown(), confirmations: Votes::default() });
        Some(())
    }

    pub fn is_reading(&self) -> bool {
        self.read.is_some()
    }

    pub fn confirm(&mut self, member: &mut Member) -> Option<()> {
        self.read.as_mut()?.confirmations.add(member.heartbeat(self.ballot)?);
        Some(())
    }

    pub fn answer_from_own_copy(&mut self, clients: &mut Clients) -> Option<()> {
        let read = self.read.take()?;
        let confirmed = read.seq + u64::from(read.confirmations.is_quorum(self.roster.size()));
        let stands = rules::proof::orderers_copy_stands(read.seq, confirmed, || self.chosen < Some(read.seq));
        stands.then(|| clients.answer(read.value, read.shown_before))
    }

    /// The key's state, if this orderer may write it.
    pub fn tip(&self) -> Option<Value> {
        match self.phase {
            Phase::Leading(tip) => Some(tip),
            _ => None,
        }
    }

    /// Gets a member's promise, or its state of the key.
    pub fn ask(&mut self, member: &mut Member, clients: &Clients) -> Option<()> {
        match &mut self.phase {
            Phase::Preparing(promises) => {
                let (vote, mut seal_state) = member.prepare(self.ballot)?;
                self.withdrawn.into_iter().for_each(|withdrawal| withdrawal.void(&mut seal_state));
                member.holding()?.ticks.into_iter().for_each(|bounds| self.ticks.note_promise(bounds));
                promises.add(member.me.boot, vote, vec![(Span::ALL, seal_state)]);
                promises.pass_over_former_orderer(&self.roster);
            }
            Phase::Recalling { electorate, recall, .. } => {
                let is_source =
                    |seat| electorate.reads_from_seat(seat) && electorate.reads_from_run(member.me.boot);
                self.roster.seat_of(member.me.id()).is_none_or(is_source).then_some(())?;
                recall.add(member.fetched(self.ballot, &self.roster, &clients.trails)?);
            }
            Phase::Leading(_) | Phase::Sealing { .. } => return None,
        }
        Some(())
    }

    /// Acts on the replies so far, if they are enough. An orderer that has found a seal proposes it again.
    pub fn conclude(&mut self, clients: &mut Clients, own: Option<Value>) -> Option<Option<Proposal>> {
        match self.phase.clone() {
            Phase::Preparing(promises) => {
                let (_, seal, electorate) = promises.conclude(&self.roster)?.pop()?;
                self.phase = Phase::Recalling { electorate, seal, recall: Recall::default() };
                Some(None)
            }
            Phase::Recalling { electorate, seal, recall } => {
                let terms = (&*self.roster, &electorate, self.ticks.offered().horizon);
                let newest = recall.conclude_warily(terms, false)?;
                let is_forked = recall.shows_forked_seal(&newest);
                let newest = clients.value_of(newest.content);
                let tip = clients.trails.fetched(own, newest);
                self.phase = Phase::Leading(tip);
                let proposal = seal.map(|next| self.seal(clients, tip, next, false));
                if let (Phase::Sealing { resolve, .. }, true) = (&mut self.phase, is_forked) {
                    *resolve = Resolve::Forked;
                }
                Some(proposal)
            }
            _ => None,
        }
    }

    pub fn propose(&mut self, clients: &Clients, tip: Value, kind: Kind) -> Proposal {
        (self.seq, self.votes, self.phase) = (self.seq + 1, Votes::default(), Phase::Leading(tip));
        let stamp = Stamp { ballot: self.ballot, seq: self.seq };
        Proposal { stamp, value: clients.stored(tip), kind }
    }

    /// One that is sent once.
    pub fn write(&mut self, clients: &mut Clients, is_delete: bool) -> Option<Proposal> {
        let tip = match self.roster.keeps_trails() {
            true => {
                let (seq, tip) = (self.seq + 1, self.tip()?);
                clients.write_with_trail(tip, &mut self.ticks, |since, next| {
                    self.unchosen.extend(seq, since, next)
                })?
            }
            false => clients.write(self.tip()?, is_delete),
        };
        Some(self.propose(clients, tip, Kind::Write))
    }

    pub fn sweep(&mut self, clients: &Clients, tip: Value, seal: Option<Roster>) -> Proposal {
        let ticks = self.roster.keeps_trails().then(|| self.ticks.offered());
        self.propose(clients, tip, Kind::Sweep { seal, ticks })
    }

    /// Writes the tip again, ahead of a sweep or of its own seal. Acknowledgements of the seal go on counting.
    pub fn rewrite(&mut self, clients: &Clients) -> Option<[Proposal; 2]> {
        let (phase, votes) = (self.phase.clone(), self.votes);
        let (Phase::Leading(tip) | Phase::Sealing { tip, is_own: true, .. }) = phase else { return None };
        let write = self.propose(clients, tip, Kind::Write);
        let Phase::Sealing { next, .. } = phase.clone() else {
            return Some([write, self.sweep(clients, tip, None)]);
        };
        let seal = self.seal(clients, tip, next, true);
        (self.phase, self.votes) = (phase, votes);
        Some([write, seal])
    }

    /// A real orderer's sequence numbers and ticks also run on while it proposes nothing.
    pub fn run_on(&mut self) {
        self.seq += 100;
        self.ticks.advance_to(self.ticks.now() + Duration::from_micros(100));
    }

    pub fn draw_up(&self, next: RosterInfo) -> Roster {
        Roster::new(next.with_ticks(self.roster.keeps_trails().then(|| self.ticks.for_seal())))
    }

    pub fn seal(&mut self, clients: &Clients, tip: Value, next: Roster, is_own: bool) -> Proposal {
        let proposal = self.sweep(clients, tip, Some(next.clone()));
        let resolve = if is_own { Resolve::of_drawn(&next) } else { Resolve::Firm };
        self.phase = Phase::Sealing { tip, next, is_own, resolve };
        proposal
    }

    pub fn acknowledge(&mut self, proposal: &Proposal, vote: Vote) -> Option<Chosen> {
        let size = self.roster.size();
        // A forgotten proposal may have had the same stamp. A vote for a write names its state.
        let is_own = match (&self.phase, &proposal.kind) {
            (Phase::Sealing { tip, next, .. }, Kind::Sweep { seal: Some(seal), .. }) if seal == next => {
                Some(tip)
            }
            (Phase::Leading(tip), Kind::Write | Kind::Sweep { seal: None, .. }) => Some(tip),
            _ => None,
        };
        is_own.filter(|tip| proposal.value.is_none_or(|value| value == **tip))?;
        let is_settled = self.votes.is_quorum(size) && !self.awaits_next_roster();
        if proposal.stamp != (Stamp { ballot: self.ballot, seq: self.seq }) || is_settled {
            return None;
        }
        self.votes.add(vote);
        if self.votes.is_quorum(size) {
            self.chosen = Some(self.seq);
            self.unchosen.note_chosen(self.seq);
            if let Kind::Sweep { ticks: Some(bounds), .. } = proposal.kind {
                self.ticks.note_synced(bounds);
            }
        }
        match self.phase.clone() {
            Phase::Leading(tip) if self.votes.is_quorum(size) => Some(Chosen::Value(tip)),
            _ => self.confirmed_seal(),
        }
    }
}
