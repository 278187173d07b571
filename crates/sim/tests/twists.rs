//! Seeds with what plain ones never draw. `ringkeep-sim run SEED --twist TWIST` replays one.

use ringkeep_sim::campaign::campaign;
use ringkeep_sim::luck::Measured;
use ringkeep_sim::{Checked, Options, Plight, Ring, SECOND, Settings, Twist, is};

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
fn rings_that_grow_from_one_or_two_copies_keep_every_promise() {
    keep_every_promise(Twist::FewCopies, Measured { misses: 0, seeds: 300 }, &[Plight::TooFewHosts]);
}

#[test]
fn recoveries_that_set_doubts_aside_keep_every_promise() {
    keep_every_promise(Twist::Doubts, Measured { misses: 0, seeds: 270 }, &[Plight::DoubtsSetAside]);
}

#[test]
fn a_member_that_lies_breaks_no_promise() {
    keep_every_promise(Twist::Liar, Measured { misses: 0, seeds: 300 }, &[Plight::Lied]);
}

/// Of so many seeds, `failed` had a wrong answer, a panic, and anything else. Each sort is held to its own rate. They
/// are a known issue, and the journal's `what-an-odd-node-found` lists them.
fn bear_an_odd_node(twist: Twist, seeds: u64, failed: [u64; 3]) {
    let options = Options { twist: Some(twist), ..Options::default() };
    let summary = campaign(0..SEEDS, &[], rayon::current_num_threads(), false, &options);
    assert!(summary.totals.plights.has(Plight::Lied), "{summary}");
    let mut counts = [0; 3];
    for (kind, found) in &summary.failures {
        let may_be_wrong = failed[0] > 0 && kind.ends_with("has a seat");
        assert!(may_be_wrong || !kind.starts_with("a wrong answer"), "{summary}");
        let sort = ["a wrong answer", "panic"].iter().position(|it| kind.starts_with(it));
        counts[sort.unwrap_or(2)] += found.len() as u64;
    }
    for (count, misses) in counts.into_iter().zip(failed) {
        assert!(count <= Measured { misses, seeds }.misses_max(SEEDS), "{summary}");
    }
}

#[test]
fn a_disk_that_is_edited_in_any_row_stops_no_other_range() {
    bear_an_odd_node(Twist::EditedDisk, 450, [0, 1, 1]);
}

#[test]
fn a_program_that_garbles_any_message_seldom_stops_another_range() {
    bear_an_odd_node(Twist::Garbler, 400, [2, 0, 18]);
}

#[test]
fn a_program_that_sends_other_nodes_messages_seldom_stops_a_far_range() {
    bear_an_odd_node(Twist::Mimic, 400, [0, 2, 5]);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "FAILED")]
fn known_issue_an_odd_node_harms_others_in_some_seeds() {
    for twist in [Twist::Garbler, Twist::Mimic, Twist::EditedDisk] {
        let options = Options { twist: Some(twist), ..Options::default() };
        let summary = campaign(1000..1400, &[], rayon::current_num_threads(), true, &options);
        assert!(summary.failures.is_empty(), "{summary}");
    }
}

/// With no fresh seat the seal needs every member, and the one that restarts can't say what the orderer has sent it.
#[test]
fn a_restart_during_the_seal_that_ends_an_upgrade_stops_no_range() -> Checked {
    for (seed, restarted) in (0..12).zip((0..3).cycle()) {
        let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
        ring.fill(10)?;
        ring.settle()?;
        ring.store_without_trails();
        ring.world.snare([restarted], is!(Member(Sweep(ringkeep_core::wire::Sweep { seal: Some(_), .. }))));
        (0..3).for_each(|m| ring.world.start(m));
        ring.await_snared(restarted)?;
        ring.world.crash(restarted);
        ring.run_for(SECOND / 2)?;
        ring.finish()?;
    }
    Ok(())
}
