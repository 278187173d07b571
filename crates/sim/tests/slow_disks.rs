//! A slow disk costs only the requests that need it.

use std::time::Duration;

use ringkeep_core::{RangePhase, Tuning};
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, is};

#[test]
fn a_get_of_an_unwritten_key_waits_for_no_sync_of_another_key_or_of_a_sweep() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    let keys: Vec<_> = ring.keys_of(1).take(2).collect();
    assert!(ring.put(0, &keys[0])?.is_ok());
    ring.run_for(10 * SECOND)?;
    ring.world.machines.iter_mut().for_each(|machine| machine.sync_extra = 2 * SECOND);
    for round in 0..150 {
        if round % 20 == 0 {
            ring.begin_write(0, &keys[1], true);
        }
        let began = ring.world.now;
        assert!(ring.version(2, &keys[0])?.is_some());
        assert!(ring.world.now - began < 200 * MS, "round {round} took {} µs", ring.world.now - began);
        ring.run_for(100 * MS)?;
    }
    ring.world.machines.iter_mut().for_each(|machine| machine.sync_extra = 0);
    ring.finish()
}

#[test]
fn records_that_must_be_fetched_are_served_copied_and_purged() -> Checked {
    let mut ring = Ring::formed(1, Settings { cold_reads: true, ..Settings::default() }, 0..6)?;
    ring.fill(2000)?;
    // By then no cache has them.
    ring.run_for(40 * SECOND)?;
    ring.start_clients(2000);
    ring.forbid_failures(true);
    ring.join();
    ring.run_for(20 * SECOND)?;
    ring.finish()
}

#[test]
fn a_batch_of_cold_gets_waits_for_its_fetches_and_needs_no_member() -> Checked {
    let tuning = Tuning { near: Duration::from_secs(1), batch_gets_min: 1, ..Tuning::default() };
    let mut ring = Ring::formed(1, Settings { tuning, cold_reads: true, ..Settings::default() }, 0..6)?;
    let keys: Vec<_> =
        (0..6).flat_map(|orderer| ring.keys_of(orderer).take(20).collect::<Vec<_>>()).collect();
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(40 * SECOND)?;
    ring.world.screen(0..6, is!(Member(Read(_))));
    let tags: Vec<_> = keys.iter().map(|key| ring.begin_get(0, key)).collect();
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    assert!(ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn a_batch_whose_records_never_fit_in_memory_together_is_served_and_then_its_orderer_rests() -> Checked {
    let near = Duration::from_secs(1);
    let tuning = Tuning { near, batch_gets_min: 1, disk_cache_budget: 1, ..Tuning::default() };
    let mut ring = Ring::formed(1, Settings { tuning, gather: MS, ..Settings::default() }, 0..3)?;
    let keys: Vec<_> = ring.keys_of(1).take(200).collect();
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(40 * SECOND)?;
    ring.world.machines[1].disk.set_cold(true);
    ring.world.machines[1].disk.keep_fetches(8);
    let tags: Vec<_> = keys.iter().map(|key| ring.begin_get(0, key)).collect();
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    ring.run_for(15 * SECOND)?;
    let fetches = ring.world.machines[1].disk.fetches();
    assert!(fetches < 5 * keys.len(), "{fetches} fetches");
    ring.world.machines[1].disk.set_cold(false);
    ring.finish()
}

#[test]
fn an_orderer_whose_reads_all_hang_hands_its_range_over_until_one_ends() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
    let keys: Vec<_> = ring.keys_of(1).take(100).collect();
    for key in &keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(40 * SECOND)?;
    ring.world.machines[1].disk.set_cold(true);
    ring.world.machines[1].reads_stalled_until = ring.world.now + 60 * SECOND;
    let tags: Vec<_> = keys[..60].iter().map(|key| ring.begin_get(1, key)).collect();
    ring.wait_for(&tags)?;
    ring.run_for(15 * SECOND)?;
    let is_stalled = |ring: &mut Ring| ring.world.machines[1].status().unwrap().disk_stalled;
    for key in &keys[60..] {
        assert!(ring.put(0, key)?.is_ok(), "a put waited for the hung disk");
    }
    assert!(is_stalled(&mut ring));
    ring.run_for(60 * SECOND)?;
    assert!(!is_stalled(&mut ring));
    ring.finish()
}

/// Puts to machine 0's range go on through the last machine.
fn write_for(ring: &mut Ring, seconds: u64) -> Checked {
    let (keys, entry) = (Vec::from_iter(ring.keys_of(0).take(200)), ring.world.machines.len() - 1);
    keys.iter().cycle().take(5 * seconds as usize).try_for_each(|key| {
        ring.begin_write(entry, key, true);
        ring.run_for(200 * MS)
    })
}

/// Tells a story for each sync time below that of a handover, with the orderer's disk slow and with a member's.
fn beside_a_slow_disk(story: impl Fn(&mut Ring, &str, u64) -> Checked<bool>) -> Checked {
    let mut failures = Vec::new();
    for (seed, millis) in (1..).zip([400, 800, 1_500, 2_500, 5_000, 7_500]) {
        for slow in 0..2 {
            let mut ring = Ring::formed(seed, Settings::default(), 0..5)?;
            ring.fill(200)?;
            ring.world.machines[slow].sync_extra = millis * MS;
            write_for(&mut ring, 12)?;
            let key = ring.keys_of(0).nth(200).unwrap();
            // A sweep, a seal and its confirmation each wait for two syncs at most, and so may a promise.
            if !story(&mut ring, &key, 15 + 8 * millis / 1_000)? {
                failures.push((slow, millis));
            }
            ring.world.machines[slow].sync_extra = 0;
            ring.finish()?;
        }
    }
    assert_eq!(failures, []);
    Ok(())
}

fn puts_at_once(ring: &mut Ring, key: &str) -> Checked<bool> {
    let began = ring.world.now;
    Ok(ring.put(4, key)?.is_ok() && ring.world.now - began < SECOND)
}

#[test]
fn a_dead_member_is_replaced_beside_a_slow_disk() -> Checked {
    beside_a_slow_disk(|ring, key, seconds| {
        ring.world.destroy(2);
        write_for(ring, seconds)?;
        Ok(ring.range_at(3, key).is_some() && puts_at_once(ring, key)?)
    })
}

#[test]
fn a_restarted_member_is_seated_again_beside_a_slow_disk() -> Checked {
    beside_a_slow_disk(|ring, key, seconds| {
        ring.world.crash(2);
        ring.world.start(2);
        write_for(ring, seconds)?;
        puts_at_once(ring, key)
    })
}

#[test]
fn a_disk_that_stalled_once_does_not_put_off_a_lost_sweep() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.world.machines[1].stalled_until = ring.world.now + 6 * SECOND;
    write_for(&mut ring, 15)?;
    let key = ring.keys_of(0).next().unwrap();
    ring.world.snare([1], is!(Member(Sweep(_))));
    ring.world.crash(2);
    ring.world.start(2);
    ring.run_for(3 * SECOND)?;
    assert!(!ring.world.lift_snares().is_empty());
    ring.run_for(5 * SECOND)?;
    assert_eq!(ring.range_at(0, &key).unwrap().phase, RangePhase::Settled);
    ring.finish()
}

/// Of three members one is dead, and one syncs slowly. There are 20 writes and 20 gets a second.
fn puts_that_fail_beside_a_slow_disk(slow: usize, sync_time: u64) -> Checked<usize> {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.world.crash(2);
    ring.run_for(10 * SECOND)?;
    ring.world.machines[slow].sync_extra = sync_time;
    let mut tags = Vec::new();
    for (n, key) in Vec::from_iter(ring.keys_of(0).take(70)).iter().cycle().take(500).enumerate() {
        tags.push(ring.begin_write(n % 2, key, n % 4 != 0));
        ring.watch(tags[n]);
        ring.begin_get(1, key);
        ring.run_for(50 * MS)?;
    }
    ring.run_for(15 * SECOND)?;
    Ok(tags.into_iter().filter(|tag| ring.take_watched(*tag).expect("no answer").is_err()).count())
}

#[test]
fn a_quorum_that_needs_a_slow_disk_takes_writes() {
    let failed = |sync_time| [0, 1].map(|slow| puts_that_fail_beside_a_slow_disk(slow, sync_time).unwrap());
    assert_eq!(failed(0), [0; 2], "the control");
    assert_eq!(failed(1_500 * MS), [0; 2], "a quorum that needs a slow disk refuses writes");
}

/// A simulated batch is one sync, and a real one is two.
#[test]
#[should_panic(expected = "writes that met the seal have failed")]
fn known_issue_a_seal_that_needs_a_slow_disk_fails_the_writes_that_meet_it() {
    let failed = puts_that_fail_beside_a_slow_disk(1, 2_500 * MS).unwrap();
    assert_eq!(failed, 0, "writes that met the seal have failed");
}

/// Each relay would begin a detour, and so double what a busy orderer sends.
#[test]
fn late_writes_go_through_no_relay_while_their_orderer_answers_gets() -> Checked {
    let mut ring = Ring::formed(1, Settings { table_capacity: 100, ..Settings::default() }, 0..6)?;
    let keys = Vec::from_iter(ring.keys_of(1).take(2));
    keys.iter().try_for_each(|key| ring.put(0, key).map(drop))?;
    ring.run_for(10 * SECOND)?;
    let relayed = |ring: &mut Ring| {
        ring.world.machines[0].status().unwrap().spending.sent[ringkeep_core::Kind::Relay as usize]
    };
    let (before, stalled_until) = (relayed(&mut ring), ring.world.now + SECOND);
    ring.world.machines[1..4].iter_mut().for_each(|member| member.stalled_until = stalled_until);
    ring.forbid_failures(true);
    for _ in 0..20 {
        ring.begin_get(0, &keys[0]);
        ring.begin_write(0, &keys[1], true);
        ring.run_for(100 * MS)?;
    }
    assert_eq!(relayed(&mut ring), before);
    ring.finish()
}

/// Each record that it takes puts its disk past the limit of its backlog, just as the digest behind that record arrives.
#[test]
fn a_member_whose_disk_is_behind_is_mended_without_a_timeout_for_each_record() -> Checked {
    for seed in 0..3 {
        let tuning = Tuning { disk_backlog_max: 2000, ..Tuning::default() };
        let mut ring = Ring::formed(seed, Settings { tuning, sync: 10 * MS, ..Settings::default() }, 0..3)?;
        ring.pad_values_to(20_000);
        let keys: Vec<_> = ring.keys_of(1).take(12).collect();
        ring.world.cuts.push(Cut::Apart(vec![2]));
        for key in &keys {
            assert!(ring.put(1, key)?.is_ok());
        }
        ring.world.cuts.clear();
        ring.run_for(15 * SECOND)?;
        let [orderers, members] = [1, 2].map(|m| ring.range_at(m, &keys[0]).map(|range| range.digest));
        assert_eq!(orderers, members, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}
