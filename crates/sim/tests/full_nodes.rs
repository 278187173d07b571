//! The node that owns a disk paces and bounds the background work on it.

use std::mem::take;

use ringkeep_core::{Id, Intake, RangePhase, Table, Tuning};
use ringkeep_sim::{Checked, Latency, MS, Micros, Ring, SECOND, Settings};

/// A span that is hashed then has up to 128 records.
const BUCKET_RECORDS: u64 = 16;

fn ring_of(replicas: u8, round_trip: Micros, bucket_records_max: u64) -> Checked<Ring> {
    let tuning = Tuning { bucket_records_max, ..Tuning::default() };
    let settings = Settings { replicas, tuning, latency: Latency::Flat(round_trip), ..Settings::default() };
    Ring::formed(1, settings, 0..replicas.into())
}

fn put_all(ring: &mut Ring, keys: &[String], puts: bool) -> Checked {
    keys.chunks(100).try_for_each(|keys| {
        let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, puts)));
        ring.wait_for(&tags).map(|answers| assert!(answers.iter().all(Result::is_ok)))
    })
}

fn keys(count: usize) -> Vec<String> {
    (0..count).map(|nth| format!("k{nth}")).collect()
}

fn restart_all(ring: &mut Ring) {
    let all = ring.running();
    all.iter().for_each(|m| ring.world.crash(*m));
    all.iter().for_each(|m| ring.world.start(*m));
}

/// Whether every range seats this run of a machine.
fn is_seated(ring: &mut Ring, m: usize) -> bool {
    let me = ring.world.machines[m].status().unwrap().me;
    let holdings = ring.world.machines[m].disk.holdings();
    holdings.iter().all(|(_, held)| !held.hollow && held.vote(&me).is_some_and(|vote| vote.fresh))
}

fn bytes_copied(ring: &mut Ring) -> u64 {
    let sent = |m: usize| ring.world.machines[m].status().unwrap().counters.copied_bytes_sent;
    (0..3).map(sent).sum()
}

/// Work takes no time here. On real nodes, requests waited for seconds behind the spans of seven orderers.
#[test]
fn after_a_power_cut_a_member_hashes_a_few_spans_at_a_time_for_all_orderers_and_each_once() -> Checked {
    const RECORDS: usize = 10_000;
    for round_trip in [100, 100 * MS] {
        let mut ring = ring_of(7, round_trip, BUCKET_RECORDS)?;
        put_all(&mut ring, &keys(RECORDS), true)?;
        restart_all(&mut ring);
        take(&mut *ring.world.machines[0].disk.reads());
        let (began, mut most, mut all) = (ring.world.now, 0, 0);
        while !ring.world.now.is_multiple_of(100 * MS) || !is_seated(&mut ring, 0) {
            assert!(ring.world.now - began < 20 * SECOND);
            ring.run_for(MS - ring.world.now % MS)?;
            let rows = take(&mut *ring.world.machines[0].disk.reads()).rows;
            (most, all) = (most.max(rows), all + rows);
        }
        // A tick may end, and another begin, within that time.
        assert!(most <= 2 * 512 + 16 * BUCKET_RECORDS as usize, "{most} rows were read at once");
        assert!(all < 2 * RECORDS, "{all} rows were read");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn after_a_power_cut_hashing_leaves_the_disks_queue_to_requests() -> Checked {
    let mut ring = ring_of(7, 100 * MS, BUCKET_RECORDS)?;
    put_all(&mut ring, &keys(10_000), true)?;
    restart_all(&mut ring);
    ring.world.machines[0].disk.set_cold(true);
    let mut most = 0;
    for _ in 0..8 {
        ring.world.machines[0].reads_stalled_until = ring.world.now + SECOND;
        take(&mut *ring.world.machines[0].disk.reads());
        ring.run_for(SECOND - 1)?;
        most = most.max(ring.world.machines[0].disk.reads().fetches_begun);
        ring.run_for(1)?;
    }
    assert!((1..=4).contains(&most), "{most} reads waited for the disk at once");
    ring.world.machines[0].disk.set_cold(false);
    ring.finish()
}

#[test]
fn a_restarted_member_waits_for_no_sync_for_each_span() -> Checked {
    let mut ring = ring_of(3, 100, 4)?;
    put_all(&mut ring, &keys(6_000), true)?;
    ring.world.crash(2);
    ring.world.machines[2].sync_extra = 200 * MS;
    ring.world.start(2);
    ring.run_for(7 * SECOND)?;
    assert!(is_seated(&mut ring, 2));
    ring.world.machines[2].sync_extra = 0;
    ring.finish()
}

#[test]
fn a_member_that_missed_the_deletion_of_long_values_reads_few_at_once() -> Checked {
    for restarts_all in [false, true] {
        let mut ring = ring_of(3, 100, 128)?;
        let keys = Vec::from_iter(ring.keys_of(0).take(600));
        ring.pad_values_to(100_000);
        put_all(&mut ring, &keys, true)?;
        ring.world.crash(2);
        put_all(&mut ring, &keys, false)?;
        if restarts_all {
            restart_all(&mut ring);
        }
        ring.world.start(2);
        take(&mut *ring.world.machines[2].disk.reads());
        ring.wait(|ring| is_seated(ring, 2))?;
        let longest = ring.world.machines[2].disk.reads().longest_scan_len;
        assert!(longest < 7 << 20, "{longest} bytes were read at once");
        ring.finish()?;
    }
    Ok(())
}

/// Each key is written so often that its trail is trimmed once it has rested.
fn ring_with_long_trails() -> Checked<Ring> {
    let mut ring = ring_of(3, 100, 128)?;
    (0..4).try_for_each(|_| put_all(&mut ring, &keys(200), true))?;
    ring.run_for(10 * SECOND).map(|()| ring)
}

fn stored_len(ring: &Ring, m: usize) -> usize {
    let rows = ring.world.machines[m].disk.copy();
    rows.iter().filter(|(row, _)| row.table == Table::Records).map(|(_, row)| row.len()).sum()
}

#[test]
fn a_member_with_no_room_to_trim_matches_those_that_have() -> Checked {
    let mut ring = ring_with_long_trails()?;
    ring.world.set_intake(2, Intake::Spent);
    ring.run_for(900 * SECOND)?;
    let untrimmed = stored_len(&ring, 2);
    assert!(stored_len(&ring, 0) < untrimmed);
    restart_all(&mut ring);
    ring.world.set_intake(2, Intake::Spent);
    ring.wait(|ring| is_seated(ring, 2))?;
    assert_eq!((bytes_copied(&mut ring), stored_len(&ring, 2)), (0, untrimmed));
    ring.world.set_intake(2, Intake::Open);
    ring.run_for(20 * SECOND)?;
    assert_eq!(stored_len(&ring, 2), stored_len(&ring, 0));
    ring.finish()
}

#[test]
fn a_member_that_was_off_while_the_others_trimmed_is_sent_no_record() -> Checked {
    let mut ring = ring_with_long_trails()?;
    ring.world.crash(2);
    ring.run_for(900 * SECOND)?;
    assert!(stored_len(&ring, 0) < stored_len(&ring, 2));
    ring.world.start(2);
    let before = bytes_copied(&mut ring);
    ring.wait(|ring| is_seated(ring, 2))?;
    assert_eq!(bytes_copied(&mut ring), before);
    ring.finish()
}

#[test]
fn a_slow_disk_that_drops_a_long_range_keeps_answering() -> Checked {
    let mut ring = ring_of(3, 100, 128)?;
    let keys = Vec::from_iter(ring.keys_of(0).take(300));
    ring.pad_values_to(100_000);
    put_all(&mut ring, &keys, true)?;
    ring.join_at(Id(ring.world.machines[0].id().0 + 1), 3);
    ring.wait(|ring| ring.range_at(3, &keys[0]).is_some_and(|it| it.phase == RangePhase::Settled))?;
    ring.run_for(10 * SECOND)?;
    let slow = (1..3).find(|m| ring.range_at(*m, &keys[0]).is_none()).unwrap();
    ring.world.machines[slow].sync_per_kib = MS;
    let began = ring.world.now;
    while ring.world.machines[slow].disk.ids(Table::Cache).len() < keys.len() {
        assert!(ring.world.now - began < 200 * SECOND);
        ring.run_for(SECOND / 2)?;
        assert!(!ring.world.machines[slow].status().unwrap().disk_stalled);
    }
    for _ in 0..30 {
        ring.run_for(SECOND / 2)?;
        assert!(!ring.world.machines[slow].status().unwrap().disk_stalled);
    }
    ring.world.machines[slow].sync_per_kib = 0;
    ring.finish()
}

/// The newcomer is hollow, so gets fail until there is a new orderer. That uses up their node's allowance for retries.
#[test]
fn gets_that_meet_a_death_in_a_handoff_sleep_through_no_second_rest() -> Checked {
    for delay in [40 * MS, 60 * MS, 80 * MS] {
        let settings = Settings { latency: Latency::Flat(30 * MS), sync: 5 * MS, ..Settings::default() };
        let mut ring = Ring::formed(1, settings, 0..4)?;
        let keys = Vec::from_iter(ring.keys_of(0).take(10_000));
        put_all(&mut ring, &keys, true)?;
        ring.run_for(8 * SECOND)?;
        let newcomer = Id(ring.world.machines[0].id().0 - 1);
        ring.join_at(newcomer, 4);
        let (mut tags, mut dies_at) = (Vec::new(), Micros::MAX - 2 * SECOND);
        for key in keys.iter().cycle() {
            tags.push(ring.begin_get(3, key));
            ring.run_for(2 * MS)?;
            let (id, holdings) = (Id::of_key(key.as_bytes()), ring.world.machines[1].disk.holdings());
            if holdings.iter().any(|(span, it)| span.contains(id) && it.roster.seat_of(newcomer).is_some()) {
                dies_at = dies_at.min(ring.world.now + delay);
            }
            if ring.world.now >= dies_at + 2 * SECOND {
                break;
            } else if ring.world.now >= dies_at && ring.world.machines[0].is_running() {
                ring.world.crash(0);
            }
        }
        let longest = ring.waits(&tags)?.longest();
        assert!(longest < 3 * SECOND, "a get took {longest} µs");
    }
    Ok(())
}
