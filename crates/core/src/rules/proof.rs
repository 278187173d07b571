//! When a get's answer is proven: by members' reports alone, or by an orderer's copy and a round of heartbeats.

pub mod logbook;
pub mod receipts;
pub mod sealed;

use crate::rules::Votes;
use crate::types::kept;
use crate::wire::{Content, KeyState};

/// The contents that the reports prove to have been the key's at some moment since they were asked for.
///
/// A quorum at or above a stamp, under its ballot, shows that it was chosen. A quorum at or below it shows
/// that nothing later had been. Stamps of one ballot that show one version stand together, since a version
/// never comes back; an absence can, so each of its stamps stands alone.
///
/// Rule 26: a state counts only from the stamp by which two seats have it. The caller gives each reporter one seat.
pub fn proven(reports: &[KeyState]) -> impl Iterator<Item = Content> {
    let gist = |it: &KeyState| {
        let seq = (it.content == Content::Absent).then_some(it.stamp.seq);
        (it.content, it.stamp.ballot, seq, it.size, it.vote.has_excused)
    };
    // As they nearly always do. Any quorum of them then has two holders.
    let all_agree = reports.windows(2).all(|pair| gist(&pair[0]) == gist(&pair[1]));
    let is_proven = move |it: &&KeyState| match all_agree {
        true => reports.iter().map(|it| it.vote).collect::<Votes>().is_quorum(it.size),
        false => is_proven_among(reports, it),
    };
    let candidates = reports.iter().take(if all_agree { 1 } else { reports.len() });
    candidates.filter(|it| it.content != Content::Unknown).filter(is_proven).map(|it| it.content)
}

fn is_proven_among(reports: &[KeyState], candidate: &KeyState) -> bool {
    let ballot = candidate.stamp.ballot;
    // Rule 22: two histories of a ballot may have given one stamp to two states.
    let is_twin = |other: &KeyState| {
        other.stamp == candidate.stamp
            && ![candidate.content, Content::Unknown].contains(&other.content)
            && kept("a-stamp-vouches-for-one-state")
    };
    let peers = || {
        let is_of_epoch = move |other: &KeyState| other.stamp.ballot.epoch == ballot.epoch;
        let of_epoch = reports.iter().filter(move |it| is_of_epoch(it) || !kept("a-get-counts-one-epoch"));
        of_epoch.filter(|other| !is_twin(other) && has_same_roster(candidate, other))
    };
    let is_alike = |other: &&KeyState| {
        other.stamp.ballot == ballot && other.content == candidate.content && other.content != Content::Absent
    };
    let alike = peers().filter(is_alike).map(|other| other.stamp);
    let (low, high) = alike
        .fold((candidate.stamp, candidate.stamp), |(low, high), stamp| (low.min(stamp), high.max(stamp)));
    // Rule 21: another version between two that are alike shows that the ballot stamped two histories.
    let is_not_past = |other: &&KeyState| {
        other.stamp <= low || is_alike(other) || other.stamp <= high && !kept("a-get-spans-no-other-version")
    };
    let not_past: Votes = peers().filter(is_not_past).map(|other| other.vote).collect();
    let is_second = |it: &&KeyState| {
        peers().filter(is_alike).any(|first| first.vote.seat != it.vote.seat && first.stamp <= it.stamp)
    };
    let seconded = match candidate.content {
        _ if candidate.size == 1 || !kept("a-get-needs-two-holders") => Some(low),
        Content::Absent => precedes_an_absence(candidate, peers()).then_some(low),
        _ => peers().filter(is_alike).filter(is_second).map(|it| it.stamp).min(),
    };
    let Some(seconded) = seconded else { return false };
    let has_reached = |other: &&KeyState| {
        (other.stamp >= seconded || is_alike(other))
            && (other.stamp.ballot == ballot || !kept("a-get-is-chosen-in-one-ballot"))
    };
    let reached: Votes = peers().filter(has_reached).map(|other| other.vote).collect();
    (not_past.is_quorum(candidate.size) || !kept("a-get-is-not-stale"))
        && (reached.is_quorum(candidate.size) || !kept("a-get-is-chosen"))
}

/// Whether the next stamp of another seat, at or above, is an absence too, as sweeps leave absences many stamps. One
/// below would not do: it may be a laggard's, from before the write that a liar denies.
fn precedes_an_absence<'a>(absence: &KeyState, peers: impl Iterator<Item = &'a KeyState> + Clone) -> bool {
    let mut later = peers.filter(|it| it.vote.seat != absence.vote.seat && it.stamp >= absence.stamp);
    let next = later.clone().map(|it| it.stamp).min().filter(|next| next.ballot == absence.stamp.ballot);
    later.any(|it| Some(it.stamp) == next && it.content == Content::Absent)
}

/// Rule 26: no reporter sets the quorum for the others.
fn has_same_roster(one: &KeyState, other: &KeyState) -> bool {
    (one.size, one.vote.has_excused) == (other.size, other.vote.has_excused)
}

/// Rule 12: whether what an orderer read from its own copy may be shown. The orderer has had a quorum in step with it,
/// or drew the roster up, and took the sequence number `read_at`.
///
/// `confirmed` is the number of the latest round of heartbeats that a quorum answered, each with nothing that the
/// orderer's [`logbook`] lacks. One that began after the read shows that no other ballot had written anything. The
/// orderer's own writes are in its copy before they are chosen, so those that the read saw must be chosen too.
pub fn orderers_copy_stands(read_at: u64, confirmed: u64, saw_unchosen: impl FnOnce() -> bool) -> bool {
    (confirmed > read_at || !kept("a-page-waits-for-its-ballot"))
        && (!saw_unchosen() || !kept("a-page-waits-for-its-writes"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Ballot, Boot, Stamp, Version, Vote};

    fn value(serial: u64) -> Content {
        Content::Present { version: Version { boot: Boot(1), serial }, len: 1 }
    }

    /// Each report is a round, a sequence number and contents, from the next of three fresh members.
    fn reports(reports: &[(u32, u64, Content)]) -> Vec<KeyState> {
        let state = |(seat, &(round, seq, content)): (u8, &_)| {
            let stamp = Stamp { ballot: Ballot { round, ..Ballot::first(1) }, seq };
            KeyState { size: 3, vote: Vote::fresh(seat), stamp, content }
        };
        (0..).zip(reports).map(state).collect()
    }

    fn answer(states: &[(u32, u64, Content)]) -> Option<Content> {
        proven(&reports(states)).next()
    }

    #[test]
    fn the_short_way_gives_what_the_long_way_would() {
        let contents = [value(1), value(2), Content::Absent, Content::Unknown];
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..50_000 {
            let (size, usual) = (rng.u8(1..=7), contents[rng.usize(..4)]);
            let mut is_odd = || rng.u8(..12) == 0;
            let reports = Vec::from_iter((0..size).filter_map(|seat| {
                let ballot = Ballot { round: is_odd().into(), ..Ballot::first(1) };
                let (stamp, blank) = (Stamp { ballot, seq: is_odd().into() }, is_odd());
                let vote = Vote { fresh: !is_odd(), blank, has_excused: is_odd(), ..Vote::fresh(seat) };
                let content = if is_odd() { value(1) } else { usual };
                (!is_odd() && !is_odd()).then_some(KeyState { size, vote, stamp, content })
            }));
            let long =
                reports.iter().find(|it| it.content != Content::Unknown && is_proven_among(&reports, it));
            assert_eq!(proven(&reports).next(), long.map(|it| it.content), "{reports:?}");
        }
    }

    #[test]
    fn a_write_in_flight_needs_two_holders() {
        assert_eq!(answer(&[(1, 1, value(1)), (1, 3, value(3))]), None);
        assert_eq!(answer(&[(1, 1, value(1)), (1, 3, value(3)), (1, 2, value(2))]), None);
        assert_eq!(answer(&[(1, 1, value(1)), (1, 3, value(3)), (1, 3, value(3))]), Some(value(3)));
    }

    #[test]
    fn a_sweep_that_reached_one_member_delays_only_absent_keys() {
        assert_eq!(answer(&[(1, 1, value(1)), (1, 9, value(1))]), Some(value(1)));
        assert_eq!(answer(&[(1, 1, Content::Absent), (1, 9, Content::Absent)]), None);
        assert_eq!(answer(&[1, 5, 9].map(|seq| (1, seq, Content::Absent))), Some(Content::Absent));
    }

    #[test]
    fn one_absence_between_two_holders_is_not_proven() {
        let reports = reports(&[(1, 1, value(1)), (1, 5, Content::Absent), (1, 9, value(1))]);
        assert_eq!(Vec::from_iter(proven(&reports)), [value(1); 2]);
        assert_eq!(answer(&[(1, 1, value(1)), (1, 5, Content::Absent), (1, 9, value(9))]), None);
    }

    #[test]
    fn a_laggard_seconds_no_later_absence() {
        assert_eq!(answer(&[(1, 1, Content::Absent), (1, 5, Content::Absent), (1, 9, value(5))]), None);
    }

    #[test]
    fn one_report_of_a_smaller_roster_makes_no_quorum_of_the_others() {
        let state = |(seat, size)| KeyState {
            size,
            vote: Vote::fresh(seat),
            stamp: Stamp::first(1),
            content: value(1),
        };
        assert_eq!(proven(&[(0, 3), (1, 7), (2, 7)].map(state)).next(), None);
    }

    #[test]
    fn one_value_under_two_ballots_may_not_be_chosen() {
        assert_eq!(answer(&[(1, 1, value(1)), (3, 1, value(1))]), None);
    }

    #[test]
    fn hollow_members_vote_but_give_no_answer() {
        assert_eq!(answer(&[(0, 0, Content::Unknown), (0, 0, Content::Unknown)]), None);
        assert_eq!(answer(&[(0, 0, Content::Unknown), (0, 0, value(1))]), None);
        let state =
            |(seat, content)| KeyState { size: 5, vote: Vote::fresh(seat), stamp: Stamp::first(1), content };
        let reports = [(0, Content::Unknown), (1, value(1)), (2, value(1))].map(state);
        assert_eq!(proven(&reports).next(), Some(value(1)));
    }
}
