//! One node as an acceptor of the one key. It makes the same calls as the core's `replica/member.rs`.

use std::hash::{Hash, Hasher};

use ringkeep_core::rules::descent::Verdict;
use ringkeep_core::rules::{self, Cell, Fetched, Holding, Slot, Withdrawal};
use ringkeep_core::wire::{Content, KeyState, SealState, SealedState};
use ringkeep_core::{
    Ballot, Boot, Contact, NodeKey, Peer, PeerInfo, Profile, Record, Roster, Stamp, TickBounds, Vote,
};

use crate::clients::Value;
use crate::trails::Trails;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub slot: Option<Slot>,
    pub stamp: Stamp,
    pub value: Option<Value>,
    pub boots: Vec<Boot>,
}

/// A request that changes a key, and so matters however late it comes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub stamp: Stamp,
    pub value: Option<Value>,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Write,
    Sweep { seal: Option<Roster>, ticks: Option<TickBounds> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub me: Peer,
    pub disk: Disk,
    /// In memory only.
    pub withdrawn: Option<Withdrawal>,
}

impl Hash for Member {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.me.boot, &self.me.host, &self.disk, self.withdrawn).hash(state);
    }
}

impl Member {
    /// On a host of its own, with an empty disk.
    pub fn new(index: u8) -> Member {
        let contact = Contact { key: NodeKey([index; 32]), addr: ([127, 0, 0, 1], index.into()).into() };
        let boot = Boot(100 * u64::from(index + 1));
        let profile = Some(Profile::default());
        let me = PeerInfo { incarnation: 0, profile, ..PeerInfo::new(contact, boot, index.to_string()) };
        Member { me: Peer::new(me), disk: Disk { boots: vec![boot], ..Disk::default() }, withdrawn: None }
    }

    pub fn restart(&mut self, host: String) {
        self.me = Peer::new(PeerInfo { boot: Boot(self.me.boot.0 + 1), host, ..(*self.me).clone() });
        self.disk.boots.push(self.me.boot);
        self.withdrawn = None;
        self.reopen();
    }

    fn reopen(&mut self) {
        if let Some(Slot::Held(holding)) = &mut self.disk.slot {
            holding.reopen(&self.me);
        }
    }

    /// Its neighbours on the ring have not given its disk away.
    pub fn hear_the_ring(&mut self) {
        if let Some(Slot::Held(holding)) = &mut self.disk.slot {
            holding.note_ring_heard(false);
        }
    }

    pub fn withdraw(&mut self, withdrawal: Withdrawal) {
        self.withdrawn = Some(withdrawal);
        if let Some(Slot::Held(holding)) = &mut self.disk.slot {
            withdrawal.void(&mut holding.seal_state);
        }
    }

    pub fn holding(&self) -> Option<&Holding> {
        match &self.disk.slot {
            Some(Slot::Held(holding)) => Some(holding),
            _ => None,
        }
    }

    fn cell(&self) -> Cell {
        Cell { stamp: self.disk.stamp, record: self.disk.value.map(Value::record) }
    }

    /// Changes the holding, if it lets the ballot in.
    fn under<T>(&mut self, ballot: Ballot, act: impl FnOnce(&mut Holding) -> T) -> Option<(Vote, T)> {
        let mut holding = rules::check(self.disk.slot.as_ref(), ballot).ok()?.clone();
        let reply = (holding.vote(&self.me)?, act(&mut holding));
        self.disk.slot = Some(Slot::Held(holding));
        Some(reply)
    }

    pub fn prepare(&mut self, ballot: Ballot) -> Option<(Vote, SealState)> {
        self.under(ballot, |holding| {
            holding.promise(ballot);
            holding.seal_state.clone()
        })
    }

    pub fn heartbeat(&mut self, ballot: Ballot) -> Option<Vote> {
        self.under(ballot, |_| ()).map(|(vote, ())| vote)
    }

    pub fn fetched(&mut self, ballot: Ballot, roster: &Roster, trails: &Trails) -> Option<Fetched> {
        let (vote, (stamp, content)) = self.fetch(ballot, roster.nonce)?;
        let value = self.disk.value.filter(|_| content != Content::Unknown && roster.keeps_trails());
        let record = value.and_then(|value| trails.record(value));
        let is_sealed = vote.is_some() && self.holding()?.seal_state.seal.is_some();
        let horizon = if content == Content::Absent { self.holding()?.horizon() } else { Default::default() };
        Some(Fetched { from: self.me.id(), is_own: false, vote, stamp, content, record, is_sealed, horizon })
    }

    fn fetch(&mut self, ballot: Ballot, nonce: u64) -> Option<(Option<Vote>, (Stamp, Content))> {
        let cell = self.cell();
        if self.holding()?.is_witness(nonce) {
            return Some((None, (Stamp::first(ballot.epoch), cell.content())));
        }
        let (vote, _) = self.prepare(ballot)?;
        Some((Some(vote), self.holding()?.state_of(&cell)))
    }

    /// Told of a fork, the real orderer ends its run, or bids again if this member has restarted. This one may do
    /// either, or run on, which only allows it more.
    pub fn objects_to(&self, proposal: &Proposal, trails: &Trails) -> bool {
        let Proposal { stamp, value, kind } = proposal;
        let Some(holding) = self.holding() else { return false };
        let [record, next] = [self.disk.value, *value].map(|value| trails.record(value?));
        let own = Cell { stamp: self.disk.stamp, record };
        let judge = |horizon| holding.judge(&own, *stamp, next.as_ref(), horizon);
        match kind {
            Kind::Write => judge(None) != Verdict::Sound,
            Kind::Sweep { seal, ticks } => {
                let verdict = judge(ticks.map(|bounds| bounds.horizon));
                holding.is_at_odds_with(*stamp, seal.as_ref())
                    || seal.is_some() && holding.outlives_seal(&own, *stamp, next.as_ref().map(Record::name))
                    || verdict == Verdict::Forked
            }
        }
    }

    pub fn take(&mut self, Proposal { stamp, value, kind }: &Proposal) -> Option<Vote> {
        let own = self.disk.stamp;
        let (vote, is_taken) = self.under(stamp.ballot, |holding| {
            let is_taken = holding.takes(*stamp, own);
            match kind {
                Kind::Write => holding.note_write(stamp.ballot),
                Kind::Sweep { seal, ticks } => {
                    holding.note_ticks(*stamp, *ticks);
                    holding.sweep(*stamp, seal.clone())
                }
            }
            is_taken
        })?;
        if is_taken {
            // What a sweep brings has no stamp but the floor.
            (self.disk.stamp, self.disk.value) =
                (if *kind == Kind::Write { *stamp } else { Stamp::default() }, *value);
        }
        Some(vote)
    }

    pub fn learn(&mut self, roster: &Roster) {
        match (rules::adopt(self.disk.slot.as_ref(), roster, &self.me, &self.disk.boots), &mut self.disk.slot)
        {
            (Some(holding), slot) => *slot = Some(Slot::Held(holding)),
            (None, Some(Slot::Held(old))) if roster.seat_of(self.me.id()).is_none() => old.supersede(roster),
            _ => {}
        }
        self.reopen();
    }

    pub fn confirm_seal(&mut self, ballot: Ballot, nonce: u64) -> Option<Vote> {
        self.holding()?.is_sealed_into(nonce).then_some(())?;
        self.under(ballot, |holding| holding.confirm_seal(nonce)).map(|(vote, ())| vote)
    }

    pub fn retire(&mut self, roster: &Roster) -> Option<()> {
        self.disk.slot = Some(rules::retire(self.holding()?, roster, &self.me)?);
        (self.disk.stamp, self.disk.value) = Default::default();
        Some(())
    }

    pub fn report_under_seal(&self) -> Option<SealedState> {
        self.holding()?.report_under_seal(&self.me, self.cell()).map(|(state, _)| state)
    }

    pub fn report(&self) -> Option<KeyState> {
        self.holding()?.report(&self.me, || self.cell()).map(|(state, _)| state)
    }
}
