//! A fixed set of seeds. `ringkeep-sim run SEED` replays one.

use rayon::prelude::*;
use ringkeep_core::Id;
use ringkeep_sim::campaign::{Summary, campaign};
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::{Alteration, Checked, Cover, Options, Plan, SECOND, is, run};

use crate::altered::{filled, one_network};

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

/// False for a seed that costs time or a request. Any other failure is an error.
fn gives_its_service(seed: u64, options: &Options) -> Checked<bool> {
    const MISSES: [&str; 6] = [
        "promise 7:",
        "promise 8:",
        "promise 9: a healed ring",
        "promise 9: a request failed",
        "promise 12: a follower does not catch up",
        "a node stopped for no reason",
    ];
    const BREACHES: [&str; 3] = ["under three copies", "replicas differ", "records stay on a former holder"];
    let is_miss = |kind: &str| {
        MISSES.iter().any(|it| kind.contains(it)) && !BREACHES.iter().any(|it| kind.contains(it))
    };
    match run(seed, options).verdict {
        Err(violation) if is_miss(&violation.kind) => Ok(false),
        verdict => verdict.map(|()| true),
    }
}

/// The rate is that of journal/figures/seeds-that-fail-in-0.5.1.md.
#[test]
fn no_more_seeds_miss_a_promise_of_service_than_were_measured() -> Checked {
    let measured = Measured { misses: 6, seeds: 6_400 };
    demand_no_worse(1_000, measured, |seed| gives_its_service(1_000_000 + seed, &Options::default()))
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

#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_a_rare_seed_misses_a_promise_of_service() {
    assert_every_seed(20_000, |seed| gives_its_service(1_000_000 + seed, &Options::default()));
}

/// The member that missed the seal still has the true bytes, but has no say on them until it has been swept.
#[test]
#[should_panic(expected = "the key is refused")]
fn known_issue_a_hollow_member_breaks_no_tie() {
    let story = || -> Checked {
        let mut ring = filled(one_network())?;
        let orderer = (0..3).find(|m| ring.range_at(*m, "k0").is_some_and(|range| range.ordering)).unwrap();
        let [hollow, edited] = [1, 2].map(|after| (orderer + after) % 3);
        let epoch = ring.range_at(orderer, "k0").unwrap().epoch;
        ring.world
            .snare([hollow], is!(Member(Sweep(it)) if it.seal.is_some() || it.order.ballot.epoch > epoch));
        ring.world.crash(hollow);
        ring.world.start(hollow);
        ring.run_for(5 * SECOND)?;
        (0..3).for_each(|m| ring.world.crash(m));
        ring.world.lift_snares();
        ring.world.alter_disk(edited, &[Id::of_key(b"k0")], Alteration::Value, Cover::SumsAndIndex);
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(60 * SECOND)?;
        assert!(ring.get(orderer, "k0")?.is_ok(), "the key is refused");
        Ok(())
    };
    story().unwrap();
}
