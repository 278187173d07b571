//! Which roster may follow which. An orderer checks this before it seals, as a seal can't be undone.

use smallvec::SmallVec;

use crate::placement::{HOSTS_MAX, are_apart, by_host};
use crate::types::{Id, Peer, RosterInfo, hosts_min, is_excused, kept, majority};

/// Why a roster may not follow another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// Members order rosters by epoch alone.
    EpochNotHigher,
    /// One node would have two votes.
    NodeSeatedTwice,
    /// The lead writes without reading first, so it must have the first state.
    LeadLacksRecords,
    /// Rule 15: the loss of a minority must leave both a quorum and a full copy.
    TooFewHaveRecords,
    /// Rule 18: a range that has had three copies keeps three, whatever its hosts are called.
    TooFewSeats,
    /// Rule 18: a range begins to serve only once three hosts have its records, and never stops.
    ServingChanged,
    /// A write without a trail would make the key forget the earlier ones, and not say so.
    TrailsEnded,
}

/// How many of these nodes can fail apart from one another.
pub fn count_hosts<'a>(nodes: impl IntoIterator<Item = &'a Peer>) -> usize {
    let nodes: SmallVec<[&Peer; HOSTS_MAX]> = nodes.into_iter().collect();
    // Every write asks this of its roster.
    if nodes.len() <= HOSTS_MAX && are_apart(&nodes) { nodes.len() } else { by_host(nodes).len() }
}

/// Rule 19: with three replicas or more, a range takes writes only while its members are on three hosts. One
/// failure could otherwise take every disk that acknowledged a write.
pub fn may_write<'a>(members: impl IntoIterator<Item = &'a Peer>, replicas: u8) -> bool {
    replicas < 3 || count_hosts(members) >= hosts_min(replicas) || !kept("writes-need-three-hosts")
}

/// Rule 19: whether one of several hosts has two seats, so that a quorum could be on too few of them.
pub fn seats_a_host_twice(members: &[&Peer]) -> bool {
    (2..members.len()).contains(&count_hosts(members.iter().copied())) && kept("no-host-is-a-quorum")
}

/// Whether a fence is so far above an epoch that only a recovery explains it. The roster of that epoch has then ended.
pub fn is_a_recovery_ahead(fence: u64, epoch: u64) -> bool {
    fence.saturating_sub(epoch) >= 1 << 31 && kept("an-ended-roster-leaps-no-fence")
}

/// Rule 25: whether some quorum of a chosen roster may have no sealed member but one that has restarted. The rest
/// would then have no second word. An only member attests its seal as it draws it, as one that it finds may be made up.
pub fn needs_attesting(old: &RosterInfo, next: &RosterInfo, has_sealed: impl Fn(&Peer) -> bool) -> bool {
    let sealed = next.seats.iter().filter(|seat| !is_excused(seat) && has_sealed(seat));
    old.size() > 1 && sealed.count() < majority(next.seats.len()) && kept("a-chosen-roster-is-attested")
}

/// `has_records` says which members of `old` have every record. A recovery is outside this rule.
pub fn check(
    old: &RosterInfo,
    next: &RosterInfo,
    replicas: u8,
    has_records: impl Fn(Id) -> bool,
) -> Result<(), Breach> {
    let is_full = |seat: &&Peer| old.seat_of(seat.id()).is_some() && has_records(seat.id());
    let full: Vec<&Peer> = next.seats.iter().filter(is_full).collect();
    let (size, least) = (next.seats.len(), hosts_min(replicas));
    // One or two members are too few to swap one out, so they grow by one first. They survive no loss either way.
    let is_first_growth = full.len() == old.seats.len() && size == old.seats.len() + 1;
    let is_reseating = next.has_same_members(old);
    let is_founding = !old.serving && size <= least;
    let may_serve = old.serving || count_hosts(full.iter().copied()) >= least;

    let demand = |holds: bool, breach| if holds { Ok(()) } else { Err(breach) };
    demand(next.epoch > old.epoch, Breach::EpochNotHigher)?;
    demand(
        (0..).zip(&next.seats).all(|(n, seat)| next.seat_of(seat.id()) == Some(n)),
        Breach::NodeSeatedTwice,
    )?;
    demand(next.seats.get(usize::from(next.lead)).iter().any(is_full), Breach::LeadLacksRecords)?;
    demand(
        full.len() >= majority(size) || is_first_growth || is_reseating || is_founding,
        Breach::TooFewHaveRecords,
    )?;
    demand(size >= least.min(old.seats.len()) || !kept("three-copies-stay-three"), Breach::TooFewSeats)?;
    demand(next.keeps_trails() || !old.keeps_trails(), Breach::TrailsEnded)?;
    demand(if next.serving { may_serve } else { !old.serving }, Breach::ServingChanged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{PeerInfo, Roster, test_peer};

    #[test]
    fn hosts_are_counted_as_by_comparing_every_pair() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let node = |key| {
                let mut node = PeerInfo::clone(&test_peer(key, &random.u8(..4).to_string()));
                node.contact.addr.set_ip([192, 0, 2, random.u8(..4)].into());
                Peer::new(PeerInfo { machine: random.u64(..5).checked_sub(1), ..node })
            };
            let (mut nodes, mut hosts) = (Vec::from_iter((0..6).map(node)), Vec::<&Peer>::new());
            nodes.sort_by_key(|node| !node.is_labelled());
            for node in &nodes {
                if !hosts.iter().any(|other| other.may_share_host(node)) {
                    hosts.push(node);
                }
            }
            assert_eq!((count_hosts(&nodes), may_write(&nodes, 7)), (hosts.len(), hosts.len() >= 3));
        }
    }

    /// Each letter is a node, on the host of that letter in lower case.
    fn roster(epoch: u64, nodes: &str) -> RosterInfo {
        let seats = nodes.bytes().map(|node| test_peer(node, &char::from(node).to_lowercase().to_string()));
        RosterInfo { epoch, ..RosterInfo::first(seats.collect()) }
    }

    fn follow(old: &str, next: &str, full: &str) -> Result<(), Breach> {
        check(&roster(1, old), &roster(2, next), 3, |id| roster(1, full).seat_of(id).is_some())
    }

    #[test]
    fn a_majority_of_the_next_roster_has_the_records() {
        assert_eq!(follow("abc", "abx", "ab"), Ok(()));
        assert_eq!(follow("abc", "abx", "ac"), Err(Breach::TooFewHaveRecords));
        assert_eq!(follow("abc", "axy", "abc"), Err(Breach::TooFewHaveRecords));
        assert_eq!(follow("a", "ax", "a"), Ok(()));
        assert_eq!(follow("a", "axy", "a"), Err(Breach::TooFewHaveRecords));
    }

    #[test]
    fn three_copies_stay_three_even_on_one_host() {
        assert_eq!(follow("aAb", "ab", "aAb"), Err(Breach::TooFewSeats));
        assert_eq!(follow("aAbc", "abc", "aAbc"), Ok(()));
    }

    fn with_old_seat(mut roster: RosterInfo) -> RosterInfo {
        roster.seats[2] = Peer::new(PeerInfo { profile: None, ..(*roster.seats[2]).clone() });
        roster
    }

    #[test]
    fn trails_begin_and_never_end() {
        let with_trails = |epoch| roster(epoch, "abc").with_ticks(Some(Default::default()));
        let follow = |old, next| check(&old, &next, 3, |_| true);
        assert_eq!(follow(roster(1, "abc"), with_trails(2)), Ok(()));
        assert_eq!(follow(with_trails(1), roster(2, "abc")), Err(Breach::TrailsEnded));
    }

    #[test]
    fn a_roster_whose_ticks_an_old_node_has_dropped_is_not_adopted() {
        let is_adopted =
            |info| crate::rules::adopt(None, &Roster::new(info), &test_peer(b'a', "a"), &[]).is_some();
        let drawn = |ticks| RosterInfo { nonce: u64::MAX, ..roster(2, "abc") }.with_ticks(ticks);
        let passed_on = RosterInfo { ticks: None, ..drawn(Some(Default::default())) };
        assert!(is_adopted(drawn(None)) && is_adopted(drawn(Some(Default::default()))));
        assert!(is_adopted(with_old_seat(passed_on.clone())) && !is_adopted(passed_on));
    }

    #[test]
    fn a_roster_is_later_and_well_made() {
        assert_eq!(check(&roster(2, "abc"), &roster(2, "abc"), 3, |_| true), Err(Breach::EpochNotHigher));
        assert_eq!(follow("abc", "aab", "abc"), Err(Breach::NodeSeatedTwice));
        assert_eq!(follow("abc", "xab", "abc"), Err(Breach::LeadLacksRecords));
    }

    #[test]
    fn a_range_first_serves_on_three_hosts_and_writes_only_there() {
        let begin =
            |nodes| check(&RosterInfo { serving: false, ..roster(1, nodes) }, &roster(2, nodes), 3, |_| true);
        assert_eq!((begin("abc"), begin("aAb")), (Ok(()), Err(Breach::ServingChanged)));
        let writes = |nodes, replicas| may_write(&roster(1, nodes).seats, replicas);
        assert_eq!((writes("abc", 7), writes("aAb", 3), writes("aA", 2)), (true, false, true));
    }
}
