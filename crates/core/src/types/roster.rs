//! Rosters, ballots, stamps and votes: the words that the rest of the protocol is written in.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use minicbor::{Decode, Encode};
use rangemap::RangeInclusiveMap;

use crate::types::codec::{self, Shared};
use crate::types::{
    Attestation, Boot, Features, FormerEras, Id, Peer, PeerInfo, Restarts, Span, TickBounds, kept,
};

/// The nodes that hold a span during one epoch.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct RosterInfo {
    /// Only grows for any one key, and names one roster for it.
    #[n(0)]
    pub epoch: u64,
    /// Drawn for each seal, so that a member sealed into this very roster knows that it has its first state.
    #[n(1)]
    pub nonce: u64,
    /// Each member with the boot that it had when seated, or else [`excused`].
    #[n(2)]
    pub seats: Vec<Peer>,
    /// The seat that drew this roster up. That run alone may use the epoch's first ballot.
    #[n(3)]
    pub lead: u8,
    /// The ring successor of the span, when the roster was drawn up.
    #[n(4)]
    pub anchor: Id,
    /// False until enough hosts have the records.
    #[n(5)]
    pub serving: bool,
    /// The epoch of the latest recovery that this roster descends from, or zero.
    #[n(6)]
    pub recovered_at: u64,
    /// What the epoch starts with, once the range keeps trails. Set it by [`RosterInfo::with_ticks`].
    #[n(7)]
    pub ticks: Option<TickBounds>,
    #[cbor(n(8), default, skip_if = "Spared::is_empty")]
    pub spared: Spared,
    #[cbor(n(10), default, skip_if = "Restarts::is_empty")]
    pub restarts: Restarts,
    #[cbor(n(11), default, skip_if = "FormerEras::is_empty")]
    pub former_eras: FormerEras,
    #[cbor(n(12), default, skip_if = "Attestation::is_empty")]
    pub attestation: Attestation,
}

/// The spans that have a roster's `recovered_at` only through a merge, each with its own latest recovery.
#[derive(Clone, Default, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Spared(#[n(0)] Vec<(Span, u64)>);

/// Any more count as recovered, which only sets more records aside.
const SPARED_MAX: usize = 4;

/// Earlier releases pass a roster on without it, and that is still the same roster.
impl PartialEq for Spared {
    fn eq(&self, _: &Spared) -> bool {
        true
    }
}

impl Spared {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub type Roster = Shared<RosterInfo>;

const SEATS_MAX: usize = 32;
/// A node of 0.3.0 passes rosters on without their ticks. This bit of the nonce survives that.
const HAS_TICKS: u64 = 1 << 63;
/// Its drawer may withdraw it. That is in the nonce, so that no answer to such a seal counts for a firm one.
const IS_TENTATIVE: u64 = 1 << 62;

impl RosterInfo {
    /// One that follows no other.
    pub fn first(seats: Vec<Peer>) -> RosterInfo {
        RosterInfo {
            epoch: 1,
            nonce: 0,
            seats,
            lead: 0,
            anchor: Id::MIN,
            serving: true,
            recovered_at: 0,
            ticks: None,
            spared: Spared::default(),
            restarts: Restarts::default(),
            former_eras: FormerEras::default(),
            attestation: Attestation::default(),
        }
    }

    pub fn is_well_formed(&self) -> bool {
        usize::from(self.lead) < self.seats.len() && self.seats.len() <= SEATS_MAX && self.epoch < 1 << 63
    }

    pub fn tentative_if(self, is_tentative: bool) -> RosterInfo {
        RosterInfo { nonce: self.nonce & !IS_TENTATIVE | if is_tentative { IS_TENTATIVE } else { 0 }, ..self }
    }

    /// It means nothing to any but the run that drew it up.
    pub fn is_tentative(&self) -> bool {
        self.nonce & IS_TENTATIVE != 0
    }

    /// The last step in drawing one up.
    pub fn with_ticks(self, ticks: Option<TickBounds>) -> RosterInfo {
        let nonce = if ticks.is_some() { self.nonce | HAS_TICKS } else { self.nonce & !HAS_TICKS };
        RosterInfo { nonce, ticks, ..self }
    }

    /// Only a stored roster may lack them. It takes no write, and its first seal begins them.
    pub fn keeps_trails(&self) -> bool {
        self.ticks.is_some()
    }

    /// Whether it has come by way of a node of 0.3.0. One that such a node drew up has any nonce, but seats it too.
    pub fn has_lost_its_ticks(&self) -> bool {
        let could_keep_trails = self.seats.iter().all(|seat| seat.supports(Features::TRAILS));
        self.nonce & HAS_TICKS != 0 && !self.keeps_trails() && could_keep_trails
    }

    pub fn size(&self) -> u8 {
        self.seats.len() as u8
    }

    /// That of a founder which has yet to find enough hosts. It has no records, and no other node takes it in.
    pub fn is_founders_first(&self) -> bool {
        self.epoch == 1 && !self.serving
    }

    /// Whether a recovery drew it up.
    pub fn is_recovery(&self) -> bool {
        self.recovered_at == self.epoch
    }

    /// The latest recovery that each part of a span has itself been through.
    fn recoveries(&self, span: Span) -> RangeInclusiveMap<Id, u64> {
        let spared = self.spared.0.iter().filter_map(|(part, at)| Some((span.overlap(*part)?.range(), *at)));
        [(span.range(), self.recovered_at)].into_iter().chain(spared).collect()
    }

    /// The same, less the parts that have been through none. A merge that may have lost count of them shows nothing.
    pub fn sure_recoveries(&self, span: Span) -> Vec<(Span, u64)> {
        if self.recovered_at == 0 || self.spared.0.len() >= SPARED_MAX {
            return Vec::new();
        }
        self.recoveries(span).iter().filter(|(_, at)| **at > 0).map(|(part, at)| (part.into(), *at)).collect()
    }

    /// For the roster that two claims merge into.
    pub fn descending_from(self, parents: [(Span, &RosterInfo); 2]) -> RosterInfo {
        let recovered_at = parents[0].1.recovered_at.max(parents[1].1.recovered_at);
        let all = RangeInclusiveMap::from_iter(parents.iter().flat_map(|(span, it)| it.recoveries(*span)));
        let spared = all.iter().filter(|(_, at)| **at < recovered_at).map(|(part, at)| (part.into(), *at));
        let restarts = Restarts::merged(parents.map(|(span, it)| (span, &it.restarts)));
        RosterInfo { recovered_at, restarts, spared: Spared(spared.take(SPARED_MAX).collect()), ..self }
    }

    /// Whether no recovery of that span lies between the two.
    pub fn has_same_recoveries(&self, other: &RosterInfo, span: Span) -> bool {
        self.recovered_at == other.recovered_at || self.recoveries(span) == other.recoveries(span)
    }

    pub fn seat_of(&self, id: Id) -> Option<u8> {
        self.seats.iter().position(|seat| seat.id() == id).map(|index| index as u8)
    }

    /// The vote that a node casts here, if it is a member.
    pub fn vote_of(&self, node: &PeerInfo) -> Option<Vote> {
        self.vote_of_run(node.id(), node.boot)
    }

    pub fn vote_of_run(&self, id: Id, boot: Boot) -> Option<Vote> {
        let seat = self.seat_of(id)?;
        let fresh = self.seats[usize::from(seat)].boot == boot;
        let (has_excused, keeps_trails) = (self.seats.iter().any(is_excused), self.keeps_trails());
        Some(Vote { seat, fresh, blank: false, has_excused, keeps_trails })
    }

    /// The member that holds a ballot, and which run of it.
    pub fn orderer(&self, ballot: Ballot) -> (&Peer, Boot) {
        let lead = &self.seats[usize::from(self.lead)];
        match self.seats.get(usize::from(ballot.seat)) {
            Some(seat) if ballot.round > 0 => (seat, ballot.boot),
            _ => (lead, lead.boot),
        }
    }

    pub fn has_same_members(&self, other: &RosterInfo) -> bool {
        self.size() == other.size() && self.seats.iter().all(|seat| other.seat_of(seat.id()).is_some())
    }
}

impl Hash for RosterInfo {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.epoch, self.nonce, self.ticks).hash(state);
    }
}

impl fmt::Debug for RosterInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}{:?}", self.epoch, self.seats.iter().map(|seat| seat.id()).collect::<Vec<_>>())
    }
}

/// A seat that has no vote for as long as its roster lasts. Every write is then on a majority of the others, so
/// any of them may restart. It names a boot that no run has, which makes it blank to every release.
pub fn excused(member: &PeerInfo) -> Peer {
    Peer::new(PeerInfo { boot: Boot::default(), ..member.clone() })
}

pub fn is_excused(seat: &Peer) -> bool {
    seat.boot == Boot::default()
}

/// The fewest hosts that a roster serves with, and shrinks to.
pub fn hosts_min(replicas: u8) -> usize {
    replicas.min(3).into()
}

pub fn majority(size: usize) -> usize {
    size / 2 + 1
}

/// A short name for a set of nodes, so that a reply need not list a roster that the asker has guessed.
pub fn fingerprint(ids: impl Iterator<Item = Id>) -> u32 {
    ids.fold(0, |sum, id| sum ^ xxhash_rust::xxh3::xxh3_64(&id.0.to_be_bytes()) as u32)
}

/// The right to order a span's writes. The boot keeps a restarted orderer from reusing a stamp.
#[derive(Clone, Copy, Default, Eq, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub epoch: u64,
    #[n(1)]
    pub round: u32,
    #[n(2)]
    pub seat: u8,
    #[n(3)]
    pub boot: Boot,
}

impl Ballot {
    fn rank(&self) -> (u64, u32, u8, Option<Boot>) {
        (self.epoch, self.round, self.seat, kept("a-ballot-names-its-boot").then_some(self.boot))
    }

    /// Nothing in the epoch is lower, so its holder has no promises to gather.
    pub fn first(epoch: u64) -> Ballot {
        Ballot { epoch, ..Ballot::default() }
    }
}

impl Ord for Ballot {
    fn cmp(&self, other: &Ballot) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Ballot {
    fn partial_cmp(&self, other: &Ballot) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Ballot {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.rank().hash(state);
    }
}

impl PartialEq for Ballot {
    fn eq(&self, other: &Ballot) -> bool {
        self.cmp(other).is_eq()
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "e{}r{}s{}", self.epoch, self.round, self.seat)
    }
}

/// A write's place in its key's history.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Stamp {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub seq: u64,
}

impl Stamp {
    /// That of a record which was salvaged from a damaged store. It is below every epoch's.
    pub fn salvaged() -> Stamp {
        Stamp { seq: 1, ..Stamp::default() }
    }

    /// The stamp of the state that an epoch starts with.
    pub fn first(epoch: u64) -> Stamp {
        Stamp { ballot: Ballot::first(epoch), seq: 0 }
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.ballot, self.seq)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Vote {
    #[n(0)]
    pub seat: u8,
    /// Whether the roster names this run. A member that has restarted may have an old disk.
    #[n(1)]
    pub fresh: bool,
    /// Whether its disk is known to have lost what an earlier run did in this seat.
    #[cbor(n(2), default, skip_if = "codec::is_false")]
    pub blank: bool,
    /// Whether some seat of its roster is [`excused`].
    #[cbor(n(3), default, skip_if = "codec::is_false")]
    pub has_excused: bool,
    /// Whether its roster does, as the member knows it. One that has gone back to 0.3.0 doesn't.
    #[cbor(n(4), default, skip_if = "codec::is_false")]
    pub keeps_trails: bool,
}

impl Vote {
    /// That of the run which a roster names, where every seat votes.
    pub const fn fresh(seat: u8) -> Vote {
        Vote { seat, fresh: true, blank: false, has_excused: false, keeps_trails: false }
    }
}
