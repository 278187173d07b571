//! To the nodes on one side of a cut, the rest look dead. A recovery there would win over the other side's writes once the
//! cut heals. So only the side that is plainly the larger may recover unasked.

use anyhow::ensure;
use ringkeep_json::{Check, LostRange};

use crate::words::count;

/// A smaller ring's share of the IDs is much a matter of chance. A larger one has too many former nodes to count them.
const LARGE_RING_MIN: u64 = 100;

fn share_of_ids(range: &LostRange) -> f64 {
    range.start.0.distance_to(range.end.0).wrapping_sub(1) as f64 / u128::MAX as f64
}

/// `elsewhere` is the share of the IDs whose quorum may be among the silent. That shows a smaller side which has
/// forgotten the rest, or has taken in new nodes. It decides, unless all the silent have been counted.
fn is_larger_side(answered: u64, silent: u64, are_counted: bool, elsewhere: f64) -> bool {
    silent == 0 || silent < answered && elsewhere < if are_counted { 0.99 } else { 0.5 }
}

pub fn ensure_enough(check: &Check) -> anyhow::Result<()> {
    let is_elsewhere = |range: &&LostRange| range.waiting_for.len() >= range.survivors.len();
    let elsewhere = check.no_quorum.iter().filter(is_elsewhere).map(share_of_ids).sum();
    let others = check.others_away.filter(|_| check.nodes < LARGE_RING_MIN);
    let silent = check.unreachable.len() as u64 + others.unwrap_or(0);
    ensure!(
        is_larger_side(check.nodes, silent, others.is_some(), elsewhere),
        "nothing was changed: this node may be on the smaller side of a cut. {} answered, at least {silent} did not, \
         and those may be serving {:.0}% of the keys. A recovery here would undo their writes. Run `ringkeep check` \
         through a node on another network. Only if the rest are gone for good, pass --most-are-gone",
        count(check.nodes, "node"),
        100.0 * elsewhere.abs(),
    );
    Ok(())
}

#[test]
fn only_a_side_with_most_of_the_nodes_and_of_a_large_rings_keys_is_the_larger() {
    let larger = [(4, 3, 0.7), (3, 0, 1.0), (5, 2, 0.9), (11_000, 8_000, 0.4)];
    let in_doubt = [(3, 4, 0.3), (3, 3, 0.3), (3, 2, 1.0), (9_600, 9_000, 0.54)];
    let judge = |(answered, silent, elsewhere)| {
        is_larger_side(answered, silent, answered < LARGE_RING_MIN, elsewhere)
    };
    assert_eq!((larger.map(judge), in_doubt.map(judge)), ([true; 4], [false; 4]));
}

#[test]
fn a_small_ring_counts_the_nodes_that_only_its_registers_have() {
    let is_refused = |nodes, others_away| {
        ensure_enough(&Check { nodes, others_away: Some(others_away), ..Check::default() }).is_err()
    };
    assert_eq!([is_refused(10, 9), is_refused(10, 10), is_refused(20_000, 90_000)], [false, true, false]);
}

#[test]
fn a_ring_that_has_kept_no_registers_goes_by_its_keys() {
    let peer = serde_json::json!({ "id": format!("{:032x}", 1), "addr": "", "host": "" });
    let lost = serde_json::json!({
        "start": format!("{:032x}", 0), "end": format!("{:032x}", u128::MAX / 3 * 2), "survivors": [], "waiting_for": [],
    });
    let (peer, lost): (_, LostRange) =
        (serde_json::from_value(peer).unwrap(), serde_json::from_value(lost).unwrap());
    let check = Check { nodes: 5, unreachable: vec![peer; 4], no_quorum: vec![lost], ..Check::default() };
    assert!(ensure_enough(&check).is_err());
    assert!(ensure_enough(&Check { others_away: Some(0), ..check }).is_ok());
}
