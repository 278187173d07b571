//! A fixed set of seeds. `ringkeep-sim run SEED` replays one.

use ringkeep_sim::campaign::campaign;
use ringkeep_sim::{Options, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    let summary = campaign(0..300, &[], 2, false, &Options::default());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.unreached(), [""; 0], "{summary}");
    let totals = summary.totals;
    assert!(
        totals.roster_changes > 3_000 && totals.failed_requests > 0 && totals.recoveries > 0,
        "{summary}"
    );
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let totals = || run(seed, &Options::default()).totals;
        assert_eq!(totals(), totals());
    }
}

/// The sealed roster doesn't serve yet. In the last, it is far from the node.
#[test]
fn a_restarted_node_keeps_the_run_that_a_seal_names() {
    for seed in [20270112010002, 20270112038872, 20270112043031, 20270112067049, 20270113002634] {
        let summary = campaign(seed..seed + 1, &[], 1, false, &Options::default());
        assert!(summary.failures.is_empty(), "{summary}");
    }
}
