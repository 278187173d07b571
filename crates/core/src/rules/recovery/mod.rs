//! What a recovery makes of the copies that it has read, and when it has taken effect.
//!
//! Each copy stands still from before it is read until the recovery is decided: it takes no write, and gives no vote.
//! The rules are numbered as in docs/internals/recovery.md.

pub(crate) mod bytes;
pub(crate) mod caches;
mod discredit;
pub(crate) mod doubts;
pub(crate) mod shortfall;

use minicbor::{Decode, Encode};

use self::caches::Outcome;
use super::{Cell, Holding, Slot, Votes};
use crate::types::codec::is_false;
use crate::types::{
    Ballot, Boot, Id, PeerInfo, Roster, RosterInfo, Stamp, Summary, Tick, TickBounds, Vote, is_excused, kept,
    majority,
};

/// What one disk has of a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Trace {
    #[n(0)] pub stamp: Stamp,
    /// For a record that was copied or salvaged, and so has no stamp that counts: the one that it had.
    #[n(1)] pub date: Option<Stamp>,
    /// The digest of its record, if it has one.
    #[n(2)] pub record: Option<u64>,
    #[cbor(n(3), default)] pub has_trail: bool,
    /// The upper half of that digest.
    #[cbor(n(4), default)] pub record_high: u64,
    #[cbor(n(5), default, skip_if = "is_false")] pub is_grave: bool,
    /// From the switch on, for a record.
    #[n(6)] pub bytes: Option<bytes::Testimony>,
    /// For a record, that of its last change. Nodes before 0.5.1 don't tell.
    #[n(7)] pub tick: Option<Tick>,
    /// A stamp that it is known to be as new as, present or not. It is sent for a whole stretch.
    #[cbor(skip)] pub as_of: Option<Stamp>,
}

impl Trace {
    pub(crate) fn of(id: Id, Cell { stamp, record }: &Cell, date: Option<Stamp>) -> Trace {
        let has_trail = record.as_ref().is_some_and(|record| record.trail.is_some());
        let is_grave = record.as_ref().is_some_and(|record| record.is_grave());
        let (stamp, tick) = (*stamp, record.as_ref().map(|record| record.changed_at()));
        let digest = record.as_ref().map(|record| Summary::of(id, record).digest);
        let (record, record_high) = (digest.map(|it| it as u64), (digest.unwrap_or(0) >> 64) as u64);
        Trace { stamp, date, record, record_high, has_trail, is_grave, bytes: None, tick, as_of: None }
    }

    /// What it adds to its bucket's digest.
    pub(super) fn digest(&self) -> u128 {
        u128::from(self.record_high) << 64 | u128::from(self.record.unwrap_or(0))
    }
}

/// What the survivors amount to. The gravest comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// A quorum that has the records, which needs no recovery.
    Quorum,
    /// They hold every acknowledged write, unless one of their disks is old.
    Intact,
    MayLackWrites,
}

/// The nodes that a recovery reads, and what each holds at one point of the ring.
#[derive(Clone)]
pub struct Survivors<'a>(pub Vec<(&'a PeerInfo, Option<&'a Slot>)>);

impl<'a> Survivors<'a> {
    fn holdings(&self) -> impl Iterator<Item = (&'a PeerInfo, &'a Holding)> {
        self.0.iter().filter_map(|(node, slot)| Some((*node, (*slot)?.holding()?)))
    }

    /// The newest that any of them knows of.
    pub fn roster(&self) -> Option<&'a Roster> {
        self.holdings().map(|(_, held)| held.newest_roster()).max_by_key(|roster| roster.epoch)
    }

    /// What the recovered roster starts with. It keeps trails if any of theirs does, or was about to. It has no past, since
    /// notes may be lost.
    pub fn ticks(&self) -> Option<TickBounds> {
        let known = |(_, held): (_, &'a Holding)| {
            let rosters = [&held.roster].into_iter().chain(&held.superseded).chain(&held.seal_state.seal);
            rosters.filter_map(|roster| roster.ticks).chain(held.ticks)
        };
        let bounds = self.holdings().flat_map(known).reduce(TickBounds::highest)?;
        Some(TickBounds { past: Default::default(), ..bounds })
    }

    /// Release 0.3.0 recovered by sealing the survivors, and what that left may lack the roster's writes.
    fn intact_vote(&self, node: &PeerInfo, held: &Holding) -> Option<Vote> {
        let is_member = held.roster.epoch == self.roster()?.epoch;
        held.vote(node).filter(|vote| is_member && !vote.blank && !held.seal_state.is_under_recovery())
    }

    /// Rule R1.
    pub fn verdict(&self) -> Verdict {
        let Some(size) = self.roster().map(|roster| roster.size()) else { return Verdict::MayLackWrites };
        let intact = || self.holdings().filter(|(node, held)| self.intact_vote(node, held).is_some());
        let votes: Votes = intact().filter_map(|(node, held)| held.vote(node)).collect();
        let has_records =
            intact().any(|(_, held)| !held.hollow) || !kept("intact-survivors-have-the-records");
        let is_behind = |id: Id| intact().any(|(node, _)| node.id() == id);
        let mut seals = intact().flat_map(|(_, held)| &held.seal_state.seal);
        match () {
            _ if !has_records => Verdict::MayLackWrites,
            _ if votes.is_quorum(size) => Verdict::Quorum,
            _ if !votes.is_intact_majority(size) && kept("intact-survivors-are-a-majority") => {
                Verdict::MayLackWrites
            }
            _ if seals.any(|next| may_have_written(next, is_behind)) => Verdict::MayLackWrites,
            _ => Verdict::Intact,
        }
    }

    /// Rule R2: which of them has a key's newest state, given what each has. With `intact_only`, only votes count.
    pub fn newest(&self, traces: &[Trace], intact_only: bool) -> Option<usize> {
        self.newest_with_date(traces, intact_only).map(|(place, _)| place)
    }

    fn newest_with_date(&self, traces: &[Trace], intact_only: bool) -> Option<(usize, Stamp)> {
        let copies = || self.0.iter().zip(traces);
        let has_undated = copies()
            .any(|((_, slot), it)| it.record.is_some() && self.date(*slot, it).or(it.as_of).is_none());
        let date = |(place, ((node, slot), trace)): (usize, (&(&PeerInfo, Option<&Slot>), &Trace))| {
            let is_vote = |held: &Holding| {
                self.intact_vote(node, held).is_some() && (!held.hollow || trace.stamp > held.floor)
            };
            let is_heeded = !intact_only || slot.and_then(Slot::holding).is_some_and(is_vote);
            // A record with no date may be later than any absence.
            let as_of = trace.as_of.filter(|_| trace.record.is_some() || !has_undated);
            let date = self.date(*slot, trace).max(as_of).or_else(|| self.guess_date(*slot, trace, traces));
            Some((date.filter(|_| is_heeded)?, trace.record.is_some(), place))
        };
        copies().enumerate().filter_map(date).max().map(|(date, _, place)| (place, date))
    }

    /// The digest of the newest record, if the key has one. Each state that a filled digest has `proven` is one more copy.
    pub fn newest_record(self, traces: &[Trace], proven: &[Trace], intact_only: bool) -> Option<u64> {
        self.outcome(traces, proven, intact_only).record
    }

    pub fn outcome(mut self, traces: &[Trace], proven: &[Trace], intact_only: bool) -> Outcome {
        let dated = |it: &Trace| {
            let same = proven.iter().filter(|proof| it.record.is_some() && proof.record == it.record);
            Trace { as_of: same.map(|proof| proof.as_of).fold(it.as_of, Option::max), ..*it }
        };
        let all = Vec::from_iter(traces.iter().chain(proven).map(dated));
        let Some(&(node, _)) = self.0.first() else { return Outcome::default() };
        self.0.resize(all.len(), (node, None));
        let newest = self.newest_with_date(&all, intact_only);
        let record = newest.and_then(|(place, _)| all[place].record);
        let is_live = record.is_some() && traces.iter().any(|it| it.record == record && !it.is_grave);
        let tick = traces.iter().filter(|it| it.record == record).find_map(|it| it.tick);
        Outcome { date: newest.map(|(_, date)| date), record, tick, is_live }
    }

    /// A stamp at which the key had that state. Only a full copy denies a key that it merely lacks.
    fn date(&self, slot: Option<&Slot>, trace: &Trace) -> Option<Stamp> {
        let (epoch, nonce) = self.roster().map_or((0, 0), |roster| (roster.epoch, roster.nonce));
        match slot {
            Some(Slot::Held(held)) if held.is_sealed_into(nonce) => Some(Stamp::first(epoch)),
            Some(Slot::Held(held)) if !held.hollow || !kept("a-partial-copy-denies-no-key") => {
                Some(trace.stamp.max(held.floor))
            }
            _ if trace.stamp > Stamp::salvaged() => Some(trace.stamp),
            _ => trace.date,
        }
    }

    /// Earlier releases copied records with no date. Those go after all that is dated, but before the roster. A former
    /// member's go first, and so do any whose key has since been given a trail.
    fn guess_date(&self, slot: Option<&Slot>, trace: &Trace, all: &[Trace]) -> Option<Stamp> {
        let epoch = self.roster().map_or(0, |roster| roster.epoch);
        let recent = Ballot { round: u32::MAX, ..Ballot::first(epoch.saturating_sub(1)) };
        let is_old =
            matches!(slot, Some(Slot::Fence(1..))) || all.iter().any(|it| it.has_trail && !trace.has_trail);
        trace.record.map(|_| if is_old { trace.stamp } else { Stamp { ballot: recent, seq: 0 } })
    }
}

/// Whether the roster that a seal names has a majority without the members that are known not to have adopted it.
pub fn may_have_written(next: &RosterInfo, is_behind: impl Fn(Id) -> bool) -> bool {
    let others = next.seats.iter().filter(|seat| !is_excused(seat) && !is_behind(seat.id()));
    others.count() >= majority(next.seats.len()) && kept("intact-survivors-hold-up-their-seal")
}

/// A recovery that has yet to take effect, as a node that stands still for it knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Motion {
    /// The roster whose first state the draft would be. Its lead is the agent.
    #[n(0)] pub roster: Roster,
    /// The highest epoch that any survivor holds, is sealed into or has a fence for.
    #[n(1)] pub epoch_read: u64,
    /// The seats that are known to have sealed the draft, as a bit set, and those that never will.
    #[n(2)] pub sealed: u32,
    #[n(3)] pub declined: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Chosen,
    Abandoned,
}

impl Motion {
    pub fn new(roster: Roster, epoch_read: u64) -> Motion {
        Motion { roster, epoch_read, sealed: 0, declined: 0 }
    }

    fn bit(&self, node: Id) -> u32 {
        self.roster.seat_of(node).map_or(0, |seat| 1 << seat)
    }

    pub fn hear(&mut self, other: &Motion) {
        (self.sealed, self.declined) = (self.sealed | other.sealed, self.declined | other.declined);
    }

    /// Only a roster that was chosen is ever installed.
    pub fn note_installed(&mut self) {
        self.sealed = u32::MAX;
    }

    /// Rule R3: the agent seals first, once every node that it read or seated has pledged. So whoever hears of a
    /// seal knows the agent's word too, and the rest can decide without it.
    pub fn seal(&mut self, me: Id) {
        if (self.sealed | self.bit(me)) >> self.roster.lead & 1 == 1 || !kept("the-agent-seals-first") {
            self.sealed |= self.bit(me) & !self.declined;
        }
    }

    /// For a seat that has restarted or has waited too long. The missing members may have served since.
    pub fn decline(&mut self, me: Id) {
        self.declined |=
            self.bit(me) & if kept("a-seat-keeps-to-its-seal") { !self.sealed } else { u32::MAX };
    }

    /// For a seat that has no pledge. It declines only if it would know of having sealed: its disk has been through
    /// the seated run, and knows no roster that could have ended its pledge.
    pub fn decline_unpledged(&mut self, me: Id, boots: &[Boot], epoch_held: u64) {
        let remembers = self.roster.seats.iter().any(|seat| seat.id() == me && boots.contains(&seat.boot));
        if (remembers || !kept("a-blank-seat-declines-nothing")) && epoch_held <= self.epoch_read {
            self.decline(me);
        }
    }

    /// Rule R3.
    pub fn decision(&self) -> Option<Decision> {
        let needed = if kept("a-quorum-decides-a-recovery") { majority(self.roster.seats.len()) } else { 1 };
        let voters = self.roster.seats.iter().filter(|seat| !is_excused(seat)).count();
        let is_hopeless = self.declined >> self.roster.lead & 1 == 1
            || voters < needed + self.declined.count_ones() as usize;
        match self.sealed.count_ones() as usize >= needed {
            true => Some(Decision::Chosen),
            false => is_hopeless.then_some(Decision::Abandoned),
        }
    }

    /// Rule R4: whether an installed roster shows that the range has gone on without those that stand still. One that
    /// a survivor's seal names shows no such thing, and would serve if they joined it.
    pub fn yields_to(&self, installed: &RosterInfo) -> bool {
        installed.epoch > self.epoch_read || !kept("a-pledge-outlasts-a-known-seal")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::test_peer;

    #[test]
    fn a_recovery_keeps_trails_if_any_survivor_does_and_starts_with_their_highest_ticks() {
        let bounds = |ceiling, horizon| {
            Some(TickBounds { ceiling: Tick(ceiling), horizon: Tick(horizon), ..Default::default() })
        };
        let node = test_peer(1, "a");
        let slot = |first, ticks| {
            let roster = Roster::new(RosterInfo::first(vec![node.clone()]).with_ticks(first));
            Slot::Held(Holding { ticks, ..Holding::new(roster, false) })
        };
        let slots = [slot(None, None), slot(bounds(5, 4), None), slot(bounds(1, 1), bounds(9, 2))];
        let ticks = |count: usize| {
            Survivors(slots[..count].iter().map(|slot| (&*node, Some(slot))).collect()).ticks()
        };
        assert_eq!([1, 2, 3].map(ticks), [None, bounds(5, 4), bounds(9, 4)]);
    }

    #[test]
    fn a_record_with_no_date_gives_way_only_to_what_is_known_to_be_later() {
        let node = test_peer(1, "a");
        let roster = Roster::new(RosterInfo { epoch: 9, ..RosterInfo::first(vec![node.clone()]) });
        let hollow = Slot::Held(Holding::new(roster, true));
        let newest = |undated, other| {
            Survivors(vec![(&*node, Some(&hollow)), (&*node, None)]).newest(&[undated, other], false)
        };
        let undated = Trace { record: Some(1), ..Trace::default() };
        let dated = Trace { record: Some(2), date: Some(Stamp::first(5)), ..Trace::default() };
        let absent = Trace { as_of: Some(Stamp::first(9)), ..Trace::default() };
        assert_eq!([dated, absent].map(|other| newest(undated, other)), [Some(0); 2]);
        assert_eq!(newest(undated, Trace { has_trail: true, ..dated }), Some(1));
        let is_guessed = |other| {
            Survivors(vec![(&*node, Some(&hollow)), (&*node, None)]).is_guessed(&[undated, other], &[])
        };
        assert_eq!([dated, absent].map(is_guessed), [true; 2]);
        assert_eq!(
            [undated, Trace::default(), Trace { has_trail: true, ..dated }].map(is_guessed),
            [false; 3]
        );
        let in_whole_bucket = Trace { as_of: Some(Stamp::first(4)), ..undated };
        assert_eq!([dated, absent].map(|other| newest(in_whole_bucket, other)), [Some(1); 2]);
    }
}
