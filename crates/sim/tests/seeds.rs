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
