//! Seeds with what plain ones never draw. `ringkeep-sim run SEED --twist TWIST` replays one.

use ringkeep_core::Features;
use ringkeep_sim::campaign::campaign;
use ringkeep_sim::luck::{Measured, assert_every_seed};
use ringkeep_sim::{Checked, FaultKind, Options, Plight, Ring, SECOND, Settings, Twist, is, run};

const SEEDS: u64 = 30;

/// A failure of these kinds costs time or a request, and no right answer.
const MISSES: [&str; 4] =
    ["promise 7:", "promise 8: a r", "promise 9: a healed ring", "promise 9: a request failed"];

/// Demands safety of every seed, and no more misses than were measured. Runs more until each plight has been reached.
fn keep_every_promise(twist: Twist, measured: Measured, plights: &[Plight]) {
    let (options, mut unreached) = (Options { twist: Some(twist), ..Options::default() }, plights.to_vec());
    for seeds in (0..10).map(|block| block * SEEDS..(block + 1) * SEEDS) {
        let summary = campaign(seeds, &[], rayon::current_num_threads(), false, &options);
        let is_miss =
            |kind: &String| MISSES.iter().any(|it| kind.starts_with(it)) && !kind.contains("under three");
        let misses: usize = summary.failures.values().map(|seeds| seeds.len()).sum();
        assert!(
            summary.failures.keys().all(is_miss) && misses as u64 <= measured.misses_max(SEEDS),
            "{summary}"
        );
        unreached.retain(|plight| !summary.totals.plights.has(*plight));
        if unreached.is_empty() {
            return;
        }
    }
    panic!("no seed reached {unreached:?}");
}

#[test]
fn rare_requests_keep_every_promise() {
    use Plight::{KnownLeftOut, LongSpared, Restored, SetMisread};
    keep_every_promise(
        Twist::RareRequests,
        Measured { misses: 1, seeds: 570 },
        &[KnownLeftOut, LongSpared, Restored, SetMisread],
    );
}

#[test]
fn rings_with_nodes_of_0_3_0_keep_every_promise() {
    keep_every_promise(Twist::OldRelease, Measured { misses: 5, seeds: 120 }, &[]);
}

#[test]
fn rings_that_grow_from_one_or_two_copies_keep_every_promise() {
    keep_every_promise(Twist::FewCopies, Measured { misses: 0, seeds: 300 }, &[Plight::TooFewHosts]);
}

#[test]
fn recoveries_that_set_doubts_aside_keep_every_promise() {
    keep_every_promise(Twist::Doubts, Measured { misses: 0, seeds: 270 }, &[Plight::DoubtsSetAside]);
}

/// With no fresh seat the seal needs every member, and the one that restarts can't say what the owner has sent it.
#[test]
fn a_restart_during_the_seal_that_ends_an_upgrade_stops_no_range() -> Checked {
    for (seed, restarted) in (0..12).zip((0..3).cycle()) {
        let mut ring = Ring::formed(seed, Settings { trails_from: None, ..Settings::default() }, 0..3)?;
        ring.world.crash(2);
        ring.world.machines[2].lacks = Features::PEDIGREES;
        ring.world.start(2);
        ring.settle()?;
        ring.fill(10)?;
        (0..3).for_each(|m| ring.world.crash(m));
        ring.world.machines[2].lacks = Features(0);
        ring.world.snare([restarted], is!(Member(Sweep(ringkeep_core::wire::Sweep { seal: Some(_), .. }))));
        (0..3).for_each(|m| ring.world.start(m));
        ring.await_snared(restarted)?;
        ring.world.crash(restarted);
        ring.run_for(SECOND / 2)?;
        ring.finish()?;
    }
    Ok(())
}

/// With a partial table, an upgraded entry node keeps asking an old owner and its members for their clocks.
#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_ring_with_nodes_of_0_3_0_fails_a_request_amid_joins() {
    let faults = vec![FaultKind::Join, FaultKind::Storm];
    let options = Options { twist: Some(Twist::OldRelease), faults, ..Options::default() };
    assert_every_seed(500, |seed| {
        Ok(!run(seed, &options).verdict.is_err_and(|it| it.kind.contains("(Unavailable)")))
    });
}
