//! Nodes that join, leave, die or shut down for a while, and what that costs the others.

use ringkeep_core::{Failure, Id, Intake, RangePhase, Tuning};
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, SECOND, Settings, Stream, is};

fn ring_of(seed: u64, latency: Latency, nodes: usize) -> Checked<Ring> {
    ring_with(seed, Settings { latency, ..Settings::default() }, nodes)
}

fn ring_with(seed: u64, settings: Settings, nodes: usize) -> Checked<Ring> {
    let settings = Settings { replicas: 7, table_capacity: 100, ..settings };
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    ring.run_for(40 * SECOND)?;
    ring.settle()?;
    Ok(ring)
}

fn keys(count: usize) -> Vec<String> {
    (0..count).map(|n| format!("k{n}")).collect()
}

fn has_seat(ring: &mut Ring, id: Id) -> bool {
    let statuses = ring.world.machines.iter_mut().filter_map(|machine| machine.status());
    statuses
        .flat_map(|status| status.ranges)
        .filter(|range| range.phase != RangePhase::HandingOver)
        .flat_map(|range| range.members)
        .any(|seat| seat.id() == id)
}

fn are_requests_quick_amid_leaves_and_joins(seed: u64) -> Checked<bool> {
    let mut ring = ring_of(seed, Latency::Wan, 18)?;
    ring.fill(2_000)?;
    ring.world.noise.loss = 0.005;
    let leaving: Vec<usize> = (0..18).filter(|&m| ring.range_at(m, "k0").is_some()).take(3).collect();
    let staying: Vec<usize> = (0..18).filter(|m| !leaving.contains(m)).collect();
    let load = Stream { put_percent: 60, ..Stream::of_puts(&staying, &keys(2_000), 4 * MS) };
    leaving.into_iter().for_each(|m| ring.world.leave(m));
    let mut tags = ring.stream(&load, 12 * SECOND)?;
    (0..3).for_each(|_| _ = ring.join());
    tags.extend(ring.stream(&load, 12 * SECOND)?);
    let longest = ring.waits(&tags)?.longest();
    ring.finish()?;
    Ok(longest < 1_500 * MS)
}

#[test]
fn neighbours_that_leave_together_and_others_that_join_hold_no_request_up() -> Checked {
    demand_no_worse(24, Measured { misses: 8, seeds: 76 }, are_requests_quick_amid_leaves_and_joins)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_leaves_and_joins_may_hold_a_request_up() {
    assert_every_seed(2_000, are_requests_quick_amid_leaves_and_joins);
}

#[test]
fn joins_do_not_put_off_a_dead_orderers_replacement() -> Checked {
    for seed in 0..20 {
        let mut ring = ring_of(seed, Latency::Flat(200), 12)?;
        ring.fill(300)?;
        let (dead, died_at) = (ring.world.machines[0].id(), ring.world.now);
        ring.world.destroy(0);
        for _ in 0..2 {
            ring.run_for(3 * SECOND + seed * 40 * MS)?;
            ring.join();
        }
        ring.wait(|ring| !has_seat(ring, dead))?;
        assert!(ring.world.now - died_at < 9 * SECOND, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// The bytes of records that all running machines have been sent since they started.
fn received(ring: &mut Ring) -> u64 {
    let statuses = ring.world.machines.iter_mut().filter_map(|machine| machine.status());
    statuses.map(|status| status.counters.copied_bytes_received).sum()
}

fn shut_down(ring: &mut Ring, m: usize) -> Checked {
    ring.world.shut_down(m);
    ring.wait(|ring| !ring.world.machines[m].is_running())
}

fn is_a_reboot_cheap(seed: u64) -> Checked<bool> {
    let latency = if seed % 4 == 1 { Latency::Flat(20 * MS) } else { Latency::Wan };
    let mut ring = ring_of(seed, latency, 20)?;
    ring.fill(3_000)?;
    ring.run_for(60 * SECOND)?;
    ring.settle()?;
    let held: u64 = ring.world.machines[0].status().unwrap().ranges.iter().map(|range| range.bytes).sum();
    shut_down(&mut ring, 0)?;
    let before = received(&mut ring);
    let tags = ring.stream(&Stream::of_puts(&[5, 15], &keys(3_000), 20 * SECOND), 120 * SECOND)?;
    assert!(ring.waits(&tags)?.longest() < SECOND);
    ring.world.start(0);
    ring.settle()?;
    ring.run_for(20 * SECOND)?;
    let copied = received(&mut ring) - before;
    // A node may hold so little that the puts which it missed are over a hundredth of it.
    let missed_max = (tags.len() * "k2999v99999;".len()) as u64;
    assert!(copied < held / 100 || copied <= missed_max, "seed {seed}: {copied} bytes of {held}");
    ring.finish()?;
    Ok(copied < held / 100)
}

#[test]
fn a_node_that_is_back_in_two_minutes_is_sent_only_what_it_missed() -> Checked {
    demand_no_worse(12, Measured { misses: 1, seeds: 92 }, is_a_reboot_cheap)
}

/// Machine 1 has shut down 9 s ago. Returns a key of machine 0, whose range machine 7 now has a seat in.
fn ring_with_a_substitute(seed: u64) -> Checked<(Ring, String)> {
    let mut ring = ring_of(seed, Latency::Flat(20 * MS), 12)?;
    ring.fill(300)?;
    let key = ring.keys_of(0).next().unwrap();
    shut_down(&mut ring, 1)?;
    ring.run_for(9 * SECOND)?;
    let id = ring.world.machines[1].id();
    assert!(!has_seat(&mut ring, id) && is_copy_awaited(&mut ring, &key));
    Ok((ring, key))
}

fn is_copy_awaited(ring: &mut Ring, key: &str) -> bool {
    ring.range_at(7, key).expect("the substitute has a seat").phase == RangePhase::Copying
}

#[test]
fn the_copy_for_a_node_that_has_shut_down_waits_three_minutes_at_most() -> Checked {
    let (mut ring, key) = ring_with_a_substitute(1)?;
    ring.run_for(140 * SECOND)?;
    assert!(is_copy_awaited(&mut ring, &key));
    ring.run_for(30 * SECOND)?;
    assert!(!is_copy_awaited(&mut ring, &key));
    ring.finish()
}

#[test]
fn a_range_survives_three_deaths_while_it_waits_for_a_reboot() -> Checked {
    for dead in [[2, 3, 4], [0, 2, 6]] {
        let (mut ring, key) = ring_with_a_substitute(1)?;
        dead.into_iter().for_each(|m| ring.world.destroy(m));
        ring.run_for(3 * SECOND)?;
        assert!(ring.version(9, &key)?.is_some() && ring.put(9, &key)?.is_ok());
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_second_absence_ends_the_wait() -> Checked {
    for is_clean in [false, true] {
        let (mut ring, key) = ring_with_a_substitute(1)?;
        ring.run_for(20 * SECOND)?;
        if is_clean {
            ring.world.shut_down(2)
        } else {
            ring.world.crash(2)
        }
        ring.run_for(6 * SECOND)?;
        assert!(!is_copy_awaited(&mut ring, &key));
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_dies_just_after_its_reboot_is_not_waited_for() -> Checked {
    for seed in 1..=60 {
        let mut ring = Ring::formed(seed, Settings { replicas: 7, ..Settings::default() }, 0..10)?;
        ring.fill(200)?;
        ring.run_for(10 * SECOND)?;
        let key = ring.keys_of(0).next().unwrap();
        shut_down(&mut ring, 2)?;
        ring.run_for(5 * SECOND)?;
        // Of its next run, the others hear only pulses.
        ring.world.screen(0..10, |message| !is!(Pulse(_))(message));
        ring.world.start(2);
        ring.run_for(200 * MS)?;
        ring.world.destroy(2);
        ring.run_for(50 * MS)?;
        ring.world.lift_snares();
        ring.run_for(30 * SECOND)?;
        assert!(!is_copy_awaited(&mut ring, &key), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_range_that_could_not_lose_two_more_does_not_wait() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..9)?;
    ring.fill(300)?;
    let (id, key) = (ring.world.machines[0].id(), ring.keys_of(0).next().unwrap());
    shut_down(&mut ring, 0)?;
    ring.run_for(8 * SECOND)?;
    assert!(!has_seat(&mut ring, id));
    assert!(ring.range_at(5, &key).is_some_and(|range| range.phase != RangePhase::Copying));
    ring.finish()
}

#[test]
fn a_copy_is_called_off_when_the_member_that_crashed_returns() -> Checked {
    for latency in [Latency::Flat(20 * MS), Latency::Wan] {
        let settings = Settings { replicas: 7, table_capacity: 100, latency, ..Settings::default() };
        let mut ring = Ring::formed(1, Settings { copy_rate: Some(60), ..settings }, 0..14)?;
        ring.run_for(100 * SECOND)?;
        ring.settle()?;
        ring.fill(5_000)?;
        ring.run_for(10 * SECOND)?;
        ring.world.crash(0);
        ring.run_for(15 * SECOND)?;
        let is_copying = |ring: &mut Ring| {
            let statuses = ring.world.machines[1..].iter_mut().filter_map(|machine| machine.status());
            statuses.flat_map(|status| status.ranges).any(|range| range.phase == RangePhase::Copying)
        };
        assert!(is_copying(&mut ring));
        ring.world.start(0);
        // A move to a better place would only begin by then.
        ring.run_for(6 * SECOND)?;
        assert!(!is_copying(&mut ring));
        let before = received(&mut ring);
        ring.run_for(15 * SECOND)?;
        assert_eq!(received(&mut ring), before);
        ring.finish()?;
    }
    Ok(())
}

/// Newcomers vote before they have their copies, but a get can count them only for keys that they have been sent.
fn are_gets_quick_while_members_stop(seed: u64) -> Checked<bool> {
    let settings =
        Settings { replicas: 7, table_capacity: 100, latency: Latency::Wan, ..Settings::default() };
    let mut ring = Ring::formed(seed, Settings { copy_rate: Some(20), ..settings }, 0..20)?;
    ring.run_for(40 * SECOND)?;
    ring.settle()?;
    let keys: Vec<String> = ring.keys_of(0).take(1_000).collect();
    let tags: Vec<u64> = keys[..900].iter().map(|key| ring.begin_write(0, key, true)).collect();
    ring.wait_for(&tags)?;
    ring.world.noise.loss = 0.005;
    let fellows: Vec<usize> = (1..20).filter(|&m| ring.range_at(m, &keys[0]).is_some()).collect();
    let mut are_quick = true;
    for &fellow in &fellows[..4] {
        shut_down(&mut ring, fellow)?;
        ring.run_for(10 * SECOND)?;
        let gets = Stream { put_percent: 0, ..Stream::of_puts(&ring.running(), &keys, 20 * MS) };
        let tags = ring.stream(&gets, 10 * SECOND)?;
        let p99 = ring.waits(&tags)?.percentile(99);
        are_quick &= p99 < 500 * MS;
    }
    // The last check's own writes may call for repairs, which take minutes each at this cap.
    ring.stop_faults();
    ring.settle()?;
    ring.clear_away()?;
    ring.read_back()?;
    ring.world.check_alterations()?;
    let give_up = ring.world.now + 600 * SECOND;
    loop {
        match ring.clear_away() {
            Err(violation) if violation.kind == "pieces never merge" && ring.world.now < give_up => {}
            verdict => return verdict.map(|()| are_quick),
        }
    }
}

#[test]
fn gets_mostly_stay_quick_while_members_stop_faster_than_they_are_copied() -> Checked {
    demand_no_worse(24, Measured { misses: 5, seeds: 60 }, are_gets_quick_while_members_stop)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_gets_may_slow_down_while_members_stop_faster_than_they_are_copied() {
    assert_every_seed(1_000, are_gets_quick_while_members_stop);
}

/// The orderer restarts, and the puts go on.
fn does_a_range_settle_on_a_full_line(seed: u64, mbit_s: f64) -> Checked<bool> {
    let settings = Settings {
        replicas: 7,
        latency: Latency::Wan,
        table_capacity: 100,
        uplink_mbit_s: Some(mbit_s),
        ..Settings::default()
    };
    let mut ring = Ring::formed(seed, settings, 0..9)?;
    ring.pad_values_to(500);
    ring.world.noise.loss = 0.005;
    let keys = Vec::from_iter(ring.keys_of(1).take(10_000));
    let puts = Stream::of_puts(&[0, 3, 5, 8], &keys, 4 * MS);
    ring.stream(&puts, 40 * SECOND)?;
    let orderer = (0..9).find(|m| ring.range_at(*m, &keys[0]).is_some_and(|it| it.ordering)).unwrap_or(1);
    let others = Vec::from_iter([0, 3, 5, 8].map(|m| if m == orderer { 1 } else { m }));
    let puts = Stream::of_puts(&others, &keys, puts.gap);
    ring.world.crash(orderer);
    ring.stream(&puts, 6 * SECOND)?;
    ring.world.start(orderer);
    let (give_up, mut has_settled) = (ring.world.now + 45 * SECOND, false);
    while !has_settled && ring.world.now < give_up {
        ring.stream(&puts, SECOND)?;
        has_settled = (0..9).all(|m| ring.range_at(m, &keys[0]).map_or(m != 1, |range| range.settled));
    }
    ring.finish_quietly()?;
    Ok(has_settled)
}

#[test]
fn a_range_settles_under_250_puts_a_second_on_home_lines() {
    assert_every_seed(40, |seed| does_a_range_settle_on_a_full_line(seed, 10.0));
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_range_whose_writes_fill_its_orderers_line_may_not_settle() {
    assert_every_seed(10, |seed| does_a_range_settle_on_a_full_line(seed, 4.0));
}

/// Tests the check itself. A closed node's range is not on its orderer, and has nothing to do with the one that is away.
#[test]
fn only_the_ranges_of_a_node_that_has_shut_down_may_be_late() -> Checked {
    let mut ring = ring_of(1, Latency::Flat(20 * MS), 20)?;
    shut_down(&mut ring, 0)?;
    ring.world.destroy(0);
    ring.world.set_intake(10, Intake::Closed);
    ring.run_for(5 * SECOND)?;
    let began = ring.world.now;
    assert!(ring.settle().is_err_and(|violation| violation.kind.starts_with("promise 8")));
    assert_eq!(ring.world.now - began, 30 * SECOND);
    ring.finish()
}

/// A ring that takes itself for large, with a row of ten cut off. They would give the rest up after 8 s.
fn cut_off_row(seed: u64) -> Checked<Ring> {
    let (tuning, latency) = (Tuning { large_ring_min: 1, ..Tuning::default() }, Latency::Flat(30 * MS));
    let settings = Settings { replicas: 7, table_capacity: 100, latency, tuning, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..80)?;
    ring.run_for(30 * SECOND)?;
    ring.world.cuts.push(Cut::Apart((3..13).collect()));
    ring.run_for(4 * SECOND)?;
    Ok(ring)
}

#[test]
fn the_smaller_side_of_a_cut_refuses_what_is_beyond_it_at_once_and_serves_the_rest() -> Checked {
    let mut ring = cut_off_row(0)?;
    let cut_since = ring.world.now;
    // With none of the members on this side, and with three.
    for orderer in [40, 79] {
        let (key, began) = (ring.keys_of(orderer).next().unwrap(), ring.world.now);
        let tags = [ring.begin_get(5, &key), ring.begin_write(5, &key, true)];
        assert_eq!(ring.wait_for(&tags)?, [Err(Failure::Unavailable), Err(Failure::Unavailable)]);
        assert!(ring.world.now - began < SECOND);
    }
    // With four, the orderer among them or not.
    for orderer in [9, 0] {
        let key = ring.keys_of(orderer).next().unwrap();
        assert!(ring.get(7, &key)?.is_ok() && ring.put(7, &key)?.is_ok());
    }
    assert!(ring.world.now - cut_since < 4 * SECOND);
    ring.finish()
}

fn packets_a_second_at_rest(ring: &mut Ring) -> Checked<f64> {
    let before = ring.world.totals().packets;
    ring.run_for(120 * SECOND)?;
    Ok((ring.world.totals().packets - before) as f64 / ring.world.machines.len() as f64 / 120.0)
}

#[test]
fn a_ring_at_rest_sends_little_and_still_replaces_an_orderer_that_comes_back_empty() -> Checked {
    let settings = Settings { latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = ring_with(0, settings, 18)?;
    let each_second = packets_a_second_at_rest(&mut ring)?;
    assert!(each_second < 4.5, "{each_second}");
    let key = ring.keys_of(4).next().unwrap();
    ring.world.crash(4);
    ring.world.replace_disk(4, Default::default());
    ring.world.start(4);
    ring.introduce(4);
    ring.run_for(12 * SECOND)?;
    assert!(ring.range_at(4, &key).is_some());
    ring.finish()
}
