//! Nodes that join take up the ring's time without voiding a write.

use std::sync::atomic::{AtomicBool, Ordering};

use ringkeep_sim::Workload;
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};

use super::*;

/// One answer is lost, so the poll lasts a second, and ends before any fellow has been asked.
#[test]
fn a_newcomer_that_is_seated_during_its_first_poll_breaks_no_time() -> Checked {
    for seed in 0..4 {
        let settings = Settings { replicas: 7, latency: Latency::Flat(20 * MS), ..settings() };
        let (mut ring, key) = ring_with(seed, 0..30, settings)?;
        let newcomer = ring.join_at(ring.world.machines[ORDERER].id().previous(), 30);
        let is_first = AtomicBool::new(true);
        ring.world.snare([newcomer], move |message| {
            is!(Time(wire::TimeCheck::Tell { .. }))(message) && is_first.swap(false, Ordering::Relaxed)
        });
        ring.forbid_failures(true);
        for _ in 0..300 {
            ring.begin_write(ENTRY, &key, true);
            ring.run_for(10 * MS)?;
        }
        ring.world.lift_snares();
        ring.run_for(10 * SECOND)?;
    }
    Ok(())
}

/// As `internet-join-storm` does on real processes.
#[test]
fn a_join_storm_on_home_lines_fails_no_request() {
    assert_every_seed(2, |seed| {
        let settings =
            Settings { replicas: 7, latency: Latency::Wan, uplink_mbit_s: Some(10.0), ..settings() };
        let mut ring = Ring::formed(seed, Settings { wall_clock_error: MS, ..settings }, 0..9)?;
        ring.world.noise.loss = 0.005;
        ring.pad_values_to(500);
        ring.workload = Some(Workload {
            keys: 2000,
            hot_keys: 48,
            gap: 3 * MS,
            burst_max: 1,
            write_percent: 50,
            open_max: 1000,
        });
        ring.forbid_failures(true);
        ring.run_for(8 * SECOND)?;
        for _ in 0..20 {
            ring.join();
            ring.run_for(120 * MS)?;
        }
        ring.run_for(15 * SECOND).map(|()| true)
    });
}

/// The newcomers have yet to hear of one another, so each would refuse the writes of a range that moved onto the rest.
#[test]
fn a_leave_in_a_storm_moves_no_range_onto_newcomers_before_the_news() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring_with(seed, 0..3, Settings { latency: Latency::Flat(100), ..settings() })?;
        let newcomers = Vec::from_iter((0..6).map(|_| ring.join()));
        ring.run_for(20 * MS)?;
        ring.world.leave(1);
        ring.run_for(2 * SECOND)?;
        let seated = newcomers.iter().filter(|m| ring.range_at(**m, &key).is_some()).count();
        assert!(seated < 2, "seed {seed}: {seated} newcomers are seated");
        ring.finish()?;
    }
    Ok(())
}

/// A write that names one roster after another may be left with members that its entry node had yet to hear of.
#[test]
fn writes_keep_up_with_ranges_that_grow_in_a_storm() -> Checked {
    demand_no_worse(16, Measured { misses: 2, seeds: 300 }, |seed| {
        let founders = 3 + seed as usize % 3;
        let settings = Settings { replicas: 7, latency: Latency::Wan, sync: 30 * MS, ..Settings::default() };
        let settings = Settings { table_capacity: 1000, tuning: Default::default(), ..settings };
        let mut ring = Ring::formed(seed, settings, 0..founders)?;
        ring.run_for(15 * SECOND)?;
        let (mut puts, mut leavers) = (Vec::new(), 0..founders);
        for step in 0..300 {
            if step == 20 || (20..200).contains(&step) && ring.world.rng.u8(..60) == 0 {
                let count = ring.world.rng.usize(3..=8).min(22 - ring.world.machines.len());
                (0..count).for_each(|_| _ = ring.join());
            }
            if (20..200).contains(&step) && ring.world.rng.u8(..50) == 0 {
                leavers.next().into_iter().for_each(|m| ring.world.leave(m));
            }
            let entries = ring.world.select(|it| it.is_ready() && !it.is_leaving());
            if let Some(entry) = ring.world.rng.choice(entries) {
                puts.push(ring.begin_write(entry, &format!("k{step}"), true));
            }
            ring.run_for(30 * MS)?;
        }
        Ok(ring.waits(&puts)?.longest() < 2500 * MS)
    })
}
