//! Large rings, short of processor time or cut apart. A measurement fails if the ring is not right again at its end.

use clap::Parser;
use ringkeep_sim::Checked;
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::scale::{Options, Report, measure};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: Options,
}

fn report(arguments: &str) -> Checked<Report> {
    let common = "scale --records 2000 --churn none --warm-up 1".split(' ');
    measure(&Command::parse_from(common.chain(arguments.split(' '))).options)
}

fn run(arguments: &str) -> Checked<Report> {
    let report = report(arguments)?;
    assert_eq!(report.faults, [""; 0]);
    Ok(report)
}

#[test]
fn repair_does_not_feed_on_itself_when_a_cut_heals() -> Checked {
    let report = run("--nodes 1600 --hosts 16 --cores 1 --rate 300 --cut 2 --cut-for 8 --seconds 12")?;
    assert!(report.recovery.replicas_right_after_s < Some(60.0));
    Ok(())
}

#[test]
fn a_regions_cut_leaves_its_first_seconds_to_requests() -> Checked {
    let report = run("--nodes 1600 --rate 600 --ramp 3 --cut-region eu-west --seconds 10")?;
    // With every range mended at once, they are about 2,150 and 50.
    let (rosters, datagrams) = (report.roster_changes, report.datagrams_sent_per_s.p50);
    assert!(rosters < 1500 && datagrams < 46.0, "{rosters} new rosters, and {datagrams} datagrams a second");
    Ok(())
}

/// The top key's readers would ask three times as much of its members as their lines carry.
fn flash_crowd(seed: u64) -> Checked<bool> {
    let load = "--nodes 300 --uplink 2 --workload flash --rate 8000 --keys 5000000";
    let report = run(&format!("{load} --seconds 12 --hottest die --hottest-members 3 --seed {seed}"))?;
    let gets = report.gets_during_cut.unwrap();
    // No seed may collapse. The worst of 24 served 99.77%, and its median get took 214 ms.
    let is_mostly_prompt = gets.over_1_s * 2 < gets.count && gets.ms.p50 < 400.0;
    assert!(report.served_percent > Some(99.0) && is_mostly_prompt, "seed {seed} collapses");
    let is_served = report.gets.failed == 0 && report.served_percent == Some(100.0);
    Ok(is_served && gets.over_1_s * 100 < gets.count)
}

#[test]
fn a_flash_crowd_on_slow_lines_is_served_though_the_keys_orderer_and_two_members_die() -> Checked {
    demand_no_worse(52, Measured { misses: 13, seeds: 20 }, flash_crowd)
}

/// The test above may stop at its first seed.
#[test]
fn no_flash_crowd_of_twelve_collapses() {
    assert_every_seed(12, |seed| flash_crowd(seed).map(|_| true));
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_flash_crowd_on_slow_lines_may_wait_or_fail_after_three_members_die() {
    assert_every_seed(20, flash_crowd);
}

/// The full ring's top key alone. Its writers are too many to remember its orderer from one write to the next.
#[test]
fn a_key_with_250_writes_a_second_gets_over_its_orderers_line_shrinking() -> Checked {
    let load = "--nodes 4100 --workload contended --rate 3900 --keys 1 --ramp 5 --seed 1";
    let report = run(&format!("{load} --seconds 13 --hottest throttled"))?;
    assert_eq!(report.served_percent, Some(100.0));
    Ok(())
}

/// Whether a small ring gets over each fault in time. Its history must be right, and it must heal, in any case.
fn passes_an_ordeal(seed: u64) -> Checked<bool> {
    let report = report(&format!("--nodes 60 --ordeal die,leave,displaced,cut --seed {seed}"))?;
    let misses: usize = report.stages.iter().map(|stage| stage.misses.len()).sum();
    assert_eq!((report.stages.len(), report.faults.len()), (6, misses), "{:?}", report.faults);
    Ok(misses == 0)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_request_may_take_over_a_second_fifteen_seconds_after_a_fault() {
    assert_every_seed(1_000, passes_an_ordeal);
}

#[test]
fn an_ordeal_passes_a_ring_that_recovers_and_names_the_key_of_one_that_does_not() -> Checked {
    demand_no_worse(35, Measured { misses: 5, seeds: 60 }, passes_an_ordeal)?;
    let failed = report("--nodes 60 --ordeal die --hottest-members 4")?;
    assert!(failed.faults.iter().any(|fault| fault.starts_with("Die: promise 11")), "{:?}", failed.faults);
    assert!(failed.stages[1].blame.worst_keys[0].contains("key 0 "));
    Ok(())
}

#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_requests_wait_after_many_deaths() {
    assert_every_seed(10, |seed| {
        let report = run(&format!("--nodes 1000 --seconds 12 --kill 20 --seed {seed}"))?;
        Ok(report.gets.ms.max <= 450.0 && report.after_kill.unwrap().writes_resume_ms.max <= 800.0)
    });
}

#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_weak_hosts_fall_behind_when_a_region_is_cut_off() {
    assert_every_seed(5, |seed| {
        let cut = format!("--nodes 1600 --hosts 48 --cut-region eu-west --seconds 25 --seed {seed}");
        let missed = |cores| Ok(run(&format!("{cut} {cores}"))?.failed_or_over_1_s_percent);
        // The keys whose quorums are beyond the cut fail in both.
        Ok(missed("--cores 2 --weak-hosts 2")? <= missed("--cores 8")? + 0.5)
    });
}

/// The flag that names a file of three regions with these shares.
fn network(name: &str, shares: &str) -> String {
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let text = format!(
        r#"{{"regions": ["north", "south", "moon"], "share": [{shares}], "jitter_ms": 1, "loss_percent": 0,
            "round_trip_ms": [[20, 60, 90], [60, 20, 90], [90, 90, 20]], "uplink_mbit_s": 10}}"#
    );
    std::fs::write(&path, text).unwrap();
    format!("--network {}", path.display())
}

#[test]
fn a_cut_region_takes_its_share_of_quorums_with_it() -> Checked {
    let common = format!("--nodes 60 --replicas 3 --seconds 13 {}", network("three.json", "0.6, 0.4, 0"));
    let empty = run(&format!("{common} --cut-region moon"))?;
    assert_eq!(empty.served_percent, Some(100.0));
    assert!(empty.gets.ms.p50 < 70.0 && empty.bytes_sent_per_s_copying_aside.mean > 0.0);
    let served = run(&format!("{common} --cut-region moon,south"))?.served_percent.unwrap();
    assert!((20.0..90.0).contains(&served), "{served}");
    Ok(())
}

#[test]
fn a_bad_network_or_region_is_named() {
    let refusal = |arguments: &str| run(arguments).err().unwrap().to_string();
    assert!(refusal("--cut-region mars").contains("mars is not one of eu-west"));
    assert!(refusal("--network absent.json").contains("absent.json"));
    assert!(refusal(&network("short.json", "0.5, 0.5")).contains("share"));
}

#[test]
fn all_requests_can_enter_by_gateways() -> Checked {
    let report = run("--nodes 100 --gateways 2 --seconds 3")?;
    assert!(report.gets.count > 500 && report.gets.failed + report.writes.failed == 0);
    assert!(report.gateway_datagrams_sent_per_s.p50 > 10.0 * report.datagrams_sent_per_s.p50);
    Ok(())
}

/// Narrow lines let hundreds of joins do what took thousands on real nodes.
#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_a_burst_of_joins_swamps_a_new_ring() {
    let ring = "scale --nodes 8 --records 10 --keys 100000 --churn none --warm-up 0 --uplink 1 --rate 100";
    assert_every_seed(8, |seed| {
        let arguments = format!("{ring} --storm 500 --seconds 20 --seed {seed}");
        let Report { gets, faults, .. } = measure(&Command::parse_from(arguments.split(' ')).options)?;
        assert!(!faults.iter().any(|fault| fault.starts_with("promise 1:")), "{faults:?}");
        Ok(gets.failed * 100 < gets.count)
    });
}
