//! Where a range may stay while it awaits a better place.
//!
//! A choice by zones and distances changes with much that takes nothing from a range: an upgrade, a new position,
//! the restart of a node that isn't even a member. Only a missing copy or a wrong owner is worth a copy at full speed.

use super::{HOSTS_MAX, distinct_hosts, positions_if_apart, window};
use crate::types::Peer;

/// The holders that a range needs now, in ring order: its rightful owner, the members that may stay, and
/// `rightful` holders for the seats that are left. Nodes that are all in one place go to ring order at once.
pub fn interim<'a>(
    clockwise: impl IntoIterator<Item = &'a Peer>,
    is_eligible: impl Fn(&Peer) -> bool,
    rightful: &[Peer],
    is_member: impl Fn(&Peer) -> bool,
) -> Vec<Peer> {
    if rightful.iter().all(&is_member) {
        return rightful.to_vec();
    }
    let hosts = distinct_hosts(clockwise, HOSTS_MAX, is_eligible);
    // A choice by positions may come out as ring order too, and is then no more urgent than any other.
    if hosts.starts_with(rightful) && positions_if_apart(&hosts.iter().collect::<Vec<_>>()).is_empty() {
        return rightful.to_vec();
    }
    let mut places: Vec<usize> = (0..hosts.len()).collect();
    places.sort_by_key(|&place| {
        let peer = &hosts[place];
        // A leaving node looks no farther back for its seats.
        let may_stay = is_member(peer) && place <= window(rightful.len());
        (place > 0, !may_stay, !rightful.contains(peer))
    });
    places.truncate(rightful.len());
    places.sort_unstable();
    places.into_iter().map(|place| hosts[place].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::test_peer;

    /// Nodes are letters, in ring order from `a`.
    fn due(ring: &str, rightful: &str, members: &str) -> String {
        let peer = |name: char| test_peer(name as u8, &name.to_string());
        let (ring, rightful): (Vec<Peer>, Vec<Peer>) =
            (ring.chars().map(peer).collect(), rightful.chars().map(peer).collect());
        let due = interim(&ring, |_| true, &rightful, |peer| members.contains(&peer.host));
        due.iter().map(|peer| peer.host.as_str()).collect()
    }

    #[test]
    fn a_full_range_stays_where_it_is() {
        assert_eq!(due("abcdef", "aef", "abc"), "abc");
    }

    #[test]
    fn an_empty_seat_goes_to_a_rightful_holder() {
        assert_eq!(due("acdef", "aef", "abc"), "ace");
    }

    #[test]
    fn a_new_owner_displaces_a_member_that_would_go_anyway() {
        assert_eq!(due("abcdef", "adf", "bcd"), "abd");
    }

    #[test]
    fn ring_order_is_due_at_once() {
        assert_eq!(due("abcdef", "abc", "acd"), "abc");
    }

    #[test]
    fn a_member_stays_no_farther_than_it_would_look_on_leaving() {
        assert_eq!(due("abcdefghij", "abe", "abi"), "abi");
        assert_eq!(due("abcdefghij", "abd", "abj"), "abd");
    }
}
