//! One run's claim on the key: gather promises, recall the key, write it, and seal it into the next roster.
//!
//! Unlike the real owner it never hears that it has been deposed, which only allows it more.

use ringkeep_core::rules::{Electorate, Promises, Recall, Votes};
use ringkeep_core::{Ballot, Roster, Span, Stamp, Vote};

use crate::clients::{Clients, Value};
use crate::member::{Kind, Member, Proposal};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Owner {
    pub roster: Roster,
    ballot: Ballot,
    /// That of its latest proposal. Acknowledgements of earlier ones add nothing.
    seq: u64,
    votes: Votes,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Preparing(Promises),
    Recalling { electorate: Electorate, seal: Option<Roster>, recall: Recall<()> },
    Leading(Value),
    Sealing { tip: Value, next: Roster, is_own: bool },
}

/// What a quorum of acknowledgements has settled.
pub enum Chosen {
    Value(Value),
    Seal { tip: Value, next: Roster, is_own: bool },
}

impl Owner {
    /// For the run that drew the roster up.
    pub fn inaugurate(roster: Roster, tip: Value) -> Owner {
        Owner {
            ballot: Ballot::first(roster.epoch),
            roster,
            seq: 0,
            votes: Votes::default(),
            phase: Phase::Leading(tip),
        }
    }

    pub fn bid(roster: Roster, ballot: Ballot) -> Owner {
        Owner {
            roster,
            ballot,
            seq: 0,
            votes: Votes::default(),
            phase: Phase::Preparing(Promises::default()),
        }
    }

    /// The key's state, if this owner may write it.
    pub fn tip(&self) -> Option<Value> {
        match self.phase {
            Phase::Leading(tip) => Some(tip),
            _ => None,
        }
    }

    /// Gets a member's promise, or its state of the key.
    pub fn ask(&mut self, member: &mut Member) -> Option<()> {
        match &mut self.phase {
            Phase::Preparing(promises) => {
                let (vote, seal_state) = member.prepare(self.ballot)?;
                promises.add(member.me.boot, vote, vec![(Span::ALL, seal_state)]);
            }
            Phase::Recalling { electorate, recall, .. } => {
                let is_source =
                    |seat| electorate.reads_from_seat(seat) && electorate.reads_from_run(member.me.boot);
                self.roster.seat_of(member.me.id()).is_none_or(is_source).then_some(())?;
                let (vote, (stamp, content)) = member.fetch(self.ballot, self.roster.nonce)?;
                recall.add(electorate, vote, (stamp, content, ()));
            }
            Phase::Leading(_) | Phase::Sealing { .. } => return None,
        }
        Some(())
    }

    /// Acts on the replies so far, if they are enough. An owner that has found a seal proposes it again.
    pub fn conclude(&mut self, clients: &mut Clients) -> Option<Option<Proposal>> {
        match self.phase.clone() {
            Phase::Preparing(promises) => {
                let (_, seal, electorate) =
                    promises.conclude(&Electorate::AnyQuorum, self.roster.size())?.pop()?;
                self.phase = Phase::Recalling { electorate, seal, recall: Recall::default() };
                Some(None)
            }
            Phase::Recalling { electorate, seal, recall }
                if recall.is_complete(&electorate, self.roster.size()) =>
            {
                let tip = clients.value_of(recall.into_newest()?.1);
                self.phase = Phase::Leading(tip);
                Some(seal.map(|next| self.seal(clients, tip, next, false)))
            }
            _ => None,
        }
    }

    pub fn propose(&mut self, clients: &Clients, tip: Value, kind: Kind) -> Proposal {
        (self.seq, self.votes, self.phase) = (self.seq + 1, Votes::default(), Phase::Leading(tip));
        Proposal { stamp: Stamp { ballot: self.ballot, seq: self.seq }, value: clients.stored(tip), kind }
    }

    pub fn seal(&mut self, clients: &Clients, tip: Value, next: Roster, is_own: bool) -> Proposal {
        let proposal = self.propose(clients, tip, Kind::Sweep { seal: Some(next.clone()) });
        self.phase = Phase::Sealing { tip, next, is_own };
        proposal
    }

    pub fn acknowledge(&mut self, stamp: Stamp, vote: Vote) -> Option<Chosen> {
        let size = self.roster.size();
        if stamp != (Stamp { ballot: self.ballot, seq: self.seq }) || self.votes.is_quorum(size) {
            return None;
        }
        self.votes.add(vote);
        match self.phase.clone() {
            Phase::Leading(tip) if self.votes.is_quorum(size) => Some(Chosen::Value(tip)),
            Phase::Sealing { tip, next, is_own } if self.votes.is_quorum(size) => {
                Some(Chosen::Seal { tip, next, is_own })
            }
            _ => None,
        }
    }
}
