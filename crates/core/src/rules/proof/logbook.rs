//! Rule 12: a member confirms an orderer's copy only if the orderer remembers all that it has sent that member.
//!
//! An orderer that is put back with its memory keeps its ballot, so the ballot alone confirms nothing. It keeps a chain
//! of hashes over its proposals, and each write or sweep names a point on that chain. A member's answer to a
//! heartbeat names the points that it has seen, and the orderer looks them up.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::types::kept;
use crate::wire::{Leg, Waypoint};

/// A member that is further behind can't be checked.
const REMEMBERED_MAX: usize = 1 << 18;
/// A member with more gives up. A busy orderer audits its members before that.
pub const STRETCHES_MAX: usize = 512;

/// What an orderer has proposed under one ballot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Logbook {
    head: Waypoint,
    /// The hashes before the head's, the latest first.
    earlier: VecDeque<u32>,
    /// Where the last leg ended.
    sent: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audit {
    Remembered,
    Unknown,
    Forgotten,
}

impl Logbook {
    pub fn enter(&mut self, proposal: &[u8]) {
        self.earlier.truncate(REMEMBERED_MAX - 1);
        self.earlier.push_front(self.head.hash);
        let seed = if kept("a-waypoint-covers-all-before-it") { self.head.hash } else { 0 };
        let hash = xxh3_64_with_seed(proposal, seed.into()) as u32;
        self.head = Waypoint { count: self.head.count + 1, hash };
    }

    /// For a write that goes to every member. It joins on to the last such, so a member that gets both keeps one point.
    pub fn next_leg(&mut self) -> Leg {
        Leg { from: std::mem::replace(&mut self.sent, self.head.hash), to: self.head }
    }

    /// For what goes to one member.
    pub fn standstill(&self) -> Leg {
        Leg { from: self.head.hash, to: self.head }
    }

    pub fn count(&self) -> u64 {
        self.head.count
    }

    pub fn audit(&self, seen: &[Waypoint]) -> Audit {
        let audit = |point: &Waypoint| {
            let own = match self.head.count.checked_sub(point.count) {
                None => return Audit::Forgotten,
                Some(0) => Some(&self.head.hash),
                Some(age) => usize::try_from(age - 1).ok().and_then(|index| self.earlier.get(index)),
            };
            match own {
                None => Audit::Unknown,
                Some(own) if *own == point.hash => Audit::Remembered,
                Some(_) => Audit::Forgotten,
            }
        };
        let worst = seen.iter().map(audit).max().filter(|_| kept("an-orderer-remembers-what-it-sent"));
        worst.unwrap_or(Audit::Remembered)
    }
}

/// The stretches of a ballot's chain that a member has been sent. Each loss leaves one more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sightings {
    /// Each with the number of the sighting that gave it its end.
    stretches: Vec<(Leg, u64)>,
    count: u64,
    is_partial: bool,
}

impl Sightings {
    /// For a ballot that an earlier run may have taken writes under.
    pub fn after_a_restart() -> Sightings {
        Sightings { is_partial: kept("a-restarted-member-confirms-no-copy"), ..Sightings::default() }
    }

    pub fn note(&mut self, mut leg: Leg) {
        if self.is_partial
            || self.stretches.iter().any(|(known, _)| known.to == leg.to && leg.from == leg.to.hash)
        {
            return;
        }
        let leads_to_it =
            |(known, _): &(Leg, u64)| known.to.hash == leg.from || !kept("a-gap-keeps-both-ends");
        if let Some(before) = self.stretches.iter().rposition(leads_to_it) {
            leg.from = self.stretches.remove(before).0.from;
        }
        match self.stretches.iter_mut().find(|(known, _)| known.from == leg.to.hash || known.to == leg.to) {
            Some((after, _)) if after.from == leg.to.hash => after.from = leg.from,
            Some(_) => {}
            None => {
                self.count += 1;
                self.stretches.push((leg, self.count));
            }
        }
        if self.stretches.len() > STRETCHES_MAX {
            *self = Sightings { is_partial: true, ..Sightings::default() };
        }
    }

    /// Names what [`Sightings::ends`] gives now.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// An orderer that remembers these remembers all that this member has taken. `None` if that can't be said.
    pub fn ends(&self) -> Option<Vec<Waypoint>> {
        (!self.is_partial).then(|| self.stretches.iter().map(|(leg, _)| leg.to).collect())
    }

    /// The orderer has found the ends as of `count` on one chain, so the last of them speaks for the rest.
    pub fn note_audited(&mut self, count: u64) {
        let audited = self.stretches.iter().filter(|(_, seen)| *seen <= count);
        let last =
            audited.map(|(leg, _)| leg.to.count).max().filter(|_| kept("an-audit-leaves-the-last-end"));
        self.stretches.retain(|(leg, seen)| *seen > count || Some(leg.to.count) == last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn legs(book: &mut Logbook, count: usize) -> Vec<Leg> {
        let leg = |n: usize| {
            book.enter(&n.to_le_bytes());
            book.next_leg()
        };
        (0..count).map(leg).collect()
    }

    #[test]
    fn legs_join_in_any_order_and_an_audit_closes_the_gaps() {
        let (legs, mut seen) = (legs(&mut Logbook::default(), 7), Sightings::default());
        [0, 2, 3, 3, 1].into_iter().for_each(|n| seen.note(legs[n]));
        assert_eq!(seen.ends(), Some(vec![legs[3].to]));
        seen.note(legs[6]);
        assert_eq!(seen.ends(), Some(vec![legs[3].to, legs[6].to]));
        seen.note_audited(seen.count());
        assert_eq!(seen.ends(), Some(vec![legs[6].to]));
    }

    #[test]
    fn past_either_limit_nothing_is_confirmed() {
        let (mut book, mut seen) = (Logbook::default(), Sightings::default());
        let legs = legs(&mut book, REMEMBERED_MAX + 2);
        assert_eq!([0, 1].map(|n| book.audit(&[legs[n].to])), [Audit::Unknown, Audit::Remembered]);
        legs.iter().step_by(2).take(STRETCHES_MAX + 1).for_each(|leg| seen.note(*leg));
        assert_eq!(seen.ends(), None);
    }
}
