//! A fixed set of seeds. `ringkeep-sim run SEED` replays one.

use rayon::prelude::*;
use ringkeep_sim::campaign::{Summary, campaign};
use ringkeep_sim::luck::assert_every_seed;
use ringkeep_sim::{Options, Plan, run};

fn passing(seeds: std::ops::Range<u64>) -> Summary {
    let summary = campaign(seeds, &[], rayon::current_num_threads(), false, &Options::default());
    assert!(summary.failures.is_empty(), "{summary}");
    summary
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let summary = passing(0..300);
    // The rarest plight comes in one seed of 170, so more seeds run until each has been reached.
    let (mut unreached, mut next) = (summary.unreached(), 300);
    while !unreached.is_empty() {
        assert!(next < 2_000, "no seed reached {unreached:?}");
        let more = passing(next..next + 50);
        unreached.retain(|name| more.reached[*name] == 0);
        next += 50;
    }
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

#[test]
#[should_panic(expected = "Overloaded")]
fn known_issue_a_ring_behind_relays_stays_overloaded_after_a_crush() {
    let options = Options { faults: Vec::new(), hidden_share: Some(1.0), ..Options::default() };
    let is_crushed = |seed: &u64| Plan::draw(&mut fastrand::Rng::with_seed(*seed), &[]).is_crushed;
    let failure = (0..6400).into_par_iter().filter(is_crushed).find_map_any(|seed| {
        run(seed, &options).verdict.err().filter(|violation| violation.kind.contains("Overloaded"))
    });
    assert!(failure.is_none(), "{failure:?}");
}

/// Any other kind of failure panics with other words.
#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_a_rare_seed_misses_a_promise_of_service() {
    assert_every_seed(6_000, |seed| match run(1_000_000 + seed, &Options::default()).verdict {
        Err(violation) if (7..=9).any(|number| violation.kind.contains(&format!("promise {number}"))) => {
            Ok(false)
        }
        verdict => verdict.map(|()| true),
    });
}
