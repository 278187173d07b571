//! One member's line turns slow, lossy or throttled, and the node stays alive.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ringkeep_core::{Fitness, Mode, placement, wire};
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Latency, Line, MS, Micros, Ring, SECOND, Settings, Stream, Waits, is};

const NODES: usize = 12;

/// The machines, from the orderer of machine 0's keys and those next in line. The last orders some other range.
type Cast = Vec<usize>;

/// The orderer's line is the one that goes bad. The others put to its keys.
fn ring_and_puts(seed: u64) -> Checked<(Ring, Stream, Cast)> {
    let (latency, uplink_mbit_s) = (Latency::Wan, Some(10.0));
    let settings =
        Settings { replicas: 7, table_capacity: 100, latency, uplink_mbit_s, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..NODES)?;
    ring.run_for(60 * SECOND)?;
    ring.settle()?;
    ring.world.noise.loss = 0.005;
    let keys: Vec<String> = ring.keys_of(0).take(200).collect();
    let statuses = Vec::from_iter(ring.world.machines.iter_mut().map(|it| it.status().unwrap()));
    let members = ring.range_at(0, &keys[0]).unwrap().members;
    let holders =
        statuses.iter().map(|it| it.me.clone()).filter(|me| members.iter().any(|it| it.id() == me.id()));
    let holders = Vec::from_iter(holders);
    let (line, mut cast) = (placement::orderers(&holders), Cast::from_iter(0..NODES));
    cast.sort_by_key(|m| line.iter().position(|it| it.id() == statuses[*m].me.id()).unwrap_or(NODES));
    cast[3..].sort_by_key(|m| statuses[*m].ranges.iter().any(|range| range.ordering));
    assert!(ring.range_at(cast[0], &keys[0]).unwrap().ordering);
    Ok((ring, Stream::of_puts(&cast[1..], &keys, 100 * MS), cast))
}

fn verdict(ring: &mut Ring, m: usize) -> Fitness {
    ring.world.machines[m].status().unwrap().me.fitness()
}

fn are_quick(waits: &Waits) -> bool {
    waits.percentile(99) < SECOND && waits.longest() < 4 * SECOND
}

#[test]
fn writes_go_round_an_orderer_behind_a_long_queue_within_fifteen_seconds() -> Checked {
    for seed in 0..3 {
        let (mut ring, puts, cast) = ring_and_puts(seed)?;
        ring.world.set_line(cast[0], Line::Bloated(2 * SECOND));
        ring.stream(&puts, 15 * SECOND)?;
        let tags = ring.stream(&puts, 30 * SECOND)?;
        let waits = ring.waits(&tags)?;
        assert!(are_quick(&waits), "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_lossy_or_throttled_line_is_spared_without_flapping_and_takes_its_work_back_when_it_is_well() -> Checked {
    for line in [Line::Lossy(0.3), Line::Throttled(16_000)] {
        let (mut ring, puts, cast) = ring_and_puts(1)?;
        ring.pad_values(1_000);
        ring.world.set_line(cast[0], line);
        ring.stream(&puts, 45 * SECOND)?;
        let mut tags = Vec::new();
        for _ in 0..100 {
            tags.extend(ring.stream(&puts, SECOND)?);
            assert_eq!(verdict(&mut ring, cast[0]), Fitness::Slow, "{line:?}");
        }
        let waits = ring.waits(&tags)?;
        assert!(are_quick(&waits), "{line:?}");
        ring.stop_faults();
        ring.settle()?;
        assert_eq!(verdict(&mut ring, cast[0]), Fitness::Good, "{line:?}");
        ring.finish()?;
    }
    Ok(())
}

/// Once it is spared, nothing loads that line, and hardly any write gets through it.
fn long_puts_beside_a_throttle(seed: u64) -> Checked<bool> {
    let (mut ring, puts, cast) = ring_and_puts(seed)?;
    let puts = Stream { gap: SECOND, ..puts };
    ring.pad_values(40_000);
    ring.world.set_line(cast[0], Line::Throttled(16_000));
    ring.stream(&puts, 15 * SECOND)?;
    let (mut tags, mut is_spared) = (Vec::new(), true);
    for _ in 0..100 {
        tags.extend(ring.stream(&puts, SECOND)?);
        is_spared &= verdict(&mut ring, cast[0]) == Fitness::Slow;
    }
    let waits = ring.waits(&tags)?;
    ring.world.set_line(cast[0], Line::Good);
    ring.stream(&puts, 15 * SECOND)?;
    let is_back = verdict(&mut ring, cast[0]) == Fitness::Good;
    ring.finish_quietly()?;
    Ok(is_spared && are_quick(&waits) && is_back)
}

#[test]
fn a_throttled_line_seldom_fails_a_long_put_from_fifteen_seconds_on_and_is_back_soon_after_it_mends()
-> Checked {
    demand_no_worse(60, Measured { misses: 13, seeds: 400 }, long_puts_beside_a_throttle)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_throttled_line_may_be_found_late_under_long_puts() {
    assert_every_seed(5_000, long_puts_beside_a_throttle);
}

/// On good lines, one range gets a hundred long writes at once. A quarter ask for the value that they replace.
fn burst_of_long_writes(seed: u64) -> Checked<bool> {
    let (mut ring, _, cast) = ring_and_puts(seed)?;
    let keys: Vec<String> = ring.keys_of(0).take(100).collect();
    ring.pad_values(40_000);
    for key in &keys {
        assert!(ring.put(1, key)?.is_ok());
    }
    ring.stop_faults();
    let entries = cast[1..].iter().copied().cycle().zip(&keys);
    let tags: Vec<u64> =
        (0..).zip(entries).map(|(n, (m, key))| ring.begin_write(m, key, n % 3 > 0)).collect();
    let is_served = ring.wait_for(&tags)?.iter().all(Result::is_ok);
    ring.finish_quietly()?;
    Ok(is_served)
}

#[test]
fn an_orderer_does_not_fill_its_line_with_repeats_of_long_previous_values() -> Checked {
    demand_no_worse(14, Measured { misses: 0, seeds: 200 }, burst_of_long_writes)
}

/// The burst is the story's closing round of writes, each through a random node.
#[test]
fn a_burst_of_long_writes_to_one_range_leaves_none_in_doubt() {
    let story = |seed| {
        let (mut ring, puts, _) = ring_and_puts(seed)?;
        ring.pad_values(40_000);
        ring.stream(&Stream { gap: SECOND, ..puts }, 130 * SECOND)?;
        match ring.finish() {
            Err(violation) if violation.kind.starts_with("promise 9") => {
                ring.finish_quietly().map(|()| false)
            }
            ending => ending.map(|()| true),
        }
    };
    assert_every_seed(60, story);
}

/// Node 0's range then takes more than one such uplink can send, and every member has other work too.
fn busy_load(ring: &mut Ring, entries: &[usize]) -> Stream {
    let mut keys: Vec<String> = ring.keys_of(0).take(200).collect();
    (1..NODES).for_each(|m| keys.extend(ring.keys_of(m).take(18)));
    ring.pad_values(1_000);
    Stream { put_percent: 50, ..Stream::of_puts(entries, &keys, 7 * MS) }
}

fn three_narrow_uplinks_and_a_fourth_bad_line(seed: u64) -> Checked<bool> {
    let (mut ring, _, cast) = ring_and_puts(seed)?;
    let load = busy_load(&mut ring, &cast[3..NODES - 1]);
    cast[..3].iter().for_each(|&m| ring.world.set_uplink(m, 1.0));
    ring.stream(&load, 15 * SECOND)?;
    let mut tags = ring.stream(&load, 10 * SECOND)?;
    cast[..3].iter().for_each(|&m| ring.world.set_uplink(m, 10.0));
    ring.world.set_line(cast[NODES - 1], Line::Faint(0.2, 600 * MS));
    ring.stream(&load, 15 * SECOND)?;
    let is_spared = verdict(&mut ring, cast[NODES - 1]) == Fitness::Slow;
    tags.extend(ring.stream(&load, 10 * SECOND)?);
    let waits = ring.waits(&tags)?;
    ring.finish()?;
    Ok(is_spared && are_quick(&waits))
}

#[test]
fn writes_mostly_go_round_three_narrow_uplinks_in_a_row_and_then_round_a_fourth_bad_line() -> Checked {
    demand_no_worse(40, Measured { misses: 26, seeds: 200 }, three_narrow_uplinks_and_a_fourth_bad_line)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_beside_three_narrow_uplinks_a_write_may_fail_or_a_fourth_bad_line_be_found_late() {
    assert_every_seed(5_000, three_narrow_uplinks_and_a_fourth_bad_line);
}

#[test]
fn a_line_that_loses_a_tenth_fails_no_write() -> Checked {
    for seed in 3..9 {
        let (mut ring, puts, cast) = ring_and_puts(seed)?;
        ring.pad_values(1_000);
        ring.world.set_line(cast[0], Line::Lossy(0.1));
        let tags = ring.stream(&puts, 60 * SECOND)?;
        assert!(ring.waits(&tags)?.longest() < 4 * SECOND, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn writes_that_arrive_long_after_their_time_do_not_keep_a_line_on_probation() -> Checked {
    let (mut ring, puts, cast) = ring_and_puts(1)?;
    ring.world.set_line(cast[0], Line::Bloated(SECOND));
    ring.stream(&puts, 20 * SECOND)?;
    ring.world.noise.long_delay = 0.2;
    ring.stream(&puts, 10 * SECOND)?;
    assert_eq!(verdict(&mut ring, cast[0]), Fitness::Slow);
    ring.stop_faults();
    ring.run_for(20 * SECOND)?;
    assert_eq!(verdict(&mut ring, cast[0]), Fitness::Good);
    ring.finish()
}

#[test]
fn a_line_that_stays_slow_keeps_only_its_own_range() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..NODES)?;
    ring.fill(100)?;
    let seats = |ring: &mut Ring| ring.world.machines[0].status().unwrap().ranges.len();
    ring.world.set_line(0, Line::Bloated(SECOND));
    ring.run_for(280 * SECOND)?;
    assert_eq!(seats(&mut ring), 7);
    ring.run_for(60 * SECOND)?;
    assert_eq!((seats(&mut ring), verdict(&mut ring, 0)), (1, Fitness::Unfit));
    ring.finish()
}

#[test]
fn nobody_is_blamed_when_all_lines_are_alike() -> Checked {
    for line in [Line::Good, Line::Bloated(400 * MS), Line::Lossy(0.15)] {
        let (mut ring, _, _) = ring_and_puts(1)?;
        (0..NODES).for_each(|m| ring.world.set_line(m, line));
        ring.run_for(120 * SECOND)?;
        assert!(!ring.world.totals().modes.has(Mode::SlowLine), "{line:?}");
        ring.finish()?;
    }
    Ok(())
}

/// Each question may have a fellow send 20 KB of ballast, and get as much back.
#[test]
fn a_choked_orderer_whose_fellows_are_no_better_off_soon_stops_asking_them() -> Checked {
    let (mut ring, puts, _) = ring_and_puts(1)?;
    (0..NODES).for_each(|m| ring.world.set_uplink(m, 0.5));
    let (flood, mut seconds_with_questions) = (Stream { gap: 10 * MS, ..puts }, 0);
    for _ in 0..40 {
        let is_asked = Arc::new(AtomicBool::new(false));
        let noted = is_asked.clone();
        ring.world.screen(0..NODES, move |message| {
            noted.fetch_or(is!(Sounding(wire::Sounding::AreYouWell { is_choked: true }))(message), Relaxed);
            false
        });
        ring.stream(&flood, SECOND)?;
        ring.world.lift_snares();
        seconds_with_questions += u32::from(is_asked.load(Relaxed));
    }
    assert!((1..16).contains(&seconds_with_questions), "{seconds_with_questions}");
    ring.finish_quietly()
}

#[test]
fn the_one_node_with_writes_is_not_blamed_when_all_lines_are_alike() -> Checked {
    for line in
        [Line::Bloated(150 * MS), Line::Bloated(1500 * MS), Line::Lossy(0.15), Line::Throttled(16_000)]
    {
        let (mut ring, puts, _) = ring_and_puts(1)?;
        (0..NODES).for_each(|m| ring.world.set_line(m, line));
        ring.stream(&puts, 40 * SECOND)?;
        assert!(!ring.world.totals().modes.has(Mode::SlowLine), "{line:?}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_pause_or_a_cut_between_two_nodes_is_no_bad_line() -> Checked {
    let (mut ring, puts, cast) = ring_and_puts(1)?;
    ring.world.pause(cast[0]);
    ring.run_for(4 * SECOND)?;
    ring.world.resume(cast[0]);
    ring.stream(&puts, 20 * SECOND)?;
    ring.world.cuts.push(Cut::Pair(cast[0], cast[1]));
    ring.stream(&puts, 60 * SECOND)?;
    assert!(!ring.world.totals().modes.has(Mode::SlowLine));
    ring.finish()
}

/// Prints how puts to the node's keys fare in the first 15 s after its line has gone bad, and in the next 120.
#[test]
#[ignore = "prints figures"]
fn figures() -> Checked {
    let bloated = [300 * MS, 600 * MS, 2 * SECOND].map(|wait| (Line::Bloated(wait), 1_000));
    let lossy = [0.1, 0.2, 0.3, 0.5].map(|share| (Line::Lossy(share), 1_000));
    let throttled = [1_000, 40_000].map(|len_max| (Line::Throttled(16_000), len_max));
    let faint = [(Line::Faint(0.2, 400 * MS), 1_000)];
    let failures = |waits: &Waits| waits.0.iter().filter(|it| **it == Micros::MAX).count();
    for (line, len_max) in [&bloated[..], &lossy, &faint, &throttled].concat() {
        let (mut tails, mut early, mut failed, mut sent) = (Vec::new(), 0, 0, 0);
        for seed in 0..10 {
            let (mut ring, mut puts, cast) = ring_and_puts(seed)?;
            puts.gap = if len_max > 1_000 { SECOND / 3 } else { puts.gap };
            ring.pad_values(len_max);
            ring.world.set_line(cast[0], line);
            let first = ring.stream(&puts, 15 * SECOND)?;
            let tags = ring.stream(&puts, 120 * SECOND)?;
            early += failures(&ring.waits(&first)?);
            let waits = ring.waits(&tags)?;
            tails.push(waits.percentile(99).min(10 * SECOND) / MS);
            (failed, sent) = (failed + failures(&waits), sent + tags.len());
        }
        tails.sort_unstable();
        println!(
            "{line:?}, values of up to {len_max} bytes: {early} failed at first; p99 {tails:?} ms, {failed} of {sent} failed"
        );
    }
    Ok(())
}

#[test]
fn an_orderer_is_not_deposed_while_its_writes_wait_in_its_modem() -> Checked {
    for seed in 0..8 {
        let mut ring = Ring::formed(seed, Settings { replicas: 7, ..Settings::default() }, 0..7)?;
        let keys: Vec<String> = ring.keys_of(1).take(24).collect();
        ring.run_for(10 * SECOND)?;
        let mut tags = Vec::new();
        for (n, key) in (0..).zip(&keys) {
            ring.world.set_line(1, Line::Bloated(n.min(8) * 70 * MS));
            tags.push(ring.begin_write(4, key, false));
            ring.run_for(15 * MS)?;
        }
        ring.world.set_line(1, Line::Good);
        assert!(ring.waits(&tags)?.longest() < 10 * SECOND, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// The longest wait of a get through a healthy node, in the 25 s after a busy orderer's line is throttled.
fn longest_get_beside_a_throttle(seed: u64) -> Checked<Micros> {
    let (latency, uplink_mbit_s) = (Latency::Wan, Some(10.0));
    let settings =
        Settings { replicas: 3, table_capacity: 100, latency, uplink_mbit_s, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..8)?;
    ring.run_for(20 * SECOND)?;
    ring.settle()?;
    let mut keys: Vec<String> = ring.keys_of(0).take(60).collect();
    (1..8).for_each(|m| keys.extend(ring.keys_of(m).take(8)));
    ring.pad_values(1_000);
    let all = Vec::from_iter(0..8);
    let puts = Stream::of_puts(&all, &keys, 10 * MS);
    let gets = Stream { put_percent: 0, ..Stream::of_puts(&all[1..], &keys, 10 * MS) };
    let own_gets = Stream { put_percent: 0, ..Stream::of_puts(&[0], &keys, MS) };
    ring.stream(&puts, 3 * SECOND)?;
    ring.world.set_line(0, Line::Throttled(16_000));
    let mut tags = Vec::new();
    for round in 0..1250 {
        ring.stream(&puts, puts.gap)?;
        tags.extend(ring.stream(&gets, gets.gap)?);
        if round % 8 == 0 {
            ring.stream(&own_gets, own_gets.gap)?;
        }
    }
    let longest = ring.waits(&tags)?.longest();
    ring.finish()?;
    Ok(longest)
}

/// Some of its writes reach only one of the two other members, whose reports then disagree. And entry nodes and
/// members may differ on whether it lives, so that its range is expected on the wrong nodes.
fn gets_beside_a_throttle(seed: u64) -> Checked<bool> {
    Ok(longest_get_beside_a_throttle(seed)? < 3 * SECOND)
}

#[test]
fn gets_seldom_wait_for_a_throttled_orderer() -> Checked {
    demand_no_worse(60, Measured { misses: 3, seeds: 600 }, gets_beside_a_throttle)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_get_may_wait_over_three_seconds_beside_a_throttled_orderer() {
    assert_every_seed(5_000, gets_beside_a_throttle);
}

/// Prints the longest waits of gets, each the longest of its run.
#[test]
#[ignore = "prints figures"]
fn waits_of_gets() -> Checked {
    let waits = (0..288).map(|seed| Ok((longest_get_beside_a_throttle(seed)? / MS, seed)));
    let mut waits: Vec<_> = waits.collect::<Checked<_>>()?;
    waits.sort_unstable();
    println!("ms, and seed: {:?}", &waits[waits.len() - 10..]);
    Ok(())
}

/// One range gets over twice the puts that its orderer can send on, among machines that are a little short of time.
fn is_no_flooded_line_called_slow(seed: u64) -> Checked<bool> {
    let (mut ring, _, cast) = ring_and_puts(seed)?;
    let (entries, keys) = (cast[1..].to_vec(), Vec::from_iter(ring.keys_of(0).take(3_000)));
    let (puts, mut is_good) = (Stream::of_puts(&entries, &keys, SECOND / 700), true);
    ring.pad_values_to(500);
    ring.world.machines.iter_mut().for_each(|machine| machine.set_strain(MS / 2));
    for _ in 0..8 {
        ring.stream(&puts, SECOND)?;
        is_good &= verdict(&mut ring, cast[0]) == Fitness::Good;
    }
    ring.finish_quietly()?;
    Ok(is_good)
}

#[test]
fn a_flooded_orderer_does_not_take_its_line_for_slow() {
    assert_every_seed(60, is_no_flooded_line_called_slow);
}

#[test]
fn a_mended_line_takes_its_range_back_while_other_ranges_are_written() -> Checked {
    mend_a_choked_line_beside_writes_to(4)
}

#[test]
#[should_panic(expected = "a stand-in keeps the range")]
fn known_issue_a_mended_line_waits_while_its_own_range_is_written() {
    mend_a_choked_line_beside_writes_to(0).expect("the set-up failed");
}

/// Machine 0's line is choked and mended. Then a few puts a second go to the keys of `orderer`.
fn mend_a_choked_line_beside_writes_to(orderer: usize) -> Checked {
    for seed in 0..5 {
        let (latency, uplink_mbit_s) = (Latency::Flat(40 * MS), Some(10.0));
        let settings =
            Settings { replicas: 7, table_capacity: 100, latency, uplink_mbit_s, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..8)?;
        ring.run_for(10 * SECOND)?;
        let (entries, keys) = (Vec::from_iter(1..8), Vec::from_iter(ring.keys_of(0).take(200)));
        ring.pad_values_to(1_000);
        ring.world.set_uplink(0, 1.0);
        ring.stream(&Stream::of_puts(&entries, &keys, 15 * MS), 20 * SECOND)?;
        assert!(!ring.range_at(0, &keys[0]).unwrap().ordering);
        ring.world.set_uplink(0, 10.0);
        let later_keys = Vec::from_iter(ring.keys_of(orderer).take(20));
        ring.stream(&Stream::of_puts(&entries, &later_keys, 300 * MS), 60 * SECOND)?;
        assert!(ring.range_at(0, &keys[0]).unwrap().ordering, "seed {seed}: a stand-in keeps the range");
    }
    Ok(())
}

/// The throttled node had given its table up, and listed its peers again only seconds after they were back.
#[test]
fn a_node_whose_line_has_mended_takes_writes() -> Checked {
    longest_get_beside_a_throttle(180).map(drop)
}
