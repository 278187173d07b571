//! A node behind a cut sees a ring that has lost nearly every range. A recovery there would start them empty, and win
//! over the rest of the ring once the cut heals.

use anyhow::ensure;
use ringkeep_json::{Check, LostRange};

use crate::words::count;

/// The share of the IDs that may have no copy. Nodes soon forget the peers that they have lost, but not their ranges.
const UNHELD_MAX: f64 = 0.99;

fn share_of_ids(range: &LostRange) -> f64 {
    range.start.0.distance_to(range.end.0).wrapping_sub(1) as f64 / u128::MAX as f64
}

fn is_sliver(answered: u64, silent: u64, unheld: f64) -> bool {
    silent > 2 * answered || silent > 0 && unheld > UNHELD_MAX
}

pub fn ensure_enough(check: &Check) -> anyhow::Result<()> {
    let unheld = check.no_quorum.iter().filter(|range| range.survivors.is_empty()).map(share_of_ids).sum();
    let silent = check.unreachable.len() as u64;
    ensure!(
        !is_sliver(check.nodes, silent, unheld),
        "nothing was changed: this node reaches only a small part of the ring. {} answered, at least {silent} did not, \
         and {:.0}% of the keys have no copy in reach. If it is cut off, a recovery here would undo the writes of all \
         the others. Run `ringkeep check` through a node on another network. Only if the rest are gone for good, pass \
         --most-are-gone",
        count(check.nodes, "node"),
        100.0 * unheld.abs(),
    );
    Ok(())
}

#[test]
fn a_ring_that_has_lost_two_thirds_is_no_sliver_and_three_neighbours_of_thousands_are() {
    let rings = [(3, 6, 0.7), (3, 0, 1.0), (3, 7, 0.4), (3, 4, 0.999)];
    assert_eq!(
        rings.map(|(answered, silent, unheld)| is_sliver(answered, silent, unheld)),
        [false, false, true, true]
    );
}
