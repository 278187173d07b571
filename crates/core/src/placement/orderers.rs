//! Which of a range's holders should order its writes, and who comes next. Entry nodes, elections and handovers all
//! ask here, so they agree without asking each other.

use smallvec::SmallVec;

use crate::types::{Ballot, Fitness, Peer, Roster};

/// `holders` are in ring order. The first of the result should order the writes, and each other should take over
/// from those before it.
pub fn orderers(holders: &[Peer]) -> SmallVec<[&Peer; 8]> {
    let mut line: SmallVec<[&Peer; 8]> = holders.iter().collect();
    line.sort_by_key(|peer| peer.fitness() != Fitness::Good);
    line
}

/// The same for a roster, by the `latest` records of its members.
pub(crate) fn seated_orderers(roster: &Roster, latest: impl Fn(&Peer) -> Peer) -> Vec<Peer> {
    orderers(&Vec::from_iter(roster.seats.iter().map(latest))).into_iter().cloned().collect()
}

/// The member that a ballot's holder is making way for, if its line is slow. It then takes no more writes.
pub(crate) fn relief(roster: &Roster, ballot: Ballot, latest: impl Fn(&Peer) -> Peer) -> Option<Peer> {
    let is_slow = |peer: &Peer| peer.fitness() != Fitness::Good;
    is_slow(&latest(roster.owner(ballot).0)).then_some(())?;
    seated_orderers(roster, latest).into_iter().find(|peer| !is_slow(peer))
}
